//! The files that deliveries have replaced may be the last copy of a version that stays.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::Write;

use crate::common::{Cluster, eventually, noise, write};
use crate::writes::kept;

/// `admin` receives `reel`, whose `out/frame` is `take 1`. `peer-1` mirrors it. Returns a capability to write.
pub(super) fn studio(peers: usize) -> (Cluster, String) {
    let cluster = Cluster::with(peers, 1);
    write(cluster.path("reel/out/frame"), "take 1");
    write(cluster.path("reel/plates/plate"), "plate");
    for line in ["share reel --name reel", "mirror add reel --to peer-1", "receive reel"] {
        cluster.admin().ok(line);
    }
    let cap = cluster.admin().ok("grant reel --to agent-1 --writes 999 --overwrite");
    (cluster, cap)
}

/// Each take makes the version with its number.
pub(super) fn deliver(cluster: &Cluster, cap: &str, take: u64) {
    write(cluster.path("local"), format!("take {take}"));
    cluster.agent(1).ok(&format!("put {cap} local --path out/frame --replace"));
}

fn replaced(cluster: &Cluster) -> BTreeSet<String> {
    let files = kept(&cluster.path("reel"), "replaced").into_keys();
    files.map(|it| fs::read_to_string(it).unwrap()).collect()
}

fn takes(numbers: impl IntoIterator<Item = u64>) -> BTreeSet<String> {
    numbers.into_iter().map(|it| format!("take {it}")).collect()
}

#[test]
fn a_granted_take_stays_until_a_mirror_has_it() {
    let (cluster, cap) = studio(1);
    cluster.stop("peer-1");
    deliver(&cluster, &cap, 2);
    let reader = cluster.grant(9);
    (3..=5).for_each(|take| deliver(&cluster, &cap, take));
    let said = cluster.admin().refused(6, "prune reel --keep 2 --last-copy");
    assert!(said.contains("kept 2 replaced files") && said.contains("no mirror has"), "{said}");
    assert_eq!(replaced(&cluster), takes([2, 4]));

    cluster.restart("peer-1");
    cluster.admin().ok("mirror verify reel");
    assert_eq!(cluster.admin().json("prune reel --keep 2")["kept_replaced_bytes"], 6);
    assert_eq!(replaced(&cluster), takes([4]), "the mirror has skipped that version");
    cluster.admin().ok("prune reel --keep 1");
    assert_eq!(replaced(&cluster), takes([]));
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).ok(&format!("cat {reader} out/frame")), "take 2");
}

#[test]
fn every_prune_by_age_leaves_the_takes_that_no_mirror_has_however_many_they_are() {
    let (cluster, cap) = studio(1);
    cluster.admin().ok("mirror remove reel --to peer-1");
    (2..=21).for_each(|take| deliver(&cluster, &cap, take));
    for _ in 0..2 {
        cluster.admin().ok("prune reel --keep-within 7d");
        assert_eq!(replaced(&cluster), takes(1..=20));
    }
    cluster.admin().ok("prune reel --keep 3");
    assert_eq!(replaced(&cluster), takes(19..=20));
}

#[test]
fn a_reverted_file_stays_once_its_mirror_has_gone() {
    let (cluster, cap) = studio(1);
    let reader = cluster.admin().ok("grant reel --to agent-1 --reads 9 --follow");
    deliver(&cluster, &cap, 2);
    cluster.admin().ok("revert reel --to 1");
    let said = cluster.admin().run("mirror remove reel --to peer-1").stderr;
    assert!(said.contains("all of version 3, the newest"), "{said}");
    cluster.admin().ok("prune reel --keep 1");
    let read = || cluster.agent(1).run(&format!("cat {reader} out/frame")).stdout;
    eventually("the reverted file is served", || (read() == b"take 1").then_some(()));
}

#[test]
fn a_save_that_lands_under_a_hidden_name_stays_and_is_named() {
    let (cluster, cap) = studio(1);
    (2..=3).for_each(|take| deliver(&cluster, &cap, take));
    let hidden = Vec::from_iter(kept(&cluster.path("reel"), "replaced").into_keys());
    let mut open = fs::File::options().write(true).open(&hidden[0]).unwrap();
    // As after a copy of the folder that keeps no dates.
    fs::File::open(&hidden[1]).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    cluster.admin().ok("prune reel --keep 1");
    assert!(hidden[0].exists() && !hidden[1].exists());

    open.write_all(b"my own save").unwrap();
    drop(open);
    let said = cluster.admin().run("prune reel --keep 1 --last-copy").stderr;
    assert!(said.contains(hidden[0].file_name().unwrap().to_str().unwrap()), "{said}");
    assert_eq!(replaced(&cluster), ["my own save".into()].into());
}

