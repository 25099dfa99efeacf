//! What `share` may do with each path of a folder, judged by what that folder has seen of the path.
//! It knows nothing of dates or the names of folders, as neither may matter.

mod scratch;

use std::collections::{BTreeMap, BTreeSet};

pub use self::scratch::Fate;

/// Each file's take. No two saves make the same one.
pub type Files = BTreeMap<String, usize>;

/// A take, or no file.
type State = Option<usize>;

#[derive(Default)]
pub struct History {
    /// All that each path has been in the share, after being absent.
    states: BTreeMap<String, Vec<State>>,
    /// The place that each path was at when the group was last backed up.
    backed_up: BTreeMap<String, usize>,
    /// What was replaced after a backup. The group that was restored from that cannot know.
    forgotten: BTreeSet<(String, State)>,
}

#[derive(Clone, Default)]
pub struct Folder {
    pub files: Files,
    /// Whether it has been shared or fetched to the end, or is a copy of such a folder.
    pub has_record: bool,
    /// Whether it has been shared whole by a run that was not killed, or is a copy of such a folder.
    pub is_main: bool,
    /// Whether a whole `share` of it was ever begun.
    may_be_main: bool,
    /// Whether a `share` of some part may have found it emptied, and noted that for the other parts.
    may_be_reset: bool,
    /// The files that `get` has written in the place of earlier ones.
    refetched: BTreeSet<String>,
    /// The files that were written again with the same bytes since they were shared.
    pub rewritten: BTreeSet<String>,
    /// The lost takes that a `share` may have left in doubt.
    doubts: BTreeSet<(String, usize)>,
    /// Whether its next `share` may take the newest version for its record.
    may_be_rebuilt: bool,
    /// What it had seen of the files that it has lost, until it is shared whole and the share lacks them too.
    seen_formerly: BTreeMap<String, BTreeSet<usize>>,
    /// Whether its record may be from before the group was restored.
    pub has_met_restore: bool,
    /// Whether a mere holder has fetched into it, so that it may have an earlier version.
    pub has_met_holder: bool,
    /// The takes that it has itself published.
    published: BTreeSet<(String, usize)>,
    /// The takes that it has itself replaced or deleted in the share.
    replaced: BTreeSet<(String, usize)>,
    /// The takes that others took away and put back, while it had them all along.
    put_back: BTreeSet<(String, usize)>,
    /// For each path, the place in its history that the folder has seen. There are several where
    /// a user could not tell which.
    seen: BTreeMap<String, BTreeSet<usize>>,
    /// The same as it was before a run that published the path, and was killed.
    seen_before_kill: BTreeMap<String, BTreeSet<usize>>,
    /// The same as it was before a mere holder's `get`, which may have gone back in time for all that it knew.
    seen_before_get: BTreeMap<String, BTreeSet<usize>>,
}

/// One `share`.
#[derive(Clone, Copy)]
pub struct Asked<'a> {
    /// Its `--path`.
    pub part: Option<&'a str>,
    pub allows_revert: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    Stays,
    IsPublished,
    IsRefused,
}

impl Folder {
    /// A copy with its record, which may go to another owner.
    pub fn copy(&self) -> Self {
        Self { replaced: BTreeSet::new(), ..self.clone() }
    }

    pub fn on_rewritten(&mut self) {
        self.rewritten = self.files.keys().cloned().collect();
    }

    /// The same files, with no record of where they came from.
    pub fn without_record(&self) -> Self {
        Self { files: self.files.clone(), ..Self::default() }
    }

    fn state(&self, path: &str) -> State {
        self.files.get(path).copied()
    }

    fn seen(&self, path: &str) -> BTreeSet<usize> {
        self.seen.get(path).cloned().unwrap_or([0].into())
    }
}

impl History {
    pub fn newest(&self) -> Files {
        self.states
            .iter()
            .filter_map(|(path, states)| Some((path.clone(), (*states.last()?)?)))
            .collect()
    }

    /// Whether the folder has lost a file in `part` that the share still has as the folder saw it.
    pub fn has_lost(&self, folder: &Folder, part: &str) -> bool {
        !self.lost(folder, Some(part)).is_empty()
    }

