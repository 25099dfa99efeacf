//! Follows the mirrors' reports during a wait, and says when to wait for one no longer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use countdown_client::Client;
use countdown_model::mirror::{Appointment, CopyReport, CopyState};
use countdown_model::{Backoff, Name, Refusal, escape};
use countdown_wire::RunTime;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use super::nudging::{nudge, unreached};

/// How long to wait for a mirror that reports nothing new.
pub(crate) const SILENCE_LIMIT: Duration = Duration::from_secs(60);
/// How long a mirror that has failed may retry with no gain before the wait gives up on it.
const FAILURE_LIMIT: Duration = Duration::from_secs(10);
/// How often the wait checks that a mirror is still there.
const NUDGE_INTERVAL: Duration = Duration::from_secs(5);
const POLLS: Backoff = Backoff::new(Duration::from_millis(5), Duration::from_millis(200));

type ByPeer = BTreeMap<Name, Appointment>;

/// What the ledger last said of a share's mirrors and its publisher. One question serves all watches.
pub(super) struct Reports<'a> {
    pub client: &'a Client,
    share: &'a Name,
    latest: watch::Sender<ByPeer>,
    /// Of each mirror's target when the wait began.
    revisions: BTreeMap<Name, u64>,
    watched: Mutex<BTreeSet<Name>>,
    /// The limits go by this.
    waited: RunTime,
}

impl<'a> Reports<'a> {
    pub async fn read(client: &'a Client, share: &'a Name) -> Result<Self, Refusal> {
        let (latest, revisions, watched, waited) = Default::default();
        let mut reports = Self { client, share, latest, revisions, watched, waited };
        reports.refresh().await?;
        let all = reports.select(|_| true).into_iter();
        reports.revisions.extend(all.map(|it| (it.peer, it.target.revision)));
        Ok(reports)
    }

    /// The appointments that are `chosen`, by their peers' names.
    pub fn select(&self, chosen: impl Fn(&Appointment) -> bool) -> Vec<Appointment> {
        self.latest.borrow().values().filter(|it| chosen(it)).cloned().collect()
    }

    /// Asks the ledger again and again until `work` is done. `progress` is given the watched mirrors.
    pub async fn follow<T>(
        &self,
        progress: &impl Fn(&[Appointment]),
        work: impl Future<Output = T>,
    ) -> Result<T, Refusal> {
        let poll = async {
            let mut polls = POLLS;
            loop {
                progress(&self.select(|it| self.watched.lock().contains(&it.peer)));
                sleep(polls.next_delay()).await;
                self.refresh().await?;
            }
        };
        tokio::select! {
            biased;
            done = self.waited.beside(work) => Ok(done),
            failed = poll => failed,
        }
    }

    pub fn watch(&self, peer: &Name) -> Watch<'_> {
        self.watched.lock().insert(peer.clone());
        Watch {
            reports: self,
            latest: self.latest.subscribe(),
            peer: peer.clone(),
            revision: self.revisions.get(peer).copied().unwrap_or_default(),
            seen: None,
            changed: self.waited.elapsed(),
            attempts: Failing::default(),
            questions: Failing::default(),
            next_nudge: Duration::ZERO,
        }
    }

    async fn refresh(&self) -> Result<(), Refusal> {
        let all = self.client.mirrors_and_publisher(self.share.clone()).await?;
        self.latest.send_replace(all.into_iter().map(|it| (it.peer.clone(), it)).collect());
        Ok(())
    }
}

/// What a wait has seen of one mirror. Its errors say why to wait no longer, and follow the mirror's name.
pub(super) struct Watch<'a> {
    reports: &'a Reports<'a>,
    latest: watch::Receiver<ByPeer>,
    peer: Name,
    /// A report about an earlier revision is no answer to this wait.
    revision: u64,
    seen: Option<Appointment>,
    changed: Duration,
    attempts: Failing,
    questions: Failing,
    next_nudge: Duration,
}

