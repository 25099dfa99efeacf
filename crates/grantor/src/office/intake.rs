//! The order in which connections' batches reach the allocator.
//!
//! A connection that finds the allocator free calls it itself, so an advance costs no change of
//! thread. Otherwise its batches queue for a thread that does nothing else. Connections' threads
//! then never wait behind batches, and are free for commands and pings however long the queue is.

use std::sync::Arc;

use tokio::sync::oneshot;

use super::Office;
use super::queue::{Delivery, Queued, Waiting};

impl Office {
    /// Decides on `delivery` now, or queues it. Connections take turns, so the caller must not bring
    /// another while this one is queued.
    #[must_use]
    pub fn take_in(&self, delivery: Delivery) -> Option<Queued> {
        let mut queue = self.intake.queue.lock();
        if queue.is_busy || !queue.waiting.is_empty() || !self.has_room() {
            let (delivery, (sender, decided)) = (Arc::new(delivery), oneshot::channel());
            queue
                .waiting
                .push_back(Waiting { delivery: Arc::downgrade(&delivery), decided: sender });
            let is_unnoticed = !queue.is_busy;
            drop(queue);
            if is_unnoticed {
                self.intake.ready.notify_one();
            }
            return Some(Queued { _delivery: delivery, decided });
        }
        queue.is_busy = true;
        drop(queue);
        self.decide(&delivery);
        let mut queue = self.intake.queue.lock();
        queue.is_busy = false;
        let others_wait = !queue.waiting.is_empty();
        drop(queue);
        if others_wait {
            self.intake.ready.notify_one();
        }
        None
    }

    /// Decides on the queued deliveries, whenever there is room for them. Never returns.
    pub async fn work_off_queue(&self) {
        loop {
            self.intake.ready.notified().await;
            while let () = self.until(|| self.has_room()).await
                && let Some(Waiting { delivery, decided }) = self.intake.begin_next()
            {
                delivery.upgrade().inspect(|delivery| self.decide(delivery));
                self.intake.queue.lock().is_busy = false;
                let _ = decided.send(());
                tokio::task::consume_budget().await;
            }
        }
    }
}
