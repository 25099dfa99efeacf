//! The names in a store that concern the tree of releases up to 0.7. See [`crate::old_tree`].

use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

use countdown_host::durable;
use countdown_model::Hash;

use crate::disks::names_in;

pub(crate) const TREE: &str = "newest";
pub(crate) const TWINS: &str = "twins";
/// The tree while it is taken apart.
pub(crate) const GOING: &str = ".countdown-old-tree";
/// How the names of the folders in a store begin that have what is left of a tree.
pub(crate) const SET_ASIDE: &str = "newest set aside ";
/// For whoever looks for the tree. Under the tree's own name, `cp -a` would take it and succeed.
pub(crate) const NOTE: &str = "where-is-newest.txt";
const NOTE_TEXT: &str = "A mirror keeps no `newest` folder.
For a plain copy, run this on the mirror:  countdown mirror export SHARE DEST
For a copy that stays up to date:          countdown get CAP DEST --delete --watch
";

/// Whether an entry of a store with this name belongs to such a tree.
pub(crate) fn is_of_tree(name: &str) -> bool {
    [TREE, TWINS, GOING].contains(&name) || label(name).is_some()
}

/// The version that a label names, and whether the tree was whole.
pub(crate) fn label(name: &str) -> Option<(Hash, bool)> {
    let (state, root) = name.split_once('-').filter(|it| ["shows", "updating"].contains(&it.0))?;
    Some((root.parse().ok()?, state == "shows"))
}

pub(crate) fn leave_note(store: &Path) {
    if !store.join(NOTE).exists() {
        fs::write(store.join(NOTE), NOTE_TEXT).ok();
    }
}

/// Release 0.4 could prune a store down to its tree, which nothing then tells from a user's folder. So
/// such a tree is renamed, as it would pass for the newest version.
pub(crate) fn set_aside_if_alone(store: &Path, is_own: impl Fn(&str) -> bool) -> io::Result<()> {
    let names = names_in(store)?;
    let is_old =
        |it: &String| [TREE, TWINS].contains(&&**it) || it.starts_with(SET_ASIDE) || is_own(it);
    if store.join(TREE).exists() && names.iter().all(is_old) {
        set_aside(store, TREE)
    } else {
        Ok(())
    }
}

pub(crate) fn set_aside(store: &Path, name: &str) -> io::Result<()> {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
    let aside: PathBuf = store.join(format!("{SET_ASIDE}{now}"));
    fs::rename(store.join(name), &aside)?;
    tracing::warn!("files of its old tree that no version has are now in `{}`", aside.display());
    durable::sync_path(&aside)
}
