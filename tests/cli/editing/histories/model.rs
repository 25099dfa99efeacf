//! What the manual says that a `submit` does, given all that has happened. It knows nothing of the code.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Every save has a text of its own.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct File {
    pub text: String,
    pub executable: bool,
}

pub type Files = BTreeMap<String, File>;
/// `None` is a deletion.
pub type Changes = BTreeMap<String, Option<File>>;

#[derive(Default)]
pub struct Share {
    pub files: Files,
    /// Who made the last change of each path.
    last: BTreeMap<String, String>,
    /// The texts that some version has taken from each path.
    past: BTreeSet<(String, String)>,
}

/// How a `submit` may end.
#[derive(Debug, PartialEq)]
pub enum Due {
    Success,
    Refusal(String),
    /// The manual allows a question.
    Either,
}

pub fn files_in(top: &Path) -> Files {
    let (mut files, mut folders) = (Files::new(), vec![top.to_owned()]);
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let (path, status) = (entry.path(), entry.metadata().unwrap());
            if entry.file_name().to_str().unwrap().starts_with(".countdown") {
            } else if status.is_dir() {
                folders.push(path);
            } else {
                let (text, mode) =
                    (fs::read_to_string(&path).unwrap(), status.permissions().mode());
                let name = path.strip_prefix(top).unwrap().to_str().unwrap().into();
                files.insert(name, File { text, executable: mode & 0o100 != 0 });
            }
        }
    }
    files
}

/// All below `top`, empty or not.
pub fn folders_in(top: &Path) -> BTreeSet<String> {
    let (mut all, mut waiting) = (BTreeSet::new(), vec![top.to_owned()]);
    while let Some(folder) = waiting.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            if entry.file_name() != ".countdown" && entry.file_type().unwrap().is_dir() {
                all.insert(entry.path().strip_prefix(top).unwrap().to_str().unwrap().into());
                waiting.push(entry.path());
            }
        }
    }
    all
}

pub fn differences(from: &Files, to: &Files) -> Changes {
    let differing = from.keys().chain(to.keys()).filter(|it| from.get(*it) != to.get(*it));
    differing.map(|it| (it.clone(), to.get(it).cloned())).collect()
}

pub fn changed(mut files: Files, changes: &Changes) -> Files {
    for (path, file) in changes {
        match file {
            Some(file) => files.insert(path.clone(), file.clone()),
            None => files.remove(path),
        };
    }
    files
}

impl Share {
    /// For the `changes` of a copy that last had `base`. It has also had the `lost` texts, until the share lost them.
    pub fn due(
        &self,
        who: &str,
        (base, lost): (&Files, &BTreeSet<String>),
        changes: &Changes,
    ) -> Due {
        let is_news =
            |(path, file): &(&String, &Option<File>)| self.files.get(*path) != file.as_ref();
        let writes = changes.iter().filter(is_news).any(|it| it.1.is_some());
        let after = changed(self.files.clone(), changes);
        let mut due = Due::Success;
        for change @ (path, file) in changes {
            let is_as_fetched = self.files.get(path) == base.get(path);
            if !is_as_fetched && (is_news(&change) || (file.is_none() && writes)) {
                return Due::Refusal(format!("someone has changed `{path}`"));
            }
            let nests = |other: &String| is_below(other, path) || is_below(path, other);
            if file.is_some() && after.keys().any(nests) {
                return Due::Refusal(format!("someone's file is in the way of `{path}`"));
            } else if !is_as_fetched && self.files.keys().any(nests) {
                due = Due::Either;
            }
            let Some(file) = file.as_ref().filter(|_| is_news(&change)) else { continue };
            if lost.contains(&file.text) && base.get(path).is_none_or(|it| it.text != file.text) {
                return Due::Refusal(format!("`{path}` is a new name of a deleted file"));
            } else if self.past.contains(&(path.clone(), file.text.clone())) {
                let is_a_chmod = self.files.get(path).is_some_and(|it| it.text == file.text);
                if self.last[path] != who && !is_a_chmod {
                    return Due::Refusal(format!("`{path}` goes back"));
                }
                due = Due::Either;
            }
        }
        due
    }

    pub fn has_had(&self, path: &str, file: &File) -> bool {
        self.past.contains(&(path.into(), file.text.clone()))
    }

    pub fn publish(&mut self, who: &str, changes: &Changes) {
        for (path, _) in changes.iter().filter(|it| self.files.get(it.0) != it.1.as_ref()) {
            self.past.extend(self.files.get(path).map(|it| (path.clone(), it.text.clone())));
            self.last.insert(path.clone(), who.into());
        }
        self.files = changed(std::mem::take(&mut self.files), changes);
    }
}

pub fn is_below(path: &str, folder: &str) -> bool {
    path.strip_prefix(folder).is_some_and(|it| it.starts_with('/'))
}