    /// Whether the folder may be a main one that has seen the deletion of `path`, and still lacks it.
    pub fn may_have_deleted(&self, folder: &Folder, path: &str) -> bool {
        let is_a_deletion = |at: &usize| *at > 0 && self.states[path][*at].is_none();
        folder.may_be_main
            && folder.state(path).is_none()
            && folder.seen(path).iter().any(is_a_deletion)
    }

    /// Whether the folder surely has a record of some file.
    pub fn has_base(&self, folder: &Folder) -> bool {
        folder
            .seen
            .iter()
            .any(|(path, seen)| seen.iter().all(|it| self.states[path][*it].is_some()))
    }

    pub fn on_backed_up(&mut self) {
        self.backed_up =
            self.states.iter().map(|(path, all)| (path.clone(), all.len() - 1)).collect();
    }

    /// Call it once the restored share is published again.
    pub fn on_restored(&mut self) {
        for (path, states) in &self.states {
            let since = &states[self.backed_up.get(path).map_or(0, |it| *it)..states.len() - 1];
            self.forgotten.extend(since.iter().map(|state| (path.clone(), *state)));
        }
    }

    /// Whether the folder may have lost a file outside `must_go`, and with it its record, most of its files,
    /// or all that were untouched.
    pub fn may_be_emptied(&self, folder: &Folder, must_go: &BTreeSet<String>) -> bool {
        let (mut lost, mut kept, mut has_untouched) = (BTreeSet::new(), 0, false);
        for (path, states) in &self.states {
            let had = Vec::from_iter(self.places(folder, path).iter().map(|it| states[*it]));
            match folder.state(path) {
                None => {
                    let is_lost = had.iter().any(Option::is_some)
                        || (folder.may_be_rebuilt && self.last(path).is_some());
                    lost.extend(is_lost.then(|| path.clone()));
                }
                own => {
                    kept += usize::from(had.iter().all(Option::is_some));
                    has_untouched |=
                        had.iter().all(|it| *it == own) && !folder.rewritten.contains(path)
                }
            }
        }
        !lost.is_subset(must_go) && (folder.may_be_rebuilt || lost.len() > kept || !has_untouched)
    }

    /// On another disk it is a copy, which may not bring back the deleted files that it came with.
    pub fn on_moved_by_copying(&self, folder: &mut Folder) {
        let mut replaced = std::mem::take(&mut folder.replaced);
        replaced.retain(|(path, _)| {
            let was_absent =
                self.places(folder, path).iter().any(|it| self.states[path][*it].is_none());
            !(was_absent && folder.files.contains_key(path))
        });
        folder.replaced = replaced;
    }

    /// Whether the folder has files in `part`, and the share has none of them.
    pub fn has_only_earlier_takes(&self, folder: &Folder, part: &str) -> bool {
        let mut files = folder.files.iter().filter(|it| covers(Some(part), it.0)).peekable();
        files.peek().is_some() && files.all(|(path, take)| self.last(path) != Some(*take))
    }

    /// Call it before a `share`. A job's folder, or one that may have been emptied, can count as never
    /// having had the files that it has lost, except those in `must_go`. A known `fate` leaves less open.
    pub fn on_asked(
        &self,
        folder: &mut Folder,
        part: Option<&str>,
        must_go: &BTreeSet<String>,
        fate: Option<Fate>,
    ) {
        let may_be_a_jobs = !folder.is_main;
        let may_be_emptied = self.may_be_emptied(folder, must_go);
        folder.may_be_main |= part.is_none();
        folder.may_be_reset |= part.is_some() && (may_be_emptied || !folder.refetched.is_empty());
        if fate == Some(Fate::AreDeleted) || !(may_be_a_jobs || may_be_emptied || fate.is_some()) {
            return;
        }
        for path in self.states.keys().filter(|it| covers(part, it) && !must_go.contains(*it)) {
            if folder.state(path).is_some() {
                continue;
            }
            let rebuilt = self.last(path).filter(|_| folder.may_be_rebuilt);
            let takes = self.may_have_had(folder, path).into_iter().chain([rebuilt]).flatten();
            folder.doubts.extend(takes.map(|take| (path.clone(), take)));
            folder.seen.entry(path.clone()).and_modify(|seen| seen.extend([0]));
        }
    }

