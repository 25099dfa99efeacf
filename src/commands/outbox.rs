//! The folder in which a job of `run` leaves its output.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use countdown_client::Client;
use countdown_model::query::CapState;
use countdown_model::{CapId, Refusal, SharePath};
use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};

use super::put::{describe, send};
use crate::context::Context;
use crate::input::shown;
use crate::output::Output;

/// The mode of a folder that only its owner can enter.
const PRIVATE: u32 = 0o700;

/// What has not been delivered when this is dropped is kept, and named.
pub struct Outbox {
    client: Client,
    cap: CapId,
    /// Holds `folder` and keeps it private, as a job may change that one's mode or replace it.
    shelter: PathBuf,
    folder: PathBuf,
    out: Output,
    is_delivered: bool,
}

impl Outbox {
    /// Fails unless `cap` can write, so that no job runs in vain.
    pub async fn new(context: &Context, cap: &str) -> Result<Self> {
        let client = context.client()?;
        let cap = client.resolve(cap).await?;
        client.writable(cap).await?;
        match client.show(cap).await?.state {
            // An id can come through a pipe just before its confirmation.
            CapState::Live | CapState::Unconfirmed => {}
            CapState::Exhausted => Err(Refusal::Exhausted)?,
            CapState::Revoked => Err(Refusal::Revoked)?,
        }
        let private = Permissions::from_mode(PRIVATE);
        let shelter =
            tempfile::Builder::new().prefix("countdown-output-").permissions(private).tempdir();
        let failed = "cannot make a temporary folder; set TMPDIR";
        let shelter = shelter.context(failed)?;
        let folder = shelter.path().join("output");
        DirBuilder::new().mode(PRIVATE).create(&folder).context(failed)?;
        Ok(Self {
            client,
            cap,
            shelter: shelter.keep(),
            folder,
            out: context.out,
            is_delivered: false,
        })
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub async fn deliver(&mut self) -> Result<()> {
        let (all, options) = ((self.folder(), &SharePath::root()), Default::default());
        let delivered = send(&self.client, self.cap, all, options, self.out).await;
        let repeat = || {
            format!(
                "the output was not delivered by `countdown put {} {}`",
                self.cap,
                shown(&self.folder)
            )
        };
        self.out.note(describe(delivered.with_context(repeat)?));
        self.is_delivered = true;
        if let Err(error) = remove(&self.folder) {
            self.out.note(format_args!("cannot delete `{}`: {error}", shown(&self.folder)));
        }
        Ok(())
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        if !self.is_delivered && fs::remove_dir(&self.folder).is_err() && self.folder.exists() {
            self.out.note(format_args!("the output is kept in `{}`", shown(&self.folder)));
        }
        fs::remove_dir(&self.shelter).ok();
    }
}

/// Deletes all that it can of `path`, also where that is read-only, as a copy from the mount is.
/// A link's target and a mounted disk are not the job's, and keep their files.
fn remove(path: &Path) -> io::Result<()> {
    if !path.symlink_metadata()?.is_dir() {
        return fs::remove_file(path);
    }
    let (above, name) = (File::open(path.join(".."))?, path.file_name().unwrap_or_default());
    openat2(above, name, OFlags::PATH, Mode::empty(), ResolveFlags::NO_XDEV)?;
    fs::set_permissions(path, Permissions::from_mode(PRIVATE)).ok();
    for entry in fs::read_dir(path)? {
        remove(&entry?.path()).ok();
    }
    fs::remove_dir(path)
}
