//! Which files the share had executable, also for a record of release 0.6.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use countdown_model::{Hash, SharePath};

use super::Record;
use super::log::ROW_BYTES;
use super::place::Place;
use crate::marks::{Claim, Identity, Mark};

impl Record {
    /// Whether every file that the share had executable is marked so.
    pub fn has_modes(&self) -> bool {
        self.has(Place::of(&SharePath::root(), false).of_mode(), Mark::HAS_MODES)
    }

    /// Whether it is of release 0.6, and the cached listings have not been searched for its modes.
    pub fn lacks_modes(&self) -> bool {
        let top = Place::of(&SharePath::root(), false).of_mode();
        !self.has_modes() && !self.has(top, Mark::MODES_SOUGHT)
    }

    /// Takes the `modes` that the share had for each path and content, where the copy has had that content.
    pub fn recall_modes(&mut self, modes: Vec<(SharePath, Hash, bool)>) {
        for (path, hash, is_executable) in modes {
            let place = Place::of(&path, false);
            let has_had = self.claim(place, Mark::file(hash), Identity::default()) >= Claim::Found;
            if has_had && !self.knows(place.of_mode()) {
                self.add(
                    place.of_mode(),
                    if is_executable { Mark::EXECUTABLE } else { Mark::PLAIN },
                );
            }
        }
        self.add(Place::of(&SharePath::root(), false).of_mode(), Mark::MODES_SOUGHT);
    }

    /// Whether some record of the canonical `folder` may [lack modes](Self::lacks_modes). This needs no
    /// word of its share, and mostly reads one row.
    pub fn any_lacks_modes(cache_dir: &Path, folder: &Path) -> bool {
        let start = blake3::hash(folder.as_os_str().as_bytes()).to_hex();
        let has_modes = |record: &Path| {
            let (mut rows, mut row) = (BufReader::new(File::open(record)?), [0; ROW_BYTES]);
            rows.skip_until(0)?;
            while ![Mark::HAS_MODES, Mark::MODES_SOUGHT].iter().any(|it| row.ends_with(&it.0)) {
                rows.read_exact(&mut row)?;
            }
            io::Result::Ok(())
        };
        let all = cache_dir.join("copies").read_dir().into_iter().flatten().flatten();
        let mut own = all.filter(|it| it.file_name().as_bytes().starts_with(start.as_bytes()));
        own.any(|it| has_modes(&it.path()).is_err())
    }
}