    /// A folder with no record is shared whole, from where all of the newest version may be served. It may
    /// then count as a rebuild, which has seen that version. It deletes nothing that is mirrored, and does
    /// not go back to an earlier take.
    pub fn on_rebuilt(&self, folder: &mut Folder, has_mirrors: bool) {
        for path in self.newest().keys() {
            let counts = match folder.state(path) {
                None => !has_mirrors,
                own => own == self.last(path) || !self.states[path].contains(&own),
            };
            if counts {
                self.see(folder, path, false);
            }
        }
        self.on_fetched_by_holder(folder, None);
        folder.on_rewritten();
        folder.may_be_rebuilt = true;
    }

    /// Judges a `share` that left the share with the files `now`, and learns from it.
    #[track_caller]
    pub fn on_published(&mut self, folder: &mut Folder, asked: Asked, now: &Files) {
        folder.has_record = true;
        folder.is_main |= asked.part.is_none();
        folder.may_be_main |= asked.part.is_none();
        folder.may_be_rebuilt = false;
        for path in self.paths(folder, now) {
            let (own, before, after) =
                (folder.state(&path), self.last(&path), now.get(&path).copied());
            let fits = |seen: &usize| {
                self.outcomes(folder, &path, *seen, asked).iter().any(|outcome| match outcome {
                    Outcome::Stays => after == before,
                    Outcome::IsPublished => after == own,
                    Outcome::IsRefused => false,
                })
            };
            let wrong = if after == before { "work is not published" } else { "work is undone" };
            assert!(
                self.places(folder, &path).iter().any(fits),
                "{wrong}: `{path}` is now {after:?}; {}",
                self.story(folder, &path)
            );
            let states = self.states.entry(path.clone()).or_insert_with(|| vec![None]);
            states.extend((after != before).then_some(after));
            folder.published.extend(after.filter(|_| after != before).map(|it| (path.clone(), it)));
            folder.replaced.extend(before.filter(|_| after != before).map(|it| (path.clone(), it)));
            if asked.part.is_none() && own == after {
                folder.seen_formerly.remove(&path);
            } else if own.is_none() {
                let seen = folder.seen(&path);
                folder.seen_formerly.entry(path.clone()).or_default().extend(seen);
            }
            if covers(asked.part, &path) && own == after {
                folder.rewritten.remove(&path);
                folder.refetched.remove(&path);
                folder.seen_before_get.remove(&path);
                let is_put_back = |seen: &usize| seen + 1 < states.len() && states[*seen] == own;
                if folder.seen(&path).iter().any(is_put_back) {
                    folder.put_back.extend(own.map(|take| (path.clone(), take)));
                }
                // A name that came and went while the folder never had it.
                let is_unnoticed =
                    own.is_none() && folder.seen(&path).iter().any(|it| states[*it].is_none());
                self.see(folder, &path, after != before || !is_unnoticed);
            }
        }
    }

    /// Like [`Self::on_published`], for a run that was killed.
    #[track_caller]
    pub fn on_killed(&mut self, folder: &mut Folder, asked: Asked, now: &Files) {
        let paths = self.paths(folder, now).into_iter();
        let before = Vec::from_iter(paths.map(|path| (self.places(folder, &path), path)));
        let was_main = folder.is_main;
        self.on_published(folder, asked, now);
        folder.is_main = was_main;
        folder.seen_before_kill.extend(before.into_iter().map(|(seen, path)| (path, seen)));
    }

    /// Notes that the share has been made just what the folder is.
    pub fn on_replaced(&mut self, folder: &mut Folder) {
        (folder.has_record, folder.has_met_restore) = (true, false);
        for path in self.paths(folder, &Files::new()) {
            let (own, before) = (folder.state(&path), self.last(&path));
            self.states
                .entry(path.clone())
                .or_insert_with(|| vec![None])
                .extend((own != before).then_some(own));
            self.see(folder, &path, own.is_some() || before.is_some());
        }
    }

