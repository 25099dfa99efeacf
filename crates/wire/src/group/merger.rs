//! Merging other peers' batches for the leader. See [`countdown_model::merge`].
//!
//! It keeps no queue: while a round is unanswered, members' batches wait in their sockets.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};

use countdown_model::group::{Endpoint, Hello};
use countdown_model::merge::{FromMerger, ToMerger};
use countdown_model::{DeviceId, RunId, limits};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::{Connection, FrameWriter, Network, Rank, decode};

/// More than a member leaves unanswered, so only a flood has to wait for a later round.
const BATCHES_IN_ROUND: usize = 8;
/// Connections that wait to be looked at. Further ones are closed.
const ARRIVALS: usize = 64;

/// This peer's work as a merger. Dropping it hangs up on the leader and on all members.
pub struct Merger {
    arrivals: mpsc::Sender<(RunId, Connection)>,
    _task: JoinSet<()>,
}

struct Rounds {
    leader: Connection,
    members: BTreeMap<RunId, Member>,
    arrivals: mpsc::Receiver<(RunId, Connection)>,
    awaits_answer: bool,
}

struct Member {
    device: DeviceId,
    connection: Option<Connection>,
}

impl Merger {
    /// Merges for `leader`, which has appointed this peer's `run`, until it hangs up.
    pub fn start(network: Arc<dyn Network>, leader: Endpoint, run: RunId) -> Self {
        let (sender, arrivals) = mpsc::channel(ARRIVALS);
        let merge = async move {
            let mut leader = network.dial_as(&leader, Rank::Peer).await?;
            leader.writer.push(&Hello::Merger { run })?;
            let members = BTreeMap::new();
            let mut rounds = Rounds { leader, members, arrivals, awaits_answer: false };
            poll_fn(|context| rounds.poll(context)).await
        };
        let mut task = JoinSet::new();
        task.spawn(async move {
            let Err(error) = merge.await;
            tracing::debug!(%error, "no longer merging");
        });
        Self { arrivals: sender, _task: task }
    }

    pub fn is_at_work(&self) -> bool {
        !self.arrivals.is_closed()
    }

    /// Takes a connection that asks for the seat of `run`. It is closed unless the leader admitted it.
    pub fn adopt(&self, run: RunId, connection: Connection) {
        let _ = self.arrivals.try_send((run, connection));
    }
}

impl Rounds {
    fn poll(&mut self, context: &mut Context) -> Poll<io::Result<Infallible>> {
        while let Poll::Ready(frame) = self.leader.reader.poll_frame(context) {
            self.on_leader(&frame?)?;
        }
        while let Poll::Ready(Some((run, mut connection))) = self.arrivals.poll_recv(context) {
            if let Some(member) = self.members.get_mut(&run)
                && member.device == connection.remote
            {
                connection.writer.push(&())?;
                member.connection = Some(connection);
            }
        }
        if !self.awaits_answer {
            self.start_round(context)?;
        }
        self.leader.writer.try_flush(context)?;
        for Member { connection, .. } in self.members.values_mut() {
            connection.take_if(|it| {
                it.writer.try_flush(context).is_err() || it.writer.pending() > limits::FRAME_BYTES
            });
        }
        Poll::Pending
    }

    fn on_leader(&mut self, frame: &[u8]) -> io::Result<()> {
        match decode(frame)? {
            (ToMerger::Admit(run, device), _) => {
                self.members.insert(run, Member { device, connection: None });
            }
            (ToMerger::Dismiss(run), _) => drop(self.members.remove(&run)),
            (ToMerger::Notice(run), sealed) => {
                if let Some(member) =
                    self.members.get_mut(&run).and_then(|it| it.connection.as_mut())
                {
                    member.writer.push_bytes(&(), sealed)?;
                }
            }
            (ToMerger::Next, _) => self.awaits_answer = false,
        }
        Ok(())
    }

    fn start_round(&mut self, context: &mut Context) -> io::Result<()> {
        let leader = &mut self.leader.writer;
        for (run, Member { connection, .. }) in &mut self.members {
            let passed = connection.as_mut().map(|it| pass_on(*run, it, leader, context));
            match passed {
                Some(Ok(any)) => self.awaits_answer |= any,
                // It may have queued some batches first.
                Some(Err(_)) => (*connection, self.awaits_answer) = (None, true),
                None => {}
            }
        }
        if self.awaits_answer { leader.push(&FromMerger::End) } else { Ok(()) }
    }
}

/// Queues the batches that have arrived from one member. Returns whether there were any.
fn pass_on(
    run: RunId,
    member: &mut Connection,
    leader: &mut FrameWriter,
    context: &mut Context,
) -> io::Result<bool> {
    let (mut count, before) = (0, leader.pending());
    while count < BATCHES_IN_ROUND
        && leader.pending() - before < limits::BATCH_BYTES
        && let Poll::Ready(frame) = member.reader.poll_frame(context)
    {
        leader.push_bytes(&FromMerger::Batch(run), &frame?)?;
        count += 1;
    }
    Ok(count > 0)
}
