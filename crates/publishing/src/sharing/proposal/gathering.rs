//! Gathers the three sides of each path: the folder's base, the newest version and the folder.

use std::collections::{BTreeSet, HashMap, HashSet};

use countdown_content::store::{At, Item, Node, Run, Scan, StoredVersion};
use countdown_content::{Kind, LibraryError, Wait};
use countdown_model::{Hash, Scope, SharePath};
use rustix::fs::FileType;

use super::old_fetches::Publishers;
use super::{Comparison, Publishing, copies, old_fetches, restored, state_in, unreadable};
use crate::Excludes;
use crate::base::{Edits, Origin, Others, Recorded, Sides, Standing, State};
use crate::disks::record_of;
use crate::sharing::{Listed, old_bases, old_withdrawals, sole_folder};

impl<'a> Comparison<'a> {
    /// Reads the base. That comes before the scan, as `get` writes a file before it records that.
    pub fn start(
        run: &Run,
        publishing: &'a Publishing,
        only: &Scope,
        newest: Option<Hash>,
    ) -> Result<Self, LibraryError> {
        let record = record_of(&run.share_dir, &run.folder, publishing.group);
        let record = record.restored_from(publishing.ancestors.clone());
        if let Some(&(backed_up, _)) =
            publishing.ancestors.last().filter(|_| publishing.is_restored)
        {
            // A rehearsal's versions are in no real home.
            record.return_to_ancestor(backed_up, |it| {
                let later = restored::folders_version(it, publishing);
                it.group == Some(backed_up) || later.is_some_and(|it| run.version(it.0).is_some())
            });
        }
        let (is_whole, everything) = (only.covers(&SharePath::root()), Scope::everything());
        let is_fresh =
            newest.is_none() || matches!(publishing.listed.as_deref(), Some(Listed::Gone));
        let (others, (mut head, rows)) =
            match record.read(if is_fresh { &everything } else { only }) {
                Ok(read) => {
                    (if read.0.last.is_some() { Others::Required } else { Others::Kept }, read)
                }
                Err(_) if is_fresh || publishing.last_record.read().is_some() => {
                    (Others::Dropped, Default::default())
                }
                Err(cause) => return Err(unreadable(&record, &cause).into()),
            };
        let (mut imported, mut has_lost_record) = (Edits::new(), false);
        if let Some(root) = newest.filter(|_| head.last.is_none()) {
            imported = match publishing.last_record.read().filter(|_| head.group.is_none()) {
                Some((last, rows)) => {
                    head = last;
                    rows
                }
                None => {
                    let newest = (root, publishing.is_by_another);
                    let mut rows = old_bases::import(run, newest, &publishing.numbered, &mut head);
                    if rows.is_none() && head.group.is_none() && !publishing.is_by_another {
                        rows = sole_folder::base(run, root, is_whole, &mut head);
                        has_lost_record = rows.is_some();
                    }
                    let mut rows = rows.unwrap_or_default();
                    let predates_restore = publishing.is_restored
                        || (!has_lost_record && !publishing.ancestors.is_empty());
                    let unsure = rows.values_mut().filter(|_| predates_restore);
                    unsure.for_each(|it| it.standing = Standing::Unsure);
                    let Publishing { numbered, by_others, .. } = publishing;
                    let deleted = matches!(head.origin, Origin::Release05 { .. })
                        .then(|| old_withdrawals::own_deletions(run, &head, numbered, by_others));
                    deleted.into_iter().flatten().chain(rows).collect()
                }
            };
            imported.retain(|path, _| rows.binary_search_by(|it| it.0.cmp(path)).is_err());
        }
        let ahead = restored::folders_version(&head, publishing).filter(|_| !is_fresh);
        let is_in_step = is_fresh
            || (ahead.is_some() && publishing.listed.is_none())
            || head.equals.is_some_and(|(root, _)| Some(root) == newest);
        let mut later_versions = old_bases::later_versions(run, head.origin, &publishing.numbered);
        let doubt = head.origin.doubt(publishing.untraced, |it| later_versions.contains_key(&it));
        later_versions.retain(|_, _| !is_fresh && !publishing.is_restored);
        let left_over = match others {
            Others::Required => copies::left_over(run, &record, &head)?,
            _ => HashSet::new(),
        };
        let superseding = copies::rows_left_in_home(run, &head, publishing.group, only);
        let agreed_until = head.equals.map_or(0, |(_, number)| number);
        let shown = imported.iter().filter(|(path, _)| is_fresh || only.reveals(path));
        let mut paths = HashMap::with_capacity(rows.len());
        let mut corrected = match others {
            Others::Dropped => Edits::new(),
            _ => old_fetches::marked(
                &record,
                &mut head,
                publishing.group,
                Publishers::of(publishing),
            )
            .map_err(|cause| unreadable(&record, &cause))?,
        };
        corrected.extend(left_over.iter().map(|path| (path.clone(), Recorded::default())));
        let rows = rows.into_iter().filter(|(path, _)| !left_over.contains(path));
        let mut former = Edits::new();
        for (path, mut recorded) in shown.map(|(path, row)| (path.clone(), *row)).chain(rows) {
            if corrected.get(&path).is_some_and(|it| it.standing == Standing::Fetched) {
                recorded.standing = Standing::Fetched;
            }
            if recorded.is_former() {
                former.insert(path, recorded);
                continue;
            }
            let is_before_unshare = (1..publishing.resumed).contains(&recorded.seen_in);
            // The numbers after the backup's have since been given to versions that the folder has not seen.
            let predates_restore = recorded.standing == Standing::Unsure
                || head.group.is_some_and(|it| it != publishing.group);
            if let Some(&(_, backups)) = publishing.ancestors.last()
                && predates_restore
                && !publishing.is_restored
                && recorded.seen_in > backups
            {
                recorded.seen_in = backups;
                corrected.insert(path.clone(), recorded);
            }
            if recorded.standing != Standing::Lapsed
                && (is_fresh || (is_before_unshare && !is_in_step))
            {
                recorded = recorded.lapsed(agreed_until);
                // A restored group gives the lost versions' numbers to new ones.
                let seen_in = recorded.seen_in.min(publishing.number + 1);
                corrected.insert(path.clone(), Recorded { seen_in, ..recorded });
            }
            let newest =
                recorded.had.filter(|_| is_in_step && recorded.standing != Standing::Lapsed);
            if only.reveals(&path) {
                paths.insert(path, Sides { recorded, newest, ..Sides::default() });
            }
        }
        let has_base =
            !former.is_empty() || paths.values().any(|it| it.recorded.standing != Standing::Lapsed);
        Ok(Self {
            publishing,
            record,
            others,
            head,
            paths,
            imported,
            later_versions,
            corrected,
            superseding,
            doubt: doubt.filter(|_| !is_fresh && ahead.is_none()),
            ahead,
            has_lost_record,
            former,
            held: Default::default(),
            put_off: BTreeSet::new(),
            is_fresh,
            is_in_step,
            has_base,
        })
    }

