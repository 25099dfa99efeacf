//! Which versions the capabilities that follow have named. See [`countdown_model::following`].
//!
//! The leader names one version with a capability's terms, and the peer asks about any other.
//! One question to the grantors is out at a time. A question about one following capability also
//! asks about the others of its share that have lately read here, so a new version costs a peer
//! about one question.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use countdown_model::query::{Answer, NoRoot, Query};
use countdown_model::refill::{Notice, Terms};
use countdown_model::{CapId, Hash, MIN_SILENCE, Refusal, RoundTrip, ShareId};
use countdown_wire::Group;
use foldhash::fast::FixedState;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};

const MAX_ROOTS: usize = 1 << 16;
/// Keeps an answer within some tens of kilobytes.
const MAX_ASKED: usize = 1_024;
/// A read waits no longer for the grantors' answer than for a unit.
const WAIT_LIMIT: Duration = Duration::from_millis(1_500);
/// After an answer that was [`LATE`], a peer rests this many times as long as that was, up to
/// [`MAX_REST`]. So slow grantors get fewer questions.
const REST_FACTOR: u32 = 3;
const MAX_REST: Duration = Duration::from_millis(50);
/// By this much beyond the quickest answer so far.
const LATE: Duration = Duration::from_millis(10);
/// A capability that has not read here for this long is not asked about ahead of its need.
const RECENT: Duration = Duration::from_secs(1);

/// A capability, and the number of a version of its share.
pub type Key = (CapId, u64);
/// The capabilities of a share that number its versions alike: its following capabilities, or else
/// its mirrors' leaves for fetching.
type Series = (ShareId, bool);
type Reply = oneshot::Sender<Result<bool, Refusal>>;

pub struct NamedVersions {
    state: Mutex<State>,
    wanted: Notify,
}

struct State {
    /// What the grantors have confirmed.
    roots: LruCache<Key, Hash, FixedState>,
    /// The capabilities that have lately had a unit here, and when.
    readers: LruCache<CapId, (Series, Instant), FixedState>,
    /// Each holds a unit, which bounds them.
    waiting: Vec<(Key, Reply)>,
    /// When the question that is out was sent.
    asked_at: Option<Instant>,
    answers: RoundTrip,
}

pub fn series_of(terms: &Terms) -> Series {
    (terms.share, terms.for_mirror)
}

impl NamedVersions {
    pub fn new() -> Self {
        let roots = LruCache::unbounded_with_hasher(FixedState::default());
        let readers = LruCache::unbounded_with_hasher(FixedState::default());
        let answers = RoundTrip::new(Duration::ZERO, 2 * MIN_SILENCE);
        let state =
            Mutex::new(State { roots, readers, waiting: Vec::new(), asked_at: None, answers });
        Self { state, wanted: Notify::new() }
    }

    /// The version's root, if the capability is known to have named it.
    pub fn known_root(&self, key: Key, series: Series) -> Option<Hash> {
        let state = &mut *self.state.lock();
        state.readers.put(key.0, (series, Instant::now()));
        if state.readers.len() > MAX_ASKED {
            state.readers.pop_lru();
        }
        state.roots.get(&key).copied()
    }

    /// Takes in the versions that came with terms.
    pub fn on_notice(&self, notice: &Notice) {
        for update in &notice.updates {
            if let Some(named) = &update.named {
                self.state.lock().learn((update.cap, named.number), named.root);
            }
        }
    }

    /// Whether the grantors have owed an answer for so long that a mirror may do better.
    pub fn is_overdue(&self) -> bool {
        let state = self.state.lock();
        state.asked_at.is_some_and(|at| at.elapsed() >= state.answers.silent_after())
    }

    /// Asks the grantors whether the capability has named that version. If so, its root is then known.
    pub async fn has_named(&self, key: Key) -> Result<bool, Refusal> {
        let (reply, replied) = oneshot::channel();
        self.state.lock().waiting.push((key, reply));
        self.wanted.notify_one();
        let answer = timeout(WAIT_LIMIT, replied).await;
        answer.ok().and_then(Result::ok).unwrap_or(Err(Refusal::NoMajority))
    }

