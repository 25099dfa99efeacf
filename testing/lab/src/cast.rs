//! The devices of one run. Their keys follow from a seed, so any process can act as any of them.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use countdown_client::Client;
use countdown_grantor::found;
use countdown_model::command::{Command, Done, Issue, PROVISIONAL, RequestId};
use countdown_model::group::{Call, Endpoint, Reply, Roster};
use countdown_model::{CapId, DeviceId, GroupId, Hash, Name, Outcome, Refusal};
use countdown_wire::{Connection, Group, Home, Identity, Listener, Network, Tls, async_trait};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;

use crate::host::process::{self, Launch};
use crate::host::scratch::Folders;

/// The administrator, who also owns the share. No scenario's device has this name, since theirs all
/// end in a number.
pub const ADMIN: &str = "admin";
/// The folder of the processes' standard error.
pub const LOGS: &str = "logs";
/// How long set-up waits for anything that another process or machine has to do first.
const PATIENCE: Duration = Duration::from_secs(600);
/// Set-up calls under way at once.
const AT_ONCE: usize = 256;

/// How often the set-up has repeated a call after each kind of "try later".
pub static OUTLASTED: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());

/// Keys, homes and command lines.
pub struct Cast {
    seed: u64,
    folders: Folders,
    program: PathBuf,
}

/// A network that always draws the same number. A group founded over it has an id that every
/// machine can work out from the seed.
struct Predictable(Arc<dyn Network>, u64);

impl Cast {
    pub fn new(seed: u64, folders: Folders) -> Result<Self> {
        std::fs::create_dir_all(folders.disk.join(LOGS))?;
        Ok(Self { seed, folders, program: process::product()? })
    }

    pub fn identity(&self, name: &str) -> Identity {
        identity(self.seed, name)
    }

    pub fn endpoint(&self, name: &str, address: SocketAddr) -> Endpoint {
        Endpoint { device: self.identity(name).device(), address: address.to_string() }
    }

    pub fn roster(&self, members: Vec<Endpoint>) -> Roster {
        let group =
            GroupId((u128::from(self.dice()) << 64 | u128::from(self.dice())).to_le_bytes());
        Roster { group, members }
    }

    /// A device's link to the group, over plain loopback or the machine's own network.
    pub fn link(&self, name: &str, roster: &Roster) -> Group {
        Group::new(Arc::new(Tls::new(&self.identity(name))), roster.clone())
    }

    /// A place on disk, outside every home.
    pub fn folder(&self, name: &str) -> PathBuf {
        self.folders.disk.join(name)
    }

    pub fn home(&self, name: &str) -> Home {
        Home::new(self.folders.disk.join("homes").join(name))
    }

    /// Makes the home that a process needs to run as the device.
    pub fn furnish(&self, name: &str, roster: Option<&Roster>) -> Result<Home> {
        let home = self.home(name);
        match home.save_identity(&self.identity(name)) {
            Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => {}
            saved => saved?,
        }
        roster.map_or(Ok(()), |roster| home.save_roster(roster))?;
        Ok(home)
    }

    /// What the device's machine keeps in memory.
    pub fn runtime_folder(&self, name: &str) -> PathBuf {
        self.folders.memory.join(name)
    }

    /// `countdown grantor run`, which prints `listening`.
    pub fn grantor(&self, name: &str, listen: SocketAddr) -> Launch {
        let (listen, founder) = (listen.to_string(), self.identity(ADMIN).device().to_string());
        self.launch(name, &["grantor", "run", "--listen", &listen, "--founder", &founder])
    }

    /// `countdown serve`, which prints `serving`.
    pub fn server(&self, name: &str, listen: SocketAddr, advertise: SocketAddr) -> Launch {
        let (listen, advertise) = (listen.to_string(), advertise.to_string());
        self.launch(name, &["serve", "--listen", &listen, "--advertise", &advertise])
    }

