//! How much of a peer's link is left for [optional](countdown_model::read::ToPeer::Optional) long reads.
//!
//! Only the peer can tell whether it is a laptop or a server, without a long read from every reader.
//! It takes one optional read at first, and more while their replies leave quickly. After a slow one it
//! rests, so that a thin link spends little of its time on bytes that a mirror is also fetching.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// It takes as many optional reads at once as can leave in this time.
const QUICK: Duration = Duration::from_millis(50);
/// If not even one can, it rests for this many times as long as the last one took.
const REST_FACTOR: u32 = 16;
/// The slowness may have been the reader's.
const MAX_REST: Duration = Duration::from_secs(30);
/// A shorter reply may fit in the socket's buffer, and then leaves at once over any link.
const TELLING_BYTES: usize = 512 << 10;

#[derive(Default)]
pub struct SpareRoom(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    open: u32,
    /// How many may be open. One always may, unless it rests.
    places: u32,
    rests_until: Option<Instant>,
}

/// One optional read, until its reply has left.
pub struct Place {
    state: Arc<Mutex<State>>,
    reply: Option<Reply>,
}

struct Reply {
    queued_at: Instant,
    bytes: usize,
    /// The optional reads that shared the link with it, and itself.
    among: u32,
}

impl SpareRoom {
    pub fn enter(&self) -> Option<Place> {
        let state = &mut *self.0.lock();
        let has_room =
            state.open < state.places.max(1) && state.rests_until <= Some(Instant::now());
        state.open += u32::from(has_room);
        has_room.then(|| Place { state: self.0.clone(), reply: None })
    }
}

impl Place {
    pub fn on_queued(&mut self, bytes: usize) {
        self.reply =
            Some(Reply { queued_at: Instant::now(), bytes, among: self.state.lock().open });
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let state = &mut *self.state.lock();
        state.open -= 1;
        let Some(Reply { queued_at, bytes, among }) = self.reply else { return };
        let took = queued_at.elapsed();
        if bytes < TELLING_BYTES && took <= QUICK {
            return;
        }
        state.places = (QUICK * among).div_duration_f64(took) as u32;
        if state.places == 0 {
            state.rests_until = Some(Instant::now() + MAX_REST.min(took * REST_FACTOR));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// Fills every place with a reply of `bytes` that takes `millis`. Gives how many there were.
    async fn send(room: &SpareRoom, bytes: usize, millis: u64) -> usize {
        let mut places = Vec::from_iter(std::iter::from_fn(|| room.enter()));
        places.iter_mut().for_each(|it| it.on_queued(bytes));
        advance(Duration::from_millis(millis)).await;
        places.len()
    }

    #[tokio::test(start_paused = true)]
    async fn a_quick_link_takes_a_crowd_after_one_reply() {
        let room = SpareRoom::default();
        assert_eq!(send(&room, 1 << 20, 2).await, 1);
        assert_eq!(send(&room, 1 << 20, 100).await, 25);
        assert_eq!(send(&room, 1 << 20, 50).await, 12);
    }

    #[tokio::test(start_paused = true)]
    async fn a_thin_link_rests_and_a_short_reply_does_not_pass_for_a_quick_link() {
        let room = SpareRoom::default();
        assert_eq!(send(&room, 100, 0).await, 1);
        assert_eq!(send(&room, 1 << 20, 400).await, 1);
        assert_eq!(send(&room, 1 << 20, 6_399).await, 0);
        assert_eq!(send(&room, 1 << 20, 1).await, 0);
        assert_eq!(send(&room, 1 << 20, 400).await, 1);
    }
}
