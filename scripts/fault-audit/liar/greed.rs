//! A mirror that keeps asking for leaves, and uses every leaf at every source whatever it is told.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::command::{Command, Done};
use countdown_model::fetching::number;
use countdown_model::group::Endpoint;
use countdown_model::read::{FromPeer, Operation, ToPeer};
use countdown_model::{Hash, Name};
use countdown_wire::{Home, Network, Tls, decode};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{Outcome, note, now};

/// Slow enough that sources still hold units when the receipt comes.
const GAP: Duration = Duration::from_millis(40);
const GRANT_GAP: Duration = Duration::from_millis(200);

pub async fn run(home: Home, name: &str, share: Name, root: Hash, peers: Vec<Endpoint>) -> Outcome {
    let tls = Arc::new(Tls::new(&home.identity()?));
    let (group, mut used) = (home.group(tls.clone())?, BTreeSet::new());
    let operation =
        Operation::Read { path: "plate".parse()?, offset: 0, length: 1, known_entry: true };
    loop {
        let command = Command::GrantFetches { share: share.clone(), leaves: 64 };
        if let Ok(Done::Issued(caps)) = group.command(command).await {
            for cap in caps.into_iter().filter(|cap| used.insert(*cap)) {
                for peer in &peers {
                    let (operation, version) = (operation.clone(), number(root));
                    let request = ToPeer::RequestIn { id: 1, cap, operation, version };
                    let line = json!({"kind": "fetch", "node": name, "cap": cap.to_string()});
                    tokio::spawn(fetch(tls.clone(), peer.clone(), request, line));
                }
            }
        }
        sleep(GRANT_GAP).await;
    }
}

async fn fetch(tls: Arc<Tls>, peer: Endpoint, request: ToPeer, mut line: Value) -> io::Result<()> {
    let mut connection = tls.dial(&peer).await?;
    loop {
        line["start"] = json!(now());
        connection.writer.send(&request).await?;
        line["outcome"] = match decode(&connection.reader.frame().await?)?.0 {
            FromPeer::Served { .. } | FromPeer::Fetched { .. } => json!("Served"),
            other => json!(format!("{other:?}")),
        };
        line["end"] = json!(now());
        note(line.clone());
        sleep(GAP).await;
    }
}
