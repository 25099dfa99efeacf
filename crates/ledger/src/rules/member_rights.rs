//! All that a member can do or reach without being granted it. A restore takes exactly these rights
//! from a device that it does not trust, and its dry run lists them.

use std::collections::{BTreeMap, BTreeSet};

use countdown_model::consent::Consent;
use countdown_model::{DeviceId, Name};
use countdown_tables::DeviceRef;
use serde::Serialize;

use crate::state::Ledger;

/// What a member can do or reach without being granted it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct MemberRights {
    pub name: Name,
    pub key: DeviceId,
    pub admin: bool,
    /// It carries other members' traffic, and sees every device.
    pub relay: bool,
    /// The team whose capabilities it may use.
    pub team: Option<Name>,
    /// The teams to which it may admit devices.
    pub manages: Vec<Name>,
    /// The shares that it is appointed to. It may fetch their newest versions unasked.
    pub mirrors: Vec<Name>,
    /// The shares that it owns and another device publishes. It may grant them to itself.
    pub owns: Vec<Name>,
    /// The shares that it owns and publishes.
    pub publishes: Vec<Name>,
    /// The shares for which it takes deliveries.
    pub receives: Vec<Name>,
    /// The peers that have allowed it, or everyone, to appoint them.
    pub appoints: Vec<Name>,
}

impl MemberRights {
    /// Each right in a few words.
    pub fn described(&self) -> Vec<String> {
        let Self {
            name: _,
            key: _,
            admin,
            relay,
            team,
            manages,
            mirrors,
            owns,
            publishes,
            receives,
            appoints,
        } = self;
        let plain = [("admin", admin), ("relay", relay)].into_iter().filter(|(_, has)| **has);
        let named = [
            ("publisher of", &publishes[..]),
            ("owner of", owns),
            ("receiver of", receives),
            ("mirror of", mirrors),
            ("member of", team.as_slice()),
            ("manager of", manages),
            ("may appoint", appoints),
        ];
        let named = named
            .iter()
            .flat_map(|(right, names)| names.iter().map(move |it| format!("{right} {it}")));
        plain.map(|(right, _)| right.into()).chain(named).collect()
    }
}

impl Ledger {
    /// Every device that was not removed, in the order of joining.
    pub fn member_rights(&self) -> Vec<MemberRights> {
        let mut managed = BTreeMap::<_, Vec<_>>::new();
        for (id, team) in &self.teams.all {
            for manager in &team.managers {
                managed.entry(*manager).or_default().push(self.team_name(*id));
            }
        }
        // By the owner that each peer names, which is `None` for everyone.
        let mut allowing = BTreeMap::<_, Vec<_>>::new();
        self.allowed_owners()
            .for_each(|(peer, owner)| allowing.entry(owner).or_default().push(peer));
        let rights = |device| {
            let (record, share_name) = (&self.devices[device], |it| self.shares[it].name.clone());
            let mirrors =
                self.shares.mirrored_by(device).chain(self.on_demand.served_by(device, 0));
            let owned = || self.shares.owned_by(device, 0);
            let publishes = |share: &_| self.shares[*share].publisher == device;
            let receives = |share: &_| self.receivers.0.contains_key(&(*share, device));
            let peers =
                [Some(device), None].into_iter().filter_map(|it| allowing.get(&it)).flatten();
            let peers = peers.copied().filter(|&peer| {
                (peer != device && !self.devices[peer].removed)
                    && self.consents.of(&self.devices, peer, device) != Consent::Denied
            });
            MemberRights {
                name: record.name.clone(),
                key: record.key,
                admin: record.admin,
                relay: self.is_relay(device),
                team: self.active_team(device).map(|team| self.team_name(team)),
                manages: managed.remove(&device).unwrap_or_default(),
                mirrors: BTreeSet::from_iter(mirrors).into_iter().map(share_name).collect(),
                owns: owned().filter(|it| !publishes(it)).map(share_name).collect(),
                publishes: owned().filter(publishes).map(share_name).collect(),
                receives: owned().filter(receives).map(share_name).collect(),
                appoints: BTreeSet::from_iter(peers)
                    .iter()
                    .map(|it| self.devices[*it].name.clone())
                    .collect(),
            }
        };
        let members = self.devices.numbers(0).filter(|it| !self.devices[*it].removed);
        members.filter(|it| !self.teams.is_team(*it)).map(rights).collect()
    }

    /// Leaves `devices` with no [`MemberRights`] but those of every member. For a ledger that has no
    /// run or capability.
    pub(crate) fn take_rights(&mut self, devices: &BTreeSet<DeviceRef>) {
        for &device in devices {
            self.drop_appointments(device);
            self.drop_on_demand(device);
            self.drop_ownerships(device);
        }
        // A removed device can do nothing, and the mirrors that it appointed rest on its other rights.
        let members =
            BTreeSet::from_iter(devices.iter().copied().filter(|it| !self.devices[*it].removed));
        for &device in &members {
            let record = &mut self.devices[device];
            record.admin = false;
            self.relays.retain(|it| record.invitation != Some(it.invitation));
            self.suspended.extend(self.teams.of(device).map(|_| device));
        }
        self.teams.retain_managers(|it| !members.contains(&it));
        for (peer, owner) in Vec::from_iter(self.allowed_owners()) {
            if owner.is_some_and(|it| members.contains(&it)) {
                self.consents.words.remove(&(peer, owner));
            }
        }
        if members.iter().any(|it| !self.teams.is_team(*it)) {
            self.narrow_everyone(&members);
        }
    }

    /// A peer that allowed everyone now names each member but the `untrusted`, whom it may have denied since.
    fn narrow_everyone(&mut self, untrusted: &BTreeSet<DeviceRef>) {
        // That word never applied to an administrator.
        let trusted = Vec::from_iter(self.devices.numbers(0).filter(|it| {
            let device = &self.devices[*it];
            !(untrusted.contains(it) || device.removed || device.admin || self.teams.is_team(*it))
        }));
        for key @ (peer, _) in Vec::from_iter(self.allowed_owners().filter(|it| it.1.is_none())) {
            let words = &mut self.consents.words;
            let Some(word) = words.remove(&key) else { continue };
            for &owner in trusted.iter().filter(|it| **it != peer) {
                words.entry((peer, Some(owner))).or_insert_with(|| {
                    self.derived_words.insert((peer, owner));
                    word
                });
            }
        }
    }

    /// Each peer with an owner that it has allowed, or with `None` if it has allowed everyone.
    fn allowed_owners(&self) -> impl Iterator<Item = (DeviceRef, Option<DeviceRef>)> {
        self.consents
            .words
            .iter()
            .filter(|(_, word)| **word != Consent::Denied)
            .map(|(key, _)| *key)
    }
}
