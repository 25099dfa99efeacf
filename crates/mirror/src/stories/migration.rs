//! `tests/release-0.5` is a mirror's home as that release left it. Its first version was pruned, and
//! that version's folder stayed for the plate and the notes.

use std::fs;
use std::path::Path;

use countdown_host::deep;
use countdown_model::Hash;
use countdown_model::upkeep::Leave;

use super::{Mirror, rot, write};

/// With the two versions that it has, the older first.
fn old_mirror() -> (Mirror, [Hash; 2]) {
    let mut mirror = Mirror::new();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/release-0.5");
    for file in deep::all_below(&fixture).unwrap().0 {
        let place = mirror.path("").join(file.strip_prefix(&fixture).unwrap());
        fs::create_dir_all(place.parent().unwrap()).unwrap();
        fs::copy(file, place).unwrap();
    }
    mirror.restart();
    let versions = mirror.share.library.versions(0).unwrap();
    (mirror, [versions[1], versions[0]])
}

fn texts() -> [String; 4] {
    ["plate".repeat(8000), "cut 2".repeat(4000), "cut 3".repeat(4000), "day 1".into()]
}

#[track_caller]
fn assert_served(mirror: &Mirror, [older, newer]: [Hash; 2]) {
    let files = [(newer, "b/plate"), (older, "a/cut"), (newer, "a/cut"), (older, "notes")];
    assert!(files.map(|(root, path)| mirror.read(root, path)) == texts().map(Some));
}

#[tokio::test]
async fn the_background_pass_finds_nothing_lacking_in_a_store_that_no_attempt_has_prepared() {
    let (mirror, roots) = old_mirror();
    let lacks = |root| {
        let all = &countdown_model::Scope::everything();
        mirror.open().lacking(root, all, &mut Default::default()).unwrap().unwrap().len()
    };
    assert!(lacks(roots[1]) > 0);
    crate::scrub::prepare(&mirror.share, &Default::default()).await.unwrap();
    assert_eq!(roots.map(lacks), [0; 2]);
}

#[test]
fn every_file_becomes_an_object_and_no_folder_of_a_version_stays() {
    let (mut mirror, roots) = old_mirror();
    assert_served(&mirror, roots);
    let partial = format!("mirrors/reel/{}/a/.countdown-{:032}.part", roots[1], 0);
    write(&mirror.path(&partial), "cut off");
    mirror.open().prepare().unwrap();
    mirror.restart();
    assert_served(&mirror, roots);
    assert!(roots.into_iter().all(|root| mirror.is_whole(root)));
    assert_eq!(mirror.objects().split(", ").count(), 4);
    assert_eq!(mirror.open().own.old_folders().unwrap(), []);
    assert_eq!(mirror.open().own.versions().unwrap(), roots.into());
}

#[test]
fn a_migration_that_stops_at_any_file_leaves_all_served_and_counted_and_is_taken_up_again() {
    for (text, is_before_renames) in texts().iter().flat_map(|it| [(it, true), (it, false)]) {
        let (mut mirror, roots) = old_mirror();
        let object = mirror.object(text);
        let obstacle =
            if is_before_renames { object.parent().unwrap().into() } else { object.join("f") };
        write(&obstacle, "");
        mirror.open().migrate();
        assert_ne!(mirror.open().own.old_folders().unwrap(), []);
        mirror.restart();
        assert_served(&mirror, roots);
        mirror.open().prepare().unwrap();
        assert!(roots.into_iter().all(|root| mirror.is_whole(root)));

        fs::remove_file(obstacle).unwrap();
        fs::remove_dir(object).ok();
        mirror.open().prepare().unwrap();
        mirror.restart();
        assert_served(&mirror, roots);
        assert_eq!(mirror.open().own.old_folders().unwrap(), []);
    }
}

#[test]
fn a_store_that_cannot_be_migrated_is_pruned_as_it_is() {
    let (mirror, [older, newer]) = old_mirror();
    write(&mirror.open().own.objects(), "");
    mirror.forget(".", &[older], Leave::Elsewhere(newer));
    assert!(!mirror.path(&format!("mirrors/reel/{older}")).exists());
    assert!(["a/plate", "a/cut", "notes"].iter().all(|path| mirror.read(newer, path).is_some()));
}

#[test]
fn a_good_copy_wins_over_a_rotten_one_whichever_the_records_name() {
    for is_named_one_rotten in [true, false] {
        let (mirror, roots @ [older, newer]) = old_mirror();
        let named = mirror.path(&format!("mirrors/reel/{older}/a/cut"));
        let other = mirror.path(&format!("mirrors/reel/{newer}/left by a repair"));
        fs::copy(&named, &other).unwrap();
        rot(if is_named_one_rotten { &named } else { &other });
        mirror.open().prepare().unwrap();
        assert!(mirror.is_whole(older));
        assert_served(&mirror, roots);
    }
}

#[test]
fn a_pruned_versions_folder_is_known_by_its_files_behind_a_link_and_with_no_marks() {
    let (mut mirror, roots) = old_mirror();
    let disk = mirror.top.path().join("disk");
    fs::rename(mirror.path("mirrors"), &disk).unwrap();
    std::os::unix::fs::symlink(&disk, mirror.path("mirrors")).unwrap();
    fs::remove_dir_all(disk.join("reel/.countdown-store")).unwrap();
    mirror.restart();
    let folders = mirror.open().own.old_folders().unwrap();
    assert!(folders.iter().any(|(root, _)| !roots.contains(root)), "{folders:?}");
    mirror.open().prepare().unwrap();
    assert_served(&mirror, roots);
    assert!(folders.iter().all(|(_, folder)| !folder.exists()));
    mirror.forget(".", &roots, Leave::Everything);
    assert!(!disk.join("reel").exists());
}
