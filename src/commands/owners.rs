//! `owners`: who may publish, grant, top up and appoint for a share.

use std::collections::BTreeSet;

use anyhow::Result;
use countdown_client::Client;
use countdown_model::query::KeptVersion;
use countdown_model::{Name, Refusal, Scope};
use serde_json::json;

use super::leftovers::{describe_grant, describe_top_up};
use super::revoke::describe;
use crate::context::Context;
use crate::output::counted;

const FULL: &str = "a mirror";

#[derive(clap::Args)]
pub struct Owners {
    /// The share
    share: Name,
    /// Make these devices owners
    #[arg(long, value_name = "DEVICE", num_args = 1.., value_delimiter = ',')]
    add: Vec<Name>,
    /// End the ownership of these devices. They stop mirroring and following the share, and so do
    /// the mirrors that only they added. What they granted to themselves or with --follow is
    /// revoked, their top-ups of such capabilities end, and their other grants are listed
    #[arg(long, value_name = "DEVICE", num_args = 1.., value_delimiter = ',')]
    remove: Vec<Name>,
    /// Keep all that they granted to others, also what follows new versions, and their mirrors
    #[arg(long, requires = "remove")]
    keep_grants: bool,
}

impl Owners {
    /// Otherwise it only lists the owners.
    pub fn changes(&self) -> bool {
        !self.add.is_empty() || !self.remove.is_empty()
    }

    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, Self { share, add, remove, keep_grants }) = (context.client()?, self);
        let (mut value, mut grants) = (json!({}), Ok(Vec::new()));
        if !remove.is_empty() {
            let list = || client.grants_by(share.clone(), &remove);
            // An owner that leaves may not list them afterwards.
            let myself = client.myself().await?;
            let before = match remove.contains(&myself.name) && !myself.admin {
                true => Some(list().await?),
                false => None,
            };
            let mirrors = || mirrors_of(&client, &share);
            let versions = || client.kept_versions(share.clone());
            let (mirrors_before, versions_before) = tokio::join!(mirrors(), versions());
            let receipt =
                client.replace_owners(share.clone(), add, remove.clone(), keep_grants).await?;
            context.out.note(describe(&receipt));
            value = json!(receipt);
            if let Ok(all) = mirrors_before {
                let after = mirrors().await;
                let (kept, ended): (Vec<_>, Vec<_>) = all.iter().partition(|it| {
                    after.as_ref().map_or(!remove.contains(&it.0), |after| after.contains(it))
                });
                for (peer, kind) in &ended {
                    context.out.note(format_args!(
                        "{peer} is no longer {kind}{}",
                        if *kind == FULL { ", and keeps its files" } else { "" }
                    ));
                }
                if ended.iter().any(|it| it.1 == FULL) {
                    super::mirror::note_unless_newest_is_held(&client, &share, context.out)
                        .await
                        .ok();
                }
                for (peer, kind) in &kept {
                    context.out.note(format_args!("{peer} stays {kind}, and gets new versions"));
                }
                [value["mirrors_kept"], value["mirrors_ended"]] =
                    [kept, ended].map(|all| json!(BTreeSet::from_iter(all.iter().map(|it| &it.0))));
            }
            if let (Ok(before), Ok(after)) = (versions_before, versions().await) {
                let lost = unmirrored(&before, &after);
                if let (Some(first), Some(last)) = (lost.first(), lost.last()) {
                    context.out.note(format_args!(
                        "no mirror is left for {}, from version {first} to {last}; `countdown mirror \
                         add` has a former mirror serve its versions again",
                        counted(lost.len() as u64, "version")
                    ));
                }
                value["versions_unmirrored"] = json!(lost);
            }
            let mut top_ups = Vec::new();
            for device in &remove {
                for top_up in client.top_ups_by(device.clone()).await? {
                    if top_up.share == share {
                        context.out.note(describe_top_up(device, &top_up));
                        top_ups.push(top_up);
                    }
                }
            }
            value["top_ups"] = json!(top_ups);
            grants = match before {
                Some(all) => client.still_live(share.clone(), all).await,
                None => list().await,
            };
            grants.iter().flatten().for_each(|it| context.out.note(describe_grant(it)));
            value["grants_kept"] = json!(grants.as_ref().ok());
        } else if !add.is_empty() {
            client.change_owners(share.clone(), add, remove).await?;
        }
        let mut share = client.share(share).await?;
        share.owners.sort();
        value["share"] = json!(share.name);
        value["owners"] = json!(share.owners);
        value["publisher"] = json!(share.publisher);
        context.out.lines(&value, &share.owners)?;
        Ok(grants.map(drop)?)
    }
}

/// Each mirror with its kind, in words. A peer may be of both.
async fn mirrors_of(
    client: &Client,
    share: &Name,
) -> Result<BTreeSet<(Name, &'static str)>, Refusal> {
    // It refuses a device that would be shown only itself.
    let access = client.access(share.clone(), Scope::everything(), 0);
    let (_, full, on_demand) = tokio::try_join!(
        access,
        client.mirrors(share.clone()),
        client.on_demand_mirrors(share.clone())
    )?;
    let full = full.into_iter().map(|it| (it.peer, FULL));
    Ok(full.chain(on_demand.into_iter().map(|it| (it.peer, "an on-demand mirror"))).collect())
}

/// The numbers of the versions that had a mirror, and have none now.
fn unmirrored(before: &[KeptVersion], after: &[KeptVersion]) -> BTreeSet<u64> {
    let mirrored = |all: &[KeptVersion]| {
        let held = all.iter().filter(|it| it.mirrors > 0);
        BTreeSet::from_iter(held.filter_map(|it| Some(it.view?.number)))
    };
    &mirrored(before) - &mirrored(after)
}
