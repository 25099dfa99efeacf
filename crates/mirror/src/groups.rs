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
use std::io;

use countdown_content::Library;
use countdown_host::{durable, files};
use countdown_model::{GroupId, Name, Refusal};
use countdown_wire::Home;

use crate::disks::names_in;
use crate::local;
use crate::own_names::{GROUP_MARK, NESTED, OwnNames, group_of_home};
use crate::store::Store;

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
