//! What goes wrong at a mirror that fetches costs only time. The simulation has the sources that lie.

use std::fs;
use std::process::Stdio;

use countdown_client::RawPeer;
use countdown_model::read::{FromPeer, Operation, ToPeer};
use countdown_model::{Refusal, limits};
use rustix::process::Signal;

use super::{Counted, FILES, behind_a_mirror, bytes_held, cache_of, dial, fill, read_all};
use crate::common::internet::{Internet, Router, STUDIO};
use crate::common::{Cluster, MIB, Process, eventually, noise, write};
use crate::full_disk::Disk;
use crate::guides::admit;
use crate::slow_disk::compiled;

const PIECE: u64 = 64 << 10;

#[test]
fn a_mirror_whose_pieces_are_damaged_fetches_them_again() {
    let (cluster, cap) = behind_a_mirror();
    fill(&cluster, &cap);
    for file in fs::read_dir(cluster.path("homes/peer-1/fetched")).unwrap() {
        let path = file.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        bytes.iter_mut().step_by(10_000).for_each(|byte| *byte ^= 1);
        fs::write(path, bytes).unwrap();
    }
    fill(&cluster, &cap);
    cluster.stop("admin");
    read_all(&cluster, &cap);
}

#[test]
fn a_mirror_with_a_full_disk_serves_from_memory_and_writes_once_there_is_room() {
    let (cluster, cap) = behind_a_mirror();
    cluster.stop("peer-1");
    let disk = Disk::mount(&cluster, "homes/peer-1/fetched");
    disk.leave(MIB as u64);
    let _peer = Process::start(&mut disk.command("peer-1", "serve --cache-size 1GiB"));
    cluster.admin().ok("mirror add reel --to peer-1 --on-demand");
    read_all(&cluster, &cap);
    // It gives up what it had written, to make room.
    read_all(&cluster, &cap);
    assert!(cache_of(&cluster, "peer-1")["misses"].as_u64().unwrap() > 0);
    disk.empty();
    eventually("the pieces are on the disk", || {
        read_all(&cluster, &cap);
        let files = fs::read_dir(&disk.outside).unwrap().flatten();
        let bytes: u64 = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum();
        (bytes > 3 * MIB as u64).then_some(())
    });
    cluster.stop("admin");
    read_all(&cluster, &cap);
}

#[test]
fn a_mirror_that_is_killed_while_it_writes_loses_only_what_it_can_fetch_again() {
    const SIZE: usize = 48 * MIB;
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("plate", SIZE)]);
    cluster.admin().ok("mirror add reel --to peer-1 --on-demand");
    let cat = format!("cat {} plate", cluster.grant(1_000));
    let mut reader = cluster.agent(1).command(&cat).stdout(Stdio::piped()).spawn().unwrap();
    // The reader takes a third, and so leaves the rest to come after the kill.
    let mut bytes = vec![0; SIZE / 3];
    std::io::Read::read_exact(reader.stdout.as_mut().unwrap(), &mut bytes).unwrap();
    eventually("it has begun to write", || (bytes_held(&cluster) > MIB).then_some(()));
    cluster.kill("peer-1");
    // As if the last write had been cut short.
    let files = fs::read_dir(cluster.path("homes/peer-1/fetched")).unwrap();
    let last = files.map(|file| file.unwrap().path()).max().unwrap();
    let last = fs::File::options().write(true).open(last).unwrap();
    last.set_len(last.metadata().unwrap().len().saturating_sub(1_000)).unwrap();
    cluster.restart("peer-1");
    let rest = reader.wait_with_output().unwrap();
    assert!(rest.status.success() && [bytes, rest.stdout].concat() == noise("plate", SIZE));

    assert!(cluster.agent(1).bytes(&cat) == noise("plate", SIZE));
    cluster.stop("admin");
    assert!(cluster.agent(1).bytes(&cat) == noise("plate", SIZE));
}

#[test]
fn a_mirror_fetches_from_another_copy_while_one_is_down_and_says_so_when_all_are() {
    let cluster = Cluster::with(2, 1);
    cluster.share(&[("a", MIB), ("b/b", MIB), ("c/c", MIB)]);
    cluster.admin().ok("mirror add reel --to peer-2");
    cluster.admin().ok("mirror add reel --to peer-1 --on-demand");
    let (cap, agent) = (cluster.grant(100), cluster.agent(1));
    cluster.pause("peer-2");
    assert!(agent.bytes(&format!("cat {cap} a")) == noise("a", MIB));
    cluster.signal("peer-2", Signal::CONT);
    cluster.kill("admin");
    assert!(agent.bytes(&format!("cat {cap} b/b")) == noise("b/b", MIB));
    cluster.kill("peer-2");
    agent.refused(6, &format!("cat {cap} c/c"));
    assert!(agent.bytes(&format!("cat {cap} a")) == noise("a", MIB));
}

