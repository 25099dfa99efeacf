//! Judges and ends single roles, and says what a removal made of each.

use std::collections::BTreeMap;

use countdown_catalogue::audit::Row;
use countdown_catalogue::pages::page;
use countdown_catalogue::roles::{Post, Role, Tie};
use countdown_model::query::{Appointee, AuditAction, DeviceRole, Page, RoleFate};
use countdown_model::{Name, Scope, ShareId};
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::capabilities::reach::Reach;
use crate::sharing::owners::Kept;
use crate::state::Ledger;

/// Ending a role takes as long as revoking this many records.
pub const RECORDS_PER_ROLE: usize = 8;
/// Looking at this many records takes as long as revoking one.
pub const LOOKS_PER_RECORD: usize = 8;
/// Each version of a mirror that ends is looked for on this many others.
const MIRRORS_SEARCHED: usize = 16;

/// What one entry keeps while it judges roles.
#[derive(Default)]
pub struct Judging {
    remover: Option<DeviceRef>,
    /// Whether a fate names the version that goes with a mirror, which takes a search of the others.
    names_versions: bool,
    pub looked_at: usize,
    /// The peers that held all of a share's newest version when that was first asked.
    whole: BTreeMap<ShareId, Vec<DeviceRef>>,
}

impl Judging {
    pub fn by(remover: Option<DeviceRef>) -> Self {
        Self { remover, names_versions: true, ..Self::default() }
    }
}

impl Ledger {
    /// The rule of format 6, which judged only the roles that `leaver` itself answers for.
    pub(crate) fn end_given_roles(
        &mut self,
        call: &mut Call,
        leaver: DeviceRef,
        remover: DeviceRef,
        lapsed: &mut Reach,
    ) {
        let (mut work, judging) = (0, &mut Judging::by(Some(remover)));
        for giver in self.issuers.answered_for_by(leaver) {
            while work + judging.looked_at / LOOKS_PER_RECORD < self.slice() {
                let Some(post) = self.roles.open(giver).next() else { break };
                let fate = self.withdraw(call, post, giver, judging, lapsed);
                work += RECORDS_PER_ROLE;
                self.roles.note_fate(leaver, post, fate);
            }
        }
    }

    /// Judges the mirrors of `share` that `owner` answers for.
    pub(crate) fn end_mirrors_given_by(
        &mut self,
        call: &mut Call,
        share: ShareId,
        owner: DeviceRef,
        lapsed: &mut Reach,
    ) {
        let judging = &mut Judging { remover: Some(call.by), ..Judging::default() };
        for giver in self.issuers.answered_for_by(owner) {
            for role in [Role::Mirror(share), Role::OnDemand(share)] {
                for post in Vec::from_iter(self.roles.open_as(giver, role)) {
                    let fate = self.withdraw(call, post, giver, judging, lapsed);
                    // A repeat, or the removal of the device, judges it again.
                    if matches!(fate, Some(RoleFate::OnlyCopy | RoleFate::Remover)) {
                        self.roles.reprieve(post, giver);
                    }
                }
            }
        }
    }

    /// Ends a mirror's role with its last giver, and in format 6 any role. Returns its fate if it was
    /// in force.
    pub(crate) fn withdraw(
        &mut self,
        call: &mut Call,
        post: Post,
        giver: DeviceRef,
        judging: &mut Judging,
        lapsed: &mut Reach,
    ) -> Option<RoleFate> {
        let other = self.roles.withdraw(post, giver);
        if !self.has_role(post) {
            return None;
        }
        if let Some(other) = other {
            self.consents.replace_sponsor(post, giver, other);
            return Some(RoleFate::OtherGiver);
        }
        let fate = self.judge(post, judging);
        if fate.has_ended() {
            judging.looked_at += self.end_role(call, post, lapsed);
        }
        Some(fate)
    }

