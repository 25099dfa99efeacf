//! Each version that a mirror is said to hold is checked and repaired, or stops counting.

use std::fs;
use std::path::PathBuf;

use countdown_client::Client;

use crate::common::{Cluster, Process, assert_same_folders, copy_folder, eventually, noise, write};
use crate::true_copies::shell;

/// Two versions on `mirrors`, and the file of `peer-1` that only the first has.
fn two_versions(mirrors: &str) -> (Cluster, PathBuf) {
    let cluster = Cluster::with(2, 1);
    cluster.share(&[("cut", 50_000), ("same", 9)]);
    let admin = cluster.admin();
    admin.ok(&format!("mirror add reel --to {mirrors}"));
    write(cluster.path("reel/cut"), noise("second", 50_000));
    admin.ok("share reel --name reel --wait");
    let old = cluster.object("peer-1", noise("cut", 50_000));
    (cluster, old)
}

fn first_root(cluster: &Cluster) -> String {
    cluster.admin().json("versions reel")[1]["version"].as_str().unwrap().into()
}

/// Leaves the file's size and time.
fn rot(path: &PathBuf) {
    let modified = path.metadata().unwrap().modified().unwrap();
    fs::write(path, vec![0; 50_000]).unwrap();
    fs::File::open(path).unwrap().set_modified(modified).unwrap();
}

#[test]
fn a_rotten_copy_does_not_stand_in_for_a_new_file_with_its_bytes() {
    for paths in ["", " --path again"] {
        let (cluster, old) = two_versions("peer-1");
        rot(&old);
        write(cluster.path("reel/again/cut"), noise("cut", 50_000));
        shell(&cluster, &format!("touch -r {} reel/again/cut", old.display()));
        cluster.admin().ok(&format!("share reel --name reel --wait{paths}"));
        let cap = cluster.grant(9);
        cluster.stop("admin");
        assert!(cluster.agent(1).bytes(&format!("cat {cap} again/cut")) == noise("cut", 50_000));
    }
}

#[test]
fn their_records_have_a_format_that_release_0_4_does_not_take_for_its_own() {
    let (cluster, _) = two_versions("peer-1");
    let root = first_root(&cluster);
    let record = cluster.path(format!("homes/peer-1/library/shares/reel/{root}.version"));
    assert!(fs::read(record).unwrap().starts_with(b"CNTDNVER\x03"));
}

#[test]
fn a_verification_repairs_an_earlier_version_from_another_mirror() {
    let (cluster, old) = two_versions("peer-1 peer-2");
    rot(&old);
    let admin = cluster.admin();
    admin.ok("mirror verify reel");
    admin.ok("mirror remove reel --to peer-2");
    let cap = admin.ok("grant reel --to agent-1 --reads 9 --version 1");
    assert!(cluster.agent(1).bytes(&format!("cat {cap} cut")) == noise("cut", 50_000));
}

#[test]
fn an_earlier_version_that_cannot_be_repaired_is_not_granted_until_it_is_whole_again() {
    let (cluster, old) = two_versions("peer-1");
    rot(&old);
    let (admin, grant) = (cluster.admin(), "grant reel --to agent-1 --reads 9 --version 1");
    assert!(admin.refused(6, "mirror verify reel").contains("1 earlier version"));
    admin.refused(6, grant);
    admin.ok("mirror verify reel");
    admin.refused(6, grant);

    fs::write(&old, noise("cut", 50_000)).unwrap();
    admin.ok("mirror verify reel");
    let cap = admin.ok(grant);
    assert!(cluster.agent(1).bytes(&format!("cat {cap} cut")) == noise("cut", 50_000));
}

