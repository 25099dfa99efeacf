//! What mirrors report of their copies, and what they are told to copy.

use countdown_catalogue::copies::History;
use countdown_catalogue::pages::page;
use countdown_catalogue::roles::Role;
use countdown_model::command::{Done, Version};
use countdown_model::consent::Consent;
use countdown_model::group::Endpoint;
use countdown_model::limits::MISSED_VERSIONS;
use countdown_model::mirror::{Appointment, CopyReport, CopyState, Missing, Target};
use countdown_model::query::Page;
use countdown_model::{Name, Refusal, Scope, ShareId, escape};
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::state::Ledger;

/// The reason in a report is cut to this length.
const MAX_REASON_CHARS: usize = 400;
/// How many mirrors are named to one that lacks a manifest.
const MANIFEST_HOLDERS: usize = 8;

impl Ledger {
    /// A report about an earlier target is ignored, so only one made after this can end the request.
    pub(crate) fn verify_copy(
        &mut self,
        call: &Call,
        name: &Name,
        peer: &Name,
    ) -> Result<Done, Refusal> {
        let (share, device) = (self.shares.named(name)?, self.devices.named(peer)?);
        if !(self.shares[share].is_owner(call.by)
            || self.devices[call.by].admin
            || call.by == device)
        {
            return Err(Refusal::Denied(format!(
                "only an owner of `{name}`, an administrator or `{peer}` itself may verify that copy"
            )));
        }
        self.require_shared(share)?;
        let Appointment { scope, .. } = self.appointment(share, device).ok_or_else(|| {
            Refusal::NoSuchName(format!(
                "`{peer}` is no mirror of `{name}`; `countdown mirror list {name}` shows who is"
            ))
        })?;
        self.copies.appointed(share, device, Some(&scope), Some(&scope));
        self.to_verify.insert((share, device));
        Ok(Done::Ok)
    }

    pub(crate) fn check_copies(&mut self, call: &Call, name: &Name) -> Result<Done, Refusal> {
        let share = self.owned_share(call.by, name, "have its mirrors check it")?;
        for (&peer, scope) in &self.shares[share].appointments {
            self.copies.appointed(share, peer, Some(scope), Some(scope));
        }
        Ok(Done::Ok)
    }

    pub(crate) fn leave_to_mirrors(
        &mut self,
        call: &Call,
        name: &Name,
        has_left: bool,
    ) -> Result<Done, Refusal> {
        let share = self.owned_share(call.by, name, "leave its files to mirrors")?;
        self.left_to_mirrors.remove(&share);
        self.left_to_mirrors.extend(has_left.then_some(share));
        Ok(Done::Ok)
    }

    /// Keeps a mirror's report in place of its last, unless that was about a later target.
    pub(crate) fn report_copy(
        &mut self,
        call: &mut Call,
        share: &Name,
        report: &CopyReport,
    ) -> Result<Done, Refusal> {
        let Appointment { share_id, target, .. } = self.own_appointment(call.by, share)?;
        let Target { revision, version_number } = report.target;
        if revision > target.revision || version_number > target.version_number {
            return Err(Refusal::BadInput("the report is ahead of its share".into()));
        }
        let (may_go_back, believes_all) = (self.replays_format3(), self.replays_format5());
        let progress = self.copies.progress.entry((share_id, call.by)).or_default();
        let latest = progress.report.as_ref().map_or(0, |report| report.target.revision);
        if revision < latest.max(progress.appointed) {
            return Ok(Done::Ok);
        }
        // What it has held it may copy again, so it gains no version that it could not copy now.
        let is_open = version_number >= progress.next_version.min(target.version_number);
        let mut report = report.clone();
        if let CopyState::Failed(reason) | CopyState::Unpruned(reason) = &mut report.state {
            *reason = escape(reason).chars().take(MAX_REASON_CHARS).collect();
        }
        if report.state.is_whole() {
            // The mirror may read from this version on, so its own word never lowers it.
            let floor = if may_go_back { 0 } else { progress.next_version };
            progress.next_version = version_number.saturating_add(1).max(floor);
            self.to_verify.remove(&(share_id, call.by));
        }
        progress.report = Some(report.clone());
        if report.state == CopyState::Complete {
            self.end_pruning(share_id, call.by);
        }
        if !matches!(report.state, CopyState::Copying { .. }) {
            self.resume_held(share_id, call.by);
        }
        if is_open || believes_all || !report.state.is_whole() {
            self.note_held(share_id, call.by, &report);
        }
        if report.state == CopyState::Complete && self.is_ended(share_id) {
            self.end_appointment(call, share_id, call.by);
        }
        Ok(Done::Ok)
    }