    /// Founds the group from grantors that are waiting, or soon will be.
    pub async fn found(&self, admin: &Group) -> Result<()> {
        let (Roster { group, members }, name) = (admin.roster(), ADMIN.parse::<Name>()?);
        let network = Arc::new(Predictable(admin.network().clone(), self.dice()));
        let founded = patiently(|| found(network.clone(), members.clone(), name.clone())).await;
        let founded = founded.context("cannot found the group")?.group;
        ensure!(founded == group, "the group's id is {founded}, where {group} was expected");
        Ok(())
    }

    /// Invites a device and joins it, over a connection that is closed afterwards.
    pub async fn admit(&self, admin: &Group, name: &str) -> Result<()> {
        self.admit_as(admin, name, false).await
    }

    /// The same, for a device that may be a relay.
    pub async fn admit_as(&self, admin: &Group, name: &str, is_relay: bool) -> Result<()> {
        self.invite(admin, name, is_relay).await?;
        let device = self.link(name, &admin.roster()).led_by(admin.leader());
        let joined = patiently(|| device.command(self.join(name))).await;
        joined.map(drop).with_context(|| format!("cannot admit {name}"))
    }

    pub async fn invite(&self, admin: &Group, name: &str, is_relay: bool) -> Result<()> {
        let secret_hash = Hash(blake3::hash(&self.secret("invitation", name)).into());
        let invite = match is_relay {
            true => Command::InviteRelay { name: name.parse()?, secret_hash },
            false => Command::Invite { name: name.parse()?, secret_hash, admin: false },
        };
        let invited = patiently(|| admin.command(invite.clone())).await;
        invited.map(drop).with_context(|| format!("cannot invite {name}"))
    }

    /// Returns once the serving device `name` has told the group that all its copies are whole.
    pub async fn await_copies(&self, admin: &Group, name: &str) -> Result<()> {
        let mirror = Client::new(self.link(name, &admin.roster()).led_by(admin.leader()));
        let began = Instant::now();
        loop {
            let appointments = patiently(|| mirror.appointments()).await?;
            let Some(open) = appointments.iter().find(|it| !it.is_complete()) else {
                return Ok(());
            };
            ensure!(
                began.elapsed() < PATIENCE,
                "{name} did not finish its copy: {:?}",
                open.report
            );
            // The report gives this step's time, which is then right to within 5%.
            tokio::time::sleep(Duration::from_millis(20).max(began.elapsed() / 20)).await;
        }
    }

    /// The command with which an invited device joins.
    pub fn join(&self, name: &str) -> Command {
        Command::Join { secret: self.secret("invitation", name) }
    }

    fn dice(&self) -> u64 {
        u64::from_le_bytes(*self.secret("group", "").first_chunk().expect("8 of 32 bytes"))
    }

    fn launch(&self, name: &str, arguments: &[&str]) -> Launch {
        let home = ["--home".into(), self.home(name).path().into()];
        Launch {
            program: self.program.clone(),
            arguments: home.into_iter().chain(arguments.iter().map(Into::into)).collect(),
            environment: vec![("COUNTDOWN_RUNTIME_DIR", self.runtime_folder(name).into())],
            cores: None,
            log: Some(self.folder(LOGS).join(format!("{name}.log"))),
        }
    }

    /// Stands in for whatever a real device would draw at random.
    pub fn secret(&self, purpose: &str, name: &str) -> [u8; 32] {
        secret(self.seed, purpose, name)
    }
}

#[async_trait]
impl Network for Predictable {
    fn device(&self) -> DeviceId {
        self.0.device()
    }

    async fn dial(&self, endpoint: &Endpoint) -> std::io::Result<Connection> {
        self.0.dial(endpoint).await
    }

    async fn listen(&self, address: &str) -> std::io::Result<Listener> {
        self.0.listen(address).await
    }

    fn random(&self) -> u64 {
        self.1
    }
}

