//! Gives leave to delete the files that a receiver has hidden in a shared folder, be they replaced or staged.
//!
//! Such a file goes only if no version that stays has its bytes, or each path that has them has another copy.
//! One that was written to under its hidden name goes only if some version had those bytes.

use std::collections::{HashMap, HashSet};
use std::fs::{File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_client::Client;
use countdown_content::{FileEntry, Library, Places};
use countdown_host::deep;
use countdown_host::writers::is_open_for_writing;
use countdown_model::query::ShareView;
use countdown_model::upkeep::AwaitedFile;
use countdown_model::{Hash, Name, Refusal};

use super::staying::{Named, Reach};
use crate::blocking;
use crate::second_copy::{Apart, lacking_second_copy};

/// A file under a hidden name, as it was found.
pub struct HiddenFile {
    pub place: PathBuf,
    pub status: Metadata,
    pub past: Past,
}

/// What is known of a hidden file's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Past {
    /// A writer sent them, and has been told so only if a version has them.
    Staged,
    /// They are as they were when a delivery replaced them.
    Replaced,
    /// They may have been written since.
    Unknown,
}

/// The proof that a file may be deleted. Only this module can make one.
struct Spare(HiddenFile);

/// The hidden files of one folder, by their fates.
#[derive(Default)]
pub struct Verdict {
    spare: Vec<Spare>,
    needed: Vec<(HiddenFile, Hash)>,
    named: Named,
    /// Those that a version may have which no peer can list.
    pub doubtful: Vec<HiddenFile>,
    /// Those whose bytes no version is known to have had.
    pub unpublished: Vec<HiddenFile>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Spare,
    Needed(Hash),
    Doubtful,
    Unpublished,
}

impl Verdict {
    /// List the `files` first: a file is hidden only after the last version that has it is known to the group.
    pub async fn on(
        files: Vec<HiddenFile>,
        (client, library): (&Client, Arc<Library>),
        share: &ShareView,
        reach: Reach,
    ) -> Result<Self, Refusal> {
        if files.is_empty() {
            return Ok(Self::default());
        }
        let sizes = |of: fn(&&HiddenFile) -> bool| {
            let with_bytes = files.iter().filter(|it| it.has_bytes()).filter(of);
            HashSet::from_iter(with_bytes.map(|it| it.status.len()))
        };
        let (all, unknown) = (sizes(|_| true), sizes(|it| it.past == Past::Unknown));
        let (named, id) = (Named::find(client, &library, share, reach, all).await?, share.id);
        Ok(blocking(move || {
            let recorded = Named::in_any_record(&library, id, unknown);
            let mut verdict = Self { named, ..Self::default() };
            for file in files {
                let size = file.has_bytes().then_some(file.status.len());
                let hash = || hash_of(&file.place, file.status.len());
                match fate((size, file.past), hash, &verdict.named, &recorded) {
                    Fate::Spare => verdict.spare.push(Spare(file)),
                    Fate::Needed(hash) => verdict.needed.push((file, hash)),
                    Fate::Doubtful => verdict.doubtful.push(file),
                    Fate::Unpublished => verdict.unpublished.push(file),
                }
            }
            verdict
        })
        .await)
    }

    /// Those that a version which stays has, and of which no other copy is known.
    pub fn needed(&self) -> impl Iterator<Item = &HiddenFile> {
        self.needed.iter().map(|it| &it.0)
    }

    /// Takes the word of each appointed mirror that has carried out every prune, for the files in its store.
    pub async fn count_on_mirrors(&mut self, client: &Client, share: &Name) -> Result<(), Refusal> {
        if self.needed.is_empty() {
            return Ok(());
        }
        let (mirrors, myself) = tokio::try_join!(client.mirrors(share.clone()), client.myself())?;
        let hashes = HashSet::<_>::from_iter(self.needed.iter().map(|it| it.1));
        let mut rest = Vec::from_iter(hashes.iter().flat_map(|it| self.named.files_with(*it)));
        for mirror in &mirrors {
            if mirror.is_deliberate && !mirror.must_prune && mirror.peer != myself.name {
                let asked = lacking_second_copy(client, mirror, Some(Apart::InStore), false, &rest);
                rest = asked.await.unwrap_or(rest);
            }
        }
        let rest = HashSet::<_>::from_iter(rest.into_iter().cloned());
        self.release(|file| !rest.contains(file));
        Ok(())
    }

