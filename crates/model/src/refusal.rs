//! Why a request was not served, and how each interface says so.

use serde::{Deserialize, Serialize};

use crate::{Name, SharePath};

/// Every way in which a request can fail. Each message names the cause and the next step, and is
/// safe to print: whoever builds one escapes users' text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("{0}")]
    BadInput(String),
    #[error("`{0}` is not in this capability's view; list its folder to see what is")]
    NoSuchPath(SharePath),
    /// No device or share has that name.
    #[error("{0}")]
    NoSuchName(String),
    #[error("the capability was revoked; ask its issuer for a new one")]
    Revoked,
    #[error("the group never issued this capability; `countdown caps` lists yours")]
    UnknownCapability,
    #[error("the capability is held by another device; ask its holder to delegate to you")]
    NotYours,
    /// The device may not do this, or asked for more than the parent allows.
    #[error("{0}")]
    Denied(String),
    #[error("the capability's count is used up; ask its issuer for a top-up")]
    Exhausted,
    #[error(
        "{asked} reads were asked for but only {free} are free; ask for fewer, or for a top-up"
    )]
    TooFewLeft { asked: u64, free: u64 },
    #[error("no majority of the grantors is reachable; check `countdown status` and try later")]
    NoMajority,
    #[error("no serving peer is reachable for this path; start `countdown serve` or try later")]
    NoPeer,
    /// The leaf's units are out on other peers. A serving peer leaves the list empty, and the
    /// client fills it in.
    #[error(
        "the capability's units are held by peers that do not answer ({}); \
         try later, or ask its issuer to renew it, or to top up the pool that it draws on",
        listed(.0)
    )]
    WindowHeld(Vec<Name>),
    /// Any other passing condition: a busy peer, a grantor's full disk, a group that is behind.
    #[error("{0}")]
    Unavailable(String),
    /// This peer has no copy, or is not appointed. The client asks another.
    #[error("no reachable peer holds this path; check its mirrors and try later")]
    NotHere,
    #[error("no copy of `{0}` matches its hash; ask the owner to repair it or share it again")]
    Corrupt(SharePath),
    /// The request predates what the ledger remembers of its issuer, so it was not applied now.
    #[error("the request is too old to be told from a repeat; check its effect, then try again")]
    StaleRequest,
    /// Another start of this serving peer registered first.
    #[error("another run of this serving peer has taken over; run only one copy of a device")]
    Superseded,
    #[error("this device was removed from the group; ask an administrator to invite a new one")]
    Removed,
    /// The peer's copy is missing or gives an I/O error. The client asks another.
    #[error("a peer cannot read its copy of `{0}`; try later, or check `countdown status` there")]
    Unreadable(SharePath),
    /// No running peer has a good copy, but these are appointed and may have one. The list is empty
    /// if they stopped without telling the group.
    #[error(
        "no running peer has a good copy of `{0}`; start {peers}, or try later",
        peers = if .1.is_empty() { "those that do not answer".into() } else { listed(.1) }
    )]
    OtherCopiesStopped(SharePath, Vec<Name>),
    /// A fault of the caller's own machine, such as a full disk.
    #[error("{0}")]
    LocalFault(String),
    /// The owner has saved other bytes at this path, or none, and no peer kept the old ones.
    #[error(
        "`{0}` was replaced or deleted in a newer version of the share, which may be yet to be \
         published, and no peer has kept this one; ask for a capability for the newer version"
    )]
    Replaced(SharePath),
    /// A read named a folder. Its time, in nanoseconds since 1970, is only the peer's word.
    #[error("`{0}` is a folder; list it instead")]
    IsFolder(SharePath, Option<i64>),
    /// The path is this symbolic link, or leads through it. A peer follows none.
    #[error("`{0}` is a symbolic link; name what it leads to")]
    IsLink(SharePath),
    /// What was read, or is asked for, may belong to two versions of a share.
    #[error("{0}")]
    Mixed(String),
    /// The grantors have a majority, but did not get to the request in time.
    #[error("the grantors are overloaded; try later")]
    Overloaded,
    /// The mirror's fetch for this read is slow, but is getting on. The client asks again.
    #[error("a mirror is still fetching this over a slow link; try later")]
    Fetching,
    /// The file may well be the same in the newest version, but nobody can prove that any more.
    #[error(
        "no peer serves this version of the share any more, as after a `prune` or 1,024 later \
         versions, so `{0}` cannot be looked up in it; read the newest version, and start a mount \
         or gateway with --pin again"
    )]
    Pruned(SharePath),
    /// The capability is a team's, and this member must draw its leaf. The client does that by itself.
    #[error("this device has drawn no leaf of its team's capability yet; try again")]
    NoLeafYet,
    /// The capability is [provisional](crate::command::PROVISIONAL).
    #[error(
        "the command that issues this capability has not finished; try again once it has, or have \
         its issuer repeat it if it failed"
    )]
    Unconfirmed,
    /// No peer holds these paths of this version, so nothing was granted.
    #[error("{0}")]
    Unheld(String),
    /// Among grantors: the command must be sent again, with the same id, until it has another result.
    #[error("a large command is being finished; try again")]
    Unfinished,
    /// Among grantors: the command came late, so its sender must send it again. It is not logged.
    #[error("a later command may have overtaken this one")]
    Overtaken,
    /// A program is too old or too new for another. The text says which to upgrade.
    #[error("{0}")]
    Incompatible(String),
}

