//! The delays of small, shared machines, fitted to `journal/homes-and-lines-on-213-machines.md`.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use countdown_model::DeviceId;
use foldhash::fast::FixedState;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

/// The mean delay between two machines, and what an idle grantor's tunnel adds.
const JITTER: Duration = Duration::from_micros(600);
const TUNNEL: Duration = Duration::from_micros(800);
/// The mean time for which a starved machine stops, and then runs.
const STOLEN: [Duration; 2] = [Duration::from_millis(8), Duration::from_millis(19)];
/// A guess, which comes to about 3 µs for a report.
const DECIDING_A_BYTE: Duration = Duration::from_nanos(100);
const DELAYED_ACK: Duration = Duration::from_millis(40);

pub struct Noise {
    random: StdRng,
    packets_a_second: u32,
    decided_at: Instant,
    /// Machines that stop, and then run, for other mean times.
    pub worse: BTreeMap<DeviceId, [Duration; 2]>,
    /// What each grantor has passed, bare acknowledgments too.
    pub packets: BTreeMap<DeviceId, u64>,
    /// Each starved machine's present or next stop.
    stops: HashMap<DeviceId, [Instant; 2], FixedState>,
    /// Each tunnel's recent packets a second, as of when.
    loads: BTreeMap<DeviceId, (f64, Instant)>,
    /// When the first has sent the second something that is not yet acknowledged.
    unacknowledged: HashMap<[DeviceId; 2], Instant, FixedState>,
}

impl Noise {
    pub fn new(seed: u64, packets_a_second: u32, starved: impl Iterator<Item = DeviceId>) -> Self {
        let (packets, loads, unacknowledged) = Default::default();
        let stops = starved.map(|device| (device, [Instant::now(); 2])).collect();
        Self {
            random: StdRng::seed_from_u64(seed),
            packets_a_second,
            decided_at: Instant::now(),
            worse: BTreeMap::new(),
            packets,
            stops,
            loads,
            unacknowledged,
        }
    }

    /// Whether the last packet between `ends` waited in vain for this one to acknowledge it.
    pub fn follows_bare_ack(&mut self, ends @ [from, to]: [DeviceId; 2]) -> bool {
        let now = Instant::now();
        let is_late = |since: Instant| since + DELAYED_ACK < now;
        let theirs = self.unacknowledged.remove(&[to, from]).is_some_and(is_late);
        let since = self.unacknowledged.entry(ends).or_insert(now);
        let ours = is_late(*since);
        *since = if ours { now } else { *since };
        theirs || ours
    }

    /// The delay in a grantor's tunnel, which rises with its packets.
    pub fn tunnel(&mut self, grantor: DeviceId, packets: u32) -> Duration {
        *self.packets.entry(grantor).or_default() += u64::from(packets);
        let (load, at) = self.loads.entry(grantor).or_insert((0.0, Instant::now()));
        *load = *load * (-20.0 * at.elapsed().as_secs_f64()).exp() + 20.0 * f64::from(packets);
        *at = Instant::now();
        let idle = (1.0 - *load / f64::from(self.packets_a_second)).max(0.12);
        about(&mut self.random, TUNNEL.div_f64(idle))
    }

    /// How long a batch of so many `bytes` waits for the leader's one thread, and then takes there.
    pub fn deciding(&mut self, bytes: usize) -> Duration {
        let work = DECIDING_A_BYTE * bytes as u32;
        self.decided_at = self.decided_at.max(Instant::now()) + work;
        self.decided_at - Instant::now()
    }

    /// When a packet that leaves the first of `ends` at `sent` reaches the second.
    pub fn arrival(&mut self, ends: [DeviceId; 2], sent: Instant) -> Instant {
        let left = self.running_at(ends[0], sent);
        let arrived = left + about(&mut self.random, JITTER);
        self.running_at(ends[1], arrived)
    }

    /// To be called each millisecond.
    pub fn steal_time(&mut self) {
        for (device, stop) in self.stops.iter_mut().filter(|it| it.1[1] <= Instant::now()) {
            let stolen = self.worse.get(device).unwrap_or(&STOLEN);
            let from = stop[1] + about(&mut self.random, stolen[1]);
            *stop = [from, from + about(&mut self.random, stolen[0])];
        }
    }

    fn running_at(&self, device: DeviceId, at: Instant) -> Instant {
        self.stops.get(&device).filter(|stop| stop[0] <= at).map_or(at, |stop| stop[1].max(at))
    }
}

/// A time from an exponential distribution.
pub fn about(random: &mut StdRng, mean: Duration) -> Duration {
    mean.mul_f64(-(1.0 - random.random::<f64>()).ln())
}
