//! One file or folder, from its first piece to its version.
//!
//! Each effect on the disk takes a [`Permit`] with it, and spends that only when the effect is done. A
//! delivery holds one permit at a time, and none while it syncs or waits for a version.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use countdown_model::delivery::{Content, Replace};
use countdown_model::{CapId, Refusal, SharePath};
use countdown_peer::{Permit, Writer};
use tokio::sync::OwnedSemaphorePermit;

use crate::area::name_to_keep;
use crate::arrivals::Arrival;
use crate::disk;
use crate::inbox::Inbox;
use crate::locks::Lock;
use crate::notes::{Entry, Note};
use crate::publishing::Landed;
use crate::rules::{Claim, Verdict};
use crate::spot::{Hashed, Spot};
use crate::staged::Staged;

/// Why a delivery ends unconfirmed.
#[derive(Debug, thiserror::Error)]
pub enum Stop {
    #[error("another delivery is at work there")]
    Busy,
    #[error(transparent)]
    Refused(#[from] Refusal),
}

#[derive(Clone)]
pub struct Delivery {
    inbox: Arc<Inbox>,
    writer: Arc<Writer>,
    author: CapId,
    arrival: Arc<Arrival>,
    path: SharePath,
    /// `None` for a folder.
    content: Option<Content>,
    replace: Replace,
    hashed: Hashed,
}

/// What a file's first frame has led to.
pub enum Begun {
    Staged(Box<Staged>),
    Repeat(Lock<SharePath>),
}

/// What a unit has done at the path.
#[derive(Clone, Copy, PartialEq)]
enum Step {
    /// The name is not reached yet: a folder on the way was made.
    Again,
    Placed,
    Repeat,
}

impl Delivery {
    pub fn new(
        (inbox, writer, author, arrival): (Arc<Inbox>, Arc<Writer>, CapId, Arc<Arrival>),
        path: SharePath,
        content: Option<Content>,
        replace: Replace,
    ) -> Self {
        Self { inbox, writer, author, arrival, path, content, replace, hashed: None }
    }

    /// Spends a unit on a conflict, a repeat or the `first` piece. Resuming costs none.
    pub async fn begin(&mut self, content: Content, first: Bytes) -> Result<Begun, Stop> {
        self.with_permit(move |this, permit| {
            let store = this.inbox.store.clone();
            let Some(path) = store.paths.try_lock(&this.path) else { return Ok(Err(Stop::Busy)) };
            let (spot, verdict) = this.judge()?;
            let area = store.area.on_disk(&spot.disk)?;
            let place = Staged::place_of(&area, this.writer.cap, &this.path, content);
            let Some(place) = store.staged.try_lock(&place) else { return Ok(Err(Stop::Busy)) };
            if matches!(verdict, Verdict::Repeat | Verdict::Conflict) {
                std::fs::remove_file(&place.key).ok();
                return Ok(this
                    .leave_as_it_is(&spot, verdict, permit)?
                    .map(|_| Begun::Repeat(path)));
            }
            let mut staged = Staged::open(place, content)?;
            if staged.length == 0 && content.size > 0 {
                staged.append(&first)?;
                permit.spend();
            }
            Ok(Ok(Begun::Staged(staged.into())))
        })
        .await
    }

    /// Spends a unit on one more piece.
    pub async fn append(
        &mut self,
        mut staged: Box<Staged>,
        piece: Bytes,
    ) -> Result<Box<Staged>, Stop> {
        self.with_permit(move |_, permit| {
            staged.append(&piece)?;
            permit.spend();
            Ok(Ok(staged))
        })
        .await
    }

    /// Verifies, syncs, notes, renames and publishes a whole file. Returns whether it was new. Its
    /// connection's `turn` ends when the file is closed.
    pub async fn land(
        mut self,
        staged: Box<Staged>,
        turn: OwnedSemaphorePermit,
    ) -> Result<bool, Stop> {
        let is_resumed = staged.is_resumed();
        // The share is asked before the rename, as a watch may publish the file at once.
        let (sealed, shared) = tokio::join!(
            disk::wait_for(move || (staged.seal(), turn).0),
            self.inbox.hashes.submit(self.path.clone())
        );
        let Some((place, inode)) = sealed? else {
            if is_resumed {
                // A crash may have damaged the earlier pieces, so the writer starts over.
                return Err(Stop::Busy);
            }
            let why =
                format!("`{}` did not match its hash; put it again once it is finished", self.path);
            return Err(Refusal::BadInput(why).into());
        };
        let path = self.inbox.store.paths.try_lock(&self.path).ok_or(Stop::Busy)?;
        let (cap, content) = (self.author, self.content.expect("it is a file"));
        let kept_as = name_to_keep(&self.path);
        let kept = Staged::place_to_keep(&place.key, &kept_as);
        let replaceable = self.claim().replaceable();
        let is_a_repeat = shared?.get(&self.path) == Some(&content.hash);
        let note = Note {
            cap,
            path: self.path.clone(),
            content,
            inode,
            kept_as,
            replaceable,
            is_a_repeat,
        };
        let step = match self.inbox.log.submit(Entry::Noted(note.clone())).await {
            Ok(()) => self.take_name(Some((place.key.clone(), kept))).await,
            Err(refusal) => Err(refusal.into()),
        };
        drop(place);
        let is_new = matches!(step, Ok(Step::Placed));
        if !is_new {
            self.inbox.log.submit(Entry::Abandoned(self.path.clone())).await.ok();
        }
        step?;
        self.publish(path, is_new.then_some(note)).await.map(|()| is_new)
    }

