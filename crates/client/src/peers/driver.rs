//! The scheduler behind its lock. Whoever calls it also carries out what it asks for.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use countdown_model::group::Endpoint;
use countdown_model::read::Operation;
use countdown_model::{CapId, DeviceId, Refusal};
use countdown_scheduler::timing::TICK;
use countdown_scheduler::{ConnectionId, Event, Manner, Output, PeerId, ReadId, Wanted};
use countdown_wire::Network;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::{Observer, Options};

pub type Scheduler = countdown_scheduler::Scheduler<Arc<Call>>;
/// Starts a connection's task, which the given signal wakes.
type Spawn = fn(&Handle, Arc<Driver>, ConnectionId, Arc<Notify>);

pub struct Driver {
    pub network: Arc<dyn Network>,
    pub observer: Option<Observer>,
    /// When a dial last failed because this machine had no descriptor for it.
    pub starved_at: Mutex<Option<Instant>>,
    /// The latest read is a short one, for which a program's thread is blocked. It leaves at once: to
    /// wait for the runtime's other tasks costs a mount a sixth of its rate. See `journal/tools-beside-their-floor.md`.
    pub is_awaited: AtomicBool,
    spawn: Spawn,
    state: Mutex<State>,
}

struct State {
    scheduler: Scheduler,
    /// By peer.
    endpoints: Vec<Endpoint>,
    signals: std::collections::BTreeMap<ConnectionId, Arc<Notify>>,
    /// Runs while there are reads.
    ticker: Option<JoinHandle<()>>,
}

/// What one unit is asked for.
#[derive(Clone)]
pub struct Request {
    pub cap: CapId,
    pub operation: Operation,
    /// The number of a following capability's version.
    pub version: Option<u64>,
    pub tag: u64,
    /// The bytes a second at which a copy wants its reply, so that it makes no queue on a long link.
    pub spread: Option<u32>,
    pub payer: Option<Weak<dyn Payer>>,
}

/// A mirror's leaves, which pay for its requests in place of their capability.
pub trait Payer: Send + Sync {
    fn leaf_for(self: Arc<Self>, source: DeviceId) -> Option<CapId>;
}

/// A read's request, and the mail for its caller.
pub struct Call {
    pub request: Request,
    pub made_at: Instant,
    mailbox: Mutex<(VecDeque<Mail>, Option<Waker>)>,
}

pub enum Mail {
    Served(PeerId, Bytes),
    /// With what the peer has sent as proof.
    Refused(PeerId, Refusal, Bytes),
    Event(Event),
}

impl Driver {
    pub fn new(network: Arc<dyn Network>, options: &Options, spawn: Spawn) -> Self {
        let scheduler = Scheduler::new(options.connections, options.homes);
        let (endpoints, signals, starved_at, is_awaited) = Default::default();
        let state = Mutex::new(State { scheduler, endpoints, signals, ticker: None });
        Self { network, observer: options.observer.clone(), starved_at, is_awaited, spawn, state }
    }

    pub fn add_peer(&self, endpoint: &Endpoint) -> PeerId {
        let mut state = self.state.lock();
        state.endpoints.push(endpoint.clone());
        state.scheduler.add_peer(endpoint.device)
    }

    pub fn endpoint(&self, peer: PeerId) -> Endpoint {
        self.state.lock().endpoints[peer.0].clone()
    }

    pub fn submit(self: &Arc<Self>, wanted: Wanted, call: Arc<Call>) -> ReadId {
        self.is_awaited.store(wanted.manner == Manner::Patient && !wanted.is_long, Relaxed);
        self.with_state(|state, now| {
            // A ticker also ends with its runtime.
            if state.ticker.as_ref().is_none_or(JoinHandle::is_finished) {
                state.ticker = Some(tokio::spawn(self.clone().tick()));
            }
            state.scheduler.submit(wanted, call, now)
        })
    }

    pub fn on_closed(self: &Arc<Self>, id: ConnectionId, is_error: bool) {
        self.with_state(|state, now| {
            state.signals.remove(&id);
            state.scheduler.on_closed(id, is_error, now);
        });
    }

    pub fn with<T>(
        self: &Arc<Self>,
        call: impl FnOnce(&mut Scheduler, std::time::Instant) -> T,
    ) -> T {
        self.with_state(|state, now| call(&mut state.scheduler, now))
    }

    fn with_state<T>(
        self: &Arc<Self>,
        call: impl FnOnce(&mut State, std::time::Instant) -> T,
    ) -> T {
        let (mut state, mut dials) = (self.state.lock(), Vec::new());
        let now = Instant::now().into_std();
        let result = call(&mut state, now);
        let State { scheduler, signals, .. } = &mut *state;
        for output in scheduler.outputs(now) {
            match output {
                Output::Dial(id) => dials.push((id, signals.entry(id).or_default().clone())),
                Output::Wake(id) => signals.get(&id).into_iter().for_each(|it| it.notify_one()),
                Output::Tell(call, event) => call.deliver(Mail::Event(event)),
            }
        }
        // A runtime that is ending drops a new task at once, and that takes the lock.
        drop(state);
        for (id, signal) in dials {
            match Handle::try_current() {
                Ok(runtime) => (self.spawn)(&runtime, self.clone(), id, signal),
                Err(_) => self.on_closed(id, true),
            }
        }
        result
    }

    async fn tick(self: Arc<Self>) {
        let goes_on =
            |state: &mut State, now| state.scheduler.tick(now) || state.ticker.take().is_none();
        sleep(TICK).await;
        while self.with_state(goes_on) {
            sleep(TICK).await;
        }
    }
}

impl Call {
    pub fn new(request: Request) -> Self {
        Self { request, made_at: Instant::now(), mailbox: Mutex::default() }
    }

    pub fn deliver(&self, mail: Mail) {
        let is_reminder = |mail: &Mail| matches!(mail, Mail::Event(Event::Troubled));
        let (queue, waker) = &mut *self.mailbox.lock();
        queue.retain(|it| !is_reminder(it));
        queue.push_back(mail);
        waker.take().into_iter().for_each(Waker::wake);
    }

    pub fn poll(&self, context: &Context<'_>) -> Poll<Mail> {
        let (queue, waker) = &mut *self.mailbox.lock();
        *waker = queue.is_empty().then(|| context.waker().clone());
        queue.pop_front().map_or(Poll::Pending, Poll::Ready)
    }
}
