use countdown_content::*;
use countdown_model::read::Operation;
use countdown_model::{Outcome, Refusal, Scope};

use crate::support::*;

fn build(key: u8, files: &[&str], folders: &[&str]) -> Result<Manifest, Refusal> {
    let files = files.iter().map(|name| (path(name), FileEntry::of(name.as_bytes())));
    Manifest::build(&[key; 32], files, folders.iter().map(|name| path(name)))
}

#[test]
fn the_root_depends_on_the_key_and_the_rows_but_not_on_their_order() {
    let root = |key, files, folders| build(key, files, folders).unwrap().root();
    assert_eq!(root(1, &["a/b", "c"], &[]), root(1, &["c", "a/b"], &["a", ""]));
    assert_ne!(root(1, &["a/b", "c"], &[]), root(2, &["a/b", "c"], &[]));
    assert_ne!(root(1, &["a/b", "c"], &[]), root(1, &["a/b", "c"], &["empty"]));
}

#[test]
fn a_path_cannot_be_both_a_file_and_a_folder_or_come_twice() {
    for (files, folders) in
        [(&["a", "a/b"][..], &[][..]), (&["a/b", "a"], &[]), (&["a"], &["a"]), (&["a", "a"], &[])]
    {
        let refusal = build(1, files, folders).unwrap_err();
        assert!(refusal.to_string().contains("`a` is listed twice"), "{refusal}");
    }
    assert!(build(1, &[""], &[]).is_err());
}

#[test]
fn unsafe_names_are_refused_when_parsed_whatever_the_root() {
    for bad in ["../x", "/x", "a//b", "a/b", "..", ".", "a\0b"] {
        let good = "z".repeat(bad.len());
        let manifest = build(1, &[&good], &[]).unwrap();
        let mut encoded = manifest.encoded();
        // After the folder's length, key, index and time, and the name's length.
        encoded[8 + 32 + 33 + 1 + 2..][..bad.len()].copy_from_slice(bad.as_bytes());
        let refusal = Manifest::decode(manifest.root(), &encoded).unwrap_err();
        assert!(refusal.to_string().contains("is not a name"), "{bad:?}: {refusal}");
    }
}

#[test]
fn a_link_that_could_lead_out_is_refused_when_parsed_whatever_the_root() {
    let device = Device::with(&[]);
    std::os::unix::fs::symlink("zzzz", device.folder.join("link")).unwrap();
    let holder = device.publish().1;
    let root = holder.terms.root;
    for bad in ["/etc", "../x", "a/.."] {
        let plant = |mut bytes: Vec<u8>| {
            let at = bytes.windows(4).position(|it| it == b"zzzz").unwrap();
            bytes[at..at + 4].copy_from_slice(bad.as_bytes());
            bytes
        };
        let encoded = plant(device.library.manifest(SHARE, root).unwrap().encoded());
        assert!(Manifest::decode(root, &encoded).unwrap_err().to_string().contains("lead out"));
        for listed in ["", "link"] {
            let page = plant(holder.ask(&list(listed, 0)).unwrap().into());
            assert!(
                holder.verify_page(listed, 0, &page).unwrap_err().to_string().contains("lead out")
            );
        }
    }
}

#[test]
fn no_flipped_bit_changes_a_time_a_spelling_or_a_link() {
    let device = Device::with(&[("e\u{301}/a\u{301}", b"x")]);
    std::os::unix::fs::symlink("../up", device.folder.join("e\u{301}/link")).unwrap();
    let holder = device.publish().1;
    for listed in ["", "\u{e9}", "\u{e9}/\u{e1}", "\u{e9}/link"] {
        let verify = |body: &[u8]| {
            verify_page(holder.terms.root, &holder.terms.scope, &path(listed), 0, body)
        };
        let body = holder.ask(&list(listed, 0)).unwrap();
        let right = verify(&body).unwrap();
        assert!(mutations(&body).filter_map(|body| verify(&body).ok()).all(|it| it == right));
    }
}

#[test]
fn a_changed_manifest_is_refused_or_means_the_same() {
    let manifest = build(1, &["a/b", "a/c", "d"], &["e/f"]).unwrap();
    let entries = |manifest: &Manifest| manifest.entries(&Scope::everything()).collect::<Vec<_>>();
    assert_eq!(entries(&Manifest::decode(manifest.root(), &manifest.encoded()).unwrap()).len(), 6);
    for encoded in mutations(&manifest.encoded()) {
        if let Ok(decoded) = Manifest::decode(manifest.root(), &encoded) {
            assert_eq!(entries(&decoded), entries(&manifest));
        }
    }
}

#[test]
fn another_root_is_refused_clearly() {
    let (manifest, other) = (build(1, &["a"], &[]).unwrap(), build(1, &["b"], &[]).unwrap());
    assert_eq!(
        Manifest::decode(other.root(), &manifest.encoded()).unwrap_err().outcome(),
        Outcome::Corrupt
    );
}

#[test]
fn only_a_mirror_may_copy_the_manifest_and_it_comes_in_pieces() {
    let mut holder = Holder::of_names((0..30_000).map(|n| format!("d{}/e/f{n}", n % 7)));
    assert!(matches!(holder.ask(&Operation::Manifest { offset: 0 }), Err(Refusal::Denied(_))));
    holder.terms.for_mirror = true;
    let piece = |offset: usize| holder.ask(&Operation::Manifest { offset: offset as u64 });
    let (first, second) = (piece(0).unwrap(), piece(MIB).unwrap());
    assert!(matches!(piece(MIB + second.len()), Err(Refusal::BadInput(_))));
    let copy = Manifest::decode(holder.terms.root, &[first, second].concat()).unwrap();
    assert_eq!(copy.version().files, 30_000);
}

#[test]
fn a_scope_is_measured_in_files_bytes_and_reads() {
    let sized = |name, size| (path(name), FileEntry { size, ..FileEntry::of(b"") });
    let rows =
        [sized("s/a", 0), sized("s/b", MIB as u64), sized("s/c", MIB as u64 + 1), sized("t/d", 5)];
    let manifest = Manifest::build(&[1; 32], rows, []).unwrap();
    let expected =
        Measure { files: 3, folders: 2, bytes: 2 * MIB as u64 + 1, blocks: 4, reads: 2 + 4 };
    assert_eq!(manifest.measure(&scope(&["s"])), expected);
}

#[test]
fn a_scope_item_that_matches_nothing_is_named() {
    let manifest = build(1, &["s/p.0004.exr"], &["empty"]).unwrap();
    assert_eq!(manifest.first_unmatched(&scope(&["empty", "s/p.%04d.exr@1-9"])), None);
    for item in ["typo", "s/p.%04d.exr@5-9", "t/p.%04d.exr@1-9"] {
        assert_eq!(manifest.first_unmatched(&scope(&["empty", item])).unwrap(), item);
    }
}
