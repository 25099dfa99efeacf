//! Divides a peer's connections among devices.
//!
//! A device may have as many as its quota. When the peer is full, a newcomer takes the place of the
//! oldest connection of the device that has the most. Keys cost nothing, so all those that are not
//! known to be members' count as one device, and make way before the process runs out of files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use countdown_model::limits::{CONNECTIONS, DEVICE_CONNECTIONS, FEWEST_CONNECTIONS, PAGE_ROWS};
use countdown_model::query::{Answer, Query};
use countdown_model::{DeviceId, Refusal};
use countdown_wire::{Group, file_limit};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::sleep;

/// How often the quotas of devices with many connections are read again.
const REFRESH: Duration = Duration::from_secs(2);

/// Names a connection. A later one has a higher number.
pub type Place = (DeviceId, u64);

/// A peer's sessions.
pub struct Occupants {
    table: Mutex<Table<AbortHandle>>,
    /// Some device has so many connections that its quota matters.
    crowded: Notify,
}

/// `S` stands for a session. Whoever is handed one back must end it.
struct Table<S> {
    room: usize,
    /// From this many on, unknown keys keep at most a quarter of it.
    ample: usize,
    /// The connections not yet known to be members', oldest first, and whether each is by now.
    unknown: BTreeMap<u64, (DeviceId, Arc<AtomicBool>)>,
    devices: BTreeMap<DeviceId, Occupant<S>>,
    by_count: BTreeSet<(usize, DeviceId)>,
    count: usize,
    arrivals: u64,
}

struct Occupant<S> {
    sessions: BTreeMap<u64, S>,
    quota: usize,
}

impl Occupants {
    pub fn new() -> Self {
        let ample = (file_limit() / 2).min(CONNECTIONS as u64) as usize;
        Self {
            table: Mutex::new(Table { ample, ..Table::new(CONNECTIONS) }),
            crowded: Notify::new(),
        }
    }

    /// Makes room for one more connection of `device`, or refuses it.
    pub fn make_room(&self, device: DeviceId) -> Result<(), Refusal> {
        self.table.lock().make_room(device).map(|evicted| evicted.iter().for_each(|it| it.abort()))
    }

    pub fn enter(
        &self,
        device: DeviceId,
        session: AbortHandle,
        is_member: Arc<AtomicBool>,
    ) -> Place {
        let mut table = self.table.lock();
        let place = table.enter(device, session);
        table.unknown.insert(place.1, (device, is_member));
        if table.count_of(device) == FEWEST_CONNECTIONS as usize {
            self.crowded.notify_one();
        }
        place
    }

    pub fn leave(&self, place: Place) {
        self.table.lock().leave(place);
    }

    /// Ends every session of the devices that `is_gone` accepts.
    pub fn end_all(&self, is_gone: impl Fn(&DeviceId) -> bool) {
        let table = self.table.lock();
        let gone = table.devices.iter().filter(|(device, _)| is_gone(device));
        gone.flat_map(|(_, it)| it.sessions.values()).for_each(AbortHandle::abort);
    }

    /// Keeps the quotas of crowded devices up to date, for ever. It asks nothing while there are none.
    pub async fn follow_quotas(&self, group: &Group) {
        loop {
            let crowded = self.table.lock().crowded();
            if crowded.is_empty() {
                self.crowded.notified().await;
                continue;
            }
            // Until the grantors answer, each keeps the quota that it has.
            if let Ok(Answer::Quotas(quotas)) =
                group.query(Query::Connections(crowded.clone())).await
            {
                let mut table = self.table.lock();
                for (device, quota) in crowded.into_iter().zip(quotas) {
                    table.set_quota(device, quota as usize).iter().for_each(AbortHandle::abort);
                }
            }
            sleep(REFRESH).await;
        }
    }
}

impl<S> Table<S> {
    fn new(room: usize) -> Self {
        let (unknown, devices, by_count) = Default::default();
        Self { room, ample: room, unknown, devices, by_count, count: 0, arrivals: 0 }
    }

    fn count_of(&self, device: DeviceId) -> usize {
        self.devices.get(&device).map_or(0, |it| it.sessions.len())
    }

    fn make_room(&mut self, device: DeviceId) -> Result<Option<S>, Refusal> {
        let own = self.count_of(device);
        if let Some(quota) = self.devices.get(&device).map(|it| it.quota).filter(|it| own >= *it) {
            return Err(Refusal::Unavailable(format!(
                "this device has {quota} connections to the peer, its quota; close unused clients, \
                 or ask an administrator for `countdown limit DEVICE --connections N`"
            )));
        }
        let most = self.by_count.last().map_or(0, |(most, _)| *most);
        while (self.count >= self.ample && self.unknown.len() > self.ample / 4
            || self.count >= self.room && self.unknown.len() >= most)
            && let Some((number, (oldest, is_member))) = self.unknown.pop_first()
        {
            if !is_member.load(Relaxed) {
                return Ok(self.leave((oldest, number)));
            }
        }
        match self.by_count.last() {
            _ if self.count < self.room => Ok(None),
            // With only one more, the two would just take turns at evicting each other.
            Some(&(most, greediest)) if most > own + 1 => Ok(self.evict(greediest)),
            _ => Err(Refusal::Unavailable(format!(
                "the peer has {} connections, its limit; try later",
                self.room
            ))),
        }
    }

