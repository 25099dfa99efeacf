//! A manifest that goes from one device to another piece by piece, outside any capability.

use std::sync::Arc;

use bytes::Bytes;
use countdown_client::{ANSWER_LIMIT, Client};
use countdown_content::{Earlier, Library, Manifest, ManifestCopy, Source, Wait};
use countdown_model::group::Endpoint;
use countdown_model::query::ShareView;
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::upkeep::{FromMirror, Upkeep};
use countdown_model::{Hash, Name, Refusal, Scope, ShareId, limits};
use countdown_wire::{Connection, decode};
use tokio::time::{Instant, timeout};

use crate::blocking;
use crate::calls::{LONGEST_EXCHANGE, SIGN_OF_LIFE, call, exchange, lost};

/// The units that the largest manifest costs. A version does not say how large its own is.
pub(crate) const MAX_MANIFEST_READS: u64 = 8 << 10;

/// The manifest of the newest version, from a mirror of any paths that has it.
pub(crate) async fn ask_mirrors(
    client: &Client,
    share: &Name,
    root: Hash,
    earlier: Option<Earlier>,
) -> Option<Manifest> {
    let holders = client.manifest_holders(share.clone()).await.ok()?;
    ask_peers(client, holders, (share, root), earlier).await
}

/// For an owner: the manifest of any version, with all that lies in `scope`. Nothing is stored.
pub(crate) async fn ask_any_peer(
    client: &Client,
    library: &Arc<Library>,
    share: &ShareView,
    root: Hash,
    scope: &Scope,
) -> Result<Option<Manifest>, Refusal> {
    let mut peers = client.mirrors_and_publisher(share.name.clone()).await?;
    peers.sort_by_key(|it| (!it.is_deliberate, it.versions_behind));
    let peers = peers.into_iter().filter_map(|it| it.endpoint).collect();
    let (library, id, scope) = (library.clone(), share.id, scope.clone());
    let earlier = blocking(move || library.earlier(id, Some(scope))).await;
    Ok(ask_peers(client, peers, (&share.name, root), earlier).await)
}

/// The manifest of the version `root`, from the first of `holders` that gives it.
pub(crate) async fn ask_peers(
    client: &Client,
    holders: Vec<Endpoint>,
    (share, root): (&Name, Hash),
    earlier: Option<Earlier>,
) -> Option<Manifest> {
    for holder in holders {
        let Ok(mut connection) = dial(client, Some(&holder)).await else { continue };
        if call(&mut connection, share, Upkeep::Manifest(root)).await == Ok(FromMirror::Stored)
            && let copy = ManifestCopy::new(root, earlier.clone())
            && let Ok(manifest) = receive(&mut connection, copy).await
        {
            connection.writer.send(&FromMirror::Stored).await.ok();
            return Some(manifest);
        }
    }
    None
}

pub(crate) async fn dial(client: &Client, at: Option<&Endpoint>) -> Result<Connection, Refusal> {
    let dial = client.group().network().dial(at.ok_or(Refusal::NoPeer)?);
    timeout(ANSWER_LIMIT, dial).await.map_err(lost)?.map_err(lost)
}

/// Sends the pieces that the other side asks for, of which it has `said` the first. Returns its
/// last word.
pub(crate) async fn hand_over(
    connection: &mut Connection,
    library: Arc<Library>,
    (share, root): (ShareId, Hash),
    mut said: FromMirror,
) -> Result<FromMirror, Refusal> {
    let (holder, scope, mut least) = (connection.remote, Scope::everything(), 0);
    let terms = Terms { holder, share, root, scope, for_mirror: true };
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
        connection.writer.push_bytes(&(), &piece).map_err(lost)?;
        said = exchange(connection).await?;
    }
    match said {
        FromMirror::Stored | FromMirror::Checked(_) => Ok(said),
        FromMirror::Refused(refusal) => Err(refusal),
        _ => Err(Refusal::NoPeer),
    }
}

pub(crate) async fn receive(
    connection: &mut Connection,
    mut copy: ManifestCopy,
) -> Result<Manifest, Refusal> {
    connection.reader.set_limit(limits::FRAME_BYTES);
    loop {
        let asked = timeout(
            LONGEST_EXCHANGE,
            ask_for_frame(connection, FromMirror::Wants { offset: copy.offset() }),
        );
        let frame = asked.await.map_err(lost)??;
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

/// Waits for as long as bytes arrive, and tells the sender that they do.
pub(crate) async fn ask_for_frame(
    connection: &mut Connection,
    request: FromMirror,
) -> Result<Bytes, Refusal> {
    let Connection { reader, writer, .. } = connection;
    writer.send(&request).await.map_err(lost)?;
    let mut gained = Instant::now();
    while gained.elapsed() < ANSWER_LIMIT {
        let before = reader.received();
        if let Ok(frame) = timeout(SIGN_OF_LIFE, reader.frame()).await {
            return frame.map_err(lost);
        }
        if reader.received() > before {
            gained = Instant::now();
            writer.send(&FromMirror::Checking).await.map_err(lost)?;
        }
    }
    Err(Refusal::NoPeer)
}
