//! Helps to read stored state, which may be damaged.

use serde::{Deserialize, Deserializer};

/// Reads a map. Its own reader would first allocate for whatever length the input claims.
pub fn map<'de, D, K, V>(deserializer: D) -> Result<imbl::OrdMap<K, V>, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    Vec::<(K, V)>::deserialize(deserializer).map(imbl::OrdMap::from)
}

/// Returns `fault` as the error unless the condition holds. For checks of what a snapshot holds.
#[macro_export]
macro_rules! ensure {
    ($holds:expr, $fault:expr) => {
        if !$holds {
            return Err($fault.into());
        }
    };
}
