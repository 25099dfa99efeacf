//! What the kernel's calls share, and their answers.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use countdown_client::misled::{differing_numbers, hides_a_name};
use countdown_client::{BlockReader, FileEntry, Kind, Link, Modified, OpenFile};
use countdown_host::process::is_in_stat;
use countdown_model::{Refusal, Scope, SharePath};
use fuser::{Errno, FileAttr, FileHandle, INodeNo, Notifier};
use parking_lot::Mutex;

use crate::cached_names::{CachedNames, ttl};
use crate::history::{self, History};
use crate::inodes::{Inodes, Seen, Spelling};
use crate::mixing::Delivered;
use crate::outages::Outages;
use crate::pinned::PinnedReaders;
use crate::players::Players;
use crate::populating::Repeats;
use crate::reader::Reader;
use crate::refusals::Refusals;
use crate::views::{OUTSIDER, View, Views};

pub struct State {
    pub views: Views,
    pub inodes: Mutex<Inodes>,
    pub cached_names: CachedNames,
    pub readers: Mutex<HashMap<FileHandle, Arc<Reader>>>,
    pub outages: Outages,
    pub refusals: Refusals,
    pub repeats: Repeats,
    pub delivered: Delivered,
    /// The cache, in no version.
    pub blocks: BlockReader,
    /// Set before the first call.
    pub kernel: OnceLock<Notifier>,
    pinned_readers: PinnedReaders,
    pub history: Arc<History>,
    has_read: AtomicBool,
    /// A process outside the mount's namespace has used it.
    has_outsiders: AtomicBool,
    players: Players,
    next_handle: AtomicU64,
}

/// Attributes, and how long the kernel may keep them.
pub type Answer = (FileAttr, Duration);

impl State {
    pub fn new(blocks: BlockReader, views: Views, history: Arc<History>, scope: Scope) -> Self {
        Self {
            views,
            kernel: OnceLock::new(),
            pinned_readers: PinnedReaders::new(),
            history,
            has_read: AtomicBool::default(),
            has_outsiders: AtomicBool::default(),
            outages: Outages::new(),
            delivered: Delivered::default(),
            inodes: Mutex::new(Inodes::new()),
            cached_names: CachedNames::default(),
            readers: Mutex::default(),
            refusals: Refusals::new(scope),
            repeats: Repeats::new(),
            players: Players::new(),
            blocks,
            next_handle: AtomicU64::default(),
        }
    }

    /// Also tells how long the kernel may keep the name.
    pub async fn look_up(
        &self,
        parent: INodeNo,
        name: &str,
        thread: u32,
    ) -> Result<(Answer, Duration), Errno> {
        self.note_caller(thread);
        let folder = self.seen(parent)?.path;
        // Parsing finds either Unicode spelling.
        let path = format!("{}/{name}", folder.as_str()).parse().map_err(|r| self.refuse(r))?;
        let (mut view, known) = (self.views.of(thread), self.inodes.lock().seen_at(&path));
        let is_repeat = known.is_some();
        let spelling = self.inodes.lock().spelling(parent, name, &path);
        let kind = match &known {
            Some(seen) if seen.number == view.stamp.number => Ok(seen.kind.clone()),
            known => {
                let was_file = known.as_ref().is_some_and(|seen| !seen.kind.is_folder());
                let look_up = self.views.look_up(&mut view, &path, was_file);
                self.outages.ask((path.clone(), None), look_up).await
            }
        };
        if let Some(folder) = known.filter(|it| it.kind.is_folder())
            && let Some(refusal) = kind.as_ref().err().filter(|it| hides_a_name(it))
        {
            return Ok(self.as_last_seen(&folder, spelling, refusal));
        }
        match kind.as_ref().err() {
            Some(refusal) if hides_a_name(refusal) => {
                self.note_refused(thread, &path, refusal, &view).await
            }
            refusal => self.players.on_look_up(thread, &path, refusal, is_repeat).await,
        }
        if let Err(Refusal::NoSuchPath(_)) = kind {
            self.note_missing(&path, &view);
        }
        if view.follows && matches!(kind, Ok(_) | Err(Refusal::NoSuchPath(_))) {
            self.delivered.note_sought(view.blocks.capability(), &path, kind.is_ok());
        }
        let kind = kind.inspect_err(|_| self.views.end_retry(thread));
        let kind = kind.map_err(|refusal| self.refuse(refusal))?;
        let ttl = self.cached_names.give(parent, name, &view, &self.views.newest());
        let seen = self.date(path, kind, &view);
        if !seen.kind.is_folder() {
            self.note_look(&seen.path, &view);
        }
        let is_private = self.needs_private_node(thread, &seen).await;
        let may_keep = self.may_keep_name(&seen, &view);
        let attributes_ttl = self.attributes_ttl(&seen.path, &view, &self.views.newest());
        let attributes = {
            let mut inodes = self.inodes.lock();
            let attributes = inodes.attributes(&seen, spelling);
            inodes.refer(attributes.ino, &seen, spelling, may_keep);
            attributes
        };
        if is_private {
            // The kernel never gives back the reference to the shared node. So the name stays known,
            // and its next look-up counts as a repeat.
            let ino = self.inodes.lock().refer_privately(attributes.ino, &seen);
            return Ok(((FileAttr { ino, ..attributes }, Duration::ZERO), Duration::ZERO));
        }
        Ok(((attributes, attributes_ttl), if may_keep { ttl } else { Duration::ZERO }))
    }

