//! The files that publications have replaced or deleted, so that no stale copy brings one back unawares.
//!
//! A file is known only by a trace, which its publisher has hashed from its path and content.

use countdown_model::ShareId;
use countdown_model::limits::TRACES_BY_DEVICE;
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

type File = (ShareId, u64);
/// A device, and the count of traces that it had recorded before.
type Turn = (DeviceRef, u64);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Replacements {
    /// Each with the number of the version that replaced it last.
    #[serde(deserialize_with = "countdown_tables::map")]
    files: imbl::OrdMap<File, (Turn, u64)>,
    #[serde(deserialize_with = "countdown_tables::map")]
    turns: imbl::OrdMap<Turn, File>,
}

impl Replacements {
    /// The device and the version that replaced `file` last.
    pub fn of(&self, file: File) -> Option<(DeviceRef, u64)> {
        self.files.get(&file).map(|&((by, _), number)| (by, number))
    }

    /// A device that has too many loses its oldest, and never another's. Returns the share and the
    /// version of the trace that was dropped.
    pub fn add(&mut self, by: DeviceRef, file: File, number: u64) -> Option<(ShareId, u64)> {
        if let Some((turn, _)) = self.files.get(&file) {
            self.turns.remove(turn);
        }
        let last = self.turns.get_prev(&(by, u64::MAX)).filter(|(turn, _)| turn.0 == by);
        let count = last.map_or(0, |(turn, _)| turn.1 + 1);
        self.files.insert(file, ((by, count), number));
        self.turns.insert((by, count), file);
        let oldest = self.turns.remove(&(by, count.checked_sub(TRACES_BY_DEVICE)?))?;
        self.files.remove(&oldest).map(|(_, number)| (oldest.0, number))
    }

    pub fn add_up(&self) -> bool {
        self.files.len() == self.turns.len()
            && self.files.iter().all(|(file, (turn, _))| self.turns.get(turn) == Some(file))
    }
}
