//! `mirror remove`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use countdown_client::Client;
use countdown_model::query::KeptVersion;
use countdown_model::upkeep::Check;
use countdown_model::{Name, Scope};
use serde_json::json;

use crate::commands::on_demand;
use crate::commands::revoke::describe;
use crate::context::Context;
use crate::output::{Output, counted};

pub async fn remove(context: &Context, share: Name, peers: Vec<Name>) -> Result<()> {
    let client = context.client()?;
    let (caches, before) =
        tokio::join!(client.on_demand_mirrors(share.clone()), client.kept_versions(share.clone()));
    let mut caches = caches?;
    let dismiss = |peer: &Name| client.dismiss(share.clone(), peer.clone());
    let (receipts, failure) = on_demand::for_each(&peers, dismiss, context.out).await;
    let dismissed = Vec::from_iter(receipts.iter().map(|(peer, _)| *peer));
    if !dismissed.is_empty() {
        let lines =
            receipts.iter().map(|(peer, receipt)| match receipt.revoked + receipt.outstanding {
                0 => format!("{peer} no longer mirrors {share}"),
                _ => format!("{peer} no longer mirrors {share}; {}", describe(receipt)),
            });
        let outstanding: u64 = receipts.iter().map(|(_, receipt)| receipt.outstanding).sum();
        let value = json!({
            "share": share,
            "dismissed": dismissed,
            "outstanding": outstanding,
            "receipts": receipts.iter().map(|(peer, it)| (peer, it)).collect::<BTreeMap<_, _>>(),
        });
        context.out.lines(&value, lines)?;
    }
    caches.retain(|mirror| dismissed.contains(&&mirror.peer));
    on_demand::refresh(&client, &share, &caches, "delete what it holds", context.out).await;
    if let Ok(before) = before {
        if dismissed.len() > caches.len() && before.iter().any(|it| it.mirrors > 0) {
            note_unless_newest_is_held(&client, &share, context.out).await.ok();
        }
        note_unheld(&client, &share, before, context.out).await;
    }
    failure.map_or(Ok(()), |refusal| Err(refusal.into()))
}

/// After a `revert`, or once its owner has saved on, the publisher lacks files of the newest version.
pub async fn note_unless_newest_is_held(client: &Client, share: &Name, out: Output) -> Result<()> {
    let left = client.mirrors_and_publisher(share.clone()).await?;
    for peer in left.iter().filter(|it| it.scope == Scope::everything()) {
        let (root, scope) = (peer.newest.root, Scope::everything());
        let check = Check::Readable { root, scope, except: None };
        if let Ok(Some(_)) = client.check_copy(peer.endpoint.as_ref(), share, check).await {
            return Ok(());
        }
    }
    let number = client.share(share.clone()).await?.number;
    out.note(format_args!(
        "no serving peer has all of version {number}, the newest, so a dismissed mirror may have the last copy \
         of some of it; keep that one's files until `countdown mirror add` of another peer succeeds"
    ));
    Ok(())
}

/// Names the earlier versions that have lost their last mirror since `before`.
async fn note_unheld(client: &Client, share: &Name, mut before: Vec<KeptVersion>, out: Output) {
    let number = |it: &KeptVersion| Some(it.view?.number);
    let newest = before.iter().filter_map(number).max();
    before.retain(|it| it.mirrors > 0 && number(it) != newest);
    if before.is_empty() {
        return;
    }
    let Ok(after) = client.kept_versions(share.clone()).await else { return };
    let held = BTreeSet::from_iter(after.iter().filter(|it| it.mirrors > 0).map(|it| it.root));
    before.retain(|it| !held.contains(&it.root));
    if let Some(latest) = before.iter().filter_map(number).max() {
        out.note(format_args!(
            "no mirror is left for {}, the latest of them number {latest}; the files stay on the \
             disk, and `countdown mirror add` serves them again",
            counted(before.len() as u64, "earlier version")
        ));
    }
}
