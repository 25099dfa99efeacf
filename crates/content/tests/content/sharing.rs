use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, symlink};
use std::sync::Mutex;

use countdown_content::*;
use countdown_model::Refusal;
use countdown_publishing::{ShareOptions, Sharing};
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::support::*;

#[test]
fn files_of_awkward_sizes_are_served_in_place() {
    let device = Device::with(&[]);
    awkward_sizes()
        .into_iter()
        .for_each(|size| device.write(&size.to_string(), &noise(size, size)));
    let (shared, holder) = device.publish();
    assert_eq!(shared.version.bytes, awkward_sizes().iter().sum::<usize>() as u64);
    awkward_sizes()
        .into_iter()
        .for_each(|size| holder.check_edges(&size.to_string(), &noise(size, size)));
}

#[test]
fn a_sparse_file_past_4_gib_is_proven_at_both_ends() {
    let (device, size) = (Device::with(&[]), (1 << 32) + 300_001);
    File::create(device.folder.join("big")).unwrap().write_all_at(b"end", size as u64 - 3).unwrap();
    let holder = device.publish().1.within(&["big"]);
    let expected = blake3::Hasher::new()
        .update_reader(File::open(device.folder.join("big")).unwrap())
        .unwrap()
        .finalize();
    assert_eq!(holder.read("big", 0, 1).unwrap().entry.hash.0, *expected.as_bytes());
    assert_eq!(holder.read("big", (1 << 32) - 2, 4).unwrap().bytes, [0; 4][..]);
    assert_eq!(holder.read("big", size - 3, 9).unwrap().bytes, "end");
}

#[test]
fn empty_folders_empty_files_and_an_empty_share_are_kept() {
    let device = Device::with(&[]);
    assert_eq!(device.publish().1.pages("").unwrap(), [[]]);
    device.write("a/zero", b"");
    fs::create_dir(device.folder.join("a/empty")).unwrap();
    let holder = device.publish().1;
    assert_eq!(holder.names("a"), ["empty", "zero"]);
    assert_eq!(holder.pages("a/empty").unwrap(), [[]]);
    assert_eq!(holder.cat("a/zero").unwrap(), "");
}

#[test]
fn sharing_again_hashes_only_what_changed_and_old_versions_keep_the_rest() {
    let device = Device::with(&[("same", &noise(1, 90_000)), ("edited", &noise(2, 9000))]);
    let (first, old) = device.publish();
    let again = device.publish().0;
    assert_eq!((again.version, again.hashed_bytes), (first.version, 0));

    device.write("edited", &noise(3, 9001));
    let (second, new) = device.publish();
    assert_eq!(second.hashed_bytes, 9001);
    assert_eq!(new.cat("edited").unwrap(), noise(3, 9001));
    assert_eq!(old.cat("edited"), Err(Refusal::Replaced(path("edited"))));
    for holder in [old, new] {
        assert_eq!(holder.read("same", 5000, 10).unwrap().bytes, noise(1, 90_000)[5000..5010]);
    }
}

#[test]
fn an_old_version_follows_a_folder_that_moved() {
    let mut device = Device::with(&[("a", b"kept")]);
    let old = device.publish().1;
    let moved = device.dir.path().join("moved");
    fs::rename(&device.folder, &moved).unwrap();
    device.folder = moved;
    device.write("b", b"new");
    device.publish();
    assert_eq!(old.cat("a").unwrap(), "kept");
}

#[test]
fn a_root_opens_nothing_to_a_share_that_it_is_not_bound_to() {
    let device = Device::with(&[("a", b"private")]);
    let root = device.try_share().unwrap().version.root;
    let mut holder = Holder::new(device.server.clone(), root);
    assert_eq!(holder.cat("a"), Err(Refusal::NotHere));
    device.library.bind(&reel(), root, SHARE).unwrap();
    assert_eq!(holder.cat("a").unwrap(), "private");
    holder.terms.share += 1;
    assert_eq!(holder.cat("a"), Err(Refusal::NotHere));
    assert_eq!(holder.ask(&list("", 0)), Err(Refusal::NotHere));
}

#[test]
fn two_devices_give_the_same_files_different_roots() {
    let root = || Device::with(&[("a", b"x")]).publish().0.version.root;
    assert_ne!(root(), root());
}

