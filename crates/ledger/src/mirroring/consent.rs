//! A peer mirrors only for the owners that it accepts. See [`countdown_model::consent`].

use std::collections::BTreeSet;

use countdown_catalogue::audit::Row;
use countdown_catalogue::roles::{Post, Role};
use countdown_model::command::{Done, Receipt};
use countdown_model::consent::Consent;
use countdown_model::limits::OWNERS;
use countdown_model::query::{AuditAction, RoleFate};
use countdown_model::{Name, Refusal};
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::rules::quotas::within;
use crate::state::Ledger;

/// Most owners that one peer has a word on, so that its words cannot fill the grantors' memory.
const WORDS_PER_PEER: usize = 10_000;

impl Ledger {
    pub(crate) fn set_consent(
        &mut self,
        call: &mut Call,
        name: &Name,
        owners: Option<&[Name]>,
        consent: Consent,
    ) -> Result<Done, Refusal> {
        let peer = self.devices.member(name)?;
        if peer != call.by {
            self.require_admin(call.by, "say whom another peer mirrors for")?;
        }
        let owners: BTreeSet<_> = match owners {
            None => [None].into(),
            Some(names) if names.len() > OWNERS => {
                return Err(Refusal::over_limit("owners in one call", OWNERS));
            }
            Some(names) => {
                names.iter().map(|it| self.devices.named(it).map(Some)).collect::<Result<_, _>>()?
            }
        };
        let words = &self.consents.words;
        let known = words.range((peer, None)..(peer + 1, None)).count();
        let new = owners.iter().filter(|owner| !words.contains_key(&(peer, **owner))).count();
        within((known + new) as u64, WORDS_PER_PEER.max(known), || {
            format!("a peer names at most {WORDS_PER_PEER} owners; use `--everyone`")
        })?;
        let (action, units) = match consent {
            Consent::Allowed { bytes: Some(0) } => {
                let fault = "a limit of 0 bytes allows nothing; use `countdown mirror deny`";
                return Err(Refusal::BadInput(fault.into()));
            }
            Consent::Allowed { bytes } => (AuditAction::Allowed, bytes.unwrap_or(0)),
            Consent::Denied => (AuditAction::Denied, 0),
        };
        for owner in owners {
            match owner {
                Some(owner) => _ = self.derived_words.remove(&(peer, owner)),
                None => self.drop_derived_words(peer),
            }
            self.consents.words.insert((peer, owner), consent);
            let invitee = Some(name.clone());
            self.record(Row { device: owner, invitee, units, ..call.row(action) });
        }
        let is_denial = consent == Consent::Denied;
        Ok(Done::Revoked(match is_denial {
            true if self.replays_format5() => self.dismiss_denied_shares(call, peer),
            true => self.dismiss_denied(call, peer),
            false => Receipt::default(),
        }))
    }

    /// They stand for a word on everyone, so the next such word replaces them.
    pub(crate) fn drop_derived_words(&mut self, peer: DeviceRef) {
        let derived = self.derived_words.range((peer, 0)..=(peer, DeviceRef::MAX));
        for key @ (_, owner) in Vec::from_iter(derived.copied()) {
            self.derived_words.remove(&key);
            self.consents.words.remove(&(peer, Some(owner)));
        }
    }

    /// Refuses an appointment that the peer does not accept. Any other fault is left for the command.
    pub(crate) fn require_consent(
        &self,
        by: DeviceRef,
        share: &Name,
        name: &Name,
    ) -> Result<(), Refusal> {
        let (Ok(share), Ok(peer)) = (self.shares.named(share), self.devices.member(name)) else {
            return Ok(());
        };
        let (share, owner) = (&self.shares[share], &self.devices[by].name);
        let is_denied = self.consents.of(&self.devices, peer, by) == Consent::Denied;
        if is_denied && share.is_owner(by) && share.publisher != peer {
            return Err(Refusal::Denied(format!(
                "`{name}` does not mirror for `{owner}`; run `countdown mirror allow {owner}` there, \
                 or ask an administrator to run it with `--on {name}`"
            )));
        }
        Ok(())
    }

    /// Earlier formats asked no peer. Each goes on accepting the owners of the shares that it mirrors.
    pub(crate) fn presume_consent(&mut self) {
        let consents = &mut self.consents;
        for (id, share) in self.shares.all.iter() {
            for &peer in share.appointments.keys().filter(|peer| **peer != share.publisher) {
                consents.sponsors.insert((peer, id), share.publisher);
                for &owner in share.owners.iter().chain([&share.publisher]) {
                    consents.words.insert((peer, Some(owner)), Consent::Allowed { bytes: None });
                }
            }
        }
    }

