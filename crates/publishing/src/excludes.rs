//! What an owner leaves out of a share on purpose.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::Path;

use countdown_content::LibraryError;
use countdown_content::store::{Choice, Chooser, has_a_reserved_name, shown};
use countdown_model::{Refusal, SharePath};
use rustix::fs::{Mode, OFlags};

use crate::patterns::Patterns;
use crate::{Withheld, Withhold};

const FILE_LINES: usize = 1_000_000;

/// Decides which paths a version leaves out.
#[derive(Debug, Default)]
pub struct Excludes {
    /// From `--exclude`. An exception here undoes none of the ignore file's patterns.
    given: Patterns,
    listed: Patterns,
    /// Earlier texts of the ignore file.
    former: Vec<Patterns>,
    withheld: Withheld,
    /// The text of a folder that is behind at the ignore file.
    outdated: Patterns,
}

impl Excludes {
    /// The file in a share's top folder that holds its patterns.
    pub const FILE: &str = ".countdownignore";
    /// The most that this file may hold.
    pub const MAX_BYTES: u64 = 32 << 20;

    /// The patterns in `folder`'s [`Self::FILE`], and `given`.
    pub fn of(folder: &Path, given: &[String]) -> Result<Self, LibraryError> {
        Ok(Self::new(&Self::read(folder)?, given, &[]))
    }

    /// `listed` is the text of the ignore file. What one of its `former` texts left out stays out.
    /// `given` may also have what is [`Withheld`].
    pub fn new(listed: &str, given: &[String], former: &[String]) -> Self {
        let (given, withheld) = Withheld::split(given);
        Self {
            withheld,
            outdated: Patterns::default(),
            given: Patterns::new(&given.join("\n")),
            listed: Patterns::new(listed),
            former: former.iter().map(|text| Patterns::new(text)).collect(),
        }
    }

    /// The same, for a folder whose own ignore file has a `text` that is no longer in force.
    pub fn beside_outdated(self, text: &str) -> Self {
        Self { outdated: Patterns::new(text), ..self }
    }

    /// The text of `folder`'s [`Self::FILE`], with `\n` after each line. Empty if there is none.
    pub fn read(folder: &Path) -> Result<String, LibraryError> {
        let path = folder.join(Self::FILE);
        let refused = |why: &str| {
            LibraryError::from(Refusal::BadInput(format!("cannot use `{}`: {why}", shown(&path))))
        };
        let bytes = match read_at_most(&path, Self::MAX_BYTES + 1) {
            Ok(Some(bytes)) => bytes,
            Ok(None) => return Err(refused("it is not a file")),
            Err(error) if error.kind() == ErrorKind::NotFound && path.is_symlink() => {
                return Err(refused("it is a link to a file that is missing"));
            }
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                return Ok(String::new());
            }
            Err(error) => return Err(LibraryError::unreadable(&path)(error)),
        };
        Self::text_of(&bytes).map_err(refused)
    }

    /// The same, for the file's `bytes`. Fails with the reason.
    pub fn text_of(bytes: &[u8]) -> Result<String, &'static str> {
        let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
        let lines = || text.split(['\r', '\n']).filter(|line| !line.is_empty());
        if bytes.len() as u64 > Self::MAX_BYTES || lines().count() > FILE_LINES {
            return Err("it has over 32 MiB or a million lines; use wider patterns");
        }
        if is_malformed || text.contains('\0') {
            return Err("its text is in an unknown encoding; save it as UTF-8");
        }
        Ok(lines().flat_map(|line| [line, "\n"]).collect())
    }

    /// Whether the canonical `path` is left out, given that the folder above it is not.
    pub fn exclude(&self, path: impl AsRef<Path>, is_folder: bool) -> bool {
        self.choose(path.as_ref(), is_folder).leaves_out()
    }

    /// Whether `path` or a folder above it is left out.
    pub fn hide(&self, path: &SharePath, is_folder: bool) -> bool {
        path.lineage().skip(1).any(|it| self.exclude(it, is_folder || it != path.as_str()))
    }

    pub(super) fn withheld_as(&self, path: impl AsRef<Path>) -> Option<Withhold> {
        let all = Some(&self.withheld.0).filter(|all| !all.is_empty())?;
        all.get(&SharePath::canonical(path.as_ref().to_str()?).ok()?).copied()
    }

    /// Each list is read by itself.
    pub(super) fn lists(&self) -> impl Iterator<Item = &Patterns> {
        [&self.given, &self.listed].into_iter().chain(&self.former)
    }
}

impl Chooser for Excludes {
    fn choose(&self, path: &Path, is_folder: bool) -> Choice {
        if has_a_reserved_name(path) {
            return Choice::Excluded;
        }
        let is_withheld = self.withheld_as(path).is_some_and(|how| how != Withhold::Changes);
        let path = path.as_os_str().as_encoded_bytes();
        let leaves_out = |patterns: &Patterns| patterns.leaves_out(path, is_folder) == Some(true);
        match self.given.leaves_out(path, is_folder) {
            Some(true) => Choice::Excluded,
            None if leaves_out(&self.listed) => Choice::Excluded,
            Some(false) if leaves_out(&self.listed) => Choice::Disputed,
            _ if is_withheld || self.former.iter().any(leaves_out) => Choice::Withheld,
            _ if leaves_out(&self.outdated) => Choice::PassedOver,
            _ => Choice::Shared,
        }
    }
}

/// Follows links, and does not wait for a pipe. `None` if `path` is no regular file.
fn read_at_most(path: &Path, most: u64) -> io::Result<Option<Vec<u8>>> {
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    let (file, mut bytes) = (File::from(rustix::fs::open(path, flags, Mode::empty())?), Vec::new());
    if !file.metadata()?.is_file() {
        return Ok(None);
    }
    file.take(most).read_to_end(&mut bytes)?;
    Ok(Some(bytes))
}
