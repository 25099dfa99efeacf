//! All unfinished uploads. Those of one link take no more of the disk than its count could deliver.

use std::collections::HashMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use countdown_model::{Hash, Refusal};
use parking_lot::Mutex;

use super::plan::Plan;
use super::spool::{self, Spool};

/// It has a folder for each link, and in that one for each upload. Both are named by their secrets' hashes.
pub struct Store {
    folder: PathBuf,
    /// Those that a connection or a delivery holds.
    in_use: Mutex<HashMap<PathBuf, Weak<Upload>>>,
    /// Held while uploads are added or dropped.
    changing: Mutex<()>,
}

pub struct Upload {
    pub spool: Spool,
    /// Held while it is delivered.
    pub turn: tokio::sync::Mutex<()>,
}

/// Every call blocks.
impl Store {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, in_use: Mutex::default(), changing: Mutex::default() }
    }

    pub fn folder_of(&self, link: Hash, secret: &str) -> PathBuf {
        self.folder.join(link.to_string()).join(blake3::hash(secret.as_bytes()).to_string())
    }

    pub fn open(&self, folder: &Path) -> io::Result<Arc<Upload>> {
        let held = self.in_use.lock().get(folder).and_then(Weak::upgrade);
        held.map_or_else(|| Ok(self.hold(folder, Spool::open(folder.into())?)), Ok)
    }

    fn hold(&self, folder: &Path, spool: Spool) -> Arc<Upload> {
        let mut in_use = self.in_use.lock();
        in_use.retain(|_, it| it.strong_count() > 0);
        let held = in_use.get(folder).and_then(Weak::upgrade);
        let upload = held.unwrap_or_else(|| Arc::new(Upload { spool, turn: Default::default() }));
        in_use.insert(folder.into(), Arc::downgrade(&upload));
        upload
    }

    /// The free bytes of its disk.
    pub fn free_bytes(&self) -> io::Result<u64> {
        countdown_host::files::private_folder(&self.folder)?;
        let disk = rustix::fs::statvfs(&self.folder)?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// If the link's `units` or the `free` bytes are too few for all its uploads, those that nobody is
    /// sending make way, the stalest first. None does for an upload that is refused.
    pub fn add(
        &self,
        folder: &Path,
        plan: Plan,
        units: u64,
        free: u64,
    ) -> Result<Arc<Upload>, Refusal> {
        let _changing = self.changing.lock();
        let held = Vec::from_iter(self.in_use.lock().values().filter_map(Weak::upgrade));
        let awaited = held.into_iter().map(|it| it.spool.missing_bytes().unwrap_or(0));
        let needed_bytes = awaited.fold(plan.bytes(), u64::saturating_add);
        let (mut needed, mut idle) = (plan.price, Vec::new());
        for other in folders_in(folder.parent().unwrap_or(folder)) {
            match self.open(&other) {
                Ok(_) | Err(_) if spool::delivered_as(&other).is_some() => _ = spool::clear(&other),
                // It is being paid for already.
                Ok(upload) if upload.turn.try_lock().is_err() => {}
                Ok(upload) if Arc::strong_count(&upload) > 1 => needed += upload.spool.plan.price,
                Ok(upload) => {
                    let plan = &upload.spool.plan;
                    let bytes = upload.spool.missing_bytes().map_or(0, |it| plan.bytes() - it);
                    idle.push((upload.spool.last_written().ok(), plan.price, bytes, other));
                }
                Err(error) if error.kind() == ErrorKind::NotFound => _ = spool::clear(&other),
                Err(error) => return Err(fault(error)),
            }
        }
        let mut spare_units = units.checked_sub(needed).ok_or(Refusal::Exhausted)?;
        let most_free = idle.iter().map(|(_, _, bytes, _)| *bytes).fold(free, u64::saturating_add);
        let full = || fault(ErrorKind::StorageFull.into());
        let mut spare_bytes = most_free.checked_sub(needed_bytes).ok_or_else(full)?;
        idle.sort();
        for (_, price, bytes, other) in idle.into_iter().rev() {
            match spare_units.checked_sub(price).zip(spare_bytes.checked_sub(bytes)) {
                Some(rest) => (spare_units, spare_bytes) = rest,
                None => spool::clear(&other).map_err(fault)?,
            }
        }
        Ok(self.hold(folder, Spool::create(folder.into(), plan).map_err(fault)?))
    }

    /// The links that have had uploads.
    pub fn links(&self) -> Vec<Hash> {
        folders_in(&self.folder).filter_map(|it| it.file_name()?.to_str()?.parse().ok()).collect()
    }

    /// The uploads whose delivery was cut short, or is under way.
    pub fn attempted(&self) -> Vec<Arc<Upload>> {
        let all = folders_in(&self.folder).flat_map(|link| Vec::from_iter(folders_in(&link)));
        let attempted = all.filter(|it| matches!(spool::open_attempt(it), Ok(Some(_))));
        attempted.filter_map(|it| self.open(&it).ok()).collect()
    }

    pub fn forget(&self, link: Hash) {
        let _changing = self.changing.lock();
        _ = fs::remove_dir_all(self.folder.join(link.to_string()));
    }
}

fn folders_in(folder: &Path) -> impl Iterator<Item = PathBuf> {
    folder.read_dir().into_iter().flatten().flatten().map(|it| it.path())
}

/// What is gone has made way, or was lost. The page then begins anew.
pub fn fault(error: io::Error) -> Refusal {
    match error.kind() {
        ErrorKind::NotFound => Refusal::NoSuchPath(Default::default()),
        ErrorKind::InvalidFilename => Refusal::BadInput("a path is too long".into()),
        _ => Refusal::LocalFault(format!("cannot keep an upload in the portal's home: {error}")),
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::Outcome;

    use super::super::plan::Item;
    use super::*;

    #[test]
    fn a_small_disk_goes_to_the_uploads_that_are_being_sent() {
        let disk = tempfile::tempdir().unwrap();
        let store = Store::new(disk.path().into());
        let add = |name: &str, size, free| {
            let items = vec![Item("a".parse().unwrap(), Some(size))];
            let plan = Plan::new("inbox/one".parse().unwrap(), items).unwrap();
            store.add(&disk.path().join(name), plan, 1_000, free).map_err(|it| it.outcome())
        };
        let is_kept = || store.open(&disk.path().join("link/first")).is_ok();
        let first = add("link/first", 60, 100).unwrap();
        // Otherwise each would fill half of the disk, and neither could end.
        for second in ["link/second", "other/second"] {
            assert_eq!(add(second, 60, 100).err(), Some(Outcome::LocalFault));
        }
        first.spool.write(0, &first.spool.plan.place_of(0).unwrap(), &[1; 60]).unwrap();
        assert!(add("link/second", 60, 40).is_err());
        drop(first);
        assert!(
            add("link/small", 40, 40).is_ok() && add("link/huge", 101, 40).is_err() && is_kept()
        );
        assert!(add("link/again", 60, 40).is_ok() && !is_kept());
    }
}
