//! The [`Stakes`] of each capability that one cache reads under. None risks another's units.

use std::sync::Arc;

use countdown_model::SharePath;

use super::stake_log::StakeLog;
use super::stakes::{Guessed, Stakes};
use crate::Capability;
use crate::joint::Payers;

pub(super) struct Accounts {
    payers: Option<Arc<Payers>>,
    /// In the order of [`Capability::each`].
    pub all: Vec<Stakes>,
}

impl Accounts {
    pub fn new(capability: &Capability) -> Self {
        let log = |part: &Capability| StakeLog::open(part.cache_dir()?, part.id()).ok();
        let all = capability.each().iter().map(|part| Stakes::new(log(part))).collect();
        Self { payers: capability.payers().cloned(), all }
    }

    /// Those of the capability that pays for `path` now.
    pub fn of(&mut self, path: &SharePath) -> &mut Stakes {
        &mut self.all[self.payers.as_ref().map_or(0, |it| it.first(path))]
    }

    /// The disk may lose anyone's blocks.
    pub fn losable_blocks(&self) -> u64 {
        self.all.iter().map(Stakes::losable_blocks).min().unwrap_or(0)
    }

    /// A guess stays with the capability that made it, whichever pays now.
    pub fn guessed(&self, block: &(SharePath, u64)) -> Option<Guessed> {
        self.all.iter().find_map(|it| it.guessed(block))
    }

    pub fn on_refused(&mut self, block: &(SharePath, u64)) {
        self.all.iter_mut().for_each(|it| it.on_refused(block));
    }

    pub fn on_wanted(&mut self, block: &(SharePath, u64), is_there: bool) {
        self.all.iter_mut().for_each(|it| it.on_wanted(block, is_there));
    }
}
