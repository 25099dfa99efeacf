//! The shares that have ended, and the copies that have yet to be pruned.

use countdown_model::ShareId;
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Pruning {
    /// The copies that must lose what is not kept before they are next reported complete.
    pub due: imbl::OrdSet<(ShareId, DeviceRef)>,
    /// The shares that were unshared, and not published since. Their mirrors stay appointed until
    /// they have deleted their copies.
    pub ended: imbl::OrdSet<ShareId>,
}