    /// What the removal of `device` made of the roles that rested on it, and then those that are open.
    pub(crate) fn appointees_page(&self, device: DeviceRef, cursor: u64) -> Page<Appointee> {
        let (roles, chains, issuers) = (&self.roles, &self.role_chains, &self.issuers);
        let is_ending = self.devices[device].removed && !issuers.heirs.contains_key(&device);
        let fate = if is_ending { RoleFate::Ending } else { RoleFate::Stays };
        let judged = roles.judged.get(&device).into_iter().flatten().enumerate();
        let judged = judged.map(|(place, &(post, fate))| {
            (post, chains.judged_givers.get(&(device, place)).copied().unwrap_or(device), fate)
        });
        let givers = issuers.answered_for_by(device).into_iter();
        let open = givers.flat_map(|giver| roles.open(giver).map(move |post| (post, giver, fate)));
        let deeper =
            chains.reviews_of(device).filter(|it| issuers.answering_for(it.giver) != device);
        let deeper = deeper.map(|it| (it.next, it.giver, RoleFate::Ending));
        let all = (0..).zip(judged.chain(open).chain(deeper)).skip(cursor as usize);
        // Other roles may rest on one that is not in force, so the removal is not over until it is judged.
        let shown = all.filter(|(_, (post, _, fate))| {
            *fate == RoleFate::Ending || fate.has_ended() != self.has_role(*post)
        });
        page(shown.map(|(at, ((role, holder), giver, fate))| {
            let on_demand = matches!(role, Role::OnDemand(_));
            let share = match role {
                Role::Manager(team) => Some(self.devices[team].name.clone()),
                _ => role.share().map(|share| self.shares[share].name.clone()),
            };
            let role = match role {
                Role::Administrator => DeviceRole::Administrator,
                Role::Owner(_) | Role::FormerOwner(_) => DeviceRole::Owner,
                Role::Mirror(_) | Role::OnDemand(_) => DeviceRole::Mirror,
                Role::Manager(_) => DeviceRole::Manager,
            };
            let [device, by] = [holder, giver].map(|it| self.devices[it].name.clone());
            (at, Appointee { device, role, share, on_demand, by, fate })
        }))
    }

