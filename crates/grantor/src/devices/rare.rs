//! Events that a connection must notice, at no cost while it is busy.

use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt};
use tokio::sync::watch;
use tokio::time::sleep;

/// What seldom happens to a connection.
#[derive(Clone, Copy)]
pub enum RareEvent {
    Broken,
    NewRoster,
    NewLeader,
    NewRequirement,
    SilenceCheck,
    StrangerCheck,
}

pub fn every(interval: Duration, event: RareEvent) -> BoxStream<'static, RareEvent> {
    stream::repeat(interval).then(sleep).map(move |()| event).boxed()
}

/// Gives `event` at once, and again whenever the watched value changes.
pub fn changes<T: Send + Sync + 'static>(
    mut watched: watch::Receiver<T>,
    event: RareEvent,
) -> BoxStream<'static, RareEvent> {
    watched.mark_changed();
    let next = move |mut watched: watch::Receiver<T>| async move {
        watched.changed().await.ok().map(|()| (event, watched))
    };
    stream::unfold(watched, next).boxed()
}
