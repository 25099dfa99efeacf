//! Backups: one file from a running group, or a copy of a stopped grantor's data folder.
//!
//! A file is a magic, a [`Heading`], a ledger's snapshot, and the BLAKE3 hash of all three. It holds
//! only what a restore keeps, so no capability, invitation or sealing key.

use std::collections::BTreeSet;
use std::io::{self, Read, Seek};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use countdown_ledger::Ledger;
use countdown_model::group::Endpoint;
use countdown_model::query::Query;
use countdown_model::{GroupId, Outcome, Position, Refusal};
use countdown_storage::{Condition, Disk, LogEnding};
use countdown_wire::{Connection, Group, decode};
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::access::{Required, judge};
use crate::founding::{failed, reach};
use crate::members::protocol::{self, CHUNK_BYTES, Opening};
use crate::raft::{self, log::Log};
use crate::replica::Replica;

/// What every backup file starts with. The last byte is the format's version.
const MAGIC: &[u8; 9] = b"CDBACKUP\x01";

/// A group as it was.
pub struct Backup {
    pub ledger: Ledger,
    /// A data folder has none.
    pub heading: Option<Heading>,
    /// It is a data folder of release 0.4 or earlier, which cannot show that it has its newest log.
    pub may_lack_its_end: bool,
    /// It is a data folder without its previews, which may have the last changes that were acknowledged.
    pub lacks_previews: bool,
}

/// Where and when a backup was taken.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heading {
    pub group: GroupId,
    pub position: Position,
    pub at_unix_ms: u64,
}

impl Backup {
    /// The bytes of a backup file that has all that the group acknowledged before this call. For
    /// administrators. They are checked as a restore would check them, or by their hash alone if
    /// the grantors have a later format.
    pub async fn take(group: &Group) -> Result<(Heading, Vec<u8>), Refusal> {
        group.query(Query::Myself).await?;
        let (roster, mut last) = (group.roster(), Refusal::NoMajority);
        for member in &roster.members {
            let fetched = tokio::select! {
                biased;
                fetched = fetch(group, member) => fetched.unwrap_or_else(|it| Err(failed(member, it))),
                silence = falls_silent(group, member) => Err(silence),
            };
            match fetched {
                Ok(file) => {
                    return match decode_file(io::Cursor::new(&file))? {
                        (_, Err(why)) if why.kind() != io::ErrorKind::Unsupported => {
                            Err(unreadable(why))
                        }
                        (heading, _) => Ok((heading, file)),
                    };
                }
                Err(refusal) if refusal.outcome() == Outcome::Unavailable => last = refusal,
                Err(refusal) => return Err(refusal),
            }
        }
        Err(last)
    }

    /// Whether a file that starts with `bytes` is meant as a backup, whole or not.
    pub fn starts(bytes: &[u8]) -> bool {
        bytes.starts_with(&MAGIC[..8])
    }

    /// Reads what [`Self::take`] gave.
    pub fn from_file(file: impl Read + Seek) -> Result<Self, Refusal> {
        let (heading, ledger) = decode_file(file)?;
        let ledger = ledger.map_err(unreadable)?;
        Ok(Self { ledger, heading: Some(heading), may_lack_its_end: false, lacks_previews: false })
    }

    /// Reads a copy of any one grantor's data folder, and may repair it.
    pub async fn from_folder(folder: Arc<dyn Disk>) -> Result<Self, Refusal> {
        let ending = countdown_storage::log_ending(&*folder).map_err(unreadable)?;
        if ending == LogEnding::CutShort {
            return Err(unreadable("its log is cut short"));
        }
        let has_previews = countdown_storage::has_previews(&*folder).map_err(unreadable)?;
        let mut state = with_log(folder, async |log| log.replay().await).await?;
        let is_old = !state.ledger.is_upgraded() || state.ledger.replays_format8();
        let ledger = state.ledger.upgrade_here().clone();
        Ok(Self {
            ledger,
            heading: None,
            may_lack_its_end: ending == LogEnding::Unknown,
            lacks_previews: !has_previews && !is_old,
        })
    }
}

/// Every grantor that a copy of a data folder names, in its snapshot or its log.
pub async fn grantors_in(folder: Arc<dyn Disk>) -> Result<BTreeSet<Endpoint>, Refusal> {
    let history = with_log(folder, async |log| log.member_history().map(Some)).await?;
    Ok(history.memberships.iter().flat_map(raft::nodes).collect())
}

