//! Handing a version's manifest to the mirrors before that version is published.
//!
//! A mirror can prove a file under a root only with that root's manifest. If the publisher went off
//! before any mirror had fetched it, nobody could serve even the files that had not changed. So `share`
//! first offers it to the mirrors, which take the folders that they lack. One that was away has it from
//! any other. Nobody reads an offered version until it is published, and `prune` deletes one that
//! another has overtaken.

use std::sync::Arc;
use std::time::Duration;

use countdown_client::{ANSWER_LIMIT, Client};
use countdown_content::{Library, ManifestCopy};
use countdown_model::mirror::Appointment;
use countdown_model::query::ShareView;
use countdown_model::upkeep::{FromMirror, Upkeep};
use countdown_model::{Hash, Name, Refusal};
use countdown_wire::{Connection, Home};
use futures::{StreamExt, stream};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::allowance::Allowance;
use crate::calls::{call, lost};
use crate::later_work::require_not_ahead;
use crate::manifests::{dial, hand_over, receive};
use crate::{Replicator, WithdrawnList};

/// How many mirrors are offered a manifest at once. The rest have it from those.
const OFFERED: usize = 16;
/// Once one mirror has taken the offer, the others have this long.
const OTHERS_LIMIT: Duration = Duration::from_secs(1);

/// The offers that were still under way when the first was taken. They carry on beside the publication.
#[derive(Default)]
pub struct OtherOffers(Option<JoinHandle<()>>);

impl OtherOffers {
    /// Call it before the program ends, and under no lock, as a silent mirror takes the whole limit.
    pub async fn finish(self) {
        if let Some(task) = self.0 {
            task.await.ok();
        }
    }
}

/// Offers the version `root`, which `library` has bound, to the share's mirrors, and returns once one
/// has taken it. Fails if none takes it although readers count on one.
pub async fn offer(
    client: &Client,
    home: &Home,
    library: Arc<Library>,
    share: &ShareView,
    root: Hash,
) -> Result<OtherOffers, Refusal> {
    let mut mirrors = client.mirrors(share.name.clone()).await?;
    // One that has never had a whole copy has little to serve, and would want every folder.
    mirrors.retain(|it| it.versions_behind <= it.target.version_number);
    mirrors.sort_by_key(|it| (it.endpoint.is_none(), it.versions_behind));
    let (client, list) = (client.clone(), WithdrawnList::of(home, &share.name, &share.creator));
    let mut offers = stream::iter(mirrors)
        .map(move |mirror| offer_to(client.clone(), library.clone(), list.clone(), mirror, root))
        .buffer_unordered(OFFERED)
        .boxed();
    let mut failure = None;
    while let Some((mirror, result)) = offers.next().await {
        let Err(why) = result else {
            let rest = async move { drop(timeout(OTHERS_LIMIT, offers.count()).await) };
            return Ok(OtherOffers(Some(tokio::spawn(rest))));
        };
        // An owner's device stays a mirror unasked when another publishes, and may well be off.
        if mirror.newest_in_use || !share.owners.contains(&mirror.peer) {
            failure.get_or_insert((mirror.peer, why));
        }
    }
    // After a restore a mirror with later work takes no offer, and waits for this publication.
    let Some((peer, why)) = failure.filter(|_| share.unconfirmed.is_none()) else {
        return Ok(OtherOffers::default());
    };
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

async fn offer_to(
    client: Client,
    library: Arc<Library>,
    withdrawn: WithdrawnList,
    mirror: Appointment,
    root: Hash,
) -> (Appointment, Result<(), Refusal>) {
    let offer = async {
        let mut connection = dial(&client, mirror.endpoint.as_ref()).await?;
        let said = call(&mut connection, &mirror.share, Upkeep::Offer(root)).await?;
        let said = withdrawn.give(&mut connection, said).await?;
        hand_over(&mut connection, library, (mirror.share_id, root), said).await.map(drop)
    };
    let result = offer.await;
    (mirror, result)
}

impl Replicator {
    /// Gives another mirror the manifest of the newest version, which any mirror may copy.
    pub(crate) async fn pass_on(
        &self,
        connection: &mut Connection,
        name: Name,
        root: Hash,
    ) -> Result<(), Refusal> {
        let share = self.client.share(name).await?;
        if share.ended || share.newest.root != root || !self.has_version(share.id, root).await {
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
        let own = self.client.mirrors(name.clone()).await?.into_iter();
        let device = self.client.group().network().device();
        let mut own = own.filter(|it| it.endpoint.as_ref().is_some_and(|at| at.device == device));
        let appointment = own.next().filter(|it| !it.ended).ok_or(Refusal::NotHere)?;
        let share = self.local_share(&name, appointment.share_id);
        let creator = self.record_share(&name).await?;
        require_not_ahead(&self.client, &share, &appointment).await?;
        self.permits.note_offer(&appointment, root);
        let room = Allowance::new(&self.home, &appointment).room();
        WithdrawnList::of(&self.home, &name, &creator).take(connection, room).await?;
        if self.has_version(share.id, root).await {
            return Ok(());
        }
        let earlier = share.work(drop, |it| Ok(it.share.library.earlier(it.share.id, None)));
        let manifest = receive(connection, ManifestCopy::new(root, earlier.await?)).await?;
        Allowance::new(&self.home, &appointment).require_to_record(&self.client, &manifest).await?;
        share.work(drop, move |it| it.record(&manifest)).await
    }
}
