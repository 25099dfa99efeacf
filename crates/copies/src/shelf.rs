//! Where a download puts the submitted files that the share has gone back on.
//!
//! It is one folder at the copy's top, so that a folder which has left the share leaves the copy too. Nothing
//! publishes it.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use countdown_content::KEPT_PREFIX;
use countdown_host::durable;
use countdown_model::SharePath;
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, mkdirat, renameat};
use rustix::io::Errno;

use super::working::open_in;

pub(super) struct Shelf {
    top: Arc<OwnedFd>,
    /// The name of this download's folder, once it has made one.
    name: Mutex<Option<String>>,
}

impl Shelf {
    pub fn at(top: Arc<OwnedFd>) -> Self {
        Self { top, name: Mutex::default() }
    }

    /// Moves `name` in `folder`, which was at `path`. Gives its new path in the copy.
    pub fn take(&self, folder: &OwnedFd, name: &OsStr, path: &SharePath) -> io::Result<String> {
        let (shelf, mut at) = (self.name()?, self.top.try_clone()?);
        let above = path.parent().unwrap_or_default();
        for part in [shelf.as_str()].into_iter().chain(above.parts()) {
            make_folder(&at, part)?;
            at = open_in(&at, part, OFlags::DIRECTORY)?.into();
        }
        renameat(folder, name, &at, path.name())?;
        // The name is what the user is told, so it stands even if this fails.
        durable::sync_folder(&File::from(at)).ok();
        Ok(format!("{shelf}/{}", path.as_str()))
    }

    fn name(&self) -> io::Result<String> {
        let (mut name, mut number) = (self.name.lock(), 0);
        while name.is_none() {
            number += 1;
            let free = format!("{KEPT_PREFIX}{number}");
            *name = make_folder(&self.top, &free)?.then_some(free);
        }
        Ok(name.clone().unwrap_or_default())
    }
}

/// False if the name is taken. Only the user can enter it, as the files leave their folders' protection.
fn make_folder(above: &OwnedFd, name: &str) -> io::Result<bool> {
    match mkdirat(above, name, Mode::RWXU) {
        Err(Errno::EXIST) => Ok(false),
        made => {
            made?;
            durable::sync_folder(&open_in(above, ".", OFlags::DIRECTORY)?).map(|()| true)
        }
    }
}
