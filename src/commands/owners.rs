//! `owners`: who may publish, grant, top up and appoint for a share.

use anyhow::Result;
use countdown_model::oversight::Reader;
use countdown_model::{Name, Scope};
use serde_json::json;

use super::revoke::describe;
use crate::context::Context;

#[derive(clap::Args)]
pub struct Owners {
    /// The share
    share: Name,
    /// Make these devices owners
    #[arg(long, value_name = "DEVICE", num_args = 1.., value_delimiter = ',')]
    add: Vec<Name>,
    /// End the ownership of these devices. They stop mirroring and following the share, and so do
    /// the mirrors that only they added. What they granted to themselves or with --follow is
    /// revoked, and their other grants are listed
    #[arg(long, value_name = "DEVICE", num_args = 1.., value_delimiter = ',')]
    remove: Vec<Name>,
    /// Keep all that they granted to others, also what follows new versions, and their mirrors
    #[arg(long, requires = "remove")]
    keep_grants: bool,
}

impl Owners {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, Self { share, add, remove, keep_grants }) = (context.client()?, self);
        let (mut value, mut grants) = (json!({}), Ok(Vec::new()));
        if !remove.is_empty() {
            let list = || client.grants_by(share.clone(), &remove);
            // An owner that leaves may not ask afterwards.
            let myself = client.myself().await?;
            let before = match remove.contains(&myself.name) && !myself.admin {
                true => Some(list().await?),
                false => None,
            };
            let mirrors = async || {
                let access = client.access(share.clone(), Scope::everything(), 0).await;
                access.map(|access| access.mirrors)
            };
            let mirrors_before = mirrors().await;
            let receipt =
                client.replace_owners(share.clone(), add, remove.clone(), keep_grants).await?;
            context.out.note(describe(&receipt));
            value = json!(receipt);
            if let Ok(all) = mirrors_before {
                let after = mirrors().await;
                let (kept, ended): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| {
                    after.as_ref().map_or(!remove.contains(it), |after| after.contains(it))
                });
                for mirror in &ended {
                    context
                        .out
                        .note(format_args!("{mirror} is no longer a mirror, and keeps its files"));
                }
                for mirror in &kept {
                    context
                        .out
                        .note(format_args!("{mirror} stays a mirror, and gets new versions"));
                }
                (value["mirrors_kept"], value["mirrors_ended"]) = (json!(kept), json!(ended));
            }
            let stays = |it: &Reader| {
                !remove.contains(&it.holder)
                    || (!it.follows && it.granted_by.as_ref() != Some(&it.holder))
            };
            grants = match before {
                Some(all) => Ok(all
                    .into_iter()
                    .filter(|it| stays(it) && (keep_grants || !it.follows))
                    .collect()),
                None => list().await,
            };
            for Reader { id, holder, granted_by, follows, .. } in grants.iter().flatten() {
                let by = granted_by.as_ref().map_or("", Name::as_str);
                let following = if *follows { " and follows new versions" } else { "" };
                context
                    .out
                    .note(format_args!("{by} granted {id} to {holder}, and that stays{following}"));
            }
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
