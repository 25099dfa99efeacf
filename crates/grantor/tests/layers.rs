//! The crate's files depend on each other in one direction, so they can be read one at a time.
//!
//! A file depends on each file that it names by a path, and on each whose `impl` block of another
//! file's type has a method that it calls.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// Two files may name each other, such as a module and its child.
const MAX_CYCLE: usize = 2;

/// A file's module path. The crate's root has the empty one.
type Module = Vec<String>;
type Graph = BTreeMap<Module, BTreeSet<Module>>;

#[test]
fn no_large_cycle_of_files() {
    let mut files = BTreeMap::new();
    read_folder(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), &[], &mut files);
    assert!(files.len() > 30);
    let cycle = largest_cycle(&files);
    println!("{} files, and the largest cycle has {}: {cycle:?}", files.len(), cycle.len());
    assert!(cycle.len() <= MAX_CYCLE, "these files all depend on each other: {cycle:?}");
}

#[test]
fn nested_imports_and_methods_close_a_cycle() {
    let files = [
        ("a", "use crate::{d::D, b::{self, B}}; pub struct A;"),
        ("b", "fn go(a: A) { a.do_work() }"),
        ("c", "use super::a::A;\nimpl A {\n    pub fn do_work(&self) {}\n}"),
        ("d", "// crate::a::A\npub struct D;"),
    ];
    let files = files.map(|(name, text)| (vec![name.to_owned()], code_of(text)));
    assert_eq!(largest_cycle(&files.into()), ["a", "b", "c"]);
}

fn read_folder(folder: &Path, parent: &[String], files: &mut BTreeMap<Module, String>) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let name = path.file_stem().unwrap().to_str().unwrap().to_owned();
        let own = Some(name).filter(|name| name != "mod" && name != "lib");
        let module: Module = parent.iter().cloned().chain(own).collect();
        if path.is_dir() {
            read_folder(&path, &module, files);
        } else {
            files.insert(module, code_of(&fs::read_to_string(path).unwrap()));
        }
    }
}

/// Leaves out comments and unit tests.
fn code_of(text: &str) -> String {
    let lines = text.lines().take_while(|line| *line != "#[cfg(test)]");
    lines.filter(|line| !line.trim_start().starts_with("//")).collect::<Vec<_>>().join("\n")
}

fn largest_cycle(files: &BTreeMap<Module, String>) -> Vec<String> {
    let edges = |(module, code): (&Module, &String)| {
        let called = files.iter().filter(|(_, other)| {
            added_methods(other).iter().any(|method| code.contains(&format!(".{method}(")))
        });
        let named = paths(code).into_iter().filter_map(|path| resolve(module, &path, files));
        (module.clone(), named.chain(called.map(|(other, _)| other.clone())).collect())
    };
    let graph: Graph = files.iter().map(edges).collect();
    let reach: Graph = graph.keys().map(|from| (from.clone(), reachable(&graph, from))).collect();
    let cycle = |from: &Module| -> Vec<_> {
        reach[from].iter().filter(|to| reach[*to].contains(from)).map(|to| to.join("::")).collect()
    };
    graph.keys().map(cycle).max_by_key(Vec::len).unwrap_or_default()
}

fn reachable(graph: &Graph, from: &Module) -> BTreeSet<Module> {
    let (mut found, mut next) = (BTreeSet::new(), vec![from]);
    while let Some(module) = next.pop() {
        if found.insert(module.clone()) {
            next.extend(&graph[module]);
        }
    }
    found
}

/// The public methods that `code` adds to types of other files. Names of one word are left out,
/// since many types share those.
fn added_methods(code: &str) -> Vec<&str> {
    let blocks = code.split("\nimpl ").skip(1).filter_map(|block| block.split("\n}").next());
    let foreign = blocks.filter(|block| {
        let name = block.split([' ', '<']).next().unwrap_or_default();
        !block.lines().next().is_some_and(|head| head.contains(" for "))
            && !["struct", "enum"].iter().any(|kind| code.contains(&format!("{kind} {name}")))
    });
    let signatures = foreign.flat_map(str::lines).filter(|line| line.starts_with("    pub"));
    let names = signatures.filter_map(|line| line.split("fn ").nth(1)?.split(['(', '<']).next());
    names.filter(|name| name.contains('_')).collect()
}

/// Every path in `code`, with the braces of imports spelled out.
fn paths(code: &str) -> Vec<Module> {
    let code = code.replace("::{", "::\u{1}").replace("::", ":");
    let (mut found, mut prefixes) = (Vec::new(), Vec::<String>::new());
    for piece in code.split_inclusive(|c: char| !c.is_alphanumeric() && !"_:".contains(c)) {
        let word = piece.trim_end_matches(|c: char| !c.is_alphanumeric() && !"_:".contains(c));
        let path = prefixes.concat() + word;
        if piece.ends_with('\u{1}') {
            prefixes.push(word.to_owned());
        } else if !word.is_empty() && !path.ends_with(':') && path.contains(':') {
            found.push(path.split(':').map(str::to_owned).collect());
        }
        if piece.ends_with('}') {
            prefixes.pop();
        }
    }
    found
}

/// The file that defines what `path` names in `module`, if that is in this crate.
fn resolve(module: &Module, path: &[String], files: &BTreeMap<Module, String>) -> Option<Module> {
    let (mut at, mut inside) = (module.clone(), false);
    for part in path {
        let child = [&at[..], std::slice::from_ref(part)].concat();
        match part.as_str() {
            "crate" => at.clear(),
            "super" => drop(at.pop()),
            "self" => {}
            _ if files.contains_key(&child) => at = child,
            _ => break,
        }
        inside = true;
    }
    Some(at).filter(|at| inside && files.contains_key(at))
}
