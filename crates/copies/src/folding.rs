//! Disks that ignore case, where two paths of a share can be one name.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::os::fd::OwnedFd;

use countdown_model::SharePath;
use rustix::fs::{AtFlags, OFlags, unlinkat};

use super::working::{look, names_in, open_in, private_stem};

/// What the names that such a disk takes for one have in common.
pub(super) fn fold(name: &str) -> String {
    let upper = |letter: char| match letter.to_uppercase() {
        mut one if one.len() == 1 => one.next().unwrap_or(letter),
        _ => letter,
    };
    name.chars().map(upper).flat_map(char::to_lowercase).collect()
}

/// Whether `folder` ignores case. If no name in it can show that, one is made if it `may_write`.
pub(super) fn ignores_case(folder: &OwnedFd, may_write: bool) -> io::Result<bool> {
    let names: BTreeSet<_> = names_in(folder)?.into_iter().collect();
    for name in &names {
        let others = [name.to_ascii_uppercase(), name.to_ascii_lowercase()];
        let Some(other) = others.iter().find(|it| !names.contains(*it)) else { continue };
        let is_found = look(folder, other)?.is_some();
        if look(folder, name)?.is_some() {
            return Ok(is_found);
        }
    }
    let (name, new) = (format!("{}.part", private_stem()), OFlags::CREATE | OFlags::EXCL);
    // Where no file can be made, no name can be mistaken.
    let Some(probe) = may_write.then(|| open_in(folder, &name, OFlags::RDWR | new).ok()).flatten()
    else {
        return Ok(false);
    };
    probe.try_lock().ok();
    let found = look(folder, name.to_ascii_uppercase().as_ref());
    drop(probe);
    unlinkat(folder, name, AtFlags::empty()).ok();
    Ok(found?.is_some())
}

/// The groups of `paths` that are in one folder and differ only in case.
pub(super) fn look_alike<'a>(paths: impl Iterator<Item = &'a SharePath>) -> Vec<Vec<SharePath>> {
    let mut groups = HashMap::<_, BTreeSet<_>>::new();
    for path in paths {
        let folder = &path.as_str()[..path.as_str().len() - path.name().len()];
        groups.entry((folder, fold(path.name()))).or_default().insert(path);
    }
    let groups = groups.into_values().filter(|group| group.len() > 1);
    groups.map(|group| group.into_iter().cloned().collect()).collect()
}