#[test]
fn the_background_pass_and_a_read_each_have_an_earlier_version_repaired() {
    for is_read in [false, true] {
        let (cluster, old) = two_versions("peer-1 peer-2");
        let cap = cluster.admin().ok("grant reel --to agent-1 --reads 999 --version 1");
        cluster.stop(if is_read { "peer-2" } else { "peer-1" });
        rot(&old);
        if is_read {
            cluster.stop("admin");
            cluster.agent(1).run(&format!("cat {cap} cut"));
            eventually("it no longer counts", || {
                let versions = cluster.admin().json("versions reel");
                (versions[1]["mirrors"] == 1).then_some(())
            });
            cluster.restart("peer-2");
            cluster.admin().ok("mirror verify reel --on peer-1");
        } else {
            cluster.restart("peer-1");
        }
        eventually("it is repaired", || {
            (fs::read(&old).ok()? == noise("cut", 50_000)).then_some(())
        });
    }
}

#[test]
fn rot_that_is_found_while_a_granted_version_is_copied_is_repaired() {
    let (cluster, old) = two_versions("peer-1 peer-2");
    // The background pass takes seconds over this, so the mirror's check of its versions comes first.
    cluster.share(&[("plate", 12 << 20)]);
    cluster.await_copies();
    cluster.stop("peer-1");
    cluster.share(&[("cut", 3)]);
    cluster.admin().ok("mirror add reel --to peer-2");
    cluster.grant(9);
    fs::remove_file(cluster.path("reel/cut")).unwrap();
    cluster.share(&[]);
    rot(&old);
    // It has the only copy of the granted version.
    cluster.pause("peer-2");
    let log = cluster.path("log");
    let mut serve = cluster.device("peer-1").command("serve --listen 127.0.0.1:0");
    let _mirror = Process::spawn(serve.stderr(fs::File::create(&log).unwrap()));
    eventually("the pass has found the rot", || {
        fs::read_to_string(&log).unwrap().contains("`cut` of reel is damaged").then_some(())
    });
    cluster.signal("peer-2", rustix::process::Signal::CONT);
    eventually("it is repaired", || (fs::read(&old).ok()? == noise("cut", 50_000)).then_some(()));
}

#[test]
fn the_list_gives_a_reason_while_a_granted_version_lacks_a_file() {
    let (cluster, old) = two_versions("peer-1");
    let admin = cluster.admin();
    let cap = admin.ok("grant reel --to agent-1 --reads 9 --version 1");
    fs::remove_file(old).unwrap();
    admin.refused(6, "mirror verify reel");
    let reason = || admin.json("mirror list")[0]["reason"].take();
    assert!(reason().to_string().contains("lacks part of version 1"), "{}", reason());
    admin.ok(&format!("revoke {cap}"));
    assert!(reason().is_null());
}

#[test]
fn a_repair_does_not_count_for_paths_that_the_mirror_was_given_later() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("a/cut", 50), ("a/same", 9), ("b/cut", 60)]);
    let admin = cluster.admin();
    admin.ok("mirror add reel --to peer-1 --path a");
    cluster.grant(9);
    cluster.stop("peer-1");
    cluster.stored("peer-1", noise("a/same", 9)).iter().for_each(|it| fs::remove_file(it).unwrap());
    admin.ok("mirror add reel --to peer-1 --no-wait");
    write(cluster.path("reel/b/cut"), noise("second", 61));
    admin.ok("share reel --name reel --allow-unmirrored");
    cluster.restart("peer-1");
    admin.ok("share reel --name reel --wait");
    admin.ok("mirror verify reel");
    let grant = "grant reel --to agent-1 --reads 9 --version 1";
    admin.ok(&format!("{grant} --path a"));
    admin.refused(6, grant);
}

fn copies(cluster: &Cluster) -> Vec<u64> {
    let versions = cluster.admin().json("versions reel");
    versions.as_array().unwrap().iter().map(|it| it["mirrors"].as_u64().unwrap()).collect()
}

