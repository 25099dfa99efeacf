//! What `/proc` shows of this process's children.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::daemon::PURGE_COMMAND;

/// The kernel keeps this much of a program's name.
const NAME_BYTES: usize = 15;
/// The kernel reads this much of a script's first line.
const FIRST_LINE_BYTES: u64 = 256;

/// A child of this process.
pub struct Child {
    /// In this process's namespace.
    pub id: u32,
    /// Its folder in `/proc`.
    pub folder: PathBuf,
    /// Those of its descendants.
    pub below: Vec<PathBuf>,
    pub name: String,
    pub has_ended: bool,
    /// A signal has ended it.
    pub was_killed: bool,
    /// It has ended with anything but exit 0.
    pub has_failed: bool,
    /// It has ended, and the kernel counted no byte that it, or a child that it waited for, wrote anywhere.
    pub wrote_nothing: bool,
}

impl Child {
    pub fn runs(&self, program: &Path) -> bool {
        self.is_named_for(program)
            || self.script().is_some_and(|it| it.file_name() == program.file_name())
    }

    /// Whether it is what this process, or a reader that the job started, leaves behind by design.
    pub fn purges_a_cache(&self) -> bool {
        let words = fs::read(self.folder.join("cmdline")).unwrap_or_default();
        words.split(|it| *it == 0).nth(1) == Some(PURGE_COMMAND.as_bytes())
    }

    fn is_named_for(&self, program: &Path) -> bool {
        let name = program.file_name().unwrap_or_default().as_encoded_bytes();
        self.name == String::from_utf8_lossy(&name[..name.len().min(NAME_BYTES)])
    }

    /// Its first argument that is no option, if that is a script whose `#!` line names its program. After
    /// `#!/usr/bin/env python3`, the process has the name of Python.
    fn script(&self) -> Option<PathBuf> {
        let words = fs::read(self.folder.join("cmdline")).ok()?;
        let mut words = words.split(|it| *it == 0);
        // Its name was read earlier, and may be that of the shell which has since become this program.
        let program = Path::new(OsStr::from_bytes(words.next()?)).file_name()?;
        let word = words.find(|it| !it.starts_with(b"-"))?;
        let script = Some(self.folder.join("cwd").join(OsStr::from_bytes(word)))
            .filter(|it| it.is_file())?;
        let mut start = Vec::new();
        File::open(&script).ok()?.take(FIRST_LINE_BYTES).read_to_end(&mut start).ok()?;
        let start = String::from_utf8_lossy(start.strip_prefix(b"#!")?);
        let mut words = start.lines().next()?.split_whitespace();
        words.any(|it| Path::new(it).file_name() == Some(program)).then_some(script)
    }

    /// Whether it or a descendant has one of `files` open or mapped for writing.
    /// `None` if it cannot be looked at, or is dying.
    pub fn uses(&self, files: &[&PathBuf]) -> Option<bool> {
        let is_used_below = self.below.iter().any(|it| uses(it, files) == Some(true));
        is_used_below.then_some(true).or_else(|| uses(&self.folder, files))
    }
}

/// [`Child::uses`] for one `process` in `/proc`. Only the files' names count, as it may see other mounts.
pub fn uses(process: &Path, files: &[&PathBuf]) -> Option<bool> {
    let is_one = |path: &Path| files.iter().any(|it| it.file_name() == path.file_name());
    // A descriptor's link has the permissions that it was opened with.
    let can_write = |link: &fs::DirEntry| link.metadata().is_ok_and(|it| it.mode() & 0o200 != 0);
    let mut open = fs::read_dir(process.join("fd")).ok()?.flatten().filter(can_write);
    let has_open = open.any(|it| fs::read_link(it.path()).is_ok_and(|it| is_one(&it)));
    let maps = fs::read(process.join("maps")).ok().filter(|it| !it.is_empty())?;
    let writes_through =
        |line: &&[u8]| matches!(line.split(|it| *it == b' ').nth(1), Some([_, b'w', _, b's']));
    let mut mapped = maps.split(|it| *it == b'\n').filter(writes_through).map(OsStr::from_bytes);
    Some(has_open || mapped.any(|it| is_one(it.as_ref())))
}

/// `/proc` may belong to an outer namespace, whose ids differ from those that `wait` takes.
pub fn children() -> io::Result<Vec<Child>> {
    let unlisted = || io::Error::other("/proc does not list this process");
    let own = ids_of("self");
    let (listed_id, depth) = (*own.first().ok_or_else(unlisted)?, own.len() - 1);
    let mut by_parent = HashMap::<u32, Vec<(u32, String)>>::new();
    for process in
        fs::read_dir("/proc")?.flatten().filter_map(|it| it.file_name().to_str()?.parse().ok())
    {
        if let Some((parent, name)) = parent_and_name(process) {
            by_parent.entry(parent).or_default().push((process, name));
        }
    }
    let children = by_parent.remove(&listed_id).unwrap_or_default();
    let child = |(process, name): (u32, String)| {
        let (mut parents, mut below) = (vec![process], Vec::new());
        while let Some(parent) = parents.pop() {
            for (descendant, _) in by_parent.remove(&parent).unwrap_or_default() {
                parents.push(descendant);
                below.push(folder_of(descendant));
            }
        }
        let (id, folder) = (*ids_of(&process.to_string()).get(depth)?, folder_of(process));
        Some(Child {
            id,
            folder,
            below,
            name,
            has_ended: false,
            was_killed: false,
            has_failed: false,
            wrote_nothing: false,
        })
    };
    Ok(children.into_iter().filter_map(child).collect())
}

/// The id in this process's namespace of the one with this `folder` in `/proc`.
pub fn own_id_of(folder: &Path) -> Option<u32> {
    let depth = ids_of("self").len().checked_sub(1)?;
    ids_of(folder.file_name()?.to_str()?).get(depth).copied()
}

fn folder_of(process: u32) -> PathBuf {
    format!("/proc/{process}").into()
}

fn parent_and_name(process: u32) -> Option<(u32, String)> {
    let stat = fs::read(folder_of(process).join("stat")).ok()?;
    let stat = String::from_utf8_lossy(&stat);
    let (name, rest) = stat.split_once(" (")?.1.rsplit_once(") ")?;
    Some((rest.split(' ').nth(1)?.parse().ok()?, name.into()))
}

/// A process's id in the namespace of `/proc`, and then in each inner one.
fn ids_of(process: &str) -> Vec<u32> {
    let status = fs::read(format!("/proc/{process}/status")).unwrap_or_default();
    let status = String::from_utf8_lossy(&status);
    let ids = status.lines().find_map(|line| line.strip_prefix("NSpid:"));
    ids.unwrap_or_default().split_whitespace().flat_map(str::parse).collect()
}
