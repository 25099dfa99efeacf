//! Finds the files that a folder lost before any mirror had copied them.
//!
//! A version that kept such a file could never be mirrored or fetched whole.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use countdown_client::Client;
use countdown_content::{Library, mark_of_path};
use countdown_model::mirror::Appointment;
use countdown_model::query::ShareView;
use countdown_model::upkeep::{AwaitedFile, Check, FileMarks};
use countdown_model::{Refusal, Scope, SharePath};
use tokio::task::block_in_place;

use crate::awaited::ask_which_are_lacking;
use crate::upkeep::publisher;

/// Those of the `lost` files that this device, the publisher and all their mirrors say they lack. Each lies in
/// `scope`, and comes with the number of a version that has it. A peer that does not answer may have any file.
pub async fn held_nowhere(
    (client, library): (&Client, &Library),
    share: &ShareView,
    scope: &Scope,
    lost: &[(AwaitedFile, u64)],
) -> Result<BTreeSet<SharePath>, Refusal> {
    if lost.is_empty() {
        return Ok(BTreeSet::new());
    }
    let (mirrors, myself) = tokio::try_join!(client.mirrors(share.name.clone()), client.myself())?;
    // Such a mirror may lack the file only while its disk is away.
    let has_copied = |mirror: &Appointment, (file, number): &(AwaitedFile, u64)| {
        mirror.is_deliberate
            && mirror.peer != myself.name
            && mirror.scope.covers(&file.path)
            && mirror.completed() >= Some(*number)
    };
    let uncopied = lost.iter().filter(|file| !mirrors.iter().any(|it| has_copied(it, file)));
    let mut files = Vec::from_iter(uncopied.map(|it| &it.0));
    for mirror in &mirrors {
        let mut asked = Vec::from_iter(files.extract_if(.., |it| mirror.scope.covers(&it.path)));
        if !asked.is_empty()
            && ask_which_are_lacking(client, mirror, (true, false), None, &mut asked).await.is_ok()
        {
            files.append(&mut asked);
        }
    }

    // Owners also serve files from the folders that they have shared.
    let check = Check::Lacking { root: share.newest.root, scope: scope.clone(), except: None };
    let owners =
        mirrors.iter().filter(|it| share.owners.contains(&it.peer) && it.peer != share.publisher);
    let mut peers = Vec::from_iter(owners.map(|it| it.endpoint.clone()));
    if share.publisher != myself.name && !files.is_empty() {
        peers.push(publisher(client, share).await.ok());
    }
    while let Some(peer) = peers.pop().filter(|_| !files.is_empty()) {
        match client.check_copy(peer.as_ref(), &share.name, check.clone()).await {
            Ok(lacking) => keep_lacking(&mut files, lacking),
            Err(_) => files.clear(),
        }
    }
    if !files.is_empty() {
        let own =
            || library.confirms((&share.name, share.id), &check, || ControlFlow::Continue(()));
        keep_lacking(&mut files, block_in_place(own));
    }
    Ok(files.into_iter().map(|it| it.path.clone()).collect())
}

/// `None` is the answer of a device that does not know the version, and so cannot tell what it has.
fn keep_lacking(files: &mut Vec<&AwaitedFile>, lacking: Option<FileMarks>) {
    let lacking = lacking.unwrap_or_default();
    files.retain(|it| lacking.contains(&mark_of_path(&it.path)));
}