#[test]
fn a_mirror_that_is_added_again_counts_for_the_earlier_versions_that_it_still_has() {
    let (cluster, old) = two_versions("peer-1");
    let admin = cluster.admin();
    admin.ok("mirror remove reel --to peer-1");
    assert_eq!(copies(&cluster), [0, 0]);
    admin.ok("mirror add reel --to peer-1");
    assert_eq!(copies(&cluster), [1, 1]);
    admin.ok("prune reel --keep 16");
    let cap = admin.ok("grant reel --to agent-1 --reads 9 --version 1");
    assert!(cluster.agent(1).bytes(&format!("cat {cap} cut")) == noise("cut", 50_000));

    admin.ok("mirror remove reel --to peer-1");
    cluster.stop("peer-1");
    fs::remove_file(old).unwrap();
    admin.ok("mirror add reel --to peer-1 --no-wait");
    assert_eq!(copies(&cluster), [0, 0], "it has yet to look");
    cluster.restart("peer-1");
    cluster.await_copies();
    assert_eq!(copies(&cluster), [1, 0]);
}

#[test]
fn a_mirror_that_has_become_the_publisher_counts_only_for_the_versions_that_are_whole() {
    let (cluster, old) = two_versions("peer-1");
    let admin = cluster.admin();
    take_over(&cluster);
    let first = || copies(&cluster)[2];
    admin.ok("mirror verify reel");
    assert_eq!(first(), 1);

    rot(&old);
    assert!(admin.refused(6, "mirror verify reel").contains("1 earlier version"));
    admin.refused(6, "grant reel --to agent-1 --reads 9 --version 1");
    fs::write(&old, noise("cut", 50_000)).unwrap();
    admin.ok("mirror verify reel");
    assert_eq!(first(), 1);

    cluster.stop("peer-1");
    rot(&old);
    cluster.restart("peer-1");
    eventually("the background pass has found it", || (first() == 0).then_some(()));
}

/// `peer-1` publishes a third version.
fn take_over(cluster: &Cluster) {
    cluster.admin().ok("owners reel --add peer-1");
    copy_folder(&cluster.path("reel"), &cluster.path("work"));
    write(cluster.path("work/notes"), "taken over");
    cluster.device("peer-1").ok("share work --name reel --wait");
}

#[test]
fn a_mirror_that_has_become_the_publisher_stops_counting_while_it_has_no_store() {
    let (cluster, _) = two_versions("peer-1");
    take_over(&cluster);
    cluster.stop("peer-1");
    shell(&cluster, "mv homes/peer-1/mirrors unmounted; ln -s $PWD/disk homes/peer-1/mirrors");
    cluster.restart("peer-1");
    eventually("it has looked", || (copies(&cluster)[2] == 0).then_some(()));
    cluster.admin().refused(6, "grant reel --to agent-1 --reads 9 --version 1");

    cluster.stop("peer-1");
    shell(&cluster, "mv unmounted disk");
    cluster.restart("peer-1");
    eventually("it has looked again", || (copies(&cluster)[2] == 1).then_some(()));

    cluster.stop("peer-1");
    shell(&cluster, "rm homes/peer-1/mirrors; mv disk homes/peer-1/mirrors");
    fs::remove_dir_all(cluster.path("homes/peer-1/mirrors/reel")).unwrap();
    cluster.restart("peer-1");
    eventually("it has missed the share's folder", || (copies(&cluster)[2] == 0).then_some(()));
    cluster.admin().refused(6, "grant reel --to agent-1 --reads 9 --version 1");
}

#[test]
fn a_verification_passes_if_only_the_publisher_lacks_a_version_that_a_mirror_holds() {
    let (cluster, old) = two_versions("peer-1 peer-2");
    take_over(&cluster);
    rot(&old);
    let ran = cluster.admin().run("mirror verify reel");
    assert!(ran.code == 0 && copies(&cluster)[2] == 1, "{ran:?}");
}

