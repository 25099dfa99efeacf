//! The batches that wait for the allocator.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use countdown_model::DeviceId;
use countdown_model::refill::Batch;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::Via;

/// Batches that came together, each with its sender. They are decided on under one lock.
pub struct Delivery {
    pub via: Via,
    pub batches: Vec<(DeviceId, Batch)>,
}

#[derive(Default)]
pub struct Intake {
    pub(super) queue: Mutex<Queue>,
    /// The queue is no longer empty, or the allocator is free for it.
    pub(super) ready: Notify,
}

#[derive(Default)]
pub(super) struct Queue {
    pub(super) waiting: VecDeque<Waiting>,
    /// Some thread is deciding on a delivery.
    pub(super) is_busy: bool,
}

pub(super) struct Waiting {
    pub(super) delivery: Weak<Delivery>,
    pub(super) decided: oneshot::Sender<()>,
}

/// Waits until a delivery is decided on. Dropping it withdraws the delivery.
pub struct Queued {
    pub(super) _delivery: Arc<Delivery>,
    pub(super) decided: oneshot::Receiver<()>,
}

impl Intake {
    pub(super) fn begin_next(&self) -> Option<Waiting> {
        let mut queue = Some(self.queue.lock()).filter(|queue| !queue.is_busy)?;
        queue.waiting.pop_front().inspect(|_| queue.is_busy = true)
    }
}

impl Future for Queued {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        self.decided.poll_unpin(context).map(drop)
    }
}
