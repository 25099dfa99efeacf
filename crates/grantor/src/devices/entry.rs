//! What comes before a device's welcome, or in its place.

use std::io;
use std::time::Duration;

use countdown_model::group::{Call, FromGrantor, Reply, ToGrantor};
use countdown_model::{Position, Refusal};
use countdown_wire::{FrameReader, FrameWriter};
use futures::FutureExt;
use tokio::time::sleep;

use crate::node::Node;
use crate::replica::Replica;

/// How long a device waits at a grantor that is held back. Most restarts are over by then.
const HELD_BACK_WAIT: Duration = Duration::from_millis(200);

/// Spares a device that comes a moment too early its back-off and a second handshake. A call for the
/// status does not wait, and its id is returned.
pub async fn wait_for_replica(node: &Node, reader: &mut FrameReader) -> Option<u64> {
    let mut phases = node.phase.subscribe();
    tokio::select! {
        biased;
        _ = phases.wait_for(|phase| phase.replica.is_some()) => None,
        Ok(ToGrantor::Call { id, call: Call::Status }) = reader.peek() => Some(id),
        () = sleep(HELD_BACK_WAIT) => None,
    }
}

/// A grantor that is held back gives no welcome, but answers a call for its status.
pub fn turn_away(
    node: &Node,
    status_call: Option<u64>,
    writer: &mut FrameWriter,
) -> io::Result<Refusal> {
    let status = node.status();
    let Some(trouble) = status.trouble.clone() else { return Ok(Refusal::NoMajority) };
    if let Some(id) = status_call {
        writer.push(&FromGrantor::Reply { id, position: 0, result: Ok(Reply::Status(status)) })?;
    }
    Ok(Refusal::Unavailable(format!("{}. One says: {trouble}", Refusal::NoMajority)))
}

/// Waits until the replica has applied what the device has `seen`. Calls may have come behind the
/// hello, and none of them is read before that.
pub async fn catch_up_with(replica: &Replica, seen: Position) -> Result<(), Refusal> {
    if *replica.core.position.borrow() < seen {
        replica.while_in_majority(replica.catch_up().map(Ok)).await?;
    }
    let position = *replica.core.position.borrow();
    if position < seen {
        return Err(Refusal::Unavailable(format!(
            "the group's log ends at {position}, but this device has seen {seen}: it was rolled \
             back; bring its newest disks back, or use `countdown grantor restore`"
        )));
    }
    Ok(())
}