/// The outcomes that stay distinct on every interface.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    LocalFault,
    BadInput,
    NotFound,
    Denied,
    Exhausted,
    Unavailable,
    Corrupt,
    Replaced,
}

impl Outcome {
    /// The command's exit code. Under 7 no copy verifies, whether or not anything is damaged.
    pub fn code(self) -> u8 {
        match self {
            Self::LocalFault => 1,
            Self::BadInput => 2,
            Self::NotFound => 3,
            Self::Denied => 4,
            Self::Exhausted => 5,
            Self::Unavailable => 6,
            Self::Corrupt | Self::Replaced => 7,
        }
    }
}

impl Refusal {
    /// The refusal for input past one of the [`crate::limits`].
    pub fn over_limit(what: &str, limit: usize) -> Self {
        Self::BadInput(format!("too many {what}: the limit is {limit}"))
    }

    /// The refusal of a folder that has the name of one of a capability's files.
    pub fn no_frame(folder: &SharePath) -> Self {
        Self::Denied(format!(
            "`{folder}` is a folder, and this capability has only the files of that sequence; ask for \
             one whose sequence ends in a slash"
        ))
    }

    /// What the caller should make of it.
    pub fn outcome(&self) -> Outcome {
        match self {
            Self::LocalFault(_) => Outcome::LocalFault,
            Self::BadInput(_) | Self::IsFolder(..) | Self::IsLink(_) => Outcome::BadInput,
            Self::NoSuchPath(_) | Self::NoSuchName(_) => Outcome::NotFound,
            Self::Revoked
            | Self::Removed
            | Self::UnknownCapability
            | Self::NotYours
            | Self::NoLeafYet
            | Self::Incompatible(_)
            | Self::Denied(_) => Outcome::Denied,
            Self::Exhausted | Self::TooFewLeft { .. } => Outcome::Exhausted,
            Self::NoMajority
            | Self::Overloaded
            | Self::Fetching
            | Self::NoPeer
            | Self::WindowHeld(_)
            | Self::Unavailable(_)
            | Self::NotHere
            | Self::Unreadable(_)
            | Self::OtherCopiesStopped(..)
            | Self::StaleRequest
            | Self::Unconfirmed
            | Self::Unheld(_)
            | Self::Unfinished
            | Self::Overtaken
            | Self::Superseded => Outcome::Unavailable,
            Self::Corrupt(_) => Outcome::Corrupt,
            Self::Replaced(_) | Self::Pruned(_) | Self::Mixed(_) => Outcome::Replaced,
        }
    }

    /// Whether the grantors gave up on a call, which may yet take effect and is worth repeating.
    pub fn is_undecided(&self) -> bool {
        matches!(self, Self::NoMajority | Self::Overloaded)
    }

    /// Whether it concerns the copies of one file, so that other files may still be read.
    pub fn concerns_one_file(&self) -> bool {
        matches!(
            self,
            Self::Corrupt(_)
                | Self::Replaced(_)
                | Self::Pruned(_)
                | Self::Unreadable(_)
                | Self::OtherCopiesStopped(..)
        )
    }
}

fn listed(names: &[Name]) -> String {
    names.iter().map(Name::as_str).collect::<Vec<_>>().join(", ")
}
