//! Who delivered the latest versions of each share, and why.

use countdown_model::writing::Delivery;
use countdown_model::{Name, ShareId};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// Bounds the ledger. It holds about 200,000 deliveries of artists.
const BYTES_PER_SHARE: u64 = 32 << 20;
/// About what one delivery takes beside its texts.
const BYTES_PER_DELIVERY: usize = 80;

/// A delivery, with the name of the device that made it. A team's member may be forgotten before its work is.
pub type Authored = (Name, Delivery);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Authors {
    /// By the version's number.
    #[serde(deserialize_with = "countdown_tables::map")]
    versions: OrdMap<(ShareId, u64), Vec<Authored>>,
    #[serde(deserialize_with = "countdown_tables::map")]
    bytes: OrdMap<ShareId, u64>,
}

impl Authors {
    pub fn of(&self, share: ShareId, number: u64) -> &[Authored] {
        self.versions.get(&(share, number)).map_or(&[], Vec::as_slice)
    }

    /// Whether a version of which it has nothing may have been delivered all the same.
    pub fn may_have_forgotten(&self, share: ShareId, number: u64) -> bool {
        self.bytes.get(&share).is_some_and(|bytes| *bytes > BYTES_PER_SHARE / 4)
            && self.versions.range((share, 0)..(share, number)).next().is_none()
    }

    /// Forgets the share's oldest to make room.
    pub fn add(&mut self, share: ShareId, number: u64, deliveries: Vec<Authored>) {
        let bytes = self.bytes.entry(share).or_default();
        *bytes += bytes_of(&deliveries);
        self.versions.entry((share, number)).or_default().extend(deliveries);
        while *bytes > BYTES_PER_SHARE
            && let Some((&oldest, forgotten)) = self.versions.range((share, 0)..).next()
        {
            *bytes -= bytes_of(forgotten);
            self.versions.remove(&oldest);
        }
    }
}

fn bytes_of(deliveries: &[Authored]) -> u64 {
    let texts =
        |(name, it): &Authored| name.as_str().len() + it.within.as_str().len() + it.message.len();
    deliveries
        .iter()
        .map(|it| (BYTES_PER_DELIVERY + texts(it) + size_of_val(&*it.1.marks)) as u64)
        .sum()
}

#[cfg(test)]
mod tests {
    use countdown_model::{CapId, SharePath};

    use super::*;

    #[test]
    fn a_busy_share_forgets_only_its_own_oldest_authors() {
        let delivery = Delivery {
            cap: CapId([1; 8]),
            within: SharePath::root(),
            marks: Vec::new(),
            message: "m".repeat(4_096),
            name: None,
            has_repeats: false,
        };
        let (one, mut authors) = (vec![("ann".parse().unwrap(), delivery)], Authors::default());
        [0, 2].into_iter().for_each(|share| authors.add(share, 1, one.clone()));
        (1..=9_000).for_each(|number| authors.add(1, number, one.clone()));
        let counts = [(0, 1), (1, 900), (1, 1_100), (2, 1)].map(|it| authors.of(it.0, it.1).len());
        assert_eq!(counts, [1, 0, 1, 1]);
    }
}
