//! Who takes deliveries, and the grant of a right to make them. See [`countdown_model::writing`].

use countdown_catalogue::audit::Row;
use countdown_catalogue::editions::Edition;
use countdown_catalogue::pages::page;
use countdown_model::command::{Done, Issue, Version};
use countdown_model::query::{AuditAction, Page};
use countdown_model::writing::{RECEIVED_SCOPE_BYTES, Receiving, Rights};
use countdown_model::{Name, Refusal, Scope, ShareId};
use countdown_tables::{DeviceRef, Slot};

use crate::call::Call;
use crate::state::Ledger;

impl Ledger {
    /// Makes the caller the receiver of `scope`, in place of what it received before.
    pub(crate) fn receive(
        &mut self,
        call: &mut Call,
        name: &Name,
        scope: Option<&Scope>,
    ) -> Result<Done, Refusal> {
        let share = self.owned_share(call.by, name, "receive deliveries for it")?;
        let Some(scope) = scope else {
            self.end_receiving(call, share, call.by);
            self.on_reappointed(call.by, share, call.effects);
            return Ok(Done::Ok);
        };
        self.require_shared(share)?;
        if scope.encoded_bytes() > RECEIVED_SCOPE_BYTES {
            return Err(Refusal::over_limit("bytes of paths to receive", RECEIVED_SCOPE_BYTES));
        }
        let effort = &self.effort();
        for (other, its) in self.receivers.of(share).filter(|(other, _)| *other != call.by) {
            if its.meets_within(scope, effort)? {
                let other = &self.devices[other].name;
                let fault = format!("`{other}` receives some of those paths; name others");
                return Err(Refusal::Denied(fault));
            }
        }
        if self.receivers.0.insert((share, call.by), scope.clone()).as_ref() != Some(scope) {
            let (row, scope) =
                (call.row(AuditAction::Receives), self.scopes.intern(call.by, scope));
            self.record(Row {
                device: Some(call.by),
                share: Some(share),
                scope: Some(scope),
                ..row
            });
        }
        Ok(Done::Ok)
    }

    /// The caller has the leader follow that up.
    pub(crate) fn end_receiving(&mut self, call: &Call, share: ShareId, device: DeviceRef) {
        if self.receivers.0.remove(&(share, device)).is_some() {
            let row = call.row(AuditAction::StoppedReceiving);
            self.record(Row { device: Some(device), share: Some(share), ..row });
        }
    }

    /// It needs no receiver yet, so that jobs can be prepared while the server is being set up.
    pub(crate) fn grant_writes(
        &mut self,
        call: &Call,
        name: &Name,
        rights: Rights,
        issue: &Issue,
    ) -> Result<Done, Refusal> {
        let share = self.shares.named(name)?;
        if self.shares[share].is_owner(call.by) && !self.replays_format7() {
            self.require_confirmed(share)?;
        }
        let newest = self.newest_edition(share);
        let version = Version { root: rights.root(), ..newest.version };
        self.grant_version(call, name, Edition { version, ..newest }, issue, false)
    }

    /// Whether the run may get units of `leaf`. Only a receiver gets those that write, and it needs
    /// no appointment for them.
    pub fn may_hold(&self, run: Slot, leaf: Slot) -> bool {
        let (cap, record) = (&self.caps[leaf], &self.runs[run]);
        match cap.writes() {
            true => {
                !record.superseded && self.receivers.0.contains_key(&(cap.share, record.device))
            }
            false => self.may_serve(run, cap.share),
        }
    }

    /// What `by` receives, of the shares from `first` on.
    pub(crate) fn receiving_page(&self, by: DeviceRef, first: ShareId) -> Page<Receiving> {
        page(self.shares.owned_by(by, first).filter_map(|share_id| {
            let scope = self.receivers.0.get(&(share_id, by))?.clone();
            let share = self.shares[share_id].name.clone();
            Some((share_id.into(), Receiving { share, share_id, scope }))
        }))
    }

    pub(crate) fn receivers_are_owners(&self) -> bool {
        let is_owner = |&(share, device): &(ShareId, DeviceRef)| {
            share < self.shares.count() && self.shares[share].is_owner(device)
        };
        self.receivers.0.keys().all(is_owner)
    }
}
