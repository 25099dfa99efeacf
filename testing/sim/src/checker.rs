//! The promises, checked against what holders were told and what peers put on the wire.
//!
//! It shares no code with the ledger and never looks inside a process. A command whose answer was
//! lost may or may not have happened, so each count has a least and a most.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use countdown_model::check;
use countdown_model::limits::WINDOW;
use countdown_model::query::{CapState, CapView, Units};
use countdown_model::refill::{Batch, Notice};
use countdown_model::{CapId, Outcome, Position, Refusal};

use crate::advances::Advances;
use crate::net::{HostId, PeerRun};
use crate::requests::Requests;
use crate::versions::{Names, Published};
use crate::{Checked, Tally, ensure};

/// The most that it lets a crashed peer cost, and the part of a count that may be lost beyond windows.
const MAX_RESERVE: u64 = 1_024;
const PARTS_OF_A_COUNT: u64 = 8;

/// Every capability that some holder has been told of.
pub type Caps = BTreeMap<CapId, Cap>;

pub type Suspects = BTreeMap<usize, HolderRevocations>;

/// The commands to revoke all that one holder has. One with no answer may yet be logged.
#[derive(Clone, Copy, Default)]
pub struct HolderRevocations {
    pub asked: u64,
    pub answered: u64,
}

#[derive(Default)]
pub struct Checker {
    pub caps: Caps,
    /// The keys of `caps`, oldest first.
    pub issued: Vec<CapId>,
    pub tally: Tally,
    /// Holders whose every capability may have been revoked, later ones included.
    pub suspects: Suspects,
    /// A mirror's dismissal was sent and not answered, so it may yet take effect.
    pub is_dismissing: bool,
    /// Acknowledged revocations, each with a position that the log had reached by then.
    pub revocations: Vec<(Position, CapId)>,
    /// The highest position in any reply of a grantor.
    pub position: Position,
    /// The grantor that last passed on a notice, which is mostly the leader.
    pub leader: HostId,
    /// The liar may then be handed units, and use them up without serving.
    pub liar_is_mirror: bool,
    pub advances: Advances,
    pub published: Published,
    pub shown: crate::shown::Shown,
    pub dismissed: crate::caches::Dismissed,
    ended_runs: BTreeSet<PeerRun>,
    outage: Option<Outage>,
    outages: u64,
    failure: Option<String>,
}

#[derive(Clone, Debug, Default)]
pub struct Cap {
    pub parent: Option<CapId>,
    /// The capability that this one renewed. The two share one count.
    pub replaces: Option<CapId>,
    pub holder: usize,
    pub pooled: bool,
    pub names: Names,
    /// Its count by acknowledged commands.
    pub least: u64,
    /// Its count if every unanswered top-up happened too.
    pub most: u64,
    /// Children that were asked for without an answer.
    pub unanswered_children: u64,
    /// Children of delegations that took several entries. One that is given up half way revokes them.
    /// Each read that may have taken its units meanwhile allows one repeat, with new records.
    pub sliced_children: u64,
    /// The holders of such delegations that reserve units, and are under way.
    pub reserving: u64,
    /// A revocation may have reached it between the entries of its delegation. It then gets no units.
    pub may_be_void: bool,
    /// Someone has asked to revoke or renew it.
    pub doomed: bool,
    /// Someone has asked to revoke it or one that it replaces, which dooms its replacements too.
    pub is_named: bool,
    /// Once its revocation is acknowledged: how many more operations the receipt allows under it.
    pub may_leak: Option<u64>,
    /// The units out under it by its latest receipt.
    pub receipt: Option<u64>,
    /// Operations served under it, its descendants and their replacements.
    pub charged: u64,
    /// Operations served under it and its pooled descendants.
    pub drawn: u64,
    /// Its own operations since a revocation of it or of an ancestor was acknowledged.
    pub leaked: u64,
    /// It has been refused as exhausted since its last top-up. Only steers the traffic.
    pub used_up: bool,
    /// The runs that it was used at.
    pub asked: BTreeMap<PeerRun, Requests>,
}

/// A time in which too few grantors run to make a majority.
#[derive(Default)]
struct Outage {
    served: BTreeMap<CapId, u64>,
}

