//! `mirror`: other peers that serve a share.

mod export;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_mirror::{
    Replicator, Wanted, describe_other_groups, nudge, require_second_copies, unreached,
    verify_former_copy, wait_for_copies,
};
use countdown_model::consent::Consent;
use countdown_model::fetching::OnDemandMirror;
use countdown_model::group::Endpoint;
use countdown_model::mirror::{Appointment, Claim, CopyState, UNNUMBERED};
use countdown_model::query::{KeptVersion, ShareView};
use countdown_model::upkeep::Held;
use countdown_model::{Hash, Name, Refusal, Scope, escape};
use countdown_publisher::{hashing, left_to_copy, prompt_mirrors};
use futures::future::join_all;
use futures::{StreamExt, stream};
use indicatif::HumanBytes;
use serde::Serialize;
use serde_json::json;

use super::revoke::describe;
use super::{on_demand, pinning};
use crate::context::Context;
use crate::input::{Paths, Recipients, Selection, shown};
use crate::output::{Output, brief, counted, number, table, word};
use crate::reach::answers;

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
        /// Copy nothing. The peers fetch, keep and serve only what is read through them
        #[arg(long)]
        on_demand: bool,
    },
    /// End appointments. Peers keep full copies but can serve them no more, and delete what they
    /// hold on demand
    Remove {
        share: Name,
        #[command(flatten)]
        to: Recipients,
    },
    /// List the mirrors of your shares, and your own appointments, with how far behind each is,
    /// or what it holds on demand. An administrator sees all
    List { share: Option<Name> },
    /// Have mirrors hash their copies now, and repair them. Succeeds only if each is then whole
    Verify {
        share: Name,
        /// Only these mirrors [default: all]
        #[arg(long, value_name = "PEER", num_args = 1.., value_delimiter = ',')]
        on: Vec<Name>,
    },
    /// On a peer: serve the files that FOLDER already has, rather than fetch them
    Adopt {
        share: Name,
        folder: PathBuf,
        /// FOLDER may be the very one that is shared. The peer then serves it, but is no second copy
        #[arg(long)]
        in_place: bool,
    },
    /// On a full mirror: write its copy into DEST as ordinary files. No other device need be running
    Export(export::Export),
    /// On a peer: let owners appoint it. At first only administrators may
    Allow {
        #[command(flatten)]
        owners: super::consent::Owners,
        /// The most disk for each owner's copies, such as 500GiB [default: no limit]
        #[arg(long, value_name = "SIZE", value_parser = crate::input::size)]
        bytes: Option<u64>,
    },
    /// On a peer: stop owners from appointing it, and end the appointments that they made
    Deny(super::consent::Owners),
}

impl MirrorCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Add { share, to, paths, on_demand: true, .. } => {
                on_demand::add(context, share, to.names()?, paths.read()?).await
            }
            Self::Add { share, to, paths, no_wait, .. } => {
                add(context, share, to.names()?, paths.read()?, !no_wait).await
            }
            Self::Remove { share, to } => remove(context, share, to.names()?).await,
            Self::List { share } => list(context, share).await,
            Self::Verify { share, on } => verify(context, share, on).await,
            Self::Adopt { share, folder, in_place } => {
                adopt(context, share, folder, in_place).await
            }
            Self::Export(export) => export.run(context).await,
            Self::Allow { owners, bytes } => owners.set(Consent::Allowed { bytes }, context).await,
            Self::Deny(owners) => owners.set(Consent::Denied, context).await,
        }
    }
}

/// Those of `mirrors` that a command waits for. It passes over, with a note, each that keeps a copy only
/// because it has published, and does not answer. That one will do its `task` later.
pub async fn worth_awaiting(
    client: &Client,
    mirrors: &[Appointment],
    task: &str,
    out: Output,
) -> Vec<Name> {
    let judge = async |it: &Appointment| {
        if it.is_deliberate || it.ended || nudge(client, it).await.is_ok() {
            return Some(it.peer.clone());
        }
        out.note(format_args!("{} {}", it.peer, unreached(it.endpoint.as_ref(), task)));
        None
    };
    join_all(mirrors.iter().map(judge)).await.into_iter().flatten().collect()
}

