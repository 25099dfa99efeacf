//! A manifest that goes from one device to another piece by piece, outside any capability.

use std::sync::Arc;

use countdown_client::{ANSWER_LIMIT, Client};
use countdown_content::{Earlier, Library, Manifest, ManifestCopy, Source, Wait};
use countdown_model::group::Endpoint;
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::upkeep::{FromMirror, Upkeep};
use countdown_model::{Hash, Name, Refusal, Scope, ShareId, limits};
use countdown_wire::{Connection, decode};
use tokio::time::timeout;

use crate::blocking;
use crate::calls::{call, late, lost};

/// The manifest of the newest version, from a mirror of any paths that has it.
pub(crate) async fn ask_mirrors(
    client: &Client,
    share: &Name,
    root: Hash,
    earlier: Option<Earlier>,
) -> Option<Manifest> {
    for holder in client.manifest_holders(share.clone()).await.ok()? {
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

/// Sends the pieces that the other side asks for, of which it has `said` the first.
pub(crate) async fn hand_over(
    connection: &mut Connection,
    library: Arc<Library>,
    (share, root): (ShareId, Hash),
    mut said: FromMirror,
) -> Result<(), Refusal> {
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
        let exchange = async {
            connection.writer.push_bytes(&(), &piece)?;
            connection.writer.flush().await?;
            connection.reader.message().await
        };
        said = timeout(ANSWER_LIMIT, exchange).await.map_err(late)?.map_err(lost)?;
    }
    match said {
        FromMirror::Stored => Ok(()),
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
