//! One version of a share: every entry of every folder, checked and held in memory.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use countdown_model::command::Version;
use countdown_model::{Hash, Refusal, Scope, SharePath};

use crate::fault::Fault;
use crate::folder::{Folder, FolderKey, Totals};
use crate::row::{Row, Target};
use crate::tree::{At, Node};
use crate::{Entry, FileEntry, Kind, Measure, Modified, survey};

pub(crate) const WHOLE: &str =
    "a manifest is checked when it is made, and asked only about what was loaded";
/// About what a library stores of an entry besides its name.
const ROW_BYTES: u64 = 80;

/// A version of a share. It holds the secrets that blind its entries, so it is for the owner and
/// mirrors only. Cheap to clone.
#[derive(Clone)]
pub struct Manifest {
    pub(crate) top: Arc<Subtree>,
    version: Version,
}

/// A folder with all that lies below it.
pub(crate) struct Subtree {
    pub folder: Folder,
    /// Of each row that is a folder, by position.
    pub below: BTreeMap<usize, Arc<Subtree>>,
    pub totals: Totals,
    /// Whether only its totals are here, and the rest is in a library.
    pub is_left_out: bool,
}

impl Manifest {
    /// The version that holds `files`, the folders above them, and `folders`, which may be empty.
    ///
    /// `key` is the owner's secret. The same key and rows, in any order, give the same root.
    pub fn build(
        key: &[u8; 32],
        files: impl IntoIterator<Item = (SharePath, FileEntry)>,
        folders: impl IntoIterator<Item = SharePath>,
    ) -> Result<Self, Refusal> {
        type Rows = Vec<(Row, Option<Arc<Subtree>>)>;
        let mut waiting: BTreeMap<SharePath, Rows> =
            folders.into_iter().chain([SharePath::root()]).map(|path| (path, Vec::new())).collect();
        let row = |path: &SharePath, target| Row::new(path.name(), path.name(), target);
        for (path, entry) in files {
            let folder = path.parent().ok_or_else(|| refused("its top is not a folder"))?;
            waiting.entry(folder).or_default().push((row(&path, Target::File(entry)), None));
        }
        // A folder sorts before all that lies below it.
        loop {
            let (path, mut rows) = waiting.pop_last().expect("the top folder comes last");
            rows.sort_unstable_by(|(one, _), (other, _)| one.name.cmp(&other.name));
            if let Some([(twice, _), _]) = rows.array_windows().find(|[a, b]| a.0.name == b.0.name)
            {
                let twice = path.join(&twice.name)?;
                return Err(refused(format_args!("`{twice}` is listed twice")));
            }
            let (rows, below): (_, Vec<_>) = rows.into_iter().unzip();
            let below = below.into_iter().enumerate().filter_map(|(at, it)| Some((at, it?)));
            let done = Subtree::new(Folder::keyed(key, &path, None, rows), below.collect());
            let Some(above) = path.parent() else { return Self::new(done) };
            let target = Target::Folder(done.folder.reference().into());
            waiting.entry(above).or_default().push((row(&path, target), Some(done)));
        }
    }

    /// The hash that capabilities name.
    pub fn root(&self) -> Hash {
        self.version.root
    }

    /// What the owner publishes.
    pub fn version(&self) -> Version {
        self.version
    }

    /// When the top folder was last changed, if the version says.
    pub fn modified(&self) -> Option<Modified> {
        self.top.folder.modified
    }

    /// What is at `path`. It follows no link.
    pub fn get(&self, path: &SharePath) -> Option<Kind> {
        Some(match (&*self.top).get(path).expect(WHOLE)?.at {
            At::Folder(subtree) => Kind::Folder(subtree.folder.modified),
            At::Leaf(target) => target.kind(),
        })
    }

    /// All that `scope` shows below the top folder. A folder precedes its entries.
    pub fn entries(&self, scope: &Scope) -> impl Iterator<Item = (SharePath, Entry)> {
        let rows = (&*self.top).walk(scope).flat_map(|visit| visit.expect(WHOLE).shown);
        rows.map(|(path, row)| (path, row.entry()))
    }

    /// The same by folder, with the top folder first.
    pub fn listings(
        &self,
        scope: &Scope,
    ) -> impl Iterator<Item = (SharePath, Vec<(SharePath, Entry)>)> {
        (&*self.top).walk(scope).map(|visit| visit.expect(WHOLE)).map(|visit| {
            (visit.path, visit.shown.into_iter().map(|(path, row)| (path, row.entry())).collect())
        })
    }

    /// The folders among [`Self::entries`] whose own entries are not. See
    /// [`crate::Library::manifest_for`].
    pub fn left_out(&self, scope: &Scope) -> impl Iterator<Item = SharePath> {
        let rows = (&*self.top).walk(scope).flat_map(|visit| visit.expect(WHOLE).shown);
        let folders = rows.filter(|(_, row)| row.target.is_folder()).map(|(path, _)| path);
        folders.filter(|path| (&*self.top).get(path).is_err())
    }

    /// About what a library needs to store the folders that are not left out.
    pub fn record_bytes(&self) -> u64 {
        let (mut waiting, mut bytes) = (vec![&*self.top], 0);
        while let Some(Subtree { folder, below, .. }) = waiting.pop() {
            bytes += folder.rows.iter().map(|it| ROW_BYTES + it.name.len() as u64).sum::<u64>();
            waiting.extend(below.values().map(|it| &**it));
        }
        bytes
    }

    /// The first item of `scope` that matches nothing here, as a person would type it.
    pub fn first_unmatched(&self, scope: &Scope) -> Option<String> {
        survey::first_unmatched(&*self.top, scope).expect(WHOLE)
    }

    /// How much `scope` covers, and what one pass over it costs.
    pub fn measure(&self, scope: &Scope) -> Measure {
        survey::measure(&*self.top, scope).expect(WHOLE)
    }

    pub(crate) fn new(top: Arc<Subtree>) -> Result<Self, Refusal> {
        let Totals { files, bytes, .. } = top.totals;
        if bytes > FileEntry::MAX_SIZE {
            return Err(refused("its files are too large"));
        }
        let root = Hash(top.folder.reference().value());
        Ok(Self { top, version: Version { root, files, bytes } })
    }
}

impl fmt::Debug for Manifest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Manifest").field(&self.version).finish()
    }
}

impl Subtree {
    pub fn new(folder: Folder, below: BTreeMap<usize, Arc<Self>>) -> Arc<Self> {
        let mut totals = folder.own_totals();
        below.values().for_each(|subtree| totals.add(subtree.totals));
        Arc::new(Self { folder, below, totals, is_left_out: false })
    }

    pub fn left_out(totals: Totals) -> Arc<Self> {
        let folder = Folder::new(FolderKey::unindexed([0; 32]), None, Vec::new());
        Arc::new(Self { folder, below: BTreeMap::new(), totals, is_left_out: true })
    }
}

impl<'a> Node<'a> for &'a Subtree {
    fn folder(self) -> &'a Folder {
        &self.folder
    }

    fn below(self, position: usize) -> Result<Self, Fault> {
        let below = &*self.below[&position];
        if below.is_left_out { Err(Refusal::NotHere.into()) } else { Ok(below) }
    }

    fn has_below(self, position: usize) -> bool {
        !self.below[&position].is_left_out
    }

    fn totals_below(self, position: usize) -> Result<Totals, Fault> {
        Ok(self.below[&position].totals)
    }
}

pub(crate) fn refused(why: impl fmt::Display) -> Refusal {
    Refusal::BadInput(format!("the manifest is refused: {why}"))
}
