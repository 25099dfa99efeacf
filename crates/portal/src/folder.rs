//! A folder as a link shows it. Only one page of its listing is in memory at a time.

use std::sync::Arc;

use countdown_client::{Capability, Entry, FileOrPage, FolderPage, Kind, PageCursor, Reached};
use countdown_gateway::http::{Circle, Route};
use countdown_model::query::CapView;
use countdown_model::{Refusal, Scope, SharePath};

use crate::links::Link;

pub struct Folder {
    pub link: Arc<Link>,
    pub view: Arc<CapView>,
    /// Fixed to the listing's version.
    pub version: Capability,
    /// With no symbolic link on the way.
    pub path: SharePath,
    /// The path that its page's addresses start with.
    pub shown_as: SharePath,
    /// The symbolic links by which a tool has come to copy it. A person may take any route.
    copied_through: Vec<SharePath>,
}

impl Folder {
    /// What `asked` has `reached`, and its first page. A file is shown as if it were alone in its folder.
    pub fn new(
        link: Arc<Link>,
        view: Arc<CapView>,
        version: Capability,
        asked: &SharePath,
        Reached { path, links, found }: Reached,
    ) -> (Self, FolderPage) {
        let (path, shown_as, page) = match found {
            // A loop of symbolic links would trap `wget -r`.
            FileOrPage::Page(page) if Route(&links).has_left(&path) => (path.clone(), path, page),
            FileOrPage::Page(page) => (path, asked.clone(), page),
            FileOrPage::File(file) => {
                let (name, kind) = (path.name().into(), Kind::File(file));
                let entries = vec![Entry { name, spelling: None, kind, digest: None }];
                let folder = path.parent().unwrap_or_default();
                (folder.clone(), folder, FolderPage { entries, next: None })
            }
        };
        (Self { link, view, version, path, shown_as, copied_through: Vec::new() }, page)
    }

    /// Holds a tool that has come through `links` to the rule for routes, on the `first` page and all later.
    pub fn copy_through(
        &mut self,
        links: Vec<SharePath>,
        first: &FolderPage,
    ) -> Result<(), Circle> {
        self.copied_through = links;
        Route(&self.copied_through).check(&self.path, &first.entries)
    }

    pub async fn next_page(&self, cursor: &PageCursor) -> Result<FolderPage, Refusal> {
        let link = &self.link;
        let page = link
            .through_renewals(|view| async move { link.capability(&view).next_page(cursor).await })
            .await?;
        Route(&self.copied_through).check(&self.path, &page.entries)?;
        Ok(page)
    }
}

/// The deepest path that all of `scope` lies within. A link's own URL shows it, so that nobody pays
/// for the folders on the way.
pub fn top(scope: &Scope) -> SharePath {
    let all = || scope.paths().iter().chain(scope.frames().iter().map(|it| &it.folder));
    let mut upward = std::iter::successors(all().next().cloned(), SharePath::parent);
    upward.find(|top| all().all(|path| path.is_within(top))).unwrap_or_default()
}
