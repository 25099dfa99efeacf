//! Hashes the files of a delivery, once their writers have finished them.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;

use countdown_content::FileEntry;
use countdown_content::store::Writers;
use countdown_copies::Fetched;
use countdown_host::writers::own_writers;
use countdown_model::delivery::Content;
use countdown_model::words::shown;
use countdown_model::{Refusal, SharePath};

/// Standard output and standard error.
const LOGS: [i32; 2] = [1, 2];

/// Changes whenever a file's bytes do, and also with its times or links.
pub type Stamp = (u64, u64, [i64; 4]);

/// Reads all files of one delivery. They wait for their writers together.
pub struct Reader<'a> {
    writers: Writers<'static>,
    copy: Option<&'a Fetched>,
}

impl<'a> Reader<'a> {
    pub fn new(copy: Option<&'a Fetched>) -> Self {
        Self { writers: Writers::of_a_delivery(), copy }
    }

    /// The content of `local`, which goes to `path`, and its stamp from before it was hashed.
    ///
    /// A file that has a writer has no stamp. It is taken only if it is as the copy last had it, if it is this
    /// process's log, or if it `is_named` by itself and this process has it open.
    pub fn read(
        &self,
        path: &SharePath,
        local: &Path,
        is_named: bool,
    ) -> Result<(Content, Option<Stamp>), Refusal> {
        let read = || self.read_finished(path, &File::open(local)?, is_named);
        read().map_err(unreadable(local))?.ok_or_else(|| {
            Refusal::BadInput(format!(
                "nothing was published, as `{}` is still being written; try again once its program has \
                 closed it, or leave it out. An owner can exclude such names as an editor's swap files",
                shown(local)
            ))
        })
    }

    fn read_finished(
        &self,
        path: &SharePath,
        file: &File,
        is_named: bool,
    ) -> io::Result<Option<(Content, Option<Stamp>)>> {
        let mut earlier = None;
        loop {
            // The stamp comes first, so that a writer who opens the file later changes it.
            let mut status = file.metadata()?;
            if let Err(why) = self.writers.finished_now(path, 0, file)? {
                if own_writers(file).iter().any(|it| is_named || LOGS.contains(it)) {
                    return Ok(Some((content_of(file, &status)?, None)));
                }
                if let Some(copy) = self.copy.filter(|it| it.knows(path))
                    && let Ok(content) = content_of(file, &status)
                    && copy.may_have_had(path, copy.as_meant(path, content))
                {
                    return Ok(Some((content, None)));
                }
                if self.writers.wait_for((path, 0, file), why, || ())?.is_none() {
                    return Ok(None);
                }
                status = file.metadata()?;
                if self.writers.finished_now(path, 0, file)?.is_err() {
                    return Ok(None);
                }
            }
            let content = content_of(file, &status)?;
            // A new link or date changes the stamp too, so the bytes decide.
            if stamp(&file.metadata()?) == stamp(&status) || earlier == Some(content) {
                return Ok(Some((content, Some(stamp(&status)))));
            } else if earlier.replace(content).is_some() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }
}

pub fn content_of(file: &File, status: &fs::Metadata) -> io::Result<Content> {
    let (size, executable) = (status.len(), status.permissions().mode() & 0o100 != 0);
    let hash = FileEntry::of_file(file, size)?.hash;
    // A file in `/proc` states the size 0, and never changes its stamp.
    if file.read_at(&mut [0], size)? > 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(Content { size, hash, executable })
}

pub fn stamp(status: &fs::Metadata) -> Stamp {
    (
        status.ino(),
        status.len(),
        [status.mtime(), status.mtime_nsec(), status.ctime(), status.ctime_nsec()],
    )
}

pub fn changed(local: &Path) -> Refusal {
    let local = shown(local);
    Refusal::BadInput(format!(
        "`{local}` changed while it was sent, or misstates its size; put it again once it is finished, \
         or put a copy"
    ))
}

pub fn unreadable(local: &Path) -> impl Fn(io::Error) -> Refusal {
    move |error| match error.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::NotADirectory => {
            Refusal::BadInput(format!("there is no `{}`; check its name", shown(local)))
        }
        io::ErrorKind::UnexpectedEof => changed(local),
        _ => Refusal::LocalFault(format!("cannot read `{}`: {error}", shown(local))),
    }
}