    /// Answers for a `folder` that cannot be looked at. At an error, older kernels would take it from
    /// the programs that work in it, and detach what is mounted below it.
    fn as_last_seen(
        &self,
        folder: &Seen,
        spelling: Spelling,
        refusal: &Refusal,
    ) -> (Answer, Duration) {
        self.refuse_call(refusal.clone(), false);
        self.outages.on_passed(&folder.path, refusal);
        let mut inodes = self.inodes.lock();
        let attributes = inodes.attributes(folder, spelling);
        inodes.refer(attributes.ino, folder, spelling, false);
        ((attributes, Duration::ZERO), Duration::ZERO)
    }

    /// Gives `path`, which is `kind` in `view`, the date that it shows.
    pub fn date(&self, path: SharePath, kind: Kind, view: &View) -> Seen {
        let date = self.history.with(|dates, now| dates.date(&path, &kind, view.stamp, now));
        Seen { path, kind, date, number: view.stamp.number }
    }

    /// Those of a file stay as they are. A folder that cannot be looked at keeps its last.
    /// A call that `is_on_descriptor` comes from a read or a seek.
    pub async fn attributes(
        &self,
        inode: INodeNo,
        thread: u32,
        is_on_descriptor: bool,
    ) -> Result<Answer, Errno> {
        let mut view = self.views.newest();
        let seen = self.seen(inode)?;
        let path = seen.path.clone();
        if seen.kind.is_folder() {
            self.confirm(inode, seen, &mut view).await.ok();
        } else {
            self.note_look(&path, &view);
            let may_open_shared = !is_on_descriptor && !self.inodes.lock().is_private(inode);
            if may_open_shared && self.needs_private_node(thread, &seen).await {
                return Err(Errno::ESTALE);
            }
        }
        let attributes = self.inodes.lock().attributes_of(inode).ok_or(Errno::ESTALE)?;
        Ok((attributes, self.attributes_ttl(&path, &view, &self.views.newest())))
    }

    pub async fn link(&self, inode: INodeNo, thread: u32) -> Result<Link, Errno> {
        let mut view = self.views.of(thread);
        match self.confirm(inode, self.seen(inode)?, &mut view).await.map_err(|r| self.refuse(r))? {
            Some(Seen { path, kind: Kind::Link(link), .. }) => {
                // The `open` that may follow names only the link's target.
                if self.players.blocker(thread, &path).is_some() && !is_in_stat(thread).await {
                    self.admit(thread, &path, &view).await.map_err(|it| self.refuse(it))?;
                }
                if let Ok(target) = link.resolved(&path).parse() {
                    self.players.on_link(thread, &path, target);
                }
                self.note_delivered(&view, &path, &Kind::Link(link.clone()));
                self.note_read();
                Ok(link)
            }
            Some(_) => Err(Errno::EINVAL),
            None => Err(Errno::ESTALE),
        }
    }

