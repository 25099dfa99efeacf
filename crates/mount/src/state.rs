//! What the kernel's calls share, and their answers.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use countdown_client::{BlockReader, Entry, Kind, Link, Listed, Modified, OpenFile};
use countdown_model::{Refusal, SharePath};
use fuser::{Errno, FileAttr, FileHandle, INodeNo};
use parking_lot::Mutex;

use crate::cached_names::{CachedNames, ttl};
use crate::history::History;
use crate::inodes::{Inodes, Seen};
use crate::mixing::Delivered;
use crate::probes::{Frame, Probes};
use crate::process::Process;
use crate::reader::Reader;
use crate::refusals::Refusals;
use crate::sequences::Sequences;
use crate::views::{View, Views};

/// `.` and `..` come before a folder's entries.
const DOTS: [&str; 2] = [".", ".."];

pub struct State {
    pub views: Views,
    pub inodes: Mutex<Inodes>,
    pub cached_names: CachedNames,
    pub readers: Mutex<HashMap<FileHandle, Arc<Reader>>>,
    /// What each open folder is reading, so that it never mixes two versions.
    pub listings: Mutex<HashMap<FileHandle, Listing>>,
    pub refusals: Refusals,
    pub delivered: Delivered,
    /// The cache, in no version.
    pub blocks: BlockReader,
    history: Arc<History>,
    has_opened: AtomicBool,
    probes: Mutex<Probes>,
    sequences: Mutex<Sequences>,
    next_handle: AtomicU64,
}

/// A folder's entries, and their dates.
type Listing = (Arc<View>, Arc<[Entry]>, Arc<[Modified]>);

/// Attributes, and how long the kernel may keep them.
pub type Answer = (FileAttr, Duration);

/// One entry of a folder, on its way to the kernel.
pub struct Row<'a> {
    pub name: &'a str,
    pub attributes: FileAttr,
    pub ttl: Duration,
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

impl State {
    pub fn new(blocks: BlockReader, views: Views, history: Arc<History>) -> Self {
        Self {
            views,
            history,
            has_opened: AtomicBool::default(),
            delivered: Delivered::default(),
            inodes: Mutex::new(Inodes::new()),
            cached_names: CachedNames::default(),
            readers: Mutex::default(),
            listings: Mutex::default(),
            refusals: Refusals::default(),
            probes: Mutex::new(Probes::new()),
            sequences: Mutex::new(Sequences::new(blocks.most_bytes())),
            blocks,
            next_handle: AtomicU64::default(),
        }
    }

    pub async fn look_up(&self, parent: INodeNo, name: &str, thread: u32) -> Result<Answer, Errno> {
        let folder = self.seen(parent)?.path;
        // Parsing finds either Unicode spelling.
        let path = format!("{}/{name}", folder.as_str()).parse().map_err(|r| self.refuse(r))?;
        let (mut view, known) = (self.views.of(thread), self.inodes.lock().seen_at(&path));
        let kind = match known {
            Some(seen) if seen.number == view.stamp.number => Ok(seen.kind),
            known => {
                let was_file = known.as_ref().is_some_and(|seen| !seen.kind.is_folder());
                let kind = self.views.look_up(&mut view, &path, was_file).await;
                if let Some(frame) = Frame::of(&path) {
                    let (process, refusal) = (Process::of(thread), kind.as_ref().err());
                    match known {
                        Some(_) if kind.is_ok() => self.probes.lock().on_repeat(process, frame),
                        _ => self.probes.lock().on_look_up(process, frame, refusal),
                    }
                }
                kind
            }
        };
        if let Err(Refusal::NoSuchPath(_)) = kind {
            self.history.with(|dates, now| dates.on_absent(&path, view.stamp, now));
        }
        let kind = kind.inspect_err(|_| self.views.end_retry(thread));
        let kind = kind.map_err(|refusal| self.refuse(refusal))?;
        let ttl = self.cached_names.give(parent, name, &view, &self.views.newest());
        let seen = self.date(path, kind, &view);
        let mut inodes = self.inodes.lock();
        let attributes = inodes.attributes(&seen);
        inodes.refer(attributes.ino, seen);
        Ok((attributes, ttl))
    }

