//! The processes that a job's command leaves behind, which may still write its output.

mod descendants;
pub mod open_files;
mod processes;

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use countdown_host::endings::is_ending;
use countdown_model::escape;
use rustix::io::Errno;
use rustix::process::{
    Pid, WaitId, WaitIdOptions, WaitOptions, getpid, set_child_subreaper, waitid, waitpid,
};
use tokio::signal::unix::{Signal, SignalKind, signal};

use self::descendants::Descendants;
use self::open_files::{Files, still_open};
use self::processes::{Child, children};
use crate::input::shown;

/// Once the output has not changed for this long, the processes that remain are taken to stay.
const STILLNESS: Duration = Duration::from_secs(5);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// At most this many descriptors go to orphans' counters. An orphan with none may have written.
const COUNTERS: usize = 128;

/// Makes this process the parent of every orphan among its descendants. So it has a child for as
/// long as any of them runs.
pub struct Stragglers {
    /// The children that something else waits for.
    others: Vec<u32>,
    child_ended: Signal,
    /// Each orphan's `io` in `/proc`. Once the orphan has ended, only root could open that.
    counters: HashMap<u32, Option<File>>,
}

/// What the looks since the command's end have shown of who writes the output.
#[derive(Default)]
struct History {
    /// A file that was open for writing at the last look.
    open: Option<PathBuf>,
    /// The helpers that had no output file open then. Their end cuts no file short.
    idle: Vec<u32>,
    /// The other processes that ran then.
    others: Vec<u32>,
    /// Those that have had an output file open, and the others that ran alone or with children while the output
    /// changed. The kernel's count cannot clear them, as it lacks renames, mappings and running children.
    writers: BTreeSet<u32>,
    /// Those of the others that have run while the output changed.
    suspects: BTreeSet<u32>,
}

impl Stragglers {
    pub fn adopt() -> io::Result<Self> {
        set_child_subreaper(Some(getpid()))?;
        let others = children()?.iter().map(|it| it.id).collect();
        Ok(Self { others, child_ended: signal(SignalKind::child())?, counters: HashMap::new() })
    }

    /// Reaps orphans as they end, as `init` would, while `command` runs. Returns only an error.
    pub async fn reap_beside(&mut self, command: Option<u32>) -> io::Error {
        loop {
            self.child_ended.recv().await;
            if let Err(error) = self.reap(command) {
                return error;
            }
        }
    }

    /// Waits until nothing can write to `output`, and fails if that has stood still meanwhile.
    /// One of the `helpers`, with its children, counts only if it has a file open for writing.
    pub async fn finish_with(&mut self, output: &Path, helpers: &[PathBuf]) -> Result<()> {
        let (mut seen, mut still_since) = (Files::default(), Instant::now());
        let (mut history, mut descendants) = (History::default(), Descendants::default());
        loop {
            let (orphans, files) = (self.reap(None)?, Files::beneath(output));
            history.require_no_failed_writer(&orphans, files != seen)?;
            let all_open = files.open();
            descendants.review(&orphans)?;
            let (ended, running): (Vec<_>, Vec<_>) = orphans.iter().partition(|it| it.has_ended);
            // A killed writer's files close before its end can be seen, and much earlier if it takes a
            // private view with it. So the last look stands until then.
            let may_be_one = |it: &&Child| !history.idle.contains(&it.id) && is_ending(&it.folder);
            if history.open.is_some() && running.iter().any(may_be_one) {
                tokio::time::timeout(LOOK_INTERVAL, self.child_ended.recv()).await.ok();
                continue;
            }
            let (helping, writers): (Vec<&Child>, Vec<_>) =
                running.into_iter().partition(|it| helpers.iter().any(|helper| it.runs(helper)));
            helping.iter().for_each(|it| descendants.note(it, true, &all_open));
            writers.iter().for_each(|it| descendants.note(it, false, &all_open));
            history.note(&helping, &writers, &all_open, files != seen);
            let (open, writer) =
                (all_open.first().copied().or(descendants.file()), writers.first());
            let open = open.cloned();
            // One that has ended may have left a child that the list lacks.
            if ended.is_empty() && writer.is_none() && open.is_none() {
                return Ok(());
            }
            if files != seen {
                (seen, still_since) = (files, Instant::now());
            } else if still_since.elapsed() >= STILLNESS {
                if let Some(Child { id, name, .. }) = writer {
                    bail!(
                        "the command left `{}` running as process {id}; wait for it, or name it \
                         with --helper if it writes no output",
                        escape(name)
                    );
                }
                if let Some(path) = &open {
                    bail!(still_open(path));
                }
            }
            let pause = if ended.is_empty() { LOOK_INTERVAL } else { Duration::ZERO };
            tokio::time::timeout(pause, self.child_ended.recv()).await.ok();
        }
    }

