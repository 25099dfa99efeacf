//! One file or folder, from its first piece to its version.
//!
//! Each effect on the disk takes a [`Permit`] with it, and spends that only when the effect is done. A
//! delivery holds one permit at a time, and none while it syncs or waits for the folder's turn.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use countdown_model::delivery::{Content, Replace};
use countdown_model::{CapId, GroupId, Refusal, SharePath};
use countdown_peer::{Permit, Writer};
use tokio::sync::oneshot;

use crate::area::name_to_keep;
use crate::arrivals::Arrival;
use crate::inbox::Inbox;
use crate::locks::Lock;
use crate::notes::{Entry, FileTime, Note, Written};
use crate::other_receivers::OtherReceivers;
use crate::rules::{Claim, Verdict};
use crate::settling::{Landed, UsedUnit};
use crate::spot::{Hashed, Spot};
use crate::staged::{Closed, Staged};
use crate::{disk, disowned};

/// Why a delivery ends unconfirmed.
#[derive(Debug, thiserror::Error)]
pub enum Stop {
    #[error("another delivery is at work there")]
    Busy,
    #[error(transparent)]
    Refused(#[from] Refusal),
}

/// The connection that a delivery has come over.
pub struct Sender {
    /// Whose own the files become. For a team's member that is the team's capability, so that one node
    /// can redo the frame of another.
    pub author: CapId,
    pub group: GroupId,
    pub arrival: Arrival,
    pub other_receivers: OtherReceivers,
}

#[derive(Clone)]
pub struct Delivery {
    inbox: Arc<Inbox<Ready>>,
    pub writer: Arc<Writer>,
    sender: Arc<Sender>,
    path: SharePath,
    /// `None` for a folder.
    content: Option<Content>,
    replace: Replace,
    hashed: Hashed,
    /// What the author has written at the path through other receivers, once they have been asked.
    written_elsewhere: Option<Vec<Written>>,
    /// The author's own file at the path, as of the last look there.
    own: Option<Content>,
    /// [`Spot::modified`], [`Spot::is_private`] and the first missing folder, as of that look.
    modified: Option<FileTime>,
    is_private: bool,
    new_folder: Option<SharePath>,
}

/// What a delivery has to do in the folder's turn.
#[derive(Clone)]
pub enum Work {
    /// To rename the noted file from where it is staged.
    File(Arc<(Note, Lock<PathBuf>)>),
    Folder,
    /// To publish the file that is there already. That is paid for.
    Repeat,
}

impl Work {
    pub fn note(&self) -> Option<&Note> {
        if let Self::File(file) = self { Some(&file.0) } else { None }
    }
}

/// A delivery that waits for the folder's turn.
pub struct Ready {
    pub delivery: Delivery,
    pub path: Arc<Lock<SharePath>>,
    pub work: Work,
    /// Gets [`Step::Again`] if no unit came in time.
    pub named: oneshot::Sender<Result<Step, Stop>>,
    /// After [`Step::InUse`], it is dropped once the batch is published.
    pub published: oneshot::Sender<Result<(), Refusal>>,
}

impl Ready {
    pub fn refuse(self, refusal: Refusal) {
        self.named.send(Err(refusal.into())).ok();
    }
}

/// What a file's first frame has led to.
pub enum Begun {
    Staged(Box<Staged>),
    Repeat(Lock<SharePath>),
}

/// What a unit has done at the path.
#[derive(Clone, Copy, PartialEq)]
pub enum Step {
    /// The name is not reached yet, and needs another unit.
    Again,
    Placed,
    Repeat,
    /// The folder is there. What the owner has in it is not for a writer to publish.
    /// It `is_new` if another delivery has made it, and has yet to publish it.
    InUse {
        is_new: bool,
    },
}

impl Delivery {
    pub fn new(
        (inbox, writer, sender): (Arc<Inbox<Ready>>, Arc<Writer>, Arc<Sender>),
        path: SharePath,
        content: Option<Content>,
        replace: Replace,
    ) -> Self {
        Self {
            inbox,
            writer,
            sender,
            path,
            content,
            replace,
            hashed: None,
            written_elsewhere: None,
            own: None,
            modified: None,
            is_private: false,
            new_folder: None,
        }
    }

