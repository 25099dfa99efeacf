//! `access`: who can read a path now.

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_model::oversight::Reader;
use countdown_model::{Name, Refusal, Scope};
use serde_json::json;

use super::scope::check;
use crate::context::Context;
use crate::input::{Selection, with_whole_sequences};
use crate::output::{counted, number, table, word};

/// A longer list helps nobody on a terminal, and costs the grantors more than counting does.
const LISTED: usize = 1_000;
/// A path is looked for in this many of the latest versions, since grants of each may be live.
const VERSIONS_SEARCHED: usize = 16;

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
}

impl Access {
    pub async fn run(self, context: &Context) -> Result<()> {
        let typed = self.path.map(|path| Scope::parse([path])).transpose()?;
        let (scope, client) = (widest(typed.clone()).await?, context.client()?);
        let most = if self.all { usize::MAX } else { LISTED };
        let access = client.access(self.share.clone(), scope, most).await?;
        let value = json!({
            "owners": access.owners,
            "mirrors": access.mirrors,
            "count": access.count,
            "capabilities": access.capabilities,
        });
        let heading = ["DEVICE", "THROUGH", "STATE", "READS LEFT", "SERVED", "PARENT"];
        let role = |role: &str, device: &Name| {
            vec![device.to_string(), role.into(), "-".into(), "no limit".into()]
        };
        let rows = (access.owners.iter().map(|device| role("owner", device)))
            .chain(access.mirrors.iter().map(|device| role("mirror", device)))
            .chain(access.capabilities.iter().map(row));
        context.out.lines(&value, table(&heading, rows))?;
        let unlisted = access.count - access.capabilities.len() as u64;
        if unlisted > 0 {
            context
                .out
                .note(format_args!("and {} more; add --all", counted(unlisted, "capability")));
        }
        check_spelling(context, &client, &self.share, typed).await
    }
}

/// Fails if an item of `typed` is in none of the share's latest versions. A mistyped path meets only
/// the grants of folders above it, so the answer for it looks like one for the path that was meant.
pub async fn check_spelling(
    context: &Context,
    client: &Client,
    share: &Name,
    typed: Option<Scope>,
) -> Result<()> {
    let Some(typed) = typed.filter(|it| *it != Scope::everything()) else { return Ok(()) };
    match first_unknown(context, client, share, typed).await {
        Ok(None) => Ok(()),
        Ok(Some(item)) => bail!(Refusal::NoSuchName(format!(
            "`{item}` matches nothing in `{share}`, so grants of the path that you meant were not \
             found; check its spelling, and give it from the top of the share"
        ))),
        Err(why) => {
            context.out.note(format_args!("the spelling of the paths was not checked: {why}"));
            Ok(())
        }
    }
}

async fn first_unknown(
    context: &Context,
    client: &Client,
    share: &Name,
    typed: Scope,
) -> Result<Option<String>> {
    let paths = typed.paths().iter().map(|path| Scope::new(vec![path.clone()], Vec::new()));
    let sequences = typed
        .sequences()
        .map(|ranges| Scope::new(Vec::new(), ranges.into_iter().cloned().collect()));
    let items = paths.chain(sequences).collect::<Result<Vec<_>, _>>()?;
    let versions = client.versions(share.clone()).await?;
    let roots = || versions.iter().take(VERSIONS_SEARCHED).map(|view| view.version.root);
    let has = async |root, scope: &Scope| match check(
        context,
        client,
        share,
        root,
        &Selection::of(scope.clone()),
    )
    .await
    {
        Err(error) if matches!(error.downcast_ref(), Some(Refusal::NoSuchName(_))) => Ok(false),
        checked => checked.map(|_| true),
    };
    if items.len() > 1 && has(None, &typed).await? {
        return Ok(None);
    }
    'items: for item in items {
        for root in roots() {
            if has(Some(root), &item).await? {
                continue 'items;
            }
        }
        let path = item.paths().first().map(ToString::to_string);
        return Ok(path.or_else(|| item.frames().first().map(ToString::to_string)));
    }
    Ok(None)
}

/// All that `scope` can mean. Nobody looks at the files, so a pattern with no frame list stands both
/// for its whole sequence and for a file of that very name.
pub async fn widest(scope: Option<Scope>) -> Result<Scope, Refusal> {
    let everything = Scope::everything();
    let Some(scope) = scope else { return Ok(everything) };
    let sequences = with_whole_sequences(&scope, &everything, async |_| Ok(false)).await?;
    Scope::new(scope.paths().to_vec(), sequences.frames().to_vec())
}

fn row(reader: &Reader) -> Vec<String> {
    vec![
        reader.holder.to_string(),
        reader.id.to_string(),
        word(reader.state) + if reader.follows { ", follows" } else { "" },
        number(reader.reads_left),
        number(reader.served),
        reader.parent.map_or("-".into(), |parent| parent.to_string()),
    ]
}
