//! The administrator and the holders. Each call here tells the checker what was asked and answered.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use countdown_client::Client;
use countdown_content::MemorySource;
use countdown_model::command::Issue;
use countdown_model::group::Endpoint;
use countdown_model::query::CapView;
use countdown_model::read::{Operation, ToPeer};
use countdown_model::{CapId, Name, Outcome, Refusal, Scope, ShareId, SharePath};
use countdown_wire::Group;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Checked;
use crate::checker::{Cap, Checker};
use crate::dice::Dice;
use crate::net::{HostId, Net};
use crate::versions::{Lagging, Published, take};

/// The leaves of a larger delegation get no credit before they read.
const MOST_BORN_WITH_CREDIT: usize = 16;

const FILE_SIZES: [usize; 4] = [1, 300, 1024, 2500];
/// Every read ends within this, served or refused.
const READ_LIMIT: Duration = Duration::from_secs(10);

/// Who is on which host.
#[derive(Clone)]
pub struct Cast {
    pub grantors: Vec<HostId>,
    pub peers: Vec<HostId>,
    /// Those of the peers that serve the common files on demand. If there is one, every peer fetches
    /// what it lacks.
    pub caches: Vec<HostId>,
    pub holders: Vec<HostId>,
    /// A peer that lies in every message.
    pub liar: Option<HostId>,
    /// It owns the share too.
    pub admin: HostId,
    pub source: Arc<MemorySource>,
    /// Whether the share gets new versions, which most capabilities then follow.
    pub publishes: bool,
    /// Whether revocations and grants take many entries, in the middle of which grantors restart.
    pub slices: bool,
    pub lagging: Lagging,
}

pub struct Holders {
    pub cast: Cast,
    pub share: ShareId,
    pub admin: Client,
    pub clients: Vec<Client>,
    /// Every peer serves these.
    pub files: Vec<(SharePath, Bytes)>,
    /// One for each peer, which only it serves.
    pub own_files: Vec<(SharePath, Bytes)>,
    pub net: Net,
    pub dice: Dice,
    pub checker: Arc<Mutex<Checker>>,
    calm: AtomicBool,
}

impl Holders {
    /// Founds the group, admits every device and shares the files.
    pub async fn found(
        cast: Cast,
        size: usize,
        net: Net,
        dice: Dice,
        checker: Arc<Mutex<Checker>>,
    ) -> Checked<Self> {
        let file = |folder: &str, size| {
            let path = SharePath::canonical(&format!("{folder}/{size}")).expect("a plain path");
            (path, (0..size).map(|_| dice.any() as u8).collect())
        };
        let files = Vec::from(FILE_SIZES.map(|size| file("shot", size)));
        let own_files: Vec<_> =
            cast.peers.iter().map(|&peer| file(name(peer).as_str(), 9)).collect();
        let all_files =
            || files.iter().chain(&own_files).cloned().chain(cast.publishes.then(|| take(1)));
        let set_up = async {
            let members = cast.grantors[..size].iter().map(|&host| net.endpoint(host)).collect();
            let ledger = |group| {
                let key = net.endpoint(cast.admin).device;
                let mut ledger = countdown_ledger::Ledger::found(group, key, name(cast.admin));
                if cast.slices {
                    ledger.set_slice(crate::slices::RECORDS);
                }
                Ok(ledger)
            };
            let roster =
                countdown_grantor::establish(&*net.port(cast.admin), members, ledger).await?;
            let client = |host| Client::new(Group::new(net.port(host), roster.clone()));
            let admin = client(cast.admin);
            let admit = async |host: HostId| {
                let (client, invitation) = (client(host), admin.invite(name(host), false).await?);
                client.accept(&invitation).await.map(|_| client)
            };
            let clients = try_join_all(cast.holders.iter().copied().map(admit)).await?;
            try_join_all(cast.peers.iter().copied().chain(cast.liar).map(admit)).await?;
            let id = admin.publish(share(), MemorySource::new().add(0, all_files())?).await?;
            let roots = vec![cast.source.add(id, all_files())?.root];
            checker.lock().published = Published { roots, acknowledged: 1 };
            for &peer in &cast.peers {
                crate::caches::appoint(&admin, peer, cast.caches.contains(&peer)).await?;
            }
            if let Some(liar) = cast.liar.filter(|_| !dice.one_in(4)) {
                checker.lock().liar_is_mirror = true;
                admin
                    .appoint(share(), name(liar), Scope::parse(["shot"]).expect("a plain path"))
                    .await?;
            }
            Ok::<_, Refusal>((id, admin, clients))
        };
        let (share, admin, clients) =
            set_up.await.map_err(|refusal| format!("set-up failed: {refusal}"))?;
        let calm = Default::default();
        Ok(Self { cast, share, admin, clients, files, own_files, net, dice, checker, calm })
    }

