//! `grantor`: founding, running and changing a group.

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use countdown_grantor::{Added, Grantor, GrantorConfig, Merging};
use countdown_model::group::{Endpoint, Roster};
use countdown_model::{DeviceId, Name, Refusal, Release, escape};
use countdown_storage::FileDisk;
use serde_json::json;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::roster::{current_roster, endpoint, full_size};
use crate::context::Context;
use crate::daemon::{self, Listening};
use crate::metrics;
use crate::output::counted;

/// In the home: when this grantor last had contact with each device.
const CONTACTS_FILE: &str = "contacts";
/// A crash loses the contacts of this long.
const SAVE_CONTACTS_EVERY: Duration = Duration::from_secs(60);
/// A disk that hangs holds a grantor's stop up for no longer than this.
const LAST_SAVE_LIMIT: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum GrantorCommand {
    /// Run this device as a grantor
    Run(Run),
    /// Found a group of 3 or 5 waiting grantors, with this device as its administrator
    Init {
        /// What each `grantor run` printed
        #[arg(required = true, value_name = "KEY@ADDR", value_parser = endpoint)]
        members: Vec<Endpoint>,
        /// What to call this device
        #[arg(long, default_value = "admin")]
        name: Name,
    },
    /// Add a waiting grantor to the group, or move one to a new address
    ///
    /// If it is the group's only grantor and has no proof of its data, this is your word that the data
    /// is current, like --vouch. If that is untrue, a revocation may be undone.
    Add {
        #[arg(value_name = "KEY@ADDR", value_parser = endpoint)]
        member: Endpoint,
    },
    /// Remove a grantor from the group
    Remove {
        /// Its key, a prefix of that, or its address
        member: String,
    },
    /// Switch the group to the format of the grantors' release, once they all run it
    ///
    /// Until then a grantor can go back to the release before. Afterwards it cannot.
    FinishUpgrade,
    /// Turn away every program older than RELEASE, connected ones too
    Require {
        /// Such as 0.8.0. It replaces any earlier requirement
        release: Release,
    },
    /// Erase a stopped grantor's witness, so that a later copy of its home can start with --vouch
    PrepareMove,
    /// Tell this device where grantors are, if they all moved while it could not be told
    Locate(super::locate::Locate),
    /// List the whole keys of the grantors that a grantor's home names, former ones included
    Keys(super::backup::Keys),
    /// Write the running group's devices, shares and audit trail to one file
    Backup(super::backup::TakeBackup),
    /// Make a new group from a backup. Devices and shares are kept; no capability is
    Restore(super::restore::Restore),
}

#[derive(clap::Args)]
pub struct Run {
    /// Where to listen. Remembered [default: a free loopback port]
    #[arg(long, value_name = "ADDR", value_parser = daemon::address)]
    listen: Option<String>,
    /// The key of the administrator who may found a group with this grantor, or add it to one
    #[arg(long, value_name = "KEY")]
    founder: Option<DeviceId>,
    /// State that the disk is exactly as this grantor last left it, so that it votes without
    /// waiting for a missing member. If that is untrue, a revocation may be undone
    #[arg(long)]
    vouch: bool,
    /// With --vouch, state that the machine or container where this grantor last worked has since
    /// restarted or been destroyed. If that is untrue, a revocation may be undone
    #[arg(long, requires = "vouch")]
    witness_gone: bool,
    /// Serve Prometheus /metrics and /health here
    #[arg(long, value_name = "ADDR", value_parser = daemon::address)]
    metrics: Option<String>,
    /// For tests and measurements: appoint mergers `always` or `never`, or have busy peers `pulse`,
    /// whatever the load
    #[arg(long, hide = true, env = "COUNTDOWN_MERGERS", value_parser = ["always", "never", "pulse"])]
    mergers: Option<String>,
}

impl GrantorCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let is_new = matches!(self, Self::Init { .. } | Self::Restore(_));
        let roster = match self {
            Self::Run(run) => return run.run(context).await,
            Self::FinishUpgrade => return super::upgrades::finish(context).await,
            Self::Require { release } => return super::upgrades::require(context, release).await,
            Self::PrepareMove => return prepare_move(context).await,
            Self::Locate(locate) => return locate.run(context).await,
            Self::Keys(keys) => return keys.run(context).await,
            Self::Backup(backup) => return backup.run(context).await,
            Self::Init { members, name } => init(context, full_size(members)?, name).await?,
            Self::Add { member } => {
                let (group, _waiting) = (context.group()?, context.out.waiting("adding"));
                // A member that has moved may be the leader, which only this address then reaches.
                if group.roster().members.iter().any(|known| known.device == member.device) {
                    context.home.save_hints(std::slice::from_ref(&member))?;
                }
                if countdown_grantor::add(&group, member).await? == Added::OnFoundersWord {
                    context.out.note(
                        "the group's only grantor had no proof that its data is current, and has \
                         taken your word for that",
                    );
                }
                current_roster(context).await?
            }
            Self::Remove { member } => {
                let member = find(&current_roster(context).await?, &member)?;
                countdown_grantor::remove(&context.group()?, member).await?;
                let roster = current_roster(context).await?;
                if roster.members.len() == 1 {
                    context.out.note(
                        "one grantor is left. After each reboot it will wait until someone vouches \
                         for its data, so add two more",
                    );
                }
                roster
            }
            Self::Restore(restore) => match restore.run(context).await? {
                Some(roster) => roster,
                None => return Ok(()),
            },
        };
        context.home.save_roster(&roster)?;
        // A new group has yet to elect its leader.
        if is_new {
            current_roster(context).await?;
        }
        let size = counted(roster.members.len() as u64, "grantor");
        context.out.result(&roster, format_args!("group {} has {size}", roster.group))
    }
}

