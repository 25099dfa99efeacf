//! Records which home a store outside it belongs to.
//!
//! A copy of a home has the same key, and its links lead to the same stores. In a rehearsed restore
//! that copy is in another group, whose ledger does not know what the first group still needs.

use std::ffi::OsString;
use std::fs;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use countdown_content::STORES;
use countdown_host::durable;
use countdown_model::Name;
use countdown_wire::Home;

/// A file among a store's marks that holds the path of a home.
pub(crate) struct FirstHome<'a> {
    pub file: PathBuf,
    /// Without links.
    pub store: &'a Path,
    pub share: &'a Name,
}

impl FirstHome<'_> {
    /// Records `home`, unless the recorded home still leads to the store.
    pub fn record(&self, home: &Home) -> io::Result<()> {
        if self.find().is_none() {
            fs::write(&self.file, home.path().canonicalize()?.into_os_string().into_vec())?;
            durable::sync_path(&self.file)?;
        }
        Ok(())
    }

    /// Whether the recorded home still leads to the store, and is not in the group of `home`.
    pub fn is_in_another_group_than(&self, home: &Home) -> bool {
        let group = |home: &Home| Some(home.roster().ok()??.group);
        let other = self.find().filter(|it| home.path().canonicalize().is_ok_and(|own| own != *it));
        other.is_some_and(|it| group(&Home::new(it)) != group(home))
    }

    fn find(&self) -> Option<PathBuf> {
        let home = PathBuf::from(OsString::from_vec(fs::read(&self.file).ok()?));
        let leads_here = match home.join(STORES).join(self.share.as_str()).canonicalize() {
            Ok(store) => store == self.store,
            // Another user may rehearse with a copy of a home that it cannot enter.
            Err(error) => error.kind() == io::ErrorKind::PermissionDenied,
        };
        (home.is_absolute() && leads_here).then_some(home)
    }
}