    /// Call it before `admin` loses that role, which was all the consent that its appointments needed.
    /// Their peers go on accepting it. Returns how many roles it looked at.
    pub(crate) fn keep_consent_to(&mut self, admin: DeviceRef) -> usize {
        let (words, mut looked_at) = (&mut self.consents.words, 0);
        for (role, peer) in self.roles.open(admin).inspect(|_| looked_at += 1) {
            if matches!(role, Role::Mirror(_) | Role::OnDemand(_)) {
                words.entry((peer, Some(admin))).or_insert(Consent::Allowed { bytes: None });
            }
        }
        looked_at
    }

    /// Has `heir` answer for the appointments whose peers accept nothing new from `giver`. A removal of
    /// `giver` still names them.
    pub(crate) fn take_over_unaccepted(&mut self, giver: DeviceRef, heir: DeviceRef) {
        for post @ (role, peer) in Vec::from_iter(self.roles.open(giver)) {
            if matches!(role, Role::Mirror(_) | Role::OnDemand(_))
                && self.consents.of(&self.devices, peer, giver) == Consent::Denied
            {
                self.roles.give_too(post, heir);
                self.roles.withdraw(post, giver);
                self.roles.note_fate(giver, post, Some(RoleFate::OtherGiver));
                self.consents.replace_sponsor(post, giver, heir);
            }
        }
    }

    /// Takes an appointment from the givers that its peer does not accept, or whose heirs it has denied
    /// by name. Returns whether it must end, as that leaves it with no word of an owner but the peer.
    pub(crate) fn withdraw_denied(&mut self, post @ (role, peer): Post) -> bool {
        let (Role::Mirror(share) | Role::OnDemand(share)) = role else { return false };
        let (consents, roles) = (&self.consents, &self.roles);
        let is_denied = |giver: &DeviceRef| {
            let heir = self.issuers.answering_for(*giver);
            consents.of(&self.devices, peer, *giver) == Consent::Denied
                || (heir != peer
                    && consents.words.get(&(peer, Some(heir))) == Some(&Consent::Denied))
        };
        let sponsor = if let Role::Mirror(it) = role { consents.sponsor(peer, it) } else { peer };
        let denied = Vec::from_iter(roles.givers(post).chain([sponsor]).filter(is_denied));
        let keeps_it = |giver: &DeviceRef| {
            *giver != peer && self.shares[share].is_owner(self.issuers.answering_for(*giver))
        };
        let accepted = || roles.open_givers(post).filter(|giver| !is_denied(giver));
        let keeper = accepted().find(keeps_it);
        let must_end = keeper.is_none() && !denied.is_empty();
        // It goes on serving its own files, but nobody has asked for it as a mirror any more.
        if must_end && self.shares[share].publisher == peer {
            self.roles.forget(post);
            return false;
        }
        let Some(other) = keeper.or_else(|| accepted().next()) else { return must_end };
        for giver in denied {
            self.roles.withdraw(post, giver);
            self.consents.replace_sponsor(post, giver, other);
        }
        must_end
    }

    /// Ends each appointment of `peer` that only denied owners asked for. The receipt also has what
    /// earlier dismissals left out.
    fn dismiss_denied(&mut self, call: &mut Call, peer: DeviceRef) -> Receipt {
        let mut copies = Vec::from_iter(self.shares.served_by(peer, 0));
        copies.retain(|share| self.withdraw_denied((Role::Mirror(*share), peer)));
        let mut caches = Vec::from_iter(self.on_demand.served_by(peer, 0));
        caches.retain(|share| self.withdraw_denied((Role::OnDemand(*share), peer)));
        caches.iter().for_each(|share| self.end_on_demand(call, *share, peer));
        copies.iter().for_each(|share| self.end_appointment(call, *share, peer));
        let ended = BTreeSet::from_iter(copies.into_iter().chain(caches));
        // If it has an appointment of the other kind, it grants itself what that needs.
        let held = self.caps.derived.for_mirror.range((peer, 0, 0)..(peer + 1, 0, 0));
        let lapsed = held.filter(|(_, share, slot)| {
            let is_out = self.caps[*slot].in_force() && !self.answers_for(*share, peer);
            is_out || ended.contains(share)
        });
        self.revoke_all(call, lapsed.map(|(.., slot)| *slot).collect())
    }

    /// The rule of format 5, which had one sponsor for both kinds of appointment.
    fn dismiss_denied_shares(&mut self, call: &mut Call, peer: DeviceRef) -> Receipt {
        let consents = &self.consents;
        let served = self.shares.mirrored_by(peer).chain(self.on_demand.served_by(peer, 0));
        let denied = BTreeSet::from_iter(served.filter(|share| {
            consents.of(&self.devices, peer, consents.sponsor(peer, *share)) == Consent::Denied
        }));
        denied.iter().for_each(|share| self.end_appointments(call, *share, peer));
        let held = denied.iter().flat_map(|share| self.held_for_mirroring(*share, peer));
        self.revoke_all(call, held.collect())
    }
}
