//! Why a request was not served.

use std::fmt::Display;
use std::pin::Pin;
use std::sync::Arc;

use countdown_model::read::Operation;
use countdown_model::{Refusal, SharePath};

use crate::BadProof;
use crate::codec::Truncated;

/// Ends once what a read lacks has come from other peers, or will not. What it gives is to be kept
/// until the read has been served or given up.
pub type Fetching = Pin<Box<dyn Future<Output = Result<Option<Arc<dyn Fetched>>, Refusal>> + Send>>;

/// Holds what was fetched for a read.
pub trait Fetched: Send + Sync {
    /// The read ends because no unit could be had for it.
    fn on_no_unit(&self);
}

/// Why there is no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unserved {
    /// Only after `Wait::No`. Ask again with `Wait::Yes`, on a thread that may block.
    #[error("the answer would have to wait for a disk")]
    WouldBlock,
    /// Only after `Wait::No`. The bytes were not in the page cache, and may be on their way. Ask
    /// again soon, or as after [`Self::WouldBlock`].
    #[error("the answer is being read from a disk")]
    Loading,
    /// The source lacks it, and can [fetch](crate::Source::fetch) it.
    #[error("the answer must be fetched from another peer")]
    Missing,
    /// Nothing is at this path. The bytes are for [`verify_absence`](crate::verify_absence).
    #[error("nothing is at `{0}`")]
    Absent(SharePath, Vec<u8>),
    /// The answer is a grantor's, who must first [check](crate::check_gaps) this. No holder may see it.
    #[error("the answer must be signed by a grantor")]
    Unwitnessed(Vec<u8>),
    #[error(transparent)]
    Refused(#[from] Refusal),
}

impl Unserved {
    /// What the holder is told, and the proof that goes with it. Most refusals have none.
    pub fn into_refusal(self) -> (Refusal, Vec<u8>) {
        let refusal = match self {
            Self::Absent(path, proof) => return (Refusal::NoSuchPath(path), proof),
            Self::Refused(refusal) => refusal,
            Self::Missing | Self::Unwitnessed(_) => Refusal::NotHere,
            Self::WouldBlock | Self::Loading => {
                Refusal::Unavailable("the peer's disk is busy; try later".into())
            }
        };
        (refusal, Vec::new())
    }
}

/// [`Unserved`], or a problem that its source has yet to record.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error(transparent)]
    Unserved(#[from] Unserved),
    #[error("{0}")]
    Damaged(String),
    #[error("it cannot be read: {0}")]
    Unreadable(std::io::Error),
}

impl Fault {
    pub fn damaged(reason: impl Display) -> Self {
        Self::Damaged(reason.to_string())
    }

    /// Fails if bytes that were checked before no longer match.
    pub fn unless_unchanged(matches: bool) -> Result<(), Self> {
        if matches { Ok(()) } else { Err(Self::damaged("its bytes have changed")) }
    }

    /// What the holder who asked for `operation` is told.
    pub fn told(self, operation: &Operation) -> Unserved {
        self.refusal(operation.path().unwrap_or(&SharePath::root()))
    }

    /// What the holder who asked for `path` is told.
    pub fn refusal(self, path: &SharePath) -> Unserved {
        match self {
            Self::Unserved(unserved) => unserved,
            Self::Damaged(_) => Refusal::Corrupt(path.clone()).into(),
            Self::Unreadable(_) => Refusal::Unreadable(path.clone()).into(),
        }
    }
}

impl From<Refusal> for Fault {
    fn from(refusal: Refusal) -> Self {
        Self::Unserved(refusal.into())
    }
}

impl From<Truncated> for Fault {
    fn from(_: Truncated) -> Self {
        Self::damaged("it is cut short")
    }
}

impl From<BadProof> for Fault {
    fn from(fault: BadProof) -> Self {
        Self::damaged(fault.0)
    }
}