async fn add(
    context: &Context,
    share: Name,
    peers: Vec<Name>,
    asked: Selection,
    wait: bool,
) -> Result<()> {
    let client = context.client()?;
    let check = async || super::scope::check(context, &client, &share, None, &asked).await;
    let are_new = async || {
        let (full, caches) = tokio::try_join!(
            client.mirrors(share.clone()),
            client.on_demand_mirrors(share.clone())
        )?;
        let mut serving = full.iter().map(|it| &it.peer).chain(caches.iter().map(|it| &it.peer));
        anyhow::Ok(!serving.any(|it| peers.contains(it)))
    };
    let scope = match check().await {
        // These peers may have the last copy, and can list it only once they are appointed.
        Err(error) if wait && is_unlisted(&error) && are_new().await? => {
            context.out.note("no serving peer can list those paths, so they are taken as typed");
            let appointed =
                appoint(context, &client, (&share, &peers), asked.scope.clone(), wait).await;
            let checked = check().await;
            // With mistyped paths, the next prune would delete the right ones.
            for peer in peers.iter().filter(|_| checked.is_err()) {
                let dismissed = client.dismiss(share.clone(), peer.clone()).await;
                if appointed.is_ok() {
                    dismissed?;
                }
            }
            appointed.and(checked)?
        }
        checked => checked?,
    };
    appoint(context, &client, (&share, &peers), scope, wait).await?;
    if wait {
        for peer in require_second_copies(&client, &context.home, &share, &peers).await? {
            context.out.note(format_args!(
                "the publisher does not answer, so nothing shows that the folder which {peer} has adopted is \
                 not the shared one"
            ));
        }
    }
    let verb = if wait { "mirrors" } else { "will mirror" };
    let lines = peers.iter().map(|peer| format!("{peer} {verb} {share}"));
    context.out.lines(&json!({"share": share, "appointed": peers, "complete": wait}), lines)
}

fn is_unlisted(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(Refusal::Unavailable(_) | Refusal::Unheld(_) | Refusal::NoPeer)
    )
}

async fn appoint(
    context: &Context,
    client: &Client,
    (share, peers): (&Name, &[Name]),
    scope: Option<Scope>,
    wait: bool,
) -> Result<()> {
    let scope = scope.unwrap_or_else(Scope::everything);
    for (done, peer) in peers.iter().enumerate() {
        if let Err(refusal) = client.appoint(share.clone(), peer.clone(), scope.clone()).await {
            peers[..done]
                .iter()
                .for_each(|it| context.out.note(format_args!("{it} will mirror {share}")));
            bail!(refusal);
        }
    }
    if wait && !answers(client.group(), &client.myself().await?).await {
        context.out.note("this device is not serving, so only other mirrors can supply the copy");
    }
    if wait {
        let waiting = context.out.waiting("copying");
        let progress = |it: &[Appointment]| waiting.set_message(left_to_copy(it));
        wait_for_copies(client, share, Wanted::Peers(peers), progress).await?;
    } else {
        prompt_mirrors(client, share, |peer| peers.contains(peer), context.publishing().out).await;
    }
    Ok(())
}

async fn remove(context: &Context, share: Name, peers: Vec<Name>) -> Result<()> {
    let client = context.client()?;
    let (caches, before) =
        tokio::join!(client.on_demand_mirrors(share.clone()), client.kept_versions(share.clone()));
    let mut caches = caches?;
    let dismiss = |peer: &Name| client.dismiss(share.clone(), peer.clone());
    let (receipts, failure) = on_demand::for_each(&peers, dismiss, context.out).await;
    let dismissed = Vec::from_iter(receipts.iter().map(|(peer, _)| *peer));
    if !dismissed.is_empty() {
        let lines =
            receipts.iter().map(|(peer, receipt)| match receipt.revoked + receipt.outstanding {
                0 => format!("{peer} no longer mirrors {share}"),
                _ => format!("{peer} no longer mirrors {share}; {}", describe(receipt)),
            });
        let outstanding: u64 = receipts.iter().map(|(_, receipt)| receipt.outstanding).sum();
        let value = json!({
            "share": share,
            "dismissed": dismissed,
            "outstanding": outstanding,
            "receipts": receipts.iter().map(|(peer, it)| (peer, it)).collect::<BTreeMap<_, _>>(),
        });
        context.out.lines(&value, lines)?;
    }
    caches.retain(|mirror| dismissed.contains(&&mirror.peer));
    on_demand::refresh(&client, &share, &caches, "delete what it holds", context.out).await;
    if let Ok(before) = before {
        note_unheld(&client, &share, before, context.out).await;
    }
    failure.map_or(Ok(()), |refusal| Err(refusal.into()))
}

