//! A withdrawn file does not return, whatever has led to the publication that would add it.

use countdown_client::Client;
use countdown_content::Library;
use countdown_publishing::Sharing;

use crate::common::{Cluster, write};
use crate::folder_in_use::names;
use crate::random_show::faults::Grantors;
use crate::reverts::assert_conflict;
use crate::true_copies::shell;

const FIRST: &str = "share reel --name reel";
const SECOND: &str = "share copy --name reel";

/// `peer-1` is a second owner, with a copy of the folder.
fn two_owners() -> Cluster {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("sh/1", 9), ("sh/2", 9), ("sh/bid", 9), ("kept", 9)]);
    cluster.admin().ok("owners reel --add peer-1");
    shell(&cluster, "cp -a reel copy");
    cluster
}

fn withdraw_the_bid(cluster: &Cluster) {
    shell(cluster, "mv reel/sh/bid bid");
    cluster.admin().ok(FIRST);
}

#[track_caller]
fn assert_only_its_own_folder_puts_it_back(cluster: &Cluster) {
    assert_conflict(&cluster.device("peer-1"), SECOND, "`sh/bid`");
    shell(cluster, "mv bid reel/sh");
    cluster.admin().ok(FIRST);
    assert_eq!(names(cluster, "sh"), "1 2 bid");
}

#[test]
fn it_stays_out_through_an_unshare_before_or_after_its_deletion() {
    for steps in ["delete end", "end delete", "end part delete"] {
        let cluster = two_owners();
        for step in steps.split(' ') {
            match step {
                "delete" => withdraw_the_bid(&cluster),
                "end" => drop(cluster.admin().ok("unshare reel --revoke")),
                _ => drop(cluster.admin().ok(&format!("{FIRST} --path kept"))),
            }
        }
        assert_only_its_own_folder_puts_it_back(&cluster);

        // A file that was put back is as good as any other.
        cluster.admin().ok("unshare reel --revoke");
        assert_eq!(cluster.admin().json(FIRST)["files"], 4, "{steps}");
    }
}

#[test]
fn it_stays_out_if_it_was_deleted_while_it_was_excluded() {
    for is_shared_meanwhile in [false, true] {
        let cluster = two_owners();
        cluster.admin().ok(&format!("{FIRST} --exclude bid --exclude 2"));
        write(cluster.path("copy/new"), "new");
        cluster.device("peer-1").ok(SECOND);
        shell(&cluster, "mv reel/sh/bid bid");
        if is_shared_meanwhile {
            cluster.admin().ok(FIRST);
        }
        cluster.admin().ok(&format!("{FIRST} --unexclude bid --unexclude 2"));
        assert_eq!(names(&cluster, "sh"), "1 2");
        assert_only_its_own_folder_puts_it_back(&cluster);
    }
}

#[test]
fn a_folder_that_was_shared_again_unchanged_has_not_seen_the_next_version() {
    for (ending, option) in [
        ("unshare reel --revoke --last-copy", ""),
        ("share reel --name reel --exclude bid", " --unexclude bid"),
    ] {
        let cluster = two_owners();
        let admin = cluster.admin();
        admin.ok("unshare reel --revoke");
        admin.ok(FIRST);
        admin.ok("owners reel --add peer-1");
        shell(&cluster, "rm copy/sh/bid");
        cluster.device("peer-1").ok(SECOND);
        assert_eq!(names(&cluster, "sh"), "1 2");
        admin.ok(ending);
        assert_conflict(&admin, &format!("{FIRST}{option}"), "`sh/bid`");
    }
}

#[test]
fn nor_has_a_folder_seen_the_versions_that_a_restored_group_gives_its_numbers_to() {
    let cluster = two_owners();
    let (admin, second) = (cluster.admin(), cluster.device("peer-1"));
    Grantors::back_up(&cluster);
    for take in 0..4 {
        write(cluster.path("reel/sh/bid"), format!("private {take}"));
        admin.ok(FIRST);
    }
    shell(&cluster, "rm -r copy; cp -a reel copy");
    second.ok(SECOND);
    let mut grantors = Grantors::default();
    grantors.restore(&cluster, &["admin", "peer-1"]);
    for change in ["true", "rm copy/sh/bid"] {
        shell(&cluster, change);
        let ran = second.once_available(SECOND);
        assert_eq!(ran.code, 0, "{ran:?}");
    }
    admin.ok(&format!("{FIRST} --exclude bid"));
    assert_conflict(&admin, &format!("{FIRST} --unexclude bid"), "`sh/bid`");
}

