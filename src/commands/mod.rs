//! The commands. Each has its arguments and its `run` in one of these modules.

mod access;
mod audit;
mod backup;
mod batch;
mod consent;
mod demo;
mod devices;
mod gateway;
mod get;
mod grantor;
mod history;
mod inspect;
mod invitations;
mod issue;
mod leftovers;
mod limit;
mod link_targets;
mod loan;
mod locate;
mod mirror;
mod mount;
mod on_demand;
mod outbox;
mod overlay;
mod owners;
mod passes;
mod pinning;
mod portal;
mod prune;
mod purge_cache;
mod put;
mod read;
mod receive;
mod relay;
mod remove;
mod restore;
mod revert;
mod revoke;
mod roster;
mod run;
mod scope;
mod serve;
mod served;
mod share;
mod shares;
mod spelling;
mod status;
mod submit;
mod tag;
mod team;
mod top;
mod trim;
mod typed_time;
mod up;
mod upgrades;
mod usage;
mod version;

use anyhow::Result;
use clap::CommandFactory;
use countdown_mirror::ShareRecords;
use futures::future::OptionFuture;

use crate::context::Context;
use crate::outlet::Stream;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Revoke a fast reader on a throwaway local cluster, and measure what leaks
    Demo(demo::Demo),
    /// Run a local cluster of real processes until Ctrl-C
    Up(up::Up),
    /// Found, run or change a grantor group
    #[command(subcommand)]
    Grantor(grantor::GrantorCommand),
    /// Print this device's public key, which is made on first use
    Id(devices::Id),
    /// Print an invitation for a new device, or for several to a team
    Invite(invitations::Invite),
    /// List the open invitations, or cancel one
    Invitations(invitations::Invitations),
    /// Join a group with an invitation
    Join(invitations::Join),
    /// Remove a device or a team, revoking all that it holds, granted or delegated
    Remove(remove::Remove),
    /// Remove this device from its group, for good, with all that it holds or granted
    Leave(remove::Leave),
    /// Group devices, so that one command admits, grants to or removes them all
    #[command(subcommand)]
    Team(team::TeamCommand),
    /// List the group's devices
    Devices(devices::Devices),
    /// Show a device's quotas, or as an administrator change them
    Limit(limit::Limit),
    /// Run this device as a serving peer
    Serve(serve::Serve),
    /// Run this device as a relay, for devices that cannot be dialled
    Relay(relay::Relay),
    /// Run this device as a portal, which serves links to browsers
    Portal(portal::Portal),
    /// Hash a folder and serve it in place; again for a new version
    Share(share::Share),
    /// List the shares that you own or mirror. An administrator sees all
    Shares(shares::Shares),
    /// List a share's versions, with the mirrors and grants of each
    Versions(shares::Versions),
    /// List the versions that changed some paths, with their writers and messages
    Log(history::Log),
    /// List what differs between two versions, and who changed it
    Diff(history::Diff),
    /// Name a version, which keeps it from every prune, or list the tags
    Tag(tag::Tag),
    /// Publish a version in which some paths are as an earlier version had them
    Revert(revert::Revert),
    /// Delete old versions that no tag or live capability names, on mirrors too
    Prune(prune::Prune),
    /// End a share, and delete its mirrors' copies. The shared folder is not touched
    Unshare(prune::Unshare),
    /// List or change who may publish, grant, top up and appoint for a share
    Owners(owners::Owners),
    /// Have other peers serve a share
    #[command(subcommand)]
    Mirror(mirror::MirrorCommand),
    /// Take writers' files into your folder of a share, while this device serves
    Receive(receive::Receive),
    /// Issue capabilities for a share that you own
    Grant(issue::Grant),
    /// Pass on part of a capability that you hold
    Delegate(issue::Delegate),
    /// Delegate for as long as a Python program's block lasts
    #[command(hide = true)]
    DelegateLoan(issue::Delegate),
    /// Print a counted, revocable URL for a share that you own, to open in a browser
    Link(portal::Link),
    /// Revoke a capability and all that derives from it, all that a device holds, or a share's grants
    Revoke(revoke::Revoke),
    /// Add to a capability's count, or to its limit on leaves
    TopUp(issue::TopUp),
    /// Replace a capability whose window is stuck on silent peers
    Renew(revoke::Renew),
    /// List a folder (a unit a page, then cached)
    Ls(read::Ls),
    /// Write a file to stdout (a unit a MiB)
    Cat(read::Cat),
    /// Download files, resuming an earlier attempt
    Get(get::Get),
    /// Deliver files under a write capability (a unit a MiB, and one a name)
    Put(put::Put),
    /// Publish what you have changed in a fetched folder, as one version
    Submit(submit::Submit),
    /// Hold the folder of a Python program's delivery
    #[command(hide = true)]
    Batch(batch::Batch),
    /// Delete the cached blocks that no reader needs any more, until none is left
    #[command(hide = true, name = crate::daemon::PURGE_COMMAND)]
    PurgeCache(purge_cache::PurgeCache),
    /// Serve a capability over HTTP on loopback, for any tool
    Gateway(gateway::Gateway),
    /// Show a capability as a read-only folder, for any tool
    Mount(mount::Mount),
    /// Take a mounted capability away
    Unmount(mount::Unmount),
    /// Run a command on a mount of one version, and fail if it is refused any input
    Run(run::Run),
    /// List the capabilities that this device holds
    Caps(inspect::Caps),
    /// Show where a capability's count has gone
    Show(inspect::Show),
    /// Draw a capability's delegation tree
    Tree(inspect::Tree),
    /// Show the grantors, the relays and the serving peers
    Status(status::Status),
    /// Show the devices and capabilities that read fastest
    Top(top::Top),
    /// List who can read a share or a path now, and how much more
    Access(access::Access),
    /// List who granted, delegated and revoked what
    Audit(audit::Audit),
    /// Export the reads of each device and share, to bill from
    Usage(usage::Usage),
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
}

