//! Adds up reads by holder and share. A record's figures move to the past totals when it is dropped.

use std::collections::BTreeMap;

use countdown_catalogue::usage::PastUsage;
use countdown_model::ShareId;
use countdown_model::oversight::{Spent, Usage};
use countdown_model::query::Page;
use countdown_tables::{DeviceRef, Slot};

use crate::state::Ledger;

/// Every page reads all records, so pages are as large as a frame allows with the longest names.
const PAGE_ROWS: usize = 16_000;

type Key = (DeviceRef, ShareId);

impl Ledger {
    /// What a count had left right after its latest top-up, or else at its first issue.
    pub(crate) fn count_when_full(&self, count: Slot) -> u64 {
        self.topped_up_to.0.get(&count).copied().unwrap_or(self.caps[count].units().granted)
    }

    /// Keeps the figures of a record that is about to be dropped.
    pub(crate) fn keep_usage(&mut self, slot: Slot) {
        for (key, more) in self.usage_of(slot) {
            add(self.past_usage.0.entry(key).or_default(), more);
        }
    }

    pub(crate) fn pass_on_usage(&mut self, device: DeviceRef, heir: DeviceRef) {
        let past = &mut self.past_usage.0;
        let own = past.range((device, 0)..=(device, ShareId::MAX));
        for (share, spent) in Vec::from_iter(own.map(|((_, share), spent)| (*share, *spent))) {
            past.remove(&(device, share));
            add(past.entry((heir, share)).or_default(), spent);
        }
    }

    /// The past totals as they would be if every record were dropped.
    pub(crate) fn all_usage(&self) -> PastUsage {
        PastUsage(self.usage_from((0, 0)).into_iter().collect())
    }

    /// A cursor is a holder and a share.
    pub(crate) fn usage_page(&self, cursor: u64) -> Page<Usage> {
        let mut all = self.usage_from(((cursor >> 32) as u32, cursor as u32)).into_iter();
        let rows = all.by_ref().take(PAGE_ROWS).map(|((holder, share), [own, subtree])| {
            let (device, share) = (&self.devices[holder], self.shares[share].name.clone());
            let team = self.team_name_of(holder);
            Usage { device: device.name.clone(), team, key: device.key, share, own, subtree }
        });
        let cursor_of = |((holder, share), _)| u64::from(holder) << 32 | u64::from(share);
        Page { rows: rows.collect(), next: all.next().map(cursor_of) }
    }

    fn usage_from(&self, first: Key) -> BTreeMap<Key, [Spent; 2]> {
        let past = self.past_usage.0.range(first..);
        let mut all = BTreeMap::from_iter(past.map(|(key, spent)| (*key, *spent)));
        let present = self.caps.records().flat_map(|(slot, _)| self.usage_of(slot));
        for (key, more) in present.filter(|(key, _)| *key >= first) {
            add(all.entry(key).or_default(), more);
        }
        all
    }

    /// What one record adds for its holder, and once for each other holder above it.
    fn usage_of(&self, slot: Slot) -> Vec<(Key, [Spent; 2])> {
        let cap = &self.caps[slot];
        let forfeited = self.fates.forfeited(self.caps.id(slot));
        let spent = Spent { served: cap.own_served(), forfeited };
        if spent == Spent::default() {
            return Vec::new();
        }
        let mut holders = Vec::from_iter(self.caps.lineage(slot).map(|it| self.caps[it].holder));
        holders.sort_unstable();
        holders.dedup();
        let own = |holder| if holder == cap.holder { spent } else { Spent::default() };
        holders.into_iter().map(|holder| ((holder, cap.share), [own(holder), spent])).collect()
    }
}

fn add([own, subtree]: &mut [Spent; 2], more: [Spent; 2]) {
    *own += more[0];
    *subtree += more[1];
}
