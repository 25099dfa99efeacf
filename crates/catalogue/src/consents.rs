//! Whose shares each peer will mirror, and who appointed it. See [`countdown_model::consent`].

use countdown_model::ShareId;
use countdown_model::consent::{Consent, Sponsor};
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

use crate::devices::Devices;
use crate::roles::{Post, Role};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Consents {
    /// By peer and owner. With no owner it is the peer's word on everyone.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub words: imbl::OrdMap<(DeviceRef, Option<DeviceRef>), Consent>,
    /// The owner that last appointed a peer to a share. Publishing removes any but the peer itself.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub sponsors: imbl::OrdMap<(DeviceRef, ShareId), DeviceRef>,
}

impl Consents {
    pub fn of(&self, devices: &Devices, peer: DeviceRef, owner: DeviceRef) -> Consent {
        let unlimited = Consent::Allowed { bytes: None };
        match self.words.get(&(peer, Some(owner))) {
            _ if peer == owner => unlimited,
            Some(word) => *word,
            None if devices[owner].admin => unlimited,
            None => self.words.get(&(peer, None)).copied().unwrap_or(Consent::Denied),
        }
    }

    pub fn sponsor(&self, peer: DeviceRef, share: ShareId) -> DeviceRef {
        self.sponsors.get(&(peer, share)).copied().unwrap_or(peer)
    }

    /// `other` becomes the sponsor of a full copy, if `giver` was.
    pub fn replace_sponsor(&mut self, post: Post, giver: DeviceRef, other: DeviceRef) {
        if let (Role::Mirror(share), peer) = post
            && self.sponsor(peer, share) == giver
        {
            self.sponsors.insert((peer, share), other);
        }
    }

    /// A sponsor is denied only if a restore by release 0.4 took its role of administrator. It then gets
    /// no more disk.
    pub fn sponsor_view(&self, devices: &Devices, peer: DeviceRef, owner: DeviceRef) -> Sponsor {
        let bytes = match self.of(devices, peer, owner) {
            Consent::Allowed { bytes } => bytes,
            Consent::Denied => Some(0),
        };
        Sponsor { name: devices[owner].name.clone(), key: devices[owner].key, bytes }
    }
}
