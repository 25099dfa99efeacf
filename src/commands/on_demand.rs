//! On-demand mirrors: peers that keep only what is read through them.

use anyhow::Result;
use countdown_client::Client;
use countdown_mirror::{ask_what_is_held, unreached};
use countdown_model::fetching::OnDemandMirror;
use countdown_model::upkeep::Held;
use countdown_model::{Name, Refusal, Scope};
use futures::{StreamExt, stream};
use serde_json::json;

use crate::context::Context;
use crate::input::Selection;
use crate::output::Output;

/// How many peers a command deals with side by side.
pub const PEERS_AT_ONCE: usize = 128;

/// `mirror add --on-demand`. A name that is refused holds up no other.
pub async fn add(context: &Context, share: Name, peers: Vec<Name>, asked: Selection) -> Result<()> {
    let client = context.client()?;
    let scope = super::scope::check(context, &client, &share, None, &asked).await?;
    let scope = scope.unwrap_or_else(Scope::everything);
    let appoint =
        |peer: &Name| client.appoint_on_demand(share.clone(), peer.clone(), scope.clone());
    let (appointed, failure) = for_each(&peers, appoint, context.out).await;
    let appointed = Vec::from_iter(appointed.into_iter().map(|(peer, ())| peer));
    let mut mirrors = client.on_demand_mirrors(share.clone()).await?;
    mirrors.retain(|mirror| appointed.contains(&&mirror.peer));
    let absent = refresh(&client, &share, &mirrors, "take readers", context.out).await;
    if !appointed.is_empty() {
        let lines = appointed.iter().map(|peer| format!("{peer} mirrors {share} on demand"));
        let value = json!({"share": share, "appointed": appointed, "on_demand": true, "not_serving": absent});
        context.out.lines(&value, lines)?;
    }
    failure.map_or(Ok(()), |refusal| Err(refusal.into()))
}

/// Makes a call for each peer. Returns those that succeeded, and the first refusal. Names the others.
pub async fn for_each<T, F: Future<Output = Result<T, Refusal>>>(
    peers: &[Name],
    call: impl Fn(&Name) -> F,
    out: Output,
) -> (Vec<(&Name, T)>, Option<Refusal>) {
    let results = stream::iter(peers).map(&call).buffered(PEERS_AT_ONCE).collect::<Vec<_>>().await;
    let (mut done, mut failure) = (Vec::new(), None);
    for (peer, result) in peers.iter().zip(results) {
        match result {
            Ok(value) => done.push((peer, value)),
            Err(refusal) if failure.is_none() => failure = Some(refusal),
            Err(refusal) if failure.as_ref() == Some(&refusal) => {}
            Err(refusal) => out.note(format_args!("{peer}: {refusal}")),
        }
    }
    (done, failure)
}

/// Has each mirror act on its appointments now. Returns those that are not serving, and notes that they
/// will do `task` later.
pub async fn refresh<'a>(
    client: &Client,
    share: &Name,
    mirrors: &'a [OnDemandMirror],
    task: &str,
    out: Output,
) -> Vec<&'a Name> {
    let mut absent = Vec::new();
    for (OnDemandMirror { peer, endpoint, .. }, held) in
        mirrors.iter().zip(ask(client, share, mirrors, true).await)
    {
        match held {
            Ok(_) => {}
            Err(Refusal::NoPeer) => {
                out.note(format_args!("{peer} {}", unreached(endpoint.as_ref(), task)));
                absent.push(peer);
            }
            Err(why) => out.note(format_args!(
                "{peer} has yet to {task}: {}",
                countdown_model::escape(&why.to_string())
            )),
        }
    }
    absent
}

/// What each mirror holds, in their order.
pub async fn ask(
    client: &Client,
    share: &Name,
    mirrors: &[OnDemandMirror],
    refresh: bool,
) -> Vec<Result<Held, Refusal>> {
    let ask = async |mirror: &OnDemandMirror| {
        let endpoint = mirror.endpoint.as_ref().ok_or(Refusal::NoPeer)?;
        ask_what_is_held(client, endpoint, share, refresh).await
    };
    stream::iter(mirrors).map(ask).buffered(PEERS_AT_ONCE).collect().await
}
