//! Who has access and why, by the manual's rules, in plain lists.

use std::collections::BTreeMap;

use countdown_model::CapId;

pub type Device = &'static str;

#[derive(Clone, Debug)]
pub struct Cap {
    pub id: CapId,
    pub holder: Device,
    /// Of a grant.
    pub issuer: Option<Device>,
    pub parent: Option<usize>,
    pub replaces: Option<usize>,
    pub folder: &'static str,
    pub follows: bool,
    pub for_mirror: bool,
    pub is_live: bool,
}

#[derive(Default)]
pub struct Model {
    /// Each comes after its parent and after what it replaces.
    pub caps: Vec<Cap>,
    /// Each with the device that gave it the role.
    pub owners: BTreeMap<Device, Device>,
    /// Each with all that asked for it, the latest last.
    pub mirrors: BTreeMap<Device, Vec<Device>>,
    pub heirs: BTreeMap<Device, Device>,
}

impl Model {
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
        let was_owner = self.owners.remove(device).is_some();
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
        let mut named = self.named(|_, cap| cap.holder == device);
        if let Some(heir) = heir {
            self.heirs.insert(device, heir);
            return named;
        }
        named
            .extend(self.named(|_, cap| cap.issuer.is_some_and(|it| self.answers_for(device, it))));
        for (owner, giver) in self.owners.clone() {
            if self.answers_for(device, giver) {
                named.extend(self.end_ownership(owner, false));
            }
        }
        named.extend(self.end_mirrors_of(device));
        named
    }

    pub fn end_mirrors_of(&mut self, device: Device) -> Vec<usize> {
        self.mirrors.clone().into_keys().flat_map(|mirror| self.withdraw(mirror, device)).collect()
    }

    /// As [`Self::withdraw`], but only an owner's word keeps the mirror.
    pub fn deny(&mut self, mirror: Device, device: Device) -> Vec<usize> {
        let givers = self.mirrors.get(mirror).cloned().unwrap_or_default();
        let (denied, others): (Vec<_>, Vec<_>) =
            givers.into_iter().partition(|giver| self.answers_for(device, giver));
        let owns = |giver: &Device| self.owners.contains_key(self.last_heir(giver));
        match denied.is_empty() || others.iter().any(owns) {
            true => self.withdraw(mirror, device),
            false => self.dismiss(mirror),
        }
    }

    /// The mirror ends unless another has asked for it.
    pub fn withdraw(&mut self, mirror: Device, device: Device) -> Vec<usize> {
        let Some(mut givers) = self.mirrors.remove(mirror) else { return Vec::new() };
        givers.retain(|giver| !self.answers_for(device, giver));
        if givers.is_empty() {
            return self.dismiss(mirror);
        }
        self.mirrors.insert(mirror, givers);
        Vec::new()
    }
}
