//! One writer's connection. Only a piece or two are in memory, so the socket holds back a writer
//! that is faster than the disk. A file is synced in a task of its own once all of it has come.

use std::collections::{BTreeMap, HashSet};
use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use countdown_host::blocking::{Place, Places};
use countdown_model::delivery::{Action, Base, FromReceiver, Replace, Spelled, ToReceiver};
use countdown_model::upkeep::AwaitedFile;
use countdown_model::writing::DeliveryName;
use countdown_model::{Refusal, Scope, ShareId, SharePath, delivery, limits};
use countdown_peer::Writer;
use countdown_publishing::Excludes;
use countdown_wire::{Connection, FrameReader, FrameWriter, decode};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::timeout;

use crate::area::Area;
use crate::change::Change;
use crate::delivery::{Delivery, Ready, frames_left};
use crate::inbox::Inbox;
use crate::partial::{Part, PartialFiles};
use crate::rules::{Found, require_no_frame};
use crate::sender::{Sender, Stop};
use crate::staged::Staged;
use crate::sweep::is_revoked;
use crate::trim::{frames_to_trim, shared_frames};

/// Whole files of one connection that may wait for their sync. Each is open.
const LANDING: usize = 32;
/// The same for all connections together, by share.
static ALL_LANDING: LazyLock<Places<ShareId>> = LazyLock::new(|| Places::new(8, 8 * LANDING - 8));
/// The conflicts that are being explained, by share. Each takes a thread, and a delivery may have thousands.
static EXPLAINING: LazyLock<Places<ShareId>> = LazyLock::new(|| Places::new(4, 0));
/// A writer that is owed nothing and sends no frame for this long is cut off. So is one that takes no reply.
const STALL_LIMIT: Duration = Duration::from_secs(60);
/// So many fit a frame, however long they are.
const PATHS_PER_FRAME: usize = limits::FRAME_BYTES / (limits::PATH_BYTES + 8);

/// What the share asks of a writer's names, as of its connection's start.
pub struct Gate {
    pub inbox: Arc<Inbox>,
    /// The paths that this device receives.
    pub scope: Scope,
    pub excludes: Arc<Excludes>,
    pub sender: Arc<Sender>,
}

struct Session {
    /// A refusal here is the answer to every request.
    gate: Result<Gate, Refusal>,
    writer: Arc<Writer>,
    replies: mpsc::Sender<FromReceiver>,
    partial: PartialFiles<(Ticket, Change)>,
    unanswered: Arc<Semaphore>,
    landing: Arc<Semaphore>,
    /// The bytes of short files that are still in memory: at most as many as one piece has.
    unwritten: Arc<Semaphore>,
    added: Added,
    has_delivered: Arc<AtomicBool>,
    confirmed: Confirmed,
}

/// The changes that are ready for the next commit.
type Added = Arc<Mutex<BTreeMap<SharePath, Change>>>;
/// The files that a connection has delivered.
type Confirmed = Arc<Mutex<HashSet<AwaitedFile>>>;

/// A request that is owed its last answer.
struct Ticket {
    id: u64,
    replies: mpsc::Sender<FromReceiver>,
    added: Added,
    sender: Option<Arc<Sender>>,
    _place: OwnedSemaphorePermit,
}

pub async fn run(
    mut connection: Connection,
    writer: Arc<Writer>,
    gate: impl Future<Output = Result<Gate, Refusal>>,
) {
    let (replies, queue) = mpsc::channel(delivery::UNANSWERED);
    let listen = async {
        let mut session = Session {
            gate: gate.await,
            writer,
            replies,
            partial: PartialFiles::new(),
            unanswered: Arc::new(Semaphore::new(delivery::UNANSWERED)),
            landing: Arc::new(Semaphore::new(LANDING)),
            unwritten: Arc::new(Semaphore::new(delivery::PIECE_BYTES as usize)),
            added: Arc::default(),
            has_delivered: Arc::default(),
            confirmed: Arc::default(),
        };
        session.listen(&mut connection.reader).await
    };
    let Err(error) = tokio::select! {
        ended = listen => ended,
        ended = reply(&mut connection.writer, queue) => ended,
    };
    tracing::debug!(writer = %connection.remote, %error, "a writer's connection ended");
}

