//! The share as a publication finds it.

use countdown_content::{Catalog, Library};
use countdown_model::command::Version;
use countdown_model::excludes::Basis;
use countdown_model::history::Touched;
use countdown_model::lineage::Published;
use countdown_model::query::{DeviceView, ShareView};
use countdown_model::{GroupId, Name, Scope};

use super::answers::Heard;
use super::excludes::Rules;
use super::since_backup::SinceBackup;

pub(super) struct Start {
    pub myself: DeviceView,
    /// `None` if it is yet to be made.
    pub share: Option<ShareView>,
    pub basis: Basis,
    /// The newest version, if this device has it.
    pub catalog: Option<Catalog>,
    pub rules: Rules,
    pub since_backup: SinceBackup,
    /// Empty, unless the share is yet to be published in its restored group.
    pub heard: Heard,
}

impl Start {
    /// The share, unless it is new or has ended.
    pub fn live(&self) -> Option<&ShareView> {
        self.share.as_ref().filter(|share| !share.ended)
    }

    pub fn creator(&self) -> &Name {
        self.share.as_ref().map_or(&self.myself.name, |share| &share.creator)
    }

    pub fn newest(&self) -> Option<Version> {
        self.live().map(|share| share.newest)
    }

    /// The number that `version` has if it is published next.
    pub fn number_of(&self, version: Version) -> u64 {
        self.share.as_ref().map_or(1, |it| it.number + u64::from(it.newest != version))
    }

    /// What the home notes of `version` once that is published in `group`.
    pub fn published(&self, group: GroupId, version: Version) -> Published {
        let number = self.number_of(version);
        let earlier = self.share.iter().flat_map(|it| it.ancestors.iter().copied());
        Published {
            history: earlier.chain([(group, number)]).collect(),
            version,
            excludes: self.rules.published.clone(),
            resumed: self.share.as_ref().map_or(0, |it| if it.ended { number } else { it.resumed }),
        }
    }

    /// The paths at which `version` differs from the newest. It knows nothing unless both can be read.
    pub fn touched_by(&self, library: &Library, name: &Name, version: Version) -> Touched {
        let newest = self.live().and(self.catalog.as_ref());
        let touched = |newest| library.unbound_catalog(name, version.root)?.touched_since(newest);
        newest.and_then(|it| touched(it).ok()).unwrap_or_default()
    }

    pub fn has_new_rules(&self) -> bool {
        self.basis.excludes.as_ref() != Some(&self.rules.published)
    }

    /// The paths that other devices are appointed to keep, or have published last.
    pub fn held_elsewhere(&self) -> Vec<Scope> {
        let mirrors = self.live().into_iter().flat_map(|share| &share.appointments);
        let others = mirrors.filter(|it| it.0 != self.myself.name).map(|it| it.1.clone());
        others.chain(self.is_by_another().then(Scope::everything)).collect()
    }

    pub fn is_by_another(&self) -> bool {
        self.share.as_ref().is_some_and(|share| share.publisher != self.myself.name)
    }
}
