//! The numbers and dates of a share's recent versions.

use countdown_catalogue::editions::Edition;
use countdown_catalogue::shares::{DATE_STEP_MS, Share};
use countdown_model::ShareId;

use crate::state::Ledger;

impl Ledger {
    pub(crate) fn newest_edition(&self, share: ShareId) -> Edition {
        let Share { newest: version, published_unix_ms, .. } = self.shares[share];
        let before = self.copies.histories.get(&share).map_or(0, |it| it.newest.version_number);
        Edition { number: before + 1, version, published_unix_ms }
    }

    /// The newest version, and those just before it that are remembered.
    pub(crate) fn recent_editions(&self, share: ShareId) -> impl Iterator<Item = Edition> {
        (0..self.newest_edition(share).number).rev().map_while(move |it| self.edition(share, it))
    }

    /// The version that a [`Target`] numbers so, if it is a recent one. A replaced version gets the
    /// latest date that it can have had.
    pub(crate) fn edition(&self, share: ShareId, version_number: u64) -> Option<Edition> {
        let (newest, number) = (self.newest_edition(share), version_number.checked_add(1)?);
        let behind = newest.number.checked_sub(number)?;
        let Some(skipped) = behind.checked_sub(1) else { return Some(newest) };
        let version =
            *self.copies.histories.get(&share)?.replaced.iter().nth_back(skipped as usize)?;
        let published_unix_ms = newest.published_unix_ms.saturating_sub(behind * DATE_STEP_MS);
        Some(Edition { number, version, published_unix_ms })
    }

    /// The number of the share's newest version.
    pub fn newest_number(&self, share: ShareId) -> u64 {
        self.newest_edition(share).number
    }
}
