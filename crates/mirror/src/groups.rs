//! A store outside its home belongs to one group for good.
//!
//! A copy of a home has the same key, and its links lead to the same stores. In a rehearsed restore that
//! copy is in another group, whose ledger does not know what the first still needs. Nothing tells it from a
//! real restore. So in any new group a device makes a store of its own, with links to the same objects.
//!
//! ```text
//! mirrors/SHARE/                       the store of the group that `.countdown-store/home` names first
//! mirrors/SHARE/group-ID/              that of each other group, on the same disk
//! HOME/stores/SHARE                    the name of the one in use, which is empty for the first
//! ```
//!
//! A store inside the home is copied with it, and so follows it into any group.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use countdown_content::Library;
use countdown_host::{durable, files};
use countdown_model::{GroupId, Name, Refusal};
use countdown_wire::Home;

use crate::own_names::{OwnNames, names_in};
use crate::store::Store;
use crate::{ShareRecords, local};

const NESTED: &str = "group-";
/// Release 0.7 also wrote a home's inode and path there.
const GROUP_MARK: &str = "home";

/// The group whose store `own` is. `None` if any may use it.
pub(crate) fn group_of_store(own: &OwnNames) -> Option<GroupId> {
    if own.is_nested() {
        return own.place.file_name()?.to_str()?.strip_prefix(NESTED)?.parse().ok();
    }
    let text = fs::read(own.marks().join(GROUP_MARK)).ok().filter(|_| !own.lies_in_own_home())?;
    str::from_utf8(text.split(|byte| *byte == b' ').next()?).ok()?.parse().ok()
}

/// Gives a store that no group has yet to `group`. A full disk gets that later.
pub(crate) fn give(own: &OwnNames, group: GroupId) {
    if group_of_store(own).is_none() && !own.lies_in_own_home() && !own.is_anothers() {
        let mark = own.marks().join(GROUP_MARK);
        // A full disk or a kill may have left it empty.
        let file = File::options().write(true).create(true).truncate(false).open(&mark);
        let written = file.and_then(|mut it| write!(it, "{group} ").and_then(|()| it.sync_all()));
        written.and_then(|()| durable::sync_path(&mark)).ok();
    }
}

pub(crate) fn group_of_home(home: &Home) -> Option<GroupId> {
    Some(home.roster().ok()??.group)
}

/// Has the home use its own group's store, which gets all that the last one has. It waits
/// for the disk, and is safe to kill and to repeat.
pub(crate) fn follow(home: &Home, share: &Name) -> Result<(), Refusal> {
    if store_to_move_to(home, share).is_none() {
        return Ok(());
    }
    let choice = Library::store_choice(home.path(), share);
    let lock = || {
        files::private_folder(&choice.with_file_name(""))?;
        // No share's name has a space.
        File::create(choice.with_file_name("a lock")).and_then(|it| it.lock().map(|()| it))
    };
    let _alone = lock().map_err(local)?;
    let Some(next) = store_to_move_to(home, share) else { return Ok(()) };
    let last = Store(home).own_names(share);
    // A home from a backup may not know of the store that it has since made.
    let is_made = !choice.exists() && next.marks().exists();
    let moved = if is_made { Ok(()) } else { last.link_into(&next, GROUP_MARK) };
    moved.and_then(|()| choose(home, share, &next)).map_err(|error| {
        Refusal::LocalFault(format!(
            "its store is another group's, and it cannot make its own in `{}`: {error}",
            next.store.display()
        ))
    })
}

/// Like [`follow`], for a name that has passed to another owner. The new store gets nothing.
pub(crate) fn begin_anew(home: &Home, share: &Name) -> io::Result<()> {
    let Some(group) = group_of_home(home) else { return Ok(()) };
    let next = nested(home, share, &format!("{NESTED}{group}"));
    fs::create_dir_all(next.marks())?;
    choose(home, share, &next)
}

fn store_to_move_to(home: &Home, share: &Name) -> Option<OwnNames> {
    let (store, group) = (Store(home), group_of_home(home)?);
    let (last, own) = (store.own_names(share), nested(home, share, &format!("{NESTED}{group}")));
    let is_settled = last.place == own.place || !(last.is_another_groups() || own.store.exists());
    if is_settled || store.require_in_reach(share).is_err() || last.is_another_devices() {
        return None;
    }
    let first = nested(home, share, "");
    Some(if own.store.exists() || first.is_another_groups() { own } else { first })
}

fn choose(home: &Home, share: &Name, store: &OwnNames) -> io::Result<()> {
    let name = store.place.file_name().filter(|_| store.is_nested()).unwrap_or_default();
    let choice = Library::store_choice(home.path(), share);
    files::replace(&choice, name.as_encoded_bytes())?;
    durable::sync_path(&choice)
}

fn nested(home: &Home, share: &Name, name: &str) -> OwnNames {
    let place = Store(home).place_of(share);
    OwnNames::new(home, share, if name.is_empty() { place } else { place.join(name) })
}

/// Every store of `share` that the home leads to, but the one in use.
pub(crate) fn unused_stores(home: &Home, share: &Name) -> Vec<OwnNames> {
    let mut names = names_in(&Store(home).place_of(share)).unwrap_or_default();
    names.retain(|it| is_nested_name(it));
    names.sort();
    let all = [String::new()].into_iter().chain(names).map(|it| nested(home, share, &it));
    let in_use = Store(home).share(share);
    all.filter(|it| it.place != in_use).collect()
}

fn is_nested_name(name: &str) -> bool {
    let group = name.strip_prefix(NESTED).and_then(|it| it.split(' ').next());
    group.is_some_and(|it| it.parse::<GroupId>().is_ok())
}

/// What other groups have stored of `share` on this device, and no command of this group deletes. That
/// includes a store from before a restore that this group has never used. It waits for the disk.
pub fn other_groups_folders(home: &Home, share: &Name) -> Vec<PathBuf> {
    let mut stores = unused_stores(home, share);
    let in_use = Store(home).own_names(share);
    if in_use.is_another_groups() || ShareRecords::new(home).is_left_over(share) {
        stores.insert(0, in_use);
    }
    stores.iter().filter(|it| !it.is_another_devices()).flat_map(OwnNames::to_delete).collect()
}

/// An `unshare` is not done while there are any.
pub(crate) fn require_no_other(home: &Home, share: &Name) -> Result<(), Refusal> {
    let folders = other_groups_folders(home, share);
    let folders = Vec::from_iter(folders.iter().map(|it| in_stores(home, it)));
    if folders.is_empty() {
        Ok(())
    } else {
        Err(Refusal::Unavailable(describe_other_groups(&folders)))
    }
}

/// Says what to do about such `folders`, which are in a device's `HOME/mirrors`.
pub fn describe_other_groups(folders: &[String]) -> String {
    let folders = folders.iter().map(|it| format!("`mirrors/{}`", countdown_model::escape(it)));
    format!(
        "another group's copy stays in its home; if that group is gone for good, delete {}",
        Vec::from_iter(folders).join(" and ")
    )
}

/// How `folder` is named in `HOME/mirrors`.
pub fn in_stores(home: &Home, folder: &Path) -> String {
    folder.strip_prefix(Store(home).top()).unwrap_or(folder).to_string_lossy().into()
}
