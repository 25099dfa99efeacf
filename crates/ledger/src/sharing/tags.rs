//! Tags, each of which [pins](crate::rules::pins) its version.

use countdown_catalogue::audit::Row;
use countdown_catalogue::editions::Edition;
use countdown_catalogue::tags::Tagged;
use countdown_model::command::Done;
use countdown_model::history::{Chosen, TAGS, Tag, require_tag};
use countdown_model::query::AuditAction;
use countdown_model::{Hash, Name, Refusal};
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::state::Ledger;

impl Ledger {
    /// Safe to repeat.
    pub(crate) fn tag(
        &mut self,
        call: &Call,
        name: &Name,
        tag: &Name,
        (number, root): (u64, Hash),
    ) -> Result<Done, Refusal> {
        let share = self.owned_share(call.by, name, "tag its versions")?;
        self.require_shared(share)?;
        require_tag(tag)?;
        if let Some(Tagged { edition, .. }) = self.tags.get(share, tag) {
            if (edition.number, edition.version.root) == (number, root) {
                return Ok(Done::Ok);
            }
            return Err(Refusal::BadInput(format!(
                "`{tag}` is version {} already; choose another name, or delete that tag first",
                edition.number
            )));
        }
        if self.tags.count(share) >= TAGS {
            return Err(Refusal::over_limit("tags of one share", TAGS));
        }
        let is_known = |it: &Edition| {
            it.number == number
                || self.changes.versions.get(&(share, number)).is_some_and(|it| it.root == root)
        };
        let Some(held) = self.held_edition(share, root).filter(is_known) else {
            return Err(self.unheld(format!("no peer holds version {number} of `{name}`")));
        };
        let is_a_mirror = |peer: &DeviceRef| {
            *peer != self.shares[share].publisher || !self.appointers(share, *peer).is_empty()
        };
        if !self.shares[share].appointments.keys().any(is_a_mirror)
            && self.mirrors_holding(share, root) == 0
        {
            return Err(Refusal::BadInput(format!(
                "`{name}` has no full mirror, so nothing would keep the tagged files; run `countdown \
                 mirror add` first"
            )));
        }
        let (unix_ms, by) = (self.date_of(share, number), self.devices[call.by].name.clone());
        let edition = Edition { number, ..held };
        self.tags.add(share, tag.clone(), Tagged { edition, unix_ms, by });
        self.record(Row { share: Some(share), units: number, ..call.row(AuditAction::Tagged) });
        Ok(Done::Ok)
    }

    pub(crate) fn untag(&mut self, call: &Call, name: &Name, tag: &Name) -> Result<Done, Refusal> {
        let share = self.owned_share(call.by, name, "delete its tags")?;
        let units = self.tags.remove(share, tag).ok_or_else(|| no_tag(name, tag))?.edition.number;
        self.record(Row { share: Some(share), units, ..call.row(AuditAction::Untagged) });
        Ok(Done::Ok)
    }

    pub(crate) fn tags_of(&self, by: DeviceRef, name: &Name) -> Result<Vec<Tag>, Refusal> {
        let share = self.overseen_share(by, name, "list its tags, though `log` shows some")?;
        let view = |(name, tagged): (&Name, &Tagged)| Tag {
            name: name.clone(),
            version: chosen(tagged),
            by: tagged.by.clone(),
            mirrors: self.mirrors_holding(share, tagged.edition.version.root),
        };
        Ok(self.tags.of(share).map(view).collect())
    }
}

pub(crate) fn chosen(Tagged { edition, unix_ms, .. }: &Tagged) -> Chosen {
    Chosen { number: edition.number, root: edition.version.root, unix_ms: *unix_ms }
}

pub(crate) fn no_tag(share: &Name, tag: &Name) -> Refusal {
    Refusal::NoSuchName(format!("`{share}` has no tag `{tag}`; check its spelling"))
}
