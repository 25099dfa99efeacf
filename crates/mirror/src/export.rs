//! Brings a mirror's files back as an ordinary folder. It asks no other device, and changes no store.
//!
//! Each file is copied under a hidden name, hashed and synced before it gets its own. So an export is safe
//! to kill and to repeat, also beside `serve`.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::{fs, io};

use countdown_content::{
    Catalog, FileEntry, Kind, Library, Mirrored, Places, Progress, RECORD_FOLDER, object_path,
};
use countdown_host::deep;
use countdown_host::deep::look;
use countdown_model::{Hash, Name, Refusal, Scope, SharePath};
use countdown_publishing::Record;
use countdown_wire::Home;
use parking_lot::Mutex;

use crate::copying::{Wanted, has_bytes, in_parts};
use crate::disks::names_in;
use crate::laying_out::{Placed, naming};
use crate::names::{Names, Stored};
use crate::store::{Store, is_a_mirrors_own};
use crate::{ShareRecords, copying, groups, laying_out};

/// What to export.
pub struct Export<'a> {
    pub home: &'a Home,
    pub share: &'a Name,
    /// The newest that the device has, unless one is named.
    pub version: Option<Hash>,
    pub scope: &'a Scope,
    /// Whether a lost file is written as the latest earlier version that is at hand has it.
    pub takes_earlier: bool,
}

/// What an export has written.
#[derive(Debug, PartialEq, Eq)]
pub struct Exported {
    pub version: Hash,
    pub files: u64,
    pub bytes: u64,
    /// The files of that version of which the device has no sound copy.
    pub lost: Vec<Lost>,
    /// The last version that the device has completed, if that is another.
    pub last_whole: Option<Hash>,
}

/// A file that an export lacks.
#[derive(Debug, PartialEq, Eq)]
pub struct Lost {
    pub path: SharePath,
    /// The latest version with other bytes at that path, which the device has.
    pub earlier_take: Option<Hash>,
}

