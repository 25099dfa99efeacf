//! `mount` and `unmount`: a capability as a read-only folder.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context as _, Result, anyhow};
use countdown_client::BlockReader;
use countdown_model::Refusal;
use countdown_mount::{MountPoint, Readers, Refused};
use rustix::fs::Mode;
use serde_json::json;

use super::gateway::Reading;
use crate::context::Context;
use crate::daemon;
use crate::input::shown;
use crate::lifetime::move_to_another_group;
use crate::outlet::{self, Stream, Unwritten};
use crate::output::{counted, exit_with};

/// The file in a home that its background mounts log to.
const LOG_FILE: &str = "mount.log";
/// The folder in a home where its mounts record what they have shown.
const RECORDS: &str = "mounts";

#[derive(clap::Args)]
pub struct Mount {
    /// The capability to read under, or a share's name
    cap: String,
    /// An empty folder, which is made if it is missing
    dir: PathBuf,
    /// Stay in the foreground, log to stderr, and unmount at Ctrl-C
    #[arg(long)]
    foreground: bool,
    /// Let every user of this machine read it, and so spend the capability
    #[arg(long)]
    allow_other: bool,
    #[command(flatten)]
    reading: Reading,
    /// This is the process that stays behind
    #[arg(long, hide = true)]
    detached: bool,
}

#[derive(clap::Args)]
pub struct Unmount {
    /// The folder that was given to `mount`
    dir: PathBuf,
    /// Unmount it, and then fail if it has refused anything or its readers have mixed two versions
    #[arg(long)]
    check: bool,
}

impl Mount {
    pub async fn run(self, context: &Context) -> Result<()> {
        if self.foreground || self.detached {
            self.serve(context).await
        } else {
            self.start_in_background(context)
        }
    }

    async fn serve(self, context: &Context) -> Result<()> {
        if self.detached {
            rustix::process::umask(Mode::RWXG | Mode::RWXO);
        }
        let blocks = self.reading.start(context, &self.cap).await?;
        let id = match blocks.capability().ids()[..] {
            [only] => only.to_string(),
            _ => self.cap.clone(),
        };
        let point = MountPoint::prepare(&self.dir).map_err(failed("mount on", &self.dir))?;
        let readers = if self.allow_other { Readers::Everyone } else { Readers::Owner };
        // It outlasts a restore, as a job would take an empty folder for one with no files.
        let stop = daemon::stop_signal()?;
        if self.detached {
            // From here on Ctrl-C is not meant for this process, or for the one that `Mount` starts.
            rustix::process::setsid()?;
        }
        let mount = start(context, blocks, &point, readers).await?;
        if self.detached {
            log_to(&context.home.path().join(LOG_FILE))?;
        }
        let dir = point.path();
        let value = json!({"id": id, "dir": dir.to_string_lossy(), "pid": std::process::id()});
        let text = format!("mounted {id} at {}", shown(dir));
        context.out.result(&value, &text)?;
        if self.detached {
            outlet::flush().map_err(Unwritten)?;
            rustix::stdio::dup2_stdout(nowhere()?)?;
        }
        tracing::info!("{text}");
        Ok(mount.serve(stop).await?)
    }

    /// Runs this command again, and passes on its result or its exit code.
    fn start_in_background(self, context: &Context) -> Result<()> {
        let mut command = daemon::background_command().context("cannot mount without /proc")?;
        let home = context.home.path();
        // The way to the home may lead through a folder that the caller is about to delete.
        command.arg("--home").arg(home.canonicalize().or_else(|_| std::path::absolute(home))?);
        command.args(context.dial_from.map(|address| format!("--dial-from={address}")));
        command.args(context.out.json.then_some("--json"));
        command.args(["mount", "--detached"]).args(self.reading.words());
        command.args(self.allow_other.then_some("--allow-other"));
        command.args(["--", &self.cap]).arg(std::path::absolute(&self.dir)?);
        let mut child = command.stdout(Stdio::piped()).spawn()?;

        let mut result = String::new();
        BufReader::new(child.stdout.take().expect("it is piped")).read_line(&mut result)?;
        if result.is_empty() {
            // It has said why on the stderr that both share.
            let code = child.wait()?.code().context("the mount's process was killed")?;
            exit_with(code);
        }
        context.out.send(Stream::Results, result.into());
        Ok(())
    }
}

