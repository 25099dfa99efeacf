//! An owner cannot undo another's version unawares.

use crate::common::{Cluster, write};
use crate::folder_in_use::names;
use crate::true_copies::shell;

const FIRST: &str = "share reel --name reel";
const SECOND: &str = "share copy --name reel";

/// `peer-1` is a second owner, with a copy of the folder.
fn two_owners() -> Cluster {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("a/plate", 9), ("a/other", 9), ("b/plate", 9), ("kept", 9)]);
    cluster.admin().ok("owners reel --add peer-1");
    shell(&cluster, "cp -a reel copy");
    cluster
}

fn newest(cluster: &Cluster, path: &str) -> String {
    cluster.agent(1).ok(&format!("cat {} {path}", cluster.grant(9)))
}

#[test]
fn a_stale_folder_is_refused_whether_or_not_its_owner_has_published_before() {
    for has_published in [false, true] {
        let cluster = two_owners();
        let (first, second) = (cluster.admin(), cluster.device("peer-1"));
        if has_published {
            second.ok(SECOND);
        }
        shell(&cluster, "cd reel && echo fixed > a/plate && rm b/plate && touch added");
        first.ok(FIRST);
        write(cluster.path("copy/a/own"), "own");
        let told = second.refused(2, SECOND);
        assert!(told.contains("to `a/plate`, `added`, `b/plate` in"), "{told}");
        assert_eq!(newest(&cluster, "a/plate"), "fixed");

        shell(&cluster, "cp -a reel/. copy && rm copy/b/plate");
        second.ok(SECOND);
        assert_eq!(names(&cluster, "a"), "other own plate");
        assert!(first.refused(2, FIRST).contains("to `a/own` in"));
        first.ok(&format!("{FIRST} --allow-revert"));
        assert_eq!(names(&cluster, "a"), "other plate");
    }
}

#[test]
fn old_bytes_are_known_under_a_new_date() {
    let cluster = two_owners();
    cluster.admin().ok("mirror add reel --to peer-1");
    write(cluster.path("reel/a/plate"), "fixed");
    cluster.admin().ok(&format!("{FIRST} --wait"));
    shell(&cluster, "touch copy/a/plate");
    assert!(cluster.device("peer-1").refused(2, SECOND).contains("`a/plate`"));
}

#[test]
fn sharing_ones_own_paths_is_no_licence_for_the_rest() {
    let cluster = two_owners();
    let second = cluster.device("peer-1");
    cluster.admin().ok("mirror add reel --to peer-1");
    write(cluster.path("reel/a/plate"), "fixed");
    cluster.admin().ok(&format!("{FIRST} --wait"));
    for take in ["one", "two"] {
        write(cluster.path("copy/b/plate"), take);
        second.ok(&format!("{SECOND} --path b"));
        assert_eq!([newest(&cluster, "a/plate"), newest(&cluster, "b/plate")], ["fixed", take]);
    }
    assert!(second.refused(2, SECOND).contains("to `a/plate` in"));
}

#[test]
fn a_version_that_cannot_be_listed_is_not_replaced_unasked() {
    let cluster = two_owners();
    cluster.stop("admin");
    assert!(cluster.device("peer-1").refused(6, SECOND).contains("--allow-revert"));
    cluster.device("peer-1").ok(&format!("{SECOND} --allow-revert"));
}
