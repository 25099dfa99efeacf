//! Calls that await their replies.

use std::collections::BTreeMap;
use std::time::Duration;

use countdown_model::command::{Command, RequestId};
use countdown_model::group::{Call, Reply, ToGrantor};
use countdown_model::{Position, Refusal};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::{FrameWriter, Network, Rank};

/// Leaves a caller time to say "try later" within 10 s.
const CALL_LIMIT: Duration = Duration::from_secs(6);
/// A new grantor has to copy the ledger first.
const MEMBERSHIP_LIMIT: Duration = Duration::from_secs(120);

pub type Replier = oneshot::Sender<Result<Reply, Refusal>>;

/// The open calls, by id.
#[derive(Default)]
pub struct Calls {
    open: BTreeMap<u64, Open>,
    next_id: u64,
    /// When the group last gave any answer but "no majority". A call that only queued behind others
    /// meanwhile is not late.
    answered: Option<Instant>,
}

struct Open {
    call: Call,
    reply: Replier,
    deadline: Instant,
    /// `None` while the call is with the current grantor.
    send_at: Option<Instant>,
    sends: u32,
}

impl Calls {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn has_command(&self) -> bool {
        self.open.values().any(|open| !matches!(open.call, Call::Query(_) | Call::Status))
    }

    /// How many there have been.
    pub fn made(&self) -> u64 {
        self.next_id
    }

    /// How keenly to dial for them. Devices join and ask questions in crowds, which would only
    /// grow with each further socket.
    pub fn rank(&self) -> Rank {
        let rank = |open: &Open| match open.call {
            Call::Command(_, Command::Join { .. }) => Rank::Device,
            Call::Command(..) => Rank::Command,
            _ => Rank::Device,
        };
        self.open.values().map(rank).min().unwrap_or(Rank::Spare)
    }

    pub fn add(&mut self, call: Call, asked: Instant, reply: Replier) {
        let limit = match call {
            Call::AddGrantor(_) | Call::RemoveGrantor(_) => MEMBERSHIP_LIMIT,
            _ => CALL_LIMIT,
        };
        let deadline = asked.max(self.answered.unwrap_or(asked)) + limit;
        self.open
            .insert(self.next_id, Open { call, reply, deadline, send_at: Some(asked), sends: 0 });
        self.next_id += 1;
    }

    /// Queues every call that is due. Returns whether there was one.
    pub fn send_due(
        &mut self,
        now: Instant,
        seen: Position,
        network: &dyn Network,
        writer: &mut FrameWriter,
    ) -> bool {
        let mut sent = false;
        let mut unsendable = Vec::new();
        for (&id, open) in &mut self.open {
            if open.send_at.take_if(|at| *at <= now).is_none() {
                continue;
            }
            if let (Call::Command(request, _), 0) = (&mut open.call, open.sends) {
                *request = RequestId { floor: seen, nonce: network.random() };
            }
            open.sends += 1;
            match writer.push(&ToGrantor::Call { id, call: open.call.clone() }) {
                Ok(()) => sent = true,
                Err(error) => unsendable.push((id, Refusal::BadInput(error.to_string()))),
            }
        }
        for (id, refusal) in unsendable {
            self.on_reply(id, Err(refusal), now);
        }
        sent
    }

    /// The grantor had no majority for this call, so it is sent again `at` that time.
    pub fn retry(&mut self, id: u64, at: Instant) {
        self.open.entry(id).and_modify(|open| open.send_at = Some(at));
    }

    pub fn on_reply(&mut self, id: u64, result: Result<Reply, Refusal>, now: Instant) {
        let Some(open) = self.open.get_mut(&id) else { return };
        match result {
            // Its only copy was refused, so it can safely start over with a newer floor.
            Err(Refusal::StaleRequest) if open.sends == 1 => {
                (open.sends, open.send_at) = (0, Some(now));
            }
            result => {
                self.answered = Some(now);
                if let Some(open) = self.open.remove(&id) {
                    let _ = open.reply.send(result);
                }
            }
        }
    }

    /// Makes every call due again, for another connection.
    pub fn resend_all(&mut self, now: Instant) {
        self.open.values_mut().for_each(|open| open.send_at = Some(now));
    }

    /// Ends the calls whose time is up, or whose callers have left, with `refusal`.
    pub fn expire(&mut self, now: Instant, refusal: impl Fn() -> Refusal) {
        let over = |_: &u64, open: &mut Open| open.deadline <= now || open.reply.is_closed();
        for (_, open) in self.open.extract_if(.., over) {
            let _ = open.reply.send(Err(refusal()));
        }
    }

    pub fn refuse_all(&mut self, refusal: &Refusal) {
        for open in std::mem::take(&mut self.open).into_values() {
            let _ = open.reply.send(Err(refusal.clone()));
        }
    }

    /// When [`Self::expire`] or, if `connected`, [`Self::send_due`] next has something to do.
    pub fn next_due(&self, connected: bool) -> Option<Instant> {
        let due = |open: &Open| open.send_at.filter(|_| connected).unwrap_or(open.deadline);
        self.open.values().map(due).min()
    }
}
