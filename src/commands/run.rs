//! `run`: one command on a mount of one version, which fails if the command was refused anything.

use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

use anyhow::{Context as _, Result, anyhow};
use countdown_client::BlockReader;
use countdown_host::private_view::PrivateView;
use countdown_model::Refusal;
use countdown_model::delivery::Spelled;
use countdown_model::words::some_of;
use countdown_mount::{MountPoint, Readers, Refused};
use rustix::fs::OFlags;
use rustix::process::Signal;
use tokio::process::Command;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use super::gateway::Caches;
use super::mount::{self, sought_outside};
use super::outbox::Outbox;
use super::overlay::{Layers, OverlayWork};
use super::put::{Manner, Take, describe};
use crate::context::Context;
use crate::input::{self, shown};
use crate::output::{die_of, exit_with};
use crate::signals::Signals;
use crate::stragglers::Stragglers;
use crate::stragglers::open_files::Files;
use crate::{daemon, expected};

/// The variable that tells the command where the mount is.
const INPUT: &str = "COUNTDOWN_INPUT";
/// The variable that tells it where to write what is delivered.
const OUTPUT: &str = "COUNTDOWN_OUTPUT";
/// A shell adds the number of the signal that ended a command to this.
const SIGNAL_CODES: i32 = 128;

#[derive(clap::Args)]
#[command(mut_group("Take", |group| group.requires("output")))]
pub struct Run {
    /// The capability to read under, or a share's name
    cap: String,
    /// Mount on this empty folder, which is made if it is missing [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    at: Option<PathBuf>,
    /// Show the mount at --at only to the command, so that other jobs can use that path too. With
    /// --output, the command may write there, and that is what is delivered
    #[arg(long, requires = "at")]
    private: bool,
    /// After a clean run, put what the command wrote in $COUNTDOWN_OUTPUT under this capability
    #[arg(long, value_name = "WRITE_CAP")]
    output: Option<String>,
    /// The command may leave this program running, as it writes no output. Repeat for others
    #[arg(long, value_name = "NAME", requires = "output")]
    helper: Vec<PathBuf>,
    #[command(flatten)]
    take: Take,
    /// Start the command only if the capability has every path in FILE, one to a line
    #[arg(long, value_name = "FILE")]
    expect: Option<PathBuf>,
    #[command(flatten)]
    caches: Caches,
    /// The command and its arguments. It finds the mount at $COUNTDOWN_INPUT
    #[arg(last = true, required = true, value_name = "COMMAND")]
    command: Vec<OsString>,
}

/// A folder that is removed when this is dropped. Never its contents, which would be the share's.
struct Temporary(PathBuf);

impl Run {
    pub async fn run(self, context: &Context) -> Result<()> {
        let expected = self.expect.as_deref().map(input::each_path).transpose()?;
        let blocks = self.caches.start(context, &self.cap).await?.pinned().await?;
        expected::require(blocks.capability(), &expected.unwrap_or_default()).await?;

        let mut output = None;
        if let Some(cap) = &self.output {
            output = Some(Outbox::new(context, cap, Spelled::default()).await?);
        }

        let mut signals = Signals::catch()?;
        let code = self.run_and_deliver(context, blocks, output, &mut signals).await?;
        context.own_grants.end().await;
        // A shell's loop stops at Ctrl-C only if its child died of that.
        if signals.asked_to_stop() == Some(Signal::INT) && code == code_of(Signal::INT) {
            die_of(Signal::INT);
        }
        if code == 0 { Ok(()) } else { exit_with(code) }
    }

    /// Gives the exit code. Only a job that ended by itself, and had all its input, delivers.
    async fn run_and_deliver(
        &self,
        context: &Context,
        blocks: BlockReader,
        output: Option<Outbox>,
        signals: &mut Signals,
    ) -> Result<i32> {
        let mut take = self.take.clone();
        let (status, refused) =
            self.run_on_mount(context, blocks, output.as_ref(), &mut take, signals).await?;
        if let Some(note) = sought_outside(&refused) {
            context.out.note(note);
        }
        if let Some(refusal) = refused.needed {
            return Err(anyhow!(refusal).context("the command was refused some of its input"));
        }
        let status = status?;
        if !status.success() {
            return Ok(status.code().or(status.signal().map(|it| SIGNAL_CODES + it)).unwrap_or(1));
        }
        if let Some(signal) = signals.asked_to_stop() {
            context.out.note("the command was asked to stop, so its work may be unfinished");
            return Ok(code_of(signal));
        }
        let Some(mut output) = output else { return Ok(0) };
        if !take.spared.is_empty() {
            context.out.note(format_args!(
                "--trim spares what the job has left in its folder as input: {}; to trim those, have the \
                 job delete them",
                some_of(&take.spared)
            ));
        }
        let (files, manner) = (Files::beneath(output.folder()), Manner::from(take));
        tokio::select! {
            delivered = output.deliver(&files, &manner) => {
                context.out.note(describe(&delivered?));
                Ok(0)
            }
            Some(signal) = signals.stop() => Ok(code_of(signal)),
        }
    }

