//! Replicas that come back with an old or empty disk while the members change, over the grantor's
//! own [`rule`].
//!
//! Raft is written out small in `raft`, changes of members in `members`, a recovering replica's
//! questions in `survey`. Homes that move or are vouched for are in `homes`, over the grantor's own
//! [`Starts`] and its rule of vouching. What a crash loses is in `disks`.
//!
//! An old disk holds any beginning of the replica's log. A removed member keeps its disk, and goes
//! on acting as if it was never told. Left out: snapshots, and rosters, which only make a replica
//! wait for more members.

mod disks;
mod homes;
mod members;
mod raft;
pub mod rounds;
mod survey;

use countdown_grantor::recovery_rule::{self as rule, Round, Step, Trust};
use countdown_grantor::starts::Starts;
use stateright::{Model, Property};

pub use homes::Departure;
use homes::Home;
pub use members::Change;
use members::Set;
use raft::{Entry, Kind, Replica, Role, device};

pub const NOTHING_LOST: &str = "no acknowledged entry is lost";

/// The most of each in one history.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Bounds {
    pub writes: u8,
    /// Besides one at the end, which each state is checked against.
    pub elections: u8,
    pub old_disks: u8,
    /// Reboots that keep the disk and lose its witness.
    pub reboots: u8,
    /// Restarts that keep the witness, and lose what was not yet stored.
    pub crashes: u8,
    /// Of a spare replica, or of one that was removed and not barred.
    pub additions: u8,
    pub removals: u8,
    pub tombstones: u8,
    /// Of a home to another machine.
    pub moves: u8,
    /// Starts of a machine that a home has left, which are old disks too.
    pub returns: u8,
    /// With one, the history begins under an [`Earlier`] release.
    pub upgrades: u8,
    /// Starts with `--vouch` or on the founder's word, each for a folder that is as the grantor left it.
    pub vouches: u8,
}

/// The release that an upgrade starts from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Earlier {
    /// Release 0.4.
    RecordedNoStarts,
    /// Release 0.5.
    VouchedAnywhere,
}

/// A planted bug.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    /// A disk is trusted without a witness, as in plain Raft.
    TrustsOldDisks,
    /// A tombstone is logged for a key that was not barred first.
    SkipsBarring,
    /// A witness is the whole proof, as in release 0.4.
    RecordsNoStarts,
    /// A witness of the earlier release is believed after the upgrade.
    TrustsOldWitness,
    /// `--vouch` asks for no proof that the last witness is gone, as in release 0.5.
    VouchesAnywhere,
    /// A folder that has a new witness still says that its last one was erased.
    KeepsRecordOfErasure,
    /// A member answers one that it does not know, and does not store its start. In release 0.5 one
    /// that was not trusted did so.
    IgnoresStrangersStart { if_trusted: bool },
    /// Entries are acknowledged from a file that lacks the hints, as in release 0.8.
    Previews,
    /// A sole voter sends a change of members that it has not stored, as in release 0.8.
    SoleVoterSendsFirst,
}

pub struct Recovery {
    /// The group keeps within one voter of this size, unless it has several additions.
    pub founders: usize,
    pub bounds: Bounds,
    /// [`rule::next_step`], or a planted bug.
    pub next_step: fn(Option<&Round>, &Round) -> Step,
    pub survey: Survey,
    pub bug: Option<Bug>,
    pub earlier: Earlier,
    /// Every history begins with these steps, which leaves room for a longer rest.
    pub opening: &'static [Action],
}

/// How a recovering replica's two rounds of questions are timed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Survey {
    /// Anything may happen between two answers.
    OneByOne,
    /// Both rounds are one step, which leaves room for longer histories.
    AtOnce,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    replicas: Vec<Replica>,
    /// The homes that are off, and whose they are.
    left_behind: Vec<(usize, Replica)>,
    left: Bounds,
    acknowledged: Vec<Entry>,
    lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disk {
    /// As it was with this many entries. With none, it is empty.
    Old(usize),
    Current,
}

/// The first number is the replica that acts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Write(usize),
    /// A leader's disk catches up with its entries.
    Sync(usize),
    Crash(usize),
    Change(usize, Change),
    Replicate(usize, usize),
    Campaign(usize),
    AskForVote(usize, usize),
    ComeBack(usize, Disk),
    Move(usize, Departure),
    Vouch(usize),
    /// By its place among those left behind.
    StartOldHome(usize),
    Upgrade,
    /// A round in which only this leader answers.
    HearLeader(usize, usize),
    /// Two rounds in which exactly these answer.
    HearAtOnce(usize, Set),
    /// Begins two rounds in which exactly these answer.
    BeginAsking(usize, Set),
    AskNext(usize),
    Copy(usize),
}

