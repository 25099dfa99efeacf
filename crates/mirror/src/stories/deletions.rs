use countdown_model::upkeep::Leave;

use super::{Mirror, write};

#[test]
fn a_deletion_takes_only_the_objects_and_partial_files_that_no_remaining_version_has() {
    let mut mirror = Mirror::new();
    let long = "long".repeat(9000);
    let first = mirror.complete(&[("plate", &long), ("cut", "cut 1")]);
    let second = mirror.complete(&[("moved", &long), ("cut", "cut 2")]);
    mirror.hear_of(&[("coming", "coming")]);
    write(&mirror.object("coming").with_extension("part"), "com");
    write(&mirror.object("overwritten").with_extension("part"), "over");
    assert!(!mirror.forget(".", &[first], Leave::None).has_withheld);
    assert_eq!(mirror.objects(), format!("com, cut 2, {long}"));
    mirror.restart();
    assert!(mirror.read(second, "moved") == Some(long));
}

#[test]
fn the_last_whole_version_stays_until_another_copy_of_the_newest_is_found() {
    let mirror = Mirror::new();
    let whole = mirror.complete(&[("cut", "cut 1")]);
    let newest = mirror.hear_of(&[("cut", "never fetched")]);
    assert!(mirror.forget(".", &[whole], Leave::None).has_withheld);
    assert_eq!(mirror.objects(), "cut 1");
    assert!(!mirror.forget(".", &[whole], Leave::Elsewhere(newest)).has_withheld);
    assert_eq!(mirror.objects(), "");
}

#[test]
fn a_file_outside_a_mirrors_paths_goes_only_if_the_copy_that_was_found_has_it() {
    let mirror = Mirror::new();
    mirror.complete(&[("a/f", "a"), ("b/f", "b 1")]);
    let newest = mirror.complete(&[("a/f", "a"), ("b/f", "b 2")]);
    assert!(mirror.forget("a", &[], Leave::None).has_withheld);
    assert_eq!(mirror.objects(), "a, b 1, b 2");
    mirror.forget("a", &[], Leave::Elsewhere(newest));
    assert_eq!(mirror.objects(), "a, b 1");
    mirror.forget("a", &[], Leave::LastCopy);
    assert_eq!(mirror.objects(), "a");
}

#[test]
fn a_narrowed_mirror_refuses_its_former_paths_once_it_has_pruned() {
    let mirror = Mirror::new();
    let wide = mirror.complete(&[("kept/f", "one"), ("former/f", "two")]);
    let narrow = mirror.hear_of(&[("kept/f", "one"), ("former/f", "two"), ("other", "three")]);
    assert_eq!(mirror.read(narrow, "other"), None);
    mirror.forget("kept", &[wide], Leave::Elsewhere(narrow));
    assert_eq!(mirror.read(narrow, "kept/f").unwrap(), "one");
    assert_eq!(mirror.read(narrow, "former/f"), None);
}