impl Command {
    /// Whether it may revoke or remove something, whatever it has to ask first.
    pub fn may_end_access(&self) -> bool {
        use mirror::MirrorCommand::{Deny, Remove};
        matches!(
            self,
            Self::Revoke(_)
                | Self::Remove(_)
                | Self::Unshare(_)
                | Self::Owners(_)
                | Self::Mirror(Remove { .. } | Deny(_))
                | Self::Invitations(invitations::Invitations { cancel: Some(_), .. })
        ) || matches!(self, Self::Team(command) if command.ends_access())
    }

    /// Does what the user asked.
    pub async fn run(self, context: &Context) -> Result<()> {
        if !matches!(
            self,
            Self::Demo(_) | Self::Up(_) | Self::Unmount(_) | Self::Completions { .. }
        ) {
            context.require_own_home()?;
        }
        // A grant or a delegation does that first by itself. No other command has to wait for it.
        let tidies = !matches!(
            self,
            Self::Demo(_)
                | Self::Up(_)
                | Self::Unmount(_)
                | Self::Completions { .. }
                | Self::Grantor(_)
                | Self::Id(_)
                | Self::Grant(_)
                | Self::Delegate(_)
                | Self::DelegateLoan(_)
                | Self::Link(_)
        );
        let tidy = OptionFuture::from(tidies.then(|| revoke::abandoned_requests(context)));
        let may_outlast_failure = self.may_outlast_failure();
        let (outcome, _) = tokio::join!(self.dispatch(context), tidy);
        context.own_grants.end().await;
        outcome.map_err(|error| {
            match may_outlast_failure && error.downcast_ref().is_some_and(issue::is_undecided) {
                true => error.context("the command may yet take effect"),
                false => error,
            }
        })
    }

    /// Whether it changes access, which the grantors may do after its sender has given up. Grants,
    /// delegations and top-ups say that by themselves, with their own advice.
    fn may_outlast_failure(&self) -> bool {
        match self {
            Self::Owners(command) => command.changes(),
            Self::Team(_) | Self::Invitations(_) | Self::Mirror(_) => !self.only_prints(),
            Self::Invite(_) | Self::Remove(_) | Self::Leave(_) => true,
            Self::Revoke(_) | Self::Renew(_) | Self::Unshare(_) => true,
            _ => false,
        }
    }

