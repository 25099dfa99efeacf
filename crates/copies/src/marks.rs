//! What a record says about one name, and how far that makes the thing there the copy's.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use countdown_content::{Attributes, Kind, Modified};
use countdown_model::Hash;
use countdown_model::delivery::link_hash;
use rustix::fs::fstatfs;

use super::attributes::is_rounded;

pub(super) type Key = [u8; 16];

/// The bytes of a mark that stand for the content. The others say how it came there.
const CONTENT_BYTES: usize = 10;
/// FAT, exFAT, FUSE, CIFS and SMB2, which may number a file anew each time that they load it.
const RENUMBERING: [u32; 5] = [0x4d44, 0x2011_bab0, 0x6573_5546, 0xff53_4d42, 0xfe53_4d42];
/// FAT stores local times, which another time zone shifts by a multiple of this many seconds.
const TIME_ZONE_STEP: i64 = 900;
const NFS: u32 = 0x6969;
/// It may number a folder anew, but not a file.
const OVERLAY: u32 = 0x794c_7630;

/// What a name holds, in short. As it is made, it says only that this was found there. That is also
/// all that the marks of release 0.4 prove.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Mark(pub(crate) Key);

/// Tells a file from another with the same bytes, as far as its file system can.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Identity(Option<(u64, u128)>);

/// How far something is the copy's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Claim {
    /// It is the user's.
    None,
    /// A cached listing has it under that name, and nothing says which share that listing is of.
    Unlabelled,
    /// A cached listing, or the record of another copy, has it under that name.
    Listed,
    /// It has been equal to the share's, but the user may have made it.
    Found,
    Written,
}

impl Mark {
    pub(crate) const FOLDER: Self = Self([0; 16]);
    /// On the top folder: the files from before there was a record have been looked for.
    pub(crate) const SEARCHED: Self = Self([1; 16]);
    /// At a file's [place for modes](super::record::Place::of_mode): the share has it executable.
    pub(crate) const EXECUTABLE: Self = Self([2; 16]);
    /// At the top folder's place for modes: the record has those marks, as one of release 0.6 has not.
    pub(crate) const HAS_MODES: Self = Self([3; 16]);
    /// The opposite of [`Self::EXECUTABLE`], in a record that lacks [`Self::HAS_MODES`].
    pub(crate) const PLAIN: Self = Self([4; 16]);
    /// In place of [`Self::HAS_MODES`]: such marks have been made from the cached listings.
    pub(crate) const MODES_SOUGHT: Self = Self([5; 16]);
    /// At a path's place for coverage: a download has looked for all that the share has there.
    pub(crate) const COVERED: Self = Self([6; 16]);
    /// At the top folder's place for coverage: the record has those marks, as one of release 0.7 has not.
    pub(crate) const HAS_COVERAGE: Self = Self([7; 16]);
    /// At a path's place for doubts: the folder may be a backup or have moved, and no download has looked since.
    pub(crate) const UNCONFIRMED: Self = Self([8; 16]);
    /// The same in a folder that began with no fetched file: only an earlier folder at its path had this.
    pub(crate) const INHERITED: Self = Self([9; 16]);
    /// At a path's place for doubts: a download was about to give a file or link this name.
    pub(crate) const ARRIVING: Self = Self([10; 16]);

    /// At the place for disks: the copy's files below `path` are on a disk that is mounted there.
    pub(crate) fn disk(path: &str) -> Self {
        Self([11; 16]).with(path.as_bytes())
    }

    pub fn of(kind: &Kind) -> Self {
        match kind {
            Kind::File(file) => Self::file(file.hash),
            Kind::Link(link) => Self::link(link.target().as_bytes()),
            Kind::Folder(_) => Self::FOLDER,
        }
    }

    pub(crate) fn file(hash: Hash) -> Self {
        Self(std::array::from_fn(|at| hash.0[at]))
    }

    pub(crate) fn of_content(content: [u8; CONTENT_BYTES]) -> Self {
        Self(std::array::from_fn(|at| content.get(at).copied().unwrap_or(0)))
    }

    pub(crate) fn link(target: &[u8]) -> Self {
        Self::file(link_hash(target))
    }

    /// The copy wrote this content as that very file.
    pub(crate) fn written(self, Identity(identity): Identity) -> Self {
        let (inode, born) = identity.unwrap_or_default();
        self.with(&[&inode.to_le_bytes()[..], &born.to_le_bytes()].concat())
    }

    /// The copy is about to make this link or folder, which has no identity yet.
    pub(crate) fn intended(self) -> Self {
        self.with(b"intended")
    }

    /// A put has sent this content, or an edit of it. To a download it is merely found.
    pub(crate) fn put(self) -> Self {
        self.with(b"put")
    }

    /// At a path's place for the copy's own past: its last delivery left this content there.
    pub(crate) fn delivered(self) -> Self {
        self.with(b"delivered")
    }

