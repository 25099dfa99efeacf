//! The submission that a copy has begun to commit, and whose end it may never have heard.
//!
//! It is synced before the commit, under the names that the group will know it by. Whatever uses the copy next
//! first asks the group about those, so the record never rests on a guess at what the share has taken.

use std::fs::{File, TryLockError};
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use countdown_host::{durable, files};
use countdown_model::delivery::{Action, Spelled};
use countdown_model::writing::DeliveryName;
use countdown_model::{Refusal, SharePath};
use serde::{Deserialize, Serialize};

use super::Remote;
use super::disk::blocking;
use super::fetched::{Candidate, Fetched};
use super::item::{Item, ItemKind};
use super::record::SUBMISSIONS;

/// The right to submit from one copy. It is a locked file, which is empty between submissions.
pub struct Sending {
    copy: Arc<Fetched>,
    file: File,
}

/// What one receiver was to commit.
type Part = (DeliveryName, Vec<Sent>);

#[derive(Serialize, Deserialize)]
struct Sent {
    path: Spelled,
    action: Action,
    /// What the record had at the path.
    had: Vec<[u8; 10]>,
}

impl Sending {
    /// Waits until no other submission from `copy` runs.
    pub fn begin(copy: Arc<Fetched>) -> Result<Self, Refusal> {
        let file = open(&copy).and_then(|file| file.lock().map(|()| file)).map_err(failed)?;
        copy.record.lock().refresh();
        Ok(Self { copy, file })
    }

    /// Call it before any of the `parts` is committed. It waits for the disk.
    pub fn note(&self, parts: Vec<(DeliveryName, Vec<(Spelled, Action)>)>) -> Result<(), Refusal> {
        let sent = |(path, action): (Spelled, _)| Sent {
            had: self.copy.contents(path.path()),
            path,
            action,
        };
        let parts =
            parts.into_iter().map(|(name, all)| (name, all.into_iter().map(sent).collect()));
        let bytes = serde_json::to_vec(&Vec::<Part>::from_iter(parts)).expect("it is plain data");
        let write = || {
            self.file.set_len(0)?;
            self.file.write_all_at(&bytes, 0)?;
            self.file.sync_data()
        };
        write().map_err(failed)
    }

    /// Call it once the record has all that was published.
    pub fn forget(&self) {
        self.file.set_len(0).ok();
    }

    /// Brings the record up to date with what was noted. `settle` asks the group whether a name is published.
    /// Gives the paths that are, and whether those are all.
    pub async fn settle<F: Future<Output = Result<bool, Refusal>>>(
        self: &Arc<Self>,
        settle: impl Fn(DeliveryName) -> F,
    ) -> Result<(Vec<SharePath>, bool), Refusal> {
        let (own, mut published, mut is_all) = (self.clone(), Vec::new(), true);
        for (name, changes) in blocking(move || own.read().map_err(failed)).await? {
            match settle(name).await? {
                true => published.extend(changes),
                false => is_all = false,
            }
        }
        let (own, paths) =
            (self.clone(), published.iter().map(|it| it.path.path().clone()).collect());
        blocking(move || own.record(published)).await?;
        Ok((paths, is_all))
    }

    /// A note that is cut short was never followed by a commit.
    fn read(&self) -> io::Result<Vec<Part>> {
        let (mut file, mut bytes) = (&self.file, Vec::new());
        file.rewind()?;
        file.read_to_end(&mut bytes)?;
        Ok(serde_json::from_slice(&bytes).unwrap_or_default())
    }

    fn record(&self, mut published: Vec<Sent>) -> Result<(), Refusal> {
        let copy = &self.copy;
        copy.record.lock().refresh();
        // The record has something later at the other paths.
        published.retain(|it| copy.contents(it.path.path()) == it.had);
        let (mut items, mut deleted) = (Vec::new(), Vec::new());
        for Sent { path, action, .. } in published {
            let kind = match action {
                Action::Write(_) => ItemKind::File(None),
                Action::MakeFolder => ItemKind::EmptyFolder,
                Action::Delete => {
                    deleted.push(path.path().clone());
                    continue;
                }
            };
            items.push((Item { local: copy.top.join(path.text()), path, kind }, action.content()));
        }
        if !(items.is_empty() && deleted.is_empty()) {
            copy.on_submitted(&items, &deleted)?;
        }
        self.forget();
        Ok(())
    }
}

/// For a download into `folder`. It leaves a submission that still runs to itself.
pub(super) async fn settle_in(folder: &Path, version: &impl Remote) -> Result<(), Refusal> {
    let Some((cache_dir, top)) = version.cache_dir().zip(folder.canonicalize().ok()) else {
        return Ok(());
    };
    let mut notes = cache_dir.join(SUBMISSIONS).read_dir().into_iter().flatten().flatten();
    if !notes.any(|it| it.metadata().is_ok_and(|it| it.len() > 0)) {
        return Ok(());
    }
    let (cache_dir, share) = (cache_dir.to_owned(), version.share().await?);
    let begin = move || {
        let copy = Candidate::at(&cache_dir, &top).and_then(|it| it.of(share));
        let Some(copy) = copy.map(Arc::new) else { return Ok(None) };
        let file = open(&copy).map_err(failed)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => Ok(None),
            locked => locked
                .map(|()| Some(Arc::new(Sending { copy, file })))
                .map_err(|it| failed(it.into())),
        }
    };
    let Some(sending) = blocking(begin).await? else { return Ok(()) };
    sending.settle(|name| version.settle_delivery(name)).await.map(drop)
}

fn open(copy: &Fetched) -> io::Result<File> {
    let path = copy.record.lock().sending().ok_or(io::ErrorKind::NotFound)?;
    let (folder, is_new) = (path.parent().expect("it is in the cache"), !path.exists());
    files::private_folder(folder)?;
    let file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
    if is_new {
        durable::sync_folder(&File::open(folder)?)?;
    }
    Ok(file)
}

fn failed(error: io::Error) -> Refusal {
    Refusal::LocalFault(format!("cannot use `cache/{SUBMISSIONS}` in the home: {error}"))
}
