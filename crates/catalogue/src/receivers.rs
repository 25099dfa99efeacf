//! The owners that take deliveries. See [`countdown_model::writing`].

use countdown_model::{Scope, ShareId};
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

/// The paths of each. Those of one share never overlap.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Receivers(
    #[serde(deserialize_with = "countdown_tables::map")]
    pub  imbl::OrdMap<(ShareId, DeviceRef), Scope>,
);

impl Receivers {
    pub fn of(&self, share: ShareId) -> impl Iterator<Item = (DeviceRef, &Scope)> {
        let all = self.0.range((share, 0)..=(share, DeviceRef::MAX));
        all.map(|((_, device), scope)| (*device, scope))
    }
}