    /// At the same place: one of its deliveries has replaced or deleted this content.
    pub(crate) fn past(self) -> Self {
        self.with(b"past")
    }

    /// At a path's place for submissions: the copy has last submitted this content there.
    pub(crate) fn submitted(self) -> Self {
        self.with(b"submitted")
    }

    /// At the same place: the mirrors have confirmed it.
    pub(crate) fn mirrored(self) -> Self {
        self.with(b"mirrored")
    }

    pub fn listed(self) -> Self {
        self.with(b"listed")
    }

    pub fn unlabelled(self) -> Self {
        self.with(b"unlabelled")
    }

    pub(crate) fn is_a_doubt(self) -> bool {
        self == Self::UNCONFIRMED || self == Self::INHERITED
    }

    /// False for a folder's mark, and for those above that state some fact.
    pub(crate) fn has_content(self) -> bool {
        self.content() != [self.0[0]; CONTENT_BYTES]
    }

    pub(crate) fn content(self) -> [u8; CONTENT_BYTES] {
        std::array::from_fn(|at| self.0[at])
    }

    /// What this mark says of a thing that has `content` and `identity`.
    pub(crate) fn claim(self, content: Self, identity: Identity) -> Claim {
        // A file that had no identity when it was written is known by its bytes alone.
        let written =
            [content.written(identity), content.written(Identity(None)), content.intended()];
        if self.content() != content.content() {
            Claim::None
        } else if written.contains(&self) {
            Claim::Written
        } else if self == content.listed() {
            Claim::Listed
        } else if self == content.unlabelled() {
            Claim::Unlabelled
        } else {
            Claim::Found
        }
    }

    fn with(mut self, origin: &[u8]) -> Self {
        let tail = &mut self.0[CONTENT_BYTES..];
        tail.copy_from_slice(&blake3::hash(origin).as_bytes()[..tail.len()]);
        self
    }
}

impl Identity {
    /// The inode's number and its time of birth, as a number is given out again at once. On a disk
    /// that keeps neither, a file's time of modification.
    pub fn of(file: &File) -> io::Result<Self> {
        Self::on(file_system(file)?, file)
    }

    /// For a file that has just been given `attributes`. A disk that did not take that time may
    /// change its own at any moment, so a file has no identity there.
    pub fn once_given(file: &File, attributes: Attributes) -> io::Result<Self> {
        let (kind, found) = (file_system(file)?, file.metadata()?);
        let time = Modified::new(found.mtime(), found.mtime_nsec() as u32);
        let has_time = attributes.modified.is_some_and(|given| is_rounded(time, given));
        if has_time || !RENUMBERING.contains(&kind) { Self::on(kind, file) } else { Ok(Self(None)) }
    }

    /// For what may be a link in `folder`. Some file systems follow one that is asked for their type.
    pub fn within(folder: &OwnedFd, handle: &File) -> io::Result<Self> {
        let is_link = handle.metadata()?.is_symlink();
        Self::on(if is_link { file_system(folder) } else { file_system(handle) }?, handle)
    }

    /// Tells a copy from another that is at its path at other times, as disks that take turns are.
    /// A change of this loses nothing, so it uses a time of birth wherever there is one.
    pub fn of_copy(top: &File) -> io::Result<Self> {
        Self::as_far_as_kept(file_system(top)?, top)
    }

    fn on(kind: u32, file: &File) -> io::Result<Self> {
        if !RENUMBERING.contains(&kind) {
            return Self::as_far_as_kept(kind, file);
        }
        let found = file.metadata()?;
        Ok(Self(found.is_file().then(|| (1, found.mtime().rem_euclid(TIME_ZONE_STEP) as u128))))
    }

    fn as_far_as_kept(kind: u32, file: &File) -> io::Result<Self> {
        let found = file.metadata()?;
        let born = found.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let is_renumbered = RENUMBERING.contains(&kind) || (kind == OVERLAY && found.is_dir());
        let inode = if is_renumbered { 0 } else { found.ino() };
        Ok(Self(Some((inode, born.unwrap_or_default().as_nanos()))))
    }

    pub fn to_hex(self) -> String {
        hex::encode(&Mark::FOLDER.written(self).0[CONTENT_BYTES..])
    }
}

/// Whether `file` is another user's. Some file systems show every file as someone else's.
pub(super) fn is_another_users(file: &File) -> io::Result<bool> {
    let kind = file_system(file)?;
    Ok(file.metadata()?.uid() != rustix::process::geteuid().as_raw()
        && kind != NFS
        && !RENUMBERING.contains(&kind))
}

/// False on a file system that may show every file with the same mode.
pub(super) fn keeps_modes(file: &File) -> io::Result<bool> {
    Ok(!RENUMBERING.contains(&file_system(file)?))
}

fn file_system(file: impl AsFd) -> io::Result<u32> {
    Ok(fstatfs(file)?.f_type as u32)
}
