//! Takes one file or link out of its name. It is first moved aside, where no later save can reach
//! it, and is looked at again there. So a save that came after the last look is never lost.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;

use countdown_content::KEPT_PREFIX;
use countdown_model::SharePath;
use rustix::fs::{AtFlags, OFlags, RenameFlags, renameat, renameat_with, unlinkat};
use rustix::io::Errno;

use super::guard::{Guard, child_of};
use super::marks::{Claim, Key};
use super::options::Kept;
use super::record::Place;
use super::working::{WORKING_PREFIX, look, names_in, open_in, rename_if_free};

const ASIDE: &str = ".aside";
/// Leaves room for the rest of a kept name, where names have at most 255 bytes.
const MAX_KEPT_STEM: usize = 230;

/// A hidden name in a folder. It has the key of the path's marks, for a later run to judge what a
/// kill has left there.
struct Aside {
    name: String,
    /// Tells other downloads that this is no leftover.
    _busy: File,
}

impl Aside {
    fn new(folder: &OwnedFd, place: Place) -> io::Result<Self> {
        let busy = open_in(folder, ".", OFlags::DIRECTORY)?;
        busy.try_lock_shared().ok();
        let (key, unique) = (hex::encode(place.key()), rand::random::<u64>());
        Ok(Self { name: format!("{WORKING_PREFIX}{key}-{unique:016x}{ASIDE}"), _busy: busy })
    }
}

/// The place that `name` stands for, if something was moved aside to it.
pub(super) fn aside_for(name: &OsStr) -> Option<Place> {
    let middle = name.to_str()?.strip_prefix(WORKING_PREFIX)?.strip_suffix(ASIDE)?;
    Some(Place::from_key(Key::try_from(hex::decode(middle.split_once('-')?.0).ok()?).ok()?))
}

/// Gives `name` a free name beside `path`, and returns that one's path. Nothing publishes one that `is_hidden`.
fn rename_beside(
    folder: &OwnedFd,
    name: &OsStr,
    path: &SharePath,
    is_hidden: bool,
) -> io::Result<String> {
    let stem = &path.name()[..path.name().floor_char_boundary(MAX_KEPT_STEM)];
    let above = &path.as_str()[..path.as_str().len() - path.name().len()];
    let mut number = 0_u64;
    loop {
        number += 1;
        let kept = match is_hidden {
            true => format!("{KEPT_PREFIX}{number}.{stem}"),
            false => format!("{stem}.kept-{number}"),
        };
        match rename_if_free(folder, name, kept.as_ref()) {
            Err(Errno::EXIST) => {}
            renamed => return Ok(renamed.map(|()| format!("{above}{kept}"))?),
        }
    }
}

impl Guard {
    /// Gives `name` to what `make` puts under the name that it is told, in place of a file or link.
    /// Gives false if that one is from a later version, and stays.
    pub fn replace(
        &self,
        folder: &OwnedFd,
        name: &str,
        path: &SharePath,
        make: impl FnOnce(&str) -> Result<(), Errno>,
    ) -> io::Result<bool> {
        let place = self.place(path);
        let overwrites = self.rules().overwrites;
        let seen = if overwrites { self.see(folder, name.as_ref(), place)? } else { None };
        let is_users = seen.is_some_and(|it| it.claim == Claim::None);
        let Some(permit) = self.later.permit(path)? else { return Ok(false) };
        let aside = Aside::new(folder, place)?;
        make(&aside.name)?;
        let replaced = if overwrites && !seen.is_some_and(|it| self.is_unmirrored(place, it)) {
            renameat(folder, &aside.name, folder, name).map_err(io::Error::from).map(|()| {
                self.changes.lock().own_work.overwritten.extend(is_users.then(|| path.clone()));
            })
        } else {
            match renameat_with(folder, &aside.name, folder, name, RenameFlags::EXCHANGE) {
                Ok(()) => {
                    drop(permit);
                    return self
                        .dispose(folder, aside.name.as_ref(), place, path, Some(name))
                        .map(|()| true);
                }
                // The name is free again, or the file system cannot exchange two.
                Err(Errno::NOENT | Errno::INVAL | Errno::NOSYS) => {
                    self.replace_in_two_steps(folder, &aside.name, name, path)
                }
                Err(error) => Err(error.into()),
            }
        };
        replaced.inspect_err(|_| _ = unlinkat(folder, &aside.name, AtFlags::empty())).map(|()| true)
    }

    /// Deletes the file or link `name` if the copy wrote it, and gives whether the name is free.
    /// With a claim of at least `movable` it is kept under another name.
    pub fn take_away(
        &self,
        folder: &OwnedFd,
        name: &OsStr,
        path: &SharePath,
        movable: Claim,
    ) -> io::Result<bool> {
        let place = self.place(path);
        let aside = Aside::new(folder, place)?;
        let hidden = OsStr::new(&aside.name);
        let Some(permit) = self.later.permit(path)? else { return Ok(false) };
        self.on_leaving(path);
        match renameat(folder, name, folder, hidden) {
            Err(Errno::NOENT) => return Ok(true),
            moved => moved?,
        }
        drop(permit);
        let seen = self.see_afresh(folder, hidden, place);
        match seen {
            Ok(None) => {}
            Ok(Some(seen)) if seen.claim == Claim::Written && !seen.is_folder => {
                let may_be_last = self.is_unmirrored(place, seen) && !self.has_placed(seen);
                self.delete_or_shelve(folder, hidden, path, may_be_last)?;
                self.on_deleted(place, seen);
            }
            Ok(Some(seen)) if seen.claim >= movable && !seen.is_folder => {
                self.keep(folder, hidden, path)?;
            }
            _ => {
                if rename_if_free(folder, hidden, name).is_err() {
                    self.keep(folder, hidden, path)?;
                }
                return seen.map(|_| false);
            }
        }
        Ok(true)
    }