    /// Opens only what the newest version has. For anything else the kernel gets ESTALE, at which it
    /// looks the whole path up again. If that leads to the same inode, the path names a descriptor,
    /// as `/dev/stdin` does, and so the file that is open. With no name kept, the kernel has asked
    /// for the path during this very call, or has a descriptor, and either may have the open file.
    pub async fn open(&self, inode: INodeNo, thread: u32) -> Result<FileHandle, Errno> {
        let (mut view, is_repeat) = (self.views.of(thread), self.views.is_repeat(thread, inode));
        self.views.end_retry(thread);
        // Marked first, so that a revocation either purges the file or refuses this call.
        self.inodes.lock().mark_opened(inode);
        self.check().await?;
        let seen = self.seen(inode)?;
        let (path, entry, date) =
            match self.confirm(inode, seen, &mut view).await.map_err(|r| self.refuse(r))? {
                Some(Seen { path, kind: Kind::File(entry), date, .. }) => (path, entry, date),
                Some(_) => return Err(Errno::EISDIR),
                None if is_repeat => return self.reopen(inode),
                None if thread == OUTSIDER && !self.inodes.lock().is_name_kept(inode) => {
                    return self.reopen(inode);
                }
                None => {
                    self.views.begin_retry(thread, view, inode);
                    return Err(Errno::ESTALE);
                }
            };
        self.admit(thread, &path, &view).await.map_err(|it| self.refuse(it))?;
        self.note_opened((&path, entry, date), &view).await;
        Ok(self.add_reader(view.blocks.file(path, entry), inode))
    }

    /// The reader that a read at `offset` belongs to.
    pub async fn reader(
        &self,
        (inode, handle): (INodeNo, FileHandle),
        offset: u64,
        thread: u32,
    ) -> Result<Arc<Reader>, Errno> {
        let view = self.views.newest();
        if view.follows {
            return self.readers.lock().get(&handle).cloned().ok_or(Errno::EBADF);
        }
        // Marked first, so that a revocation either purges the file or refuses this read.
        self.inodes.lock().mark_opened(inode);
        let Seen { path, kind, date, .. } = self.seen(inode)?;
        let entry = kind.file().ok_or(Errno::EISDIR)?;
        if self.players.is_in_doubt(&path) {
            self.expire_attributes(inode);
        }
        let mut is_new = false;
        let reader = self.pinned_readers.at(&path, offset, || {
            is_new = true;
            Reader::new(view.blocks.file(path.clone(), entry), inode)
        });
        if offset == 0 || self.inodes.lock().awaits_admission(inode) {
            // Boxed, as every read would otherwise carry the room for its look-ups.
            Box::pin(self.admit(thread, &path, &view)).await.map_err(|it| self.refuse(it))?;
            self.inodes.lock().mark_admitted(inode);
        }
        if is_new || offset == 0 {
            self.note_opened((&path, entry, date), &view).await;
        }
        Ok(reader)
    }

    /// The node whose page cache may be given bytes of this file, if the kernel has one. A pinned mount
    /// will not hear of their reads, so the file counts as opened.
    pub async fn expect_cached_reads(&self, path: &SharePath, entry: FileEntry) -> Option<INodeNo> {
        let has_bytes = |file: &FileEntry| file.content() == entry.content();
        let reads_it = |it: &&Arc<Reader>| it.file.path() == path && has_bytes(&it.file.entry());
        let open = self.readers.lock().values().find(reads_it).map(|reader| reader.inode);
        let inode = open.or_else(|| self.inodes.lock().at(path))?;
        let Seen { kind, date, .. } = self.seen(inode).ok()?;
        let entry = kind.file().filter(has_bytes)?;
        self.inodes.lock().mark_opened(inode);
        if !self.views.newest().follows {
            self.record_opened((path, entry, date)).await;
        }
        Some(inode)
    }

    async fn note_opened(
        &self,
        (path, entry, date): (&SharePath, FileEntry, Modified),
        view: &View,
    ) {
        view.names.note_opened(path);
        self.note_delivered(view, path, &Kind::File(entry));
        self.record_opened((path, entry, date)).await;
    }

    async fn record_opened(&self, (path, entry, date): (&SharePath, FileEntry, Modified)) {
        history::await_date(date, entry.attributes.modified).await;
        self.history.with(|dates, now| dates.on_opened(path, &entry, date, now));
        self.note_read();
    }

    /// Fails if the caller may have taken a frame in the sequence of `path` for missing, and it is
    /// not. So each refused look-up that stands in the way is repeated.
    async fn admit(&self, thread: u32, path: &SharePath, view: &View) -> Result<(), Refusal> {
        while let Some(refused) = self.players.blocker(thread, path) {
            let look_up = view.names.look_up(&refused, false);
            let found = self.outages.ask((refused.clone(), None), look_up).await;
            let Err(Refusal::NoSuchPath(_)) = found else { break };
            self.note_missing(&refused, view);
            self.players.forget(thread, &refused);
        }
        self.players.on_open(thread, path)
    }

    /// A job goes on making things from what it has read for as long as it keeps its mount.
    pub fn on_end(&self) {
        if self.has_read.load(Ordering::Relaxed) {
            self.history.on_read();
        }
        self.history.finish();
    }

    pub fn refuse(&self, refusal: Refusal) -> Errno {
        self.refuse_call(refusal, true)
    }

