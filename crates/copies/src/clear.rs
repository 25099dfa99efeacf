//! Deletes what the copy wrote at or below one name, and frees a name that a version needs.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use countdown_host::durable;
use countdown_model::SharePath;
use rustix::fs::{AtFlags, OFlags, unlinkat};
use rustix::io::Errno;

use super::displace::aside_for;
use super::guard::{Guard, Seen, child_of};
use super::marks::Claim;
use super::working::{discard, hold, is_folder, look, names_in, open_in, working_stem};

/// How often, and how far apart, a folder is cleared while another download is still in it.
const CLEARINGS: (usize, Duration) = (20, Duration::from_millis(50));

/// What is at or below one name. In both lists a folder stands for all that is in it.
#[derive(Default)]
pub(super) struct Cleared {
    pub deleted: Vec<SharePath>,
    /// What was equal to the share's, and stays because the copy did not write it.
    pub left: Vec<SharePath>,
}

/// A folder that is being cleared.
struct Level {
    name: OsString,
    path: SharePath,
    seen: Seen,
    /// The least claim to it or to anything in it so far.
    least: Claim,
    waiting: Vec<OsString>,
    /// The lengths of the two lists when it was entered.
    before: (usize, usize),
}

impl Guard {
    /// Whether what `folder` has under `name`, if anything, may give way to the share's `path`.
    /// A folder that holds anything of the user's never does.
    pub fn may_replace(&self, folder: &OwnedFd, name: &str, path: &SharePath) -> io::Result<bool> {
        if self.passes_over(path) {
            return Ok(false);
        }
        let takes_files = self.rules().overwrites || self.rules().adopts;
        let least =
            if self.rules().is_shared && !takes_files { Claim::Written } else { Claim::Found };
        let may = match look(folder, name.as_ref())? {
            Some(found) if takes_files && !is_folder(&found) => !self.spares(path)?,
            _ => self.claim_to_all(folder, name.as_ref(), path)? >= least,
        };
        if !may {
            self.in_the_way.lock().insert(path.clone());
        }
        Ok(may)
    }

    /// Like [`Self::may_replace`], for a path that is a folder in the share. False if it is one
    /// here too, as another download may have made it just now.
    pub fn may_become_folder(
        &self,
        at: &OwnedFd,
        name: &str,
        path: &SharePath,
    ) -> io::Result<bool> {
        let is_one = || io::Result::Ok(look(at, name.as_ref())?.as_ref().is_some_and(is_folder));
        let may = !is_one()? && self.may_replace(at, name, path)?;
        if is_one()? {
            self.in_the_way.lock().remove(path);
            return Ok(false);
        }
        Ok(may)
    }

    /// The least claim to anything at or below `name`.
    pub fn claim_to_all(&self, at: &OwnedFd, name: &OsStr, path: &SharePath) -> io::Result<Claim> {
        self.clear(at, name, path, false, &mut Cleared::default())
    }

    /// Frees `name` of a folder that [may be replaced](Self::may_replace), or gives false.
    pub fn free_of_folder(&self, at: &OwnedFd, name: &str, path: &SharePath) -> io::Result<bool> {
        for _ in 0..CLEARINGS.0 {
            if !look(at, name.as_ref())?.as_ref().is_some_and(is_folder) {
                return Ok(true);
            }
            let mut cleared = Cleared::default();
            let least = self.clear(at, name.as_ref(), path, true, &mut cleared);
            self.report_deleted(cleared.deleted);
            match least? {
                Claim::Written if look(at, name.as_ref())?.is_none() => return Ok(true),
                Claim::Written => std::thread::sleep(CLEARINGS.1),
                Claim::Found => return self.keep(at, name.as_ref(), path).map(|()| true),
                Claim::Listed | Claim::Unlabelled | Claim::None => break,
            }
        }
        Ok(false)
    }

    /// Frees `name` of a file or link that [may be replaced](Self::may_replace), for a folder.
    pub fn free_for_folder(&self, at: &OwnedFd, name: &str, path: &SharePath) -> io::Result<()> {
        let kept = self.changes.lock().kept.len();
        let is_free = if self.rules().overwrites {
            let Some(_permit) = self.later.permit(path)? else { return Ok(()) };
            match unlinkat(at, name, AtFlags::empty()) {
                Err(Errno::NOENT | Errno::ISDIR) => false,
                unlinked => unlinked.map(|()| true)?,
            }
        } else {
            let movable = if self.rules().adopts { Claim::None } else { Claim::Found };
            self.take_away(at, name.as_ref(), path, movable)?
        };
        if is_free && !self.changes.lock().kept[kept..].iter().any(|it| it.path == path.as_str()) {
            self.report_deleted(vec![path.clone()]);
        }
        Ok(())
    }

    pub fn report_deleted(&self, paths: Vec<SharePath>) {
        self.changes.lock().deleted.extend(paths.iter().map(|path| path.as_str().into()));
    }

