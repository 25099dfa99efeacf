//! The network that a scenario describes: delays, losses, link limits and cuts between devices.
//!
//! It works on byte streams, above TCP. A cut holds bytes back until it heals, as retransmission
//! would, and a lost packet holds its stream back for the time that TCP takes to repair the loss.

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep_until};

/// Payload of one packet on an ordinary network.
const PACKET_BYTES: usize = 1448;
/// Most bytes that move as one piece.
const PIECE_BYTES: usize = 32 << 10;
/// Most bytes under way in one direction of one connection, like TCP's window.
const WINDOW_BYTES: usize = 4 << 20;

/// The way between a site and the backbone.
#[derive(Clone, Copy, Debug, Default)]
pub struct Site {
    pub round_trip: Duration,
    pub jitter: Duration,
    /// The chance that a packet is lost, each way.
    pub loss: f64,
    /// Traffic between two of its devices crosses the backbone too.
    pub apart: bool,
}

/// One device's place in the network.
pub struct Node {
    site: usize,
    up: Option<Limit>,
    down: Option<Limit>,
    /// How many faults keep it from everyone.
    away: watch::Sender<u32>,
    pub exposure: Exposure,
}

/// What the scenario's faults may do to a device's links.
#[derive(Clone, Copy, Debug, Default)]
pub struct Exposure {
    /// It may be cut off from everyone.
    pub isolated: bool,
    /// It may be cut off from the devices that are `opposite`.
    pub target: bool,
    pub opposite: bool,
}

/// Loses what any of `senders` sends to any of `receivers`. Both are sorted.
#[derive(Debug, PartialEq)]
pub struct Cut {
    pub senders: Vec<usize>,
    pub receivers: Vec<usize>,
}

/// All devices, by number.
pub struct Fabric {
    sites: Vec<Site>,
    nodes: Vec<Node>,
    cuts: watch::Sender<Vec<Arc<Cut>>>,
}

/// One direction of a device's link, shared by all its connections.
struct Limit {
    mbit: f64,
    free_at: Mutex<Instant>,
}

impl Node {
    pub fn new(site: usize, up_mbit: Option<f64>, down_mbit: Option<f64>) -> Self {
        let limit = |mbit| Limit { mbit, free_at: Mutex::new(Instant::now()) };
        let (up, down) = (up_mbit.map(limit), down_mbit.map(limit));
        Self { site, up, down, away: watch::Sender::new(0), exposure: Exposure::default() }
    }
}

impl Fabric {
    pub fn new(sites: Vec<Site>, nodes: Vec<Node>) -> Self {
        Self { sites, nodes, cuts: watch::Sender::new(Vec::new()) }
    }

    /// Whether traffic between two devices is ever delayed, lost, limited or cut.
    pub fn affects(&self, a: usize, b: usize) -> bool {
        let hampers = |near: &Node, far: &Node| {
            let Exposure { isolated, target, .. } = near.exposure;
            near.up.is_some()
                || near.down.is_some()
                || isolated
                || (target && far.exposure.opposite)
        };
        let (way, ends) = (self.way(a, b), (&self.nodes[a], &self.nodes[b]));
        let slow = !(way.round_trip + way.jitter).is_zero() || way.loss > 0.0;
        slow || (a != b && (hampers(ends.0, ends.1) || hampers(ends.1, ends.0)))
    }

    /// Whether a fault keeps `from` from reaching `to` just now.
    pub fn parts(&self, from: usize, to: usize) -> bool {
        self.is_away(from) || self.is_away(to) || severs(&self.cuts.borrow(), from, to)
    }

    pub fn is_away(&self, node: usize) -> bool {
        *self.nodes[node].away.borrow() > 0
    }

    pub fn cut(&self, cut: Arc<Cut>) {
        self.cuts.send_modify(|cuts| cuts.push(cut));
    }

    pub fn heal(&self, cut: &Arc<Cut>) {
        self.cuts.send_modify(|cuts| cuts.retain(|other| !Arc::ptr_eq(other, cut)));
    }

    /// Cuts a device off from everyone, until a matching [`Self::bring_back`].
    pub fn take_away(&self, node: usize) {
        self.nodes[node].away.send_modify(|faults| *faults += 1);
    }

