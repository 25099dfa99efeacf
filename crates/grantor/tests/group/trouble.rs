//! Members whose disks hang or rot, and commands that meet a member in trouble.

use std::sync::Arc;
use std::time::Duration;

use countdown_grantor::{Backup, GrantorConfig, add, remove};
use countdown_model::command::{Command, Done, Issue};
use countdown_model::group::Role;
use countdown_model::query::{Answer, Breadth, Query};
use countdown_model::{DeviceId, Hash, Refusal, SharePath};
use countdown_storage::SimDrive;
use countdown_wire::Group;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::*;
use crate::link::key;
use crate::paused::Bed;

const SECOND: Duration = Duration::from_secs(1);
const HUNG: Duration = Duration::from_secs(3_600);

#[tokio::test(start_paused = true)]
async fn a_member_whose_disk_hangs_says_so_and_is_not_counted_on() {
    let bed = Bed::new().await;
    bed.grantors[1].1.set_exact_latency(HUNG);
    grant(&bed.group).await;
    sleep(6 * SECOND).await;
    let troubles: Vec<_> = bed.grantors.iter().map(|it| it.0.status().trouble).collect();
    assert!(matches!(&troubles[..], [None, Some(it), None] if it.contains("disk")), "{troubles:?}");
    assert!(!bed.grantors[1].0.stats().in_majority, "it fails its health check");

    let refusal = remove(&bed.group, key(&bed, 2)).await.unwrap_err();
    assert!(refusal.to_string().contains("no majority would be at work"), "{refusal}");
    grant(&bed.group).await;
    remove(&bed.group, key(&bed, 1)).await.unwrap();
    grant(&bed.group).await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_whose_disk_hangs_gives_no_old_routes() {
    let bed = Bed::new().await;
    bed.grantors[1].1.set_exact_latency(HUNG);
    // Its Raft goes on until the unwritten entries fill their room.
    fill_log(&bed.group).await;
    let newcomer = DeviceId([20; 32]);
    start_run(&bed.another_peer(newcomer).await.1).await;
    for _ in 0..20 {
        let (reader, asked) = (bed.group.another_link(), Instant::now());
        let query =
            Query::Routes { cap: bed.cap, path: SharePath::root(), breadth: Breadth::First };
        let Ok(Answer::Routes(routes)) = reader.query(query).await else { panic!("no routes") };
        assert_eq!(routes.mirrors.len(), 2);
        assert!(asked.elapsed() < SECOND / 2, "{:?}", asked.elapsed());
    }
}

/// Logs more than a store keeps unwritten.
async fn fill_log(group: &Group) {
    let paths = (0..4_000).map(|number| format!("{number}-{}", "x".repeat(110)));
    let scope = Some(countdown_model::Scope::parse(paths).unwrap());
    let issue = Issue { to: vec![name("admin")], reads: 1, scope, leaves: None };
    for _ in 0..45 {
        let issue = issue.clone();
        command(group, Command::Grant { share: name("reel"), issue, for_mirror: false }).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_disk_hangs_gives_way_before_that_holds_up_a_commit() {
    let bed = Bed::new().await;
    bed.grantors[0].1.set_exact_latency(HUNG);
    for _ in 0..50 {
        timeout(SECOND / 2, grant(&bed.group)).await.expect("a commit is held up");
        sleep(SECOND / 10).await;
    }
    assert!(bed.grantors[1..].iter().any(|it| it.0.status().role == Role::Leader));
    assert_eq!(bed.grantors[0].0.status().role, Role::Follower, "`status` shows two leaders");
    timeout(2 * SECOND, fill_log(&bed.group)).await.expect("a commit is held up");
    for _ in 0..20 {
        let newcomer = Group::new(Arc::new(bed.admin.clone()), bed.group.roster());
        timeout(SECOND / 2, grant(&newcomer)).await.expect("the former leader keeps a device");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_stays_if_the_other_disks_are_as_slow_as_its_own() {
    let bed = Bed::new().await;
    let term = bed.grantors[0].0.status().term;
    bed.grantors.iter().for_each(|member| member.1.set_exact_latency(5 * SECOND / 2));
    for _ in 0..10 {
        grant(&bed.group).await;
    }
    assert_eq!(bed.grantors[0].0.status().term, term);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_grantor_is_added_although_no_member_gets_to_store_the_new_roster() {
    static HUNG_HOMES: Mutex<Vec<DeviceId>> = Mutex::new(Vec::new());
    let mut cluster = Cluster::waiting(0, 32 << 20).await;
    cluster.configure = |config| {
        let (device, save) = (config.network.device(), config.save_roster);
        let save_roster = Box::new(move |roster: &_| {
            let began = std::time::Instant::now();
            while HUNG_HOMES.lock().contains(&device) && began.elapsed() < 2 * HANG {
                std::thread::sleep(SECOND / 100);
            }
            save(roster)
        });
        GrantorConfig { save_roster, own_thread: true, ..config }
    };
    for _ in 0..3 {
        cluster.another().await;
    }
    let (mut cluster, group) = cluster.found().await;
    cluster.agree().await;
    HUNG_HOMES.lock().extend(cluster.endpoints().iter().map(|it| it.device));
    let newcomer = cluster.another().await;
    let added = timeout(HANG, add(&group, cluster.members[newcomer].endpoint.clone())).await;
    assert_eq!(added, Ok(Ok(countdown_grantor::Added::WithProof)));
    grant(&group).await;
    HUNG_HOMES.lock().clear();
    let stored = || cluster.members[0].roster.lock().clone().filter(|it| it.members.len() == 4);
    eventually("the new roster in a home", stored).await;
}

#[tokio::test(start_paused = true)]
async fn a_devices_health_fails_when_most_disks_hang_and_not_before() {
    let bed = Bed::new().await;
    for (member, is_healthy) in [(1, true), (2, false)] {
        bed.grantors[member].1.set_exact_latency(HUNG);
        let name = format!("guest-{member}").parse().unwrap();
        let invite = Command::Invite { name, secret_hash: Hash([member as u8; 32]), admin: false };
        assert_eq!(bed.group.command(invite).await.is_ok(), is_healthy);
        sleep(6 * SECOND).await;
        assert_eq!(bed.group.check_health().await.is_ok(), is_healthy);
    }
}

#[tokio::test(start_paused = true)]
async fn members_whose_disks_are_only_slow_are_counted_on() {
    let bed = Bed::new().await;
    bed.grantors[1].1.set_exact_latency(SECOND);
    remove(&bed.group, key(&bed, 2)).await.unwrap();
    assert_eq!(bed.grantors[1].0.status().trouble, None);
}

#[tokio::test(start_paused = true)]
async fn a_command_of_many_slices_is_answered_for_as_long_as_they_commit() {
    let bed = Bed::new().await;
    let set_latency = |it| bed.grantors.iter().for_each(|member| member.1.set_exact_latency(it));
    let issue = Issue { to: vec![name("admin"); 20_000], reads: 1, scope: None, leaves: None };
    let grant = Command::Grant { share: name("reel"), issue, for_mirror: false };
    set_latency(SECOND / 4);
    let began = Instant::now();
    let done = command(&bed.group, grant.clone()).await;
    assert!(matches!(done, Done::Issued(ids) if ids.len() == 20_000));
    assert!(began.elapsed() > 8 * SECOND, "it must outlast a call's limit");

    let hang = async {
        sleep(3 * SECOND).await;
        set_latency(HUNG);
    };
    let (stuck, ()) = tokio::join!(timeout(15 * SECOND, bed.group.command(grant)), hang);
    assert!(stuck.unwrap().unwrap_err().is_undecided());
}

/// Changes one byte of the first file whose name starts so, under the running process.
fn rot(drive: &SimDrive, prefix: &str, place: impl Fn(&[u8]) -> usize) {
    let image = drive.image();
    let (name, bytes) = image.0.iter().find(|(name, _)| name.starts_with(prefix)).unwrap();
    let (file, at) = (drive.mount().open(name).unwrap(), place(bytes));
    file.write_at(at as u64, &[!bytes[at]]).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_snapshot_or_log_has_rotted_still_brings_an_empty_member_back() {
    for file in ["snapshot-", "log-"] {
        let (mut cluster, group) = Cluster::founded(5).await;
        let cap = grant(&group).await;
        for _ in 0..100 {
            grant(&group).await;
        }
        cluster.agree().await;
        let [leader, emptied] = cluster.by_role().await;
        for drive in cluster.members.iter().map(|member| &member.drive) {
            // The administrator's key is in the ledger, and in each of its commands.
            let admin = cluster.admin.device().0;
            rot(drive, file, |bytes| bytes.windows(32).position(|it| it == admin).unwrap());
        }
        cluster.kill_and_empty(emptied).await;
        cluster.start(emptied).await;
        cluster.agree().await;
        assert!(is_live(&group, cap).await);
        assert_eq!(cluster.grantor(leader).stats().disk_failures_total, 0, "{file}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_is_soon_told_that_there_is_no_majority() {
    let mut bed = Bed::new().await;
    let newcomer = bed.admin.start_grantor(DeviceId([4; 32]), &SimDrive::new(4)).await;
    bed.grantors.truncate(1);
    let added = timeout(30 * SECOND, add(&bed.group, newcomer.endpoint())).await;
    assert_eq!(added, Ok(Err(Refusal::NoMajority)));
}

/// Its disk holds the backup up for long enough to be paused in the middle of it.
#[tokio::test(start_paused = true)]
async fn a_backup_leaves_a_grantor_that_freezes_and_waits_for_one_that_is_slow() {
    let bed = Bed::new().await;
    let first = bed.group.roster().members[0].device;
    bed.grantors.iter().for_each(|(_, drive)| drive.set_exact_latency(SECOND / 2));
    let freeze = async {
        sleep(SECOND / 4).await;
        bed.admin.conditions.send_modify(|now| now.held = [first].into());
    };
    let (taken, ()) = tokio::join!(timeout(30 * SECOND, Backup::take(&bed.group)), freeze);
    taken.expect("another grantor was asked").unwrap();

    let bed = Bed::new().await;
    bed.grantors.iter().for_each(|(_, drive)| drive.set_exact_latency(40 * SECOND));
    Backup::take(&bed.group).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_link_that_was_idle_knows_the_members_that_the_first_has_heard_of() {
    let (mut cluster, group) = Cluster::founded(3).await;
    let (second, cap) = (group.another_link(), grant(&group).await);
    for old in 0..3 {
        let new = cluster.another().await;
        add(&group, cluster.members[new].endpoint.clone()).await.unwrap();
        remove(&group, cluster.members[old].endpoint.device).await.unwrap();
        cluster.kill(old).await;
    }
    assert!(is_live(&second, cap).await);
}

#[tokio::test(start_paused = true)]
async fn several_sweeps_take_no_longer_than_their_slices_take_to_commit() {
    const SYNC: Duration = Duration::from_millis(10);
    let bed = Bed::new().await;
    let issue = Issue { to: vec![name("admin"); 20_000], reads: 1, scope: None, leaves: None };
    command(&bed.group, Command::Grant { share: name("reel"), issue, for_mirror: false }).await;
    bed.grantors.iter().for_each(|member| member.1.set_exact_latency(SYNC));
    let state = || bed.grantors[0].0.ledger().map(|(at, it)| (at, it.sweeps())).unwrap();
    let (began, (first, _)) = (Instant::now(), state());
    let revoke = |_| command(&bed.group, Command::RevokeHolder { holder: name("admin") });
    futures::future::join_all((0..8).map(revoke)).await;
    assert!(state().1 > 0, "the sweeps must outlast the answers");
    while state().1 > 0 {
        sleep(SYNC).await;
        assert!(began.elapsed() < 5 * SECOND, "the sweeps crawl");
    }
    let (took, entries) = (began.elapsed(), (state().0 - first) as u32);
    assert!(took < 3 * SYNC * entries, "{entries} entries took {took:?}");
}
