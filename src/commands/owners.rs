//! `owners`: who may publish, grant, top up and appoint for a share.

use anyhow::Result;
use countdown_model::Name;
use countdown_model::oversight::Reader;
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
    /// End the ownership of these devices. They stop mirroring and following the share. What they
    /// granted to themselves or with --follow is revoked, and their other grants are listed
    #[arg(long, value_name = "DEVICE", num_args = 1.., value_delimiter = ',')]
    remove: Vec<Name>,
    /// Keep all that they granted to others, also what follows new versions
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
            let receipt =
                client.replace_owners(share.clone(), add, remove.clone(), keep_grants).await?;
            context.out.note(describe(&receipt));
            value = json!(receipt);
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
