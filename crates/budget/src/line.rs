//! One leaf at this run: the reads that wait for its units, and what the leader has been told.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::fetching::ANY_LIVE;
use countdown_model::refill::{Report, Terms, Update, Verdict};
use countdown_model::{CapId, DeviceId, LineId, Refusal, limits};

use crate::Time;
use crate::account::Account;
use crate::exchange::Exchange;
use crate::pacer::{Pacer, Urgency, WAIT_LIMIT};
use crate::recent::Recent;
use crate::stock::{Demand, PAUSE, Path, on_tick};

/// Takes the place of [`WAIT_LIMIT`] while the line's own replies are still leaving on a slow link.
const BUSY_WAIT_LIMIT: Duration = Duration::from_secs(8);
/// Units pass between peers that answer within this many commits. So a parked line waits that long,
/// if it is more than [`WAIT_LIMIT`], but ends before its reader would give this peer up.
const PARKED_COMMITS: u32 = 10;
const PARKED_WAIT_LIMIT: Duration = Duration::from_secs(4);
/// In a run that has long been cut off, a read still waits this long plus two refills.
const MIN_WAIT: Duration = Duration::from_millis(50);
/// A line that was refused asks again after this long for each read that was waiting. So a flood
/// seldom reaches the leader, and a job that tries one file after another soon gets to its end.
const PAUSE_PER_REFUSAL: Duration = Duration::from_millis(10);
/// No more reads than this add to that pause, so that a top-up takes effect within 200 ms.
const MAX_PAUSING_READS: usize = 20;
/// A settled line is kept this long for its terms.
const KEEP_TERMS: Duration = Duration::from_secs(20);
/// A line that has settled this many units reports them with any batch that leaves. A report costs
/// the leader far less than a packet. Twice as many are worth a batch at once.
const MIN_REPORT: u64 = 12;
/// A parked line asks again only when its need has grown by this factor. Otherwise a backlog would
/// cost the leader a report for every burst, just when it is behind.
const PARKED_GROWTH: u64 = 4;
/// A line asks to have its part of the window renewed once it has spent one unit in this many. The
/// rest must last until the answer, also if the first grantor that is asked has failed.
const RENEW_AT: u64 = 3;
/// A reserve lasts a second. It is topped up while it will last this long and two commits.
const CHANGE_OF_LEADER: Duration = Duration::from_millis(250);
/// But no earlier than this, or a slow log would get ever more reports.
const MAX_LAST_PART: Duration = Duration::from_millis(375);
/// How often a line whose reads wait behind a narrow allowance asks for a wider one.
const ASK_TO_WIDEN: Duration = Duration::from_millis(100);
/// One of several depots asks for the window's last units once one read in this many needs them.
/// Until then they are kept, in case all depots fall silent.
const PRESSED_AT: u16 = 16;

#[derive(Clone, Debug)]
pub struct Line<W> {
    pub leaf: Leaf,
    pub account: Account,
    pub terms: Option<Arc<Terms>>,
    pub demand: Demand,
    /// Whether it reports a second after a read, however many units it has left.
    pub is_timed: bool,
    /// How many peers the reader says it spreads its reads over, or 0.
    pub depots: u8,
    /// Its reads of the last second for which an even part of the window was too little.
    pressing: Recent,
    pub waiters: VecDeque<Waiter<W>>,
    /// Whether it is in the queue for the next batch.
    pub queued: bool,
    /// Whether it is listed for the next check.
    pub listed: bool,
    /// Its served total when the latest check for it left.
    checking: u64,
    /// The time of its entry among the timers.
    pub timer: Option<Time>,
    told: LastReport,
    parked: bool,
    /// Another line has waited for its units since it last got any.
    recalled: bool,
    /// The batch that last gave a part of its units to a recall.
    yielded_in: u64,
    /// No unit may be taken, whatever the account says.
    barred: bool,
    /// When to ask again, if the last answer was a refusal.
    refused: Option<Time>,
    /// When it last got a unit or a refusal, or sent a reply.
    progressed: Time,
}

