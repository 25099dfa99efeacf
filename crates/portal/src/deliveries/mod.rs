//! Tells when every byte of a file has been sent under one link, in one reply or in several.
//!
//! Each chunk is logged before it leaves. So however a reply or the portal ends, the viewer has no
//! byte that the sums lack, and a download that it resumes is recorded. A reply that is cut off takes
//! back what is known not to have left. Bytes of which that is not known are *unsure*: a file that is
//! whole only with them is reported as unconfirmed.

mod layers;
mod log;
mod sums;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use countdown_client::FileEntry;
use countdown_model::{CapId, Hash, SharePath};
use parking_lot::Mutex;

use self::log::Log;
use self::sums::{Event, File, Sums};
use crate::outbox::Outbox;

pub struct Deliveries {
    state: Mutex<(Sums, Log)>,
    outbox: Outbox,
}

/// One reply's part in a delivery. The reply has ended when this is dropped.
pub struct Tally {
    deliveries: Arc<Deliveries>,
    reply: u64,
    is_complete: bool,
    /// How many of its last bytes may not have left.
    unsure: u64,
}

impl Deliveries {
    /// Carries on from the log at `path`.
    pub fn open(path: PathBuf, outbox: Outbox) -> Arc<Self> {
        let mut sums = Sums::new();
        // A kill may have come between the last event and its post. The group ignores a repeat.
        let last = log::read(&path).fold(None, |_, event| sums.apply(event));
        let killed_at = path.metadata().and_then(|it| it.modified()).map_or(0, unix_ms);
        let cut_off = sums.ends_at_a_kill(killed_at).into_iter().filter_map(|it| sums.apply(it));
        last.into_iter().chain(cut_off).for_each(|sent| outbox.post(sent));
        let deliveries = Arc::new(Self { state: Mutex::new((sums, Log::new(path))), outbox });
        deliveries.rewrite_log();
        deliveries
    }

    /// Shortens the log, and mends it if a write has failed.
    pub fn rewrite_log(&self) {
        let (sums, log) = &mut *self.state.lock();
        log.rewrite(sums);
    }

    /// `link` is the capability that the secret with this hash stands for now.
    pub fn tally(
        self: &Arc<Self>,
        secret_hash: Hash,
        link: CapId,
        path: SharePath,
        entry: FileEntry,
    ) -> Tally {
        let key = blake3::keyed_hash(&secret_hash.0, format!("{}{path}", entry.hash).as_bytes());
        let file = File { key: Hash(key.into()), link, path, hash: entry.hash, bytes: entry.size };
        let reply = rand::random();
        self.note(Event::Began { reply, file, sent: Default::default() });
        Tally { deliveries: self.clone(), reply, is_complete: false, unsure: u64::MAX }
    }

    fn note(&self, event: Event) {
        let (sums, log) = &mut *self.state.lock();
        log.append(&event);
        sums.apply(event).into_iter().for_each(|sent| self.outbox.post(sent));
        if log.is_due() {
            log.rewrite(sums);
        }
    }
}

impl Tally {
    /// The server is about to be given `chunk`.
    pub fn add(&self, chunk: Range<u64>) {
        self.deliveries.note(Event::Sending { reply: self.reply, chunk });
    }

    /// Of the last bytes that the server was given, `lost` will never leave, and `unsure` before those may not.
    pub fn cut_off(mut self, lost: u64, unsure: u64) {
        self.deliveries.note(Event::Unsent { reply: self.reply, bytes: lost });
        self.unsure = unsure;
    }

    /// The whole reply has left the machine.
    pub fn complete(mut self) {
        (self.is_complete, self.unsure) = (true, 0);
    }
}

impl Drop for Tally {
    fn drop(&mut self) {
        let Self { reply, is_complete, unsure, .. } = *self;
        self.deliveries.note(Event::Ended {
            reply,
            is_complete,
            unsure,
            unix_ms: unix_ms(SystemTime::now()),
        });
    }
}

fn unix_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |it| it.as_millis() as u64)
}
