//! Spreads a busy reader's requests over the windows that its issuer allows.
//!
//! A further window is a pooled child of the reader's leaf. It only pays: routes, caches and the word on a
//! revocation stay the leaf's. See `journal/several-windows.md`.

use std::sync::Arc;

use countdown_model::command::{Command, Done};
use countdown_model::limits::WINDOW;
use countdown_model::{Backoff, CapId};
use countdown_wire::Group;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::cache::{Flight, launch};
use crate::peers::Pool;
use crate::timing::{MAX_ROUTE_AGE, MAX_STALL, SECOND_OPINION, STATUS_INTERVAL};

/// A reader uses one more window for each so many reads a second. So each one is busy enough to get a
/// reserve, and a light reader opens none.
const READS_FOR_A_WINDOW: usize = WINDOW as usize / 2;

/// The id that a request is sent under. It counts as in flight there until this is dropped.
pub(crate) type Window = Arc<CapId>;

/// The windows of one capability in one process.
pub(crate) struct Windows {
    group: Group,
    pool: Arc<Pool>,
    state: Mutex<State>,
}

struct State {
    /// The leaf's own comes first. Empty until the first read that may use several.
    open: Vec<Window>,
    turn: usize,
    /// When the present second began, the reads in it, and those in the one before.
    recent: (Instant, usize, usize),
    opening: Option<Flight<()>>,
    /// The group may have had no room for all, or one was revoked.
    opens_again_at: Instant,
    backoff: Backoff,
}

impl Windows {
    pub fn new(group: Group, pool: Arc<Pool>) -> Arc<Self> {
        Arc::new(Self { group, pool, state: Mutex::new(State::new(Instant::now())) })
    }

    /// The window for the next request of `leaf`, which may have `allowed` of them.
    pub async fn take(self: &Arc<Self>, leaf: CapId, allowed: usize) -> Window {
        let opening = {
            let (state, now) = (&mut *self.state.lock(), Instant::now());
            let wanted = state.count_read(leaf, now).min(allowed);
            if wanted > state.open.len() && state.opening.is_none() && now >= state.opens_again_at {
                state.opening = Some(self.open(leaf, allowed));
            }
            let window = state.least_busy(leaf);
            match &state.opening {
                // It could not move from that queue to a window that opens a moment later.
                Some(opening) if Arc::strong_count(&window) > WINDOW as usize => opening.clone(),
                _ => return window,
            }
        };
        _ = timeout(SECOND_OPINION, opening).await;
        self.state.lock().least_busy(leaf)
    }

    /// A peer has said that `window` is revoked. Only the leaf can tell what that means.
    pub fn on_revoked(&self, window: CapId) {
        let state = &mut *self.state.lock();
        if state.open.iter().any(|it| **it == window) {
            state.open.truncate(1);
            state.opens_again_at = Instant::now() + state.backoff.next_delay();
        }
    }

    /// `leaf`, and its further windows.
    pub fn all(&self, leaf: CapId) -> Vec<CapId> {
        let state = self.state.lock();
        [leaf].into_iter().chain(state.open.iter().skip(1).map(|it| **it)).collect()
    }

    /// Divides the leaf's spare units among its windows, after setting them to any `units`.
    pub fn divide_spare_units(&self, leaf: CapId, units: Option<u64>) {
        let all = self.all(leaf);
        self.pool.with(|scheduler, _| {
            let left = || all.iter().map(|it| scheduler.spare_units(*it)).sum();
            let each = units.unwrap_or_else(left) / all.len() as u64;
            all.iter().for_each(|it| scheduler.set_spare_units(*it, each));
        });
    }

    fn open(self: &Arc<Self>, leaf: CapId, allowed: usize) -> Flight<()> {
        let this = self.clone();
        launch(async move {
            let done = this.group.command(Command::OpenWindows { cap: leaf }).await;
            let further = match done {
                Ok(Done::Issued(further)) => further,
                refused => {
                    tracing::debug!(?refused, "no further window was opened");
                    Vec::new()
                }
            };
            this.state.lock().on_opened(leaf, further, allowed, Instant::now());
            this.divide_spare_units(leaf, None);
            Ok(())
        })
    }
}

