//! The one way from a share's path to the disk.
//!
//! A share has each name in Unicode's composed form. A disk has it as it was typed, and a Mac types it
//! decomposed. So a path that is merely joined to its folder may seem absent although it is there.

use std::collections::HashMap;
use std::fs::Metadata;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_model::SharePath;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Dir, Mode, OFlags, openat, statat};
use rustix::io::Errno;
use unicode_normalization::UnicodeNormalization;

use crate::row::canonical;

/// The names of one folder that are not in composed form, by their composed form.
type Spellings = HashMap<String, String>;

/// Finds a share's paths below one folder, in whichever Unicode form the disk has each name.
///
/// Make one for each pass over many paths. It lists a folder at most once, so it may miss a later name
/// that is neither wholly composed nor wholly decomposed.
#[derive(Debug)]
pub struct Places {
    top: PathBuf,
    /// By the folder's path below `top`, as the disk spells it.
    listed: Mutex<HashMap<String, Arc<Spellings>>>,
}

impl Places {
    pub fn of(top: &Path) -> Self {
        Self { top: top.into(), listed: Mutex::default() }
    }

    pub fn top(&self) -> &Path {
        &self.top
    }

    /// Where the disk has `path`, or would have it.
    pub fn find(&self, path: &SharePath) -> PathBuf {
        self.top.join(self.spelling(path))
    }

    /// [`Self::find`], from the top folder. Names that cannot be found are as the share spells them.
    pub fn spelling(&self, path: &SharePath) -> String {
        self.search(path).0
    }

    /// What is at `path`. A link there is not followed.
    pub fn status(&self, path: &SharePath) -> io::Result<Metadata> {
        let (spelling, outcome) = self.search(path);
        outcome.and_then(|()| self.top.join(spelling).symlink_metadata())
    }

    /// Whether the disk surely has nothing at `path`. False if it cannot say.
    pub fn lacks(&self, path: &SharePath) -> bool {
        self.status(path).is_err_and(|it| is_gone(&it))
    }

    /// How the `open` `folder` spells the composed `name`. `None` if it has it in no form.
    pub fn name_in(
        &self,
        (folder, open): (&str, BorrowedFd),
        name: &str,
    ) -> io::Result<Option<String>> {
        let if_there = |spelled: &str| match statat(open, spelled, AtFlags::SYMLINK_NOFOLLOW) {
            Ok(_) => Ok(Some(spelled.to_owned())),
            // A name that fits the disk in one form may be too long for it in another.
            Err(Errno::NOENT | Errno::NAMETOOLONG) => Ok(None),
            Err(error) => Err(io::Error::from(error)),
        };
        let composed = if_there(name)?;
        if composed.is_some() || has_one_form(name) {
            return Ok(composed);
        }
        if let Some(decomposed) = if_there(&String::from_iter(name.nfd()))? {
            return Ok(Some(decomposed));
        }
        self.spellings_in(folder, open)?.get(name).map_or(Ok(None), |it| if_there(it))
    }

    /// Has each folder listed anew.
    pub fn forget(&self) {
        *self.listed.lock() = HashMap::new();
    }

    /// The spelling, and why the search stopped early if it did.
    fn search(&self, path: &SharePath) -> (String, io::Result<()>) {
        if has_one_form(path.as_str()) {
            return (path.as_str().into(), Ok(()));
        }
        let mut found = Vec::new();
        let outcome = self.descend(path, &mut found);
        found.extend(path.parts().skip(found.len()).map(String::from));
        (found.join("/"), outcome)
    }

    fn descend(&self, path: &SharePath, found: &mut Vec<String>) -> io::Result<()> {
        let mut open = open_folder(CWD, &self.top, OFlags::PATH)?;
        for name in path.parts() {
            if let Some(above) = found.last() {
                open = open_folder(open.as_fd(), above.as_ref(), OFlags::PATH)?;
            }
            found.push(self.name_in((&found.join("/"), open.as_fd()), name)?.ok_or(Errno::NOENT)?);
        }
        Ok(())
    }

    fn spellings_in(&self, folder: &str, open: BorrowedFd) -> io::Result<Arc<Spellings>> {
        if let Some(known) = self.listed.lock().get(folder) {
            return Ok(known.clone());
        }
        // Without the lock, so that a disk that hangs holds up only those who ask about it.
        let mut spellings = Spellings::new();
        for entry in Dir::new(open_folder(open, ".".as_ref(), OFlags::RDONLY)?)? {
            if let Ok(spelled) = entry?.file_name().to_str()
                && let name = canonical(spelled)
                && name != spelled
            {
                spellings.insert(name.into(), spelled.into());
            }
        }
        let spellings = Arc::new(spellings);
        self.listed.lock().insert(folder.into(), spellings.clone());
        Ok(spellings)
    }
}

/// Three characters of ASCII have a second form: the Kelvin sign, the Greek question mark and the varia.
fn has_one_form(text: &str) -> bool {
    text.is_ascii() && !text.contains(['K', ';', '`'])
}

fn open_folder(above: BorrowedFd, name: &Path, access: OFlags) -> io::Result<OwnedFd> {
    Ok(openat(above, name, access | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)
}

/// Whether a lookup failed because what had the name is no longer there.
pub fn is_gone(error: &io::Error) -> bool {
    let errno = Errno::from_io_error(error);
    matches!(errno, Some(Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::NXIO))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn write(top: &Path, spelled: &str) -> SharePath {
        let place = top.join(spelled);
        fs::create_dir_all(place.parent().unwrap()).unwrap();
        fs::write(place, spelled).unwrap();
        spelled.parse().unwrap()
    }

    #[test]
    fn a_path_is_found_in_every_form_of_each_name() {
        // Composed, this name has 360 bytes, and fits no disk.
        let hindi = "\u{95c}".repeat(60);
        let names =
            ["plain", "\u{e9}t\u{e9}", "e\u{301}te\u{301}", "\u{e9}te\u{301}", "5\u{212a}", &hindi];
        for (folder, name) in names.iter().flat_map(|folder| names.map(|name| (folder, name))) {
            let (top, spelled) = (tempfile::tempdir().unwrap(), format!("{folder}/{name}"));
            let (path, places) = (write(top.path(), &spelled), Places::of(top.path()));
            assert_eq!(places.spelling(&path), spelled);
            assert!(places.status(&path).unwrap().is_file() && !places.lacks(&path));
            assert!(places.lacks(&path.join("below/\u{e9}").unwrap()));
            fs::remove_file(places.find(&path)).unwrap();
            assert!(places.lacks(&path), "{spelled}");
            assert_eq!(places.spelling(&path), format!("{folder}/{}", path.name()));
        }
    }

    #[test]
    fn a_folder_is_listed_once_until_it_is_forgotten() {
        let top = tempfile::tempdir().unwrap();
        let places = Places::of(top.path());
        assert!(places.lacks(&"\u{e9}".parse().unwrap()));
        let [decomposed, mixed] = ["e\u{301}", "\u{e9}e\u{301}"].map(|it| write(top.path(), it));
        assert!(!places.lacks(&decomposed) && places.lacks(&mixed));
        places.forget();
        assert!(!places.lacks(&mixed));
    }

    #[test]
    fn no_other_character_of_ascii_has_a_second_form() {
        for other in '\u{80}'..=char::MAX {
            assert!(!has_one_form(&String::from_iter([other].into_iter().nfc())), "{other:?}");
        }
    }
}