/// Names the earlier versions that have lost their last mirror since `before`.
async fn note_unheld(client: &Client, share: &Name, mut before: Vec<KeptVersion>, out: Output) {
    let number = |it: &KeptVersion| Some(it.view?.number);
    let newest = before.iter().filter_map(number).max();
    before.retain(|it| it.mirrors > 0 && number(it) != newest);
    if before.is_empty() {
        return;
    }
    let Ok(after) = client.kept_versions(share.clone()).await else { return };
    let held = BTreeSet::from_iter(after.iter().filter(|it| it.mirrors > 0).map(|it| it.root));
    before.retain(|it| !held.contains(&it.root));
    if let Some(latest) = before.iter().filter_map(number).max() {
        out.note(format_args!(
            "no mirror is left for {}, the latest of them number {latest}; the files stay on the \
             disk, and `countdown mirror add` serves them again",
            counted(before.len() as u64, "earlier version")
        ));
    }
}

async fn verify(context: &Context, share: Name, mut peers: Vec<Name>) -> Result<()> {
    let client = context.client()?;
    let mut before = client.kept_versions(share.clone()).await.unwrap_or_default();
    if peers.is_empty() {
        let mirrors = client.mirrors(share.clone()).await?;
        peers = match mirrors.iter().any(|it| it.is_deliberate) {
            true => worth_awaiting(&client, &mirrors, "check its copy", context.out).await,
            false => mirrors.into_iter().map(|it| it.peer).collect(),
        };
        // Only a version that some peer holds can be on the publisher.
        if before.iter().any(|it| it.mirrors > 0) {
            let _waiting = context.out.waiting("verifying");
            match verify_former_copy(&client, &share).await {
                Ok(()) | Err(Refusal::NoPeer | Refusal::Denied(_)) => {}
                Err(why) => context.out.note(format_args!("the publisher has not verified: {why}")),
            }
            excuse_the_publisher(&client, &share, &mut before, context.out).await?;
        }
    }
    if peers.is_empty() {
        let (view, myself) = (client.share(share.clone()).await?, client.myself().await?);
        // Others are not shown the mirrors.
        if !myself.admin && !view.owners.contains(&myself.name) {
            bail!(super::scope::not_an_owner(&share));
        }
        require_as_many_copies(&client, &share, before, context.out).await?;
        bail!(Refusal::NoSuchName(format!(
            "`{share}` has no mirror with a full copy, so nothing was verified; appoint one with `countdown mirror add`"
        )));
    }
    peers.sort();
    peers.dedup();
    for peer in &peers {
        client.verify_copy(share.clone(), peer.clone()).await?;
    }
    let waiting = context.out.waiting("verifying");
    let progress = |mirrors: &[Appointment]| {
        let done = mirrors.iter().filter_map(|mirror| match mirror.current_report()?.state {
            CopyState::Copying { bytes_done } => Some(bytes_done),
            _ => None,
        });
        let (peers, done) =
            (counted(mirrors.len() as u64, "mirror"), done.fold(0, u64::saturating_add));
        waiting.set_message(format!("{peers}, {} done", HumanBytes(done)));
    };
    wait_for_copies(&client, &share, Wanted::Peers(&peers), progress).await?;
    drop(waiting);
    require_as_many_copies(&client, &share, before, context.out).await?;
    for peer in &peers {
        require_granted_whole(&client, &share, peer, context.out).await?;
    }
    let lines = peers.iter().map(|peer| format!("{peer} holds {share} whole"));
    context.out.lines(&json!({"share": share, "whole": peers}), lines)
}