async fn with_log<T>(
    folder: Arc<dyn Disk>,
    read: impl AsyncFnOnce(&Log) -> io::Result<Option<T>>,
) -> Result<T, Refusal> {
    let (log, condition) = Log::open(folder).await.map_err(unreadable)?;
    let found = read(&log).await;
    log.store.close().await.map_err(unreadable)?;
    match (condition, found.map_err(unreadable)?) {
        (Condition::Damaged(why), _) => Err(unreadable(why)),
        (Condition::Empty, _) | (_, None) => Err(unreadable("it holds no ledger")),
        (_, Some(found)) => Ok(found),
    }
}

async fn fetch(group: &Group, member: &Endpoint) -> io::Result<Result<Vec<u8>, Refusal>> {
    let opening = Opening::Backup(group.roster().group);
    // A grantor that is held back refuses the opening, and another may well answer.
    let opened = reach(&**group.network(), member, opening).await;
    let mut connection = opened.map_err(|error| io::Error::other(error.to_string()))?;
    if let Err(refusal) = protocol::answer::<Result<(), Refusal>>(&mut connection).await? {
        return Ok(Err(refusal));
    }
    let mut file = Vec::new();
    while let Some(chunk) = protocol::receive_chunk(&mut connection).await? {
        file.extend_from_slice(&chunk);
    }
    Ok(Ok(file))
}

/// A large backup takes long to make, and its connection is quiet meanwhile.
async fn falls_silent(group: &Group, member: &Endpoint) -> Refusal {
    let mut misses = 0;
    loop {
        sleep(Duration::from_secs(1)).await;
        match group.status_of(member).await {
            Ok(_) => misses = 0,
            Err(refusal) if misses == 2 => return refusal,
            Err(_) => misses += 1,
        }
    }
}

/// The grantor's side of [`Opening::Backup`].
pub(crate) async fn send(replica: &Replica, mut connection: Connection) -> io::Result<()> {
    let state = replica.while_in_majority(replica.catch_up().map(Ok)).await.and_then(|()| {
        let state = replica.core.state.read().clone();
        judge(state.ledger.admission(connection.remote), Required::Admin).map(|()| state)
    });
    let state = match state {
        Ok(state) => state,
        Err(refusal) => return connection.writer.send(&Err::<(), _>(refusal)).await,
    };
    let (group, position) = (state.head.group, state.position());
    let heading = Heading { group, position, at_unix_ms: (replica.clock)() };
    let encode = move || encode_file(heading, &state.ledger.restored_as(group, |_| true));
    let file = Bytes::from(replica.log.store.in_background(encode).await?);
    connection.writer.push(&Ok::<(), Refusal>(()))?;
    for chunk in file.chunks(CHUNK_BYTES) {
        protocol::send_chunk(&mut connection, file.slice_ref(chunk)).await?;
    }
    protocol::send_chunk(&mut connection, Bytes::new()).await
}

fn encode_file(heading: Heading, ledger: &Ledger) -> io::Result<Vec<u8>> {
    let mut file = postcard::to_extend(&heading, MAGIC.to_vec()).map_err(io::Error::other)?;
    ledger.write_to(&mut file)?;
    file.extend(*blake3::hash(&file).as_bytes());
    Ok(file)
}

/// Keeps nothing in memory until the hash has shown that the file is a backup.
fn decode_file(mut file: impl Read + Seek) -> Result<(Heading, io::Result<Ledger>), Refusal> {
    let mut magic = Vec::new();
    file.by_ref().take(MAGIC.len() as u64).read_to_end(&mut magic).map_err(unreadable)?;
    if !Backup::starts(&magic) {
        return Err(unreadable("`countdown grantor backup` did not write it"));
    }
    let whole = hashed_part(&mut file).map_err(unreadable)?;
    let whole = whole.ok_or_else(|| unreadable("it is cut short or damaged"))?;
    let rest = whole.strip_prefix(MAGIC).ok_or_else(|| unreadable("a later release wrote it"))?;
    let (heading, snapshot) = decode(rest).map_err(unreadable)?;
    Ok((heading, Ledger::read_from(snapshot)))
}

/// All but the hash at the end, if that matches.
fn hashed_part(mut file: impl Read + Seek) -> io::Result<Option<Vec<u8>>> {
    let (mut hash, mut bytes) = ([0; blake3::OUT_LEN], Vec::new());
    let Some(length) = file.seek(io::SeekFrom::End(0))?.checked_sub(hash.len() as u64) else {
        return Ok(None);
    };
    file.rewind()?;
    let found = blake3::Hasher::new().update_reader(file.by_ref().take(length))?.finalize();
    file.read_exact(&mut hash)?;
    if found != hash {
        return Ok(None);
    }
    file.rewind()?;
    file.take(length).read_to_end(&mut bytes)?;
    Ok(Some(bytes))
}

fn unreadable(why: impl std::fmt::Display) -> Refusal {
    Refusal::BadInput(format!("cannot use the backup: {why}; try another"))
}
