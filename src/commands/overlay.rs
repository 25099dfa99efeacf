//! What a job under `run --private` has written over its input, and which of that is output.
//!
//! An overlay's upper folder gets more than the job's results:
//!
//! | It has | Which is |
//! |---|---|
//! | An input that was opened for writing or linked to, and is unchanged | Dropped |
//! | A folder in which a file came and went, such as a lock | Dropped |
//! | A folder that declares itself a cache, where the job may not deliver | Dropped |
//! | A mark that an input was deleted, or a new folder that hides inputs | A failure, but for a frame that is trimmed |

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail};
use countdown_content::Places;
use countdown_model::{Refusal, Scope, SharePath};

use crate::input::shown;

/// The kernel marks a folder that has replaced one of the input so, for root and for other users.
const OPAQUE: [&str; 2] = ["trusted.overlay.opaque", "user.overlay.opaque"];

/// The folder that an overlay needs for itself, which is removed when this is dropped.
pub struct OverlayWork(pub PathBuf);

pub struct Layers {
    pub input: PathBuf,
    pub output: PathBuf,
    /// What the job may deliver.
    pub writable: Scope,
    /// The frames that are deleted from the share if the job's folder lacks them.
    pub trim: Option<Scope>,
}

impl OverlayWork {
    pub fn beside(output: &Path) -> Result<Self> {
        let folder = output.with_file_name("work");
        fs::create_dir(&folder).context("cannot make a temporary folder; set TMPDIR")?;
        Ok(Self(folder))
    }
}

impl Drop for OverlayWork {
    fn drop(&mut self) {
        // The kernel makes this one with no permissions.
        fs::set_permissions(self.0.join("work"), PermissionsExt::from_mode(0o700)).ok();
        fs::remove_dir_all(&self.0).ok();
    }
}

impl Layers {
    /// Leaves only the job's results in `output`, and then fails if the job has deleted an input. Gives the
    /// frames of the trim that the job has left in its folder as input.
    pub fn keep_results(&self) -> Result<Vec<SharePath>> {
        let mut deleted = Vec::new();
        let sorted = self.sort_out(Path::new(""), true, false, &mut deleted);
        let shown_frames = sorted.and_then(|()| self.shown_frames());
        let mut frames = shown_frames.context("cannot tell the job's output from its input")?;
        deleted.retain(|it| !in_share(it).is_some_and(|it| frames.remove(&it)));
        if let Some(path) = deleted.iter().min() {
            bail!(Refusal::BadInput(format!(
                "the job deleted its input `{}`, so nothing was delivered; have it leave that, or \
                 leave it out of the job's grant",
                shown(path)
            )));
        }
        Ok(frames.into_iter().collect())
    }

    /// The frames of the trim that the input has and the output lacks, in the folders that have some output.
    fn shown_frames(&self) -> io::Result<BTreeSet<SharePath>> {
        let mut frames = BTreeSet::new();
        let Some(trim) = &self.trim else { return Ok(frames) };
        let output = Places::of(&self.output);
        for folder in BTreeSet::from_iter(trim.frames().iter().map(|it| &it.folder)) {
            let lower = self.input.join(output.spelling(folder));
            if output.lacks(folder) || !about(&lower)?.is_some_and(|it| it.is_dir()) {
                continue;
            }
            for entry in fs::read_dir(lower)? {
                let entry = entry?;
                let path = in_share(entry.path().strip_prefix(&self.input).unwrap_or(&self.input));
                let is_a_file = !entry.file_type()?.is_dir();
                frames.extend(path.filter(|it| is_a_file && trim.covers(it) && output.lacks(it)));
            }
        }
        Ok(frames)
    }

    /// `folder` may have been `in_input`, and may lie in one that `hides` all that the input has there.
    fn sort_out(
        &self,
        folder: &Path,
        in_input: bool,
        hides: bool,
        deleted: &mut Vec<PathBuf>,
    ) -> io::Result<()> {
        let upper = self.output.join(folder);
        let hides = hides || is_opaque(&upper);
        if hides && in_input {
            for entry in fs::read_dir(self.input.join(folder))? {
                let path = folder.join(entry?.file_name());
                if about(&self.output.join(&path))?.is_none() {
                    deleted.push(path);
                }
            }
        }
        for entry in fs::read_dir(&upper)? {
            let entry = entry?;
            let (path, upper, new) =
                (folder.join(entry.file_name()), entry.path(), entry.metadata()?);
            let lower = self.input.join(&path);
            let old = if in_input { about(&lower)? } else { None };
            let was_folder = old.as_ref().is_some_and(Metadata::is_dir);
            if new.is_dir() && is_cache(&upper) && self.is_outside(&path) {
                super::outbox::remove(&upper)?;
            } else if new.file_type().is_char_device() && new.rdev() == 0 {
                fs::remove_file(&upper)?;
                deleted.push(path);
            } else if old.is_some() && was_folder != new.is_dir() {
                deleted.push(path);
            } else if new.is_dir() {
                self.sort_out(&path, was_folder, hides, deleted)?;
                if was_folder || self.is_outside(&path) {
                    // That fails unless it is empty.
                    fs::remove_dir(&upper).ok();
                }
            } else if let Some(old) = old
                && is_unchanged((&lower, &old), (&upper, &new))?
            {
                fs::remove_file(&upper)?;
            }
        }
        Ok(())
    }

    fn is_outside(&self, path: &Path) -> bool {
        in_share(path).is_some_and(|it| !self.writable.reveals(&it))
    }
}

fn in_share(path: &Path) -> Option<SharePath> {
    path.to_str()?.parse().ok()
}

fn about(path: &Path) -> io::Result<Option<Metadata>> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        about => about.map(Some),
    }
}

fn is_opaque(folder: &Path) -> bool {
    OPAQUE.into_iter().any(|name| {
        let mut value = [0];
        rustix::fs::lgetxattr(folder, name, &mut value).is_ok() && value == *b"y"
    })
}

/// By Python's name for one, or by the tag of <https://bford.info/cachedir/>.
fn is_cache(folder: &Path) -> bool {
    folder.ends_with("__pycache__") || folder.join("CACHEDIR.TAG").is_file()
}

/// The kernel's copy keeps the date. A result that has the same bytes again has a new one.
fn is_unchanged(
    (lower, old): (&Path, &Metadata),
    (upper, new): (&Path, &Metadata),
) -> io::Result<bool> {
    let looks = |it: &Metadata| (it.mode(), it.len(), it.mtime(), it.mtime_nsec());
    if !new.is_file() || looks(old) != looks(new) {
        return Ok(false);
    }
    let open = |path| File::open(path).map(|it| BufReader::with_capacity(256 << 10, it));
    let (mut old, mut new) = (open(lower)?, open(upper)?);
    loop {
        let (ours, theirs) = (old.fill_buf()?, new.fill_buf()?);
        let length = ours.len().min(theirs.len());
        if length == 0 || ours[..length] != theirs[..length] {
            return Ok(ours.is_empty() && theirs.is_empty());
        }
        old.consume(length);
        new.consume(length);
    }
}