    /// A call `is_needed` unless it is the kernel's read-ahead.
    pub fn refuse_call(&self, refusal: Refusal, is_needed: bool) -> Errno {
        // A folder on the way has become a link.
        if matches!(refusal, Refusal::IsLink(_)) && self.views.newest().follows {
            return Errno::ESTALE;
        }
        self.refusals.report(refusal, is_needed)
    }

    /// False if each use of the name must come here.
    pub fn may_keep_name(&self, Seen { path, kind, .. }: &Seen, view: &View) -> bool {
        // Only so can an outsider's second try at an `open` be told from another's first.
        let may_be_reopened = view.follows && self.has_outsiders.load(Ordering::Relaxed);
        let is_shared = kind.file().is_some() && may_be_reopened;
        !is_shared && !self.players.awaits(path)
    }

    /// The kernel asks for attributes that it may not keep before each `open`. Only so does a pinned
    /// mount hear of a misled process before that reads a cached frame.
    pub fn attributes_ttl(&self, path: &SharePath, view: &View, newest: &View) -> Duration {
        if !view.follows && self.players.is_in_doubt(path) {
            Duration::ZERO
        } else {
            ttl(view, newest)
        }
    }

    fn expire_attributes(&self, inode: INodeNo) {
        self.kernel.wait().inval_inode(inode, -1, 0).ok();
    }

    /// Whether `thread` may be opening a frame that it must not get from the page cache.
    async fn needs_private_node(&self, thread: u32, seen: &Seen) -> bool {
        seen.kind.file().is_some()
            && !self.views.newest().follows
            && self.players.has_doubt(thread, &seen.path)
            && !is_in_stat(thread).await
    }

    pub fn note_caller(&self, thread: u32) {
        if thread == OUTSIDER {
            self.has_outsiders.store(true, Ordering::Relaxed);
        }
    }

    /// Something may be made from what the mount gives now.
    pub fn note_read(&self) {
        self.has_read.store(true, Ordering::Relaxed);
        if self.views.newest().follows {
            self.history.on_read()
        } else {
            self.history.on_unseen_reads()
        }
    }

    /// A refusal counts for every name through which the caller has reached `path`.
    async fn note_refused(&self, thread: u32, path: &SharePath, refusal: &Refusal, view: &View) {
        for name in self.players.names_of(thread, path) {
            self.players.on_look_up(thread, &name, Some(refusal), false).await;
            if !view.follows && self.players.awaits(&name) {
                let frames = self.inodes.lock().files(|it| differing_numbers(it, &name).is_some());
                frames.into_iter().for_each(|frame| self.expire_attributes(frame));
            }
        }
    }

    fn note_missing(&self, path: &SharePath, view: &View) {
        self.refusals.on_missing(path);
        self.history.with(|dates, now| dates.on_absent(path, view.stamp, now));
        self.note_look(path, view);
    }

    /// The kernel repeats a pinned mount's answer for as long as that lasts.
    fn note_look(&self, path: &SharePath, view: &View) {
        self.history.on_use(|dates, now| dates.on_looked(path, now));
        if !view.follows {
            self.note_read();
        }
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

    /// What `view`, which may move on, has where `inode` was `seen`. `None` if that is another by now.
    pub async fn confirm(
        &self,
        inode: INodeNo,
        seen: Seen,
        view: &mut Arc<View>,
    ) -> Result<Option<Seen>, Refusal> {
        if seen.number > view.stamp.number {
            *view = self.views.newest();
        }
        if seen.number == view.stamp.number {
            return Ok(Some(seen));
        }
        let Seen { path, kind, .. } = seen;
        let look_up = self.views.look_up(view, &path, !kind.is_folder());
        let kind = match self.outages.ask((path.clone(), None), look_up).await {
            Err(Refusal::NoSuchPath(_) | Refusal::IsLink(_)) => return Ok(None),
            kind => kind?,
        };
        let seen = self.date(path, kind, view);
        let is_it = self.inodes.lock().update(inode, &seen);
        Ok(is_it.then_some(seen))
    }

    pub fn seen(&self, inode: INodeNo) -> Result<Seen, Errno> {
        self.inodes.lock().seen(inode).ok_or(Errno::ESTALE)
    }

    pub fn new_handle(&self) -> FileHandle {
        FileHandle(self.next_handle.fetch_add(1, Ordering::Relaxed))
    }

    pub async fn check(&self) -> Result<(), Errno> {
        self.blocks.confirm().await.map_err(|refusal| self.refuse(refusal))
    }
}
