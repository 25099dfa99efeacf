//! Turns the rule's verdicts into a proposal.

use countdown_content::store::{FileCopy, Run, Scan, StoredVersion};
use countdown_model::{Hash, Scope, SharePath};

use super::{Comparison, Hold, Proposal, is_a_link_in, unchanged};
use crate::base::{
    Change, Deletions, Edits, LastShared, Merge, Origin, Others, Recorded, Sides, Standing, State,
};
use crate::disks::Disks;

impl Comparison<'_> {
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
            // A delivered file may still wait for its name.
            let waits = |it: &FileCopy| it.is_staged() && it.place(path).is_file();
            copy.is_some_and(|it| it.spot.site.folder == run.folder && !waits(&it))
        };
        let is_whole = only.covers(&SharePath::root());
        let unknown = only.apart().filter(|_| !is_whole).find(|item| self.is_unknown(item, &merge));
        add_other_modes(&mut merge, scan);
        let doubtful_if_old = self.new_files_of_an_old_copy(run, &merge, only, newest);
        let is_going = self.others != Others::Required
            && self.publishing.last_record.read().is_some()
            && !merge.changes.is_empty()
            && merge.changes.iter().all(Change::is_a_deletion);
        let continues = self.continued_version();
        let gone = merge.changes.iter().filter(|it| it.withdraws()).map(|it| &it.path);
        let links =
            gone.chain(&excluded).filter(|path| newest.is_some_and(|it| is_a_link_in(it, path)));
        let deleted_links = links.cloned().collect();
        let unseen = self.unseen(&merge);
        let former = self.rows_of_former_files(&merge, is_whole);
        merge.before = self
            .imported
            .into_iter()
            .chain(self.corrected)
            .chain(merge.before)
            .chain(former)
            .collect();
        let is_recorded = is_whole
            || self.is_fresh
            || self.head.origin.is_recorded_since(self.publishing.untraced);
        let spared =
            Vec::from_iter(merge.behind.iter().filter(|it| self.paths[*it].is_cleared).cloned());
        let own = spared.iter().filter(|it| self.paths[*it].base() == self.paths[*it].newest);
        Proposal {
            spared_since: own.map(|it| (it.clone(), self.paths[it].recorded.seen_in)).collect(),
            spared,
            held: self.held,
            put_off: self.put_off,
            excluded,
            deleted_links,
            doubtful: self.doubt.map_or(Vec::new(), |it| it.among(&merge, &self.paths, only)),
            origin: if is_recorded { Origin::Recorded } else { self.head.origin },
            lost: merge.behind.iter().filter(is_served_here).cloned().collect(),
            unknown: unknown.and_then(|item| item.items().next()),
            is_fresh: self.is_fresh,
            is_ahead: self.ahead.is_some(),
            continues,
            withdrawn_outside: Vec::new(),
            doubtful_if_old,
            adds_nothing: self.publishing.is_by_another
                && merge.changes.is_empty()
                && self
                    .head
                    .last
                    .and_then(|it| run.version(it))
                    .is_some_and(|it| unchanged::serves_all(&it, run, scan)),
            unseen,
            record: self.record,
            writes_record: !is_going,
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
            outdated_texts: self.head.outdated_texts,
            reset_at: self.head.reset_at.filter(|_| !is_whole),
            unmarked_before: self.head.unmarked_before.unwrap_or(0),
            was_in_step: self.is_in_step && merge.behind.is_empty(),
            is_in_step: merge.behind.is_empty() && (is_whole || (self.is_in_step && has_all)),
            merge,
        }
    }

    /// Starts and ends the rows that [are former](Recorded::is_former). A main folder may yet make a spared file again.
    /// A file that another folder has withdrawn may have a new name outside the run's scope.
    fn rows_of_former_files(&self, merge: &Merge, is_whole: bool) -> Edits {
        let may_retake = self.head.is_main || self.publishing.deletions == Deletions::Kept;
        let mut rows = Edits::new();
        for (path, next) in
            merge.before.iter().filter(|it| it.1.had.is_none() && it.1.noted.is_none())
        {
            let sides = &self.paths[path];
            let is_spared = sides.is_cleared && may_retake;
            let is_former = State::content(sides.base()).is_some()
                && (is_spared || (!is_whole && sides.base() != sides.newest));
            let is_in_doubt = self.held.get(path) == Some(&Hold::Lost);
            if is_former || is_in_doubt {
                let seen_in = sides.recorded.seen_in.max(next.seen_in);
                let row = Recorded {
                    had: sides.base(),
                    noted: None,
                    standing: if is_in_doubt { Standing::InDoubt } else { Standing::Former },
                    seen_in,
                };
                rows.insert(path.clone(), row);
            }
        }
        for (path, row) in
            self.former.iter().filter(|it| is_whole && !merge.before.contains_key(it.0))
        {
            if self.paths.get(path).is_none_or(|it| it.newest != row.had) {
                rows.insert(path.clone(), Recorded::default());
            }
        }
        for (path, _) in self.held.iter().filter(|it| *it.1 == Hold::CopyOfDeleted) {
            rows.insert(path.clone(), Recorded::of_held_copy(self.paths[path].folder));
        }
        rows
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

fn add_other_modes(merge: &mut Merge, scan: &Scan) {
    for (path, copy) in scan.items().filter_map(|it| Some((&it.path, it.copy.as_ref()?))) {
        if let Ok(at) = merge.changes.binary_search_by(|it| it.path.cmp(path)) {
            let executable = !copy.entry.attributes.executable;
            merge.changes[at].other_mode = Some(State::of_file(copy.entry.hash, executable));
        }
    }
}
