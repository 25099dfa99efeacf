//! A disk that comes and goes, and the loss of all grantors.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::common::{BINARY, Cluster, Process};
use crate::hosts::{endpoints, start_grantors};

/// A folder that is a mount point for the commands that are run [through this](Self::command).
pub struct Disk {
    place: PathBuf,
    /// An empty folder, which changes places with it.
    aside: PathBuf,
    pub is_away: bool,
    namespace: Process,
}

/// The grantors that took the place of the cluster's own.
#[derive(Default)]
pub struct Grantors {
    running: Vec<Process>,
    started: u8,
}

impl Disk {
    pub fn mount(cluster: &Cluster, place: &Path) -> Self {
        let aside = cluster.path("disk-aside");
        [place, &aside].into_iter().for_each(|it| fs::create_dir_all(it).unwrap());
        let mut hold = cluster.command("unshare");
        // A folder that is bound straight onto itself is no disk, so an empty one lies between.
        let mount = "mount --bind $0 $1; mount -t tmpfs none $0; mount --bind $1 $0; umount $1";
        hold.args(["-Urm", "sh", "-ec", &format!("{mount}; echo ready; exec cat")])
            .arg(place)
            .arg(&aside);
        let namespace = Process::start(hold.stdin(Stdio::piped()));
        Self { place: place.into(), aside, is_away: false, namespace }
    }

    /// The mount goes along with its folder, so that it and its files leave in one step.
    pub fn go_or_come(&mut self) {
        renameat_with(CWD, &self.place, CWD, &self.aside, RenameFlags::EXCHANGE).unwrap();
        self.is_away = !self.is_away;
    }

    pub fn command(&self, cluster: &Cluster, device: &str, line: &str) -> Command {
        let (mut command, pid) = (cluster.command("nsenter"), self.namespace.pid().to_string());
        command.args(["-t", &pid, "-U", "-m", "--wd", "--preserve-credentials", BINARY, "--home"]);
        command.arg(cluster.device(device).home).args(line.split(' '));
        command
    }
}

impl Grantors {
    pub fn back_up(cluster: &Cluster) {
        assert_eq!(cluster.admin().once_available("grantor backup backup").code, 0);
    }

    /// Loses them all, restores the last backup, and moves `agent-1` and the serving `peers` over.
    pub fn restore(&mut self, cluster: &Cluster, peers: &[&str]) {
        peers.iter().for_each(|peer| cluster.stop(peer));
        if self.started == 0 {
            (1..=3).for_each(|number| cluster.kill(&format!("grantor-{number}")));
        }
        self.running.iter_mut().for_each(Process::kill);
        let admin = cluster.admin();
        self.running = start_grantors(cluster, &admin, self.started + 1..=self.started + 3);
        self.started += 3;
        admin.ok(&format!("grantor restore backup {} --trust-all", endpoints(&self.running)));
        for device in peers.iter().chain(&["agent-1"]).filter(|it| **it != "admin") {
            let home = cluster.device(device).home;
            fs::copy(admin.home.join("group.json"), home.join("group.json")).unwrap();
        }
        peers.iter().for_each(|peer| cluster.restart(peer));
    }
}
