//! Keeps a download from displacing what its folder has published since the download's version.
//!
//! Such a file, as a delivery, may have no other copy yet.

use std::io;

use countdown_host::Turn;
use countdown_model::{Refusal, SharePath};
use countdown_publishing::LaterWork;
use parking_lot::{Mutex, MutexGuard};

/// `None` for a folder that has no record, and so has published nothing.
#[derive(Default)]
pub(super) struct LaterCheck(pub Option<Mutex<LaterWork>>);

/// While this lives, nothing is published from the folder or delivered into it.
#[must_use]
pub(super) struct DisplacePermit<'a> {
    _turn: Option<(Option<Turn>, MutexGuard<'a, LaterWork>)>,
}

impl LaterCheck {
    /// Whether the folder has a record, and so may publish to the share.
    pub fn may_publish(&self) -> bool {
        self.0.is_some()
    }

    /// Waits for the folder's turn. `None` if the file at `path` is from a later version.
    pub fn permit(&self, path: &SharePath) -> io::Result<Option<DisplacePermit<'_>>> {
        let Some(later) = &self.0 else { return Ok(Some(DisplacePermit { _turn: None })) };
        let mut later = later.lock();
        let turn = later.take_turn()?;
        Ok((!later.has(path)).then_some(DisplacePermit { _turn: Some((turn, later)) }))
    }
}

pub(super) fn is_later_work(path: &SharePath) -> Refusal {
    Refusal::BadInput(format!(
        "`{path}` was published from the destination and may be later work than this version, so \
         it stays; to go back to this version, move it away first"
    ))
}
