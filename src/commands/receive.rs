//! `receive`: this owner takes writers' files into its folder.

use std::path::PathBuf;

use anyhow::{Result, bail};
use countdown_mirror::{LastPublished, is_a_mirrors_own};
use countdown_model::{Name, Refusal, Scope};
use countdown_publisher::{PublishingTurn, settle_deliveries};
use countdown_publishing::Sharing;
use serde_json::json;

use super::scope::not_an_owner;
use crate::context::Context;
use crate::input::{Paths, shown};
use crate::output::brief;
use crate::reach;

#[derive(clap::Args)]
pub struct Receive {
    /// The share
    share: Name,
    #[command(flatten)]
    paths: Paths,
    /// The share's folder on this device [default: the one that it was shared from]
    #[arg(long, value_name = "DIR")]
    folder: Option<PathBuf>,
    /// Take no more deliveries
    #[arg(long, conflicts_with_all = ["folder", "paths", "paths_from"])]
    stop: bool,
}

impl Receive {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, name) = (context.client()?, &self.share);
        if self.stop {
            client.receive(name.clone(), None).await?;
            let value = json!({"share": name, "paths": []});
            return context.out.result(&value, format_args!("no longer receiving {name}"));
        }
        let scope = super::spelling::widest(self.paths.read()?.scope).await?;
        let (myself, share) = tokio::try_join!(client.myself(), client.share(name.clone()))?;
        if !share.owners.contains(&myself.name) {
            bail!(not_an_owner(name));
        }
        let folder = self.folder(context, &client)?;
        let turn = PublishingTurn::take(&context.home, name, &folder).await?;
        Sharing::new(&context.library()?)
            .note_disks(name, &folder, client.group().roster().group)
            .map_err(Refusal::from)?;
        let before = client.receiving().await?.into_iter().find(|it| it.share == *name);
        let (before, all) = (before.map(|it| it.scope), Scope::everything());
        let scope = match before.as_ref().filter(|it| **it != all) {
            Some(before) => Scope::new(
                [before.paths(), scope.paths()].concat(),
                [before.frames(), scope.frames()].concat(),
            )?,
            None => scope,
        };
        countdown_receiver::receive(&client, &context.home, name, &folder, scope.clone()).await?;
        settle_deliveries(&context.publishing(), &client, (name, &folder), false).await?;
        drop(turn);
        if before.is_some_and(|it| it == all && scope != all) {
            context
                .out
                .note("this device received all of the share, and now receives only these paths");
        }
        if !reach::answers(client.group(), &myself).await {
            context.out.note("this device is not serving; run `countdown serve` so it can receive");
        }
        let paths = described(&scope);
        let value = json!({
            "share": name,
            "paths": Vec::from_iter(scope.items()),
            "folder": folder.to_string_lossy(),
        });
        context
            .out
            .result(&value, format_args!("receiving {paths} of {name} into {}", shown(&folder)))
    }

    fn folder(&self, context: &Context, client: &countdown_client::Client) -> Result<PathBuf> {
        let (home, name) = (&context.home, &self.share);
        let earlier = countdown_receiver::areas(client, home)?.remove(name).map(|area| area.top);
        let (library, group) = (context.library()?, client.group().roster().group);
        let mut shared = LastPublished::of(home, name).folders();
        shared.retain(|folder| Sharing::new(&library).has_record(name, folder, group));
        let only = if shared.len() == 1 { shared.pop_first() } else { None };
        let Some(folder) = self.folder.clone().or(earlier).or(only) else {
            let why = format!("cannot tell which folder of this device has `{name}`; add --folder");
            bail!(Refusal::BadInput(why));
        };
        let why = if is_a_mirrors_own(home, &folder) {
            "is a mirror's own, and changes with its share; name a folder that you have shared"
        } else if !Sharing::new(&library).has_record(name, &folder, group) {
            "has no record of that share; check that its disk is mounted, and share it first; if it has \
             moved, add --folder"
        } else {
            return Ok(std::path::absolute(folder)?);
        };
        bail!(Refusal::BadInput(format!("`{}` {why}", shown(&folder))))
    }
}

fn described(scope: &Scope) -> String {
    if *scope == Scope::everything() { "all".into() } else { brief(scope) }
}
