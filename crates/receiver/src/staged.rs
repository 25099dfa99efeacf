//! A file on its way in. Its name comes from what it will be, so a repeat finds it and goes on.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use countdown_model::delivery::{Content, PIECE_BYTES};
use countdown_model::{CapId, Hash, SharePath};

use crate::area::Area;
use crate::locks::Lock;

/// Its lock keeps every other connection from writing to it once it is verified.
pub struct Staged {
    pub place: Lock<PathBuf>,
    file: File,
    content: Content,
    pub length: u64,
    /// Of all its bytes, unless an earlier try wrote some.
    hasher: Option<blake3::Hasher>,
}

/// A file that lacks pieces, and is closed and unlocked until the next comes.
pub struct Closed {
    pub place: PathBuf,
    content: Content,
    length: u64,
}

impl Closed {
    /// `None` if another connection has gone on with the file.
    pub fn open(self, place: Lock<PathBuf>, is_private: bool) -> io::Result<Option<Staged>> {
        if !place.key.exists() {
            return Ok(None);
        }
        Ok(Some(Staged::open(place, self.content, is_private)?)
            .filter(|it| it.length == self.length))
    }
}

impl Staged {
    /// From here on the file counts as resumed, so only the disk's bytes will prove it whole.
    pub fn close(self) -> Closed {
        Closed { place: self.place.key.clone(), content: self.content, length: self.length }
    }

    pub fn place_of(area: &Area, cap: CapId, path: &SharePath, content: Content) -> PathBuf {
        area.staging(cap).join(Self::name_of(path, content))
    }

    pub fn name_of(path: &SharePath, content: Content) -> String {
        let key = serde_json::to_vec(&(path, content)).expect("it is plain data");
        blake3::hash(&key).to_hex()[..32].into()
    }

    /// Fails at once if the disk has no room for the rest. No other user can reach a file that `is_private`.
    pub fn open(place: Lock<PathBuf>, content: Content, is_private: bool) -> io::Result<Self> {
        let found = fs::metadata(&place.key).ok();
        // Where a move takes a link and an unlink, a kill can leave both names.
        if found.as_ref().is_some_and(|it| it.nlink() > 1) {
            fs::remove_file(&place.key)?;
        }
        let length = match found.filter(|it| it.nlink() == 1).map_or(0, |it| it.len()) {
            whole if whole == content.size => whole,
            part => part.min(content.size) / PIECE_BYTES * PIECE_BYTES,
        };
        let folder = place.key.parent().expect("it is in an area");
        let disk = rustix::fs::statvfs(folder.parent().expect("so is its folder"))?;
        if disk.f_blocks > 0 && content.size - length > disk.f_bavail.saturating_mul(disk.f_frsize)
        {
            return Err(ErrorKind::StorageFull.into());
        }
        let mut options = File::options();
        options.read(true).write(true).create(true);
        options.mode(if content.executable { 0o777 } else { 0o666 });
        let file = loop {
            match options.open(&place.key) {
                // The sweep removes a folder whenever it is empty.
                Err(error) if error.kind() == ErrorKind::NotFound => match fs::create_dir(folder) {
                    Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                    _ => {}
                },
                file => break file?,
            }
        };
        close_if(is_private, folder);
        Ok(Self { place, file, content, length, hasher: (length == 0).then(blake3::Hasher::new) })
    }

    /// Makes the whole file at `from` the one that is staged at `place`.
    pub fn take_in(from: &Path, place: &Lock<PathBuf>, is_private: bool) -> io::Result<()> {
        let folder = place.key.parent().expect("it is in an area");
        fs::create_dir(folder).ok();
        close_if(is_private, folder);
        fs::rename(from, &place.key)
    }

    /// [`Self::take_in`] for a file that no rename brings to `place`.
    pub fn copy_in(
        from: &Path,
        place: Lock<PathBuf>,
        content: Content,
        is_private: bool,
    ) -> io::Result<()> {
        let mut copy = Self::open(place, content, is_private)?;
        io::copy(&mut File::open(from)?, &mut copy.file).inspect_err(|_| copy.delete())?;
        fs::remove_file(from)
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
        countdown_host::durable::start_writing(&self.file, self.length, piece.len());
        self.hasher.as_mut().map(|hasher| hasher.update(piece));
        self.length += piece.len() as u64;
        Ok(())
    }

    /// Syncs and closes a whole file, and gives its status. One that does not match its hash is deleted.
    pub fn seal(self) -> io::Result<Option<(Lock<PathBuf>, fs::Metadata)>> {
        let verify = || -> io::Result<bool> {
            let hash = match &self.hasher {
                Some(hasher) => self.file.sync_all().map(|()| Hash(hasher.finalize().into()))?,
                // The earlier try may have seen a sync fail, so only the disk's bytes count.
                None => countdown_host::durable::settle(&self.file)
                    .and_then(|()| hash_of(&self.file))?,
            };
            Ok(hash == self.content.hash)
        };
        if !verify().inspect_err(|_| self.delete())? {
            self.delete();
            return Ok(None);
        }
        drop(self.file);
        let status = fs::metadata(&self.place.key)?;
        Ok(Some((self.place, status)))
    }

    fn delete(&self) {
        fs::remove_file(&self.place.key).ok();
    }
}

/// Shuts other users out of `folder`. A disk that keeps no modes has no private folder either.
fn close_if(is_private: bool, folder: &Path) {
    if is_private {
        fs::set_permissions(folder, fs::Permissions::from_mode(0o700)).ok();
    }
}

/// Reads from the file's position to its end.
pub fn hash_of(file: &File) -> io::Result<Hash> {
    Ok(Hash(blake3::Hasher::new().update_reader(file)?.finalize().into()))
}
