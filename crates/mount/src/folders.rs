//! Open folders, and their listings.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::{Entry, Kind, Listed};
use countdown_model::{Refusal, SharePath};
use fuser::{Errno, FileAttr, FileHandle, INodeNo};
use parking_lot::Mutex;

use crate::cached_names::ttl;
use crate::dates::Stamp;
use crate::inodes::Seen;
use crate::state::State;
use crate::views::View;

/// `.` and `..` come before a folder's entries.
const DOTS: [&str; 2] = [".", ".."];

pub struct Folders {
    state: Arc<State>,
    open: Mutex<HashMap<FileHandle, OpenFolder>>,
}

#[derive(Clone)]
struct OpenFolder {
    /// The latest version in which it was opened or listed.
    view: Arc<View>,
    /// What it is reading of that version, so that it never mixes two.
    listing: Option<Listing>,
}

/// A folder's entries, and how each is shown.
type Listing = (Arc<[Entry]>, Arc<[Seen]>);

/// One entry of a folder, on its way to the kernel.
pub struct Row<'a> {
    pub name: &'a str,
    pub attributes: FileAttr,
    pub ttl: Duration,
    pub name_ttl: Duration,
    /// Where the listing goes on after this entry.
    pub next: u64,
}

/// What became of a [`Row`].
pub enum Added {
    No,
    Name,
    /// With its attributes, so that the kernel now refers to the inode.
    Inode,
}

impl Folders {
    pub fn new(state: Arc<State>) -> Self {
        Self { state, open: Mutex::default() }
    }

    pub fn close(&self, handle: FileHandle) {
        self.open.lock().remove(&handle);
    }

    /// Like [`State::open`], it opens only what the newest version has. A refusal is left to the listing.
    pub async fn open(&self, inode: INodeNo, thread: u32) -> Result<FileHandle, Errno> {
        let (mut view, is_repeat) =
            (self.state.views.of(thread), self.state.views.is_repeat(thread, inode));
        self.state.views.end_retry(thread);
        self.state.note_caller(thread);
        self.state.check().await?;
        if let Ok(None) = self.state.confirm(inode, self.state.seen(inode)?, &mut view).await {
            if is_repeat {
                return Err(Errno::ENOENT);
            }
            self.state.views.begin_retry(thread, view, inode);
            return Err(Errno::ESTALE);
        }
        let handle = self.state.new_handle();
        self.open.lock().insert(handle, OpenFolder { view, listing: None });
        Ok(handle)
    }

    /// Offers `add` the folder's rows, starting at position `from`, until it takes no more.
    pub async fn list(
        &self,
        inode: INodeNo,
        handle: FileHandle,
        from: u64,
        mut add: impl FnMut(Row) -> Added,
    ) -> Result<(), Errno> {
        self.state.check().await?;
        let folder = self.state.seen(inode)?.path;
        let open = self.open.lock().get(&handle).cloned().ok_or(Errno::EBADF)?;
        let (view, (entries, shown)) = match open.listing.filter(|_| from > 0) {
            Some(listing) => (open.view, listing),
            None => self.begin_listing(handle, &folder, open.view).await?,
        };
        let (newest, mut inodes) = (self.state.views.newest(), self.state.inodes.lock());
        for position in from as usize..DOTS.len() + entries.len() {
            let index = position.checked_sub(DOTS.len());
            let dot = |path| {
                let Stamp { date, number, .. } = view.stamp;
                Seen { path, kind: Kind::Folder(None), date, number }
            };
            let (name, seen) = match index {
                Some(index) => (entries[index].spelled(), &shown[index]),
                None if position == 0 => (DOTS[0], &dot(folder.clone())),
                None => (DOTS[1], &dot(folder.parent().unwrap_or_default())),
            };
            let spelling = match index {
                Some(_) => inodes.spelling(inode, name, &seen.path),
                None => inodes.spelling_of(inode),
            };
            let attributes = inodes.attributes(seen, spelling);
            let may_keep = self.state.may_keep_name(seen, &view);
            let name_ttl = if may_keep { ttl(&view, &newest) } else { Duration::ZERO };
            let ttl = self.state.attributes_ttl(&seen.path, &view, &newest);
            match add(Row { name, attributes, ttl, name_ttl, next: position as u64 + 1 }) {
                Added::No => break,
                Added::Inode if index.is_some() => {
                    self.state.cached_names.give(inode, name, &view, &newest);
                    inodes.refer(attributes.ino, seen, spelling, may_keep);
                }
                Added::Inode | Added::Name => {}
            }
        }
        Ok(())
    }

    /// Lists the newest version, or `earlier` if that has no such folder.
    async fn begin_listing(
        &self,
        handle: FileHandle,
        path: &SharePath,
        earlier: Arc<View>,
    ) -> Result<(Arc<View>, Listing), Errno> {
        let mut view = self.state.views.catch_up();
        let mut listed = view.blocks.capability().list(path).await;
        if let Err(refusal) = &listed
            && let Some(later) = self.state.views.successor(&view, refusal).await
        {
            (listed, view) = (later.blocks.capability().list(path).await, later.clone());
        }
        if let Ok(Listed::File(_) | Listed::Link(_))
        | Err(Refusal::NoSuchPath(_) | Refusal::IsLink(_)) = listed
        {
            (listed, view) = (earlier.blocks.capability().list(path).await, earlier);
        }
        let entries = match listed {
            Ok(Listed::Folder { entries, .. }) => entries,
            // The C library takes ENOENT for the end of an empty folder.
            Ok(_) | Err(Refusal::NoSuchPath(_)) => return Err(Errno::ESTALE),
            Err(refusal) => return Err(self.state.refuse(refusal)),
        };
        let name = |it: &Entry| Ok((path.join(&it.name)?, it.kind.clone()));
        let names = entries.iter().map(name).collect::<Result<Vec<_>, _>>();
        let names = names.map_err(|refusal| self.state.refuse(refusal))?;
        let dates = self.state.history.with(|dates, now| dates.list(path, &names, view.stamp, now));
        self.state.note_read();
        if view.follows {
            self.state.delivered.note_listed(view.blocks.capability(), path, &entries);
        }
        self.state.history.on_use(|dates, now| dates.on_looked_into(path, now));
        let number = view.stamp.number;
        let seen = |((path, kind), date)| Seen { path, kind, date, number };
        let shown: Arc<[Seen]> = names.into_iter().zip(dates).map(seen).collect();
        // Many workers may have one large folder open.
        let mut open = self.open.lock();
        let same = open.values().filter_map(|it| it.listing.as_ref()).find(|it| it.1 == shown);
        let listing = same.cloned().unwrap_or((entries, shown));
        open.insert(handle, OpenFolder { view: view.clone(), listing: Some(listing.clone()) });
        Ok((view, listing))
    }
}
