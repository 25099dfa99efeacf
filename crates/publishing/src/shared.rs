//! What a run over a folder has made.

use std::collections::BTreeSet;

use countdown_content::{LeftOut, Unshareable};
use countdown_model::SharePath;
use countdown_model::command::Version;

use crate::Proposal;

/// The result of [`crate::Sharing::share`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shared {
    pub version: Version,
    /// Show these to the owner.
    pub left_out: Vec<LeftOut>,
    /// These too. They stay as they were. Empty without a watch or [`crate::ShareOptions::skip_unshareable`].
    pub skipped: Vec<Unshareable>,
    /// What is [withheld](crate::Withheld), or only an earlier text of the ignore file left out. See [`crate::Excludes::new`].
    pub withheld: Vec<SharePath>,
    /// Links that [`crate::ShareOptions::only`] leads through. The version lacks what lies behind them.
    pub links_on_the_way: Vec<SharePath>,
    /// The first item of [`crate::ShareOptions::only`] that is not on disk and was not in the share.
    pub unmatched: Option<String>,
    /// The files that stay as they were, as they are being written. Empty without
    /// [`crate::ShareOptions::watched`].
    pub unfinished: BTreeSet<SharePath>,
    /// The files whose bytes have rotted. The version has them as they were.
    pub damaged: Vec<SharePath>,
    /// The bytes that were new or changed.
    pub hashed_bytes: u64,
    /// What the version changes, given [`crate::ShareOptions::publishing`].
    pub proposal: Option<Proposal>,
}
