//! Which versions a following capability names. See [`countdown_model::following`].
//!
//! Publishing touches no capability. It adds a version to its share's list, with its place in the
//! audit trail. A following capability's issue and revocation have places there too, and it names
//! what lies between.

use countdown_catalogue::editions::Edition;
use countdown_catalogue::following::{Following, Publication};
use countdown_model::fetching::number;
use countdown_model::following::{NEWEST, Named};
use countdown_model::limits::{FOLLOWED_VERSIONS, PAGE_ROWS};
use countdown_model::query::NoRoot;
use countdown_model::{CapId, DeviceId, Hash, Refusal, ShareId};
use countdown_tables::{DeviceRef, Found, Slot};

use crate::state::Ledger;

impl Ledger {
    /// What a live following capability that `by` or its team holds names now.
    pub fn followed(&self, by: DeviceId, cap: CapId) -> Result<Named, Refusal> {
        let by = self.member(by)?;
        let slot = self.live(self.own_leaf(by, cap)?, |slot| self.caps[slot].holder == by)?;
        self.named(slot).ok_or_else(|| Refusal::BadInput("the capability is pinned".into()))
    }

    /// For a share that has just been published, before that gets its audit row.
    pub(crate) fn extend_history(&mut self, share: ShareId) {
        let newest = Publication { row: self.audit.next_row(), version: self.newest_named(share) };
        let histories = &mut self.following.histories;
        if self.caps.live_grants(share, NEWEST) == 0 {
            histories.remove(&share);
        }
        let Some(history) = histories.get_mut(&share) else { return };
        if history.last().is_none_or(|last| last.version.number != newest.version.number) {
            history.push_back(newest);
        }
        // What lies behind a fence is frozen only as it is marked, and needs its version until then.
        let fenced = self.caps.fences().iter().map(|fence| fence.before_row).min();
        while history.len() > FOLLOWED_VERSIONS && fenced.is_none_or(|row| history[1].row < row) {
            history.pop_front();
        }
    }

    /// From now on `slot` names no later version.
    pub(crate) fn freeze(&mut self, slot: Slot) {
        if let Some(last) = self.named(slot) {
            self.following.frozen.insert(slot, last);
        }
    }

    /// The latest version that `slot` names. `None` if it is pinned.
    pub(crate) fn named(&self, slot: Slot) -> Option<Named> {
        let cap = Some(&self.caps[slot]).filter(|cap| cap.follows())?;
        let Following { histories, frozen } = &self.following;
        if let Some(last) = frozen.get(&slot) {
            return Some(*last);
        }
        let fences = self.caps.fences().iter().filter(|fence| fence.covers(&self.caps, slot));
        let end = fences.map(|fence| fence.before_row).min().unwrap_or(u64::MAX);
        histories.get(&cap.share)?.iter().rfind(|it| it.row < end).map(|it| it.version)
    }

    /// The version that a request under `slot` is likely to be in, if it may be. For a leaf for
    /// fetching, that is the newest, by the number that a fetch gives it.
    pub fn likely_version(&self, slot: Slot) -> Option<Named> {
        let cap = &self.caps[slot];
        if !cap.fetches() {
            return self.named(slot);
        }
        let newest = self.newest_named(cap.share);
        let number = number(newest.root);
        self.live_root(cap.share, number).map(|root| Named { number, root, ..newest })
    }

    /// The root of each version, if its capability has named it and `peer` serves the share.
    pub(crate) fn named_roots(
        &self,
        peer: DeviceRef,
        asked: &[(CapId, u64)],
    ) -> Result<Vec<Result<Hash, NoRoot>>, Refusal> {
        if asked.len() > PAGE_ROWS {
            return Err(Refusal::over_limit("capabilities in one question", PAGE_ROWS));
        }
        let root = |&(cap, number)| {
            let slot = match self.caps.find(cap) {
                Found::At(slot) => slot,
                Found::Removed => return Err(NoRoot::Ended),
                Found::NeverIssued => return Err(NoRoot::Unnamed),
            };
            let share = Some(self.caps[slot].share).filter(|it| self.answers_for(*it, peer));
            let share = share.ok_or(NoRoot::NotAppointed)?;
            let root = match self.caps[slot].fetches() {
                true => self.live_root(share, number),
                false => self.named_root(slot, number),
            };
            let has_ended = self.caps[slot].follows() && self.caps.is_revoked(slot);
            root.ok_or(if has_ended { NoRoot::Ended } else { NoRoot::Unnamed })
        };
        Ok(asked.iter().map(root).collect())
    }

    /// The versions that the share's following capabilities may still read in, newest first.
    pub(crate) fn followed_roots(&self, share: ShareId) -> impl Iterator<Item = Hash> {
        let history = self.following.histories.get(&share);
        history.zip(self.caps.followed_since(share)).into_iter().flat_map(|(all, since)| {
            // The last that was published before that grant was the following capability's first.
            let later = all.iter().rev().take_while(|it| it.row > since).count();
            all.iter().rev().take(later + 1).map(|it| it.version.root)
        })
    }

    fn named_root(&self, slot: Slot, number: u64) -> Option<Hash> {
        let last = self.named(slot).filter(|last| number <= last.number)?;
        if number == last.number {
            return Some(last.root);
        }
        let history = self.following.histories.get(&last.share)?;
        let at = usize::try_from(number.checked_sub(history.front()?.version.number)?).ok()?;
        let replaced_at = history.get(at + 1)?.row;
        (replaced_at > self.caps[self.first_held(slot)].audit_row).then(|| history[at].version.root)
    }

    /// The first of its renewals, if `slot` is a member's leaf or a link, and otherwise `slot`. The
    /// member's programs and the portal carry on under a renewal, with the files that they have open.
    /// A further window is as old as its parent for the same reason.
    pub(crate) fn first_held(&self, slot: Slot) -> Slot {
        let slot = self.widened_by(slot).unwrap_or(slot);
        let first = || self.caps.slot(self.renewals.place(self.caps.id(slot)).0).ok();
        let is_link = self.links.label(self.caps.id(slot)).is_some();
        (is_link || self.drawn_from(slot).is_some()).then(first).flatten().unwrap_or(slot)
    }

    /// Whether every following capability names a version, and only a revoked one is frozen.
    pub(crate) fn following_is_sound(&self) -> bool {
        let frozen = &self.following.frozen;
        let names_one = |(slot, cap): (Slot, &countdown_counts::Cap)| {
            self.named(slot).is_some() && (!cap.is_revoked() || frozen.contains_key(&slot))
        };
        self.caps.records().filter(|(_, cap)| cap.follows()).all(names_one)
            && frozen.keys().all(|it| self.caps.get(*it).is_some() && self.caps.is_revoked(*it))
    }

    pub(crate) fn newest_named(&self, share: ShareId) -> Named {
        let Edition { number, version, published_unix_ms } = self.newest_edition(share);
        Named { share, number, root: version.root, published_unix_ms }
    }

    /// The root that a fetch calls `wanted`, if a live capability names it.
    pub(crate) fn live_root(&self, share: ShareId, wanted: u64) -> Option<Hash> {
        let below = wanted.checked_sub(1).map(|below| {
            let mut root = [0xff; 32];
            root[..8].copy_from_slice(&below.to_be_bytes());
            Hash(root)
        });
        let granted = self.caps.granted_roots(share, below).take_while(|it| number(it.0) == wanted);
        let mut pinned = granted
            .filter(|(root, for_mirror)| !for_mirror && *root != NEWEST)
            .map(|(root, _)| root);
        pinned.next().or_else(|| self.followed_roots(share).find(|root| number(*root) == wanted))
    }
}
