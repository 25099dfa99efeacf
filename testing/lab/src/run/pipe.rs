//! A pipelined connection to one peer with no client in the way: the caller chooses request ids,
//! and when replies are read.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use countdown_client::RawPeer;
use countdown_model::group::Endpoint;
use countdown_model::read::{FromPeer, Operation, ToPeer};
use countdown_model::{CapId, Refusal, limits};
use countdown_wire::{Connection, Network, decode};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};

/// The unverified body of a reply, or why none came.
pub type Reply = Result<Bytes, Refusal>;

/// Dials in the background. Once the connection fails, the pipe is broken for good.
#[derive(Clone)]
pub struct Pipe {
    requests: mpsc::UnboundedSender<(u64, ToPeer, oneshot::Sender<Reply>)>,
    room: Arc<Semaphore>,
}

impl Pipe {
    /// No reply is read from the socket until `listening` has returned.
    pub fn open(
        network: Arc<dyn Network>,
        peer: Endpoint,
        listening: impl Future<Output = ()> + Send + 'static,
    ) -> Self {
        let (requests, mut queue) = mpsc::unbounded_channel::<(u64, ToPeer, _)>();
        tokio::spawn(async move {
            let Connection { mut reader, mut writer, .. } =
                RawPeer::dial(&*network, &peer).await?.0;
            let waiting = Mutex::new(BTreeMap::<u64, VecDeque<oneshot::Sender<Reply>>>::new());
            let write = async {
                let mut batch = Vec::new();
                while queue.recv_many(&mut batch, limits::READS_IN_FLIGHT).await > 0 {
                    for (id, request, reply) in batch.drain(..) {
                        waiting.lock().entry(id).or_default().push_back(reply);
                        writer.push(&request)?;
                    }
                    writer.flush().await?;
                }
                io::Result::Ok(())
            };
            let read = async {
                listening.await;
                loop {
                    let Some((id, reply)) = reply_in(&reader.frame().await?)? else { continue };
                    let mut waiting = waiting.lock();
                    let asker = waiting.get_mut(&id).and_then(VecDeque::pop_front);
                    if waiting.get(&id).is_some_and(VecDeque::is_empty) {
                        waiting.remove(&id);
                    }
                    asker.map(|asker| asker.send(reply));
                }
            };
            tokio::select! { biased; ended = write => ended, ended = read => ended }
        });
        Self { requests, room: Arc::new(Semaphore::new(limits::READS_IN_FLIGHT)) }
    }

    /// Replies to requests with the same id are taken in order.
    pub async fn ask(&self, id: u64, cap: CapId, operation: Operation) -> Reply {
        let (_room, (reply, answered)) = (self.room.acquire().await, oneshot::channel());
        // If the pipe is broken, the reply's sender is dropped.
        let _ = self.requests.send((id, ToPeer::Request { id, cap, operation }, reply));
        answered.await.unwrap_or(Err(Refusal::NoPeer))
    }

    /// How many requests have yet to be answered.
    pub fn open_reads(&self) -> usize {
        limits::READS_IN_FLIGHT - self.room.available_permits()
    }

    pub fn is_full(&self) -> bool {
        self.room.available_permits() == 0
    }

    pub fn is_broken(&self) -> bool {
        self.requests.is_closed()
    }
}

/// The request that a frame answers, if any, and the answer.
pub fn reply_in(frame: &Bytes) -> io::Result<Option<(u64, Reply)>> {
    Ok(match decode(frame)? {
        (FromPeer::Served { id, .. } | FromPeer::Fetched { id, .. }, body) => {
            Some((id, Ok(frame.slice_ref(body))))
        }
        (FromPeer::Refused { id, refusal }, _) => Some((id, Err(refusal))),
        _ => None,
    })
}
