//! The messages that format 2 stored, and the limits that it held them to.

use countdown_model::{
    CapId, DeviceId, Hash, LineId, Name, Position, RunId, Scope, ShareId, SharePath,
};
use serde::{Deserialize, Serialize};

use super::typed::{name, names, optional_scope, scope};

pub const WINDOW: u64 = 64;
pub const DEFAULT_LEAVES: u32 = 16;
pub const DEPTH: usize = 32;
pub const COUNT: u64 = 1 << 53;
pub const HOLDERS_PER_CALL: usize = 20_000;
pub const BATCH_LINES: usize = 4_096;
pub const PAGE_ROWS: usize = 2_048;
pub const SHARES_OWNED: usize = 10_000;
pub const CAPABILITIES_OWNED: usize = 4_000_000;
pub const APPOINTED_BYTES: usize = 256 << 20;
pub const OPEN_ORDERS: usize = 64;
pub const OPEN_INVITATIONS: usize = 100_000;
pub const DEVICES: usize = 1_000_000;
pub const RUNS_HOLDING: usize = 256;
pub const LINES_HELD: usize = 1 << 21;

/// A device's frame, as far as it could change the ledger.
#[derive(Deserialize)]
pub enum Frame {
    Call { _id: u64, request: Request },
    Refill(Batch),
}

#[derive(Deserialize)]
pub enum Request {
    Command(RequestId, Command),
}

#[derive(Clone, Copy, Deserialize)]
pub struct RequestId {
    pub floor: Position,
    pub nonce: u64,
}

#[derive(Deserialize)]
pub enum Command {
    Invite {
        #[serde(deserialize_with = "name")]
        name: Name,
        secret_hash: Hash,
        admin: bool,
    },
    Join {
        secret: [u8; 32],
    },
    RemoveDevice {
        #[serde(deserialize_with = "name")]
        name: Name,
        destroyed: bool,
    },
    Publish {
        #[serde(deserialize_with = "name")]
        share: Name,
        version: Version,
    },
    Appoint {
        #[serde(deserialize_with = "name")]
        share: Name,
        #[serde(deserialize_with = "name")]
        peer: Name,
        #[serde(deserialize_with = "scope")]
        scope: Scope,
    },
    Dismiss {
        #[serde(deserialize_with = "name")]
        share: Name,
        #[serde(deserialize_with = "name")]
        peer: Name,
    },
    Grant {
        #[serde(deserialize_with = "name")]
        share: Name,
        issue: Issue,
        for_mirror: bool,
    },
    Delegate {
        parent: CapId,
        issue: Issue,
        pooled: bool,
    },
    TopUp {
        cap: CapId,
        reads: u64,
    },
    Renew {
        cap: CapId,
    },
    Revoke {
        cap: CapId,
    },
    RevokeHolder {
        #[serde(deserialize_with = "name")]
        holder: Name,
    },
    StartRun {
        previous: Option<RunId>,
        whereabouts: Whereabouts,
        address: String,
    },
    EndRun {
        run: RunId,
    },
}

#[derive(Clone, Copy, Deserialize)]
pub struct Version {
    pub root: Hash,
    pub files: u64,
    pub bytes: u64,
}

#[derive(Deserialize)]
pub struct Issue {
    #[serde(deserialize_with = "names")]
    pub to: Vec<Name>,
    pub reads: u64,
    #[serde(deserialize_with = "optional_scope")]
    pub scope: Option<Scope>,
    pub leaves: Option<u32>,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Whereabouts {
    pub machine: Hash,
    pub boot: Hash,
    pub lock: Hash,
}

#[derive(Deserialize)]
pub struct Batch {
    pub run: RunId,
    pub sequence: u64,
    pub reports: Vec<Report>,
}

#[derive(Deserialize)]
pub struct Report {
    pub cap: CapId,
    pub line: LineId,
    pub served: u64,
    pub returned: u64,
    pub need: u64,
    pub want: u64,
    pub claim: Option<DeviceId>,
    pub ring: Option<RingReport>,
}

#[derive(Deserialize)]
pub struct RingReport {
    pub passed: u64,
    pub received: u64,
    pub seat: SeatWish,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
pub enum SeatWish {
    None,
    Ask(Hash),
    Keep,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Done {
    Ok,
    Joined(Name),
    Published(ShareId),
    Issued(Vec<CapId>),
    Revoked(Receipt),
    Renewed { cap: CapId, receipt: Receipt },
    Started(RunId),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Receipt {
    pub revoked: u64,
    pub outstanding: u64,
    pub held_by: Vec<Holding>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Holding {
    pub peer: Name,
    pub device: DeviceId,
    pub units: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Refusal {
    BadInput(String),
    NoSuchPath(SharePath),
    NoSuchName(String),
    Revoked,
    UnknownCapability,
    NotYours,
    Denied(String),
    Exhausted,
    TooFewLeft { asked: u64, free: u64 },
    NoMajority,
    NoPeer,
    WindowHeld(Vec<Name>),
    Unavailable(String),
    NotHere,
    Corrupt(SharePath),
    StaleRequest,
    Superseded,
}

impl Refusal {
    pub fn over_limit(what: &str, limit: usize) -> Self {
        Self::BadInput(format!("too many {what}: the limit is {limit}"))
    }
}

pub fn encoded_size(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("a stored value encodes")
}
