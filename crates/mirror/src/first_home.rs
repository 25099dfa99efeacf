//! Records which home a store outside it belongs to.
//!
//! A copy of a home has the same key, and its links lead to the same stores. In a rehearsed restore
//! that copy is in another group, whose ledger does not know what the first group still needs. So a
//! store passes to another group only with the very home that it has recorded.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use countdown_content::STORES;
use countdown_host::durable;
use countdown_model::{GroupId, Name};
use countdown_wire::Home;

/// A file among a store's marks. It holds `GROUP INODE PATH` of a home, or only `GROUP`.
pub(crate) struct FirstHome<'a> {
    pub file: PathBuf,
    /// Without links.
    pub store: &'a Path,
    pub share: &'a Name,
}

struct Recorded {
    /// The group that last used the store.
    group: GroupId,
    /// The home's inode and path. Another machine may have a copy of the home at the same path.
    home: Option<(u64, PathBuf)>,
}

impl FirstHome<'_> {
    /// Records `home` and its group, unless another recorded home still leads to the store.
    pub fn record(&self, home: &Home) -> io::Result<()> {
        let Some(group) = group_of(home) else { return Ok(()) };
        let path = home.path().canonicalize()?;
        let inode = path.metadata()?.ino();
        let text = [format!("{group} {inode} ").as_bytes(), path.as_os_str().as_bytes()].concat();
        let is_settled = |it: Recorded| match self.find(&it) {
            Some(found) => found != path || it.group == group,
            None => false,
        };
        if !self.read().is_some_and(is_settled) {
            fs::write(&self.file, text)?;
            durable::sync_path(&self.file)?;
        }
        Ok(())
    }

    /// Records only `group`, in a store that has no record, as one of release 0.6.
    pub fn record_group(&self, group: GroupId) -> io::Result<()> {
        File::create_new(&self.file)?.write_all(group.to_string().as_bytes())?;
        durable::sync_path(&self.file)
    }

    /// Whether the store's group is not that of `home`. The store is in the group of the recorded
    /// home, or in the recorded group if that home cannot be found.
    pub fn is_in_another_group_than(&self, home: &Home) -> bool {
        self.read().is_some_and(|recorded| match self.find(&recorded) {
            Some(found) if home.path().canonicalize().is_ok_and(|own| own == found) => false,
            Some(found) => group_of(&Home::new(found)) != group_of(home),
            None => Some(recorded.group) != group_of(home),
        })
    }

    fn read(&self) -> Option<Recorded> {
        let text = fs::read(&self.file).ok()?;
        let mut words = text.splitn(3, |byte| *byte == b' ');
        let mut word = || str::from_utf8(words.next()?).ok();
        let (group, inode) = (word()?.parse().ok()?, word().and_then(|it| it.parse().ok()));
        Some(Recorded {
            group,
            home: inode.zip(words.next().map(|it| OsStr::from_bytes(it).into())),
        })
    }

    /// The recorded home, if that is still in its place and leads to the store.
    fn find(&self, recorded: &Recorded) -> Option<PathBuf> {
        let (inode, home) = recorded.home.as_ref()?;
        let leads_here = match home.join(STORES).join(self.share.as_str()).canonicalize() {
            Ok(store) => store == self.store && home.metadata().is_ok_and(|it| it.ino() == *inode),
            // Another user may rehearse with a copy of a home that it cannot enter.
            Err(error) => error.kind() == io::ErrorKind::PermissionDenied,
        };
        (home.is_absolute() && leads_here).then(|| home.clone())
    }
}

fn group_of(home: &Home) -> Option<GroupId> {
    Some(home.roster().ok()??.group)
}