    /// Spends a unit on a conflict, a repeat or the `first` piece. Resuming costs none.
    pub async fn begin(&mut self, content: Content, first: Bytes) -> Result<Begun, Stop> {
        loop {
            if let Some(begun) = self.try_to_begin(content, first.clone()).await? {
                return Ok(begun);
            }
            self.written_elsewhere = Some(self.sender.other_receivers.written_at(&self.path).await);
        }
    }

    /// `None` if the name is taken, and the other receivers have yet to say by whom.
    async fn try_to_begin(
        &mut self,
        content: Content,
        first: Bytes,
    ) -> Result<Option<Begun>, Stop> {
        self.with_permit(move |this, permit| {
            let store = this.inbox.store.clone();
            let Some(path) = store.paths.try_lock(&this.path) else { return Ok(Err(Stop::Busy)) };
            let (spot, verdict) = this.judge()?;
            if verdict == Verdict::Conflict
                && this.modified.is_some()
                && this.written_elsewhere.is_none()
            {
                return Ok(Ok(None));
            }
            let place = this.place_for(&spot, content)?;
            let Some(place) = store.staged.try_lock(&place) else { return Ok(Err(Stop::Busy)) };
            if matches!(verdict, Verdict::Repeat | Verdict::Conflict) {
                std::fs::remove_file(&place.key).ok();
                permit.spend();
                return Ok(this.leave_as_it_is(&spot, verdict)?.map(|_| Some(Begun::Repeat(path))));
            }
            let mut staged = Staged::open(place, content, spot.is_private)?;
            if staged.length == 0 && content.size > 0 {
                staged.append(&first)?;
                permit.spend();
            }
            Ok(Ok(Some(Begun::Staged(staged.into()))))
        })
        .await
    }