    /// Gives all orphans, and reaps those that have ended.
    fn reap(&mut self, command: Option<u32>) -> io::Result<Vec<Child>> {
        let mut orphans = children()?;
        orphans.retain(|it| !self.others.contains(&it.id) && Some(it.id) != command);
        orphans.retain(|it| !it.purges_a_cache());
        for orphan in &mut orphans {
            let Some(id) = Pid::from_raw(orphan.id as i32) else { continue };
            if self.counters.len() < COUNTERS {
                let open = || File::open(orphan.folder.join("io")).ok();
                self.counters.entry(orphan.id).or_insert_with(open);
            }
            let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
            match waitid(WaitId::Pid(id), peek) {
                // The task that started a purge may have reaped it.
                Ok(None) | Err(Errno::CHILD) => continue,
                ended => _ = ended?,
            }
            orphan.wrote_nothing = self.counters.remove(&orphan.id).flatten().is_some_and(|it| {
                io::read_to_string(it).is_ok_and(|it| it.lines().any(|line| line == "wchar: 0"))
            });
            if let Some((_, status)) = waitpid(Some(id), WaitOptions::NOHANG)? {
                (orphan.has_ended, orphan.was_killed) = (true, status.signaled());
                orphan.has_failed = status.exit_status() != Some(0);
            }
        }
        Ok(orphans)
    }
}

impl History {
    /// If the output `has_changed` since the last look, any of the `others` that ran then may have written it.
    fn note(
        &mut self,
        helpers: &[&Child],
        others: &[&Child],
        open: &[&PathBuf],
        has_changed: bool,
    ) {
        let is_idle = |child: &&&Child| match child.uses(open) {
            Some(uses) => !uses && helpers.iter().any(|helper| helper.id == child.id),
            None => self.idle.contains(&child.id),
        };
        self.idle = helpers.iter().chain(others).filter(is_idle).map(|it| it.id).collect();
        let writing = helpers.iter().filter(|it| it.uses(open) == Some(true));
        self.writers.extend(writing.map(|it| it.id));
        let ids = Vec::from_iter(others.iter().map(|it| it.id));
        for other in others {
            let is_suspect = has_changed && self.others.contains(&other.id);
            if is_suspect {
                self.suspects.insert(other.id);
            }
            let is_beyond_count = self.others == [other.id] || !other.below.is_empty();
            if (is_suspect && is_beyond_count) || other.uses(open) == Some(true) {
                self.writers.insert(other.id);
            }
        }
        (self.open, self.others) = (open.first().map(|it| it.to_path_buf()), ids);
    }

    fn may_have_written(&self, ended: &Child, has_changed: bool) -> bool {
        let is_writer =
            self.writers.contains(&ended.id) || (has_changed && self.others == [ended.id]);
        let is_suspect =
            self.suspects.contains(&ended.id) || (has_changed && self.others.contains(&ended.id));
        is_writer || (is_suspect && !ended.wrote_nothing)
    }

    /// One may have written and failed since the last look, if the output `has_changed`.
    fn require_no_failed_writer(&self, orphans: &[Child], has_changed: bool) -> Result<()> {
        for failed in orphans.iter().filter(|it| it.has_failed && !self.idle.contains(&it.id)) {
            let name = escape(&failed.name);
            if let Some(path) = self.open.as_ref().filter(|_| failed.was_killed) {
                bail!(
                    "`{name}` was killed while `{}` was open for writing; run the job again",
                    shown(path)
                );
            } else if self.may_have_written(failed, has_changed) {
                bail!(
                    "`{name}` may have written output, and then failed or was killed; run the job \
                     again, or name it with --helper if it writes no output"
                );
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::processes::uses;
    use super::*;

    fn failed(id: u32) -> Child {
        Child {
            id,
            folder: "/proc/none".into(),
            below: Vec::new(),
            name: "sh".into(),
            has_ended: true,
            was_killed: false,
            has_failed: true,
            wrote_nothing: false,
        }
    }

    #[test]
    fn a_leftover_that_writes_and_fails_between_two_looks_fails_the_job() {
        for (others, has_changed, fails) in [
            (vec![7], true, true),
            (vec![7], false, false),
            (vec![7, 8], true, true),
            (vec![], true, false),
        ] {
            let history = History { others, ..History::default() };
            let verdict = history.require_no_failed_writer(&[failed(7)], has_changed);
            assert_eq!(verdict.is_err(), fails, "{:?}, {has_changed}", history.others);
        }
    }

    #[test]
    fn a_shell_that_has_just_become_another_program_is_not_the_script_that_it_names() {
        let folder = tempfile::tempdir().unwrap();
        let script = folder.path().join("licences");
        fs::write(&script, "#!/usr/bin/env sh\n").unwrap();
        let shell = Child { folder: folder.path().into(), ..failed(7) };
        for (program, is_script) in [("/bin/sh", true), ("tail", false)] {
            let words = format!("{program}\0{}\0", script.display());
            fs::write(folder.path().join("cmdline"), words).unwrap();
            assert_eq!(shell.runs(&script), is_script, "{program}");
        }
    }

    #[test]
    fn a_process_that_only_reads_a_file_is_not_its_writer() {
        let folder = tempfile::tempdir().unwrap();
        let (own, log) = (Path::new("/proc/self"), folder.path().join("followed.log"));
        let writer = File::create(&log).unwrap();
        let _reader = File::open(&log).unwrap();
        assert_eq!(uses(own, &[&log]), Some(true));
        drop(writer);
        assert_eq!(uses(own, &[&log]), Some(false));
    }
}