/// A publisher repairs nothing, and is no mirror. So what it has lost `before` counts only where no
/// other copy is left.
async fn excuse_the_publisher(
    client: &Client,
    share: &Name,
    before: &mut [KeptVersion],
    out: Output,
) -> Result<()> {
    let now = client.kept_versions(share.clone()).await?;
    let (now, mut lost) = (BTreeMap::from_iter(now.iter().map(|it| (it.root, it.mirrors))), 0);
    for version in before {
        if let Some(&left) = now.get(&version.root).filter(|it| (1..version.mirrors).contains(it)) {
            (version.mirrors, lost) = (left, lost + 1);
        }
    }
    if lost > 0 {
        let lost = counted(lost, "version");
        out.note(format_args!(
            "the publisher no longer counts as a mirror of {lost} that others hold"
        ));
    }
    Ok(())
}

/// A mirror stops counting for an earlier version that it has found damaged and cannot repair.
async fn require_as_many_copies(
    client: &Client,
    share: &Name,
    before: Vec<KeptVersion>,
    out: Output,
) -> Result<()> {
    let before = BTreeMap::from_iter(before.iter().map(|it| (it.root, it.mirrors)));
    let after = client.kept_versions(share.clone()).await?;
    let fewer = after.iter().filter(|it| before.get(&it.root).is_some_and(|had| it.mirrors < *had));
    // Of the newest, only the publisher's own former copy can have gone, and its folder stands in.
    let newest = after.iter().filter_map(|it| Some(it.view?.number)).max();
    let numbers = fewer.filter_map(|it| Some(it.view?.number));
    let numbers = Vec::from_iter(numbers.filter(|it| Some(*it) != newest));
    let Some(latest) = numbers.iter().max() else {
        return require_none_lost(client, share, &after, out).await;
    };
    bail!(Refusal::Unavailable(format!(
        "the newest version of `{share}` is whole, but a damaged copy of {} was not repaired, the \
         latest of them number {latest}; `countdown versions {share}` shows the copies that are left",
        counted(numbers.len() as u64, "earlier version")
    )))
}

/// For damage that was found before the command began. It fails only while a holder needs such a
/// version, or a mirror of a folder that is updated in place could never pass.
async fn require_none_lost(
    client: &Client,
    share: &Name,
    kept: &[KeptVersion],
    out: Output,
) -> Result<()> {
    let number = |it: &KeptVersion| Some(it.view?.number);
    let newest = kept.iter().filter_map(number).max();
    let lost = Vec::from_iter(kept.iter().filter(|it| it.is_lost && number(it) != newest));
    let granted = || lost.iter().filter(|it| it.has_holders);
    if let Some(latest) = granted().max_by_key(|it| number(it)) {
        pinning::note_capabilities(
            client,
            share,
            &Vec::from_iter(granted().map(|it| it.root)),
            out,
        )
        .await;
        let latest = version_name(number(latest).unwrap_or(UNNUMBERED), latest.root);
        bail!(Refusal::Unavailable(format!(
            "no mirror has all of version {latest} of `{share}`, which a live capability names; a \
             mirror's log says what it lacks. Put that back or make room for it, or revoke the capability"
        )));
    }
    if let Some(latest) = lost.iter().filter_map(|it| number(it)).max() {
        let count = counted(lost.len() as u64, "earlier version");
        out.note(format_args!("no mirror has all of {count}, the latest of them number {latest}"));
    }
    Ok(())
}

/// Fails if `peer` lacks a granted version that it has had, or that it may yet get. A version whose
/// files were overwritten before any mirror had them is only named, as no mirror is at fault.
async fn require_granted_whole(
    client: &Client,
    share: &Name,
    peer: &Name,
    out: Output,
) -> Result<()> {
    let lacked = client.lacked_versions(share.clone(), peer.clone()).await?;
    let (damaged, nowhere): (Vec<Claim>, Vec<_>) = lacked.iter().partition(|it| it.is_damaged);
    let latest = |all: &[Claim]| {
        all.iter().max_by_key(|it| it.number).map(|it| version_name(it.number, it.version.root))
    };
    if let Some(latest) = latest(&nowhere) {
        let count = counted(nowhere.len() as u64, "granted version");
        out.note(format_args!("no peer could give {peer} all of {count}, such as {latest}"));
    }
    let Some(latest) = latest(&damaged) else { return Ok(()) };
    let roots = Vec::from_iter(damaged.iter().map(|it| it.version.root));
    pinning::note_capabilities(client, share, &roots, out).await;
    bail!(Refusal::Unavailable(format!(
        "`{peer}` lacks part of version {latest} of `{share}`, which a live capability names; its log \
         says why. Mend that, or revoke the capability"
    )))
}