async fn reply(
    socket: &mut FrameWriter,
    mut queue: mpsc::Receiver<FromReceiver>,
) -> io::Result<Infallible> {
    loop {
        let next = timeout(delivery::HEARTBEAT, queue.recv()).await;
        socket.push(&next.ok().flatten().unwrap_or(FromReceiver::Alive))?;
        while let Ok(next) = queue.try_recv() {
            socket.push(&next)?;
        }
        socket.progress().unless_stalled(STALL_LIMIT, socket.flush()).await??;
    }
}

impl Session {
    async fn listen(&mut self, socket: &mut FrameReader) -> io::Result<Infallible> {
        let mut next = None;
        loop {
            let frame = match next.take() {
                Some(frame) => frame,
                None => self.next_frame(socket).await,
            };
            // One frame arrives while the last is written.
            let mut taken = std::pin::pin!(self.on_frame(frame?));
            tokio::select! {
                biased;
                taken = &mut taken => taken?,
                frame = socket.frame() => next = taken.await.map(|()| Some(frame))?,
            }
        }
    }

    /// A writer that falls silent may be lost, so its files are closed for a repeat to take.
    async fn next_frame(&mut self, socket: &mut FrameReader) -> io::Result<Bytes> {
        loop {
            let limit = if self.partial.is_any_open() { delivery::HEARTBEAT } else { STALL_LIMIT };
            match socket.progress().unless_stalled(limit, socket.frame()).await {
                Err(_) if self.partial.is_any_open() => self.partial.close_all(),
                Err(_) if self.is_owed() => {}
                frame => return frame?,
            }
        }
    }

    async fn on_frame(&mut self, frame: Bytes) -> io::Result<()> {
        let (message, piece) = decode(&frame)?;
        let piece = frame.slice(frame.len() - piece.len()..);
        match message {
            ToReceiver::Add { id, path, action, replace, may_revert } => {
                let change = self.admit(path, action, replace, may_revert);
                self.on_add(self.ticket(id).await, (action, change), piece).await?;
            }
            ToReceiver::Move { id, from, path, content, replace, may_revert } => {
                if self.added.lock().len() >= delivery::CHANGES {
                    return Err(misuse("a delivery has too many changes"));
                }
                let deletion =
                    self.admit(from, Action::Delete, Replace::Was(Base::of(content)), false);
                let change = self.admit(path, Action::Write(content), replace, may_revert);
                let (ticket, turn) = (self.ticket(id).await, self.turn_to_land().await);
                let added = self.added.clone();
                ticket.answer_later(async move {
                    let (_turn, mut change) = (turn, change?);
                    let Some(deletion) = change.begin_with(deletion?).await? else {
                        return Ok(FromReceiver::NotMoved { id });
                    };
                    let both = tokio::try_join!(
                        deletion.require_base_in_share(),
                        change.require_base_in_share()
                    )?;
                    added
                        .lock()
                        .extend(<[_; 2]>::from(both).map(|it| (it.path.path().clone(), it)));
                    Ok(FromReceiver::Done { id })
                });
            }
            ToReceiver::ListExcluded { id, names } => {
                let (ticket, excluded) = (self.ticket(id).await, self.excluded_among(names));
                if let Ok(paths) = excluded.clone() {
                    self.replies.send(FromReceiver::Left { id, paths }).await.ok();
                }
                ticket
                    .answer(excluded.map(|_| FromReceiver::Done { id }).map_err(Stop::from))
                    .await;
            }
            ToReceiver::Piece { id } => self.on_piece(id, piece).await?,
            ToReceiver::ListLeft { id, trim } => {
                self.ticket(id).await.answer_later(self.list_left(id, trim))
            }
            ToReceiver::Commit { id, changes, message, name } => {
                let added = std::mem::take(&mut *self.added.lock());
                if added.is_empty() || added.len() as u64 != changes {
                    return Err(misuse("it commits other changes than those that are ready"));
                }
                self.ticket(id).await.answer_later(self.commit(id, added, message, name));
            }
            // Only a success allows the next, so a wrong guess at what the share has costs a unit.
            ToReceiver::AwaitMirrors { id, files } if self.has_delivered.swap(false, Relaxed) => {
                self.ticket(id).await.answer_later(self.await_mirrors(id, files));
            }
            ToReceiver::AwaitMirrors { .. } => return Err(misuse("it has delivered nothing")),
        }
        Ok(())
    }

