//! Versions that are published during the storm, and promise 5 for the capabilities that meet them.
//!
//! Version N of the share differs from the others only in one file, which starts with N. So the bytes
//! that a holder gets tell which root they came from.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use countdown_content::{MemorySource, Source, Unserved, Wait};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::writing::Rights;
use countdown_model::{CapId, Hash, Refusal, SharePath};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::checker::{Checker, lineage};
use crate::holders::{Holders, share};
use crate::net::HostId;
use crate::reckoning::eventually;
use crate::traffic::some_cap;
use crate::{Checked, ensure};

/// How soon a holder must hear of a version when nothing is wrong.
const NEWS_LIMIT: Duration = Duration::from_secs(1);
const TAKE_BYTES: usize = 2_000;

/// What the administrator has published. It sends a version only once the last is acknowledged.
#[derive(Default)]
pub struct Published {
    /// Of all that were sent, from version 1 on.
    pub roots: Vec<Hash>,
    pub acknowledged: u64,
}

/// The versions that a capability may have named, as far as its issuers can tell.
#[derive(Clone, Copy, Debug, Default)]
pub struct Names {
    pub follows: bool,
    /// It is for writing, and so names none.
    pub writes: bool,
    /// The last that was acknowledged when its issue was sent.
    pub first: u64,
    /// The last that was sent when its issue was acknowledged, or for a following capability its
    /// revocation.
    pub last: Option<u64>,
    /// The latest that its holder has read.
    pub read: u64,
}

/// Each peer, with a version that it does not have yet.
pub type Lagging = Arc<Mutex<BTreeSet<(HostId, Hash)>>>;

/// One peer's files.
pub struct Mirror {
    pub host: HostId,
    pub source: Arc<MemorySource>,
    pub lagging: Lagging,
}

impl Source for Mirror {
    fn answer(
        &self,
        terms: &Terms,
        operation: &Operation,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        if self.lagging.lock().contains(&(self.host, terms.root)) {
            return Err(Refusal::NotHere.into());
        }
        self.source.answer(terms, operation, wait, out)
    }
}

/// The file that differs, as it is in the version `number`.
pub fn take(number: u64) -> (SharePath, Bytes) {
    let bytes = (0..TAKE_BYTES / 8).flat_map(|_| number.to_le_bytes());
    (SharePath::canonical("shot/take").expect("a plain path"), bytes.collect())
}

impl Checker {
    /// For a capability whose issue is acknowledged now, and was sent when version `first` was.
    pub fn names_of_new(&self, follows: bool, first: u64, like: Option<CapId>) -> Names {
        match like.map(|id| self.caps[&id].names) {
            Some(pinned) if !pinned.follows => pinned,
            _ => Names {
                follows,
                first,
                last: (!follows).then_some(self.last_sent()),
                ..Names::default()
            },
        }
    }

    pub fn last_sent(&self) -> u64 {
        self.published.roots.len() as u64
    }

    /// A peer has begun a reply to a request that named a version.
    pub fn on_served_in(&mut self, id: CapId, number: u64) {
        self.tally.count("versions: served to followers", 1);
        let verdict = self.check_named(id, number, "was served");
        self.record(verdict);
    }

    pub fn check_root(&self, id: CapId, root: Hash) -> Checked {
        if self.caps[&id].names.writes && Rights::of(root).is_some() {
            return Ok(());
        }
        let at = self.published.roots.iter().position(|it| *it == root);
        self.check_named(id, at.map_or(0, |at| at as u64 + 1), "is shown with")
    }

    fn check_named(&self, id: CapId, number: u64, how: &str) -> Checked {
        let named = self.named(id);
        ensure!(
            named.contains(&number),
            "promise 5: {id} {how} version {number}, not in {named:?}"
        );
        Ok(())
    }

    pub fn named(&self, id: CapId) -> RangeInclusive<u64> {
        let all = lineage(&self.caps, id).map(|above| self.caps[&above].names);
        // A pinned parent's last is its children's too, and so is a revoked one's.
        self.caps[&id].names.first..=all.filter_map(|it| it.last).fold(self.last_sent(), u64::min)
    }

    /// `earlier` is the latest version that the holder had read before it opened this file.
    fn on_take(&mut self, id: CapId, earlier: u64, pieces: &[Bytes]) -> Checked {
        let bytes = pieces.concat();
        let number = bytes.first_chunk().map_or(0, |number| u64::from_le_bytes(*number));
        ensure!(take(number).1.starts_with(&bytes), "promise 5: {id} read two versions as one");
        self.check_named(id, number, "delivered")?;
        ensure!(number >= earlier, "{id} went back from version {earlier} to {number}");
        let names = &mut self.cap(id).names;
        let moved = names.read > 0 && number != names.read;
        ensure!(names.follows || !moved, "promise 5: {id} is pinned, and read two versions");
        names.read = names.read.max(number);
        self.tally.count("versions: followed", moved.into());
        Ok(())
    }
}

