//! Slows a process by stopping it for a part of every few milliseconds.

use std::io;

use countdown_check::Micros;
use countdown_check::plan::Surge;

use crate::host::clock::{Alarm, Clock};

/// Short beside a read that counts as slow, and long beside the cost of two signals.
const CYCLE: Micros = 5_000;

/// Plays `spells` until `end`. `stop(true)` is always followed by `stop(false)`.
pub async fn play(
    spells: &[Surge],
    clock: Clock,
    end: Micros,
    stop: impl Fn(bool),
) -> io::Result<()> {
    if spells.is_empty() {
        return Ok(());
    }
    let mut alarm = Alarm::new()?;
    loop {
        let left = || spells.iter().filter(|spell| clock.now() < spell.to.min(end));
        let Some(next) = left().map(|spell| spell.from).min() else { return Ok(()) };
        alarm.sleep_until(clock.instant(next)).await?;
        let now = clock.now();
        let speed = left().filter(|it| it.from <= now).fold(1.0, |low, it| it.factor.min(low));
        stop(true);
        let slept = alarm.sleep_until(clock.instant(now + share(1.0 - speed))).await;
        stop(false);
        slept?;
        alarm.sleep_until(clock.instant(clock.now() + share(speed))).await?;
    }
}

fn share(share: f64) -> Micros {
    (CYCLE as f64 * share) as Micros
}