    async fn on_add(
        &mut self,
        ticket: Ticket,
        (action, change): (Action, Result<Change, Refusal>),
        first: Bytes,
    ) -> io::Result<()> {
        let is_long = action.content().is_some_and(|it| it.size > delivery::PIECE_BYTES);
        if first.len() != action.content().map_or(0, |it| it.piece_at(0)) {
            return Err(misuse("a first piece has the wrong length"));
        } else if is_long && self.partial.count() >= delivery::PARTIAL_FILES {
            return Err(misuse("too many files lack pieces"));
        } else if self.added.lock().len() >= delivery::CHANGES {
            return Err(misuse("a delivery has too many changes"));
        }
        match change {
            Err(refusal) => ticket.answer(Err(refusal.into())).await,
            Ok(mut change) if is_long => match change.begin(first).await {
                Ok(Some(staged)) => {
                    let more = FromReceiver::More { id: ticket.id, offset: staged.length };
                    self.replies.send(more).await.ok();
                    self.go_on(ticket, change, staged).await;
                }
                begun => ticket.add_later(async { begun.map(|_| change) }),
            },
            Ok(mut change) => {
                let turn = self.turn_to_land().await;
                let room = self.unwritten.clone().acquire_many_owned(first.len() as u32).await;
                ticket.add_later(async move {
                    let begun = change.begin(first).await;
                    drop(room);
                    match begun? {
                        Some(staged) => change.seal(staged, turn).await,
                        None => Ok(change),
                    }
                });
            }
        }
        Ok(())
    }

    async fn on_piece(&mut self, id: u64, piece: Bytes) -> io::Result<()> {
        // Pieces of a file that was refused may still be on their way.
        let Some(((ticket, mut change), part)) = self.partial.remove(id) else { return Ok(()) };
        let staged = match part {
            Part::Open(staged) => Ok(staged),
            Part::Closed(closed) => {
                let store = change.sender.store.clone();
                let opened = store.disk().wait_for(move || closed.open(&store)).await;
                opened.map_err(Stop::from).and_then(|it| it.map(Box::new).ok_or(Stop::Busy))
            }
        };
        let appended = match staged {
            Ok(staged) if piece.len() != staged.next_piece() => {
                return Err(misuse("a piece has the wrong length"));
            }
            Ok(staged) => change.append(staged, piece).await,
            Err(stop) => Err(stop),
        };
        match appended {
            Ok(staged) => self.go_on(ticket, change, staged).await,
            Err(stop) => ticket.answer(Err(stop)).await,
        }
        Ok(())
    }

    async fn go_on(&mut self, ticket: Ticket, change: Change, staged: Box<Staged>) {
        if staged.next_piece() > 0 {
            self.partial.insert(ticket.id, (ticket, change), staged);
        } else {
            ticket.add_later(change.seal(staged, self.turn_to_land().await));
        }
    }

    fn list_left(
        &self,
        id: u64,
        trim: Scope,
    ) -> impl Future<Output = Result<FromReceiver, Stop>> + use<> {
        let gate = self.gate().map(|it| (it.sender.clone(), it.scope.clone()));
        let (replies, changes) = (self.replies.clone(), outline(&self.added.lock()));
        async move {
            let (sender, received) = gate?;
            sender.pay_for_an_answer().await?;
            let shared = shared_frames(&sender, &trim, &received).await?;
            let left = sender
                .store
                .disk()
                .wait_for(move || frames_to_trim(&sender, &changes, &trim, shared));
            tell_left(id, left.await?, &replies).await;
            Ok(FromReceiver::Done { id })
        }
    }

