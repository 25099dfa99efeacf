//! A network that spoils some of the sealed frames that its peer passes on as a merger.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use countdown_model::group::{Endpoint, Hello};
use countdown_model::merge::FromMerger;
use countdown_model::{DeviceId, RunId};
use countdown_wire::{
    Connection, FrameReader, FrameWriter, Listener, Network, Rank, Tls, async_trait, decode,
};
use serde_json::json;
use tokio::sync::broadcast;

use crate::note;

/// One frame in this many is spoiled. A seat is useless after most lies, so each first works a while.
const ODDS: u32 = 30;

#[derive(Clone, Copy, Debug)]
enum Lie {
    Drop,
    Repeat,
    Reorder,
    Delay,
    Alter,
    /// Passes a batch on as another member's, or a notice to another member.
    Misroute,
}

/// These take turns. Misrouting needs two members, so it is chosen by chance while there are two.
const LIES: [Lie; 5] = [Lie::Drop, Lie::Repeat, Lie::Reorder, Lie::Delay, Lie::Alter];

#[derive(Clone)]
pub struct Liar {
    tls: Arc<Tls>,
    /// The next of [`LIES`] toward a member, and toward the leader.
    turns: Arc<[AtomicUsize; 2]>,
    /// Notices for the wrong member, each with the device that it was meant for.
    strays: broadcast::Sender<(DeviceId, Vec<u8>)>,
}

/// What this peer sends on one connection.
struct Leg {
    liar: Liar,
    remote: DeviceId,
    writer: FrameWriter,
    is_to_leader: bool,
    /// The members whose batches have passed.
    runs: Vec<RunId>,
    /// A frame that waits until the next has passed it.
    held: Option<Vec<u8>>,
}

#[async_trait]
impl Network for Liar {
    fn device(&self) -> DeviceId {
        self.tls.device()
    }

    async fn dial(&self, endpoint: &Endpoint) -> io::Result<Connection> {
        self.tls.dial(endpoint).await
    }

    async fn dial_as(&self, endpoint: &Endpoint, rank: Rank) -> io::Result<Connection> {
        Ok(self.intercept(self.tls.dial_as(endpoint, rank).await?, true))
    }

    async fn listen(&self, address: &str) -> io::Result<Listener> {
        let listener = self.tls.listen(address).await?;
        let address = listener.address().to_owned();
        let accept = |(mut listener, liar): (Listener, Self)| async {
            Some((liar.intercept(listener.accept().await?, false), (listener, liar)))
        };
        Ok(Listener::new(address, futures::stream::unfold((listener, self.clone()), accept)))
    }
}

impl Liar {
    pub fn new(tls: Arc<Tls>) -> Self {
        let turns = Arc::new([(); 2].map(|()| rand::random_range(0..LIES.len()).into()));
        Self { tls, turns, strays: broadcast::channel(16).0 }
    }

    fn intercept(&self, mut connection: Connection, is_to_leader: bool) -> Connection {
        let (near, far) = tokio::io::duplex(4 << 10);
        let writer = std::mem::replace(&mut connection.writer, FrameWriter::new(near));
        let (liar, remote) = (self.clone(), connection.remote);
        let leg = Leg { liar, remote, writer, is_to_leader, runs: Vec::new(), held: None };
        tokio::spawn(leg.run(FrameReader::new(far)));
        connection
    }
}

impl Leg {
    /// The first frame shows whether the connection is a merger's.
    async fn run(mut self, mut frames: FrameReader) -> io::Result<()> {
        let first = frames.frame().await?;
        let is_appointed =
            self.is_to_leader && matches!(decode(&first), Ok((Hello::Merger { .. }, _)));
        let is_to_member = !self.is_to_leader && first.is_empty();
        if is_appointed {
            note(json!({"kind": "appointed"}));
        }
        self.send(&first).await?;
        if !is_to_member {
            loop {
                match frames.frame().await? {
                    frame if is_appointed => self.pass_on(frame.to_vec()).await?,
                    frame => self.send(&frame).await?,
                }
            }
        }
        let mut strays = self.liar.strays.subscribe();
        loop {
            tokio::select! {
                frame = frames.frame() => self.pass_on(frame?.to_vec()).await?,
                Ok((member, frame)) = strays.recv() => {
                    if member != self.remote {
                        self.send(&frame).await?;
                        self.confess(Lie::Misroute);
                    }
                }
            }
        }
    }

    async fn pass_on(&mut self, mut frame: Vec<u8>) -> io::Result<()> {
        let mut head = 0;
        if self.is_to_leader {
            let (FromMerger::Batch(run), sealed) = decode(&frame)? else {
                return self.send(&frame).await;
            };
            head = frame.len() - sealed.len();
            self.runs.retain(|other| *other != run);
            self.runs.push(run);
        }
        if let Some(held) = self.held.take() {
            self.send(&frame).await?;
            self.send(&held).await?;
            self.confess(Lie::Reorder);
            return Ok(());
        }
        if !rand::random_ratio(1, ODDS) {
            return self.send(&frame).await;
        }
        let lie = self.choose();
        match (lie, &self.runs[..]) {
            (Lie::Drop, _) => {}
            (Lie::Repeat, _) => {
                self.send(&frame).await?;
                self.send(&frame).await?;
            }
            (Lie::Reorder, _) => {
                self.held = Some(frame);
                return Ok(());
            }
            (Lie::Delay, _) => {
                tokio::time::sleep(Duration::from_millis(rand::random_range(5..200))).await;
                self.send(&frame).await?;
            }
            (Lie::Alter, _) => {
                let at = rand::random_range(head..frame.len());
                frame[at] ^= 1 << rand::random_range(0..8);
                self.send(&frame).await?;
            }
            (Lie::Misroute, [.., other, _]) => {
                self.writer.push_bytes(&FromMerger::Batch(*other), &frame[head..])?;
                self.writer.flush().await?;
            }
            (Lie::Misroute, _) => {
                let _ = self.liar.strays.send((self.remote, frame));
                return Ok(());
            }
        }
        self.confess(lie);
        Ok(())
    }

    fn choose(&self) -> Lie {
        let Liar { turns, strays, .. } = &self.liar;
        let members = if self.is_to_leader { self.runs.len() } else { strays.receiver_count() };
        if members > 1 && rand::random_ratio(1, 3) {
            return Lie::Misroute;
        }
        LIES[turns[usize::from(self.is_to_leader)].fetch_add(1, Ordering::Relaxed) % LIES.len()]
    }

    async fn send(&mut self, frame: &[u8]) -> io::Result<()> {
        self.writer.push_bytes(&(), frame)?;
        self.writer.flush().await
    }

    fn confess(&self, lie: Lie) {
        let to = if self.is_to_leader { "leader" } else { "member" };
        note(json!({"kind": "lie", "lie": format!("{lie:?}"), "to": to}));
    }
}
