//! Copies, replaces and hashes files in a store.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read, Seek};
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::thread::Builder;

use countdown_client::{has_attributes, set_attributes, write_sparsely};
use countdown_content::{FileEntry, OBJECTS};
use countdown_host::deep::{self, at};
use countdown_host::durable;
use countdown_host::{BULK_BYTES, give_way};
use countdown_model::Hash;
use parking_lot::Mutex;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use crate::unsynced::Backlog;

/// The name under which a file is made, before it is renamed into its place.
pub(crate) const DRAFT: &str = ".countdown-draft";
const COPY_BYTES: u64 = 1 << 20;
/// Copies are synced one by one, and a disk joins the syncs of this many threads.
const COPIES_AT_ONCE: usize = 32;

/// A file that should be made, and the one that has its bytes.
pub(crate) struct Wanted {
    pub source: PathBuf,
    pub place: PathBuf,
    pub entry: FileEntry,
}

/// Makes each file from the first of its sources whose copy hashes rightly, and returns the entries of
/// those that it made. Each is synced under a draft's name in `folder` before it gets its own.
pub(crate) fn copy_all(
    folder: &Path,
    files: &[Vec<Wanted>],
    after_step: &(dyn Fn(u64) -> ControlFlow<()> + Sync),
) -> Vec<FileEntry> {
    let sizes = files.iter().filter_map(|sources| Some(sources.first()?.entry.size));
    let is_bulk = sizes.fold(0, u64::saturating_add) >= BULK_BYTES;
    let backlog = Backlog::new(is_bulk);
    let goes_on = |bytes| match after_step(bytes) {
        ControlFlow::Continue(()) => Ok(()),
        ControlFlow::Break(()) => Err(io::Error::from(ErrorKind::Interrupted)),
    };
    let make = |file: &Wanted, draft: &Path| {
        goes_on(1)?;
        let mut unsynced = backlog.join();
        let mut copy = copy(file, draft, |to, bytes| {
            goes_on(bytes).and_then(|()| unsynced.make_room(to, bytes))
        })?;
        unsynced.sync(|| copy.sync_all())?;
        // The sync has succeeded, so the page cache has what the disk has.
        copy.rewind()?;
        let is_sound = hash_from_here(&copy, after_step)? == file.entry.hash;
        if is_sound { Ok(()) } else { Err(ErrorKind::InvalidData.into()) }
    };
    let made = Mutex::new(Vec::new());
    let _ = in_parts(folder, files, |draft, part| {
        if is_bulk {
            give_way();
        }
        for sources in part {
            for file in sources {
                match put(draft, &file.place, |draft| make(file, draft)) {
                    Ok(()) => made.lock().push(file.entry),
                    Err(error) if ends_all_copies(&error) => return Err(error),
                    Err(_) => continue,
                }
                break;
            }
        }
        Ok(())
    });
    made.into_inner()
}

fn ends_all_copies(error: &io::Error) -> bool {
    use ErrorKind::{Interrupted, QuotaExceeded, StorageFull};
    matches!(error.kind(), Interrupted | QuotaExceeded | StorageFull)
}

/// Gives each of some threads a part of `files`, and the name of a draft in `folder`.
pub(crate) fn in_parts<T: Sync>(
    folder: &Path,
    files: &[T],
    work: impl Fn(&Path, &[T]) -> io::Result<()> + Sync,
) -> io::Result<()> {
    let copy_part = &|number: usize, part| work(&folder.join(format!("{DRAFT}-{number}")), part);
    std::thread::scope(|threads| {
        let parts = files.chunks(files.len().div_ceil(COPIES_AT_ONCE).max(1)).enumerate();
        let start =
            |(number, part)| Builder::new().spawn_scoped(threads, move || copy_part(number, part));
        let started: Vec<_> = parts.map(start).collect::<io::Result<_>>()?;
        started
            .into_iter()
            .try_for_each(|it| it.join().unwrap_or_else(|panic| resume_unwind(panic)))
    })
}

/// Makes nothing, and is false, if the copy does not hash rightly. It replaces no file.
pub(crate) fn copy_if_sound(
    file: &Wanted,
    draft: &Path,
    progress: impl Fn(u64),
) -> io::Result<bool> {
    let Wanted { place, entry, .. } = file;
    remove(draft)?;
    progress(1);
    let count = |_: &File, bytes| {
        progress(bytes);
        Ok(())
    };
    let made = copy(file, draft, count).and_then(|copy| {
        let found = FileEntry::of_file(&copy, copy.metadata()?.len())?;
        let is_sound = found.content() == entry.content();
        if is_sound {
            copy.sync_all().and_then(|()| at(place, |place| rename_to_new(draft, place)))?;
        }
        Ok(is_sound)
    });
    if !matches!(made, Ok(true)) {
        remove(draft).ok();
    }
    made
}

