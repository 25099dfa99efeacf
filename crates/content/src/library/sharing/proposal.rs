//! Applies the rule to the three sides of each path, and keeps the folder's record in step with
//! what is published.

mod copies;
mod emptied;
mod gathering;
mod withdrawn;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use countdown_model::{GroupId, Hash, Name, Refusal, Scope, SharePath};

use super::listed::Listed;
use super::old_bases::{self, Remade};
use crate::base::{
    self, Allowed, Deletions, Doubt, Edits, Head, LastRecord, LastShared, Merge, Occasion, Origin,
    Others, Record, Recorded, Sides, State, identity,
};
use crate::library::disks::Disks;
use crate::library::error::shown;
use crate::library::run::Run;
use crate::library::scan::Scan;
use crate::library::stored_version::StoredVersion;
use crate::library::{Excludes, Library, LibraryError};
use crate::tree::{At, Node};
use crate::{Modified, RECORD_FOLDER, Wait};

/// What a run needs to know if its version is to be published.
#[derive(Clone, Debug)]
pub struct Publishing {
    pub group: GroupId,
    /// The number of the share's last version, or 0 without one.
    pub number: u64,
    /// The number of its first version after an `unshare`. Earlier work counts as never published.
    pub resumed: u64,
    /// The number of the last version that may have replaced files of which the group has no trace.
    pub untraced: u64,
    /// Whether another device published the newest version.
    pub is_by_another: bool,
    /// Whether the newest version is a backup's, which later ones may have replaced.
    pub is_restored: bool,
    /// The groups that the share was restored from, oldest first, each with its backup's number.
    pub ancestors: Vec<(GroupId, u64)>,
    /// If it `is_restored`, the trace of each file that a lost version withdrew, with that version's number.
    pub withdrawn_since_backup: HashMap<u64, u64>,
    /// For the record: the share's `--exclude` patterns, and [`super::FoldersRules::text_hash`]. `None` if the
    /// run takes no account of the folder's ignore file.
    pub patterns: Vec<String>,
    pub ignore_text: Option<Option<Hash>>,
    /// The numbers and roots of the versions that the group remembers. Needed only while the library
    /// [has bases of release 0.5](Library::has_old_bases).
    pub numbered: Vec<(u64, Hash)>,
    /// The numbers of those that other devices are known to have published.
    pub by_others: BTreeSet<u64>,
    pub allowed: Allowed,
    pub deletions: Deletions,
    /// The paths that other devices keep copies of, whether those are running or off.
    pub held_elsewhere: Vec<Scope>,
    /// The excludes that the newest version was made with, if they differ from the run's.
    pub earlier_excludes: Option<Arc<Excludes>>,
    /// Empty, unless a watch has [kept](Proposal::keep_record) one.
    pub last_record: LastRecord,
    /// The newest version, for a run that has failed with [`LibraryError::NoBase`].
    pub listed: Option<Arc<Listed>>,
}

/// What a version changes. [`Library::note`] it before publishing, and [`Library::confirm`] it after.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    pub merge: Merge,
    /// The files that the newest version serves from this folder, which has lost them.
    pub lost: Vec<SharePath>,
    /// The paths that stay in the share because the folder lost them by being emptied. Sorted.
    pub spared: Vec<SharePath>,
    /// Whether there are such paths, and the folder has no new work in their place.
    pub is_only_emptied: bool,
    /// The deletions that are not [due](Deletions::OnlyDue).
    pub put_off: BTreeSet<SharePath>,
    /// The changes that may put back what a version withdrew, for all that is recorded. Sorted.
    pub doubtful: Vec<SharePath>,
    /// The files and links that new excludes take out of the share.
    pub excluded: Vec<SharePath>,
    /// The first item of the scope that the share has, and that the folder neither has nor had.
    pub unknown: Option<String>,
    /// The version takes no account of the newest: there is none, it is given up, or the folder is later.
    pub is_fresh: bool,
    record: Record,
    others: Others,
    folder: (PathBuf, (u64, u64)),
    disks: Disks,
    root: Hash,
    is_main: bool,
    origin: Origin,
    /// It lacks the version's own place in the history.
    shared: LastShared,
    ignore_text: Option<Option<Hash>>,
    /// Whether the newest version, and this one, have just the paths and contents of the folder's base.
    was_in_step: bool,
    is_in_step: bool,
}

