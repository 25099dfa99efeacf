//! The real allocator, with one share that every peer serves, and a log that only takes time.

use std::time::Duration;

use anyhow::{Result, bail};
use countdown_allocator::Allocator;
use countdown_budget::{Leaf, Time};
use countdown_ledger::{Ledger, Request};
use countdown_model::command::{Command, Done, Issue, RequestId, RunLocation, Version};
use countdown_model::refill::Notice;
use countdown_model::{DeviceId, GroupId, Hash, Name, RunId, Scope};

const OWNER: DeviceId = DeviceId([255; 32]);
const SHARE: &str = "show";
const PLENTY: u64 = 1 << 40;
/// What a sync takes before the scenario adds to it.
const SYNC: Duration = Duration::from_millis(1);

pub struct Leader {
    pub allocator: Allocator,
    pub out: Vec<(DeviceId, Notice)>,
    position: u64,
    sync: Duration,
    /// When the follower's latest sync begins. An entry that arrives by then shares it.
    sync_begins: Time,
}

impl Leader {
    pub fn new(added_to_sync: Duration) -> Result<Self> {
        let mut ledger = Ledger::found(GroupId([1; 16]), OWNER, "owner".parse()?);
        ledger.begin_epoch(1);
        let (allocator, sync) = (Allocator::new(ledger, [9; 32]), SYNC + added_to_sync);
        let mut leader =
            Self { allocator, out: Vec::new(), position: 1, sync, sync_begins: Time::ZERO };
        let version = Version { root: Hash([2; 32]), files: 1, bytes: 1 };
        leader.command(OWNER, Command::Publish { share: SHARE.parse()?, version })?;
        Ok(leader)
    }

    pub fn add_peer(&mut self, number: usize) -> Result<(DeviceId, RunId)> {
        let secret: [u8; 32] = blake3::hash(&number.to_le_bytes()).into();
        let (device, peer): (_, Name) = (DeviceId(secret), format!("peer-{number}").parse()?);
        let secret_hash = Hash(blake3::hash(&secret).into());
        self.command(OWNER, Command::Invite { name: peer.clone(), secret_hash, admin: false })?;
        self.command(device, Command::Join { secret })?;
        let (share, scope) = (SHARE.parse()?, Scope::everything());
        self.command(OWNER, Command::Appoint { share, peer, scope })?;
        let place = Hash(secret);
        let location = RunLocation { machine: place, boot: place, lock: place };
        let start = Command::StartRun { previous: None, location, address: "peer:1".into() };
        match self.command(device, start)? {
            Done::Started(run) => Ok((device, run)),
            other => bail!("a run did not start: {other:?}"),
        }
    }

    pub fn grant(&mut self) -> Result<Leaf> {
        let issue = Issue { to: vec!["owner".parse()?], reads: PLENTY, scope: None, leaves: None };
        let grant = Command::Grant { share: SHARE.parse()?, issue, for_mirror: false };
        match self.command(OWNER, grant)? {
            Done::Issued(caps) => Ok(Leaf { cap: caps[0], reader: OWNER }),
            other => bail!("nothing was granted: {other:?}"),
        }
    }

    /// A mirror's leaves, one for each of `sources` peers.
    pub fn grant_fetches(&mut self, mirror: DeviceId, sources: usize) -> Result<Vec<Leaf>> {
        let mut caps = Vec::new();
        loop {
            let grant = Command::GrantFetches { share: SHARE.parse()?, leaves: sources as u32 };
            match self.command(mirror, grant)? {
                Done::Issued(more) if more.len() > caps.len() => caps = more,
                Done::Issued(_) => break,
                other => bail!("nothing was granted: {other:?}"),
            }
        }
        Ok(caps.into_iter().cycle().take(sources).map(|cap| Leaf { cap, reader: mirror }).collect())
    }

    /// When an entry that reaches the follower at `arrival` is on its disk.
    pub fn synced_at(&mut self, arrival: Time) -> Time {
        if arrival > self.sync_begins {
            self.sync_begins = arrival.max(self.sync_begins + self.sync);
        }
        self.sync_begins + self.sync
    }

    fn command(&mut self, by: DeviceId, command: Command) -> Result<Done> {
        self.position += 1;
        let position = self.position;
        let id = RequestId { floor: position, nonce: position };
        let request = Request { position, at_unix_ms: 0, by, id, command };
        let (_, done) = self.allocator.command(request, &mut self.out);
        while self.allocator.take_entry().is_some() {
            self.allocator.on_commit(&mut self.out);
        }
        Ok(done?)
    }
}
