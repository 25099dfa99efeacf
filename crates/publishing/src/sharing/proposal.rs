//! Applies the rule to the three sides of each path, and keeps the folder's record in step with
//! what is published.

mod concluding;
mod copies;
mod emptied;
mod gathering;
mod holding;
mod old_fetches;
mod others_files;
mod outdated;
mod restored;
mod unchanged;
mod unshared;
mod untouched;
mod withdrawn;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_content::store::{At, Node, Run, Scan, StoredVersion, Target, shown};
use countdown_content::{LibraryError, Modified, RECORD_FOLDER, Wait};
use countdown_model::{GroupId, Hash, Name, Refusal, Scope, SharePath};

use super::listed::Listed;
use super::{old_bases, sole_folder};
use crate::base::{
    Allowed, Deletions, Doubt, Edits, Head, LastRecord, LastShared, Merge, Occasion, Origin,
    Others, Record, Recorded, Sides, State, identity,
};
use crate::disks::Disks;
use crate::disks::record_of;
use crate::{Excludes, Sharing, base};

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
    pub has_other_owners: bool,
    /// Whether the newest version is a backup's, which later ones may have replaced.
    pub is_restored: bool,
    /// The groups that the share was restored from, oldest first, each with its backup's number.
    pub ancestors: Vec<(GroupId, u64)>,
    /// If it `is_restored` and the home has the backup's version, the last version that the home has had.
    pub homes_newest: Option<Hash>,
    /// If it `is_restored`, the trace of each file that a lost version withdrew, with that version's number.
    pub withdrawn_since_backup: HashMap<u64, u64>,
    /// For the record: the share's `--exclude` patterns, and [`super::FoldersRules::text_hash`]. `None` if the
    /// run takes no account of the folder's ignore file.
    pub patterns: Vec<String>,
    pub ignore_text: Option<Option<Hash>>,
    /// The text of the folder's ignore file, if that is not the share's. Otherwise empty.
    pub outdated_text: String,
    /// Whether to publish what only such a text used to keep out.
    pub allows_exposure: bool,
    /// The numbers and roots of the versions that the group remembers. Needed only while the library
    /// [has bases of release 0.5](Sharing::has_old_bases), or the folder [an old record](Sharing::has_old_record).
    pub numbered: Vec<(u64, Hash)>,
    /// The numbers of those that other devices are known to have published.
    pub by_others: BTreeSet<u64>,
    pub allowed: Allowed,
    pub deletions: Deletions,
    /// The paths that other devices keep copies of, whether those are running or off.
    pub held_elsewhere: Vec<Scope>,
    /// The lost files among them that every device has said it lacks.
    pub held_nowhere: BTreeSet<SharePath>,
    /// The excludes that the newest version was made with, if they differ from the run's.
    pub earlier_excludes: Option<Arc<Excludes>>,
    /// Empty, unless a watch has [kept](Proposal::keep_record) one.
    pub last_record: LastRecord,
    /// The newest version, for a run that has failed with [`LibraryError::NoBase`].
    pub listed: Option<Arc<Listed>>,
}

/// Why a path stays as the share has it, until an owner decides. All else is published.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hold {
    /// The folder has lost it, perhaps only by being emptied or put back.
    Lost,
    /// A file or link has taken the name of a folder that has such files.
    InPlaceOfLost,
    /// The folder has an earlier take than the share, and may have been shared to put that back.
    Outdated,
    /// It has other bytes, though only its name, mode or owner seems to have changed.
    Rotten,
    /// The earlier name of such a file.
    NameOfRotten,
    /// It is new, and has the bytes of a file in the folder that the share has deleted.
    CopyOfDeleted,
    /// Another user has published it from this folder, which no longer has it.
    AnotherUsers,
}

/// A file of the share that the folder lacks, and by its record never had.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Unseen {
    path: SharePath,
    content: [u8; 16],
    /// The folder knows what the versions up to this one did at the path.
    known_until: u64,
}

impl Hold {
    pub fn is_about_rot(self) -> bool {
        matches!(self, Self::Rotten | Self::NameOfRotten)
    }
}

