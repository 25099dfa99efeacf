//! Tools that go by times miss no change on a mount that follows.

use super::Mount;
use crate::common::{Cluster, write};
use crate::living::grant_following;
use crate::one_version::{await_name, mirrored, publish};
use crate::true_copies::shell;

/// Publishes `change`, and waits until the mount on `folder` shows it to `stat` too.
fn show(cluster: &Cluster, folder: &str, change: &str, marker: &str) {
    publish(cluster, &format!("{change}; : > {marker}"));
    await_name(cluster, &format!("{folder}/{marker}"));
    shell(cluster, &format!("ls -R {folder}"));
}

#[test]
fn make_sees_a_late_frame_though_its_rule_only_lists() {
    let cluster = mirrored(&[("shot/1", 9)]);
    let _mount = Mount::of(&cluster, grant_following(&cluster, "--reads 100"));
    write(cluster.path("Makefile"), "frames: mnt/shot\n\tls $< > $@\n");
    shell(&cluster, ": > reel/shot/2; make");
    show(&cluster, "mnt", ":", "published");
    assert_eq!(shell(&cluster, "make -s; cat frames"), "1\n2\n");
}

#[test]
fn make_sees_a_frame_that_was_gone_and_is_back_as_it_was() {
    let cluster = mirrored(&[("shot/0", 0)]);
    publish(&cluster, "for frame in 1 2; do echo $frame > shot/$frame; done");
    let _mount = Mount::of(&cluster, grant_following(&cluster, "--reads 100"));
    write(cluster.path("Makefile"), "clip: $(sort $(wildcard mnt/shot/*))\n\tcat $^ > $@\n");
    assert_eq!(shell(&cluster, "make -s; cat clip"), "1\n2\n");
    show(&cluster, "mnt", "mv shot/2 ..", "gone");
    assert_eq!(shell(&cluster, "make -sB; cat clip"), "1\n");
    show(&cluster, "mnt", "mv ../2 shot", "back");
    assert_eq!(shell(&cluster, "make -s; cat clip"), "1\n2\n");
}

#[test]
fn a_mount_that_is_killed_just_after_a_read_has_recorded_it() {
    let (cluster, names) =
        (mirrored(&[("other", 9)]), Vec::from_iter(('a'..='l').map(String::from)));
    publish(&cluster, &format!("echo old | tee {}", names.join(" ")));
    let cap = grant_following(&cluster, "--reads 999");
    for name in &names {
        let mut mount = cluster.agent(1).start(&format!("mount {cap} at-{name} --foreground"));
        let bytes = std::fs::read(cluster.path(format!("at-{name}/{name}"))).unwrap();
        mount.kill();
        write(cluster.path(format!("made/{name}")), bytes);
    }
    publish(&cluster, "echo newer | tee ?; touch -d 2001-01-01 ?");
    let _mount = Mount::of(&cluster, cap);
    assert_eq!(shell(&cluster, "cp -u mnt/? made; sort -u made/*"), "newer\n");
}

#[test]
fn a_change_is_late_for_what_was_read_through_another_mount() {
    let cluster = mirrored(&[("grade", 9)]);
    let cap = grant_following(&cluster, "--reads 100");
    let _mounts =
        ["one", "two"].map(|it| cluster.agent(1).start(&format!("mount {cap} {it} --foreground")));
    shell(&cluster, "echo newer > reel/grade; cp one/grade out");
    show(&cluster, "two", ":", "published");
    assert_eq!(shell(&cluster, "cp -fu two/grade out; cat out"), "newer\n");
}

#[test]
fn rsync_sees_a_second_save_of_one_size_in_one_second() {
    let cluster = mirrored(&[("other", 9)]);
    let _mount = Mount::of(&cluster, grant_following(&cluster, "--reads 100"));
    // No change is late if the owner's clock is ahead.
    for take in 1..=3 {
        let save = format!("echo {take} > status; touch -d '2099-01-01 00:00:00.{take}' status");
        show(&cluster, "mnt", &save, &format!("take{take}"));
        let copied = shell(&cluster, "rsync -t mnt/status copy; cat copy");
        assert_eq!(copied, format!("{take}\n"));
    }
}

#[test]
fn a_script_sees_a_late_change_though_it_only_looks() {
    const RULE: &str = "test size -nt mnt/plate || stat -c %s mnt/plate > size; cat size";
    for remounts in [false, true] {
        let cluster = mirrored(&[("plate", 9)]);
        let cap = grant_following(&cluster, "--reads 100");
        let mount = |at| cluster.agent(1).start(&format!("mount {cap} {at} --foreground"));
        let mut first = mount("mnt");
        // The kernel answers the script's `stat` from what it was given before the edit.
        let edit = "stat mnt/plate; : > reel/plate";
        let wait = "until test later -nt reel/plate; do touch later; done";
        shell(&cluster, &format!("{edit}; {wait}; {RULE}"));
        if remounts {
            first.kill();
        }
        let (at, _second) = if remounts { ("new", Some(mount("new"))) } else { ("mnt", None) };
        show(&cluster, at, ":", "published");
        assert_eq!(shell(&cluster, &RULE.replace("mnt", at)), "0\n");
    }
}

#[test]
fn a_change_is_late_for_what_the_kernel_gave_from_a_pinned_mounts_cache() {
    for is_killed in [false, true] {
        let cluster = mirrored(&[("grade", 9)]);
        let cap = grant_following(&cluster, "--reads 100");
        let mount = |at| cluster.agent(1).start(&format!("mount {cap} {at} --foreground"));
        let (mut pinned, _following) = (mount("one --pin"), mount("two"));
        // A look at a name counts for half a second.
        shell(
            &cluster,
            "cat one/grade > out; sleep 0.6; echo newer > reel/grade; cat one/grade > out",
        );
        if is_killed {
            pinned.kill();
        }
        show(&cluster, "two", ":", "published");
        assert_eq!(shell(&cluster, "cp -fu two/grade out; cmp out reel/grade; cat out"), "newer\n");
    }
}
