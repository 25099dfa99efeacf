//! A cluster of real processes on loopback, for `up` and `demo`.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, anyhow, ensure};
use countdown_client::Client;
use countdown_model::consent::Consent;
use countdown_model::group::Endpoint;
use countdown_model::{Outcome, Refusal};
use countdown_wire::{Group, Home};
use futures::future::{join_all, try_join_all};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, ChildStdout, Command};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::context::Context;
use crate::daemon::{self, Listening};
use crate::input::shown;

/// How long a node gets to stop cleanly before it is killed.
const STOP_LIMIT: Duration = Duration::from_secs(10);
/// Below the range that Linux gives to outgoing connections, so that a killed node's port is still
/// free when it returns.
const PORTS: Range<u16> = 10_000..32_000;

/// How many devices of each kind there are, besides `admin`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shape {
    pub grantors: u16,
    pub peers: u16,
    pub agents: u16,
    #[serde(default)]
    pub relays: u16,
    /// Serving peers with a small cache, to appoint as on-demand mirrors.
    #[serde(default)]
    pub caches: u16,
}

/// Homes in one folder, and the processes that run on them.
pub struct Cluster {
    folder: PathBuf,
    /// For the nodes' locks and witnesses, in place of the machine's own runtime folder.
    runtime_folder: Option<PathBuf>,
    ip: Ipv4Addr,
    untried_ports: Range<u16>,
    grantors: Vec<Node>,
    /// Relays too.
    peers: Vec<Node>,
}

/// One process, as `cluster.json` describes it.
#[derive(Serialize)]
pub struct Node {
    name: String,
    pid: i32,
    command: Vec<String>,
    #[serde(skip)]
    stop: oneshot::Sender<()>,
    #[serde(skip)]
    ended: JoinHandle<()>,
}

impl Cluster {
    /// A cluster with nothing running yet. `folder` must be absolute.
    pub fn new(folder: PathBuf, ip: Ipv4Addr, runtime_folder: Option<PathBuf>) -> Self {
        let untried_ports = rand::random_range(PORTS)..u16::MAX;
        Self { folder, runtime_folder, ip, untried_ports, grantors: Vec::new(), peers: Vec::new() }
    }

    /// Makes whatever the folder lacks, and returns when every node answers. Call [`Self::stop`]
    /// afterwards, also if this fails or is cancelled.
    pub async fn start(&mut self, shape: Shape, context: &Context) -> Result<()> {
        let admin = context.at(self.home("admin"));
        let members = self.start_grantors(shape.grantors, &admin).await?;
        if admin.home.roster()?.is_none() {
            let roster = countdown_grantor::found(admin.network()?, members, "admin".parse()?);
            let roster = roster.await?;
            allow_everyone(&Client::new(Group::new(admin.network()?, roster.clone())), "admin")
                .await?;
            admin.home.save_roster(&roster)?;
        }
        let inviter = admin.client()?;
        let servers = || names("peer", shape.peers).chain(names("cache", shape.caches));
        let joiners = servers().chain(names("agent", shape.agents));
        try_join_all(joiners.map(|name| self.admit(&inviter, name, false))).await?;
        try_join_all(names("relay", shape.relays).map(|name| self.admit(&inviter, name, true)))
            .await?;

        let mut starting = Vec::new();
        let relays = names("relay", shape.relays).map(|name| (name, "relay", daemon::RELAY_FILE));
        let peers = servers().chain(["admin".into()]);
        for (name, role, file) in relays.chain(peers.map(|name| (name, "serve", daemon::PEER_FILE)))
        {
            if context.at(self.home(&name)).client()?.myself().await == Err(Refusal::Removed) {
                context.out.note(format_args!("{name} was removed from the group, and stays off"));
                continue;
            }
            let address = self.address(&name, file)?;
            let mut words = vec![role, "--listen", &address];
            words.extend(
                ["--cache-size", "1GiB"].into_iter().filter(|_| name.starts_with("cache-")),
            );
            let (node, stdout) = self.spawn(&name, &words)?;
            self.peers.push(node);
            starting.push((name, stdout));
        }
        self.await_ready(starting).await
    }

    /// The home of the device `name`.
    pub fn home(&self, name: &str) -> Home {
        Home::new(self.folder.join(name))
    }

    /// The processes that were started, dead or alive.
    pub fn nodes(&self) -> Vec<&Node> {
        self.grantors.iter().chain(&self.peers).collect()
    }

    /// Stops the peers first, so that they can give their units back.
    pub async fn stop(self) {
        for nodes in [self.peers, self.grantors] {
            join_all(nodes.into_iter().map(|node| {
                drop(node.stop);
                node.ended
            }))
            .await;
        }
    }

