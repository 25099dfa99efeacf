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

    /// If the link's `units` cannot pay for all its uploads, those that nobody is sending make way, the
    /// stalest first.
    pub fn add(&self, folder: &Path, plan: Plan, units: u64) -> Result<Arc<Upload>, Refusal> {
        let _changing = self.changing.lock();
        let (mut needed, mut idle) = (plan.price, Vec::new());
        for other in folders_in(folder.parent().unwrap_or(folder)) {
            match self.open(&other) {
                Ok(_) | Err(_) if spool::delivered_as(&other).is_some() => _ = spool::clear(&other),
                // It is being paid for already.
                Ok(upload) if upload.turn.try_lock().is_err() => {}
                Ok(upload) if Arc::strong_count(&upload) > 1 => needed += upload.spool.plan.price,
                Ok(it) => idle.push((it.spool.last_written().ok(), it.spool.plan.price, other)),
                Err(error) if error.kind() == ErrorKind::NotFound => _ = spool::clear(&other),
                Err(error) => return Err(fault(error)),
            }
        }
        let mut spare = units.checked_sub(needed).ok_or(Refusal::Exhausted)?;
        idle.sort();
        for (_, price, other) in idle.into_iter().rev() {
            match spare.checked_sub(price) {
                Some(rest) => spare = rest,
                None => spool::clear(&other).map_err(fault)?,
            }
        }
        Ok(self.hold(folder, Spool::create(folder.into(), plan).map_err(fault)?))
    }

    /// The links that have had uploads.
    pub fn links(&self) -> Vec<Hash> {
        folders_in(&self.folder).filter_map(|it| it.file_name()?.to_str()?.parse().ok()).collect()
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