impl Run {
    async fn run(self, context: &Context) -> Result<()> {
        countdown_host::heap::expect_many_small_parts();
        let (stopped, home) = (daemon::stop_signal()?, &context.home);
        if self.founder.is_none() && home.roster()?.is_none() && !home.grantor_dir().exists() {
            let why = "a new grantor needs --founder KEY; `countdown id` prints the \
                       administrator's key on that device";
            bail!(Refusal::BadInput(why.into()));
        }
        let scrapes = metrics::Listener::bind(self.metrics).await?;
        let remembered = home.load(daemon::GRANTOR_FILE)?.map(|at: Listening| at.listen);
        let listen = self.listen.or(remembered).unwrap_or(daemon::LOOPBACK.into());
        let config = GrantorConfig::for_home(home, home.with_hints(context.network()?), &listen)?;
        let merging = match self.mergers.as_deref() {
            None => Merging::WhenCrowded,
            Some("always") => Merging::Always,
            Some("pulse") => Merging::Pulse,
            Some(_) => Merging::Never,
        };
        let Self { founder, vouch, witness_gone, .. } = self;
        let config = GrantorConfig { founder, vouch, witness_gone, merging, ..config };
        let grantor = Grantor::start(config).await;
        let grantor = grantor.with_context(|| format!("cannot start on {}", escape(&listen)))?;
        let contacts = home.path().join(CONTACTS_FILE);
        grantor.load_contacts(&std::fs::read(&contacts).unwrap_or_default());

        let running = async {
            // The group knows it by this address, so a port that was picked must stay.
            let listen = if listen.ends_with(":0") { grantor.address().into() } else { listen };
            home.save(daemon::GRANTOR_FILE, &Listening { listen, advertise: None })?;
            let endpoint = grantor.endpoint().to_string();
            let line = format!("listening {endpoint}");
            context.out.result(&json!({"listening": endpoint}), line)?;
            let health = async || match grantor.stats() {
                stats if stats.in_majority => Ok(()),
                stats => Err(stats.status.trouble.unwrap_or("not part of a majority".into())),
            };
            tokio::select! {
                biased;
                () = stopped => Ok(()),
                error = grantor.ended() => bail!(error),
                never = keep_contacts(&grantor, &contacts) => match never {},
                () = scrapes.answer(async || metrics::of_grantor(&grantor.stats()), health) => Ok(()),
            }
        };
        let result = running.await;
        grantor.step_down().await;
        let saving = save_contacts(&grantor, &contacts, true);
        grantor.stop().await;
        _ = timeout(LAST_SAVE_LIMIT, saving).await;
        result
    }
}

/// It saves at once, so that a crash does not leave the last run's file, which claims to be complete.
async fn keep_contacts(grantor: &Grantor, path: &Path) -> Infallible {
    loop {
        _ = save_contacts(grantor, path, false).await;
        sleep(SAVE_CONTACTS_EVERY).await;
    }
}

fn save_contacts(grantor: &Grantor, path: &Path, is_last: bool) -> JoinHandle<()> {
    let (stored, path) = (grantor.store_contacts(is_last), path.to_owned());
    spawn_blocking(move || {
        if let Err(error) = countdown_host::files::replace(&path, &stored) {
            tracing::warn!(%error, "cannot store the devices' last contacts");
            // After a restart the old file would make busy devices look idle.
            _ = std::fs::remove_file(path);
        }
    })
}

async fn prepare_move(context: &Context) -> Result<()> {
    let folder = context.home.grantor_dir();
    if !folder.is_dir() {
        bail!(Refusal::BadInput("this home has no grantor; name the grantor's with --home".into()));
    }
    countdown_grantor::prepare_move(FileDisk::open(&folder, context.network()?.device())?)
        .await??;
    let line = "the witness is erased; now copy this home to the new machine, and delete it here";
    context.out.result(&json!({"prepared": true}), line)
}

/// Founds a group, unless an earlier run with the same arguments has.
async fn init(context: &Context, mut members: Vec<Endpoint>, name: Name) -> Result<Roster> {
    let Some(roster) = context.home.roster()? else {
        return Ok(countdown_grantor::found(context.network()?, members, name).await?);
    };
    members.sort();
    if roster.members != members || context.client()?.myself().await?.name != name {
        let why = "this device already belongs to a group; found with another --home";
        bail!(Refusal::BadInput(why.into()));
    }
    Ok(roster)
}

/// A whole key need not be a member, so that a removal is safe to repeat.
fn find(roster: &Roster, typed: &str) -> Result<DeviceId, Refusal> {
    let key = typed.split_once('@').map_or(typed, |(key, _)| key);
    let matches = |member: &&Endpoint| {
        member.address == typed || (!key.is_empty() && member.device.to_string().starts_with(key))
    };
    let shown = escape(typed);
    match roster.members.iter().filter(matches).collect::<Vec<_>>()[..] {
        [member] => Ok(member.device),
        [] => key.parse().map_err(|_| {
            Refusal::NoSuchName(format!("`{shown}` is no grantor; `countdown status` lists them"))
        }),
        _ => Err(Refusal::BadInput(format!("`{shown}` fits several grantors; type more of it"))),
    }
}
