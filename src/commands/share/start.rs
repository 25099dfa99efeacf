//! The share as a publication finds it.

use countdown_content::Catalog;
use countdown_model::Name;
use countdown_model::command::Version;
use countdown_model::excludes::Basis;
use countdown_model::query::{DeviceView, ShareView};

use super::excludes::Rules;

pub(super) struct Start {
    pub myself: DeviceView,
    /// `None` if it is yet to be made.
    pub share: Option<ShareView>,
    pub basis: Basis,
    /// The newest version, if this device has it.
    pub catalog: Option<Catalog>,
    pub rules: Rules,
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

    pub fn has_new_rules(&self) -> bool {
        self.basis.excludes.as_ref() != Some(&self.rules.published)
    }

    pub fn is_by_another(&self) -> bool {
        self.share.as_ref().is_some_and(|share| share.publisher != self.myself.name)
    }
}
