use std::fs;
use std::ops::ControlFlow;
use std::sync::Arc;

use countdown_content::{Pass, Survey};
use countdown_model::delivery::STAGED_PREFIX;
use countdown_publishing::{Overlaid, Overlay, ShareOptions, Sharing};
use parking_lot::Mutex;

use super::{Mirror, entry, rot, write};
use crate::store::Store;

#[test]
fn one_fetch_serves_every_version_and_name_that_has_the_bytes() {
    let mirror = Mirror::new();
    let first = mirror.hear_of(&[("a/plate", "plate"), ("lost", "lost")]);
    let second = mirror.hear_of(&[("b/renamed", "plate")]);
    assert_eq!(mirror.read(first, "a/plate"), None);
    mirror.fetch(&["plate"]);
    assert_eq!(mirror.read(first, "a/plate").unwrap(), "plate");
    assert_eq!(mirror.read(second, "b/renamed").unwrap(), "plate");
    assert_eq!(mirror.lacks(first, &mut Survey::default()), ["lost"]);
}

#[test]
fn rot_that_one_version_shows_is_known_for_all_and_outlasts_a_restart() {
    let mut mirror = Mirror::new();
    let first = mirror.complete(&[("a/plate", "plate"), ("notes", "1")]);
    let second = mirror.complete(&[("a/plate", "plate"), ("notes", "2")]);
    let looks = &mut Survey::default();
    rot(&mirror.object("plate"));
    assert!(mirror.lacks(first, looks).is_empty());
    assert_eq!(mirror.lacks(second, &mut Survey::reading(Pass::Fast)), ["a/plate"]);
    assert_eq!(mirror.lacks(first, looks), ["a/plate"]);
    mirror.restart();
    assert!(!mirror.is_whole(first));
    mirror.fetch(&["plate"]);
    assert!(mirror.is_whole(first) && mirror.is_whole(second));
}

#[test]
fn a_look_passes_over_only_the_folders_that_it_has_found_whole() {
    let (mirror, looks) = (Mirror::new(), &mut Survey::default());
    let version = |notes| mirror.hear_of(&[("a/f", "a"), ("b/c/f", "lost"), ("notes", notes)]);
    let first = version("1");
    mirror.fetch(&["a", "1"]);
    assert_eq!(mirror.lacks(first, looks), ["b/c/f"]);
    fs::remove_file(mirror.object("a")).unwrap();
    let second = version("2");
    assert_eq!(mirror.lacks(second, looks), ["b/c/f", "notes"]);
    assert_eq!(mirror.lacks(second, &mut Survey::default()), ["a/f", "b/c/f", "notes"]);
}

#[test]
fn an_inventory_that_is_cut_short_or_damaged_anywhere_costs_no_fetch() {
    let (mut mirror, long) = (Mirror::new(), "long".repeat(9000));
    mirror.complete(&[("a", "a")]);
    let root = mirror.complete(&[("a", "a"), ("long", &long)]);
    let path = mirror.path("library/shares/reel/inventory");
    let sound = fs::read(&path).unwrap();
    for at in (0..sound.len()).step_by(3) {
        let mut flipped = sound.clone();
        flipped[at] ^= 0x80;
        for damaged in [&sound[..at], &flipped] {
            fs::write(&path, damaged).unwrap();
            mirror.restart();
            assert!(mirror.is_whole(root), "at {at}");
            mirror.restart();
            assert!(mirror.read(root, "long").as_ref() == Some(&long), "at {at}");
        }
    }
}

#[test]
fn a_file_under_an_objects_name_counts_only_if_it_has_that_hash() {
    let mirror = Mirror::new();
    let root = mirror.hear_of(&[("f", "right")]);
    write(&mirror.object("right"), "wrong");
    assert!(!mirror.is_whole(root) && mirror.read(root, "f").is_none());
}

#[test]
fn an_adopted_file_counts_in_place_until_it_is_edited() {
    let mut mirror = Mirror::new();
    let folder = mirror.top.path().canonicalize().unwrap().join("adopted");
    write(&folder.join("plate"), "plate");
    Store(&mirror.share.home).set_adopted(&mirror.share.name, Some(folder.clone())).unwrap();
    let root = mirror.hear_of(&[("plate", "plate"), ("same", "plate")]);
    assert!(mirror.is_whole(root));
    mirror.restart();
    assert_eq!((mirror.read(root, "same").unwrap(), mirror.objects()), ("plate".into(), "".into()));
    write(&folder.join("plate"), "edited");
    assert_eq!(mirror.lacks(root, &mut Survey::default()), ["plate", "same"]);
}

