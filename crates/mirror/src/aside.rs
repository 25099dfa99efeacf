//! Sets a store aside, and gives its objects names, since the library will forget them.

use std::collections::HashSet;
use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

use countdown_content::{Library, OBJECTS, object_path};
use countdown_host::{deep, durable};
use countdown_model::{Name, Refusal, Scope};
use countdown_wire::Home;

use crate::copying::{DRAFT, Wanted, copy_if_sound, looks_like};
use crate::laying_out::{self, Placed};
use crate::names::Stored;
use crate::store::Store;
use crate::tree_names::TREE;
use crate::{groups, local};

/// Each costs a look at all of its names.
const MOST_VERSIONS: usize = 16;

/// Durably puts what was kept for `share` out of reach of that name. Deletes nothing.
pub(crate) fn set_store_aside(
    home: &Home,
    share: &Name,
    versions: &[Stored],
) -> Result<(), Refusal> {
    let store = Store(home);
    store.require_in_reach(share)?;
    let (top, now) = (store.top(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
    let folder = store.share(share);
    if store.own_names(share).is_another_groups() {
        groups::begin_anew(home, share).map_err(local)?;
    } else if folder.exists() {
        // No share's name has a space.
        let name = folder.file_name().unwrap_or_default().display();
        let aside = folder.with_file_name(format!("{name} set aside {}", now.as_millis()));
        tracing::warn!(%share, "has another owner now; its copy is in {}", aside.display());
        // First, as a kill in between would leave no names. An old tree has them already.
        if !folder.join(TREE).exists() && folder.join(OBJECTS).exists() {
            name_objects(&folder, versions);
        }
        fs::rename(folder, aside).map_err(local)?;
    }
    if top.exists() {
        durable::sync_path(&top).map_err(local)?;
    }
    Library::open(home.library_dir())?.clear_inventory(share)?;
    store.set_adopted(share, None)
}

/// The first of `versions` becomes the folder `newest` in `aside`. Each other gets a folder, named after its
/// root, with the files that no later one has. It does what the disk allows.
pub(crate) fn name_objects(aside: &Path, versions: &[Stored]) {
    let mut named = HashSet::new();
    for (index, version) in versions.iter().take(MOST_VERSIONS).enumerate() {
        let Ok(manifest) = version.manifest(&Scope::everything()) else { continue };
        let top = aside.join(if index == 0 { TREE.into() } else { version.root.to_string() });
        let all = laying_out::places(&manifest, &Scope::everything(), &top);
        if index == 0 {
            laying_out::make_all_but_files(&all).ok();
        }
        for Placed { kind, place, .. } in &all {
            let Some(entry) = kind.file() else { continue };
            let source = aside.join(OBJECTS).join(object_path(entry.hash).as_str());
            let is_first = named.insert(entry.hash);
            if (is_first || index == 0) && source.exists() && deep::look(place).is_err() {
                name(&Wanted { source, place: place.clone(), entry }, is_first, aside).ok();
            }
        }
        if index == 0 {
            laying_out::finish(&all).ok();
        }
    }
}

/// A further name is a copy, or an edit of one file would change another. Without room it is a link too.
fn name(file: &Wanted, is_first: bool, aside: &Path) -> io::Result<()> {
    deep::make_folders(&file.place.with_file_name(""))?;
    let link = || deep::link(&file.source, &file.place);
    let copy = || match copy_if_sound(file, &aside.join(DRAFT), drop)? {
        true => Ok(()),
        false => Err(io::ErrorKind::InvalidData.into()),
    };
    match is_first && looks_like(&deep::look(&file.source)?, file.entry) {
        true => link().or_else(|_| copy()),
        false => copy().or_else(|_| link()),
    }
}