impl Watch<'_> {
    /// The appointment as it is at first, and then after each change of its report, its paths or its
    /// role. `None` if it is dismissed.
    pub async fn next(&mut self) -> Result<Option<Appointment>, String> {
        loop {
            let Some(mirror) = self.latest.borrow_and_update().get(&self.peer).cloned() else {
                return Ok(None);
            };
            let is_news = self.seen.replace(mirror.clone()).is_none_or(|seen| {
                (&seen.report, &seen.scope, seen.is_publisher)
                    != (&mirror.report, &mirror.scope, mirror.is_publisher)
            });
            if is_news {
                self.changed = self.now();
                return Ok(Some(mirror));
            }
            if self.now() >= self.changed + SILENCE_LIMIT {
                return Err("has reported no progress for a minute, and keeps trying".into());
            }
            self.require_hope(&mirror).await?;
            self.latest.changed().await.expect("the reports outlive their watches");
        }
    }

    /// The mirror's report, if that is an answer to this wait.
    pub fn answer<'m>(&self, mirror: &'m Appointment) -> Option<&'m CopyReport> {
        mirror.report.as_ref().filter(|it| it.target.revision >= self.revision)
    }

    /// Has the mirror look at every file. Only what it reports after that is an answer.
    pub async fn ask_for_check(&mut self) -> Result<(), Refusal> {
        let Reports { client, share, .. } = *self.reports;
        client.check_copies(share.clone()).await?;
        let all = client.mirrors_and_publisher(share.clone()).await?;
        let own = all.iter().find(|it| it.peer == self.peer);
        self.revision = own.map_or(self.revision, |it| it.target.revision);
        self.next_nudge = Duration::ZERO;
        Ok(())
    }

    /// Fails if the mirror keeps failing, or does not answer.
    pub async fn require_hope(&mut self, mirror: &Appointment) -> Result<(), String> {
        if let Some(CopyReport { state, missing, .. }) = self.answer(mirror) {
            let reason = match state {
                CopyState::Failed(reason) | CopyState::Unpruned(reason) => Some(reason.as_str()),
                CopyState::Copying { .. } | CopyState::Complete => None,
            };
            self.attempts.note_try(self.now(), missing.map_or(u64::MAX, |it| it.bytes), reason)?;
        }
        if self.now() >= self.next_nudge {
            let task = if mirror.must_prune { "free its disk" } else { "copy" };
            let nudged = nudge(self.reports.client, mirror).await;
            nudged.map_err(|_| unreached(mirror.endpoint.as_ref(), task))?;
            self.next_nudge = self.now() + NUDGE_INTERVAL;
        }
        Ok(())
    }

    /// A question about this many bytes got no answer. Unless that lasts, [`Self::next`] returns at once.
    pub fn note_failed_question(&mut self, bytes: u64, why: &Refusal) -> Result<(), String> {
        self.seen = None;
        self.questions.note_try(self.now(), bytes, Some(&escape(&why.to_string())))
    }

    fn now(&self) -> Duration {
        self.reports.waited.elapsed()
    }
}

/// The first failure since a mirror last gained, with the bytes that it lacked then.
#[derive(Default)]
struct Failing(Option<(Duration, u64)>);

impl Failing {
    /// The mirror still lacks this many bytes, and has given this reason if its try has failed.
    fn note_try(
        &mut self,
        now: Duration,
        lacking: u64,
        failure: Option<&str>,
    ) -> Result<(), String> {
        self.0 = self.0.filter(|(_, before)| lacking >= *before);
        let Some(reason) = failure else { return Ok(()) };
        let (since, _) = *self.0.get_or_insert((now, lacking));
        match now < since + FAILURE_LIMIT {
            true => Ok(()),
            false => Err(format!("keeps trying, but reports: {reason}")),
        }
    }
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        self.reports.watched.lock().remove(&self.peer);
    }
}
