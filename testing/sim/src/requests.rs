//! One leaf's requests at one run, which bound what a crash of that run may forfeit.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// A peer counts a request for a second from some time between its sending and its reply.
#[derive(Clone, Debug, Default)]
pub struct Requests {
    unserved: u64,
    served: VecDeque<Instant>,
    /// The most that the peer can have counted at once.
    pub busiest_second: u64,
}

impl Requests {
    pub fn on_sent(&mut self, requests: u64) {
        self.unserved += requests;
        self.busiest_second = self.busiest_second.max(self.unserved + self.served.len() as u64);
    }

    /// Called as the peer writes, so the clock is that peer's own.
    pub fn on_served(&mut self) {
        while self.served.pop_front_if(|at| at.elapsed() > Duration::from_secs(1)).is_some() {}
        self.unserved -= 1;
        self.served.push_back(Instant::now());
    }
}