impl Unmount {
    pub fn run(self, context: &Context) -> Result<()> {
        let mixed = self.check.then(|| countdown_mount::check_one_version(&self.dir).err());
        let records = records(context);
        let refused =
            countdown_mount::unmount(&self.dir, &records).map_err(failed("unmount", &self.dir))?;
        let calls = refused.as_ref().map(|refused| refused.calls);
        let text = format!("unmounted {}", shown(&self.dir));
        let outside = refused.as_ref().map(|refused| refused.outside.clone());
        if let Some(note) = refused.as_ref().filter(|_| self.check).and_then(sought_outside) {
            context.out.note(note);
        }
        let trouble = match refused {
            Some(Refused { calls, latest, .. }) => latest.map(|latest| {
                anyhow!(latest).context(format!("the mount refused {}", counted(calls, "call")))
            }),
            None => {
                Some(anyhow!("the mount's process had died or stopped, so reads may have failed"))
            }
        };
        match trouble.or(mixed.flatten().map(Into::into)) {
            Some(trouble) if self.check => return Err(trouble.context(text)),
            Some(trouble) => context.out.note(format!("{trouble:#}")),
            None => {}
        }
        let dir = self.dir.to_string_lossy();
        context.out.result(&json!({"dir": dir, "refused": calls, "outside": outside}), text)
    }
}

/// Mounts `blocks` at `point`.
pub(super) async fn start(
    context: &Context,
    blocks: BlockReader,
    point: &MountPoint,
    readers: Readers,
) -> Result<countdown_mount::Mount> {
    // No capability outlasts a restore, and the old grantors cannot say so.
    let (restore, capability) = (move_to_another_group(&context.home), blocks.capability().clone());
    tokio::spawn(async move {
        restore.await;
        capability.access().learn_ended();
    });
    let mount = countdown_mount::Mount::new(blocks, point, readers, &records(context)).await;
    mount.map_err(|error| match (error.kind(), error.raw_os_error()) {
        (io::ErrorKind::InvalidInput, None) => failed("mount on", point.path())(error),
        _ => anyhow!(error).context(format!(
            "cannot mount on `{}` (it takes /dev/fuse and fuse3)",
            shown(point.path())
        )),
    })
}

pub(super) fn records(context: &Context) -> PathBuf {
    context.home.path().join(RECORDS)
}

/// This is no failure, as tools look for many names that they do not need.
pub(super) fn sought_outside(refused: &Refused) -> Option<String> {
    let mut names: Vec<_> = refused.outside.iter().map(|path| format!("  {path}")).collect();
    names.extend(refused.has_more_outside.then(|| "  and more".into()));
    let start = "these were sought outside the capability's paths, and so seemed to be missing";
    (!names.is_empty())
        .then(|| format!("{start}; grant any that the job needs:\n{}", names.join("\n")))
}

/// Lets go of the caller's stderr, which a script may be waiting to see closed.
fn log_to(log: &Path) -> io::Result<()> {
    outlet::flush()?;
    // A full disk should not keep anyone from reading.
    let log = File::options().append(true).create(true).open(log);
    Ok(rustix::stdio::dup2_stderr(log.or_else(|_| nowhere())?)?)
}

fn nowhere() -> io::Result<File> {
    File::options().write(true).open("/dev/null")
}

pub(super) fn failed(verb: &str, dir: &Path) -> impl FnOnce(io::Error) -> anyhow::Error {
    let attempt = format!("cannot {verb} `{}`", shown(dir));
    move |error| match error.kind() {
        io::ErrorKind::InvalidInput => Refusal::BadInput(format!("{attempt}: {error}")).into(),
        _ => anyhow!(error).context(attempt),
    }
}