impl Export<'_> {
    /// Afterwards `folder` has nothing in the scope but what is exported. It waits for the disk.
    pub fn write(
        &self,
        folder: &Path,
        progress: &(dyn Fn(Progress) + Sync),
    ) -> Result<Exported, Refusal> {
        let Self { home, share, scope, .. } = *self;
        let top = std::path::absolute(folder).map_err(unwritable)?;
        if top.ancestors().find(|it| it.exists()).is_some_and(|it| is_a_mirrors_own(home, it)) {
            return Err(bad(folder, "is among a mirror's own copies; name another folder"));
        }
        Store(home).require_in_reach(share)?;
        let versions = self.versions()?;
        let manifest = versions[0].manifest(scope)?;
        if let Some(item) = manifest.first_unmatched(scope) {
            return Err(Refusal::NoSuchName(format!("that version of `{share}` has no `{item}`")));
        }
        let record = self.record(&top, manifest.root());
        deep::make_folders(&top).map_err(naming(folder)).map_err(unwritable)?;
        let top = top.canonicalize().map_err(unwritable)?;
        // Exports into one folder take turns, where the disk has such locks.
        let _alone = fs::File::open(&top).inspect(|it| drop(it.lock()));
        let mut all = laying_out::places(&manifest, scope, &top);
        require_nothing_else(&top, &all, scope)?;

        let library = Library::open(home.library_dir())?;
        let total_bytes = all.iter().filter_map(|it| Some(it.kind.file()?.size)).sum();
        let stores =
            [Store(home).own_names(share)].into_iter().chain(groups::unused_stores(home, share));
        let writer = Writer {
            objects: stores.map(|it| it.objects()).collect(),
            mirrored: library.mirrored(share, Default::default(), Vec::new())?,
            adopted: Store(home)
                .all_adopted(Some(share))?
                .iter()
                .map(|it| Places::of(it))
                .collect(),
            versions: &versions,
            takes_earlier: self.takes_earlier,
            drafts: new_drafts(&top).map_err(naming(folder)).map_err(unwritable)?,
            so_far: Mutex::new(Progress { total_bytes, ..Progress::default() }),
            progress,
        };
        let lost = writer.write(&mut all).map_err(unwritable)?;
        if let Some(record) = record {
            // An earlier take stands in for the version's file, so a `share` of the folder takes it for a change.
            let own = versions[0].catalog()?;
            let mut meant = HashMap::new();
            for Lost { path, .. } in &lost {
                meant.extend(own.kind_of(path)?.map(|kind| (path, kind)));
            }
            let kind_of = |it: &Placed| meant.get(&it.path).unwrap_or(&it.kind).clone();
            let rows = all.iter().skip(1).map(|it| (it.path.clone(), Some(kind_of(it))));
            record.note_fetched(rows).map_err(unwritable)?;
        }
        fs::remove_dir(&writer.drafts).and_then(|()| fs::remove_dir(top.join(RECORD_FOLDER))).ok();
        laying_out::finish(&all).map_err(unwritable)?;
        let sizes = || all.iter().filter_map(|it| Some(it.kind.file()?.size));
        Ok(Exported {
            version: manifest.root(),
            files: sizes().count() as u64,
            bytes: sizes().sum(),
            lost,
            last_whole: writer.mirrored.completed().filter(|it| *it != manifest.root()),
        })
    }

    /// The one to export, and then the earlier ones.
    fn versions(&self) -> Result<Vec<Stored>, Refusal> {
        let mut all = ShareRecords::new(self.home).versions_at_hand(self.share)?;
        if all.first().is_none_or(|it| it.is_only_in_store) {
            let others = groups::unused_stores(self.home, self.share);
            let others = Vec::from_iter(others.iter().map(|it| Names(it).versions(self.share)));
            let newest = [&all].into_iter().chain(&others).filter_map(|it| it.first());
            let newest = BTreeSet::from_iter(newest.map(|it| it.root.to_string()));
            if newest.len() > 1 && self.version.is_none() {
                return Err(Refusal::BadInput(format!(
                    "several groups have stored `{}`, and this home does not know which was the last; \
                     name one of their newest versions with --version: {}",
                    self.share,
                    Vec::from_iter(newest).join(", ")
                )));
            }
            all.extend(others.concat());
        }
        if self.version.is_none() {
            self.require_one_newest(&all)?;
        }
        let first = all.iter().position(|it| self.version.is_none_or(|root| root == it.root));
        let which = if self.version.is_some() { "no such version" } else { "no version" };
        let why = format!("this device has {which} of `{}`; run this on a full mirror", self.share);
        Ok(all.split_off(first.ok_or(Refusal::NoSuchName(why))?))
    }

    /// A share may go back to an earlier version. So if the home and the store each have the other's
    /// newest, neither is known to be the later, unless the mirror was on its way from one to the other.
    fn require_one_newest(&self, all: &[Stored]) -> Result<(), Refusal> {
        let store = Store(self.home).own_names(self.share);
        let in_store = Names(&store).versions(self.share);
        let has_moved_on = |own: &Stored| {
            let now = ShareRecords::new(self.home).versions_at_hand(self.share);
            now.is_ok_and(|it| it.first().is_some_and(|it| it.root != own.root))
        };
        match (all.first(), in_store.split_first()) {
            (Some(own), Some((stored, earlier)))
                if earlier.iter().any(|it| it.root == own.root)
                    && !Names(&store).is_next(stored.root, own.root)
                    && !has_moved_on(own) =>
            {
                Err(Refusal::BadInput(format!(
                    "nothing was exported, as the newest version of `{}` is {} in the store and {} in \
                     this home; name one with --version, which is the first if the home is from a backup",
                    self.share, stored.root, own.root
                )))
            }
            _ => Ok(()),
        }
    }

    /// `None` if the version's group is unknown. Rows of the wrong group would hide later work from a `share`.
    fn record(&self, top: &Path, root: Hash) -> Option<Record> {
        let numbered = Names(&Store(self.home).own_names(self.share)).number(root);
        let (group, number) = numbered.unzip();
        let group = group.or_else(|| ShareRecords::new(self.home).group_of(self.share, root))?;
        Some(Record::in_folder(top, self.share, group).of_version(number).before_fetching())
    }
}