    /// Finds what the copy wrote at or below `name`, and deletes it if `for_real`. Gives the least
    /// claim to anything there. Only one folder is open at a time, however deep they go.
    pub fn clear(
        &self,
        top: &OwnedFd,
        name: &OsStr,
        path: &SharePath,
        for_real: bool,
        out: &mut Cleared,
    ) -> io::Result<Claim> {
        let (mut levels, mut open) = (Vec::<Level>::new(), Some(top.try_clone()?));
        let mut next = Some((name.to_owned(), path.clone()));
        loop {
            let claim = if let (Some((name, path)), Some(folder)) = (next.take(), &open) {
                match self.see(folder, &name, self.place(&path))? {
                    None => Claim::Written,
                    Some(_) if self.passes_over(&path) => Claim::None,
                    Some(seen) if seen.is_folder && seen.claim > Claim::None => {
                        open = enter(folder, &name)?;
                        let (waiting, least) = match &open {
                            Some(inner) => self.contents(inner, &path, for_real)?,
                            None => (Vec::new(), Claim::Written),
                        };
                        let before = (out.deleted.len(), out.left.len());
                        levels.push(Level { name, path, seen, least: seen.claim, waiting, before });
                        least
                    }
                    Some(seen) => self.clear_file(folder, &name, path, seen, for_real, out)?,
                }
            } else {
                let level = levels.pop().expect("a folder is being cleared");
                if let Some(inner) = open.take().filter(|_| for_real)
                    && level.least != Claim::Written
                    && out.deleted.len() > level.before.0
                {
                    durable::sync_folder(&inner.into())?;
                }
                open = Some(top.try_clone()?);
                for above in &levels {
                    open = open.map_or(Ok(None), |folder| enter(&folder, &above.name))?;
                }
                self.leave(open.as_ref(), level, for_real, out)?
            };
            let Some(level) = levels.last_mut() else { return Ok(claim) };
            level.least = level.least.min(claim);
            while next.is_none()
                && let Some(name) = level.waiting.pop()
            {
                next = child_of(&level.path, &name).map(|path| (name, path));
                level.least = if next.is_some() { level.least } else { Claim::None };
            }
        }
    }

    /// The names in `folder` that are not a download's, and the least claim to those that are.
    fn contents(
        &self,
        folder: &OwnedFd,
        path: &SharePath,
        for_real: bool,
    ) -> io::Result<(Vec<OsString>, Claim)> {
        let mut names = names_in(folder)?;
        if for_real && names.iter().any(|name| aside_for(name).is_some()) {
            self.finish_asides(folder, path, &names)?;
            names = names_in(folder)?;
        }
        let (mut others, mut least) = (Vec::new(), Claim::Written);
        for name in names.into_iter().filter(|name| aside_for(name).is_none()) {
            match working_stem(folder, &name) {
                None => others.push(name),
                Some(stem) if for_real && discard(folder, stem) => {}
                Some(stem) if !for_real && hold(folder, stem).is_ok() => {}
                Some(_) => least = Claim::None,
            }
        }
        Ok((others, least))
    }

    fn clear_file(
        &self,
        folder: &OwnedFd,
        name: &OsStr,
        path: SharePath,
        seen: Seen,
        for_real: bool,
        out: &mut Cleared,
    ) -> io::Result<Claim> {
        match seen.claim {
            Claim::Written | Claim::Found if self.spares(&path)? => return Ok(Claim::None),
            Claim::Written
                if for_real && !self.take_away(folder, name, &path, Claim::Written)? =>
            {
                return Ok(Claim::None);
            }
            Claim::Written => {
                self.deleted.lock().extend(for_real.then(|| path.clone()));
                out.deleted.push(path);
            }
            Claim::Found => out.left.push(path),
            Claim::None if seen.is_held_open && for_real => self.still_open.lock().push(path),
            Claim::None if for_real && !seen.is_folder && self.has_had_a_file(&path) => {
                self.changes.lock().own_work.stranded.insert(path);
            }
            Claim::Unlabelled if for_real && !self.spares(&path)? => {
                self.take_away(folder, name, &path, Claim::Unlabelled)?;
                let kept = &mut self.changes.lock().kept;
                if let Some(kept) = kept.iter_mut().rfind(|it| it.path == path.as_str()) {
                    kept.may_be_another_shares = true;
                }
            }
            Claim::Listed | Claim::Unlabelled | Claim::None => {}
        }
        Ok(seen.claim)
    }

    /// Deletes the folder of `level` in `above`, if all of it was the copy's.
    fn leave(
        &self,
        above: Option<&OwnedFd>,
        level: Level,
        for_real: bool,
        out: &mut Cleared,
    ) -> io::Result<Claim> {
        if level.least == Claim::Found {
            out.left.truncate(level.before.1);
            out.left.push(level.path);
        } else if level.least == Claim::Written {
            let above = above.filter(|_| for_real);
            // A file that is to take its name has its own row.
            if above.is_some() && !self.has_marked_a_file(&level.path) {
                self.on_leaving(&level.path);
            }
            match above.map(|above| unlinkat(above, &level.name, AtFlags::REMOVEDIR)) {
                None => {}
                Some(Ok(()) | Err(Errno::NOENT)) => {
                    self.on_deleted(self.place(&level.path), level.seen);
                    self.deleted.lock().push(level.path.clone());
                }
                // The user has just put something there, or another download is still at work in
                // it and will delete it.
                Some(Err(Errno::NOTEMPTY | Errno::EXIST | Errno::BUSY | Errno::NOTDIR)) => {
                    return Ok(level.least);
                }
                Some(Err(error)) => return Err(error.into()),
            }
            out.deleted.truncate(level.before.0);
            out.deleted.push(level.path);
        }
        Ok(level.least)
    }
}

/// `None` if it is no folder any more.
fn enter(above: &OwnedFd, name: &OsStr) -> io::Result<Option<OwnedFd>> {
    match open_in(above, name, OFlags::DIRECTORY) {
        Ok(folder) => Ok(Some(folder.into())),
        Err(error) => match Errno::from_io_error(&error) {
            Some(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => Ok(None),
            _ => Err(error),
        },
    }
}
