//! `tag`: a name for a version, which keeps that from every prune.

use std::cmp::Reverse;

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_mirror::{Wanted, wait_for_copies, wait_for_version};
use countdown_model::history::{self, VersionName};
use countdown_model::{Name, Refusal, Scope};
use serde_json::{Value, json};

use super::version::TypedVersion;
use crate::context::Context;
use crate::output::{Output, number, table, time};

#[derive(clap::Args)]
pub struct Tag {
    /// The share
    share: Name,
    /// The tag [default: list the share's tags]
    pub name: Option<Name>,
    /// A number, a hash, another tag, or a date or an age [default: the newest]
    version: Option<TypedVersion>,
    /// Delete the tag, so that a prune may take its version
    #[arg(long, requires = "name", conflicts_with = "version")]
    delete: bool,
}

impl Tag {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, share, out) = (context.client()?, self.share, context.out);
        let Some(name) = self.name else { return list(&client, share, out).await };
        if self.delete {
            client.untag(share.clone(), name.clone()).await?;
            return out.result(
                &json!({"share": share, "deleted": name}),
                format_args!("deleted the tag {name}"),
            );
        }
        history::require_tag(&name)?;
        let typed = self.version.unwrap_or(TypedVersion::NEWEST);
        let mut version = typed.choose(&client, &share, out).await?;
        // On a busy share, the newest version may be replaced before a mirror reports it.
        while let Err(refusal) = client.tag(share.clone(), name.clone(), version).await {
            if !matches!((&refusal, &typed.0), (Refusal::Unheld(_), VersionName::Newest)) {
                bail!(refusal);
            }
            let newest = typed.choose(&client, &share, out).await?;
            if std::mem::replace(&mut version, newest) == newest {
                bail!(refusal);
            }
        }
        let tag = once_mirrored(context, &client, &share, &name).await?;
        out.result(
            &described(&tag),
            format_args!("tagged version {} of {share} as {name}", version.number),
        )
    }
}

/// Only a mirror keeps the files of a version that is replaced.
async fn once_mirrored(
    Context { home, out, .. }: &Context,
    client: &Client,
    share: &Name,
    name: &Name,
) -> Result<history::Tag> {
    let look = async || {
        let found = client.tags(share.clone()).await?.into_iter().find(|it| it.name == *name);
        found.ok_or_else(|| Refusal::NoSuchName(format!("the tag `{name}` was deleted meanwhile")))
    };
    let (mut tag, mirrors) = tokio::try_join!(look(), client.mirrors_and_publisher(share.clone()))?;
    let full = || mirrors.iter().filter(|it| !it.is_publisher || it.is_deliberate);
    let mut appointed = full().filter(|it| it.is_deliberate).peekable();
    if appointed.peek().is_some() && appointed.all(|it| it.scope != Scope::everything()) {
        out.note(
            "no mirror has all of the share, so the tag keeps only the files of the mirrors' paths",
        );
    }
    let peers = Vec::from_iter(full().filter(|it| !it.is_publisher).map(|it| it.peer.clone()));
    let _waiting = out.waiting("copying");
    if tag.mirrors == 0 {
        let waited = wait_for_copies(client, share, Wanted::Peers(&peers), |_| ()).await;
        tag = look().await?;
        if tag.mirrors == 0 {
            let why = waited.err().map_or(String::new(), |it| format!(" ({it})"));
            bail!(Refusal::Unavailable(format!(
                "version {} is tagged, but no mirror has its files yet{why}; `countdown tag {share}` \
                 shows when one does",
                tag.version.number
            )));
        }
    }
    // That count goes by old reports, and takes in mirrors of other paths and of the shared folder itself.
    if let Err(why) = wait_for_version(client, home, share, tag.version.root).await {
        bail!(Refusal::Unavailable(format!(
            "version {0} is tagged, but {why}; repeat `countdown tag {share} {name} {0}` until it succeeds",
            tag.version.number
        )));
    }
    Ok(look().await?)
}

async fn list(client: &Client, share: Name, out: Output) -> Result<()> {
    let mut tags = client.tags(share).await?;
    tags.sort_by_key(|it| Reverse(it.version.number));
    let row = |history::Tag { name, version, by, mirrors }: &history::Tag| {
        let published = version.unix_ms.map_or("-".into(), time);
        vec![
            name.to_string(),
            version.number.to_string(),
            published,
            number(*mirrors),
            by.to_string(),
        ]
    };
    let heading = ["TAG", "VERSION", "PUBLISHED", "MIRRORS", "TAGGED BY"];
    out.lines(&Vec::from_iter(tags.iter().map(described)), table(&heading, tags.iter().map(row)))
}

fn described(history::Tag { name, version, by, mirrors }: &history::Tag) -> Value {
    json!({
        "tag": name,
        "number": version.number,
        "version": version.root,
        "published_unix_ms": version.unix_ms,
        "mirrors": mirrors,
        "tagged_by": by,
    })
}
