//! Lets the group learn of a watch that can no longer speak for itself.
//!
//! A watch holds a lock on a file in its home, and deletes the file when it ends in order. `serve`
//! reports a file that nobody holds. The group also knows where a watch runs, so `status` can name
//! one whose device is silent.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use countdown_client::Client;
use countdown_host::durable;
use countdown_model::{Name, Outcome};
use countdown_wire::Home;
use tokio::task::spawn_blocking;

const FOLDER: &str = "watches";
const LOOK_EVERY: Duration = Duration::from_secs(2);
const KILLED: &str =
    "was killed, or went down with its machine; start it again, or run `share` once";

/// The file of a watch that runs.
pub(super) struct Presence {
    path: PathBuf,
    _lock: File,
}

impl Presence {
    pub fn begin(home: &Home, share: &Name) -> io::Result<Self> {
        let folder = home.path().join(FOLDER);
        fs::create_dir_all(&folder)?;
        // It is locked before it has a name that counts.
        let draft = folder.join(format!("{:016x}", rand::random::<u64>()));
        let (lock, path) = (File::create(&draft)?, draft.with_added_extension(share.as_str()));
        lock.lock()?;
        fs::rename(draft, &path)?;
        durable::sync_path(&folder)?;
        Ok(Self { path, _lock: lock })
    }

    pub fn end(&self) {
        fs::remove_file(&self.path).ok();
    }
}

/// What to report of a device whose watches of `share` have no trouble.
pub(super) fn untroubled(home: &Home, share: &Name) -> Option<String> {
    let has_one = watches(home).iter().any(|it| it.share == *share && it.is_running);
    has_one.then(String::new)
}

/// For a publication, in its turn: the share no longer waits for the watches that were killed.
pub(super) fn forget_killed(home: &Home, share: &Name) {
    for watch in watches(home).iter().filter(|it| it.share == *share && !it.is_running) {
        fs::remove_file(&watch.path).ok();
    }
}

/// Tells the group once of each watch in `home` that was killed. Its file stays until the next
/// publication, so that a group that is restored from a backup is told too.
pub async fn report_killed_watches(home: &Home, client: &Client) -> Infallible {
    let mut reported = Vec::new();
    loop {
        let (own, known) = (home.clone(), reported.clone());
        let found = spawn_blocking(move || killed(&own, &known));
        for (watch, _turn) in found.await.unwrap_or_default() {
            let told = client.report_watch(watch.share, Some(KILLED.into())).await;
            match told.map_err(|refusal| refusal.outcome()) {
                Ok(()) => reported.push(watch.path),
                Err(Outcome::Denied | Outcome::NotFound) => {
                    spawn_blocking(move || fs::remove_file(watch.path)).await.ok();
                }
                Err(_) => {}
            }
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

struct Watch {
    path: PathBuf,
    share: Name,
    is_running: bool,
}

/// Each comes with its share's turn, so that the report cannot follow a publication that ends it.
fn killed(home: &Home, reported: &[PathBuf]) -> Vec<(Watch, File)> {
    let in_turn = |watch: Watch| {
        let turn =
            super::turn::lock_in(home, &watch.share).ok().filter(|it| it.try_lock().is_ok())?;
        watch.path.exists().then_some((watch, turn))
    };
    let is_news = |it: &Watch| !it.is_running && !reported.contains(&it.path);
    watches(home).into_iter().filter(is_news).filter_map(in_turn).collect()
}

fn watches(home: &Home) -> Vec<Watch> {
    let watch = |entry: fs::DirEntry| {
        let share = entry.file_name().to_str()?.split_once('.')?.1.parse().ok()?;
        let is_running = File::open(entry.path()).ok()?.try_lock_shared().is_err();
        Some(Watch { path: entry.path(), share, is_running })
    };
    fs::read_dir(home.path().join(FOLDER))
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(watch)
        .collect()
}