#[test]
fn links_that_lead_out_and_special_files_are_named_and_left_out() {
    let device = Device::with(&[("a", b"x")]);
    symlink(device.dir.path(), device.folder.join("up")).unwrap();
    symlink("a", device.folder.join("alias")).unwrap();
    mkfifoat(CWD, device.folder.join("pipe"), Mode::RWXU).unwrap();
    let (shared, holder) = device.publish();
    let left_out: Vec<_> =
        shared.left_out.iter().map(|left| (left.path.as_str(), left.what)).collect();
    assert_eq!(left_out, [("pipe", "a named pipe"), ("up", "a link to an absolute path")]);
    assert_eq!(holder.names(""), ["a", "alias"]);
}

#[test]
fn a_decomposed_name_is_found_by_both_spellings_and_never_renamed() {
    let on_disk = "cafe\u{301}/re\u{301}sume\u{301}";
    let device = Device::with(&[(on_disk, b"x")]);
    let holder = device.publish().1;
    assert_eq!(holder.names(""), ["caf\u{e9}"]);
    assert_eq!(holder.cat(on_disk).unwrap(), "x");
    assert_eq!(holder.cat("caf\u{e9}/r\u{e9}sum\u{e9}").unwrap(), "x");
    assert!(device.folder.join(on_disk).exists());
}

#[test]
fn names_that_differ_only_in_unicode_form_are_both_named() {
    let error = Device::with(&[("d/cafe\u{301}", b"1"), ("d/caf\u{e9}", b"2")])
        .try_share()
        .unwrap_err()
        .to_string();
    assert!(error.contains(r"`cafe\u{301}` and `caf\u{e9}`"), "{error}");
}

#[test]
fn control_characters_are_served_as_they_are_and_escaped_in_messages() {
    let name = "a\x1b[2J\nb";
    let device = Device::with(&[(name, b"x")]);
    let holder = device.publish().1;
    assert_eq!(holder.names(""), [name]);
    device.write(name, b"y");
    let refusal = holder.cat(name).unwrap_err().to_string();
    fs::write(device.folder.join(OsStr::from_bytes(b"\x1b\xff")), b"").unwrap();
    let not_utf8 = device.try_share().unwrap_err().to_string();
    assert!(not_utf8.contains(r"\xff") && not_utf8.contains("not valid UTF-8"), "{not_utf8}");
    for message in [refusal, not_utf8, device.library.problems().unwrap()[0].to_string()] {
        assert!(message.contains(r"\u{1b}") && !message.contains(char::is_control), "{message}");
    }
}

#[test]
fn a_file_that_is_deleted_while_it_is_hashed_is_left_out_but_one_that_is_replaced_is_named() {
    let device = Device::with(&[("stays", b""), ("scratch", &noise(1, MIB))]);
    let share = |meanwhile: &(dyn Fn() + Sync)| {
        let once = std::sync::Once::new();
        Sharing::new(&device.library).share(&reel(), &device.folder, |progress| {
            if progress.bytes > 0 {
                once.call_once(|| {
                    // A coarse clock must tick, or the stamp stays the same.
                    std::thread::sleep(std::time::Duration::from_millis(20));
                    meanwhile();
                });
            }
        })
    };
    let delete = || fs::remove_file(device.folder.join("scratch")).unwrap();
    let replace = || {
        delete();
        device.write("scratch", b"new");
    };
    let error = share(&replace).unwrap_err();
    assert!(error.to_string().contains("scratch`: it changed while"), "{error}");
    assert_eq!(share(&delete).unwrap().version.files, 1);
    assert_eq!(device.publish().1.names(""), ["stays"]);
}

#[test]
fn a_file_that_grows_while_it_is_hashed_is_named_and_nothing_of_it_is_stored() {
    let device = Device::with(&[("growing", &noise(1, 9 * MIB))]);
    let grow = |progress: Progress| {
        if progress.bytes > 0 {
            let file = File::options().append(true).open(device.folder.join("growing"));
            file.unwrap().write_all(b"more").unwrap();
        }
    };
    let error = Sharing::new(&device.library).share(&reel(), &device.folder, grow).unwrap_err();
    assert!(error.to_string().contains("growing`: it changed while"), "{error}");
    let mut stored: Vec<_> =
        fs::read_dir(device.stored("")).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    stored.sort();
    assert_eq!(stored, ["lock", "withdrawn"]);
    let options = ShareOptions { skip_unshareable: true, ..ShareOptions::default() };
    let shared =
        Sharing::new(&device.library).share_with(&reel(), &device.folder, &options, grow).unwrap();
    assert_eq!((shared.version.files, shared.skipped.len()), (0, 1));
}

