//! One connection to a receiver, with all its changes in flight together.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::convert::Infallible;

use countdown_model::delivery::{self, Action, FromReceiver, PIECE_BYTES, ToReceiver};
use countdown_model::group::Endpoint;
use countdown_model::read::{FromPeer, ToPeer};
use countdown_model::{CapId, Outcome, Refusal, SharePath};
use countdown_wire::{Connection, FrameReader, FrameWriter, Network};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::plan::Change;
use super::task::{Put, Setback, Task, stopped};
use crate::peers::escaped;
use crate::timing::PROGRESS_LIMIT;

/// Frames gather up to this size before they are handed to the network.
const FLUSH_BYTES: usize = 256 << 10;

/// A request's id is its task's place.
struct Conversation<'a> {
    tasks: &'a mut [Task],
    options: &'a Put<'a>,
    unsent: VecDeque<usize>,
    unanswered: BTreeSet<usize>,
    /// The files that have pieces yet to be sent.
    partial: BTreeSet<usize>,
    /// Those of them whose next piece the receiver has named.
    asked_for: VecDeque<(usize, u64)>,
    /// For each file that is moved, the deletion of its old name. One request stands for both.
    moves: HashMap<usize, usize>,
    /// The gravest so far.
    setback: Option<Setback>,
}

pub async fn open(
    network: &dyn Network,
    receiver: &Endpoint,
    cap: CapId,
) -> Result<Connection, Refusal> {
    let greet = async {
        let mut connection = network.dial(receiver).await?;
        connection.writer.send(&ToPeer::Deliver { cap }).await?;
        connection.reader.message().await.map(|answer| (answer, connection))
    };
    match timeout(PROGRESS_LIMIT, greet).await {
        Ok(Ok((FromPeer::Served { .. }, connection))) => Ok(connection),
        Ok(Ok((FromPeer::Closing(refusal), _))) => Err(escaped(refusal)),
        _ => Err(Refusal::NoPeer),
    }
}

/// Makes each task ready. It sends no more after a refusal, as nothing could then be committed.
pub async fn stage(
    connection: &mut Connection,
    tasks: &mut [Task],
    options: &Put<'_>,
) -> Result<(), Setback> {
    let moves = moves_among(tasks);
    let old_names = BTreeSet::from_iter(moves.values());
    let unsent =
        (0..tasks.len()).filter(|at| !tasks[*at].is_ready && !old_names.contains(at)).collect();
    let (unanswered, partial, asked_for, setback) = Default::default();
    let mut all =
        Conversation { tasks, options, unsent, unanswered, partial, asked_for, moves, setback };
    let (heard, mut answers) = mpsc::channel(delivery::UNANSWERED);
    let ended = tokio::select! {
        ended = all.talk(&mut connection.writer, &mut answers) => ended,
        Err(refusal) = listen(&mut connection.reader, heard) => Err(refusal),
    };
    std::iter::from_fn(|| answers.try_recv().ok()).for_each(|answer| all.on_answer(answer));
    if let Err(refusal) = ended {
        all.note(refusal.into());
    }
    all.setback.map_or(Ok(()), Err)
}

fn moves_among(tasks: &[Task]) -> HashMap<usize, usize> {
    let waiting = || tasks.iter().enumerate().filter(|(_, it)| !it.is_ready);
    let deletions = waiting().filter(|(_, it)| it.change.action == Action::Delete);
    let mut deletions = HashMap::<_, _>::from_iter(deletions.map(|(at, it)| (it.path(), at)));
    let mut old_name = |task: &Task| deletions.remove(task.change.moved_from.as_ref()?);
    waiting().filter_map(|(at, task)| Some((at, old_name(task)?))).collect()
}

/// Sends one request while no other is open. Returns its last answer, and the frames that it says are left.
pub async fn ask(
    connection: &mut Connection,
    request: ToReceiver,
) -> Result<(FromReceiver, Vec<SharePath>), Setback> {
    connection.writer.send(&request).await.map_err(|_| Refusal::NoPeer)?;
    let mut left = Vec::new();
    loop {
        match next_answer(&mut connection.reader).await? {
            FromReceiver::Left { paths, .. } => left.extend(paths),
            FromReceiver::Busy { .. } => return Err(Setback::Busy),
            FromReceiver::Refused { refusal, .. } => return Err(escaped(refusal).into()),
            answer => return Ok((answer, left)),
        }
    }
}

async fn listen(
    socket: &mut FrameReader,
    heard: mpsc::Sender<FromReceiver>,
) -> Result<Infallible, Refusal> {
    loop {
        heard.send(next_answer(socket).await?).await.ok();
    }
}

async fn next_answer(socket: &mut FrameReader) -> Result<FromReceiver, Refusal> {
    loop {
        match timeout(PROGRESS_LIMIT, socket.message()).await {
            Ok(Ok(FromReceiver::Alive)) => {}
            Ok(Ok(answer)) => return Ok(answer),
            _ => return Err(Refusal::NoPeer),
        }
    }
}

