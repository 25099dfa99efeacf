//! Commands that lack what a sweep has yet to free. They wait, and are not refused.
//!
//! A command waits for every revocation that began before it first reached this leader, as its sender
//! may have heard of any of those. It waits for no later one, so a stream of them cannot hold it.

use std::collections::BTreeMap;

use countdown_model::command::{Command, Done, Issue};
use countdown_model::limits::WINDOW;
use countdown_model::{DeviceId, Position, Refusal};
use countdown_tables::DeviceRef;

use crate::call::unfinished;
use crate::state::Ledger;
use crate::steps::Request;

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
        let waits = result.as_ref().is_err_and(|refusal| {
            // A repeat of a command that has had its result gets that again.
            let by = ledger.first_sent_by(request.by, request.id);
            ledger.sweeps_up_to(arrived)
                && by.is_some_and(|by| may_lack(ledger, by, &request.command, refusal))
        });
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

/// Whether the command may have been refused for want of units, or of room under a limit. No sweep
/// lifts any other refusal, so those are given at once.
fn may_lack(ledger: &Ledger, by: DeviceRef, command: &Command, refusal: &Refusal) -> bool {
    use Command::{Delegate, DelegatePinned, Grant, GrantVersion, Renew, RenewAlone};
    let has_room = |share, issue: &Issue| {
        ledger.require_room_for_capabilities(share, issue.to.len()).is_ok()
            && issue.scope.iter().all(|scope| ledger.scopes.require_room(by, scope).is_ok())
    };
    let live = |id| ledger.live(id, |slot| ledger.may_revoke(by, slot));
    match command {
        _ if matches!(refusal, Refusal::TooFewLeft { .. }) => true,
        Grant { share, issue, .. } | GrantVersion { share, issue, .. } => {
            ledger.shares.named(share).is_ok_and(|share| {
                !has_room(share, issue) || ledger.require_room_for_repair(share, by).is_err()
            })
        }
        Delegate { parent, issue, .. } | DelegatePinned { parent, issue, .. } => live(*parent)
            .is_ok_and(|slot| {
                !has_room(ledger.caps[slot].share, issue)
                    || ledger.require_leaves(slot, WINDOW * issue.to.len() as u64, 0).is_err()
            }),
        Renew { cap } | RenewAlone { cap } => live(*cap).is_ok_and(|slot| {
            ledger.require_room_for_capabilities(ledger.caps[slot].share, 1).is_err()
                || ledger.require_room_to_renew(slot).is_err()
                || (matches!(command, RenewAlone { .. }) && ledger.caps[slot].subtree().live > 1)
        }),
        _ => false,
    }
}