fn version_name(number: u64, root: Hash) -> String {
    if number == UNNUMBERED { format!("{root:.16}") } else { number.to_string() }
}

/// Well under what a mirror takes from one device at a time.
const MIRRORS_ASKED_AT_ONCE: usize = 16;

async fn list(context: &Context, only: Option<Name>) -> Result<()> {
    let client = context.client()?;
    let views = match &only {
        Some(name) => vec![client.share(name.clone()).await?],
        None => client.visible_shares().await?,
    };
    let mirrored = views.iter().filter(|it| {
        only.is_some()
            || !it.appointments.is_empty()
            || it.on_demand > 0
            || !it.ancestors.is_empty()
    });
    let shares = mirrored.map(|it| it.name.clone());
    let (mut mirrors, mut caches) = (Vec::new(), Vec::new());
    for share in shares {
        let (copies, on_demand) = tokio::try_join!(
            client.mirrors_and_publisher(share.clone()),
            client.on_demand_mirrors(share.clone())
        )?;
        mirrors.extend(copies);
        let held = on_demand::ask(&client, &share, &on_demand, false).await;
        caches.extend(on_demand.into_iter().zip(held).map(|(it, held)| (share.clone(), it, held)));
    }
    let publishers = Vec::from_iter(mirrors.extract_if(.., |it| it.is_publisher));
    note_unlisted_work(&client, &views, &mirrors, context.out).await?;
    for ended in views.iter().filter(|it| it.ended) {
        if client.origin(ended.id).await?.group == client.group().roster().group {
            continue;
        }
        for (peer, folders) in countdown_mirror::find_other_groups(&client, &ended.name).await? {
            if !mirrors
                .iter()
                .chain(&publishers)
                .any(|it| (&it.peer, &it.share) == (&peer, &ended.name))
            {
                context.out.note(format_args!("{peer}: {}", describe_other_groups(&folders)));
            }
        }
    }
    let restored =
        BTreeSet::from_iter(views.iter().filter(|it| !it.ancestors.is_empty()).map(|it| &it.name));
    stream::iter(publishers.iter().filter(|it| restored.contains(&it.share)))
        .for_each_concurrent(MIRRORS_ASKED_AT_ONCE, |it| note_set_aside(&client, it, context.out))
        .await;
    let shared_again = views.iter().filter(|it| it.unconfirmed.is_none()).map(|it| &it.name);
    let shared_again = &BTreeSet::from_iter(shared_again) & &restored;
    let unfinished = publishers.iter().chain(mirrors.iter().filter(|it| !it.is_complete()));
    stream::iter(unfinished.filter(|it| shared_again.contains(&it.share)))
        .for_each_concurrent(MIRRORS_ASKED_AT_ONCE, |it| {
            note_work_in_store(&client, it, context.out)
        })
        .await;
    let names: BTreeSet<_> = mirrors.iter().map(|mirror| &mirror.peer).collect();
    let peers = client.devices(true).await?.into_iter().filter(|peer| names.contains(&peer.name));
    let probes = peers.map(async |peer| answers(client.group(), &peer).await.then_some(peer.name));
    let serving: BTreeSet<_> = join_all(probes).await.into_iter().flatten().collect();
    let copies = stream::iter(&mirrors).map(async |mirror| {
        let mut row = Row::of(mirror, serving.contains(&mirror.peer));
        row.ask_what_is_set_aside(&client, mirror, context.out).await;
        if row.reason.is_none() {
            let lacked = client.lacked_versions(mirror.share.clone(), mirror.peer.clone()).await;
            let damaged =
                lacked.iter().flatten().filter(|it| it.is_damaged).max_by_key(|it| it.number);
            row.reason = damaged.map(|it| {
                let version = version_name(it.number, it.version.root);
                format!("it lacks part of version {version}, which a live capability names")
            });
        }
        row
    });
    let copies: Vec<_> = copies.buffered(MIRRORS_ASKED_AT_ONCE).collect().await;
    let on_demand = caches.iter().map(|(share, mirror, held)| Row::on_demand(share, mirror, held));
    let mut rows = Vec::from_iter(copies.into_iter().chain(on_demand));
    rows.sort_by_key(|row| (row.share, row.peer));
    let heading = ["SHARE", "PEER", "PATHS", "STATE", "BEHIND", "REASON", "HOLDS", "HITS"];
    let columns = heading.len() - if caches.is_empty() { 2 } else { 0 };
    let cells = rows.iter().map(|row| row.cells()[..columns].to_vec());
    context.out.lines(&rows, table(&heading[..columns], cells))
}

