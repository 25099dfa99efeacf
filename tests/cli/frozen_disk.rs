//! Peers whose disks stand still, as a stopped `bindfs` serves them.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use countdown_client::RawPeer;
use countdown_model::SharePath;
use countdown_model::read::{Operation, ToPeer};
use rustix::process::{Signal, kill_process};

use crate::common::{
    BINARY, Cluster, MIB, Process, assert_same_folders, eventually, pause, skip, write,
};
use crate::following::library;
use crate::true_copies::shell;

/// A device's home that has been moved behind a server, as to a NAS.
pub struct RemoteHome(pub Process);

impl RemoteHome {
    /// `None` if the test must be skipped. The device must not be running.
    pub fn of(cluster: &Cluster, device: &str) -> Option<Self> {
        if cluster.command("bindfs").arg("--version").output().is_err() {
            skip("bindfs");
            return None;
        }
        let home = format!("homes/{device}");
        shell(cluster, &format!("mv {home} nas; mkdir {home}"));
        let words = ["-f", "--no-allow-other", "nas", &home];
        let server = Process::spawn(cluster.command("bindfs").args(words));
        eventually("bindfs is up", || {
            cluster.path(&home).join("device.key").exists().then_some(())
        });
        Some(Self(server))
    }

    /// Hangs for the first `time` of `work`.
    pub fn stall_during(&self, time: Duration, work: impl FnOnce()) {
        let server = self.0.pid();
        pause(server);
        std::thread::scope(|scope| {
            scope.spawn(move || {
                std::thread::sleep(time);
                kill_process(server, Signal::CONT).unwrap();
            });
            work();
        });
    }
}

/// Runs `work` while `home` hangs, and fails if it ends only because the disk has come back.
pub fn unless_hung(home: &RemoteHome, work: impl FnOnce()) {
    let (server, (working, ended)) = (home.0.pid(), mpsc::channel::<()>());
    pause(server);
    let watch = std::thread::spawn(move || {
        let end = ended.recv_timeout(Duration::from_secs(120));
        kill_process(server, Signal::CONT).unwrap();
        end
    });
    work();
    drop(working);
    assert_eq!(
        watch.join().unwrap(),
        Err(RecvTimeoutError::Disconnected),
        "it waited for the disk"
    );
}

#[test]
fn readers_leave_a_mirror_whose_home_hangs() {
    for kind in ["", " --on-demand"] {
        let cluster = Cluster::with(1, 1);
        let frames = Vec::from_iter((0..24).map(|it| format!("shot/f.{it}")));
        cluster.share(&Vec::from_iter(frames.iter().map(|it| (it.as_str(), MIB))));
        cluster.stop("peer-1");
        let Some(home) = RemoteHome::of(&cluster, "peer-1") else { return };
        cluster.restart("peer-1");
        cluster.admin().ok(&format!("mirror add reel --to peer-1{kind}"));
        let (agent, cap) = (cluster.agent(1), cluster.grant(999));
        agent.ok(&format!("ls {cap}"));
        unless_hung(&home, || {
            agent.refused(3, &format!("cat {cap} shot/missing"));
            agent.ok(&format!("get {cap} copy"));
        });
        assert_same_folders(&cluster.path("reel"), &cluster.path("copy"));
        cluster.stop("peer-1");
    }
}

/// Mounts `image` on `disk` for the command that follows, and no other.
fn on_disk(image: &str) -> String {
    format!(r#"unshare -m sh -c 'mount -o loop,ro {image} disk && exec "$@"' -"#)
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_that_fill_a_disks_queue_hold_up_no_cached_read_at_a_peer_with_one_core() {
    if !rustix::process::geteuid().is_root() || !std::fs::exists("/dev/loop-control").unwrap() {
        return skip("root and loop devices");
    }
    let cluster = Cluster::with(1, 1);
    write(cluster.path("files/show/cold"), vec![1; 280 * MIB]);
    write(cluster.path("files/show/hot"), "hot");
    shell(&cluster, "mkdir back slow disk; /usr/sbin/mkfs.ext4 -qd files back/image 360M");
    let bindfs = Process::spawn(cluster.command("bindfs").args(["-f", "back", "slow"]));
    eventually("bindfs is up", || cluster.path("slow/image").exists().then_some(()));
    cluster.stop("peer-1");
    let (peer, one_core) = (format!("{BINARY} --home homes/peer-1"), "TOKIO_WORKER_THREADS=1");
    let serve = format!("{one_core} exec {} {peer} serve", on_disk("slow/image"));
    let server = Process::start(cluster.command("sh").args(["-c", &serve]));
    // Through another loop device, so that the peer's page cache stays empty.
    shell(&cluster, &format!("{} {peer} share disk/show --name show", on_disk("back/image")));
    let grant = || cluster.device("peer-1").ok("grant show --to agent-1 --reads 1000");
    let (caps, cat_hot) = ([(); 8].map(|()| grant()), format!("cat {} hot", grant()));
    assert_eq!(cluster.agent(1).ok(&cat_hot), "hot");

    let cold: SharePath = "cold".parse().unwrap();
    let (client, capability) = library(&cluster, &caps[0]);
    capability.read(&cold, 0, 1).await.unwrap();
    let owner = capability.mirrors(&cold).await.unwrap().remove(0).endpoint;
    let mut holder = RawPeer::dial(&**client.group().network(), &owner).await.unwrap();
    pause(bindfs.pid());
    for id in 0..280 {
        let (path, offset, length) = (cold.clone(), id * 101 % 280 * MIB as u64, MIB as u32);
        let operation = Operation::Read { path, offset, length, known_entry: true };
        let cap = caps[id as usize % 8].parse().unwrap();
        holder.send(&ToPeer::Request { id, cap, operation }).await.unwrap();
    }
    eventually("the peer has taken up the reads, or is stuck", || {
        let threads = std::fs::read_dir(format!("/proc/{}/task", server.pid())).unwrap().count();
        (threads > 250 || cluster.agent(1).run(&cat_hot).code != 0).then_some(())
    });
    let ran = cluster.agent(1).run(&cat_hot);
    kill_process(bindfs.pid(), Signal::CONT).unwrap();
    assert_eq!(ran.stdout, b"hot", "{}", ran.stderr);
}