/// A read that has no unit yet.
#[derive(Clone, Debug)]
pub struct Waiter<W> {
    pub since: Time,
    /// The run's first batch after the read came. Only what is committed with that, or later, can
    /// refuse the read: an earlier word may have been overtaken by a top-up.
    pub batch: u64,
    pub waker: W,
}

/// What a run may have lost.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lost {
    /// Its latest batches, or what answers them.
    Batches,
    /// Any notice, also one that the leader sent unasked.
    Notices,
}

/// The line's latest report.
#[derive(Clone, Copy, Debug, Default)]
struct LastReport {
    sequence: u64,
    at: Time,
    /// When the first read since then was served.
    outdated_at: Option<Time>,
    /// Someone waits to see those reads in the ledger.
    is_awaited: bool,
    /// It may not have arrived, or an update may have been lost.
    in_doubt: bool,
    /// Its request counts as refused, but that refusal may have been meant for an earlier one. Then
    /// the leader still has this one parked, so it must be withdrawn before the line is forgotten.
    refused: bool,
    settled: u64,
    /// Its served total if it asked for a renewal, or else 0.
    renews_to: u64,
    need: u64,
    want: u64,
}

impl<W> Line<W> {
    pub fn new(leaf: Leaf) -> Self {
        Self {
            leaf,
            account: Account::default(),
            terms: None,
            demand: Demand::default(),
            is_timed: true,
            depots: 0,
            pressing: Recent::default(),
            waiters: VecDeque::new(),
            queued: false,
            listed: false,
            checking: 0,
            timer: None,
            told: LastReport::default(),
            parked: false,
            recalled: false,
            yielded_in: 0,
            barred: false,
            refused: None,
            progressed: Time::ZERO,
        }
    }

    /// Sets a unit aside, and returns the terms that it may be spent on.
    pub fn take(&mut self) -> Option<Arc<Terms>> {
        let terms = self.terms.as_ref().filter(|terms| terms.holder == self.leaf.reader)?;
        (!self.barred && self.account.take()).then(|| terms.clone())
    }

    /// A new read has come, and is about to take its unit.
    pub fn on_read(&mut self, now: Time) {
        self.demand.on_read(now);
        let extra = self.account.allowance().saturating_sub(self.even_part());
        if self.depots > 1 && self.account.spendable() <= extra && extra < self.account.free() {
            self.pressing.on_read(now);
        }
    }

    fn even_part(&self) -> u64 {
        limits::RESTING / u64::from(self.depots.max(1))
    }

    pub fn on_served(&mut self, now: Time) {
        self.account.serve();
        self.told.outdated_at.get_or_insert(now);
        self.demand.on_served(now);
        self.progressed = now;
    }

    /// Whether a check would let the line spend more.
    pub fn gains_from_check(&self) -> bool {
        let account = &self.account;
        account.spendable() < account.free() && account.checked() < account.totals().served
    }

    /// Whether that is worth a check of its own.
    pub fn needs_check(&self) -> bool {
        self.needs_renewal(self.checking)
    }

    /// How soon the line should report, while only that renews its allowance.
    pub fn urgency_of_renewal(&self) -> Urgency {
        match self.gains_from_check() && self.needs_renewal(self.told.renews_to) {
            true if self.waiters.is_empty() => Urgency::Soon,
            true => Urgency::Now,
            false => Urgency::None,
        }
    }

    /// Whether to ask for a renewal, if one to the served total `asked` may be on its way.
    fn needs_renewal(&self, asked: u64) -> bool {
        let (served, checked) = (self.account.totals().served, self.account.checked());
        let unasked = served - asked.max(checked);
        let is_stuck = !self.waiters.is_empty() && asked <= checked;
        is_stuck || unasked >= self.account.allowance().div_ceil(RENEW_AT).max(1)
    }

    /// A check leaves. Returns the total to which its answer may renew the line, if that would help.
    pub fn on_check(&mut self) -> Option<u64> {
        self.listed = self.gains_from_check();
        self.checking = if self.listed { self.account.totals().served } else { 0 };
        self.listed.then_some(self.checking)
    }

