//! `purge-cache`: the process that empties the device's cache of blocks after its last reader.
//!
//! A job's capability is mostly revoked after the job has ended, when no reader is left to notice.
//! See `journal/one-cache-for-a-device.md`.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use anyhow::Result;
use countdown_client::{BlockReader, PURGE_INTERVAL, purge_unused_blocks};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::daemon::{self, PURGE_COMMAND};

#[derive(clap::Args)]
pub struct PurgeCache {
    /// The folder `cache` in a home
    dir: PathBuf,
    /// It has none of its caller's descriptors
    #[arg(long)]
    detached: bool,
}

impl PurgeCache {
    /// Ends once the cache has no blocks and no readers, or at once if another process does this.
    pub fn run(&self) -> Result<()> {
        if !self.detached {
            // `run` lets its children inherit its caller's pipes and locks. This start closes them.
            let mut again = daemon::background_command()?;
            return Err(again.args([PURGE_COMMAND, "--detached"]).arg(&self.dir).exec().into());
        }
        // A reader that comes just before the end has seen this process, so it looks once more after.
        while purge_unused_blocks(&self.dir) {
            let Ok(_turn) = UnixDatagram::bind_addr(&name_for(&self.dir)?) else { break };
            loop {
                std::thread::sleep(PURGE_INTERVAL);
                if !purge_unused_blocks(&self.dir) {
                    break;
                }
            }
        }
        Ok(())
    }
}

/// Sees to it that a purge runs whenever `blocks` uses the cache, and if one was killed too early.
pub fn keep_running(blocks: &BlockReader, cache_dir: PathBuf) {
    let uses = blocks.uses_of_device_cache();
    tokio::spawn(async move {
        let (mut last, mut is_used) = (None, false);
        loop {
            let cache_dir = cache_dir.clone();
            let start = move || {
                if let Err(error) = start_unless_running(&cache_dir, is_used, &mut last) {
                    tracing::warn!(%error, "unused blocks stay on the disk until another reader starts");
                }
                last
            };
            last = spawn_blocking(start).await.unwrap_or(None);
            if is_used {
                sleep(PURGE_INTERVAL).await;
            }
            uses.notified().await;
            is_used = true;
        }
    });
}

fn start_unless_running(
    cache_dir: &Path,
    is_used: bool,
    last: &mut Option<Child>,
) -> io::Result<()> {
    last.as_mut().map(Child::try_wait);
    let Ok(cache_dir) = cache_dir.canonicalize() else { return Ok(()) };
    let is_running = UnixDatagram::unbound()?.connect_addr(&name_for(&cache_dir)?).is_ok();
    if !is_running && (is_used || purge_unused_blocks(&cache_dir)) {
        let mut command = daemon::background_command()?;
        command.arg(PURGE_COMMAND).arg(&cache_dir).process_group(0);
        *last = Some(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?);
    }
    Ok(())
}

/// A name that is taken while the purge runs. A locked file would keep the disk from being unmounted.
fn name_for(cache_dir: &Path) -> io::Result<SocketAddr> {
    let about = cache_dir.metadata()?;
    let place = format!("{} {} {}", about.dev(), about.ino(), cache_dir.display());
    SocketAddr::from_abstract_name(format!("countdown-purge-{}", blake3::hash(place.as_bytes())))
}
