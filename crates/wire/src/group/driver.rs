//! The task behind a [`super::Group`]: one connection, and a search for a better one when needed.

use std::future::pending;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use countdown_model::group::{Call, FromGrantor, Roster, ToGrantor};
use countdown_model::refill::Batch;
use countdown_model::{Position, Refusal};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::calls::{Calls, Replier};
use super::dial::{Search, Welcomed};
use super::manners::scatter;
use super::watch::{Advice, Watch};
use super::{RefillEvent, Shared};
use crate::{Connection, Rank, decode};

/// After this long without work, a link that follows the group pings, and any other hangs up.
const IDLE_LIMIT: Duration = Duration::from_secs(5);
const KEEP_SEEN_EVERY: Duration = Duration::from_secs(1);
const FIRST_HEAD_START: Duration = Duration::from_millis(30);
/// After one or two times this long, a busy peer moves to another grantor if that is about as near.
/// Otherwise one that has been away would stay idle, and the others carry its share for good.
/// Counting batches instead would keep peers longest at the grantor that answers slowest.
const STINT: Duration = Duration::from_secs(8);
/// The fewest batches that are worth a handshake.
const STINT_BATCHES: u32 = 256;
const AS_NEAR: Duration = Duration::from_millis(2);

/// What the handles ask of the driver.
pub enum Work {
    Call { call: Call, asked: Instant, reply: Replier },
    Refill(Batch),
    Subscribe(mpsc::UnboundedSender<RefillEvent>),
}

