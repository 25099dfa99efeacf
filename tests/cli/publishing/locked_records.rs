//! A user who cannot write a folder's record publishes from that folder, beside one who can.

use crate::common::{BINARY, Cluster};
use crate::folder_in_use::names;
use crate::reverts::{assert_behind, newest, question};
use crate::true_copies::shell;

const SHARE: &str = "share reel --name reel";

/// `peer-1` makes a `change` and shares it, while only the shots are writable.
fn as_the_artist(cluster: &Cluster, change: &str) {
    let locked = "reel reel/shots reel/.countdown reel/.countdown/reel";
    // Modes then bind root too.
    let share = format!("unshare -U {BINARY} --home homes/peer-1 {SHARE} --settle 0");
    shell(cluster, &format!("{change}; chmod 555 {locked}; {share}; chmod 755 {locked}"));
}

#[test]
fn each_may_delete_or_edit_what_the_other_has_published() {
    let cluster = Cluster::with(1, 1);
    let lead = cluster.admin();
    cluster.share(&[("a", 99), ("b", 99), ("shots/1/plate", 9), ("shots/2/plate", 9)]);
    lead.ok("owners reel --add peer-1");
    as_the_artist(&cluster, "cd reel/shots; echo 1 | tee 1/wrong 2/cut; cd ../..");
    shell(&cluster, "rm reel/shots/1/wrong; echo fixed > reel/shots/2/cut");
    lead.ok(SHARE);
    assert_eq!([names(&cluster, "shots/1"), newest(&cluster, "shots/2/cut")], ["plate", "fixed"]);

    as_the_artist(&cluster, "rm reel/shots/2/cut");
    assert_eq!(names(&cluster, "shots/2"), "plate");

    // The note of the first file says nothing of an equal one that came later from elsewhere.
    shell(&cluster, "mkdir -p job/shots/1; echo 1 > job/shots/1/wrong");
    lead.ok("share job --name reel --path shots/1/wrong --allow-revert");
    assert_behind(&lead, SHARE, "`shots/1/wrong`");
}

#[test]
fn the_lead_is_asked_about_a_file_that_was_deleted_along_with_the_notes() {
    for (deletion, is_meant) in [("rm -r shots/1", true), ("rm -r shots/1; mkdir shots/1", false)] {
        let cluster = Cluster::with(1, 1);
        let lead = cluster.admin();
        cluster.share(&[("a", 99), ("b", 99), ("shots/1/plate", 9), ("shots/2/plate", 9)]);
        lead.ok("owners reel --add peer-1");
        as_the_artist(&cluster, "echo 1 > reel/shots/1/wrong");
        shell(&cluster, "mkdir -p job/shots/2; echo frame > job/shots/2/frame");
        cluster.device("peer-1").ok("share job --name reel --path shots/2");
        lead.ok("mirror add reel --to admin");
        shell(&cluster, &format!("cd reel; {deletion}; echo edited > a"));
        for _ in 0..2 {
            let told = question(&lead, SHARE);
            assert!(told.contains("keeps `shots/1/wrong` in the share, which another"), "{told}");
            assert_eq!([names(&cluster, "shots/1"), newest(&cluster, "a")], ["wrong", "edited"]);
        }
        if is_meant {
            lead.ok(&format!("{SHARE} --delete-unseen --path shots/1"));
        } else {
            let cap = lead.ok("grant reel --to admin --reads 9 --path shots/1");
            lead.ok(&format!("get {cap} reel"));
        }
        // The same device's frame came from another folder.
        assert_behind(&lead, SHARE, "`shots/2/frame`");
        assert_eq!(names(&cluster, "shots").contains("1/"), !is_meant);
    }
}