    async fn start_grantors(&mut self, count: u16, admin: &Context) -> Result<Vec<Endpoint>> {
        let founder = admin.home.identity()?.device().to_string();
        let (mut members, mut starting) = (Vec::new(), Vec::new());
        for name in names("grantor", count) {
            let address = self.address(&name, daemon::GRANTOR_FILE)?;
            let words = ["grantor", "run", "--listen", &address, "--founder", &founder];
            let (node, stdout) = self.spawn(&name, &words)?;
            self.grantors.push(node);
            members.push(Endpoint { device: self.home(&name).identity()?.device(), address });
            starting.push((name, stdout));
        }
        self.await_ready(starting).await?;
        Ok(members)
    }

    /// A home gets its roster last, so one without it may have taken any of the steps before.
    async fn admit(&self, inviter: &Client, name: String, is_relay: bool) -> Result<()> {
        let home = self.home(&name);
        if home.roster()?.is_some() {
            return Ok(());
        }
        let newcomer = Client::new(Group::new(Arc::new(home.tls()?), inviter.group().roster()));
        if let Err(refusal) = newcomer.myself().await {
            ensure!(refusal.outcome() != Outcome::Unavailable, refusal);
            let invitation = match is_relay {
                true => inviter.invite_relay(name.parse()?).await?,
                false => inviter.invite(name.parse()?, false).await?,
            };
            newcomer.accept(&invitation).await?;
        }
        if !is_relay && !name.starts_with("agent") {
            allow_everyone(inviter, &name).await?;
        }
        Ok(home.save_roster(&inviter.group().roster())?)
    }

    /// Where the node listened before, or else a free port.
    fn address(&mut self, name: &str, file: &str) -> Result<String> {
        if let Some(Listening { listen, .. }) = self.home(name).load(file)? {
            return Ok(listen);
        }
        let port = self.untried_ports.find(|port| TcpListener::bind((self.ip, *port)).is_ok());
        let port = port.with_context(|| format!("cannot listen on any port of {}", self.ip))?;
        Ok(format!("{}:{port}", self.ip))
    }

    fn spawn(&self, name: &str, words: &[&str]) -> Result<(Node, ChildStdout)> {
        let (program, home) = (std::env::current_exe()?, self.home(name));
        home.identity()?;
        let command = [text(&program)?, "--home", text(home.path())?];
        let command: Vec<String> =
            command.iter().chain(words).map(|word| word.to_string()).collect();
        let log = File::options().create(true).append(true).open(home.path().join("log"))?;
        let mut child = Command::new(program)
            .args(&command[1..])
            .env(daemon::END_WITH_PARENT, "1")
            .envs(self.runtime_folder.iter().map(|folder| ("COUNTDOWN_RUNTIME_DIR", folder)))
            // Ctrl-C then reaches only this process, which stops the nodes in order.
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(log)
            .spawn()?;
        let stdout = child.stdout.take().expect("stdout is piped");
        let pid = child.id().expect("nothing has waited for it") as i32;
        let (stop, stopped) = oneshot::channel();
        let ended = tokio::spawn(supervise(child, stopped));
        Ok((Node { name: name.into(), pid, command, stop, ended }, stdout))
    }

    /// A node prints one line when it is ready.
    async fn await_ready(&self, starting: Vec<(String, ChildStdout)>) -> Result<()> {
        let ready = starting.into_iter().map(async |(name, stdout)| {
            if BufReader::new(stdout).lines().next_line().await?.is_some() {
                return Ok(());
            }
            let log = fs::read_to_string(self.home(&name).path().join("log"))?;
            Err(anyhow!("{name} did not start: {}", log.lines().last().unwrap_or("it was killed")))
        });
        try_join_all(ready).await.map(drop)
    }
}

/// All devices of a local cluster belong to one person.
async fn allow_everyone(admin: &Client, peer: &str) -> Result<()> {
    admin.set_consent(peer.parse()?, None, Consent::Allowed { bytes: None }).await?;
    Ok(())
}

/// Reaps a node that dies, and ends one that is told to stop.
async fn supervise(mut child: Child, stopped: oneshot::Receiver<()>) {
    tokio::select! {
        biased;
        _ = child.wait() => return,
        _ = stopped => {}
    }
    if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
        // It may be paused, or may have just died. Either way the wait below ends.
        let _ = kill_process(pid, Signal::TERM).and_then(|()| kill_process(pid, Signal::CONT));
    }
    if timeout(STOP_LIMIT, child.wait()).await.is_err() {
        let _ = child.kill().await;
    }
}

fn names(kind: &str, count: u16) -> impl Iterator<Item = String> {
    (1..=count).map(move |number| format!("{kind}-{number}"))
}

fn text(path: &Path) -> Result<&str, Refusal> {
    path.to_str().ok_or_else(|| Refusal::BadInput(format!("`{}` is not UTF-8", shown(path))))
}