    /// A line that has been its leaf's only depot makes room for the others unasked.
    pub fn set_depots(&mut self, depots: u8, exchange: &Exchange) {
        if depots > std::mem::replace(&mut self.depots, depots).max(1) {
            let part = self.even_part();
            self.give_way(exchange, |account| account.narrow(part));
        }
    }

    pub fn on_release(&mut self) {
        (self.depots, self.demand.recent) = Default::default();
        self.demand.end_stay();
    }

    /// A line that has served nothing is only asked now and then whether the source is back. That is
    /// no stay, and the reader's depots need the units.
    pub fn on_no_source(&mut self) {
        if self.depots <= 1 && !self.demand.fetches && self.account.totals().served == 0 {
            self.on_release();
        }
    }

    /// New units have come, so whatever the leader said before no longer holds.
    pub fn on_units(&mut self, now: Time) {
        (self.progressed, self.refused, self.barred, self.parked) = (now, None, false, false);
        self.recalled = false;
    }

    /// Stops all spending, and gives back whatever is or becomes free.
    pub fn bar(&mut self) {
        self.barred = true;
        self.told.in_doubt |= self.told.refused;
        self.demand.end_stay();
    }

    /// Takes in a verdict. Returns the refusal, if any, and the last [`Waiter::batch`] that it answers.
    pub fn on_update(
        &mut self,
        now: Time,
        update: Update,
        exchange: &Exchange,
    ) -> Option<(Refusal, u64)> {
        self.terms = self.terms.take().or(update.terms);
        self.demand.fetches = self.terms.as_ref().is_some_and(|terms| terms.root == ANY_LIVE);
        let refusal = match update.verdict {
            Verdict::Open => return None,
            Verdict::Stopped => {
                (self.barred, self.parked, self.refused) = (true, true, None);
                return None;
            }
            Verdict::Trim(kept) => {
                self.give_way(exchange, |account| account.narrow(kept.into()));
                return None;
            }
            Verdict::Parked => {
                (self.parked, self.refused) = (true, None);
                return None;
            }
            Verdict::Recall => {
                self.on_recall(exchange);
                return None;
            }
            Verdict::Exhausted => Refusal::Exhausted,
            Verdict::Revoked => Refusal::Revoked,
            Verdict::Unknown => Refusal::UnknownCapability,
            Verdict::NotYours => Refusal::NotYours,
            Verdict::NotAppointed => Refusal::NotHere,
        };
        self.barred = matches!(update.verdict, Verdict::Revoked | Verdict::NotAppointed);
        let may_change = matches!(update.verdict, Verdict::Exhausted | Verdict::NotAppointed);
        self.told.refused |= may_change && self.told.need > self.account.totals().granted;
        (self.parked, self.told.need, self.told.want) = (false, 0, 0);
        let pause = PAUSE_PER_REFUSAL * self.waiters.len().clamp(1, MAX_PAUSING_READS) as u32;
        (self.progressed, self.refused) = (now, Some(now + pause));
        self.demand.end_stay();
        Some((refusal, if may_change { exchange.logged() } else { u64::MAX }))
    }

    /// Of a large stock that is in use, a recall takes all beyond the allowance, or else half. So a
    /// burst at another peer does not make the reads here wait too. The answer to that report recalls
    /// more if need be, and no earlier word does.
    fn on_recall(&mut self, exchange: &Exchange) {
        self.recalled = true;
        if self.yielded_in > exchange.answered() {
            return;
        }
        if self.account.free() < MIN_REPORT || !self.demand.is_reading() {
            return self.demand.end_stay();
        }
        let (held, allowance) = (self.account.totals().held(), self.account.allowance());
        let half = self.account.taken() + self.account.free() / 2;
        let kept = if held > allowance { self.least_reserve() } else { half };
        self.give_way(exchange, |account| account.hold_only(kept));
    }

