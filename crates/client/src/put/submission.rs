//! Delivers what has changed in a downloaded copy, and nothing else.
//!
//! Each change expects the file that the copy last had at its path, so it undoes nobody's work.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_content::{RECORD_FOLDER, map_on_all_cores};
use countdown_copies::{Candidate, Fetched, Item, ItemKind, Standing, Survey};
use countdown_model::delivery::{Action, Replace, Spelled, ToReceiver, require_writable};
use countdown_model::{CapId, Refusal, Scope, ShareId, SharePath, escape};
use countdown_publishing::Record;
use tokio::task::spawn_blocking;

use super::plan::Change;
use super::task::{Delivered, Put, Setback, stopped};
use super::{conversation, unexpected};
use crate::Client;

/// So many fit a frame to a receiver, however long they are.
const PATHS_PER_QUESTION: usize = 250;
/// An error names at most so many files.
const NAMED: usize = 20;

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
    /// The deletions come last, those of renamed files too.
    changes: Vec<Change>,
    /// The files that were hashed, changed or not.
    hashed: Vec<(Item, Change)>,
    /// The new names that the share excludes.
    pub excluded: Vec<SharePath>,
    /// The files that were fetched there from another share. Its readers may be other people.
    pub foreign: Vec<SharePath>,
    /// The links that the copy has lost. No delivery deletes one.
    pub missing_links: Vec<SharePath>,
    /// Whether an earlier release made the copy, so that its deletions cannot be seen.
    pub lacks_names: bool,
}

/// One change, as its author thinks of it.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(tag = "change", rename_all = "snake_case")]
pub enum Edit {
    Add { path: SharePath, bytes: u64 },
    Change { path: SharePath, bytes: u64 },
    Rename { from: SharePath, path: SharePath },
    Delete { path: SharePath },
    MakeFolder { path: SharePath },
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
        let edit = |change: &Change| {
            let path = change.path.path().clone();
            Some(match (change.action, &change.moved_from) {
                (_, Some(from)) => Self::Rename { from: from.clone(), path },
                (Action::Write(it), _) if change.replace.names_a_hash() => {
                    Self::Change { path, bytes: it.size }
                }
                (Action::Write(it), _) => Self::Add { path, bytes: it.size },
                (Action::MakeFolder, _) => Self::MakeFolder { path },
                (Action::Delete, _) if moved.contains(&path) => return None,
                (Action::Delete, _) => Self::Delete { path },
            })
        };
        changes.iter().filter_map(edit).collect()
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
    /// `writers` has its path, as the user may clear what is only theirs to read.
    pub async fn changes_in(
        &self,
        WorkingCopy { top, within, candidate }: WorkingCopy,
        share: ShareId,
        writers: &[(CapId, Scope)],
    ) -> Result<Submission, Refusal> {
        let share = (share, self.origin(share).await?);
        let base = match writers.first().filter(|_| top.join(RECORD_FOLDER).is_dir()) {
            Some((cap, _)) => {
                let name = self.show(*cap).await?.share;
                Some(Record::in_folder(&top, &name, self.group().roster().group))
            }
            None => None,
        };
        let look = move || {
            let copy = candidate.of(share).ok_or_else(|| {
                Refusal::BadInput(format!(
                    "`{}` is no copy of that share; `get` it first",
                    shown(&top)
                ))
            })?;
            let survey = copy.survey(&top, &within)?;
            let is_there = |it: &Spelled| {
                top.join(it.text()).symlink_metadata().is_ok()
                    || survey.missing.iter().any(|path| path.is_within(it.path()))
            };
            match within.iter().find(|it| !is_there(it)) {
                Some(typo) => {
                    Err(Refusal::BadInput(format!("there is no `{typo}`; check its name")))
                }
                None => Ok((Arc::new(copy), survey)),
            }
        };
        let (copy, mut survey) = spawn_blocking(look).await.map_err(stopped)??;
        for missing in [&mut survey.missing, &mut survey.missing_links] {
            missing.retain(|path| writers.iter().any(|it| it.1.covers(path)));
        }
        let mut excluded = BTreeSet::new();
        for (cap, scope) in writers {
            let is_new = |it: &&Item| scope.covers(it.path.path()) && !copy.knows(it.path.path());
            let new = Vec::from_iter(survey.suspects.iter().filter(is_new));
            excluded.extend(self.excluded_among(*cap, &new).await?);
        }
        survey.suspects.retain(|it| !excluded.contains(it.path.path()));
        let scopes = Vec::from_iter(writers.iter().map(|it| it.1.clone()));
        let compare = move || compare(copy, base, survey, &scopes, excluded.into_iter().collect());
        spawn_blocking(compare).await.map_err(stopped)?
    }

