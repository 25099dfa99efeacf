//! Gives a file its further names, so that its bytes are fetched once.

use std::collections::HashMap;
use std::fs::{File, Metadata};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;

use countdown_content::FileEntry;
use countdown_model::{Refusal, SharePath};
use rustix::fs::{AtFlags, CWD, OFlags, linkat};
use rustix::io::Errno;

use super::Existing;
use super::destination::{Destination, Found, LastFolder};
use super::guard::is_unchanged;
use super::marks::{Claim, Mark};
use super::wanted::{Files, Wanted};
use super::working::{look, open_in};

/// Names whose marks are saved together. Each may hold a descriptor.
const NAMES_AT_ONCE: usize = 128;

/// The first name of each file that has several.
pub(super) struct HardLinks(HashMap<FileEntry, SharePath>);

/// An open file, and how it was when it had the right bytes.
type Source = (File, Metadata);

impl HardLinks {
    /// Takes out of `files` all names but the first of each, which is one that is there if any is.
    pub fn split(files: &mut Files) -> (Self, Files) {
        let (mut first, all) = (HashMap::new(), files.iter());
        for file in all.clone().filter(|it| it.found == Found::Identical).chain(all) {
            first.entry(file.entry).or_insert_with(|| file.path.clone());
        }
        let further = files.extract_if(.., |file| first[&file.entry] != file.path).collect();
        (Self(first), further)
    }

    /// Links each of `files` to its first name. Returns those that have to be fetched, because that
    /// name does not have the right bytes or the file system would not link.
    pub fn make(&self, to: &Destination, mut files: Files) -> Result<Files, Refusal> {
        files.sort_by_key(|file| &self.0[&file.entry]);
        let (mut unlinked, mut last) = (Vec::new(), LastFolder::default());
        let mut sources = HashMap::<FileEntry, Option<Source>>::new();
        let mut files = files.into_iter().peekable();
        while let Some(next) = files.peek() {
            sources.retain(|entry, _| *entry == next.entry);
            let mut marked = Vec::new();
            for file in files.by_ref().take(NAMES_AT_ONCE) {
                if self.is_done(to, &file, &mut last) {
                    continue;
                }
                let source = sources.entry(file.entry).or_insert_with(|| self.open(to, file.entry));
                let mark = source.as_ref().map(|it| to.mark(&file.path, file.entry, &it.0));
                marked.push((file, mark.transpose()?));
            }
            to.save_marks()?;
            for (file, mark) in marked {
                let link = |(source, mark)| link(to, &file, source, mark, &mut last);
                let linked = sources[&file.entry].as_ref().zip(mark).map_or(Ok(false), link);
                if to.excuse(linked)? == Some(false) && file.found != Found::Identical {
                    unlinked.push(file);
                }
            }
        }
        Ok(unlinked)
    }

    /// Whether `file` has its bytes, and is linked or must be left as it is.
    fn is_done(&self, to: &Destination, file: &Wanted, last: &mut LastFolder) -> bool {
        let mut may_link = || {
            let (first, folder) = (&self.0[&file.entry], to.folder_of(&file.path, last).ok()?);
            let beside = to.existing_folder(&first.parent()?).ok()??;
            let inode = |at, path| Some(look(at, to.spelled(path).as_ref()).ok()??.st_ino);
            (inode(&beside, first) != inode(&folder, &file.path)).then_some(())?;
            let Some(guard) = &to.guard else { return Some(()) };
            let claim = guard.claim_to_all(&folder, to.spelled(&file.path).as_ref(), &file.path);
            (claim.ok()? == Claim::Written).then_some(())
        };
        file.found == Found::Identical && (to.existing == Existing::Refuse || may_link().is_none())
    }

    /// The file at the first name, if it has the bytes of `entry`. The user may have saved over it.
    /// A file of the user's will not do if it would give the new name another mode or time.
    fn open(&self, to: &Destination, entry: FileEntry) -> Option<Source> {
        let first = &self.0[&entry];
        let folder = to.existing_folder(&first.parent()?).ok()??;
        let file = open_in(&folder, to.spelled(first), OFlags::RDONLY).ok()?;
        let found = file.metadata().ok().filter(|it| it.is_file() && it.len() == entry.size)?;
        if let Some(guard) = to.guard.as_ref().filter(|_| !has_attributes(&found, entry)) {
            let claim = guard.claim_to_all(&folder, to.spelled(first).as_ref(), first).ok()?;
            (claim == Claim::Written).then_some(())?;
        }
        (FileEntry::of_file(&file, entry.size).ok()?.hash == entry.hash).then_some((file, found))
    }
}

fn has_attributes(found: &Metadata, FileEntry { attributes, .. }: FileEntry) -> bool {
    let modified = found.mtime().saturating_mul(1_000_000_000).saturating_add(found.mtime_nsec());
    (found.mode() & 0o100 != 0) == attributes.executable
        && attributes.modified.is_none_or(|it| it.0 == modified)
}

/// False if no link can be made.
fn link(
    to: &Destination,
    file: &Wanted,
    (source, found): &Source,
    mark: Mark,
    last: &mut LastFolder,
) -> Result<bool, Refusal> {
    let (path, folder) = (&file.path, to.folder_of(&file.path, last)?);
    // By its descriptor, as its name may hold another file by now.
    let open = format!("/proc/self/fd/{}", source.as_raw_fd());
    let has_failed = std::cell::Cell::new(false);
    let make = |name: &str| {
        let made = linkat(CWD, &open, &folder, name, AtFlags::SYMLINK_FOLLOW);
        made.inspect_err(|error| has_failed.set(*error != Errno::EXIST))
    };
    if !is_unchanged(source, found) {
        return Ok(false);
    }
    if make(to.spelled(path)) == Err(Errno::EXIST) && !is_at(&folder, to.spelled(path), found) {
        // Something has come since the name was first looked at, or it has to give way.
        if file.found != Found::Identical
            && to.examine(&folder, path, file.entry, file.found)? == Found::Identical
        {
            return Ok(true);
        }
        to.replace(&folder, path, make)
            .or_else(|it| if has_failed.get() { Ok(()) } else { Err(it) })?;
    }
    if !has_failed.get() {
        to.on_named(&folder, path, mark);
    }
    Ok(!has_failed.get())
}

fn is_at(folder: &OwnedFd, name: &str, file: &Metadata) -> bool {
    let there = look(folder, name.as_ref()).ok().flatten();
    there.is_some_and(|there| (there.st_dev, there.st_ino) == (file.dev(), file.ino()))
}