/// The key of a device in the run with this seed.
pub fn identity(seed: u64, name: &str) -> Identity {
    Identity::from_seed(secret(seed, "key", name))
}

fn secret(seed: u64, purpose: &str, name: &str) -> [u8; 32] {
    blake3::derive_key("countdown lab", format!("{seed}/{purpose}/{name}").as_bytes())
}

/// Makes a process's connections come from `source`, which is how a relay tells whose they are.
pub fn dial_from(launch: &mut Launch, source: IpAddr) {
    launch.arguments.splice(0..0, ["--dial-from".into(), source.to_string().into()]);
}

/// Capabilities alike but for their holders.
pub fn issue(to: Vec<Name>, reads: u64, leaves: u32) -> Issue {
    Issue { to, reads, scope: None, leaves: Some(leaves) }
}

/// Sends a grant or a delegation.
pub async fn issued(issuer: &Group, command: Command) -> Result<Vec<CapId>, Refusal> {
    match issuer.command(command).await? {
        Done::Issued(ids) => Ok(ids),
        other => Err(Refusal::BadInput(format!("the group answered a grant with {other:?}"))),
    }
}

/// The same for the set-up. While the answer is "try later", it is sent again under the same id,
/// so that it takes effect once.
pub async fn issued_patiently(issuer: &Group, command: &Command) -> Result<Vec<CapId>, Refusal> {
    let id = RequestId { floor: 0, nonce: (rand::random::<u64>() | 1) & !PROVISIONAL };
    let send = || issuer.call(Call::Command(id, command.clone()));
    match patiently(send).await? {
        Reply::Done(Done::Issued(ids)) => Ok(ids),
        other => Err(Refusal::BadInput(format!("the group answered a grant with {other:?}"))),
    }
}

/// Repeats a set-up call for as long as the answer is "try later".
pub async fn patiently<T, F>(call: impl FnMut() -> F) -> Result<T, Refusal>
where
    F: Future<Output = Result<T, Refusal>>,
{
    repeat_while(|refusal| refusal.outcome() == Outcome::Unavailable, call).await
}

/// Repeats a set-up call that is refused until another process has done its share.
pub async fn eventually<T, F>(call: impl FnMut() -> F) -> Result<T, Refusal>
where
    F: Future<Output = Result<T, Refusal>>,
{
    repeat_while(|refusal| refusal.outcome() != Outcome::BadInput, call).await
}

/// Repeats a call only while it is certain to have had no effect: a device has yet to join.
pub async fn when_known<T, F>(call: impl FnMut() -> F) -> Result<T, Refusal>
where
    F: Future<Output = Result<T, Refusal>>,
{
    repeat_while(|refusal| matches!(refusal, Refusal::NoSuchName(_)), call).await
}

async fn repeat_while<T, F>(
    passing: impl Fn(&Refusal) -> bool,
    mut call: impl FnMut() -> F,
) -> Result<T, Refusal>
where
    F: Future<Output = Result<T, Refusal>>,
{
    let (start, mut rest) = (Instant::now(), Duration::from_millis(20));
    loop {
        match call().await {
            Err(refusal) if passing(&refusal) && start.elapsed() < PATIENCE => {
                if refusal.outcome() == Outcome::Unavailable {
                    *OUTLASTED.lock().entry(refusal.to_string()).or_default() += 1;
                }
            }
            result => return result,
        }
        tokio::time::sleep(rest).await;
        rest = (rest * 2).min(Duration::from_secs(1));
    }
}

/// Runs many set-up steps at once, and returns their results in order.
pub async fn in_bulk<T, F>(steps: impl IntoIterator<Item = F>) -> Result<Vec<T>>
where
    F: Future<Output = Result<T>>,
{
    let steps: Vec<F> = steps.into_iter().collect();
    futures::stream::iter(steps).buffered(AT_ONCE).try_collect().await
}
