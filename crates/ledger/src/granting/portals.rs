//! Starting portals, making links, and recording their deliveries. See [`countdown_model::portal`].

use countdown_catalogue::portals::{LinkRow, LinkRows};
use countdown_model::command::Done;
use countdown_model::portal::{FILES_PER_CALL, Portal, SentFile, TEXT_BYTES};
use countdown_model::query::{AuditAction, CapView};
use countdown_model::writing::Rights;
use countdown_model::{CapId, Hash, Name, Refusal};
use countdown_tables::{DeviceRef, Slot};

use crate::call::Call;
use crate::state::Ledger;

impl Ledger {
    pub(crate) fn start_portal(&mut self, by: DeviceRef, portal: &Portal) -> Result<Done, Refusal> {
        let Portal { url, .. } = portal;
        if url.len() > TEXT_BYTES || !url.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(Refusal::BadInput(format!(
                "a portal's URL is at most {TEXT_BYTES} ASCII characters, with no space"
            )));
        }
        self.portals.0.entry(by).or_insert_with(|| portal.clone()).url.clone_from(url);
        Ok(Done::Ok)
    }

    pub(crate) fn portal(&self, name: &Name) -> Result<Portal, Refusal> {
        self.portals.0.get(&self.devices.member(name)?).cloned().ok_or_else(|| {
            Refusal::NoSuchName(format!(
                "`{name}` has never run a portal; start `countdown portal` there first"
            ))
        })
    }

    pub(crate) fn make_link(
        &mut self,
        call: &Call,
        id: CapId,
        secret_hash: Hash,
        label: &str,
    ) -> Result<Done, Refusal> {
        let slot = self.live(id, |slot| self.is_issuer_side(call.by, slot))?;
        let cap = &self.caps[slot];
        self.portal(&self.devices[cap.holder].name)?;
        if label.len() > TEXT_BYTES {
            return Err(Refusal::over_limit("bytes in a label", TEXT_BYTES));
        }
        let is_taken =
            self.links.label(id).is_some() || self.links.with_secret(secret_hash).is_some();
        // Visitors may add files, but never replace those of others.
        let is_barred = |rights| rights == Rights::Overwrite || self.replays_format8();
        if is_taken || cap.for_mirror || Rights::of(cap.root).is_some_and(is_barred) {
            let fault = "a link needs a secret and a capability to read that are its own";
            return Err(Refusal::BadInput(fault.into()));
        }
        self.links.add(id, secret_hash, label.into());
        self.record_link(
            call,
            AuditAction::Linked,
            slot,
            LinkRow { label: label.into(), sent: None },
        );
        Ok(Done::Ok)
    }

    /// A link may have been revoked since its last byte left. What is no link of the caller's is left
    /// out, so that it cannot hold up the rest.
    pub(crate) fn record_sent(
        &mut self,
        call: &Call,
        files: &[SentFile],
        action: AuditAction,
    ) -> Result<Done, Refusal> {
        if files.len() > FILES_PER_CALL {
            return Err(Refusal::over_limit("files in one report", FILES_PER_CALL));
        }
        for file in files {
            if let Ok(slot) = self.caps.slot(file.link)
                && let Some(label) = self.links.label(file.link).cloned()
                && self.caps[slot].holder == call.by
                && !self.link_rows.has(file)
            {
                self.record_link(call, action, slot, LinkRow { label, sent: Some(file.clone()) });
            }
        }
        Ok(Done::Ok)
    }

    /// The row of a link's grant takes its label from the live link, which a `restored` ledger lacks.
    pub(crate) fn link_rows_for(&self, restored: &Self) -> LinkRows {
        let mut rows = self.link_rows.clone();
        for (slot, cap) in self.caps.records().filter(|_| !self.replays_format7()) {
            if let Some(label) = self.links.label(self.caps.id(slot)).cloned()
                && let Some(row) = restored.audit.row(cap.audit_row)
                && rows.get(cap.audit_row).is_none()
            {
                rows.add(row.by, cap.audit_row, LinkRow { label, sent: None });
            }
        }
        rows
    }

    fn record_link(&mut self, call: &Call, action: AuditAction, slot: Slot, details: LinkRow) {
        self.link_rows.add(call.by, self.audit.next_row(), details);
        self.record(self.row_about(call, action, slot, 0));
    }

    pub(crate) fn link_view(&self, by: DeviceRef, secret_hash: Hash) -> Result<CapView, Refusal> {
        let id = self.links.with_secret(secret_hash).ok_or(Refusal::UnknownCapability)?;
        let slot = self.visible(by, id)?;
        // A portal takes a revocation as final.
        if self.caps.is_revoked(slot) && self.is_live_or_renewing(slot) {
            return Err(Refusal::Unavailable("this link is being renewed; try again".into()));
        }
        self.full_view(by, id)
    }
}