/// A folder's base and the newest version, as far as a run's scope shows them.
pub(super) struct Comparison<'a> {
    publishing: &'a Publishing,
    record: Record,
    others: Others,
    pub head: Head,
    paths: HashMap<SharePath, Sides>,
    /// What an earlier release or the watch knew of the folder, and the record lacks.
    imported: Edits,
    /// The versions that the folder may have fetched from since release 0.5 last published it.
    later_versions: BTreeMap<u64, StoredVersion>,
    /// The rows that were corrected before the rule saw them.
    corrected: Edits,
    /// See [`copies::rows_left_in_home`].
    superseding: Vec<(SharePath, Recorded)>,
    doubt: Option<Doubt>,
    remade: Option<Remade>,
    pub put_off: BTreeSet<SharePath>,
    pub is_fresh: bool,
    /// Whether the newest version has just the paths and contents of the base.
    pub is_in_step: bool,
    pub has_base: bool,
}

impl Comparison<'_> {
    /// Whether the folder was somewhere else when it was last shared.
    pub fn has_moved(&self, run: &Run) -> bool {
        self.head.last.is_some() && self.head.place != run.folder.as_os_str().as_bytes()
    }

    /// An unchanged folder keeps its version, though making its record has changed its time.
    pub fn restore_time(&self, scan: &mut Scan) {
        let top = &mut scan.folders[0].modified;
        top.0 = self.head.redated.filter(|it| it.1 == top.0).map_or(top.0, |it| it.0);
    }

    /// Applies the rule. Fails with the conflicts.
    pub fn merge(&self) -> Result<Merge, Vec<SharePath>> {
        let Publishing { allowed, number, is_restored, .. } = *self.publishing;
        base::merge(&self.paths, Occasion { allowed, number: number + 1, is_restored })
    }

    /// `has_all` is false if the version `root` lacks paths of `newest` outside the scope. Those of them
    /// that are no folders are `excluded`.
    pub fn proposal(
        self,
        mut merge: Merge,
        (run, scan, only): (&Run, &Scan, &Scope),
        newest: Option<&StoredVersion>,
        (root, has_all, excluded): (Hash, bool, Vec<SharePath>),
    ) -> Proposal {
        let is_served_here = |path: &&SharePath| {
            let copy = newest.and_then(|it| it.copy_of(path).ok()?);
            copy.is_some_and(|it| it.spot.site.folder == run.folder)
        };
        let is_whole = only.covers(&SharePath::root());
        let unknown = only.apart().filter(|_| !is_whole).find(|item| self.is_unknown(item, &merge));
        let has_new_work = self.has_new_work();
        add_other_modes(&mut merge, scan);
        merge.before =
            self.imported.into_iter().chain(self.corrected).chain(merge.before).collect();
        let is_recorded = is_whole
            || self.is_fresh
            || self.head.origin.is_recorded_since(self.publishing.untraced);
        let spared =
            Vec::from_iter(merge.behind.iter().filter(|it| self.paths[*it].is_cleared).cloned());
        Proposal {
            is_only_emptied: !spared.is_empty() && !has_new_work,
            spared,
            put_off: self.put_off,
            excluded,
            doubtful: self.doubt.map_or(Vec::new(), |it| it.among(&merge, &self.paths, only)),
            origin: if is_recorded { Origin::Recorded } else { self.head.origin },
            lost: merge.behind.iter().filter(is_served_here).cloned().collect(),
            unknown: unknown.and_then(|item| item.items().next()),
            is_fresh: self.is_fresh,
            record: self.record,
            others: self.others,
            folder: (run.folder.to_path_buf(), scan.folders[0].device_and_inode),
            disks: Disks::default(),
            root,
            is_main: self.head.is_main,
            shared: LastShared {
                history: self.publishing.ancestors.clone(),
                patterns: self.publishing.patterns.clone(),
            },
            ignore_text: self.publishing.ignore_text,
            was_in_step: self.is_in_step && merge.behind.is_empty(),
            is_in_step: merge.behind.is_empty() && (is_whole || (self.is_in_step && has_all)),
            merge,
        }
    }

    fn has_new_work(&self) -> bool {
        self.paths.values().any(|it| State::content(it.folder).is_some() && it.folder != it.base())
    }

    fn is_unknown(&self, item: &Scope, merge: &Merge) -> bool {
        let is_known = |it: &Sides| it.folder.or(it.recorded.had).is_some() || it.is_unread;
        match item.paths() {
            [path] => merge.behind.contains(path) && !is_known(&self.paths[path]),
            _ => {
                merge.behind.iter().any(|path| item.covers(path))
                    && !self.paths.iter().any(|(path, sides)| item.covers(path) && is_known(sides))
            }
        }
    }
}

