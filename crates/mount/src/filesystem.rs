//! The kernel's calls.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use countdown_client::{BlockReader, Kind, Listed, OpenFile};
use countdown_model::{Refusal, SharePath};
use fuser::{
    Errno, FileAttr, FileHandle, FopenFlags, Generation, INodeNo, InitFlags, KernelConfig,
    LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyDirectory, ReplyDirectoryPlus, ReplyEmpty,
    ReplyEntry, ReplyOpen, ReplyStatfs, ReplyXattr, Request,
};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::inodes::Inodes;
use crate::names::Names;
use crate::probes::{Frame, Probes};
use crate::process::Process;
use crate::reader::Reader;
use crate::refusals::{self, Refusals};
use crate::sequences::Sequences;

/// How long the kernel may keep names and attributes. A version never changes.
const CACHE_TTL: Duration = Duration::from_secs(365 * 24 * 3600);
/// Reads that the kernel may have waiting here on behalf of read-ahead.
const MAX_BACKGROUND_READS: u16 = 64;
/// The client ends every call that makes no progress. This is for a mount whose own process is
/// stopped: kernels that can will then fail its calls.
const KERNEL_TIMEOUT: Duration = Duration::from_secs(600);
/// The block size and the longest name that `statfs` reports.
const BLOCK_BYTES: u32 = 4096;
const NAME_BYTES: u32 = 255;
/// `.` and `..` come before a folder's entries.
const DOTS: [&str; 2] = [".", ".."];

/// Answers on the calling thread when it can, and never blocks it.
pub struct Filesystem {
    state: Arc<State>,
    runtime: Handle,
}

/// What all calls share.
pub struct State {
    pub blocks: BlockReader,
    pub inodes: Mutex<Inodes>,
    names: Names,
    probes: Mutex<Probes>,
    sequences: Mutex<Sequences>,
    readers: Mutex<HashMap<FileHandle, Arc<Reader>>>,
    next_handle: AtomicU64,
    refusals: Refusals,
}

/// One entry of a folder, on its way to the kernel.
struct Row<'a> {
    name: &'a str,
    attributes: FileAttr,
    /// Where the listing goes on after this entry.
    next: u64,
}

/// What became of a [`Row`].
enum Added {
    No,
    Name,
    /// With its attributes, so that the kernel now refers to the inode.
    Inode,
}

impl Filesystem {
    pub fn new(state: Arc<State>) -> Self {
        Self { state, runtime: Handle::current() }
    }

    /// Most calls are answered from a cache, and for those a change of thread would cost the most.
    fn answer<F>(&self, call: impl FnOnce(Arc<State>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let _runtime = self.runtime.enter();
        let mut call = Box::pin(call(self.state.clone()));
        if call.as_mut().now_or_never().is_none() {
            self.runtime.spawn(call);
        }
    }
}

impl fuser::Filesystem for Filesystem {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // Attributes always go with a listing. Left to choose, the kernel would look up each file
        // for programs such as `du` and `cp`, which read all the names first.
        let wanted = InitFlags::FUSE_PARALLEL_DIROPS | InitFlags::FUSE_DO_READDIRPLUS;
        // A kernel that lacks any of these is only slower, or more patient.
        config.add_capabilities(wanted & config.capabilities()).ok();
        config.set_max_background(MAX_BACKGROUND_READS).ok();
        config.set_request_timeout(KERNEL_TIMEOUT).ok();
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        // Every name in a share is UTF-8.
        let Some(name) = name.to_str().map(str::to_owned) else {
            return reply.error(Errno::ENOENT);
        };
        let thread = request.pid();
        self.answer(|state| async move {
            match state.look_up(parent, &name, thread).await {
                Ok(attributes) => reply.entry(&CACHE_TTL, &attributes, Generation(0)),
                Err(errno) => reply.error(errno),
            }
        });
    }

