//! The kernel's calls.

use std::ffi::OsStr;
use std::io;
use std::pin::pin;
use std::sync::Arc;

use fuser::{
    Errno, FileHandle, FopenFlags, Generation, INodeNo, InitFlags, KernelConfig, LockOwner,
    OpenFlags, ReplyAttr, ReplyData, ReplyDirectory, ReplyDirectoryPlus, ReplyEmpty, ReplyEntry,
    ReplyOpen, ReplyStatfs, ReplyXattr, Request, RequestId,
};
use futures::FutureExt;
use tokio::runtime::Handle;

use crate::callers::{Caller, Callers};
use crate::folders::{Added, Folders, Row};
use crate::state::State;
use crate::{mixing, refusals};

/// The kernel queues every read past this many, even one that the cache could answer. Each thread
/// has only a few waiting, so the limit is as high as it goes.
const MAX_BACKGROUND_READS: u16 = u16::MAX;
/// The block size and the longest name that `statfs` reports.
const BLOCK_BYTES: u32 = 4096;
const NAME_BYTES: u32 = 255;

/// Answers on the calling thread when it can, and never blocks it.
pub struct Filesystem {
    state: Arc<State>,
    folders: Arc<Folders>,
    callers: Callers,
    runtime: Handle,
}

impl Filesystem {
    pub fn new(state: Arc<State>) -> Self {
        let folders = Arc::new(Folders::new(state.clone()));
        Self { state, folders, callers: Callers::default(), runtime: Handle::current() }
    }

    /// Most calls are answered from a cache, and for those a change of thread would cost the most.
    fn answer<F>(&self, request: &Request, call: impl FnOnce(Arc<State>, Caller) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let _runtime = self.runtime.enter();
        let mut call = Box::pin(call(self.state.clone(), self.callers.of(request)));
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
        // A kernel that lacks any of these is only slower.
        config.add_capabilities(wanted & config.capabilities()).ok();
        config.set_max_background(MAX_BACKGROUND_READS).ok();
        // No limit is put on a call's time. The kernel would end the whole mount for one slow read,
        // and the client already ends every call that makes no progress.
        Ok(())
    }

    /// If this comes before the call has begun to wait, fuser repeats it afterwards.
    fn interrupt(&self, _: &Request, call: RequestId) -> Result<(), Errno> {
        self.callers.on_signal(call);
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        // Every name in a share is UTF-8.
        let Some(name) = name.to_str().map(str::to_owned) else {
            return reply.error(Errno::ENOENT);
        };
        self.answer(request, |state, caller| async move {
            match caller.unless_killed(state.look_up(parent, &name, caller.thread)).await {
                Ok(((attributes, ttl), name_ttl)) => {
                    reply.entry_with_ttls(&ttl, &name_ttl, &attributes, Generation(0))
                }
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

    fn getattr(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: Option<FileHandle>,
        reply: ReplyAttr,
    ) {
        self.answer(request, |state, caller| async move {
            let attributes = state.attributes(inode, caller.thread, handle.is_some());
            match caller.unless_killed(attributes).await {
                Ok((attributes, ttl)) => reply.attr(&ttl, &attributes),
                Err(errno) => reply.error(errno),
            }
        });
    }

    /// The kernel follows it, by looking up its target in this same view.
    fn readlink(&self, request: &Request, inode: INodeNo, reply: ReplyData) {
        self.answer(request, |state, caller| async move {
            match caller.unless_killed(state.link(inode, caller.thread)).await {
                Ok(link) => reply.data(link.target().as_bytes()),
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn getxattr(
        &self,
        request: &Request,
        inode: INodeNo,
        name: &OsStr,
        room: u32,
        reply: ReplyXattr,
    ) {
        let send = move |reply: ReplyXattr, value: Vec<u8>| match room as usize {
            0 => reply.size(value.len() as u32),
            room if room < value.len() => reply.error(Errno::ERANGE),
            _ => reply.data(&value),
        };
        match name.to_str().filter(|_| inode == INodeNo::ROOT) {
            Some(refusals::ATTRIBUTE) => send(reply, self.state.refusals.to_json()),
            Some(mixing::ATTRIBUTE) => self.answer(request, |state, caller| async move {
                match caller.unless_killed(state.delivered.check().map(|it| Ok(it.err()))).await {
                    Ok(mixed) => send(reply, serde_json::to_vec(&mixed).expect("it has no map")),
                    Err(errno) => reply.error(errno),
                }
            }),
            // Unlike "no such attribute", this keeps `ls -l` from asking again for every file.
            _ => reply.error(Errno::ENOTSUP),
        }
    }

    fn open(&self, request: &Request, inode: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        if !self.state.views.newest().follows {
            // The kernel takes this for success, and never asks again. See `pinned.rs`.
            return reply.error(Errno::ENOSYS);
        }
        let flags = FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
        self.answer(request, |state, caller| async move {
            match caller.unless_killed(state.open(inode, caller.thread)).await {
                Ok(handle) => reply.opened(handle, flags),
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn read(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u32,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.answer(request, |state, caller| async move {
            let read = async {
                let reader = state.reader((inode, handle), offset, caller.thread).await?;
                reader.read(offset, length, &state.outages).await.map_err(|refusal| {
                    state.refuse_call(refusal, reader.on_refused(offset, length, flags))
                })
            };
            match caller.unless_killed(pin!(read)).await {
                Ok(bytes) => reply.data(&bytes),
                Err(errno) => {
                    state.repeats.on_refused(caller.thread, (inode, offset)).await;
                    reply.error(errno)
                }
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
    fn opendir(&self, request: &Request, inode: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let folders = self.folders.clone();
        self.answer(request, |_, caller| async move {
            match caller.unless_killed(folders.open(inode, caller.thread)).await {
                Ok(handle) => reply.opened(handle, FopenFlags::empty()),
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn releasedir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        self.folders.close(handle);
        reply.ok();
    }

    fn readdir(
        &self,
        request: &Request,
        at: INodeNo,
        handle: FileHandle,
        from: u64,
        mut reply: ReplyDirectory,
    ) {
        let folders = self.folders.clone();
        self.answer(request, |_, caller| async move {
            let add = |Row { name, attributes, next, .. }: Row| {
                let full = reply.add(attributes.ino, next, attributes.kind, name);
                if full { Added::No } else { Added::Name }
            };
            match caller.unless_killed(folders.list(at, handle, from, add)).await {
                Ok(()) => reply.ok(),
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn readdirplus(
        &self,
        request: &Request,
        at: INodeNo,
        handle: FileHandle,
        from: u64,
        mut reply: ReplyDirectoryPlus,
    ) {
        let folders = self.folders.clone();
        self.answer(request, |_, caller| async move {
            let add = |Row { name, attributes, ttl, name_ttl, next }: Row| {
                let full =
                    reply.add_with_ttls(next, name, &ttl, &name_ttl, &attributes, Generation(0));
                if full { Added::No } else { Added::Inode }
            };
            match caller.unless_killed(folders.list(at, handle, from, add)).await {
                Ok(()) => reply.ok(),
                Err(errno) => reply.error(errno),
            }
        });
    }
}
