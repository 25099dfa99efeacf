//! Who is enrolled for credit, and whose claims are awaited. The rules are in `credit.rs`.

use std::collections::BTreeMap;

use countdown_model::refill::Epoch;
use countdown_model::{Scope, ShareId};
use countdown_tables::Slot;
use serde::{Deserialize, Serialize};

/// Runs or leaves, by their share and epoch.
pub type Index = imbl::OrdSet<(ShareId, Epoch, Slot)>;
pub type SealKey = [u8; 32];

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Credits {
    pub epoch: Epoch,
    /// Format 3 sealed every advance with this.
    pub format3_key: Option<SealKey>,
    pub enrolled: Index,
    /// Leaves that have credit, even of no units.
    pub leaves: Index,
    /// A run that was enrolled for all paths of these has died, so their credit may have been spent.
    pub lost: imbl::OrdSet<(ShareId, Epoch)>,
}

/// What format 4 adds to [`Credits`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AwaitedClaims {
    /// For the present epoch, and for earlier ones that have runs enrolled.
    pub keys: BTreeMap<Epoch, [SealKey; 2]>,
    /// The appointments that runs had when they enrolled, unless those were for the whole share.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub paths: imbl::OrdMap<(ShareId, Epoch, Slot), Scope>,
    /// A run, a share, and a leaf whose credit no run in a higher slot can claim. Only that run's
    /// claim can free the leaf, so the others' claims need not look at it.
    pub awaited: imbl::OrdSet<(Slot, ShareId, Slot)>,
    /// Leaves whose credit a dead run may have spent.
    pub lost: imbl::OrdSet<Slot>,
}

/// The shares that a run is enrolled for, all in one epoch.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Enrolment {
    pub epoch: Epoch,
    pub shares: Vec<ShareId>,
}
