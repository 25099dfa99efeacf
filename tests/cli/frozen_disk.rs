//! A peer whose disk stands still: a loop device on a file that a stopped `bindfs` serves.

use countdown_client::RawPeer;
use countdown_model::SharePath;
use countdown_model::read::{Operation, ToPeer};
use rustix::process::{Signal, kill_process};

use crate::common::{BINARY, Cluster, MIB, Process, eventually, pause, skip, write};
use crate::following::library;
use crate::true_copies::shell;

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
