//! A grantor's word that names are missing, for a holder to whom no peer can prove that.
//!
//! The proof shows names outside the holder's scope. So the peer takes it to a grantor, who checks it
//! and signs only a count. See `journal/proving-absence.md`.

use serde::{Deserialize, Serialize};

use crate::{Scope, SharePath};

/// Which names are to be counted, if they are missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Sought {
    /// The path itself.
    Path,
    /// Those that the scope allows in the folder at the path. `from` is 0, or an earlier [`Finding::next`].
    Entries { from: u64 },
}

/// What a holder wants to know of a version.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Question {
    pub scope: Scope,
    pub path: SharePath,
    pub sought: Sought,
}

/// What one proof shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    /// At least so many of the sought names are missing.
    pub missing: u64,
    /// Where to go on, if one proof could not hold them all.
    pub next: Option<u64>,
}