#[test]
fn the_readers_of_a_mirror_that_is_cut_off_from_its_sources_go_to_a_full_copy() {
    let internet = Internet::new();
    let cluster = Cluster::inside(&internet.studio, &format!("--peers 0 --relays 0 --ip {STUDIO}"));
    let (host, _site) = internet.host(Router::Public);
    cluster.share(&FILES);
    let source = cluster.admin().json("status")["peers"][0]["address"].take();
    let (_, port) = source.as_str().unwrap().rsplit_once(':').unwrap();
    host.nft(&format!(
        "table ip cut {{ chain out {{ type filter hook output priority 0; tcp dport {port} drop; }}; }}"
    ));
    admit(&cluster, "cache");
    let mirror = Counted::start(cluster.device("cache").inside(&host), " --listen 198.19.0.2:7000");
    cluster.admin().ok("mirror add reel --to cache --on-demand");
    read_all(&cluster, &cluster.grant(100));
    eventually("it has sent readers on", || (mirror.count("/cache/refused") > 0).then_some(()));
    assert_eq!(mirror.count("/cache/bytes_fetched"), 0);
}

#[test]
fn two_mirrors_that_lack_a_file_do_not_wait_for_each_other() {
    let cluster = Cluster::with(2, 1);
    cluster.share(&FILES);
    // Neither can store its own copy, so each is the other's first source and lacks everything.
    for peer in ["peer-1", "peer-2"] {
        write(cluster.path(format!("homes/{peer}/mirrors")), "not a folder");
    }
    let publisher = Counted::restart(&cluster, "admin");
    let mirrors = ["peer-1", "peer-2"].map(|peer| Counted::restart(&cluster, peer));
    cluster.admin().ok("mirror add reel --to peer-1,peer-2 --no-wait");
    let cap = eventually("both have fetched for readers", || {
        let cap = cluster.grant(100);
        read_all(&cluster, &cap);
        mirrors.iter().all(|it| it.count("/cache/bytes_held") > 3 * MIB as u64).then_some(cap)
    });
    drop(publisher);
    read_all(&cluster, &cap);
    cluster.agent(1).refused(6, &format!("cat {cap} sh010/absent"));
}

/// Shares a file of `pieces`, and gives the counters of its on-demand mirror.
fn with_pieces(cluster: &Cluster, pieces: u64) -> Counted<'_> {
    with_files(cluster, &[("plate", (pieces * PIECE) as usize)])
}

fn with_files<'a>(cluster: &'a Cluster, files: &[(&str, usize)]) -> Counted<'a> {
    cluster.share(files);
    let mirror = Counted::restart(cluster, "peer-1");
    cluster.admin().ok("mirror add reel --to peer-1 --on-demand");
    mirror
}

/// The same for files of one piece each. None is beside another, so nothing is read ahead.
fn with_lone_files(cluster: &Cluster, count: u64) -> Counted<'_> {
    let paths = Vec::from_iter((0..count).map(|it| format!("{it}/f")));
    with_files(cluster, &Vec::from_iter(paths.iter().map(|it| (it.as_str(), PIECE as usize))))
}

/// Asks `peer-1` for a byte of each of `pieces`, all at once.
async fn ask(cluster: &Cluster, cap: &str, pieces: impl Iterator<Item = u64>) -> RawPeer {
    ask_at(cluster, cap, pieces.map(|id| (id, "plate".into(), id * PIECE))).await
}

async fn ask_lone(cluster: &Cluster, cap: &str, files: std::ops::Range<u64>) -> RawPeer {
    ask_at(cluster, cap, files.map(|id| (id, format!("{id}/f"), 0))).await
}

async fn ask_at(
    cluster: &Cluster,
    cap: &str,
    places: impl Iterator<Item = (u64, String, u64)>,
) -> RawPeer {
    let mut peer = dial(cluster, "peer-1").await;
    for (id, path, offset) in places {
        let path = path.parse().unwrap();
        let operation = Operation::Read { path, offset, length: 1, known_entry: false };
        peer.send(&ToPeer::Insist).await.unwrap();
        peer.send(&ToPeer::Request { id, cap: cap.parse().unwrap(), operation }).await.unwrap();
    }
    peer
}

