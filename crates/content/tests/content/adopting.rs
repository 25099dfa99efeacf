use std::fs;
use std::sync::atomic::{AtomicU64, Ordering};

use countdown_content::*;
use countdown_model::Refusal;

use crate::support::*;

fn manifest_of(owner: &Device) -> Manifest {
    owner.library.manifest(SHARE, owner.publish().0.version.root).unwrap()
}

/// The paths that are missing, the bytes that were hashed, and a holder that reads from `mirror`.
fn adopt(mirror: &Device, manifest: &Manifest, items: &[&str]) -> (Vec<String>, u64, Holder) {
    let hashed = AtomicU64::new(0);
    let progress = |now: Progress| hashed.store(now.total_bytes, Ordering::Relaxed);
    let adopted =
        mirror.library.adopt(&reel(), SHARE, manifest, &scope(items), &mirror.folder, progress);
    let missing = adopted.unwrap().missing.iter().map(|(path, _)| path.to_string()).collect();
    (missing, hashed.into_inner(), Holder::new(mirror.server.clone(), manifest.root()))
}

#[test]
fn a_mirror_serves_its_matching_copies_under_the_owners_root() {
    let big = noise(1, 70_000);
    let owner = Device::with(&[
        ("s/\u{e9}", &big),
        ("s/differs", b"abc"),
        ("s/absent", b"x"),
        ("t/other", b"y"),
    ]);
    let mirror = Device::with(&[
        ("s/e\u{301}", &big),
        ("s/differs", b"abd"),
        ("s/extra", b"z"),
        ("t/other", b"y"),
    ]);
    let (missing, _, holder) = adopt(&mirror, &manifest_of(&owner), &["s"]);
    assert_eq!(missing, ["s/absent", "s/differs"]);
    assert_eq!(holder.read("s/\u{e9}", 9000, 9).unwrap().bytes, big[9000..9009]);
    for name in ["s/absent", "s/differs", "t/other"] {
        assert_eq!(holder.cat(name), Err(Refusal::NotHere));
    }
    assert_eq!(holder.cat("s/extra"), Err(Refusal::NoSuchPath(path("s/extra"))));
    assert_eq!(holder.names("s"), ["absent", "differs", "\u{e9}"]);
    assert_eq!(mirror.withdrawn(), [""; 0]);
}

#[test]
fn adopting_adds_up_across_folders_and_versions_without_rehashing() {
    let owner = Device::with(&[("a", &noise(1, 9000)), ("b", b"bb")]);
    let mut mirror = Device::with(&[("a", &noise(1, 9000))]);
    let first = manifest_of(&owner);
    let (missing, _, holder) = adopt(&mirror, &first, &["."]);
    assert_eq!((missing, holder.cat("b")), (vec!["b".into()], Err(Refusal::NotHere)));

    mirror.folder = mirror.dir.path().join("fetched");
    mirror.write("b", b"bb");
    let (missing, hashed, _) = adopt(&mirror, &first, &["."]);
    assert_eq!((missing.len(), hashed), (0, 2));
    assert_eq!(holder.cat("b").unwrap(), "bb");

    owner.write("b", b"new");
    let (missing, hashed, holder) = adopt(&mirror, &manifest_of(&owner), &["."]);
    assert_eq!((missing, hashed), (vec!["b".into()], 0));
    assert_eq!(holder.read("a", 5000, 9).unwrap().bytes, noise(1, 9000)[5000..5009]);
}

#[test]
fn a_copy_that_was_lost_is_missing_again_and_served_once_fetched() {
    let manifest = manifest_of(&Device::with(&[("a", b"abc")]));
    let mirror = Device::with(&[("a", b"abc")]);
    let holder = adopt(&mirror, &manifest, &["."]).2;
    fs::remove_file(mirror.folder.join("a")).unwrap();
    assert_eq!(holder.cat("a"), Err(Refusal::Unreadable(path("a"))));
    assert_eq!(adopt(&mirror, &manifest, &["."]).0, ["a"]);
    mirror.write("a", b"abc");
    assert_eq!(adopt(&mirror, &manifest, &["."]).0, [""; 0]);
    assert_eq!(holder.cat("a").unwrap(), "abc");
}