impl Checker {
    /// The first failure so far.
    pub fn verdict(&self) -> Checked {
        self.failure.clone().map_or(Ok(()), Err)
    }

    pub fn record(&mut self, verdict: Checked) {
        self.failure = self.failure.take().or(verdict.err());
    }

    pub fn cap(&mut self, id: CapId) -> &mut Cap {
        self.caps.get_mut(&id).expect("only known capabilities are used")
    }

    pub fn on_issued(&mut self, id: CapId, cap: Cap) {
        self.tally.count("capabilities issued", 1);
        self.issued.push(id);
        if self.caps.insert(id, cap).is_some() {
            self.record(Err(format!("{id} was issued twice")));
        }
    }

    /// Changes the most that may be served under `id` and those it replaces.
    pub fn change_most(&mut self, id: CapId, by: i64) {
        for id in predecessors(&self.caps, id).collect::<Vec<_>>() {
            self.cap(id).most = self.cap(id).most.strict_add_signed(by);
        }
    }

    /// `id`, and those that are known to have replaced it.
    pub fn with_replacements(&self, id: CapId) -> Vec<CapId> {
        let next = |old: &CapId| self.caps.iter().find(|it| it.1.replaces == Some(*old));
        successors(Some(id), |old| next(old).map(|(id, _)| *id)).collect()
    }

    pub fn on_revoked(&mut self, id: CapId, outstanding: u64) {
        self.tally.count("revocations", 1);
        self.revocations.push((self.position, id));
        let last_sent = self.last_sent();
        let Cap { may_leak, receipt, names, .. } = self.cap(id);
        names.last.get_or_insert(last_sent);
        *receipt = Some(outstanding);
        *may_leak = Some(may_leak.unwrap_or(u64::MAX).min(outstanding));
    }

    pub fn is_revoked(&self, id: CapId) -> bool {
        is_revoked(&self.caps, id)
    }

    pub fn is_used_up(&self, id: CapId) -> bool {
        self.caps[&id].used_up
    }

    /// No refusal may claim what cannot be so.
    pub fn on_refused(&mut self, id: CapId, refusal: &Refusal) {
        let (event, possible) = match refusal.outcome() {
            Outcome::Denied if *refusal == Refusal::Revoked => {
                ("refused: revoked", self.may_be_revoked(id))
            }
            // The ledger may forget all but the last version of a revoked follower.
            Outcome::Replaced => {
                let Names { follows, first, .. } = self.caps[&id].names;
                let has_moved = follows && self.last_sent() > first;
                ("refused: replaced", has_moved && self.may_be_revoked(id))
            }
            Outcome::Exhausted => ("refused: exhausted", true),
            Outcome::Unavailable => ("refused: unavailable", true),
            Outcome::Corrupt => {
                ("refused: corrupt", self.tally.events.contains_key("replies spoiled"))
            }
            _ => ("refused: wrongly", false),
        };
        self.tally.count(event, 1);
        self.cap(id).used_up |= *refusal == Refusal::Exhausted;
        if !possible {
            self.record(Err(format!("{id} was refused without cause: {refusal}")));
        }
    }

    pub fn set_outage(&mut self, outage: bool) {
        if outage != self.outage.is_some() {
            self.outage = outage.then(Outage::default);
            self.outages += 1;
        }
    }

    /// Tells the present outage, if there is one, from every other.
    pub fn outage(&self) -> Option<u64> {
        self.outage.as_ref().map(|_| self.outages)
    }

    /// An honest peer has sent a batch, directly or to a merger.
    pub fn on_batch(&mut self, process: PeerRun, batch: &Batch) {
        self.advances.on_batch(process, batch);
        self.tally.count("advances claimed", batch.claims.len() as u64);
    }

    /// A grantor has sent an honest peer a notice, by either way.
    pub fn on_notice(&mut self, notice: &Notice) {
        self.advances.on_notice(notice);
        self.tally.count("advances", notice.advance.is_some().into());
    }

