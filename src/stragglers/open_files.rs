//! The rule that a job's output is unfinished while one of its files is open for writing.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use countdown_host::writers::Lookout;

use crate::input::shown;

/// Every regular file beneath a folder, as one look found it.
#[derive(Default, PartialEq)]
pub struct Files(Vec<Dated>);

#[derive(PartialEq)]
struct Dated {
    path: PathBuf,
    /// Its inode, its size and the time of its last write.
    written: (u64, u64, i64, i64),
    /// The time of its last change of any kind, such as a new hard link.
    changed: (i64, i64),
}

impl Files {
    pub fn beneath(top: &Path) -> Self {
        let (mut folders, mut files) = (vec![top.to_owned()], Vec::new());
        while let Some(folder) = folders.pop() {
            for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
                match entry.metadata() {
                    Ok(it) if it.is_dir() => folders.push(entry.path()),
                    Ok(it) if it.is_file() => files.push(Dated {
                        path: entry.path(),
                        written: (it.ino(), it.len(), it.mtime(), it.mtime_nsec()),
                        changed: (it.ctime(), it.ctime_nsec()),
                    }),
                    _ => {}
                }
            }
        }
        files.sort_unstable_by(|one, other| one.path.cmp(&other.path));
        Self(files)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn paths(&self) -> impl Iterator<Item = &PathBuf> {
        self.0.iter().map(|it| &it.path)
    }

    /// Those that some process has open or mapped for writing now.
    pub fn open(&self) -> Vec<&PathBuf> {
        let lookout = Lookout::default();
        let has_writer =
            |file: File| lookout.has_writer(&file).unwrap_or_else(|| lookout.sees_writer(&file));
        self.paths().filter(|path| File::open(path).is_ok_and(has_writer)).collect()
    }

    /// A file that was made or written after the `earlier` look.
    pub fn written_since(&self, earlier: &Self) -> Option<&Path> {
        let is_as_before = |file: &Dated| {
            let at = earlier.0.binary_search_by(|it| it.path.cmp(&file.path));
            at.is_ok_and(|at| earlier.0[at].written == file.written)
        };
        self.0.iter().find(|it| !is_as_before(it)).map(|it| &*it.path)
    }
}

pub fn still_open(path: &Path) -> String {
    format!(
        "`{}` is still open for writing; have the job close it, or wait for its writer",
        shown(path)
    )
}