/// An export deletes nothing, and a file of another version would pass for one of this.
fn require_nothing_else(top: &Path, all: &[Placed], scope: &Scope) -> Result<(), Refusal> {
    let (places, mut other) = (HashSet::<&Path>::from_iter(all.iter().map(|it| &*it.place)), None);
    let is_out_of_scope = |place: &Path| {
        let path = place.strip_prefix(top).ok().and_then(|it| it.to_str()?.parse().ok());
        path.is_some_and(|it| !scope.covers(&it))
    };
    // The second is at the top of many a disk.
    let own = [RECORD_FOLDER, "lost+found"].map(|it| top.join(it));
    let visit = |place: &Path, _: &_| {
        if !places.contains(place) && !own.iter().any(|it| it == place) && !is_out_of_scope(place) {
            other = Some(place.to_owned());
        }
        Ok(other.is_none() && places.contains(place))
    };
    deep::walk(top, visit).map_err(naming(top)).map_err(unwritable)?;
    other.map_or(Ok(()), |it| Err(bad(&it, "is not in that version; export into an empty folder")))
}

/// A folder for drafts that no other export uses, even one on another machine: it could put its own bytes
/// under a name between the hashing and the rename. What earlier exports have left goes.
fn new_drafts(top: &Path) -> io::Result<PathBuf> {
    let folder = top.join(RECORD_FOLDER);
    fs::create_dir_all(&folder)?;
    for name in names_in(&folder)?.iter().filter(|it| it.starts_with(copying::DRAFT)) {
        copying::remove(&folder.join(name))?;
    }
    let drafts = folder.join(format!("{}-{:x}", copying::DRAFT, RandomState::new().hash_one(())));
    fs::create_dir(&drafts).map(|()| drafts)
}

struct Writer<'a> {
    /// The folders of objects.
    objects: Vec<PathBuf>,
    mirrored: Mirrored<'a>,
    adopted: Vec<Places>,
    /// The one that is exported, and then the earlier ones.
    versions: &'a [Stored],
    takes_earlier: bool,
    drafts: PathBuf,
    so_far: Mutex<Progress>,
    progress: &'a (dyn Fn(Progress) + Sync),
}

