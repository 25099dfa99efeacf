//! The first step of an orderly stop: each session tells its reader, and holds the stop up until that has moved.

use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::mpsc;

use crate::shared_budget::{Hold, Mail};

/// The mailboxes of all sessions. `None` once the peer is leaving.
pub struct Sessions(Mutex<Option<Slab<mpsc::UnboundedSender<Mail>>>>);

/// One session's part.
pub struct Parting {
    place: Option<usize>,
    must_tell: bool,
    hold: Option<Hold>,
    has_moved: bool,
}

impl Sessions {
    pub fn new() -> Self {
        Self(Mutex::new(Some(Slab::new())))
    }

    /// A latecomer is told too, but not waited for, or a stream of them would hold up the stop.
    pub fn enter(&self, mailbox: &mpsc::UnboundedSender<Mail>) -> Parting {
        let place = self.0.lock().as_mut().map(|all| all.insert(mailbox.clone()));
        Parting { place, must_tell: place.is_none(), hold: None, has_moved: false }
    }

    pub fn leave(&self, parting: &Parting) {
        if let (Some(all), Some(place)) = (&mut *self.0.lock(), parting.place) {
            all.remove(place);
        }
    }

    /// Returns when no session needs the peer any more.
    pub async fn send_away(&self) {
        let (hold, mut holds) = mpsc::channel(1);
        let all = self.0.lock().take();
        for (_, mailbox) in all.into_iter().flatten() {
            _ = mailbox.send(Mail::Leaving(hold.clone()));
        }
        drop(hold);
        holds.recv().await;
    }
}

impl Parting {
    pub fn on_leaving(&mut self, hold: Hold) {
        (self.must_tell, self.hold) = (true, Some(hold));
    }

    pub fn on_moved(&mut self) {
        self.has_moved = true;
    }

    /// To be called after each flush. Returns whether to tell the reader now.
    pub fn advance(&mut self, is_reading: bool, is_owed_replies: bool) -> bool {
        if !is_owed_replies && (self.has_moved || !is_reading) {
            self.hold = None;
        }
        is_reading && std::mem::take(&mut self.must_tell)
    }
}
