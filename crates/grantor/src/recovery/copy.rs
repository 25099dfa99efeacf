//! Copies another member's log while Raft is not running here.
//!
//! As in Raft, an entry is dropped only for one that conflicts with it, or for a snapshot that
//! covers it. A power cut in the middle therefore leaves the disk no worse than it was.

use std::io;

use countdown_model::{DeviceId, Position};
use openraft::storage::{IOFlushed, RaftLogStorage};

use crate::members::protocol::{self, Opening, Request, Response};
use crate::members::{Channel, Members};
use crate::raft::{Entry, LogId, log::Log};

/// Copies from `source` until `log` holds `target`.
pub async fn up_to(
    target: LogId,
    source: DeviceId,
    members: &Members,
    log: &mut Log,
) -> io::Result<()> {
    let mut from = log.last().map_or(0, |last| last.index.min(target.index) + 1);
    while !log.covers(target) {
        from = match members.call(source, Channel::Log, Request::Entries { from }).await {
            Some(Response::Compacted) => {
                fetch_snapshot(source, members, log).await?;
                Some(after_snapshot(log)).filter(|next| *next > from)
            }
            Some(Response::Entries { previous, .. }) if !log.covers(previous) => {
                Some(after_snapshot(log)).filter(|next| *next < from)
            }
            Some(Response::Entries { previous, mut entries, committed }) => {
                entries.retain(|entry| entry.log_id.index <= target.index);
                let next = entries.last().map(|last| last.log_id.index + 1);
                let ids = entries.iter().map(|entry| entry.log_id);
                let committed = ids.take_while(|id| id.index <= committed).last();
                merge(previous, entries, log).await?;
                // The replica applies these before it starts, and so before it can be elected.
                log.save_committed(committed.max(log.committed()?)).await?;
                next
            }
            _ => None,
        }
        .ok_or_else(|| io::Error::other("the member's log has changed, or it has gone"))?;
    }
    Ok(())
}

/// The answer to [`Request::Entries`].
pub async fn entries(log: &Log, from: Position) -> Option<Response> {
    let previous = from.checked_sub(1).and_then(|position| log.id_at(position));
    let Some(previous) = previous else {
        return (from <= log.store.snapshot()?.info().index).then_some(Response::Compacted);
    };
    // Read first, since an entry may be replaced until it is committed.
    let committed = log.committed().ok()?.map_or(0, |id| id.index);
    let entries = log.page_to_send(from..Position::MAX).await;
    let entries = entries.inspect_err(|error| log.note_unreadable(error)).ok()?;
    // The log may have been cut at either end meanwhile.
    let intact = log.id_at(previous.index) == Some(previous);
    intact.then_some(Response::Entries { previous, entries, committed })
}

async fn merge(mut previous: LogId, entries: Vec<Entry>, log: &mut Log) -> io::Result<()> {
    let mut entries = entries.into_iter().peekable();
    while let Some(held) = entries.next_if(|entry| log.covers(entry.log_id)) {
        previous = held.log_id;
    }
    if entries.peek().is_some() {
        log.truncate_after(Some(previous)).await?;
        log.append(entries, IOFlushed::noop()).await?;
    }
    Ok(())
}

async fn fetch_snapshot(source: DeviceId, members: &Members, log: &mut Log) -> io::Result<()> {
    let source = members.endpoint(source).ok_or(io::ErrorKind::NotFound)?;
    let opening = Opening::FetchSnapshot(members.group);
    let mut connection = protocol::open(&*members.network, &source, opening).await?;
    let incoming = log.store.receive_snapshot().await?;
    log.install(&protocol::receive_snapshot(&mut connection, incoming).await?).await?;
    log.align_with_snapshot().await
}

/// Up to the snapshot, every log agrees.
fn after_snapshot(log: &Log) -> Position {
    log.store.snapshot().map_or(0, |snapshot| snapshot.info().index + 1)
}
