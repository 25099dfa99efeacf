//! No crate gains a cycle among its files.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use countdown_layers::Files;

/// The cycles that are left. Each line has a crate's folder, a colon and the cycle's files.
const KNOWN: &str = include_str!("known-cycles.txt");

#[test]
fn every_cycle_is_known_and_every_known_one_is_still_there() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let inside = |parent: &'static str| {
        let entries = fs::read_dir(root.join(parent)).unwrap().map(|it| it.unwrap().file_name());
        entries.map(move |name| format!("{parent}/{}", name.display()))
    };
    let crates = inside("crates").chain(inside("testing")).chain([".".to_owned()]);
    let crates = Vec::from_iter(crates.filter(|it| root.join(it).join("Cargo.toml").exists()));
    assert!(crates.len() > 20, "{crates:?}");

    let mut known: BTreeSet<_> = KNOWN.lines().filter(|line| !line.starts_with('#')).collect();
    let mut faults = String::new();
    for folder in crates {
        let files = Files::read(&root.join(&folder).join("src"));
        for cycle in files.cycles() {
            let line = format!("{folder}: {cycle}");
            if !known.remove(line.as_str()) {
                faults += &format!("new or changed: {line}\n{}", files.explain(&cycle));
            }
        }
    }
    faults.extend(known.iter().map(|line| format!("gone or changed: {line}\n")));
    assert!(faults.is_empty(), "the cycles differ from known-cycles.txt:\n{faults}");
}

fn cycles(texts: &[(&str, &str)]) -> Vec<String> {
    let mut files = Files::default();
    for (name, text) in texts {
        files.add(name.split_terminator("::").map(Into::into).collect(), text);
    }
    files.cycles().into_iter().collect()
}

#[test]
fn nested_imports_and_methods_close_a_cycle() {
    let files = [
        ("a", "use crate::{d::D, b::{self, B}};\npub struct A;"),
        ("b", "fn go(a: A) { a.do_work() }"),
        ("c", "use super::a::A;\nimpl A {\n    pub fn do_work(&self) {}\n}"),
        ("d", "// crate::a::A\npub struct D;"),
    ];
    assert_eq!(cycles(&files), ["a b c"]);
}

#[test]
fn a_re_export_leads_to_the_file_that_defines_the_name() {
    let root = ("", "pub use a::A;\npub use b::{\n    B,\n};");
    assert!(cycles(&[root, ("a", "use crate::B;"), ("b", "")]).is_empty());
    assert_eq!(cycles(&[root, ("a", "use crate::B;"), ("b", "use crate::A;")]), ["a b"]);
}

#[test]
fn a_method_of_one_word_counts_where_it_is_called_on_its_own_type() {
    let child = ("b", "use crate::a::A;\nimpl A {\n    pub fn go(&self) {}\n}");
    let owner =
        "pub struct A;\nimpl A {\n    fn run(&self) {\n        self\n            .go()\n    }\n}";
    assert_eq!(cycles(&[("a", owner), child]), ["a b"]);
    assert!(cycles(&[("a", "pub struct A;\nfn run(other: B) { other.go() }"), child]).is_empty());
}
