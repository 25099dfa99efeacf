use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::Path;
use std::time::UNIX_EPOCH;

use countdown_content::Library;
use countdown_model::Refusal;
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::support::*;

/// Changes one bit as rot does, which moves no time.
fn flip(file: &Path, offset: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(file).unwrap(), [0]);
    let modified = file.metadata().unwrap().modified().unwrap();
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
    file.set_modified(modified).unwrap();
}

fn corrupt<T>(name: &str) -> Result<T, Refusal> {
    Err(Refusal::Corrupt(path(name)))
}

fn unreadable<T>(name: &str) -> Result<T, Refusal> {
    Err(Refusal::Unreadable(path(name)))
}

#[test]
fn a_file_or_folder_that_is_away_for_one_read_comes_back_by_itself() {
    for moved in ["folder/d/a", "folder/d", "folder", "library/shares/reel/0.trees"] {
        for read_first in [true, false] {
            let bytes = noise(1, 100_000);
            let device = Device::with(&[("d/a", &bytes)]);
            let holder = device.publish().1;
            let (place, aside) = (device.dir.path().join(moved), device.dir.path().join("aside"));
            fs::rename(&place, &aside).unwrap();
            assert_eq!(holder.cat("d/a"), unreadable("d/a"), "{moved}");
            assert_eq!(device.withdrawn(), ["d/a"]);

            fs::rename(&aside, &place).unwrap();
            assert!(read_first || device.withdrawn().is_empty());
            assert_eq!(holder.cat("d/a").unwrap(), bytes);
            assert_eq!(device.withdrawn(), [""; 0]);
        }
    }
}

#[test]
fn a_record_that_is_away_for_one_read_comes_back_by_itself() {
    let device = Device::with(&[("a", b"x")]);
    let holder = device.publish().1;
    let record = device.stored(&format!("{}.version", holder.terms.root));
    fs::rename(&record, device.stored("aside")).unwrap();
    assert_eq!(holder.cat("a"), unreadable("a"));
    assert_eq!(device.withdrawn(), ["."]);
    fs::rename(device.stored("aside"), &record).unwrap();
    assert_eq!(device.withdrawn(), [""; 0]);
    assert_eq!(holder.cat("a").unwrap(), "x");
}

#[test]
fn a_file_whose_right_bytes_are_put_back_is_served_without_sharing_again() {
    let bytes = noise(1, 3 * MIB);
    let device = Device::with(&[("a", &bytes)]);
    let holder = device.publish().1;
    flip(&device.folder.join("a"), 2 * MIB as u64);
    assert_eq!(holder.read("a", 2 * MIB, 1), corrupt("a"));
    assert_eq!(device.withdrawn(), ["a"]);
    flip(&device.folder.join("a"), 2 * MIB as u64);
    assert_eq!(holder.read("a", 0, 9).unwrap().bytes, bytes[..9]);
    assert_eq!(device.withdrawn(), [""; 0]);
}

#[test]
fn what_a_newer_version_overwrote_or_deleted_is_no_damage() {
    let names = ["changed", "deleted", "now-a-folder"];
    let device = Device::with(
        &[names.map(|name| (name, &b"old"[..])).as_slice(), &[("kept", b"old")]].concat(),
    );
    let old = device.publish().1;
    device.write("changed", b"new");
    fs::remove_file(device.folder.join("deleted")).unwrap();
    fs::remove_file(device.folder.join("now-a-folder")).unwrap();
    device.write("now-a-folder/a", b"new");
    device.publish();
    for name in names {
        assert_eq!(old.cat(name), Err(Refusal::Replaced(path(name))));
    }
    assert_eq!(device.withdrawn(), [""; 0]);

    flip(&device.folder.join("kept"), 0);
    assert_eq!(old.cat("kept"), corrupt("kept"));
    assert_eq!(device.withdrawn(), ["kept"]);
}

