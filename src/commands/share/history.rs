//! Searches a share's earlier versions for what a base cannot tell: that another owner has replaced
//! what this folder is about to publish.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use countdown_client::{Client, Listed};
use countdown_content::{Kind, Modified};
use countdown_model::query::{KeptVersion, ShareView};
use countdown_model::{Hash, Name, Refusal, SharePath};

use crate::commands::scope::{Contents, as_owner};
use crate::context::Context;
use crate::input::Selection;

/// How many versions before the newest are searched for a file whatever its date. The search also
/// ends once as many could not be listed.
const RECENT: usize = 16;

/// The versions of a share that the group remembers, the newest first.
pub(super) struct History<'a> {
    name: &'a Name,
    versions: Vec<Earlier>,
    /// The latest that the group has forgotten, but for the device's last.
    forgotten: Option<Unseen>,
}

/// A version that could not be searched.
#[derive(Clone, Copy)]
pub(super) struct Unseen {
    /// Whether it came after the device's last version.
    pub is_news: bool,
    /// It was replaced by then, if that is known.
    pub ended: Option<Modified>,
}

/// What a search has shown.
pub(super) struct Findings {
    pub undone: Vec<SharePath>,
    /// The paths of which no version that was searched tells, with the latest that was not.
    pub doubtful: Option<(Unseen, Vec<SharePath>)>,
}

struct Earlier {
    root: Hash,
    number: u64,
    is_own: bool,
    /// Whether it came after the device's last version.
    is_news: bool,
    /// Whether a later version is forgotten, which may have been this device's.
    is_past_a_gap: bool,
    /// It was replaced by then, if that is known.
    ended: Option<Modified>,
}

/// What bounds the search for one folder's changes.
#[derive(Clone, Copy)]
pub(super) struct Horizon {
    /// The root of the folder's base.
    pub base: Option<Hash>,
    /// Whether only a part of the folder was read.
    pub is_part: bool,
    /// When the folder was first published from. What it had by then may be a copy under a new date.
    pub known_since: Option<Modified>,
    /// The versions below this number may be a backup's, and lack what the folder published later.
    pub rejoined_at: u64,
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
    /// `last` is the device's last version, and the number of the one that it replaced.
    pub async fn of(
        client: &Client,
        share: &'a ShareView,
        myself: &Name,
        last: Option<(Hash, u64)>,
    ) -> Result<Self> {
        let kept = client.kept_versions(share.name.clone()).await?;
        let mut kept = Vec::from_iter(kept.iter().filter_map(|it| Some((it.view?.number, it))));
        kept.retain(|(number, _)| *number <= share.number);
        kept.sort_by_key(|(number, _)| Reverse(*number));
        let own_number = match last {
            None => 0,
            Some((root, follows)) => match kept.iter().find(|(_, it)| it.root == root) {
                Some((number, _)) => *number,
                // Release 0.4 noted no number.
                None if follows == 0 => u64::MAX,
                None => follows + 1,
            },
        };
        let (mut versions, mut next) = (Vec::<Earlier>::new(), (share.number + 1, None));
        let forgotten_between = |earlier: u64, (later, ended): (u64, _)| {
            let number = (earlier + 1..later).rfind(|number| *number != own_number)?;
            Some(Unseen { is_news: number > own_number, ended })
        };
        let mut forgotten = None;
        for (number, KeptVersion { root, published, .. }) in kept {
            forgotten = forgotten.or(forgotten_between(number, next));
            let is_own = published.as_ref().map_or(share.owners.len() == 1, |it| it.by == *myself);
            let is_past_a_gap = versions.last().is_some_and(|later| later.is_past_a_gap)
                || (number + 1 < next.0 && number < own_number);
            let is_news = !is_own && !is_past_a_gap && versions.last().is_none_or(|it| it.is_news);
            versions.push(Earlier {
                root: *root,
                number,
                is_own,
                is_news,
                is_past_a_gap,
                ended: next.1,
            });
            let began = published.as_ref().map(|it| (it.unix_ms as i64).saturating_mul(1_000_000));
            next = (number, began.map(Modified).or(next.1));
        }
        // Only a version that another owner followed can show that a change undoes its work.
        versions.truncate(versions.iter().rposition(|it| !it.is_own).map_or(0, |at| at + 2));
        Ok(Self {
            name: &share.name,
            versions,
            forgotten: forgotten.or(forgotten_between(0, next)),
        })
    }

