//! One writer's connection. Only a piece or two are in memory, so the socket holds back a writer
//! that is faster than the disk. A file goes on in a task of its own once all of it has come.

use std::collections::HashSet;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use countdown_content::Excludes;
use countdown_model::delivery::{self, Content, FromReceiver, Replace, ToReceiver};
use countdown_model::upkeep::AwaitedFile;
use countdown_model::{Refusal, Scope, SharePath};
use countdown_peer::Writer;
use countdown_wire::{Connection, FrameReader, FrameWriter, decode};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit, mpsc};
use tokio::time::timeout;

use crate::delivery::{Begun, Delivery, Ready, Sender, Stop, Work};
use crate::inbox::Inbox;
use crate::partial::{Part, PartialFiles};
use crate::rules::require_no_frame;
use crate::staged::Staged;

/// Whole files of one connection that may wait for their sync. Each is open.
const LANDING: usize = 32;
/// The same for all connections together.
static ALL_LANDING: Semaphore = Semaphore::const_new(8 * LANDING);
/// A writer that is owed nothing and sends no frame for this long is cut off. So is one that takes no reply.
const STALL_LIMIT: Duration = Duration::from_secs(60);

/// What the share asks of a writer's names, as of its connection's start.
pub struct Gate {
    pub inbox: Arc<Inbox<Ready>>,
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
    partial: PartialFiles<(Ticket, Delivery)>,
    unanswered: Arc<Semaphore>,
    landing: Arc<Semaphore>,
    /// The bytes of short files that are still in memory: at most as many as one piece has.
    unwritten: Arc<Semaphore>,
    has_delivered: Arc<AtomicBool>,
    confirmed: Confirmed,
}

/// The files that a connection has delivered.
type Confirmed = Arc<Mutex<HashSet<AwaitedFile>>>;

