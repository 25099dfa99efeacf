//! Pairs one device's idle leg with its callers, in the order of their coming.

use std::collections::VecDeque;
use std::time::Duration;

use countdown_model::relay::{ANSWER_LIMIT, Whereabouts};
use countdown_wire::Leg;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// Where a leg is to be sent, for a caller.
pub type Taker<L = Offer> = oneshot::Sender<L>;

/// A leg that stood by.
pub struct Offer {
    pub leg: Leg,
    pub at: Whereabouts,
}

pub struct Desk<L = Offer>(Mutex<State<L>>);

struct State<L> {
    /// Asks the leg that stands by to hand itself over.
    idle: Option<oneshot::Sender<Taker<L>>>,
    callers: VecDeque<Taker<L>>,
    /// When a leg was last taken. The device is then opening another.
    taken_at: Option<Instant>,
    /// When it last sent bytes to a caller. Its next leg may be queued behind those.
    heard_at: Option<Instant>,
}

impl<L> Desk<L> {
    /// Takes the place of any earlier leg, whose receiver then fails. Gives the first caller.
    pub fn stand_by(&self) -> oneshot::Receiver<Taker<L>> {
        let (sender, receiver) = oneshot::channel();
        let state = &mut *self.0.lock();
        state.idle = Some(sender);
        state.pair();
        receiver
    }

    /// Joins the queue for a leg, unless none can be expected.
    pub fn call(&self) -> Option<oneshot::Receiver<L>> {
        let state = &mut *self.0.lock();
        let stands_by = state.idle.as_ref().is_some_and(|leg| !leg.is_closed());
        let is_expected =
            state.taken_at.max(state.heard_at).is_some_and(|at| at.elapsed() < ANSWER_LIMIT);
        (stands_by || is_expected).then(|| {
            let (taker, leg) = oneshot::channel();
            state.callers.push_back(taker);
            state.pair();
            leg
        })
    }

    /// The device has sent bytes to a caller.
    pub fn on_heard(&self) {
        self.0.lock().heard_at = Some(Instant::now());
    }

    pub fn is_heard_within(&self, time: Duration) -> bool {
        self.0.lock().heard_at.is_some_and(|at| at.elapsed() < time)
    }

    /// How many callers have no leg yet.
    pub fn waiting(&self) -> usize {
        self.0.lock().callers.len()
    }
}

impl<L> State<L> {
    fn pair(&mut self) {
        while self.callers.pop_front_if(|caller| caller.is_closed()).is_some() {}
        if !self.callers.is_empty()
            && let Some(leg) = self.idle.take()
            && let Some(caller) = self.callers.pop_front()
        {
            match leg.send(caller) {
                Ok(()) => self.taken_at = Some(Instant::now()),
                Err(caller) => self.callers.push_front(caller),
            }
        }
    }
}

impl<L> Default for Desk<L> {
    fn default() -> Self {
        Self(Mutex::new(State {
            idle: None,
            callers: VecDeque::new(),
            taken_at: None,
            heard_at: None,
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_wait_their_turn_only_while_the_device_is_expected_back() {
        let desk = Desk::<u8>::default();
        assert!(desk.call().is_none());
        let (old, new) = (desk.stand_by(), desk.stand_by());
        assert!(old.await.is_err());
        let [first, gone, third] = [(); 3].map(|()| desk.call().unwrap());
        assert_eq!(desk.waiting(), 2);
        drop(gone);
        new.await.unwrap().send(1).unwrap();
        desk.stand_by().await.unwrap().send(2).unwrap();
        assert_eq!((first.await, third.await, desk.waiting()), (Ok(1), Ok(2), 0));

        drop(desk.stand_by());
        tokio::time::sleep(ANSWER_LIMIT).await;
        assert!(desk.call().is_none());
    }
}
