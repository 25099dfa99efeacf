//! A listing one page at a time, for a caller that cannot hold whole folders in memory.

use countdown_content::{Entry, FileEntry, Kind, Listing};
use countdown_model::{Refusal, SharePath};
use parking_lot::Mutex;

use crate::{Capability, Listed};

/// What a path leads to.
pub struct Reached {
    /// With no symbolic link on the way.
    pub path: SharePath,
    /// The symbolic links that were followed.
    pub links: Vec<SharePath>,
    pub found: FileOrPage,
}

/// A file's entry, or a folder's first page.
pub enum FileOrPage {
    File(FileEntry),
    Page(FolderPage),
}

/// Some of a folder's entries, sorted by the bytes of their names.
pub struct FolderPage {
    pub entries: Vec<Entry>,
    pub next: Option<PageCursor>,
}

/// Where a listing goes on, and in which version.
pub struct PageCursor {
    version: Box<Capability>,
    folder: SharePath,
    place: u64,
    previous: Option<Entry>,
}

impl Capability {
    /// Like [`Self::resolve`], but of a folder it fetches one page, and keeps none. A folder that is
    /// only partly in scope comes whole, since other peers are asked whether it has more.
    pub async fn reach(&self, path: &SharePath) -> Result<Reached, Refusal> {
        self.in_one_version(|fixed| async move {
            let (fixed, links) = (&*fixed, &Mutex::new(Vec::new()));
            let look = |path: SharePath| async move {
                let found = fixed.file_or_page(&path).await;
                if let Err(Refusal::IsLink(link)) = &found {
                    links.lock().push(link.clone());
                }
                Ok((found?, path))
            };
            let (found, path) = fixed.following(path, look).await?;
            Ok(Reached { path, links: std::mem::take(&mut links.lock()), found })
        })
        .await
    }

    /// The page at `cursor`, for one unit. It may come from the capability that this one has renewed.
    pub async fn next_page(&self, cursor: &PageCursor) -> Result<FolderPage, Refusal> {
        let PageCursor { version, folder, place, previous } = cursor;
        self.require_single()?;
        let fixed = self.in_version_of(version);
        match fixed.page(folder, *place, previous.as_ref(), None).await?.0.listing {
            Listing::Page { entries, next, .. } => Ok(fixed.folder_page(folder, entries, next)),
            Listing::File(_) | Listing::Link(_) => Err(Refusal::Corrupt(folder.clone())),
        }
    }

    async fn file_or_page(&self, path: &SharePath) -> Result<FileOrPage, Refusal> {
        let listing = match self.cached_kind(path).transpose()? {
            Some(Kind::File(entry)) => Listing::File(entry),
            Some(Kind::Link(link)) => Listing::Link(link),
            _ if self.payers().is_none() && self.terms().await?.scope.covers(path) => {
                self.page(path, 0, None, None).await?.0.listing
            }
            _ => match self.with_empty_caches().list(path).await? {
                Listed::File(entry) => Listing::File(entry),
                Listed::Link(link) => Listing::Link(link),
                Listed::Folder { entries, modified, hides_folders, .. } => {
                    Listing::Page { entries: entries.to_vec(), next: None, modified, hides_folders }
                }
            },
        };
        match listing {
            Listing::File(entry) => {
                self.remember_entry(path, entry);
                Ok(FileOrPage::File(entry))
            }
            Listing::Link(link) => {
                self.remember_target(path, link);
                Err(Refusal::IsLink(path.clone()))
            }
            Listing::Page { entries, next, .. } => {
                Ok(FileOrPage::Page(self.folder_page(path, entries, next)))
            }
        }
    }

    fn folder_page(
        &self,
        folder: &SharePath,
        entries: Vec<Entry>,
        next: Option<u64>,
    ) -> FolderPage {
        let next = next.map(|place| PageCursor {
            version: self.clone().into(),
            folder: folder.clone(),
            place,
            previous: entries.last().cloned(),
        });
        FolderPage { entries, next }
    }
}
