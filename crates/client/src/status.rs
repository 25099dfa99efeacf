//! The one place that says whether a reader's leaf is live, replaced, ended or in doubt.
//!
//! Any peer's word that a leaf has ended stops its caches and replies. Only a grantor that has caught
//! up with a majority makes that final, or lifts it: a team member's leaf and a link's may only have
//! been renewed.

use std::sync::Arc;
use std::time::Duration;

use countdown_model::limits::WINDOW;
use countdown_model::query::{Answer, CapState, CapView, Query};
use countdown_model::{CapId, Hash, Outcome, Refusal};
use countdown_wire::Group;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::cache::{Flight, launch};
use crate::drawing::with_leaf;
use crate::peers::Pool;
use crate::timing::{PROGRESS_LIMIT, RETRY, SECOND_OPINION, STATUS_INTERVAL};
use crate::{Capability, unexpected};

/// Whether this device may still read under a capability or a link. Clones share it.
///
/// It asks the group one question at a time, however many callers want the answer. A question
/// outlasts the callers that wait for it, so a slow group is asked less often.
#[derive(Clone)]
pub struct LeafStatus(Arc<Inner>);

/// What the group is asked about.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Subject {
    Capability(CapId),
    /// By the hash of its secret.
    Link(Hash),
}

struct Inner {
    subject: Subject,
    group: Group,
    pool: Arc<Pool>,
    facts: Arc<Facts>,
    places: Arc<Semaphore>,
    /// Held while a peer is asked in the group's place.
    asking_a_peer: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct Facts {
    /// Changed only under the lock of `state`.
    standing: watch::Sender<Standing>,
    state: Mutex<State>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Standing {
    /// Nobody has said otherwise.
    #[default]
    Live,
    /// A peer has said that this leaf has ended, and the group has yet to answer.
    Doubted(CapId, Instant),
    Ended,
}

#[derive(Default)]
struct State {
    latest: Option<Question>,
    asking: bool,
    answered_at: Option<Instant>,
    /// The last answer that the leaf is live. Its id is the leaf's.
    view: Option<Arc<CapView>>,
    /// Leaves that are known to have a successor.
    replaced: Vec<CapId>,
}

#[derive(Clone)]
struct Question {
    asked_at: Instant,
    /// An answer settles only a doubt that came before its question.
    asked_in: Standing,
    answer: Flight<Arc<CapView>>,
}

impl LeafStatus {
    pub(crate) fn new(subject: Subject, group: Group, pool: Arc<Pool>) -> Self {
        let places = Arc::new(Semaphore::new(WINDOW as usize));
        let (facts, asking_a_peer) = Default::default();
        Self(Arc::new(Inner { subject, group, pool, facts, places, asking_a_peer }))
    }

    /// To be passed before anything that is cached or read ahead is handed out. It waits only while
    /// the leaf is in doubt, and then fails as unavailable if the group does not answer.
    pub async fn confirm(&self) -> Result<(), Refusal> {
        let Standing::Doubted(_, since) = self.standing() else { return self.check() };
        let deadline = (since + PROGRESS_LIMIT).max(Instant::now() + SECOND_OPINION);
        let settled = Box::pin(timeout_at(deadline, self.settle_doubt())).await;
        settled.unwrap_or_else(|_| Err(self.0.group.why_late()))
    }

    /// The group's last answer, however old. That will do to read by, as a peer judges each read.
    pub async fn known(&self) -> Result<Arc<CapView>, Refusal> {
        self.confirm().await?;
        match self.last_view() {
            Some(view) => Ok(view),
            None => self.question(STATUS_INTERVAL).answer.await,
        }
    }

    /// An answer of the last second. An outage leaves the last one standing.
    pub async fn recent(&self) -> Result<Arc<CapView>, Refusal> {
        self.check()?;
        match self.ask().await {
            Err(refusal) if refusal.outcome() != Outcome::Unavailable => Err(refusal),
            _ => self.known().await,
        }
    }

    /// A peer has said that `leaf` is revoked. Gives what has replaced it, if that was a renewal.
    pub async fn successor_of(&self, leaf: CapId) -> Result<Arc<CapView>, Refusal> {
        self.doubt(leaf);
        Some(self.known().await?).filter(|view| view.id != leaf).ok_or_else(|| {
            Refusal::Unavailable("a peer takes a live capability for revoked; try again".into())
        })
    }

    /// Waits until the group is due to be asked, and asks it. If it is silent, a peer of `capability`
    /// is asked in the background. Call this in a loop for as long as anything is cached. Free.
    pub async fn poll(&self, capability: &Capability) -> Result<Arc<CapView>, Refusal> {
        self.until_due().await;
        let answer = self.ask().await;
        if answer.as_ref().is_err_and(|refusal| refusal.outcome() == Outcome::Unavailable)
            && self.standing() == Standing::Live
            && let Ok(turn) = self.0.asking_a_peer.clone().try_lock_owned()
        {
            let (status, capability) = (self.clone(), capability.clone());
            tokio::spawn(async move {
                capability.leaf_that_a_peer_refuses().await.inspect(|leaf| status.doubt(*leaf));
                sleep(STATUS_INTERVAL / 2).await;
                drop(turn);
            });
        }
        answer
    }

    /// Whether the group has said so. It is not asked for this.
    pub fn has_ended(&self) -> bool {
        self.standing() == Standing::Ended
    }

    /// Fails if the leaf is said to have ended, and nothing can replace it.
    pub(crate) fn check(&self) -> Result<(), Refusal> {
        if self.is_revoked_in(self.standing()) { Err(Refusal::Revoked) } else { Ok(()) }
    }

    /// Completes when [`Self::check`] fails.
    pub(crate) async fn revoked(&self) {
        self.until(|standing| self.is_revoked_in(standing)).await;
    }

    /// Completes when the leaf has ended, or has been in doubt for longer than a renewal takes.
    pub async fn stopped(&self) {
        loop {
            self.until(|standing| standing != Standing::Live).await;
            if timeout(SECOND_OPINION, self.confirm()).await != Ok(Ok(())) {
                return;
            }
        }
    }

    /// Completes when the leaf has neither ended nor is in doubt.
    pub async fn resumed(&self) {
        self.until(|standing| standing == Standing::Live).await;
    }

    /// Takes word of the end that a grantor has given in some other answer, or of a restore.
    pub fn learn_ended(&self) {
        let _state = self.0.facts.state.lock();
        self.0.facts.standing.send_replace(Standing::Ended);
    }

    /// Waits until the latest question is a second old. If it is older, it waits a second.
    pub(crate) async fn until_due(&self) {
        let asked_at = self.0.facts.state.lock().latest.as_ref().map(|it| it.asked_at);
        let from = asked_at.filter(|at| at.elapsed() < STATUS_INTERVAL);
        sleep_until(from.unwrap_or_else(Instant::now) + STATUS_INTERVAL).await;
    }

    /// The answer to a question of the last second, unless that takes the group over a second.
    pub(crate) async fn ask(&self) -> Result<Arc<CapView>, Refusal> {
        let Question { asked_at, answer, .. } = self.question(STATUS_INTERVAL);
        let answer = timeout_at(asked_at + STATUS_INTERVAL, answer).await;
        answer.unwrap_or_else(|_| Err(self.0.group.why_late()))
    }

    /// Like [`Self::ask`], but it asks anew and waits as long as any call does.
    pub(crate) async fn ask_patiently(&self) -> Result<Arc<CapView>, Refusal> {
        self.question(Duration::ZERO).answer.await
    }

    /// A fresh answer for a read in trouble, if the group gives one within [`SECOND_OPINION`].
    pub(crate) async fn second_opinion(&self) -> Result<Arc<CapView>, Refusal> {
        let answer = timeout(SECOND_OPINION, self.question(SECOND_OPINION / 2).answer).await;
        answer.unwrap_or_else(|_| Err(self.0.group.why_late()))
    }

    /// One of the places for reads that sit out a lasting cut. More than a window of them would
    /// only be a backlog when it heals.
    pub(crate) fn waiting_place(&self) -> Option<OwnedSemaphorePermit> {
        self.0.places.clone().try_acquire_owned().ok()
    }

    /// When the group last answered, which it does only with a majority. Asks again if that is due.
    pub(crate) fn majority_seen_at(&self) -> Option<Instant> {
        drop(self.question(SECOND_OPINION / 2));
        self.0.facts.state.lock().answered_at
    }

    fn standing(&self) -> Standing {
        *self.0.facts.standing.borrow()
    }

    fn last_view(&self) -> Option<Arc<CapView>> {
        self.0.facts.state.lock().view.clone()
    }

    fn is_revoked_in(&self, standing: Standing) -> bool {
        match standing {
            Standing::Live => false,
            Standing::Doubted(leaf, _) => self.0.subject == Subject::Capability(leaf),
            Standing::Ended => true,
        }
    }

    async fn until(&self, holds: impl Fn(Standing) -> bool) {
        self.0.facts.standing.subscribe().wait_for(|standing| holds(*standing)).await.ok();
    }

    fn doubt(&self, leaf: CapId) {
        let state = self.0.facts.state.lock();
        let is_news = match self.standing() {
            Standing::Live => true,
            Standing::Doubted(other, _) => other != leaf,
            Standing::Ended => false,
        };
        if is_news && !state.replaced.contains(&leaf) {
            self.0.facts.standing.send_replace(Standing::Doubted(leaf, Instant::now()));
        }
    }

    async fn settle_doubt(&self) -> Result<(), Refusal> {
        while self.standing() != Standing::Live {
            self.check()?;
            match self.question(RETRY).answer.await {
                Err(refusal) if refusal.outcome() == Outcome::Unavailable => sleep(RETRY).await,
                answer => drop(answer?),
            }
        }
        Ok(())
    }

    /// The latest question, or a new one if that has this `age`. It is asked even if nobody awaits it.
    fn question(&self, age: Duration) -> Question {
        let mut state = self.0.facts.state.lock();
        let asked_in = self.standing();
        if let Some(latest) = &state.latest
            && (state.asking || (latest.asked_at.elapsed() < age && latest.asked_in == asked_in))
        {
            return latest.clone();
        }
        let (subject, group, facts) = (self.0.subject, self.0.group.clone(), self.0.facts.clone());
        let pool = Arc::downgrade(&self.0.pool);
        let answer = launch(async move {
            let answer = subject.ask(&group).await;
            let answer = if says_revoked(&answer) { Err(Refusal::Revoked) } else { answer };
            let answer = answer.map(Arc::new);
            if facts.on_answer(asked_in, &answer)
                && let Some(pool) = pool.upgrade()
            {
                pool.with(|scheduler, now| scheduler.on_grantors_seen(now));
            }
            answer
        });
        state.asking = true;
        state.latest.insert(Question { asked_at: Instant::now(), asked_in, answer }).clone()
    }
}

impl Subject {
    async fn ask(self, group: &Group) -> Result<CapView, Refusal> {
        let answer = match self {
            Self::Capability(cap) => {
                with_leaf(group, cap, || group.query(Query::OwnLeaf(cap))).await
            }
            Self::Link(secret_hash) => group.query(Query::Link(secret_hash)).await,
        };
        if let Answer::Capability(view) = answer? { Ok(*view) } else { Err(unexpected()) }
    }
}

impl Facts {
    /// False if it was no answer of the group's.
    fn on_answer(&self, asked_in: Standing, answer: &Result<Arc<CapView>, Refusal>) -> bool {
        let mut state = self.state.lock();
        state.asking = false;
        match answer {
            Err(refusal) if refusal.outcome() == Outcome::Unavailable => return false,
            Err(Refusal::Revoked) => _ = self.standing.send_replace(Standing::Ended),
            Err(_) => {}
            Ok(view) => {
                state.view = Some(view.clone());
                let standing = *self.standing.borrow();
                if let Standing::Doubted(leaf, _) = standing
                    && standing == asked_in
                {
                    state.replaced.extend((leaf != view.id).then_some(leaf));
                    self.standing.send_replace(Standing::Live);
                }
            }
        }
        state.answered_at = Some(Instant::now());
        true
    }
}

/// The record of a revoked capability may have been collected already. A removed device is told
/// nothing else, and its removal revoked all that it held.
pub(crate) fn says_revoked(status: &Result<CapView, Refusal>) -> bool {
    matches!(
        status,
        Ok(CapView { state: CapState::Revoked, .. }) | Err(Refusal::Revoked | Refusal::Removed)
    )
}