#[tokio::test]
async fn misses_that_were_refused_as_exhausted_cost_no_later_read_and_end_the_fetching() {
    let cluster = Cluster::with(1, 1);
    let (mirror, cap) = (with_pieces(&cluster, 200), cluster.grant(1));
    // No read follows its neighbour, and none is a hit.
    let served = async |pieces: std::ops::Range<u64>| {
        let mut peer = ask(&cluster, &cap, pieces.clone().map(|it| it * 17 % 200)).await;
        let mut served = 0;
        for _ in pieces {
            served += u64::from(!matches!(peer.next().await.unwrap().0, FromPeer::Refused { .. }));
        }
        served
    };
    assert_eq!(served(0..150).await, 1);
    let fetched = eventually("the figures are written", || {
        (mirror.count("/cache/answered") > 0).then(|| mirror.count("/cache/fetches"))
    });
    assert!(fetched < 50, "{fetched}");
    cluster.admin().ok(&format!("top-up {cap} --reads 100"));
    let more = served(150..190).await;
    assert_eq!(cluster.agent(1).settled(&cap)["served"], 1 + more);
}

#[tokio::test]
async fn an_optional_read_is_served_only_from_what_is_held_and_starts_no_fetch() {
    let cluster = Cluster::with(1, 1);
    let (mirror, cap) = (with_lone_files(&cluster, 2), cluster.grant(10).parse().unwrap());
    let mut peer = dial(&cluster, "peer-1").await;
    let mut ask = async |is_optional, path: &str| {
        let path = path.parse().unwrap();
        let operation = Operation::Read { path, offset: 0, length: 1, known_entry: false };
        if is_optional {
            peer.send(&ToPeer::Optional).await.unwrap();
        }
        peer.send(&ToPeer::Request { id: 0, cap, operation }).await.unwrap();
        peer.next().await.unwrap().0
    };
    while !matches!(ask(false, "0/f").await, FromPeer::Served { id: 0, .. }) {}
    assert!(matches!(ask(true, "0/f").await, FromPeer::Served { id: 0, .. }));
    assert_eq!(ask(true, "1/f").await, FromPeer::Refused { id: 0, refusal: Refusal::NotHere });
    assert_eq!(pieces_kept(&cluster, mirror), 1);
}

const ASKED: u64 = 40;

#[tokio::test]
async fn a_holder_that_asks_and_hangs_up_leaves_at_most_16_pieces_and_pays_nothing_later() {
    let cluster = Cluster::with(1, 1);
    let mirror = with_lone_files(&cluster, 5 * ASKED);
    ask_and_hang_up(&cluster, mirror, ask_lone, 1).await;
}

/// A read that is served before the hang-up also earns 16 pieces of reading ahead.
#[tokio::test]
async fn within_one_file_it_leaves_only_what_its_units_have_earned_besides() {
    let cluster = Cluster::with(1, 1);
    let mirror = with_pieces(&cluster, 5 * ASKED);
    ask_and_hang_up(&cluster, mirror, async |cluster, cap, all| ask(cluster, cap, all).await, 17)
        .await;
}

/// Expected to fail: see `journal/bugs/unpaid-fetches-have-no-bound.md`.
#[tokio::test]
#[should_panic(expected = "fetches for nothing")]
async fn a_holder_that_asks_and_hangs_up_causes_at_most_16_unpaid_fetches() {
    let cluster = Cluster::with(1, 1);
    let (mirror, cap) = (with_lone_files(&cluster, 5 * ASKED), cluster.grant(1_000));
    for file in 0..5 * ASKED {
        cluster.pause("admin");
        let before = mirror.count("/cache/misses");
        let peer = ask_lone(&cluster, &cap, file..file + 1).await;
        eventually("a read has missed", || (mirror.count("/cache/misses") > before).then_some(()));
        drop(peer);
        cluster.agent(1).settled(&cap);
        cluster.signal("admin", Signal::CONT);
        let fetches = mirror.count("/cache/fetches");
        let paid = cluster.agent(1).settled(&cap)["served"].as_u64().unwrap();
        assert!(fetches <= 16 + paid, "{} fetches for nothing", fetches - paid);
    }
}

