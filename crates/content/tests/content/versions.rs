//! A version costs what changed.

use std::fs;

use countdown_content::*;
use countdown_publishing::{ShareOptions, Sharing};

use crate::support::*;

/// 200 shots of one frame, and one of 10,000.
fn show() -> Device {
    let device = Device::with(&[]);
    (0..200).for_each(|n| device.write(&format!("sh{n:03}/f.exr"), n.to_string().as_bytes()));
    (0..10_000).for_each(|n| device.write(&format!("long/f.{n:05}.exr"), b""));
    device
}

fn stored_bytes(device: &Device) -> u64 {
    let files = fs::read_dir(device.stored("")).unwrap();
    files.map(|file| file.unwrap().metadata().unwrap().len()).sum()
}

#[test]
fn one_new_file_adds_little_to_the_library_of_an_owner_or_a_mirror() {
    let (owner, mut mirror) = (show(), Device::with(&[]));
    mirror.folder = owner.folder.clone();
    let publish = || {
        let manifest = owner.library.manifest(SHARE, owner.publish().0.version.root).unwrap();
        let shot = scope(&["sh007"]);
        mirror.library.adopt(&reel(), SHARE, &manifest, &shot, &mirror.folder, drop).unwrap();
        [&owner, &mirror].map(stored_bytes)
    };
    let mut before = publish();
    for name in ["long/f.00000.a.exr", "sh007/new", "a/b/c"] {
        owner.write(name, b"new");
        let after = publish();
        assert!((0..2).all(|at| after[at] - before[at] < 40_000), "{before:?} {after:?}");
        before = after;
    }
    assert!(before[0] > 500_000);
}

#[test]
fn a_mirror_passes_over_the_unchanged_folders_of_a_manifest_and_still_misses_their_files() {
    let owner = Device::with(&[("whole/f", b"1"), ("lacking/f", b"2"), ("changed/f", b"3")]);
    let (mirror, all) = (Device::with(&[("whole/f", b"1"), ("changed/f", b"3")]), scope(&["."]));
    let adopt = |manifest: &Manifest| {
        let adopted = mirror.library.adopt(&reel(), SHARE, manifest, &all, &mirror.folder, drop);
        Vec::from_iter(adopted.unwrap().missing.iter().map(|(path, _)| path.to_string()))
    };
    let first = owner.publish().0.version.root;
    assert_eq!(adopt(&owner.library.manifest(SHARE, first).unwrap()), ["lacking/f"]);

    owner.write("changed/g", b"4");
    let second = owner.library.manifest(SHARE, owner.publish().0.version.root).unwrap();
    let mut copy = ManifestCopy::new(second.root(), mirror.library.earlier(SHARE, None));
    let changes = copy.add(&second.encoded()).unwrap().unwrap();
    assert_eq!(
        Vec::from_iter(changes.left_out(&all).map(|path| path.to_string())),
        ["lacking", "whole"]
    );
    assert_eq!(adopt(&changes), ["changed/g", "lacking/f"]);
    assert_eq!(mirror.library.manifest(SHARE, second.root()).unwrap().encoded(), second.encoded());
}

#[test]
fn sharing_one_path_gives_the_version_that_sharing_all_would() {
    let device = show();
    let newest = Some(device.publish().0.version);
    device.write("long/f.05000.exr", b"rendered");
    let options = ShareOptions {
        newest,
        only: Some(scope(&["long/f.05000.exr"])),
        ..ShareOptions::default()
    };
    let partly =
        Sharing::new(&device.library).share_with(&reel(), &device.folder, &options, drop).unwrap();
    assert_eq!(partly.version, device.publish().0.version);
    assert_eq!(partly.version.files, 10_200);
}

