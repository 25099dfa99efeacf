//! How far each mirror's copy is behind its share.
//!
//! Nothing here is an order that could be lost or used up. What a mirror should hold follows from
//! its appointment and the share's versions, and what it does hold is its own latest report.

use countdown_model::command::Version;
use countdown_model::limits::MISSED_VERSIONS;
use countdown_model::mirror::{CopyReport, Target};
use countdown_model::{Scope, ShareId};
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

use crate::shares::Shares;

/// An absent entry stands for its default: one version, which the mirror has not reported on.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Copies {
    /// The last revision given to any target.
    pub revision: u64,
    #[serde(deserialize_with = "countdown_tables::map")]
    pub histories: imbl::OrdMap<ShareId, History>,
    #[serde(deserialize_with = "countdown_tables::map")]
    pub progress: imbl::OrdMap<(ShareId, DeviceRef), Progress>,
}

/// One share's publications.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History {
    pub newest: Target,
    /// The versions just before the newest, oldest first.
    pub replaced: Vec<Version>,
}

/// The recent versions that a prune has left only because holders read them, with their
/// `version_number`s, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SparedVersions(
    #[serde(deserialize_with = "countdown_tables::map")]
    pub  imbl::OrdMap<ShareId, Vec<(u64, Version)>>,
);

/// One peer's copy of one share.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    /// The revision at which it was last appointed.
    pub appointed: u64,
    /// The number of the first version that it has yet to complete.
    pub next_version: u64,
    pub report: Option<CopyReport>,
}

impl Copies {
    /// Versions keep their numbers. No mirror has reported, and none may copy a replaced version.
    pub fn restored(&self, shares: &Shares) -> Self {
        let mut copies = Self::default();
        for (&share, history) in &self.histories {
            let newest = Target { revision: 0, ..history.newest };
            copies.histories.insert(share, History { newest, replaced: Vec::new() });
            let progress = Progress { next_version: newest.version_number, ..Progress::default() };
            let peers = shares[share].appointments.keys();
            copies.progress.extend(peers.map(|peer| ((share, *peer), progress.clone())));
        }
        copies
    }

    /// `publisher` has made `newest` follow `previous`, which may be the same version.
    pub fn published(
        &mut self,
        share: ShareId,
        publisher: DeviceRef,
        previous: Version,
        newest: Version,
    ) {
        self.revision += 1;
        let history = self.histories.entry(share).or_default();
        history.newest.revision = self.revision;
        if previous != newest {
            history.newest.version_number += 1;
            if history.replaced.len() >= MISSED_VERSIONS {
                history.replaced.remove(0);
            }
            history.replaced.push(previous);
        }
        // The publisher becomes a mirror if another owner publishes, and then has this version.
        let next_version = history.newest.version_number + 1;
        self.progress.insert((share, publisher), Progress { next_version, ..Progress::default() });
    }

    /// Like [`Self::published`], for the version with this `number`. Those between the two are unknown.
    pub fn taken_up(
        &mut self,
        share: ShareId,
        publisher: DeviceRef,
        previous: Version,
        (newest, number): (Version, u64),
    ) {
        self.published(share, publisher, previous, newest);
        let history = self.histories.entry(share).or_default();
        if history.newest.version_number + 1 != number {
            history.newest.version_number = number - 1;
            history.replaced.clear();
            self.progress.entry((share, publisher)).or_default().next_version = number;
        }
    }

    /// Forgets all but the last `count` replaced versions, so that no mirror copies or reports them.
    pub fn keep_replaced(&mut self, share: ShareId, count: usize) {
        if let Some(History { replaced, .. }) = self.histories.get_mut(&share) {
            replaced.drain(..replaced.len().saturating_sub(count));
        }
    }

    /// The appointment of `peer` was `before`, and is now `after`.
    pub fn appointed(
        &mut self,
        share: ShareId,
        peer: DeviceRef,
        before: Option<&Scope>,
        after: Option<&Scope>,
    ) {
        if after.is_none() {
            self.progress.remove(&(share, peer));
            return;
        }
        self.revision += 1;
        let newest = self.histories.get(&share).map_or(0, |history| history.newest.version_number);
        let progress = self.progress.entry((share, peer)).or_default();
        if before != after {
            // New paths open no version from before the appointment.
            *progress = Progress { next_version: newest, ..Progress::default() };
        }
        progress.appointed = self.revision;
    }
}
