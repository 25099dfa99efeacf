//! Which handshakes a listener takes on, decided before any costly part of them.
//!
//! A caller names its [`Rank`] in its first packet, beside the protocol. Nothing proves that word,
//! so it opens no more than a place in a bounded queue.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::{self, Stream};
use parking_lot::Mutex;
use rustix::net::{RecvFlags, recv};
use rustix::process::{Resource, getrlimit};
use rustls::server::Acceptor;
use rustls::{AlertDescription, Error};
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{HANDSHAKE_LIMIT, QUEUE_LIMIT};
use crate::{Rank, Throttle};

/// Far below a handshake's limit, so that a busy listener never drops one that it held up.
const TURN_LIMIT: Duration = Duration::from_millis(250);
/// The callers in one queue. Waiting there costs no packets, where coming back costs seven.
const MAX_QUEUED: usize = 16_384;
/// How many of them shake hands at once. More would only lengthen the machine's queue of packets, in
/// which refills and the group's own traffic wait too. See `journal/steady-in-a-crowd.md`.
const MAX_HANDSHAKES: usize = 128;
/// A handshake that takes longer goes on, but makes way for the next. So distant or stalled callers
/// cannot stop a queue.
const PLACE_LIMIT: Duration = Duration::from_millis(50);
/// With this many devices in their queue, a further attempt by one of them would only add work.
const CROWD: usize = 256;
/// Several times what the members of a group open.
const MAX_GRANTOR_HANDSHAKES: usize = 128;
/// Those in the queues, and those that lag.
const MAX_CALLERS: usize = 3 * MAX_QUEUED + 2_048;
/// Several times our own ClientHello.
const HELLO_BYTES: usize = 4 << 10;
/// The fatal alert `user_canceled`, which is for reasons that are no fault in the protocol.
const BUSY: &[u8] = b"\x15\x03\x03\x00\x02\x02\x5a";

/// One listener's queues.
pub struct HandshakeLimiter {
    /// With this many files open, the process keeps the rest for its disk and for callers of rank.
    many_files: u64,
    members: Semaphore,
    /// For serving peers, and for commands, any of which may be a revocation.
    urgent: Queue,
    devices: Queue,
    joins: Queue,
    /// Those that keep the listener waiting, for their hello or within their handshake.
    laggards: Laggards,
    /// Takes the turns of devices to the task that accepts callers, which passes them on.
    ended_turns: Option<mpsc::UnboundedSender<OwnedSemaphorePermit>>,
}

/// Callers that hold a file, and have yet to show a right to it. Anyone can do that, so the oldest
/// makes way when there are too many.
pub struct Laggards {
    limit: usize,
    arrivals: AtomicU64,
    by_arrival: Mutex<BTreeMap<u64, oneshot::Sender<()>>>,
}

struct Queue {
    places: Semaphore,
    handshakes: Arc<Semaphore>,
    throttle: Throttle,
}

impl HandshakeLimiter {
    /// The callers of `listener` that get through `handshake`.
    pub fn connections<T: Send + 'static, F: Future<Output = io::Result<T>> + Send + 'static>(
        listener: TcpListener,
        handshake: impl Fn(TcpStream, Rank) -> F + Clone + Send + 'static,
    ) -> impl Stream<Item = T> {
        let (ended, turns) = mpsc::unbounded_channel();
        let limiter = Arc::new(Self { ended_turns: Some(ended), ..Self::new(file_limit()) });
        let all = (limiter, listener, handshake, JoinSet::new(), turns);
        stream::unfold(all, |mut all| async move {
            let (limiter, listener, handshake, callers, turns) = &mut all;
            loop {
                tokio::select! {
                    // Or a crowd's arrivals would use up every turn that this task gets.
                    biased;
                    Some(outcome) = callers.join_next() => if let Ok(Ok(connection)) = outcome {
                        return Some((connection, all));
                    },
                    tcp = next_socket(listener), if callers.len() < MAX_CALLERS => {
                        let (limiter, handshake) = (limiter.clone(), handshake.clone());
                        let admit = async move { limiter.admit(tcp, handshake).await };
                        callers.spawn(admit);
                    }
                    // No rank can be read in the kernel's backlog. So the next device has its turn
                    // only when that is empty.
                    turn = turns.recv() => drop(turn),
                }
            }
        })
    }

