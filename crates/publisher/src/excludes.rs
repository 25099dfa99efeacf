//! Works out what one publication leaves out, from the ledger, the options and the ignore file.
//!
//! The ledger has only the hashes of the ignore file's texts, which can be long. Each publisher
//! keeps the texts in its home.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use countdown_content::{Catalog, FileEntry, Places};
use countdown_model::excludes::{Basis, ShareExcludes, is_mark};
use countdown_model::query::ShareView;
use countdown_model::words::shown;
use countdown_model::{GroupId, Hash, Name, Refusal, Scope, SharePath};
use countdown_publishing::{Excludes, FoldersRules, Withheld, Withhold};
use countdown_wire::Home;
use serde::{Deserialize, Serialize};

use super::answers::Heard;
use super::doubts::Doubts;
use super::ignore_texts::{as_in_release_0_3, as_meant, hash, leaves_out_all_of};
use super::since_backup::{SinceBackup, mark};
use super::wording::named;
use super::{Share, turn};

const MAX_OUTGROWN: usize = 1_024;

/// Names a file or folder through renames: its inode, and its time of birth in nanoseconds. Where the disk
/// keeps no such time, it has the time of the last write.
pub(super) type FileId = (u64, u64);

/// What a home remembers of the excludes that it last published a share with.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Remembered {
    patterns: Vec<String>,
    /// The group whose ledger has them. Release 0.3 told none, and a restored group may lack some.
    group: Option<GroupId>,
    /// The number of the version that they were published with. Release 0.6 kept none.
    #[serde(default)]
    number: Option<u64>,
    #[serde(default)]
    ignore_texts: Vec<String>,
    /// The hashes of earlier texts that leave out no more than those do. A backup may name one.
    #[serde(default)]
    outgrown: Vec<Hash>,
    /// See [`Rules::sighted`].
    #[serde(default)]
    sighted: BTreeMap<SharePath, bool>,
    /// The files and folders that this home has seen at withheld paths.
    #[serde(default)]
    withheld_files: BTreeSet<FileId>,
}

/// What the group and the library say of the share.
#[derive(Clone, Copy)]
pub(super) struct Facts<'a> {
    pub group: GroupId,
    pub basis: &'a Basis,
    /// The share, unless it is new or has ended, and this device's name.
    pub live: Option<(&'a ShareView, &'a Name)>,
    /// Its newest version, if this device has it.
    pub newest: Option<&'a Catalog>,
    pub since_backup: &'a SinceBackup,
    pub heard: &'a Heard,
    /// The text of that version's ignore file, if this device [lacks](Share::lacks_text) it. Otherwise empty.
    pub fetched_text: &'a str,
}

impl Facts<'_> {
    /// Whether the excludes of the version `number` of `group` may be later than those of the backup.
    fn may_have_lost(&self, (group, number): (GroupId, u64)) -> bool {
        let mut ancestors = self.live.iter().flat_map(|(share, _)| &share.ancestors);
        group != self.group && !ancestors.any(|it| it.0 == group && number < it.1)
    }

    /// Whether the share was published since its last restore, and does not wait for this device's excludes.
    fn has_gone_on(&self) -> bool {
        self.live.is_some_and(|(share, myself)| {
            share.unconfirmed.is_none()
                && self.basis.excludes.iter().any(|it| !it.ignore_texts.contains(&mark(myself)))
        })
    }
}

/// The excludes of one publication.
pub(super) struct Rules {
    pub excludes: Arc<Excludes>,
    /// The same, for the ledger.
    pub published: ShareExcludes,
    pub doubts: Doubts,
    /// Whether they hand in excludes from before a restore, which may have ended since. Either the share
    /// waits for them no longer, or they are from release 0.6, and may be older than the backup.
    pub may_have_ended: bool,
    withheld: Withheld,
    /// The text of the ignore file: the folder's if that has changed it, and else the one last published.
    listed: String,
    /// The folder's ignore file. A delivery takes no account of it.
    pub folders: Option<FoldersRules>,
    /// Its [`FoldersRules::text_hash`], unless a later run has yet to count that as a change.
    pub text_to_record: Option<Option<Hash>>,
    /// The folder's text, if that is not `listed`.
    pub outdated: String,
    /// Its earlier texts that still leave something out.
    former: Vec<String>,
    /// The `--exclude` patterns and the ignore texts that were in force before.
    earlier: (Vec<String>, Vec<String>),
    file: String,
    before: Remembered,
    after: Remembered,
}

