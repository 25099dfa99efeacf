//! Countdown's client: asks the grantors for changes, and reads verified bytes from serving peers.
//!
//! Every failure is a [`Refusal`], whose [`Refusal::outcome`] says what to do next.
//!
//! ```no_run
//! use countdown_client::Client;
//! use countdown_model::command::Issue;
//! use countdown_model::{Refusal, Scope};
//!
//! # async fn example() -> Result<(), Refusal> {
//! let client = Client::open("/var/lib/countdown")?;
//! let reel = client.capability(client.resolve("3fa9").await?);
//! let header = reel.read(&"sh010/plate.1001.exr".parse()?, 0, 4096).await?;
//!
//! // Lend one shot to a render node, and take it back.
//! let scope = Some(Scope::parse(["sh010"])?);
//! let issue = Issue { to: vec!["render-7".parse()?], reads: 5_000, scope, leaves: Some(1) };
//! let job = client.delegate(reel.id(), issue, false).await?[0];
//! let receipt = client.revoke(job).await?;
//! println!("at most {} more reads can be served", receipt.outstanding);
//! # Ok(()) }
//! ```

mod access;
mod audit;
mod cache;
mod capability;
mod client;
mod commands;
mod contacts;
mod deletion;
mod described;
mod disk_cache;
mod download;
mod drawing;
mod earlier_listings;
mod edits;
mod fetch_counts;
mod fetcher;
mod fixed_file;
mod following;
mod handles;
mod history;
mod invitation;
mod joint;
mod listed;
mod listing;
mod look_ups;
mod lost_files;
mod manifest;
pub mod misled;
mod names;
mod newest;
mod operation;
mod options;
mod outline;
mod oversight;
mod pages;
mod peers;
mod pipeline;
mod portal;
mod put;
mod queries;
mod raw;
mod read;
mod requests;
mod roles;
mod routes;
mod status;
mod teams;
mod timing;
mod upkeep;
mod walk;
mod windows;

use countdown_model::Refusal;

pub use access::Access;
pub use capability::Capability;
pub use client::Client;
pub use commands::{Announcement, Revoked};
pub use countdown_content::{Attributes, Entry, FileEntry, Kind, Link, Modified};
pub use countdown_copies::{
    Changes, Existing, Extras, Fetched, Inventory, Kept, KeptCopy, OwnWork, Progress, Shortfall,
    Updated, has_attributes, set_attributes, timestamps, write_sparsely,
};
pub use countdown_scheduler::Depth;
pub use deletion::{Cleared, Deletion};
pub use described::Described;
pub use download::{Alongside, CopyPace, Reply};
pub use fetcher::{Fetcher, Reach};
pub use fixed_file::FixedFile;
pub use invitation::Invitation;
pub use listed::Listed;
pub use names::Meant;
pub use options::{Exchange, Observer, Options};
pub use pages::{FileOrPage, FolderPage, PageCursor, Reached};
pub use peers::escaped;
pub use pipeline::{
    BlockReader, Evicted, Loan, OpenFile, PURGE_INTERVAL, count_with_parts, purge_unused_blocks,
};
pub use portal::LinkSecret;
pub use put::{Change, Delivered, Edit, Put, Submission, WorkingCopy};
pub use raw::RawPeer;
pub use requests::has_requests;
pub use status::LeafStatus;
pub use upkeep::ANSWER_LIMIT;

/// What one unit reads.
pub const BLOCK_BYTES: u64 = countdown_model::limits::OPERATION_BYTES as u64;

fn unexpected() -> Refusal {
    Refusal::Unavailable("a grantor's answer does not fit the question; check its version".into())
}