impl Recovery {
    /// The grantor as it is, with fixed members unless `bounds` says otherwise.
    pub fn new(founders: usize, bounds: Bounds, survey: Survey) -> Self {
        let (next_step, earlier) = (rule::next_step, Earlier::RecordedNoStarts);
        Self { founders, bounds, next_step, survey, bug: None, earlier, opening: &[] }
    }

    fn fewest_voters(&self) -> usize {
        self.founders - usize::from(self.bounds.removals > 0)
    }

    fn most_voters(&self) -> usize {
        self.founders + usize::from(self.bounds.additions.max(1))
    }

    /// Otherwise a full round of questions can only end as a short one does, and is left out.
    fn may_lack_majority(&self) -> bool {
        let Bounds { old_disks, reboots, moves, upgrades, .. } = self.bounds;
        upgrades > 0 || 2 * usize::from(old_disks + reboots + moves) >= self.fewest_voters()
    }

    fn come_back(&self, state: &mut State, me: usize, disk: Disk) -> Option<()> {
        let records_starts = self.records_starts(state);
        state.store(me);
        let (left, replica) = (&mut state.left, &mut state.replicas[me]);
        spend(if disk == Disk::Current { &mut left.reboots } else { &mut left.old_disks })?;
        if let Some(home) = &mut replica.home {
            home.reboot(disk == Disk::Current);
        }
        if let Disk::Old(entries) = disk {
            replica.log.truncate(entries);
            replica.term = replica.log.last().map_or(0, |last| last.term);
            if records_starts {
                replica.starts = Starts::default();
            }
        }
        replica.restart(me, self.bug == Some(Bug::TrustsOldDisks));
        Some(())
    }
}

impl Model for Recovery {
    type State = State;
    type Action = Action;

