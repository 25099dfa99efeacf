//! `mirror`: other peers that serve a share.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use countdown_client::Client;
use countdown_mirror::{Fulfilment, Keeper, Order};
use countdown_model::{Name, Refusal, Scope};
use futures::future::{join_all, try_join_all};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::inspect::brief;
use super::share::{check_scope, hashing, own_catalog};
use crate::context::Context;
use crate::input::{Paths, Recipients, shown};
use crate::output::{Output, counted, number, table};

/// How long `mirror add` waits while no peer reads anything.
const STALL_LIMIT: Duration = Duration::from_secs(60);
/// The pause between two polls grows from the first to the last, so a small copy is soon reported.
const FIRST_POLL: Duration = Duration::from_millis(5);
const LAST_POLL: Duration = Duration::from_millis(100);
/// Polls between two checks that the peers are still there.
const POLLS_PER_NUDGE: u32 = 50;

#[derive(clap::Subcommand)]
pub enum MirrorCommand {
    /// Appoint peers for a share of yours, and wait until they have copied it
    Add {
        share: Name,
        #[command(flatten)]
        to: Recipients,
        #[command(flatten)]
        paths: Paths,
        /// Return at once. A peer that is not serving copies when it starts
        #[arg(long)]
        no_wait: bool,
    },
    /// End appointments. The peers keep their copies, but can serve them no more
    Remove {
        share: Name,
        #[command(flatten)]
        to: Recipients,
    },
    /// List the appointments for your shares, and your own
    List { share: Option<Name> },
    /// On a peer: serve the files that FOLDER already has, rather than fetch them
    Adopt { share: Name, folder: PathBuf },
}

impl MirrorCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Add { share, to, paths, no_wait } => {
                let scope = paths.scope()?.unwrap_or_else(Scope::everything);
                add(context, share, to.names()?, scope, !no_wait).await
            }
            Self::Remove { share, to } => {
                let (peers, client) = (to.names()?, context.client()?);
                for peer in &peers {
                    client.dismiss(share.clone(), peer.clone()).await?;
                }
                let lines = peers.iter().map(|peer| format!("{peer} no longer mirrors {share}"));
                context.out.lines(&json!({"share": share, "dismissed": peers}), lines)
            }
            Self::List { share } => list(context, share).await,
            Self::Adopt { share, folder } => adopt(context, share, folder).await,
        }
    }
}

/// Tells each peer of its order, and if `wait` is set, returns when all are complete.
pub async fn follow(client: &Client, orders: &[Order], wait: bool, out: Output) -> Result<()> {
    if !wait {
        let nudges = join_all(orders.iter().map(|order| order.nudge(client))).await;
        for (order, _) in orders.iter().zip(nudges).filter(|(_, nudge)| nudge.is_err()) {
            out.note(format_args!("{} is not serving; it will copy when it starts", order.peer));
        }
        return Ok(());
    }
    let waiting = out.waiting("copying");
    let (mut pending, total) = (Vec::from_iter(orders), orders.iter().map(|o| o.reads).sum());
    let (mut polls, mut finished) = (0, 0);
    let (mut furthest, mut advanced) = (0, Instant::now());
    while let Some(slowest) = pending.first() {
        if advanced.elapsed() > STALL_LIMIT {
            bail!(Refusal::Unavailable(format!(
                "{} has fetched nothing for a minute; it keeps trying, and its log says why",
                slowest.peer
            )));
        }
        if polls % POLLS_PER_NUDGE == 0 {
            try_join_all(pending.iter().map(|order| nudge(client, order))).await?;
        }
        polls += 1;
        sleep(LAST_POLL.min(FIRST_POLL * polls)).await;
        let mut fetched = 0;
        for order in std::mem::take(&mut pending) {
            let fulfilment = order.fulfilment(client).await;
            match fulfilment.with_context(|| format!("{} has no complete copy", order.peer))? {
                Fulfilment::Complete => finished += order.reads,
                Fulfilment::Fetching { served } => {
                    fetched += served.min(order.reads);
                    pending.push(order);
                }
            }
        }
        if finished + fetched > furthest {
            (furthest, advanced) = (finished + fetched, Instant::now());
        }
        waiting.set_message(format!("{} of {}", number(furthest), counted(total, "read")));
    }
    Ok(())
}

async fn nudge(client: &Client, order: &Order) -> Result<(), Refusal> {
    order.nudge(client).await.map_err(|refusal| match refusal {
        Refusal::NoPeer => Refusal::Unavailable(format!(
            "{} is appointed but not serving; it will copy when `countdown serve` starts there",
            order.peer
        )),
        other => other,
    })
}

async fn add(
    context: &Context,
    share: Name,
    peers: Vec<Name>,
    scope: Scope,
    wait: bool,
) -> Result<()> {
    let client = context.client()?;
    let catalog = own_catalog(context, &client, &share).await?;
    check_scope(&catalog, &scope, context.out)?;
    let mut orders = Vec::new();
    for peer in &peers {
        client.appoint(share.clone(), peer.clone(), scope.clone()).await?;
        orders.push(Order::place(&client, &share, &catalog, peer.clone(), scope.clone()).await?);
    }
    if wait && !super::status::answers(client.group(), &client.myself().await?).await {
        context.out.note("this device is not serving, so only other mirrors can supply the copy");
    }
    follow(&client, &orders, wait, context.out).await?;
    let verb = if wait { "mirrors" } else { "will mirror" };
    let lines = peers.iter().map(|peer| format!("{peer} {verb} {share}"));
    context.out.lines(&json!({"share": share, "appointed": peers, "complete": wait}), lines)
}

async fn list(context: &Context, only: Option<Name>) -> Result<()> {
    let client = context.client()?;
    let shares = match only {
        Some(name) => vec![client.share(name).await?],
        None => client.shares().await?,
    };
    let (mut described, mut rows) = (Vec::new(), Vec::new());
    for share in &shares {
        for (peer, scope) in &share.appointments {
            let paths: Vec<String> = scope.items().collect();
            described.push(json!({"share": share.name, "peer": peer, "paths": paths}));
            rows.push(vec![share.name.to_string(), peer.to_string(), brief(scope)]);
        }
    }
    context.out.lines(&described, table(&["SHARE", "PEER", "PATHS"], rows))
}

async fn adopt(context: &Context, share: Name, folder: PathBuf) -> Result<()> {
    if !folder.is_dir() {
        bail!(Refusal::BadInput(format!("`{}` is not a folder", shown(&folder))));
    }
    let client = context.client()?;
    let keeper = Keeper::new(client, Arc::new(context.library()?), context.home.clone());
    let progress = hashing(context.out.progress("hashing"));
    match keeper.adopt(&share, folder.canonicalize()?, progress).await? {
        Some(found) => {
            let (held, missing) = (counted(found.held, "file"), number(found.missing));
            context.out.result(&found, format_args!("{held} held; `serve` fetches {missing} more"))
        }
        None => context.out.result(
            &json!({"held": null, "missing": null}),
            format_args!("the folder will be used at the owner's next `mirror add {share}`"),
        ),
    }
}