    /// A grantor has answered a check. Only a run's own peer may learn anything from that.
    pub fn on_checked(&mut self, answer: &check::Checked, to_liar: bool) {
        let event = match &answer.stopped {
            Some(_) if to_liar && self.advances.is_honest(answer.run) => {
                return self.record(Err(format!("the liar had another run checked: {answer:?}")));
            }
            _ if to_liar => return,
            None => "checks: declined",
            Some(stopped) if stopped.is_empty() => "checks: passed",
            Some(_) => "checks: named a stop",
        };
        self.tally.count(event, 1);
    }

    pub fn requests(&mut self, id: CapId, run: PeerRun) -> &mut Requests {
        self.cap(id).asked.entry(run).or_default()
    }

    pub fn on_run_ended(&mut self, run: PeerRun) {
        self.ended_runs.insert(run);
    }

    /// A unit is spent at a reply's first byte.
    pub fn on_reply_begun(&mut self, id: CapId) {
        self.tally.count("operations served", 1);
        let verdict = self.charge(id);
        self.record(verdict);
    }

    /// A unit stays in the window until its reply's last byte has left.
    pub fn on_reply_left(&mut self, id: CapId) {
        let verdict = self.count_leak(id).and_then(|()| self.count_in_outage(id));
        self.record(verdict);
    }

    /// Checks the group's view of the tree under `root`, which was asked for when things stood as
    /// in `before`.
    pub fn audit(&self, before: &Caps, root: CapId, rows: &[CapView]) -> Checked {
        for row in rows {
            check_sums(row, rows)?;
            let Some(cap) = self.caps.get(&row.id) else { continue };
            self.check_root(row.id, row.terms.root)?;
            ensure!(row.follows == cap.names.follows, "{row:?} was issued as {:?}", cap.names);
            let unknown = children(rows, row.id).filter(|row| !self.caps.contains_key(&row.id));
            let void = unknown.clone().filter(|row| is_void(row)).count() as u64;
            ensure!(
                unknown.count() as u64 <= cap.unanswered_children + void.min(cap.sliced_children),
                "a child of {row:?} is extra"
            );
            ensure!(row.units.granted <= cap.most, "{row:?} has more than the {} given", cap.most);
            if !self.liar_is_mirror {
                let (drawn, lost) = (cap.drawn, self.max_forfeited(row.id));
                ensure!(row.units.served <= drawn, "{row:?} was charged for over {drawn}");
                ensure!(
                    row.units.forfeited <= lost,
                    "{row:?} lost more than dead peers held: {lost}"
                );
            }
            let revoked = row.state == CapState::Revoked;
            ensure!(!revoked || self.may_be_revoked(row.id), "nobody revoked {row:?}");
        }
        for (&id, cap) in before.iter().filter(|(id, _)| lineage(before, **id).any(|id| id == root))
        {
            let Some(row) = rows.iter().find(|row| row.id == id) else {
                ensure!(self.may_be_revoked(id), "{id} was acknowledged, and is gone");
                continue;
            };
            let Units { granted, outstanding, served, forfeited, .. } = row.units;
            let undone = is_revoked(before, id) && row.state != CapState::Revoked;
            ensure!(!undone, "promise 1: the revocation of {row:?} was undone");
            let understated = cap.receipt.is_some_and(|receipt| receipt < row.subtree_outstanding);
            ensure!(!understated, "promise 2: {row:?} has more out than its receipt said");
            let is_whole = granted >= cap.least || cap.may_be_void && is_void(row);
            ensure!(is_whole, "{row:?} has lost some of its count of {}", cap.least);
            let drawn = cap.drawn;
            ensure!(served + outstanding + forfeited >= drawn, "promise 3: {row:?} served {drawn}");
        }
        Ok(())
    }

    fn charge(&mut self, leaf: CapId) -> Checked {
        for id in sources(&self.caps, leaf).collect::<Vec<_>>() {
            let cap = self.cap(id);
            cap.drawn += 1;
            cap.sliced_children += cap.reserving;
        }
        let counts = lineage(&self.caps, leaf).flat_map(|id| predecessors(&self.caps, id));
        for id in counts.collect::<Vec<_>>() {
            let Cap { charged, most, .. } = self.cap(id);
            *charged += 1;
            ensure!(
                charged <= most,
                "promise 3: {charged} served under {id}, of a count of {most}"
            );
        }
        Ok(())
    }