/// Durably gives `to` each of `entries`, with all that lies below it, and keeps what `to` has. The files are
/// links if it `may_link` and the disk allows. Safe to kill and to repeat.
pub(crate) fn link_all(entries: &[PathBuf], to: &Path, may_link: bool) -> io::Result<()> {
    let (draft, mut waiting) = (to.join(DRAFT), vec![(entries.to_vec(), to.to_owned())]);
    while let Some((entries, folder)) = waiting.pop() {
        deep::make_folders(&folder)?;
        for from in entries {
            let to = folder.join(from.file_name().unwrap_or_default());
            let give = || -> io::Result<Option<Vec<PathBuf>>> {
                if deep::look(&from)?.is_dir() {
                    return deep::list(&from)?
                        .map(|it| Ok(it?.0))
                        .collect::<Result<_, _>>()
                        .map(Some);
                }
                // A download adds to its working files in place.
                let is_partial = from.extension().is_some_and(|it| it == "part" || it == "blocks")
                    && from.components().any(|it| it.as_os_str() == OBJECTS);
                if !is_partial
                    && deep::look(&to).is_err()
                    && !(may_link && deep::link(&from, &to).is_ok())
                {
                    put(&draft, &to, |draft| {
                        at(&from, |from| fs::copy(from, draft))?;
                        File::open(draft)?.sync_all()
                    })?;
                }
                Ok(None)
            };
            match give() {
                // Another group may be pruning it.
                Err(error) if error.kind() == ErrorKind::NotFound && deep::look(&from).is_err() => {
                }
                inner => waiting.extend(inner?.map(|it| (it, to))),
            }
        }
        durable::sync_folder(&deep::open(&folder)?)?;
    }
    durable::sync_path(to)
}

fn rename_to_new(from: &Path, to: &Path) -> io::Result<()> {
    match renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE) {
        // Many a network disk lacks that call.
        Err(Errno::INVAL) if to.symlink_metadata().is_err() => fs::rename(from, to),
        renamed => Ok(renamed?),
    }
}

fn put(draft: &Path, place: &Path, make: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
    remove(draft)?;
    // Half a copy would keep a disk full.
    make(draft).and_then(|()| deep::rename(draft, place)).inspect_err(|_| drop(remove(draft)))
}

pub(crate) fn looks_like(found: &Metadata, entry: FileEntry) -> bool {
    found.is_file() && found.len() == entry.size && has_attributes(found, entry.attributes)
}

/// Where the file system can, the copy shares its blocks with the source. `before_write` is given
/// the copy and the length of each piece.
fn copy(
    Wanted { source, entry, .. }: &Wanted,
    to: &Path,
    mut before_write: impl FnMut(&File, u64) -> io::Result<()>,
) -> io::Result<File> {
    let (source, mut to) = (deep::open(source)?, File::create_new(to)?);
    for offset in (0..entry.size).step_by(COPY_BYTES as usize) {
        let length = (entry.size - offset).min(COPY_BYTES);
        before_write(&to, length)?;
        if entry.attributes.holes == 0 {
            io::copy(&mut (&source).take(length), &mut to)?;
        } else {
            let mut bytes = vec![0; length as usize];
            source.read_exact_at(&mut bytes, offset)?;
            to.set_len(offset + length)?;
            write_sparsely(&to, &bytes, offset)?;
        }
    }
    set_attributes(&to, entry.attributes).map(|()| to)
}

pub(crate) fn remove(place: &Path) -> io::Result<()> {
    match deep::remove_file(place) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) if error.kind() == ErrorKind::IsADirectory => {
            at(place, |it| fs::remove_dir_all(it))
        }
        removed => removed,
    }
}

pub(crate) fn has_bytes(
    file: &Path,
    entry: FileEntry,
    after_read: impl Fn(u64) -> ControlFlow<()>,
) -> bool {
    deep::look(file).is_ok_and(|it| it.is_file() && it.len() == entry.size)
        && hash_of(file, after_read).is_ok_and(|it| it == entry.hash)
}

/// From the disk, and not the page cache.
pub(crate) fn hash_of(
    file: &Path,
    after_read: impl Fn(u64) -> ControlFlow<()>,
) -> io::Result<Hash> {
    let file = deep::open(file)?;
    durable::settle(&file)?;
    hash_from_here(&file, after_read)
}

fn hash_from_here(file: &File, after_read: impl Fn(u64) -> ControlFlow<()>) -> io::Result<Hash> {
    let mut hasher = blake3::Hasher::new();
    loop {
        let before = hasher.count();
        let read = hasher.update_reader(file.take(COPY_BYTES))?.count() - before;
        if after_read(read).is_break() {
            return Err(ErrorKind::Interrupted.into());
        }
        if read < COPY_BYTES {
            return Ok(Hash(*hasher.finalize().as_bytes()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_source_with_the_right_bytes_gets_its_copy_named() {
        let folder = tempfile::tempdir().unwrap();
        let at = |name: &str| folder.path().join(name);
        // Together they are over the limit, and so is the first alone.
        let sizes = [8 * COPY_BYTES + 5, 3 * COPY_BYTES, 3 * COPY_BYTES + 1, 0, 7];
        let files = sizes.map(|size| {
            let bytes = vec![1; size as usize];
            fs::write(at(&format!("good-{size}")), &bytes).unwrap();
            fs::write(at(&format!("edited-{size}")), vec![2; size as usize]).unwrap();
            let entry = FileEntry::new(size, Hash(blake3::hash(&bytes).into()));
            let sources =
                ["gone", "edited", "good"].into_iter().take(if size == 7 { 2 } else { 3 });
            let place = at(&format!("store/{size}"));
            let wanted = |name| Wanted {
                source: at(&format!("{name}-{size}")),
                place: place.clone(),
                entry,
            };
            Vec::from_iter(sources.map(wanted))
        });
        fs::create_dir(at("store")).unwrap();
        assert!(copy_all(&at("store"), &files, &|_| ControlFlow::Break(())).is_empty());
        assert_eq!(fs::read_dir(at("store")).unwrap().count(), 0);

        assert_eq!(copy_all(&at("store"), &files, &|_| ControlFlow::Continue(())).len(), 4);
        assert_eq!(fs::read_dir(at("store")).unwrap().count(), 4);
        for size in &sizes[..4] {
            assert!(fs::read(at(&format!("store/{size}"))).unwrap() == vec![1; *size as usize]);
        }
    }
}
