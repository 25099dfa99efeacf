//! A ledger with an administrator, a share `reel` of `owner`'s, holders and appointed peers.

use std::collections::BTreeMap;

use countdown_ledger::Ledger;
use countdown_model::command::{Command, Done, Issue, Receipt, RequestId, RunLocation, Version};
use countdown_model::query::{Answer, CapView, Query};
use countdown_model::refill::{Batch, Notice, Report, Update, Verdict};
use countdown_model::{CapId, DeviceId, GroupId, Hash, Name, Position, Refusal, RunId, Scope};

pub const HOLDERS: [&str; 3] = ["ann", "bob", "cy"];
pub const PEERS: [&str; 4] = ["p0", "p1", "p2", "p3"];

pub struct World {
    pub ledger: Ledger,
    pub position: Position,
    /// Notices that no test has looked at yet.
    pub out: Vec<(DeviceId, Notice)>,
    /// Each peer's latest run.
    pub runs: BTreeMap<String, RunId>,
    /// Whether to check every invariant after every step.
    pub checked: bool,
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

/// A report on line 1 that wants no spare units.
pub fn report(cap: CapId, served: u64, returned: u64, need: u64) -> Report {
    Report { cap, line: 1, served, returned, need, want: need, claim: None }
}

pub fn bytes(ledger: &Ledger) -> Vec<u8> {
    let mut bytes = Vec::new();
    ledger.write_to(&mut bytes).unwrap();
    bytes
}

impl World {
    pub fn new() -> Self {
        let ledger = Ledger::found(GroupId([7; 16]), key("admin"), name("admin"));
        let mut world =
            Self { ledger, position: 0, out: Vec::new(), runs: BTreeMap::new(), checked: true };
        ["owner"].iter().chain(&HOLDERS).for_each(|device| world.admit(device));
        let version = Version { root: Hash([1; 32]), files: 1, bytes: 1 };
        world.ok("owner", Command::Publish { share: name("reel"), version });
        PEERS.iter().for_each(|peer| world.add_peer(peer, Scope::everything()));
        world
    }

    pub fn admit(&mut self, device: &str) {
        self.ok("admin", invite(device));
        self.ok(device, Command::Join { secret: key(device).0 });
    }

    pub fn add_peer(&mut self, peer: &str, scope: Scope) {
        self.admit(peer);
        self.ok("owner", Command::Appoint { share: name("reel"), peer: name(peer), scope });
        self.start(peer, place(0, 0, 0)).unwrap();
    }

    pub fn start(&mut self, peer: &str, location: RunLocation) -> Result<RunId, Refusal> {
        let (previous, address) = (self.runs.get(peer).copied(), format!("{peer}:1"));
        let done = self.ask(peer, Command::StartRun { previous, location, address })?;
        let Done::Started(run) = done else { panic!("{done:?}") };
        self.runs.insert(peer.into(), run);
        Ok(run)
    }

    pub fn next_request(&self) -> RequestId {
        RequestId { floor: self.position, nonce: self.position }
    }

    pub fn send(&mut self, by: &str, id: RequestId, command: &Command) -> Result<Done, Refusal> {
        self.position += 1;
        let result = self.ledger.command(self.position, 0, key(by), id, command, &mut self.out);
        self.check();
        result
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
        let (Done::Revoked(receipt) | Done::Removed { receipt, .. }) = self.ok(by, command) else {
            panic!("no receipt")
        };
        receipt
    }

    pub fn revoke(&mut self, cap: CapId) -> Receipt {
        self.receipt("owner", Command::Revoke { cap })
    }

    pub fn query(&self, by: &str, query: Query) -> Result<Answer, Refusal> {
        self.ledger.query(key(by), &query)
    }

    pub fn show(&self, cap: CapId) -> CapView {
        match self.query("admin", Query::Capability(cap)) {
            Ok(Answer::Capability(view)) => *view,
            other => panic!("{other:?}"),
        }
    }

    pub fn apply(&mut self, peer: &str, batch: &Batch) {
        self.ledger.refill(key(peer), batch, &mut self.out);
        self.check();
    }

    /// Sends a new batch from `run`, and takes its answer out of the notices.
    pub fn batch(&mut self, peer: &str, run: RunId, reports: Vec<Report>) -> Notice {
        self.position += 1;
        let first = self.out.len();
        self.apply(peer, &Batch { run, sequence: self.position, reports });
        self.out.remove(first).1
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

    fn check(&self) {
        if self.checked {
            self.ledger.check().unwrap();
        }
    }
}
