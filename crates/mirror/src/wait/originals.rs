//! A mirror that has adopted the shared folder itself has no second copy.

use std::ops::ControlFlow;

use countdown_client::Client;
use countdown_content::{Library, mark_of_path};
use countdown_model::mirror::Appointment;
use countdown_model::upkeep::{Check, FileMarks};
use countdown_model::{Name, Refusal, SharePath};
use countdown_wire::Home;

use crate::blocking;

/// Refuses if one of `peers` serves files that may be the publisher's own, unless it has said that it means
/// to. It stores nothing. Returns those that it could not compare, as the publisher does not answer.
pub async fn require_second_copies(
    client: &Client,
    home: &Home,
    share: &Name,
    peers: &[Name],
) -> Result<Vec<Name>, Refusal> {
    let mut unchecked = Vec::new();
    for mirror in client.mirrors(share.clone()).await?.iter().filter(|it| peers.contains(&it.peer))
    {
        let peer = &mirror.peer;
        let has = match adoption(client, home, mirror).await? {
            Adoption::NoneOrInPlace | Adoption::Apart => continue,
            Adoption::Uncompared => {
                unchecked.push(peer.clone());
                continue;
            }
            Adoption::MayBeOriginals => "may have",
            Adoption::Originals => "has",
        };
        return Err(Refusal::Unavailable(format!(
            "`{peer}` mirrors `{share}`, but {has} adopted the shared files themselves, and then has no \
             second copy. `countdown share --wait` has it store one; if it need only serve them, run \
             `countdown mirror adopt {share} FOLDER --in-place` there"
        )));
    }
    Ok(unchecked)
}

/// What a mirror has adopted as a second copy.
pub(super) enum Adoption {
    NoneOrInPlace,
    Apart,
    /// The publisher does not answer.
    Uncompared,
    MayBeOriginals,
    Originals,
}

pub(super) async fn adoption(
    client: &Client,
    home: &Home,
    mirror @ Appointment { share, scope, endpoint, .. }: &Appointment,
) -> Result<Adoption, Refusal> {
    let check = Check::Adopted { scope: scope.clone() };
    let Some(adopted) = client.check_copy(endpoint.as_ref(), share, check).await? else {
        return Ok(Adoption::NoneOrInPlace);
    };
    let Some(shared) = originals(client, home, mirror).await? else {
        return Ok(Adoption::Uncompared);
    };
    let unmarked = mark_of_path(&SharePath::root());
    Ok(if !shared.is_empty() && [&adopted, &shared].iter().any(|it| it.contains(&unmarked)) {
        Adoption::MayBeOriginals
    } else if adopted.is_disjoint(&shared) {
        Adoption::Apart
    } else {
        Adoption::Originals
    })
}

/// This device need not be serving.
async fn originals(
    client: &Client,
    home: &Home,
    Appointment { share, share_id, scope, publisher, .. }: &Appointment,
) -> Result<Option<FileMarks>, Refusal> {
    let (view, myself) = tokio::try_join!(client.share(share.clone()), client.myself())?;
    let check = Check::Shared { scope: scope.clone() };
    if view.publisher != myself.name {
        return Ok(client.check_copy(publisher.as_ref(), share, check).await.ok().flatten());
    }
    let (library, id) = (Library::open(home.library_dir())?, *share_id);
    Ok(blocking(move || library.confirms((&view.name, id), &check, || ControlFlow::Continue(())))
        .await)
}