async fn ask_and_hang_up(
    cluster: &Cluster,
    mirror: Counted<'_>,
    ask: impl AsyncFn(&Cluster, &str, std::ops::Range<u64>) -> RawPeer,
    pieces_per_unit: u64,
) {
    let cap = cluster.grant(1_000);
    for round in 0.. {
        // No fetch ends until the holder has gone.
        cluster.pause("admin");
        let (first, before) = (round % 4 * ASKED, mirror.count("/cache/misses"));
        let peer = ask(cluster, &cap, first..first + ASKED).await;
        eventually("a read has missed", || (mirror.count("/cache/misses") > before).then_some(()));
        drop(peer);
        cluster.signal("admin", Signal::CONT);
        cluster.agent(1).settled(&cap);
        if round >= 4 && mirror.count("/cache/bytes_held") > 0 {
            break;
        }
        assert!(round < 100, "no fetch has succeeded");
    }
    let served = || cluster.agent(1).settled(&cap)["served"].as_u64().unwrap();
    let paid = served();
    let pieces = cache_of(cluster, "peer-1")["bytes"].as_u64().unwrap() / PIECE;
    assert!(pieces <= 16 + pieces_per_unit * paid, "{pieces} pieces for {paid} reads");

    // It is not shut out for that, and pays for no miss that it gave up.
    let mut peer = ask(cluster, &cap, 5 * ASKED - 1..5 * ASKED).await;
    let reply = peer.next().await.unwrap().0;
    let may_be_read_ahead = pieces_per_unit > 1 && matches!(reply, FromPeer::Served { .. });
    assert!(matches!(reply, FromPeer::Fetched { .. }) || may_be_read_ahead, "{reply:?}");
    drop(peer);
    assert_eq!(served(), paid + 1);
}

/// The pieces on the mirror's disk, once it has stopped and so written all that it keeps.
fn pieces_kept(cluster: &Cluster, mirror: Counted) -> u64 {
    mirror.bytes_sent();
    bytes_held(cluster) as u64 / PIECE
}

#[tokio::test]
async fn misses_that_are_given_up_under_ever_new_leaves_take_no_room_in_the_cache() {
    let cluster = Cluster::with(1, 1);
    let mirror = with_lone_files(&cluster, 256);
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 1000 --leaves 40");
    let cap = cap.trim();
    // One read is paid for. With it the mirror learns its routes, so the next fetches leave at once.
    ask_lone(&cluster, cap, 255..256).await.next().await.unwrap();
    let delegate = format!("delegate {cap} --to agent-1 --reads 8 --pooled");
    for round in 0.. {
        let (child, fetches) = (cluster.agent(1).ok(&delegate), mirror.count("/cache/fetches"));
        cluster.pause("admin");
        let peer = ask_lone(&cluster, child.trim(), round * 8..round * 8 + 8).await;
        eventually("a fetch has begun", || {
            (mirror.count("/cache/fetches") > fetches).then_some(())
        });
        drop(peer);
        cluster.signal("admin", Signal::CONT);
        cluster.agent(1).settled(child.trim());
        if mirror.count("/cache/bytes_fetched") > 30 * PIECE {
            break;
        }
        assert!(round < 30, "too few fetches have succeeded");
    }
    let paid = cluster.agent(1).settled(cap)["subtree_served"].as_u64().unwrap();
    assert!(pieces_kept(&cluster, mirror) <= paid);
}

#[tokio::test]
async fn a_job_that_keeps_running_out_leaves_in_the_cache_only_what_it_paid_for() {
    let cluster = Cluster::with(1, 1);
    let (mirror, cap) = (with_lone_files(&cluster, 128), cluster.grant(1));
    for round in 0..8 {
        let mut peer = ask_lone(&cluster, &cap, round * 16..round * 16 + 16).await;
        for _ in 0..16 {
            peer.next().await.unwrap();
        }
        cluster.admin().ok(&format!("top-up {cap} --reads 2"));
    }
    let paid = cluster.agent(1).settled(&cap)["served"].as_u64().unwrap();
    let kept = pieces_kept(&cluster, mirror);
    assert!(paid > 0 && kept <= paid, "{kept} pieces for {paid} reads");
}

#[tokio::test]
async fn cancelled_reads_leave_their_places_on_the_connection_to_others() {
    let cluster = Cluster::with(1, 1);
    let (_mirror, cap) = (with_pieces(&cluster, 1), cluster.grant(1_000));
    (1..=3).for_each(|number| cluster.pause(&format!("grantor-{number}")));
    let (mut peer, cap) = (ask(&cluster, &cap, 0..0).await, cap.parse().unwrap());
    for id in 0..2 * limits::READS_IN_FLIGHT as u64 {
        let path = "plate".parse().unwrap();
        let operation = Operation::Read { path, offset: 0, length: 1, known_entry: false };
        peer.send(&ToPeer::Request { id, cap, operation }).await.unwrap();
        peer.send(&ToPeer::Cancel { id }).await.unwrap();
        let reply = format!("{:?}", peer.next().await.unwrap().0);
        assert!(reply.contains("Refused") && !reply.contains("in flight"), "{reply}");
    }
}