#[test]
fn a_save_that_is_yet_to_be_shared_is_not_called_damage() {
    for saved in [&b"new"[..], b"longer"] {
        let device = Device::with(&[("a", b"old")]);
        let holder = device.publish().1;
        device.write("a", saved);
        File::open(device.folder.join("a")).unwrap().set_modified(UNIX_EPOCH).unwrap();
        for holder in [device.restarted(&holder), holder] {
            assert_eq!(holder.cat("a"), Err(Refusal::Replaced(path("a"))));
        }
        assert_eq!(device.withdrawn(), ["a"]);
    }
}

#[test]
fn rot_in_an_older_version_that_has_a_folder_of_its_own_is_damage() {
    let mut device = Device::with(&[("a", b"old")]);
    let (old, old_copy) = (device.publish().1, device.folder.join("a"));
    device.folder = device.dir.path().join("second");
    device.write("a", b"new");
    device.publish();
    flip(&old_copy, 0);
    assert_eq!(old.cat("a"), corrupt("a"));
    assert_eq!(device.withdrawn(), ["a"]);
}

#[test]
fn a_note_in_format_1_is_listed_until_its_file_verifies() {
    let device = Device::with(&[("a", b"x")]);
    let root = device.publish().1.terms.root;
    let note = [&b"CNTDNBAD\x01\0\0\0"[..], &root.0, b"\x01\0a", b"its bytes have changed"];
    let name = blake3::keyed_hash(&root.0, b"a");
    fs::write(device.stored(&format!("withdrawn/{name}")), note.concat()).unwrap();
    device.write("a", b"y");
    assert_eq!(device.withdrawn(), ["a"]);
    device.write("a", b"x");
    assert_eq!(device.withdrawn(), [""; 0]);
}

#[test]
fn a_damaged_file_is_withdrawn_whole_until_it_is_repaired_and_shared_again() {
    let bytes = noise(1, 100_000);
    let device = Device::with(&[("a", &bytes), ("b", b"fine")]);
    let holder = device.publish().1;
    assert_eq!(holder.cat("a").unwrap(), bytes);

    flip(&device.folder.join("a"), 50_000);
    assert_eq!(holder.read("a", 49_999, 2), corrupt("a"));
    assert_eq!(holder.read("a", 0, 1), corrupt("a"));
    assert_eq!(device.restarted(&holder).read("a", 0, 1), corrupt("a"));
    assert_eq!(device.withdrawn(), ["a"]);
    assert_eq!(holder.cat("b").unwrap(), "fine");

    device.write("a", &bytes);
    assert_eq!(device.publish().0.hashed_bytes, 100_000);
    assert_eq!(holder.cat("a").unwrap(), bytes);
    assert_eq!(device.withdrawn(), [""; 0]);
}

#[test]
fn a_change_is_noticed_whether_its_leaf_was_read_whole_in_part_or_never() {
    // A file of one leaf, and one of several. Each range holds the byte that changes.
    for size in [12_000, 100_000] {
        let ranges = [(0, 16_384), (4096, 4096), (4096, 50_000)];
        let befores = ranges.map(Some).into_iter().chain([None]);
        for (before, (offset, length)) in befores.flat_map(|one| ranges.map(|other| (one, other))) {
            let device = Device::with(&[("a", &noise(1, size))]);
            let holder = device.publish().1;
            if let Some((offset, length)) = before {
                let first = holder.read("a", offset, length).unwrap();
                assert_eq!(holder.read("a", offset, length), Ok(first));
            }
            flip(&device.folder.join("a"), 5000);
            assert_eq!(holder.read("a", offset, length), corrupt("a"), "{size} {before:?}");
        }
    }
}

