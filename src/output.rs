//! Results go to stdout as text or JSON; progress, notes and errors go to stderr.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::time::Duration;

pub use countdown_model::words::{counted, number};
use countdown_model::writing::Rights;
use countdown_model::{Outcome, Refusal};
use indicatif::{HumanBytes, ProgressBar, ProgressDrawTarget, ProgressStyle};
use serde::Serialize;
use serde_json::json;

use crate::long_list::{Columns, LongList};
use crate::outlet::{self, Stream, Unwritten};

/// How often progress is noted where no bar can be drawn.
const PROGRESS_NOTES: Duration = Duration::from_secs(5);

/// Prints in the form that the user chose.
#[derive(Clone, Copy, Debug)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Prints `value` as one line of JSON, or else `text`.
    pub fn result(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        self.lines(value, [text])
    }

    /// Prints `value` as one line of JSON, or else `lines`.
    pub fn lines(
        self,
        value: &impl Serialize,
        lines: impl IntoIterator<Item = impl Display>,
    ) -> anyhow::Result<()> {
        let mut bytes = Vec::new();
        if self.json {
            writeln!(bytes, "{}", serde_json::to_string(value)?)?;
        } else {
            lines.into_iter().try_for_each(|line| writeln!(bytes, "{line}"))?;
        }
        self.send(Stream::Results, bytes);
        Ok(())
    }

    /// Like [`Self::lines`], for a list whose JSON may not fit in memory. It waits for the reader.
    pub fn list(
        self,
        values: impl IntoIterator<Item = impl Serialize>,
        lines: impl FnOnce() -> Vec<String>,
    ) -> anyhow::Result<()> {
        if !self.json {
            return self.lines(&(), lines());
        }
        let mut list = LongList::start(true)?;
        for value in values {
            list.push_json(&serde_json::to_string(&value)?)?;
        }
        list.finish(None)
    }

    /// Never waits, and never fails. [`Self::exit`] answers for what could not be written.
    pub fn send(self, stream: Stream, lines: Vec<u8>) {
        stream.send(lines, |dropped| {
            self.note_line(format!(
                "{} dropped here, as nothing read them",
                counted(dropped, "line")
            ))
        });
    }

    /// Tells the user something that is not the result.
    pub fn note(self, text: impl Display) {
        self.send(Stream::Notes, self.note_line(text.to_string()).into());
    }

    fn note_line(self, text: String) -> String {
        if self.json { format!("{}\n", json!({"note": text})) } else { text + "\n" }
    }

    /// A bar that counts bytes until it is dropped. Off a terminal it is a note now and then.
    pub fn progress(self, verb: &'static str) -> ProgressBar {
        self.indicator("{prefix} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta}", verb)
    }

    /// A sign of life for a wait of unknown length, drawn like [`Self::progress`].
    pub fn waiting(self, what: &'static str) -> ProgressBar {
        self.indicator("{spinner} {prefix} {msg} {elapsed}", what)
    }

    /// Ends the process. A failure stays one, and a success becomes one if its result was lost.
    /// Only a command that `only_prints` may end well after its reader has left.
    pub fn exit(self, outcome: anyhow::Result<()>, only_prints: bool) -> ! {
        let written = outlet::flush().map_err(|error| Unwritten(error).into());
        let has_left = |lost: &Unwritten| lost.0.kind() == io::ErrorKind::BrokenPipe;
        let code = match outcome.and(written) {
            Ok(()) => 0,
            Err(error) if only_prints && error.downcast_ref().is_some_and(has_left) => 0,
            Err(error) => self.failure(&error),
        };
        exit_with(code.into())
    }

    /// Reports `error`, and gives its exit code.
    fn failure(self, error: &anyhow::Error) -> u8 {
        let refusal = error.chain().find_map(|e| e.downcast_ref());
        let outcome = refusal.map_or(Outcome::LocalFault, Refusal::outcome);
        let code = outcome.code();
        let line = if self.json {
            json!({"error": format!("{error:#}"), "outcome": outcome, "code": code}).to_string()
        } else {
            format!("error: {error:#}")
        };
        self.send(Stream::Notes, (line + "\n").into());
        code
    }

    /// If no thread can be started, the work goes on without showing its progress.
    fn indicator(self, template: &str, prefix: &'static str) -> ProgressBar {
        let style = ProgressStyle::with_template(template).expect("the template is a constant");
        let bar = ProgressBar::hidden().with_style(style).with_prefix(prefix);
        if io::stderr().is_terminal() && !self.json {
            bar.set_draw_target(ProgressDrawTarget::stderr());
            let watched = bar.downgrade();
            _ = std::thread::Builder::new().spawn(move || {
                while watched.upgrade().inspect(ProgressBar::tick).is_some() {
                    std::thread::sleep(Duration::from_millis(200));
                }
            });
            return bar;
        }
        let watched = bar.downgrade();
        _ = std::thread::Builder::new().spawn(move || {
            std::thread::sleep(PROGRESS_NOTES);
            while let Some(bar) = watched.upgrade() {
                let so_far = match bar.length() {
                    Some(all) => format!("{} of {}", HumanBytes(bar.position()), HumanBytes(all)),
                    None => bar.message(),
                };
                self.note(format!("{prefix} {so_far}").trim_end());
                drop(bar);
                std::thread::sleep(PROGRESS_NOTES);
            }
        });
        bar
    }
}

/// Takes the log's lines, each of which comes in one piece.
impl Write for Output {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.send(Stream::Notes, line.into());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Ends the process with a code that has been explained already.
pub fn exit_with(code: i32) -> ! {
    let _ = outlet::flush();
    // Other threads may still be running or ending, and aws-lc's exit handler asks that none is.
    signal_hook::low_level::exit(code)
}

/// Ends the process as `signal` would have, had it not been caught.
pub fn die_of(signal: rustix::process::Signal) {
    let _ = outlet::flush();
    // A namespace's first process is immune, and the emulation would then abort.
    if std::process::id() != 1 {
        signal_hook::low_level::emulate_default_handler(signal.as_raw()).ok();
    }
}

/// Lines with the cells of `rows` aligned in columns, under `heading` unless that is empty.
pub fn table(heading: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> Vec<String> {
    let heading = (!heading.is_empty()).then(|| heading.iter().map(|h| h.to_string()).collect());
    let rows: Vec<Vec<String>> = heading.into_iter().chain(rows).collect();
    Columns::default().align(&rows).collect()
}

/// In UTC, to the second.
pub fn time(unix_ms: u64) -> String {
    let time = jiff::Timestamp::from_second((unix_ms / 1000) as i64);
    time.map_or("-".into(), |time| time.to_string())
}

/// What a capability's state gains if it is a link.
pub fn link(label: Option<&str>) -> String {
    match label {
        None => String::new(),
        Some("") => ", link".into(),
        Some(label) => format!(", link `{}`", countdown_model::escape(label)),
    }
}

/// A variant of a plain enum, spelled as in JSON.
pub fn word(variant: impl Serialize) -> String {
    json!(variant).as_str().unwrap_or_default().into()
}

/// A scope in one short cell.
pub fn brief(scope: &countdown_model::Scope) -> String {
    let first = scope.items().take(2).collect::<Vec<_>>().join(", ");
    match (scope.paths().len() + scope.frames().len()).saturating_sub(2) {
        0 => first,
        more => format!("{first} and {more} more"),
    }
}

/// What follows a write capability's state.
pub fn rights(writes: Option<Rights>) -> &'static str {
    match writes {
        None => "",
        Some(Rights::Create) => ", writes",
        Some(Rights::Overwrite) => ", overwrites",
    }
}