impl Share {
    /// The group in which this home last published the share.
    pub(super) fn last_group(&self, home: &Home) -> Result<Option<GroupId>> {
        Ok(home.load::<Remembered>(&self.remembered_in())?.and_then(|it| it.group))
    }

    /// Whether neither the home nor the folder has the text of the ignore file that is in force.
    pub(super) fn lacks_text(
        &self,
        home: &Home,
        basis: &Basis,
        folders: &FoldersRules,
    ) -> Result<bool> {
        let known: Remembered = home.load(&self.remembered_in())?.unwrap_or_default();
        let lacks =
            |it: &ShareExcludes| known.texts_of(&it.ignore_texts, [&folders.text, ""]).is_none();
        Ok(basis.excludes.as_ref().is_some_and(lacks))
    }

    /// Options count only for the `first` publication, so that a watch never undoes a later change.
    pub(super) fn rules(
        &self,
        home: &Home,
        facts: &Facts,
        folders: FoldersRules,
        first: bool,
    ) -> Result<Rules> {
        let Facts { group, basis, live, newest, since_backup, heard, fetched_text } = *facts;
        let (file, listed) = (self.remembered_in(), folders.text.clone());
        let before: Remembered = home.load(&file)?.unwrap_or_default();
        let homes_last = before.group.map(|it| (it, before.number.unwrap_or(u64::MAX)));
        let folders_last = folders.last.as_ref().and_then(|it| it.history.last().copied());
        let is_restored = homes_last.is_some_and(|it| facts.may_have_lost(it));
        let mut untold = match before.group {
            None => {
                as_in_release_0_3(&before.patterns.join("\n")).lines().map(Into::into).collect()
            }
            Some(_) if is_restored => before.patterns.clone(),
            Some(_) => Vec::new(),
        };
        let has_restored_record = folders_last.is_some_and(|it| facts.may_have_lost(it));
        if has_restored_record {
            untold =
                joined(folders.last.iter().flat_map(|it| it.patterns.clone()).collect(), &untold);
        }
        let earlier_patterns =
            joined(untold, basis.excludes.as_ref().map_or(&[], |it| &it.patterns));
        let earlier_texts = match &basis.excludes {
            published if is_restored => {
                // The publisher of the newest version has gone on from all texts that it was made with.
                let is_news = live.is_some_and(|(share, myself)| share.publisher != *myself);
                let hashes = published.iter().filter(|_| is_news).flat_map(|it| &it.ignore_texts);
                before.texts_with(hashes, [&listed, fetched_text])
            }
            Some(published) => before.texts_of(&published.ignore_texts, [&listed, fetched_text]),
            None if basis.newest.is_none() => Some(Vec::new()),
            None => self.has_ignore_file_of(newest)?.then(|| vec![as_in_release_0_3(&listed)]),
        };
        let is_own = self.has_own_text(&folders, facts, first)?;
        let mut former = match earlier_texts.clone() {
            None if is_own && first && self.allow_exposure => Vec::new(),
            texts => texts.ok_or_else(|| self.unknown_text())?,
        };
        let listed = if is_own { listed } else { former.last().cloned().unwrap_or_default() };
        former.retain(|_| !(first && self.allow_exposure));
        let is_outdated = !self.is_delivery && folders.text != listed;
        let outdated = if is_outdated { as_meant(&folders.text) } else { String::new() };
        let mut outgrown = before.outgrown.clone();
        outgrown.retain(|_| !(first && self.allow_exposure));
        let covered = former.extract_if(.., |text| leaves_out_all_of(&listed, text));
        outgrown.extend(covered.filter(|text| *text != listed).map(|text| hash(&text)));
        outgrown.drain(..outgrown.len().saturating_sub(MAX_OUTGROWN));
        let (mut patterns, mut withheld) = Withheld::split(&earlier_patterns);
        if first {
            self.change_patterns(&mut patterns, basis)?;
        }
        let meant = Vec::from_iter(former.iter().map(|text| as_meant(text)));
        let mut sighted = before.sighted.clone();
        if first && self.allow_exposure {
            (withheld, sighted) = Default::default();
        } else if !withheld.0.is_empty() {
            let decided = Excludes::new(&as_meant(&listed), &patterns, &[]);
            withheld.0.retain(|path, how| !decided.hide(path, *how == Withhold::Folder));
        }
        let patterns = withheld.stored_with(&patterns);
        let excludes = Arc::new(
            Excludes::new(&as_meant(&listed), &patterns, &meant).beside_outdated(&outdated),
        );
        let ignore_texts: Vec<_> =
            former.into_iter().chain([listed.clone()]).filter(|text| !text.is_empty()).collect();
        let known_until = homes_last.into_iter().chain(folders_last).map(|it| it.1).max();
        let known = (before.group.is_some_and(|it| it != group), known_until.unwrap_or(0));
        let doubts = match live {
            _ if first && self.allow_exposure => Doubts::default(),
            Some((share, myself)) => Doubts::of((share, since_backup, heard), basis, myself, known),
            None => Doubts::of_a_lost_share(since_backup, known.1),
        };
        let is_in_force = ignore_texts.last().map_or("", String::as_str) == folders.text;
        let is_settled = !self.is_delivery && (is_in_force || self.reads_ignore_file());
        let hashes = ignore_texts.iter().map(|text| hash(text));
        let published = ShareExcludes {
            patterns: patterns.clone(),
            ignore_texts: hashes.chain(doubts.marks(self.paths.is_empty())).collect(),
        };
        published.require_within_limits()?;
        let mut withheld_files = before.withheld_files.clone();
        withheld_files.retain(|_| !(withheld.0.is_empty() && sighted.is_empty()));
        let (group, number) = (Some(group), before.number);
        let after =
            Remembered { patterns, group, number, ignore_texts, outgrown, sighted, withheld_files };
        let earlier = (earlier_patterns, earlier_texts.unwrap_or_default());
        Ok(Rules {
            excludes,
            published,
            doubts,
            may_have_ended: (is_restored && number.is_none())
                || ((is_restored || has_restored_record) && facts.has_gone_on()),
            withheld,
            listed,
            text_to_record: is_settled.then_some(folders.text_hash),
            folders: (!self.is_delivery).then_some(folders),
            outdated,
            former: meant,
            earlier,
            file,
            before,
            after,
        })
    }

