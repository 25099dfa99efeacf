//! The real allocator and a replica of its ledger, with one share and no network. Peers are numbered
//! from 0.

use std::collections::VecDeque;
use std::time::Duration;

use countdown_allocator::Allocator;
use countdown_budget::{Leaf, Time};
use countdown_ledger::{Ledger, Request, Steps};
use countdown_model::check::{Check, Checked};
use countdown_model::command::{Command, Done, Issue, RequestId, RunLocation, Version};
use countdown_model::limits::WINDOW;
use countdown_model::query::{Answer, Query, Units};
use countdown_model::refill::{Batch, LineTotals, Notice, Report};
use countdown_model::{CapId, DeviceId, GroupId, Hash, Name, Refusal, RunId, Scope};

const OWNER: DeviceId = DeviceId([255; 32]);
/// How often a leader looks for idle credit.
const TICK: Duration = Duration::from_secs(1);
/// Two further peers, which have no budget. A leaf can be made to hop between them.
const ELSEWHERE: [u8; 2] = [200, 201];

#[derive(Clone)]
pub struct Grantor {
    /// What is committed.
    pub ledger: Ledger,
    /// When [`Self::pass_time`] next has work.
    pub next_tick: Time,
    leader: Allocator,
    /// Its leaders take every share for a busy one.
    is_eager: bool,
    /// Entries that have yet to commit.
    log: VecDeque<Steps>,
    position: u64,
    /// The runs of [`ELSEWHERE`].
    elsewhere: [RunId; 2],
    notices: Vec<(DeviceId, Notice)>,
}

impl Grantor {
    pub fn new() -> Self {
        let mut ledger = Ledger::found(GroupId([1; 16]), OWNER, name("owner"));
        ledger.begin_epoch(1);
        let (leader, log, notices) =
            (Allocator::new(ledger.clone(), [9; 32]).eager(), VecDeque::new(), Vec::new());
        let (next_tick, is_eager, position, elsewhere) = (TICK, true, 1, [0; 2]);
        let mut grantor =
            Self { ledger, next_tick, leader, is_eager, log, position, elsewhere, notices };
        let version = Version { root: Hash([2; 32]), files: 1, bytes: 1 };
        grantor.by_owner(Command::Publish { share: name("reel"), version });
        grantor.elsewhere = ELSEWHERE.map(|index| grantor.add_peer(index));
        grantor
    }

    pub fn add_peer(&mut self, index: u8) -> RunId {
        let (secret, peer) = ([index; 32], name(&format!("peer-{index}")));
        let secret_hash = Hash(blake3::hash(&secret).into());
        self.by_owner(Command::Invite { name: peer.clone(), secret_hash, admin: false });
        self.command(DeviceId(secret), Command::Join { secret });
        self.appoint(index, true);
        self.start(index, None, 0)
    }

    /// Appoints or dismisses a peer.
    pub fn appoint(&mut self, index: u8, serves: bool) {
        let (share, peer) = (name("reel"), name(&format!("peer-{index}")));
        self.by_owner(match serves {
            true => Command::Appoint { share, peer, scope: Scope::everything() },
            false => Command::Dismiss { share, peer },
        });
    }

    /// Starts a run, which proves dead the peer's earlier ones on the same `machine`.
    pub fn start(&mut self, index: u8, previous: Option<RunId>, machine: u8) -> RunId {
        let machine = Hash([machine; 32]);
        let location = RunLocation { machine, boot: machine, lock: machine };
        let start = Command::StartRun { previous, location, address: "peer:1".into() };
        match self.command(DeviceId([index; 32]), start) {
            Done::Started(run) => run,
            other => panic!("{other:?}"),
        }
    }

    pub fn end(&mut self, index: u8, run: RunId) {
        self.command(DeviceId([index; 32]), Command::EndRun { run });
    }

    pub fn grant(&mut self, reads: u64) -> Leaf {
        let issue = Issue { to: vec![name("owner")], reads, scope: None, leaves: None };
        match self.by_owner(Command::Grant { share: name("reel"), issue, for_mirror: false }) {
            Done::Issued(caps) => Leaf { cap: caps[0], reader: OWNER },
            other => panic!("{other:?}"),
        }
    }

    pub fn grant_fetches(&mut self, index: u8) -> Leaf {
        let reader = DeviceId([index; 32]);
        match self.command(reader, Command::GrantFetches { share: name("reel"), leaves: 1 }) {
            Done::Issued(caps) => Leaf { cap: caps[0], reader },
            other => panic!("{other:?}"),
        }
    }

    pub fn by_owner(&mut self, command: Command) -> Done {
        self.command(OWNER, command)
    }

    /// A delegation that can be sent again and again, as one request.
    pub fn delegation(&mut self, parent: CapId, reads: u64) -> (RequestId, Command) {
        let issue = Issue { to: vec![name("owner")], reads, scope: None, leaves: None };
        (self.next_id(), Command::Delegate { parent, issue, pooled: false })
    }

    pub fn send(&mut self, (id, command): (RequestId, Command)) -> Result<Done, Refusal> {
        self.submit(OWNER, id, command)
    }

    pub fn offer_leftovers(&mut self) {
        self.leader.offer_leftovers(&mut self.notices);
    }

    /// The leader applies a top-up, which has yet to commit.
    pub fn begin_top_up(&mut self, cap: CapId, reads: u64) {
        self.decide(OWNER, Command::TopUp { cap, reads }).unwrap();
    }

