//! Finds a copy of a file that verifies, and judges why there is none.
//!
//! | The copy | Holders are told | Withdrawn |
//! |---|---|---|
//! | Has other bytes | Corrupt | Yes |
//! | Was saved again, and is yet to be shared | Replaced | Yes |
//! | Is missing, or gives an I/O error | Unreadable | Yes |
//! | Was overwritten or deleted for a newer version | Replaced | No: that is no damage |
//!
//! Nobody edits a mirror's store, so a copy in it never counts as replaced.
//! A file stays withdrawn only until the range that failed verifies again.

use countdown_model::{Refusal, ShareId, SharePath};

use super::copy::FileCopy;
use super::layout::ShareDir;
use super::problems::{self, Note, Problem};
use super::served_file::ServedFile;
use super::stored_version::StoredVersion;
use super::{Library, LibraryError, recent, renamed, replaced};
use crate::Wait;
use crate::fault::Fault;
use crate::range::Blocks;
use crate::source::Wanted;

/// [`Library::problems`] stops checking once it has confirmed this many, to bound its work.
const MAX_CONFIRMED: usize = 64;

/// What became of trying every copy of a file.
enum Search {
    Found(ServedFile),
    /// The first copy, and its fault.
    Failed(FileCopy, Fault),
    Superseded,
    NoCopy,
}

impl Library {
    /// The withdrawn files, sorted by share and path. Each is tried again first, and is no longer
    /// withdrawn if it has come back or a newer version has replaced it.
    pub fn problems(&self) -> Result<Vec<Problem>, LibraryError> {
        let mut all = Vec::new();
        for share_dir in self.layout.share_dirs()? {
            for note in problems::list(&share_dir)? {
                if all.len() < MAX_CONFIRMED && self.is_over(&share_dir, &note) {
                    problems::restore(&share_dir, &note.problem);
                } else {
                    all.push(note.problem);
                }
            }
        }
        all.sort();
        Ok(all)
    }

    /// Opens a file, and appends the wanted blocks. Keeps its note of withdrawal up to date.
    pub(super) fn open_and_read(
        &self,
        share: ShareId,
        version: &StoredVersion,
        wanted: &Wanted,
        out: &mut Vec<u8>,
    ) -> Result<ServedFile, Fault> {
        let (share_dir, root, path) = (&version.share_dir, version.root, wanted.path);
        if let Some(note) = problems::find(share_dir, root, path) {
            if let Some(refusal) = self.retry(share, version, &note)? {
                return Err(refusal);
            }
            problems::restore(share_dir, &note.problem);
        }
        match self.search(share, version, wanted, out)? {
            Search::Found(file) => Ok(file),
            Search::Superseded => Err(Refusal::Replaced(path.clone()).into()),
            Search::NoCopy => Err(Refusal::NotHere.into()),
            Search::Failed(copy, fault) => {
                problems::withdraw(share_dir, root, path, wanted.blocks.range(), &fault);
                Err(refusal(version, path, &copy, fault))
            }
        }
    }

    /// False also if that cannot be told.
    pub(super) fn is_over(&self, share_dir: &ShareDir, note: &Note) -> bool {
        let Ok(version) = StoredVersion::open(share_dir.clone(), note.problem.root) else {
            return false;
        };
        if note.problem.path.is_root() {
            return version.check_record().is_ok();
        }
        let Ok(Some(share)) = self.layout.share_of(version.root) else { return false };
        share_dir.refresh().is_ok() && matches!(self.retry(share, &version, note), Ok(None))
    }

    /// Reads the range that failed once more. Gives its refusal, if there still is one.
    fn retry(
        &self,
        share: ShareId,
        version: &StoredVersion,
        note: &Note,
    ) -> Result<Option<Fault>, Fault> {
        let (path, (offset, length)) = (&note.problem.path, note.range);
        let Some(file) = version.entry_of(path)? else { return Ok(None) };
        let Some(blocks) = Blocks::touched_by(file, offset, length) else { return Ok(None) };
        let wanted = Wanted { path, file, blocks };
        Ok(match self.search(share, version, &wanted, &mut Vec::new())? {
            Search::Failed(copy, fault) => Some(refusal(version, path, &copy, fault)),
            Search::Found(_) | Search::Superseded | Search::NoCopy => None,
        })
    }

