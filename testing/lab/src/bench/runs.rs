//! What a peer that serves no bytes needs in order to get units.

use anyhow::{Result, bail};
use countdown_model::command::{Command, Done, RunLocation};
use countdown_model::read::ToPeer;
use countdown_model::{Hash, RunId};
use countdown_wire::{Group, Listener};

/// Lets the peer work as a merger. Nothing reads from it, so only members call.
pub async fn adopt_members(mut listener: Listener, group: Group) {
    while let Some(mut connection) = listener.accept().await {
        let group = group.clone();
        tokio::spawn(async move {
            if let Ok(ToPeer::Merge { run }) = connection.reader.message().await {
                group.adopt(run, connection);
            }
        });
    }
}

/// Registers the device as a serving peer.
pub async fn start_run(group: &Group, address: &str) -> Result<RunId> {
    let here = Hash(group.network().device().0);
    let location = RunLocation { machine: here, boot: here, lock: here };
    let start = Command::StartRun { previous: None, location, address: address.into() };
    match group.command(start).await? {
        Done::Started(run) => Ok(run),
        _ => bail!("the group gave the wrong kind of answer"),
    }
}