    fn commit(
        &self,
        id: u64,
        added: BTreeMap<SharePath, Change>,
        message: String,
        name: Option<DeliveryName>,
    ) -> impl Future<Output = Result<FromReceiver, Stop>> + use<> {
        let gate = self.gate().map(|it| (it.sender.clone(), it.inbox.publishing.clone()));
        let (replies, confirmed) = (self.replies.clone(), self.confirmed.clone());
        let (has_delivered, changes) = (self.has_delivered.clone(), outline(&added));
        async move {
            let ((sender, publishing), (reply, replied)) = (gate?, oneshot::channel());
            delivery::require_short_message(&message)?;
            let delivery = Delivery::new(sender.clone(), added, message, name)?.prepare().await?;
            publishing.send(Ready { delivery, reply }).ok();
            let answer = replied.await.map_err(|_| Refusal::NoPeer)?;
            if answer.as_ref().is_err_and(Stop::is_bad_input) {
                // The sweep forgets which files were a revoked writer's own, so their names look taken.
                if is_revoked(&sender.client, sender.writer.cap).await {
                    return Err(Refusal::Revoked.into());
                }
                sender.pay_for_an_answer().await?;
            }
            let tally = answer?;
            let file = |(path, action): &(SharePath, Action)| {
                action.content().map(|it| AwaitedFile::new(path.clone(), it.size, it.hash))
            };
            confirmed.lock().extend(changes.iter().filter_map(file));
            has_delivered.store(true, Relaxed);
            if tally.replaced + tally.unchanged > 0 {
                // The delivery stands without the list.
                let left = shared_frames_left(sender, changes).await;
                tell_left(id, left.unwrap_or_default(), &replies).await;
            }
            Ok(FromReceiver::Committed { id, unchanged: tally.unchanged, deleted: tally.deleted })
        }
    }

    async fn turn_to_land(&self) -> (OwnedSemaphorePermit, Place) {
        (turn(&self.landing).await, ALL_LANDING.take(self.writer.terms.share).await)
    }

    fn gate(&self) -> Result<&Gate, Refusal> {
        self.gate.as_ref().map_err(Refusal::clone)
    }

    /// A file that came over an earlier connection must be in the newest version, and the writer's paths.
    fn await_mirrors(
        &self,
        id: u64,
        files: Vec<AwaitedFile>,
    ) -> impl Future<Output = Result<FromReceiver, Stop>> + use<> {
        let has_delivered = self.has_delivered.clone();
        let (inbox, writer, confirmed) =
            (self.gate().map(|it| it.inbox.clone()), self.writer.clone(), self.confirmed.lock());
        let earlier = Vec::from_iter(files.iter().filter(|it| !confirmed.contains(it)).cloned());
        async move {
            let inbox = inbox?;
            for AwaitedFile { path, hash, .. } in earlier {
                delivery::require_writable(&(&path).into(), &writer.terms.scope)?;
                if inbox.hashes.submit(path.clone()).await?.get(&path).and_then(|it| it.hash())
                    != Some(hash)
                {
                    let why = format!("`{path}` was replaced before the mirrors confirmed it");
                    return Err(Refusal::Unavailable(why).into());
                }
            }
            inbox.await_mirrors(files).await?;
            has_delivered.store(true, Relaxed);
            Ok(FromReceiver::Done { id })
        }
    }

    fn excluded_among(&self, names: Vec<(SharePath, bool)>) -> Result<Vec<SharePath>, Refusal> {
        let (excludes, scope) = (&self.gate()?.excludes, &self.writer.terms.scope);
        let hidden =
            names.into_iter().filter(|it| scope.covers(&it.0) && excludes.hide(&it.0, it.1));
        Ok(hidden.map(|it| it.0).collect())
    }