    /// Judges a `share` that was refused with `message`.
    #[track_caller]
    pub fn on_refused(&self, folder: &Folder, asked: Asked, message: &str) {
        let paths = self.paths(folder, &Files::new());
        let named = Vec::from_iter(paths.iter().filter(|it| message.contains(&format!("`{it}`"))));
        // After a restore, a shot's folder that only one side has is in doubt too.
        let names_a_shot = super::SHOTS.iter().any(|it| message.contains(&format!("`{it}`")));
        let is_named = !named.is_empty() || (folder.has_met_restore && names_a_shot);
        assert!(is_named, "ordinary work is refused: {message}");
        for path in named {
            let outcomes = |seen| self.outcomes(folder, path, seen, asked);
            // It cannot know whether the restored group is behind it or ahead.
            let is_in_doubt = folder.has_met_restore
                && folder.state(path) != self.last(path)
                && folder
                    .seen(path)
                    .iter()
                    .any(|it| self.states.get(path).is_some_and(|all| *it + 1 < all.len()));
            assert!(
                is_in_doubt
                    || self
                        .places(folder, path)
                        .into_iter()
                        .flat_map(outcomes)
                        .any(|it| *it == Outcome::IsRefused),
                "ordinary work is refused: `{path}`; {}: {message}",
                self.story(folder, path)
            );
        }
    }

    /// Notes a run that may or may not have recorded what the folder has in common with the share.
    pub fn on_cut_short(&self, folder: &mut Folder, part: Option<&str>) {
        for path in self.states.keys().filter(|path| covers(part, path)) {
            if folder.state(path) == self.last(path) {
                self.see(folder, path, false);
            }
        }
    }

    /// A mere holder's `get` does not learn its version's number, so the folder cannot tell which
    /// replacements came before that.
    pub fn on_fetched_by_holder(&self, folder: &mut Folder, part: Option<&str>) {
        folder.replaced.retain(|(path, _)| !covers(part, path));
        for (path, states) in self.states.iter().filter(|it| covers(part, it.0)) {
            let recurs = |take: &usize| states.iter().filter(|it| **it == Some(*take)).count() > 1;
            folder.put_back.extend(self.last(path).filter(recurs).map(|it| (path.clone(), it)));
        }
    }

    /// Call it before a mere holder's `get` is judged.
    pub fn before_fetch_by_holder(&self, folder: &mut Folder, part: Option<&str>) {
        folder.has_met_holder = true;
        for path in self.states.keys().filter(|it| covers(part, it)) {
            let seen = self.places(folder, path);
            folder.seen_before_get.entry(path.clone()).or_default().extend(seen);
        }
    }

    /// Judges a `get` that left the folder with the files `now`, and learns from it.
    #[track_caller]
    pub fn on_fetched(&self, folder: &mut Folder, part: Option<&str>, now: Files, is_whole: bool) {
        for path in self.states.keys() {
            let (before, after) = (folder.state(path), now.get(path).copied());
            let is_newest = covers(part, path) && after == self.last(path);
            assert!(after == before || is_newest, "`get` made `{path}` {after:?}");
            if is_newest {
                let had_it = folder.seen(path).iter().any(|it| self.states[path][*it].is_some());
                folder.refetched.extend((had_it && after != before).then(|| path.clone()));
                let is_deleted_on_both_sides = before.is_none() && after.is_none() && had_it;
                self.see(folder, path, is_whole && !is_deleted_on_both_sides);
            }
        }
        folder.files = now;
        folder.has_record |= is_whole;
    }

