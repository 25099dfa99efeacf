//! Mirrors that fetch what they lack.

use std::fs;

use crate::common::{Cluster, MIB, eventually, noise};

const FILES: [(&str, usize); 3] = [("sh010/plate", 3 * MIB + 5), ("sh010/note", 10), ("empty", 0)];

/// A cluster whose `peer-1` is an on-demand mirror, and a capability.
fn behind_a_mirror() -> (Cluster, String) {
    let cluster = Cluster::with(1, 1);
    cluster.share(&FILES);
    cluster.admin().ok("mirror add reel --to peer-1 --on-demand");
    let cap = cluster.grant(1_000);
    (cluster, cap)
}

fn read_all(cluster: &Cluster, cap: &str) {
    for (path, size) in FILES {
        assert!(
            cluster.agent(1).bytes(&format!("cat {cap} {path}")) == noise(path, size),
            "{path}"
        );
    }
}

fn bytes_held(cluster: &Cluster) -> usize {
    let files = fs::read_dir(cluster.path("homes/peer-1/fetched")).into_iter().flatten().flatten();
    files.filter_map(|file| Some(file.metadata().ok()?.len() as usize)).sum()
}

#[test]
fn what_was_read_through_a_mirror_is_served_without_the_owner_even_after_a_restart() {
    let (cluster, cap) = behind_a_mirror();
    assert_eq!(bytes_held(&cluster), 0);
    read_all(&cluster, &cap);
    cluster.agent(1).refused(3, &format!("cat {cap} sh010/absent"));
    cluster.stop("admin");
    read_all(&cluster, &cap);
    // It cannot say that a name does not exist.
    cluster.agent(1).refused(6, &format!("cat {cap} sh010/absent"));

    cluster.stop("peer-1");
    cluster.restart("peer-1");
    let again = cluster.agent(1).once_available(&format!("cat {cap} sh010/note"));
    assert_eq!(again.stdout, noise("sh010/note", 10));
    read_all(&cluster, &cap);
}

#[test]
fn a_mirror_whose_pieces_are_damaged_fetches_them_again() {
    let (cluster, cap) = behind_a_mirror();
    read_all(&cluster, &cap);
    eventually("the pieces are on the disk", || (bytes_held(&cluster) > 3 * MIB).then_some(()));
    for file in fs::read_dir(cluster.path("homes/peer-1/fetched")).unwrap() {
        let path = file.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        bytes.iter_mut().step_by(10_000).for_each(|byte| *byte ^= 1);
        fs::write(path, bytes).unwrap();
    }
    read_all(&cluster, &cap);
    cluster.stop("admin");
    read_all(&cluster, &cap);
}
