//! When each member was last connected to this grantor. No I/O.
//!
//! It is noted when a connection opens and closes, so it costs no entry of the log and no packet.
//! Whoever wants to know asks every grantor. A record counts only from the last moment at which the
//! group may have lost contacts: a crash, a disk that may be old, or the removal of a grantor.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use countdown_model::contact::{Contact, Contacts};
use countdown_model::{DeviceId, Release};
use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const MAGIC: &[u8] = b"CDCONTACTS1";

pub struct ContactBook {
    /// Milliseconds since 1970.
    clock: fn() -> u64,
    record: Mutex<Record>,
    /// When this run last learned of lost contacts. No record that is loaded counts from earlier.
    lapse_ms: AtomicU64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Record {
    began_ms: u64,
    devices: HashMap<DeviceId, LastSeen>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LastSeen {
    at_ms: u64,
    release: Release,
    connections: u32,
}

/// The device counts as connected until this is dropped.
pub struct Visit<'a>(&'a ContactBook, DeviceId);

impl ContactBook {
    pub fn new(clock: fn() -> u64) -> Self {
        Self {
            clock,
            lapse_ms: 0.into(),
            record: Mutex::new(Record { began_ms: clock(), devices: HashMap::default() }),
        }
    }

    /// Only for a key that the group knows, as other keys cost nothing.
    pub fn visit(&self, device: DeviceId, release: Release) -> Visit<'_> {
        let (at_ms, devices) = ((self.clock)(), &mut self.record.lock().devices);
        let connections = devices.get(&device).map_or(0, |it| it.connections) + 1;
        devices.insert(device, LastSeen { at_ms, release, connections });
        Visit(self, device)
    }

    /// Contacts until now may be on no grantor's record.
    pub fn note_lapse(&self) {
        self.lapse_ms.store((self.clock)(), Relaxed);
    }

    fn began_ms(&self, record: &Record) -> u64 {
        record.began_ms.max(self.lapse_ms.load(Relaxed))
    }

    pub fn of(&self, devices: &[DeviceId]) -> Contacts {
        let (now, record) = ((self.clock)(), self.record.lock());
        let age = |then: u64| Duration::from_millis(now.saturating_sub(then));
        let contact = |it: &LastSeen| Contact { ago: age(it.as_of(now)), release: it.release };
        let devices = devices.iter().map(|it| record.devices.get(it).map(contact)).collect();
        Contacts { recorded_for: age(self.began_ms(&record)), devices }
    }

    /// Forgets the devices that are no members any more, and gives the rest for [`Self::load`].
    /// Unless this `is_last` in its run, contacts may follow that it lacks, so it vouches for no time.
    pub fn store(&self, is_last: bool, is_member: impl Fn(DeviceId) -> bool) -> Vec<u8> {
        let mut copy = self.record.lock().clone();
        copy.began_ms = if is_last { self.began_ms(&copy) } else { u64::MAX };
        for (device, _) in copy.devices.extract_if(|device, _| !is_member(*device)) {
            let devices = &mut self.record.lock().devices;
            if devices.get(&device).is_some_and(|it| it.connections == 0) {
                devices.remove(&device);
            }
        }
        let body = postcard::to_extend(&copy, Vec::new()).expect("plain data encodes");
        [MAGIC, blake3::hash(&body).as_bytes(), &body].concat()
    }

    /// Adds what an earlier run stored. If that is damaged, the record begins with this run.
    ///
    /// A device that was connected then counts as heard now, or an outage would make a whole fleet idle.
    pub fn load(&self, stored: &[u8]) -> Option<()> {
        let (hash, body) = stored.strip_prefix(MAGIC)?.split_first_chunk()?;
        let is_whole = blake3::hash(body).as_bytes() == hash;
        let earlier: Record = is_whole.then(|| postcard::from_bytes(body).ok())??;
        let (now, mut record) = ((self.clock)(), self.record.lock());
        record.began_ms = record.began_ms.min(earlier.began_ms);
        for (device, seen) in earlier.devices {
            record.devices.entry(device).or_insert(LastSeen {
                at_ms: seen.as_of(now),
                connections: 0,
                ..seen
            });
        }
        Some(())
    }
}

impl LastSeen {
    fn as_of(&self, now: u64) -> u64 {
        if self.connections > 0 { now } else { self.at_ms }
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        let Self(ContactBook { clock, record, .. }, device) = self;
        if let Some(seen) = record.lock().devices.get_mut(device) {
            (seen.at_ms, seen.connections) = (clock(), seen.connections - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    thread_local!(static NOW: Cell<u64> = const { Cell::new(0) });

    fn ages(book: &ContactBook) -> (u128, Vec<Option<u128>>) {
        let Contacts { recorded_for, devices } = book.of(&[1, 2, 3].map(|it| DeviceId([it; 32])));
        (
            recorded_for.as_millis(),
            devices.iter().map(|it| it.map(|it| it.ago.as_millis())).collect(),
        )
    }

    #[test]
    fn contacts_of_members_outlast_a_restart_unless_their_file_is_damaged() {
        let book = ContactBook::new(|| NOW.get());
        let visit = |device| book.visit(DeviceId([device; 32]), Release::THIS);
        let (_stays, leaving) = (visit(1), [1, 2, 3].map(visit));
        NOW.set(10);
        drop(leaving);
        NOW.set(30);
        let mut stored = book.store(true, |device| device.0[0] != 3);
        assert_eq!(ages(&book), (30, vec![Some(0), Some(20), None]));

        NOW.set(100);
        let [whole, damaged] = [(); 2].map(|()| ContactBook::new(|| NOW.get()));
        whole.load(&stored);
        assert_eq!(ages(&whole), (100, vec![Some(0), Some(90), None]));
        *stored.last_mut().unwrap() ^= 1;
        damaged.load(&stored);
        assert_eq!(ages(&damaged), (0, vec![None; 3]));
    }

    #[test]
    fn a_record_counts_only_from_the_last_crash_or_lapse() {
        for (is_last, has_lapse, recorded_for) in
            [(true, false, 110), (false, false, 10), (true, true, 10)]
        {
            NOW.set(0);
            let first = ContactBook::new(|| NOW.get());
            drop(first.visit(DeviceId([1; 32]), Release::THIS));
            NOW.set(100);
            let [second, third] = [(); 2].map(|()| ContactBook::new(|| NOW.get()));
            if has_lapse {
                second.note_lapse();
            }
            second.load(&first.store(is_last, |_| true));
            third.load(&second.store(true, |_| true));
            NOW.set(110);
            assert_eq!(ages(&third), (recorded_for, vec![Some(110), None, None]));
        }
    }
}