impl Conversation<'_> {
    async fn talk(
        &mut self,
        socket: &mut FrameWriter,
        answers: &mut mpsc::Receiver<FromReceiver>,
    ) -> Result<(), Refusal> {
        while !(self.unsent.is_empty() && self.unanswered.is_empty()) {
            let next = self.next_request();
            if let Some((request @ ToReceiver::Move { .. }, ..)) = &next {
                socket.push(request).map_err(|_| Refusal::NoPeer)?;
            } else if let Some((request, at, offset)) = &next {
                let piece = read_piece(self.tasks[*at].change.clone(), *offset).await?;
                socket.push_bytes(request, &piece).map_err(|_| Refusal::NoPeer)?;
                self.tasks[*at].advance(offset + piece.len() as u64, self.options);
            }
            if next.is_none() || socket.pending() >= FLUSH_BYTES {
                socket.flush().await.map_err(|_| Refusal::NoPeer)?;
            }
            if next.is_none() {
                self.on_answer(answers.recv().await.ok_or(Refusal::NoPeer)?);
            }
            std::iter::from_fn(|| answers.try_recv().ok())
                .for_each(|answer| self.on_answer(answer));
        }
        Ok(())
    }

    /// With its task, and the offset of its piece. Files that are begun go first.
    fn next_request(&mut self) -> Option<(ToReceiver, usize, u64)> {
        while let Some((at, offset)) = self.asked_for.pop_front() {
            if offset < self.tasks[at].size() && self.partial.contains(&at) {
                self.asked_for.push_front((at, offset.saturating_add(PIECE_BYTES)));
                return Some((ToReceiver::Piece { id: at as u64 }, at, offset));
            }
            self.partial.remove(&at);
        }
        let has_room = self.unanswered.len() < delivery::UNANSWERED
            && self.partial.len() < delivery::PARTIAL_FILES;
        let at = self.unsent.pop_front_if(|_| has_room)?;
        self.unanswered.insert(at);
        let Change { path, action, replace, may_revert, .. } = self.tasks[at].change.clone();
        let may_revert = may_revert || self.options.may_revert;
        if let Some((&old, content)) = self.moves.get(&at).zip(action.content()) {
            let from = self.tasks[old].change.path.clone();
            return Some((
                ToReceiver::Move { id: at as u64, from, path, content, replace, may_revert },
                at,
                0,
            ));
        }
        self.partial.extend((self.tasks[at].size() > PIECE_BYTES).then_some(at));
        Some((ToReceiver::Add { id: at as u64, path, action, replace, may_revert }, at, 0))
    }

    fn on_answer(&mut self, answer: FromReceiver) {
        let (id, setback) = match answer {
            FromReceiver::Alive | FromReceiver::Left { .. } | FromReceiver::Committed { .. } => {
                return;
            }
            FromReceiver::More { id, offset } => {
                if self.partial.contains(&(id as usize)) {
                    let task = &mut self.tasks[id as usize];
                    task.gain = task.gain.max(offset.min(task.size()));
                    self.asked_for.push_back((id as usize, offset));
                }
                return;
            }
            FromReceiver::NotMoved { id } => {
                let at = id as usize;
                if let Some(old) = self.moves.remove(&at).filter(|_| self.unanswered.remove(&at)) {
                    // No later try pays for it again.
                    self.tasks[at].change.moved_from = None;
                    self.unsent.extend([old, at].into_iter().filter(|_| self.setback.is_none()));
                }
                return;
            }
            FromReceiver::Done { id } => (id, None),
            FromReceiver::Busy { id } => (id, Some(Setback::Busy)),
            FromReceiver::Refused { id, refusal } => (id, Some(escaped(refusal).into())),
        };
        if !self.unanswered.remove(&(id as usize)) {
            return;
        }
        self.partial.remove(&(id as usize));
        let Some(setback) = setback else {
            for at in [id as usize].into_iter().chain(self.moves.remove(&(id as usize))) {
                let task = &mut self.tasks[at];
                task.advance(task.size(), self.options);
                (task.is_ready, task.gain) = (true, task.size() + 1);
            }
            return;
        };
        // The next try sends the rest.
        if setback != Setback::Busy {
            self.unsent.clear();
        }
        // The user may well choose other names, so no long file is finished in vain.
        if matches!(&setback, Setback::Refused(it) if it.outcome() == Outcome::BadInput) {
            self.unanswered = &self.unanswered - &std::mem::take(&mut self.partial);
        }
        self.note(setback);
    }

    fn note(&mut self, setback: Setback) {
        let gravity = |it: &Setback| (!it.is_passing(), *it != Setback::Busy);
        if self.setback.as_ref().is_none_or(|it| gravity(it) < gravity(&setback)) {
            self.setback = Some(setback);
        }
    }
}

async fn read_piece(change: Change, offset: u64) -> Result<Vec<u8>, Refusal> {
    spawn_blocking(move || change.read_piece(offset)).await.map_err(stopped)?
}