    /// Units that reads wait for would only be asked for again.
    fn least_reserve(&self) -> u64 {
        self.account.allowance().max(self.account.taken() + self.waiters.len() as u64)
    }

    /// Lets `give_up` return units that another line waits for.
    fn give_way(&mut self, exchange: &Exchange, give_up: impl FnOnce(&mut Account)) {
        let before = self.account.free();
        give_up(&mut self.account);
        if self.account.free() < before {
            self.yielded_in = exchange.next_sequence();
        }
    }

    /// Has the line reported again, if what may be `lost` matters to it. A mirror's line for fetching
    /// is never recalled, and a source has one for each mirror, so all at once would swamp the leader.
    pub fn doubt(&mut self, logged: u64, lost: Lost) {
        let (LastReport { sequence, in_doubt, want, .. }, totals) =
            (self.told, self.account.totals());
        let is_owed = sequence > logged || in_doubt || want > totals.granted || totals.held() == 0;
        let may_be_recalled = lost == Lost::Notices && !self.demand.fetches;
        self.told.in_doubt = (is_owed || may_be_recalled) && !self.is_settled(logged);
    }

    /// Has the line reported again, since the leader has granted it more than it knows.
    pub fn on_missed_grant(&mut self) {
        self.told.in_doubt = true;
    }

    /// Has the line reported again, if it has served anything since its last report.
    pub fn on_asked(&mut self) {
        self.told.is_awaited = self.told.outdated_at.is_some();
    }

    /// Whether the ledger has all that the line had served when it was last asked.
    pub fn has_reported(&self, logged: u64) -> bool {
        !self.told.is_awaited && !self.told.in_doubt && self.told.sequence <= logged
    }

    pub fn is_in_doubt(&self) -> bool {
        self.told.in_doubt
    }

    /// Whether the ledger is known to have no record of the line, and the leader no request.
    pub fn is_settled(&self, logged: u64) -> bool {
        self.account.taken() == 0 && self.has_given_back(logged)
    }

    /// The same, but for the units that are taken.
    pub fn has_given_back(&self, logged: u64) -> bool {
        let LastReport { sequence, in_doubt, refused, settled, need, .. } = self.told;
        let (granted, known) = (self.account.totals().granted, settled + self.account.taken());
        sequence <= logged && !in_doubt && !refused && known == granted && need <= granted
    }

    /// Gives back what the line should not keep.
    pub fn shed(&mut self, now: Time, path: Path) {
        self.demand.pass_time(now, path, !self.waiters.is_empty());
        if self.barred {
            self.account.give_back();
        } else if self.waiters.is_empty() && !self.demand.is_reading() {
            self.account.keep_only(self.demand.stock(path));
        }
    }

    /// The read that has waited too long, if there is one, with the reason. Peers are blamed only
    /// if the grantors have committed since the read came, and still do.
    pub fn pop_overdue(&mut self, now: Time, exchange: &Exchange) -> Option<(W, Refusal)> {
        self.overdue_at(&exchange.pacer).filter(|at| *at <= now)?;
        let Waiter { batch, waker, .. } = self.waiters.pop_front()?;
        let grantors_work = batch <= exchange.logged() && exchange.pacer.keeps_up(now);
        let held = grantors_work && (self.parked || self.account.taken() > 0);
        Some((waker, if held { Refusal::WindowHeld(Vec::new()) } else { Refusal::NoMajority }))
    }