#[test]
fn a_dismissed_mirror_that_takes_over_counts_at_once_for_the_versions_that_it_still_has() {
    for has_first in [true, false] {
        let (cluster, old) = two_versions("peer-1");
        cluster.admin().ok("mirror remove reel --to peer-1");
        if !has_first {
            fs::remove_file(old).unwrap();
        }
        take_over(&cluster);
        assert_eq!(copies(&cluster)[1..], [2, u64::from(has_first)]);
    }
}

#[test]
fn a_dismissed_mirror_that_publishes_the_same_files_does_not_count_for_a_deleted_store() {
    let (cluster, _) = two_versions("peer-1");
    let (admin, server) = (cluster.admin(), cluster.device("peer-1"));
    admin.ok("mirror remove reel --to peer-1");
    admin.ok("owners reel --add peer-1");
    shell(&cluster, "cp -a reel work; rm -r homes/peer-1/mirrors");
    server.ok("share work --name reel --wait");
    admin.ok("mirror remove reel --to admin");
    write(cluster.path("work/cut"), "third");
    server.ok("share work --name reel");
    assert!(copies(&cluster).iter().all(|it| *it == 0), "{:?}", copies(&cluster));
}

#[test]
fn a_version_that_repeats_an_earlier_one_is_granted_and_kept_by_its_own_number() {
    let cluster = Cluster::with(1, 1);
    let admin = cluster.admin();
    cluster.share(&[("cut", 100)]);
    admin.ok("mirror add reel --to peer-1");
    shell(&cluster, "cp -a reel first");
    cluster.stop("peer-1");
    cluster.share_unmirrored(&[("cut", 200)]);
    admin.ok("share first --name reel --allow-unmirrored --allow-revert --allow-shrink");
    admin.ok("share reel --name reel --allow-unmirrored --allow-revert");
    cluster.restart("peer-1");
    cluster.await_copies();
    let grant = "grant reel --to agent-1 --reads 9 --version 3";
    admin.ok(&format!("revoke {}", admin.ok(grant)));
    admin.ok("prune reel --keep 2");
    fs::remove_dir_all(cluster.path("first")).unwrap();
    let cap = admin.ok(grant);
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} cut")), noise("cut", 100));
    admin.refused(3, "grant reel --to agent-1 --reads 9 --version 9");
}

/// `peer-1` has missed the second of three versions, and has tried to copy it while `peer-2`, which
/// alone has it, was off. Returns the capability that names it.
fn miss_a_version() -> (Cluster, String) {
    let cluster = Cluster::with(2, 1);
    cluster.share(&[("cut", 100)]);
    cluster.admin().ok("mirror add reel --to peer-1 peer-2");
    cluster.stop("peer-1");
    let publish = |size| {
        cluster.share(&[("cut", size)]);
        eventually("peer-2 has it", || (copies(&cluster)[0] == 1).then_some(()));
    };
    publish(200);
    let cap = cluster.grant(9);
    publish(300);
    cluster.stop("peer-2");
    cluster.restart("peer-1");
    await_state(&cluster, "complete");
    assert_eq!(copies(&cluster), [2, 1, 2]);
    (cluster, cap)
}

#[test]
fn a_missed_version_is_copied_when_its_only_source_is_back() {
    for restarts in [false, true] {
        let (cluster, cap) = miss_a_version();
        if restarts {
            cluster.stop("peer-1");
            cluster.restart("peer-1");
        }
        cluster.restart("peer-2");
        eventually("it has copied version 2", || (copies(&cluster)[1] == 2).then_some(()));
        cluster.stop("peer-2");
        assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} cut")), noise("cut", 200));
    }
}

#[test]
fn a_mirror_that_waits_for_a_source_keeps_no_version_from_prune() {
    let (cluster, cap) = miss_a_version();
    let admin = cluster.admin();
    admin.ok(&format!("revoke {cap}"));
    admin.ok("mirror remove reel --to peer-2");
    // A try that is under way holds a capability, until it has failed for good.
    eventually("only the newest is kept", || {
        admin.ok("prune reel --keep 1");
        (copies(&cluster) == [1]).then_some(())
    });
}