    /// Format 3 kept only each mirror's last report. It also completed the version before its next,
    /// unless it was appointed after that one, and then it has had no capability to copy it.
    pub(crate) fn index_held_versions(&mut self) {
        for ((share, peer), progress) in self.copies.progress.clone() {
            let last = progress.next_version.checked_sub(1).and_then(|it| self.edition(share, it));
            if let (Some(last), Some(scope)) = (last, self.shares.appointment(share, peer))
                && self
                    .held_for_mirroring(share, peer)
                    .map(|slot| &self.caps[slot])
                    .any(|cap| cap.root == last.version.root && self.scopes[cap.scope] == *scope)
            {
                self.hold(share, peer, &scope.clone(), last);
            }
            progress.report.iter().for_each(|report| self.note_held(share, peer, report));
        }
    }

    fn note_held(&mut self, share: ShareId, peer: DeviceRef, report: &CopyReport) {
        let edition = self.edition(share, report.target.version_number);
        let (Some(edition), Some(scope)) = (edition, self.shares.appointment(share, peer)) else {
            return;
        };
        match (&report.state, report.missing) {
            (state, _) if state.is_whole() => self.hold(share, peer, &scope.clone(), edition),
            (_, Some(Missing { files: 1.., .. })) | (CopyState::Failed(_), None) => {
                let root = edition.version.root;
                // Its disk may only be away. As any earlier version, it is repaired once it is one.
                if self.replays_format5() || !self.own_copies(share, peer).any(|it| it.has(root)) {
                    self.unhold(share, peer, root);
                } else {
                    self.damaged.insert((share, peer, root));
                }
            }
            // It is looking, and has found nothing missing.
            _ => {}
        }
    }

    /// The mirrors of a share, from `first` on. Only owners and administrators see other devices'.
    pub(crate) fn mirrors_page(
        &self,
        by: DeviceRef,
        share: ShareId,
        with_publisher: bool,
        first: DeviceRef,
    ) -> Page<Appointment> {
        let sees_all = self.shares[share].is_owner(by) || self.devices[by].admin;
        let range = if sees_all { first..=DeviceRef::MAX } else { by..=by };
        let peers = self.shares[share].appointments.range(range).map(|(peer, _)| *peer);
        let rows = peers.filter_map(|peer| Some((peer.into(), self.any_appointment(share, peer)?)));
        page(rows.filter(|(_, it)| with_publisher || !it.is_publisher))
    }

    /// What `peer` mirrors, from the share `first` on.
    pub(crate) fn appointments_page(&self, peer: DeviceRef, first: ShareId) -> Page<Appointment> {
        let shares = self.shares.served_by(peer, first);
        page(shares.filter_map(|share| Some((share.into(), self.appointment(share, peer)?))))
    }

    /// A mirror says what it lacks only once it has the manifest, whichever paths it holds.
    pub(crate) fn manifest_holders(
        &self,
        by: DeviceRef,
        name: &Name,
    ) -> Result<Vec<Endpoint>, Refusal> {
        let Appointment { share_id: share, target, .. } = self.own_appointment(by, name)?;
        let (all, relays) = (&self.copies.progress, self.relays());
        // From the caller on, so that mirrors turn to different ones.
        let others = all.range((share, by + 1)..(share + 1, 0));
        let others = others.chain(all.range((share, 0)..(share, by)));
        let has_manifest = |it: &CopyReport| {
            it.target.version_number == target.version_number && it.missing.is_some()
        };
        let holders = others.filter(|(_, it)| it.report.as_ref().is_some_and(has_manifest));
        let running = holders.filter_map(|((_, peer), _)| self.devices[*peer].endpoint(&relays));
        Ok(running.take(MANIFEST_HOLDERS).collect())
    }

    pub(crate) fn own_appointment(
        &self,
        by: DeviceRef,
        share: &Name,
    ) -> Result<Appointment, Refusal> {
        self.appointment(self.shares.named(share)?, by).ok_or_else(|| {
            Refusal::Denied(format!(
                "this device is no mirror of `{share}`; ask an owner to add it"
            ))
        })
    }

