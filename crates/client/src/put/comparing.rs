//! Turns the differences of a copy into changes, each with the exact base that the copy had at its path.
//!
//! A difference whose base is not known is never sent on a guess. The user is asked.

use std::collections::{BTreeSet, HashMap, HashSet};

use countdown_content::{RECORD_FOLDER, map_on_all_cores};
use countdown_copies::{Fetched, Item, ItemKind, Standing, Survey};
use countdown_model::delivery::{Action, Base, Content, Replace, Spelled, require_writable};
use countdown_model::words::some_of;
use countdown_model::{Refusal, Scope, SharePath};
use countdown_publishing::Record;

use super::plan::Change;
use super::reading::Reader;
use crate::unexpected;

pub struct Asked {
    /// The paths that were named.
    pub within: Vec<SharePath>,
    /// The paths of each capability that writes.
    pub scopes: Vec<Scope>,
    /// The user has said that differences which may stem from an old copy are meant.
    pub may_revert: bool,
}

pub struct Compared {
    /// The deletions come last, those of renamed files too.
    pub changes: Vec<Change>,
    /// The files that were hashed, changed or not.
    pub hashed: Vec<(Item, Change)>,
    /// The files that were fetched there from another share.
    pub foreign: Vec<SharePath>,
}

/// Hashes the suspects. `shared` is the folder's record of what `share` has published. It waits for the disk.
pub fn compare(
    copy: &Fetched,
    shared: Option<Record>,
    Survey { suspects, missing, mut missing_folders, mut unfinished }: Survey,
    Asked { within, scopes, may_revert }: &Asked,
) -> Result<Compared, Refusal> {
    let require_allowed = |path: &Spelled| {
        let scope = scopes.iter().find(|it| it.covers(path.path())).or(scopes.first());
        require_writable(path, scope.ok_or_else(unexpected)?)
    };
    let is_on_the_way = |it: &Item| {
        it.kind == ItemKind::EmptyFolder && !scopes.iter().any(|scope| scope.covers(it.path.path()))
    };
    let (nested, suspects): (Vec<_>, Vec<_>) =
        suspects.into_iter().partition(|it| copy.is_in_another_copy(it));
    let reader = Reader::new(Some(copy));
    let hash = |mut item: Item| {
        if !copy.knows(item.path.path()) {
            require_allowed(&item.path)?;
        }
        let change = Change::of(&item, &reader, false)?;
        // A writer that has mapped the file may change it without a new date.
        if change.action.content().is_some() && change.stamp.is_none() {
            item.kind = ItemKind::File(None);
        }
        Ok::<_, Refusal>((change, item))
    };
    let (mut changes, mut hashed) = (Vec::new(), Vec::new());
    let mut foreign = Vec::from_iter(nested.iter().map(|it| it.path.path().clone()));
    let mut equal = HashSet::new();
    for done in map_on_all_cores(suspects.into_iter().filter(|it| !is_on_the_way(it)), hash) {
        let (mut change, item) = done?;
        let path = item.path.path();
        let content = change.action.content().map(|it| copy.as_meant(path, it));
        let is_in_doubt = content.is_some() && copy.is_in_doubt(path);
        if content.is_some_and(|it| is_in_doubt && copy.may_have_had(path, it)) {
            continue;
        }
        let standing = match content {
            Some(content) if !is_in_doubt => copy.standing(path, content, &item.local),
            _ => Standing::Edited,
        };
        if let Some(content) = content {
            change.action = Action::Write(content);
            change.may_revert = copy.undoes_only_itself(path, content);
        }
        if matches!(standing, Standing::Edited | Standing::Put) {
            if content.is_some_and(|it| copy.is_another_shares(it, &item.local)) {
                foreign.push(path.clone());
                continue;
            }
            require_allowed(&item.path)?;
            match copy.expected_at(path, &item.local) {
                Some(replace) => changes.push(Change { replace, ..change.clone() }),
                None => unfinished.push(path.clone()),
            }
        }
        // A file that may be the user's own stays so, until it is sent.
        if standing == Standing::Equal {
            equal.insert(path.clone());
        } else if standing != Standing::Fetched || !copy.has_nothing_to_learn(&item) {
            hashed.push((item, change));
        }
    }
    ask(
        unfinished.iter(),
        "a `get` was cut off, so it is not known which version you have changed or deleted",
        "move any such file away, run `get --delete` with a --path for each, and redo your change",
    )?;
    if !may_revert {
        let gone = missing.iter().chain(&missing_folders);
        require_disks(copy, changes.iter().map(|it| it.path.path()).chain(gone))?;
    }
    require_own_work(copy, &changes, &missing, *may_revert)?;
    let shared = shared.filter(Record::has_been_shared);
    if let Some(shared) = &shared {
        let unnoted =
            copy.never_had(shared.shared_files(&Scope::everything()).map_err(unreadable)?);
        let is_asked = |it: &&SharePath| {
            within.iter().any(|top| it.is_within(top))
                && scopes.iter().any(|scope| scope.covers(it))
        };
        ask(
            unnoted.iter().filter(is_asked).filter(|it| copy.lacks(it)),
            "only `share` knows of a file that is now missing",
            "run `share`, or `get --delete` with its --path to have it back if the share still has it",
        )?;
        expect_what_was_shared(&unnoted, &mut changes);
    }
    // A file that was deleted and put back may be deleted again. But the copy may not know what `share` has
    // deleted, so there the missing file may be that first deletion.
    let deletion = |path| {
        let deletion = Change::deletion(path, copy.expected_at(path, "".as_ref())?);
        Some(Change { may_revert: shared.is_none(), ..deletion })
    };
    let deletions = Vec::from_iter(missing.iter().filter_map(deletion));
    find_renames(&mut changes, &deletions, copy.keeps_modes);
    let moved = changes.iter().filter(|it| it.moved_from.is_some());
    let moved = HashMap::<_, _>::from_iter(moved.map(|it| (it.path.path().clone(), it.action)));
    for (item, change) in &mut hashed {
        change.action = moved.get(item.path.path()).copied().unwrap_or(change.action);
    }
    if !may_revert {
        require_no_backup(copy, &changes, &missing, &equal)?;
    }
    let deleted = HashSet::<_>::from_iter(missing.iter().map(SharePath::as_str));
    for change in &mut changes {
        let path = change.path.path();
        if missing_folders.remove(path) {
            change.replace = Replace::WasFolder;
        } else if change.replace == Replace::Nothing
            && path.lineage().any(|it| deleted.contains(it))
        {
            change.replace = Replace::BelowDeleted;
        }
    }
    changes.extend(deletions);
    changes.extend(missing_folders.iter().map(|it| Change::deletion(it, Replace::WasFolder)));
    Ok(Compared { changes, hashed, foreign })
}

