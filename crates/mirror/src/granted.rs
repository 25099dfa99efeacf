//! What a deletion must leave for the granted versions of which the library has no record.

use std::collections::HashSet;
use std::sync::Arc;

use countdown_client::Client;
use countdown_content::{Library, Manifest};
use countdown_model::{Hash, Name, Refusal, Scope, ShareId};
use countdown_wire::Home;

use crate::store::Store;
use crate::{blocking, local, plan};

/// The units that the largest manifest costs. A version does not say how large its own is.
pub(crate) const MAX_MANIFEST_READS: u64 = 8 << 10;

/// What those versions may need of the store.
#[derive(Clone, Default)]
pub(crate) struct GrantedFiles {
    /// The sizes and hashes of their files.
    pub bytes: HashSet<(u64, Hash)>,
    /// A version whose manifest cannot be had may use any file.
    pub missing_manifests: Vec<Hash>,
}

impl GrantedFiles {
    /// Reads the manifests and stores none, as the disk may be full.
    pub async fn find(
        (client, home, library): (&Client, &Home, &Arc<Library>),
        (name, share): (&Name, ShareId),
    ) -> Result<Self, Refusal> {
        let kept = client.kept_versions(name.clone()).await?;
        let (library, store) = (library.clone(), Store(home).own_names(name));
        let roots = blocking(move || {
            let roots = plan::manifests_to_read(&kept, |it| library.catalog(share, it).is_ok());
            Ok(if roots.is_empty() || store.has_files()? { roots } else { Vec::new() })
        });
        let mut found = Self::default();
        for root in roots.await.map_err(local)? {
            match read_manifest(client, name, root).await {
                Ok(manifest) => {
                    // Also beyond the mirror's paths, which may once have been wider.
                    let everything = Scope::everything();
                    let entries = manifest.entries(&everything);
                    let contents = entries.filter_map(|(_, it)| Some(it.kind.file()?.content()));
                    found.bytes.extend(contents);
                }
                Err(why) => {
                    tracing::warn!(share = %name, version = %root, "cannot get its manifest: {why}");
                    found.missing_manifests.push(root);
                }
            }
        }
        Ok(found)
    }
}

/// Leaves no capability, as that would keep the version from a later `prune`.
async fn read_manifest(client: &Client, share: &Name, root: Hash) -> Result<Manifest, Refusal> {
    let id = client.grant_copy(share.clone(), root, MAX_MANIFEST_READS).await?;
    let manifest = client.capability(id).manifest(None).await;
    client.revoke(id).await.and(manifest)
}
