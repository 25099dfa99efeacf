//! The protocol between a writer and a receiver, on a connection that begins with
//! [`ToPeer::Deliver`](crate::read::ToPeer::Deliver).
//!
//! The peer answers that frame with `FromPeer::Served` or `FromPeer::Closing`. The writer then adds the
//! changes of a *delivery*, and commits them. One version has all of them, or no version has any.
//! Requests are pipelined, and replies come in any order. A file of one piece takes one frame each way.

use std::ffi::OsStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::{OPERATION_BYTES, PATH_BYTES, STRANGER_FRAME_BYTES};
pub use crate::spelled::Spelled;
use crate::upkeep::AwaitedFile;
use crate::writing::DeliveryName;
use crate::{Hash, Refusal, Scope, SharePath};

/// What one unit writes. Only a file's last piece is shorter.
pub const PIECE_BYTES: u64 = OPERATION_BYTES as u64;
/// Most bytes in a frame from a writer.
pub const FRAME_BYTES: usize = OPERATION_BYTES as usize + STRANGER_FRAME_BYTES;
/// Most requests on one connection that have no last answer yet.
pub const UNANSWERED: usize = 1_024;
/// Most files on one connection that still lack pieces.
pub const PARTIAL_FILES: usize = 16;
/// A receiver sends some frame at least this often, since a publication may take long.
pub const HEARTBEAT: Duration = Duration::from_secs(2);
/// Most changes in one delivery.
pub const CHANGES: usize = 1_000_000;
/// Most bytes in a delivery's message.
pub const MESSAGE_BYTES: usize = 4_096;
/// Begins the name under which a file waits for its commit, in the receiver's folder.
pub const STAGED_PREFIX: &str = ".countdown-staged-";
/// Begins the name of a file that a delivery has replaced or deleted there.
pub const REPLACED_PREFIX: &str = ".countdown-replaced-";
/// Most bytes in one name on Linux's file systems.
const NAME_BYTES: usize = 255;

/// Which file a change may replace or delete. A path that is already as the change leaves it always passes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Replace {
    /// None: the path must be free.
    Nothing,
    /// Only one that this capability wrote.
    #[default]
    Own,
    /// Only one whose bytes have this hash. Another's file needs the right to overwrite.
    If(Hash),
    /// Only the file that the writer's copy last had. Another's file needs the right to overwrite.
    Was(Base),
    /// Any. Another's file needs the right to overwrite.
    Any,
    /// Like [`Self::Own`], for a name that the writer's fetched folder has never had.
    NewToCopy,
    /// Only a folder, once the same delivery has deleted all that is in it. A deletion leaves any other folder
    /// as it is. It needs the right to overwrite.
    WasFolder,
    /// Like [`Self::Nothing`], below a file or link that the same delivery deletes.
    BelowDeleted,
}

impl Replace {
    pub fn names_a_hash(self) -> bool {
        matches!(self, Self::If(_) | Self::Was(_))
    }

    /// Whether it says just what the writer's copy last had at the path.
    pub fn is_exact(self) -> bool {
        matches!(self, Self::Nothing | Self::Was(_) | Self::WasFolder | Self::BelowDeleted)
    }
}

/// What a copy remembers of a file that it has fetched or delivered, or of a [link](link_hash).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    pub hash_start: [u8; 10],
    /// `None` in a copy of release 0.6.
    pub executable: Option<bool>,
}

impl Base {
    pub fn of(content: Content) -> Self {
        let hash_start = std::array::from_fn(|at| content.hash.0[at]);
        Self { hash_start, executable: Some(content.executable) }
    }

    pub fn has_bytes(self, hash: Hash) -> bool {
        hash.0.starts_with(&self.hash_start)
    }

    pub fn is(self, file: Content) -> bool {
        self.has_bytes(file.hash) && self.executable.is_none_or(|it| it == file.executable)
    }
}

/// What a file holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    pub size: u64,
    /// The BLAKE3 of its bytes.
    pub hash: Hash,
    pub executable: bool,
}

impl Content {
    /// The length of the piece that starts at `offset`.
    pub fn piece_at(&self, offset: u64) -> usize {
        self.size.saturating_sub(offset).min(PIECE_BYTES) as usize
    }
}

/// What a delivery does at one path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Write(Content),
    /// An empty folder. The folders above any path are made unasked.
    MakeFolder,
    /// Of a file, or of what the change's [`Replace`] names.
    Delete,
}

impl Action {
    pub fn content(self) -> Option<Content> {
        if let Self::Write(content) = self { Some(content) } else { None }
    }
}

/// The head of one frame from a writer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToReceiver {
    /// Adds a change to the connection's delivery. The rest of the frame is a file's first piece.
    /// With `may_revert`, the writer means to bring back bytes that a later version has replaced or deleted.
    Add { id: u64, path: Spelled, action: Action, replace: Replace, may_revert: bool },
    /// The rest of the frame is the next piece of a file that was answered with `More`.
    Piece { id: u64 },
    /// Answered with `Left`: the frames of `trim` that the changes so far do not name. Of those that
    /// the writer could not replace, only one is given.
    ListLeft { id: u64, trim: Scope },
    /// Publishes the delivery. Exactly so many `changes` must have been answered with `Done`.
    /// Whatever the answer, the next `Add` begins another delivery.
    Commit { id: u64, changes: u64, message: String, name: Option<DeliveryName> },
    /// Answered once the mirrors have these files, which the writer has delivered. It is free, and may
    /// only follow a request that has succeeded.
    AwaitMirrors { id: u64, files: Vec<AwaitedFile> },
    /// Adds two changes for one unit: it deletes `from`, which has `content`, and writes that at `path`.
    /// No bytes follow.
    Move {
        id: u64,
        from: Spelled,
        path: Spelled,
        content: Content,
        replace: Replace,
        may_revert: bool,
    },
    /// Answered with `Left`: those of these names in the writer's paths that the share excludes. Each
    /// comes with whether it is a folder. Free, as is the refusal of such a name.
    ListExcluded { id: u64, names: Vec<(SharePath, bool)> },
}

