//! The results of recent commands. Their sizes decide which repeats are refused, so the text of
//! each refusal is part of the format.

use countdown_model::Position;
use serde::Deserialize;

use super::devices::DeviceRef;
use super::messages::{Done, Refusal, RequestId, encoded_size};

/// Memory for the results of all devices together: about 130,000 small ones.
const BUDGET_BYTES: usize = 32 << 20;
/// What a result is charged beyond its encoded size.
const OVERHEAD_BYTES: usize = 256;

type Key = (DeviceRef, u64);

#[derive(Clone, Default, Deserialize)]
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
        self.results.insert((by, request.nonce), result);
        self.oldest_first.push_back(((by, request.nonce), position));
        while self.bytes > BUDGET_BYTES
            && let Some((key, position)) = self.oldest_first.pop_front()
        {
            self.bytes -= self.results.remove(&key).as_ref().map_or(0, cost);
            self.forgotten.insert(key.0, position);
        }
    }
}

fn cost(result: &Result<Done, Refusal>) -> usize {
    OVERHEAD_BYTES + encoded_size(result)
}