    /// Tries the version's own copies, those of its former records, and then the same bytes at the
    /// same path in the newest version. Those keep an older version served after its folder has moved,
    /// or its tree was stored anew. Last it tries the [`recent`] copies, and the file's own path in an adopted
    /// folder, as the inventory names only one of several equal files. A delivered file may just have got its name. A file that has gone
    /// may only have been [`renamed`], or [`replaced`] by a delivery.
    fn search(
        &self,
        share: ShareId,
        version: &StoredVersion,
        wanted: &Wanted,
        out: &mut Vec<u8>,
    ) -> Result<Search, Fault> {
        let mut read = |version: &StoredVersion, copy: &FileCopy| {
            let file = ServedFile::open(version, copy, wanted.path)?;
            file.read(&wanted.blocks, Wait::Yes, out).map(|()| file)
        };
        let mut own = None;
        for copy in version.copies(wanted.file, version.copy_of(wanted.path)?) {
            match read(version, &copy) {
                Ok(file) => return Ok(Search::Found(file)),
                Err(fault @ Fault::Unserved(_)) => return Err(fault),
                Err(fault) => own = own.or(Some((copy, fault))),
            }
        }
        let newest = self.newest_after(share, version);
        let former =
            Vec::from_iter(StoredVersion::former_records(&version.share_dir, version.root));
        for other in former.iter().chain(&newest) {
            if let Ok(Some(copy)) = other.copy_of(wanted.path)
                && copy.entry.content() == wanted.file.content()
                && let Ok(file) = read(other, &copy)
            {
                return Ok(Search::Found(file));
            }
        }
        let Some((copy, fault)) = own else { return Ok(Search::NoCopy) };
        let spelled = version.spelled(wanted.path)?;
        let last = [Some(recent::of(&version.share_dir, &copy)), copy.at_own_path(wanted.path)];
        if let Some(file) = last.iter().flatten().find_map(|it| read(version, it).ok()) {
            return Ok(Search::Found(file));
        }
        // Whoever has published since, and wherever this device has that version's file.
        let kept = spelled.iter().filter(|_| may_be_edited(version, &copy));
        let kept = kept.flat_map(|it| replaced::candidates(&copy, wanted.path, it));
        if let Some(file) = kept.into_iter().find_map(|it| read(version, &it).ok()) {
            return Ok(Search::Found(file));
        }
        let is_cause = |it: &_| may_be_edited(version, &copy) && supersedes(it, wanted.path, &copy);
        let Some(newest) = newest.filter(is_cause) else {
            let moved = renamed::on_disk(&copy, wanted.path).and_then(|it| read(version, &it).ok());
            return Ok(moved.map_or(Search::Failed(copy, fault), Search::Found));
        };
        let moved = renamed::copy_of(wanted.file, version, &newest);
        Ok(moved.and_then(|it| read(&newest, &it).ok()).map_or(Search::Superseded, Search::Found))
    }
}

/// What holders are told of a file that is withdrawn for `fault`.
fn refusal(version: &StoredVersion, path: &SharePath, copy: &FileCopy, fault: Fault) -> Fault {
    match fault {
        Fault::Damaged(_) if may_be_edited(version, copy) && copy.was_saved_again(path) => {
            Refusal::Replaced(path.clone()).into()
        }
        _ => fault.refusal(path).into(),
    }
}

/// Whether the copy lies in a shared or an adopted folder.
fn may_be_edited(version: &StoredVersion, copy: &FileCopy) -> bool {
    !copy.is_within(&version.share_dir.store(), &[])
}

/// Whether the change from `old` to the `newest` version explains why `old` cannot be read.
fn supersedes(newest: &StoredVersion, path: &SharePath, old: &FileCopy) -> bool {
    let (Ok(entry), Ok(own)) = (newest.entry_of(path), newest.copy_of(path)) else { return false };
    let is_beside = |new: FileCopy| new.spot.site.folder == old.spot.site.folder;
    let overwritten = entry.is_some_and(|entry| newest.copies(entry, own).any(is_beside));
    entry.map(|it| it.content()) != Some(old.entry.content()) && (overwritten || old.is_gone(path))
}
