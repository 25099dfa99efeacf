//! `caps`, `show` and `tree`. They cost no units.

use std::collections::BTreeMap;

use anyhow::Result;
use countdown_client::Client;
use countdown_model::command::Holding;
use countdown_model::fetching::ANY_LIVE;
use countdown_model::query::{CapState, CapView, Units};
use countdown_model::refill::Terms;
use countdown_model::writing::Rights;
use countdown_model::{CapId, FrameKind, Hash, Name, Scope};
use serde::Serialize;

use super::revoke::holders;
use crate::context::Context;
use crate::output::{brief, counted, link, number, rights, table, word};

#[derive(clap::Args)]
pub struct Caps {}

#[derive(clap::Args)]
pub struct Show {
    /// The capability
    cap: String,
}

#[derive(clap::Args)]
pub struct Tree {
    /// The capability at the top
    cap: String,
}

/// A capability as `--json` gives it.
#[derive(Serialize)]
struct Described<'a> {
    id: CapId,
    parent: Option<CapId>,
    state: CapState,
    holder: &'a Name,
    /// Only a link has one.
    label: Option<&'a str>,
    share: &'a Name,
    /// `None` if it writes.
    version: Option<Hash>,
    follows: bool,
    writes: Option<Rights>,
    /// Only a half of an edit capability has one.
    other_half: Option<CapId>,
    low: bool,
    paths: Vec<String>,
    pooled: bool,
    drawn: bool,
    leaves: u32,
    windows: u32,
    is_window: bool,
    #[serde(flatten)]
    units: Units,
    subtree_served: u64,
    subtree_outstanding: u64,
    worst_leak: u64,
    held_by: &'a [Holding],
}

impl Caps {
    pub async fn run(self, context: &Context) -> Result<()> {
        let mut caps = context.client()?.holdings().await?;
        // They are the peer's own means of mirroring, and no command can read under one.
        let fetching = caps.extract_if(.., |cap| cap.terms.root == ANY_LIVE).count() as u64;
        if fetching > 0 {
            let leaves = counted(fetching, "capability");
            context
                .out
                .note(format_args!("as a mirror, this device also has {leaves} for fetching"));
        }
        let row = |cap: &CapView| {
            let granted = cap.units.granted;
            let (id, share) = (cap.id.to_string(), cap.share.to_string());
            let (left, paths) = (number(cap.reads_left), brief(&scope_of(&cap.terms)));
            vec![id, share, state(cap), left, number(granted), paths]
        };
        let heading = ["ID", "SHARE", "STATE", "LEFT", "GRANTED", "PATHS"];
        context.out.list(caps.iter().map(Described::from), || table(&heading, caps.iter().map(row)))
    }
}

impl Show {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        let cap = up_to_date(context, &client, &self.cap).await?;
        let mut rows = vec![
            ("id", cap.id.to_string()),
            ("state", state(&cap)),
            ("holder", cap.holder.to_string()),
            ("parent", cap.parent.map_or("-".into(), |parent| parent.to_string())),
            (
                "share",
                match cap.terms.root {
                    ANY_LIVE => {
                        format!("{}, any version in use, for a mirror's fetches", cap.share)
                    }
                    root if Rights::of(root).is_some() => cap.share.to_string(),
                    root => format!("{}, version {root:.16}", cap.share),
                },
            ),
            ("granted", own_count(&cap, cap.units.granted)),
            ("free", own_count(&cap, cap.units.free)),
            ("delegated", number(cap.units.delegated)),
            ("outstanding", number(cap.units.outstanding)),
            ("served", number(cap.units.served)),
            ("forfeited", number(cap.units.forfeited)),
            ("returned", own_count(&cap, cap.units.returned)),
            ("leaf limit", number(cap.leaves.into())),
            ("worst leak", number(cap.worst_leak)),
        ];
        rows.extend((cap.windows > 1).then(|| ("windows", number(cap.windows.into()))));
        if let Some(other) = cap.other_half {
            let kind = if cap.follows { "write" } else { "read" };
            let left = counted(client.show(other).await?.reads_left, kind);
            rows.push(("other half", format!("{other}, with {left} left")));
        }
        rows.extend((!cap.held_by.is_empty()).then(|| ("held by", holders(&cap.held_by))));
        rows.extend(scope_of(&cap.terms).items().map(|item| ("path", item)));
        let rows = rows.into_iter().map(|(label, value)| vec![label.into(), value]);
        context.out.lines(&Described::from(&cap), table(&[], rows))
    }
}