/// Publishes, and reads what changes, until the holders calm down.
pub async fn run(holders: Arc<Holders>) {
    let (holders, dice) = (&holders, &holders.dice);
    let publisher = async {
        let mut copying = JoinSet::new();
        while !holders.is_calm() {
            sleep(dice.wait(400)).await;
            // One that is not answered may yet take effect, so no other can follow it.
            if publish(holders, &mut copying).await.is_err() {
                break;
            }
        }
        copying.join_all().await;
    };
    let reader = async |_| {
        while !holders.is_calm() {
            sleep(dice.wait(100)).await;
            let Some(cap) = some_cap(holders) else { continue };
            drop(read_take(holders, cap).await);
        }
    };
    tokio::join!(publisher, join_all((0..4).map(reader)));
}

/// After the storm, a following capability of each holder hears of a version, and then of the next
/// one soon. It also hears of one that is published after it has lost its connections.
pub async fn probe(holders: Arc<Holders>) -> Checked {
    let (holders, copying) = (&*holders, &mut JoinSet::new());
    let has_all_answers = |checker: &Checker| checker.published.acknowledged == checker.last_sent();
    if !has_all_answers(&holders.checker.lock()) {
        return Ok(());
    }
    for holder in 0..holders.clients.len() {
        let id = eventually(|| holders.grant_as(holder, 10, true)).await?;
        let cap = holders.client_of(id).capability(id);
        let mut version = eventually(|| cap.fixed()).await?;
        for (limit, is_reset) in
            [(Duration::MAX, false), (NEWS_LIMIT, false), (Duration::MAX, true)]
        {
            if is_reset {
                holders.net.reset_links_to_grantors(holders.cast.holders[holder]);
            }
            publish(holders, copying).await.map_err(|refusal| refusal.to_string())?;
            let published = Instant::now();
            version = version.newer().await.map_err(|refusal| refusal.to_string())?;
            let wait = published.elapsed();
            ensure!(wait <= limit, "{id} heard of a version after {wait:?} with nothing wrong");
        }
        eventually(|| read_take(holders, id)).await?;
        let mut checker = holders.checker.lock();
        ensure!(checker.cap(id).names.read == checker.last_sent(), "{id} read an old version");
        checker.tally.count("versions: heard in time", 1);
    }
    Ok(())
}

pub async fn publish(holders: &Holders, copying: &mut JoinSet<()>) -> Result<(), Refusal> {
    let Holders { cast, checker, dice, .. } = holders;
    let number = checker.lock().last_sent() + 1;
    let files = holders.files.iter().chain(&holders.own_files).cloned().chain([take(number)]);
    let version = cast.source.add(holders.share, files)?;
    for &peer in cast.peers.iter().filter(|_| !holders.is_calm() && dice.one_in(3)) {
        let (lagging, delay) = (cast.lagging.clone(), dice.wait(1_000));
        lagging.lock().insert((peer, version.root));
        checker.lock().tally.count("versions: late at a mirror", 1);
        copying.spawn(async move {
            sleep(delay).await;
            lagging.lock().remove(&(peer, version.root));
        });
    }
    checker.lock().published.roots.push(version.root);
    holders.admin.publish(share(), version).await?;
    let mut checker = checker.lock();
    checker.published.acknowledged = number;
    checker.tally.count("versions: published", 1);
    Ok(())
}

/// Reads the file that differs: in one call, or in two with a pause, as an open file is read.
async fn read_take(holders: &Holders, id: CapId) -> Result<(), Refusal> {
    let (cap, (path, _)) = (holders.client_of(id).capability(id), take(0));
    let earlier = holders.checker.lock().cap(id).names.read;
    let pieces = if holders.dice.one_in(2) {
        vec![cap.read(&path, 0, 64).await?]
    } else {
        let open = cap.fixed().await?;
        let head = open.read(&path, 0, 64).await?;
        sleep(holders.dice.wait(600)).await;
        vec![head, open.read(&path, 64, 2_000).await?]
    };
    let mut checker = holders.checker.lock();
    let verdict = checker.on_take(id, earlier, &pieces);
    checker.record(verdict);
    Ok(())
}
