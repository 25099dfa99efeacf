//! Shares, their versions, and the peers appointed to serve them.

use std::collections::BTreeSet;
use std::ops::Index;

use countdown_model::command::Version;
use countdown_model::{Effort, Name, Refusal, Scope, ShareId};
use countdown_tables::{DeviceRef, Paged, Slot};
use serde::{Deserialize, Serialize};

use crate::lookalikes::Lookalikes;
use crate::mirrors::FormerIndex;

/// Some file systems keep times only to this, and a copy there must still tell versions apart.
pub const DATE_STEP_MS: u64 = 2_000;
/// 2011-01-01. Copies that were made from mounts of format 2 have dates up to 2010.
const EARLIEST_DATE_MS: u64 = 1_293_840_000_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Share {
    pub name: Name,
    /// Fixed when the share is made. Devices tell their copies of two shares of one name apart by it.
    pub creator: Name,
    /// Published the newest version and serves it in place. The share counts against its quotas.
    pub publisher: DeviceRef,
    /// Sorted, and none is removed. Empty only after a restore that trusted none of them.
    pub owners: Vec<DeviceRef>,
    pub newest: Version,
    /// The date of `newest`. See [`next_date`].
    pub published_unix_ms: u64,
    /// The publisher is among them, for everything, unless it is no owner and was dismissed.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub appointments: imbl::OrdMap<DeviceRef, Scope>,
    pub mirrors: FormerIndex,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Shares {
    pub all: Paged<Share>,
    #[serde(deserialize_with = "countdown_tables::map")]
    pub by_name: imbl::OrdMap<Name, ShareId>,
    pub by_peer: imbl::OrdSet<(DeviceRef, ShareId)>,
    pub by_owner: imbl::OrdSet<(DeviceRef, ShareId)>,
    /// The records of capabilities that have no parent.
    pub grants: imbl::OrdSet<(ShareId, Slot)>,
    pub lookalikes: Lookalikes,
}

impl Share {
    pub fn is_owner(&self, device: DeviceRef) -> bool {
        self.owners.contains(&device)
    }
}

impl Shares {
    pub fn count(&self) -> u32 {
        self.all.count()
    }

    pub fn named(&self, name: &Name) -> Result<ShareId, Refusal> {
        self.by_name.get(name).copied().ok_or_else(|| {
            Refusal::NoSuchName(format!("no share is named `{name}`; check the name, or share it"))
        })
    }

    pub fn appointment(&self, share: ShareId, peer: DeviceRef) -> Option<&Scope> {
        self[share].appointments.get(&peer)
    }

    /// Whether the appointment of `peer` covers all of `scope`.
    pub fn is_appointed_to(
        &self,
        share: ShareId,
        peer: DeviceRef,
        scope: &Scope,
        effort: &Effort,
    ) -> Result<bool, Refusal> {
        self.appointment(share, peer).map_or(Ok(false), |own| own.includes_within(scope, effort))
    }

    /// The first of `peers` whose appointment does not cover all of `scope`.
    pub fn first_unappointed(
        &self,
        share: ShareId,
        peers: &[DeviceRef],
        scope: &Scope,
        effort: &Effort,
    ) -> Result<Option<DeviceRef>, Refusal> {
        let mut seen = BTreeSet::new();
        for &peer in peers.iter().filter(|peer| seen.insert(**peer)) {
            if !self.is_appointed_to(share, peer, scope, effort)? {
                return Ok(Some(peer));
            }
        }
        Ok(None)
    }

    /// The shares, from `first` on, that `peer` publishes or mirrors.
    pub fn served_by(&self, peer: DeviceRef, first: ShareId) -> impl Iterator<Item = ShareId> {
        self.by_peer.range((peer, first)..=(peer, ShareId::MAX)).map(|(_, share)| *share)
    }

    /// Those of them that it does not publish.
    pub fn mirrored_by(&self, peer: DeviceRef) -> impl Iterator<Item = ShareId> {
        self.served_by(peer, 0).filter(move |share| self[*share].publisher != peer)
    }

    /// The shares, from `first` on, that `device` owns.
    pub fn owned_by(&self, device: DeviceRef, first: ShareId) -> impl Iterator<Item = ShareId> {
        self.by_owner.range((device, first)..=(device, ShareId::MAX)).map(|(_, share)| *share)
    }

    /// The share's capabilities that have no parent, live or revoked, in slots from `first` on.
    pub fn grants_of(&self, share: ShareId, first: Slot) -> impl Iterator<Item = Slot> {
        self.grants.range((share, first)..=(share, Slot::MAX)).map(|(_, slot)| *slot)
    }

    /// Says whether that changed anything.
    pub fn set_owner(&mut self, share: ShareId, device: DeviceRef, owns: bool) -> bool {
        let owners = &mut self.all[share].owners;
        match (owners.binary_search(&device), owns) {
            (Err(at), true) => {
                owners.insert(at, device);
                self.by_owner.insert((device, share));
            }
            (Ok(at), false) => {
                owners.remove(at);
                self.by_owner.remove(&(device, share));
            }
            _ => return false,
        }
        true
    }

    /// The same shares and appointments, with no capability.
    pub fn restored(&self) -> Self {
        Self { grants: Default::default(), ..self.clone() }
    }
}

/// The date of a version that is published at `now_ms`. It follows the clock, but is later than
/// the `previous` version's whatever the clock says, so that a changed file never looks older.
pub fn next_date(previous: u64, now_ms: u64) -> u64 {
    now_ms.max(previous.saturating_add(DATE_STEP_MS)).max(EARLIEST_DATE_MS)
}

impl Index<ShareId> for Shares {
    type Output = Share;

    fn index(&self, share: ShareId) -> &Share {
        &self.all[share]
    }
}