/// What a version changes. [`Sharing::note`] it before publishing, and [`Sharing::confirm`] it after.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    pub merge: Merge,
    /// The files that the newest version serves from this folder, which has lost them.
    pub lost: Vec<SharePath>,
    /// The paths that stay in the share, although the folder has lost them. Sorted.
    pub spared: Vec<SharePath>,
    /// What the version leaves out, though the owner may have meant it.
    pub held: BTreeMap<SharePath, Hold>,
    /// The spared paths that are as the folder had them, each with the number of a version that has it.
    pub spared_since: Vec<(SharePath, u64)>,
    /// The deletions that are not [due](Deletions::OnlyDue).
    pub put_off: BTreeSet<SharePath>,
    /// The changes that may put back what a version withdrew, for all that is recorded. Sorted.
    pub doubtful: Vec<SharePath>,
    /// The other new files of a folder that may be an old copy, as it has files of the share outside the scope.
    /// They are doubtful if they are as old as the version [`Publishing::untraced`].
    pub doubtful_if_old: Vec<SharePath>,
    /// Whether it changes no path of another device's version, and no file was touched since the last run.
    pub adds_nothing: bool,
    /// The files and links that new excludes take out of the share.
    pub excluded: Vec<SharePath>,
    /// The links of the newest version that this one lacks.
    pub deleted_links: Vec<SharePath>,
    /// The first item of the scope that the share has, and that the folder neither has nor had.
    pub unknown: Option<String>,
    /// The version takes no account of the newest: there is none, or it is given up.
    pub is_fresh: bool,
    /// Whether it is the first since a restore, from a folder that had all of the backup's version or a later one.
    pub is_ahead: bool,
    /// That version, if this one is built on it.
    pub continues: Option<Hash>,
    /// The files and links outside the scope that leave the share, as a lost version withdrew them.
    pub withdrawn_outside: Vec<SharePath>,
    unseen: Vec<Unseen>,
    record: Record,
    /// False while a watched folder seems to be being deleted. A new record in it would make `rm -r` fail, and
    /// the watch has the record in memory.
    writes_record: bool,
    others: Others,
    folder: (PathBuf, (u64, u64)),
    disks: Disks,
    root: Hash,
    is_main: bool,
    origin: Origin,
    /// It lacks the version's own place in the history.
    shared: LastShared,
    ignore_text: Option<Option<Hash>>,
    outdated_texts: Option<Vec<String>>,
    reset_at: Option<u64>,
    unmarked_before: u64,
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
    /// Whether the base is the newest version, in place of a record that has gone.
    has_lost_record: bool,
    /// See [`restored::folders_version`].
    ahead: Option<(Hash, u64)>,
    /// The rows that [are former](Recorded::is_former), which the rule does not see.
    former: Edits,
    held: BTreeMap<SharePath, Hold>,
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
        let is_ahead = self.ahead.is_some();
        base::merge(&self.paths, Occasion { allowed, number: number + 1, is_restored, is_ahead })
    }

    fn has_new_work(&self) -> bool {
        self.paths.values().any(|it| State::content(it.folder).is_some() && it.folder != it.base())
    }
}

