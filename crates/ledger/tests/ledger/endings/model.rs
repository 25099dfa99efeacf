//! Who has access and why, by the manual's rules, in plain lists.

use std::collections::{BTreeMap, BTreeSet};

use countdown_model::CapId;

pub type Device = &'static str;

#[derive(Clone, Debug)]
pub struct Cap {
    pub id: CapId,
    pub holder: Device,
    /// Of a grant.
    pub issuer: Option<Device>,
    /// The sender and the nonce of the request that issued it, or what it replaces.
    pub request: Option<(Device, u64)>,
    pub parent: Option<usize>,
    pub replaces: Option<usize>,
    pub folder: &'static str,
    pub follows: bool,
    pub for_mirror: bool,
    pub is_live: bool,
}

/// A role that `giver` gave, during the ownership at this place in [`Model::ownerships`].
#[derive(Clone, Copy)]
pub struct Gift {
    giver: Device,
    during: usize,
}

pub struct Model {
    /// Each comes after its parent and after what it replaces.
    pub caps: Vec<Cap>,
    pub owners: BTreeSet<Device>,
    /// All that there have been, each with those who gave it. The first is that of the share's creator.
    ownerships: Vec<(Device, Vec<Gift>)>,
    /// Each with all that asked for it, the latest last.
    pub mirrors: BTreeMap<Device, Vec<Gift>>,
    pub heirs: BTreeMap<Device, Device>,
    removed: BTreeSet<Device>,
}

impl Model {
    pub fn new(creator: Device) -> Self {
        let (caps, mirrors, heirs, removed) = Default::default();
        let (owners, ownerships) = ([creator].into(), vec![(creator, Vec::new())]);
        Self { caps, owners, ownerships, mirrors, heirs, removed }
    }

    /// The places of the ownerships that `device` has had.
    fn ownerships_of(&self, device: Device) -> impl Iterator<Item = usize> {
        (0..self.ownerships.len()).filter(move |at| self.ownerships[*at].0 == device)
    }

    pub fn gift_by(&self, giver: Device) -> Gift {
        Gift { giver, during: self.ownerships_of(giver).last().unwrap() }
    }

    pub fn add_owner(&mut self, by: Device, owner: Device) {
        let gift = self.gift_by(by);
        if self.owners.insert(owner) {
            self.merge_ended_ownerships(owner);
            self.ownerships.push((owner, Vec::new()));
        }
        let ownership = self.ownerships_of(owner).last().unwrap();
        self.ownerships[ownership].1.push(gift);
    }

    /// A device's ended ownerships count as one, from the first in which it gave a role that is still held.
    fn merge_ended_ownerships(&mut self, device: Device) {
        let lists = self.ownerships.iter_mut().map(|it| &mut it.1).chain(self.mirrors.values_mut());
        let gifts = Vec::from_iter(lists.flatten().filter(|gift| gift.giver == device));
        let first = gifts.iter().map(|gift| gift.during).min().unwrap_or(0);
        gifts.into_iter().for_each(|gift| gift.during = first);
    }

    /// Whether its giver has an heir, or remains and has had a `backed` ownership since.
    fn stands(&self, Gift { giver, during }: Gift, backed: &BTreeSet<usize>) -> bool {
        match self.removed.contains(giver) {
            true => !self.removed.contains(self.last_heir(giver)),
            false => self.ownerships_of(giver).any(|at| at >= during && backed.contains(&at)),
        }
    }

    /// Ends the roles to which no chain of gifts leads from the creator.
    fn end_unbacked(&mut self) -> Vec<usize> {
        let (mut backed, mut named) = (BTreeSet::from([0]), Vec::new());
        for _ in &self.ownerships {
            for (at, (_, gifts)) in self.ownerships.iter().enumerate() {
                if gifts.iter().any(|gift| self.stands(*gift, &backed)) {
                    backed.insert(at);
                }
            }
        }
        for (at, (owner, mut gifts)) in self.ownerships.clone().into_iter().enumerate() {
            let is_latest = self.ownerships_of(owner).last() == Some(at);
            if is_latest
                && !gifts.is_empty()
                && !backed.contains(&at)
                && !self.removed.contains(owner)
            {
                named.extend(self.end_ownership(owner, false));
                let is_its = |issuer| self.answers_for(owner, issuer);
                named.extend(self.named(|_, cap| cap.is_live && cap.issuer.is_some_and(is_its)));
            }
            gifts.retain(|gift| self.stands(*gift, &backed));
            self.ownerships[at].1 = gifts;
        }
        for (mirror, mut gifts) in self.mirrors.clone() {
            gifts.retain(|gift| self.stands(*gift, &backed));
            match gifts.is_empty() {
                true => named.extend(self.dismiss(mirror)),
                false => _ = self.mirrors.insert(mirror, gifts),
            }
        }
        named
    }