    pub fn urgency(&self, now: Time, path: Path) -> Urgency {
        let totals = self.account.totals();
        let (need, want) = self.asks(path);
        // A connection that is full of waiting reads holds up its other capabilities.
        let is_full = self.waiters.len() >= limits::READS_IN_FLIGHT;
        let may_ask = is_full || self.refused.is_none_or(|until| until <= now);
        // A refusal is the answer to any number of reads, so one request is enough.
        let asked = self.told.need > totals.granted;
        let repeats = asked && self.refused.is_some();
        let withdraws =
            (asked && need <= totals.granted) || (self.told.refused && self.is_disused(now));
        let unreported = totals.settled() - self.told.settled;
        // The window may have kept the leader from granting what the line last wanted. Then only
        // settled units make it worth asking again.
        let min_report = self.min_report();
        let expected = if unreported < min_report { self.told.want } else { 0 };
        let low_mark = need + ((want - need) * 3).div_ceil(4);
        let is_waiting_turn = self.parked && asked && unreported == 0;
        let runs_low =
            self.refused.is_none() && !is_waiting_turn && low_mark > expected.max(totals.granted);
        let is_news = match is_waiting_turn {
            true => need >= totals.granted + PARKED_GROWTH * (self.told.need - totals.granted),
            false => need > self.told.need.max(totals.granted),
        };
        let is_done = self.account.free() == 0 || !self.demand.is_reading();
        let is_stale = self.stale_at().is_some_and(|at| at <= now);
        if may_ask && !repeats && is_news {
            Urgency::Now
        } else if self.told.in_doubt
            || self.told.is_awaited
            || withdraws
            || self.yielded_in > self.told.sequence
        {
            Urgency::Soon
        } else if let Some(urgency) = self.urgency_of_reserve(now, path) {
            urgency
        } else if self.is_stocked_for_fetching(now) && !is_stale {
            Urgency::None
        } else if unreported >= 2 * min_report || (runs_low && unreported == 0) {
            Urgency::Soon
        } else if runs_low || (unreported > 0 && is_done) || is_stale {
            // These units fill the window, and may be all that keeps a read waiting.
            let awaited = self.recalled || self.barred || !self.waiters.is_empty();
            if awaited { Urgency::Soon } else { Urgency::Routine }
        } else if unreported >= min_report {
            Urgency::Along
        } else {
            Urgency::None
        }
    }

    /// When the leader's figures will have lacked a read for a second.
    fn stale_at(&self) -> Option<Time> {
        self.told.outdated_at.filter(|_| self.is_timed).map(|at| on_tick(at + PAUSE))
    }

    /// A line that is being read, and has a reserve beyond its allowance, reports while that still
    /// outlasts a change of leader. From an eighth earlier it joins any batch, so a run's lines share
    /// about eight a second. It also reports each second, so that its count is never staler.
    /// `None` for any other line.
    fn urgency_of_reserve(&self, now: Time, path: Path) -> Option<Urgency> {
        let totals = self.account.totals();
        let reserve = totals.granted - self.told.settled;
        let last = (CHANGE_OF_LEADER + 2 * path.refill).min(MAX_LAST_PART);
        let last = reserve * last.as_millis() as u64 / 1_000;
        if reserve <= self.account.allowance() || !self.demand.is_reading() || self.recalled {
            None
        } else if totals.held() == reserve {
            Some(Urgency::None)
        } else if self.account.free() <= last || self.is_held_back(now) {
            Some(Urgency::Soon)
        } else if now >= self.told.at + PAUSE {
            Some(Urgency::Routine)
        } else if self.account.free() <= last + reserve / 8 {
            Some(Urgency::Along)
        } else {
            Some(Urgency::None)
        }
    }

    /// Whether reads wait behind an allowance that was cut short by other lines. Those may have gone
    /// since, and the leader widens it only in answer to a report.
    fn is_held_back(&self, now: Time) -> bool {
        !self.waiters.is_empty()
            && self.account.allowance() < self.even_part()
            && now >= self.told.at + ASK_TO_WIDEN
    }

    /// A mirror has a leaf for each source, so no other line waits for this one's units. It need not
    /// report while they would last a second.
    fn is_stocked_for_fetching(&self, now: Time) -> bool {
        let least = MIN_REPORT.max(self.demand.recent.count(now).into());
        self.demand.fetches
            && self.demand.is_reading()
            && !self.recalled
            && self.account.free() > least
    }

    /// One of several depots has too small a part of the window to wait for [`MIN_REPORT`].
    fn min_report(&self) -> u64 {
        let third = self.account.allowance().div_ceil(RENEW_AT).clamp(1, MIN_REPORT);
        if self.depots > 1 { third } else { MIN_REPORT }
    }