#[test]
fn it_stays_out_with_another_mode() {
    let cluster = two_owners();
    withdraw_the_bid(&cluster);
    shell(&cluster, "rm -r copy/.countdown; chmod +x copy/sh/bid");
    assert_only_its_own_folder_puts_it_back(&cluster);
    for mode in ["+x", "-x", "+x"] {
        shell(&cluster, &format!("chmod {mode} reel/sh/bid"));
        cluster.admin().ok(FIRST);
    }
}

#[test]
fn it_stays_out_if_a_folder_that_is_behind_renames_it() {
    let cluster = two_owners();
    let second = cluster.device("peer-1");
    withdraw_the_bid(&cluster);
    shell(&cluster, "mv copy/sh copy/new");
    for paths in ["", " --path new", " --path new/bid"] {
        assert_conflict(&second, &format!("{SECOND}{paths}"), "`new/bid`");
    }
    second.ok(&format!("{SECOND} --path new/bid --allow-revert"));
    second.ok(SECOND);
    assert_eq!([names(&cluster, ""), names(&cluster, "new")], ["kept new/", "1 2 bid"]);
}

#[test]
fn it_stays_out_of_a_copy_that_has_got_the_record_of_its_deletion() {
    let cluster = two_owners();
    withdraw_the_bid(&cluster);
    shell(&cluster, "rsync -aI reel/ copy");
    cluster.admin().ok(&format!("{SECOND} --path kept"));
    assert_conflict(&cluster.admin(), SECOND, "`sh/bid`");

    // A folder that has moved to another disk may still undo its own deletion.
    shell(&cluster, "mv reel old; cp -a old reel");
    cluster.admin().ok(FIRST);
    assert_only_its_own_folder_puts_it_back(&cluster);
}

#[test]
fn it_stays_out_if_an_earlier_release_withdrew_it_many_versions_ago() {
    let cluster = Cluster::with(0, 1);
    shell(&cluster, "mkdir reel old; touch reel/kept; echo secret | tee reel/bid old/bid");
    let (admin, name) = (cluster.admin(), "reel".parse().unwrap());
    let library = Library::open(admin.home.join("library")).unwrap();
    // These leave no traces, as in release 0.5.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::open(&admin.home).unwrap();
        for take in 0..22 {
            let version =
                Sharing::new(&library).share(&name, cluster.path("reel"), drop).unwrap().version;
            let id = client.publish(name.clone(), version).await.unwrap();
            library.bind(&name, version.root, id).unwrap();
            shell(&cluster, &format!("rm -f reel/bid; echo {take} > reel/kept"));
        }
    });
    admin.ok(FIRST);
    assert_conflict(&admin, "share old --name reel --path bid", "`bid`");
}

#[test]
fn a_new_name_does_not_bring_it_back_with_a_new_mode_after_an_unshare_or_in_two_steps() {
    for way in ["mode", "unshare", "unshared", "steps"] {
        let cluster = two_owners();
        let second = cluster.device("peer-1");
        withdraw_the_bid(&cluster);
        shell(&cluster, "mv copy/sh/bid copy/offer");
        match way {
            "mode" => drop(shell(&cluster, "chmod +x copy/offer")),
            "steps" => drop(second.ok(&format!("{SECOND} --path sh"))),
            _ => drop(cluster.admin().ok("unshare reel --revoke")),
        }
        if way == "unshare" {
            cluster.admin().ok(FIRST);
        }
        for paths in [" --path offer", ""] {
            assert_conflict(&second, &format!("{SECOND}{paths}"), "`offer`");
        }
    }
}

#[test]
fn a_folder_may_put_it_back_right_after_a_move_to_another_disk() {
    let cluster = two_owners();
    withdraw_the_bid(&cluster);
    shell(&cluster, "rsync -aI reel/ copy; cp -a reel moved; rm -r reel; cp bid moved/sh");
    assert_conflict(&cluster.admin(), SECOND, "`sh/bid`");
    cluster.admin().ok("share moved --name reel");
    assert_eq!(names(&cluster, "sh"), "1 2 bid");
}
