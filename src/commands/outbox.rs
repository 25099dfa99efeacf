//! The folder in which a job of `run`, or a Python program, leaves its output.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail};
use countdown_client::{Client, Delivered};
use countdown_model::delivery::{Spelled, require_writable};
use countdown_model::query::CapState;
use countdown_model::words::quoted;
use countdown_model::{CapId, Refusal, Scope};
use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};

use super::put::{Manner, send};
use crate::context::Context;
use crate::input::shown;
use crate::output::Output;
use crate::stragglers::open_files::Files;

/// The mode of a folder that only its owner can enter.
const PRIVATE: u32 = 0o700;

/// What has not been delivered when this is dropped is kept, and named.
pub struct Outbox {
    client: Client,
    cap: CapId,
    pub scope: Scope,
    /// As the user named it. An owner's own grant does not outlast the command.
    typed: String,
    /// What the folder stands for in the share.
    to: Spelled,
    /// Holds `folder` and keeps it private, as a job may change that one's mode or replace it.
    shelter: PathBuf,
    folder: PathBuf,
    out: Output,
    is_delivered: bool,
}

impl Outbox {
    /// Fails unless `cap` can write in `to`, so that no job runs in vain.
    pub async fn new(context: &Context, cap: &str, to: Spelled) -> Result<Self> {
        let client = context.client()?;
        let typed = cap.to_owned();
        let cap = context.naming(&client).writer(cap, |it| it.reveals(to.path())).await?;
        let scope = client.writable(cap).await?;
        if !to.path().is_root() && (scope.covers(to.path()) || !scope.reveals(to.path())) {
            require_writable(&to, &scope)?;
        }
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
            scope,
            typed,
            to,
            shelter: shelter.keep(),
            folder,
            out: context.out,
            is_delivered: false,
        })
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// Where [`Self::seal`] moves the folder.
    pub fn sealed_folder(&self) -> PathBuf {
        self.shelter.join("kept")
    }

    /// Moves the folder, and gives its name to a plain file. So a late writer fails, even one that
    /// makes its own folders.
    pub fn seal(&mut self) -> Result<()> {
        let (name, sealed) = (self.folder.clone(), self.sealed_folder());
        fs::rename(&name, &sealed).with_context(|| format!("cannot move `{}`", shown(&name)))?;
        self.folder = sealed;
        match File::create_new(&name) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                let why = format!("`{}` is still being written; wait for its writer", shown(&name));
                Err(Refusal::BadInput(why).into())
            }
            made => made.map(drop).with_context(|| format!("cannot make `{}`", shown(&name))),
        }
    }

    /// Delivers the folder, which had `files` when its job ended, and then deletes it.
    pub async fn deliver(&mut self, files: &Files, manner: &Manner) -> Result<Delivered> {
        if files.is_empty() {
            bail!(Refusal::BadInput(
                "the job left no file in its output folder, so nothing was delivered; have it \
                 write there"
                    .into()
            ));
        }
        let all = vec![(self.folder.clone(), self.to.clone())];
        let delivered = send(&self.client, self.cap, all, manner.replace(), manner, self.out).await;
        let repeat = || {
            let to = match self.to.text() {
                "" => String::new(),
                path => format!(" --path {}", quoted(path)),
            };
            format!("`countdown put {} {}{to}{}`", self.typed, shown(&self.folder), manner.words())
        };
        let delivered =
            delivered.with_context(|| format!("the output was not delivered by {}", repeat()))?;
        if let Some(late) = Files::beneath(&self.folder).written_since(files) {
            bail!(Refusal::BadInput(format!(
                "the output was delivered, but `{}` was written after the job had ended; wait for \
                 its writer, and run {}",
                shown(late),
                repeat()
            )));
        }
        self.is_delivered = true;
        if let Err(error) = remove(&self.folder) {
            self.out.note(format_args!("cannot delete `{}`: {error}", shown(&self.folder)));
        }
        Ok(delivered)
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
pub(super) fn remove(path: &Path) -> io::Result<()> {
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