    /// Sends the questions, for as long as the peer runs.
    pub async fn ask(&self, group: &Group) {
        let mut quickest = Duration::MAX;
        loop {
            let (asked, askers) = self.state.lock().next_question();
            if asked.is_empty() {
                self.wanted.notified().await;
                continue;
            }
            let started = *self.state.lock().asked_at.insert(Instant::now());
            let answer = group.query(Query::NamedRoots(asked.clone())).await;
            {
                let mut state = self.state.lock();
                state.asked_at = None;
                if let Ok(Answer::Roots(roots)) = answer {
                    state.answers.sample(started.elapsed());
                    state.on_answer(asked.into_iter().zip(roots), askers);
                }
                // Otherwise the askers are dropped, as a refusal of this peer is none of a holder.
            }
            let took = started.elapsed();
            quickest = quickest.min(took);
            if took - quickest >= LATE {
                sleep(MAX_REST.min(REST_FACTOR * (took - quickest))).await;
            }
        }
    }
}

impl State {
    /// What to ask, and who waits for that.
    fn next_question(&mut self) -> (Vec<Key>, Vec<(Key, Reply)>) {
        self.wake();
        let askers: Vec<_> = self.waiting.drain(..self.waiting.len().min(MAX_ASKED)).collect();
        let needed = askers.iter().map(|(key, _)| *key);
        let mut asked: BTreeSet<_> =
            needed.filter(|key| !self.roots.contains(key)).take(MAX_ASKED).collect();
        let mut newest = BTreeMap::<Series, u64>::new();
        for (series, number) in
            asked.iter().filter_map(|(cap, it)| Some((&self.readers.peek(cap)?.0, *it)))
        {
            newest.entry(*series).and_modify(|it| *it = number.max(*it)).or_insert(number);
        }
        let now = Instant::now();
        let recent = self.readers.iter().take_while(|(_, (_, at))| now < *at + RECENT);
        let others = recent.filter_map(|(cap, (series, _))| Some((*cap, *newest.get(series)?)));
        let room = MAX_ASKED - asked.len();
        asked.extend(others.filter(|key| !self.roots.contains(key)).take(room));
        (asked.into_iter().collect(), askers)
    }

    fn on_answer(
        &mut self,
        roots: impl Iterator<Item = (Key, Result<Hash, NoRoot>)>,
        askers: Vec<(Key, Reply)>,
    ) {
        let mut not_served = BTreeSet::new();
        for (key, root) in roots {
            not_served.extend((root == Err(NoRoot::NotAppointed)).then_some(key));
            match root {
                Ok(root) => _ = self.roots.put(key, root),
                // It is probably revoked.
                Err(_) => _ = self.readers.pop(&key.0),
            }
        }
        for (key, reply) in askers {
            let is_here = !not_served.contains(&key);
            _ = reply.send(is_here.then(|| self.roots.contains(&key)).ok_or(Refusal::NotHere));
        }
        self.wake();
        self.trim();
    }

    fn learn(&mut self, key: Key, root: Hash) {
        self.roots.put(key, root);
        self.trim();
    }

    fn trim(&mut self) {
        while self.roots.len() > MAX_ROOTS {
            self.roots.pop_lru();
        }
    }

    /// Ends the waits that have their root or were given up. A "no" may be older than they are.
    fn wake(&mut self) {
        let is_over =
            |(key, reply): &mut (Key, Reply)| reply.is_closed() || self.roots.contains(key);
        self.waiting.extract_if(.., is_over).for_each(|(_, reply)| _ = reply.send(Ok(true)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Capability 9 is revoked.
    fn question(versions: &NamedVersions, reads: &[(u8, u64, ShareId)]) -> Vec<(u8, u64)> {
        let mut replies = Vec::new();
        for &(cap, number, share) in reads {
            let (reply, replied) = oneshot::channel();
            versions.state.lock().waiting.push(((CapId([cap; 8]), number), reply));
            replies.push(replied);
            versions.known_root((CapId([cap; 8]), number), (share, false));
        }
        let state = &mut versions.state.lock();
        let (asked, askers) = state.next_question();
        let roots = asked
            .iter()
            .map(|key| (*key, (key.0.0[0] != 9).then(Hash::default).ok_or(NoRoot::Unnamed)));
        state.on_answer(roots, askers);
        asked.into_iter().map(|(cap, number)| (cap.0[0], number)).collect()
    }

    #[test]
    fn one_question_about_a_new_version_covers_the_other_live_capabilities_of_its_share() {
        let (versions, first) =
            (&NamedVersions::new(), [(1, 5, 0), (2, 5, 0), (3, 8, 1), (9, 5, 0)]);
        assert_eq!(question(versions, &first), [(1, 5), (2, 5), (3, 8), (9, 5)]);
        assert_eq!(question(versions, &[(2, 6, 0)]), [(1, 6), (2, 6)]);
        assert_eq!(question(versions, &[(1, 6, 0)]), []);
    }
}