/// A request that is owed its last answer.
struct Ticket {
    id: u64,
    replies: mpsc::Sender<FromReceiver>,
    has_delivered: Arc<AtomicBool>,
    /// The file that it delivers, and where a success is noted.
    file: Option<(AwaitedFile, Confirmed)>,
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
            ToReceiver::File { id, path, content, replace } => {
                let file = AwaitedFile::new(path.clone(), content.size, content.hash);
                let ticket =
                    Ticket { file: Some((file, self.confirmed.clone())), ..self.ticket(id).await };
                self.on_file(ticket, (path, content, replace), piece).await?;
            }
            ToReceiver::Piece { id } => self.on_piece(id, piece).await?,
            ToReceiver::Folder { id, path } => {
                let ticket = self.ticket(id).await;
                match self.admit(path, None, Replace::Own) {
                    Ok(folder) => ticket.answer_later(folder.make_folder()),
                    Err(refusal) => ticket.answer(Err(refusal.into())).await,
                }
            }
            // Only a success allows the next, so a wrong guess at what the share has costs a unit.
            ToReceiver::AwaitMirrors { id, files } if self.has_delivered.swap(false, Relaxed) => {
                self.ticket(id).await.answer_later(self.await_mirrors(files));
            }
            ToReceiver::AwaitMirrors { .. } => return Err(misuse("it has delivered nothing")),
        }
        Ok(())
    }

    async fn on_file(
        &mut self,
        ticket: Ticket,
        (path, content, replace): (SharePath, Content, Replace),
        first: Bytes,
    ) -> io::Result<()> {
        let is_long = content.size > delivery::PIECE_BYTES;
        if first.len() != content.piece_at(0) {
            return Err(misuse("a first piece has the wrong length"));
        } else if is_long && self.partial.count() >= delivery::PARTIAL_FILES {
            return Err(misuse("too many files lack pieces"));
        }
        match self.admit(path, Some(content), replace) {
            Err(refusal) => ticket.answer(Err(refusal.into())).await,
            Ok(file) if is_long => self.begin_long(ticket, file, content, first).await,
            Ok(mut file) => {
                let turn = self.turn_to_land().await;
                let room = self.unwritten.clone().acquire_many_owned(first.len() as u32).await;
                ticket.answer_later(async move {
                    let begun = file.begin(content, first).await;
                    drop(room);
                    match begun? {
                        Begun::Staged(staged) => file.land(staged, turn).await,
                        Begun::Repeat(path) => {
                            drop(turn);
                            file.deliver(path, Work::Repeat).await
                        }
                    }
                });
            }
        }
        Ok(())
    }

    async fn begin_long(
        &mut self,
        ticket: Ticket,
        mut file: Delivery,
        content: Content,
        first: Bytes,
    ) {
        match file.begin(content, first).await {
            Err(stop) => ticket.answer(Err(stop)).await,
            Ok(Begun::Repeat(path)) => {
                ticket.answer_later(file.deliver(path, Work::Repeat));
            }
            Ok(Begun::Staged(staged)) => {
                let more = FromReceiver::More { id: ticket.id, offset: staged.length };
                self.replies.send(more).await.ok();
                self.go_on(ticket, file, staged).await;
            }
        }
    }

    async fn on_piece(&mut self, id: u64, piece: Bytes) -> io::Result<()> {
        // Pieces of a file that was refused may still be on their way.
        let Some(((ticket, mut file), part)) = self.partial.remove(id) else { return Ok(()) };
        let staged = match part {
            Part::Open(staged) => staged,
            Part::Closed(closed) => match file.reopen(closed).await {
                Ok(staged) => staged,
                Err(stop) => {
                    ticket.answer(Err(stop)).await;
                    return Ok(());
                }
            },
        };
        if piece.len() != staged.next_piece() {
            return Err(misuse("a piece has the wrong length"));
        }
        match file.append(staged, piece).await {
            Ok(staged) => self.go_on(ticket, file, staged).await,
            Err(stop) => ticket.answer(Err(stop)).await,
        }
        Ok(())
    }

    async fn go_on(&mut self, ticket: Ticket, file: Delivery, staged: Box<Staged>) {
        if staged.next_piece() > 0 {
            self.partial.insert(ticket.id, (ticket, file), staged);
        } else {
            ticket.answer_later(file.land(staged, self.turn_to_land().await));
        }
    }

    async fn turn_to_land(&self) -> (OwnedSemaphorePermit, SemaphorePermit<'static>) {
        (turn(&self.landing).await, ALL_LANDING.acquire().await.expect("it is never closed"))
    }

    fn gate(&self) -> Result<&Gate, Refusal> {
        self.gate.as_ref().map_err(Refusal::clone)
    }

    /// A file that came over an earlier connection must be in the newest version, and the writer's paths.
    fn await_mirrors(
        &self,
        files: Vec<AwaitedFile>,
    ) -> impl Future<Output = Result<bool, Stop>> + use<> {
        let (inbox, writer, confirmed) =
            (self.gate().map(|it| it.inbox.clone()), self.writer.clone(), self.confirmed.lock());
        let earlier = Vec::from_iter(files.iter().filter(|it| !confirmed.contains(it)).cloned());
        async move {
            let inbox = inbox?;
            for AwaitedFile { path, hash, .. } in earlier {
                delivery::require_writable(&path, &writer.terms.scope)?;
                if inbox.hashes.submit(path.clone()).await?.get(&path) != Some(&Some(hash)) {
                    let why = format!("`{path}` was replaced before the mirrors confirmed it");
                    return Err(Refusal::Unavailable(why).into());
                }
            }
            Ok(inbox.await_mirrors(files).await.map(|()| false)?)
        }
    }

    /// Judges a name by all that needs no look at the folder.
    fn admit(
        &self,
        path: SharePath,
        content: Option<Content>,
        replace: Replace,
    ) -> Result<Delivery, Refusal> {
        delivery::require_writable(&path, &self.writer.terms.scope)?;
        let last_folder = if content.is_some() { path.parent() } else { Some(path.clone()) };
        last_folder.map_or(Ok(()), |it| require_no_frame(&it, &self.writer.terms.scope))?;
        let Gate { inbox, scope, excludes, sender } = self.gate()?;
        if !scope.covers(&path) {
            return Err(Refusal::NotHere);
        }
        if excludes.hide(&path, content.is_none()) {
            let why = format!("the share leaves out `{path}`; give it another name");
            return Err(Refusal::BadInput(why));
        }
        let from = (inbox.clone(), self.writer.clone(), sender.clone());
        Ok(Delivery::new(from, path, content, replace))
    }

    async fn ticket(&self, id: u64) -> Ticket {
        let (replies, has_delivered) = (self.replies.clone(), self.has_delivered.clone());
        Ticket { id, replies, has_delivered, file: None, _place: turn(&self.unanswered).await }
    }

    /// Whether the writer may be waiting for an answer, with no piece left to send.
    fn is_owed(&self) -> bool {
        self.partial.count() == 0 && self.unanswered.available_permits() < delivery::UNANSWERED
    }
}

impl Ticket {
    async fn answer(self, is_new: Result<bool, Stop>) {
        let id = self.id;
        if let Some((file, confirmed)) = self.file.filter(|_| is_new.is_ok()) {
            confirmed.lock().insert(file);
        }
        self.has_delivered.fetch_or(is_new.is_ok(), Relaxed);
        let reply = match is_new {
            Ok(is_new) => FromReceiver::Done { id, is_new },
            Err(Stop::Busy) => FromReceiver::Busy { id },
            Err(Stop::Refused(refusal)) => FromReceiver::Refused { id, refusal },
        };
        self.replies.send(reply).await.ok();
    }

    /// The work goes on if the writer hangs up, so that no file is left renamed and unpublished.
    fn answer_later(self, work: impl Future<Output = Result<bool, Stop>> + Send + 'static) {
        tokio::spawn(async move { self.answer(work.await).await });
    }
}

async fn turn(turns: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    turns.clone().acquire_owned().await.expect("it is never closed")
}

fn misuse(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}
