//! A leader and a replica, with an administrator, a share `reel` of `owner`'s, holders and appointed
//! peers.

use std::collections::{BTreeMap, VecDeque};

use countdown_allocator::Allocator;
use countdown_ledger::{Ledger, Request, Steps, unfinished};
use countdown_model::command::{Command, Done, Issue, Receipt, RequestId, RunLocation, Version};
use countdown_model::consent::Consent;
use countdown_model::query::{Answer, CapView, Query};
use countdown_model::refill::{Batch, LineTotals, Notice, Report, Stops, Update, Verdict};
use countdown_model::team::TeamCommand;
use countdown_model::{CapId, DeviceId, GroupId, Hash, Name, Position, Refusal, RunId, Scope};

pub const HOLDERS: [&str; 3] = ["ann", "bob", "cy"];
pub const PEERS: [&str; 4] = ["p0", "p1", "p2", "p3"];

pub struct World {
    pub leader: Allocator,
    /// The replica, which has replayed the committed entries.
    pub ledger: Ledger,
    /// The ledger that it last gave up for a copy of the leader's.
    pub replaced: Option<Ledger>,
    /// Entries that the leader has handed out, and that are not yet committed.
    pub uncommitted: VecDeque<Steps>,
    /// The headers of all entries so far.
    pub stops: Stops,
    pub position: Position,
    /// Notices that no test has looked at yet.
    pub out: Vec<(DeviceId, Notice)>,
    /// Each peer's latest run.
    pub runs: BTreeMap<String, RunId>,
    /// Whether to check every invariant after every step.
    pub checked: bool,
    /// Whether batches say that their runs make checks.
    pub peers_check: bool,
}

pub fn key(device: &str) -> DeviceId {
    DeviceId(blake3::hash(device.as_bytes()).into())
}

pub fn name(text: &str) -> Name {
    text.parse().unwrap()
}

pub fn scope(items: &[&str]) -> Scope {
    Scope::parse(items).unwrap()
}

/// As a capability has it.
pub fn granted_scope(items: &[&str]) -> Scope {
    scope(items).stated_as(countdown_model::FrameKind::Files).unwrap()
}

pub fn place(machine: u8, boot: u8, lock: u8) -> RunLocation {
    // No two machines share a boot.
    let boot = Hash(std::array::from_fn(|at| [machine, boot][at % 2]));
    RunLocation { machine: Hash([machine; 32]), boot, lock: Hash([lock; 32]) }
}

pub fn issue(to: &[&str], reads: u64) -> Issue {
    Issue { to: to.iter().map(|to| name(to)).collect(), reads, scope: None, leaves: None }
}

pub fn grant(issue: Issue) -> Command {
    Command::Grant { share: name("reel"), issue, for_mirror: false }
}

pub fn invite(device: &str) -> Command {
    let secret_hash = Hash(blake3::hash(&key(device).0).into());
    Command::Invite { name: name(device), secret_hash, admin: false }
}

pub fn remove(device: &str, destroyed: bool) -> Command {
    Command::RemoveDevice { name: name(device), destroyed, heir: None }
}

pub fn start(peer: &str, previous: Option<RunId>, location: RunLocation) -> Command {
    Command::StartRun { previous, location, address: format!("{peer}:1") }
}

/// A report on line 1 that wants no spare units. It knows of no grant, so the leader names the total.
pub fn report(cap: CapId, served: u64, returned: u64, need: u64) -> Report {
    let totals = LineTotals { granted: 0, served, returned };
    Report { cap, line: 1, totals, need, want: need, ..Report::default() }
}

pub fn view(ledger: &Ledger, cap: CapId) -> CapView {
    match ledger.query(key("admin"), &Query::Capability(cap)) {
        Ok(Answer::Capability(view)) => *view,
        other => panic!("{other:?}"),
    }
}

pub fn bytes(ledger: &Ledger) -> Vec<u8> {
    let mut bytes = Vec::new();
    ledger.write_to(&mut bytes).unwrap();
    bytes
}

impl World {
    pub fn new() -> Self {
        let mut world = Self::on(Ledger::found(GroupId([7; 16]), key("admin"), name("admin")));
        ["owner"].iter().chain(&HOLDERS).for_each(|device| world.admit(device));
        let version = Version { root: Hash([1; 32]), files: 1, bytes: 1 };
        world.ok("owner", Command::Publish { share: name("reel"), version });
        PEERS.iter().for_each(|peer| world.add_peer(peer, Scope::everything()));
        world
    }

    /// The first leader of a group that has this ledger.
    pub fn on(mut ledger: Ledger) -> Self {
        ledger.begin_epoch(1);
        let (leader, (uncommitted, stops, out, runs)) =
            (Allocator::new(ledger.clone(), [9; 32]).eager(), <_>::default());
        Self {
            leader,
            ledger,
            replaced: None,
            uncommitted,
            stops,
            position: 1,
            out,
            runs,
            checked: true,
            peers_check: true,
        }
    }

