//! The submission that a copy has begun to commit, and whose end it may never have heard.
//!
//! It is synced before the commit, under the names that the group will know it by. Whatever uses the copy next
//! first asks the group about those, so the record never rests on a guess at what the share has taken.

use std::collections::HashSet;
use std::fs::{File, TryLockError};
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use countdown_host::{durable, files};
use countdown_model::delivery::{Action, Content, Spelled};
use countdown_model::writing::{DeliveryName, Fate};
use countdown_model::{Refusal, SharePath};
use countdown_publishing::Record as BaseRecord;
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
    /// The folder's record for `share`.
    shared: Option<BaseRecord>,
}

/// What became of a submission that was cut off.
#[derive(Default)]
pub struct Last {
    pub published: Vec<SharePath>,
    /// Whether those are all of its paths.
    pub is_all: bool,
    /// The paths of which the group no longer knows that.
    pub forgotten: Vec<SharePath>,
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
    pub fn begin(copy: Arc<Fetched>, shared: Option<BaseRecord>) -> Result<Self, Refusal> {
        let file = open(&copy).and_then(|file| file.lock().map(|()| file)).map_err(failed)?;
        copy.record.lock().refresh();
        Ok(Self { copy, file, shared })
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

    /// Brings the record up to date with what was noted. `settle` asks the group about a name. The note stays if
    /// some of it is forgotten.
    pub async fn settle<F: Future<Output = Result<Fate, Refusal>>>(
        self: &Arc<Self>,
        settle: impl Fn(DeliveryName) -> F,
    ) -> Result<Last, Refusal> {
        let (own, mut parts) = (self.clone(), Vec::new());
        for (name, changes) in blocking(move || own.read().map_err(failed)).await? {
            parts.push((settle(name).await?, changes));
        }
        let own = self.clone();
        blocking(move || own.record(parts)).await
    }

    /// Notes that the share has the `items` with these contents, and lacks the `deleted` files. If it had some of
    /// that already, none of it is the copy's own to take back.
    pub fn on_published(
        &self,
        items: &[(Item, Option<Content>)],
        deleted: &[SharePath],
        sent: Vec<(SharePath, Action)>,
        has_repeats: bool,
    ) -> Result<(), Refusal> {
        let overtaken = sent.iter().filter(|_| has_repeats).map(|it| it.0.clone());
        // A download may have replaced or deleted a file that was only hashed.
        self.copy.record.lock().refresh();
        let sent_paths = HashSet::<_>::from_iter(sent.iter().map(|it| &it.0));
        let is_current = |(item, content): &&(Item, Option<Content>)| {
            let path = item.path.path();
            sent_paths.contains(path) || content.is_some_and(|it| self.copy.may_have_had(path, it))
        };
        let items = Vec::from_iter(items.iter().filter(is_current).cloned());
        self.copy.on_unmirrored(&sent);
        self.copy.on_submitted(&items, deleted, &Vec::from_iter(overtaken))?;
        // If this fails, `share` takes the changes for another's, and asks.
        self.shared.iter().for_each(|it| _ = it.note_submitted(&sent));
        Ok(())
    }

    /// A note that is cut short was never followed by a commit.
    fn read(&self) -> io::Result<Vec<Part>> {
        let (mut file, mut bytes) = (&self.file, Vec::new());
        file.rewind()?;
        file.read_to_end(&mut bytes)?;
        Ok(serde_json::from_slice(&bytes).unwrap_or_default())
    }

    fn record(&self, parts: Vec<(Fate, Vec<Sent>)>) -> Result<Last, Refusal> {
        let copy = &self.copy;
        copy.record.lock().refresh();
        let is_all = parts.iter().all(|it| it.0.is_published());
        let mut last = Last { is_all, ..Last::default() };
        let paths = |all: &[Sent]| Vec::from_iter(all.iter().map(|it| it.path.path().clone()));
        for (fate, mut sent) in parts {
            if fate.is_published() {
                last.published.extend(paths(&sent));
            }
            // The record has something later at the other paths.
            sent.retain(|it| copy.contents(it.path.path()) == it.had);
            match fate {
                Fate::Published { has_repeats } => self.record_published(sent, has_repeats)?,
                Fate::Forgotten => last.forgotten.extend(paths(&sent)),
                Fate::Unpublished => {}
            }
        }
        match last.forgotten.is_empty() {
            true => self.forget(),
            false => copy.doubt(&last.forgotten)?,
        }
        Ok(last)
    }

    fn record_published(&self, published: Vec<Sent>, has_repeats: bool) -> Result<(), Refusal> {
        let sent = Vec::from_iter(published.iter().map(|it| (it.path.path().clone(), it.action)));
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
            let local = self.copy.places.find(path.path());
            items.push((Item { local, path, kind }, action.content()));
        }
        if sent.is_empty() {
            Ok(())
        } else {
            self.on_published(&items, &deleted, sent, has_repeats)
        }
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
                .map(|()| Some(Arc::new(Sending { copy, file, shared: None })))
                .map_err(|it| failed(it.into())),
        }
    };
    let Some(sending) = blocking(begin).await? else { return Ok(()) };
    sending.settle(|name| version.settle_delivery(name)).await?;
    // The download shows what the share has at any forgotten paths, which are in doubt until then.
    sending.forget();
    Ok(())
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
