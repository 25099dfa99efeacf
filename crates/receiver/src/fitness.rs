//! Tries on a disk what a delivery will ask of it. The renames come after the commit, which is too late to refuse.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::Path;

use countdown_host::durable;
use countdown_model::CapId;
use countdown_model::delivery::STAGED_PREFIX;
use rustix::fs::{AtFlags, Mode, OFlags, fchmod, fstat, openat, unlinkat};
use rustix::io::Errno;

use crate::renames::{rename_if_free, replace};

/// The kind of error that stands for a disk which cannot take deliveries.
pub const UNFIT_DISK: io::ErrorKind = io::ErrorKind::Unsupported;

/// So many fit a name, however many bytes each has. Those of ASCII come first.
const SIGNS: usize = 48;

/// Fails with what the disk of `folder` cannot do. A full disk, or a closed folder, fails with its own error.
/// Its files are named as if `cap` had staged them, so that those which a kill leaves are swept.
pub fn require_fit(folder: &File, cap: CapId) -> io::Result<()> {
    let trial = format!("{STAGED_PREFIX}trial-{:016x}", rand::random::<u64>());
    let names = ["first", "second", "named", "kept"].map(|it| format!("{trial}-{it}-{cap}"));
    let tried = try_all(folder, &names);
    for name in names {
        unlinkat(folder, name, AtFlags::empty()).ok();
    }
    tried
}

/// Whether the disk of `folder` can have this name. exFAT and SMB forbid some signs.
pub fn takes_name(folder: &File, name: &str) -> io::Result<bool> {
    let is_portable = |sign: char| sign.is_ascii_alphanumeric() || "._-".contains(sign);
    let signs = BTreeSet::from_iter(name.chars().filter(|it| !is_portable(*it)));
    if signs.is_empty() {
        return Ok(true);
    }
    let signs = String::from_iter(signs.into_iter().take(SIGNS));
    let trial = format!("{STAGED_PREFIX}trial-{signs}-{:016x}", rand::random::<u64>());
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    match openat(folder, &trial, flags, Mode::from_raw_mode(0o600)).map(drop) {
        Ok(()) => Ok(unlinkat(folder, &trial, AtFlags::empty()).map(|()| true)?),
        Err(Errno::INVAL | Errno::NOENT | Errno::ILSEQ) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// False for a disk that shows every file with one mode, such as exFAT. The trial file is named as above.
pub fn keeps_modes(folder: &File, cap: CapId) -> io::Result<bool> {
    let name = format!("{STAGED_PREFIX}trial-{:016x}-{cap}", rand::random::<u64>());
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let file = openat(folder, &name, flags, Mode::from_raw_mode(0o600))?;
    let takes = |mode| {
        fchmod(&file, Mode::from_raw_mode(mode)).is_ok()
            && fstat(&file).is_ok_and(|it| it.st_mode & 0o100 == mode & 0o100)
    };
    let keeps = takes(0o700) && takes(0o600);
    drop(file);
    Ok(unlinkat(folder, &name, AtFlags::empty()).map(|()| keeps)?)
}

fn try_all(folder: &File, names: &[String; 4]) -> io::Result<()> {
    let open = |name: &str, flags| -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(openat(folder, name, flags, Mode::from_raw_mode(0o666))?.into())
    };
    let write = |file: File, text: &[u8], offset| {
        file.write_all_at(text, offset).and_then(|()| file.sync_all())
    };
    for name in &names[..2] {
        let file = open(name, OFlags::RDWR | OFlags::CREATE | OFlags::EXCL)?;
        write(file, b"one", 0).map_err(cannot("write and sync a file"))?;
    }
    let resumed = open(&names[1], OFlags::RDWR).and_then(|file| write(file, b" two", 3));
    resumed.map_err(cannot("go on with a file that was closed"))?;
    let [first, second, named, kept] = names.each_ref().map(|it| (folder.as_fd(), Path::new(it)));
    let renamed = rename_if_free(first, named).and_then(|()| replace(second, named, kept));
    renamed
        .and_then(|()| durable::sync_folder(folder))
        .map_err(cannot("rename a file without replacing another"))?;
    let mut text = String::new();
    let read = open(&names[2], OFlags::RDONLY).and_then(|mut it| it.read_to_string(&mut text));
    let read = read.and_then(|_| match &*text {
        "one two" => Ok(()),
        _ => Err(io::Error::other("it has other bytes")),
    });
    read.map_err(cannot("read back a file that it has renamed"))
}

fn cannot(what: &'static str) -> impl Fn(io::Error) -> io::Error {
    move |error| match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => error,
        _ => io::Error::new(UNFIT_DISK, format!("its disk cannot {what} ({error})")),
    }
}