/// On a disk that keeps no modes, a renamed file has the executable bit of its old name.
fn find_renames(changes: &mut [Change], deletions: &[Change], keeps_modes: bool) {
    let mut gone = HashMap::<_, Vec<_>>::new();
    for Change { path, replace, .. } in deletions.iter().rev() {
        if let Replace::Was(base) = replace {
            gone.entry(base.hash_start).or_default().push((path.path(), base.executable));
        }
    }
    for change in changes.iter_mut().filter(|it| it.replace == Replace::Nothing) {
        let Some(content) = change.action.content().filter(|it| it.size > 0) else { continue };
        let (from, was) = gone.get_mut(&Base::of(content).hash_start).and_then(Vec::pop).unzip();
        change.moved_from = from.cloned();
        if let Some(executable) = was.flatten().filter(|_| !keeps_modes) {
            change.action = Action::Write(Content { executable, ..content });
        }
    }
}

/// What `share` has published from the folder is not new, so it must not take a name that someone has deleted.
fn expect_what_was_shared(shared: &BTreeSet<SharePath>, changes: &mut [Change]) {
    let new = changes.iter_mut().filter(|it| it.replace == Replace::Nothing);
    for change in new.filter(|it| shared.contains(it.path.path())) {
        if let Some(own) = change.action.content() {
            // No file has this hash, so it passes only as a repeat: with these very bytes and this mode.
            change.replace = Replace::Was(Base {
                hash_start: Base::of(own).hash_start.map(|it| !it),
                executable: None,
            });
        }
    }
}

fn unreadable(error: std::io::Error) -> Refusal {
    Refusal::LocalFault(format!("cannot read the folder's `{RECORD_FOLDER}`: {error}"))
}

/// Refuses the `differences` on a disk that has come or gone, and so taken some of the copy's files away.
fn require_disks<'a>(
    copy: &Fetched,
    differences: impl Iterator<Item = &'a SharePath> + Clone,
) -> Result<(), Refusal> {
    let is_touched = |place: &&SharePath| differences.clone().any(|it| it.is_within(place));
    ask(
        copy.disks_in_doubt().iter().filter(is_touched),
        "files are missing since a disk was mounted or unmounted",
        "mount it as it was, or add --delete and --allow-revert if you mean to delete them",
    )
}

/// Refuses the deletions that may be a backup's doing. A renamed file is no loss.
fn require_no_backup(
    copy: &Fetched,
    changes: &[Change],
    missing: &[SharePath],
    equal: &HashSet<SharePath>,
) -> Result<(), Refusal> {
    let moved = HashSet::<_>::from_iter(changes.iter().filter_map(|it| it.moved_from.as_ref()));
    let differing = HashSet::from_iter(changes.iter().map(|it| it.path.path()).chain(missing));
    let deleted = missing.iter().filter(|it| !moved.contains(it));
    ask(
        copy.lost_to_a_backup(deleted, &differing, equal).into_iter(),
        "this folder seems to have come back from a backup, which lacks others' later work",
        "run `get --delete` with a --path for each to have that back, or add --delete and --allow-revert to delete it",
    )
}

/// Refuses the differences that may be none of the user's doing.
fn require_own_work(
    copy: &Fetched,
    changes: &[Change],
    missing: &[SharePath],
    may_revert: bool,
) -> Result<(), Refusal> {
    let files = changes.iter().filter(|it| it.action.content().is_some()).map(|it| it.path.path());
    ask(
        files.clone().chain(missing).filter(|it| !may_revert && copy.is_unconfirmed(it)),
        "this folder was moved or copied, has taken another's place, or has a forgotten `submit`, so it may be out of date",
        "move any such file away and run `get --delete`, or add --allow-revert if those are your changes",
    )?;
    let is_renamed = |it: &&Change| {
        it.action.content().is_some_and(|of| copy.may_be_renamed(it.path.path(), of))
    };
    ask(
        changes.iter().filter(|_| !may_revert).filter(is_renamed).map(|it| it.path.path()),
        "someone has deleted or renamed a file that you have",
        "delete it, or add --allow-revert to bring it back",
    )?;
    ask(
        files.filter(|it| copy.may_have_kept(it)),
        "`get` may have kept an old file",
        "delete or move those, or rename the ones that you mean to send",
    )
}

/// Fails if there are any `paths`.
pub fn ask<'a>(
    paths: impl Iterator<Item = &'a SharePath>,
    why: &str,
    way_out: &str,
) -> Result<(), Refusal> {
    match some_of(paths) {
        paths if paths.is_empty() => Ok(()),
        paths => {
            Err(Refusal::BadInput(format!("nothing was published, as {why} at {paths}; {way_out}")))
        }
    }
}
