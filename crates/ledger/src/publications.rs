//! When and by whom each version was published, and so how long it can still be granted.

use countdown_model::ShareId;
use countdown_model::limits::{FOLLOWED_VERSIONS, KEPT_DAYS};
use countdown_model::query::Publication;
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::command::Call;
use crate::devices::DeviceRef;

const KEPT_MS: u64 = KEPT_DAYS * 24 * 3600 * 1000;
/// Bounds the ledger. A watch, at two versions a second, stays under it for [`KEPT_DAYS`].
const MOST_VERSIONS: u64 = 1 << 21;
const _: () = assert!(KEPT_MS / 500 < MOST_VERSIONS);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Publications {
    /// The time and the publisher of each version, by its number. Earlier formats recorded none.
    #[serde(deserialize_with = "crate::snapshot::map")]
    records: imbl::OrdMap<(ShareId, u64), (u64, DeviceRef)>,
    /// The number of each share's last version that has expired.
    #[serde(deserialize_with = "crate::snapshot::map")]
    expired: imbl::OrdMap<ShareId, u64>,
}

impl Publications {
    /// The versions up to this number have had their time.
    pub fn expired(&self, share: ShareId) -> u64 {
        self.expired.get(&share).copied().unwrap_or(0)
    }

    /// Forgets the oldest version, if it was replaced long ago. The latest stay whatever the clock
    /// says, so a clock that jumps can cost only versions that many others have followed.
    fn expire_oldest(&mut self, share: ShareId, newest: u64, now_ms: u64) {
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

impl Ledger {
    /// For a share that has just been published. Publishing the same version again changes nothing.
    pub(crate) fn note_publication(&mut self, call: &Call, share: ShareId) {
        if self.replays_format4() {
            return;
        }
        let (newest, publications) = (self.newest_number(share), &mut self.format5.publications);
        publications.records.entry((share, newest)).or_insert((call.at_unix_ms, call.by));
        // Two for each that is added, so that a busy week is forgotten in time.
        (0..2).for_each(|_| publications.expire_oldest(share, newest, call.at_unix_ms));
    }

    pub(crate) fn publication(&self, share: ShareId, number: u64) -> Option<Publication> {
        let &(unix_ms, by) = self.format5.publications.records.get(&(share, number))?;
        Some(Publication { unix_ms, by: self.devices[by].name.clone() })
    }

    pub(crate) fn publishers_exist(&self) -> bool {
        self.format5.publications.records.values().all(|(_, by)| *by < self.devices.count())
    }
}