    async fn dispatch(self, context: &Context) -> Result<()> {
        match self {
            Self::Demo(command) => command.run(context).await,
            Self::Up(command) => command.run(context).await,
            Self::Grantor(command) => command.run(context).await,
            Self::Id(command) => command.run(context),
            Self::Invite(command) => command.run(context).await,
            Self::Join(command) => command.run(context).await,
            Self::Remove(command) => command.run(context).await,
            Self::Leave(command) => command.run(context).await,
            Self::Team(command) => command.run(context).await,
            Self::Invitations(command) => command.run(context).await,
            Self::Devices(command) => command.run(context).await,
            Self::Serve(command) => {
                ShareRecords::new(&context.home).review(&context.client()?).await?;
                command.run(context).await
            }
            Self::Relay(command) => command.run(context).await,
            Self::Portal(command) => command.run(context).await,
            Self::Link(command) => command.run(context).await,
            Self::Share(command) => command.run(context).await,
            Self::Shares(command) => command.run(context).await,
            Self::Versions(command) => command.run(context).await,
            Self::Log(command) => command.run(context).await,
            Self::Diff(command) => command.run(context).await,
            Self::Tag(command) => command.run(context).await,
            Self::Revert(command) => command.run(context).await,
            Self::Prune(command) => command.run(context).await,
            Self::Unshare(command) => command.run(context).await,
            Self::Owners(command) => command.run(context).await,
            Self::Mirror(command) => command.run(context).await,
            Self::Grant(command) => command.run(context).await,
            Self::Delegate(command) => command.run(context).await,
            Self::DelegateLoan(command) => loan::run(command, context).await,
            Self::Revoke(command) => command.run(context).await,
            Self::TopUp(command) => command.run(context).await,
            Self::Renew(command) => command.run(context).await,
            Self::Ls(command) => command.run(context).await,
            Self::Cat(command) => command.run(context).await,
            Self::Get(command) => command.run(context).await,
            Self::Put(command) => command.run(context).await,
            Self::Submit(command) => command.run(context).await,
            Self::Batch(command) => command.run(context).await,
            Self::Receive(command) => command.run(context).await,
            Self::Gateway(command) => command.run(context).await,
            Self::Mount(command) => command.run(context).await,
            Self::PurgeCache(command) => command.run(),
            Self::Unmount(command) => command.run(context),
            Self::Run(command) => command.run(context).await,
            Self::Caps(command) => command.run(context).await,
            Self::Show(command) => command.run(context).await,
            Self::Tree(command) => command.run(context).await,
            Self::Status(command) => command.run(context).await,
            Self::Top(command) => command.run(context).await,
            Self::Access(command) => command.run(context).await,
            Self::Limit(command) => command.run(context).await,
            Self::Usage(command) => command.run(context).await,
            Self::Audit(command) => command.run(context).await,
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(
                    shell,
                    &mut crate::Cli::command(),
                    "countdown",
                    &mut script,
                );
                context.out.send(Stream::Results, script);
                Ok(())
            }
        }
    }

    /// Whether it changes nothing, so that its reader may leave once it has seen enough.
    pub fn only_prints(&self) -> bool {
        matches!(
            self,
            Self::Devices(_)
                | Self::Team(team::TeamCommand::List)
                | Self::Invitations(invitations::Invitations { cancel: None, .. })
                | Self::Shares(_)
                | Self::Versions(_)
                | Self::Log(_)
                | Self::Diff(_)
                | Self::Tag(tag::Tag { name: None, .. })
                | Self::Mirror(mirror::MirrorCommand::List { .. })
                | Self::Grantor(grantor::GrantorCommand::Keys(_))
                | Self::Ls(_)
                | Self::Cat(_)
                | Self::Caps(_)
                | Self::Show(_)
                | Self::Tree(_)
                | Self::Status(_)
                | Self::Top(_)
                | Self::Access(_)
                | Self::Audit(_)
                | Self::Usage(_)
                | Self::Completions { .. }
        )
    }

    /// Whether it allocates and frees a block for each MiB that it reads.
    pub fn reads_blocks(&self) -> bool {
        matches!(
            self,
            Self::Cat(_)
                | Self::Get(_)
                | Self::Gateway(_)
                | Self::Portal(_)
                | Self::Mount(_)
                | Self::Run(_)
        )
    }

    /// Whether it reads blocks under a single capability.
    pub fn is_one_reader(&self) -> bool {
        self.reads_blocks() && !matches!(self, Self::Portal(_))
    }

    /// Whether it starts a command of the user's, which must get the caller's descriptors and limits.
    pub fn runs_users_command(&self) -> bool {
        matches!(self, Self::Run(_))
    }

    /// Whether it runs unattended, and so keeps a log.
    pub fn is_server(&self) -> bool {
        matches!(
            self,
            Self::Serve(_)
                | Self::Relay(_)
                | Self::Portal(_)
                | Self::Gateway(_)
                | Self::Mount(_)
                | Self::Run(_)
                | Self::Grantor(grantor::GrantorCommand::Run(_))
        )
    }
}
