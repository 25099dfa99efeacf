//! Gives names to the objects of a store that is set aside, since the library will forget them.

use std::collections::HashSet;
use std::io;
use std::path::Path;

use countdown_content::{OBJECTS, object_path};
use countdown_host::deep;
use countdown_model::Scope;

use crate::copying::{DRAFT, Wanted, copy_if_sound, looks_like};
use crate::laying_out::{self, Placed};
use crate::names::Stored;
use crate::old_tree::TREE;

/// Each costs a look at all of its names.
const MOST_VERSIONS: usize = 16;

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
