//! Brings the folder up to date with a version that is committed. Nothing here is ever undone.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;

use countdown_model::SharePath;
use countdown_model::delivery::{Action, is_a_hidden_name};
use rustix::fs::{AtFlags, Mode, OFlags};

use crate::disowned;
use crate::hidden::Hidden;
use crate::notes::{Entry, Intent, Step};
use crate::renames::{rename_if_free, replace};
use crate::spot::{Spot, names_in, open};
use crate::store::Store;

/// False if the owner has put something else at the path since it was judged, or is writing there. That stays,
/// as an ordinary conflict, and the share is served from the staged file.
pub fn place(store: &Store, step: &Step) -> io::Result<bool> {
    let placed = || match step.action {
        _ if step.removes_folder && !remove_folder(&Spot::find(&store.layout, &step.path)?)? => {
            Ok(false)
        }
        _ if step.only_makes_folders() => {
            // A disk that refuses such a folder must not hold up the deletion for ever.
            Ok(Spot::reach(&store.layout, &step.path).map_or(true, |it| it.seen().is_none()))
        }
        Action::Write(_) => place_file(store, step),
        Action::MakeFolder => {
            let mut spot = Spot::reach(&store.layout, &step.path)?;
            if let Some(kept) = name_to_keep(step, &spot) {
                rename_if_free(spot.at(), spot.beside(kept))?;
            }
            spot.make_folder().map(|()| spot.is_a_folder())
        }
        Action::Delete => {
            let spot = Spot::find(&store.layout, &step.path)?;
            match name_to_keep(step, &spot) {
                Some(kept) => rename_if_free(spot.at(), spot.beside(kept)).map(|()| true),
                None => Ok(spot.seen().is_none()),
            }
        }
    };
    let (path, share) = (&step.path, &store.area.share);
    placed().map_err(|it| io::Error::new(it.kind(), format!("`{path}` of `{share}`: {it}")))
}

/// The hidden name for the file at `spot`, if `step` may take that away.
fn name_to_keep<'a>(step: &'a Step, spot: &Spot) -> Option<&'a str> {
    let (seen, kept) = step.replaces.as_ref()?;
    (spot.seen() == Some(*seen) && !spot.has_a_writer()).then_some(kept)
}

/// False if the owner has put something in it. Its hidden files move up, where a prune or a settling finds them.
pub fn remove_folder(spot: &Spot) -> io::Result<bool> {
    if !(spot.is_last && spot.is_a_folder()) {
        return Ok(true);
    }
    let folder = spot.open()?;
    let is_closed = folder.metadata()?.mode() & 0o011 != 0o011 || has_acl(&folder);
    for name in names_in(&folder)?.iter().filter(|it| is_a_hidden_name(it)) {
        if is_closed {
            make_private(&folder, name);
        }
        match rename_if_free((folder.as_fd(), name.as_ref()), spot.beside(name)) {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) => {}
            moved => moved?,
        }
    }
    match spot.remove_folder() {
        Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => Ok(false),
        removed => removed.map(|()| true),
    }
}

fn has_acl(folder: &File) -> bool {
    rustix::fs::fgetxattr(folder, "system.posix_acl_access", &mut [0_u8; 0]).is_ok()
}

/// For a file that leaves a closed folder. One that has been moved to another real name keeps its mode.
fn make_private(folder: &File, name: &str) {
    if let Ok(file) = open(folder, name, OFlags::NONBLOCK | OFlags::NOCTTY)
        && let Ok(status) = file.metadata()
        && status.nlink() == 1
        && let Err(error) = rustix::fs::fchmod(&file, Mode::from_raw_mode(status.mode() & 0o700))
    {
        tracing::warn!("cannot keep the deleted file `{name}` from other users: {error}");
    }
}

fn place_file(store: &Store, step: &Step) -> io::Result<bool> {
    let (hidden, content) =
        step.staged.as_ref().zip(step.action.content()).ok_or(ErrorKind::InvalidData)?;
    let (staged, spot) =
        (Spot::of_hidden(&store.layout, hidden)?, Spot::reach(&store.layout, &step.path)?);
    let kept = name_to_keep(step, &spot);
    if !spot.is_last {
        return Ok(false);
    } else if spot.seen().is_some() && kept.is_none() {
        // A `get` may have fetched it meanwhile.
        return if spot.has_bytes_of(content)? {
            staged.remove_file().map(|()| true)
        } else {
            Ok(false)
        };
    }
    let rename = |from: &Spot| match kept {
        Some(kept) => replace(from.at(), spot.at(), spot.beside(kept)),
        None => rename_if_free(from.at(), spot.at()),
    };
    let renamed = match rename(&staged) {
        Err(error) if error.kind() == ErrorKind::CrossesDevices => {
            let copy = Hidden { folder: spot.way.clone(), name: hidden.name.clone() };
            copy_to(&staged, &spot.folder, &copy.name)?;
            rename(&Spot::of_hidden(&store.layout, &copy)?).and_then(|()| staged.remove_file())
        }
        renamed => renamed,
    };
    match renamed {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        renamed => renamed.map(|()| true),
    }
}

/// For a disk that has appeared on the file's way since it was staged.
fn copy_to(staged: &Spot, folder: &File, name: &str) -> io::Result<()> {
    let mut original = staged.open()?;
    let status = original.metadata()?;
    rustix::fs::unlinkat(folder, name, AtFlags::empty()).ok();
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let mode = Mode::from_raw_mode(status.mode());
    let mut copy = File::from(rustix::fs::openat(folder, name, flags, mode)?);
    io::copy(&mut original, &mut copy)?;
    copy.set_modified(status.modified()?)?;
    copy.sync_all()
}

/// After a kill in the middle of [`replace`], the staged name has the earlier file.
pub fn keep_exchanged(staged: &Spot, step: &Step) -> io::Result<()> {
    let Some((_, kept)) = &step.replaces else { return Ok(()) };
    match rename_if_free(staged.at(), staged.beside(kept)) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        renamed => renamed,
    }
}

/// Makes the names that the `placed` steps gave durable.
pub fn sync(store: &Store, placed: &[Step]) -> io::Result<()> {
    store.sync_folders_above(placed.iter().map(|it| it.path.clone()))
}

/// Logs whose the `placed` files are, and that only the `remaining` steps of `intent` are left to do.
pub fn conclude(
    store: &Store,
    intent: &Intent,
    placed: &[Step],
    remaining: Vec<Step>,
) -> io::Result<()> {
    let mut entries = Vec::new();
    for step in placed {
        if let (Some(cap), Some(content)) = (step.author, step.action.content()) {
            let (path, spot) = (step.path.path().clone(), Spot::find(&store.layout, &step.path)?);
            entries.push(Entry::Published { cap, path, content, modified: spot.modified() });
        }
        if let Some(paid) = store.paid_folders.lock().get_mut(&step.cap) {
            step.path.path().lineage().for_each(|folder| _ = paid.remove(folder));
        }
    }
    entries.push(intent.with_only(remaining));
    store.log.record(entries)?;
    let replaced = placed.iter().filter(|it| it.replaces.is_some()).map(|it| it.path.path());
    let earlier = store.log.notes().written_at(&BTreeSet::<&SharePath>::from_iter(replaced));
    // After a failure, the next `share` marks them.
    disowned::mark_replaced(&store.area, earlier).ok();
    Ok(())
}