impl Writer<'_> {
    /// Leaves in `all` what the folder then has.
    fn write(&self, all: &mut Vec<Placed>) -> io::Result<Vec<Lost>> {
        laying_out::make_all_but_files(all)?;
        let files = all.iter().enumerate().filter_map(|(index, it)| Some((index, it.kind.file()?)));
        let lacking = self.write_files(all, &Vec::from_iter(files))?;
        self.take_earlier(all, lacking)
    }

    /// Returns those of `files`, which are places in `all`, that it lacks.
    fn write_files(
        &self,
        all: &[Placed],
        files: &[(usize, FileEntry)],
    ) -> io::Result<Vec<(usize, FileEntry)>> {
        let lacking = Mutex::new(Vec::new());
        in_parts(&self.drafts, files, |draft, part| {
            let catalog = self.versions[0].catalog().map_err(io::Error::other)?;
            for &(index, entry) in part {
                let Placed { path, place, .. } = &all[index];
                if !self.write_file(draft, (&catalog, path, entry), place)? {
                    lacking.lock().push((index, entry));
                }
            }
            Ok(())
        })?;
        Ok(lacking.into_inner())
    }

    /// Finds the earlier takes of the `lacking` files, and writes them if it should.
    fn take_earlier(
        &self,
        all: &mut Vec<Placed>,
        mut lacking: Vec<(usize, FileEntry)>,
    ) -> io::Result<Vec<Lost>> {
        lacking.sort_by_key(|it| it.0);
        let (mut takes, draft) = (HashMap::new(), self.drafts.join(copying::DRAFT));
        let own = self.versions[0].catalog().map_err(io::Error::other)?;
        // One that is at hand was not written because another file is in its place.
        let is_lost = |&&(index, entry): &&(usize, FileEntry)| {
            look(&all[index].place).is_err() || !self.has((&own, &all[index].path, entry))
        };
        let mut sought = Vec::from_iter(lacking.iter().filter(is_lost).copied());
        for version in &self.versions[1..] {
            let Some(Ok(catalog)) = sought.first().map(|_| version.catalog()) else { continue };
            for (index, lost) in std::mem::take(&mut sought) {
                let Placed { path, place, .. } = &all[index];
                let take = catalog.kind_of(path).ok().flatten().and_then(|it| it.file());
                match take.filter(|it| it.hash != lost.hash && self.has((&catalog, path, *it))) {
                    Some(take) => {
                        let is_in_place = self.takes_earlier
                            && self.write_file(&draft, (&catalog, path, take), place)?;
                        takes.insert(index, (version.root, is_in_place.then_some(take)));
                    }
                    None => sought.push((index, lost)),
                }
            }
        }
        let (mut lost, mut absent) = (Vec::new(), HashSet::new());
        for (index, _) in lacking {
            let (earlier_take, written) = takes.remove(&index).unzip();
            let Placed { path, kind, place } = &mut all[index];
            match written.flatten() {
                Some(take) => *kind = Kind::File(take),
                None if look(place).is_ok() => return Err(naming(place)(in_the_way())),
                None => drop(absent.insert(path.clone())),
            }
            let is_true = self.takes_earlier == written.flatten().is_some();
            lost.push(Lost { path: path.clone(), earlier_take: earlier_take.filter(|_| is_true) });
        }
        all.retain(|it| !absent.contains(&it.path));
        Ok(lost)
    }

    /// False if no source has the bytes, or if another file is in `place`.
    fn write_file(&self, draft: &Path, file: File, place: &Path) -> io::Result<bool> {
        let entry = file.2;
        if look(place).is_ok() {
            return Ok(self.is_sound(place, entry));
        }
        for source in self.sources(file) {
            let wanted = Wanted { source, place: place.into(), entry };
            match copying::copy_if_sound(&wanted, draft, |bytes| self.gain(bytes)) {
                Ok(true) => return Ok(true),
                Err(error) if self.is_sound(&wanted.source, entry) => {
                    return Err(naming(place)(error));
                }
                _ => {}
            }
        }
        Ok(false)
    }

    fn has(&self, file: File) -> bool {
        self.sources(file).any(|it| self.is_sound(&it, file.2))
    }

    /// The files on this device that may have the bytes.
    fn sources(&self, (catalog, path, entry): File) -> impl Iterator<Item = PathBuf> {
        let objects = self.objects.iter().map(move |it| it.join(object_path(entry.hash).as_str()));
        let served = std::iter::once_with(move || Some(self.mirrored.place_of(entry)?.0));
        let shared = std::iter::once_with(move || catalog.place_of(path).ok()?);
        let adopted = self.adopted.iter().map(move |it| it.find(path));
        let all = objects.chain(served.flatten()).chain(shared.flatten()).chain(adopted);
        all.filter(move |it| look(it).is_ok_and(|it| it.is_file() && it.len() == entry.size))
    }

    fn is_sound(&self, file: &Path, entry: FileEntry) -> bool {
        has_bytes(file, entry, |_| ControlFlow::Continue(()))
    }

    fn gain(&self, bytes: u64) {
        let mut so_far = self.so_far.lock();
        so_far.bytes = (so_far.bytes + bytes).min(so_far.total_bytes);
        (self.progress)(*so_far);
    }
}

/// A version, and one of its files.
type File<'a> = (&'a Catalog, &'a SharePath, FileEntry);

fn in_the_way() -> io::Error {
    io::ErrorKind::AlreadyExists.into()
}

fn bad(place: &Path, why: &str) -> Refusal {
    Refusal::BadInput(format!("`{}` {why}", place.display()))
}

fn unwritable(error: io::Error) -> Refusal {
    match error.kind() {
        io::ErrorKind::AlreadyExists => Refusal::BadInput(format!(
            "the export replaces nothing ({error}); move that away, or export into an empty folder"
        )),
        _ => Refusal::LocalFault(format!("the export is not complete: {error}")),
    }
}
