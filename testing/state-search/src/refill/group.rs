//! The production [`Allocator`] and the [`Ledger`] that it has committed, as one value.

use std::fmt;

use countdown_allocator::Allocator;
use countdown_ledger::{Ledger, Request};
use countdown_model::command::{Command, Done, Issue, RequestId, Version};
use countdown_model::query::{Answer, Query, Units};
use countdown_model::refill::{Batch, Notice};
use countdown_model::{CapId, DeviceId, GroupId, Hash, Name, Scope};

use super::known::Known;

/// Administers the group, owns the share and holds every capability.
pub const OWNER: DeviceId = DeviceId([0; 32]);
pub const PEERS: [DeviceId; 2] = [DeviceId([1; 32]), DeviceId([2; 32])];

/// What can happen to the group.
#[derive(Debug)]
pub enum Entry {
    Command(DeviceId, Command),
    Refill(DeviceId, Known<Batch>),
    /// The leader looks for idle credit.
    Tick,
    /// A new leader takes over, and what the old one had not committed is lost.
    Elect,
}

pub struct Group {
    pub ledger: Ledger,
    leader: Allocator,
    /// Both pass their own checks.
    pub sound: bool,
}

#[derive(Clone)]
pub struct Applied {
    pub group: Known<Group>,
    pub done: Option<Done>,
    pub notices: Vec<Known<Notice>>,
}

impl Entry {
    pub fn batch(&self) -> Option<&Batch> {
        if let Self::Refill(_, batch) = self { Some(batch) } else { None }
    }
}

impl Group {
    /// A group with two appointed peers, a capability of `count` units, and two pooled children.
    pub fn found(count: u64) -> (Known<Self>, CapId, [CapId; 2]) {
        let name = |text: &str| text.parse::<Name>().expect("a name");
        let mut ledger = Ledger::found(GroupId([7; 16]), OWNER, name("owner"));
        let leader = elect(&mut ledger);
        let mut group = Self::seal(ledger, leader);
        let mut ask = |by, command| {
            let applied = group.apply(&Known::plain(Entry::Command(by, command)), true);
            group = applied.group;
            match applied.done.expect("the setup is accepted") {
                Done::Issued(caps) => caps,
                _ => Vec::new(),
            }
        };
        let (share, root) = (name("reel"), Hash::default());
        let version = Version { root, files: 1, bytes: 1 };
        ask(OWNER, Command::Publish { share: share.clone(), version });
        for (key, peer) in PEERS.into_iter().zip(["a", "b"].map(name)) {
            let secret_hash = Hash(blake3::hash(&key.0).into());
            ask(OWNER, Command::Invite { name: peer.clone(), secret_hash, admin: false });
            ask(key, Command::Join { secret: key.0 });
            ask(OWNER, Command::Appoint { share: share.clone(), peer, scope: Scope::everything() });
        }
        let issue =
            |n| Issue { to: vec![name("owner"); n], reads: count, scope: None, leaves: None };
        let cap = ask(OWNER, Command::Grant { share, issue: issue(1), for_mirror: false })[0];
        let children = ask(OWNER, Command::Delegate { parent: cap, issue: issue(2), pooled: true });
        (group, cap, [children[0], children[1]])
    }

    /// The leader takes in `entry`. If it `commits`, so does all that it has decided before.
    pub fn apply(&self, entry: &Known<Entry>, commits: bool) -> Applied {
        let (mut ledger, mut leader) = (self.ledger.clone(), self.leader.clone());
        let (mut out, mut done) = (Vec::new(), None);
        match &**entry {
            Entry::Command(by, command) => {
                let (id, command) =
                    (RequestId { floor: 0, nonce: entry.print as u64 }, command.clone());
                let request = Request { position: 1, at_unix_ms: 0, by: *by, id, command };
                done = leader.command(request, &mut out).1.ok();
            }
            Entry::Refill(by, batch) => drop(leader.refill(*by, batch, &mut out)),
            Entry::Tick => leader.release_idle(&mut out),
            Entry::Elect => leader = elect(&mut ledger),
        }
        while commits && let Some((_, steps)) = leader.take_entry() {
            ledger.replay(&steps).expect("an entry can be read");
            leader.on_commit(&mut out);
        }
        let notices = out.into_iter().map(|(_, notice)| Known::plain(notice)).collect();
        // Telling a run that it has ended takes an empty entry. Counting those would never end.
        let has_ended =
            matches!(&**entry, Entry::Refill(by, batch) if !self.leader.knows(*by, batch.run));
        if has_ended && (!commits || !self.leader.has_entry()) {
            (ledger, leader) = (self.ledger.clone(), self.leader.clone());
        }
        Applied { group: Self::seal(ledger, leader), done, notices }
    }

    pub fn units(&self, cap: CapId) -> Units {
        match self.ledger.query(OWNER, &Query::Capability(cap)) {
            Ok(Answer::Capability(view)) => view.units,
            other => panic!("the owner cannot see its capability: {other:?}"),
        }
    }

    fn seal(ledger: Ledger, leader: Allocator) -> Known<Self> {
        let mut snapshot = Vec::new();
        ledger.write_to(&mut snapshot).expect("memory takes a snapshot");
        // The leader's own ledger is this one, plus the entries that it shows.
        snapshot.extend(format!("{leader:?}").bytes());
        let sound = ledger.check().is_ok() && leader.ledger().check().and(leader.check()).is_ok();
        Known::new(Self { ledger, leader, sound }, &snapshot)
    }
}

fn elect(ledger: &mut Ledger) -> Allocator {
    ledger.begin_epoch(ledger.epoch() + 1);
    Allocator::new(ledger.clone(), [9; 32]).eager()
}

impl fmt::Debug for Group {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.ledger.totals().fmt(f)
    }
}