    /// Opens a file again for its next piece.
    pub async fn reopen(&self, closed: Closed) -> Result<Box<Staged>, Stop> {
        let place = self.inbox.store.staged.try_lock(&closed.place).ok_or(Stop::Busy)?;
        let is_private = self.is_private;
        Ok(disk::wait_for(move || closed.open(place, is_private)).await?.ok_or(Stop::Busy)?.into())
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
    /// `turn` among the open files ends when the file is closed.
    pub async fn land(self, staged: Box<Staged>, turn: impl Send + 'static) -> Result<bool, Stop> {
        let is_resumed = staged.is_resumed();
        // The share is asked before the rename, as a watch may publish the file at once.
        let (sealed, shared) = tokio::join!(
            disk::wait_for_sync(move || (staged.seal(), turn).0),
            self.inbox.hashes.submit(self.path.clone())
        );
        let Some((place, status)) = sealed? else {
            if is_resumed {
                // A crash may have damaged the earlier pieces, so the writer starts over.
                return Err(Stop::Busy);
            }
            let why =
                format!("`{}` did not match its hash; put it again once it is finished", self.path);
            return Err(Refusal::BadInput(why).into());
        };
        let path = self.inbox.store.paths.try_lock(&self.path).ok_or(Stop::Busy)?;
        let content = self.content.expect("it is a file");
        let is_own = self.claim().own.is_some_and(|it| it.hash == content.hash);
        let note = Note {
            cap: self.sender.author,
            path: self.path.clone(),
            content,
            inode: status.ino(),
            modified: Some((status.mtime(), status.mtime_nsec())),
            kept_as: name_to_keep(&self.path, self.is_private, Some(self.sender.group)),
            replaceable: self.claim().replaceable(),
            is_a_repeat: !is_own && shared?.get(&self.path) == Some(&Some(content.hash)),
            staged_by: Some(self.writer.cap),
            new_folder: self.new_folder.clone(),
        };
        self.deliver(path, Work::File((note, place).into())).await
    }

    /// Returns whether the folder was new.
    pub async fn make_folder(self) -> Result<bool, Stop> {
        let path = self.inbox.store.paths.try_lock(&self.path).ok_or(Stop::Busy)?;
        self.deliver(path, Work::Folder).await
    }

    /// Has the `work` done and published in a turn of the folder. Returns whether it changed the path.
    pub async fn deliver(self, path: Lock<SharePath>, work: Work) -> Result<bool, Stop> {
        let (path, note) = (Arc::new(path), work.note().cloned());
        let named = self.take_name(&path, work).await;
        let mut is_abandoned = note.is_some() && !matches!(named, Ok((Step::Placed, _)));
        if named.is_err() {
            let (store, path) = (self.inbox.store.clone(), self.path.clone());
            let tidy = move || {
                store.tidy(&path);
                Ok(note.is_some_and(|it| store.may_lie_aside(&it)))
            };
            // By its note, the next `share` or start finds a file that lies aside.
            is_abandoned &= !disk::wait_for(tidy).await.unwrap_or(true);
        }
        if is_abandoned {
            self.inbox.log.submit(Entry::Abandoned(self.path.clone())).await.ok();
        }
        let (step, published) = named?;
        let published = published.await;
        let Step::InUse { is_new } = step else {
            published.unwrap_or(Err(Refusal::NoPeer))?;
            return Ok(step == Step::Placed);
        };
        if self.inbox.hashes.submit(self.path.clone()).await?.get(&self.path) == Some(&None) {
            return Ok(false);
        } else if is_new {
            return Err(Stop::Busy);
        }
        let why = format!(
            "`{}` is taken by a folder that is not shared; use another name, or ask its owner to share it",
            self.path
        );
        Err(Refusal::BadInput(why).into())
    }

    /// Also returns where the outcome of the publication will come.
    async fn take_name(
        &self,
        path: &Arc<Lock<SharePath>>,
        work: Work,
    ) -> Result<(Step, oneshot::Receiver<Result<(), Refusal>>), Stop> {
        if let Some(note) = work.note() {
            self.inbox.log.submit(Entry::Noted(note.clone())).await?;
        }
        loop {
            let ((named, step), (published, outcome)) = (oneshot::channel(), oneshot::channel());
            let (delivery, path, work) = (self.clone(), path.clone(), work.clone());
            self.inbox.publishing.send(Ready { delivery, path, work, named, published }).ok();
            match step.await.map_err(|_| Refusal::NoPeer)?? {
                Step::Again => drop(self.writer.permit().await?),
                step => return Ok((step, outcome)),
            }
        }
    }

    /// For a delivery that is in place. From here on, an earlier connection cannot replace it.
    pub fn landed(
        &self,
        path: Arc<Lock<SharePath>>,
        note: Option<Note>,
        reply: oneshot::Sender<Result<(), Refusal>>,
    ) -> Landed {
        self.sender.arrival.has_delivered(&self.path);
        let (content, replaceable) = (self.content, self.claim().replaceable());
        Landed { path, content, replaceable, note, unit: None, reply: Some(reply) }
    }

    /// The file may have changed while its repeat waited for the turn.
    pub async fn require_repeat(&self) -> Result<Step, Stop> {
        let mut this = self.clone();
        let (_, verdict) = disk::wait_for(move || this.judge()).await?;
        if verdict == Verdict::Repeat { Ok(Step::Repeat) } else { Err(Stop::Busy) }
    }

    /// Makes one missing folder, or takes the name. Returns the unit if that was used. `made` is the folder
    /// that the last step made, from which this one goes on.
    pub async fn take_step(
        &mut self,
        work: Work,
        permit: Permit,
        made: &mut Option<Spot>,
    ) -> (Result<Step, Stop>, Option<UsedUnit>) {
        let (mut this, cap, mut last) = (self.clone(), self.writer.cap, made.take());
        let stepped = disk::wait_for(move || {
            let (step, is_paid) = this.step(&work, &mut last).map_err(|it| this.with_path(it))?;
            Ok((this, last, step, is_paid.then(|| UsedUnit::new(cap, permit))))
        });
        match stepped.await {
            Ok((this, last, step, used)) => {
                (*self, *made) = (this, last);
                (step, used)
            }
            Err(refusal) => (Err(refusal.into()), None),
        }
    }

    /// Also returns whether the step costs a unit.
    fn step(
        &mut self,
        work: &Work,
        made: &mut Option<Spot>,
    ) -> io::Result<(Result<Step, Stop>, bool)> {
        let store = &self.inbox.store.clone();
        let next = made.take().and_then(|it| it.next_folder(&store.layout, &self.path));
        *made = next.filter(|it| store.make_folder(it).is_ok());
        if made.is_some() {
            return Ok((Ok(Step::Again), true));
        }
        let (spot, verdict) = self.judge()?;
        let file = if let Work::File(file) = work { Some((&file.0, &file.1.key)) } else { None };
        file.inspect(|(_, staged)| spot.give_group_to(staged));
        let done = match (verdict, file) {
            (Verdict::Repeat | Verdict::Conflict, _) => {
                file.map(|(_, staged)| std::fs::remove_file(staged));
                return Ok((self.leave_as_it_is(&spot, verdict)?, true));
            }
            (Verdict::Replace, _) if self.sender.arrival.is_overtaken_at(&self.path) => {
                return Ok((Err(Stop::Busy), false));
            }
            (_, Some((note, staged)))
                if spot.is_last && *staged != self.place_for(&spot, note.content)? =>
            {
                return Ok((Err(self.stage_anew(&spot, note.content, staged)?), false));
            }
            (Verdict::Replace, Some((note, staged))) => {
                spot.replace(staged, &store.area.on_disk(&spot.disk)?.place_to_keep(&note.kept_as)?)
            }
            (_, Some((_, staged))) if spot.is_last => spot.create(staged),
            _ => store.make_folder(&spot),
        };
        match (done.as_ref().map_err(io::Error::kind), file) {
            // The folder has changed since it was judged.
            (Err(ErrorKind::AlreadyExists), _) if !spot.is_last => Ok((Ok(Step::Again), false)),
            (Err(ErrorKind::AlreadyExists | ErrorKind::NotFound), _) => {
                Ok((Err(Stop::Busy), false))
            }
            (Err(ErrorKind::CrossesDevices), Some((_, staged))) => {
                let border =
                    spot.find_border(&store.layout, staged.parent().expect("it is in an area"))?;
                store.layout.add_border(border.ok_or(ErrorKind::CrossesDevices)?);
                Ok((Ok(Step::Again), false))
            }
            (Ok(()), _) if !spot.is_last => {
                *made = Some(spot);
                Ok((Ok(Step::Again), true))
            }
            _ => done.map(|()| (Ok(Step::Placed), true)),
        }
    }

    /// Where the file is staged, so that a rename brings it to `spot`.
    fn place_for(&self, spot: &Spot, content: Content) -> io::Result<PathBuf> {
        let area = self.inbox.store.area.on_disk(&spot.disk)?;
        Ok(Staged::place_of(&area, self.writer.cap, &self.path, content))
    }

    /// For a file that is `staged` beyond a border. The writer's next try finds the copy, and pays for no piece.
    fn stage_anew(&self, spot: &Spot, content: Content, staged: &Path) -> io::Result<Stop> {
        if let Some(place) = self.inbox.store.staged.try_lock(&self.place_for(spot, content)?) {
            Staged::copy_in(staged, place, content, spot.is_private)?;
        }
        Ok(Stop::Busy)
    }

    fn claim(&self) -> Claim {
        let Self { content, replace, own, .. } = *self;
        Claim { content, replace, rights: self.writer.rights, own }
    }

    /// What the author last wrote at the path, unless someone else has written there since.
    fn find_own(&self) -> Option<Content> {
        let (store, author) = (&self.inbox.store, self.sender.author);
        let here = store.log.notes().written_by(author, &self.path);
        let here = here.filter(|it| !disowned::has(&store.area, author, &self.path, it));
        let mut written = here.iter().chain(self.written_elsewhere.iter().flatten());
        // With another time, someone else has written the file since, even if with the same bytes.
        let own =
            written.find(|it| it.modified.zip(self.modified).is_none_or(|(then, now)| then == now));
        own.map(|it| it.content)
    }

    /// The caller holds the path.
    fn judge(&mut self) -> io::Result<(Spot, Verdict)> {
        let Inbox { store, owner, .. } = &*self.inbox;
        store.require_disks(&**owner, &self.path)?;
        let top: &Path = &store.area.top;
        let spot = Spot::find(&store.layout, &self.path)?;
        self.modified = spot.modified();
        self.own = self.find_own();
        let claim = self.claim();
        let verdict = match spot.is_ignore_file(top) || self.is_a_path_on_disk(&spot) {
            true => Verdict::Conflict,
            false => claim.verdict(spot.found(|size| claim.compares(size), &mut self.hashed)?),
        };
        self.is_private = spot.is_private;
        self.new_folder = (!spot.is_last).then(|| spot.reached.clone());
        Ok((spot, verdict))
    }

    /// Whether it would make the folder's own absolute path again inside the folder, as in `/srv/show/srv/show`.
    fn is_a_path_on_disk(&self, spot: &Spot) -> bool {
        let Ok(top) = self.inbox.store.area.top.strip_prefix("/") else { return false };
        repeats(top, &self.path) && !spot.is_last && top.starts_with(spot.reached.as_str())
    }

    /// A repeat and a conflict each cost a unit, so that nobody can probe for nothing.
    fn leave_as_it_is(&self, spot: &Spot, verdict: Verdict) -> io::Result<Result<Step, Stop>> {
        if verdict == Verdict::Repeat && self.content.is_none() && !spot.is_an_empty_folder()? {
            let is_new = self.inbox.store.new_folders.lock().contains(&self.path);
            return Ok(Ok(Step::InUse { is_new }));
        } else if verdict == Verdict::Repeat {
            // The owner may have saved it, and never synced it.
            return spot.open()?.sync_all().map(|()| Ok(Step::Repeat));
        }
        let path = &self.path;
        let why = match self.replace {
            _ if self.is_a_path_on_disk(spot) => format!(
                "`{path}` is a path on the receiver's disk; grant and put paths from the top of the share"
            ),
            Replace::If(_) => format!(
                "`{path}` does not have that hash, or this capability may not replace it; check \
                 both, or use another name"
            ),
            _ => format!(
                "`{path}` is taken, or a link or file is in its way; use another name, or `put --replace` \
                 under a grant with --overwrite"
            ),
        };
        Ok(Err(Refusal::BadInput(why).into()))
    }

    /// For the receiver's log.
    fn with_path(&self, error: io::Error) -> io::Error {
        io::Error::new(
            error.kind(),
            format!("`{}` of `{}`: {error}", self.path, self.inbox.store.share),
        )
    }

    async fn with_permit<T: Send + 'static>(
        &mut self,
        effect: impl FnOnce(&mut Self, Permit) -> io::Result<Result<T, Stop>> + Send + 'static,
    ) -> Result<T, Stop> {
        let (permit, mut this) = (self.writer.permit().await?, self.clone());
        let work = move || Ok((effect(&mut this, permit).map_err(|it| this.with_path(it))?, this));
        let (result, this) = disk::wait_for(work).await?;
        *self = this;
        result
    }
}

/// Whether `path` begins with all names of `top`. One name, as in `/media/media`, is too likely to be meant.
fn repeats(top: &Path, path: &SharePath) -> bool {
    top.components().count() > 1 && Path::new(path.as_str()).starts_with(top)
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_several_names_make_a_path_on_disk() {
        for (top, path, is_one) in [
            ("srv/show", "srv/show/f", true),
            ("srv/show", "srv/f", false),
            ("media", "media/f", false),
        ] {
            assert_eq!(super::repeats(top.as_ref(), &path.parse().unwrap()), is_one, "{path}");
        }
    }
}
