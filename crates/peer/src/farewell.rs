//! The last totals of a run that stopped cleanly, but could not tell the grantors.
//!
//! The device's next start sends them before it registers, which would forfeit what the run holds. To
//! the leader they are batches that renounce and were long on their way, so it needs no rule for them.

use std::time::Duration;

use countdown_model::query::Query;
use countdown_model::refill::{Batch, RunStatus};
use countdown_model::{Backoff, GroupId, Outcome};
use countdown_wire::{Group, Home, RefillEvent, RefillLink};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

const FILE: &str = "farewell.json";
/// A leader that has only just taken office may miss a batch, and the peer serves nothing meanwhile.
const FIRST_REPEAT: Duration = Duration::from_millis(100);
/// A batch has so many tries of this length. Time without a majority does not count.
const PATIENCE: Duration = Duration::from_secs(3);
const TRIES: usize = 8;

/// What a stopped run still has to report. To lose it costs only the run's unspent units.
#[derive(Clone, Serialize, Deserialize)]
pub struct Farewell {
    pub(crate) group: GroupId,
    pub(crate) batches: Vec<Batch>,
}

impl Farewell {
    /// Stores it for [`Self::deliver_from`].
    pub fn keep_in(&self, home: &Home) {
        if let Err(error) = home.save(FILE, self) {
            tracing::warn!("cannot keep the last totals, so unspent units are forfeited: {error}");
        }
    }

    /// Delivers and deletes the one in `home`, if there is one.
    pub async fn deliver_from(home: &Home, group: &Group) {
        match home.load::<Self>(FILE) {
            Ok(None) => return,
            Ok(Some(farewell)) => farewell.deliver(group).await,
            Err(error) => tracing::warn!("the last run's unspent units are forfeited: {error}"),
        }
        // One that stays is only sent again.
        let _ = std::fs::remove_file(home.path().join(FILE));
    }

    /// Reports the totals over a link of its own. Waits for as long as the group has no majority.
    pub async fn deliver(self, group: &Group) {
        if group.roster().group != self.group {
            return;
        }
        let group = group.another_link();
        let (mut link, mut sequence) = (group.refills(), 0);
        'batches: for batch in self.batches {
            for _ in 0..TRIES {
                until_majority(&group).await;
                let logged = log(&mut link, &batch, &mut sequence);
                if timeout(PATIENCE, logged).await == Ok(true) {
                    continue 'batches;
                }
            }
            return tracing::warn!("the group did not take the last run's totals");
        }
    }
}

async fn until_majority(group: &Group) {
    while let Err(refusal) = group.query(Query::Myself).await
        && refusal.outcome() == Outcome::Unavailable
    {
        tracing::warn!("waiting to register: {refusal}");
        sleep(Duration::from_millis(100)).await;
    }
}

/// Sends `batch` until it is answered, with numbers after the last `sequence`. Then waits until it
/// is committed or its run has ended. `false` if it may be lost.
async fn log(link: &mut RefillLink, batch: &Batch, sequence: &mut u64) -> bool {
    let (first, mut repeats) =
        (batch.sequence.max(*sequence + 1), Backoff::new(FIRST_REPEAT, PATIENCE));
    // The leader's epoch, and the number that it answered.
    let mut answer = None;
    while link.try_next().is_some() {}
    loop {
        if answer.is_none() {
            *sequence = first.max(*sequence + 1);
            link.send(Batch { sequence: *sequence, ..batch.clone() });
        }
        let repeat_at = Instant::now() + repeats.next_delay();
        while let Ok(event) = timeout_at(repeat_at, link.next()).await {
            match event {
                RefillEvent::Moved => return false,
                RefillEvent::Notice(notice) if notice.run == batch.run => {
                    let answered = notice.answers.filter(|it| (first..=*sequence).contains(it));
                    let earlier = answer.filter(|(epoch, _)| *epoch == notice.epoch);
                    answer = earlier.or(answered.map(|number| (notice.epoch, number)));
                    let is_logged = answer.is_some_and(|(_, number)| notice.logged >= number);
                    if is_logged || notice.status == RunStatus::Ended {
                        return true;
                    }
                }
                _ => {}
            }
        }
    }
}
