//! Opens a record, and takes in what the records of other folders and shares say.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use countdown_host::deep;
use countdown_model::{Origin, ShareId};

use super::Record;
use super::folder::{MAGIC, all_beside, folder_of, header_of, records_of, turns};
use super::log::{ADD, Log, Marks};
use super::place::Place;
use crate::marks::{Identity, Mark};

impl Record {
    /// The record of `share` in the canonical `folder`. The default one is only in memory.
    pub fn open(
        cache_dir: &Path,
        folder: &Path,
        identity: Identity,
        (share, origin): (ShareId, Origin),
    ) -> Self {
        let mut record = Self { identity, ..Self::default() };
        let (records, bytes) = (cache_dir.join("copies"), folder.as_os_str().as_bytes());
        let name = format!("{}-{share}", blake3::hash(bytes));
        let path = records.join(format!("{name}-{}.{}", origin.group, identity.to_hex()));
        let of_release_0_4 = origin.is_inherited.then(|| records.join(name));
        let log = |path| Log { path, header: [MAGIC, bytes, b"\0"].concat(), read: None };
        if !path.exists() && folder.read_dir().is_ok_and(|mut names| names.next().is_some()) {
            let anothers = turns(&path).pop();
            if let Some(last) = anothers.clone().or(of_release_0_4) {
                log(last).read_on(&mut record.marks, false).ok();
                let may_be_a_backup = record.has_fetched_some_file_of(folder);
                // A scratch folder that was made again has not looked where the one before it did.
                if !may_be_a_backup {
                    record.marks.all.retain(|(_, mark), _| Mark(*mark) != Mark::COVERED);
                }
                if anothers.is_some() {
                    record.doubt_what_is_inherited(folder, may_be_a_backup);
                }
            }
            record.doubt_what_has_moved(&path);
        }
        record.log = Some(log(path));
        record.refresh();
        record
    }

    /// Every record of `share`, with the path of its folder.
    pub fn all_of(
        cache_dir: &Path,
        (share, origin): (ShareId, Origin),
    ) -> impl Iterator<Item = (PathBuf, Self)> {
        let open = move |path: PathBuf| {
            path.file_stem()?.to_str()?.strip_suffix(&format!("-{}", origin.group))?;
            let (folder, header) = (folder_of(&path)?, [header_of(&path)?, vec![0]].concat());
            let mut record =
                Self { log: Some(Log { path, header, read: None }), ..Self::default() };
            record.refresh();
            Some((folder, record))
        };
        records_of(cache_dir, share).into_iter().filter_map(open)
    }

    /// A backup may also hold files that the earlier folder has since deleted and forgotten.
    fn doubt_what_is_inherited(&mut self, folder: &Path, may_be_a_backup: bool) {
        self.marks.all.retain(|(_, mark), _| !Mark(*mark).is_a_doubt());
        let mut places = self.marks.places_with_content();
        if may_be_a_backup {
            let path_of = |file: &Path| file.strip_prefix(folder).ok()?.to_str()?.parse().ok();
            // `submit` fails by itself at what cannot be searched.
            _ = deep::walk(folder, |file, status| {
                let path = path_of(file).filter(|_| !status.is_dir());
                places.extend(path.map(|path| Place::of(&path, false)));
                Ok(true)
            });
        }
        self.doubt(places, if may_be_a_backup { Mark::UNCONFIRMED } else { Mark::INHERITED });
    }

    /// What this folder had under its earlier paths is not new, though its `own` record lacks it.
    fn doubt_what_has_moved(&mut self, own: &Path) {
        // After the hash of the folder's path come the share, the group and the folder's identity.
        let rest = |path: &Path| Some(path.file_name()?.to_str()?.split_once('-')?.1.to_owned());
        for path in all_beside(own).filter(|it| it != own && rest(it) == rest(own)) {
            let Some(header) = header_of(&path) else { continue };
            let (header, mut marks) = ([header, vec![0]].concat(), Marks::default());
            Log { path, header, read: None }.read_on(&mut marks, false).ok();
            self.doubt(marks.places_with_content(), Mark::UNCONFIRMED);
        }
    }

    /// For a record that has no file yet, and whose first save so writes all marks.
    fn doubt(&mut self, places: Vec<Place>, mark: Mark) {
        for place in places {
            self.marks.apply((ADD, place.of_doubts().key(), mark.0));
        }
    }

    /// True also if `folder` cannot be searched.
    fn has_fetched_some_file_of(&self, folder: &Path) -> bool {
        let was_fetched = |file: &Path| {
            let path = file.strip_prefix(folder).ok()?.to_str()?.parse().ok()?;
            let mut marks = self.marks_at(Place::of(&path, true)).map(|it| it.1);
            marks.find(|it| *it != it.put())
        };
        let mut is_found = false;
        let searched = deep::walk(folder, |file, status| {
            is_found = is_found || (!status.is_dir() && was_fetched(file).is_some());
            Ok(!is_found)
        });
        is_found || searched.is_err()
    }

    /// Takes what the records of the share's other copies have as listed, since this folder may have been
    /// moved or copied from one of those. The marks need not be saved.
    pub fn recall_other_copies(&mut self) {
        let Some(own) = self.log.as_ref().map(|it| &it.path) else { return };
        // A record's name is a hash of its folder, and then its share and group.
        let share = |path: &Path| Some(path.file_stem()?.to_str()?.split_once('-')?.1.to_owned());
        for path in all_beside(own).filter(|it| it != own && share(it) == share(own)) {
            let Some(header) = header_of(&path) else { continue };
            let (header, mut marks) = ([header, vec![0]].concat(), Marks::default());
            Log { path, header, read: None }.read_on(&mut marks, false).ok();
            for (place, mark) in marks.all.into_keys() {
                self.marks.apply((ADD, place, Mark(mark).listed().0));
            }
        }
    }

    /// What the records of other shares have of this folder, in memory.
    pub fn of_other_shares(&self) -> Self {
        let folder =
            self.log.as_ref().and_then(|it| it.header.strip_prefix(MAGIC)?.strip_suffix(b"\0"));
        let of_folder =
            |it| self.of_other_shares_in(OsStr::from_bytes(it).as_ref(), self.identity).0;
        folder.map(of_folder).unwrap_or_default()
    }

    /// The same of any canonical `folder`, and whether one of them is of the folder that has this `identity`.
    pub fn of_other_shares_in(&self, folder: &Path, identity: Identity) -> (Self, bool) {
        let (mut others, mut has_identity) = (Self::default(), false);
        let Some(Log { path: own, .. }) = &self.log else { return (others, false) };
        let bytes = folder.as_os_str().as_bytes();
        let (start, end) = (format!("{}-", blake3::hash(bytes)), identity.to_hex());
        let share = |path: &Path| Some(path.file_stem()?.to_str()?.split_once('-')?.1.to_owned());
        let is_another = |it: &PathBuf| {
            it.file_name().is_some_and(|it| it.as_bytes().starts_with(start.as_bytes()))
                && share(it) != share(own)
        };
        for path in all_beside(own).filter(is_another) {
            has_identity |= path.extension().is_some_and(|it| it == end.as_str());
            let (header, mut marks) = ([MAGIC, bytes, b"\0"].concat(), Marks::default());
            Log { path, header, read: None }.read_on(&mut marks, false).ok();
            for (place, mark) in marks.all.into_keys() {
                others.marks.apply((ADD, place, mark));
            }
        }
        (others, has_identity)
    }
}