    fn new(files: u64) -> Self {
        let laggards = Laggards::new(files);
        let queue = |places| Queue {
            places: Semaphore::new(places),
            handshakes: Semaphore::new(MAX_HANDSHAKES).into(),
            throttle: Throttle::default(),
        };
        Self {
            many_files: files - files / 8,
            members: Semaphore::new(MAX_GRANTOR_HANDSHAKES),
            // Callers who have only named a rank get no more.
            urgent: queue(laggards.limit),
            devices: queue(MAX_QUEUED),
            joins: queue(MAX_QUEUED),
            laggards,
            ended_turns: None,
        }
    }

    /// Runs `handshake` when the caller's turn comes, or tells the caller that there is no room.
    async fn admit<T, F: Future<Output = io::Result<T>>>(
        &self,
        tcp: TcpStream,
        handshake: impl FnOnce(TcpStream, Rank) -> F,
    ) -> io::Result<T> {
        let rank = match peek_rank(&tcp) {
            Ok(rank) => rank,
            Err(_) => self.laggards.wait_for(timeout(HANDSHAKE_LIMIT, rank_of(&tcp))).await???,
        };
        if rank == Rank::Grantor
            && let Ok(_place) = self.members.try_acquire()
        {
            return timeout(HANDSHAKE_LIMIT, handshake(tcp, rank)).await?;
        }
        let queue = match rank {
            Rank::Grantor | Rank::Peer | Rank::Command => &self.urgent,
            Rank::Device | Rank::Spare => &self.devices,
            Rank::Join => &self.joins,
        };
        let length = |queue: &Queue| MAX_QUEUED - queue.places.available_permits();
        let crowded = rank == Rank::Spare && length(&self.devices) + length(&self.joins) >= CROWD;
        // The kernel gives a socket the lowest number that is free.
        let lacks_files = rank > Rank::Command && tcp.as_raw_fd() as u64 >= self.many_files;
        let Some(place) = queue.places.try_acquire().ok().filter(|_| !crowded && !lacks_files)
        else {
            // Closing with the hello unread would reset the connection, and might lose the alert.
            tcp.readable().await?;
            tcp.try_read(&mut [0; HELLO_BYTES])?;
            timeout(HANDSHAKE_LIMIT, tcp.writable()).await??;
            tcp.try_write(BUSY)?;
            return Err(ErrorKind::ResourceBusy.into());
        };
        let turn = timeout(QUEUE_LIMIT, queue.handshakes.clone().acquire_owned()).await?;
        if tcp.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(ErrorKind::ConnectionAborted.into());
        }
        let greeting = queue.throttle.clone().take_within(TURN_LIMIT, handshake(tcp, rank));
        let mut greeting = pin!(timeout(HANDSHAKE_LIMIT, greeting));
        let in_time = timeout(PLACE_LIMIT, &mut greeting).await;
        drop(place);
        let turn = turn.ok().filter(|_| rank > Rank::Command);
        if let Some((turn, ended)) = turn.zip(self.ended_turns.as_ref()) {
            let _ = ended.send(turn);
        }
        match in_time {
            Ok(greeted) => greeted?,
            Err(_) => self.laggards.wait_for(greeting).await??,
        }
    }
}

impl Laggards {
    /// They get a quarter of the process's `files`.
    pub fn new(files: u64) -> Self {
        let limit = (files / 4).min(MAX_QUEUED as u64) as usize;
        Self { limit, arrivals: 0.into(), by_arrival: Mutex::default() }
    }

    /// Fails if `caller` has to make way first.
    pub async fn wait_for<T>(&self, caller: impl Future<Output = T>) -> io::Result<T> {
        let (arrival, (place, lost)) = (self.arrivals.fetch_add(1, Relaxed), oneshot::channel());
        {
            let mut all = self.by_arrival.lock();
            all.insert(arrival, place);
            if all.len() > self.limit {
                all.pop_first();
            }
        }
        let outcome = tokio::select! {
            biased;
            outcome = caller => Ok(outcome),
            _ = lost => Err(ErrorKind::ResourceBusy.into()),
        };
        self.by_arrival.lock().remove(&arrival);
        outcome
    }
}

/// How many files and sockets this process may have open.
pub fn file_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// What a caller of `rank` offers after the protocol. A listener never selects it.
pub fn alpn_name(rank: Rank) -> Option<&'static [u8]> {
    match rank {
        Rank::Grantor => Some(b"rank/member"),
        Rank::Peer => Some(b"rank/peer"),
        Rank::Command => Some(b"rank/command"),
        Rank::Device => None,
        Rank::Join => Some(b"rank/join"),
        Rank::Spare => Some(b"rank/spare"),
    }
}

