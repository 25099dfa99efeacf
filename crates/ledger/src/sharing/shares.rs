//! Publishing a version of a share.

use countdown_catalogue::audit::Row;
use countdown_catalogue::lookalikes::Order;
use countdown_catalogue::roles::Role;
use countdown_catalogue::shares::{Share, next_date};
use countdown_model::command::{Done, Version};
use countdown_model::history::Cause;
use countdown_model::limits::MISSED_VERSIONS;
use countdown_model::query::AuditAction;
use countdown_model::{Name, Refusal, Scope, ShareId};
use countdown_tables::{DeviceRef, Slot};

use crate::call::Call;
use crate::state::Ledger;

impl Ledger {
    pub(crate) fn publish(
        &mut self,
        call: &mut Call,
        name: &Name,
        newest: Version,
    ) -> Result<Done, Refusal> {
        let share = if self.shares.by_name.contains_key(name) {
            let share = self.owned_share(call.by, name, "publish a version of it")?;
            self.prepare_to_resume(call, share)?;
            self.become_publisher(call, share)?;
            share
        } else {
            self.create_share(call.by, name, newest)?
        };
        let record = &mut self.shares.all[share];
        record.published_unix_ms = next_date(record.published_unix_ms, call.at_unix_ms);
        let previous = std::mem::replace(&mut record.newest, newest);
        self.unconfirmed.0.remove(&share);
        self.untraced.0.remove(&share);
        self.copies.published(share, call.by, previous, newest);
        self.note_publication(call, share);
        let had_ended = self.is_ended(share);
        self.resume_if_ended(call, share);
        self.extend_history(share);
        call.effects.published.push(share);
        if had_ended {
            self.resumed.0.insert(share, self.newest_number(share));
        }
        self.record(Row { share: Some(share), ..call.row(AuditAction::Published) });
        Ok(Done::Published(share))
    }

    fn create_share(
        &mut self,
        by: DeviceRef,
        name: &Name,
        newest: Version,
    ) -> Result<ShareId, Refusal> {
        if self.replays_format3() {
            self.shares.lookalikes.require_distinct(name, "share", &[Order::Typed])?;
        }
        self.require_room_for_share(by)?;
        self.devices.owned[by].shares += 1;
        let share = self.shares.all.push(Share {
            name: name.clone(),
            creator: self.devices[by].name.clone(),
            publisher: by,
            owners: Vec::new(),
            newest,
            published_unix_ms: 0,
            appointments: Default::default(),
            mirrors: Default::default(),
        });
        self.shares.by_name.insert(name.clone(), share);
        self.shares.lookalikes.insert(name);
        self.shares.set_owner(share, by, true);
        self.role_chains.roots.insert((Role::Owner(share), by));
        self.set_appointment(share, by, Some(Scope::everything()));
        Ok(share)
    }

    /// Whether the publisher `desk` has no part in the share's files, as it came only to revert.
    fn has_only_reverted(&self, share: ShareId, desk: DeviceRef) -> bool {
        let versions = self.changes.versions.range((share, 0)..=(share, u64::MAX)).rev();
        let is_its = |key| self.publications.records.get(key).is_none_or(|it| it.1 == desk);
        let own = Vec::from_iter(versions.take(MISSED_VERSIONS).take_while(|it| is_its(it.0)));
        (1..MISSED_VERSIONS).contains(&own.len())
            && own.iter().all(|(_, it)| matches!(it.cause, Cause::RevertedTo(_)))
            && self.own_copies(share, desk).next().is_none()
            && self.appointers(share, desk).is_empty()
            && !self.asked_parts.0.contains_key(&(share, desk))
    }

    /// The last publisher stays on as a mirror if it is still an owner, and may have files. Otherwise it is dismissed,
    /// since a mirror may fetch every new version.
    pub(crate) fn become_publisher(
        &mut self,
        call: &mut Call,
        share: ShareId,
    ) -> Result<(), Refusal> {
        let last = self.shares[share].publisher;
        if last != call.by {
            self.move_charges(share, call.by)?;
            self.shares.all[share].publisher = call.by;
            let had_part = self.published_in_part.remove(&share).is_some();
            let had_all = self.shares.appointment(share, call.by) == Some(&Scope::everything());
            let askers = self.appointers(share, call.by);
            if !had_all
                && !askers.is_empty()
                && let Some(part) = self.shares.appointment(share, call.by)
            {
                self.asked_parts.0.insert((share, call.by), (askers, part.clone()));
            }
            // Nothing else shows that a device has appointed itself.
            let is_its_own = had_all && self.consents.sponsor(call.by, share) == call.by;
            if !is_its_own || self.replays_format7() {
                self.consents.sponsors.remove(&(call.by, share));
            }
            // Those who asked for a part did not ask for all that it now keeps.
            if !had_all {
                self.roles.forget((Role::Mirror(share), call.by));
            }
            // It has every file now, and stays a full copy once another publishes.
            self.end_on_demand(call, share, call.by);
            let fetches = |slot: &Slot| self.caps[*slot].fetches();
            let leaves = Vec::from_iter(self.held_for_mirroring(share, call.by).filter(fetches));
            if !leaves.is_empty() {
                self.revoke_all(call, leaves);
            }
            self.on_reappointed(call.by, share, call.effects);
            if self.shares[share].is_owner(last) && !self.has_only_reverted(share, last) {
                self.roles.give_too((Role::Mirror(share), last), last);
                let edition = self.newest_edition(share);
                self.hold(share, last, &Scope::everything(), edition);
                // It copies the rest as it repairs any earlier version.
                self.damaged.extend(had_part.then_some((share, last, edition.version.root)));
            } else {
                self.dismiss_peer(call, share, last);
            }
        }
        self.set_appointment(share, call.by, Some(Scope::everything()));
        Ok(())
    }
}
