//! A run's connections to dispensers. The task that carries its refills polls them.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use countdown_model::dispense::Visit;
use countdown_model::group::Endpoint;
use countdown_model::refill::{Batch, Notice};
use countdown_model::{Backoff, RunId, limits};
use countdown_wire::{Connection, FrameReader, FrameWriter, Network, Rank};
use futures::StreamExt;
use futures::stream::{self, AbortHandle, Abortable, BoxStream, SelectAll};
use tokio::time::{sleep, timeout};

const REDIAL: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(5));
const DIAL_LIMIT: Duration = Duration::from_secs(5);

pub struct HomeLinks {
    run: RunId,
    network: Arc<dyn Network>,
    links: BTreeMap<RunId, Link>,
    events: SelectAll<Abortable<BoxStream<'static, (RunId, Raw)>>>,
}

struct Link {
    writer: Option<FrameWriter>,
    reading: AbortHandle,
    redial: Backoff,
}

/// What happens on the way to one dispenser.
pub enum HomeEvent {
    Connected,
    Notice(Notice),
    HungUp,
}

enum Raw {
    Connected(FrameWriter),
    Notice(Notice),
    HungUp,
}

impl HomeLinks {
    pub fn new(run: RunId, network: Arc<dyn Network>) -> Self {
        Self { run, network, links: BTreeMap::new(), events: SelectAll::new() }
    }

    /// Connects to a dispenser: at once the first time, and after a rest if it has hung up.
    pub fn dial(&mut self, home: RunId, at: Endpoint) {
        let mut redial = self.links.remove(&home).map(|link| link.redial);
        let (rest, network) = (redial.as_mut().map(Backoff::next_delay), self.network.clone());
        let dialled = async move {
            sleep(rest.unwrap_or_default()).await;
            match timeout(DIAL_LIMIT, network.dial_as(&at, Rank::Peer)).await {
                Ok(Ok(Connection { reader, writer, .. })) => {
                    stream::iter([Raw::Connected(writer)]).chain(notices(reader)).boxed()
                }
                _ => stream::empty().boxed(),
            }
        };
        let events = stream::once(dialled).flatten().chain(stream::iter([Raw::HungUp]));
        let (events, reading) = stream::abortable(events.map(move |it| (home, it)).boxed());
        self.events.push(events);
        self.links.insert(home, Link { writer: None, reading, redial: redial.unwrap_or(REDIAL) });
    }

    /// Hangs up on the dispensers that are not `needed`.
    pub fn retain(&mut self, needed: impl Fn(RunId) -> bool) {
        self.links.retain(|home, _| needed(*home));
    }

    /// Queues a batch, or drops it if the dispenser does not read.
    pub fn send(&mut self, home: RunId, batch: &Batch) {
        let writer = self.links.get_mut(&home).and_then(|link| link.writer.as_mut());
        if let Some(writer) = writer.filter(|it| it.pending() < limits::BATCH_BYTES) {
            let _ = writer.push(batch);
        }
    }

    /// Sends what is queued, and returns the next event.
    pub fn poll(&mut self, context: &mut Context) -> Poll<(RunId, HomeEvent)> {
        for Link { writer, .. } in self.links.values_mut() {
            // Its reader sees the failure too.
            writer.take_if(|it| {
                it.pending() > 0 && matches!(pin!(it.flush()).poll(context), Poll::Ready(Err(_)))
            });
        }
        let Poll::Ready(Some((home, raw))) = self.events.poll_next_unpin(context) else {
            return Poll::Pending;
        };
        let link = self.links.get_mut(&home).expect("a link's end ends its events");
        let event = match raw {
            Raw::Connected(mut writer) => {
                writer.push(&Visit { home, guest: self.run }).expect("two numbers fit a frame");
                link.writer = Some(writer);
                HomeEvent::Connected
            }
            Raw::Notice(notice) => {
                link.redial.reset();
                HomeEvent::Notice(notice)
            }
            Raw::HungUp => {
                link.writer = None;
                HomeEvent::HungUp
            }
        };
        Poll::Ready((home, event))
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.reading.abort();
    }
}

fn notices(reader: FrameReader) -> impl futures::Stream<Item = Raw> {
    stream::unfold(reader, |mut reader| async move {
        let notice: io::Result<Notice> = reader.message().await;
        Some((Raw::Notice(notice.ok()?), reader))
    })
}
