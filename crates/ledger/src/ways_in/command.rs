//! Applying a command once, for a device that may ask for it.

use countdown_catalogue::audit::Row;
use countdown_model::Refusal;
use countdown_model::command::{Command, Done};
use countdown_model::query::AuditAction;
use countdown_model::writing::{Rights, require_kind};
use countdown_tables::DeviceRef;

use crate::call::{Call, Effects, is_unfinished, unfinished};
use crate::capabilities::requests::is_revocable;
use crate::rules::rights::stranger;
use crate::state::Ledger;
use crate::steps::{Refused, Request};

impl Ledger {
    /// Applies a command to a ledger that no log or peer follows, as in a migration or a test.
    pub fn command(&mut self, request: &Request) -> Result<Done, Refusal> {
        let result =
            self.screen(request).and_then(|()| self.execute(request, &mut Effects::default()));
        let Request { position, by, id, .. } = *request;
        if let Some(refusal) = result.as_ref().err().cloned() {
            self.remember_refusal(&Refused { position, by, id, refusal });
        }
        result
    }

    /// How many commands it has applied since it was read. This is not stored, and decides nothing.
    pub fn commands_applied(&self) -> u64 {
        self.commands_applied
    }

    /// A refused command changes no permission and takes no unit. A repeat of a request gets the
    /// first result again.
    pub(crate) fn execute(
        &mut self,
        request: &Request,
        effects: &mut Effects,
    ) -> Result<Done, Refusal> {
        let Request { position, at_unix_ms, by, id: request, ref command } = *request;
        self.commands_applied += 1;
        let call = |by, effects| Call { position, at_unix_ms, by, effects };
        let Some(device) = self.devices.by_key(by) else {
            let Command::Join { secret } = command else { return Err(stranger()) };
            let device = self.join(by, secret)?;
            self.record(Row {
                device: Some(device),
                ..call(device, effects).row(AuditAction::Joined)
            });
            self.forget_old_devices();
            return Ok(Done::Joined(self.devices[device].name.clone()));
        };
        if let Some(result) = self.requests.recall(device, request) {
            return if self.owes_answer(device, request) { Err(unfinished()) } else { result };
        }
        // Not remembered: a removal is for good, so a repeat is refused as well.
        if self.devices[device].removed && !matches!(command, Command::EndRun { .. }) {
            return Err(Refusal::Removed);
        }
        let (sweeps, issues) = (self.sweeps(), self.bulk_issues.count());
        let removals = self.removals.len();
        let mut call = call(device, effects);
        let result =
            self.dispatch(&mut call, command).map_err(|it| self.for_member(device, command, it));
        self.scopes.trim();
        if result.is_ok() || self.replays_format3() {
            self.requests.remember(device, request, position, result.clone());
        }
        if let (Ok(Done::Issued(caps)), true) = (&result, is_revocable(command)) {
            let begun = self.bulk_issues.0.get(issues).map(|issue| issue.made.clone());
            self.note_issued(device, request.nonce, begun.as_ref().unwrap_or(caps));
        }
        match result {
            Ok(done) if self.removals.len() > removals => self.answer_after_removal(request, done),
            Ok(done) if self.sweeps() > sweeps => self.answer_when_known(request, done),
            Ok(_) if self.bulk_issues.count() > issues => {
                self.bulk_issues.set_request(request);
                Err(unfinished())
            }
            result => result,
        }
    }

    /// Keeps a refusal in the leader's words, so that this build's own play no part in the state.
    pub(crate) fn remember_refusal(&mut self, refused: &Refused) {
        let Refused { position, by, id, ref refusal } = *refused;
        // No sender is told that its command is unfinished. The command is tried again.
        if let Some(device) = self.first_sent_by(by, id).filter(|_| !is_unfinished(refusal)) {
            self.requests.remember(device, id, position, Err(refusal.clone()));
        }
    }

