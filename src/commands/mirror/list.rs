//! `mirror list`.

use std::collections::BTreeSet;

use anyhow::Result;
use countdown_client::Client;
use countdown_mirror::describe_other_groups;
use countdown_model::Name;
use countdown_model::mirror::Appointment;
use countdown_model::query::ShareView;
use futures::future::join_all;
use futures::{StreamExt, stream};

use crate::commands::on_demand;
use crate::context::Context;
use crate::output::{Output, table};
use crate::reach::answers;

use super::row::{Row, version_name};

/// Well under what a mirror takes from one device at a time.
const MIRRORS_ASKED_AT_ONCE: usize = 16;

pub async fn list(context: &Context, only: Option<Name>) -> Result<()> {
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
