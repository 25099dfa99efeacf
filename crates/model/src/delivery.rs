//! The protocol between a writer and a receiver, on a connection that begins with
//! [`ToPeer::Deliver`](crate::read::ToPeer::Deliver).
//!
//! The peer answers that frame with `FromPeer::Served` or `FromPeer::Closing`. Requests are then
//! pipelined, and replies come in any order. A file of one piece takes one frame each way.

use std::ffi::OsStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::{OPERATION_BYTES, PATH_BYTES, STRANGER_FRAME_BYTES};
use crate::upkeep::AwaitedFile;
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
/// Most bytes in one name on Linux's file systems.
const NAME_BYTES: usize = 255;

/// Which file may be replaced, if the path has one with other contents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Replace {
    /// Only one that this capability wrote.
    #[default]
    Own,
    /// Only one whose bytes have this hash. Another's file needs the right to overwrite.
    If(Hash),
    /// Any. Another's file needs the right to overwrite.
    Any,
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

/// The head of one frame from a writer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToReceiver {
    /// The rest of the frame is the file's first piece. That pays for learning that the name is free.
    File { id: u64, path: SharePath, content: Content, replace: Replace },
    /// The rest of the frame is the next piece of a file that was answered with `More`.
    Piece { id: u64 },
    /// An empty folder. The folders above any path are made unasked.
    Folder { id: u64, path: SharePath },
    /// Answered once the mirrors have these files, which the writer has delivered. It is free, and may
    /// only follow a request that has succeeded.
    AwaitMirrors { id: u64, files: Vec<AwaitedFile> },
}

/// One frame from a receiver. Each request ends in `Done`, `Busy` or `Refused`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromReceiver {
    /// Send the pieces from `offset` on. An earlier try may have left the others.
    More {
        id: u64,
        offset: u64,
    },
    /// It is synced and published. Unless it `is_new`, it was there already.
    Done {
        id: u64,
        is_new: bool,
    },
    /// Another delivery is at work on that path. Ask again.
    Busy {
        id: u64,
    },
    Refused {
        id: u64,
        refusal: Refusal,
    },
    /// See [`HEARTBEAT`].
    Alive,
}

/// FUSE and NFS give such a name to a file that is deleted while it is open. No share has one.
pub fn is_a_deleted_files_name(name: impl AsRef<OsStr>) -> bool {
    let name = name.as_ref().as_encoded_bytes();
    let digits = name.strip_prefix(b".fuse_hidden").or_else(|| name.strip_prefix(b".nfs"));
    digits.is_some_and(|it| it.len() >= 16 && it.iter().all(u8::is_ascii_hexdigit))
}

/// Refuses a path that no writer with this `scope` may make, whatever the share holds.
pub fn require_writable(path: &SharePath, scope: &Scope) -> Result<(), Refusal> {
    SharePath::canonical(path.as_str())?;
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
    } else if path.parts().any(|name| name.len() > NAME_BYTES) {
        "has a name of over 255 bytes"
    } else if path.as_str().len() >= PATH_BYTES {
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
            let path = SharePath::in_any_form(text).unwrap();
            require_writable(&path, &scope).err().map(|refusal| refusal.outcome())
        };
        assert_eq!(outcome("out/a/countdown.exr"), None);
        assert_eq!([outcome("outer/a"), outcome("")], [Some(Outcome::Denied); 2]);
        let long = format!("out/{}", "n".repeat(256));
        let own = ["out/.countdown/x", "out/.CountdownIgnore", "out/a/device.key"];
        for bad in own.into_iter().chain([&long, "out/cafe\u{301}"]) {
            assert_eq!(outcome(bad), Some(Outcome::BadInput), "{bad}");
        }
    }
}
