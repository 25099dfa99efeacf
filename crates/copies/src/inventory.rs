//! What a walk has found, and a download is to bring.

use std::collections::BTreeMap;

use countdown_content::{FileEntry, Link, Measure, Modified};
use countdown_model::{Refusal, Scope, SharePath};

/// Files, folders and links of one version.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inventory {
    pub files: Vec<(SharePath, FileEntry)>,
    /// Those above the files may be left out.
    pub folders: Vec<SharePath>,
    pub links: Vec<(SharePath, Link)>,
    /// The times of folders.
    pub dates: Vec<(SharePath, Modified)>,
    /// The last name of each path that its owner spells in another Unicode form.
    pub spellings: BTreeMap<SharePath, Box<str>>,
    /// The units that finding all this costs when nothing is cached.
    pub listing_reads: u64,
    /// What was listed, if that was not all that the capability covers.
    pub scope: Option<Scope>,
    /// Why some folder was left out. A download fails with this once the rest has arrived.
    pub unlisted: Option<Refusal>,
}

impl Inventory {
    /// The size of all the files.
    pub fn bytes(&self) -> u64 {
        self.files.iter().fold(0, |sum, (_, entry)| sum.saturating_add(entry.size))
    }

    /// The units that reading every file once costs.
    pub fn blocks(&self) -> u64 {
        self.files.iter().fold(0, |sum, (_, entry)| sum.saturating_add(entry.reads()))
    }

    /// The units that finding and reading every file once costs.
    pub fn reads(&self) -> u64 {
        self.blocks().saturating_add(self.listing_reads)
    }

    /// Those of its files, links and folders.
    pub fn paths(&self) -> impl Iterator<Item = &SharePath> {
        let (files, links) = (self.files.iter().map(|it| &it.0), self.links.iter().map(|it| &it.0));
        files.chain(links).chain(&self.folders)
    }

    /// False for a version that keeps no times.
    pub fn is_dated(&self) -> bool {
        let mut times = self.files.iter().map(|(_, entry)| entry.attributes.modified);
        times.all(|modified| modified.is_some())
    }

    /// Notes how the names of `path` are `spelled`, from the top down.
    pub fn note_spellings(
        &mut self,
        path: &SharePath,
        spelled: &[Box<str>],
    ) -> Result<(), Refusal> {
        for ((above, name), spelled) in path.lineage().skip(1).zip(path.parts()).zip(spelled) {
            if name != &**spelled {
                self.spellings.insert(SharePath::canonical(above)?, spelled.clone());
            }
        }
        Ok(())
    }

    /// `None` if the listing was refused, and the walk may go on without that folder.
    pub fn unless_skipped<T>(&mut self, listed: Result<T, Refusal>) -> Result<Option<T>, Refusal> {
        match listed {
            Err(refusal)
                if refusal.concerns_one_file()
                    || matches!(refusal, Refusal::NoPeer | Refusal::NotHere) =>
            {
                self.unlisted.get_or_insert(refusal);
                Ok(None)
            }
            listed => listed.map(Some),
        }
    }

    /// Fails if nothing at all could be listed.
    pub fn unless_all_skipped(self) -> Result<Self, Refusal> {
        let refusal = self.unlisted.clone().filter(|_| self.paths().next().is_none());
        refusal.map_or(Ok(self), Err)
    }

    /// All of those figures.
    pub fn measure(&self) -> Measure {
        let (files, folders) = (self.files.len() as u64, self.folders.len() as u64);
        Measure { files, folders, bytes: self.bytes(), blocks: self.blocks(), reads: self.reads() }
    }
}