#[test]
fn progress_reaches_its_totals() {
    let device = Device::with(&[("a", &noise(1, 5 * MIB)), ("b", b""), ("c", b"123")]);
    let reports = Mutex::new(Vec::new());
    Sharing::new(&device.library)
        .share(&reel(), &device.folder, |now| reports.lock().unwrap().push(now))
        .unwrap();
    let (reports, bytes) = (reports.into_inner().unwrap(), 5 * MIB as u64 + 3);
    assert!(reports.iter().all(|now| (now.total_files, now.total_bytes) == (3, bytes)));
    assert_eq!(reports.iter().map(|now| now.files).max(), Some(3));
    assert_eq!(reports.iter().map(|now| now.bytes).max(), Some(bytes));
}

#[test]
fn only_a_folder_that_exists_and_does_not_hold_the_library_is_shared() {
    let device = Device::with(&[("file", b"x")]);
    let share = |folder: &str| {
        Sharing::new(&device.library).share(&reel(), device.dir.path().join(folder), |_| {})
    };
    assert!(matches!(share("."), Err(LibraryError::HoldsLibrary(_))));
    assert!(matches!(share("absent"), Err(LibraryError::Unreadable { .. })));
    assert!(matches!(share("folder/file"), Err(LibraryError::Unreadable { .. })));
}

#[test]
fn more_files_can_be_served_than_are_kept_open() {
    let device = Device::with(&[]);
    (0..6000).for_each(|n| device.write(&n.to_string(), n.to_string().as_bytes()));
    let holder = device.publish().1;
    (0..6000).for_each(|n| assert_eq!(holder.cat(&n.to_string()).unwrap(), n.to_string()));
    let folder = device.folder.canonicalize().unwrap();
    let targets =
        fs::read_dir("/proc/self/fd").unwrap().filter_map(|fd| fs::read_link(fd.ok()?.path()).ok());
    assert!((1..5000).contains(&targets.filter(|target| target.starts_with(&folder)).count()));
}

#[test]
fn an_answer_that_needs_the_disk_says_so_instead_of_waiting() {
    let device = Device::with(&[("a", b"x")]);
    let holder = device.publish().1;
    let answer = device.server.answer(&holder.terms, &read("a", 0, 1), Wait::No, &mut Vec::new());
    assert_eq!(answer, Err(Unserved::WouldBlock));
}

/// Files with these names, 200 times over, so that a test can try again if it was slow.
fn many_sets(names: &[&str]) -> (Device, Holder) {
    let device = Device::with(&[]);
    for (set, name) in (0..200).flat_map(|set| names.iter().map(move |name| (set, name))) {
        device.write(&format!("{name}{set}"), &noise(set, 40_000));
    }
    let holder = device.publish().1;
    (device, holder)
}

fn first_byte(holder: &Holder, name: &str, wait: Wait) -> Result<(), Unserved> {
    holder.source.answer(&holder.terms, &read(name, 0, 1), wait, &mut Vec::new())
}

#[test]
fn a_cached_file_opens_with_no_wait_just_after_another_has() {
    let (_device, holder) = many_sets(&["first", "next"]);
    assert!((0..200).any(|set| {
        first_byte(&holder, &format!("first{set}"), Wait::Yes).unwrap();
        first_byte(&holder, &format!("next{set}"), Wait::No).is_ok()
    }));
}

#[test]
fn an_open_with_no_wait_serves_no_link_no_damage_and_no_withdrawn_file() {
    let (device, holder) = many_sets(&["good", "linked", "rotten"]);
    fs::remove_file(device.folder.join("linked0")).unwrap();
    symlink("good0", device.folder.join("linked0")).unwrap();
    for (name, offset) in [("rotten0", 0), ("rotten1", 39_000)] {
        let file = File::options().write(true).open(device.folder.join(name)).unwrap();
        file.write_all_at(b"rot", offset).unwrap();
    }
    first_byte(&holder, "good0", Wait::Yes).unwrap();
    for name in ["linked0", "rotten0"] {
        assert_eq!(first_byte(&holder, name, Wait::No), Err(Unserved::WouldBlock));
    }
    holder.cat("rotten1").unwrap_err();
    first_byte(&holder, "good1", Wait::Yes).unwrap();
    assert_eq!(first_byte(&holder, "rotten1", Wait::No), Err(Unserved::WouldBlock));
}
