//! Keeps a watch from publishing one half of a link's turn: the link without its new target, or the
//! deletion of its old one without the link.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use countdown_content::store::{At, Node, Run, Scan, StoredVersion};
use countdown_content::{Kind, Wait, Watched};
use countdown_model::{Scope, SharePath};

/// The links that have only just changed, and all that has gone from where `newest` has them lead.
pub(super) fn unsettled(
    (run, scan): (&Run, &Scan),
    newest: &StoredVersion,
    watched: &Watched,
) -> BTreeSet<SharePath> {
    let Ok(top) = newest.top(Wait::Yes) else { return BTreeSet::new() };
    let shared = |path: &SharePath| Some(top.get(path).ok()??.at);
    let is_yet_to_come = |target: SharePath| {
        watched.pending.iter().any(|it| it.is_within(&target)) && shared(&target).is_none()
    };
    let scanned = scan.items().filter_map(|it| Some((&it.path, it.link.as_ref()?)));
    let turned = scanned.filter(|(path, link)| {
        has_just_changed(run, path, watched)
            || link.resolved(path).parse().is_ok_and(is_yet_to_come)
    });
    let turned = BTreeSet::from_iter(turned.map(|it| it.0.clone()));
    let old_targets = turned.iter().chain(&watched.pending).filter_map(|path| {
        let At::Leaf(leaf) = shared(path)? else { return None };
        let Kind::Link(link) = leaf.kind() else { return None };
        Scope::new(vec![link.resolved(path).parse().ok()?], Vec::new()).ok()
    });
    let mut held = turned.clone();
    for target in old_targets {
        let paths = top.walk(&target).flatten().flat_map(|visit| visit.shown).map(|it| it.0);
        held.extend(paths.filter(|path| !run.has(path)));
    }
    held
}

/// Whether the link was made or renamed too late for the watch to know of its target.
fn has_just_changed(run: &Run, path: &SharePath, watched: &Watched) -> bool {
    let Ok(link) = run.places.status(path) else { return false };
    let changed = UNIX_EPOCH + Duration::new(link.ctime().max(0) as u64, link.ctime_nsec() as u32);
    (watched.as_of - Watched::QUIET..=SystemTime::now()).contains(&changed)
}
