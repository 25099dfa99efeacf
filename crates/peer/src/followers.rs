//! Which versions the capabilities that follow have named. See [`countdown_model::following`].
//!
//! One question to the grantors is out at a time. A question about one follower also asks about the
//! others of its share that have lately read here, so a new version costs a peer about one question.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use countdown_model::query::{Answer, Query};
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
/// A peer rests as long as its last question took, up to this, so that slow grantors get fewer.
const MAX_REST: Duration = Duration::from_millis(50);

/// A capability, and the number of a version of its share.
pub type Key = (CapId, u64);
type Reply = oneshot::Sender<Result<bool, Refusal>>;

pub struct Followers {
    state: Mutex<State>,
    wanted: Notify,
}

struct State {
    /// What the grantors have confirmed.
    roots: LruCache<Key, Hash, FixedState>,
    readers: LruCache<CapId, ShareId, FixedState>,
    /// Each holds a unit, which bounds them.
    waiting: Vec<(Key, ShareId, Reply)>,
    /// When the question that is out was sent.
    asked_at: Option<Instant>,
    answers: RoundTrip,
}

impl Followers {
    pub fn new() -> Self {
        let roots = LruCache::unbounded_with_hasher(FixedState::default());
        let readers = LruCache::unbounded_with_hasher(FixedState::default());
        let answers = RoundTrip::new(Duration::ZERO, 2 * MIN_SILENCE);
        let state =
            Mutex::new(State { roots, readers, waiting: Vec::new(), asked_at: None, answers });
        Self { state, wanted: Notify::new() }
    }

    /// The version's root, if the capability is known to have named it.
    pub fn known_root(&self, key: Key) -> Option<Hash> {
        let state = &mut *self.state.lock();
        state.readers.promote(&key.0);
        state.roots.get(&key).copied()
    }

    /// Whether the grantors have owed an answer for so long that a mirror may do better.
    pub fn is_overdue(&self) -> bool {
        let state = self.state.lock();
        state.asked_at.is_some_and(|at| at.elapsed() >= state.answers.silent_after())
    }

    /// Asks the grantors whether the capability has named that version. If so, its root is then known.
    pub async fn has_named(&self, key: Key, share: ShareId) -> Result<bool, Refusal> {
        let (reply, replied) = oneshot::channel();
        self.state.lock().waiting.push((key, share, reply));
        self.wanted.notify_one();
        let answer = timeout(WAIT_LIMIT, replied).await;
        answer.ok().and_then(Result::ok).unwrap_or(Err(Refusal::NoMajority))
    }

    /// Sends the questions, for as long as the peer runs.
    pub async fn ask(&self, group: &Group) {
        loop {
            let (asked, waiting) = self.state.lock().next_question();
            if asked.is_empty() {
                self.wanted.notified().await;
                continue;
            }
            let started = *self.state.lock().asked_at.insert(Instant::now());
            let roots = match group.query(Query::NamedRoots(asked.clone())).await {
                Ok(Answer::Roots(roots)) => {
                    let roots = asked.into_iter().zip(roots);
                    Ok(roots
                        .filter_map(|(key, root)| Some((key, root?)))
                        .collect::<BTreeMap<_, _>>())
                }
                // Any other refusal concerns this peer, and must not pass for the holder's own.
                _ => Err(Refusal::NoMajority),
            };
            {
                let mut state = self.state.lock();
                state.asked_at = None;
                if let Ok(roots) = &roots {
                    state.answers.sample(started.elapsed());
                    state.keep(roots);
                }
            }
            for (key, reply) in waiting {
                let is_named = roots.as_ref().map(|roots| roots.contains_key(&key));
                let _ = reply.send(is_named.map_err(Refusal::clone));
            }
            sleep(started.elapsed().min(MAX_REST)).await;
        }
    }
}

impl State {
    /// What to ask, and who waits for that. It answers those that the last question has covered.
    fn next_question(&mut self) -> (Vec<Key>, Vec<(Key, Reply)>) {
        let (mut asked, mut versions, mut askers) = (BTreeSet::new(), BTreeMap::new(), Vec::new());
        for (key @ (cap, number), share, reply) in std::mem::take(&mut self.waiting) {
            if self.roots.get(&key).is_some() {
                let _ = reply.send(Ok(true));
            } else if asked.len() < MAX_ASKED {
                self.readers.put(cap, share);
                versions.entry(share).and_modify(|it| *it = number.max(*it)).or_insert(number);
                asked.insert(key);
                askers.push((key, reply));
            } else if !reply.is_closed() {
                self.waiting.push((key, share, reply));
            }
        }
        while self.readers.len() > MAX_ASKED {
            self.readers.pop_lru();
        }
        let others = self.readers.iter().filter_map(|(cap, it)| Some((*cap, *versions.get(it)?)));
        let room = MAX_ASKED - asked.len();
        asked.extend(others.filter(|key| !self.roots.contains(key)).take(room));
        (asked.into_iter().collect(), askers)
    }

    fn keep(&mut self, roots: &BTreeMap<Key, Hash>) {
        roots.iter().for_each(|(key, root)| _ = self.roots.put(*key, *root));
        while self.roots.len() > MAX_ROOTS {
            self.roots.pop_lru();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn question(state: &mut State, wanted: &[(u8, u64, ShareId)]) -> Vec<(u8, u64)> {
        for &(cap, number, share) in wanted {
            state.waiting.push(((CapId([cap; 8]), number), share, oneshot::channel().0));
        }
        let (asked, _) = state.next_question();
        state.keep(&asked.iter().map(|key| (*key, Hash::default())).collect());
        asked.into_iter().map(|(cap, number)| (cap.0[0], number)).collect()
    }

    #[test]
    fn one_question_about_a_new_version_covers_the_other_followers_of_its_share() {
        let state = &mut Followers::new().state.into_inner();
        assert_eq!(question(state, &[(1, 5, 0), (2, 5, 0), (3, 9, 1)]), [(1, 5), (2, 5), (3, 9)]);
        assert_eq!(question(state, &[(2, 6, 0)]), [(1, 6), (2, 6)]);
        assert_eq!(question(state, &[(1, 6, 0)]), []);
    }
}