    pub fn calm_down(&self) {
        self.calm.store(true, Relaxed);
    }

    pub fn is_calm(&self) -> bool {
        self.calm.load(Relaxed)
    }

    /// Removes the liar as destroyed, which frees the windows that it has tied up.
    pub async fn remove_liar(&self) -> Result<(), Refusal> {
        let Some(liar) = self.cast.liar else { return Ok(()) };
        self.admin.remove_device(name(liar), true).await.map(drop)
    }

    /// A read for those that speak to a peer without the client. A follower's names any version.
    pub fn raw_request(&self, id: u64, cap: CapId) -> ToPeer {
        let path = self.files[1].0.clone();
        let operation = Operation::Read { path, offset: 0, length: 300, known_entry: false };
        if !self.follows(cap) {
            return ToPeer::Request { id, cap, operation };
        }
        let next = self.checker.lock().last_sent() + 1;
        let version = next.saturating_sub(self.dice.scale(next) - 1);
        ToPeer::RequestIn { id, cap, operation, version }
    }

    fn follows(&self, cap: CapId) -> bool {
        self.checker.lock().caps.get(&cap).is_some_and(|cap| cap.names.follows)
    }

    fn acknowledged_version(&self) -> u64 {
        self.checker.lock().published.acknowledged
    }

    /// The administrator stands in for a team.
    pub fn client_of(&self, cap: CapId) -> &Client {
        self.clients.get(self.checker.lock().cap(cap).holder).unwrap_or(&self.admin)
    }

    /// Reads some range: from exactly `peer`, or else from wherever the client chooses.
    pub async fn read(&self, id: CapId, peer: Option<&Endpoint>) -> Result<(), Refusal> {
        self.read_file(id, &self.files[self.dice.below(self.files.len())], peer).await
    }

    pub async fn read_file(
        &self,
        id: CapId,
        (path, bytes): &(SharePath, Bytes),
        peer: Option<&Endpoint>,
    ) -> Result<(), Refusal> {
        let offset = self.dice.below(bytes.len());
        let length = self.dice.scale(2_000);
        let (mut cap, stormy) = (self.client_of(id).capability(id), !self.is_calm());
        if peer.is_some() && self.follows(id) {
            cap = cap.fixed().await?;
        }
        let asked = Instant::now();
        let result = match peer {
            Some(peer) => cap.read_from(peer, path, offset as u64, length).await,
            None => cap.read(path, offset as u64, length).await,
        };
        let mut checker = self.checker.lock();
        if asked.elapsed() > READ_LIMIT {
            let wait = asked.elapsed();
            checker.record(Err(format!("promise 4: a read of {id} took {wait:?}: {result:?}")));
        }
        if result.is_err() && peer.is_none() && checker.liar_is_mirror && stormy {
            checker.tally.count("refused: perhaps by the liar", 1);
            return result.map(drop);
        }
        let read = result.inspect_err(|refusal| checker.on_refused(id, refusal))?;
        checker.tally.count("reads delivered", 1);
        if read != bytes[offset..bytes.len().min(offset + length as usize)] {
            checker.record(Err(format!("promise 5: wrong bytes of {path} at {offset}")));
        }
        Ok(())
    }