#[test]
fn a_repair_is_tried_again_when_its_only_source_is_back() {
    let (cluster, old) = two_versions("peer-1 peer-2");
    cluster.stop("peer-2");
    rot(&old);
    cluster.admin().refused(6, "mirror verify reel --on peer-1");
    cluster.restart("peer-2");
    eventually("it counts again", || (copies(&cluster)[1] == 2).then_some(()));
    assert!(fs::read(&old).unwrap() == noise("cut", 50_000));
}

#[test]
fn the_last_whole_version_is_checked_and_repaired_though_the_newest_can_never_be_had() {
    let (cluster, old) = two_versions("peer-1 peer-2");
    cluster.stop("admin");
    cluster.share(&[("never", 10)]);
    let first = || copies(&cluster)[2];
    cluster.stop("peer-1");
    shell(&cluster, "mv homes/peer-1/mirrors unmounted; ln -s $PWD/disk homes/peer-1/mirrors");
    cluster.restart("peer-1");
    eventually("it has missed its disk", || (first() == 1).then_some(()));
    shell(&cluster, "mv unmounted disk");
    eventually("it counts again", || (first() == 2).then_some(()));

    rot(&old);
    cluster.admin().refused(6, "mirror verify reel --on peer-1");
    eventually("it is repaired", || (fs::read(&old).ok()? == noise("cut", 50_000)).then_some(()));
}

fn await_state(cluster: &Cluster, state: &str) {
    eventually(state, || (cluster.admin().json("mirror list")[0]["state"] == state).then_some(()));
}

/// Keeps `peer-1` at work, as hours of hashing would.
fn hold_up_the_mirror(cluster: &Cluster) -> fs::File {
    let lock = fs::File::open(cluster.path("homes/peer-1/library/shares/reel/lock")).unwrap();
    lock.lock().unwrap();
    lock
}

#[test]
fn a_former_publisher_stores_its_own_version_though_its_first_copy_is_not_completed() {
    let cluster = Cluster::with(1, 1);
    let (admin, other) = (cluster.admin(), cluster.device("peer-1"));
    cluster.share(&[("cut", 50_000)]);
    let cap = cluster.grant(9);
    admin.ok("owners reel --add peer-1");
    cluster.stop("peer-1");
    write(cluster.path("work/cut"), noise("second", 50_000));
    other.ok("share work --name reel --allow-revert --allow-unmirrored");
    write(cluster.path("work/cut"), noise("third", 50_000));
    cluster.restart("peer-1");
    eventually("it lacks the overwritten file", || {
        let row = admin.json("mirror list")[0].take();
        (row["state"] == "failing" && row["missing_files"] == 1).then_some(())
    });
    other.ok("share work --name reel");
    await_state(&cluster, "complete");
    fs::remove_dir_all(cluster.path("reel")).unwrap();
    assert!(cluster.agent(1).bytes(&format!("cat {cap} cut")) == noise("cut", 50_000));
}

#[test]
fn a_busy_mirror_copies_and_claims_a_granted_version_of_which_it_had_only_the_record() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("notes", 1)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster.stop("admin");
    cluster.share(&[("delivery", 100)]);
    cluster.stop("peer-1");
    cluster.grant(9);
    cluster.share_unmirrored(&[("notes", 3)]);
    let work = hold_up_the_mirror(&cluster);
    ["admin", "peer-1"].iter().for_each(|peer| cluster.restart(peer));
    await_state(&cluster, "copying");
    cluster.share_unmirrored(&[("more", 4)]);
    drop(work);
    eventually("it holds version 2", || (copies(&cluster)[2] == 1).then_some(()));
}

