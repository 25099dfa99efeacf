//! One leaf at this run: its units, the reads that wait for them, and what the ledger has been told.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::refill::{Report, Terms, Update, Verdict};
use countdown_model::{LineId, Refusal, limits};

use crate::appetite::Appetite;
use crate::pacer::Pacer;
use crate::policy::{Demand, Stock};
use crate::{Account, Leaf, Policy, Time};

/// A read is refused once its line has got nowhere for this long.
const WAIT_LIMIT: Duration = Duration::from_millis(1_500);
/// The same, once the grantors have said nothing to the whole run for that long: time enough for an
/// answer if they are back, and little enough for the reader to look elsewhere.
const CUT_OFF_WAIT_LIMIT: Duration = Duration::from_millis(50);
/// The same, while the line's own replies are still leaving on a slow link.
const BUSY_WAIT_LIMIT: Duration = Duration::from_secs(8);
/// A parked line asks again after this long. It is owed no answer, so it could not otherwise learn
/// that its push was lost, or that its grantor has died without a word.
/// The longer it has waited the less often it asks, or a backlog would feed itself.
const PARKED_RECHECK: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(1));
const FIRST_BACK_OFF: Duration = Duration::from_millis(10);
const LONGEST_BACK_OFF: Duration = Duration::from_millis(200);
/// A settled line is kept for its terms.
const KEEP_TERMS: Duration = Duration::from_secs(20);
const KEEP_REFUSAL: Duration = Duration::from_secs(1);
/// Assumed at the start of each run of reads, until the ledger says what the share is now.
const FIRST_SHARE: u8 = (limits::WINDOW / 2) as u8;
/// A line that is this far below its full stock tops it up with any batch that leaves. A report costs
/// the grantors far less than a packet.
const LEAST_TOP_UP: u64 = 4;

/// How soon the ledger should hear of a line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    #[default]
    None,
    /// With the next batch, whenever that leaves.
    Along,
    /// With the next batch, or after a short delay.
    Soon,
    Now,
}

#[derive(Clone, Debug)]
pub struct Line<W> {
    pub leaf: Leaf,
    pub account: Account,
    pub terms: Option<Arc<Terms>>,
    pub demand: Demand,
    pub waiters: VecDeque<(Time, W)>,
    /// Whether it is in the queue for the next batch.
    pub queued: bool,
    /// The time of its entry among the timers.
    pub timer: Option<Time>,
    share: u8,
    /// Only on a distant peer.
    appetite: Option<Appetite>,
    told: Told,
    parked: bool,
    /// Someone else waits for its units.
    recalled: bool,
    /// No unit may be taken, whatever the account says.
    barred: bool,
    refused: Option<Refused>,
    progressed: Time,
    /// When the ledger last spoke of it.
    heard: Time,
}

/// The line's latest report.
#[derive(Clone, Copy, Debug, Default)]
struct Told {
    /// Its batch, until that is answered.
    unanswered: Option<u64>,
    /// It may not have arrived, or its answer was lost.
    in_doubt: bool,
    settled: u64,
    need: u64,
    want: u64,
}

#[derive(Clone, Debug)]
struct Refused {
    refusal: Refusal,
    back_off: Duration,
    until: Time,
}

impl<W> Line<W> {
    pub fn new(leaf: Leaf) -> Self {
        Self {
            leaf,
            account: Account::default(),
            terms: None,
            demand: Demand::default(),
            waiters: VecDeque::new(),
            queued: false,
            timer: None,
            share: FIRST_SHARE,
            appetite: None,
            told: Told::default(),
            parked: false,
            recalled: false,
            barred: false,
            refused: None,
            progressed: Time::ZERO,
            heard: Time::ZERO,
        }
    }

    /// Sets a unit aside, and returns the terms that it may be spent on.
    pub fn take(&mut self) -> Option<Arc<Terms>> {
        let terms = self.terms.as_ref().filter(|terms| terms.holder == self.leaf.reader)?;
        (!self.barred && self.account.take()).then(|| terms.clone())
    }

    /// The refusal for one more read, if enough already wait to learn whether it still holds.
    pub fn standing_refusal(&self) -> Option<Refusal> {
        let crowded = self.waiters.len() as u64 >= limits::WINDOW;
        self.refused.as_ref().filter(|_| crowded).map(|refused| refused.refusal.clone())
    }

    pub fn mind_distance(&mut self, now: Time, pacer: &Pacer) {
        let served = self.account.served();
        self.appetite = pacer.is_distant().then(|| {
            self.appetite.unwrap_or(Appetite::new(now, served)).at(now, served, pacer.round_trip())
        });
    }

