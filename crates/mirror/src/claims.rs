//! Compares the earlier versions that the ledger says a mirror holds with what is on its disk.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use countdown_content::{Inspection, Library, Pass, Suspects};
use countdown_model::mirror::{Claim, Claims};
use countdown_model::{Hash, Name, Refusal, ShareId};
use countdown_wire::Home;

use crate::store::Store;
use crate::while_awaited;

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
