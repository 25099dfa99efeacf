//! Which versions the capabilities that follow have named. See [`countdown_model::following`].
//!
//! One question to the grantors is out at a time. A question about one following capability also
//! asks about the others of its share that have lately read here, so a new version costs a peer
//! about one question. All mirrors may fetch the same versions, so a recent answer for one holds for the next.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use countdown_model::fetching::ANY_LIVE;
use countdown_model::query::{Answer, NoRoot, Query};
use countdown_model::refill::Terms;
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
/// A peer rests this many times as long as its last question took, up to [`MAX_REST`], so that slow
/// grantors get fewer. That is about what a new mirror's first fetch waits for its units anyway.
const REST_FACTOR: u32 = 3;
const MAX_REST: Duration = Duration::from_millis(50);
/// For this long an answer for one mirror holds for the others, which could have asked just then too.
const SHARED_FOR: Duration = Duration::from_secs(2);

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
    roots: LruCache<Key, Confirmed, FixedState>,
    /// The latest of those that mirrors have fetched by, for each version's number and share.
    fetched: BTreeMap<(u64, ShareId), Confirmed>,
    /// The capabilities that have lately had a unit here.
    readers: LruCache<CapId, Series, FixedState>,
    /// Each holds a unit, which bounds them.
    waiting: Vec<(Key, Reply)>,
    /// What reads will need once they have a unit.
    expected: BTreeSet<Key>,
    /// When the question that is out was sent.
    asked_at: Option<Instant>,
    answers: RoundTrip,
}

#[derive(Clone, Copy)]
struct Confirmed {
    root: Hash,
    at: Instant,
}

pub fn series_of(terms: &Terms) -> Series {
    (terms.share, terms.root == ANY_LIVE)
}

impl NamedVersions {
    pub fn new() -> Self {
        let roots = LruCache::unbounded_with_hasher(FixedState::default());
        let readers = LruCache::unbounded_with_hasher(FixedState::default());
        let answers = RoundTrip::new(Duration::ZERO, 2 * MIN_SILENCE);
        let state = Mutex::new(State {
            roots,
            fetched: BTreeMap::new(),
            readers,
            waiting: Vec::new(),
            expected: BTreeSet::new(),
            asked_at: None,
            answers,
        });
        Self { state, wanted: Notify::new() }
    }

    /// The version's root, if the capability is known to have named it.
    pub fn known_root(&self, key: Key, series: Series) -> Option<Hash> {
        let state = &mut *self.state.lock();
        state.readers.put(key.0, series);
        if state.readers.len() > MAX_ASKED {
            state.readers.pop_lru();
        }
        if let (share, true) = series {
            state.share_among_mirrors(key, share);
        }
        state.roots.get(&key).map(|it| it.root)
    }

    /// Asks while a read waits for its unit, so that it does not wait twice.
    pub fn expect(&self, key: Key) {
        let state = &mut *self.state.lock();
        // That answer will still hold when the unit comes.
        let is_shared = (state.fetched.range((key.1, 0)..=(key.1, ShareId::MAX)))
            .any(|(_, it)| it.at.elapsed() < SHARED_FOR / 2);
        if !is_shared && !state.roots.contains(&key) && state.expected.len() < MAX_ASKED {
            state.expected.insert(key);
            self.wanted.notify_one();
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
            sleep(MAX_REST.min(REST_FACTOR * started.elapsed())).await;
        }
    }
}

impl State {
    /// Lets other mirrors use the answer for the leaf of `key`, or that leaf use theirs.
    fn share_among_mirrors(&mut self, key: Key, share: ShareId) {
        self.fetched.retain(|_, it| it.at.elapsed() < SHARED_FOR);
        match (self.roots.peek(&key).copied(), self.fetched.get(&(key.1, share)).copied()) {
            (None, Some(shared)) => self.keep(key, shared),
            (Some(own), shared)
                if shared.is_none_or(|it| it.at < own.at) && own.at.elapsed() < SHARED_FOR =>
            {
                self.fetched.insert((key.1, share), own);
            }
            _ => {}
        }
    }

    fn keep(&mut self, key: Key, confirmed: Confirmed) {
        self.roots.put(key, confirmed);
        if self.roots.len() > MAX_ROOTS {
            self.roots.pop_lru();
        }
    }

    /// What to ask, and who waits for that.
    fn next_question(&mut self) -> (Vec<Key>, Vec<(Key, Reply)>) {
        self.wake();
        let askers: Vec<_> = self.waiting.drain(..self.waiting.len().min(MAX_ASKED)).collect();
        let needed = askers.iter().map(|(key, _)| *key).chain(std::mem::take(&mut self.expected));
        let mut asked: BTreeSet<_> =
            needed.filter(|key| !self.roots.contains(key)).take(MAX_ASKED).collect();
        let mut newest = BTreeMap::<Series, u64>::new();
        for (series, number) in
            asked.iter().filter_map(|(cap, it)| Some((self.readers.peek(cap)?, *it)))
        {
            newest.entry(*series).and_modify(|it| *it = number.max(*it)).or_insert(number);
        }
        let others = self.readers.iter().filter_map(|(cap, it)| Some((*cap, *newest.get(it)?)));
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
                Ok(root) => self.keep(key, Confirmed { root, at: Instant::now() }),
                // It is probably revoked, and each "no" costs the grantors a round among themselves.
                Err(_) => _ = self.readers.pop(&key.0),
            }
        }
        for (key, reply) in askers {
            let is_here = !not_served.contains(&key);
            _ = reply.send(is_here.then(|| self.roots.contains(&key)).ok_or(Refusal::NotHere));
        }
        self.wake();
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
        for &(cap, number, share) in reads {
            versions.expect((CapId([cap; 8]), number));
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

    #[tokio::test(start_paused = true)]
    async fn an_answer_for_one_mirror_holds_briefly_for_the_others_of_its_share_alone() {
        let versions = NamedVersions::new();
        let (key, moment) = (|cap| (CapId([cap; 8]), 77), SHARED_FOR / 4);
        // Says whether the fetch made the peer ask.
        let asks = |cap| {
            versions.expect(key(cap));
            let asked = question(&versions, &[]);
            assert!(versions.known_root(key(cap), (0, true)).is_some());
            !asked.is_empty()
        };
        assert_eq!([1, 2].map(asks), [true, false]);
        sleep(moment).await;
        assert!(!asks(3));
        for other in [(0, false), (1, true)] {
            assert_eq!(versions.known_root(key(4), other), None);
        }
        sleep(moment).await;
        assert_eq!([5, 6].map(asks), [true, false]);
        // Use does not renew it.
        for _ in 0..4 {
            sleep(moment).await;
            assert!(!asks(6));
        }
        assert_eq!(versions.known_root(key(7), (0, true)), None);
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
