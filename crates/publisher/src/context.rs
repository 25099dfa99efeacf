//! The device that publishes, and whom it tells.

use std::fmt::Display;

use anyhow::Result;
use countdown_client::Client;
use countdown_content::Library;
use countdown_model::query::DeviceView;
use countdown_publishing::Shared;
use countdown_wire::{Home, async_trait};
use indicatif::ProgressBar;

use crate::options::Share;

/// Shows a user what a publication does.
#[async_trait]
pub trait Audience: Sync {
    /// Tells something that is not the result.
    fn tell(&self, note: String);

    /// A bar that counts bytes until it is dropped.
    fn progress(&self, verb: &'static str) -> ProgressBar;

    /// A sign of life until it is dropped, for a wait of unknown length.
    fn waiting(&self, what: &'static str) -> ProgressBar;

    /// Says so if nobody could read from this device.
    async fn warn_if_unreachable(&self, client: &Client, myself: &DeviceView);

    /// Shows the version that has been published.
    async fn report(&self, client: &Client, share: &Share, shared: &Shared) -> Result<()>;

    /// Ends the process of a watch that was stopped, since its hashing cannot be interrupted.
    fn exit(&self, outcome: Result<()>) -> !;
}

impl dyn Audience {
    pub(crate) fn note(&self, text: impl Display) {
        self.tell(text.to_string());
    }
}

pub type Output = &'static dyn Audience;

#[derive(Clone)]
pub struct Context {
    pub home: Home,
    pub out: Output,
}

impl Context {
    pub(crate) fn library(&self) -> Result<Library> {
        Ok(Library::open(self.home.library_dir())?)
    }
}