/// One frame from a receiver. Each request ends in `Done`, `Committed`, `Busy` or `Refused`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromReceiver {
    /// Send the pieces from `offset` on. An earlier try may have left the others.
    More {
        id: u64,
        offset: u64,
    },
    /// Files that differ from a delivered one only in their [frame's number](SharePath::sequence), and that
    /// the writer could replace. A commit gets these too, if one of its files had been there before.
    Left {
        id: u64,
        paths: Vec<SharePath>,
    },
    Done {
        id: u64,
    },
    /// All is synced and published. So many of the files were there already, and so many were deleted.
    Committed {
        id: u64,
        unchanged: u64,
        deleted: u64,
    },
    /// Another delivery is in the way. Dial again, and repeat the delivery.
    Busy {
        id: u64,
    },
    Refused {
        id: u64,
        refusal: Refusal,
    },
    /// See [`HEARTBEAT`].
    Alive,
    /// Ends a `Move` that has added nothing. Add its two changes one by one.
    NotMoved {
        id: u64,
    },
}

/// Whether a receiver has given this name to a file that is staged or replaced. No share has one.
pub fn is_a_hidden_name(name: impl AsRef<OsStr>) -> bool {
    let name = name.as_ref().as_encoded_bytes();
    [STAGED_PREFIX, REPLACED_PREFIX].iter().any(|prefix| name.starts_with(prefix.as_bytes()))
}

/// So much of a file's name follows the prefix in its hidden names. A disk that forbids that name then says so
/// before the commit.
pub fn end_in_hidden_names(path: &SharePath) -> &str {
    let name = path.name();
    &name[name.ceil_char_boundary(name.len().saturating_sub(150))..]
}

/// Stands for a link as a file's hash does for the file.
pub fn link_hash(target: &[u8]) -> Hash {
    Hash(blake3::derive_key("countdown copy link", target))
}

pub fn require_short_message(message: &str) -> Result<(), Refusal> {
    if message.len() > MESSAGE_BYTES {
        return Err(Refusal::over_limit("bytes in a message", MESSAGE_BYTES));
    }
    Ok(())
}

/// FUSE and NFS give such a name to a file that is deleted while it is open. No share has one.
pub fn is_a_deleted_files_name(name: impl AsRef<OsStr>) -> bool {
    let name = name.as_ref().as_encoded_bytes();
    let digits = name.strip_prefix(b".fuse_hidden").or_else(|| name.strip_prefix(b".nfs"));
    digits.is_some_and(|it| it.len() >= 16 && it.iter().all(u8::is_ascii_hexdigit))
}

/// Refuses a path that no writer with this `scope` may make, whatever the share holds.
pub fn require_writable(spelled: &Spelled, scope: &Scope) -> Result<(), Refusal> {
    let path = spelled.path();
    if !scope.covers(path) {
        return Err(Refusal::Denied(format!(
            "`{path}` is outside this capability's paths; `countdown show` lists them"
        )));
    }
    // The receiver's disk may not tell cases apart.
    let has_name = |test: fn(&str) -> bool| path.parts().any(|it| test(&it.to_lowercase()));
    let why = if path.is_root() {
        "is the top of the share"
    } else if has_name(|name| name.starts_with(".countdown") || name == "device.key") {
        "has a name that Countdown keeps for itself"
    } else if path.parts().any(is_a_deleted_files_name) {
        "has a name that NFS or FUSE gives to a deleted file"
    } else if spelled.text().split('/').any(|name| name.len() > NAME_BYTES) {
        "has a name of over 255 bytes"
    } else if spelled.text().len().max(path.as_str().len()) >= PATH_BYTES {
        "is too long for Linux to open"
    } else {
        return Ok(());
    };
    Err(Refusal::BadInput(format!("`{path}` {why}; give it another name")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Outcome;

    #[test]
    fn a_writer_keeps_to_its_paths_and_to_ordinary_names() {
        let scope = Scope::parse(["out"]).unwrap();
        let outcome = |text: &str| {
            let path = text.parse().unwrap();
            require_writable(&path, &scope).err().map(|refusal| refusal.outcome())
        };
        assert_eq!(outcome("out/a/countdown.exr"), None);
        assert_eq!([outcome("outer/a"), outcome("")], [Some(Outcome::Denied); 2]);
        let [long, long_as_spelled] =
            ["n".repeat(256), "e\u{301}".repeat(100)].map(|name| format!("out/{name}"));
        let own = ["out/.countdown/x", "out/.CountdownIgnore", "out/a/device.key"];
        for bad in own.into_iter().chain([&*long, &long_as_spelled]) {
            assert_eq!(outcome(bad), Some(Outcome::BadInput), "{bad}");
        }
    }
}