impl Library {
    /// Records what is about to be published, so that a kill hides no later change.
    pub fn note(&self, name: &Name, proposal: &Proposal) -> Result<(), LibraryError> {
        if !proposal.is_in_place() {
            let why = "the folder was replaced while it was read; share it again";
            return Err(Refusal::Unavailable(why.into()).into());
        }
        let records = self.layout.share_dir(name).records();
        countdown_host::files::private_folder(&records).map_err(LibraryError::store(&records))?;
        let time = || {
            let found = proposal.folder.0.metadata().ok()?;
            Some(Modified::new(found.mtime(), found.mtime_nsec() as u32).0)
        };
        let before = time().filter(|_| !proposal.folder.0.join(RECORD_FOLDER).exists());
        proposal.record(proposal.others, &proposal.merge.before, |head| {
            head.redated = before.zip(time()).filter(|it| it.0 != it.1).or(head.redated);
            (head.last, head.is_main) = (Some(proposal.root), proposal.is_main);
            (head.origin, head.identity) = (proposal.origin, Some(identity(&proposal.folder.0)));
            head.disks = Some(proposal.disks.inner());
            head.place = proposal.folder.0.as_os_str().as_bytes().into();
            head.equals.take_if(|_| !proposal.was_in_step);
        })
    }

    /// The share's newest version has the proposal's changes. It is `root`, with this `number`.
    pub fn confirm(
        &self,
        name: &Name,
        proposal: &Proposal,
        (root, number): (Hash, u64),
    ) -> Result<(), LibraryError> {
        let share_dir = self.layout.share_dir(name);
        if root == proposal.root {
            share_dir.clear_displaced(root)?;
        }
        if !proposal.is_in_place() {
            return Ok(());
        }
        let disks = proposal.disks.after_publishing();
        if let Err(error) = disks.save_in(&share_dir) {
            tracing::warn!("cannot list the folder's disks in the home: {error}");
        }
        let recorded = proposal.record(Others::Required, &proposal.merge.after(), |head| {
            head.disks = Some(disks.inner());
            head.equals = proposal.is_in_step.then_some((root, number));
            head.ignore_text = proposal.ignore_text.or(head.ignore_text);
            let own_place = head.group.map(|group| (group, number));
            head.shared.insert(proposal.shared.clone()).history.extend(own_place);
        });
        // As after a kill, the next run goes by what was noted.
        if let Err(error) = recorded {
            tracing::debug!("cannot confirm the folder's record: {error}");
            return Ok(());
        }
        if proposal.is_main && proposal.is_in_step {
            old_bases::note_sole_folder(&share_dir, &proposal.folder.0);
        }
        match proposal.origin {
            Origin::Release05 { .. } => Ok(()),
            _ => old_bases::retire(&share_dir, &proposal.folder.0),
        }
    }

    /// Whether some folder may still go on from what release 0.5 kept of it here.
    pub fn has_old_bases(&self, name: &Name) -> bool {
        old_bases::exist(&self.layout.share_dir(name))
    }

    /// For a share that has ended: drops the bases that the library keeps. The next [`Self::forget`] frees their disk.
    pub fn clear_bases(&self, name: &Name) -> Result<(), LibraryError> {
        let share_dir = self.layout.share_dir(name);
        std::fs::remove_dir_all(share_dir.records()).ok();
        old_bases::clear(&share_dir)
    }
}

impl Proposal {
    /// For a watch, after [`Library::confirm`].
    pub fn keep_record(&self, last: &LastRecord) {
        let edits = || self.merge.before.clone().into_iter().chain(self.merge.after()).collect();
        last.update(&self.record, self.root, edits);
    }

    pub(super) fn with_disks(self, disks: Disks) -> Self {
        Self { disks, ..self }
    }

    fn is_in_place(&self) -> bool {
        self.folder.0.metadata().is_ok_and(|it| (it.dev(), it.ino()) == self.folder.1)
    }

    fn record(
        &self,
        others: Others,
        edits: &Edits,
        set: impl Fn(&mut Head),
    ) -> Result<(), LibraryError> {
        self.record.change(others, edits, set).map_err(LibraryError::store(&self.record.dir()))
    }
}

fn add_other_modes(merge: &mut Merge, scan: &Scan) {
    for (path, copy) in scan.items().filter_map(|it| Some((&it.path, it.copy.as_ref()?))) {
        if let Ok(at) = merge.changes.binary_search_by(|it| it.path.cmp(path)) {
            let executable = !copy.entry.attributes.executable;
            merge.changes[at].other_mode = Some(State::of_file(copy.entry.hash, executable));
        }
    }
}

fn unreadable(record: &Record, cause: &io::Error) -> Refusal {
    Refusal::BadInput(format!(
        "cannot read the folder's record `{}`: {cause}; put it back, or delete it and share again",
        shown(&record.dir())
    ))
}

/// What `version` has at `path`. `None` if that cannot be read.
fn state_in(version: &StoredVersion, path: &SharePath) -> Option<Option<State>> {
    let found = version.top(Wait::Yes).ok()?.get(path).ok()?;
    Some(found.map(|found| match found.at {
        At::Folder(_) => State::Folder,
        At::Leaf(target) => State::of(&target.kind()),
    }))
}