    pub fn bring_back(&self, node: usize) {
        self.nodes[node].away.send_modify(|faults| *faults = faults.saturating_sub(1));
    }

    pub fn heal_everything(&self) {
        self.cuts.send_replace(Vec::new());
        self.nodes.iter().for_each(|node| _ = node.away.send_replace(0));
    }

    /// Takes as long as TCP's handshake between the two would, cuts included.
    pub async fn handshake(&self, dialer: usize, listener: usize) {
        self.wait_until_open(dialer, listener).await;
        self.wait_until_open(listener, dialer).await;
        let round_trip = self.way(dialer, listener).round_trip;
        if !round_trip.is_zero() {
            tokio::time::sleep(round_trip).await;
        }
    }

    /// Carries a connection between two devices' streams until both directions have ended.
    pub async fn join(
        &self,
        (a, a_stream): (usize, impl AsyncRead + AsyncWrite),
        (b, b_stream): (usize, impl AsyncRead + AsyncWrite),
    ) {
        let ((from_a, to_a), (from_b, to_b)) =
            (tokio::io::split(a_stream), tokio::io::split(b_stream));
        tokio::join!(self.carry(a, from_a, b, to_b), self.carry(b, from_b, a, to_a));
    }

    async fn carry(
        &self,
        from: usize,
        mut input: impl AsyncRead + Unpin,
        to: usize,
        mut output: impl AsyncWrite + Unpin,
    ) {
        let (way, window) = (self.way(from, to), Semaphore::new(WINDOW_BYTES));
        let (under_way, mut arriving) = mpsc::unbounded_channel();
        let depart = async {
            loop {
                // Idle connections are many, so they wait with a small buffer.
                let mut piece = BytesMut::with_capacity(512);
                if !matches!(input.read_buf(&mut piece).await, Ok(1..)) {
                    break;
                }
                if piece.len() == piece.capacity() {
                    piece.reserve(PIECE_BYTES - piece.len());
                    futures::FutureExt::now_or_never(input.read_buf(&mut piece));
                }
                let room = window.acquire_many(piece.len() as u32).await;
                self.wait_until_open(from, to).await;
                pass(self.nodes[from].up.as_ref(), piece.len()).await;
                let delay = way.delay(piece.len());
                let due = (!delay.is_zero()).then(|| Instant::now() + delay);
                let _ = under_way.send((due, piece, room));
            }
            std::mem::drop(under_way);
            std::future::pending().await
        };
        let arrive = async {
            while let Some((due, piece, _room)) = arriving.recv().await {
                if let Some(due) = due {
                    sleep_until(due).await;
                }
                pass(self.nodes[to].down.as_ref(), piece.len()).await;
                self.wait_until_open(from, to).await;
                if output.write_all(&piece).await.is_err() {
                    return;
                }
            }
            // The end of a stream is a packet too.
            self.wait_until_open(from, to).await;
            let _ = output.shutdown().await;
        };
        tokio::select! { biased; () = depart => {}, () = arrive => {} }
    }

    async fn wait_until_open(&self, from: usize, to: usize) {
        if from == to {
            return;
        }
        loop {
            let ends = [&self.nodes[from].away, &self.nodes[to].away];
            if let Some(away) = ends.into_iter().find(|away| *away.borrow() > 0) {
                let _ = away.subscribe().wait_for(|faults| *faults == 0).await;
            } else if severs(&self.cuts.borrow(), from, to) {
                let _ = self.cuts.subscribe().wait_for(|cuts| !severs(cuts, from, to)).await;
            } else {
                return;
            }
        }
    }

    /// The two sites' values added up; nothing inside a site or a device.
    fn way(&self, a: usize, b: usize) -> Site {
        let (here, there) = (self.nodes[a].site, self.nodes[b].site);
        if a == b || (here == there && !self.sites[here].apart) {
            return Site::default();
        }
        let (here, there) = (self.sites[here], self.sites[there]);
        Site {
            round_trip: here.round_trip + there.round_trip,
            jitter: here.jitter + there.jitter,
            loss: here.loss + there.loss,
            apart: true,
        }
    }
}