    pub async fn grant(&self, holder: usize, reads: u64) -> Result<CapId, Refusal> {
        self.grant_as(holder, reads, self.cast.publishes && !self.dice.one_in(4)).await
    }

    pub async fn grant_as(
        &self,
        holder: usize,
        reads: u64,
        follows: bool,
    ) -> Result<CapId, Refusal> {
        let (issue, first) = (self.issue(&[holder], reads), self.acknowledged_version());
        let asked_in = self.checker.lock().advances.epoch;
        let id = match follows {
            true => self.command(None, self.admin.grant_following(share(), issue)).await?[0],
            false => self.command(None, self.admin.grant(share(), issue)).await?[0],
        };
        let mut checker = self.checker.lock();
        let names = checker.names_of_new(follows, first, None);
        checker.on_issued(id, Cap { holder, names, least: reads, most: reads, ..Cap::default() });
        checker.advances.on_born(id, asked_in, reads);
        Ok(id)
    }

    pub async fn delegate(&self, parent: CapId, to: &[usize], reads: u64, pooled: bool) {
        self.checker.lock().cap(parent).unanswered_children += to.len() as u64;
        let is_sliced = self.cast.slices && to.len() > 1;
        let (reserving, suspects) = {
            let mut checker = self.checker.lock();
            let (cap, sliced) = (checker.cap(parent), if is_sliced { to.len() as u64 } else { 0 });
            let reserving = if pooled || cap.pooled { 0 } else { sliced };
            cap.sliced_children += sliced;
            cap.reserving += reserving;
            (reserving, checker.suspects.clone())
        };
        let (by, issue) = (self.client_of(parent), self.issue(to, reads));
        let (pin, first) =
            (self.cast.publishes && self.dice.one_in(3), self.acknowledged_version());
        let asked_in = self.checker.lock().advances.epoch;
        let delegate = async {
            match pin {
                true => by.delegate_pinned(parent, issue, pooled).await,
                false => by.delegate(parent, issue, pooled).await,
            }
        };
        let result = answered(self.command(Some(parent), delegate).await);
        let mut checker = self.checker.lock();
        checker.cap(parent).reserving -= reserving;
        let Some(ids) = result else { return };
        checker.cap(parent).unanswered_children -= to.len() as u64;
        let names = checker.names_of_new(!pin, first, Some(parent));
        let (pooled, parent) = (pooled || checker.cap(parent).pooled, Some(parent));
        for (id, &holder) in ids.into_iter().flatten().zip(to) {
            let cap =
                Cap { parent, holder, pooled, names, least: reads, most: reads, ..Cap::default() };
            checker.on_issued(id, cap);
            if !pooled && to.len() <= MOST_BORN_WITH_CREDIT {
                checker.advances.on_born(id, asked_in, reads);
            }
            checker.cap(id).may_be_void = is_sliced && checker.may_be_revoked_since(id, &suspects);
        }
    }

    pub async fn top_up(&self, id: CapId, reads: u64) {
        self.checker.lock().change_most(id, reads as i64);
        let result = answered(self.command(Some(id), self.issuer_of(id).top_up(id, reads)).await);
        let mut checker = self.checker.lock();
        match result {
            Some(Some(())) => {
                checker.cap(id).least += reads;
                checker.cap(id).used_up = false;
                checker.cap(id).may_be_void = false;
                checker.tally.count("top-ups", 1);
            }
            Some(None) => checker.change_most(id, -(reads as i64)),
            None => {}
        }
    }

    pub async fn renew(&self, old: CapId) {
        let (parent, first) = (self.doom(old).parent, self.acknowledged_version());
        parent.inspect(|&parent| self.checker.lock().cap(parent).unanswered_children += 1);
        let asked_in = self.checker.lock().advances.epoch;
        let renew = self.issuer_of(old).renew_and_revoke_delegated(old);
        let Some(result) = answered(self.command(Some(old), renew).await) else { return };
        let mut checker = self.checker.lock();
        parent.inspect(|&parent| checker.cap(parent).unanswered_children -= 1);
        let Some((new, receipt)) = result else { return };
        checker.on_revoked(old, receipt.outstanding);
        checker.tally.count("renewals", 1);
        let Cap { holder, pooled, most, is_named, .. } = *checker.cap(old);
        let names = checker.names_of_new(true, first, Some(old));
        let cap =
            Cap { parent, replaces: Some(old), holder, pooled, names, most, ..Cap::default() };
        checker.on_issued(new, Cap { doomed: is_named, is_named, ..cap });
        if !pooled {
            checker.advances.on_born(new, asked_in, most);
        }
    }