    pub fn on_progress(&mut self, now: Time) {
        self.progressed = now;
    }

    /// Stops all spending, and gives back whatever is or becomes free.
    pub fn bar(&mut self) {
        self.barred = true;
        self.demand.end();
    }

    /// Takes in the ledger's word. Returns the refusal, if any, for reads that it leaves waiting.
    pub fn on_update(
        &mut self,
        now: Time,
        update: Update,
        answers: Option<u64>,
    ) -> Option<Refusal> {
        if self.account.credit(update.granted) > 0 {
            (self.progressed, self.refused) = (now, None);
        }
        self.terms = self.terms.take().or(update.terms);
        (self.share, self.heard) = (update.share, now);
        let current = self.told.unanswered.is_none() || self.told.unanswered == answers;
        if current {
            self.told.unanswered = None;
        }
        let granted = update.granted;
        let refusal = match update.verdict {
            Verdict::Recall => {
                self.recalled = true;
                self.demand.end();
                // A recall that answers a report may stand for a parked need as well.
                self.parked = (self.parked || answers.is_some()) && self.told.need > granted;
                // Only a line that may serve gets this answer.
                self.barred &= answers.is_none();
                return None;
            }
            Verdict::Open | Verdict::Parked => None,
            Verdict::Exhausted => Some(Refusal::Exhausted),
            Verdict::Revoked => Some(Refusal::Revoked),
            Verdict::Unknown => Some(Refusal::UnknownCapability),
            Verdict::NotYours => Some(Refusal::NotYours),
            Verdict::NotAppointed => Some(Refusal::NotHere),
        };
        self.parked = update.verdict == Verdict::Parked;
        self.barred = matches!(update.verdict, Verdict::Revoked | Verdict::NotAppointed);
        if current && !self.parked {
            self.told.need = self.told.need.min(granted);
        }
        let refusal = refusal?;
        let back_off = self.refused.as_ref().map_or(FIRST_BACK_OFF, |last| 2 * last.back_off);
        let back_off = back_off.min(LONGEST_BACK_OFF);
        self.refused = Some(Refused { refusal: refusal.clone(), back_off, until: now + back_off });
        self.demand.end();
        Some(refusal)
    }

    /// A report sent `before` that batch, or any report if `None`, may have been lost.
    pub fn doubt(&mut self, before: Option<u64>) {
        self.told.in_doubt |= match before {
            Some(answered) => self.told.unanswered.is_some_and(|sequence| sequence < answered),
            None => !self.is_settled(),
        };
    }

    /// Whether the ledger is known to have no record of the line.
    pub fn is_settled(&self) -> bool {
        let Told { unanswered, in_doubt, settled, .. } = self.told;
        let open = in_doubt || self.parked || settled != self.account.granted();
        unanswered.is_none() && !open
    }

    /// Gives back what the line should not keep.
    pub fn shed(&mut self, now: Time, round_trip: Duration) {
        let idle = self.waiters.is_empty() && now >= self.idle_at(round_trip);
        if idle {
            self.demand.end();
            self.share = FIRST_SHARE;
        }
        if idle || self.barred || (self.recalled && self.waiters.is_empty()) {
            self.account.give_back();
        }
    }

    /// The read that has waited too long, if there is one, with the reason.
    pub fn pop_overdue(&mut self, now: Time, pacer: &Pacer) -> Option<(W, Refusal)> {
        self.overdue_at(pacer).filter(|at| *at <= now)?;
        // A parked line hears nothing until units return, so silence alone proves no majority.
        let held = self.parked || self.account.taken() > 0;
        let refusal = if held { Refusal::WindowHeld(Vec::new()) } else { Refusal::NoMajority };
        self.waiters.pop_front().map(|(_, waiter)| (waiter, refusal))
    }

    pub fn urgency(&self, now: Time, policy: Policy, round_trip: Duration) -> Urgency {
        let unreported = self.account.settled() - self.told.settled;
        let waits = !self.waiters.is_empty();
        let backs_off = |refused: &Refused| now < refused.until || self.told.unanswered.is_some();
        let holds_back = self.refused.as_ref().is_some_and(backs_off);
        let (asks, tops_up) = if holds_back {
            (false, false)
        } else if self.parked {
            (!waits && self.told.need > self.account.granted(), false)
        } else {
            let left = self.covered().saturating_sub(self.need());
            let stock = self.stock(policy, round_trip);
            let asks = (waits && self.need() > self.awaited()) || left < stock.low;
            (asks, left + LEAST_TOP_UP <= stock.full)
        };
        let pressed = waits || self.recalled || self.barred;
        let emptied = self.account.free() == 0;
        let rechecks = self.recheck_at().is_some_and(|at| at <= now);
        if asks || rechecks || self.told.in_doubt || (unreported > 0 && pressed) {
            Urgency::Now
        } else if unreported > 0 && emptied {
            Urgency::Soon
        } else if unreported > 0 && tops_up {
            Urgency::Along
        } else {
            Urgency::None
        }
    }