    /// Has one entry revoke at most this many records, from the next leader on.
    pub fn set_slice(&mut self, records: u32) {
        self.ledger.set_slice(records);
        self.elect();
    }

    /// Hands the leader's entries to the log, where they wait for their commit.
    pub fn propose(&mut self) {
        while let Some((stops, steps)) = self.leader.take_entry() {
            self.stops.merge(&stops);
            self.uncommitted.push_back(steps);
        }
    }

    /// Commits the oldest entry that was proposed, if there is one.
    pub fn commit_one(&mut self) {
        let Some(steps) = self.uncommitted.pop_front() else { return };
        assert!(self.ledger.is_next(&steps));
        self.ledger.replay(&steps).unwrap();
        self.leader.on_commit(&mut self.out);
        if let Some(copy) = self.leader.take_copy(&steps) {
            assert!(!self.checked || bytes(&copy) == bytes(&self.ledger), "the copy differs");
            self.replaced = Some(std::mem::replace(&mut self.ledger, copy));
        }
        self.check();
    }

    /// Commits all that the leader has decided, and every slice of its sweeps.
    pub fn commit(&mut self) {
        self.propose();
        while !self.uncommitted.is_empty() {
            self.commit_one();
            self.propose();
        }
    }

    /// Elects a new leader, and returns the deposed one. Its uncommitted entries reach the replica
    /// too late to count.
    pub fn elect(&mut self) -> Allocator {
        self.propose();
        self.position += 1;
        self.ledger.begin_epoch(self.position);
        let leader = Allocator::new(self.ledger.clone(), [self.position as u8; 32]).eager();
        let deposed = std::mem::replace(&mut self.leader, leader);
        self.uncommitted.drain(..).for_each(|steps| self.ledger.replay(&steps).unwrap());
        self.check();
        deposed
    }

    pub fn admit(&mut self, device: &str) {
        self.ok("admin", invite(device));
        self.ok(device, Command::Join { secret: key(device).0 });
    }

    /// Has `peer` accept every owner.
    pub fn open_to_all(&mut self, peer: &str) {
        let consent = Consent::Allowed { bytes: None };
        self.ok("admin", Command::SetConsent { peer: name(peer), owners: None, consent });
    }

    pub fn add_peer(&mut self, peer: &str, scope: Scope) {
        self.admit(peer);
        self.open_to_all(peer);
        self.ok("owner", Command::Appoint { share: name("reel"), peer: name(peer), scope });
        self.start(peer, place(0, 0, 0)).unwrap();
    }

    pub fn start(&mut self, peer: &str, location: RunLocation) -> Result<RunId, Refusal> {
        let done = self.ask(peer, start(peer, self.runs.get(peer).copied(), location))?;
        let Done::Started(run) = done else { panic!("{done:?}") };
        self.runs.insert(peer.into(), run);
        Ok(run)
    }

    pub fn next_request(&self) -> RequestId {
        RequestId { floor: self.position, nonce: self.position }
    }

    pub fn send(&mut self, by: &str, id: RequestId, command: &Command) -> Result<Done, Refusal> {
        loop {
            let result = self.submit(by, id, command.clone()).1;
            let waits_for_peers = !self.leader.ledger().has_slice();
            self.commit();
            if result != Err(unfinished()) {
                return result;
            }
            if waits_for_peers {
                self.leader.release_idle(&mut self.out);
            }
        }
    }

    /// Gives the leader a command. Returns the entry that its result must wait for, and the result.
    pub fn submit(
        &mut self,
        by: &str,
        id: RequestId,
        command: Command,
    ) -> (u64, Result<Done, Refusal>) {
        self.position += 1;
        let request = Request { position: self.position, at_unix_ms: 0, by: key(by), id, command };
        self.leader.command(request, &mut self.out)
    }

    pub fn ask(&mut self, by: &str, command: Command) -> Result<Done, Refusal> {
        self.send(by, self.next_request(), &command)
    }

    pub fn ok(&mut self, by: &str, command: Command) -> Done {
        self.ask(by, command).unwrap()
    }

    pub fn issued(&mut self, by: &str, command: Command) -> Vec<CapId> {
        let Done::Issued(ids) = self.ok(by, command) else { panic!("nothing was issued") };
        ids
    }

    pub fn grant(&mut self, to: &str, reads: u64) -> CapId {
        self.issued("owner", grant(issue(&[to], reads)))[0]
    }

    pub fn delegate(&mut self, parent: CapId, to: &str, reads: u64, pooled: bool) -> CapId {
        let by = self.show(parent).holder;
        self.issued(by.as_str(), Command::Delegate { parent, issue: issue(&[to], reads), pooled })
            [0]
    }