impl State {
    fn new(now: Instant) -> Self {
        Self {
            open: Vec::new(),
            turn: 0,
            recent: (now, 0, 0),
            opening: None,
            opens_again_at: now,
            backoff: Backoff::new(STATUS_INTERVAL, MAX_ROUTE_AGE),
        }
    }

    /// Returns how many windows its pace is worth.
    fn count_read(&mut self, leaf: CapId, now: Instant) -> usize {
        self.follow(leaf);
        let (began, reads, _) = self.recent;
        if now >= began + MAX_STALL {
            self.recent = (now, 0, if now < began + 2 * MAX_STALL { reads } else { 0 });
        }
        self.recent.1 += 1;
        self.worth()
    }

    fn worth(&self) -> usize {
        (self.recent.1.max(self.recent.2) / READS_FOR_A_WINDOW).max(1)
    }

    /// A renewal replaces the leaf, and revokes its windows.
    fn follow(&mut self, leaf: CapId) {
        if self.open.first().is_none_or(|own| **own != leaf) {
            self.open = vec![Arc::new(leaf)];
        }
    }

    /// Equals take turns, or the first would get every read until its units ran out.
    fn least_busy(&mut self, leaf: CapId) -> Window {
        self.follow(leaf);
        let used = &self.open[..self.worth().min(self.open.len())];
        self.turn = (self.turn + 1) % used.len();
        let in_turn = used[self.turn..].iter().chain(&used[..self.turn]);
        in_turn.min_by_key(|it| Arc::strong_count(it)).expect("its own is open").clone()
    }

    fn on_opened(&mut self, leaf: CapId, further: Vec<CapId>, allowed: usize, now: Instant) {
        self.opening = None;
        if self.open.first().is_some_and(|own| **own == leaf) {
            let is_new = |id: &CapId| self.open.iter().all(|it| **it != *id);
            let new = Vec::from_iter(further.into_iter().filter(is_new).map(Arc::new));
            self.open.extend(new);
        }
        if self.open.len() < allowed {
            self.opens_again_at = now + self.backoff.next_delay();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAF: CapId = CapId([0; 8]);

    fn with_three_windows(now: Instant) -> State {
        let mut state = State::new(now);
        state.follow(LEAF);
        state.on_opened(LEAF, vec![CapId([1; 8]), CapId([2; 8])], 3, now);
        state
    }

    /// How many of `reads` each window gets, if each ends before the next.
    fn spread(state: &mut State, reads: usize, now: Instant) -> [usize; 3] {
        let mut counts = [0; 3];
        for _ in 0..reads {
            state.count_read(LEAF, now);
            counts[usize::from(state.least_busy(LEAF).0[0])] += 1;
        }
        counts
    }

    #[test]
    fn only_a_busy_reader_uses_further_windows_and_it_uses_them_evenly() {
        let now = Instant::now();
        let mut state = with_three_windows(now);
        assert_eq!(spread(&mut state, 63, now), [63, 0, 0]);
        spread(&mut state, 100, now);
        assert_eq!(spread(&mut state, 30, now + MAX_STALL), [10, 10, 10]);
        assert_eq!(spread(&mut state, 30, now + 3 * MAX_STALL), [30, 0, 0]);
    }

    #[test]
    fn a_window_whose_reads_wait_gets_no_more_and_a_renewal_leaves_only_the_new_leaf() {
        let now = Instant::now();
        let mut state = with_three_windows(now);
        spread(&mut state, 200, now);
        let _waits = state.open[1].clone();
        assert_eq!(spread(&mut state, 30, now)[1], 0);

        let renewed = CapId([9; 8]);
        state.follow(renewed);
        state.on_opened(LEAF, vec![CapId([3; 8])], 3, now);
        assert!((0..4).all(|_| *state.least_busy(renewed) == renewed));
    }
}