impl Tree {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        let caps = client.tree(up_to_date(context, &client, &self.cap).await?.id).await?;
        let row = |(branch, cap): (String, &CapView)| {
            vec![
                format!("{branch}{}", cap.id),
                cap.holder.to_string(),
                state(cap),
                format!("{}/{}", number(cap.subtree_served), own_count(cap, cap.units.granted)),
                number(cap.subtree_outstanding),
                number(cap.worst_leak),
                brief(&scope_of(&cap.terms)),
            ]
        };
        let heading = ["ID", "HOLDER", "STATE", "USED", "OUTSTANDING", "WORST LEAK", "PATHS"];
        let lines = || table(&heading, branches(&caps).into_iter().map(row));
        context.out.list(caps.iter().map(Described::from), lines)
    }
}

async fn up_to_date(context: &Context, client: &Client, cap: &str) -> Result<CapView> {
    let (view, silent) = client.show_with_fetches(client.resolve(cap).await?).await?;
    for source in silent {
        context.out.note(format_args!(
            "{source} does not answer, so its latest fetches may count as outstanding"
        ));
    }
    Ok(view)
}

impl<'a> From<&'a CapView> for Described<'a> {
    fn from(cap: &'a CapView) -> Self {
        Self {
            id: cap.id,
            parent: cap.parent,
            state: cap.state,
            holder: &cap.holder,
            label: cap.label.as_deref(),
            share: &cap.share,
            version: Some(cap.terms.root).filter(|root| Rights::of(*root).is_none()),
            writes: Rights::of(cap.terms.root),
            other_half: cap.other_half,
            low: cap.is_low,
            follows: cap.follows,
            paths: scope_of(&cap.terms).items().collect(),
            pooled: cap.pooled,
            drawn: cap.drawn,
            leaves: cap.leaves,
            windows: cap.windows,
            is_window: cap.is_window,
            units: cap.units,
            subtree_served: cap.subtree_served,
            subtree_outstanding: cap.subtree_outstanding,
            worst_leak: cap.worst_leak,
            held_by: &cap.held_by,
        }
    }
}

/// As `delegate` takes it. A sequence that was granted for reading before format 9 covers folders.
fn scope_of(terms: &Terms) -> Scope {
    let kind = if Rights::of(terms.root).is_some() { FrameKind::Files } else { FrameKind::Folders };
    terms.scope.stated_as(kind).unwrap_or_else(|_| terms.scope.clone())
}

/// A member's leaf has no count but its team's, and a further window none but its parent's.
fn own_count(cap: &CapView, units: u64) -> String {
    if cap.drawn || cap.is_window { "-".into() } else { number(units) }
}

fn state(cap: &CapView) -> String {
    word(cap.state)
        + if cap.is_window {
            ", a window"
        } else if cap.pooled {
            ", pooled"
        } else {
            ""
        }
        + &link(cap.label.as_deref())
        + if cap.follows { ", follows" } else { "" }
        + rights(Rights::of(cap.terms.root))
        + if cap.other_half.is_some() { ", edits" } else { "" }
        + if cap.is_low && cap.state == CapState::Live { ", low" } else { "" }
}

/// The subtree below `caps[0]`, depth first, each with the lines that lead to it.
fn branches(caps: &[CapView]) -> Vec<(String, &CapView)> {
    let mut children: BTreeMap<Option<CapId>, Vec<&CapView>> = BTreeMap::new();
    for cap in caps {
        children.entry(cap.parent).or_default().push(cap);
    }
    let mut drawn = Vec::new();
    let mut stack = Vec::from_iter(caps.first().map(|top| (String::new(), String::new(), top)));
    while let Some((branch, trunk, cap)) = stack.pop() {
        drawn.push((branch, cap));
        let below = children.remove(&Some(cap.id)).unwrap_or_default();
        for (from_last, child) in below.into_iter().rev().enumerate() {
            let (twig, stem) =
                if from_last == 0 { ("└─ ", "   ") } else { ("├─ ", "│  ") };
            stack.push((format!("{trunk}{twig}"), format!("{trunk}{stem}"), child));
        }
    }
    drawn
}