    fn count_leak(&mut self, leaf: CapId) -> Checked {
        if !self.is_revoked(leaf) {
            return Ok(());
        }
        self.cap(leaf).leaked += 1;
        let leaked = self.cap(leaf).leaked;
        self.tally.count("served after a revocation", 1);
        self.tally.worst_leak = self.tally.worst_leak.max(leaked);
        ensure!(leaked <= WINDOW, "promise 2: {leaf} got {leaked} operations after its revocation");
        for id in lineage(&self.caps, leaf).collect::<Vec<_>>() {
            let Some(may_leak) = &mut self.cap(id).may_leak else { continue };
            ensure!(*may_leak > 0, "promise 2: more was served under {id} than its receipt said");
            *may_leak -= 1;
        }
        Ok(())
    }

    pub fn count_in_outage(&mut self, leaf: CapId) -> Checked {
        let Some(outage) = &mut self.outage else { return Ok(()) };
        self.tally.count("served with no majority", 1);
        let served = outage.served.entry(leaf).or_default();
        *served += 1;
        ensure!(*served <= WINDOW, "promise 4: {leaf} got {served} operations with no majority");
        Ok(())
    }

    pub fn may_be_revoked(&self, id: CapId) -> bool {
        self.may_be_revoked_since(id, &Suspects::new())
    }

    /// The same, but for the revocations of holders that had been answered by `before`.
    pub fn may_be_revoked_since(&self, id: CapId, before: &Suspects) -> bool {
        let of = |suspects: &Suspects, holder| suspects.get(&holder).copied().unwrap_or_default();
        let is_suspect = |holder| of(&self.suspects, holder).asked > of(before, holder).answered;
        let doomed = |cap: &Cap| cap.doomed || is_suspect(cap.holder);
        lineage(&self.caps, id).any(|id| doomed(&self.caps[&id]))
    }

    /// A reserve for each leaf that draws on `id`, at each run that it used and that has ended,
    /// and a full credit for each leader whose credit for it a dead run may have spent. A reserve
    /// passes a window only where the leaf made that many requests in a second. Beyond their windows,
    /// the reserves at one run share an eighth of the count.
    fn max_forfeited(&self, id: CapId) -> u64 {
        let draws = |leaf: CapId| sources(&self.caps, leaf).any(|source| source == id);
        let leaves = self.caps.iter().filter(|(leaf, _)| draws(**leaf));
        let on_lines = self.ended_runs.iter().map(|run| {
            let lines = leaves.clone().filter_map(|(_, cap)| cap.asked.get(run));
            let own = lines.clone().map(|it| it.busiest_second.clamp(WINDOW, MAX_RESERVE)).sum();
            (WINDOW * lines.count() as u64 + self.caps[&id].most / PARTS_OF_A_COUNT).min(own)
        });
        let losses = leaves.clone().map(|(leaf, _)| self.advances.losses(*leaf, &self.ended_runs));
        on_lines.sum::<u64>() + losses.sum::<u64>()
    }
}

fn check_sums(row: &CapView, rows: &[CapView]) -> Checked {
    let Units { granted, free, delegated, outstanding, served, forfeited, returned } = row.units;
    let sum = free + delegated + outstanding + served + forfeited + returned;
    ensure!(granted == sum, "the units of {row:?} do not add up");
    let below: u64 = children(rows, row.id).map(|child| child.subtree_outstanding).sum();
    ensure!(row.subtree_outstanding <= below + WINDOW, "promise 2: {row:?} has over a window out");
    Ok(())
}

fn is_void(row: &CapView) -> bool {
    row.state == CapState::Revoked && row.units.granted == 0
}

fn children(rows: &[CapView], parent: CapId) -> impl Iterator<Item = &CapView> + Clone {
    rows.iter().filter(move |row| row.parent == Some(parent))
}

fn is_revoked(caps: &Caps, id: CapId) -> bool {
    lineage(caps, id).any(|id| caps[&id].may_leak.is_some())
}

/// `id` and its ancestors.
pub fn lineage(caps: &Caps, id: CapId) -> impl Iterator<Item = CapId> {
    successors(Some(id), |id| caps[id].parent)
}

