//! Searches a share's recent versions for what a base cannot tell: that another owner has replaced
//! what this folder is about to publish.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::Result;
use countdown_client::{Client, Listed};
use countdown_content::Kind;
use countdown_model::query::ShareView;
use countdown_model::{Hash, Name, Refusal, SharePath};

use crate::commands::scope::{Contents, as_owner};
use crate::context::Context;
use crate::input::Selection;

/// How many versions before the newest are searched.
const VERSIONS_SEARCHED: usize = 16;

/// The recent versions of a share, the newest first.
pub(super) struct History<'a> {
    name: &'a Name,
    versions: Vec<Recent>,
}

pub(super) struct Recent {
    pub root: Hash,
    pub is_own: bool,
    /// Whether a later version is forgotten, which may have been this device's.
    pub is_past_a_gap: bool,
}

/// Why a change is looked up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Suspicion {
    /// The folder has no base for the name, which may have been deleted.
    Deleted,
    /// The base agrees with the newest version, but the folder may have fetched a change that was
    /// then taken back.
    TakenBack,
    /// It is excluded no longer, and may have been stale when it was left out.
    Stale,
}

/// A path that the new version changes.
#[derive(Clone, Copy)]
pub(super) struct Suspect<'e> {
    pub path: &'e SharePath,
    pub own: Option<&'e Kind>,
}

impl<'a> History<'a> {
    pub async fn of(client: &Client, share: &'a ShareView, myself: &Name) -> Result<Self> {
        let mut kept = client.kept_versions(share.name.clone()).await?;
        kept.retain(|it| it.view.is_some_and(|view| view.number <= share.number));
        kept.sort_by_key(|it| Reverse(it.view.map(|view| view.number)));
        let recent = kept.iter().take(1 + VERSIONS_SEARCHED).zip(0..).map(|(it, behind)| Recent {
            root: it.root,
            is_own: it.published.as_ref().map_or(share.owners.len() == 1, |it| it.by == *myself),
            is_past_a_gap: it.view.is_some_and(|view| view.number + behind != share.number),
        });
        Ok(Self { name: &share.name, versions: recent.collect() })
    }

    /// Those of `suspects` that would undo a change. It looks no further back than a version that
    /// `is_known` already.
    pub async fn undone(
        &self,
        (context, client): (&Context, &Client),
        suspicion: Suspicion,
        suspects: Vec<Suspect<'_>>,
        is_known: impl Fn(&Recent) -> bool,
    ) -> Vec<SharePath> {
        let versions =
            &self.versions[..self.versions.iter().take_while(|it| !is_known(it)).count()];
        if suspicion != Suspicion::Deleted && versions.iter().all(|it| it.is_own) {
            return Vec::new();
        }
        // Each has what the version that was searched last had there.
        let mut open = Vec::from_iter(suspects.into_iter().map(|it| (it, None)));
        let (mut undone, mut searched) = (Vec::new(), 0);
        for (at, version) in versions.iter().enumerate().skip(1) {
            if open.is_empty() {
                break;
            }
            let paths = Vec::from_iter(open.iter().map(|(suspect, _)| suspect.path));
            let look = async |version: &Contents| kinds_in(version, &paths).await;
            let (root, everything) = (Some(version.root), Selection::default());
            // A version that no running peer holds cannot be searched.
            let Ok(mut kinds) = as_owner(context, client, self.name, root, &everything, look).await
            else {
                continue;
            };
            let others_followed = versions[searched..at].iter().all(|it| !it.is_own);
            searched = at;
            open.retain_mut(|(suspect, later)| {
                let then = kinds.remove(suspect.path);
                let states = [suspect.own, then.as_ref(), Option::as_ref(later)];
                let verdict = suspicion.verdict(states, others_followed);
                undone.extend((verdict == Some(true)).then(|| suspect.path.clone()));
                *later = then;
                verdict.is_none()
            });
        }
        undone.sort();
        undone
    }
}

impl Suspicion {
    /// Whether publishing `own` undoes a change, if a version that had `then` decides that. The path
    /// became `later` afterwards.
    fn verdict(
        self,
        [own, then, later]: [Option<&Kind>; 3],
        others_followed: bool,
    ) -> Option<bool> {
        match self {
            Self::Deleted => is_same(own, then).then_some(true),
            Self::TakenBack => is_same(own, then).then_some(others_followed),
            Self::Stale if later.is_some() && !is_same(then, later) && others_followed => {
                Some(true)
            }
            Self::Stale => is_same(own, then).then_some(false),
        }
    }
}

/// What `version` has at `paths`. From a peer it lists only their folders.
async fn kinds_in(
    version: &Contents,
    paths: &[&SharePath],
) -> Result<BTreeMap<SharePath, Kind>, Refusal> {
    let mut kinds = BTreeMap::new();
    match version {
        Contents::Local(catalog) => {
            for &path in paths {
                kinds.extend(catalog.kind_of(path)?.map(|kind| (path.clone(), kind)));
            }
        }
        Contents::Listed(capability) => {
            let mut folders = Vec::from_iter(paths.iter().filter_map(|path| path.parent()));
            folders.sort();
            folders.dedup();
            for folder in folders {
                match capability.list(&folder).await {
                    Ok(Listed::Folder { entries, .. }) => {
                        for entry in entries.iter() {
                            kinds.insert(folder.join(&entry.name)?, entry.kind.clone());
                        }
                    }
                    Ok(_) | Err(Refusal::NoSuchPath(_)) => {}
                    Err(refusal) => return Err(refusal),
                }
            }
        }
    }
    Ok(kinds)
}

/// Times do not count, as many a copy loses them. Versions before release 0.3 have no modes.
pub(super) fn is_same(one: Option<&Kind>, other: Option<&Kind>) -> bool {
    match (one, other) {
        (Some(Kind::File(one)), Some(Kind::File(other))) => {
            let [one_has, other_has] = [one, other].map(|it| it.attributes);
            let lacks_a_mode = one_has.modified.is_none() || other_has.modified.is_none();
            one.content() == other.content()
                && (lacks_a_mode || one_has.executable == other_has.executable)
        }
        (Some(Kind::Link(one)), Some(Kind::Link(other))) => one.target() == other.target(),
        (Some(Kind::Folder(_)), Some(Kind::Folder(_))) | (None, None) => true,
        _ => false,
    }
}