    /// A spare has never voted or acknowledged anything, so it starts out trusted.
    fn init_states(&self) -> Vec<State> {
        let kind = Kind::Members { voters: Set::first(self.founders), learners: Set::default() };
        let log = vec![Entry { term: 1, leader: 0, kind }];
        let (role, starts) = (Role::Follower, Starts::of_founder());
        let home = (self.bounds.vouches > 0).then(Home::default);
        let (proposed, stored) = (None, None);
        let spare = Replica { term: 0, log: Vec::new(), role, starts, proposed, home, stored };
        let founder = Replica { term: 1, log: log.clone(), ..spare.clone() };
        let mut replicas = vec![founder; self.founders];
        replicas.resize(self.founders + usize::from(self.bounds.additions), spare);
        replicas[0].role = Role::Leader(replicas.iter().map(|it| it.log.len() as u8).collect());
        let (left_behind, left) = (Vec::new(), self.bounds);
        let founded = State { replicas, left_behind, left, acknowledged: log, lost: false };
        let take = |state, step: &Action| self.next_state(&state, *step).expect("a possible step");
        vec![self.opening.iter().fold(founded, take)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (me, replica) in state.replicas.iter().enumerate() {
            let others = (0..state.replicas.len()).filter(|other| *other != me);
            let campaign = (state.left.elections > 0).then_some(Action::Campaign(me));
            match replica.role {
                Role::Follower => actions.extend(campaign),
                Role::Candidate(..) => {
                    actions.extend(campaign);
                    actions.extend(others.map(|of| Action::AskForVote(me, of)));
                }
                Role::Leader(_) => {
                    actions.push(Action::Write(me));
                    actions.extend(self.changes(state, me).map(|it| Action::Change(me, it)));
                    actions.extend(others.map(|to| Action::Replicate(me, to)));
                }
                Role::Recovering => self.surveys(state, me, actions),
                Role::Asking(..) => actions.push(Action::AskNext(me)),
                Role::Copying { .. } => actions.push(Action::Copy(me)),
            }
            if usize::from(replica.stored_entries()) < replica.log.len() {
                actions.push(Action::Sync(me));
            }
            actions.extend(replica.stored.as_ref().map(|_| Action::Crash(me)));
            if state.left.old_disks > 0 && !replica.log.is_empty() {
                let old = (0..=replica.log.len()).map(Disk::Old);
                actions.extend(old.map(|disk| Action::ComeBack(me, disk)));
            }
            actions.extend((state.left.reboots > 0).then_some(Action::ComeBack(me, Disk::Current)));
            if state.left.moves > 0 {
                actions.push(Action::Move(me, Departure::Copied));
                actions.extend(replica.home.map(|_| Action::Move(me, Departure::Prepared)));
            }
            actions.extend((state.left.vouches > 0).then_some(Action::Vouch(me)));
        }
        if state.left.upgrades > 0 {
            actions.push(Action::Upgrade);
        } else if state.left.returns > 0 {
            actions.extend((0..state.left_behind.len()).map(Action::StartOldHome));
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::Write(me) => {
                spend(&mut state.left.writes)?;
                state.append(me, Kind::Write)?;
            }
            Action::Change(me, change) => state.change(me, change)?,
            Action::Sync(me) => self.store_entries(&mut state, me),
            Action::Crash(me) => self.crash(&mut state, me)?,
            Action::Replicate(me, to) => self.replicate(&mut state, me, to)?,
            Action::Campaign(me) => state.campaign(me)?,
            Action::AskForVote(me, of) => state.ask_for_vote(me, of)?,
            Action::ComeBack(me, disk) => self.come_back(&mut state, me, disk)?,
            Action::Move(me, how) => self.move_home(&mut state, me, how)?,
            Action::Vouch(me) => self.vouch(&mut state, me)?,
            Action::StartOldHome(which) => self.start_old_home(&mut state, which)?,
            Action::Upgrade => self.upgrade(&mut state)?,
            Action::HearLeader(me, leader) => self.hear_leader(&mut state, me, leader)?,
            Action::HearAtOnce(me, heard) => self.hear_at_once(&mut state, me, heard)?,
            Action::BeginAsking(me, heard) => {
                state.replicas[me].role = Role::Asking(heard, Vec::new());
                self.ask_next(&mut state, me)?;
            }
            Action::AskNext(me) => self.ask_next(&mut state, me)?,
            Action::Copy(me) => {
                self.copy(&mut state, me)?;
                self.note_if_at_work(&mut state, me);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOTHING_LOST, |_, state| {
                !state.lost && !state.could_elect_a_stale_log()
            }),
            Property::<Self>::always("nobody waits for a member with a tombstone", |_, state| {
                !state.waits_for_tombstone()
            }),
            Property::<Self>::sometimes("the newest log is adopted", |model, state| {
                let adopts = |r: &Replica| matches!(r.role, Role::Copying { committed: false, .. });
                !model.may_lack_majority() || state.replicas.iter().any(adopts)
            }),
            Property::<Self>::sometimes("all recover, and every change is made", |model, state| {
                let Bounds { old_disks, reboots, additions, removals, tombstones, .. } = state.left;
                let entombed = members::tombstones(&state.acknowledged).len();
                let Bounds { moves, returns, upgrades, vouches, crashes, .. } = state.left;
                [old_disks, reboots, additions, removals, tombstones] == [0; 5]
                    && [moves, returns, upgrades, vouches, crashes] == [0; 5]
                    && entombed == usize::from(model.bounds.tombstones)
                    && state.acknowledged.len() > 1
                    && state.replicas.iter().all(Replica::is_trusted)
                    && state.accept_each_other(Set::first(state.replicas.len()))
            }),
        ]
    }
}

fn spend(left: &mut u8) -> Option<()> {
    left.checked_sub(1).map(|rest| *left = rest)
}

impl Recovery {
    /// As the grantor does before it announces a start. Later copies draw lower numbers.
    fn propose(&self, state: &mut State, me: usize) {
        let left = state.left;
        let random = 1 + left.moves + left.returns + left.old_disks + left.reboots;
        let records = self.records_starts(state);
        let Replica { starts, proposed, .. } = &mut state.replicas[me];
        if records && !proposed.is_some_and(|start| starts.is_newest(device(me), start)) {
            *proposed = Some(starts.propose(device(me), random.into()));
            state.store(me);
        }
    }
}

impl State {
    /// A call of Raft and its reply bring each the other's starts. Returns whether they count.
    fn exchange_starts(&mut self, a: usize, b: usize) -> bool {
        self.tell_starts(a, b);
        self.tell_starts(b, a);
        [a, b].into_iter().all(|it| self.replicas[it].starts.is_current(device(it)))
    }

    fn tell_starts(&mut self, from: usize, to: usize) {
        let is_news = |heard: &Starts| self.replicas[to].starts.clone().merge(heard);
        if self.left.crashes > 0 && is_news(&self.replicas[from].starts) {
            self.run_ahead_of_disk(to);
        }
        let Ok([from, hearer]) = self.replicas.get_disjoint_mut([from, to]) else { return };
        hearer.starts.merge(&from.starts);
        if hearer.is_trusted() && hearer.starts.is_superseded(device(to)) {
            (hearer.role, hearer.stored) = (Role::Recovering, None);
        }
    }
}

impl Replica {
    fn restart(&mut self, me: usize, witnessed: bool) {
        let current = self.starts.is_current(device(me));
        let trust = rule::at_start(self.log.is_empty(), witnessed, current, false);
        self.role = if trust == Trust::Recovering { Role::Recovering } else { Role::Follower };
        self.proposed = None;
    }
}