/// The counts that a read under `id` draws on: its own, and up to the first that is not pooled.
fn sources(caps: &Caps, id: CapId) -> impl Iterator<Item = CapId> {
    successors(Some(id), |id| caps[id].parent.filter(|_| caps[id].pooled))
}

/// `id` and those that it replaces.
fn predecessors(caps: &Caps, id: CapId) -> impl Iterator<Item = CapId> {
    successors(Some(id), |id| caps[id].replaces)
}

#[cfg(test)]
mod tests {
    use countdown_model::refill::Terms;
    use countdown_model::{DeviceId, Hash, Scope};

    use super::*;
    use crate::holders::{name, share};

    const ROOT: CapId = CapId([1; 8]);
    const LEAF: CapId = CapId([2; 8]);

    /// How many operations pass under a pooled leaf, and why the next does not.
    fn limit(count: u64, prepare: impl FnOnce(&mut Checker)) -> (u64, String) {
        let mut checker = Checker::default();
        checker.on_issued(ROOT, Cap { most: count, ..Cap::default() });
        checker
            .on_issued(LEAF, Cap { parent: Some(ROOT), most: 999, pooled: true, ..Cap::default() });
        prepare(&mut checker);
        let refused = (0..999).find_map(|passed| {
            checker.on_reply_begun(LEAF);
            checker.on_reply_left(LEAF);
            checker.verdict().err().map(|failure| (passed, failure[..9].to_owned()))
        });
        refused.unwrap()
    }

    #[test]
    fn only_a_record_that_was_revoked_while_it_was_issued_may_lack_its_count() {
        let passes = |may_be_void, state, granted| {
            let (mut checker, root) = (Checker::default(), Hash([1; 32]));
            checker.published.roots = vec![root];
            let names = checker.names_of_new(false, 1, None);
            let cap = Cap { names, least: 9, most: 9, doomed: true, may_be_void, ..Cap::default() };
            checker.on_issued(ROOT, cap);
            let (holder, scope) = (DeviceId([1; 32]), Scope::parse(["shot"]).unwrap());
            let row = CapView {
                id: ROOT,
                label: None,
                parent: None,
                state,
                holder: name(0),
                share: share(),
                terms: Terms { holder, share: 0, root, scope, for_mirror: false },
                follows: false,
                pooled: false,
                drawn: false,
                is_low: false,
                windows: 1,
                is_window: false,
                other_half: None,
                portion: None,
                leaves: 1,
                units: Units { granted, returned: granted, ..Units::default() },
                reads_left: 0,
                subtree_served: 0,
                subtree_outstanding: 0,
                worst_leak: 0,
                held_by: Vec::new(),
                pool_held_by: Vec::new(),
            };
            checker.audit(&checker.caps, ROOT, &[row]).is_ok()
        };
        assert_eq!([0, 1, 9].map(|it| passes(true, CapState::Revoked, it)), [true, false, true]);
        assert!(!passes(false, CapState::Revoked, 0) && !passes(true, CapState::Exhausted, 0));
    }

    #[test]
    fn a_holders_revocation_excuses_only_a_delegation_that_it_may_have_overlapped() {
        let mut checker = Checker::default();
        checker.on_issued(ROOT, Cap::default());
        let suspects = |asked, answered| [(0, HolderRevocations { asked, answered })].into();
        let mut excuses = |before: Suspects, after| {
            checker.suspects = after;
            checker.may_be_revoked_since(ROOT, &before)
        };
        assert!(!excuses(suspects(1, 1), suspects(1, 1)));
        assert!(excuses(suspects(1, 0), suspects(1, 1)) && excuses(suspects(1, 1), suspects(2, 2)));
    }

    #[test]
    fn the_first_operation_past_each_bound_is_caught() {
        assert_eq!(limit(100, |_| ()), (100, "promise 3".into()));
        assert_eq!(limit(100, |checker| checker.on_revoked(ROOT, 128)), (64, "promise 2".into()));
        assert_eq!(limit(100, |checker| checker.on_revoked(ROOT, 5)), (5, "promise 2".into()));
        assert_eq!(limit(100, |checker| checker.set_outage(true)), (64, "promise 4".into()));
    }
}
