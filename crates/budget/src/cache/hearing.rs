//! Takes in what the grantors say: notices, and the answers to checks.

use std::time::Duration;

use countdown_model::check::Checked;
use countdown_model::refill::{Advance, Notice, Pace, RunStatus, Update};
use countdown_model::{CapId, LineId, Refusal};

use super::Budget;
use crate::Time;
use crate::account::Account;
use crate::exchange::Heard;
use crate::line::Lost;
use crate::memory::bytes_of;
use crate::stats::Via;

/// Revocations are remembered in two generations of this size. Forgetting one costs a question.
const REVOKED_GENERATION: usize = 1 << 19;

impl<W> Budget<W> {
    /// Takes in a notice. One that is late, repeated or meant for another run adds nothing.
    pub fn handle_notice(&mut self, now: Time, notice: Notice) {
        if notice.run == self.run && notice.status > RunStatus::Serving {
            self.ended |= notice.status == RunStatus::Ended;
            self.close(now, Refusal::Superseded);
        }
        match self.exchange.hear(now, &notice) {
            Heard::Stale => return,
            Heard::AfterLoss => self.report_again(now, Lost::Notices),
            Heard::Next => {}
        }
        self.exchange.on_logged(now, notice.logged);
        if matches!(notice.pace, Pace::Crowded { .. }) && self.exchange.pacer.is_near() {
            self.pulse.on_crowd(now);
        }
        // The advance comes first, so that a line whose reads it serves can obey a recall.
        notice.advance.into_iter().for_each(|advance| self.take_advance(now, &advance));
        notice.updates.into_iter().for_each(|update| self.take_update(now, update));
    }

    /// Takes in the answer to a check. One that is repeated or was overtaken adds nothing.
    pub fn handle_checked(&mut self, now: Time, answer: Checked) {
        if answer.run == self.run && answer.stopped.is_some() {
            self.exchange.pacer.on_checked(now);
            let gap = Duration::from_micros(answer.gap_us.into());
            if gap >= Pace::COSTLY && self.exchange.pacer.is_near() {
                self.pulse.on_crowd(now);
            }
        }
        for (id, served) in self.checks.on_answer(now, answer) {
            let Some(line) = self.lines.get(&id) else { continue };
            self.add_units(now, line.leaf.cap, id, Via::Check, |account| account.renew(served));
            self.review(now, id);
        }
    }

    /// The link to the grantors has a new connection, so messages may have been lost. `path` is its
    /// quickest round trip, if that is known.
    pub fn resynchronise(&mut self, now: Time, path: Option<Duration>) {
        self.exchange.pacer.on_new_connection(path);
        self.report_again(now, Lost::Notices);
    }

    fn take_advance(&mut self, now: Time, advance: &Advance) {
        let kept = self.exchange.keep(advance);
        for part in &advance.lines {
            let mut taken = false;
            let take = |account: &mut Account| taken = kept && account.take_advance(part);
            self.add_units(now, part.cap, part.line, Via::Advance, take);
            self.change(now, part.line, |line| (!taken).then(|| line.on_missed_grant()));
        }
    }

    fn take_update(&mut self, now: Time, mut update: Update) {
        let (cap, id) = (update.cap, update.line);
        self.add_units(now, cap, id, Via::Log, |it| it.credit(&update));
        let Some(line) = self.lines.get_mut(&id).filter(|line| line.leaf.cap == cap) else {
            return;
        };
        let mut no_room = None;
        if let Some(terms) = update.terms.as_ref().filter(|_| line.terms.is_none()) {
            no_room = self.memory.require_room(line.leaf.reader).err();
            match no_room {
                None => self.memory.charge(line.leaf.reader, bytes_of(terms)),
                Some(_) => update.terms = None,
            }
        }
        let refused = line.on_update(now, update, &self.exchange);
        // Its units are of no use without the terms.
        no_room.iter().for_each(|_| line.bar());
        if let Some((refusal, up_to)) = no_room.map(|it| (it, u64::MAX)).or(refused) {
            self.review(now, id);
            self.refuse_waiters(id, &refusal, up_to);
            if refusal == Refusal::Revoked {
                self.remember_revoked(cap);
            }
        }
        self.review(now, id);
    }

    /// Lets `add` raise the account of a line, if that is a line of `cap`.
    fn add_units(
        &mut self,
        now: Time,
        cap: CapId,
        id: LineId,
        via: Via,
        add: impl FnOnce(&mut Account),
    ) {
        let Some(line) = self.lines.get_mut(&id).filter(|line| line.leaf.cap == cap) else {
            return;
        };
        let (before, spendable) = (line.account.totals().granted, line.account.spendable());
        add(&mut line.account);
        // A new line's reads may have had their units already, and wait only for the terms.
        let reads =
            line.account.spendable().min(line.waiters.len() as u64).saturating_sub(spendable);
        if let Some(first) = line.waiters.front().filter(|_| reads > 0) {
            self.stats.on_wait_ended(via, reads, now.saturating_sub(first.since));
        }
        if line.account.totals().granted > before {
            self.stats.refills += 1;
            self.stats.advances += u64::from(via == Via::Advance);
            if self.closed.is_none() && !self.revoked.iter().any(|set| set.contains(&cap)) {
                line.on_units(now);
            }
        }
    }

    fn remember_revoked(&mut self, cap: CapId) {
        if self.revoked[0].len() >= REVOKED_GENERATION {
            self.revoked[1] = std::mem::take(&mut self.revoked[0]);
        }
        self.revoked[0].insert(cap);
    }
}
