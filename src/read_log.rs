//! `serve --read-log`: who read which file from this peer.
//!
//! Reads are added up in memory and written once a second, so a slow disk never holds one up.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use countdown_content::{Fetching, Source, Unserved, Wait};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{CapId, DeviceId, Hash, SharePath};
use serde_json::json;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::input::shown;
use crate::output::time;

const INTERVAL: Duration = Duration::from_secs(1);
/// Most lines that wait to be written. Reads that would need another are only counted.
const MAX_UNWRITTEN: usize = 100_000;

/// A source that notes what another serves.
pub struct ReadLog {
    source: Arc<dyn Source>,
    path: PathBuf,
    unwritten: Mutex<Unwritten>,
}

#[derive(Default)]
struct Unwritten {
    reads: BTreeMap<Line, u64>,
    left_out: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Line {
    cap: CapId,
    device: DeviceId,
    version: Hash,
    action: &'static str,
    path: Option<SharePath>,
}

impl ReadLog {
    /// Fails if the file cannot be written.
    pub fn open(path: PathBuf, source: Arc<dyn Source>) -> Result<Arc<Self>> {
        append(&path, "")?;
        Ok(Arc::new(Self { source, path, unwritten: Mutex::default() }))
    }

    /// Writes until that fails. A peer that must keep a log does not serve without it.
    pub async fn keep(self: &Arc<Self>) -> Result<()> {
        loop {
            sleep(INTERVAL).await;
            let log = self.clone();
            spawn_blocking(move || log.write()).await??;
        }
    }

    /// Appends what was served since the last call.
    pub fn write(&self) -> Result<()> {
        let Unwritten { reads, left_out } = std::mem::take(&mut *self.unwritten());
        let time = time(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64);
        let lines =
            reads.into_iter().map(|(Line { cap, device, version, action, path }, reads)| {
                let path = path.as_ref().map(SharePath::as_str);
                json!({"time": time, "device": device, "id": cap, "version": version,
                   "action": action, "path": path, "reads": reads})
            });
        let left_out = (left_out > 0).then(|| json!({"time": time, "left_out": left_out}));
        let text: String = lines.chain(left_out).map(|line| format!("{line}\n")).collect();
        if text.is_empty() { Ok(()) } else { append(&self.path, &text) }
    }

    fn unwritten(&self) -> std::sync::MutexGuard<'_, Unwritten> {
        self.unwritten.lock().expect("nothing panics while it holds the lock")
    }
}

/// The file is opened anew each time, so that it can be rotated by renaming it.
fn append(path: &Path, text: &str) -> Result<()> {
    let file = File::options().create(true).append(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()))
        .with_context(|| format!("cannot write the read log `{}`", shown(path)))
}

impl Source for ReadLog {
    fn answer(
        &self,
        terms: &Terms,
        operation: &Operation,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        self.source.answer(terms, operation, wait, out)
    }

    fn fetch(&self, cap: CapId, terms: Terms, operation: Operation) -> Fetching {
        self.source.fetch(cap, terms, operation)
    }

    fn on_served(&self, cap: CapId, terms: &Terms, operation: &Operation) {
        self.source.on_served(cap, terms, operation);
        let action = match operation {
            Operation::Read { .. } => "read",
            Operation::List { .. } => "list",
            Operation::Manifest { .. } => "manifest",
        };
        let path = operation.path().cloned();
        let line = Line { cap, device: terms.holder, version: terms.root, action, path };
        let Unwritten { reads, left_out } = &mut *self.unwritten();
        if reads.len() < MAX_UNWRITTEN || reads.contains_key(&line) {
            *reads.entry(line).or_default() += 1;
        } else {
            *left_out += 1;
        }
    }
}
