//! Lets a holder show that it has a page of a listing already, so that the page's proof in a new
//! version can be free.
//!
//! A fingerprint hashes all that the page shows of the holder's paths, so only a holder who was sent
//! the page can make one. It leaves out what changes with other paths: the salts, the hidden entries,
//! the folder's own time, and the times and digests of folders that are only partly in scope.

use countdown_model::{Hash, Refusal, Scope, SharePath};

use crate::codec::write_text;
use crate::row::Target;
use crate::{Kind, Listing, read_own_page};

impl Listing {
    /// Equal in two versions if nothing that `scope` shows on this page of `path` differs.
    pub fn fingerprint(&self, scope: &Scope, path: &SharePath) -> Hash {
        let mut shown = Vec::new();
        match self {
            Self::File(file) => Target::File(*file).write(&mut shown),
            Self::Link(link) => Target::Link(link.clone()).write(&mut shown),
            Self::Page { entries, next, hides_folders, .. } => {
                shown.extend([u8::MAX, u8::from(next.is_some()) | u8::from(*hides_folders) << 1]);
                for entry in entries {
                    write_text(entry.spelled().as_bytes(), &mut shown);
                    match &entry.kind {
                        Kind::File(file) => Target::File(*file).write(&mut shown),
                        Kind::Link(link) => Target::Link(link.clone()).write(&mut shown),
                        Kind::Folder(_) => {
                            let is_whole =
                                path.join(&entry.name).is_ok_and(|it| scope.covers_all(&it));
                            let digest = entry.digest.as_deref().filter(|_| is_whole);
                            shown.push(u8::MAX);
                            shown.extend(digest.map_or([0; 32], |it| it.0));
                        }
                    }
                }
            }
        }
        Hash(blake3::hash(&shown).into())
    }
}

/// Refuses to send `reply` for free unless it shows what the holder has.
pub(crate) fn require_same(
    same_as: Option<Hash>,
    scope: &Scope,
    path: &SharePath,
    cursor: u64,
    reply: &[u8],
) -> Result<(), Refusal> {
    let own = || Some(read_own_page(scope, path, cursor, reply)?.listing.fingerprint(scope, path));
    if same_as.is_none() || same_as == own() {
        return Ok(());
    }
    Err(Refusal::BadInput(format!("`{path}` has changed; list it again")))
}
