//! A restored group takes up a version that was published after its backup.

use countdown_catalogue::audit::Row;
use countdown_catalogue::shares::next_date;
use countdown_model::command::Done;
use countdown_model::excludes::is_mark;
use countdown_model::history::Cause;
use countdown_model::lineage::{Published, descends};
use countdown_model::query::AuditAction;
use countdown_model::{Name, Refusal};

use crate::call::Call;
use crate::state::Ledger;

/// No share gets near these. They leave room to count on, and bound what the ledger keeps.
const HIGHEST_NUMBER: u64 = 1 << 48;
const MOST_GROUPS: usize = 1_024;

impl Ledger {
    /// Leaves the share as if the backup had been made just after the caller published `later`. It stays
    /// unconfirmed, since another owner may have a later version still.
    pub(crate) fn take_up(
        &mut self,
        call: &mut Call,
        name: &Name,
        later: &Published,
        has_only_part: bool,
    ) -> Result<Done, Refusal> {
        let share = self.owned_share(call.by, name, "publish a version of it")?;
        let (known, number) = (self.ancestors.of(share), later.number());
        if descends(&known, &later.history) {
            return Ok(Done::Ok);
        }
        self.require_shared(share)?;
        if !self.unconfirmed.0.contains_key(&share) || !later.follows(&known) {
            return Err(Refusal::Unavailable(format!(
                "`{name}` has gone on from another version; share it again"
            )));
        }
        if number > HIGHEST_NUMBER || later.resumed > number || later.history.len() > MOST_GROUPS {
            return Err(Refusal::BadInput("no share has had such a version".into()));
        }
        // The owners that the restore has marked may have left out more than this version did.
        let mut excludes = later.excludes.clone();
        let before = self.excludes.0.get(&share).into_iter().flat_map(|it| &it.ignore_texts);
        let marks = before.filter(|it| is_mark(it) && !later.excludes.ignore_texts.contains(it));
        excludes.ignore_texts.extend(marks);
        later.excludes.require_within_limits()?;

        self.become_publisher(call, share)?;
        let record = &mut self.shares.all[share];
        record.published_unix_ms = next_date(record.published_unix_ms, call.at_unix_ms);
        let previous = std::mem::replace(&mut record.newest, later.version);
        self.copies.taken_up(share, call.by, previous, (later.version, number));
        self.ancestors.set(share, later.history.clone());
        self.excludes.0.insert(share, excludes);
        self.published_in_part.remove(&share);
        if has_only_part {
            self.published_in_part.insert(share);
        }
        if later.resumed > 0 {
            self.resumed.0.insert(share, later.resumed);
        }
        self.note_publication(call, share);
        // The caller may only have received it, and the record of its writers was lost with the group.
        if let Some(it) = self.changes.versions.get_mut(&(share, number)) {
            it.cause = Cause::Delivered;
        }
        self.record(Row { share: Some(share), ..call.row(AuditAction::Published) });
        Ok(Done::Ok)
    }
}
