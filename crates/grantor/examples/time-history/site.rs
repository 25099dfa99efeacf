//! Three grantors as processes, an administrator and a peer.

use std::fs;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::command::{Command, Done, Issue, Version};
use countdown_model::group::{Endpoint, Role};
use countdown_model::{CapId, Hash, Name, Scope};
use countdown_wire::{Group, Home};
use tokio::net::TcpStream;
use tokio::process::{self, Child};
use tokio::time::{Instant, sleep};

const GRANTORS: [&str; 3] = ["g0", "g1", "g2"];
const POLL: Duration = Duration::from_millis(20);

pub struct Site {
    program: PathBuf,
    pub folder: PathBuf,
    pub members: Vec<Endpoint>,
    running: Vec<Child>,
}

pub enum Loss {
    Nothing,
    Witness,
    Data,
}

impl Site {
    pub async fn start(program: PathBuf, folder: PathBuf) -> Self {
        let mut site = Self { program, folder, members: Vec::new(), running: Vec::new() };
        for (index, grantor) in GRANTORS.into_iter().enumerate() {
            let device = site.home(grantor).identity().unwrap().device();
            let [a, b, ..] = device.0;
            site.members.push(Endpoint { device, address: format!("127.{}.{b}.1:7700", a | 1) });
            site.running.push(site.spawn(index));
        }
        for (member, child) in site.members.iter().zip(&mut site.running) {
            while TcpStream::connect(&member.address).await.is_err() {
                assert!(child.try_wait().unwrap().is_none(), "a grantor has ended; see its log");
                sleep(POLL).await;
            }
        }
        if site.home("admin").roster().unwrap().is_none() {
            site.found().await;
        }
        for index in 0..GRANTORS.len() {
            site.until_level(index).await;
        }
        site
    }

    pub fn home(&self, device: &str) -> Home {
        Home::new(self.folder.join(device))
    }

    pub fn group(&self, device: &str) -> Group {
        Group::new(Arc::new(self.home(device).tls().unwrap()), self.home("admin").joined().unwrap())
    }

    /// The capability that all others are delegated from.
    pub fn root(&self) -> CapId {
        CapId(fs::read(self.folder.join("root")).unwrap().try_into().unwrap())
    }

    pub fn command(&self, device: &str) -> process::Command {
        let mut command = process::Command::new(&self.program);
        command.arg("--home").arg(self.folder.join(device)).kill_on_drop(true);
        command.env("COUNTDOWN_RUNTIME_DIR", self.runtime_folder(device));
        command
    }

    /// The leader, and then the followers.
    pub async fn by_role(&self) -> [usize; 3] {
        let group = self.group("admin");
        loop {
            for (index, member) in self.members.iter().enumerate() {
                if group.status_of(member).await.is_ok_and(|it| it.role == Role::Leader) {
                    return [0, 1, 2].map(|turn| (index + turn) % 3);
                }
            }
            sleep(POLL).await;
        }
    }

    pub async fn restart(&mut self, index: usize, loss: Loss, away_s: u64) {
        self.running[index].kill().await.unwrap();
        match loss {
            Loss::Nothing => {}
            Loss::Witness => fs::remove_dir_all(self.runtime_folder(GRANTORS[index])).unwrap(),
            Loss::Data => fs::remove_dir_all(self.home(GRANTORS[index]).grantor_dir()).unwrap(),
        }
        sleep(Duration::from_secs(away_s)).await;
        let began = Instant::now();
        self.running[index] = self.spawn(index);
        let group = self.group("admin");
        while !group.status_of(&self.members[index]).await.is_ok_and(|it| it.leader.is_some()) {
            sleep(POLL).await;
        }
        print!("at work after {:.1?}, ", began.elapsed());
        self.until_level(index).await;
        print!("level with the leader after {:.1?}; ", began.elapsed());
        // Its return also makes the others hash their ledgers.
        sleep(Duration::from_secs(5)).await;
    }

    /// Each grantor's memory and disk.
    pub async fn usage(&self) -> String {
        let roles = self.by_role().await;
        let disk = roles.map(|index| {
            let files = fs::read_dir(self.home(GRANTORS[index]).grantor_dir()).unwrap();
            files.filter_map(|it| Some(it.ok()?.metadata().ok()?.len())).sum::<u64>() >> 20
        });
        let [now, peak] =
            ["VmRSS:", "VmHWM:"].map(|kind| roles.map(|it| memory_mib(&self.running[it], kind)));
        format!("MiB of memory {now:?}, at most {peak:?}, and of disk {disk:?}")
    }

    /// Waits until a member has applied all that the leader had a moment before.
    async fn until_level(&self, index: usize) {
        let group = self.group("admin");
        loop {
            let leader = group.status_of(&self.members[self.by_role().await[0]]).await;
            sleep(POLL).await;
            if let (Ok(leader), Ok(own)) = (leader, group.status_of(&self.members[index]).await)
                && own.leader.is_some()
                && own.applied >= leader.applied
            {
                return;
            }
        }
    }

    fn runtime_folder(&self, device: &str) -> PathBuf {
        self.folder.join(format!("{device}-runtime"))
    }

    fn spawn(&self, index: usize) -> Child {
        let founder = self.home("admin").identity().unwrap().device().to_string();
        let log = self.folder.join(format!("{}.log", GRANTORS[index]));
        let log = fs::File::options().create(true).append(true).open(log).unwrap();
        let mut command = self.command(GRANTORS[index]);
        command.args(["grantor", "run", "--listen", &self.members[index].address]);
        command.args(["--founder", &founder]).stdout(Stdio::null()).stderr(log).spawn().unwrap()
    }

    async fn found(&self) {
        let home = self.home("admin");
        let (network, members) = (Arc::new(home.tls().unwrap()), self.members.clone());
        let roster = countdown_grantor::found(network, members, name("admin")).await.unwrap();
        home.save_roster(&roster).unwrap();
        let (admin, share, peer) = (self.group("admin"), name("reel"), name("peer"));
        let ask = async |command| admin.command(command).await.unwrap();
        let version = Version { root: Hash([1; 32]), files: 1, bytes: 1 };
        ask(Command::Publish { share: share.clone(), version }).await;
        let secret_hash = Hash(blake3::hash(&[1; 32]).into());
        ask(Command::Invite { name: peer.clone(), secret_hash, admin: false }).await;
        self.group("peer").command(Command::Join { secret: [1; 32] }).await.unwrap();
        ask(Command::Appoint { share: share.clone(), peer, scope: Scope::everything() }).await;
        let (device, most) = (name("admin"), 4_000_000);
        let issue =
            Issue { to: vec![device.clone()], reads: 1 << 40, scope: None, leaves: Some(most) };
        ask(Command::SetLimits { device, capabilities: Some(most.into()), connections: None })
            .await;
        let Done::Issued(caps) = ask(Command::Grant { share, issue, for_mirror: false }).await
        else {
            panic!("a grant issues a capability")
        };
        fs::write(self.folder.join("root"), caps[0].0).unwrap();
    }
}

pub fn name(text: &str) -> Name {
    text.parse().unwrap()
}

/// `kind` names a line of the status in `/proc`.
pub fn memory_mib(child: &Child, kind: &str) -> u64 {
    let read = || {
        let status = fs::read_to_string(format!("/proc/{}/status", child.id()?)).ok()?;
        let line = status.lines().find_map(|line| line.strip_prefix(kind))?;
        line.trim().strip_suffix(" kB")?.parse::<u64>().ok()
    };
    read().unwrap_or(0) >> 10
}