    pub async fn revoke(&self, id: CapId) {
        let named = self.checker.lock().with_replacements(id);
        for &id in &named {
            self.doom(id);
            self.checker.lock().cap(id).is_named = true;
        }
        let by = self.dice.pick(&[&self.admin, self.issuer_of(id), self.client_of(id)]);
        if let Ok(receipt) = self.command(None, by.revoke(id)).await {
            named.iter().for_each(|id| self.checker.lock().on_revoked(*id, receipt.outstanding));
        }
    }

    pub async fn revoke_holder(&self, holder: usize) {
        let mut held = {
            let mut checker = self.checker.lock();
            checker.suspects.entry(holder).or_default().asked += 1;
            checker.caps.clone()
        };
        held.retain(|_, cap| cap.holder == holder);
        let revoke = self.admin.revoke_holder(name(self.cast.holders[holder]));
        let Some(result) = answered(self.command(None, revoke).await) else { return };
        let mut checker = self.checker.lock();
        checker.suspects.entry(holder).or_default().answered += 1;
        if let Some(receipt) = result {
            held.into_keys().for_each(|id| checker.on_revoked(id, receipt.outstanding));
        }
    }

    /// Fetches the tree under `root`, and has the checker compare it with what it knows.
    pub async fn audit(&self, root: CapId) -> Result<Vec<CapView>, Refusal> {
        let before = self.checker.lock().caps.clone();
        let by = self.dice.pick(&[&self.admin, self.client_of(root)]);
        let result = self.command(None, by.tree(root)).await;
        let mut checker = self.checker.lock();
        let rows = result.inspect_err(|refusal| checker.on_refused(root, refusal))?;
        let verdict = checker.audit(&before, root, &rows);
        checker.record(verdict);
        checker.tally.count("audits", 1);
        Ok(rows)
    }

    /// Makes a call that needs a majority, and that a revocation of `needs_live` must stop.
    pub async fn command<T>(
        &self,
        needs_live: Option<CapId>,
        call: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let (outage, revoked) = {
            let checker = self.checker.lock();
            (checker.outage(), needs_live.filter(|&id| checker.is_revoked(id)))
        };
        let value = call.await?;
        let mut checker = self.checker.lock();
        if let Some(id) = revoked {
            checker.record(Err(format!("promise 1: {id} was used after its revocation")));
        }
        if outage.is_some() && outage == checker.outage() {
            checker.record(Err("promise 1: a call was answered with no majority".into()));
        }
        Ok(value)
    }

    fn doom(&self, id: CapId) -> Cap {
        let mut checker = self.checker.lock();
        checker.cap(id).doomed = true;
        checker.cap(id).clone()
    }

    fn issuer_of(&self, id: CapId) -> &Client {
        let parent = self.checker.lock().cap(id).parent;
        parent.map_or(&self.admin, |parent| self.client_of(parent))
    }

    pub fn issue(&self, to: &[usize], reads: u64) -> Issue {
        let to = to.iter().map(|&holder| name(self.cast.holders[holder])).collect();
        Issue { to, reads, scope: None, leaves: None }
    }
}

/// `None` if the command may yet take effect; otherwise its value, unless it was refused.
fn answered<T>(result: Result<T, Refusal>) -> Option<Option<T>> {
    match result {
        Err(refusal) if refusal.outcome() == Outcome::Unavailable => None,
        result => Some(result.ok()),
    }
}

pub fn name(host: HostId) -> Name {
    format!("host-{host}").parse().expect("a plain name")
}

pub fn share() -> Name {
    "reel".parse().expect("a plain name")
}
