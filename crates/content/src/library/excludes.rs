//! What an owner leaves out of a share on purpose.

use std::io::{ErrorKind, Read};
use std::path::Path;

use countdown_model::{Refusal, escape};
use ignore::gitignore::{Gitignore, GitignoreBuilder};
use unicode_normalization::UnicodeNormalization;

use super::LibraryError;
use super::disk::Tree;

/// Patterns as `.gitignore` has them, which match a name in either Unicode form.
pub struct Excludes(Gitignore);

impl Excludes {
    /// The file in a share's top folder that holds its patterns.
    pub const FILE: &str = ".countdownignore";

    /// The patterns in `folder`'s [`Self::FILE`], and then `more`.
    pub fn of(folder: &Path, more: &[String]) -> Result<Self, LibraryError> {
        let (mut listed, path) = (String::new(), folder.join(Self::FILE));
        let file = Tree::open(folder).and_then(|tree| tree.entry(Self::FILE));
        match file.and_then(|mut file| file.read_to_string(&mut listed)) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                return Err(LibraryError::unreadable(&path)(error));
            }
            _ => {}
        }
        let bad = |error: ignore::Error| {
            Refusal::BadInput(format!("cannot use an exclude: {}", escape(&error.to_string())))
        };
        let mut patterns = GitignoreBuilder::new(".");
        for line in listed.trim_start_matches('\u{feff}').lines().chain(more.iter().map(|it| &**it))
        {
            patterns.add_line(None, &line.nfc().collect::<String>()).map_err(bad)?;
        }
        Ok(Self(patterns.build().map_err(bad)?))
    }

    pub(super) fn none() -> Self {
        Self(Gitignore::empty())
    }

    /// Whether the canonical `path` is left out, given that the folder above it is not.
    pub fn exclude(&self, path: impl AsRef<Path>, is_folder: bool) -> bool {
        self.0.matched(path, is_folder).is_ignore()
    }
}