    fn reads_ignore_file(&self) -> bool {
        self.paths.is_empty() || self.paths.iter().any(|it| [".", Excludes::FILE].contains(&&**it))
    }

    /// Whether the folder's text lists a published file that the folder has under its `--path`.
    fn lists_own_file(&self, folders: &FoldersRules, facts: &Facts) -> bool {
        let scope = Scope::parse(&self.paths).ok().filter(|_| !folders.text.is_empty());
        let Some(scope) = scope else { return false };
        let lines = Excludes::new(&as_meant(&folders.text), &[], &[]);
        let shared = facts.newest.and_then(|it| it.entries(&scope).ok()).unwrap_or_default();
        let places = Places::of(&self.folder);
        let has = |it: &SharePath| places.find(it).is_file();
        let mut published = folders.recorded_files.iter().chain(shared.keys());
        published.any(|it| !it.is_root() && scope.covers(it) && lines.hide(it, false) && has(it))
    }

    /// The three-way rule for the ignore file: whether the folder's text takes the place of the share's.
    fn has_own_text(&self, folders: &FoldersRules, facts: &Facts, first: bool) -> Result<bool> {
        let is_read = self.reads_ignore_file();
        // A text that a job's folder came with is no edit of the share's.
        let mut in_force = facts.basis.excludes.iter().flat_map(|it| &it.ignore_texts);
        let is_a_jobs = !is_read
            && folders.is_unrecorded
            && (in_force.any(|it| !is_mark(it))
                || !(folders.is_main || self.lists_own_file(folders, facts)));
        let wins = match folders.text_hash {
            Some(_) => self.allow_revert,
            None => self.delete_unseen,
        };
        let may_be_later = facts.live.is_none()
            || facts.basis.excludes.is_none()
            || folders.seen.is_some_and(|it| facts.may_have_lost(it));
        // The ledger lists no empty text, so only the version shows that the share has lost the file too.
        let shared = facts.newest.filter(|_| is_read && folders.text.is_empty());
        let path = Excludes::FILE.parse()?;
        let is_emptied =
            shared.is_some_and(|it| it.kind_of(&path).is_ok_and(|it| folders.equals(it.as_ref())));
        Ok(!self.is_delivery
            && ((folders.is_changed && !is_a_jobs)
                || is_emptied
                || (first && is_read && wins)
                || (may_be_later && folders.text_hash.is_some())))
    }

