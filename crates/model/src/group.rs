//! The protocol between a device and any one grantor.

use serde::{Deserialize, Serialize};

use crate::absence::Question;
use crate::check::{Check, Checked};
use crate::command::{Command, Done, RequestId};
use crate::contact::Contacts;
use crate::distance::Millis;
pub use crate::endpoint::Endpoint;
use crate::following::Named;
use crate::merge::Seat;
use crate::query::{Answer, Query};
use crate::refill::{Batch, Notice};
use crate::{CapId, DeviceId, GroupId, Position, Refusal, RunId};

/// A group and its members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub group: GroupId,
    pub members: Vec<Endpoint>,
}

/// The first frame on a connection to a grantor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hello {
    /// [`ToGrantor`] frames follow. `seen` is the highest committed position that the device knows:
    /// a grantor that has applied less catches up with the leader before it sends its welcome.
    Device { group: GroupId, seen: Position, release: crate::Release },
    /// The grantors' own protocol follows: replication, recovery and founding.
    Replica,
    /// The device's `run` is appointed as a merger. See [`crate::merge`].
    Merger { run: RunId },
}

/// One frame from a device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToGrantor {
    /// Answered by [`FromGrantor::Reply`] with the same id.
    Call { id: u64, call: Call },
    /// Also attaches the run: its notices come to this connection from now on. The grantor sees the
    /// batch through changes of leader, so the peer need not repeat it while the connection lasts.
    Refill(Batch),
    /// Answered at once by [`FromGrantor::Pong`].
    Ping,
    /// Asks for [`FromGrantor::Leader`], at once and at each change.
    WatchLeader,
    /// The runs of this connection have moved to another grantor, and want no more notices here.
    Detach,
    /// Asks for [`FromGrantor::Named`], soon and at each change. For the holder of a following
    /// capability.
    Follow(CapId),
    /// Ends that.
    Unfollow(CapId),
    /// Answered by [`FromGrantor::Checked`], unless a later check is answered in its place.
    Check(Check),
    /// Ends [`Self::WatchLeader`].
    UnwatchLeader,
    /// This is a serving peer's connection, which wants [`FromGrantor::Expect`].
    Serving,
    /// How far this grantor is from the device. Sent behind the hello, and when it changes.
    Distance(Millis),
}

/// A request that gets one reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// [`Reply::Done`], once durable on a majority.
    Command(RequestId, Command),
    /// [`Reply::Answer`].
    Query(Query),
    /// [`Reply::Status`]. Answered even with no majority.
    Status,
    /// [`Reply::Done`]. For administrators. Safe to repeat.
    AddGrantor(Endpoint),
    /// [`Reply::Done`]. For administrators. Safe to repeat.
    RemoveGrantor(DeviceId),
    /// [`Reply::Contacts`]: what this grantor knows of up to [`crate::limits::CONTACTS_PER_CALL`] devices.
    Contacts(Vec<DeviceId>),
    /// [`Reply::Signed`]. For a mirror of the capability's share.
    RoutesFor(Errand),
    /// [`Reply::Done`]. Puts the grantors' newest format in force. For administrators. Safe to repeat.
    FinishUpgrade,
    /// [`Reply::Signed`]: what a peer's proof shows to be [missing](crate::absence).
    Witness { question: Box<Question>, proof: Vec<u8> },
}

/// A holder's question for its first routes, which a peer asks for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Errand {
    pub reader: DeviceId,
    pub cap: CapId,
    /// Drawn by the reader, so that no earlier answer can pass for this one.
    pub nonce: u64,
}

/// One frame from a grantor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromGrantor {
    /// The answer to [`Hello::Device`]. Sent again when the members change.
    Welcome { roster: Roster, position: Position, leader: Option<Leader> },
    /// The grantor is about to close this connection. In place of a welcome, or later.
    Closing(Refusal),
    /// A refusal that [is undecided](Refusal::is_undecided) means that the call may or may not have taken effect.
    Reply { id: u64, position: Position, result: Result<Reply, Refusal> },
    /// From the entry committed at `position`.
    Notice { position: Position, notice: Notice },
    /// `in_majority` is false if this grantor has not heard from a working majority lately.
    /// `in_step` means that it follows a leader which it hears and reaches, and is not behind it.
    /// A call would then be no quicker anywhere else.
    Pong { in_majority: bool, in_step: bool, leader: Option<Leader> },
    /// Whom this grantor takes for the leader. Only after [`ToGrantor::WatchLeader`].
    Leader(Option<Leader>),
    /// The grantor is full, and closes this connection as its most idle. The device should not soon
    /// come back without work.
    Evicted,
    /// The leader asks this run to merge other runs' batches, on a connection of its own.
    Merge { run: RunId },
    /// The leader asks this run to send its batches through a merger.
    Seat(Seat),
    /// What a following capability names as of `position`, or `None` once it is revoked.
    Named { cap: CapId, named: Option<Named>, position: Position, leader: Option<Leader> },
    /// The answer to [`ToGrantor::Check`].
    Checked(Checked),
    /// `reader` is about to dial this peer and read under `cap`. Only a hint.
    Expect { cap: CapId, reader: DeviceId },
    /// How far this grantor is from its nearest majority, which each check waits for. It is 0 until
    /// said otherwise. Sent to those that make checks.
    MajorityDistance(Millis),
    /// The oldest release that the group works with, as of `position`. Sent soon and at each change,
    /// once there is one.
    Required { release: crate::Release, position: Position },
}

/// The leader that a grantor last accepted. It may have died since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leader {
    pub device: DeviceId,
    pub term: u64,
}

/// The result of a [`Call`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Done(Done),
    Answer(Answer),
    Status(ReplicaStatus),
    /// Slices of the command are committing. The device sends it again, and waits afresh.
    UnderWay,
    Contacts(Contacts),
    /// The command gives a role, and may be older than one that has ended it. It was not applied. The
    /// device sends it again, with this reply's position as its floor.
    Overtaken,
    /// Routes or a finding with this grantor's signature, for a peer to pass on as they are.
    Signed(Vec<u8>),
}

/// What one grantor says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub release: crate::Release,
    pub role: Role,
    pub term: u64,
    pub applied: Position,
    pub leader: Option<DeviceId>,
    /// The members that vote, by its log. Empty while it is held back.
    pub voters: Vec<DeviceId>,
    /// The peers that merge for it, if it leads.
    pub mergers: Vec<DeviceId>,
    /// Its ledger and another voter's had different digests at one position.
    pub ledger_differs: bool,
    /// It leads, but has committed nothing for seconds although entries wait.
    pub stalled: bool,
    /// Why it is held back or failing, and what an operator can do.
    pub trouble: Option<String>,
    /// The stored format that is in force, unless it is held back.
    pub format: Option<u8>,
    /// The newest that its program knows.
    pub newest_format: u8,
    pub required: Option<crate::Release>,
}

/// A grantor's part in its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Leader,
    Follower,
    Candidate,
    /// Being added, or removed.
    Learner,
    /// Its disk is not proven current, so it neither votes nor answers.
    Recovering,
}