    fn enter(&mut self, device: DeviceId, session: S) -> Place {
        let new = || Occupant { sessions: BTreeMap::new(), quota: DEVICE_CONNECTIONS as usize };
        let sessions = &mut self.devices.entry(device).or_insert_with(new).sessions;
        (self.arrivals, self.count) = (self.arrivals + 1, self.count + 1);
        self.by_count.remove(&(sessions.len(), device));
        sessions.insert(self.arrivals, session);
        self.by_count.insert((sessions.len(), device));
        (device, self.arrivals)
    }

    /// `None` if it was evicted before.
    fn leave(&mut self, (device, number): Place) -> Option<S> {
        let sessions = &mut self.devices.get_mut(&device)?.sessions;
        let session = sessions.remove(&number)?;
        self.count -= 1;
        self.unknown.remove(&number);
        self.by_count.remove(&(sessions.len() + 1, device));
        match sessions.len() {
            0 => drop(self.devices.remove(&device)),
            left => drop(self.by_count.insert((left, device))),
        }
        Some(session)
    }

    /// A leaked connection is more likely to be old than new.
    fn evict(&mut self, device: DeviceId) -> Option<S> {
        let oldest = *self.devices.get(&device)?.sessions.keys().next()?;
        self.leave((device, oldest))
    }

    /// The devices that have reached the lowest quota that can be set.
    fn crowded(&self) -> Vec<DeviceId> {
        let most_first = self.by_count.iter().rev().take(PAGE_ROWS);
        let crowded = most_first.take_while(|(count, _)| *count >= FEWEST_CONNECTIONS as usize);
        crowded.map(|(_, device)| *device).collect()
    }

    /// Returns the sessions that are beyond it.
    fn set_quota(&mut self, device: DeviceId, quota: usize) -> Vec<S> {
        self.devices.entry(device).and_modify(|it| it.quota = quota);
        (quota..self.count_of(device)).filter_map(|_| self.evict(device)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn device(number: u8) -> DeviceId {
        DeviceId([number; 32])
    }

    /// Sessions are named by their device and their place in its order.
    fn connect(table: &mut Table<(u8, usize)>, who: u8) -> Result<Option<(u8, usize)>, Refusal> {
        let evicted = table.make_room(device(who))?;
        table.enter(device(who), (who, table.count_of(device(who))));
        Ok(evicted)
    }

    #[test]
    fn a_full_peer_takes_from_the_device_with_the_most_until_all_are_even() {
        let mut table = Table::new(6);
        (0..6).for_each(|_| assert_eq!(connect(&mut table, 1), Ok(None)));
        connect(&mut table, 1).unwrap_err();
        (0..3).for_each(|oldest| assert_eq!(connect(&mut table, 2), Ok(Some((1, oldest)))));
        connect(&mut table, 2).unwrap_err();
        (3..=6).for_each(|newcomer| assert!(connect(&mut table, newcomer).unwrap().is_some()));
        connect(&mut table, 7).unwrap_err();
        assert_eq!((table.count, table.devices.len(), table.by_count.len()), (6, 6, 6));
    }

    #[test]
    fn strangers_with_a_key_each_take_only_each_others_places() {
        let mut table = Table::new(8);
        for who in 1..=100 {
            let evicted = connect(&mut table, who).unwrap();
            table.unknown.insert(table.arrivals, (device(who), Arc::new((who <= 4).into())));
            assert_eq!(evicted, (who > 8).then(|| (who - 4, 0)));
        }
    }

    #[test]
    fn a_device_stops_at_its_quota_and_a_lower_one_ends_its_oldest() {
        let mut table = Table::new(CONNECTIONS);
        while connect(&mut table, 1).is_ok() {}
        connect(&mut table, 2).unwrap();
        assert_eq!(table.count_of(device(1)), DEVICE_CONNECTIONS as usize);
        assert_eq!(table.crowded(), [device(1)]);
        assert_eq!(table.set_quota(device(1), DEVICE_CONNECTIONS as usize + 1), []);
        connect(&mut table, 1).unwrap();
        assert_eq!(table.set_quota(device(1), DEVICE_CONNECTIONS as usize - 1), [(1, 0), (1, 1)]);
        assert_eq!(table.leave((device(1), 1)), None);
    }
}
