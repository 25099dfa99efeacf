//! When and by whom each version was published, and so how long it can still be granted.

use countdown_model::ShareId;
use countdown_model::limits::{FOLLOWED_VERSIONS, KEPT_DAYS};
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

const KEPT_MS: u64 = KEPT_DAYS * 24 * 3600 * 1000;
/// Bounds the ledger. A watch, at two versions a second, stays under it for [`KEPT_DAYS`].
const MOST_VERSIONS: u64 = 1 << 21;
const _: () = assert!(KEPT_MS / 500 < MOST_VERSIONS);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Publications {
    /// The time and the publisher of each version, by its number. Earlier formats recorded none.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub records: imbl::OrdMap<(ShareId, u64), (u64, DeviceRef)>,
    /// The number of each share's last version that has expired.
    #[serde(deserialize_with = "countdown_tables::map")]
    expired: imbl::OrdMap<ShareId, u64>,
}

impl Publications {
    /// The versions up to this number have had their time.
    pub fn expired(&self, share: ShareId) -> u64 {
        self.expired.get(&share).copied().unwrap_or(0)
    }

    /// Forgets the oldest version, if it was replaced long ago. The latest stay whatever the clock
    /// says, so a clock that jumps can cost only versions that many others have followed.
    pub fn expire_oldest(&mut self, share: ShareId, newest: u64, now_ms: u64) {
        let mut records = self.records.range((share, 0)..=(share, newest));
        let (Some((&(_, oldest), _)), Some((_, &(replaced_ms, _)))) =
            (records.next(), records.next())
        else {
            return;
        };
        let (behind, is_old) = (newest - oldest, now_ms.saturating_sub(replaced_ms) > KEPT_MS);
        if behind >= if is_old { FOLLOWED_VERSIONS as u64 } else { MOST_VERSIONS } {
            self.records.remove(&(share, oldest));
            self.expired.insert(share, oldest);
        }
    }
}