    /// Gives how the command ended, and what the mount had refused. The mount is gone by then.
    /// It tells `take` which frames to spare.
    async fn run_on_mount(
        &self,
        context: &Context,
        blocks: BlockReader,
        output: Option<&Outbox>,
        take: &mut Take,
        signals: &mut Signals,
    ) -> Result<(Result<ExitStatus>, Refused)> {
        let (mut temporary, trim) = (None, take.trimmed()?);
        let dir = match self.at.as_ref().filter(|_| !self.private) {
            Some(dir) => dir,
            None => &temporary.insert(Temporary::new()?).0,
        };
        let point = MountPoint::prepare(dir).map_err(mount::failed("mount on", dir))?;
        let mount = mount::start(context, blocks, &point, Readers::Owner).await?;
        if self.private && output.is_some() {
            mount.show_as_writable();
        }
        let (refusals, (stop, stopped)) = (mount.refusals(), oneshot::channel::<()>());
        let serving = tokio::spawn(mount.serve(async { stopped.await.unwrap_or_default() }));

        // While this is open, the kernel gives the mount's device number to no other mount.
        let held = fs::File::options()
            .read(true)
            .custom_flags(OFlags::PATH.bits() as i32)
            .open(point.path());
        let held = held.map_err(mount::failed("mount on", dir))?;
        let mut status = self.run_command(point.path(), output.map(Outbox::folder), signals).await;
        if let Some(output) = output.filter(|_| self.private)
            && status.as_ref().is_ok_and(ExitStatus::success)
        {
            let (input, writable) = (point.path().into(), output.scope.clone());
            let layers = Layers { input, output: output.folder().into(), writable, trim };
            let spared = spawn_blocking(move || layers.keep_results()).await?;
            status = spared.map(|it| take.spared = it).and(status);
        }

        let refused = refusals()?;
        let mut unmounted = Ok(None);
        if refused.is_some() {
            let (folder, records) = (point.path().to_owned(), mount::records(context));
            unmounted = spawn_blocking(move || countdown_mount::unmount(&folder, &records)).await?;
        }
        drop(stop);
        serving.await??;
        drop(held);
        unmounted.map_err(mount::failed("unmount", dir))?;
        let gone = "the mount was taken away while the command ran, so it may have missed input";
        Ok((status, refused.ok_or_else(|| anyhow!("{gone}; run it again"))?))
    }

    async fn run_command(
        &self,
        input: &Path,
        output: Option<&Path>,
        signals: &mut Signals,
    ) -> Result<ExitStatus> {
        let (program, arguments) = self.command.split_first().expect("it is required");
        let mut command = Command::new(program);
        command.args(arguments).env(INPUT, input).envs(output.map(|folder| (OUTPUT, folder)));
        let work = output.filter(|_| self.private).map(OverlayWork::beside).transpose()?;
        if let Some(at) = self.at.as_ref().filter(|_| self.private) {
            let at = MountPoint::prepare(at).map_err(mount::failed("mount on", at))?;
            let writes_to = output.zip(work.as_ref().map(|it| &*it.0));
            PrivateView { at: at.path(), shows: input, writes_to }.give_to(command.as_std_mut())?;
            command.env(INPUT, at.path()).envs(output.map(|_| (OUTPUT, at.path())));
        } else if std::env::current_dir().is_ok_and(|folder| folder == input) {
            // Otherwise it would inherit the empty folder that the mount now covers.
            command.current_dir(input);
        }
        let stragglers = output.map(|_| Stragglers::adopt()).transpose();
        let stragglers = stragglers.context("cannot keep track of the command's processes")?;
        let mut child = command.spawn().map_err(|error| {
            if let Some(cause) = PrivateView::cause_of(&error) {
                return Refusal::LocalFault(format!(
                    "cannot give the command a private view: {cause}; that takes root or user \
                     namespaces, and with --output a TMPDIR on a local disk"
                ));
            }
            let program = shown(program.as_ref());
            Refusal::BadInput(format!("cannot run `{program}`: {error}; check its name and PATH"))
        })?;
        // Only now, so that the command has its caller's limit.
        daemon::allow_all_files();
        let (id, lost) = (child.id(), "cannot wait for the command");
        let Some((output, mut stragglers)) = output.zip(stragglers) else {
            return signals.pass_on_to(&mut child).await.context(lost);
        };
        let status = tokio::select! {
            status = signals.pass_on_to(&mut child) => status.context(lost)?,
            error = stragglers.reap_beside(id) => return Err(error).context(lost),
        };
        if !status.success() {
            return Ok(status);
        }
        tokio::select! {
            finished = stragglers.finish_with(output, &self.helper) => finished.map(|()| status),
            Some(signal) = signals.stop() => Ok(ExitStatus::from_raw(signal.as_raw())),
        }
    }
}

fn code_of(signal: Signal) -> i32 {
    SIGNAL_CODES + signal.as_raw()
}

impl Temporary {
    fn new() -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("countdown-input-").tempdir();
        Ok(Self(folder.context("cannot make a temporary folder; pass --at")?.keep()))
    }
}

impl Drop for Temporary {
    fn drop(&mut self) {
        fs::remove_dir(&self.0).ok();
    }
}
