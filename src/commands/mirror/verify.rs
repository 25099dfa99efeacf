//! `mirror verify`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_mirror::{Wanted, require_second_copies, verify_former_copy, wait_for_copies};
use countdown_model::mirror::{Appointment, Claim, CopyState, UNNUMBERED};
use countdown_model::query::KeptVersion;
use countdown_model::{Name, Refusal};
use futures::future::join_all;
use indicatif::HumanBytes;
use serde_json::json;

use crate::commands::pinning;
use crate::context::Context;
use crate::output::{Output, counted};

use super::{awaited::worth_awaiting, row::version_name};

pub async fn verify(context: &Context, share: Name, mut peers: Vec<Name>) -> Result<()> {
    let client = context.client()?;
    let mut before = client.kept_versions(share.clone()).await.unwrap_or_default();
    // They keep copies only because they have published, and stop being mirrors whenever they do so again.
    let mut unappointed = Vec::new();
    if peers.is_empty() {
        let mut mirrors = client.mirrors(share.clone()).await?;
        if mirrors.iter().any(|it| it.is_deliberate) {
            let others = Vec::from_iter(mirrors.extract_if(.., |it| !it.is_deliberate));
            unappointed = worth_awaiting(&client, &others, "check its copy", context.out).await;
        }
        peers = mirrors.into_iter().map(|it| it.peer).collect();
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
            bail!(crate::commands::scope::not_an_owner(&share));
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
    let (appointed, others) = tokio::join!(
        wait_for_copies(&client, &share, Wanted::Peers(&peers), progress),
        join_all(unappointed.iter().map(|it| verify_unappointed(&client, &share, it, context.out)))
    );
    drop(waiting);
    appointed?;
    // Only an owner may compare a mirror's files with the publisher's.
    match require_second_copies(&client, &context.home, &share, &peers).await {
        Ok(_) | Err(Refusal::Denied(_)) => {}
        Err(refusal) => bail!(refusal),
    }
    require_as_many_copies(&client, &share, before, context.out).await?;
    for peer in &peers {
        require_granted_whole(&client, &share, peer, context.out).await?;
    }
    peers.extend(others.into_iter().flatten());
    peers.sort();
    let lines = peers.iter().map(|peer| format!("{peer} holds {share} whole"));
    context.out.lines(&json!({"share": share, "whole": peers}), lines)
}

/// Returns `peer` if it is whole. Nobody has asked it to be.
async fn verify_unappointed(
    client: &Client,
    share: &Name,
    peer: &Name,
    out: Output,
) -> Option<Name> {
    let verified = async {
        client.verify_copy(share.clone(), peer.clone()).await?;
        wait_for_copies(client, share, Wanted::Peers(std::slice::from_ref(peer)), |_| ()).await
    };
    let note = |why: &Refusal| {
        out.note(format_args!("went on without {peer}, which nobody has appointed: {why}"));
    };
    verified.await.inspect_err(note).ok().map(|()| peer.clone())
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

/// Fails if `peer` lacks a tagged version, or a granted one that it has had or may yet get. One whose
/// files were overwritten before any mirror had them is only named, as no mirror is at fault.
async fn require_granted_whole(
    client: &Client,
    share: &Name,
    peer: &Name,
    out: Output,
) -> Result<()> {
    let lacked = client.lacked_versions(share.clone(), peer.clone()).await?;
    if lacked.is_empty() {
        return Ok(());
    }
    let kept = client.kept_versions(share.clone()).await?;
    let tagged = BTreeSet::from_iter(kept.iter().filter(|it| it.is_tagged).map(|it| it.root));
    let is_tagged = |it: &Claim| tagged.contains(&it.version.root);
    let (damaged, nowhere): (Vec<Claim>, Vec<_>) =
        lacked.iter().partition(|it| it.is_damaged || is_tagged(it));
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
        "`{peer}` lacks part of version {latest} of `{share}`, which a tag or a live capability names; \
         its log says why. Mend that, or delete the tag or revoke the capability"
    )))
}