    /// Counts on the newest version's files that the shared `folder` has under their own names, as after a rename.
    pub async fn count_on_folder(mut self, folder: PathBuf) -> Self {
        blocking(move || {
            let hashes = HashSet::<_>::from_iter(self.needed.iter().map(|it| it.1));
            let newest = hashes.iter().flat_map(|it| self.named.newest_files_with(*it));
            let places = Places::of(&folder);
            let is_there = |file: &&AwaitedFile| {
                hash_of(&places.find(&file.path), file.size) == Some(file.hash)
            };
            let found = HashSet::<_>::from_iter(newest.filter(is_there).cloned());
            self.release(|file| found.contains(file));
            self
        })
        .await
    }

    /// Deletes the files that may go, and returns their bytes.
    pub async fn delete_spare(&mut self) -> u64 {
        let spare = std::mem::take(&mut self.spare);
        blocking(move || spare.into_iter().map(Spare::delete).sum()).await
    }

    /// Forgets the versions' files that `have_a_copy`, and spares the hidden files that only they needed.
    fn release(&mut self, have_a_copy: impl Fn(&AwaitedFile) -> bool) {
        let mut is_free = HashMap::new();
        for (_, hash) in &self.needed {
            is_free.entry(*hash).or_insert_with(|| self.named.forget(*hash, &have_a_copy));
        }
        let free = self.needed.extract_if(.., |it| is_free[&it.1]);
        self.spare.extend(free.map(|it| Spare(it.0)));
    }
}

/// `size` is `None` for what a list of files alone brings back: a link, or an empty file. The `hash` is asked for only
/// if some version has a file of that size.
fn fate(
    (size, past): (Option<u64>, Past),
    hash: impl FnOnce() -> Option<Hash>,
    named: &Named,
    recorded: &Named,
) -> Fate {
    let Some(size) = size else { return Fate::Spare };
    let must_be_recorded = past == Past::Unknown;
    let mut is_recorded = false;
    if named.has_size(size) || (must_be_recorded && recorded.has_size(size)) {
        let Some(hash) = hash() else { return Fate::Doubtful };
        if named.has(hash) && named.is_whole {
            return Fate::Needed(hash);
        }
        is_recorded = named.has(hash) || recorded.has(hash);
    }
    if must_be_recorded && !is_recorded {
        Fate::Unpublished
    } else if named.is_whole {
        Fate::Spare
    } else {
        Fate::Doubtful
    }
}

impl HiddenFile {
    fn has_bytes(&self) -> bool {
        self.status.is_file() && self.status.len() > 0
    }
}

impl Spare {
    /// A program that opened a replaced file under its real name may write to it at any time.
    fn delete(self) -> u64 {
        let HiddenFile { place, status, past } = self.0;
        let has_a_writer = |file: File| is_open_for_writing(&file) == Some(true);
        let stamp = |it: &Metadata| (it.len(), it.mtime(), it.mtime_nsec());
        let is_in_use = past != Past::Staged
            && status.is_file()
            && (deep::open(&place).is_ok_and(has_a_writer)
                || !deep::look(&place).is_ok_and(|now| stamp(&now) == stamp(&status)));
        if !is_in_use && deep::remove_file(&place).is_ok() { status.len() } else { 0 }
    }
}

/// `None` unless `place` is a readable file of this `size`.
fn hash_of(place: &Path, size: u64) -> Option<Hash> {
    deep::look(place).ok().filter(|it| it.is_file() && it.len() == size)?;
    Some(FileEntry::of_file(&deep::open(place).ok()?, size).ok()?.hash)
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN: Hash = Hash([1; 32]);

    /// A list with a file of the hidden one's size and with its bytes, with other bytes, or with no such file.
    fn lists(is_whole: bool) -> [Named; 3] {
        [Some(OWN), Some(Hash([2; 32])), None].map(|hash| {
            let mut named = Named::default();
            named.is_whole = is_whole;
            let file = hash.map(|it| AwaitedFile::new("a".parse().unwrap(), 9, it));
            file.into_iter().for_each(|it| named.add(it, false));
            named
        })
    }

    #[test]
    fn a_file_is_spare_just_if_it_is_known_to_be_unnamed_and_is_not_unpublished_work() {
        for past in [Past::Staged, Past::Replaced, Past::Unknown] {
            for named in lists(true).iter().chain(&lists(false)) {
                for recorded in &lists(true) {
                    let is_safe = named.is_whole
                        && !named.has(OWN)
                        && (past != Past::Unknown || recorded.has(OWN));
                    let judged = |hash| fate((Some(9), past), || hash, named, recorded);
                    assert_eq!(judged(Some(OWN)) == Fate::Spare, is_safe);
                    let is_needed = named.is_whole && named.has(OWN);
                    assert_eq!(judged(Some(OWN)) == Fate::Needed(OWN), is_needed);
                    let needs_no_hash = is_safe && past != Past::Unknown && !named.has_size(9);
                    assert_eq!(judged(None) == Fate::Spare, needs_no_hash);
                }
            }
        }
    }
}
