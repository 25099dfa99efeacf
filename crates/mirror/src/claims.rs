//! Compares the earlier versions that the ledger says a mirror holds with what is on its disk.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use countdown_client::Client;
use countdown_content::{Inspection, Library, Pass, Suspects};
use countdown_model::mirror::{Claim, Claims};
use countdown_model::{Hash, Name, Refusal, ShareId};
use countdown_wire::Home;

use crate::store::Store;
use crate::{plan, while_awaited};

/// How to go through the versions.
pub(crate) struct Look {
    /// The files to read. The others need only be there.
    pub suspects: Suspects,
    /// A version that is checked by other means, so that its files are passed over.
    pub checked: Option<Hash>,
    pub pass: Pass,
}

/// Those of `claims` that are not whole, and the files that are at fault. `after_read` is given the
/// bytes of each read, and may sleep.
pub(crate) async fn find_damage(
    (home, library): (&Home, &Arc<Library>),
    (name, share): (&Name, ShareId),
    Claims { scope, mut versions }: Claims,
    Look { suspects, checked, pass }: Look,
    after_read: impl Fn(u64) + Send + Sync + 'static,
) -> Result<(Vec<Claim>, Suspects), Refusal> {
    let (library, adopted) = (library.clone(), Store(home).all_adopted(Some(name))?);
    while_awaited(move |awaited| {
        let roots = &Vec::from_iter(versions.iter().map(|it| it.version.root));
        let (scope, adopted, suspects) = (&scope, &adopted, &suspects);
        let inspection = Inspection { share, roots, scope, adopted, suspects, checked, pass };
        let damage = library.inspect(inspection, |bytes| -> ControlFlow<()> {
            after_read(bytes);
            awaited()
        })?;
        let damaged = HashSet::<Hash>::from_iter(damage.versions);
        versions.retain(|it| damaged.contains(&it.version.root));
        Ok((versions, damage.files))
    })
    .await
}

/// The part of `claims` that the mirror has, or has not, reported damaged.
pub(crate) fn reported(claims: &Claims, damaged: bool) -> Claims {
    let versions = claims.versions.iter().filter(|it| it.is_damaged == damaged).copied();
    Claims { scope: claims.scope.clone(), versions: versions.collect() }
}

/// For a device that has just taken a share over: tells the ledger which of the versions that it held
/// as a mirror are still on its disk. If it had been dismissed, those count again.
pub async fn check_former_copy(
    client: &Client,
    home: &Home,
    library: &Arc<Library>,
    share: &Name,
) -> Result<(), Refusal> {
    check_as_publisher((client, home, library), share, None, drop).await
}

/// A publisher fetches nothing, but counts for the versions that it held as a mirror. This tells the
/// ledger which are whole, if this device is the publisher. It reads the files only with `read`.
pub(crate) async fn check_as_publisher(
    (client, home, library): (&Client, &Home, &Arc<Library>),
    name: &Name,
    read: Option<Pass>,
    after_read: impl Fn(u64) + Clone + Send + Sync + 'static,
) -> Result<(), Refusal> {
    let (share, myself) = tokio::try_join!(client.share(name.clone()), client.myself())?;
    if share.publisher != myself.name {
        return Ok(());
    }
    let mut pages = Vec::new();
    for claims in client.claims(name.clone()).await? {
        let suspects = read.map(|_| Suspects::everything()).unwrap_or_default();
        let look = Look { suspects, checked: None, pass: read.unwrap_or(Pass::Fast) };
        let (all, of) = (claims.versions.clone(), (name, share.id));
        let (damaged, _) =
            find_damage((home, library), of, claims, look, after_read.clone()).await?;
        let damaged = HashSet::<Hash>::from_iter(damaged.iter().map(|it| it.version.root));
        let finding = |it: &Claim| {
            let root = it.version.root;
            Some((root, plan::finding_of_a_look(it, !damaged.contains(&root), read.is_some())?))
        };
        pages.push(Vec::from_iter(all.iter().filter_map(finding)));
    }
    // Any report has a dismissed mirror count again, even an empty one.
    pages.sort_by_key(|findings| Reverse(findings.len()));
    for (at, findings) in pages.into_iter().enumerate() {
        if at == 0 || !findings.is_empty() {
            client.report_claims(name.clone(), findings).await?;
        }
    }
    Ok(())
}
