//! A file on its way in, under its [hidden](crate::hidden) name.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

use countdown_host::blocking::InPlace;
use countdown_host::durable;
use countdown_model::Hash;
use countdown_model::delivery::{Content, PIECE_BYTES};
use rustix::fs::{Mode, OFlags};

use crate::hidden::Hidden;
use crate::locks::Lock;
use crate::spot::{Spot, hash_of};
use crate::store::Store;

/// Its lock keeps every other connection from writing to it.
pub struct Staged {
    store: Arc<Store>,
    place: Hidden,
    _lock: Lock<String>,
    file: InPlace<File>,
    content: Content,
    pub length: u64,
    /// Of all its bytes, unless an earlier try wrote some.
    hasher: Option<blake3::Hasher>,
}

/// A file that lacks pieces, and is closed and unlocked until the next comes.
pub struct Closed {
    place: Hidden,
    content: Content,
    length: u64,
}

impl Closed {
    /// `None` if another connection has gone on with the file.
    pub fn open(self, store: &Arc<Store>) -> io::Result<Option<Staged>> {
        let Some(lock) = store.staged.try_lock(&self.place.name) else { return Ok(None) };
        match Staged::open(store, (self.place, lock), self.content, OFlags::empty()) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            staged => Ok(Some(staged?).filter(|it| it.length == self.length)),
        }
    }
}

impl Staged {
    /// `flags` say whether to create it. Fails at once if the disk has no room for the rest.
    pub fn open(
        store: &Arc<Store>,
        (place, _lock): (Hidden, Lock<String>),
        content: Content,
        flags: OFlags,
    ) -> io::Result<Self> {
        let folder = store.layout.open(&place.folder)?;
        let flags = flags | OFlags::RDWR | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let mode = Mode::from_raw_mode(if content.executable { 0o777 } else { 0o666 });
        let file = File::from(rustix::fs::openat(&folder, &place.name, flags, mode)?);
        let (found, file) = (file.metadata()?, InPlace::new(file));
        let length = match found.len() {
            whole if whole == content.size => whole,
            part => part.min(content.size) / PIECE_BYTES * PIECE_BYTES,
        };
        let hasher = (found.len() == 0).then(blake3::Hasher::new);
        let staged = Self { store: store.clone(), place, _lock, file, content, length, hasher };
        // Another user of the folder may have linked one of the receiver's files here.
        if !found.is_file() || (found.nlink() > 1 && length < content.size) {
            staged.delete();
            return Err(ErrorKind::NotFound.into());
        }
        let disk = rustix::fs::fstatvfs(&folder)?;
        if disk.f_blocks > 0 && content.size - length > disk.f_bavail.saturating_mul(disk.f_frsize)
        {
            if found.len() == 0 {
                staged.delete();
            }
            return Err(ErrorKind::StorageFull.into());
        }
        Ok(staged)
    }

    /// From here on the file counts as resumed, so only the disk's bytes will prove it whole.
    pub fn close(self) -> Closed {
        Closed { place: self.place, content: self.content, length: self.length }
    }

    /// The length of the piece that it needs next, or 0 if it is whole.
    pub fn next_piece(&self) -> usize {
        self.content.piece_at(self.length)
    }

    pub fn is_resumed(&self) -> bool {
        self.hasher.is_none()
    }

    /// A failure deletes the file, which gives a full disk its room back.
    pub fn append(&mut self, piece: &[u8]) -> io::Result<()> {
        self.file.write_all_at(piece, self.length).inspect_err(|_| self.delete())?;
        durable::start_writing(&self.file, self.length, piece.len());
        if let Some(hasher) = &mut self.hasher {
            hasher.update(piece);
        }
        self.length += piece.len() as u64;
        Ok(())
    }

    /// Syncs and closes a whole file. One that does not match its hash is deleted.
    pub fn seal(self) -> io::Result<Option<Hidden>> {
        let hash = match &self.hasher {
            Some(hasher) => {
                self.file.sync_all().inspect_err(|_| self.delete())?;
                Hash(hasher.finalize().into())
            }
            // The earlier try may have seen a sync fail, so only the disk's bytes count.
            None => match durable::settle(&self.file).and_then(|()| hash_of(&self.file)) {
                Err(error) if durable::is_lost(&error) => Hash::default(),
                hash => hash?,
            },
        };
        if hash != self.content.hash {
            self.delete();
            return Ok(None);
        }
        Ok(Some(self.place))
    }

    fn delete(&self) {
        Spot::of_hidden(&self.store.layout, &self.place).and_then(|it| it.remove_file()).ok();
    }
}
