//! A file that may be rotten or private waits for its owner, and holds back nothing else.

use std::fs;

use crate::common::{Cluster, eventually, write};
use crate::folder_in_use::names;
use crate::reverts::{newest, question};
use crate::true_copies::shell;

const SHARE: &str = "share reel --name reel";
/// Leaves the evidence that rot does, once something else has moved the file's time of change.
const ROT: &str = "touch -r sh/1 ../date; printf X 1<> sh/1; touch -r ../date sh/1";

fn mirrored() -> Cluster {
    let cluster = Cluster::with(1, 1);
    shell(&cluster, "mkdir -p reel/sh; cd reel; for it in a b sh/1 sh/2; do echo $it > $it; done");
    cluster.admin().ok(SHARE);
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster
}

#[test]
fn a_rotten_file_with_a_new_mode_or_name_is_held_until_it_is_touched() {
    let changes = [
        ("chmod 600 sh/1", "sh/1"),
        ("chmod +x sh/1", "sh/1"),
        ("ln sh/1 ../backup", "sh/1"),
        ("mv sh/1 sh/3", "sh/3"),
        ("mv sh final", "final/1"),
    ];
    for (change, name) in changes {
        let cluster = mirrored();
        shell(&cluster, &format!("cd reel; {ROT}; {change}; echo edited > a"));
        for _ in 0..2 {
            let told = question(&cluster.admin(), SHARE);
            assert!(told.contains(&format!("`{name}`, which may be damaged")), "{told}");
            assert_eq!([newest(&cluster, "sh/1"), newest(&cluster, "a")], ["sh/1", "edited"]);
        }
        shell(&cluster, &format!("touch reel/{name}"));
        cluster.admin().ok(SHARE);
        assert_eq!(newest(&cluster, name), "Xh/1");
        assert_eq!(names(&cluster, "").contains("sh/"), name != "final/1");
    }
}

#[test]
fn so_it_is_if_only_its_new_name_is_shared() {
    let (cluster, line) = (mirrored(), format!("{SHARE} --path sh/3 --path sh/4"));
    shell(&cluster, &format!("cd reel; {ROT}; mv sh/1 sh/3; mv sh/2 sh/4"));
    let told = question(&cluster.admin(), &line);
    assert!(told.contains("`sh/3`, which may be damaged"), "{told}");
    assert_eq!(names(&cluster, "sh"), "1 2 4");
    shell(&cluster, "touch reel/sh/3");
    cluster.admin().ok(&line);
    assert_eq!(newest(&cluster, "sh/3"), "Xh/1");
}

#[test]
fn so_it_is_wherever_it_came_from() {
    for (change, path, name) in [
        ("mv sh/1 take; mv sh/2 sound", "take --path sound", "take"),
        ("mkdir -p cut/1; mv sh/1 cut/1/take", "cut", "cut/1/take"),
        ("mv sh/1 a", "a", "a"),
    ] {
        let (cluster, line) = (mirrored(), format!("{SHARE} --path {path}"));
        shell(&cluster, &format!("cd reel; {ROT}; {change}; echo later > b"));
        cluster.admin().ok(&format!("{SHARE} --path b"));
        for _ in 0..2 {
            let told = question(&cluster.admin(), &line);
            assert!(told.contains(&format!("`{name}`, which may be damaged")), "{told}");
        }
        assert_eq!(names(&cluster, "").contains("sound"), change.contains("sound"));
        shell(&cluster, &format!("touch reel/{name}"));
        cluster.admin().ok(&line);
        assert_eq!(newest(&cluster, name), "Xh/1");
    }
}

#[test]
fn a_watch_holds_it_too() {
    let cluster = mirrored();
    let watch = cluster.admin().start(&format!("{SHARE} --watch"));
    let pid = watch.pid().as_raw_nonzero();
    shell(&cluster, &format!("cd reel; kill -STOP {pid}; {ROT}; mv sh/1 sh/3; kill -CONT {pid}"));
    let is_reported = || cluster.admin().json("shares").to_string().contains("may be damaged");
    eventually("it is reported", || is_reported().then_some(()));
    shell(&cluster, "chmod 600 reel/sh/3; echo 4 > reel/sh/4");
    eventually("it goes on", || names(&cluster, "sh").contains('4').then_some(()));
    assert_eq!(names(&cluster, "sh"), "1 2 4");
    shell(&cluster, "touch reel/sh/3");
    eventually("it is renamed", || (names(&cluster, "sh") == "2 3 4").then_some(()));
}