#[test]
fn a_mirror_copies_only_the_folders_that_changed_and_can_list_all() {
    let (owner, mut mirror) = (show(), Device::with(&[]));
    mirror.folder = owner.folder.clone();
    let copy = |shot: &str, loaded| {
        let (root, shot) = (owner.publish().0.version.root, scope(&[shot]));
        let encoded = owner.library.manifest(SHARE, root).unwrap().encoded();
        let (mut copy, mut fetched) =
            (ManifestCopy::new(root, mirror.library.earlier(SHARE, loaded)), 0);
        let copied = loop {
            let piece = &encoded[copy.offset() as usize..];
            let piece = &piece[..piece.len().min(1000)];
            fetched += piece.len();
            if let Some(copied) = copy.add(piece).unwrap() {
                break copied;
            }
        };
        mirror.library.adopt(&reel(), SHARE, &copied, &shot, &mirror.folder, drop).unwrap();
        assert!(mirror.library.manifest(SHARE, root).unwrap().encoded() == encoded);
        (100 * fetched / encoded.len(), Holder::new(mirror.server.clone(), root))
    };
    assert_eq!(copy("sh007", None).0, 100);
    owner.write("sh100/new", b"new");
    let (percent, holder) = copy("sh008", None);
    assert!(percent < 5, "{percent}");
    assert_eq!(holder.cat("sh008/f.exr").unwrap(), "8");
    assert_eq!(holder.cat("sh009/f.exr"), Err(countdown_model::Refusal::NotHere));

    // Damage outside its paths is mended too, once a holder has met it.
    let pack = mirror.stored("0.folders");
    let mut bytes = fs::read(&pack).unwrap();
    let at = bytes.windows(11).position(|it| it == b"f.05000.exr").unwrap();
    bytes[at] ^= 1;
    fs::write(pack, bytes).unwrap();
    assert!(holder.pages("long").is_err());
    let damaged = mirror.library.mirrored(&reel(), SHARE, vec![]).unwrap().take_notes();
    assert_eq!(damaged.unwrap(), [holder.terms.root]);
    assert_eq!(copy("sh008", Some(scope(&["."]))).1.names("long").len(), 10_000);
}

#[test]
fn a_mirror_finds_bytes_that_it_has_under_another_name_or_in_an_older_version() {
    let (big, everything) = (noise(1, 70_000), scope(&["."]));
    let (owner, mirror) =
        (Device::with(&[("a", &big), ("b", b"b")]), Device::with(&[("a", &big), ("b", b"b")]));
    let adopt = || {
        let manifest = owner.library.manifest(SHARE, owner.publish().0.version.root).unwrap();
        let adopted =
            mirror.library.adopt(&reel(), SHARE, &manifest, &everything, &mirror.folder, drop);
        assert_eq!(adopted.unwrap().missing, []);
        Holder::new(mirror.server.clone(), manifest.root())
    };
    adopt();
    fs::remove_file(owner.folder.join("a")).unwrap();
    adopt();
    owner.write("moved/here", &big);
    owner.write("twin", b"b");
    // A touched copy is hashed again, not fetched.
    mirror.write("b", b"b");
    let holder = adopt();
    assert_eq!((holder.cat("moved/here").unwrap(), holder.cat("twin").unwrap()), (big, "b".into()));
}

#[test]
fn forgetting_versions_frees_what_only_they_used_and_leaves_the_others_whole() {
    let (kept, old) = (noise(1, 3 * MIB), noise(2, 20 * MIB));
    let device = Device::with(&[("kept", &kept), ("old", &old), ("z/kept", &kept[1..])]);
    let first = device.publish().1;
    assert_eq!(first.cat("kept").unwrap(), kept[..MIB]);
    device.write("old", &noise(3, MIB));
    let second = device.publish().1;
    device.write("unpublished", b"x");
    let unpublished = device.try_share().unwrap().version.root;
    let forget = |root| device.library.forget(&reel(), SHARE, &[root], |_| Ok(())).unwrap();

    assert!(forget(first.terms.root) > 60_000, "the tree of 20 MiB is 80 KiB");
    assert_eq!(forget(first.terms.root), 0);
    assert_eq!(first.cat("old"), Err(countdown_model::Refusal::NotHere));
    assert_eq!(device.library.versions(SHARE).unwrap(), [second.terms.root]);
    device.restarted(&second).check_edges("kept", &kept);
    device.restarted(&second).check_edges("z/kept", &kept.slice(1..));
    device.library.bind(&reel(), unpublished, SHARE).unwrap();

    forget(second.terms.root);
    assert_eq!(Holder::new(device.server.clone(), unpublished).cat("old").unwrap(), noise(3, MIB));
    forget(unpublished);
    assert_eq!(fs::read_dir(device.stored("")).unwrap().count(), 2, "its lock, and no notes");
    assert_eq!(device.library.newest(SHARE).unwrap(), None);
    assert_eq!(device.publish().1.cat("kept").unwrap(), kept[..MIB]);
}