    /// Judges a name by all that needs no look at the folder.
    fn admit(
        &self,
        spelled: Spelled,
        action: Action,
        replace: Replace,
        may_revert: bool,
    ) -> Result<Change, Refusal> {
        delivery::require_writable(&spelled, &self.writer.terms.scope)?;
        let (path, is_folder) = (
            spelled.path(),
            action == Action::MakeFolder
                || (action, replace) == (Action::Delete, Replace::WasFolder),
        );
        require_no_frame(
            path,
            is_folder || replace == Replace::WasFolder,
            &self.writer.terms.scope,
        )?;
        let Gate { scope, excludes, sender, .. } = self.gate()?;
        if !scope.covers(path) {
            return Err(Refusal::NotHere);
        }
        if excludes.hide(path, is_folder) {
            let why = format!("the share leaves out `{path}`; give it another name");
            return Err(Refusal::BadInput(why));
        }
        let mut change = Change::new(sender.clone(), spelled, action, replace);
        change.may_revert = may_revert;
        Ok(change)
    }

    async fn ticket(&self, id: u64) -> Ticket {
        let (replies, added) = (self.replies.clone(), self.added.clone());
        let sender = self.gate().ok().map(|it| it.sender.clone());
        Ticket { id, replies, added, sender, _place: turn(&self.unanswered).await }
    }

    /// Whether the writer may be waiting for an answer, with no piece left to send.
    fn is_owed(&self) -> bool {
        self.partial.count() == 0 && self.unanswered.available_permits() < delivery::UNANSWERED
    }
}

impl Ticket {
    async fn answer(self, answer: Result<FromReceiver, Stop>) {
        let refused = |refusal| FromReceiver::Refused { id: self.id, refusal };
        let reply = match (answer, &self.sender) {
            (Ok(reply), _) => reply,
            (Err(Stop::Busy), _) => FromReceiver::Busy { id: self.id },
            (Err(Stop::Refused(refusal)), _) => refused(refusal),
            (Err(Stop::Overtaken(it)), Some(sender)) => {
                let _place = EXPLAINING.take(sender.writer.terms.share).await;
                if self.replies.is_closed() {
                    return;
                }
                refused(it.explained_to(sender).await)
            }
            (Err(Stop::Overtaken(it)), None) => refused(it.refusal),
        };
        self.replies.send(reply).await.ok();
    }

    /// The work goes on if the writer hangs up.
    fn answer_later(self, work: impl Future<Output = Result<FromReceiver, Stop>> + Send + 'static) {
        tokio::spawn(async move { self.answer(work.await).await });
    }

    fn add_later(self, work: impl Future<Output = Result<Change, Stop>> + Send + 'static) {
        let (id, added) = (self.id, self.added.clone());
        self.answer_later(async move {
            let change = work.await?.require_base_in_share().await?;
            added.lock().insert(change.path.path().clone(), change);
            Ok(FromReceiver::Done { id })
        });
    }
}

fn outline(changes: &BTreeMap<SharePath, Change>) -> Vec<(SharePath, Action)> {
    changes.iter().map(|(path, change)| (path.clone(), change.action)).collect()
}

/// The [`frames_left`], but for those that have left the share.
async fn shared_frames_left(
    sender: Arc<Sender>,
    changes: Vec<(SharePath, Action)>,
) -> Result<Vec<SharePath>, Refusal> {
    let own = sender.clone();
    let mut left = sender.store.disk().wait_for(move || frames_left(&own, &changes)).await?;
    if !left.is_empty() {
        let Area { share, top, .. } = &sender.store.area;
        let shared = sender.owner.lag(share, top, left.clone()).await?.shared;
        left.retain(|it| shared.get(it) != Some(&Found::Nothing));
    }
    Ok(left)
}

async fn tell_left(id: u64, left: Vec<SharePath>, replies: &mpsc::Sender<FromReceiver>) {
    for paths in left.chunks(PATHS_PER_FRAME) {
        replies.send(FromReceiver::Left { id, paths: paths.into() }).await.ok();
    }
}

async fn turn(turns: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    turns.clone().acquire_owned().await.expect("it is never closed")
}

fn misuse(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}
