//! Handing a version's manifest to the mirrors before that version is published.
//!
//! A mirror can prove a file under a root only with that root's manifest. If the publisher went off
//! before any mirror had fetched it, nobody could serve even the files that had not changed. So `share`
//! first offers it to the mirrors, which take the folders that they lack. One that was away has it from
//! any other. Nobody reads an offered version until it is published, and `prune` deletes one that
//! another has overtaken.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::{ANSWER_LIMIT, Client};
use countdown_content::{Library, ManifestCopy};
use countdown_model::group::Endpoint;
use countdown_model::mirror::Appointment;
use countdown_model::query::ShareView;
use countdown_model::upkeep::{FromMirror, Upkeep};
use countdown_model::{Hash, Name, Refusal, Scope};
use countdown_wire::{Connection, Home};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout, timeout_at};

use crate::calls::{call, lost};
use crate::disk_limit::DiskLimit;
use crate::later_work::require_not_ahead;
use crate::manifests::{dial, hand_over, receive};
use crate::{Replicator, WithdrawnList};

/// How many mirrors are offered a manifest at once. The rest have it from those.
const OFFERED: usize = 16;
/// Once one mirror has taken the offer, the others have this long. One that may have the only copy of a
/// file need only answer the dial in that time.
const OTHERS_LIMIT: Duration = Duration::from_secs(1);

/// The devices that have answered a dial.
type Running = Arc<Mutex<BTreeSet<Name>>>;

/// The offers that were still under way when the first was taken. They carry on beside the publication.
#[derive(Default)]
pub struct OtherOffers {
    task: Option<JoinHandle<()>>,
    /// A mirror that readers count on, if neither it nor any other has answered.
    pub unanswered: Option<Name>,
}

/// The mirrors that did not answer a receiver's last dial in time. Its writers wait for them no more.
#[derive(Clone, Default)]
pub struct SilentMirrors(Arc<Mutex<BTreeSet<Name>>>);

impl OtherOffers {
    /// Call it before the program ends, and under no lock, as a silent mirror takes the whole limit.
    pub async fn finish(self) {
        if let Some(task) = self.task {
            task.await.ok();
        }
    }
}

/// Offers the version `root`, which `library` has bound, to every device that will be a mirror once it is
/// published. Returns when a mirror has taken it, and so have the running devices that may have the only
/// copy of some file. Fails if no mirror takes it although readers count on one, unless none has answered
/// and this device serves.
///
/// A caller that keeps track of `silent` mirrors waits only briefly for a dial, and not at all for theirs.
pub async fn offer(
    client: &Client,
    home: &Home,
    library: Arc<Library>,
    share: &ShareView,
    root: Hash,
    silent: Option<&SilentMirrors>,
) -> Result<OtherOffers, Refusal> {
    let (mut mirrors, myself) =
        tokio::try_join!(client.mirrors_and_publisher(share.name.clone()), client.myself())?;
    // A publisher that is no owner any more is dismissed by this version, and must not see it.
    mirrors.retain(|it| {
        !it.is_publisher || (it.peer != myself.name && share.owners.contains(&it.peer))
    });
    // One that has never had a whole copy has little to serve, and would want every folder.
    mirrors.retain(|it| it.versions_behind <= it.target.version_number);
    mirrors.sort_by_key(|it| (it.endpoint.is_none(), it.versions_behind));
    let mut sources = sole_sources(&mirrors, share);
    sources.remove(&myself.name);
    let list = WithdrawnList::of(home, &share.name, &share.creator);
    let running = Running::default();
    let (seen, to) = ((running.clone(), silent.cloned()), (client.clone(), library, list));
    let mut open = BTreeSet::from_iter(mirrors.iter().map(|it| it.peer.clone()));
    let mut offers = stream::iter(mirrors)
        .map(move |mirror| offer_to(to.clone(), seen.clone(), mirror, root))
        .buffer_unordered(OFFERED)
        .boxed();
    let (mut failures, began) = (Vec::new(), Instant::now());
    loop {
        let next = match silent {
            Some(SilentMirrors(silent)) if open.is_disjoint(&running.lock()) => {
                let patience =
                    if open.is_subset(&silent.lock()) { Duration::ZERO } else { OTHERS_LIMIT };
                match timeout_at(began + patience, offers.next()).await {
                    Ok(next) => next,
                    Err(_) if !open.is_disjoint(&running.lock()) => continue,
                    Err(_) => {
                        silent.lock().extend(open);
                        let rest = async move { drop(timeout(OTHERS_LIMIT, offers.count()).await) };
                        return Ok(OtherOffers {
                            task: Some(tokio::spawn(rest)),
                            unanswered: None,
                        });
                    }
                }
            }
            _ => offers.next().await,
        };
        let Some((mirror, result)) = next else { break };
        open.remove(&mirror.peer);
        sources.remove(&mirror.peer);
        // It may have only the few files that it published.
        if mirror.is_publisher {
            continue;
        }
        let Err(why) = result else {
            // This device's own mirror goes off with it, so the others count as if they had the only copy.
            if mirror.peer == myself.name {
                sources.extend(open);
            }
            let deadline = Instant::now() + OTHERS_LIMIT;
            while !sources.is_empty()
                && let Ok(Some((mirror, _))) = timeout_at(deadline, offers.next()).await
            {
                sources.remove(&mirror.peer);
            }
            while !sources.is_disjoint(&running.lock())
                && let Some((mirror, _)) = offers.next().await
            {
                sources.remove(&mirror.peer);
            }
            let rest = async move { drop(timeout_at(deadline, offers.count()).await) };
            return Ok(OtherOffers { task: Some(tokio::spawn(rest)), unanswered: None });
        };
        // An owner's device stays a mirror unasked when another publishes, and may well be off.
        if mirror.newest_in_use || !share.owners.contains(&mirror.peer) {
            failures.push((mirror.peer, why));
        }
    }
    // After a restore a mirror with later work takes no offer, and waits for this publication.
    let gravest = failures.into_iter().min_by_key(|(_, why)| *why == Refusal::NoPeer);
    let Some((peer, why)) = gravest.filter(|_| share.unconfirmed.is_none()) else {
        return Ok(OtherOffers::default());
    };
    // The group does not know of a `serve` that was killed.
    let own = myself.ways.map(|address| Endpoint { device: myself.id, address });
    if why == Refusal::NoPeer && dial(client, own.as_ref()).await.is_ok() {
        return Ok(OtherOffers { task: None, unanswered: Some(peer) });
    }
    let why = if why == Refusal::NoPeer {
        "it does not answer this device".into()
    } else {
        why.to_string()
    };
    Err(Refusal::Unavailable(format!(
        "no mirror of `{}` took the new version (`{peer}`: {why}), so even its unchanged files \
         could be read only while this device serves; nothing was published. Start a mirror, or \
         add --allow-unmirrored",
        share.name
    )))
}