    /// [Delivers](Self::deliver) all of `submission` in one version. Its files then count as downloaded.
    pub async fn submit(
        &self,
        cap: CapId,
        Submission { copy, changes, hashed, .. }: Submission,
        options: Put<'_>,
    ) -> Result<Delivered, Refusal> {
        let (own, sent) = (copy.clone(), changes.clone());
        let on_sending = move || {
            let file = |it: &Change| Some((it.path.path().clone(), it.action.content()?));
            own.on_sending(&Vec::from_iter(sent.iter().filter_map(file)));
        };
        spawn_blocking(on_sending).await.map_err(stopped)?;
        let deleted = changes.iter().filter(|it| it.action == Action::Delete);
        let deleted = Vec::from_iter(deleted.map(|it| it.path.path().clone()));
        let (delivered, parts) = self.publish_parts(cap, changes, &options).await?;
        let done =
            Vec::from_iter(hashed.into_iter().map(|(it, change)| (it, change.action.content())));
        spawn_blocking(move || copy.on_submitted(&done, &deleted)).await.map_err(stopped)??;
        self.await_parts(cap, parts, &options).await?;
        Ok(delivered)
    }

    /// Only a receiver knows what the share leaves out.
    async fn excluded_among(&self, cap: CapId, items: &[&Item]) -> Result<Vec<SharePath>, Refusal> {
        let Some(first) = items.first().map(|it| it.path.path()) else { return Ok(Vec::new()) };
        let ask = async || {
            let routes = self.receivers(cap).await?;
            let receiver = routes.mirrors.iter().find(|it| it.scope.covers(first));
            let endpoint = &receiver.ok_or(Refusal::NoPeer)?.endpoint;
            let mut connection =
                conversation::open(&**self.group().network(), endpoint, routes.leaf).await?;
            let mut excluded = Vec::new();
            for items in items.chunks(PATHS_PER_QUESTION) {
                let name = |it: &&Item| (it.path.path().clone(), it.kind == ItemKind::EmptyFolder);
                let request =
                    ToReceiver::ListExcluded { id: 0, names: items.iter().map(name).collect() };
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

/// Hashes the suspects, and makes the changes. It waits for the disk.
fn compare(
    copy: Arc<Fetched>,
    base: Option<Record>,
    Survey { suspects, missing, missing_links }: Survey,
    scopes: &[Scope],
    excluded: Vec<SharePath>,
) -> Result<Submission, Refusal> {
    let require_allowed = |path: &Spelled| {
        let scope = scopes.iter().find(|it| it.covers(path.path())).or(scopes.first());
        require_writable(path, scope.ok_or_else(unexpected)?)
    };
    let is_on_the_way = |it: &Item| {
        it.kind == ItemKind::EmptyFolder && !scopes.iter().any(|scope| scope.covers(it.path.path()))
    };
    let hash = |item: Item| {
        if !copy.knows(item.path.path()) {
            require_allowed(&item.path)?;
        }
        Ok::<_, Refusal>((Change::of(&item)?, item))
    };
    let (mut changes, mut hashed, mut foreign) = (Vec::new(), Vec::new(), Vec::new());
    for done in map_on_all_cores(suspects.into_iter().filter(|it| !is_on_the_way(it)), hash) {
        let (mut change, item) = done?;
        let (path, content) = (item.path.path(), change.action.content());
        let doubted = content.filter(|_| copy.is_in_doubt(path));
        if doubted.is_some_and(|it| copy.is_as_written(path, it, &item.local)) {
            continue;
        }
        let standing = content.map_or(Standing::Edited, |it| copy.standing(path, it, &item.local));
        if matches!(standing, Standing::Edited | Standing::Put) {
            if content.is_some_and(|it| copy.is_another_shares(path, it, &item.local)) {
                foreign.push(path.clone());
                continue;
            }
            require_allowed(&item.path)?;
            // A doubted file is not new, so it must not take a name that someone has deleted.
            change.replace = match doubted {
                Some(own) => Replace::IfStartsWith(std::array::from_fn(|at| own.hash.0[at])),
                None => copy.expected_at(path),
            };
            changes.push(change.clone());
        }
        // A file that may be the user's own stays so, until it is sent.
        if standing != Standing::Equal {
            hashed.push((item, change));
        }
    }
    require_own_work(&copy, &changes, &missing)?;
    if let Some(base) = base {
        expect_what_was_shared(&copy, &base, &mut changes)?;
    }
    let mut gone = HashMap::<_, Vec<_>>::new();
    for path in missing.iter().rev() {
        if let Replace::IfStartsWith(start) = copy.expected_at(path) {
            gone.entry(start).or_default().push(path);
        }
    }
    for change in changes.iter_mut().filter(|it| it.replace == Replace::Nothing) {
        let Some(content) = change.action.content().filter(|it| it.size > 0) else { continue };
        let alike = gone.get_mut(&content.hash.0[..10]);
        change.moved_from = alike.and_then(Vec::pop).cloned();
    }
    changes.extend(missing.iter().map(|path| Change::deletion(path, copy.expected_at(path))));
    Ok(Submission {
        lacks_names: !copy.has_index(),
        copy,
        changes,
        hashed,
        excluded,
        foreign,
        missing_links,
    })
}

/// What `share` has published from the folder is not new, so it must not take a name that someone has deleted.
fn expect_what_was_shared(
    copy: &Fetched,
    base: &Record,
    changes: &mut [Change],
) -> Result<(), Refusal> {
    let mut new = Vec::from_iter(changes.iter_mut().filter(|it| it.replace == Replace::Nothing));
    if new.is_empty() || !base.has_been_shared() {
        return Ok(());
    }
    let shared = base.shared_files(&Scope::everything()).map_err(|error| {
        Refusal::LocalFault(format!("cannot read the folder's `{RECORD_FOLDER}`: {error}"))
    })?;
    let shared = copy.never_had(shared);
    for change in new.iter_mut().filter(|it| shared.contains(it.path.path())) {
        if let Some(own) = change.action.content() {
            // No file has this hash, so it passes only as a repeat: with these very bytes and this mode.
            change.replace = Replace::IfStartsWith(std::array::from_fn(|at| !own.hash.0[at]));
        }
    }
    Ok(())
}

/// Refuses the differences that may be none of the user's doing.
fn require_own_work(
    copy: &Fetched,
    changes: &[Change],
    missing: &[SharePath],
) -> Result<(), Refusal> {
    let ask = |paths: Vec<&SharePath>, why: &str| {
        let mut names = String::from_iter(paths.iter().take(NAMED).map(|it| format!("\n  {it}")));
        if paths.len() > NAMED {
            names += &format!("\n  and {} more", paths.len() - NAMED);
        }
        match paths.is_empty() {
            true => Ok(()),
            false => Err(Refusal::BadInput(format!("nothing was published, as {why}:{names}"))),
        }
    };
    let files = changes.iter().filter(|it| it.action.content().is_some()).map(|it| it.path.path());
    ask(
        files.clone().chain(missing).filter(|it| copy.is_unconfirmed(it)).collect(),
        "this folder was moved or has taken another's place, so these may be out of date rather than \
         your changes; move them away, run `get --delete` and redo your changes, or send a new file \
         with `put`",
    )?;
    ask(
        files.filter(|it| copy.may_have_kept(it)).collect(),
        "these are named like the old files that `get` keeps; delete or move them, or rename those \
         that you mean to send",
    )
}

/// Like `canonicalize`, for a path whose last names may be missing.
fn resolved(path: &Path) -> Option<PathBuf> {
    let path = std::path::absolute(path).ok()?;
    let mut there = path.ancestors().filter_map(|it| Some((it, it.canonicalize().ok()?)));
    let (above, real) = there.next()?;
    Some(path.strip_prefix(above).ok()?.iter().fold(real, |above, name| above.join(name)))
}

fn shown(local: &Path) -> String {
    escape(&local.to_string_lossy()).into_owned()
}
