//! What a random archive has been promised, from its own commands alone.

use std::collections::{BTreeMap, BTreeSet};

/// The text of each path. No text is written twice, except as the same file.
pub type Files = BTreeMap<&'static str, String>;

#[derive(Clone, Default)]
pub struct Record {
    /// Every version that the group has numbered. The last is the newest.
    pub published: BTreeMap<u64, Files>,
    /// The versions that nobody has asked to delete, each with the mirrors that have confirmed all of
    /// it and that the test has not harmed or dismissed since.
    pub kept: BTreeMap<u64, BTreeSet<&'static str>>,
    pub granted: BTreeSet<u64>,
    /// The texts of versions that a restore has made the group forget. Nobody can ask to delete them.
    forgotten: BTreeSet<String>,
}

impl Record {
    pub fn newest(&self) -> (u64, Files) {
        let newest = self.published.last_key_value();
        newest.map(|(number, files)| (*number, files.clone())).unwrap_or_default()
    }

    pub fn must_stay(&self) -> impl Iterator<Item = &String> {
        self.kept.keys().flat_map(|number| self.published[number].values()).chain(&self.forgotten)
    }

    /// With `resumes`, the share had ended, and starts with no mirror and no earlier version.
    pub fn publish(&mut self, number: u64, files: Files, resumes: bool) {
        self.kept.retain(|_, _| !resumes);
        self.forgotten.retain(|text| !files.values().any(|it| it == text));
        self.kept.entry(number).or_default();
        self.published.insert(number, files);
    }

    pub fn confirm(&mut self, peer: &'static str, number: u64) {
        self.kept.entry(number).and_modify(|mirrors| _ = mirrors.insert(peer));
    }

    pub fn stop_counting_on(&mut self, peer: &str) {
        self.kept.values_mut().for_each(|mirrors| _ = mirrors.remove(peer));
    }

    pub fn grant(&mut self) {
        self.granted.insert(self.newest().0);
    }

    pub fn prune(&mut self, keep: u64) {
        let (newest, _) = self.newest();
        self.kept.retain(|number, _| number + keep > newest || self.granted.contains(number));
    }

    /// One copy of the newest version must stay, though on no mirror.
    pub fn unshare(&mut self) {
        self.granted.clear();
        self.prune(1);
        self.kept.values_mut().for_each(BTreeSet::clear);
    }

    /// The group goes back to `backup`, and gives the later numbers out again.
    pub fn restore(&mut self, backup: &Self) {
        let mut texts = BTreeSet::from_iter(self.must_stay().cloned());
        self.kept.retain(|number, mirrors| {
            let Some(then) = backup.kept.get(number) else { return false };
            mirrors.retain(|it| then.contains(it));
            backup.published[number] == self.published[number]
        });
        for files in backup.published.values() {
            texts.retain(|text| !files.values().any(|it| it == text));
        }
        (self.published, self.forgotten) = (backup.published.clone(), texts);
        self.granted.clear();
    }
}