#[test]
fn no_sweep_or_prune_deletes_a_published_file_whose_commit_the_log_has_lost() {
    let (cluster, cap) = studio(1);
    cluster.admin().ok("mirror remove reel --to peer-1");
    deliver(&cluster, &cap, 2);
    let staged = |name: &str| cluster.path(format!("reel/out/.countdown-staged-{name}-0-{cap}"));
    fs::rename(cluster.path("reel/out/frame"), staged("frame")).unwrap();
    write(staged("other"), "take 0");
    cluster.admin().ok(&format!("revoke {cap}"));
    eventually("the sweep has come", || (!staged("other").exists()).then_some(()));
    cluster.admin().ok("prune reel --keep 1 --last-copy");
    assert!(staged("frame").exists());
}

#[test]
fn a_mirror_gets_a_tagged_take_from_a_receiver_that_is_no_longer_the_publisher() {
    let (cluster, cap) = studio(2);
    let (admin, second) = (cluster.admin(), cluster.device("peer-2"));
    admin.ok("owners reel --add peer-2");
    second.ok("get reel copy");
    cluster.stop("peer-1");
    deliver(&cluster, &cap, 2);
    admin.refused(6, "tag reel final");
    deliver(&cluster, &cap, 3);
    write(cluster.path("copy/note"), "note");
    second.ok("share copy --name reel");
    eventually("the receiver has stored the newest take", || {
        cluster.object("admin", "take 3").exists().then_some(())
    });
    cluster.restart("peer-1");
    eventually("the mirror has the tagged take", || {
        cluster.object("peer-1", "take 2").exists().then_some(())
    });
}

#[test]
fn a_mirror_that_missed_a_revert_keeps_its_files_through_a_late_prune() {
    for later in [0, 1] {
        let (cluster, _) = studio(2);
        let admin = cluster.admin();
        admin.ok("mirror add reel --to peer-2");
        write(cluster.path("reel/out/frame"), "take 2");
        write(cluster.path("reel/plates/other"), "other");
        admin.ok("share reel --name reel --wait");
        cluster.stop("peer-2");
        admin.ok("revert reel --to 1 --path out");
        admin.ok("mirror add reel --to peer-1");
        (0..later).for_each(|_| drop(admin.ok("revert reel --to 2")));
        (0..later).for_each(|_| drop(admin.ok("revert reel --to 1 --path plates --delete")));
        admin.refused(6, &format!("prune reel --keep {}", 2 + later));
        cluster.stop("peer-1");
        cluster.restart("peer-2");
        admin.ok("mirror add reel --to peer-2");
        assert!(cluster.object("peer-2", "take 1").exists(), "with {later} later");
    }
}

/// The model is the manual's: a prune leaves its last versions, and those that a tag or a capability names.
#[test]
fn in_a_random_history_a_prune_takes_just_the_replaced_files_that_it_may() {
    let (cluster, cap) = studio(1);
    let (admin, seed) = (cluster.admin(), std::env::var("SEED").unwrap_or_default());
    let (mut newest, mut first, mut is_serving) = (1, 1, true);
    let mut readers = BTreeMap::<u64, String>::new();
    let mut tagged = BTreeSet::new();
    for (step, dice) in noise(&format!("takes{seed}"), 60).into_iter().enumerate() {
        match dice % 12 {
            0..=3 => {
                newest += 1;
                deliver(&cluster, &cap, newest);
            }
            4 | 5 => _ = readers.entry(newest).or_insert_with(|| cluster.grant(9)),
            6 => _ = readers.pop_first().map(|it| admin.ok(&format!("revoke {}", it.1))),
            7 if tagged.insert(newest) => {
                let ran = admin.run(&format!("tag reel tag-{newest}"));
                let is_stored = cluster.object("peer-1", format!("take {newest}")).exists();
                assert!(
                    if is_serving { ran.code == 0 && is_stored } else { ran.code == 6 },
                    "{ran:?}"
                );
            }
            7 | 8 => {
                if is_serving {
                    cluster.stop("peer-1")
                } else {
                    cluster.restart("peer-1")
                }
                is_serving = !is_serving;
            }
            _ => {
                let keep = 1 + u64::from(dice / 12 % 3);
                let ran = admin.run(&format!("prune reel --keep {keep}"));
                assert_eq!(ran.code, if is_serving { 0 } else { 6 }, "step {step}: {ran:?}");
                first = first.max((newest + 1).saturating_sub(keep));
                let pinned = readers.keys().chain(&tagged).copied();
                let staying = takes(pinned.chain(first..newest).filter(|it| *it < newest));
                let left = replaced(&cluster);
                assert!(left.is_subset(&staying), "step {step}: {left:?} of {staying:?}");
                for take in staying.difference(&left) {
                    assert!(cluster.object("peer-1", take).exists(), "step {step} lost {take}");
                }
            }
        }
    }
    if !is_serving {
        cluster.restart("peer-1");
    }
    admin.ok("mirror verify reel");
    for (take, reader) in readers {
        assert_eq!(cluster.agent(1).ok(&format!("cat {reader} out/frame")), format!("take {take}"));
    }
}