    /// Adds to this home's [`Rules::sighted`] what `search` finds, and returns those paths. It gets the
    /// excludes as they are, and as they were at this home's last publication. No grantor is asked.
    pub(super) fn note_sightings(
        &self,
        home: &Home,
        patterns: &[String],
        search: impl FnOnce(&Excludes, &Excludes) -> Result<BTreeMap<SharePath, bool>>,
    ) -> Result<Vec<SharePath>> {
        let _turn = countdown_host::Turn::take(turn::lock_in(home, &self.name)?)?;
        let before: Remembered = home.load(&self.remembered_in())?.unwrap_or_default();
        let texts = Vec::from_iter(before.ignore_texts.iter().map(|text| as_meant(text)));
        let listed = as_meant(&Excludes::read(&self.folder).unwrap_or_default());
        let patterns = [&before.patterns, patterns].concat();
        let now = Excludes::new(&listed, &patterns, &texts);
        // A home that has never published cannot tell which lines are new.
        let then = before.group.map(|_| Excludes::new("", &patterns, &texts));
        let (seen, mut after) = (search(&now, then.as_ref().unwrap_or(&now))?, before.clone());
        for (path, is_by_new_line) in &seen {
            *after.sighted.entry(path.clone()).or_default() |= is_by_new_line;
        }
        if after != before {
            home.save(&self.remembered_in(), &after)?;
        }
        Ok(seen.into_keys().collect())
    }

    fn remembered_in(&self) -> String {
        format!("excludes-{}.json", self.name)
    }

    /// False if `version` was made with an ignore file that the folder no longer has.
    fn has_ignore_file_of(&self, version: Option<&Catalog>) -> Result<bool> {
        let path = Excludes::FILE.parse()?;
        let kind = version.map(|version| version.kind_of(&path)).transpose()?.flatten();
        let Some(then) = kind.and_then(|kind| kind.file()) else { return Ok(true) };
        let now = std::fs::read(self.folder.join(Excludes::FILE));
        Ok(now.is_ok_and(|bytes| FileEntry::of(&bytes).hash == then.hash))
    }

    fn unknown_text(&self) -> Refusal {
        Refusal::BadInput(format!(
            "`{}` was published with another `{}` than `{}` has, and this device cannot tell what \
             that left out; copy that file here from the owner that has it, or write a new one and add --allow-exposure",
            self.name,
            Excludes::FILE,
            shown(&self.folder)
        ))
    }
}

impl Rules {
    /// The excludes that were in force before this publication.
    pub fn earlier(&self) -> Excludes {
        let texts = Vec::from_iter(self.earlier.1.iter().map(|text| as_meant(text)));
        Excludes::new("", &self.earlier.0, &texts)
    }

    pub fn withheld(&self) -> &Withheld {
        &self.withheld
    }

    /// What this home has seen named through a link, and has yet to compare with the newest version.
    /// Each has whether it is to be left out even if it is published, as when a new line names it.
    pub fn sighted(&self) -> &BTreeMap<SharePath, bool> {
        &self.after.sighted
    }

    /// Returns whether more is withheld than before. The home has that before the ledger does.
    pub fn withhold(&mut self, news: &[(SharePath, Withhold)], home: &Home) -> Result<bool> {
        let more = news.iter().filter(|(path, how)| self.withheld.add(path.clone(), *how));
        let more =
            Vec::from_iter(more.map(|(path, how)| (path.clone(), *how != Withhold::Changes)));
        if more.is_empty() {
            return Ok(false);
        }
        self.before.sighted.extend(more);
        home.save(&self.file, &self.before)?;
        let stored = self.withheld.stored_with(&Withheld::split(&self.published.patterns).0);
        self.excludes = Arc::new(
            Excludes::new(&as_meant(&self.listed), &stored, &self.former)
                .beside_outdated(&self.outdated),
        );
        (self.after.patterns, self.published.patterns) = (stored.clone(), stored);
        // A watch tries again after this, even at its start.
        self.published.require_within_limits().map_err(|_| {
            Refusal::Unavailable(format!(
                "too much is named through links to withhold it all: {}; exclude that, or publish it \
                 with `share --allow-exposure`",
                named(&Vec::from_iter(self.withheld.0.keys().cloned()))
            ))
        })?;
        Ok(true)
    }