    /// Returns whether the folder was new.
    pub async fn make_folder(mut self, turn: OwnedSemaphorePermit) -> Result<bool, Stop> {
        let path = self.inbox.store.paths.try_lock(&self.path).ok_or(Stop::Busy)?;
        let is_new = self.take_name(None).await? == Step::Placed;
        drop(turn);
        let (top, own) = (self.inbox.store.area.top.clone(), self.path.clone());
        // What the owner has in a folder is not for a writer to publish.
        if is_new || disk::wait_for(move || Spot::find(&top, &own)?.is_an_empty_folder()).await? {
            self.publish(path, None).await?;
        }
        Ok(is_new)
    }

    pub async fn publish(&self, path: Lock<SharePath>, note: Option<Note>) -> Result<(), Stop> {
        self.arrival.has_delivered(&self.path);
        let (content, replaceable) = (self.content, self.claim().replaceable());
        Ok(self.inbox.publish(Landed { path, content, replaceable, note, reply: None }).await?)
    }

    /// Spends a unit on each missing folder, and then one on the name. A file comes with where it is
    /// staged, and where to keep one that it replaces.
    async fn take_name(&mut self, file: Option<(PathBuf, PathBuf)>) -> Result<Step, Stop> {
        loop {
            let file = file.clone();
            match self.with_permit(move |this, permit| this.step(file, permit)).await {
                Ok(Step::Again) => {}
                Ok(step) => return Ok(step),
                Err(stop) => {
                    let (store, path) = (self.inbox.store.clone(), self.path.clone());
                    let tidy = move || -> io::Result<()> {
                        store.tidy(&path);
                        Ok(())
                    };
                    return disk::wait_for(tidy).await.map_err(Stop::from).and(Err(stop));
                }
            }
        }
    }

    fn step(
        &mut self,
        file: Option<(PathBuf, PathBuf)>,
        permit: Permit,
    ) -> io::Result<Result<Step, Stop>> {
        let (spot, verdict) = self.judge()?;
        let done = match (verdict, &file) {
            (Verdict::Repeat | Verdict::Conflict, _) => {
                file.map(|(staged, _)| std::fs::remove_file(staged));
                return self.leave_as_it_is(&spot, verdict, permit);
            }
            (Verdict::Replace, _) if self.arrival.is_overtaken_at(&self.path) => {
                return Ok(Err(Stop::Busy));
            }
            (Verdict::Replace, Some((staged, kept))) => spot.replace(staged, kept),
            (_, Some((staged, _))) if spot.is_last => spot.create(staged),
            _ => spot.make_folder().map(|()| {
                self.inbox.store.new_folders.lock().insert(spot.reached.clone());
            }),
        };
        match done.as_ref().map_err(io::Error::kind) {
            Ok(()) => permit.spend(),
            // The folder has changed since it was judged.
            Err(ErrorKind::AlreadyExists) if !spot.is_last => return Ok(Ok(Step::Again)),
            Err(ErrorKind::AlreadyExists | ErrorKind::NotFound) => return Ok(Err(Stop::Busy)),
            Err(_) => done?,
        }
        Ok(Ok(if spot.is_last { Step::Placed } else { Step::Again }))
    }

    fn claim(&self) -> Claim {
        let own = self.inbox.store.log.notes().written_by(self.author, &self.path);
        Claim { content: self.content, replace: self.replace, rights: self.writer.rights, own }
    }

    /// The caller holds the path.
    fn judge(&mut self) -> io::Result<(Spot, Verdict)> {
        let (Inbox { store, owner, .. }, claim) = (&*self.inbox, self.claim());
        store.require_disk()?;
        let disks = owner.inner_disks(&store.share).map_err(io::Error::other)?;
        let mut on_the_way = disks.iter().filter(|place| self.path.is_within(place));
        on_the_way.try_for_each(|place| store.require_inner_disk(place))?;
        let top: &Path = &store.area.top;
        let spot = Spot::find(top, &self.path)?;
        let verdict = match spot.is_ignore_file(top) {
            true => Verdict::Conflict,
            false => claim.verdict(spot.found(|size| claim.compares(size), &mut self.hashed)?),
        };
        Ok((spot, verdict))
    }

    /// A repeat and a conflict each cost a unit, so that nobody can probe for nothing.
    fn leave_as_it_is(
        &self,
        spot: &Spot,
        verdict: Verdict,
        permit: Permit,
    ) -> io::Result<Result<Step, Stop>> {
        permit.spend();
        if verdict == Verdict::Repeat {
            // The owner may have saved it, and never synced it.
            return spot.open()?.sync_all().map(|()| Ok(Step::Repeat));
        }
        let path = &self.path;
        let why = match self.replace {
            Replace::If(_) => format!(
                "`{path}` does not have that hash, or this capability may not replace it; check \
                 both, or use another name"
            ),
            _ => format!(
                "`{path}` is taken, or a link or file is in its way; use another name, or --replace \
                 under a grant with --overwrite"
            ),
        };
        Ok(Err(Refusal::BadInput(why).into()))
    }

    async fn with_permit<T: Send + 'static>(
        &mut self,
        effect: impl FnOnce(&mut Self, Permit) -> io::Result<Result<T, Stop>> + Send + 'static,
    ) -> Result<T, Stop> {
        let (permit, mut this) = (self.writer.permit().await?, self.clone());
        let work = move || Ok((effect(&mut this, permit)?, this.hashed));
        let (result, hashed) = disk::wait_for(work).await?;
        self.hashed = hashed;
        result
    }
}
