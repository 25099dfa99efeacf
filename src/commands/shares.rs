//! `shares` and `versions`: what exists.

use std::cmp::Reverse;
use std::collections::HashMap;

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_model::query::{KeptVersion, ShareView, WatchTrouble};
use countdown_model::writing::Delivery;
use countdown_model::{Name, Refusal, escape};
use futures::{StreamExt, stream};
use indicatif::HumanBytes;
use serde_json::json;

use crate::context::Context;
use crate::output::{Output, number, table, time};

const QUERIES_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct Shares {}

#[derive(clap::Args)]
pub struct Versions {
    /// The share
    share: Name,
    /// List the deliveries that made those versions, with their writers and messages
    #[arg(long)]
    deliveries: bool,
}

/// A line of `shares` and of `status`.
#[derive(serde::Serialize)]
pub struct TroubledWatch {
    share: Name,
    #[serde(flatten)]
    trouble: WatchTrouble,
}

impl TroubledWatch {
    pub fn of(share: &ShareView) -> impl Iterator<Item = Self> {
        Self::with_absent(share, |_| false)
    }

    /// Also those that have reported no trouble, but whose device `is_absent`.
    pub fn with_absent(
        share: &ShareView,
        is_absent: impl Fn(&Name) -> bool,
    ) -> impl Iterator<Item = Self> {
        share.watch_troubles.iter().cloned().filter_map(move |mut trouble| {
            if trouble.why.is_empty() && is_absent(&trouble.device) {
                trouble.why =
                    "has run, but may be behind: that device is off, cut off or not serving".into();
            }
            (!trouble.why.is_empty()).then(|| Self { share: share.name.clone(), trouble })
        })
    }
}

impl std::fmt::Display for TroubledWatch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { share, trouble: WatchTrouble { device, since_unix_ms, why } } = self;
        write!(f, "since {}, the watch of {share} on {device} {why}", time(*since_unix_ms))
    }
}

impl Shares {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        let mut shares = client.visible_shares().await?;
        shares.retain(|share| !share.ended || !share.appointments.is_empty());
        shares.sort_by(|one, other| one.name.cmp(&other.name));
        // A share's own row has room for only a page of its mirrors.
        for share in shares.iter_mut().filter(|it| it.mirrors > it.appointments.len() as u64) {
            let all = client.mirrors(share.name.clone()).await?;
            share.appointments = all.into_iter().map(|it| (it.peer, it.scope)).collect();
        }
        let value = |share: &ShareView| {
            json!({
                "share": share.name,
                "number": share.number,
                "version": share.newest.root,
                "files": share.newest.files,
                "bytes": share.newest.bytes,
                "publisher": share.publisher,
                "owners": share.owners,
                "mirrors": share.appointments.iter().map(|(peer, _)| peer).collect::<Vec<_>>(),
                "on_demand_mirrors": share.on_demand,
                "unshared": share.ended,
                "troubled_watches": TroubledWatch::of(share).collect::<Vec<_>>(),
            })
        };
        let row = |share: &ShareView| {
            vec![
                share.name.to_string(),
                if share.ended { "unshared".into() } else { share.number.to_string() },
                number(share.newest.files),
                HumanBytes(share.newest.bytes).to_string(),
                share.publisher.to_string(),
                match (number(share.appointments.len() as u64), share.on_demand) {
                    (copies, 0) => copies,
                    (copies, more) => format!("{copies}, and {} on demand", number(more)),
                },
            ]
        };
        let heading = ["SHARE", "VERSION", "FILES", "SIZE", "PUBLISHER", "MIRRORS"];
        let values: Vec<_> = shares.iter().map(value).collect();
        let mut lines = table(&heading, shares.iter().map(row));
        lines.extend(shares.iter().flat_map(TroubledWatch::of).map(|it| it.to_string()));
        context.out.lines(&values, lines)
    }
}

impl Versions {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        let mut versions = client.kept_versions(self.share.clone()).await?;
        if versions.is_empty() {
            bail!(Refusal::NoSuchName(format!(
                "`{}` was unshared, and has no version",
                self.share
            )));
        }
        versions.sort_by_key(|kept| Reverse(kept.view.map(|view| view.number)));
        if self.deliveries {
            return self.list_deliveries(&client, &versions, context.out).await;
        }
        let value = |kept: &KeptVersion| {
            json!({
                "number": kept.view.map(|view| view.number),
                "version": kept.root,
                "files": kept.view.map(|view| view.version.files),
                "bytes": kept.view.map(|view| view.version.bytes),
                "mirrors": kept.mirrors,
                "grants": kept.grants,
                "tagged": kept.is_tagged,
                "published_unix_ms": kept.published.as_ref().map(|it| it.unix_ms),
                "publisher": kept.published.as_ref().map(|it| &it.by),
            })
        };
        let row = |kept: &KeptVersion| {
            let known = kept.view.map(|view| {
                let size = HumanBytes(view.version.bytes).to_string();
                [view.number.to_string(), number(view.version.files), size]
            });
            let [place, files, size] = known.unwrap_or_else(|| ["-"; 3].map(String::from));
            let hash = format!("{:.16}", kept.root);
            let published = kept.published.as_ref().map(|it| [time(it.unix_ms), it.by.to_string()]);
            let [when, by] = published.unwrap_or_else(|| ["-"; 2].map(String::from));
            vec![place, hash, files, size, number(kept.mirrors), number(kept.grants), when, by]
        };
        let heading = ["VERSION", "HASH", "FILES", "SIZE", "MIRRORS", "GRANTS", "PUBLISHED", "BY"];
        let values: Vec<_> = versions.iter().map(value).collect();
        context.out.lines(&values, table(&heading, versions.iter().map(row)))?;
        self.note_repeats(&client, &versions, context.out).await;
        Ok(())
    }

    /// Each root has one row, under its last number. This names the earlier numbers that mirrors hold,
    /// which only an owner may ask for.
    async fn note_repeats(&self, client: &Client, versions: &[KeptVersion], out: Output) {
        let rows = versions.iter().filter_map(|kept| Some((kept.root, kept.view?.number)));
        let rows = HashMap::<_, _>::from_iter(rows);
        for held in client.versions(self.share.clone()).await.unwrap_or_default() {
            if let Some(last) = rows.get(&held.version.root).filter(|last| **last > held.number) {
                out.note(format_args!("version {} is the same as version {last}", held.number));
            }
        }
    }

    async fn list_deliveries(
        &self,
        client: &Client,
        versions: &[KeptVersion],
        out: Output,
    ) -> Result<()> {
        let numbers = versions.iter().filter_map(|kept| Some(kept.view?.number));
        let ask = async |number| (number, client.authors(self.share.clone(), number).await);
        let mut answers = stream::iter(numbers).map(ask).buffered(QUERIES_AT_ONCE);
        let (mut values, mut rows) = (Vec::new(), Vec::new());
        while let Some((number, authors)) = answers.next().await {
            for (writer, Delivery { cap, within, message, .. }) in authors? {
                let path = if within.is_root() { ".".into() } else { within.to_string() };
                rows.push(vec![
                    number.to_string(),
                    writer.to_string(),
                    path,
                    escape(&message).into(),
                ]);
                values.push(json!({
                    "number": number,
                    "writer": writer,
                    "capability": cap,
                    "path": within,
                    "message": message,
                }));
            }
        }
        out.lines(&values, table(&["VERSION", "WRITER", "PATH", "MESSAGE"], rows))
    }
}