    /// Gives `name`, which was at `path`, another name beside that, and reports it.
    pub fn keep(&self, folder: &OwnedFd, name: &OsStr, path: &SharePath) -> io::Result<()> {
        rename_beside(folder, name, path, self.later.may_publish()).map(|it| self.on_kept(path, it))
    }

    /// Deals with what killed downloads have left aside in the folder `path`, which has `names`.
    pub fn finish_asides(
        &self,
        folder: &OwnedFd,
        path: &SharePath,
        names: &[impl AsRef<OsStr>],
    ) -> io::Result<()> {
        let mut asides =
            names.iter().filter_map(|it| Some((it, aside_for(it.as_ref())?))).peekable();
        if asides.peek().is_none() || open_in(folder, ".", OFlags::DIRECTORY)?.try_lock().is_err() {
            return Ok(());
        }
        // Nobody was at work, so whatever is still there of those names is a leftover.
        let beside = names_in(folder)?;
        let beside: Vec<_> = beside.iter().filter_map(|name| child_of(path, name)).collect();
        for (name, place) in asides {
            let was = beside.iter().find(|it| self.place(it).key() == place.key()).cloned();
            let Some(was) = was.or_else(|| child_of(path, "file".as_ref())) else { continue };
            match self.dispose(folder, name.as_ref(), place, &was, None) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                disposed => disposed?,
            }
        }
        Ok(())
    }

    fn replace_in_two_steps(
        &self,
        folder: &OwnedFd,
        new: &str,
        name: &str,
        path: &SharePath,
    ) -> io::Result<()> {
        let place = self.place(path);
        let old = Aside::new(folder, place)?;
        match renameat(folder, name, folder, &old.name) {
            Ok(()) | Err(Errno::NOENT) => {}
            Err(error) => return Err(error.into()),
        }
        let named = rename_if_free(folder, new.as_ref(), name.as_ref());
        if named.is_ok() || rename_if_free(folder, old.name.as_ref(), name.as_ref()).is_err() {
            self.dispose(folder, old.name.as_ref(), place, path, Some(name))?;
        }
        Ok(named?)
    }

    /// Deletes what was moved `aside` from `path` if the copy wrote it, and otherwise keeps it. The
    /// `successor` is the name of what has taken its place, if that is known.
    fn dispose(
        &self,
        folder: &OwnedFd,
        aside: &OsStr,
        place: Place,
        path: &SharePath,
        successor: Option<&str>,
    ) -> io::Result<()> {
        let date = |name| Some(look(folder, name).ok()??).map(|it| (it.st_mtime, it.st_mtime_nsec));
        match self.see_afresh(folder, aside, place) {
            Ok(None) => Ok(()),
            Ok(Some(seen)) if seen.claim == Claim::Written && !seen.is_folder => {
                let may_be_last = self.is_unmirrored(place, seen)
                    && successor.is_none_or(|it| {
                        self.goes_back(place, seen, date(it.as_ref()) < date(aside))
                    });
                self.delete_or_shelve(folder, aside, path, may_be_last)?;
                self.on_replaced(place, seen);
                Ok(())
            }
            _ => self.keep(folder, aside, path),
        }
    }

    /// For a file that the copy wrote, and has moved `aside` from `path`. It stays if it `may_be_last`.
    fn delete_or_shelve(
        &self,
        folder: &OwnedFd,
        aside: &OsStr,
        path: &SharePath,
        may_be_last: bool,
    ) -> io::Result<()> {
        if !may_be_last {
            return Ok(unlinkat(folder, aside, AtFlags::empty())?);
        }
        // The top may be on another disk.
        let kept_as = match self.shelf.as_ref().and_then(|it| it.take(folder, aside, path).ok()) {
            Some(shelved) => shelved,
            None => rename_beside(folder, aside, path, true)?,
        };
        self.changes.lock().own_work.shelved.insert(path.clone());
        self.on_kept(path, kept_as);
        Ok(())
    }

    fn on_kept(&self, path: &SharePath, kept_as: String) {
        let kept = Kept { path: path.as_str().into(), kept_as, may_be_another_shares: false };
        self.changes.lock().kept.push(kept);
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::super::guard::Rules;
    use super::super::marks::{Identity, Mark};
    use super::*;

    #[test]
    fn a_save_after_the_last_look_is_kept_and_named() {
        let top = tempfile::tempdir().unwrap();
        let (at, path) = (|name: &str| top.path().join(name), "shot".parse().unwrap());
        let rules = Rules {
            overwrites: false,
            adopts: false,
            needs_record: true,
            is_shared: false,
            ignores_case: false,
        };
        let guard = Guard::new(Default::default(), rules, Default::default());
        let folder = File::open(top.path()).unwrap().into();
        fs::write(at("shot"), "first").unwrap();
        let file = File::open(at("shot")).unwrap();
        let hash = countdown_content::FileEntry::of_file(&file, 5).unwrap().hash;
        guard.mark(&path, Mark::file(hash).written(Identity::of(&file).unwrap()));
        assert!(guard.may_replace(&folder, "shot", &path).unwrap());

        fs::write(at("shot"), "saved").unwrap();
        assert!(!guard.take_away(&folder, "shot".as_ref(), &path, Claim::Written).unwrap());
        let make = |name: &str| fs::write(at(name), "second").map_err(|_| Errno::IO);
        guard.replace(&folder, "shot", &path, make).unwrap();
        let texts = ["shot", "shot.kept-1"].map(|name| fs::read_to_string(at(name)).unwrap());
        assert_eq!(texts, ["second", "saved"]);
        assert_eq!(guard.changes.lock().kept[0].kept_as, "shot.kept-1");
    }
}