/// The owners that have published or completed a later version than the mirrors have. Until one of
/// those has the next version's manifest, no reader may get the files that only it has.
fn sole_sources(all: &[Appointment], share: &ShareView) -> BTreeSet<Name> {
    // An owner's count of versions also rises when it publishes a few files of its own.
    let copied = |it: &Appointment| match share.owners.contains(&it.peer) {
        true => {
            it.report.as_ref().filter(|it| it.state.is_whole()).map(|it| it.target.version_number)
        }
        false => it.completed(),
    };
    let whole = all.iter().filter(|it| it.scope == Scope::everything());
    let mirrored = whole.filter_map(copied).max();
    let ahead =
        all.iter().filter(|it| share.owners.contains(&it.peer) && it.completed() > mirrored);
    ahead.map(|it| it.peer.clone()).collect()
}

async fn offer_to(
    (client, library, withdrawn): (Client, Arc<Library>, WithdrawnList),
    (running, silent): (Running, Option<SilentMirrors>),
    mirror: Appointment,
    root: Hash,
) -> (Appointment, Result<(), Refusal>) {
    let offer = || async {
        let mut connection = dial(&client, mirror.endpoint.as_ref()).await?;
        running.lock().insert(mirror.peer.clone());
        silent.iter().for_each(|it| _ = it.0.lock().remove(&mirror.peer));
        let said = call(&mut connection, &mirror.share, Upkeep::Offer(root)).await?;
        let said = withdrawn.give(&mut connection, said).await?;
        hand_over(&mut connection, library.clone(), (mirror.share_id, root), said).await.map(drop)
    };
    let result = countdown_wire::again_if_paused(offer).await;
    (mirror, result)
}

impl Replicator {
    /// Gives another mirror the manifest of the newest version, which any mirror may copy, or an owner any.
    pub(crate) async fn pass_on(
        &self,
        connection: &mut Connection,
        (name, root): (Name, Hash),
        is_for_an_owner: bool,
    ) -> Result<(), Refusal> {
        let share = self.client.share(name).await?;
        let may_have = is_for_an_owner || share.newest.root == root;
        if share.ended || !may_have || !self.has_version(share.id, root).await {
            return Err(Refusal::NotHere);
        }
        let exchange = async {
            connection.writer.send(&FromMirror::Stored).await?;
            connection.reader.message().await
        };
        let said = timeout(ANSWER_LIMIT, exchange).await.map_err(lost)?.map_err(lost)?;
        hand_over(connection, self.library.clone(), (share.id, root), said).await.map(drop)
    }

    /// Stores an owner's next version, with the files of it that this mirror already has.
    pub(crate) async fn take_offer(
        &self,
        connection: &mut Connection,
        name: Name,
        root: Hash,
    ) -> Result<(), Refusal> {
        let appointment = self.own_appointment(&name).await?;
        let share = self.local_share(&name, appointment.share_id);
        let creator = self.record_share(&name).await?;
        require_not_ahead(&self.client, &share, &appointment).await?;
        self.permits.note_offer(&appointment, root);
        let room = DiskLimit::new(&self.home, &appointment).room();
        WithdrawnList::of(&self.home, &name, &creator).take(connection, room).await?;
        if self.has_version(share.id, root).await {
            return Ok(());
        }
        let earlier = share.work(drop, |it| Ok(it.share.library.earlier(it.share.id, None)));
        let manifest = receive(connection, ManifestCopy::new(root, earlier.await?)).await?;
        DiskLimit::new(&self.home, &appointment).require_to_record(&self.client, &manifest).await?;
        share.work(drop, move |it| it.record(&manifest)).await
    }
}
