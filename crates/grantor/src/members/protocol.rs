//! The frames that follow [`Hello::Replica`].

use std::io;
use std::time::Duration;

use bytes::Bytes;
use countdown_ledger::{FORMAT, Format};
use countdown_model::command::{Command, Done, RequestId};
use countdown_model::distance::Millis;
use countdown_model::group::{Endpoint, Hello, Roster};
use countdown_model::{DeviceId, GroupId, Hash, Position, Refusal, Release};
use countdown_storage::{Incoming, SnapshotInfo};
use countdown_wire::{Connection, Network, Rank};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::checks::rule::StoredStops;
use crate::digest::rule::History;
use crate::introductions::Chain;
use crate::office::Forwarded;
use crate::raft::log::Log;
use crate::raft::{Entry, LogId, SnapshotFile, Types, Vote};
use crate::recovery::rule::Report;
use crate::recovery::starts::Starts;

/// Sent ahead of the [`Opening`].
pub const VERSION: u8 = 2;
const DIAL_LIMIT: Duration = Duration::from_secs(2);
pub const CHUNK_BYTES: usize = 256 << 10;
/// A transfer fails once no byte of it has moved for this long.
const STALL_LIMIT: Duration = Duration::from_secs(10);
/// Long enough for the other end to read or store a large snapshot.
const ANSWER_LIMIT: Duration = Duration::from_secs(120);

/// What a connection is for. Each is answered by a `Result<(), Refusal>` before anything else.
#[derive(Clone, Serialize, Deserialize)]
pub enum Opening {
    /// From a member: `(id, Request)` frames follow, and `(id, Response)` frames come back.
    Calls(GroupId),
    /// From a leader: its [`Starts`] and a snapshot follow. The receiver's starts and vote come back.
    InstallSnapshot(GroupId, Vote),
    /// From a recovering member: a snapshot comes back.
    FetchSnapshot(GroupId),
    /// From the founder: an `Option<GroupInfo>` comes back.
    Inquire,
    /// From the founder: the group's first head follows, then its ledger in chunks. A
    /// `Result<(), Refusal>` comes back.
    Found,
    /// From the founder: the receiver is to copy this group's state as a recovering member does.
    Enlist(Roster),
    /// From a member: the receiver has a tombstone. Nothing follows.
    Removed(GroupId),
    /// From a grantor whose calls the receiver refuses: what [`Request::Report`] holds follows, and
    /// a [`Report`] comes back.
    Report(GroupId),
    /// From an administrator: a `Result<(), Refusal>` comes back, and then a backup in chunks.
    Backup(GroupId),
    /// From a member: like `Calls`, for pings, beacons and rounds of checks alone.
    Beacons(GroupId),
    /// From an administrator: a member has moved here, which no majority can record. Nothing follows.
    Moved(GroupId, Endpoint),
    /// From a member whose calls the receiver may refuse: its address, and the proof that it was added.
    /// Nothing follows.
    Introduce(GroupId, String, Chain),
    /// From the founder, which knows no other member and has seen this position: the receiver's folder
    /// is as it left it. A `Result<bool, Refusal>` comes back, which says whether that word was needed.
    Vouch(GroupId, Position),
}

/// The group that a grantor belongs to.
#[derive(Serialize, Deserialize)]
pub struct GroupInfo {
    pub roster: Roster,
    /// `None` if its disk is empty.
    pub origin: Option<Hash>,
    /// 0 until the group's first election.
    pub term: u64,
}

/// The comment on each names its [`Response`].
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// `Done`, or `Declined` from a grantor that is held back.
    Ping,
    /// `Done`, unless the receiver knows of a later term. The sender leads in `term`.
    Beacon { term: u64, has_majority: bool, applied: Position },
    /// `Raft`, with `Appended`.
    Append(AppendEntriesRequest<Types>, Starts),
    /// `Raft`, with `Voted`.
    PreVote(VoteRequest<Types>, Starts),
    /// `Raft`, with `Voted`.
    Vote(VoteRequest<Types>, Starts),
    /// `Raft`, with `TookOver`.
    TakeOver(TransferLeaderRequest<Types>, Starts),
    /// `Executed`, once committed.
    Command(DeviceId, RequestId, Command),
    /// None. For the leader, from peers that are connected to the sender.
    Batches(Vec<Forwarded>),
    /// None. From the leader, for peers that are connected to the receiver.
    Notices(Vec<Forwarded>),
    /// `Position`: one at or after everything that was acknowledged before this request.
    ReadIndex,
    /// `Changed`.
    Change(Change),
    /// `Report`, once the receiver has stored these starts, if there are any.
    Report(Option<Starts>),
    /// `Committed`: a new, empty entry.
    Barrier,
    /// From a recovering member: `Rejoined`, or `Twin`.
    Rejoin(Starts),
    /// `Entries`, or `Compacted`.
    Entries { from: Position },
    /// `Digests`.
    Digests,
    /// `Stops`, for a round of checks.
    Stops { base: Position },
    /// `Positions`.
    Positions,
    /// `MajorityDistance`, if the receiver has a majority.
    MajorityDistance,
    /// `Program`, also from a grantor that is held back.
    Program,
}

