//! What a restored group does not know: a share may have had later versions than its backup shows.

use countdown_model::ShareId;
use countdown_model::query::Confirmer;
use serde::{Deserialize, Serialize};

/// The shares that nobody has published since a restore.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Unconfirmed(
    #[serde(deserialize_with = "countdown_tables::map")] pub imbl::OrdMap<ShareId, Confirmer>,
);
