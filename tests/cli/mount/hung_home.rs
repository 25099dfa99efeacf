//! A reader whose home is on a disk that stops answering.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use rustix::io::Errno;

use super::Mount;
use crate::common::{Cluster, MIB, eventually, noise};
use crate::frozen_disk::{RemoteHome, unless_hung};
use crate::one_version::{await_name, publish};

fn cluster() -> Cluster {
    let cluster = Cluster::new();
    let frames = Vec::from_iter((1..=8).map(|it| format!("shot/f.{it}")));
    let mut files = Vec::from_iter(frames.iter().map(|it| (it.as_str(), MIB)));
    files.extend([("first", 9), ("texture", 24 * MIB)]);
    cluster.share(&files);
    cluster
}

#[test]
fn no_read_listing_version_or_revocation_waits_for_it() {
    for follows in [false, true] {
        let cluster = cluster();
        let Some(home) = RemoteHome::of(&cluster, "agent-1") else { return };
        let option = if follows { " --follow" } else { "" };
        let cap = cluster.admin().ok(&format!("grant reel --to agent-1 --reads 999{option}"));
        let process =
            cluster.agent(1).start(&format!("mount {cap} mnt --foreground --cache-mib 4"));
        let (mount, texture) =
            (Mount { cluster: &cluster, cap, process }, noise("texture", 24 * MIB));
        let read_tiles = |offset: usize| {
            let (file, mut tile) = (File::open(mount.path("texture")).unwrap(), vec![0; 300_000]);
            for start in (0..24).rev().map(|block| block * MIB + offset) {
                file.read_exact_at(&mut tile, start as u64).unwrap();
                assert!(tile == texture[start..][..tile.len()]);
            }
        };
        // The rest of these blocks goes to the home's disk.
        read_tiles(0);
        mount.read("first").unwrap();
        unless_hung(&home, || {
            for frame in (1..=8).map(|it| format!("shot/f.{it}")) {
                assert!(mount.read(&frame).unwrap() == noise(&frame, MIB));
            }
            assert_eq!(mount.names("shot").unwrap().len(), 8);
            read_tiles(700_000);
            if follows {
                publish(&cluster, "echo new > later");
                await_name(&cluster, "mnt/later");
            }
            mount.revoke();
            let refusal = eventually("the cached file is refused", || mount.read("first").err());
            assert_eq!(Errno::from_io_error(&refusal), Some(Errno::ACCESS));
        });
    }
}

#[test]
fn what_was_shown_meanwhile_is_recorded_once_it_answers() {
    let cluster = cluster();
    let Some(home) = RemoteHome::of(&cluster, "agent-1") else { return };
    let mut mount = Mount::start(&cluster, 99);
    unless_hung(&home, || drop(mount.read("first").unwrap()));
    assert!(mount.process.stop());
    publish(&cluster, "echo new > first; touch -d 2001-01-01 first");
    let mount = Mount::start(&cluster, 99);
    let date = |path| fs::metadata(path).unwrap().modified().unwrap();
    assert!(date(mount.path("first")) > date(cluster.path("reel/first")), "make would miss it");
}