pub struct Driver {
    shared: Arc<Shared>,
    link: Option<Link>,
    search: Option<(Advice, BoxFuture<'static, Welcomed>)>,
    /// Why the latest grantor turned this device away.
    turned_away: Arc<Mutex<Option<Refusal>>>,
    calls: Calls,
    subscriber: Option<mpsc::UnboundedSender<RefillEvent>>,
    /// The run may have lines that the ledger needs to hear of, so a lost connection is replaced.
    refilling: bool,
    seen: Position,
    seen_kept: Instant,
    last_work: Instant,
}

struct Link {
    connection: Connection,
    watch: Watch,
    received: u64,
    /// The latest batch, until it is answered.
    unanswered: Option<u64>,
    /// How long its welcome took.
    round_trip: Duration,
    /// When to try another grantor, and the batches to send first.
    stint: (Instant, u32),
}

impl Driver {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            seen: shared.seen_at_start,
            shared,
            link: None,
            search: None,
            turned_away: Arc::default(),
            calls: Calls::default(),
            subscriber: None,
            refilling: false,
            seen_kept: Instant::now(),
            last_work: Instant::now(),
        }
    }

    pub async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Work>) {
        let mut timer = pin!(sleep_until(Instant::now()));
        loop {
            let wake = self.tend(Instant::now());
            // Waking early is harmless, and cheaper than moving the timer for every message.
            if let Some(wake) = wake.filter(|wake| timer.is_elapsed() || *wake < timer.deadline()) {
                timer.as_mut().reset(wake);
            }
            let (reader, writer) = match &mut self.link {
                Some(Link { connection, .. }) => {
                    (Some(&mut connection.reader), Some(&mut connection.writer))
                }
                None => (None, None),
            };
            let writer = writer.filter(|writer| writer.pending() > 0);
            let outcome = tokio::select! {
                biased;
                work = inbox.recv() => {
                    let Some(work) = work else { return };
                    self.on_work(work);
                    while let Ok(work) = inbox.try_recv() {
                        self.on_work(work);
                    }
                    Ok(())
                }
                flushed = when(writer.map(|writer| writer.flush())) => flushed,
                frame = when(reader.map(|reader| reader.frame())) => self.on_frames(frame),
                found = when(self.search.as_mut().map(|(_, search)| search)) => {
                    self.attach(found);
                    Ok(())
                }
                () = &mut timer, if wake.is_some() => Ok(()),
            };
            if let Err(error) = outcome {
                tracing::debug!(%error, "lost the connection to a grantor");
                (self.link, self.search) = (None, None);
            }
        }
    }

    fn on_work(&mut self, work: Work) {
        self.last_work = Instant::now();
        match work {
            Work::Call { call, asked, reply } => self.calls.add(call, asked, reply),
            Work::Subscribe(subscriber) => self.subscriber = Some(subscriber),
            Work::Refill(batch) => {
                self.refilling = true;
                let Some(link) = &mut self.link else { return };
                link.unanswered = Some(batch.sequence);
                link.stint.1 = link.stint.1.saturating_sub(1);
                link.watch.on_request(self.last_work);
                if let Err(error) = link.connection.writer.push(&ToGrantor::Refill(batch)) {
                    tracing::error!(%error, "cannot send a refill batch");
                }
            }
        }
    }

    fn on_frames(&mut self, first: io::Result<Bytes>) -> io::Result<()> {
        let now = Instant::now();
        let mut next = Some(first?);
        while let Some(frame) = next {
            self.on_message(decode(&frame)?.0, now)?;
            let reader = self.link.as_mut().map(|link| &mut link.connection.reader);
            next = reader.map_or(Ok(None), |reader| reader.buffered())?;
        }
        Ok(())
    }

    fn on_message(&mut self, message: FromGrantor, now: Instant) -> io::Result<()> {
        let Some(link) = &mut self.link else { return Ok(()) };
        match message {
            FromGrantor::Pong { in_majority, .. } => link.watch.on_pong(now, in_majority),
            FromGrantor::Welcome { roster, position } => self.learn(roster, position),
            FromGrantor::Closing(refusal) => {
                *self.turned_away.lock() = Some(refusal.clone());
                return Err(io::Error::other(refusal));
            }
            FromGrantor::Reply { id, position, result } => {
                let progress = !matches!(result, Err(Refusal::NoMajority));
                if progress {
                    link.watch.on_progress(now, true);
                }
                // Kept before the caller hears, since it may exit at once.
                self.saw(position, progress, now);
                self.calls.on_reply(id, result, now);
            }
            FromGrantor::Notice { position, notice } => {
                if notice.answers.is_some() {
                    link.unanswered.take_if(|latest| Some(*latest) == notice.answers);
                    link.watch.on_progress(now, true);
                }
                self.saw(position, now >= self.seen_kept + KEEP_SEEN_EVERY, now);
                self.tell(RefillEvent::Notice(notice));
            }
        }
        Ok(())
    }

    /// Does whatever is due, and returns when to look again.
    fn tend(&mut self, now: Instant) -> Option<Instant> {
        self.expire_calls(now);
        let idle_at = self.last_work + IDLE_LIMIT;
        let serves = self.subscriber.as_ref().is_some_and(|run| !run.is_closed());
        self.refilling &= serves;
        let follows = serves || self.shared.memory.is_some();
        let Some(link) = &mut self.link else {
            let wanted = follows || !self.calls.is_empty();
            self.steer(if wanted { Advice::Leave } else { Advice::Stay(None) });
            // A refusal arrives through `turned_away`, which wakes nobody.
            return self.calls.next_due(false).map(|due| due.min(now + FIRST_HEAD_START));
        };
        let Connection { reader, writer, .. } = &mut link.connection;
        if std::mem::replace(&mut link.received, reader.received()) != reader.received() {
            link.watch.on_bytes(now);
        }
        if self.calls.send_due(now, self.seen, &*self.shared.network, writer) {
            link.watch.on_request(now);
        }
        if self.calls.is_empty() && link.unanswered.is_none() {
            if now >= idle_at && !follows {
                (self.link, self.search) = (None, None);
                return None;
            } else if now >= idle_at && link.watch.heard() < idle_at {
                link.watch.on_request(now);
            } else {
                self.last_work = if now >= idle_at { now } else { self.last_work };
                link.watch.on_progress(now, false);
            }
        }
        let mut advice = link.watch.advise(now);
        if advice == Advice::Ping {
            let _ = writer.push(&ToGrantor::Ping);
            advice = link.watch.advise(now);
        }
        let look_again = match advice {
            Advice::Stay(until) => until.unwrap_or(self.last_work + IDLE_LIMIT),
            _ => now + link.watch.patience(),
        };
        let restless =
            link.stint.0 <= now && link.stint.1 == 0 && matches!(advice, Advice::Stay(_));
        self.steer(if restless { Advice::Roam } else { advice });
        Some(self.calls.next_due(true).map_or(look_again, |due| due.min(look_again)))
    }

    fn expire_calls(&mut self, now: Instant) {
        if self.calls.is_empty() {
            return;
        }
        let mut turned_away = self.turned_away.lock();
        let for_good =
            |refusal: &mut Refusal| refusal.outcome() != countdown_model::Outcome::Unavailable;
        match turned_away.take_if(for_good) {
            Some(refusal) => self.calls.refuse_all(&refusal),
            None => self.calls.expire(now, || turned_away.clone().unwrap_or(Refusal::NoMajority)),
        }
    }

    /// Starts or stops the search for another grantor. The present connection stays until one is
    /// found, so a false alarm costs at most a handshake.
    fn steer(&mut self, advice: Advice) {
        let mut cut_off = self.shared.cut_off.lock();
        *cut_off = (advice == Advice::Leave).then(|| cut_off.unwrap_or_else(Instant::now));
        if matches!(advice, Advice::Stay(_)) {
            self.search = None;
            return;
        }
        if self.search.as_ref().is_some_and(|(reason, _)| *reason == advice) {
            return;
        }
        let turned_away = self.turned_away.clone();
        let search = Search {
            network: self.shared.network.clone(),
            roster: self.shared.roster.lock().clone(),
            seen: self.seen,
            leaving: self.link.as_ref().map(|link| link.connection.remote),
            rank: if self.refilling { Rank::Peer } else { Rank::Device },
            needs_majority: advice != Advice::Leave,
            head_start: self.link.as_ref().map_or(FIRST_HEAD_START, |link| link.watch.patience()),
            on_refusal: Box::new(move |refusal| *turned_away.lock() = Some(refusal)),
        };
        self.search = Some((advice, Box::pin(search.run())));
    }

    fn attach(&mut self, Welcomed { connection, roster, position, round_trip }: Welcomed) {
        let now = Instant::now();
        let stint = (now + scatter(2 * STINT, self.shared.network.random()), STINT_BATCHES);
        if let (Some((Advice::Roam, _)), Some(link)) = (self.search.take(), &mut self.link)
            && round_trip > 2 * link.round_trip + AS_NEAR
        {
            link.stint = stint;
            return;
        }
        let watch = Watch::new(now, round_trip);
        self.link =
            Some(Link { connection, watch, received: 0, unanswered: None, round_trip, stint });
        *self.turned_away.lock() = None;
        self.learn(roster, position);
        self.calls.resend_all(now);
        if self.refilling {
            self.tell(RefillEvent::Moved);
        }
    }

    fn learn(&mut self, roster: Roster, position: Position) {
        let mut known = self.shared.roster.lock();
        let newer = position >= self.seen && roster.group == known.group;
        if newer && roster != *known && !roster.members.is_empty() {
            if let Some(Err(error)) = self.shared.memory.as_ref().map(|m| m.keep_roster(&roster)) {
                tracing::warn!(%error, "cannot store the group's new members");
            }
            *known = roster;
        }
        self.seen = self.seen.max(position);
    }

    fn saw(&mut self, position: Position, keep: bool, now: Instant) {
        self.seen = self.seen.max(position);
        let Some(memory) = self.shared.memory.as_ref().filter(|_| keep) else { return };
        self.seen_kept = now;
        if let Err(error) = memory.keep_seen(self.shared.roster.lock().group, self.seen) {
            tracing::debug!(%error, "cannot store the group's position");
        }
    }

    fn tell(&self, event: RefillEvent) {
        if let Some(subscriber) = &self.subscriber {
            let _ = subscriber.send(event);
        }
    }
}

/// Awaits `future`, or forever if there is none.
async fn when<F: Future>(future: Option<F>) -> F::Output {
    match future {
        Some(future) => future.await,
        None => pending().await,
    }
}
