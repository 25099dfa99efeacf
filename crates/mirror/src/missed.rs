//! What a deletion must leave for the versions that a mirror has yet to take up.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use countdown_client::Client;
use countdown_content::{Library, Manifest};
use countdown_model::command::Version;
use countdown_model::mirror::Appointment;
use countdown_model::{Hash, Name, Refusal, ShareId};

use crate::blocking;
use crate::earlier::may_pass;

/// What the kept versions have that a mirror has missed, and may yet take up.
#[derive(Clone, Default)]
pub(crate) struct Missed {
    /// Their sizes and hashes.
    pub bytes: HashSet<(u64, Hash)>,
    /// Whether the manifest of one cannot be had just now, so that it may use any file.
    pub is_unknown: bool,
}

impl Missed {
    /// For a device that is no mirror now. As the publisher it may have been one, and can fetch nothing.
    pub async fn of_publisher(
        client: &Client,
        library: &Arc<Library>,
        (name, id): (&Name, ShareId),
    ) -> Result<Self, Refusal> {
        let claims = match client.claims(name.clone()).await {
            Err(Refusal::Denied(_)) => Vec::new(),
            claims => claims?,
        };
        let claimed = HashSet::<_>::from_iter(
            claims.iter().flat_map(|it| &it.versions).map(|it| it.version.root),
        );
        let (mut read, library) = (client.kept_versions(name.clone()).await?, library.clone());
        read.retain(|it| it.has_holders && claimed.contains(&it.root));
        let is_unknown =
            blocking(move || read.iter().any(|it| library.catalog(id, it.root).is_err())).await;
        Ok(Self { is_unknown, ..Self::default() })
    }

    /// Goes through the versions that holders read and that this mirror should have, but has no record
    /// of. Their manifests are only read, as the disk may be full. It has capabilities for `held`.
    pub async fn find<Reading>(
        client: &Client,
        library: &Arc<Library>,
        appointment: &Appointment,
        held: Vec<Hash>,
        manifest: impl Fn(Hash, Option<Version>) -> Reading,
    ) -> Result<Self, Refusal>
    where
        Reading: Future<Output = Result<Manifest, Refusal>>,
    {
        let mut missed = Self::default();
        if appointment.ended {
            return Ok(missed);
        }
        let share = || appointment.share.clone();
        let (claims, kept) =
            tokio::try_join!(client.claims(share()), client.kept_versions(share()))?;
        let claims = Vec::from_iter(claims.into_iter().flat_map(|it| it.versions));
        let versions = claims.iter().map(|it| it.version).chain(appointment.missed_in_use.clone());
        let mut wanted = BTreeMap::from_iter(held.into_iter().map(|root| (root, None)));
        wanted.extend(versions.map(|it| (it.root, Some(it))));
        let read =
            HashSet::<_>::from_iter(kept.iter().filter(|it| it.has_holders).map(|it| it.root));
        wanted.retain(|root, _| read.contains(root) && *root != appointment.newest.root);

        for (root, version) in wanted {
            let (library, id) = (library.clone(), appointment.share_id);
            if blocking(move || library.catalog(id, root).is_ok()).await {
                continue;
            }
            // It may fetch such a version only once it has reported the loss.
            let is_unreported = claims.iter().any(|it| it.version.root == root && !it.is_damaged);
            match manifest(root, version).await {
                Ok(manifest) => {
                    let entries = manifest.entries(&appointment.scope);
                    missed
                        .bytes
                        .extend(entries.filter_map(|(_, it)| Some(it.kind.file()?.content())));
                }
                Err(why) if is_unreported || may_pass(&why) => {
                    return Ok(Self { is_unknown: true, ..missed });
                }
                // Nobody could prove its files.
                Err(_) => {}
            }
        }
        Ok(missed)
    }
}