#[test]
fn a_version_outlasts_a_start_without_the_disk_during_which_it_is_replaced() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("cut", 100)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster.stop("peer-1");
    shell(&cluster, "mv homes/peer-1/mirrors unmounted; ln -s $PWD/disk homes/peer-1/mirrors");
    cluster.restart("peer-1");
    await_state(&cluster, "failing");
    assert_eq!(copies(&cluster), [0]);
    cluster.share_unmirrored(&[("cut", 200)]);
    shell(&cluster, "mv unmounted disk");
    cluster.admin().ok("share reel --name reel --wait");
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 9 --version 1");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} cut")), noise("cut", 100));
}

#[test]
fn a_new_version_does_not_make_a_verification_start_over() {
    let (cluster, _) = two_versions("peer-1");
    let work = hold_up_the_mirror(&cluster);
    let _verify = Process::spawn(&mut cluster.admin().command("mirror verify reel"));
    await_state(&cluster, "copying");
    cluster.share_unmirrored(&[("never", 10)]);
    fs::remove_file(cluster.path("reel/never")).unwrap();
    drop(work);
    await_state(&cluster, "failing");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::open(cluster.admin().home).unwrap();
        assert!(!client.mirrors("reel".parse().unwrap()).await.unwrap()[0].must_verify);
    });
}

