//! What one asker may see of two manifests. Every path that a page names passes here.

use std::sync::Arc;

use countdown_client::Client;
use countdown_content::{Catalog, Difference, Kind, Library, LibraryError, Next};
use countdown_model::history::{Asker, Change, Found, How, Previous, Search, What, cover};
use countdown_model::query::Page;
use countdown_model::{Hash, Name, Refusal, Scope, ShareId, SharePath};

/// About the most bytes in a page, which is what a unit pays for.
pub const PAGE_BYTES: usize = countdown_model::limits::OPERATION_BYTES as usize;

/// One question about one share, on a device that has manifests of it.
#[derive(Clone)]
pub struct View {
    pub client: Client,
    pub library: Arc<Library>,
    pub share: (Name, ShareId),
    pub asker: Asker,
    /// The paths of the asker's capability. An owner has all.
    pub held: Scope,
    pub asked: Scope,
}

/// A version, and the one that it is compared with.
pub struct Pair {
    pub from: Option<Catalog>,
    pub to: Catalog,
}

/// How much of a comparison to list.
pub struct Bounds<'a> {
    pub after: Option<&'a SharePath>,
    pub bytes: usize,
    /// A new or deleted folder with more files is one change.
    pub files_in_folder: u64,
}

impl View {
    /// `None` if this device lacks either manifest.
    pub fn pair(&self, from: Previous, to: Hash) -> Option<Pair> {
        let open = |root| self.library.catalog(self.share.1, root).ok();
        let from = match from {
            Previous::Nothing => None,
            Previous::Root(root) => Some(open(root)?),
            Previous::Forgotten => return None,
        };
        Some(Pair { from, to: open(to)? })
    }

    /// A few paths, in or below which lies all that it shows.
    pub fn paths(&self) -> Vec<SharePath> {
        let (held, asked) = (cover(tops(&self.held)), cover(tops(&self.asked)));
        let inside = |own: &[SharePath], other: &[SharePath]| {
            Vec::from_iter(
                own.iter().filter(|it| other.iter().any(|top| it.is_within(top))).cloned(),
            )
        };
        cover([inside(&held, &asked), inside(&asked, &held)].concat())
    }

    pub async fn search(
        &self,
        paths: &[SharePath],
        numbers: std::ops::Range<u64>,
        limit: usize,
    ) -> Result<Page<Found>, Refusal> {
        let (share, asker, limit) = (self.share.0.clone(), self.asker, limit as u32);
        let search = Search { share, asker, paths: paths.into(), numbers, limit };
        self.client.search_history(search).await
    }

    /// Runs `work` where it may wait for the disk.
    pub async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let own = self.clone();
        let outcome = tokio::task::spawn_blocking(move || work(&own)).await;
        outcome.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }

    /// The changes within `bounds`, in the order of a walk, and whether more follow.
    pub fn changes(
        &self,
        pair: &Pair,
        bounds: Bounds,
    ) -> Result<(Vec<Change>, bool), LibraryError> {
        let (mut listed, mut bytes, mut has_more) = (Vec::<Change>::new(), 0, false);
        pair.to.differences_from(pair.from.as_ref(), |difference| {
            let path = &difference.path;
            if let Some(after) = bounds.after.filter(|it| path.parts().le(it.parts())) {
                return if after.is_within(path) { Next::Enter } else { Next::Skip };
            }
            let (changes, next) = self.judge(&difference, bounds.files_in_folder);
            // A folder is listed only if nothing in it is.
            let is_above = |it: &mut Change| {
                matches!(it.what, What::Folder { .. }) && path.is_within(&it.path)
            };
            if !changes.is_empty() && listed.pop_if(is_above).is_none() && bytes > bounds.bytes {
                has_more = true;
                return Next::Stop;
            }
            bytes += changes.iter().map(bytes_of).sum::<usize>();
            listed.extend(changes);
            next
        })?;
        Ok((listed, has_more))
    }

    /// What it shows of `difference`, with any folder last.
    fn judge(&self, difference: &Difference, files_in_folder: u64) -> (Vec<Change>, Next) {
        let Difference { path, from, to, below: (files, bytes), .. } = difference;
        let scopes = [&self.held, &self.asked];
        let change = |how, kind: &Kind| {
            let what = match kind {
                Kind::File(file) => What::File { bytes: file.size },
                Kind::Link(_) => What::Link,
                Kind::Folder(_) => What::Folder { files: *files, bytes: *bytes },
            };
            let has =
                |it: &Scope| if kind.is_folder() { it.covers_all(path) } else { it.covers(path) };
            scopes.into_iter().all(has).then(|| Change { path: path.clone(), how, what })
        };
        let is_folder = |it: &Option<Kind>| it.as_ref().is_some_and(Kind::is_folder);
        let mut changes = Vec::from_iter(
            match (from, to) {
                (Some(_), Some(_)) if is_folder(from) && is_folder(to) => [None, None],
                (Some(_), Some(to)) if !is_folder(from) && !to.is_folder() => {
                    [change(How::Changed, to), None]
                }
                _ => {
                    [(How::Deleted, from), (How::Added, to)].map(|it| change(it.0, it.1.as_ref()?))
                }
            }
            .into_iter()
            .flatten(),
        );
        let is_listed_folder = |it: &Change| matches!(it.what, What::Folder { .. });
        changes.sort_by_key(is_listed_folder);
        let is_too_large = changes.last().is_some_and(is_listed_folder) && *files > files_in_folder;
        let is_shown =
            (is_folder(from) || is_folder(to)) && scopes.iter().all(|it| it.shows(path, true));
        (changes, if is_shown && !is_too_large { Next::Enter } else { Next::Skip })
    }

    /// Whether the asker holds all that has changed at and below `top`.
    pub fn holds_all_changes_in(&self, pair: &Pair, top: &SharePath) -> bool {
        let mut holds_all = true;
        let compared = pair.to.differences_from(
            pair.from.as_ref(),
            |Difference { path, from, to, .. }| {
                let is_held = |kind: &Kind| self.held.shows(&path, kind.is_folder());
                if self.held.covers_all(&path) || !(path.is_within(top) || top.is_within(&path)) {
                    return Next::Skip;
                }
                holds_all = from.iter().chain(&to).all(is_held);
                if holds_all { Next::Enter } else { Next::Stop }
            },
        );
        holds_all && compared.is_ok()
    }
}

/// The paths of `scope`, and the folders of its frames.
fn tops(scope: &Scope) -> impl Iterator<Item = SharePath> {
    scope.paths().iter().chain(scope.frames().iter().map(|it| &it.folder)).cloned()
}

/// About what it takes in a page, with its credit.
pub fn bytes_of(change: &Change) -> usize {
    change.path.as_str().len() + 24
}
