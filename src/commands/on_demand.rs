//! `mirror add --on-demand`: peers that keep only what is read through them.

use anyhow::Result;
use countdown_model::group::Endpoint;
use countdown_model::{Name, Scope};
use futures::future::join_all;
use serde_json::json;

use crate::context::Context;
use crate::input::Selection;

pub async fn add(context: &Context, share: Name, peers: Vec<Name>, asked: Selection) -> Result<()> {
    let client = context.client()?;
    let scope = super::scope::check(context, &client, &share, None, &asked).await?;
    let scope = scope.unwrap_or_else(Scope::everything);
    for peer in &peers {
        client.appoint_on_demand(share.clone(), peer.clone(), scope.clone()).await?;
    }
    // Each would also notice at its first read.
    let running = client.devices(true).await?.into_iter().filter(|it| peers.contains(&it.name));
    let running = Vec::from_iter(
        running.filter_map(|it| Some(Endpoint { device: it.id, address: it.ways? })),
    );
    join_all(running.iter().map(|peer| client.nudge(peer))).await;
    let lines = peers.iter().map(|peer| format!("{peer} mirrors {share} on demand"));
    context.out.lines(&json!({"share": share, "appointed": peers, "on_demand": true}), lines)
}
