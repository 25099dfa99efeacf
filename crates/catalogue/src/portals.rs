//! Portals, their links, and what they have delivered. See [`countdown_model::portal`].

use countdown_model::portal::{Portal, SentFile};
use countdown_model::{CapId, Hash};
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

use crate::fair::FairQueue;
use crate::pages::encoded_size;

/// Beyond this many bytes of [`LinkRow`]s, the device that has made the most loses its oldest.
const ROW_BYTES: u64 = 128 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Portals(
    #[serde(deserialize_with = "countdown_tables::map")] pub imbl::OrdMap<DeviceRef, Portal>,
);

/// The capabilities that are links, for as long as they have records.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Links {
    /// The hash of each one's secret, and its label.
    #[serde(deserialize_with = "countdown_tables::map")]
    by_cap: imbl::OrdMap<CapId, (Hash, String)>,
    /// After a renewal, the replacement.
    #[serde(deserialize_with = "countdown_tables::map")]
    by_secret: imbl::OrdMap<Hash, CapId>,
}

/// What an audit row about a link says beyond the usual.
#[derive(Clone, Serialize, Deserialize)]
pub struct LinkRow {
    pub label: String,
    pub sent: Option<SentFile>,
}

/// Those details, by the numbers of their rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LinkRows {
    #[serde(deserialize_with = "countdown_tables::map")]
    by_number: imbl::OrdMap<u64, LinkRow>,
    sent_ids: imbl::OrdSet<(CapId, u64)>,
    by_author: FairQueue,
}

impl Links {
    pub fn label(&self, cap: CapId) -> Option<&String> {
        self.by_cap.get(&cap).map(|(_, label)| label)
    }

    pub fn with_secret(&self, secret_hash: Hash) -> Option<CapId> {
        self.by_secret.get(&secret_hash).copied()
    }

    pub fn add(&mut self, cap: CapId, secret_hash: Hash, label: String) {
        self.by_cap.insert(cap, (secret_hash, label));
        self.by_secret.insert(secret_hash, cap);
    }

    /// A renewal keeps the URL.
    pub fn hand_on(&mut self, old: CapId, new: CapId) {
        if let Some((secret_hash, label)) = self.by_cap.get(&old).cloned() {
            self.add(new, secret_hash, label);
        }
    }

    pub fn forget(&mut self, cap: CapId) {
        if let Some((secret_hash, _)) = self.by_cap.remove(&cap)
            && self.with_secret(secret_hash) == Some(cap)
        {
            self.by_secret.remove(&secret_hash);
        }
    }
}

impl LinkRows {
    pub fn get(&self, number: u64) -> Option<&LinkRow> {
        self.by_number.get(&number)
    }

    pub fn has(&self, sent: &SentFile) -> bool {
        self.sent_ids.contains(&(sent.link, sent.id))
    }

    pub fn add(&mut self, author: DeviceRef, number: u64, row: LinkRow) {
        self.by_author.push(author, number, 0, encoded_size(&row) as u32);
        self.sent_ids.extend(row.sent.as_ref().map(|sent| (sent.link, sent.id)));
        self.by_number.insert(number, row);
        while let Some((oldest, _)) = self.by_author.pop_over(ROW_BYTES) {
            self.forget(oldest);
        }
    }

    pub fn remove(&mut self, author: DeviceRef, number: u64) {
        self.by_author.remove(author, number);
        self.forget(number);
    }

    fn forget(&mut self, number: u64) {
        if let Some(LinkRow { sent: Some(sent), .. }) = self.by_number.remove(&number) {
            self.sent_ids.remove(&(sent.link, sent.id));
        }
    }
}