    /// What may become of `path` if the folder has seen its history up to `seen`.
    fn outcomes(
        &self,
        folder: &Folder,
        path: &str,
        seen: usize,
        asked: Asked,
    ) -> &'static [Outcome] {
        let own = folder.state(path);
        let states = self.states.get(path).map_or(&[None][..], |states| states);
        let (base, unseen, newest) = (states[seen], &states[seen + 1..], self.last(path));
        if !covers(asked.part, path) || own == newest {
            &[Outcome::Stays]
        } else if own.is_some() && asked.allows_revert {
            &[Outcome::IsPublished]
        } else if own == base && asked.allows_revert && folder.has_met_restore && seen > 0 {
            // Its deletion may be later than the backup, and it was told to win.
            &[Outcome::Stays, Outcome::IsPublished]
        } else if own == base {
            &[Outcome::Stays]
        } else if asked.allows_revert {
            &[Outcome::IsPublished]
        } else if unseen.is_empty() {
            // Putting back what another folder replaced may be meant, or a copy of an old file.
            let is_old =
                |take| states.contains(&own) && !folder.replaced.contains(&(path.into(), take));
            // So may deleting what another folder has put back.
            let was_put_back =
                |take| own.is_none() && folder.put_back.contains(&(path.into(), take));
            // A draft does not replace another folder's later work.
            let is_an_older_draft = |take| {
                let is_recorded = |old: &String| {
                    self.places(folder, old).iter().all(|at| self.states[old][*at] == own)
                };
                newest.is_some_and(|it| take < it && !folder.published.contains(&(path.into(), it)))
                    && !folder.seen.keys().any(is_recorded)
            };
            // A new name for a file that the share has lost meanwhile would bring that back.
            let is_shared =
                |part| self.newest().iter().any(|it| covers(part, it.0) && Some(*it.1) == own);
            let is_added = own.is_some() && newest.is_none() && !is_shared(asked.part);
            let had_it = |old: &String, at: &usize| {
                is_added
                    && self.states[old][*at] == own
                    && folder.state(old).is_none()
                    && self.last(old) != own
            };
            let is_surely_renamed =
                |old: &String| self.places(folder, old).iter().all(|at| had_it(old, at));
            let mut all_seen =
                folder.seen.iter().chain(&folder.seen_before_kill).chain(&folder.seen_formerly);
            if folder.has_record
                && !folder.has_met_restore
                && !is_shared(None)
                && folder.seen.keys().any(is_surely_renamed)
            {
                &[Outcome::IsRefused]
            } else if own.is_some_and(is_old)
                || all_seen.any(|(old, seen)| seen.iter().any(|at| had_it(old, at)))
                || newest.is_some_and(was_put_back)
                || own.is_some_and(is_an_older_draft)
            {
                &[Outcome::IsPublished, Outcome::IsRefused]
            } else {
                &[Outcome::IsPublished]
            }
        } else if base == newest
            && (!unseen.contains(&own) || self.forgotten.contains(&(path.into(), own.or(newest))))
        {
            // Others changed it and took that back, and this undoes neither.
            &[Outcome::IsPublished, Outcome::IsRefused]
        } else {
            &[Outcome::IsRefused]
        }
    }

    fn see(&self, folder: &mut Folder, path: &str, is_sure: bool) {
        let mut seen = if is_sure { BTreeSet::new() } else { folder.seen(path) };
        seen.insert(self.states[path].len() - 1);
        folder.seen.insert(path.into(), seen);
        folder.seen_before_kill.retain(|it, _| !is_sure || it != path);
    }

    /// The places in the history of `path` that the folder may go by. Once somebody else has changed
    /// the path again, it cannot tell whether its killed run had published.
    fn places(&self, folder: &Folder, path: &str) -> BTreeSet<usize> {
        let mut seen = folder.seen(path);
        let is_overtaken =
            self.states.get(path).is_some_and(|all| !seen.contains(&(all.len() - 1)));
        seen.extend(
            folder.seen_before_kill.get(path).filter(|_| is_overtaken).into_iter().flatten(),
        );
        let before_get = folder.seen_before_get.get(path).filter(|_| is_overtaken);
        let is_back = |at: &&usize| self.states[path][**at] == self.last(path);
        seen.extend(before_get.into_iter().flatten().filter(is_back));
        seen
    }

    fn last(&self, path: &str) -> State {
        *self.states.get(path)?.last()?
    }

    fn paths(&self, folder: &Folder, more: &Files) -> BTreeSet<String> {
        self.states.keys().chain(folder.files.keys()).chain(more.keys()).cloned().collect()
    }

    fn story(&self, folder: &Folder, path: &str) -> String {
        let (own, seen, states) = (folder.state(path), folder.seen(path), self.states.get(path));
        format!("the folder has {own:?}, and has seen place {seen:?} of {states:?}")
    }
}

pub fn covers(part: Option<&str>, path: &str) -> bool {
    part.is_none_or(|part| std::path::Path::new(path).starts_with(part))
}
