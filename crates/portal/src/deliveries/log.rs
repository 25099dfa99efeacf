//! The file of events from which a portal gets its sums back after a kill.
//!
//! An append is not synced, so it takes microseconds. A power cut may lose the latest events, and
//! what is left is still true.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use super::sums::{Event, Sums};

/// The log is rewritten after this many appends, which are about 20 MB of it, or 64 GiB of a movie.
const APPENDS_PER_REWRITE: u64 = 1 << 18;

pub struct Log {
    path: PathBuf,
    /// `None` from a failed write to the next rewrite.
    file: Option<File>,
    appends: u64,
}

/// The events at `path`, up to the first that is damaged.
pub fn read(path: &Path) -> impl Iterator<Item = Event> + use<> {
    let lines = File::open(path).into_iter().flat_map(|file| BufReader::new(file).lines());
    lines.map_while(|line| serde_json::from_str(&line.ok()?).ok())
}

impl Log {
    /// Adds nothing to what is at `path` until it has been rewritten.
    pub fn new(path: PathBuf) -> Self {
        Self { path, file: None, appends: 0 }
    }

    pub fn append(&mut self, event: &Event) {
        self.appends += 1;
        if let Some(Err(error)) = self.file.as_mut().map(|file| write_line(file, event)) {
            self.give_up(&error);
        }
    }

    /// After a failure it is tried again ever more rarely.
    pub fn is_due(&self) -> bool {
        self.appends >= APPENDS_PER_REWRITE || self.file.is_none() && self.appends.is_power_of_two()
    }

    pub fn rewrite(&mut self, sums: &Sums) {
        self.appends %= APPENDS_PER_REWRITE;
        let new = self.path.with_extension("new");
        let written = File::create(&new).and_then(|file| {
            let mut file = BufWriter::new(file);
            sums.events().try_for_each(|event| write_line(&mut file, &event))?;
            let file = file.into_inner()?;
            fs::rename(&new, &self.path).map(|()| file)
        });
        match written {
            Ok(file) => (self.file, self.appends) = (Some(file), 0),
            Err(error) => self.give_up(&error),
        }
    }

    /// A log that has fallen behind would let parts count for a second delivery.
    fn give_up(&mut self, error: &io::Error) {
        tracing::warn!("the parts of unfinished downloads are only in memory for now: {error}");
        self.file = None;
        _ = fs::remove_file(&self.path);
    }
}

fn write_line(to: &mut impl Write, event: &Event) -> io::Result<()> {
    let mut line = serde_json::to_vec(event)?;
    line.push(b'\n');
    to.write_all(&line)
}