    /// Reads the newest version, unless the base stands for it. `None` if that is needed and fails.
    pub fn add_newest(&mut self, newest: Option<&StoredVersion>, only: &Scope) -> Option<()> {
        if self.is_in_step {
            return Some(());
        }
        let top = newest?.top(Wait::Yes).ok()?;
        let mut add =
            |path, kind| self.paths.entry(path).or_default().newest = Some(State::of(&kind));
        for visit in top.walk(only) {
            visit.ok()?.shown.into_iter().for_each(|(path, row)| add(path, row.target.kind()));
        }
        // The scope does not show a file that is in the way of its paths.
        for path in only.paths().iter().chain(only.frames().iter().map(|it| &it.folder)) {
            for way in std::iter::successors(Some(path.clone()), SharePath::parent) {
                if let Some(At::Leaf(target)) = top.get(&way).ok()?.map(|it| it.at) {
                    add(way, target.kind());
                }
            }
        }
        Some(())
    }

    /// Adds the folder's side. Returns the paths that count as unchanged: the `unread`, and all in them.
    pub fn add_folder(
        &mut self,
        (run, scan): (&Run, &Scan),
        unread: &BTreeSet<SharePath>,
        (only, excludes): (&Scope, &Excludes),
    ) -> Vec<SharePath> {
        let folders = scan.folders.iter().filter(|it| !it.path.is_root());
        let folders = folders.map(|it| (&it.path, Kind::Folder(None)));
        for (path, kind) in scan.items().filter_map(leaf).chain(folders) {
            self.paths.entry(path.clone()).or_default().folder = Some(State::of(&kind));
        }
        for path in unread {
            self.paths.entry(path.clone()).or_default();
        }
        // The scan does not tell what the folder has in place of a folder on the way.
        self.paths.retain(|path, sides| sides.folder.is_some() || only.covers(path));
        let mut unchanged = Vec::new();
        for (path, sides) in self.paths.iter_mut().filter(|_| !unread.is_empty()) {
            sides.is_unread = path.lineage().any(|it| unread.contains(it));
            unchanged.extend((sides.is_unread && sides.newest.is_some()).then(|| path.clone()));
        }
        self.add_others_notes(only);
        self.add_retakes();
        self.record_unrecorded_fetches();
        self.add_superseding_rows();
        self.add_excludes(run, excludes);
        self.add_withdrawals_since_backup();
        unchanged
    }