/// A mirror that has published has no row, but may still have later work from before a restore.
async fn note_set_aside(client: &Client, publisher: &Appointment, out: Output) {
    let Appointment { peer, share, endpoint: Some(at), .. } = publisher else { return };
    let kept = countdown_mirror::ask_what_is_set_aside(client, at, share).await.unwrap_or_default();
    if !kept.of_other_groups.is_empty() {
        out.note(format_args!("{peer}: {}", describe_other_groups(&kept.of_other_groups)));
    }
    for folder in kept.set_aside {
        let folder = countdown_model::escape(&folder);
        out.note(format_args!(
            "{peer} keeps files that the group does not know in `mirrors/{folder}`"
        ));
    }
}

/// While one of `shares` has yet to be shared after a restore, names the peers that hold later work and
/// are not among the `mirrors`.
async fn note_unlisted_work(
    client: &Client,
    shares: &[ShareView],
    mirrors: &[Appointment],
    out: Output,
) -> Result<()> {
    let myself = client.myself().await?;
    let restored = shares.iter().filter(|it| it.unconfirmed.is_some());
    let asked = restored.filter(|it| myself.admin || it.owners.contains(&myself.name));
    // An administrator's one question covers every share.
    for of in asked.take(if myself.admin { 1 } else { usize::MAX }) {
        for (peer, share) in countdown_mirror::find_later_work(client, &of.name).await? {
            if !mirrors.iter().any(|it| (&it.peer, &it.share) == (&peer, &share)) {
                note_later_work(&peer, &share, out);
            }
        }
    }
    Ok(())
}

/// A mirror sets later work aside only once it has copied the newest version, and a publisher copies none.
async fn note_work_in_store(client: &Client, mirror: &Appointment, out: Output) {
    let Appointment { peer, share, endpoint: Some(at), .. } = mirror else { return };
    let shares = countdown_mirror::ask_one_for_later_work(client, at, share).await;
    if shares.is_some_and(|it| it.contains(share)) {
        note_later_work(peer, share, out);
    }
}

fn note_later_work(peer: &Name, share: &Name, out: Output) {
    out.note(format_args!(
        "{peer} holds a version of `{share}` that the restored group does not know, which may be \
         later work; `countdown mirror export {share} DEST` there writes its newest"
    ));
}

fn silence(endpoint: &Option<Endpoint>) -> &'static str {
    match endpoint {
        None => "it is not serving",
        Some(_) => "it is out of this device's reach or not serving",
    }
}

/// One line of `mirror list`.
#[derive(Serialize)]
struct Row<'a> {
    share: &'a Name,
    peer: &'a Name,
    #[serde(skip)]
    scope: &'a Scope,
    paths: Vec<String>,
    state: State,
    serving: bool,
    versions_behind: u64,
    /// Of the newest version. Absent until the mirror has compared its disk with that.
    missing_files: Option<u64>,
    missing_bytes: Option<u64>,
    /// Why the copy cannot be relied on, unless it is simply under way.
    reason: Option<String>,
    /// The folders in its `HOME/mirrors` with files that a restored group does not know.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    set_aside: Vec<String>,
    /// Those with the stores of other groups, as after a restore or a rehearsal.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    other_groups: Vec<String>,
    /// What an on-demand mirror says of its cache.
    #[serde(skip_serializing_if = "Option::is_none")]
    cache: Option<Held>,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum State {
    Complete,
    Copying,
    Failing,
    /// The mirror has not reported since the last publication or appointment.
    Behind,
    OnDemand,
}

