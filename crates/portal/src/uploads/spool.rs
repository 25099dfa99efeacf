//! One upload on the portal's disk, until it is delivered. Every call here blocks.
//!
//! | In its folder | Holds |
//! |---|---|
//! | `plan.json` | The [`Plan`]. It is written last, so a folder without one is rubbish |
//! | `files/` | What will be delivered |
//! | `pieces` | A byte for each piece, which is set once that piece is synced |
//! | `attempt` | The name under which it was handed to the receiver, or zeros if that is known to have failed |
//! | `undelivered` | The name of its folder in the share |
//! | `delivered` | That file, renamed. The others are then deleted |
//!
//! A delivery makes no file here, so it frees a full disk too.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use countdown_host::files;
use countdown_model::writing::DeliveryName;

use super::plan::{Item, Place, Plan};

const PLAN: &str = "plan.json";
const FILES: &str = "files";
const PIECES: &str = "pieces";
const ATTEMPT: &str = "attempt";
const UNDELIVERED: &str = "undelivered";
const DELIVERED: &str = "delivered";

pub struct Spool {
    folder: PathBuf,
    pub plan: Plan,
}

impl Spool {
    pub fn create(folder: PathBuf, plan: Plan) -> io::Result<Self> {
        let spool = Self { folder, plan };
        spool.lay_out().inspect_err(|_| _ = fs::remove_dir_all(&spool.folder))?;
        Ok(spool)
    }

    fn lay_out(&self) -> io::Result<()> {
        files::private_folder(&self.folder)?;
        for Item(name, size) in &self.plan.items {
            let path = self.files().join(name.text());
            fs::create_dir_all(path.parent().filter(|_| size.is_some()).unwrap_or(&path))?;
            size.map(|_| File::create_new(&path)).transpose()?;
        }
        File::create_new(self.folder.join(PIECES))?.set_len(self.plan.pieces())?;
        files::replace(&self.folder.join(ATTEMPT), &[0; 8])?;
        files::replace(&self.folder.join(UNDELIVERED), self.plan.folder.path().name().as_bytes())?;
        files::replace(&self.folder.join(PLAN), &serde_json::to_vec(&self.plan)?)
    }

    pub fn open(folder: PathBuf) -> io::Result<Self> {
        Ok(Self { plan: serde_json::from_slice(&fs::read(folder.join(PLAN))?)?, folder })
    }

    pub fn files(&self) -> PathBuf {
        self.folder.join(FILES)
    }

    /// A piece that is there stays as it is, since a delivery may be reading it.
    pub fn write(&self, piece: u64, place: &Place, bytes: &[u8]) -> io::Result<()> {
        let pieces = File::options().read(true).write(true).open(self.folder.join(PIECES))?;
        let mut is_there = [0];
        pieces.read_exact_at(&mut is_there, piece)?;
        if is_there == [0] {
            let file = File::options().write(true).open(self.files().join(place.file))?;
            file.write_all_at(bytes, place.offset)?;
            file.sync_data()?;
            pieces.write_all_at(&[1], piece)?;
        }
        Ok(())
    }

    pub fn missing(&self) -> io::Result<Vec<u64>> {
        let pieces = fs::read(self.folder.join(PIECES))?;
        let is_missing = |piece: &u64| pieces.get(*piece as usize) != Some(&1);
        Ok((0..self.plan.pieces()).filter(is_missing).collect())
    }

    pub fn missing_bytes(&self) -> io::Result<u64> {
        let places = self.missing()?.into_iter().filter_map(|it| self.plan.place_of(it));
        Ok(places.map(|it| it.length).sum())
    }

    pub fn new_attempt(&self) -> io::Result<DeliveryName> {
        let name = DeliveryName::new(SystemTime::now(), rand::random_range(1..=u32::MAX));
        self.write_attempt(name.0).map(|()| name)
    }

    pub fn on_unpublished(&self) -> io::Result<()> {
        self.write_attempt(0)
    }

    pub fn open_attempt(&self) -> io::Result<Option<DeliveryName>> {
        open_attempt(&self.folder)
    }

    fn write_attempt(&self, name: u64) -> io::Result<()> {
        let file = File::options().write(true).open(self.folder.join(ATTEMPT))?;
        file.write_all_at(&name.to_le_bytes(), 0)?;
        file.sync_data()
    }

    /// Whether every item is there with its size. A power cut may have taken some names.
    pub fn is_whole(&self) -> bool {
        self.plan.items.iter().all(|Item(name, size)| {
            let found = fs::metadata(self.files().join(name.text()));
            found.is_ok_and(|it| it.is_file().then_some(it.len()) == *size)
        })
    }

    pub fn last_written(&self) -> io::Result<SystemTime> {
        fs::metadata(self.folder.join(PIECES))?.modified()
    }

    pub fn on_delivered(&self) -> io::Result<()> {
        fs::rename(self.folder.join(UNDELIVERED), self.folder.join(DELIVERED))?;
        File::open(&self.folder)?.sync_all()?;
        clear(&self.folder)
    }
}

/// The delivery of the upload in `folder` whose fate is not noted, if there is one.
pub fn open_attempt(folder: &Path) -> io::Result<Option<DeliveryName>> {
    let mut bytes = [0; 8];
    File::open(folder.join(ATTEMPT))?.read_exact_at(&mut bytes, 0)?;
    Ok((bytes != [0; 8]).then(|| DeliveryName(u64::from_le_bytes(bytes))))
}

/// The name that the upload in `folder` got, if it is delivered.
pub fn delivered_as(folder: &Path) -> Option<String> {
    fs::read_to_string(folder.join(DELIVERED)).ok()
}

/// Deletes all but the note of its delivery.
pub fn clear(folder: &Path) -> io::Result<()> {
    let gone = |done: io::Result<()>| match done {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        done => done,
    };
    for name in [PLAN, PIECES, ATTEMPT, UNDELIVERED] {
        gone(fs::remove_file(folder.join(name)))?;
    }
    gone(fs::remove_dir_all(folder.join(FILES)))?;
    _ = fs::remove_dir(folder);
    Ok(())
}
