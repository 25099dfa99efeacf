//! What was fetched for reads that were given up. It waits in memory for a read that pays for it, and
//! until then takes no room in the cache. So asking and hanging up cannot flush the cache.

use std::collections::VecDeque;

use countdown_model::DeviceId;

/// The most fetches that are kept for one device. Each has up to 1 MiB.
const PER_DEVICE: usize = 16;
const IN_ALL: usize = 16 * PER_DEVICE;

/// Oldest first.
pub struct Abandoned<T>(VecDeque<(DeviceId, T)>);

impl<T> Default for Abandoned<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Abandoned<T> {
    /// Returns the fetch that has to go: the device's oldest, or else the oldest of all.
    pub fn add(&mut self, device: DeviceId, fetched: T) -> Option<T> {
        self.0.push_back((device, fetched));
        let mut own = self.0.iter().enumerate().rev().filter(|(_, it)| it.0 == device);
        let surplus = own.nth(PER_DEVICE).map(|(at, _)| at);
        let at = surplus.or((self.0.len() > IN_ALL).then_some(0))?;
        self.0.remove(at).map(|(_, fetched)| fetched)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_loses_its_own_oldest_and_a_crowd_the_oldest_of_all() {
        let (mut abandoned, device) = (Abandoned::default(), |it: usize| DeviceId([it as u8; 32]));
        assert_eq!(abandoned.add(device(0), 999), None);
        let gone = Vec::from_iter((0..20).filter_map(|it| abandoned.add(device(1), it)));
        assert_eq!(gone, [0, 1, 2, 3]);
        let gone = (0..IN_ALL - PER_DEVICE).filter_map(|it| abandoned.add(device(2 + it), it));
        assert_eq!(Vec::from_iter(gone), [999]);
    }
}