    /// Gives `path`, which is `kind` in `view`, the date that it shows.
    pub fn date(&self, path: SharePath, kind: Kind, view: &View) -> Seen {
        let date = self.history.with(|dates, now| dates.date(&path, &kind, view.stamp, now));
        Seen { path, kind, date, number: view.stamp.number }
    }

    /// Those of a file stay as they are. A folder that cannot be looked at keeps its last.
    pub async fn attributes(&self, inode: INodeNo) -> Result<Answer, Errno> {
        let mut view = self.views.newest();
        if self.seen(inode)?.kind.is_folder() {
            self.confirm(inode, &mut view).await.ok();
        }
        let attributes = self.inodes.lock().attributes_of(inode).ok_or(Errno::ESTALE)?;
        Ok((attributes, ttl(&view, &self.views.newest())))
    }

    pub async fn link(&self, inode: INodeNo, thread: u32) -> Result<Link, Errno> {
        let mut view = self.views.of(thread);
        match self.confirm(inode, &mut view).await.map_err(|r| self.refuse(r))? {
            Some((path, Kind::Link(link))) => {
                self.note_delivered(&view, &path, &Kind::Link(link.clone()));
                Ok(link)
            }
            Some(_) => Err(Errno::EINVAL),
            None => Err(Errno::ESTALE),
        }
    }

    /// Opens only what the newest version has. For anything else the kernel gets ESTALE, at which it
    /// looks the whole path up again. If that leads to the same inode, the path names a descriptor,
    /// as `/dev/stdin` does, and so the file that is open.
    pub async fn open(&self, inode: INodeNo, thread: u32) -> Result<FileHandle, Errno> {
        let (mut view, is_repeat) = (self.views.of(thread), self.views.is_repeat(thread, inode));
        self.views.end_retry(thread);
        // Marked first, so that a revocation either purges the file or refuses this call.
        self.inodes.lock().mark_opened(inode);
        self.check()?;
        let (path, entry) =
            match self.confirm(inode, &mut view).await.map_err(|r| self.refuse(r))? {
                Some((path, Kind::File(entry))) => (path, entry),
                Some(_) => return Err(Errno::EISDIR),
                None if is_repeat => return self.reopen(inode),
                None => {
                    self.views.begin_retry(thread, view, inode);
                    return Err(Errno::ESTALE);
                }
            };
        if let Some(frame) = Frame::of(&path) {
            let process = Process::of(thread);
            self.probes.lock().on_open(process, frame).map_err(|refusal| self.refuse(refusal))?;
        }
        view.names.note_opened(&path);
        self.note_delivered(&view, &path, &Kind::File(entry));
        self.history.with(|dates, now| dates.on_opened(&path, now));
        self.has_opened.store(true, Ordering::Relaxed);
        Ok(self.add_reader(view.blocks.file(path, entry), inode))
    }

    /// A job goes on making things from what it has read for as long as it keeps its mount.
    pub fn on_end(&self) {
        if self.has_opened.load(Ordering::Relaxed) {
            self.history.with(|dates, now| dates.on_read(now));
        }
    }

    pub fn open_folder(&self, thread: u32) -> Result<FileHandle, Errno> {
        self.views.end_retry(thread);
        self.check().map(|()| self.new_handle())
    }

    pub fn read_on_from(&self, file: &OpenFile) {
        let prefetches = self.sequences.lock().on_read_whole(file.path(), file.entry().size);
        for prefetch in prefetches {
            tokio::spawn(prefetch.fetch(self.views.newest().blocks.clone()));
        }
    }

    /// Offers `add` the folder's rows, starting at position `from`, until it takes no more.
    pub async fn list(
        &self,
        inode: INodeNo,
        handle: FileHandle,
        from: u64,
        mut add: impl FnMut(Row) -> Added,
    ) -> Result<(), Errno> {
        self.check()?;
        let folder = self.seen(inode)?.path;
        let begun = self.listings.lock().get(&handle).filter(|_| from > 0).cloned();
        let (view, entries, dates) = match begun {
            Some(listing) => listing,
            None => self.begin_listing(handle, &folder).await?,
        };
        let (newest, mut inodes) = (self.views.newest(), self.inodes.lock());
        for position in from as usize..DOTS.len() + entries.len() {
            let index = position.checked_sub(DOTS.len());
            let (name, path, kind) = match index.map(|index| &entries[index]) {
                Some(entry) => {
                    let path = folder.join(&entry.name).map_err(|refusal| self.refuse(refusal))?;
                    (entry.spelled(), path, entry.kind.clone())
                }
                None if position == 0 => (DOTS[0], folder.clone(), Kind::Folder(None)),
                None => (DOTS[1], folder.parent().unwrap_or_default(), Kind::Folder(None)),
            };
            let date = index.map_or(view.stamp.date, |index| dates[index]);
            let seen = Seen { path, kind, date, number: view.stamp.number };
            let (attributes, ttl) = (inodes.attributes(&seen), ttl(&view, &newest));
            match add(Row { name, attributes, ttl, next: position as u64 + 1 }) {
                Added::No => break,
                Added::Inode if index.is_some() => {
                    self.cached_names.give(inode, name, &view, &newest);
                    inodes.refer(attributes.ino, seen);
                }
                Added::Inode | Added::Name => {}
            }
        }
        Ok(())
    }