#[test]
fn a_file_that_is_removed_resized_or_swapped_is_withdrawn_even_while_open() {
    let changes: [fn(&Path); 5] = [
        |file| fs::remove_file(file).unwrap(),
        |file| fs::write(file, b"sam").unwrap(),
        |file| fs::write(file, b"same and more").unwrap(),
        |file| fs::remove_file(file).and_then(|()| fs::create_dir(file)).unwrap(),
        |file| fs::remove_file(file).map(|()| mkfifoat(CWD, file, Mode::RWXU).unwrap()).unwrap(),
    ];
    for change in changes {
        let device = Device::with(&[("a", b"same")]);
        let holder = device.publish().1;
        assert_eq!(holder.cat("a").unwrap(), "same");
        let file = device.folder.join("a");
        let modified = file.metadata().unwrap().modified().unwrap();
        change(&file);
        if file.is_file() {
            File::open(&file).unwrap().set_modified(modified).unwrap();
        }
        let refusal = if file.exists() { corrupt } else { unreadable };
        assert_eq!(holder.cat("a"), refusal("a"));
        assert_eq!(device.withdrawn(), ["a"]);
    }
}

#[test]
fn a_file_replaced_by_an_equal_one_is_still_served() {
    let device = Device::with(&[("a", b"same")]);
    let holder = device.publish().1;
    assert_eq!(holder.cat("a").unwrap(), "same");
    fs::remove_file(device.folder.join("a")).unwrap();
    device.write("a", b"same");
    assert_eq!(holder.cat("a").unwrap(), "same");
}

#[test]
fn a_link_swapped_in_later_is_not_followed_even_to_the_right_bytes() {
    for swapped in ["folder/d/a", "folder/d", "folder"] {
        let device = Device::with(&[("d/a", b"x")]);
        let holder = device.publish().1;
        let (inside, outside) =
            (device.dir.path().join(swapped), device.dir.path().join("outside"));
        fs::rename(&inside, &outside).unwrap();
        symlink(&outside, &inside).unwrap();
        assert_eq!(holder.cat("d/a"), corrupt("d/a"), "{swapped}");
    }
}

#[test]
fn a_damaged_tree_gives_no_bytes_and_is_rebuilt_by_sharing_again() {
    let damages: [fn(&Path); 3] = [
        |pack| flip(pack, 12 + 2 * 32),
        |pack| File::options().write(true).open(pack).unwrap().set_len(20).unwrap(),
        |pack| fs::remove_file(pack).unwrap(),
    ];
    for damage in damages {
        let bytes = noise(1, 100_000);
        let device = Device::with(&[("a", &bytes)]);
        let holder = device.publish().1;
        damage(&device.stored("0.trees"));
        let refusal = if device.stored("0.trees").exists() { corrupt } else { unreadable };
        assert_eq!(holder.read("a", 0, 9), refusal("a"));
        assert_eq!(device.publish().0.hashed_bytes, 100_000);
        assert_eq!(holder.read("a", 0, 9).unwrap().bytes, bytes[..9]);
    }
}

#[test]
fn a_damaged_record_is_never_taken_for_a_missing_file_and_is_rebuilt() {
    let names: Vec<String> = (0..400).map(|n| format!("f{n}")).collect();
    let device = Device::with(
        &names.iter().map(|name| (name.as_str(), name.as_bytes())).collect::<Vec<_>>(),
    );
    let holder = device.publish().1;
    let record = device.stored(&format!("{}.version", holder.terms.root));
    for (round, offset) in [12, 9000, 18_000, 27_000, 20, 0].into_iter().enumerate() {
        // Each repair stores the folder in a new pack.
        flip(
            &if round < 4 { device.stored(&format!("{round}.folders")) } else { record.clone() },
            offset,
        );
        let holder = device.restarted(&holder);
        let failed: Vec<_> =
            names.iter().filter(|name| holder.cat(name) != Ok(name.to_string().into())).collect();
        assert!(!failed.is_empty() && failed.iter().all(|name| holder.cat(name) == corrupt(name)));
        assert_eq!(device.withdrawn(), ["."]);
        device.publish();
        assert!(failed.iter().all(|name| holder.cat(name).unwrap() == **name));
    }
}

#[test]
fn a_library_from_a_newer_build_is_refused_clearly() {
    let device = Device::with(&[]);
    flip(&device.dir.path().join("library/key"), 9);
    let error = Library::open(device.dir.path().join("library")).err().unwrap().to_string();
    assert!(error.contains("format version 257"), "{error}");
}
