//! Delivers what has changed in a downloaded copy, and nothing else.
//!
//! Each change names what the copy last had at its path, and the receiver checks that. Each commit has a name that
//! the copy has stored, so a submission that is cut off is never taken for one that did not happen.

use std::collections::{BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use countdown_content::RECORD_FOLDER;
use countdown_copies::{Candidate, Fetched, Item, ItemKind, Last, Sending};
use countdown_model::delivery::{Action, Replace, Spelled, ToReceiver};
use countdown_model::words::shown;
use countdown_model::writing::DeliveryName;
use countdown_model::{CapId, Outcome, Refusal, Scope, ShareId, SharePath};
use countdown_publishing::Record;
use tokio::task::spawn_blocking;

use super::comparing::{Asked, Compared, ask, compare};
use super::plan::Change;
use super::task::{Delivered, Put, Setback, stopped};
use super::{Part, conversation, settle_delivery, waiting};
use crate::Client;

/// So many fit a frame to a receiver, however long they are.
const PATHS_PER_QUESTION: usize = 250;
const UNMIRRORED: &str = "it is published, but the receiver was lost before the mirrors had it";

/// Some paths of a folder that this device has downloaded into.
pub struct WorkingCopy {
    top: PathBuf,
    /// None lies within another.
    within: Vec<Spelled>,
    candidate: Candidate,
}

/// What has changed in a [`WorkingCopy`].
pub struct Submission {
    copy: Arc<Fetched>,
    sending: Arc<Sending>,
    /// Whether it is of the whole copy.
    is_whole: bool,
    /// Whether the last submission had been published, though it was cut off.
    pub has_finished_the_last: bool,
    /// The deletions come last, those of renamed files too.
    changes: Vec<Change>,
    /// The files that were hashed, changed or not.
    hashed: Vec<(Item, Change)>,
    /// Files that were submitted before, and that no mirror has confirmed, by the capability that has them.
    unmirrored: Vec<(CapId, Vec<Change>)>,
    /// The new names that the share excludes.
    pub excluded: Vec<SharePath>,
    /// The files that were fetched there from another share. Its readers may be other people.
    pub foreign: Vec<SharePath>,
    /// Whether an earlier release made the copy, so that its deletions cannot be seen.
    pub lacks_names: bool,
}

/// One change, as its author thinks of it.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(tag = "change", rename_all = "snake_case")]
pub enum Edit {
    Add {
        path: SharePath,
        bytes: u64,
    },
    Change {
        path: SharePath,
        bytes: u64,
    },
    Rename {
        from: SharePath,
        path: SharePath,
    },
    Delete {
        path: SharePath,
    },
    MakeFolder {
        path: SharePath,
    },
    /// Of an empty one. Any other goes with its files.
    DeleteFolder {
        path: SharePath,
    },
}

impl WorkingCopy {
    /// The shares that were downloaded there.
    pub fn shares(&self) -> BTreeSet<ShareId> {
        self.candidate.shares()
    }
}

impl Submission {
    pub fn edits(&self) -> Vec<Edit> {
        Edit::all(&self.changes)
    }

    pub fn paths(&self) -> impl Iterator<Item = &SharePath> {
        self.changes.iter().map(|it| it.path.path())
    }
}

impl Edit {
    pub fn all(changes: &[Change]) -> Vec<Self> {
        let moved = HashSet::<_>::from_iter(changes.iter().filter_map(|it| it.moved_from.as_ref()));
        let deleted = changes.iter().filter(|it| it.action == Action::Delete);
        let emptied = HashSet::<_>::from_iter(deleted.filter_map(|it| it.path.path().parent()));
        let edit = |change: &Change| {
            let path = change.path.path().clone();
            Some(match (change.action, &change.moved_from) {
                (_, Some(from)) => Self::Rename { from: from.clone(), path },
                (Action::Write(it), _) if change.replace.names_a_hash() => {
                    Self::Change { path, bytes: it.size }
                }
                (Action::Write(it), _) => Self::Add { path, bytes: it.size },
                (Action::MakeFolder, _) => Self::MakeFolder { path },
                (Action::Delete, _) if moved.contains(&path) || emptied.contains(&path) => {
                    return None;
                }
                (Action::Delete, _) if change.replace == Replace::WasFolder => {
                    Self::DeleteFolder { path }
                }
                (Action::Delete, _) => Self::Delete { path },
            })
        };
        let displacing = changes
            .iter()
            .filter(|it| it.action == Action::MakeFolder && it.replace.names_a_hash());
        let displaced = displacing.map(|it| Self::Delete { path: it.path.path().clone() });
        changes.iter().filter_map(edit).chain(displaced).collect()
    }
}

impl Client {
    /// The copy that holds all of `paths`. They need not exist any more. It waits for the disk.
    pub fn working_copy(&self, paths: &[PathBuf]) -> Result<WorkingCopy, Refusal> {
        let (cache_dir, mut found) = (self.home().map(|it| it.cache_dir()), None);
        let mut within = Vec::<Spelled>::new();
        for path in paths {
            let bad = |why| Refusal::BadInput(format!("`{}` {why}", shown(path)));
            let real = resolved(path).ok_or_else(|| bad("cannot be found; check its name"))?;
            let around =
                |top: &Path| Some((top.to_owned(), Candidate::at(cache_dir.as_ref()?, top)?));
            let (top, candidate) = real.ancestors().find_map(around).ok_or_else(|| {
                bad("is in no folder that this device has fetched; `get` the share first, or use `put`")
            })?;
            let rest = real.strip_prefix(&top).ok().and_then(Path::to_str);
            within.push(rest.ok_or_else(|| bad("is not valid UTF-8; rename it"))?.parse()?);
            if found.get_or_insert((top.clone(), candidate)).0 != top {
                return Err(bad("is in another copy than the first path; submit each by itself"));
            }
        }
        within.sort_by_key(|it| it.text().len());
        let mut tops = Vec::<Spelled>::new();
        for path in within {
            if !tops.iter().any(|top| path.path().is_within(top.path())) {
                tops.push(path);
            }
        }
        let (top, candidate) = found.ok_or(Refusal::BadInput("name a folder".into()))?;
        Ok(WorkingCopy { top, within: tops, candidate })
    }

    /// Compares `copy` with what it last had of `share`. Free. A missing file counts only if one of the
    /// `writers` has its path, as the user may clear what is only theirs to read. Pass the `options`
    /// with which it will be submitted.
    pub async fn changes_in(
        &self,
        WorkingCopy { top, within, candidate }: WorkingCopy,
        share: ShareId,
        writers: &[(CapId, Scope)],
        options: Put<'_>,
    ) -> Result<Submission, Refusal> {
        let share = (share, self.origin(share).await?);
        let base = match writers.first().filter(|_| top.join(RECORD_FOLDER).is_dir()) {
            Some((cap, _)) => {
                let name = self.show(*cap).await?.share;
                Some(Record::in_folder(&top, &name, self.group().roster().group))
            }
            None => None,
        };
        let (place, shared) = (top.clone(), base.clone());
        let begin = move || {
            let copy = candidate.of(share).ok_or_else(|| {
                Refusal::BadInput(format!(
                    "`{}` is no copy of that share; `get` it first",
                    shown(&place)
                ))
            })?;
            let copy = Arc::new(copy);
            Ok::<_, Refusal>((Arc::new(Sending::begin(copy.clone(), shared)?), copy))
        };
        let (sending, copy) = spawn_blocking(begin).await.map_err(stopped)??;
        let Last { published: last, forgotten, .. } =
            sending.settle(|name| settle_delivery(self.group(), name)).await?;
        ask(
            forgotten.iter().filter(|_| !options.may_revert),
            "the last `submit` was cut off, and the group has forgotten whether it published the changes",
            "run `get --delete` and compare, or add --allow-revert to send your changes as they are",
        )?;
        let named = Vec::from_iter(within.iter().map(|it| it.path().clone()));
        let is_whole = within.iter().any(|it| it.path().is_root());
        let look = move || {
            let survey = copy.survey(&within)?;
            let is_there = |it: &Spelled| {
                !copy.lacks(it.path())
                    || [&survey.missing, &survey.unfinished, &last]
                        .into_iter()
                        .flatten()
                        .chain(&survey.missing_folders)
                        .any(|path| path.is_within(it.path()))
            };
            match within.iter().find(|it| !is_there(it)) {
                Some(typo) => {
                    Err(Refusal::BadInput(format!("there is no `{typo}`; check its name")))
                }
                None => Ok((copy, survey, last)),
            }
        };
        let (copy, mut survey, last) = spawn_blocking(look).await.map_err(stopped)??;
        for missing in [&mut survey.missing, &mut survey.unfinished] {
            missing.retain(|path| writers.iter().any(|it| it.1.covers(path)));
        }
        // A granted folder itself stays, or its holders' next `get` would fail.
        let is_inside = |path: &SharePath| {
            path.parent().is_some_and(|above| writers.iter().any(|it| it.1.covers_all(&above)))
        };
        survey.missing_folders.retain(is_inside);
        let mut excluded = BTreeSet::new();
        for (cap, scope) in writers {
            let is_new = |it: &&Item| scope.covers(it.path.path()) && !copy.knows(it.path.path());
            let name = |it: &Item| (it.path.path().clone(), it.kind == ItemKind::EmptyFolder);
            let new = Vec::from_iter(survey.suspects.iter().filter(is_new).map(name));
            excluded.extend(self.excluded_among(*cap, &new).await?);
        }
        survey.suspects.retain(|it| !excluded.contains(it.path.path()));
        let scopes = Vec::from_iter(writers.iter().map(|it| it.1.clone()));
        let has_finished_the_last = !last.is_empty();
        let asked = Asked { within: named.clone(), scopes, may_revert: options.may_revert };
        let own = copy.clone();
        let compare = move || compare(&own, base, survey, &asked);
        let Compared { changes, hashed, foreign } =
            spawn_blocking(compare).await.map_err(stopped)??;
        let mut unmirrored = Vec::new();
        if options.waits_for_mirrors {
            let (own, writers) = (copy.clone(), writers.to_vec());
            let sent = HashSet::<_>::from_iter(changes.iter().map(|it| it.path.path().clone()));
            // A colleague may have replaced an earlier file, which must not fail the wait for new work.
            let find = move || {
                let mut paths = if sent.is_empty() { own.unmirrored() } else { last };
                paths.retain(|it| !sent.contains(it) && named.iter().any(|top| it.is_within(top)));
                waiting::repeats(&own, paths, &writers)
            };
            unmirrored = spawn_blocking(find).await.map_err(stopped)??;
        }
        Ok(Submission {
            lacks_names: !copy.has_index(),
            copy,
            sending,
            is_whole,
            has_finished_the_last,
            changes,
            hashed,
            unmirrored,
            excluded: excluded.into_iter().collect(),
            foreign,
        })
    }

    /// [Delivers](Self::deliver) all of `submission` in one version. Its files then count as downloaded.
    pub async fn submit(
        &self,
        cap: CapId,
        Submission { copy, sending, is_whole, changes, hashed, unmirrored, .. }: Submission,
        options: Put<'_>,
    ) -> Result<Delivered, Refusal> {
        let deleted = changes.iter().filter(|it| it.action == Action::Delete);
        let deleted = Vec::from_iter(deleted.map(|it| it.path.path().clone()));
        let (own, paths) =
            (copy.clone(), Vec::from_iter(changes.iter().map(|it| it.path.path().clone())));
        let synced =
            async { spawn_blocking(move || own.sync(paths.iter())).await.map_err(stopped)? };
        let (mut parts, ()) =
            tokio::try_join!(self.stage_parts(cap, changes, None, &options), synced)?;
        let name = |part: &mut Part| {
            let changes = part.tasks.iter().map(|it| (it.change.path.clone(), it.change.action));
            (
                *part.name.insert(DeliveryName::new(SystemTime::now(), rand::random())),
                changes.collect(),
            )
        };
        let (own, named) = (sending.clone(), Vec::from_iter(parts.iter_mut().map(name)));
        if !named.is_empty() {
            spawn_blocking(move || own.note(named)).await.map_err(stopped)??;
        }
        let delivered = match self.commit_parts(cap, &mut parts, &options).await {
            Ok(delivered) => delivered,
            Err(refusal) => {
                // A try whose answer was lost may have been published, and a later one refused for that.
                let is_refused = matches!(refusal.outcome(), Outcome::BadInput | Outcome::Denied);
                if is_refused
                    && let Ok(Last { is_all: true, .. }) =
                        sending.settle(|it| settle_delivery(self.group(), it)).await
                {
                    return match options.waits_for_mirrors {
                        true => Err(Refusal::Unavailable(UNMIRRORED.into())),
                        false => Ok(Delivered::default()),
                    };
                }
                return Err(refusal);
            }
        };
        let done =
            Vec::from_iter(hashed.into_iter().map(|(it, change)| (it, change.action.content())));
        if is_whole {
            copy.on_all_submitted();
        }
        // A receiver says only how many of the changes were there already.
        let has_repeats = delivered.unchanged > 0 || delivered.deleted < deleted.len() as u64;
        let tasks = parts.iter().flat_map(|it| &it.tasks);
        let sent = Vec::from_iter(tasks.map(|it| (it.path().clone(), it.change.action)));
        let own = sending.clone();
        let record = move || own.on_published(&done, &deleted, sent, has_repeats);
        spawn_blocking(record).await.map_err(stopped)??;
        if options.waits_for_mirrors {
            let sent = parts.iter().flat_map(|it| &it.tasks).map(|it| &it.change);
            let file = |it: &Change| Some((it.path.path().clone(), it.action.content()?));
            let all = sent.chain(unmirrored.iter().flat_map(|it| &it.1));
            let files = Vec::from_iter(all.filter_map(file));
            self.await_parts(cap, parts, &options).await?;
            for (cap, repeats) in unmirrored {
                self.await_earlier(cap, repeats).await?;
            }
            spawn_blocking(move || copy.on_mirrored(&files)).await.map_err(stopped)?;
        }
        sending.forget();
        Ok(delivered)
    }

    /// What this device has fetched of `share` into `folder`, if anything.
    pub async fn copy_in(&self, folder: &Path, share: ShareId) -> Result<Option<Fetched>, Refusal> {
        let (cache_dir, folder) = (self.home().map(|it| it.cache_dir()), folder.to_owned());
        let find = move || Candidate::at(&cache_dir?, &folder.canonicalize().ok()?);
        let Some(found) = spawn_blocking(find).await.map_err(stopped)? else { return Ok(None) };
        let share = (share, self.origin(share).await?);
        spawn_blocking(move || found.of(share)).await.map_err(stopped)
    }

    /// Those of the `names` that the share leaves out. Each comes with whether it is a folder. Free.
    pub async fn excluded_among(
        &self,
        cap: CapId,
        names: &[(SharePath, bool)],
    ) -> Result<Vec<SharePath>, Refusal> {
        let Some((first, _)) = names.first() else { return Ok(Vec::new()) };
        let ask = async || {
            let routes = self.receivers(cap).await?;
            let receiver = routes.mirrors.iter().find(|it| it.scope.covers(first));
            let endpoint = &receiver.ok_or(Refusal::NoPeer)?.endpoint;
            let mut connection =
                conversation::open(&**self.group().network(), endpoint, routes.leaf).await?;
            let mut excluded = Vec::new();
            for names in names.chunks(PATHS_PER_QUESTION) {
                let request = ToReceiver::ListExcluded { id: 0, names: names.to_vec() };
                excluded.extend(conversation::ask(&mut connection, request).await?.1);
            }
            Ok::<_, Setback>(excluded)
        };
        let mut patience = super::Patience::new();
        loop {
            match ask().await {
                Ok(excluded) => return Ok(excluded),
                Err(setback) => self.before_another_try(cap, first, setback, &mut patience).await?,
            }
        }
    }
}

/// Like `canonicalize`, for a path whose last names may be missing.
fn resolved(path: &Path) -> Option<PathBuf> {
    let path = std::path::absolute(path).ok()?;
    let mut there = path.ancestors().filter_map(|it| Some((it, it.canonicalize().ok()?)));
    let (above, real) = there.next()?;
    Some(path.strip_prefix(above).ok()?.iter().fold(real, |above, name| above.join(name)))
}
