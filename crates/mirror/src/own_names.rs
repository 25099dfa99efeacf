//! What a mirror has made in a share's store. The store may lie on a disk that its user also uses, in a
//! folder that was there before. Nothing else in it is deleted, changed, linked to or counted.

use std::collections::HashSet;
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use countdown_content::STORES;
use countdown_model::Hash;

use crate::deep;
use crate::disks::is_mount_point;
use crate::label::Label;

pub(crate) const TREE: &str = "newest";
pub(crate) const TWINS: &str = "twins";
/// The name under which a file or link is made, before it is renamed into the tree.
pub(crate) const DRAFT: &str = ".countdown-draft";
/// The same in releases before 0.5.
const OLD_DRAFT: &str = "draft";
/// An empty folder that shows the names of a [`crate::tree`] to be the mirror's. So does a version's folder.
const MARK: &str = ".countdown-store";
/// How the names of the folders begin that say which group a store was compared with.
pub(crate) const KNOWN_TO: &str = "known to ";

/// The entries of `store` that a mirror has made, its mark first. The store need not exist.
pub(crate) fn list(store: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(store) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let (mut own, mut of_tree, mut is_mirrors) = (Vec::new(), Vec::new(), false);
    for entry in entries {
        let entry = entry?;
        let Ok(name) = entry.file_name().into_string() else { continue };
        if name == MARK || (name.parse::<Hash>().is_ok() && !entry.file_type()?.is_file()) {
            is_mirrors = true;
            own.push(entry.path());
        } else if name.starts_with(KNOWN_TO) {
            own.push(entry.path());
        } else if is_of_tree(&name) {
            of_tree.push(entry.path());
        }
    }
    // Release 0.4 could prune a store down to its tree.
    let is_mirrors = is_mirrors || (!of_tree.is_empty() && lies_in_a_home(store));
    own.extend(of_tree.into_iter().filter(|_| is_mirrors));
    own.sort_by_key(|it| !it.ends_with(MARK));
    Ok(own)
}

/// Call it before making or changing anything in `store`. Refuses if a tree would replace the user's files.
pub(crate) fn claim(store: &Path) -> io::Result<()> {
    if store.join(MARK).exists() {
        return Ok(());
    }
    fs::create_dir_all(store)?;
    let own = list(store)?;
    let is_old_store = lies_in_a_home(store);
    for entry in fs::read_dir(store)? {
        let entry = entry?;
        let (Ok(name), path) = (entry.file_name().into_string(), entry.path()) else { continue };
        if is_old_store && is_draft(&name, OLD_DRAFT) && !entry.file_type()?.is_dir() {
            fs::remove_file(path).ok();
        } else if is_of_tree(&name) && !own.contains(&path) {
            let why =
                format!("`{}` is not known to be this mirror's; move it away", path.display());
            return Err(io::Error::other(why));
        }
    }
    // A full disk gets it later.
    fs::create_dir(store.join(MARK)).ok();
    Ok(())
}

/// [`deep::walk`] through what a mirror has made in `store`, but for its [`Label`], which is no content.
pub(crate) fn walk(
    store: &Path,
    mut visit: impl FnMut(&Path, &Metadata) -> io::Result<bool>,
) -> io::Result<()> {
    let is_label =
        |it: &PathBuf| it.file_name().and_then(|it| Label::named(it.to_str()?)).is_some();
    let own = HashSet::<PathBuf>::from_iter(list(store)?.into_iter().filter(|it| !is_label(it)));
    deep::walk(store, |path, found| {
        Ok((path.parent() != Some(store) || own.contains(path)) && visit(path, found)?)
    })
}

/// Whether no link or mount leads from a home to `store`, so that nobody else had it before.
fn lies_in_a_home(store: &Path) -> bool {
    let Ok(store) = store.canonicalize() else { return false };
    let Some(top) = store.parent().filter(|it| it.ends_with(STORES)) else { return false };
    let home = top.with_file_name("");
    home.join("library/bound").exists() && !is_mount_point(top) && !is_mount_point(&store)
}

/// Whether an update of the tree may make or delete the entry of a store with this name.
fn is_of_tree(name: &str) -> bool {
    [TREE, TWINS].contains(&name) || Label::named(name).is_some() || is_draft(name, DRAFT)
}

fn is_draft(name: &str, stem: &str) -> bool {
    let number = name.strip_prefix(stem).and_then(|rest| rest.strip_prefix('-'));
    name == stem || number.is_some_and(|it| it.parse::<u8>().is_ok())
}