#[test]
fn a_renamed_file_is_served_while_it_is_hashed_under_its_new_name() {
    let mirror = Mirror::new();
    let folder = mirror.top.path().canonicalize().unwrap().join("adopted");
    write(&folder.join("staged"), "frame");
    Store(&mirror.share.home).set_adopted(&mirror.share.name, Some(folder.clone())).unwrap();
    assert!(mirror.is_whole(mirror.hear_of(&[("staged", "frame")])));
    fs::rename(folder.join("staged"), folder.join("named")).unwrap();
    let root = mirror.hear_of(&[("named", "frame")]);

    let seen = Mutex::new(Vec::new());
    let look = |_| {
        seen.lock().push(mirror.read(root, "named").is_some());
        ControlFlow::Continue(())
    };
    let mut lacking = vec![("named".parse().unwrap(), entry("frame"))];
    mirror.share.open(&look).unwrap().gather(&mut lacking).unwrap();
    assert!(seen.lock().contains(&true) && !seen.lock().contains(&false));
    assert_eq!((lacking, mirror.read(root, "named").unwrap()), (vec![], "frame".into()));
}

#[test]
fn a_delivered_file_stays_served_in_anothers_version_once_it_has_its_name() {
    let mirror = Mirror::new();
    let (folder, library, name) =
        (mirror.top.path().join("work"), &mirror.share.library, &mirror.share.name);
    write(&folder.join("plate"), "plate");
    let sharing = Sharing::new(library);
    library.bind(name, sharing.share(name, &folder, drop).unwrap().version.root, 0).unwrap();
    let staged = format!("{STAGED_PREFIX}frame");
    write(&folder.join(&staged), "frame");
    let delivery = [("frame".parse().unwrap(), Overlaid::File { staged: staged.clone() })];
    let options =
        ShareOptions { overlay: Overlay::new(delivery).map(Arc::new), ..ShareOptions::default() };
    let delivered = sharing.share_with(name, &folder, &options, drop).unwrap();
    library.bind(name, delivered.version.root, 0).unwrap();

    let root = mirror.hear_of(&[("frame", "frame"), ("theirs", "theirs")]);
    fs::rename(folder.join(staged), folder.join("frame")).unwrap();
    assert_eq!(mirror.lacks(root, &mut Survey::default()), ["frame", "theirs"]);
    assert_eq!(mirror.read(root, "frame").unwrap(), "frame");
    mirror.open().copy_in(&mut vec![("frame".parse().unwrap(), entry("frame"))]).unwrap();
    assert_eq!(mirror.objects(), "frame");
}

#[test]
fn a_file_that_this_device_has_shared_is_served_at_once_but_counts_only_as_a_copy() {
    let mirror = Mirror::new();
    let (folder, library, name) =
        (mirror.top.path().join("work"), &mirror.share.library, &mirror.share.name);
    write(&folder.join("plate"), "plate");
    library
        .bind(name, Sharing::new(library).share(name, &folder, drop).unwrap().version.root, 0)
        .unwrap();
    let root = mirror.hear_of(&[("moved", "plate")]);
    assert!(mirror.read(root, "moved").is_some() && !mirror.is_whole(root));
    mirror.open().copy_in(&mut vec![("moved".parse().unwrap(), entry("plate"))]).unwrap();
    fs::remove_dir_all(folder).unwrap();
    assert!(mirror.read(root, "moved").is_some() && mirror.is_whole(root));
}

#[test]
fn the_next_owner_of_a_name_is_served_nothing_of_the_last_ones() {
    let mirror = Mirror::new();
    let (folder, store) =
        (mirror.top.path().canonicalize().unwrap().join("adopted"), Store(&mirror.share.home));
    write(&folder.join("a"), "adopted");
    store.set_adopted(&mirror.share.name, Some(folder)).unwrap();
    let first = mirror.hear_of(&[("a", "adopted"), ("b", "fetched")]);
    mirror.fetch(&["fetched"]);
    assert!(mirror.is_whole(first));
    crate::aside::set_store_aside(&mirror.share.home, &mirror.share.name, &[]).unwrap();
    let guessed = mirror.hear_of(&[("c", "adopted"), ("d", "fetched")]);
    assert_eq!([mirror.read(guessed, "c"), mirror.read(guessed, "d")], [None, None]);
}

#[test]
fn holes_that_are_not_there_count_as_they_are_filled() {
    let mirror = Mirror::new();
    let (name, key) = (mirror.share.name.clone(), countdown_model::DeviceId([1; 32]));
    let sponsor =
        countdown_model::consent::Sponsor { name: name.clone(), key, bytes: Some(1 << 20) };
    let home = mirror.share.home.clone();
    let disk_limit =
        crate::disk_limit::DiskLimit { home, share: name.clone(), peer: name, sponsor };
    let mut image = countdown_content::FileEntry { size: 8 << 20, ..entry("image") };
    image.attributes.holes = image.size;
    let (objects, files) = (mirror.open().own.objects(), vec![("image".parse().unwrap(), image)]);
    disk_limit.require_to_fetch(&objects, &files).unwrap();
    let guard = disk_limit.guard_holes(&objects, &files).unwrap().unwrap();
    for (arrived, fits) in [(512 << 10, true), (2 << 20, false)] {
        write(&mirror.object("image").with_extension("part"), &"x".repeat(arrived));
        assert_eq!(guard.check().is_ok(), fits);
        assert_eq!(disk_limit.require_to_fetch(&objects, &files).is_ok(), fits);
    }
}
