//! Has devices take turns at a queue of commands, so that one that sends many delays only itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use countdown_model::DeviceId;
use countdown_model::command::Command;
use countdown_model::limits::FRAME_BYTES;
use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, OwnedSemaphorePermit, Semaphore};

/// A replica has the leader work on at most this many commands of each kind. The rest wait, so that its
/// link to the leader always has room for votes, queries and the other kinds.
pub const OPEN_COMMANDS: usize = 256;

pub const KINDS: usize = 3;

/// A command waits only behind those of its own kind.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    EndsAccess,
    Ordinary,
    /// Turns by device are no help against these, as each comes from another.
    Join,
}

impl Kind {
    pub fn of(command: &Command) -> Self {
        match command {
            Command::Join { .. } => Self::Join,
            _ if command.ends_access() => Self::EndsAccess,
            _ => Self::Ordinary,
        }
    }
}

/// The places for commands at one leader.
pub struct Places([Arc<Semaphore>; KINDS]);

impl Default for Places {
    fn default() -> Self {
        Self([(); KINDS].map(|()| Semaphore::new(OPEN_COMMANDS).into()))
    }
}

impl Places {
    pub async fn take(&self, kind: Kind, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.0[kind as usize].clone().acquire_many_owned(places_for(bytes)).await.ok()
    }
}

/// How many of those a command counts as. The largest takes all, so no command has more than that ahead
/// of it on the link.
fn places_for(bytes: usize) -> u32 {
    (bytes * OPEN_COMMANDS).div_ceil(FRAME_BYTES) as u32
}

/// A line for each device that has commands waiting. Only the first of each goes on to the queue.
#[derive(Default)]
pub struct Lanes(Mutex<BTreeMap<DeviceId, Lane>>);

#[derive(Default)]
struct Lane {
    length: usize,
    head: Arc<tokio::sync::Mutex<()>>,
}

/// A place in a device's line, until it is dropped.
pub struct Place<'a> {
    lanes: &'a Lanes,
    device: DeviceId,
    head: Option<OwnedMutexGuard<()>>,
}

impl Lanes {
    /// Waits to be the first of `device`. `None` at once if `most` of its commands are in line.
    pub async fn first(&self, device: DeviceId, most: usize) -> Option<Place<'_>> {
        let head = {
            let mut lanes = self.0.lock();
            let lane = Some(lanes.entry(device).or_default()).filter(|it| it.length < most)?;
            lane.length += 1;
            lane.head.clone()
        };
        let mut place = Place { lanes: self, device, head: None };
        place.head = Some(head.lock_owned().await);
        Some(place)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut lanes = self.lanes.0.lock();
        let lane = lanes.get_mut(&self.device).expect("a lane lasts as long as its places");
        lane.length -= 1;
        if lane.length == 0 {
            lanes.remove(&self.device);
        }
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::limits::COMMAND_BYTES;
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_largest_command_fits_and_a_small_one_takes_one_place() {
        assert_eq!([1, 16 << 10, 1 << 20, COMMAND_BYTES].map(places_for), [1, 1, 64, 255]);
    }

    #[test]
    fn a_device_waits_only_for_itself_and_leaves_nothing_behind() {
        let (lanes, [one, other]) = (Lanes::default(), [1, 2].map(|it| DeviceId([it; 32])));
        let first = lanes.first(one, 2).now_or_never().flatten().unwrap();
        let mut second = Box::pin(lanes.first(one, 2));
        assert!(second.as_mut().now_or_never().is_none());
        assert!(matches!(lanes.first(one, 2).now_or_never(), Some(None)));
        assert!(matches!(lanes.first(other, 2).now_or_never(), Some(Some(_))));
        assert!(lanes.first(one, 3).now_or_never().is_none());
        drop(first);
        assert!(matches!(second.now_or_never(), Some(Some(_))));
        assert!(lanes.0.lock().is_empty());
    }
}