    /// Earlier formats kept who gave a role only in the audit trail, and as a mirror's sponsor.
    pub(crate) fn index_roles(&mut self) {
        let roles = &mut self.roles;
        *roles = Default::default();
        for (&(peer, share), &sponsor) in &self.consents.sponsors {
            roles.give((Role::Mirror(share), peer), sponsor);
            roles.give((Role::OnDemand(share), peer), sponsor);
        }
        let mut inviters = BTreeMap::<Name, _>::new();
        // The paths of each appointment, where the trail shows that it still stands.
        let mut appointed = BTreeMap::new();
        let everything = Scope::everything();
        let still_answers =
            |share: ShareId, giver| self.shares[share].is_owner(self.issuers.answering_for(giver));
        for (number, row) in self.audit.rows_from(0) {
            let post = |role: fn(ShareId) -> Role| row.share.map(role).zip(row.device);
            let given = match row.action {
                _ if self.unlogged.of_upgrade.contains(&number) => None,
                AuditAction::OwnerAdded => post(Role::Owner),
                AuditAction::Appointed => post(Role::Mirror),
                AuditAction::AppointedOnDemand => post(Role::OnDemand),
                AuditAction::Published => {
                    if let Some(post) = row.share.map(|share| (Role::Mirror(share), row.by)) {
                        let is_whole = appointed.insert(post, &everything) == Some(&everything);
                        roles.ask_for(post, row.by, is_whole);
                    }
                    None
                }
                // The row does not say which kind ended.
                AuditAction::Dismissed => {
                    let both = [post(Role::Mirror), post(Role::OnDemand)];
                    both.iter().flatten().for_each(|post| _ = appointed.remove(post));
                    None
                }
                AuditAction::Restored => {
                    appointed.clear();
                    None
                }
                // A name is not invited again while a member has it, so the last invitation is its own.
                AuditAction::Invited => {
                    inviters.extend(row.invitee.clone().map(|name| (name, row.by)));
                    None
                }
                _ => None,
            };
            let Some(post) = given else { continue };
            let (before, scope) =
                (appointed.remove(&post), row.scope.and_then(|it| self.scopes.get(it)));
            appointed.extend(scope.map(|scope| (post, scope)));
            // An earlier release let a mirror outlast its giver's role. It must not keep it up now.
            let holds = |giver| row.share.is_some_and(|share| still_answers(share, giver));
            let is_repeat = before.is_some() && before == scope;
            let former = Vec::from_iter(roles.givers(post).filter(|giver| !holds(*giver)));
            roles.ask_for(post, row.by, is_repeat);
            former
                .into_iter()
                .filter(|it| *it != row.by)
                .for_each(|it| _ = roles.withdraw(post, it));
        }
        // The trail may have lost a former publisher's last publication.
        for &(peer, share) in &self.shares.by_peer {
            if roles.givers((Role::Mirror(share), peer)).next().is_none() {
                roles.give((Role::Mirror(share), peer), peer);
            }
        }
        for (name, inviter) in inviters {
            let admin = self.devices.by_name.get(&name).filter(|it| self.devices[**it].admin);
            admin.into_iter().for_each(|admin| roles.give((Role::Administrator, *admin), inviter));
        }
        // A denial left an appointment alone if another owner had asked for it last.
        let publishers = self.shares.all.iter().map(|(share, it)| (it.publisher, share));
        let sponsored = self.consents.sponsors.keys().copied();
        for (peer, share) in Vec::from_iter(sponsored.chain(publishers)) {
            self.withdraw_denied((Role::Mirror(share), peer));
            self.withdraw_denied((Role::OnDemand(share), peer));
        }
    }

    fn judge(&self, (role, holder): Post, judging: &mut Judging) -> RoleFate {
        match role {
            _ if Some(holder) == judging.remover => RoleFate::Remover,
            Role::Owner(share) if self.shares[share].owners.len() == 1 => RoleFate::LastOwner,
            Role::Mirror(share) if !self.is_whole_without(share, holder, judging) => {
                RoleFate::OnlyCopy
            }
            // Since the restore, nobody has said what the newest version is. Any mirror may have it alone.
            Role::Mirror(share)
                if self.unconfirmed.0.contains_key(&share) && !self.replays_format7() =>
            {
                RoleFate::OnlyCopy
            }
            // Keeping it would let any leaver keep a mirror, by granting a version that only it has.
            Role::Mirror(share) if judging.names_versions => {
                (self.version_only_on(share, holder, &mut judging.looked_at))
                    .map_or(RoleFate::Ended, RoleFate::EndedWithVersion)
            }
            _ => RoleFate::Ended,
        }
    }

    /// The latest earlier version of which no other mirror holds as much. One with a live grant comes first.
    fn version_only_on(
        &self,
        share: ShareId,
        mirror: DeviceRef,
        looked_at: &mut usize,
    ) -> Option<u64> {
        let (own, everything) = (self.held.0.get(&(share, mirror))?, Scope::everything());
        let others = self.all_copies(share).inspect(|_| *looked_at += 1).filter(|(peer, it)| {
            (*peer != mirror && !self.devices[*peer].removed)
                && self.shares.appointment(share, *peer).is_some()
                && (it.scope == everything || it.scope == own.scope)
        });
        let others = Vec::from_iter(others.take(MIRRORS_SEARCHED));
        let is_elsewhere = |root| {
            root == self.shares[share].newest.root
                || others
                    .iter()
                    .any(|(peer, it)| it.has(root) && !self.is_damaged(share, *peer, root))
        };
        let versions = own.versions.iter().inspect(|_| *looked_at += 1);
        // Its own damaged ones too, as most of their files may be nowhere else.
        let alone = versions.filter(|it| !is_elsewhere(it.version.root));
        let is_named = |root| self.caps.live_grants(share, root) > 0 || self.tags.has(share, root);
        let ranked = alone.map(|it| (is_named(it.version.root), it.number));
        ranked.max().map(|(_, number)| number)
    }