    pub fn receipt(&mut self, by: &str, command: Command) -> Receipt {
        use Command::{RemoveDevice, Renew, RenewAlone, Team};
        match (command.clone(), self.ok(by, command)) {
            (RemoveDevice { .. }, Done::Removed { receipt, .. })
            | (Renew { .. } | RenewAlone { .. }, Done::Renewed { receipt, .. }) => receipt,
            (Team(TeamCommand::Remove { .. }), Done::TeamRemoved(team)) => team.receipt,
            (Team(TeamCommand::Leave), Done::Left(left)) => left.receipt,
            (command @ (RemoveDevice { .. } | Team(TeamCommand::Remove { .. })), done) => {
                panic!("{command:?} gave {done:?}")
            }
            (command, Done::Revoked(receipt)) if command.ends_access() => receipt,
            (Command::SetConsent { .. }, Done::Revoked(receipt)) => receipt,
            (command, done) => panic!("{command:?} gave {done:?}"),
        }
    }

    pub fn revoke(&mut self, cap: CapId) -> Receipt {
        self.receipt("owner", Command::Revoke { cap })
    }

    pub fn query(&self, by: &str, query: Query) -> Result<Answer, Refusal> {
        self.ledger.query(key(by), &query)
    }

    pub fn show(&self, cap: CapId) -> CapView {
        view(&self.ledger, cap)
    }

    /// Gives the leader a batch, and commits what it decides.
    pub fn apply(&mut self, peer: &str, batch: &Batch) {
        self.leader.refill(key(peer), batch, &mut self.out);
        self.commit();
    }

    pub fn next_batch(&mut self, run: RunId, reports: Vec<Report>) -> Batch {
        self.position += 1;
        let (epoch, sequence) = (self.leader.epoch(), self.position);
        Batch { run, epoch, sequence, checks: self.peers_check, reports, ..Batch::default() }
    }

    /// Sends a new batch from `run`. Takes what is said of its lines, before the commit and after,
    /// out of the notices, and sums that up in one update for each report. The leader names no total
    /// for a line that is closed, so that is what the line has settled.
    pub fn batch(&mut self, peer: &str, run: RunId, reports: Vec<Report>) -> Notice {
        let (batch, first) = (self.next_batch(run, reports), self.out.len());
        self.apply(peer, &batch);
        let (mut answer, mut heard) = (Notice::default(), BTreeMap::<_, Vec<Update>>::new());
        heard.extend(batch.reports.iter().map(|report| ((report.cap, report.line), Vec::new())));
        let own = self.out[first..].iter_mut().filter(|it| (it.0, it.1.run) == (key(peer), run));
        for (_, notice) in own {
            answer.status = answer.status.max(notice.status);
            notice.updates.retain(|update| {
                let updates = heard.get_mut(&(update.cap, update.line));
                updates.map(|updates| updates.push(update.clone())).is_none()
            });
        }
        let sum = |&Report { cap, line, totals, .. }: &Report| {
            let updates = heard[&(cap, line)].iter();
            let granted = updates.clone().map(|it| it.granted).fold(totals.settled(), u64::max);
            let terms = updates.clone().find_map(|update| update.terms.clone());
            let verdict =
                updates.clone().next_back().map_or(Verdict::Open, |update| update.verdict);
            let newest = updates.clone().max_by_key(|it| it.granted);
            let (allowance, booked) = newest.map_or((0, 0), |it| (it.allowance, it.booked));
            Update { cap, line, granted, allowance, booked, verdict, terms, named: None }
        };
        Notice { updates: batch.reports.iter().map(sum).collect(), ..answer }
    }

    pub fn update(&mut self, peer: &str, report: Report) -> Update {
        self.batch(peer, self.runs[peer], vec![report]).updates.remove(0)
    }

    /// The granted total and the verdict that `report` gets.
    pub fn refill(&mut self, peer: &str, report: Report) -> (u64, Verdict) {
        let update = self.update(peer, report);
        (update.granted, update.verdict)
    }

    /// The updates pushed since the last call: to whom, the granted total and the verdict.
    pub fn pushes(&mut self) -> Vec<(&'static str, u64, Verdict)> {
        let each = |(to, notice): (DeviceId, Notice)| {
            let peer = *PEERS.iter().find(|peer| key(peer) == to).unwrap();
            notice.updates.into_iter().map(move |update| (peer, update.granted, update.verdict))
        };
        self.out.drain(..).flat_map(each).collect()
    }

    /// Puts the whole window of `cap` on p0 (48), p1 (12), p2 (3) and p3 (1).
    pub fn fill_window(&mut self, cap: CapId) {
        for (peer, units) in PEERS.into_iter().zip([48, 12, 3, 1]) {
            assert_eq!(self.refill(peer, report(cap, 0, 0, units)), (units, Verdict::Open));
        }
    }

    pub fn check(&self) {
        if self.checked {
            self.ledger.check().unwrap();
            self.leader.ledger().check().unwrap();
            self.leader.check().unwrap();
            let lags = !self.uncommitted.is_empty() || self.leader.has_entry();
            assert!(lags || bytes(&self.ledger) == bytes(self.leader.ledger()), "they differ");
        }
    }
}