    pub fn report(
        &mut self,
        id: LineId,
        sequence: u64,
        policy: Policy,
        round_trip: Duration,
    ) -> Report {
        let (need, settled) = (self.need(), self.account.settled());
        let want = need + self.stock(policy, round_trip).full;
        let unanswered = Some(sequence);
        self.told = Told { unanswered, in_doubt: false, settled, need, want };
        self.recalled &= self.account.taken() > 0;
        Report {
            cap: self.leaf.cap,
            line: id,
            served: self.account.served(),
            returned: self.account.returned(),
            need,
            want,
            claim: self.terms.is_none().then(|| Box::new(self.leaf.reader)),
        }
    }

    /// When the line next needs attention unasked.
    pub fn wake_at(&self, now: Time, pacer: &Pacer) -> Time {
        if let Some(overdue) = self.overdue_at(pacer) {
            let retry = self.refused.as_ref().map(|refused| refused.until);
            let sooner = [retry, self.recheck_at()].into_iter().flatten().filter(|at| *at > now);
            return sooner.fold(overdue, Time::min);
        }
        let idle = self.idle_at(pacer.round_trip());
        if idle > now { idle } else { self.forget_at().max(now + KEEP_REFUSAL) }
    }

    pub fn may_be_forgotten(&self, now: Time) -> bool {
        self.is_settled() && self.waiters.is_empty() && !self.queued && now >= self.forget_at()
    }

    fn forget_at(&self) -> Time {
        let useful = self.terms.is_some() && !self.barred;
        self.demand.latest() + if useful { KEEP_TERMS } else { KEEP_REFUSAL }
    }

    fn recheck_at(&self) -> Option<Time> {
        let waited = self.waiters.front().map(|(since, _)| self.heard.saturating_sub(*since));
        let pause = (2 * waited.unwrap_or_default()).clamp(PARKED_RECHECK.0, PARKED_RECHECK.1);
        (self.parked && self.told.unanswered.is_none()).then_some(self.heard + pause)
    }

    fn overdue_at(&self, pacer: &Pacer) -> Option<Time> {
        let since = self.waiters.front()?.0.max(self.progressed);
        if self.account.taken() > 0 {
            return Some(since + BUSY_WAIT_LIMIT);
        }
        let stuck_since = pacer.unheard_since().map_or(since, |unheard| unheard.min(since));
        let least = (CUT_OFF_WAIT_LIMIT + 2 * pacer.round_trip()).min(WAIT_LIMIT);
        Some((stuck_since + WAIT_LIMIT).max(since + least))
    }

    fn need(&self) -> u64 {
        self.account.used() + self.room().min(self.waiters.len() as u64)
    }

    /// How many units it may ask for beyond those of unsent replies.
    fn room(&self) -> u64 {
        self.appetite.map_or(u64::MAX, |appetite| appetite.room(self.account.taken()))
    }

    /// The granted total that the line has, or has asked for.
    fn covered(&self) -> u64 {
        self.told.want.max(self.account.granted())
    }

    /// The granted total that is on its way. Spare units count only if the ledger had room for them
    /// when it last spoke, and only until it answers.
    fn awaited(&self) -> u64 {
        let likely = self.told.want.min(self.told.settled + u64::from(self.share));
        self.told.need.max(self.told.unanswered.map_or(0, |_| likely))
    }

    /// A reader that waits for each reply is not idle while it does.
    fn idle_at(&self, round_trip: Duration) -> Time {
        self.demand.latest().max(self.progressed) + self.demand.patience(round_trip)
    }

    fn stock(&self, policy: Policy, round_trip: Duration) -> Stock {
        let unwelcome = self.barred || self.recalled || self.refused.is_some();
        let spare = self.room().saturating_sub(self.waiters.len() as u64);
        let share = u64::from(self.share).min(spare) as u8;
        if unwelcome { Stock::default() } else { self.demand.stock(policy, share, round_trip) }
    }
}