    pub fn refuse(&self, refusal: Refusal) -> Errno {
        // A folder on the way has become a link.
        if matches!(refusal, Refusal::IsLink(_)) && self.views.newest().follows {
            return Errno::ESTALE;
        }
        self.blocks.learn(&refusal);
        self.refusals.report(refusal)
    }

    async fn begin_listing(&self, handle: FileHandle, path: &SharePath) -> Result<Listing, Errno> {
        let mut view = self.views.catch_up();
        let mut listed = view.blocks.capability().list(path).await;
        if let Err(refusal) = &listed
            && let Some(later) = self.views.successor(&view, refusal).await
        {
            (listed, view) = (later.blocks.capability().list(path).await, later.clone());
        }
        let Listed::Folder { entries, .. } = listed.map_err(|r| self.refuse(r))? else {
            return Err(Errno::ENOTDIR);
        };
        let dates = self.history.with(|dates, now| {
            let date =
                |it: &Entry| Ok(dates.date(&path.join(&it.name)?, &it.kind, view.stamp, now));
            let all = entries.iter().map(date).collect::<Result<_, Refusal>>();
            all.inspect(|_| dates.on_listed(path, view.stamp, now))
        });
        let listing = (view, entries, dates.map_err(|refusal| self.refuse(refusal))?);
        self.listings.lock().insert(handle, Listing::clone(&listing));
        Ok(listing)
    }

    fn reopen(&self, inode: INodeNo) -> Result<FileHandle, Errno> {
        let open = self.readers.lock().values().find(|reader| reader.inode == inode).cloned();
        Ok(self.add_reader(open.ok_or(Errno::ESTALE)?.file.reopen(), inode))
    }

    fn add_reader(&self, file: OpenFile, inode: INodeNo) -> FileHandle {
        let handle = self.new_handle();
        self.readers.lock().insert(handle, Arc::new(Reader::new(file, inode)));
        handle
    }

    fn note_delivered(&self, view: &View, path: &SharePath, kind: &Kind) {
        if view.follows {
            self.delivered.note(view.blocks.capability(), path, kind);
        }
    }

    /// What `inode` stands for in `view`, which may move on. `None` if that is another inode by now.
    async fn confirm(
        &self,
        inode: INodeNo,
        view: &mut Arc<View>,
    ) -> Result<Option<(SharePath, Kind)>, Refusal> {
        let Ok(Seen { path, kind, number, .. }) = self.seen(inode) else { return Ok(None) };
        if number > view.stamp.number {
            *view = self.views.newest();
        }
        if number == view.stamp.number {
            return Ok(Some((path, kind)));
        }
        let kind = match self.views.look_up(view, &path, !kind.is_folder()).await {
            Err(Refusal::NoSuchPath(_) | Refusal::IsLink(_)) => return Ok(None),
            kind => kind?,
        };
        let seen = self.date(path, kind, view);
        let is_it = self.inodes.lock().update(inode, &seen);
        Ok(is_it.then_some((seen.path, seen.kind)))
    }

    fn seen(&self, inode: INodeNo) -> Result<Seen, Errno> {
        self.inodes.lock().seen(inode).ok_or(Errno::ESTALE)
    }

    fn new_handle(&self) -> FileHandle {
        FileHandle(self.next_handle.fetch_add(1, Ordering::Relaxed))
    }

    fn check(&self) -> Result<(), Errno> {
        self.blocks.check().map_err(|refusal| self.refuse(refusal))
    }
}