impl Site {
    /// The one-way delay of `bytes`. A loss costs a round trip if later packets reveal it, and two
    /// more if only the sender's probe timer can.
    fn delay(&self, bytes: usize) -> Duration {
        let packets = bytes.div_ceil(PACKET_BYTES) as i32;
        let lost = rand::random::<f64>() >= (1.0 - self.loss.min(1.0)).powi(packets);
        let repair = match (lost, packets) {
            (false, _) => Duration::ZERO,
            (true, 4..) => self.round_trip,
            (true, _) => (self.round_trip * 3).max(Duration::from_millis(10)),
        };
        (self.round_trip + self.jitter.mul_f64(rand::random())) / 2 + repair
    }
}

fn severs(cuts: &[Arc<Cut>], from: usize, to: usize) -> bool {
    cuts.iter().any(|cut| {
        cut.senders.binary_search(&from).is_ok() && cut.receivers.binary_search(&to).is_ok()
    })
}

/// Waits for `bytes` to get through a link's limit.
async fn pass(limit: Option<&Limit>, bytes: usize) {
    /// Timers fire up to this late. The link may catch up by as much, so that its rate holds.
    const SLACK: Duration = Duration::from_millis(2);
    let Some(limit) = limit else { return };
    let now = Instant::now();
    let done = {
        let mut free_at = limit.free_at.lock();
        *free_at = (*free_at).max(now - SLACK);
        *free_at += Duration::from_secs_f64(bytes as f64 * 8e-6 / limit.mbit);
        *free_at
    };
    if done > now {
        sleep_until(done).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{DuplexStream, duplex};
    use tokio::time::timeout;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn connect(fabric: &Arc<Fabric>, a: usize, b: usize) -> (DuplexStream, DuplexStream) {
        let ((near, a_end), (b_end, far)) = (duplex(1 << 16), duplex(1 << 16));
        let fabric = fabric.clone();
        tokio::spawn(async move { fabric.join((a, a_end), (b, b_end)).await });
        (near, far)
    }

    /// By tokio's paused clock, so the figure is exact on any machine.
    async fn milliseconds_to_move(bytes: usize, ends: (DuplexStream, DuplexStream)) -> u128 {
        let ((mut near, mut far), start) = (ends, Instant::now());
        let sent: Vec<u8> = (0..bytes).map(|n| n as u8).collect();
        let mut received = vec![0; bytes];
        tokio::try_join!(near.write_all(&sent), far.read_exact(&mut received)).unwrap();
        assert_eq!(sent, received);
        start.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn the_delays_of_two_sites_add_and_a_site_has_none_inside() {
        let site = |ms| Site { round_trip: Duration::from_millis(ms), ..Site::default() };
        let nodes = [0, 0, 1].map(|site| Node::new(site, None, None));
        let fabric = Arc::new(Fabric::new(vec![site(20), site(60)], nodes.into()));
        assert_eq!(milliseconds_to_move(100, connect(&fabric, 0, 1)).await, 0);
        assert_eq!(milliseconds_to_move(100, connect(&fabric, 0, 2)).await, 40);
    }

    #[tokio::test(start_paused = true)]
    async fn connections_share_their_device_s_limit() {
        let nodes = vec![Node::new(0, Some(8.0), None), Node::new(0, None, None)];
        let fabric = Arc::new(Fabric::new(vec![Site::default()], nodes));
        let send = || milliseconds_to_move(500_000, connect(&fabric, 0, 1));
        let (first, second) = tokio::join!(send(), send());
        assert!((995..=1005).contains(&first.max(second)), "{first} {second}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_one_way_cut_is_silent_and_loses_nothing_once_healed() {
        let nodes = [0, 0].map(|site| Node::new(site, None, None));
        let fabric = Arc::new(Fabric::new(vec![Site::default()], nodes.into()));
        let (mut near, mut far) = connect(&fabric, 0, 1);
        let cut = Arc::new(Cut { senders: vec![0], receivers: vec![1] });
        fabric.cut(cut.clone());
        tokio::try_join!(near.write_u8(1), far.write_u8(2)).unwrap();
        assert_eq!(near.read_u8().await.unwrap(), 2);
        assert!(timeout(HOUR, far.read_u8()).await.is_err());
        fabric.heal(&cut);
        assert_eq!(far.read_u8().await.unwrap(), 1);
    }
}