/// Starts a full mirror whose reads of its disk hang while the file `hang` exists, and then make `hung`.
fn mirror_that_can_hang(cluster: &Cluster) -> Process {
    cluster.share(&[("plate", 2 * PIECE as usize)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster.admin().ok("share reel --name reel --wait");
    cluster.stop("peer-1");
    let (hang, hung) = (cluster.path("hang"), cluster.path("hung"));
    let source = format!(
        "#include <fcntl.h>\n#include <sys/syscall.h>\n#include <unistd.h>\n\
         long pread64(int file, void *to, long count, long at) {{\n\
         while (!access({hang:?}, F_OK)) {{ close(creat({hung:?}, 0600)); usleep(1000); }}\n\
         return syscall(SYS_pread64, file, to, count, at); }}"
    );
    let mut serve = cluster.device("peer-1").command("serve");
    Process::start(serve.env("LD_PRELOAD", compiled(cluster, &source)))
}

#[tokio::test]
async fn a_peer_tells_of_a_disk_that_hangs_and_gives_its_reads_back_meanwhile() {
    let cluster = Cluster::with(1, 1);
    let (_peer, cap) = (mirror_that_can_hang(&cluster), cluster.grant(10));
    write(cluster.path("hang"), "");
    let mut peer = ask(&cluster, &cap, 0..1).await;
    eventually("status says so", || {
        cluster.admin().ok("status").contains("disk_hangs").then_some(())
    });
    peer.send(&ToPeer::Ping).await.unwrap();
    assert!(matches!(peer.next().await.unwrap().0, FromPeer::Pong { disk_hangs: true, .. }));
    assert_eq!(peer.next().await.unwrap().0, FromPeer::Stalled { id: 0 });
    peer.send(&ToPeer::Cancel { id: 0 }).await.unwrap();
    assert!(matches!(peer.next().await.unwrap().0, FromPeer::Refused { id: 0, .. }));
    drop(peer);
    assert_eq!(cluster.agent(1).settled(&cap)["served"], 0);

    fs::remove_file(cluster.path("hang")).unwrap();
    eventually("it is well", || {
        (!cluster.admin().ok("status").contains("disk_hangs")).then_some(())
    });
}

#[tokio::test]
async fn a_read_that_is_cancelled_while_it_waits_for_a_disk_costs_nothing() {
    let cluster = Cluster::with(1, 1);
    let (_peer, cap) = (mirror_that_can_hang(&cluster), cluster.grant(10));
    let (hang, hung) = (cluster.path("hang"), cluster.path("hung"));
    write(&hang, "");
    let mut peer = ask(&cluster, &cap, 0..2).await;
    eventually("the disk hangs", || hung.exists().then_some(()));
    peer.send(&ToPeer::Cancel { id: 0 }).await.unwrap();
    peer.send(&ToPeer::Ping).await.unwrap();
    let mut replies = Vec::new();
    while replies.len() < 2 {
        match peer.next().await.unwrap().0 {
            FromPeer::Pong { .. } => fs::remove_file(&hang).unwrap(),
            FromPeer::Stalled { .. } => {}
            FromPeer::Served { id, .. } => replies.push((id, true)),
            FromPeer::Refused { id, .. } => replies.push((id, false)),
            other => panic!("{other:?}"),
        }
    }
    drop(peer);
    replies.sort_unstable();
    assert_eq!(replies, [(0, false), (1, true)]);
    assert_eq!(cluster.agent(1).settled(&cap)["served"], 1);
}

#[tokio::test]
async fn misses_that_wait_through_a_revocation_are_served_no_more_than_its_receipt_says() {
    let cluster = Cluster::with(1, 1);
    let (mirror, cap) = (with_pieces(&cluster, 200), cluster.grant(1_000));
    cluster.pause("admin");
    let mut peer = ask(&cluster, &cap, 0..200).await;
    eventually("the reads have missed", || (mirror.count("/cache/misses") >= 200).then_some(()));
    let outstanding = cluster.admin().json(&format!("revoke {cap}"))["outstanding"].take();
    cluster.signal("admin", Signal::CONT);
    let mut served = 0;
    for _ in 0..200 {
        served += u64::from(!matches!(peer.next().await.unwrap().0, FromPeer::Refused { .. }));
    }
    assert!(served <= outstanding.as_u64().unwrap().min(64), "{served} of {outstanding}");
}