/// Words the listener's reason for ending a handshake. A busy one gives `ResourceBusy`.
pub fn explain(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(Error::AlertReceived(AlertDescription::UserCanceled)) => {
            io::Error::new(ErrorKind::ResourceBusy, "it has too many callers; try again")
        }
        Some(Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => {
            super::versions::listener_is_older()
        }
        _ => error,
    }
}

/// Waits out errors, such as a lack of files.
pub async fn next_socket(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((tcp, _)) => return tcp,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn rank_of(tcp: &TcpStream) -> io::Result<Rank> {
    loop {
        // A closed socket stays ready, so waiting there for the rest of a hello would spin.
        let closed = tcp.ready(Interest::READABLE).await?.is_read_closed();
        match tcp.try_io(Interest::READABLE, || peek_rank(tcp)) {
            Err(error) if error.kind() == ErrorKind::WouldBlock && !closed => {}
            rank => return rank,
        }
    }
}

/// Leaves the ClientHello in the socket. Whatever is wrong with it is for the handshake to say.
fn peek_rank(tcp: &TcpStream) -> io::Result<Rank> {
    let (mut bytes, mut acceptor) = ([0; HELLO_BYTES], Acceptor::default());
    let (count, _) = recv(tcp, &mut bytes, RecvFlags::PEEK)?;
    if acceptor.read_tls(&mut &bytes[..count])? == 0 {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    let accepted = match acceptor.accept() {
        Ok(Some(accepted)) => accepted,
        Ok(None) if count < HELLO_BYTES => return Err(ErrorKind::WouldBlock.into()),
        _ => return Ok(Rank::Device),
    };
    let last = accepted.client_hello().alpn().and_then(Iterator::last);
    let named = [Rank::Grantor, Rank::Peer, Rank::Command, Rank::Join, Rank::Spare]
        .into_iter()
        .find(|r| alpn_name(*r) == last);
    Ok(named.unwrap_or(Rank::Device))
}

#[cfg(test)]
mod tests {
    use countdown_model::DeviceId;
    use countdown_model::group::Endpoint;
    use futures::{FutureExt, StreamExt};
    use rustls::ClientConnection;
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::tls::keys::{credentials, dialing};
    use crate::{Identity, Network, Tls};

    /// Whether a caller of each rank gets to its handshake, with `queued` devices before it.
    async fn let_in(queued: usize, many_files: u64, ranks: [Rank; 5]) -> Vec<bool> {
        let (mut limiter, caller) =
            (HandshakeLimiter::new(u64::MAX), Tls::new(&Identity::generate()));
        limiter.many_files = many_files;
        let _crowd = limiter.devices.places.acquire_many(queued as u32).await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (endpoint, mut outcomes) = (Endpoint { address, ..Endpoint::default() }, Vec::new());
        for rank in ranks {
            let hang_up = async |_, _| Ok(());
            let admit = async { limiter.admit(listener.accept().await?.0, hang_up).await };
            let (admitted, dialed) = tokio::join!(admit, caller.dial_as(&endpoint, rank));
            assert_eq!(dialed.err().unwrap().kind() == ErrorKind::ResourceBusy, admitted.is_err());
            outcomes.push(admitted.is_ok());
        }
        outcomes
    }

    #[tokio::test]
    async fn a_caller_that_hangs_up_inside_its_hello_is_dropped() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        caller.write_all(b"\x16\x03\x01\x01\x00\x01").await.unwrap();
        drop(caller);
        assert!(rank_of(&listener.accept().await.unwrap().0).await.is_err());
    }

    #[tokio::test]
    async fn callers_beyond_the_window_wait_but_stalled_handshakes_make_way() {
        let (limiter, caller) = (HandshakeLimiter::new(u64::MAX), Tls::new(&Identity::generate()));
        let _busy = limiter.devices.handshakes.acquire_many(MAX_HANDSHAKES as u32 - 1).await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let endpoint = Endpoint { address, ..Endpoint::default() };
        let (began, mut beginnings) = tokio::sync::mpsc::unbounded_channel();
        let stall = async |_tcp, _| {
            began.send(tokio::time::Instant::now()).unwrap();
            std::future::pending::<io::Result<()>>().await
        };
        let admit = async || limiter.admit(listener.accept().await?.0, &stall).await;
        let calls = async {
            tokio::join!(admit(), admit(), caller.dial(&endpoint), caller.dial(&endpoint))
        };
        let both = async { [beginnings.recv().await.unwrap(), beginnings.recv().await.unwrap()] };
        let [first, second] = tokio::select! {
            biased;
            both = both => both,
            _ = calls => panic!("the second caller never had its turn"),
        };
        assert!((PLACE_LIMIT / 2..HANDSHAKE_LIMIT / 2).contains(&(second - first)));
    }

    #[tokio::test]
    async fn callers_that_lag_get_a_quarter_of_the_files_and_the_oldest_makes_way() {
        for says_hello in [false, true] {
            let (limiter, mut callers) = (Arc::new(HandshakeLimiter::new(8)), JoinSet::new());
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap();
            let endpoint = Endpoint { address: address.to_string(), ..Endpoint::default() };
            let (tls, mut dials) = (Tls::new(&Identity::generate()), JoinSet::new());
            let began = tokio::time::Instant::now();
            for number in 0..3 {
                let (tls, endpoint, theirs) = (tls.clone(), endpoint.clone(), limiter.clone());
                dials.spawn(async move {
                    match says_hello {
                        true => tls.dial_as(&endpoint, Rank::Command).await.map(|_| None),
                        false => TcpStream::connect(address).await.map(Some),
                    }
                });
                let tcp = listener.accept().await.unwrap().0;
                if says_hello {
                    rank_of(&tcp).await.unwrap();
                }
                let stall = async |_tcp, _| std::future::pending::<io::Result<()>>().await;
                callers.spawn(async move { (number, theirs.admit(tcp, stall).await) });
                while limiter.laggards.arrivals.load(Relaxed) <= number {
                    sleep(Duration::from_millis(1)).await;
                    assert!(began.elapsed() < QUEUE_LIMIT, "caller {number} was turned away");
                }
            }
            let (first, outcome) = callers.join_next().await.unwrap().unwrap();
            assert_eq!((first, outcome.unwrap_err().kind()), (0, ErrorKind::ResourceBusy));
            assert_eq!(Vec::from_iter(limiter.laggards.by_arrival.lock().keys().copied()), [1, 2]);
        }
    }

    /// The ranks in the order of their handshakes, if `last` is behind a `crowd` in the kernel's backlog.
    async fn greeted_behind(crowd: Rank, last: Rank) -> Vec<Rank> {
        let listener = Tls::bind("127.0.0.1:0").await.unwrap();
        let (address, own) = (listener.local_addr().unwrap(), credentials(&Identity::generate()));
        let call = |rank| {
            let (config, name) = (dialing(own.clone(), DeviceId::default(), rank), address.ip());
            let mut socket = std::net::TcpStream::connect(address).unwrap();
            ClientConnection::new(config, name.into()).unwrap().write_tls(&mut socket).unwrap();
            socket
        };
        let callers =
            Vec::from_iter([crowd; 3 * MAX_HANDSHAKES].into_iter().chain([last]).map(call));
        let mut greeted = pin!(HandshakeLimiter::connections(listener, async |_, rank| Ok(rank)));
        let mut ranks = Vec::new();
        while ranks.len() < callers.len() {
            match greeted.next().now_or_never() {
                Some(rank) => ranks.extend(rank),
                // The task that accepts callers has a core far less often than their handshakes.
                None => stream::iter(0..1_000).for_each(|_| tokio::task::yield_now()).await,
            }
        }
        ranks
    }

    #[tokio::test]
    async fn a_crowd_in_the_backlog_has_one_turn_before_a_caller_of_higher_rank() {
        for (crowd, last) in [(Rank::Device, Rank::Command), (Rank::Join, Rank::Device)] {
            let place =
                greeted_behind(crowd, last).await.iter().position(|it| *it == last).unwrap();
            assert!(place < 2 * MAX_HANDSHAKES, "{place} went before a {last:?}");
        }
    }

    #[tokio::test]
    async fn a_crowd_of_devices_keeps_out_no_member_peer_or_command() {
        let ranks = [Rank::Grantor, Rank::Peer, Rank::Command, Rank::Device, Rank::Spare];
        assert_eq!(let_in(CROWD - 1, u64::MAX, ranks).await, [true; 5]);
        assert_eq!(let_in(CROWD, u64::MAX, ranks).await, [true, true, true, true, false]);
        assert_eq!(let_in(MAX_QUEUED, u64::MAX, ranks).await, [true, true, true, false, false]);
        assert_eq!(let_in(0, 1, ranks).await, [true, true, true, false, false]);
    }
}
