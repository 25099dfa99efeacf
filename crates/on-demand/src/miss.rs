//! One read that the cache could not answer: how long it waits for its fetch, and what it is told.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use countdown_client::Reach;
use countdown_content::{Need, PIECE_BYTES};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{CapId, Outcome, Refusal};
use tokio::time::{Instant, sleep};

use crate::appointments::{Activity, Duty};
use crate::fetches::Subject;
use crate::mirror::Mirror;
use crate::readers::Miss;

/// After this long a read is told that its fetch is slow, so that its reader can try another peer. A
/// fetch that gets nothing fails in half this time, so no reader is told to wait for one for ever.
pub const WAIT_LIMIT: Duration = Duration::from_secs(2);
/// The same for a read by another mirror, which gives up after a second.
pub const MIRRORS_WAIT_LIMIT: Duration = Duration::from_millis(500);
/// A read that waits looks at its sources this often at first, and less often as it ages.
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// A thin link falls silent while it sends a lost packet again. A long read waits that out for the
/// mirror's own copy, or its bytes would be fetched twice.
const LONG_READS_PATIENCE: Duration = Duration::from_millis(400);

pub struct MissedRead {
    pub mirror: Arc<Mirror>,
    pub cap: CapId,
    pub terms: Terms,
    pub operation: Operation,
    pub need: Need,
}

impl MissedRead {
    /// Returns when the read should be answered again, or with one of three refusals:
    ///
    /// | Refusal | Meaning |
    /// |---|---|
    /// | [`Refusal::Fetching`] | A source answers, and the fetch goes on |
    /// | [`Refusal::NoPeer`] | No source seems to answer, and the fetch goes on. Not for a reader that insists |
    /// | [`Refusal::NotHere`] | The fetch failed. Only a full copy may say what does not exist |
    pub async fn wait(self) -> Result<Option<Arc<Miss>>, Refusal> {
        let Self { mirror, cap, terms, operation, .. } = &self;
        let (refusal, is_a_fault) = match mirror.subject(*cap, terms, operation) {
            None => (Refusal::NotHere, true),
            Some(subject) => tokio::select! {
                biased;
                fetched = self.fetch(&subject) => match fetched {
                    Ok(miss) => return Ok(miss),
                    Err(why) => {
                        tracing::debug!(?operation, %why, "a read is left to a full copy");
                        // A folder or a missing name is no fault of the mirror or its sources.
                        (Refusal::NotHere, !matches!(why.outcome(), Outcome::NotFound | Outcome::BadInput))
                    }
                },
                word = self.watch(&subject) => (word.clone(), word == Refusal::NoPeer),
            },
        };
        mirror.refused.fetch_add(u64::from(is_a_fault), Relaxed);
        Err(refusal)
    }

    async fn fetch(&self, subject: &Subject) -> Result<Option<Arc<Miss>>, Refusal> {
        let Self { mirror, cap, terms, operation, need } = self;
        let Mirror { appointments, fetches, readers, .. } = &**mirror;
        let duty = appointments.duty(terms.share, &subject.path).ok_or(Refusal::NotHere)?;
        if duty == Duty::Copy {
            appointments.with_activity(terms.share, |it| it.stands_in.store(true, Relaxed));
        }
        let reader = readers.get(*cap, terms.holder);
        // A fetch with no source keeps its place for a second. The leaf's other files need places too.
        while reader.is_half_full() && !need.insists && subject.reach().await == Some(Reach::Nobody)
        {
            sleep(LOOK_INTERVAL).await;
        }
        let fetch = async {
            match need.is_last_try && matches!(operation, Operation::Read { .. }) {
                true => fetches.past_the_cache(subject, operation, &reader).await,
                false => fetches.for_read(subject, operation, &reader).await,
            }
        };
        // The read's own fetch leaves first.
        let read_ahead = async { mirror.read_ahead(*cap, terms, operation, reader.clone()) };
        let (fetched, ()) = tokio::join!(biased; fetch, read_ahead);
        if let Ok(Some(_)) = fetched {
            let count = |it: &Activity| it.fetched_for.fetch_add(1, Relaxed);
            appointments.with_activity(terms.share, count);
        }
        let has_failed = fetched.is_err() && duty == Duty::OnDemand;
        if has_failed && mirror.has_taken_over(terms, operation).await { Ok(None) } else { fetched }
    }

    /// Ends when the reader should hear how the fetch stands.
    async fn watch(&self, subject: &Subject) -> Refusal {
        let limit = if self.terms.for_mirror { MIRRORS_WAIT_LIMIT } else { WAIT_LIMIT };
        let is_long = matches!(self.operation, Operation::Read { length, .. } if u64::from(length) > PIECE_BYTES);
        let patience = if is_long { LONG_READS_PATIENCE } else { LOOK_INTERVAL };
        let began = Instant::now();
        let mut had_publisher = began;
        loop {
            // Where all fetches queue, busy sources look silent, and a reader that was told so would
            // have other mirrors fetch the same bytes.
            let least = if self.mirror.fetches.are_slow() { limit / 4 } else { LOOK_INTERVAL };
            sleep(least.max(began.elapsed() / 8)).await;
            match subject.reach().await {
                None | Some(Reach::Publisher) => had_publisher = Instant::now(),
                Some(Reach::Mirrors)
                    if had_publisher.elapsed().max(subject.publisher_silence().await)
                        >= patience =>
                {
                    self.mirror.fetches.end_claims(subject)
                }
                Some(Reach::Nobody) if !self.need.insists => return Refusal::NoPeer,
                Some(Reach::Mirrors | Reach::Nobody) => {}
            }
            if began.elapsed() >= limit {
                return Refusal::Fetching;
            }
        }
    }
}