    /// The replaced versions that mirrors may still copy, from the `version_number` `first` on, with
    /// those numbers. Oldest first. Only format 6 lists spared ones.
    pub(crate) fn replaced_since(&self, share: ShareId, first: u64) -> Vec<(u64, Version)> {
        let Some(History { newest, replaced }) = self.copies.histories.get(&share) else {
            return Vec::new();
        };
        let spared = self.spared.0.get(&share).into_iter().flatten().filter(|(number, it)| {
            number + MISSED_VERSIONS as u64 >= newest.version_number
                && self.is_pinned(share, it.root)
        });
        let numbers = newest.version_number.saturating_sub(replaced.len() as u64)..;
        let all = spared.copied().chain(numbers.zip(replaced.iter().copied()));
        all.filter(|(number, _)| *number >= first).collect()
    }

    /// The owners that asked for the copy on `peer`, its sponsor first. None if it keeps one only because
    /// it has published. Publishing takes a device's sponsor, but leaves the role's givers.
    pub(crate) fn appointers(&self, share: ShareId, peer: DeviceRef) -> Vec<DeviceRef> {
        let sponsor = self.consents.sponsors.get(&(peer, share)).copied();
        let givers = self.roles.givers((Role::Mirror(share), peer));
        sponsor.into_iter().chain(givers.filter(|it| *it != peer && Some(*it) != sponsor)).collect()
    }

    /// Whether `asker`, or its heir, owns the share, and `peer` accepts it.
    fn may_still_ask(&self, share: ShareId, peer: DeviceRef, asker: DeviceRef) -> bool {
        self.shares[share].is_owner(self.issuers.answering_for(asker))
            && self.consents.of(&self.devices, peer, asker) != Consent::Denied
    }

    /// See [`Appointment::asked_part`]. It lapses as the appointment would have.
    fn asked_part(&self, share: ShareId, peer: DeviceRef) -> Option<&Scope> {
        let (askers, part) = self.asked_parts.0.get(&(share, peer))?;
        askers.iter().any(|it| self.may_still_ask(share, peer, *it)).then_some(part)
    }

    /// The owner whose limit bounds the copy on `peer`: of those that asked for it, the first with the
    /// highest. A copy that nobody asked for is bounded by any word that `peer` has given on the
    /// publisher by name.
    fn limiting_owner(&self, share: ShareId, peer: DeviceRef) -> DeviceRef {
        let publisher = self.shares[share].publisher;
        let is_named = self.consents.words.contains_key(&(peer, Some(publisher)));
        let limit =
            |it| self.consents.sponsor_view(&self.devices, peer, it).bytes.unwrap_or(u64::MAX);
        let highest = self.appointers(share, peer).into_iter().reduce(|best, it| {
            if self.may_still_ask(share, peer, it) && limit(it) > limit(best) { it } else { best }
        });
        highest.unwrap_or(if is_named { publisher } else { peer })
    }

    /// `None` unless `peer` is a mirror. The publisher is none: it serves its own files in place.
    fn appointment(&self, id: ShareId, peer: DeviceRef) -> Option<Appointment> {
        self.any_appointment(id, peer).filter(|it| !it.is_publisher)
    }

    /// The same, also for the publisher, which is a mirror as soon as another owner publishes.
    fn any_appointment(&self, id: ShareId, peer: DeviceRef) -> Option<Appointment> {
        let (share, device) = (&self.shares[id], &self.devices[peer]);
        let scope = share.appointments.get(&peer)?;
        if device.removed {
            return None;
        }
        let newest = self.copies.histories.get(&id).map(|it| it.newest).unwrap_or_default();
        let progress = self.copies.progress.get(&(id, peer)).cloned().unwrap_or_default();
        let missed = newest.version_number.saturating_sub(progress.next_version);
        let is_granted = self.caps.is_granted_to_holders(id, share.newest.root);
        Some(Appointment {
            share: share.name.clone(),
            share_id: id,
            peer: device.name.clone(),
            endpoint: device.endpoint(&self.relays()),
            publisher: self.devices[share.publisher].endpoint(&self.relays()),
            scope: scope.clone(),
            sponsor: self.consents.sponsor_view(&self.devices, peer, self.limiting_owner(id, peer)),
            is_deliberate: !self.appointers(id, peer).is_empty(),
            asked_part: self.asked_part(id, peer).cloned(),
            is_publisher: share.publisher == peer,
            newest: share.newest,
            newest_in_use: is_granted || self.caps.followed_since(id).is_some(),
            versions_behind: missed + u64::from(progress.next_version <= newest.version_number),
            target: Target { revision: newest.revision.max(progress.appointed), ..newest },
            asked: progress.appointed,
            must_verify: self.to_verify.contains(&(id, peer)),
            must_prune: self.pruning.due.contains(&(id, peer)),
            ended: self.is_ended(id),
            report: progress.report,
        })
    }
}