    /// A report that `renounces` gives up any grant that is on its way, and asks for nothing.
    /// One that `renews` stands in for a check.
    /// Any report gives back what a reader that has slowed down would not use within a second.
    pub fn report(
        &mut self,
        now: Time,
        line: LineId,
        sequence: u64,
        path: Path,
        renounces: bool,
        renews: bool,
    ) -> Report {
        let is_in_use = self.demand.is_reading() || !self.waiters.is_empty();
        let mut recent = if is_in_use { self.demand.recent.count(now) } else { 0 };
        self.account.hold_only(self.least_reserve().max(recent.into()));
        let is_pressed = self.pressing.count(now) > recent / PRESSED_AT;
        if self.depots > 1 && !is_pressed && self.account.totals().held() > self.account.in_window()
        {
            self.account.narrow(self.even_part());
        }
        if renounces {
            self.account.renounce();
            recent = 0;
        }
        let (totals, used) = (self.account.totals(), self.account.used());
        let (need, want) = if renounces { (used, used) } else { self.asks(path) };
        self.told = LastReport {
            sequence,
            at: now,
            settled: totals.settled(),
            renews_to: if renews { totals.served } else { 0 },
            need,
            want,
            ..LastReport::default()
        };
        let reader = (self.terms.is_none() && !renounces).then(|| Box::new(self.leaf.reader));
        let (cap, depots, allowance) = (self.leaf.cap, self.depots, self.account.in_window() as u8);
        Report { cap, line, totals, need, want, recent, allowance, is_pressed, depots, reader }
    }

    /// When the line next needs attention unasked.
    pub fn wake_at(&self, now: Time, pacer: &Pacer) -> Time {
        let Some(overdue) = self.overdue_at(pacer) else {
            let forget = Some(self.forget_at()).filter(|at| *at > now);
            let change = self.demand.changes_at().or(forget).unwrap_or(now + WAIT_LIMIT);
            return self.stale_at().filter(|at| *at > now).map_or(change, |at| at.min(change));
        };
        let retry = self.refused.filter(|until| *until > now);
        retry.map_or(overdue, |retry| retry.min(overdue))
    }

    /// Whether nobody has used the line for so long that it need not be kept.
    pub fn is_disused(&self, now: Time) -> bool {
        self.waiters.is_empty() && self.account.totals().held() == 0 && now >= self.forget_at()
    }

    fn forget_at(&self) -> Time {
        let useful = self.terms.is_some() && !self.barred;
        self.demand.latest() + if useful { KEEP_TERMS } else { WAIT_LIMIT }
    }

    fn overdue_at(&self, pacer: &Pacer) -> Option<Time> {
        let since = self.waiters.front()?.since.max(self.progressed);
        if self.account.taken() > 0 {
            return Some(since + BUSY_WAIT_LIMIT);
        }
        let turn = if self.parked { PARKED_COMMITS * pacer.last_commit } else { Duration::ZERO };
        let limit = since + turn.clamp(WAIT_LIMIT, PARKED_WAIT_LIMIT);
        let limit = pacer.owed_since().map_or(limit, |owed| limit.min(owed + WAIT_LIMIT));
        let min_wait = (MIN_WAIT + 2 * pacer.path().refill).min(WAIT_LIMIT);
        Some(limit.max(since + min_wait))
    }

    /// The granted totals that the line needs and wants.
    fn asks(&self, path: Path) -> (u64, u64) {
        let room = self.demand.room(path, self.account.taken());
        let waiting = self.waiters.len() as u64;
        let stock = if self.refused.is_some() { 0 } else { self.demand.stock(path) };
        let used = self.account.used();
        (used + waiting.min(room), used + (waiting + stock).min(room))
    }
}

/// A capability, and the device that asks under it. Only the holder's line ever gets units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Leaf {
    pub cap: CapId,
    pub reader: DeviceId,
}