    /// `df` hides a filesystem of no blocks, and the real size would cost a listing of everything.
    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        reply.statfs(1, 0, 0, 0, 0, BLOCK_BYTES, NAME_BYTES, BLOCK_BYTES);
    }

    fn forget(&self, _: &Request, inode: INodeNo, references: u64) {
        self.state.inodes.lock().forget(inode, references);
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        match self.state.node(inode) {
            Ok((_, kind)) => {
                let attributes = self.state.inodes.lock().attributes(inode, &kind);
                reply.attr(&CACHE_TTL, &attributes);
            }
            Err(errno) => reply.error(errno),
        }
    }

    /// The kernel follows it, by looking up its target in this same view.
    fn readlink(&self, _: &Request, inode: INodeNo, reply: ReplyData) {
        match self.state.node(inode) {
            Ok((_, Kind::Link(link))) => reply.data(link.target().as_bytes()),
            Ok(_) => reply.error(Errno::EINVAL),
            Err(errno) => reply.error(errno),
        }
    }

    fn getxattr(&self, _: &Request, inode: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        if inode != INodeNo::ROOT || name != refusals::ATTRIBUTE {
            // Unlike "no such attribute", this keeps `ls -l` from asking again for every file.
            return reply.error(Errno::ENOTSUP);
        }
        let value = self.state.refusals.to_json();
        match room as usize {
            0 => reply.size(value.len() as u32),
            room if room < value.len() => reply.error(Errno::ERANGE),
            _ => reply.data(&value),
        }
    }

    fn open(&self, request: &Request, inode: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let flags = FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
        match self.state.open(inode, request.pid()) {
            Ok(handle) => reply.opened(handle, flags),
            Err(errno) => reply.error(errno),
        }
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let Some(reader) = self.state.readers.lock().get(&handle).cloned() else {
            return reply.error(Errno::EBADF);
        };
        self.answer(|state| async move {
            match reader.read(offset, length).await {
                Ok(bytes) => {
                    reply.data(&bytes);
                    if reader.completes(&bytes) {
                        state.read_on_from(&reader.file);
                    }
                }
                Err(refusal) => reply.error(state.refuse(refusal)),
            }
        });
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.state.readers.lock().remove(&handle);
        reply.ok();
    }

    /// Lists nothing yet: programs also open a folder only to open a path below it.
    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        match self.state.check() {
            Ok(()) => reply.opened(FileHandle(0), FopenFlags::empty()),
            Err(errno) => reply.error(errno),
        }
    }

    fn readdir(
        &self,
        _: &Request,
        at: INodeNo,
        _: FileHandle,
        from: u64,
        mut reply: ReplyDirectory,
    ) {
        self.answer(|state| async move {
            let add = |Row { name, attributes, next }: Row| {
                let full = reply.add(attributes.ino, next, attributes.kind, name);
                if full { Added::No } else { Added::Name }
            };
            match state.list(at, from, add).await {
                Ok(()) => reply.ok(),
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn readdirplus(
        &self,
        _: &Request,
        at: INodeNo,
        _: FileHandle,
        from: u64,
        mut reply: ReplyDirectoryPlus,
    ) {
        self.answer(|state| async move {
            let add = |Row { name, attributes, next }: Row| {
                let full = reply.add(next, name, &CACHE_TTL, &attributes, Generation(0));
                if full { Added::No } else { Added::Inode }
            };
            match state.list(at, from, add).await {
                Ok(()) => reply.ok(),
                Err(errno) => reply.error(errno),
            }
        });
    }
}

impl State {
    pub fn new(blocks: BlockReader) -> Self {
        Self {
            names: Names::new(blocks.clone()),
            probes: Mutex::new(Probes::new()),
            sequences: Mutex::new(Sequences::new(blocks.most_bytes())),
            blocks,
            inodes: Mutex::new(Inodes::new()),
            readers: Mutex::default(),
            next_handle: AtomicU64::default(),
            refusals: Refusals::default(),
        }
    }

    async fn look_up(&self, parent: INodeNo, name: &str, thread: u32) -> Result<FileAttr, Errno> {
        let (folder, _) = self.node(parent)?;
        // Parsing finds either Unicode spelling.
        let path = format!("{}/{name}", folder.as_str()).parse().map_err(|r| self.refuse(r))?;
        let known = self.inodes.lock().kind_of(&path);
        let kind = match known {
            Some(kind) => Ok(kind),
            None => self.names.look_up(&path).await,
        };
        if let Some(frame) = Frame::of(&path) {
            let process = Process::of(thread);
            self.probes.lock().on_look_up(process, frame, kind.as_ref().err());
        }
        let kind = kind.map_err(|refusal| self.refuse(refusal))?;
        let mut inodes = self.inodes.lock();
        let attributes = inodes.attributes(inodes.number(&path, &kind), &kind);
        inodes.refer(attributes.ino, path, kind);
        Ok(attributes)
    }

    fn open(&self, inode: INodeNo, thread: u32) -> Result<FileHandle, Errno> {
        let (path, Kind::File(entry)) = self.node(inode)? else { return Err(Errno::EISDIR) };
        // Marked first, so that a revocation either purges the file or refuses this call.
        self.inodes.lock().mark_opened(inode);
        self.check()?;
        if let Some(frame) = Frame::of(&path) {
            let process = Process::of(thread);
            self.probes.lock().on_open(process, frame).map_err(|refusal| self.refuse(refusal))?;
        }
        self.names.note_opened(&path);
        let handle = FileHandle(self.next_handle.fetch_add(1, Ordering::Relaxed));
        self.readers.lock().insert(handle, Arc::new(Reader::new(self.blocks.file(path, entry))));
        Ok(handle)
    }

    fn read_on_from(&self, file: &OpenFile) {
        let prefetches = self.sequences.lock().on_read_whole(file.path(), file.entry().size);
        for prefetch in prefetches {
            tokio::spawn(prefetch.fetch(self.blocks.clone()));
        }
    }

    /// Offers `add` the folder's rows, starting at position `from`, until it takes no more.
    async fn list(
        &self,
        inode: INodeNo,
        from: u64,
        mut add: impl FnMut(Row) -> Added,
    ) -> Result<(), Errno> {
        self.check()?;
        let (folder, _) = self.node(inode)?;
        let listed = self.blocks.capability().list(&folder).await.map_err(|r| self.refuse(r))?;
        let Listed::Folder { entries, .. } = listed else { return Err(Errno::ENOTDIR) };
        let mut inodes = self.inodes.lock();
        for position in from as usize..DOTS.len() + entries.len() {
            let entry = position.checked_sub(DOTS.len()).map(|index| &entries[index]);
            let (name, path, kind) = match entry {
                Some(entry) => {
                    let path = folder.join(&entry.name).map_err(|refusal| self.refuse(refusal))?;
                    (entry.spelled(), path, entry.kind.clone())
                }
                None if position == 0 => (DOTS[0], folder.clone(), Kind::Folder(None)),
                None => (DOTS[1], folder.parent().unwrap_or_default(), Kind::Folder(None)),
            };
            let attributes = inodes.attributes(inodes.number(&path, &kind), &kind);
            match add(Row { name, attributes, next: position as u64 + 1 }) {
                Added::No => break,
                Added::Inode if entry.is_some() => inodes.refer(attributes.ino, path, kind),
                Added::Inode | Added::Name => {}
            }
        }
        Ok(())
    }

    fn node(&self, inode: INodeNo) -> Result<(SharePath, Kind), Errno> {
        self.inodes.lock().get(inode).ok_or(Errno::ESTALE)
    }

    fn check(&self) -> Result<(), Errno> {
        self.blocks.check().map_err(|refusal| self.refuse(refusal))
    }

    fn refuse(&self, refusal: Refusal) -> Errno {
        self.blocks.learn(&refusal);
        self.refusals.report(refusal)
    }
}