    /// Finds those of `suspects` that would undo a change.
    pub async fn search(
        &self,
        (context, client): (&Context, &Client),
        suspicion: Suspicion,
        suspects: Vec<Suspect<'_>>,
        horizon: Horizon,
    ) -> Findings {
        let is_in_base = |it: &Earlier| {
            suspicion == Suspicion::TakenBack && (it.is_past_a_gap || horizon.base == Some(it.root))
        };
        let count = self.versions.iter().take_while(|it| !is_in_base(it)).count();
        let versions = &self.versions[..count];
        let mut undecided = BTreeSet::from_iter(suspects.iter().map(|it| it.path));
        let mut unseen = Vec::from_iter(self.forgotten);
        // Each has what the version that was searched last had there.
        let mut open = Vec::from_iter(suspects.into_iter().map(|it| (it, None)));
        let (mut undone, mut searched, mut unlisted) = (Vec::new(), 0, 0);
        for (at, version) in versions.iter().enumerate().skip(1) {
            let is_for_all = match suspicion {
                Suspicion::Stale => true,
                // Of a part, the base is most often as recent as the device's last version.
                Suspicion::TakenBack if horizon.is_part => version.is_news,
                _ => version.is_news || at <= RECENT,
            };
            open.retain(|(suspect, _)| is_for_all || suspect.may_come_from(version, horizon));
            open.retain(|(suspect, _)| {
                suspect.own.is_some() || version.number >= horizon.rejoined_at
            });
            if open.is_empty() || unlisted == RECENT {
                break;
            }
            let paths = Vec::from_iter(open.iter().map(|(suspect, _)| suspect.path));
            let look = async |version: &Contents| kinds_in(version, &paths).await;
            let (root, everything) = (Some(version.root), Selection::default());
            // A version that no running peer holds cannot be searched.
            let Ok(mut kinds) = as_owner(context, client, self.name, root, &everything, look).await
            else {
                unlisted += 1;
                let Earlier { is_own, is_news, ended, .. } = *version;
                unseen.extend((!is_own).then_some(Unseen { is_news, ended }));
                continue;
            };
            let others_followed = versions[searched..at].iter().all(|it| !it.is_own);
            searched = at;
            open.retain_mut(|(suspect, later)| {
                let then = kinds.remove(suspect.path);
                let states = [suspect.own, then.as_ref(), Option::as_ref(later)];
                let verdict = suspicion.verdict(states, others_followed);
                undone.extend((verdict == Some(true)).then(|| suspect.path.clone()));
                if verdict.is_some() {
                    undecided.remove(suspect.path);
                }
                *later = then;
                verdict.is_none()
            });
        }
        undone.sort();
        let latest = unseen.into_iter().max_by_key(|it| (it.is_news, it.ended.is_none(), it.ended));
        Findings {
            undone,
            doubtful: latest.map(|it| (it, undecided.into_iter().cloned().collect())),
        }
    }
}

impl Suspect<'_> {
    /// Whether it is a file that is old enough to be a copy from `version`.
    fn may_come_from(&self, version: &Earlier, horizon: Horizon) -> bool {
        let limits = [version.ended, horizon.known_since];
        let is_older = |modified| limits.iter().any(|it| it.is_none_or(|limit| modified <= limit));
        self.own.and_then(Kind::modified).is_some_and(is_older)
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
            Self::Deleted | Self::TakenBack => Kind::are_same(own, then).then_some(others_followed),
            Self::Stale if later.is_some() && !Kind::are_same(then, later) && others_followed => {
                Some(true)
            }
            Self::Stale => Kind::are_same(own, then).then_some(false),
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
