//! The real ledger with one share, and no network. Peers are numbered from 0.

use countdown_budget::Leaf;
use countdown_ledger::Ledger;
use countdown_model::command::{Command, Done, Issue, RequestId, RunLocation, Version};
use countdown_model::query::{Answer, Query, Units};
use countdown_model::refill::{Batch, Notice};
use countdown_model::{CapId, DeviceId, GroupId, Hash, Name, RunId, Scope};

const OWNER: DeviceId = DeviceId([255; 32]);

pub struct Grantor {
    pub ledger: Ledger,
    position: u64,
    notices: Vec<(DeviceId, Notice)>,
}

impl Grantor {
    pub fn new() -> Self {
        let ledger = Ledger::found(GroupId([1; 16]), OWNER, name("owner"));
        let mut grantor = Self { ledger, position: 0, notices: Vec::new() };
        let version = Version { root: Hash([2; 32]), files: 1, bytes: 1 };
        grantor.by_owner(Command::Publish { share: name("reel"), version });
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

    pub fn grant(&mut self, reads: u64) -> Leaf {
        let issue = Issue { to: vec![name("owner")], reads, scope: None, leaves: None };
        match self.by_owner(Command::Grant { share: name("reel"), issue, for_mirror: false }) {
            Done::Issued(caps) => Leaf { cap: caps[0], reader: OWNER },
            other => panic!("{other:?}"),
        }
    }

    pub fn by_owner(&mut self, command: Command) -> Done {
        self.command(OWNER, command)
    }

    pub fn refill(&mut self, peer: usize, batch: &Batch) {
        self.ledger.refill(DeviceId([peer as u8; 32]), batch, &mut self.notices);
    }

    /// Takes out the notices made so far, each with its peer.
    pub fn notices(&mut self) -> impl Iterator<Item = (usize, Notice)> + use<> {
        let notices = std::mem::take(&mut self.notices).into_iter();
        notices.map(|(device, notice)| (usize::from(device.0[0]), notice))
    }

    pub fn units(&self, cap: CapId) -> Units {
        self.ledger.check().unwrap();
        match self.ledger.query(OWNER, &Query::Capability(cap)).unwrap() {
            Answer::Capability(view) => view.units,
            other => panic!("{other:?}"),
        }
    }

    fn command(&mut self, by: DeviceId, command: Command) -> Done {
        self.position += 1;
        let request = RequestId { floor: self.position, nonce: self.position };
        self.ledger.command(self.position, 0, by, request, &command, &mut self.notices).unwrap()
    }
}

fn name(text: &str) -> Name {
    text.parse().unwrap()
}
