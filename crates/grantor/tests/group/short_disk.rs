//! Members whose disks have room for the log, and not for a snapshot.

use countdown_grantor::Grantor;
use countdown_storage::SimDrive;

use crate::cluster::{Cluster, eventually, grant, is_live};

fn files(drive: &SimDrive, prefix: &str) -> Vec<String> {
    drive.image().0.into_keys().filter(|name| name.starts_with(prefix)).collect()
}

async fn two_more_failures(grantor: &Grantor) {
    let failures = || grantor.stats().disk_failures_total;
    let before = failures();
    eventually("two more tries", || (failures() >= before + 2).then_some(())).await;
}

async fn no_trouble(cluster: &Cluster, index: usize) {
    let trouble = || cluster.grantor(index).status().trouble;
    eventually("the trouble ends", || trouble().is_none().then_some(())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_grantor_that_cannot_write_a_snapshot_works_on_says_so_and_keeps_its_log() {
    let (mut cluster, group) = Cluster::waiting(1, 1).await.found().await;
    let drive = cluster.members[0].drive.clone();
    drive.set_room_for_snapshots(false);
    let mut caps = Vec::new();
    while cluster.grantor(0).stats().disk_failures_total == 0 {
        caps.push(grant(&group).await);
    }
    cluster.trouble(0, "cannot store a snapshot").await;
    caps.push(grant(&group).await);
    let logs = files(&drive, "log-").len();
    two_more_failures(cluster.grantor(0)).await;
    assert!(files(&drive, "log-").len() <= logs + 1);
    cluster.trouble(0, "cannot store a snapshot").await;

    cluster.kill(0).await;
    cluster.start(0).await;
    cluster.trouble(0, "cannot store a snapshot").await;
    let snapshots = files(&drive, "snapshot-");
    drive.set_room_for_snapshots(true);
    no_trouble(&cluster, 0).await;
    assert_ne!(files(&drive, "snapshot-"), snapshots);
    for cap in caps {
        assert!(is_live(&group, cap).await);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_that_cannot_take_anothers_snapshot_says_so_and_adds_no_files() {
    for is_emptied in [false, true] {
        let (mut cluster, group) = Cluster::waiting(3, 1).await.found().await;
        cluster.agree().await;
        cluster.kill(2).await;
        // The others keep their log for a silent member through a few snapshots.
        let taken = |index| cluster.grantor(index).stats().snapshots_taken_total;
        let before = [0, 1].map(taken);
        while (0..2).any(|index| taken(index) < before[index] + 6) {
            grant(&group).await;
        }
        if is_emptied {
            cluster.kill_and_empty(2).await;
        }
        let drive = cluster.members[2].drive.clone();
        drive.set_room_for_snapshots(false);
        cluster.start(2).await;
        cluster.trouble(2, "make room").await;
        let logs = files(&drive, "log-");
        two_more_failures(cluster.grantor(2)).await;
        assert_eq!(files(&drive, "log-"), logs);

        drive.set_room_for_snapshots(true);
        cluster.agree().await;
        no_trouble(&cluster, 2).await;
    }
}
