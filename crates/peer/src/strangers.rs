//! Anyone can connect to a peer. A connection that is served nothing stays only if its key is a member's.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use countdown_model::limits::PAGE_ROWS;
use countdown_model::query::{Answer, Query};
use countdown_model::{DeviceId, Refusal};
use countdown_wire::Group;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

/// A connection is looked at after one to two of these.
const GRACE: Duration = Duration::from_secs(4);
/// A read waits no longer for the grantors' answer than for a unit.
const WAIT_LIMIT: Duration = Duration::from_millis(1_500);

/// The connections that are not yet known to be members'.
#[derive(Default)]
pub struct Strangers {
    newcomers: Mutex<Vec<Newcomer>>,
    arrived: Notify,
    /// The keys that the group has confirmed.
    members: Mutex<BTreeSet<DeviceId>>,
    questions: Mutex<Vec<(DeviceId, oneshot::Sender<bool>)>>,
    asked: Notify,
}

#[derive(Clone)]
pub struct Newcomer {
    pub key: DeviceId,
    /// Set once it was served, or the group has said so.
    pub is_member: Arc<AtomicBool>,
    pub session: AbortHandle,
}

impl Strangers {
    pub fn watch(&self, newcomer: Newcomer) {
        self.newcomers.lock().push(newcomer);
        self.arrived.notify_one();
    }

    /// Gives what to tell a read by `key`, unless that is a member's.
    pub async fn vet(&self, key: DeviceId) -> Result<(), Refusal> {
        let answer = timeout(WAIT_LIMIT, self.is_member(key)).await.ok().flatten();
        answer.ok_or(Refusal::NoMajority)?.then_some(()).ok_or(Refusal::NotYours)
    }

    /// Never returns.
    pub async fn run(&self, group: &Group) {
        tokio::join!(self.drop_all(), self.ask(group));
    }

    /// `None` if the group does not answer.
    async fn is_member(&self, key: DeviceId) -> Option<bool> {
        if self.members.lock().contains(&key) {
            return Some(true);
        }
        let (reply, replied) = oneshot::channel();
        self.questions.lock().push((key, reply));
        self.asked.notify_one();
        replied.await.ok()
    }

    /// Ends the sessions of strangers. While the group does not answer, all stay.
    async fn drop_all(&self) {
        loop {
            self.arrived.notified().await;
            let mut suspects = std::mem::take(&mut *self.newcomers.lock());
            sleep(GRACE).await;
            suspects.retain(|it| !(it.session.is_finished() || it.is_member.load(Relaxed)));
            let judge = async |suspect: Newcomer| match self.is_member(suspect.key).await {
                Some(true) => suspect.is_member.store(true, Relaxed),
                Some(false) if suspect.is_member.load(Relaxed) => {}
                Some(false) => suspect.session.abort(),
                None => self.watch(suspect),
            };
            join_all(suspects.into_iter().map(judge)).await;
        }
    }

    /// Sends the questions, one at a time, each for all the keys that have gathered.
    async fn ask(&self, group: &Group) {
        loop {
            self.asked.notified().await;
            let mut questions = std::mem::take(&mut *self.questions.lock());
            questions.retain(|(_, reply)| !reply.is_closed());
            while !questions.is_empty() {
                let page = Vec::from_iter(questions.drain(..questions.len().min(PAGE_ROWS)));
                let keys = page.iter().map(|(key, _)| *key).collect();
                let Ok(Answer::Keys(known)) = group.query(Query::Members(keys)).await else {
                    break;
                };
                let mut members = self.members.lock();
                members.extend(known.rows);
                page.into_iter().for_each(|(key, reply)| _ = reply.send(members.contains(&key)));
            }
        }
    }
}
