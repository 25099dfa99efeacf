//! Commands that lack what a sweep has yet to free. They wait, and are not refused.
//!
//! A command waits for every revocation that began before it first reached this leader, as its sender
//! may have heard of any of those. It waits for no later one, so a stream of them cannot hold it.

use std::collections::BTreeMap;

use countdown_ledger::{Ledger, Request, unfinished};
use countdown_model::command::Done;
use countdown_model::{DeviceId, Position, Refusal};

/// Senders that give up leave their rows behind. A command whose row is dropped only waits anew.
const MAX_ROWS: usize = 4_096;

/// The position at which each waiting command first arrived, by its sender and nonce.
#[derive(Clone, Default)]
pub struct Waiting(BTreeMap<(DeviceId, u64), Position>);

impl Waiting {
    /// `result`, unless that is a refusal which a sweep may yet lift.
    pub fn judge(
        &mut self,
        ledger: &Ledger,
        request: &Request,
        result: Result<Done, Refusal>,
    ) -> Result<Done, Refusal> {
        let key = (request.by, request.id.nonce);
        let arrived = self.0.remove(&key).unwrap_or(request.position);
        let waits = result.as_ref().is_err_and(|it| ledger.may_be_lifted(request, it, arrived));
        if !waits {
            return result;
        }
        if self.0.len() == MAX_ROWS {
            self.0.pop_first();
        }
        self.0.insert(key, arrived);
        Err(unfinished())
    }
}
