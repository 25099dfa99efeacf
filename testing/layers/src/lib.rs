//! Finds cycles among the files of a crate. Without one, they can be read one at a time.
//!
//! A file depends on each file that defines something that it names by a path, and on each whose
//! `impl` block of another file's type has a method that it calls. This reads text as `rustfmt`
//! leaves it, and knows no types, so it tells methods apart only by their names.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// A file's module path. The crate's root has the empty one.
type Module = Vec<String>;
type Graph = BTreeMap<Module, BTreeSet<Module>>;

/// The files of one crate.
#[derive(Default)]
pub struct Files(BTreeMap<Module, File>);

struct File {
    /// Without comments, unit tests and re-exports.
    code: String,
    /// The paths that it re-exports.
    exports: Vec<Module>,
}

impl Files {
    /// Reads a crate's `src` folder.
    pub fn read(folder: &Path) -> Self {
        let mut files = Self::default();
        files.read_folder(folder, &[]);
        files
    }

    pub fn add(&mut self, module: Module, text: &str) {
        let text = text.split("#[cfg(test)]\nmod tests {").next().unwrap_or_default();
        let (mut code, mut exports, mut is_export) = (String::new(), String::new(), false);
        for line in text.lines().filter(|line| !line.trim_start().starts_with("//")) {
            is_export |= line.starts_with("pub") && line.split(' ').nth(1) == Some("use");
            *(if is_export { &mut exports } else { &mut code }) += &format!("\n{line}");
            is_export &= !line.ends_with(';');
        }
        self.0.insert(module, File { code, exports: paths(&exports) });
    }

    /// Each largest set of files that all depend on each other, as their names with spaces between.
    pub fn cycles(&self) -> BTreeSet<String> {
        let graph = self.graph();
        let reach: Graph = graph.keys().map(|it| (it.clone(), reachable(&graph, it))).collect();
        let cycle = |from: &Module| {
            let names = reach[from].iter().filter(|to| reach[*to].contains(from)).map(name);
            Some(names.collect::<Vec<_>>()).filter(|all| all.len() > 1).map(|all| all.join(" "))
        };
        graph.keys().filter_map(cycle).collect()
    }

    /// For each file of `cycle`, the others of it that it depends on.
    pub fn explain(&self, cycle: &str) -> String {
        let is_in = |module: &&Module| cycle.split(' ').any(|it| it == name(module));
        let line = |(from, to): (&Module, &BTreeSet<Module>)| {
            let to: Vec<_> = to.iter().filter(|to| is_in(to) && *to != from).map(name).collect();
            format!("  {} -> {}\n", name(from), to.join(" "))
        };
        self.graph().iter().filter(|(from, _)| is_in(from)).map(line).collect()
    }

    fn read_folder(&mut self, folder: &Path, parent: &[String]) {
        for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
            let name = path.file_stem().unwrap().to_str().unwrap().to_owned();
            let own = Some(name).filter(|name| !["mod", "lib", "main"].contains(&name.as_str()));
            let module: Module = parent.iter().cloned().chain(own).collect();
            if path.is_dir() {
                self.read_folder(&path, &module);
            } else if path.extension() == Some("rs".as_ref()) && !path.ends_with("tests.rs") {
                self.add(module, &fs::read_to_string(path).unwrap());
            }
        }
    }

    fn graph(&self) -> Graph {
        let added = self.0.iter().map(|(module, file)| (module, added_methods(&file.code)));
        let added: Vec<_> = added.collect();
        let edges = |(module, File { code, .. }): (&Module, &File)| {
            let joined: String = code.lines().map(str::trim).collect();
            let calls = |(owner, method): &(&str, &str)| {
                let on_self = joined.contains(&format!("self.{method}("))
                    && impl_blocks(code).any(|(name, _)| name == *owner);
                on_self || (code.contains(&format!(".{method}(")) && self.is_telling(method))
            };
            let called = added.iter().filter(|(_, methods)| methods.iter().any(calls));
            let named = paths(code).into_iter().filter_map(|path| self.resolve(module, &path));
            (module.clone(), named.chain(called.map(|(other, _)| (*other).clone())).collect())
        };
        self.0.iter().map(edges).collect()
    }

    /// Whether the name alone shows which method is meant. Many types share the names of one word.
    fn is_telling(&self, method: &str) -> bool {
        let defining = self.0.values().filter(|file| file.code.contains(&format!("fn {method}(")));
        method.contains('_') && defining.count() == 1
    }

    /// The file that defines what `path` names in `module`, if that is in this crate.
    fn resolve(&self, module: &Module, path: &[String]) -> Option<Module> {
        let (mut at, mut inside) = (module.clone(), false);
        for part in path {
            let child = [&at[..], std::slice::from_ref(part)].concat();
            match part.as_str() {
                "crate" => at.clear(),
                "super" => drop(at.pop()),
                "self" => {}
                _ if self.0.contains_key(&child) => at = child,
                _ if !inside => return None,
                _ => match self.0.get(&at)?.exports.iter().find(|it| it.last() == Some(part)) {
                    Some(export) => return self.resolve(&at, export),
                    None => break,
                },
            }
            inside = true;
        }
        Some(at).filter(|at| self.0.contains_key(at))
    }
}

fn name(module: &Module) -> String {
    if module.is_empty() { "crate".into() } else { module.join("::") }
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

/// Each `impl` block, with the name of its type.
fn impl_blocks(code: &str) -> impl Iterator<Item = (&str, &str)> {
    code.split("\nimpl").skip(1).filter_map(|rest| {
        let block = rest.split("\n}").next()?;
        let head = block.split(" {").next()?.rsplit(" for ").next()?;
        let head = if head.starts_with('<') { head.split_once("> ")?.1 } else { head.trim_start() };
        Some((head.split('<').next()?, block))
    })
}

/// The public methods that `code` adds to types of other files, each after the name of its type.
fn added_methods(code: &str) -> Vec<(&str, &str)> {
    let defined = |name: &str| {
        let mut heads = ["struct", "enum"].iter().flat_map(|kind| code.split(kind).skip(1));
        heads.any(|rest| rest.split([' ', '<', '(', ';']).nth(1) == Some(name))
    };
    let mut methods = Vec::new();
    for (owner, block) in impl_blocks(code).filter(|(name, _)| !defined(name)) {
        let heads = block.lines().filter(|line| line.starts_with("    pub"));
        let names = heads.filter_map(|line| line.split("fn ").nth(1)?.split(['(', '<']).next());
        methods.extend(names.map(|name| (owner, name)));
    }
    methods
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
