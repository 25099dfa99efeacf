//! `mirror add`, for full copies.

use std::collections::HashSet;

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_mirror::{Wanted, require_second_copies, wait_for_copies};
use countdown_model::mirror::Appointment;
use countdown_model::{Hash, Name, Refusal, Scope};
use countdown_publisher::{left_to_copy, prompt_mirrors};
use serde_json::json;

use super::row::version_name;
use crate::context::Context;
use crate::input::Selection;
use crate::reach::answers;

pub async fn add(
    context: &Context,
    share: Name,
    peers: Vec<Name>,
    asked: Selection,
    wait: bool,
) -> Result<()> {
    let client = context.client()?;
    // On a busy share, a mirror is always behind with the versions that were granted a moment ago.
    let before = if wait { client.kept_versions(share.clone()).await } else { Ok(Vec::new()) };
    let held = before.unwrap_or_default().into_iter().filter(|it| it.has_holders && it.mirrors > 0);
    let held = HashSet::from_iter(held.map(|it| it.root));
    let check =
        async || crate::commands::scope::check(context, &client, &share, None, &asked).await;
    let are_new = async || {
        let (full, caches) = tokio::try_join!(
            client.mirrors(share.clone()),
            client.on_demand_mirrors(share.clone())
        )?;
        let mut serving = full.iter().map(|it| &it.peer).chain(caches.iter().map(|it| &it.peer));
        anyhow::Ok(!serving.any(|it| peers.contains(it)))
    };
    let scope = match check().await {
        // These peers may have the last copy, and can list it only once they are appointed.
        Err(error) if wait && is_unlisted(&error) && are_new().await? => {
            context.out.note("no serving peer can list those paths, so they are taken as typed");
            let appointed =
                appoint(context, &client, (&share, &peers), asked.scope.clone(), wait).await;
            let checked = check().await;
            // With mistyped paths, the next prune would delete the right ones.
            for peer in peers.iter().filter(|_| checked.is_err()) {
                let dismissed = client.dismiss(share.clone(), peer.clone()).await;
                if appointed.is_ok() {
                    dismissed?;
                }
            }
            appointed.and(checked)?
        }
        checked => checked?,
    };
    appoint(context, &client, (&share, &peers), scope, wait).await?;
    if wait {
        for peer in require_second_copies(&client, &context.home, &share, &peers).await? {
            context.out.note(format_args!(
                "the publisher does not answer, so nothing shows that the folder which {peer} has adopted is \
                 not the shared one"
            ));
        }
    }
    require_pinned_versions(&client, &share, &peers, &held).await?;
    let verb = if wait { "mirrors" } else { "will mirror" };
    let lines = peers.iter().map(|peer| format!("{peer} {verb} {share}"));
    context.out.lines(&json!({"share": share, "appointed": peers, "complete": wait}), lines)
}

/// Refuses while one of `peers` lacks one of the tagged or granted versions that other mirrors have `held`.
async fn require_pinned_versions(
    client: &Client,
    share: &Name,
    peers: &[Name],
    held: &HashSet<Hash>,
) -> Result<()> {
    for peer in peers.iter().filter(|_| !held.is_empty()) {
        let mut lacked = client.lacked_versions(share.clone(), peer.clone()).await?;
        lacked.retain(|it| held.contains(&it.version.root));
        if let Some(latest) = lacked.iter().max_by_key(|it| it.number) {
            bail!(Refusal::Unavailable(format!(
                "`{peer}` has the newest version of `{share}`, but has yet to copy version {}, which a tag or \
                 a live capability names. It keeps trying; keep the other mirrors running until this \
                 command succeeds",
                version_name(latest.number, latest.version.root)
            )));
        }
    }
    Ok(())
}

fn is_unlisted(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(Refusal::Unavailable(_) | Refusal::Unheld(_) | Refusal::NoPeer)
    )
}

async fn appoint(
    context: &Context,
    client: &Client,
    (share, peers): (&Name, &[Name]),
    scope: Option<Scope>,
    wait: bool,
) -> Result<()> {
    let scope = scope.unwrap_or_else(Scope::everything);
    for (done, peer) in peers.iter().enumerate() {
        if let Err(refusal) = client.appoint(share.clone(), peer.clone(), scope.clone()).await {
            peers[..done]
                .iter()
                .for_each(|it| context.out.note(format_args!("{it} will mirror {share}")));
            bail!(refusal);
        }
    }
    if wait && !answers(client.group(), &client.myself().await?).await {
        context.out.note("this device is not serving, so only other mirrors can supply the copy");
    }
    if wait {
        let waiting = context.out.waiting("copying");
        let progress = |it: &[Appointment]| waiting.set_message(left_to_copy(it));
        wait_for_copies(client, share, Wanted::Peers(peers), progress).await?;
    } else {
        prompt_mirrors(client, share, |peer| peers.contains(peer), context.publishing().out).await;
    }
    Ok(())
}