    pub fn withheld_files(&self) -> &BTreeSet<FileId> {
        &self.after.withheld_files
    }

    pub fn note_withheld_files(&mut self, files: Vec<FileId>, home: &Home) -> Result<()> {
        self.after.withheld_files.extend(files);
        if !self.after.withheld_files.is_subset(&self.before.withheld_files) {
            self.before.withheld_files.extend(&self.after.withheld_files);
            home.save(&self.file, &self.before)?;
        }
        Ok(())
    }

    /// Once all in `scope` has been compared, and what is new there is withheld.
    pub fn forget_sighted(&mut self, scope: &Scope, home: &Home) -> Result<()> {
        let count = self.before.sighted.len();
        self.after.sighted.retain(|path, _| !scope.covers(path));
        // The others stay until the ledger has them.
        let is_withheld = |path: &SharePath| self.withheld.0.keys().any(|it| it.is_within(path));
        self.before.sighted.retain(|path, _| !scope.covers(path) || is_withheld(path));
        if self.before.sighted.len() < count {
            home.save(&self.file, &self.before)?;
        }
        Ok(())
    }

    /// Once `folder` has been read: a line that came meanwhile may be older than a file that was taken.
    pub fn require_current(&self, folder: &Path) -> Result<(), Refusal> {
        let Some(folders) = &self.folders else { return Ok(()) };
        if Excludes::read(folder)? == folders.text {
            return Ok(());
        }
        Err(Refusal::Unavailable(format!(
            "nothing was published, as `{}` changed while the folder was read; share it again",
            Excludes::FILE
        )))
    }

    /// Before publishing, so that the ledger never names a text that a kill has lost.
    pub fn keep_texts(&self, home: &Home) -> Result<()> {
        let new =
            self.after.ignore_texts.iter().filter(|it| !self.before.ignore_texts.contains(it));
        let mut both = self.before.clone();
        both.ignore_texts.extend(new.cloned());
        if both != self.before {
            home.save(&self.file, &both)?;
        }
        Ok(())
    }

    /// Whether they have a pattern or a text that the `basis` lacks.
    pub fn add_to(&self, basis: &Basis) -> bool {
        let before = basis.excludes.clone().unwrap_or_default();
        let mut texts = self.published.ignore_texts.iter().filter(|it| !is_mark(it));
        self.published.patterns.iter().any(|it| !before.patterns.contains(it))
            || texts.any(|it| !before.ignore_texts.contains(it))
    }

    /// Once the ledger has these rules, with the version `number`.
    pub fn remember(&self, home: &Home, basis: &Basis, number: u64) -> Result<()> {
        // Rules that have stayed the same keep their first number. A backup with a later one has them.
        if self.after != self.before || self.before.number.is_none() || self.add_to(basis) {
            home.save(&self.file, &Remembered { number: Some(number), ..self.after.clone() })?;
        }
        Ok(())
    }
}

impl Remembered {
    /// This home's texts, and those with a restored group's `hashes` that they do not stand for.
    fn texts_with<'a>(
        &self,
        hashes: impl Iterator<Item = &'a Hash>,
        at_hand: [&str; 2],
    ) -> Option<Vec<String>> {
        let hashes = Vec::from_iter(hashes.filter(|it| !self.outgrown.contains(it)).copied());
        let mut texts = self.texts_of(&hashes, at_hand)?;
        texts.retain(|text| !self.ignore_texts.contains(text));
        Some([self.ignore_texts.clone(), texts].concat())
    }

    /// `None` if this device has never seen one of them.
    fn texts_of(&self, hashes: &[Hash], at_hand: [&str; 2]) -> Option<Vec<String>> {
        let known = || self.ignore_texts.iter().map(String::as_str).chain(at_hand);
        let hashes = hashes.iter().filter(|it| !is_mark(it));
        hashes.map(|it| known().find(|text| hash(text) == *it).map(Into::into)).collect()
    }
}

/// The `later` patterns, after those of `earlier` that they lack.
fn joined(mut earlier: Vec<String>, later: &[String]) -> Vec<String> {
    earlier.retain(|pattern| !later.contains(pattern));
    [&earlier, later].concat()
}