    /// Whether a peer other than `mirror` serves all of the newest version. A publisher that is no
    /// owner may be lost, or about to go, and does not count. Nor does one that may have only a part.
    fn is_whole_without(&self, share: ShareId, mirror: DeviceRef, judging: &mut Judging) -> bool {
        let (record, everything) = (&self.shares[share], Scope::everything());
        let serves = |peer| record.appointments.contains_key(&peer) && !self.devices[peer].removed;
        if serves(record.publisher)
            && record.is_owner(record.publisher)
            && !self.published_in_part.contains(&share)
            && !self.left_to_mirrors.contains(&share)
        {
            return true;
        }
        let whole = judging.whole.entry(share).or_insert_with(|| {
            let copies = self.held.0.range((share, 0)..=(share, DeviceRef::MAX));
            let whole = copies.inspect(|_| judging.looked_at += 1).filter(|((_, peer), copy)| {
                copy.scope == everything
                    && copy.has(record.newest.root)
                    && self.is_sound(share, *peer, record.newest.root)
            });
            whole.map(|((_, peer), _)| *peer).collect()
        });
        while whole.pop_if(|peer| !serves(*peer)).is_some() {}
        whole.iter().rev().any(|peer| *peer != mirror && serves(*peer))
    }

    /// Makes an administrator a plain member. Returns how many records it looked at.
    pub(crate) fn demote(&mut self, call: &Call, admin: DeviceRef, lapsed: &mut Reach) -> usize {
        let mut looked_at = self.keep_consent_to(admin);
        self.devices[admin].admin = false;
        self.record(Row { device: Some(admin), ..call.row(AuditAction::Demoted) });
        self.withdraw_invitations_of(call, admin);
        if !self.replays_format6() {
            // It may have granted itself look-ups in shares that it does not own.
            let own = (admin, 0, Tie::Own)..(admin + 1, 0, Tie::Own);
            for ((_, share, tie), grants) in self.tied_grants.0.range(own) {
                let is_lookup = *tie == Tie::Own && !self.shares[*share].is_owner(admin);
                lapsed.granted.extend(is_lookup.then(|| grants.clone()));
                looked_at += 1;
            }
        }
        looked_at + self.devices.invitations.len()
    }

    /// Returns how many records it looked at.
    fn end_role(&mut self, call: &mut Call, (role, holder): Post, lapsed: &mut Reach) -> usize {
        let share = match role {
            Role::Administrator => return self.demote(call, holder, lapsed),
            Role::FormerOwner(_) | Role::Manager(_) => return 0,
            Role::Owner(share) => {
                // It stays a mirror if another owner made it one.
                let judging = &mut Judging { names_versions: true, ..Judging::default() };
                for post in [Role::Mirror(share), Role::OnDemand(share)].map(|it| (it, holder)) {
                    if self.roles.givers(post).any(|giver| giver == holder) {
                        let fate = self.withdraw(call, post, holder, judging, lapsed);
                        self.roles.note_fate(holder, post, fate);
                    }
                }
                return judging.looked_at
                    + self.end_ownership(call, share, holder, Kept::Pinned, lapsed);
            }
            Role::Mirror(share) => {
                self.end_appointment(call, share, holder);
                share
            }
            Role::OnDemand(share) => {
                self.end_on_demand(call, share, holder);
                share
            }
        };
        // If it has an appointment of the other kind, it grants itself what that needs.
        let before = lapsed.listed.len();
        lapsed.listed.extend(self.held_for_mirroring(share, holder));
        lapsed.listed.len() - before
    }
}