    /// Returns the command that removes that owner, and so takes its top-up back.
    pub fn top_up_by_another_owner(&mut self, cap: CapId, reads: u64) -> Command {
        let other = name(&format!("peer-{}", ELSEWHERE[0]));
        let (add, remove) = (vec![other.clone()], Vec::new());
        self.by_owner(Command::ChangeOwners { share: name("reel"), add, remove });
        self.command(DeviceId([ELSEWHERE[0]; 32]), Command::TopUp { cap, reads });
        Command::RemoveDevice { name: other, destroyed: true, heir: None }
    }

    /// The leader decides on a batch and answers it. Nothing commits.
    pub fn refill(&mut self, peer: usize, batch: &Batch) {
        self.leader.refill(DeviceId([peer as u8; 32]), batch, &mut self.notices);
    }

    /// Answers from what is committed, which is the least that a majority knows.
    pub fn check(&self, peer: usize, Check { run, number }: Check) -> Checked {
        let is_serving = self.ledger.serving_runs().has(DeviceId([peer as u8; 32]), run);
        let stopped = is_serving.then(|| self.ledger.stopped_lines().of(run).collect());
        Checked { run, number, gap_us: 0, stopped }
    }

    /// Has the leader take `leaf` for one that hops, for the next second or two. It asks at two
    /// distant peers in turn, and each gives back whatever it got.
    pub fn hop(&mut self, leaf: Leaf) {
        for (index, run) in ELSEWHERE.into_iter().zip(self.elsewhere).cycle().take(4) {
            let line = self.position;
            for (returned, want) in [(0, 1), (WINDOW, WINDOW)] {
                self.position += 1;
                let totals = LineTotals { granted: returned, served: 0, returned };
                let report = Report {
                    cap: leaf.cap,
                    line,
                    totals,
                    need: returned,
                    want,
                    ..Report::default()
                };
                let (epoch, sequence, reports) = (self.leader.epoch(), self.position, vec![report]);
                self.refill(
                    index.into(),
                    &Batch { run, epoch, sequence, reports, ..Batch::default() },
                );
            }
        }
    }

    pub fn pass_time(&mut self, now: Time) {
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            self.leader.release_idle(&mut self.notices);
        }
    }

    /// Closes the entry that the leader is filling, and puts it in the log.
    pub fn propose(&mut self) -> bool {
        let entry = self.leader.take_entry().map(|(_, steps)| steps);
        entry.map(|steps| self.log.push_back(steps)).is_some()
    }

    /// Commits the oldest entry in the log, if there is one.
    pub fn commit_one(&mut self) -> bool {
        let Some(steps) = self.log.pop_front() else { return false };
        assert!(self.ledger.is_next(&steps));
        self.ledger.replay(&steps).unwrap();
        self.leader.on_commit(&mut self.notices);
        true
    }

    /// Commits all that the leader has decided.
    pub fn commit(&mut self) {
        while self.propose() {}
        while self.commit_one() {}
    }

    /// A new leader takes over. What the old one had not committed is lost.
    pub fn elect(&mut self) {
        self.position += 1;
        self.log.clear();
        self.ledger.begin_epoch(self.position);
        let leader = Allocator::new(self.ledger.clone(), [self.position as u8; 32]);
        self.leader = if self.is_eager { leader.eager() } else { leader };
    }

    /// From now on a share has credit only while it is busy, as in the product.
    pub fn end_eagerness(&mut self) {
        self.is_eager = false;
        self.elect();
    }

    /// The replica carries on from its own snapshot, which must pass its check. Once everything is
    /// committed, its totals must be the leader's.
    pub fn reload_ledger(&mut self) {
        let mut stored = Vec::new();
        self.ledger.write_to(&mut stored).unwrap();
        self.ledger = Ledger::read_from(&stored[..]).unwrap();
        self.leader.check().unwrap();
        if self.leader.uncommitted_bytes() == 0 {
            assert_eq!(self.ledger.totals(), self.leader.ledger().totals());
        }
    }

    /// Takes out the notices made so far, each with its peer.
    pub fn notices(&mut self) -> impl Iterator<Item = (usize, Notice)> + use<> {
        let notices = std::mem::take(&mut self.notices).into_iter();
        let notices = notices.filter(|(device, _)| !ELSEWHERE.contains(&device.0[0]));
        notices.map(|(device, notice)| (usize::from(device.0[0]), notice))
    }

    pub fn units(&self, cap: CapId) -> Units {
        self.ledger.check().unwrap();
        self.leader.check().unwrap();
        match self.ledger.query(OWNER, &Query::Capability(cap)).unwrap() {
            Answer::Capability(view) => view.units,
            other => panic!("{other:?}"),
        }
    }

    /// What is outstanding under `cap` besides the leader's credit, which a revocation takes back.
    pub fn on_lines(&self, cap: CapId) -> u64 {
        let mut copy = self.clone();
        copy.by_owner(Command::Revoke { cap });
        copy.units(cap).outstanding
    }

    /// Commits the command, and so all that was decided before it.
    fn command(&mut self, by: DeviceId, command: Command) -> Done {
        let done = self.decide(by, command).unwrap();
        self.commit();
        done
    }

    fn decide(&mut self, by: DeviceId, command: Command) -> Result<Done, Refusal> {
        let id = self.next_id();
        self.submit(by, id, command)
    }

    fn next_id(&self) -> RequestId {
        RequestId { floor: self.position + 1, nonce: self.position + 1 }
    }

    fn submit(&mut self, by: DeviceId, id: RequestId, command: Command) -> Result<Done, Refusal> {
        self.position += 1;
        let request = Request { position: self.position, at_unix_ms: 0, by, id, command };
        self.leader.command(request, &mut self.notices).1
    }
}

fn name(text: &str) -> Name {
    text.parse().unwrap()
}
