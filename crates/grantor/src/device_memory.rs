//! Bounds the memory that one device's requests and answers take, over all its connections.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use countdown_model::DeviceId;
use countdown_wire::FrameReader;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// With this much unanswered, none of a device's connections is read. With as much unsent, it
/// gets only small answers.
const DEVICE_BYTES: usize = 64 << 20;
/// What a request takes besides its frame.
const OVERHEAD_BYTES: usize = 2 << 10;
const SMALL_ANSWER_BYTES: usize = 2 << 10;

/// For each device that is connected: its room, and how many connections it has.
#[derive(Default)]
pub struct DeviceMemory(Mutex<BTreeMap<DeviceId, (Room, usize)>>);

#[derive(Clone)]
struct Room {
    free: Arc<Semaphore>,
    unsent: Arc<AtomicUsize>,
}

/// One connection's use of its device's room.
pub struct MemoryUse<'a> {
    all: &'a DeviceMemory,
    device: DeviceId,
    room: Room,
    /// This connection's part of the room's.
    unsent: usize,
    /// For the frame that is arriving.
    paid: Option<Charge>,
}

/// A frame's bytes, until this is dropped.
pub type Charge = OwnedSemaphorePermit;

impl DeviceMemory {
    pub fn of(&self, device: DeviceId) -> MemoryUse<'_> {
        let mut all = self.0.lock();
        let new = || Room { free: Semaphore::new(DEVICE_BYTES).into(), unsent: Arc::default() };
        let (room, users) = all.entry(device).or_insert_with(|| (new(), 0));
        *users += 1;
        MemoryUse { all: self, device, room: room.clone(), unsent: 0, paid: None }
    }
}

impl MemoryUse<'_> {
    /// The next frame, which is read only once there is room for it. Cancel-safe.
    pub async fn frame(&mut self, reader: &mut FrameReader) -> io::Result<(Bytes, Charge)> {
        if self.paid.is_none() {
            let bytes = (reader.coming().await? + OVERHEAD_BYTES) as u32;
            let charge = self.room.free.clone().acquire_many_owned(bytes).await;
            self.paid = Some(charge.expect("nobody closes it"));
        }
        let frame = reader.frame().await?;
        Ok((frame, self.paid.take().expect("it was paid for above")))
    }

    /// This connection now holds so many bytes that the device has yet to take.
    pub fn set_unsent(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.unsent, bytes);
        self.room.unsent.fetch_add(bytes.wrapping_sub(before), Relaxed);
    }

    pub fn has_room_for_answer(&self, bytes: usize) -> bool {
        bytes <= SMALL_ANSWER_BYTES || self.room.unsent.load(Relaxed) < DEVICE_BYTES
    }
}

impl Drop for MemoryUse<'_> {
    fn drop(&mut self) {
        self.set_unsent(0);
        let mut all = self.all.0.lock();
        let (_, users) = all.get_mut(&self.device).expect("an entry lasts as long as its users");
        *users -= 1;
        if *users == 0 {
            all.remove(&self.device);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_devices_connections_share_its_room_and_take_none_of_anothers() {
        const FRAME: usize = (4 << 20) - OVERHEAD_BYTES;
        let all = DeviceMemory::default();
        let connect = |device| {
            let bytes = [&(FRAME as u32).to_le_bytes()[..], &vec![0; FRAME]].concat();
            (all.of(DeviceId([device; 32])), FrameReader::new(io::Cursor::new(bytes)))
        };
        let read = |(own, reader): &mut (MemoryUse, FrameReader)| {
            own.frame(reader).now_or_never().map(|it| it.unwrap().1)
        };
        let mut connections = Vec::from_iter((0..17).map(|_| connect(1)));
        let mut charges = Vec::from_iter(connections.iter_mut().map_while(read));
        assert_eq!(charges.len(), 16);
        assert!(connections[16].1.received() < 64 << 10 && read(&mut connect(2)).is_some());
        charges.pop();
        assert!(read(&mut connections[16]).is_some());
        drop(connections);
        assert!(all.0.lock().is_empty());
    }

    #[test]
    fn unsent_answers_fill_only_their_devices_room_until_they_leave_or_their_connection_ends() {
        let all = DeviceMemory::default();
        let [mut one, mut two, other] = [1, 1, 2].map(|device| all.of(DeviceId([device; 32])));
        let has_room = |it: &MemoryUse| it.has_room_for_answer(SMALL_ANSWER_BYTES + 1);
        one.set_unsent(DEVICE_BYTES - 1);
        assert!(has_room(&two));
        two.set_unsent(1);
        assert!(!has_room(&two) && two.has_room_for_answer(SMALL_ANSWER_BYTES) && has_room(&other));
        one.set_unsent(0);
        assert!(has_room(&two));
        one.set_unsent(DEVICE_BYTES);
        drop(one);
        assert!(has_room(&two));
    }
}
