//! Handing a version's manifest to a mirror before that version is published.
//!
//! A mirror can prove a file under a root only with that root's manifest. If the publisher went off
//! before any mirror had fetched it, nobody could serve even the files that had not changed. So `share`
//! first offers it to one mirror, which takes the folders that it lacks. Other mirrors copy it from
//! there. Nobody reads an offered version until it is published, and `prune` deletes one that never is.

use std::sync::Arc;
use std::time::Duration;

use countdown_client::{ANSWER_LIMIT, Client};
use countdown_content::{Adoption, Library, Manifest, ManifestCopy, Source, Suspects, Wait};
use countdown_model::mirror::Appointment;
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::upkeep::{FromMirror, Upkeep};
use countdown_model::{Hash, Name, Refusal, Scope, limits};
use countdown_wire::{Connection, decode};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout, timeout_at};

use crate::calls::{call, lost};
use crate::later_work::require_not_ahead;
use crate::store::Store;
use crate::{Replicator, blocking};

/// How many mirrors are dialled. The first that answers is offered the manifest.
const DIALLED: usize = 4;
/// A publication waits no longer for any of them to answer.
const DIAL_LIMIT: Duration = Duration::from_secs(2);

/// Offers the version `root`, which `library` has bound. Returns whether a mirror has stored it.
pub async fn offer(client: &Client, library: Arc<Library>, share: &Name, root: Hash) -> bool {
    let mut mirrors = client.mirrors(share.clone()).await.unwrap_or_default();
    // One that has never had a whole copy has little to serve, and would want every folder.
    mirrors.retain(|it| it.endpoint.is_some() && it.versions_behind <= it.target.version_number);
    mirrors.sort_by_key(|it| it.versions_behind);
    let dial = async |mirror: &Appointment| {
        let connection = client.group().network().dial(mirror.endpoint.as_ref()?).await.ok()?;
        Some((mirror.share_id, connection))
    };
    let mut dials = FuturesUnordered::from_iter(mirrors.iter().take(DIALLED).map(dial));
    let deadline = Instant::now() + DIAL_LIMIT;
    while let Ok(Some(dialled)) = timeout_at(deadline, dials.next()).await {
        let Some((id, connection)) = dialled else { continue };
        let (holder, scope) = (connection.remote, Scope::everything());
        let terms = Terms { holder, share: id, root, scope, for_mirror: true };
        match hand_over(connection, library.clone(), share, terms).await {
            Ok(()) => return true,
            Err(refusal) => tracing::debug!(%share, "a mirror took no offer: {refusal}"),
        }
    }
    false
}

async fn hand_over(
    mut connection: Connection,
    library: Arc<Library>,
    share: &Name,
    terms: Terms,
) -> Result<(), Refusal> {
    let (mut said, mut least) = (call(&mut connection, share, Upkeep::Offer(terms.root)).await?, 0);
    // Each piece lies further on, so no mirror can keep a publication waiting for ever.
    while let FromMirror::Wants { offset } = said
        && offset >= least
    {
        let (library, terms) = (library.clone(), terms.clone());
        let piece = blocking(move || {
            let mut piece = Vec::new();
            let answered =
                library.answer(&terms, &Operation::Manifest { offset }, Wait::Yes, &mut piece);
            answered.map(|()| piece).map_err(|why| Refusal::Unavailable(why.to_string()))
        });
        let piece = piece.await?;
        least = offset + piece.len() as u64;
        let exchange = async {
            connection.writer.push_bytes(&(), &piece)?;
            connection.writer.flush().await?;
            connection.reader.message().await
        };
        said = timeout(ANSWER_LIMIT, exchange).await.map_err(lost)?.map_err(lost)?;
    }
    match said {
        FromMirror::Stored => Ok(()),
        FromMirror::Refused(refusal) => Err(refusal),
        _ => Err(Refusal::NoPeer),
    }
}

impl Replicator {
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
        let Appointment { share_id: share, scope, .. } = appointment.clone();
        self.record_share(&name).await?;
        require_not_ahead(&self.client, &self.home, &self.library, &appointment).await?;
        if self.has_version(share, root).await {
            return Ok(());
        }
        let (library, paths) = (self.library.clone(), scope.clone());
        let earlier = blocking(move || {
            let since = library.newest(share).ok().flatten().map(|newest| newest.root);
            library.earlier(share, &paths, since)
        });
        let manifest = receive(connection, ManifestCopy::new(root, earlier.await)).await?;
        let (library, folder) = (self.library.clone(), Store(&self.home).version(&name, root)?);
        let adopted = Store(&self.home).all_adopted(Some(&name))?;
        blocking(move || {
            let (name, manifest, scope) = (&name, &manifest, &scope);
            let (adopted, suspects) = (Some(&*adopted), &Suspects::default());
            let adoption = Adoption {
                name,
                share,
                manifest,
                scope,
                is_downloaded: true,
                is_earlier: true,
                adopted,
                suspects,
            };
            Ok(library.take_up(adoption, folder, drop).map(drop)?)
        })
        .await
    }
}

async fn receive(connection: &mut Connection, mut copy: ManifestCopy) -> Result<Manifest, Refusal> {
    connection.reader.set_limit(limits::FRAME_BYTES);
    loop {
        let exchange = async {
            connection.writer.send(&FromMirror::Wants { offset: copy.offset() }).await?;
            connection.reader.frame().await
        };
        let frame = timeout(ANSWER_LIMIT, exchange).await.map_err(lost)?.map_err(lost)?;
        let piece = frame.slice_ref(decode::<()>(&frame).map_err(lost)?.1);
        let is_last = piece.len() < limits::OPERATION_BYTES as usize;
        let (added, rest) = blocking(move || (copy.add(&piece), copy)).await;
        match added? {
            Some(manifest) => return Ok(manifest),
            None if is_last => return Err(Refusal::BadInput("the manifest is cut short".into())),
            None => copy = rest,
        }
    }
}