/// `peer-1` is off, and has the only copy of a plate that version 2 names. It has missed that
/// version, whose capability this returns, and the next.
fn missed_plate() -> (Cluster, String) {
    let cluster = Cluster::with(2, 1);
    cluster.share(&[("plate", 100), ("notes", 1)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster.stop("peer-1");
    cluster.share_unmirrored(&[("notes", 2)]);
    let cap = cluster.grant(9);
    cluster.share_unmirrored(&[("plate", 101)]);
    (cluster, cap)
}

/// Leaves `admin` stopped, with the only manifest of that version.
fn add_a_mirror_that_lacks_version_2(cluster: &Cluster) {
    let root = cluster.admin().json("versions reel")[1]["version"].as_str().unwrap().to_owned();
    cluster.stop("admin");
    shell(cluster, &format!("mkdir away; mv homes/admin/library/bound/*-{root} away"));
    cluster.restart("admin");
    cluster.admin().ok("mirror add reel --to peer-2");
    cluster.stop("admin");
    shell(cluster, "mv away/* homes/admin/library/bound");
}

#[test]
fn a_prune_leaves_the_bytes_of_a_granted_version_that_the_mirror_has_yet_to_take_up() {
    let (cluster, cap) = missed_plate();
    let admin = cluster.admin();
    admin.refused(6, "prune reel --keep 1");
    let work = hold_up_the_mirror(&cluster);
    cluster.restart("peer-1");
    await_state(&cluster, "copying");
    cluster.share_unmirrored(&[("more", 4)]);
    drop(work);
    admin.ok("mirror add reel --to peer-1");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} plate")), noise("plate", 100));
    assert!(cluster.stored("peer-1", noise("notes", 1)).is_empty());
}

#[test]
fn it_waits_for_that_versions_manifest_but_not_beyond_its_grant() {
    for is_revoked in [false, true] {
        let (cluster, cap) = missed_plate();
        let admin = cluster.admin();
        add_a_mirror_that_lacks_version_2(&cluster);
        cluster.restart("peer-1");
        admin.ok("mirror add reel --to peer-1");
        assert!(admin.refused(6, "prune reel --keep 1").contains("may be the last copy"));
        if is_revoked {
            admin.ok(&format!("revoke {cap}"));
            admin.ok("prune reel --keep 1");
            assert!(cluster.stored("peer-1", noise("plate", 100)).is_empty());
        } else {
            cluster.restart("admin");
            admin.ok("prune reel --keep 1");
            let read = || cluster.agent(1).run(&format!("cat {cap} plate")).stdout;
            eventually("it is served", || (read() == noise("plate", 100)).then_some(()));
        }
    }
}

#[test]
fn no_verification_passes_while_a_holder_needs_a_version_that_is_lost() {
    let (cluster, old) = two_versions("peer-1");
    let admin = cluster.admin();
    let cap = admin.ok("grant reel --to agent-1 --reads 9 --version 1");
    admin.ok("mirror verify reel");
    cluster.stop("peer-1");
    fs::remove_file(old).unwrap();
    cluster.restart("peer-1");
    eventually("the mirror finds that", || (copies(&cluster)[1] == 0).then_some(()));
    assert!(admin.refused(6, "mirror verify reel").contains("all of version 1"));
    admin.ok(&format!("revoke {cap}"));
    let ran = admin.run("mirror verify reel");
    assert!(ran.code == 0 && ran.stderr.contains("1 earlier version"), "{}", ran.stderr);
}

#[test]
fn a_missed_version_waits_for_its_stopped_source_though_another_mirror_answers() {
    let (cluster, _) = missed_plate();
    add_a_mirror_that_lacks_version_2(&cluster);
    cluster.restart("peer-1");
    cluster.admin().ok("mirror add reel --to peer-1");
    // It would fetch that version too, and be counted.
    cluster.stop("peer-2");
    cluster.restart("admin");
    eventually("it holds version 2", || (copies(&cluster)[1] == 1).then_some(()));
}

#[test]
fn a_repair_waits_for_its_stopped_source_though_another_peer_answers() {
    let (cluster, old) = two_versions("peer-1 peer-2");
    let admin = cluster.admin();
    for peer in ["peer-1", "peer-2", "admin"] {
        cluster.stop(peer);
    }
    let root = first_root(&cluster);
    shell(&cluster, &format!("rm homes/admin/library/bound/*-{}", root));
    fs::remove_file(&old).unwrap();
    ["admin", "peer-1"].iter().for_each(|peer| cluster.restart(peer));
    admin.ok("mirror add reel --to peer-1");
    assert_eq!(copies(&cluster)[1], 1);
    cluster.restart("peer-2");
    eventually("it is repaired", || (copies(&cluster)[1] == 2).then_some(()));
}

#[test]
fn a_verification_stores_a_granted_version_that_a_former_publisher_serves_in_place() {
    let cluster = Cluster::with(1, 1);
    let admin = cluster.admin();
    cluster.share(&[("plate", 100), ("notes", 9)]);
    let cap = cluster.grant(9);
    shell(&cluster, "echo more > reel/more");
    admin.ok("share reel --name reel");
    admin.ok("owners reel --add peer-1");
    shell(&cluster, "cp -a reel work; echo retake > work/plate");
    cluster.device("peer-1").ok("share work --name reel --wait --allow-revert --allow-shrink");
    admin.ok("mirror verify reel");
    fs::remove_dir_all(cluster.path("reel")).unwrap();
    admin.ok("prune reel --keep 1");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} plate")), noise("plate", 100));
    assert_same_folders(&cluster.path("work"), &cluster.export("admin", "reel"));
}

#[test]
fn a_mirror_that_has_since_published_keeps_the_files_of_a_missed_version_too() {
    let (cluster, cap) = missed_plate();
    let (admin, server) = (cluster.admin(), cluster.device("peer-1"));
    admin.ok("owners reel --add peer-1");
    add_a_mirror_that_lacks_version_2(&cluster);
    cluster.restart("peer-1");
    admin.ok("mirror add reel --to peer-1");
    admin.ok("mirror remove reel --to peer-2");
    shell(&cluster, "cp -a reel work; echo more > work/more");
    server.ok("share work --name reel --allow-unmirrored");
    server.ok("mirror remove reel --to admin");
    let plates = || cluster.stored("peer-1", noise("plate", 100)).len();
    assert!(server.refused(6, "prune reel --keep 1").contains("may be the last copy"));
    assert_ne!(plates(), 0);
    admin.ok(&format!("revoke {cap}"));
    server.ok("prune reel --keep 1");
    assert_eq!(plates(), 0);
}
