//! The results of recent commands, so that a retry takes effect once.
//!
//! Refusals are remembered too: a late copy of a refused command must not succeed after its sender
//! was told that it failed.

use countdown_model::command::{Done, RequestId};
use countdown_model::{Position, Refusal};
use countdown_tables::{DeviceRef, Slot};
use serde::{Deserialize, Serialize};

use crate::pages::encoded_size;

/// Memory for the results of all devices together: about 130,000 small ones.
const BUDGET_BYTES: usize = 32 << 20;
/// What a result is charged beyond its encoded size.
const OVERHEAD_BYTES: usize = 256;

type Key = (DeviceRef, u64);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Requests {
    #[serde(deserialize_with = "countdown_tables::map")]
    results: imbl::OrdMap<Key, Result<Done, Refusal>>,
    oldest_first: imbl::Vector<(Key, Position)>,
    bytes: usize,
    /// The position of each device's latest forgotten result.
    #[serde(deserialize_with = "countdown_tables::map")]
    forgotten: imbl::OrdMap<DeviceRef, Position>,
}

impl Requests {
    /// The answer to `request`, unless it is certainly new.
    pub fn recall(&self, by: DeviceRef, request: RequestId) -> Option<Result<Done, Refusal>> {
        // A request is applied above its floor, so one whose floor is at or above every forgotten
        // result cannot be among them.
        let stale = || self.forgotten.get(&by).is_some_and(|position| request.floor < *position);
        let known = self.results.get(&(by, request.nonce)).cloned();
        known.or_else(|| stale().then_some(Err(Refusal::StaleRequest)))
    }

    pub fn remember(
        &mut self,
        by: DeviceRef,
        request: RequestId,
        position: Position,
        result: Result<Done, Refusal>,
    ) {
        self.bytes += cost(&result);
        self.bytes -= self.results.insert((by, request.nonce), result).as_ref().map_or(0, cost);
        self.oldest_first.push_back(((by, request.nonce), position));
        while self.bytes > BUDGET_BYTES
            && let Some((key, position)) = self.oldest_first.pop_front()
        {
            self.bytes -= self.results.remove(&key).as_ref().map_or(0, cost);
            self.forgotten.insert(key.0, position);
        }
    }

    /// Has a repeat of the request count as new. Its sender must not have been told any result.
    pub fn forget(&mut self, by: DeviceRef, nonce: u64) {
        self.bytes -= self.results.remove(&(by, nonce)).as_ref().map_or(0, cost);
    }

    pub fn has_results_of(&self, by: DeviceRef) -> bool {
        self.results.range((by, 0)..=(by, u64::MAX)).next().is_some()
    }

    /// For a device that has no results, and whose number no request will name again.
    pub fn forget_device(&mut self, by: DeviceRef) {
        self.forgotten.remove(&by);
    }

    /// Changes a result, unless it is forgotten.
    pub fn replace(&mut self, by: DeviceRef, nonce: u64, result: Result<Done, Refusal>) {
        if let Some(known) = self.results.get_mut(&(by, nonce)) {
            self.bytes = self.bytes + cost(&result) - cost(known);
            *known = result;
        }
    }
}

/// The request that issued each capability, for as long as that has a record.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<(Key, Slot)>", into = "Vec<(Key, Slot)>")]
pub struct IssuedByRequest {
    caps: imbl::OrdSet<(Key, Slot)>,
    requests: imbl::OrdMap<Slot, Key>,
}

impl IssuedByRequest {
    pub fn insert(&mut self, by: DeviceRef, nonce: u64, cap: Slot) {
        self.caps.insert(((by, nonce), cap));
        self.requests.insert(cap, (by, nonce));
    }

    pub fn of(&self, by: DeviceRef, nonce: u64) -> impl Iterator<Item = Slot> {
        self.caps.range(((by, nonce), 0)..=((by, nonce), Slot::MAX)).map(|(_, cap)| *cap)
    }

    pub fn forget(&mut self, cap: Slot) {
        if let Some(request) = self.requests.remove(&cap) {
            self.caps.remove(&(request, cap));
        }
    }

    pub fn capabilities(&self) -> impl Iterator<Item = Slot> {
        self.requests.keys().copied()
    }
}

impl From<Vec<(Key, Slot)>> for IssuedByRequest {
    fn from(all: Vec<(Key, Slot)>) -> Self {
        let mut requests = Vec::from_iter(all.iter().map(|(request, cap)| (*cap, *request)));
        // A map is built from sorted keys without a search.
        requests.sort_unstable_by_key(|(cap, _)| *cap);
        Self { caps: all.into(), requests: requests.into() }
    }
}

impl From<IssuedByRequest> for Vec<(Key, Slot)> {
    fn from(issued: IssuedByRequest) -> Self {
        issued.caps.iter().copied().collect()
    }
}

fn cost(result: &Result<Done, Refusal>) -> usize {
    OVERHEAD_BYTES + encoded_size(result)
}
