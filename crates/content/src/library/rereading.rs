//! Reads a copy from its disk, past the page cache, to find rot before a holder does.

use std::ops::ControlFlow;

use countdown_host::durable;
use countdown_model::{Refusal, SharePath};
use rayon::prelude::*;

use super::copy::FileCopy;
use super::problems;
use super::served_file::ServedFile;
use super::stored_version::StoredVersion;
use crate::fault::Fault;
use crate::range::Blocks;

const READ_BYTES: u32 = 1 << 20;
/// The part of a file that one thread takes. It bounds the memory for checked hashes.
const PART_BYTES: u64 = 64 << 20;
/// Enough to keep a disk or a file server busy.
pub(super) const THREADS: usize = 8;

/// How a version's files are read.
#[derive(Clone, Copy, Debug)]
pub enum Pass {
    /// Several files at a time.
    Fast,
    /// One read at a time, starting where this number says. With a random one, a device that never
    /// runs for a whole pass still comes to every file.
    Slow { start: u64 },
}

impl Pass {
    pub(super) fn threads_and_start(self) -> (usize, u64) {
        match self {
            Self::Fast => (THREADS, 0),
            Self::Slow { start } => (1, start),
        }
    }
}

/// The offset and length of a read that failed, and why it did.
type Failure = ((u64, u32), Fault);

pub(super) struct Rereader<'a> {
    pub version: &'a StoredVersion,
    pub pass: Pass,
    /// Is given the bytes of each read. It may sleep, or end the reading, which then fails.
    pub after_read: &'a (dyn Fn(u64) -> ControlFlow<()> + Sync),
}

impl Rereader<'_> {
    /// Whether `copy` has the bytes of the version's file `path`. If not, it is withdrawn.
    pub fn passes(&self, path: &SharePath, copy: &FileCopy) -> Result<bool, Refusal> {
        let (range, fault) = match self.read(path, copy) {
            Ok(()) => return Ok(true),
            // Such as a lack of descriptors, which says nothing against the copy.
            Err((_, Fault::Unserved(why))) => return Err(Refusal::Unavailable(why.to_string())),
            Err(failure) => failure,
        };
        // The cache may still have the right bytes, which would make the finding look out of date.
        copy.open(path).and_then(|file| durable::settle(&file)).ok();
        let StoredVersion { share_dir, root, .. } = self.version;
        // Whoever holds the lock is about to clear the notes that it started with, and any others.
        let _alone = share_dir.lock()?;
        if self.version.copy_of(path).ok().flatten().as_ref() == Some(copy) {
            problems::withdraw(share_dir, *root, path, range, &fault);
        } else {
            tracing::warn!("the copy of `{path}` of {} is damaged: {fault}", share_dir.name);
        }
        share_dir.inventory.distrust(vec![copy.clone()]);
        Ok(false)
    }

    /// Reads all of `copy`, and withdraws nothing.
    pub fn read(&self, path: &SharePath, copy: &FileCopy) -> Result<(), Failure> {
        let parts = copy.entry.size.div_ceil(PART_BYTES).max(1);
        let first = self.pass.threads_and_start().1 % parts;
        let read = |number| self.read_part(path, copy, (first + number) % parts * PART_BYTES);
        (0..parts).into_par_iter().try_for_each(read)
    }

    fn read_part(&self, path: &SharePath, copy: &FileCopy, part: u64) -> Result<(), Failure> {
        let file = ServedFile::open(self.version, copy, path);
        let file =
            file.and_then(|it| it.require_live().map(|()| it)).map_err(|it| ((part, 1), it))?;
        let offsets = (part..part + PART_BYTES).step_by(READ_BYTES as usize);
        let mut scratch = Vec::new();
        for blocks in offsets.map_while(|it| Blocks::touched_by(copy.entry, it, READ_BYTES)) {
            let read = file.check(&blocks, &mut scratch);
            match (self.after_read)(blocks.wanted.len() as u64) {
                ControlFlow::Continue(()) => read,
                _ => Err(Refusal::Unavailable("it was broken off".into()).into()),
            }
            .map_err(|fault| (blocks.range(), fault))?;
        }
        Ok(())
    }
}