    /// A member that tries to change its team's capability has no holder to ask.
    fn for_member(&self, by: DeviceRef, command: &Command, refusal: Refusal) -> Refusal {
        let cap = match *command {
            Command::Revoke { cap } | Command::Renew { cap } | Command::RenewAlone { cap } => {
                Some(cap)
            }
            _ => command.top_up().map(|(cap, _)| cap),
        };
        let is_teams = |id| self.caps.slot(id).is_ok_and(|slot| self.is_pool_of(by, slot));
        match refusal {
            Refusal::NotYours if cap.is_some_and(is_teams) && !self.replays_format7() => {
                Refusal::Denied(
                    "the capability is your team's, and a member cannot change it; ask its issuer"
                        .into(),
                )
            }
            other => other,
        }
    }

    fn dispatch(&mut self, call: &mut Call, command: &Command) -> Result<Done, Refusal> {
        match command {
            Command::Invite { name, secret_hash, admin } => {
                self.invite(call, name, *secret_hash, *admin)
            }
            Command::InviteRelay { name, secret_hash } => {
                self.invite_relay(call, name, *secret_hash)
            }
            Command::Team(command) => self.team_command(call, command),
            Command::StartRelay { address } => self.start_relay(call, address),
            Command::Join { secret } => self.join_again(call.by, secret),
            Command::RemoveDevice { name, destroyed, heir } => {
                self.remove_device(call, name, *destroyed, heir.as_ref())
            }
            Command::Publish { share, version } => self.publish(call, share, *version),
            Command::PublishOn { share, basis, version, excludes } => {
                self.publish_on(call, share, basis, *version, excludes)
            }
            Command::PublishPart { share, basis, version, excludes } => {
                let done = self.publish_on(call, share, basis, *version, excludes)?;
                self.published_in_part.insert(self.shares.named(share)?);
                Ok(done)
            }
            Command::PublishChanges {
                share,
                basis,
                version,
                excludes,
                has_only_part,
                replaced,
            } => self.publish_changes(
                call,
                share,
                basis,
                (*version, *has_only_part),
                excludes,
                replaced,
            ),
            Command::TakeUp { share, later, has_only_part } => {
                self.take_up(call, share, later, *has_only_part)
            }
            Command::AddTraces { share, traces } => self.add_traces(call.by, share, traces),
            Command::ReportWatch { share, trouble } => {
                self.report_watch(call, share, trouble.as_deref())
            }
            Command::ChangeOwners { share, add, remove } => {
                self.change_owners(call, share, add, remove, false)
            }
            Command::ChangeOwnersKeepingGrants { share, add, remove } => {
                self.change_owners(call, share, add, remove, true)
            }
            Command::Appoint { share, peer, scope } => self.appoint(call, share, peer, scope),
            Command::AppointOnDemand { share, peer, scope } => {
                self.appoint_on_demand(call, share, peer, scope)
            }
            Command::GrantFetches { share, leaves } => self.grant_fetches(call, share, *leaves),
            Command::Dismiss { share, peer } => self.dismiss(call, share, peer),
            Command::Grant { share, issue, for_mirror } => {
                self.grant(call, share, issue, *for_mirror)
            }
            Command::GrantVersion { share, root, issue } => {
                match Rights::of(*root).filter(|_| !self.replays_format6()) {
                    Some(rights) => self.grant_writes(call, share, rights, issue),
                    None => self.grant_held(call, share, *root, issue),
                }
            }
            Command::GrantEdit { share, issue, writes } => {
                self.grant_edit(call, share, issue, *writes)
            }
            Command::DelegateEdit { parent, issue, writes, pooled } => {
                self.delegate_edit(call, *parent, (issue, *writes), *pooled)
            }
            Command::Tag { share, tag, number, root } => {
                self.tag(call, share, tag, (*number, *root))
            }
            Command::Untag { share, tag } => self.untag(call, share, tag),
            Command::Commit(commit) => self.commit(call, commit),
            Command::SettleDelivery(name) => Ok(self.settle_delivery(call.by, *name)),
            Command::Receive { share, scope } => self.receive(call, share, scope.as_ref()),
            Command::GrantCopy { share, root, reads } => {
                self.grant_copy(call, share, *root, *reads)
            }
            Command::ReportCopy { share, report } => self.report_copy(call, share, report),
            Command::ReportClaims { share, findings } => self.report_claims(call, share, findings),
            Command::VerifyCopy { share, peer } => self.verify_copy(call, share, peer),
            Command::LeaveToMirrors { share, has_left } => {
                self.leave_to_mirrors(call, share, *has_left)
            }
            Command::ReportOldStore { share } => self.report_old_store(call.by, share),
            Command::CheckCopies { share } => self.check_copies(call, share),
            Command::Prune { share, keep } => self.prune(call, share, *keep, u64::MAX),
            Command::PruneAsOf { share, keep, newest } => self.prune(call, share, *keep, *newest),
            Command::Unshare { share, revoke } => self.unshare(call, share, *revoke),
            Command::Delegate { parent, issue, pooled } => {
                self.delegate(call, *parent, issue, *pooled, false)
            }
            Command::DelegatePinned { parent, issue, pooled } => {
                self.delegate(call, *parent, issue, *pooled, true)
            }
            Command::DelegateOfKind { parent, issue, pooled, pin, writes } => {
                require_kind(self.caps[self.visible(call.by, *parent)?].root, *writes)?;
                self.delegate(call, *parent, issue, *pooled, *pin)
            }
            &Command::TopUpOfKind { cap, units, leaves, writes } => {
                if units > 0 {
                    require_kind(self.caps[self.visible(call.by, cap)?].root, writes)?;
                }
                match leaves {
                    Some(leaves) => self.add_leaves(call, cap, leaves, units),
                    None => self.top_up(call, cap, units),
                }
            }
            Command::TopUp { cap, reads } => self.top_up(call, *cap, *reads),
            Command::AddLeaves { cap, leaves, reads } => {
                self.add_leaves(call, *cap, *leaves, *reads)
            }
            Command::AddWindows { caps, more } => self.add_windows(call, caps, *more),
            Command::OpenWindows { cap } => self.open_windows(call, *cap),
            Command::Renew { cap } => self.renew(call, *cap),
            Command::RenewAlone { cap } => self.renew_alone(call, *cap),
            Command::Revoke { cap } => self.revoke(call, *cap),
            Command::RevokeRequest { request } => self.revoke_request(call, *request),
            Command::ConfirmRequest { request } => {
                self.confirm_request(call, *request);
                Ok(Done::Ok)
            }
            Command::GrantLookup { share, root, scope } => {
                self.grant_lookup(call, share, *root, scope)
            }
            Command::RevokeHolder { holder } => self.revoke_holder(call, holder),
            Command::RevokeGrants { share, only } => {
                self.revoke_grants(call, share, only.as_deref())
            }
            Command::SetConsent { peer, owners, consent } => {
                self.set_consent(call, peer, owners.as_deref(), *consent)
            }
            Command::SetLimits { device, capabilities, connections } => {
                self.set_limits(call, device, *capabilities, *connections)
            }
            Command::StartPortal(portal) => self.start_portal(call.by, portal),
            Command::MakeLink { cap, secret_hash, label } => {
                self.make_link(call, *cap, *secret_hash, label)
            }
            Command::RecordSent(files) => self.record_sent(call, files, AuditAction::Delivered),
            Command::RecordUnconfirmed(files) => {
                self.record_sent(call, files, AuditAction::Unconfirmed)
            }
            Command::StartRun { previous, location, address } => {
                self.start_run(call, *previous, *location, address, None)
            }
            Command::StartRunOf { previous, location, address, release } => {
                self.start_run(call, *previous, *location, address, Some(*release))
            }
            Command::RequireRelease(release) => self.require_release(call, *release),
            Command::EndRun { run } => Ok(self.end_run(call, *run)),
        }
    }
}
