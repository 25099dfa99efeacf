//! Keeps one agent to its schedule, for the product and the plain servers alike.
//!
//! The loop is open: a slow answer delays no other read, until the agent has as many reads open as it
//! can schedule in `give_up_ms`. Further ones wait in the schedule, where they cost nothing, and their
//! time runs. One that finds no room before it is to be given up is missed, and never sent.

use std::io;
use std::sync::Arc;

use countdown_check::plan::PlannedRead;
use countdown_check::{Histogram, Micros, Plan};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout_at;

use super::layout::is_in_crowd;
use crate::host::clock::{Alarm, Clock};

/// Added to the bound on open reads, in mean bursts, since the arrivals are random.
const SPARE_BURSTS: f64 = 64.0;

pub struct Pace {
    clock: Clock,
    alarm: Alarm,
    room: Arc<Semaphore>,
    give_up: Micros,
    warmup: Micros,
    /// When it last waited for room. Until then, it was not the lab that made reads late.
    held_until: Micros,
    pub lateness: Histogram,
}

/// Held while a read is open.
pub type Room = OwnedSemaphorePermit;

impl Pace {
    pub fn of(plan: &Plan, agent: u32, clock: Clock) -> io::Result<Self> {
        let alarm = if is_in_crowd(plan, agent) { Alarm::Shared } else { Alarm::new()? };
        Ok(Self::new(clock, alarm, most_open(plan, agent), plan.give_up, plan.warmup))
    }

    pub async fn sleep_until(&mut self, at: Micros) -> io::Result<()> {
        self.alarm.sleep_until(self.clock.instant(at)).await
    }

    /// Returns when `read` is to be sent, or `None` if it is missed.
    pub async fn wait_for(&mut self, read: &PlannedRead) -> io::Result<Option<Room>> {
        self.sleep_until(read.at).await?;
        if read.at >= self.warmup {
            self.lateness.add(self.clock.now().saturating_sub(read.at.max(self.held_until)), 1);
        }
        if let Ok(room) = self.room.clone().try_acquire_owned() {
            return Ok(Some(room));
        }
        let limit = self.clock.instant(read.at + self.give_up).into();
        let room = timeout_at(limit, self.room.clone().acquire_owned()).await;
        self.held_until = self.clock.now();
        Ok(room.ok().and_then(Result::ok))
    }

    fn new(clock: Clock, alarm: Alarm, most_open: usize, give_up: Micros, warmup: Micros) -> Self {
        let (room, lateness) = (Arc::new(Semaphore::new(most_open)), Histogram::default());
        Self { clock, alarm, room, give_up, warmup, held_until: 0, lateness }
    }
}

/// A hostile agent has no bound.
fn most_open(plan: &Plan, index: u32) -> usize {
    let (agent, group) = (&plan.agents[index as usize], plan.agent_group(index));
    if !group.tricks.is_empty() {
        return Semaphore::MAX_PERMITS;
    }
    let factor_at = |at: Micros| -> f64 {
        agent
            .surges
            .iter()
            .filter(|it| (it.from..it.to).contains(&at))
            .map(|it| it.factor)
            .product()
    };
    let edges = agent.surges.iter().flat_map(|surge| [surge.from, surge.to]);
    let peak = agent.rate * edges.map(factor_at).fold(1.0, f64::max);
    let most = peak * plan.give_up as f64 / 1e6 + SPARE_BURSTS * group.burst.mean();
    (most as usize).min(Semaphore::MAX_PERMITS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::host::clock::uptime_us;

    #[tokio::test]
    async fn a_read_with_no_room_is_missed_and_the_next_takes_the_room_that_is_freed() {
        let mut pace = Pace::new(Clock::starting_at(uptime_us()), Alarm::Shared, 1, 1_000, 0);
        let read =
            PlannedRead { at: 0, cap: 0, file: 0, offset: 0, length: 1, peer: None, stray: false };
        let first = pace.wait_for(&read).await.unwrap().unwrap();
        assert!(pace.wait_for(&read).await.unwrap().is_none());
        drop(first);
        assert!(pace.wait_for(&read).await.unwrap().is_some());
    }
}
