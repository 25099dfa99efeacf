//! Takes and shows the reports of watches. An empty reason says that one runs, and has no trouble.

use countdown_model::command::Done;
use countdown_model::query::WatchTrouble;
use countdown_model::{Name, Refusal, ShareId, escape};
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::state::Ledger;

/// A reason is cut to this length.
const MAX_REASON_CHARS: usize = 600;

impl Ledger {
    /// How many watches are in trouble.
    pub fn troubled_watches(&self) -> u64 {
        let watches = self.watches.0.iter().filter(|(_, (_, why))| !why.is_empty());
        watches.filter(|((share, device), _)| self.may_watch(*share, *device)).count() as u64
    }

    pub(crate) fn report_watch(
        &mut self,
        call: &Call,
        name: &Name,
        trouble: Option<&str>,
    ) -> Result<Done, Refusal> {
        let share = self.owned_share(call.by, name, "watch it")?;
        // Those of former owners go too, so a share has no more of these than it can have owners.
        let reported = self.watches.0.range((share, 0)..=(share, DeviceRef::MAX));
        let over = reported.map(|(key, _)| *key).filter(|(_, it)| !self.may_watch(share, *it));
        for key in over.collect::<Vec<_>>() {
            self.watches.0.remove(&key);
        }
        let watches = &mut self.watches.0;
        let is_alike = |why: &str| why.is_empty() == (trouble == Some(""));
        let earlier = watches.remove(&(share, call.by)).filter(|(_, why)| is_alike(why));
        let since = earlier.map_or(call.at_unix_ms, |(since, _)| since);
        if let Some(why) = trouble {
            let why = escape(why).chars().take(MAX_REASON_CHARS).collect();
            watches.insert((share, call.by), (since, why));
        }
        Ok(Done::Ok)
    }

    pub(crate) fn watch_troubles(&self, share: ShareId) -> Vec<WatchTrouble> {
        let reported = self.watches.0.range((share, 0)..=(share, DeviceRef::MAX));
        let standing = reported.filter(|((_, device), _)| self.may_watch(share, *device));
        standing
            .map(|((_, device), (since_unix_ms, why))| WatchTrouble {
                device: self.devices[*device].name.clone(),
                since_unix_ms: *since_unix_ms,
                why: why.clone(),
            })
            .collect()
    }

    pub(crate) fn watches_exist(&self) -> bool {
        let mut watches = self.watches.0.keys();
        watches
            .all(|(share, device)| *share < self.shares.count() && *device < self.devices.count())
    }

    fn may_watch(&self, share: ShareId, device: DeviceRef) -> bool {
        self.shares[share].is_owner(device)
            && !self.devices[device].removed
            && !self.is_ended(share)
    }
}