    /// Where the share has changed, that may be another user's work in this very folder.
    fn add_others_notes(&mut self, only: &Scope) {
        let mut notes = self.record.notes(only);
        for (path, sides) in &mut self.paths {
            if sides.is_unread || [sides.folder, sides.base()].contains(&sides.newest) {
                continue;
            }
            let seen_in = self.former.get(path).unwrap_or(&sides.recorded).seen_in;
            // An `unshare` or a lost version is nobody's deletion.
            let seen_in = seen_in.max(self.publishing.resumed.saturating_sub(1));
            let note = notes.of(path).filter(|it| it.had == sides.newest && it.seen_in > seen_in);
            if let Some(note) = note.filter(|_| !self.is_fresh) {
                sides.recorded = note;
                self.corrected.insert(path.clone(), note);
            }
        }
    }

    /// A file that the folder makes again may replace the one that the share has kept for it.
    pub(super) fn add_retakes(&mut self) {
        for (path, row) in &self.former {
            let sides = self.paths.get_mut(path);
            if let Some(sides) = sides.filter(|it| it.folder.is_some() && it.newest == row.had) {
                sides.recorded = Recorded { standing: Standing::Sure, ..*row };
                self.corrected.insert(path.clone(), sides.recorded);
            }
        }
    }

    /// Being left out, or let in again, is nobody's change to a file.
    fn add_excludes(&mut self, run: &Run, excludes: &Excludes) {
        let Publishing { earlier_excludes: earlier, number, .. } = self.publishing;
        for (path, sides) in &mut self.paths {
            let Sides { folder, newest, recorded, .. } = *sides;
            let is_folder = folder.or(newest).or(recorded.had) == Some(State::Folder);
            let is_left_out = folder.is_none() && excludes.hide(path, is_folder);
            let was_left_out =
                newest.is_none() && earlier.as_ref().is_some_and(|it| it.hide(path, is_folder));
            sides.is_excluded = is_left_out && recorded.had.is_some() && run.has(path);
            if is_left_out && earlier.is_some() {
                sides.newest = None;
            }
            if (is_left_out || was_left_out) && sides.newest.is_none() {
                sides.recorded = recorded.lapsed(if newest == recorded.had { *number } else { 0 });
                if sides.recorded != recorded {
                    self.corrected.insert(path.clone(), sides.recorded);
                }
            }
        }
    }

    /// A change that one of the later versions has too was fetched from there, and is not the folder's own.
    fn record_unrecorded_fetches(&mut self) {
        for version in self.later_versions.values() {
            let changed = self.paths.iter_mut().filter(|(_, it)| it.folder != it.recorded.had);
            for (path, sides) in changed.filter(|(_, it)| !it.is_unread && it.recorded.seen_in == 0)
            {
                if state_in(version, path) == Some(sides.folder) {
                    sides.recorded.had = sides.folder;
                    self.corrected.insert(path.clone(), sides.recorded);
                }
            }
        }
    }
}

fn leaf(item: &Item) -> Option<(&SharePath, Kind)> {
    let kind = match item.status.kind {
        FileType::Directory => return None,
        FileType::Symlink => Kind::Link(item.link.clone()?),
        _ => Kind::File(item.copy.as_ref()?.entry),
    };
    Some((&item.path, kind))
}
