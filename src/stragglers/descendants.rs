//! The writers below a leftover, whose exit codes go to their parents and not to `run`.

use std::collections::BTreeMap;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::ExitStatus;

use anyhow::{Result, bail};
use countdown_host::endings::{Fate, Observed};
use countdown_model::escape;

use super::processes::{Child, own_id_of, uses};
use crate::input::shown;

/// Those that had an output file open at the last look, by their folders in `/proc`.
#[derive(Default)]
pub struct Descendants(BTreeMap<PathBuf, Writer>);

struct Writer {
    process: Observed,
    file: PathBuf,
    /// The name of the leftover above it.
    top: String,
    is_a_helpers: bool,
}

impl Descendants {
    /// Fails if one of them may have cut its file short. Call it after each look at the files.
    pub fn review(&mut self, orphans: &[Child]) -> Result<()> {
        // `run` has become its parent, and judges it as a leftover from now on.
        self.0.retain(|folder, _| orphans.iter().all(|it| it.folder != *folder || it.has_failed));
        for (folder, writer) in std::mem::take(&mut self.0) {
            // In this order, a file that was closed by the process's end never passes for finished.
            let has_closed = uses(&folder, &[&writer.file]) == Some(false);
            match writer.process.fate() {
                Fate::Runs if has_closed => {}
                Fate::Ended(status) => writer.require_finished(status)?,
                Fate::Runs | Fate::IsEnding => drop(self.0.insert(folder, writer)),
            }
        }
        Ok(())
    }

    /// A file that one of them has yet to finish.
    pub fn file(&self) -> Option<&PathBuf> {
        self.0.values().map(|it| &it.file).next()
    }

    /// Adds those below `top` that have one of the `open` files.
    pub fn note(&mut self, top: &Child, is_a_helpers: bool, open: &[&PathBuf]) {
        for folder in top.below.iter().filter(|it| uses(it, open) == Some(true)) {
            // Every program of a script inherits its log, and `timeout` or a closed pipe kills some.
            let is_its_own = |file: &&&PathBuf| {
                uses(folder, &[file]) != Some(false)
                    && (is_a_helpers || uses(&top.folder, &[file]) == Some(false))
            };
            let Some(file) = open.iter().find(is_its_own) else { continue };
            self.0.entry(folder.clone()).or_insert_with(|| Writer {
                process: Observed::new(folder, own_id_of(folder)),
                file: file.to_path_buf(),
                top: top.name.clone(),
                is_a_helpers,
            });
        }
    }
}

impl Writer {
    /// A leftover answers for its children's exit codes with its own. A helper stays, and answers for none.
    fn require_finished(&self, status: Option<ExitStatus>) -> Result<()> {
        let (top, file) = (escape(&self.top), shown(&self.file));
        if status.is_some_and(|it| it.signal().is_some()) {
            bail!(
                "a child of `{top}` was killed while `{file}` was open for writing; run the job again"
            );
        } else if self.is_a_helpers && !status.is_some_and(|it| it.success()) {
            bail!(
                "a child of the helper `{top}` wrote `{file}`, and may have failed; run the job again, \
                 and have its command wait for that file"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    #[test]
    fn a_helpers_writer_must_be_seen_to_succeed_and_any_other_must_not_be_killed() {
        let (success, exit_1, killed) = (Some(0), Some(1 << 8), Some(9));
        for (status, passes) in [
            (success, [true, true]),
            (exit_1, [true, false]),
            (None, [true, false]),
            (killed, [false, false]),
        ] {
            let verdicts = [false, true].map(|is_a_helpers| {
                let process = Observed::new(Path::new("/proc/none"), None);
                let writer = Writer { process, file: "f".into(), top: "sh".into(), is_a_helpers };
                writer.require_finished(status.map(ExitStatus::from_raw)).is_ok()
            });
            assert_eq!(verdicts, passes, "{status:?}");
        }
    }
}
