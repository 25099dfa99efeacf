//! Hands replies to the network, and settles their units.
//!
//! A request holds a unit only while its reply can leave. When the socket takes too long, every reply
//! that has not begun gives its unit back, and asks again once the socket has caught up. So a slow
//! link holds up only its own reads. See `journal/resting-units.md`.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use countdown_budget::{Leaf, Unit};
use countdown_model::read::FromPeer;
use countdown_model::refill::Terms;
use tokio::time::{Instant, timeout_at};

use super::Session;
use super::request::Request;
use crate::shared_budget::{Mail, Waiter};

/// The longest that a round's replies keep their units while they wait for the socket.
const HOLD_LIMIT: Duration = Duration::from_millis(50);
/// Requests that were put off then get units for as many replies as the last round sent, and these.
const HEADROOM: usize = 8;
/// A holder that takes no bytes for this long is cut off, which frees its units.
const STALL_LIMIT: Duration = Duration::from_secs(60);

/// A reply that is in the writer.
pub struct Leaving {
    pub request: Request,
    pub unit: Unit,
    pub followed: Option<Terms>,
    pub frame: Range<usize>,
}

/// The sending of all the replies that were ready at one time.
#[derive(Default)]
pub struct Round {
    began: Option<Instant>,
    sent: usize,
}

impl Session {
    pub(super) async fn flush(&mut self) -> io::Result<()> {
        let mut bytes = self.connection.writer.pending();
        if bytes >= super::FLUSH_BYTES / 2 && self.connection.writer.is_held_by_loss() {
            self.connection.writer.push(&FromPeer::HeldByLoss)?;
        }
        if bytes > 0 {
            // First, so that whoever has a reply finds it counted.
            self.shared.served.add(self.leaving.len());
            let limit = *self.round.began.get_or_insert_with(Instant::now) + HOLD_LIMIT;
            match timeout_at(limit, self.connection.writer.flush()).await {
                Ok(flushed) => flushed?,
                Err(_) => bytes = self.give_way().await?,
            }
            self.shared.bytes_sent.fetch_add(bytes as u64, Relaxed);
            if self.connection.is_relayed() {
                self.shared.bytes_relayed.fetch_add(bytes as u64, Relaxed);
            }
        }
        self.round.sent += self.leaving.len();
        self.settle();
        self.sent_this_turn += bytes;
        if self.is_turn_over() {
            self.sent_this_turn = 0;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Finishes a flush with units only for the replies that have begun. Returns the bytes of those.
    async fn give_way(&mut self) -> io::Result<usize> {
        self.put_off_ready();
        while let Some(Leaving { request, unit, .. }) =
            self.leaving.pop_if(|last| self.connection.writer.withdraw(last.frame.clone()))
        {
            self.shared.served.withdraw();
            self.put_off.push_front(request);
            self.unspent.push(unit);
        }
        let bytes = self.connection.writer.pending();
        let progress = self.connection.writer.progress();
        progress.unless_stalled(STALL_LIMIT, self.flush_begun()).await??;
        Ok(bytes)
    }

    /// Puts off every request that becomes ready meanwhile.
    async fn flush_begun(&mut self) -> io::Result<()> {
        loop {
            self.shared.budget.with(|budget, now| {
                self.unspent.drain(..).for_each(|unit| budget.put_back(now, unit));
            });
            let mail = tokio::select! {
                biased;
                flushed = self.connection.writer.flush() => return flushed,
                Some(mail) = self.mail.recv() => mail,
            };
            match mail {
                Mail::Loaded { number, .. } => {
                    if let Some(load) = self.end_load(number) {
                        self.ready.push_front((load.request, Ok(load.unit)));
                    }
                }
                taken => self.on_mail(taken)?,
            }
            self.put_off_ready();
        }
    }

    fn put_off_ready(&mut self) {
        for (request, taken) in std::mem::take(&mut self.ready).into_iter().rev() {
            match taken {
                Ok(unit) => {
                    self.put_off.push_front(request);
                    self.unspent.push(unit);
                }
                refused => self.ready.push_front((request, refused)),
            }
        }
    }

    /// Ends a round, and takes units for as many of the requests that were put off as can leave in one.
    pub(super) fn resume(&mut self) {
        let Round { sent, .. } = std::mem::take(&mut self.round);
        let Self { connection, shared, mailbox, waiting, ready, put_off, .. } = self;
        let count = (sent + HEADROOM).saturating_sub(waiting.len()).max(1).min(put_off.len());
        if count == 0 {
            return;
        }
        shared.budget.with(|budget, now| {
            for request in put_off.drain(..count) {
                let leaf = Leaf { cap: request.cap, reader: connection.remote };
                let waiter = || Waiter { slot: waiting.vacant_key(), mailbox: mailbox.clone() };
                match budget.take_again(now, leaf, waiter) {
                    Some(taken) => ready.push_back((request, taken)),
                    None => _ = waiting.insert(Some(request)),
                }
            }
        });
    }

    /// The only place that spends a unit on a reply, so the source hears of each, also if the connection broke.
    pub(super) fn settle(&mut self) {
        if self.leaving.is_empty() && self.unspent.is_empty() {
            return;
        }
        for Leaving { request, unit, followed, .. } in &self.leaving {
            let terms = followed.as_ref().unwrap_or(unit.terms());
            self.shared.source.on_served(request.cap, terms, &request.operation);
        }
        self.shared.budget.with(|budget, now| {
            self.leaving.drain(..).for_each(|reply| budget.spend(now, reply.unit));
            self.unspent.drain(..).for_each(|unit| budget.put_back(now, unit));
        });
    }
}