/// What a member runs.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Program {
    pub release: Release,
    /// The newest that it knows.
    pub format: Format,
}

impl Program {
    pub const THIS: Self = Self { release: Release::THIS, format: FORMAT };
}

/// How far a member has come. Each is 0 if there is none.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Positions {
    /// Its last entry.
    pub stored: Position,
    /// A grantor that is held back has applied nothing.
    pub applied: Position,
}

#[derive(Serialize, Deserialize)]
pub enum RaftReply {
    Appended(Appended),
    Voted(VoteResponse<Types>),
    TookOver(TransferLeaderResponse<Types>),
}

/// A change of members.
#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    Add(Endpoint),
    Remove(DeviceId),
    /// Like `Remove`, but leaves a key alone that is a member.
    FinishRemoval(DeviceId),
    /// It changes no member, but none may change meanwhile.
    FinishUpgrade,
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    /// The receiver is held back, or is not the leader.
    Declined,
    /// The sender has a tombstone.
    Removed,
    Done,
    /// With no reply if the receiver is held back, or either side is on an old start.
    Raft(Starts, Option<RaftReply>),
    Executed(Position, Result<Done, Refusal>),
    Position(Position),
    Changed(Result<(), Refusal>),
    Report(Report),
    Committed(LogId),
    /// A new, empty entry, whose majority has stored the sender's starts.
    Rejoined(Starts, LogId),
    /// Another copy of the sender's home is at work at this address.
    Twin(String),
    Entries {
        previous: LogId,
        entries: Vec<Entry>,
        /// The sender knows its log to be committed up to here.
        committed: Position,
    },
    Compacted,
    Digests(History),
    Stops(StoredStops),
    Positions(Positions),
    MajorityDistance(Millis),
    Program(Program),
}

/// A follower's answer to entries.
#[derive(Serialize, Deserialize)]
pub enum Appended {
    Through(Option<LogId>),
    /// It lacks the entry `previous`. What it `has` spares the leader a search of its log, at a
    /// round trip for each halving.
    Conflict {
        previous: LogId,
        has: Option<Vec<LogId>>,
    },
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Through(last),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { previous: log_id, has: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> Self {
        match appended {
            Appended::Through(last) => Ok(last),
            Appended::Conflict { previous, has } => {
                Err(AppendError::Conflict { log_id: previous, hint: has.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

/// Connects to a grantor. If it refuses, the error holds its [`Refusal`].
pub async fn open(
    network: &dyn Network,
    to: &Endpoint,
    opening: Opening,
) -> io::Result<Connection> {
    let greet = async {
        let mut connection = network.dial_as(to, Rank::Grantor).await?;
        connection.writer.push(&Hello::Replica)?;
        connection.writer.send(&(VERSION, opening)).await?;
        connection.reader.message::<Result<(), Refusal>>().await?.map_err(io::Error::other)?;
        Ok(connection)
    };
    timeout(DIAL_LIMIT, greet).await?
}

/// The next message, which may take the other end a while.
pub async fn answer<T: DeserializeOwned>(connection: &mut Connection) -> io::Result<T> {
    next_message(connection, ANSWER_LIMIT).await
}

async fn next_message<T: DeserializeOwned>(
    Connection { reader, .. }: &mut Connection,
    silence: Duration,
) -> io::Result<T> {
    reader.progress().unless_stalled(silence, reader.message()).await?
}

/// Sends `snapshot` in as many frames as it takes, and tells `log` if it cannot be read.
pub async fn send_snapshot(
    connection: &mut Connection,
    snapshot: &SnapshotFile,
    log: &Log,
) -> io::Result<()> {
    connection.writer.push(snapshot.info())?;
    let mut chunks = snapshot.chunks(CHUNK_BYTES);
    while let Some(chunk) = chunks.next().await.inspect_err(|error| log.note_unreadable(error))? {
        send_chunk(connection, chunk).await?;
    }
    send_chunk(connection, Bytes::new()).await
}

/// Stores what [`send_snapshot`] sends.
pub async fn receive_snapshot(
    connection: &mut Connection,
    mut incoming: Incoming,
) -> io::Result<SnapshotFile> {
    let info: SnapshotInfo = next_message(connection, STALL_LIMIT).await?;
    while let Some(chunk) = receive_chunk(connection).await? {
        incoming.write(chunk).await?;
    }
    incoming.finish(info).await
}

/// An empty chunk is the last.
pub async fn send_chunk(connection: &mut Connection, chunk: Bytes) -> io::Result<()> {
    let writer = &mut connection.writer;
    writer.progress().unless_stalled(STALL_LIMIT, writer.send(&chunk)).await?
}

pub async fn receive_chunk(connection: &mut Connection) -> io::Result<Option<Bytes>> {
    let chunk: Bytes = next_message(connection, STALL_LIMIT).await?;
    Ok(Some(chunk).filter(|chunk| !chunk.is_empty()))
}