impl Sharing<'_> {
    /// Records what is about to be published, so that a kill hides no later change.
    pub fn note(&self, name: &Name, proposal: &Proposal) -> Result<(), LibraryError> {
        if !proposal.is_in_place() {
            let why = "the folder was replaced while it was read; share it again";
            return Err(Refusal::Unavailable(why.into()).into());
        }
        let records = self.library.layout().share_dir(name).records();
        countdown_host::files::private_folder(&records).map_err(LibraryError::store(&records))?;
        // Only the record from before the restore shows that the folder is ahead, which a repeat needs to know.
        if proposal.is_ahead { Ok(()) } else { proposal.note_changes() }
    }

    /// The share's newest version has the proposal's changes. It is `root`, with this `number`.
    pub fn confirm(
        &self,
        name: &Name,
        proposal: &Proposal,
        (root, number): (Hash, u64),
    ) -> Result<(), LibraryError> {
        let share_dir = self.library.layout().share_dir(name);
        if root == proposal.root {
            share_dir.clear_displaced(root)?;
        }
        if !proposal.is_in_place() {
            return Ok(());
        }
        if proposal.is_ahead {
            proposal.note_changes()?;
        }
        let disks = proposal.disks.after_publishing();
        if let Err(error) = disks.save_in(&share_dir) {
            tracing::warn!("cannot list the folder's disks in the home: {error}");
        }
        let published = proposal.merge.after(number);
        let recorded = proposal.record(Others::Required, &published, |head| {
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
        if let Err(error) = proposal.record.leave_notes(&published) {
            tracing::warn!("cannot tell the folder's other users what was published: {error}");
        }
        if proposal.is_main && proposal.is_in_step {
            sole_folder::note(&share_dir, &proposal.folder.0);
        }
        match proposal.origin {
            Origin::Release05 { .. } => Ok(()),
            _ => old_bases::retire(&share_dir, &proposal.folder.0),
        }
    }

    /// Whether some folder may still go on from what release 0.5 kept of it here.
    pub fn has_old_bases(&self, name: &Name) -> bool {
        old_bases::exist(&self.library.layout().share_dir(name))
    }

    /// Whether release 0.6 or 0.7 was the last to share `folder`.
    pub fn has_old_record(&self, name: &Name, folder: &Path, group: GroupId) -> bool {
        let head = folder
            .canonicalize()
            .and_then(|it| record_of(&self.library.layout().share_dir(name), &it, group).head());
        head.is_ok_and(|it| it.last.is_some() && it.unmarked_before.is_none())
    }

    /// For a share that has ended: drops the bases that the library keeps. The next [forgetting](countdown_content::Library::forget) frees their disk.
    pub fn clear_bases(&self, name: &Name) -> Result<(), LibraryError> {
        let share_dir = self.library.layout().share_dir(name);
        std::fs::remove_dir_all(share_dir.records()).ok();
        old_bases::clear(&share_dir)
    }
}

impl Proposal {
    /// For a watch, after [`Sharing::confirm`].
    pub fn keep_record(&self, last: &LastRecord, number: u64) {
        let edits =
            || self.merge.before.clone().into_iter().chain(self.merge.after(number)).collect();
        last.update(&self.record, self.root, edits);
    }

    pub(super) fn with_disks(self, disks: Disks) -> Self {
        Self { disks, ..self }
    }

    fn note_changes(&self) -> Result<(), LibraryError> {
        let time = || {
            let found = self.folder.0.metadata().ok()?;
            Some(Modified::new(found.mtime(), found.mtime_nsec() as u32).0)
        };
        let before = time().filter(|_| !self.folder.0.join(RECORD_FOLDER).exists());
        self.record(self.others, &self.merge.before, |head| {
            head.redated = before.zip(time()).filter(|it| it.0 != it.1).or(head.redated);
            (head.last, head.is_main) = (Some(self.root), self.is_main);
            (head.origin, head.identity) = (self.origin, Some(identity(&self.folder.0)));
            head.disks = Some(self.disks.inner());
            head.outdated_texts.clone_from(&self.outdated_texts);
            (head.reset_at, head.unmarked_before) = (self.reset_at, Some(self.unmarked_before));
            head.place = self.folder.0.as_os_str().as_bytes().into();
            if !self.was_in_step {
                head.equals = None;
            }
        })
    }

    pub fn is_in_place(&self) -> bool {
        self.folder.0.metadata().is_ok_and(|it| (it.dev(), it.ino()) == self.folder.1)
    }

    fn record(
        &self,
        others: Others,
        edits: &Edits,
        set: impl Fn(&mut Head),
    ) -> Result<(), LibraryError> {
        if !self.writes_record {
            return Ok(());
        }
        self.record.change(others, edits, set).map_err(LibraryError::store(&self.record.dir()))
    }
}

fn unreadable(record: &Record, cause: &io::Error) -> Refusal {
    Refusal::BadInput(format!(
        "cannot read the folder's record `{}`: {cause}; put it back, or delete it and share again",
        shown(&record.dir())
    ))
}

/// What `version` has at `path`. `None` if that cannot be read.
pub(super) fn state_in(version: &StoredVersion, path: &SharePath) -> Option<Option<State>> {
    let found = version.top(Wait::Yes).ok()?.get(path).ok()?;
    Some(found.map(|found| match found.at {
        At::Folder(_) => State::Folder,
        At::Leaf(target) => State::of(&target.kind()),
    }))
}

fn is_a_link_in(version: &StoredVersion, path: &SharePath) -> bool {
    let found = version.top(Wait::Yes).ok().and_then(|top| Some(top.get(path).ok()??.at));
    matches!(found, Some(At::Leaf(Target::Link(_))))
}

/// The date that `version` has for `path`.
fn date_in(version: &StoredVersion, path: &SharePath) -> Option<Modified> {
    match version.top(Wait::Yes).ok()?.get(path).ok()??.at {
        At::Folder(folder) => folder.folder().modified,
        At::Leaf(target) => target.kind().modified(),
    }
}