    /// The capabilities that `is_named` accepts, and all that was delegated from them.
    pub fn named(&self, is_named: impl Fn(usize, &Cap) -> bool) -> Vec<usize> {
        let mut all = Vec::new();
        for (at, cap) in self.caps.iter().enumerate() {
            if is_named(at, cap) || cap.parent.is_some_and(|parent| all.contains(&parent)) {
                all.push(at);
            }
        }
        all
    }

    pub fn is_or_replaces(&self, at: usize, old: usize) -> bool {
        at == old || self.caps[at].replaces.is_some_and(|it| self.is_or_replaces(it, old))
    }

    pub fn answers_for(&self, device: Device, giver: Device) -> bool {
        giver == device || self.last_heir(giver) == device
    }

    pub fn last_heir(&self, device: Device) -> Device {
        self.heirs.get(device).map_or(device, |heir| self.last_heir(heir))
    }

    /// Ends an ownership, and returns the live capabilities that end with it.
    pub fn end_ownership(&mut self, device: Device, keep_grants: bool) -> Vec<usize> {
        let was_owner = self.owners.remove(device);
        self.named(|_, cap| {
            let granted = cap.issuer.is_some_and(|issuer| self.answers_for(device, issuer));
            let to_itself = cap.issuer == Some(cap.holder) || (granted && was_owner);
            cap.is_live
                && ((cap.holder == device && (to_itself || (cap.follows && was_owner)))
                    || (granted && cap.follows && !keep_grants))
        })
    }

    pub fn dismiss(&mut self, mirror: Device) -> Vec<usize> {
        self.mirrors.remove(mirror);
        self.named(|_, cap| cap.holder == mirror && cap.for_mirror)
    }

    pub fn remove(&mut self, device: Device, heir: Option<Device>) -> Vec<usize> {
        self.owners.remove(device);
        self.removed.insert(device);
        let mut named = self.named(|_, cap| cap.holder == device);
        if let Some(heir) = heir {
            self.heirs.insert(device, heir);
            return named;
        }
        named
            .extend(self.named(|_, cap| cap.issuer.is_some_and(|it| self.answers_for(device, it))));
        named.extend(self.end_unbacked());
        named
    }

    pub fn end_mirrors_of(&mut self, device: Device) -> Vec<usize> {
        self.mirrors.clone().into_keys().flat_map(|mirror| self.withdraw(mirror, device)).collect()
    }

    /// As [`Self::withdraw`], but only an owner's word keeps the mirror.
    pub fn deny(&mut self, mirror: Device, device: Device) -> Vec<usize> {
        let givers = self.mirrors.get(mirror).cloned().unwrap_or_default();
        let (denied, others): (Vec<_>, Vec<_>) = givers
            .into_iter()
            .map(|it| it.giver)
            .partition(|giver| self.answers_for(device, giver));
        let owns = |giver: &Device| self.owners.contains(self.last_heir(giver));
        match denied.is_empty() || others.iter().any(owns) {
            true => self.withdraw(mirror, device),
            false => self.dismiss(mirror),
        }
    }

    /// The mirror ends unless another has asked for it.
    pub fn withdraw(&mut self, mirror: Device, device: Device) -> Vec<usize> {
        let Some(mut givers) = self.mirrors.remove(mirror) else { return Vec::new() };
        givers.retain(|it| !self.answers_for(device, it.giver));
        if givers.is_empty() {
            return self.dismiss(mirror);
        }
        self.mirrors.insert(mirror, givers);
        Vec::new()
    }
}
