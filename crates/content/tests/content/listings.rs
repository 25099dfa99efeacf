use countdown_content::*;
use countdown_model::Refusal;
use countdown_model::read::Operation;
use proptest::prelude::*;

use crate::support::*;

fn frames(numbers: impl Iterator<Item = u32>) -> impl Iterator<Item = String> {
    numbers.map(|number| format!("plate.{number:06}.exr"))
}

#[test]
fn a_hundred_thousand_frames_take_a_few_pages_and_one_is_read_without_the_rest() {
    let holder = Holder::of_names(frames(0..100_000));
    assert!((2..=7).contains(&holder.pages("").unwrap().len()));
    assert!(holder.names("").into_iter().eq(frames(0..100_000)));
    assert!(holder.ask(&read("plate.054321.exr", 0, MIB)).unwrap().len() < 1024);

    let most = holder.within(&["plate.%06d.exr@17-60000"]);
    assert!(most.pages("").unwrap().len() > 1);
    assert!(most.names("").into_iter().eq(frames(17..=60_000)));
}

#[test]
fn a_page_of_scattered_entries_still_fits_an_operation() {
    let names: Vec<String> = (0..120_000).map(|n| format!("f.{:05}.{}", n / 8, n % 8)).collect();
    let holder = Holder::of_names(&names).within(&["f.%05d.3@0-99999"]);
    assert!(holder.pages("").unwrap().len() > 1);
    assert!(holder.names("").iter().eq(names.iter().skip(3).step_by(8)));
}

#[test]
fn a_whole_folder_cannot_be_passed_off_with_entries_missing() {
    let holder = Holder::of_names(["a", "b", "c", "d"]);
    let tail = holder.ask(&list("", 1)).unwrap();
    assert!(holder.verify_page("", 1, &tail).is_ok());
    assert!(holder.verify_page("", 0, &tail).is_err());
    assert!(holder.verify_page("", 2, &tail).is_err());
    assert!(
        holder.verify_page("", 0, &holder.within(&["a", "c"]).ask(&list("", 0)).unwrap()).is_err()
    );
    assert!(matches!(holder.ask(&list("", 4)), Err(Refusal::BadInput(_))));
    assert!(matches!(holder.ask(&list("", u64::MAX)), Err(Refusal::BadInput(_))));
}

#[test]
fn a_page_is_free_only_for_a_holder_that_has_all_that_it_shows() {
    let items = ["a/in", "b"];
    let within = |names: &[&str]| Holder::of_names(names).within(&items);
    let first = within(&["a/in/1", "b/2", "c"]);
    let is_free = |later: &Holder, text: &str| {
        let page = first.verify_page(text, 0, &first.ask(&list(text, 0)).unwrap()).unwrap();
        let same_as = Some(page.fingerprint(&scope(&items), &path(text)));
        later.ask(&Operation::List { path: path(text), cursor: 0, same_as }).is_ok()
    };
    let free = |later: Holder| ["", "a", "a/in", "b", "b/2"].map(|text| is_free(&later, text));
    assert_eq!(free(within(&["a/in/1", "a/out", "b/2", "d"])), [true; 5]);
    assert_eq!(free(within(&["a/in/1", "a/in/3", "b/2"])), [true, false, false, true, true]);
    assert_eq!(free(within(&["a/in/1", "b/2/x"])), [false, true, true, false, false]);
}

#[test]
fn listing_a_file_proves_its_entry() {
    let holder = Holder::of_names(["a/b"]);
    let body = holder.ask(&list("a/b", 0)).unwrap();
    assert_eq!(holder.verify_page("a/b", 0, &body), Ok(Listing::File(FileEntry::of(b"a/b"))));
}

#[test]
fn no_reply_carries_a_name_or_hash_from_outside_the_scope() {
    let holder =
        Holder::of_names(["d/open", "d/secret-file", "secret-folder/x"]).within(&["d/open"]);
    for operation in [list("", 0), list("d", 0), list("d/open", 0), read("d/open", 0, 9)] {
        let body = holder.ask(&operation).unwrap();
        assert!(!contains(&body, b"secret"));
        assert!(!contains(&body, &FileEntry::of(b"d/secret-file").hash.0));
    }
}

#[test]
fn the_proofs_of_two_versions_do_not_tell_which_hidden_files_stayed_the_same() {
    let proof = |last| Holder::of_names(["a", "b", "c", last]).ask(&read("a", 0, 0)).unwrap();
    let (old, new) = (proof("d"), proof("e"));
    // Past the file's own size and hash, nothing as long as a salt recurs.
    assert!(old[40..].windows(16).all(|window| !contains(&new, window)));
}

#[test]
fn no_flipped_bit_or_cut_in_a_page_gives_wrong_entries() {
    let whole = Holder::of_names(["d/a", "d/b/x", "d/c", "d/d", "d/e", "f"]);
    for holder in [whole.within(&["d/b/x", "d/e"]), whole] {
        let right = holder.pages("d").unwrap().remove(0);
        for body in mutations(&holder.ask(&list("d", 0)).unwrap()) {
            match holder.verify_page("d", 0, &body) {
                Ok(Listing::Page { entries, .. }) => assert_eq!(entries, right),
                other => assert!(other.is_err()),
            }
        }
    }
}

proptest! {
    #[test]
    fn a_walk_sees_what_the_scope_reveals_and_costs_what_was_measured(
        files in prop::collection::btree_set("([ab]\\.?/){0,3}f[0-9]", 0..40),
        items in prop::collection::vec("([ab]\\.?/){0,2}(a|b|f[0-9]|f%d@2-6|f1/x)", 1..5),
    ) {
        let source = std::sync::Arc::new(MemorySource::new());
        let root = source.add(SHARE, files.iter().map(|name| (path(name), "x".into()))).unwrap().root;
        let items: Vec<&str> = items.iter().map(String::as_str).collect();
        let holder = Holder::new(source.clone(), root).within(&items);

        let (mut seen, mut folders, mut units) = (Vec::new(), vec![path("")], 0);
        while let Some(folder) = folders.pop() {
            let pages = holder.pages(folder.as_str()).unwrap();
            units += pages.len();
            for entry in pages.into_iter().flatten() {
                let child = folder.join(&entry.name).unwrap();
                prop_assert!(holder.terms.scope.reveals(&child));
                if entry.kind.is_folder() { folders.push(child) } else { seen.push(child.to_string()) }
            }
        }
        seen.sort();
        prop_assert!(seen.iter().eq(files.iter().filter(|name| holder.terms.scope.covers(&path(name)))));
        let measure = source.manifest(SHARE, root).unwrap().measure(&holder.terms.scope);
        prop_assert_eq!((measure.files, measure.reads), (seen.len() as u64, (units + seen.len()) as u64));
    }
}
