//! `access`: who can read a path now.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use anyhow::Result;
use countdown_client::Client;
use countdown_model::oversight::{self, Reader};
use countdown_model::{Hash, Name, Refusal, Scope};
use serde::Serialize;
use serde_json::json;

use super::spelling::{Doubt, Lookup, widest};
use crate::context::Context;
use crate::output::{Output, counted, link, number, rights, table, word};

/// A longer list helps nobody on a terminal, and costs the grantors more than counting does.
const LISTED: usize = 1_000;

#[derive(clap::Args)]
pub struct Access {
    /// The share
    share: Name,
    /// A file, a folder, or frames [default: any part of the share]
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    path: Option<String>,
    /// List every capability, and not only the first 1,000
    #[arg(long)]
    all: bool,
    /// List only the capabilities that are down to a tenth of what their latest top-up left
    #[arg(long, conflicts_with = "by_team")]
    low: bool,
    /// Print one row for each team, and one for the devices that have none
    #[arg(long)]
    by_team: bool,
}

impl Access {
    pub async fn run(self, context: &Context) -> Result<()> {
        let typed = self.path.map(|path| Scope::parse([path])).transpose()?;
        let (scope, client) = (widest(typed.clone()).await?, context.client()?);
        let mut lookup = Lookup::of(context, &client, &self.share, typed).await;
        lookup.add_targets_of_deleted_links(context, &client).await;
        lookup.add_earlier_targets(context, &client).await;
        let parts = lookup.with_targets(&scope).await?.into_iter().map(|it| (None, it));
        let earlier = lookup.earlier_targets.iter().map(|(root, it)| (Some(*root), it.clone()));
        let parts = parts.chain(earlier).collect();
        let most = if self.all || self.by_team || self.low { usize::MAX } else { LISTED };
        let mut access = access_to(&client, &self.share, parts, most).await?;
        if self.low {
            // A member's leaf has no count but its team's.
            let teams = access.capabilities.iter().filter(|it| it.holder.is_team());
            let teams = BTreeSet::from_iter(teams.map(|it| Some(it.id)));
            let mut capabilities = access.capabilities;
            capabilities.retain(|it| it.is_low && !teams.contains(&it.parent));
            let count = capabilities.len() as u64;
            access = oversight::Access { capabilities, count, ..<_>::default() };
        }
        (if self.by_team { print_teams } else { print_each })(&access, context.out)?;
        let unlisted = access.count - access.capabilities.len() as u64;
        if unlisted > 0 {
            context
                .out
                .note(format_args!("and {} more; add --all", counted(unlisted, "capability")));
        }
        lookup.note_targets(context);
        if let Some(Doubt { item, why, .. }) = lookup.verdict(&self.share)? {
            context.out.note(format_args!("`{item}` may be a link or a typo: {why}"));
        }
        Ok(())
    }
}

/// Who can read any of `parts`. It lists the first `most` capabilities, and counts each once.
/// A part with a version concerns only the capabilities that pin it, and what derives from them.
async fn access_to(
    client: &Client,
    share: &Name,
    parts: Vec<(Option<Hash>, Scope)>,
    most: usize,
) -> Result<oversight::Access, Refusal> {
    if let [(None, scope)] = &parts[..] {
        return client.access(share.clone(), scope.clone(), most).await;
    }
    let (mut all, mut seen) = (oversight::Access::default(), BTreeSet::new());
    for (version, part) in parts {
        let mut some = client.access(share.clone(), part, usize::MAX).await?;
        if version.is_some() {
            let links = BTreeMap::from_iter(
                some.capabilities.iter().map(|it| (it.id, (it.parent, it.keeps))),
            );
            let lineage =
                |id| successors(links.get(&id), |(parent, _)| links.get(parent.as_ref()?));
            some.capabilities.retain(|it| lineage(it.id).any(|(_, keeps)| *keeps == version));
        }
        all.owners = some.owners;
        all.mirrors.extend(some.mirrors);
        all.capabilities.extend(some.capabilities.into_iter().filter(|it| seen.insert(it.id)));
    }
    all.mirrors.sort();
    all.mirrors.dedup();
    all.capabilities.truncate(most);
    Ok(oversight::Access { count: seen.len() as u64, ..all })
}

fn print_each(access: &oversight::Access, out: Output) -> Result<()> {
    let value = json!({
        "owners": access.owners,
        "mirrors": access.mirrors,
        "count": access.count,
        "capabilities": access.capabilities,
    });
    let heading = ["DEVICE", "THROUGH", "STATE", "READS LEFT", "SERVED", "PARENT", "TEAM"];
    let role = |role: &str, device: &Name| {
        vec![device.to_string(), role.into(), "-".into(), "no limit".into()]
    };
    let rows = (access.owners.iter().map(|device| role("owner", device)))
        .chain(access.mirrors.iter().map(|device| role("mirror", device)))
        .chain(access.capabilities.iter().map(row));
    let has_teams = access.capabilities.iter().any(|it| it.team.is_some());
    out.lines(&value, table(&heading[..heading.len() - usize::from(!has_teams)], rows))
}

/// The capabilities of one team and its members.
#[derive(Default, Serialize)]
struct TeamAccess<'a> {
    team: Option<&'a Name>,
    holders: BTreeSet<&'a Name>,
    capabilities: u64,
    served: u64,
}

fn print_teams(access: &oversight::Access, out: Output) -> Result<()> {
    let mut teams = BTreeMap::new();
    for reader in &access.capabilities {
        let team = reader.team.as_ref();
        let sum = teams.entry(team).or_insert_with(|| TeamAccess { team, ..<_>::default() });
        sum.holders.insert(&reader.holder);
        (sum.capabilities, sum.served) = (sum.capabilities + 1, sum.served + reader.served);
    }
    let teams = Vec::from_iter(teams.into_values());
    let row = |it: &TeamAccess| {
        let devices = match it.holders.iter().any(|holder| holder.is_team()) {
            true => "all".into(),
            false => number(it.holders.len() as u64),
        };
        let team = it.team.map_or("-".into(), Name::to_string);
        vec![team, devices, number(it.capabilities), number(it.served)]
    };
    let mut lines = table(&["TEAM", "DEVICES", "CAPABILITIES", "SERVED"], teams.iter().map(row));
    let standing = Vec::from_iter(access.owners.iter().chain(&access.mirrors).map(Name::as_str));
    lines.push(format!("owners and mirrors: {}", standing.join(", ")));
    out.lines(&json!({"owners": access.owners, "mirrors": access.mirrors, "teams": teams}), lines)
}

fn row(reader: &Reader) -> Vec<String> {
    vec![
        reader.holder.to_string(),
        reader.id.to_string(),
        word(reader.state)
            + if reader.follows { ", follows" } else { "" }
            + rights(reader.writes)
            + &link(reader.label.as_deref()),
        number(reader.reads_left),
        number(reader.served),
        reader.parent.map_or("-".into(), |parent| parent.to_string()),
        reader.team.as_ref().map_or(String::new(), Name::to_string),
    ]
}
