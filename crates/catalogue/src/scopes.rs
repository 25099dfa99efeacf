//! One copy of each distinct scope, in memory and in snapshots, however many records name it.
//!
//! A scope is in use while a live capability has it, and is charged to the device that brought it
//! into use. After that it is history, which is dropped when there is too much, and never a reason
//! to refuse anyone.

use std::ops::Index;
use std::sync::LazyLock;

use countdown_model::{Hash, Refusal, Scope};
use countdown_tables::{DeviceRef, ScopeRef, Table};
use serde::{Deserialize, Serialize};

use crate::fair::FairQueue;

/// Most bytes of scopes in use that are charged to one device.
const IN_USE_BYTES: u64 = 256 << 20;
/// Most bytes of scopes that only revoked records and audit rows name, for all devices together.
const HISTORY_BYTES: u64 = 256 << 20;
/// What a scope is charged beyond its items.
const OVERHEAD_BYTES: usize = 128;
/// Set in the ticket of a scope that reads were served under, so that it is dropped after all others.
const SERVED_READS: u64 = 1 << 63;

/// What people are shown in place of a scope that was dropped.
static DROPPED: LazyLock<Scope> =
    LazyLock::new(|| Scope::parse(["(no longer kept)"]).expect("a plain name is a scope"));

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Scopes {
    pub table: Table<Stored>,
    #[serde(deserialize_with = "countdown_tables::map")]
    pub by_digest: imbl::OrdMap<Hash, ScopeRef>,
    #[serde(deserialize_with = "countdown_tables::map")]
    pub in_use: imbl::OrdMap<DeviceRef, u64>,
    pub history: FairQueue,
    pub last_ticket: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Stored {
    /// `None` once dropped.
    pub scope: Option<Scope>,
    pub bytes: u32,
    pub charged_to: DeviceRef,
    /// Records and rows that name it.
    pub holds: u64,
    /// Live capabilities that have it.
    pub users: u64,
    /// Its number in the history, while it is there.
    pub ticket: u64,
}

impl Scopes {
    /// The caller must [`Self::hold`] the result at least once.
    pub fn intern(&mut self, by: DeviceRef, scope: &Scope) -> ScopeRef {
        let digest = digest(scope);
        if let Some(&known) = self.by_digest.get(&digest) {
            return known;
        }
        let (bytes, scope) = (weight(scope), Some(scope.clone()));
        let stored = Stored { scope, bytes, charged_to: by, holds: 0, users: 0, ticket: 0 };
        let slot = self.table.insert(stored);
        self.by_digest.insert(digest, slot);
        self.retire(slot);
        slot
    }

    /// `None` if it was dropped.
    pub fn get(&self, scope: ScopeRef) -> Option<&Scope> {
        self.table[scope].scope.as_ref()
    }

    /// Refuses a scope that would take `by` past its limit by coming into use.
    pub fn require_room(&self, by: DeviceRef, scope: &Scope) -> Result<(), Refusal> {
        let charged = self.in_use.get(&by).copied().unwrap_or(0) + u64::from(weight(scope));
        let is_used =
            || self.by_digest.get(&digest(scope)).is_some_and(|s| self.table[*s].users > 0);
        if charged <= IN_USE_BYTES || is_used() {
            return Ok(());
        }
        Err(Refusal::Denied(format!(
            "the paths of the live capabilities that this device issued would pass the limit of \
             {} MiB; revoke some, or name folders in place of files",
            IN_USE_BYTES >> 20
        )))
    }

    /// `by` has issued a capability with this scope.
    pub fn add_user(&mut self, by: DeviceRef, scope: ScopeRef) {
        let stored = &mut self.table[scope];
        stored.users += 1;
        if stored.users == 1 {
            self.history.remove(stored.charged_to, stored.ticket);
            stored.charged_to = by;
            *self.in_use.entry(by).or_default() += u64::from(stored.bytes);
        }
    }

    /// A capability with this scope was revoked.
    pub fn remove_user(&mut self, scope: ScopeRef, served_reads: bool) {
        let stored = &mut self.table[scope];
        stored.ticket |= if served_reads { SERVED_READS } else { 0 };
        stored.users -= 1;
        if stored.users == 0 {
            self.in_use[&stored.charged_to] -= u64::from(stored.bytes);
            self.retire(scope);
        }
    }

    pub fn hold(&mut self, scope: ScopeRef) {
        self.table[scope].holds += 1;
    }

    pub fn release(&mut self, scope: ScopeRef) {
        self.table[scope].holds -= 1;
        if self.table[scope].holds == 0 {
            self.drop_text(scope);
            let stored = self.table.remove(scope);
            self.history.remove(stored.charged_to, stored.ticket);
        }
    }

    /// Drops history down to its limit. Only between commands: a renewal uses a scope again.
    pub fn trim(&mut self) {
        while let Some((_, scope)) = self.history.pop_over(HISTORY_BYTES) {
            self.drop_text(scope);
        }
    }

    /// Charges `heir` with the history of a device that has no scope in use.
    pub fn pass_on(&mut self, device: DeviceRef, heir: DeviceRef) {
        self.in_use.remove(&device);
        for scope in self.history.pass_on(device, heir) {
            self.table[scope].charged_to = heir;
        }
    }

    /// How many records and rows name each scope, and how many of them are live capabilities.
    pub fn holds(&self) -> impl Iterator<Item = (ScopeRef, (u64, u64))> {
        self.table.iter().map(|(scope, stored)| (scope, (stored.holds, stored.users)))
    }

    /// Whether every scope that is kept is charged once, and every one in use is kept.
    pub fn is_sound(&self) -> bool {
        let (mut in_use, mut history) = (0, 0);
        for (_, stored) in self.table.iter() {
            match (&stored.scope, stored.users) {
                (Some(_), 0) => history += u64::from(stored.bytes),
                (Some(_), _) => in_use += u64::from(stored.bytes),
                (None, 0) => {}
                (None, _) => return false,
            }
        }
        let charged = self.in_use.values().copied().fold(0, u64::saturating_add);
        self.table.is_sound() && (in_use, history) == (charged, self.history.total())
    }

    fn retire(&mut self, scope: ScopeRef) {
        self.last_ticket += 1;
        let stored = &mut self.table[scope];
        stored.ticket = stored.ticket & SERVED_READS | self.last_ticket;
        self.history.push(stored.charged_to, stored.ticket, scope, stored.bytes);
    }

    fn drop_text(&mut self, scope: ScopeRef) {
        if let Some(scope) = self.table[scope].scope.take() {
            self.by_digest.remove(&digest(&scope));
        }
    }
}

impl Index<ScopeRef> for Scopes {
    type Output = Scope;

    fn index(&self, scope: ScopeRef) -> &Scope {
        self.get(scope).unwrap_or(&DROPPED)
    }
}

/// About what it takes in memory. The same on every platform, as replicas must agree.
pub fn weight(scope: &Scope) -> u32 {
    (OVERHEAD_BYTES + scope.encoded_bytes() + 32 * scope.paths().len() + 128 * scope.frames().len())
        as u32
}

fn digest(scope: &Scope) -> Hash {
    let encoded = postcard::to_stdvec(scope).expect("a scope encodes");
    Hash(blake3::hash(&encoded).into())
}