impl<'a> Row<'a> {
    fn of(mirror: &'a Appointment, serving: bool) -> Self {
        let report = mirror.current_report();
        let (state, reason) = match report.map(|report| &report.state) {
            Some(CopyState::Complete) => (State::Complete, None),
            Some(CopyState::Unpruned(reason)) => (State::Complete, Some(reason.as_str())),
            Some(CopyState::Copying { .. }) if serving => (State::Copying, None),
            Some(CopyState::Failed(reason)) => (State::Failing, Some(reason.as_str())),
            _ => (State::Behind, Some("it has yet to check its copy")),
        };
        let missing = report.and_then(|report| report.missing);
        Self {
            share: &mirror.share,
            peer: &mirror.peer,
            scope: &mirror.scope,
            paths: mirror.scope.items().collect(),
            state,
            serving,
            versions_behind: mirror.versions_behind,
            missing_files: missing.map(|missing| missing.files),
            missing_bytes: missing.map(|missing| missing.bytes),
            reason: if serving { reason } else { Some(silence(&mirror.endpoint)) }.map(Into::into),
            set_aside: Vec::new(),
            other_groups: Vec::new(),
            cache: None,
        }
    }

    async fn ask_what_is_set_aside(&mut self, client: &Client, mirror: &Appointment, out: Output) {
        let Some(endpoint) = mirror.endpoint.as_ref().filter(|_| self.serving) else { return };
        match countdown_mirror::ask_what_is_set_aside(client, endpoint, self.share).await {
            Ok(kept) => {
                (self.set_aside, self.other_groups) = (kept.set_aside, kept.of_other_groups)
            }
            Err(why) => out.note(format_args!(
                "{} has not said whether it has set files of {} aside: {}",
                self.peer,
                self.share,
                escape(&why.to_string())
            )),
        }
    }

    fn on_demand(
        share: &'a Name,
        mirror: &'a OnDemandMirror,
        held: &Result<Held, Refusal>,
    ) -> Self {
        let serving = *held != Err(Refusal::NoPeer);
        let reason = |why: &Refusal| {
            if serving { escape(&why.to_string()).into() } else { silence(&mirror.endpoint).into() }
        };
        Self {
            share,
            peer: &mirror.peer,
            scope: &mirror.scope,
            paths: mirror.scope.items().collect(),
            state: State::OnDemand,
            serving,
            versions_behind: 0,
            missing_files: None,
            missing_bytes: None,
            reason: held.as_ref().err().map(reason),
            set_aside: Vec::new(),
            other_groups: Vec::new(),
            cache: held.clone().ok(),
        }
    }

    fn cells(&self) -> Vec<String> {
        let versions = (self.versions_behind > 0).then(|| counted(self.versions_behind, "version"));
        let files = self.missing_files.filter(|files| *files > 0).zip(self.missing_bytes);
        let files = files
            .map(|(files, bytes)| format!("{}, {}", counted(files, "file"), HumanBytes(bytes)));
        let behind = versions.into_iter().chain(files).collect::<Vec<_>>().join(", ");
        let (share, peer) = (self.share.to_string(), self.peer.to_string());
        let cache = self.cache.map(|Held { bytes, hits, misses }| {
            let reads = hits.saturating_add(misses);
            (HumanBytes(bytes).to_string(), format!("{} of {}", number(hits), number(reads)))
        });
        let (holds, hits) = cache.unwrap_or_default();
        let set_aside = self.set_aside.iter().map(|folder| {
            format!("files that the group does not know are in its `mirrors/{}`", escape(folder))
        });
        // Only a whole copy shows that this group has all that it needs of those.
        let names_others = matches!(self.state, State::Complete) && !self.other_groups.is_empty();
        let others = names_others.then(|| describe_other_groups(&self.other_groups));
        let reason =
            Vec::from_iter(self.reason.iter().cloned().chain(set_aside).chain(others)).join("; ");
        vec![share, peer, brief(self.scope), word(self.state), behind, reason, holds, hits]
    }
}

async fn adopt(context: &Context, share: Name, folder: PathBuf, is_in_place: bool) -> Result<()> {
    if !folder.is_dir() {
        bail!(Refusal::BadInput(format!("`{}` is not a folder", shown(&folder))));
    }
    let client = context.client()?;
    let replicator = Replicator::new(client, Arc::new(context.library()?), context.home.clone());
    let progress = hashing(context.out.progress("hashing"));
    match replicator.adopt(&share, folder.canonicalize()?, is_in_place, progress).await? {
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
