//! Bounds the questions to the grantors that a stranger, or a member who guesses, can cause.

use std::collections::BTreeSet;
use std::time::Duration;

use countdown_model::read::ToPeer;
use countdown_model::{CapId, Refusal};
use tokio::time::sleep;

/// Naming a capability that is not known to be one's own costs the grantors a question. A
/// connection that has done so in vain this often is paused, for this long each.
const FREE_GUESSES: u32 = 64;
const WRONG_GUESS_DELAY: Duration = Duration::from_millis(1);
/// Keys cost nothing, so one that is not known to be a member's may name only so many capabilities.
const UNVETTED_CAPABILITIES: usize = 4;

#[derive(Default)]
pub struct Vetting {
    /// The first capabilities that the connection named.
    unvetted: BTreeSet<CapId>,
    pub wrong_guesses: u32,
}

impl Vetting {
    /// Whether the key has now named so many capabilities that the group must be asked about it.
    pub fn is_due(&mut self, messages: &[ToPeer]) -> bool {
        for cap in messages.iter().filter_map(capability_of) {
            if self.unvetted.len() < UNVETTED_CAPABILITIES {
                self.unvetted.insert(cap);
            }
        }
        messages.iter().any(|it| self.is_further(it))
    }

    /// The key is not a member's, so its further capabilities get no line. Gives the requests to refuse.
    pub fn turn_away(&mut self, messages: &mut Vec<ToPeer>, refusal: &Refusal) -> Vec<u64> {
        let further = Vec::from_iter(messages.extract_if(.., |it| self.is_further(it)));
        self.wrong_guesses += further.len() as u32 * u32::from(*refusal == Refusal::NotYours);
        let id = |message| match message {
            ToPeer::Request { id, .. } | ToPeer::RequestIn { id, .. } => Some(id),
            _ => None,
        };
        further.into_iter().filter_map(id).collect()
    }

    pub async fn pause_for_guesses(&mut self) {
        if self.wrong_guesses >= FREE_GUESSES {
            sleep(WRONG_GUESS_DELAY * std::mem::take(&mut self.wrong_guesses)).await;
        }
    }

    fn is_further(&self, message: &ToPeer) -> bool {
        capability_of(message).is_some_and(|cap| !self.unvetted.contains(&cap))
    }
}

/// The capability for which `message` needs a line.
fn capability_of(message: &ToPeer) -> Option<CapId> {
    match message {
        ToPeer::Request { cap, .. }
        | ToPeer::RequestIn { cap, .. }
        | ToPeer::Depots { cap, .. }
        | ToPeer::Prepare { cap }
        | ToPeer::Announce { cap, .. } => Some(*cap),
        _ => None,
    }
}
