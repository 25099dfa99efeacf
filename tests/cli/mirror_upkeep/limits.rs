//! `mirror allow --bytes` counts what the disk will hold.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

use crate::common::{Cluster, MIB, assert_same_folders, eventually, write};

#[test]
fn further_copies_of_equal_bytes_and_empty_folders_count() {
    let cluster = Cluster::with(1, 0);
    let admin = cluster.admin();
    for number in 0..600 {
        fs::create_dir_all(cluster.path(format!("folders/{number}"))).unwrap();
    }
    write(cluster.path("folders/f"), "f");
    for frame in 0..4 {
        let path = cluster.path(format!("frames/hold.{frame}"));
        write(&path, vec![7; MIB]);
        let time = UNIX_EPOCH + Duration::from_secs(1_700_000_000 + frame);
        fs::File::open(path).unwrap().set_modified(time).unwrap();
    }
    admin.ok("mirror allow admin --bytes 2MiB --on peer-1");
    for share in ["folders", "frames"] {
        admin.ok(&format!("share {share} --name {share}"));
        admin.ok(&format!("mirror add {share} --to peer-1 --no-wait"));
        let row = eventually("the mirror has tried", || {
            let row = admin.json(&format!("mirror list {share}"))[0].take();
            (row["state"] == "failing" || row["state"] == "complete").then_some(row)
        });
        assert!(row["reason"].to_string().contains("mirror allow admin --bytes"), "{row}");
        assert!(!cluster.path(format!("homes/peer-1/mirrors/{share}/newest")).exists());
    }

    admin.ok("mirror allow admin --bytes 7MiB --on peer-1");
    for share in ["folders", "frames"] {
        admin.ok(&format!("mirror add {share} --to peer-1"));
        let tree = cluster.path(format!("homes/peer-1/mirrors/{share}/newest"));
        assert_same_folders(&cluster.path(share), &tree);
    }
}

#[test]
fn a_file_that_was_cut_off_counts_once() {
    let cluster = Cluster::with(1, 0);
    let admin = cluster.admin();
    write(cluster.path("reel/a/master"), vec![7; 3 * MIB]);
    admin.ok("share reel --name reel");
    let partial = cluster.object("peer-1", vec![7; 3 * MIB]).with_extension("part");
    write(&partial, vec![1; 3 * MIB]);
    assert!(partial.metadata().unwrap().blocks() > 0);

    admin.ok("mirror allow admin --bytes 4MiB --on peer-1");
    admin.ok("mirror add reel --to peer-1");
    assert!(!partial.exists());
}

#[test]
fn the_records_of_versions_count_though_the_mirror_holds_none_of_their_files() {
    let cluster = Cluster::with(1, 0);
    let admin = cluster.admin();
    cluster.share(&[("held/f", 1)]);
    admin.ok("mirror allow admin --bytes 256KiB --on peer-1");
    admin.ok("mirror add reel --to peer-1 --path held");
    let names = Vec::from_iter((0..1500).map(|number| format!("other/{number:0200}")));
    names.iter().for_each(|name| write(cluster.path("reel").join(name), ""));
    let refusal = admin.refused(6, "share reel --name reel");
    assert!(refusal.contains("mirror allow admin --bytes"), "{refusal}");
    admin.ok("share reel --name reel --allow-unmirrored");
    let refusal = admin.refused(6, "mirror add reel --to peer-1 --path held");
    assert!(refusal.contains("mirror allow admin --bytes"), "{refusal}");

    admin.ok("mirror allow admin --bytes 700KiB --on peer-1");
    admin.await_any_mirrors("share reel --name reel");
    // It would fit, but for the records.
    cluster.share(&[("held/g", 500 << 10)]);
    admin.refused(6, "mirror add reel --to peer-1 --path held");
    fs::remove_dir_all(cluster.path("reel/other")).unwrap();
    admin.ok("share reel --name reel --allow-shrink");
    admin.ok("prune reel --keep 1");
    admin.ok("share reel --name reel --wait");
}