#[test]
fn an_edit_that_keeps_its_size_and_date_is_no_rot() {
    let made_anew = "touch -r sh/1 ../date; rm sh/1; echo Xh/1 > sh/3; touch -r ../date sh/3";
    for (change, name) in [(ROT, "sh/1"), (made_anew, "sh/3")] {
        let cluster = mirrored();
        shell(&cluster, &format!("cd reel; {change}; chmod 600 sh/2; mv a c"));
        if name == "sh/3" && fs::metadata(cluster.path("reel")).unwrap().created().is_err() {
            return crate::common::skip("a disk that keeps times of birth");
        }
        cluster.admin().ok(SHARE);
        assert_eq!([newest(&cluster, name), newest(&cluster, "c")], ["Xh/1", "a"]);
    }
}

#[test]
fn a_copy_of_a_file_that_the_share_has_deleted_is_held() {
    for options in ["", " --path new"] {
        let cluster = mirrored();
        let (admin, old) = (cluster.admin(), format!("share old --name reel{options}"));
        shell(&cluster, "cp -a reel old; rm reel/a");
        admin.ok(SHARE);
        shell(&cluster, "cd old; mkdir new; cp a new/offer; cp b new/kept; echo own > new/own");
        for _ in 0..2 {
            assert!(question(&admin, &old).contains("publish `new/offer`, which is equal"));
            assert_eq!(names(&cluster, "new"), "kept own");
        }
        admin.ok("share old --name reel --allow-revert --path new/offer");
        admin.ok(&old);
        assert_eq!([names(&cluster, ""), names(&cluster, "new")], ["b new/ sh/", "kept offer own"]);
    }
}

#[test]
fn a_template_lets_in_neither_a_new_show_nor_the_folder_that_had_the_name_before() {
    let cluster = Cluster::new();
    let admin = cluster.admin();
    let show = |name: &str, own: usize| {
        (0..4).for_each(|at| write(cluster.path(format!("{name}/config/{at}")), "template"));
        (0..own).for_each(|at| write(cluster.path(format!("{name}/{name}/{at}")), name));
        format!("share {name} --name reel")
    };
    let (first, rival, next) = (show("first", 6), show("rival", 6), show("next", 1));
    admin.ok(&first);
    assert!(admin.refused(2, &rival).contains("does not look like"));
    admin.ok("unshare reel --revoke");
    admin.ok(&next);
    assert!(admin.refused(2, &first).contains("does not look like"));
}

#[test]
fn what_all_shows_have_in_common_does_not_make_another_shows_folder_a_copy() {
    let cluster = mirrored();
    let admin = cluster.admin();
    for (show, common, frames, option) in [
        ("hidden", ".countdownignore", 2, ""),
        ("template", "README", 12, ""),
        ("excluded", "a.tmp", 2, " --exclude *.tmp"),
    ] {
        let fill = format!("echo '#' > $d/{common}; for n in $(seq {frames}); do seq $n > $d/$d$n");
        shell(&cluster, &format!("for d in {show} {show}2; do mkdir $d; {fill}; done; done"));
        admin.ok(&format!("share {show} --name {show}"));
        let slip = format!("share {show}2 --name {show}{option}");
        assert!(admin.refused(2, &slip).contains("--name"), "{show}");
        // Half a copy with additions passes.
        shell(&cluster, &format!("cp -a {show}/{show}[1-{}] {show}2", frames / 2));
        admin.ok(&slip);
    }
}

#[test]
fn a_folder_of_another_share_is_not_added_by_a_slip_of_the_name_however_large_it_is() {
    let cluster = mirrored();
    let admin = cluster.admin();
    shell(&cluster, "mkdir -p rival/sh; for it in 5 6 7 8 9; do seq $it > rival/sh/$it; done");
    assert!(admin.refused(2, "share rival --name reel").contains("--name"));
    admin.ok("share rival --name rival");
    assert!(admin.refused(2, "share rival --name reel").contains("--name"));
    assert_eq!(names(&cluster, "sh"), "1 2");
    // One folder may well have two shares.
    shell(&cluster, "mkdir both; cp -a reel/* both");
    admin.ok("share both --name second");
    admin.ok("share both --name reel");
}
