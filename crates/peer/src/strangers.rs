//! Anyone can connect to a peer. A connection that is served nothing stays only if its key is a member's.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use countdown_model::DeviceId;
use countdown_model::limits::PAGE_ROWS;
use countdown_model::query::{Answer, Query};
use countdown_wire::Group;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::sleep;

/// A connection is looked at after one to two of these. The grantors get one question in each.
const GRACE: Duration = Duration::from_secs(4);

/// The connections that are not yet known to be members'.
#[derive(Default)]
pub struct Strangers {
    newcomers: Mutex<Vec<Newcomer>>,
    arrived: Notify,
}

#[derive(Clone)]
pub struct Newcomer {
    pub key: DeviceId,
    /// Set once it was served, or the group has said so.
    pub is_member: Arc<AtomicBool>,
    pub session: AbortHandle,
}

impl Newcomer {
    fn is_among(&self, members: &BTreeSet<DeviceId>) -> bool {
        let is_listed = members.contains(&self.key);
        self.is_member.fetch_or(is_listed, Relaxed) || is_listed
    }
}

impl Strangers {
    pub fn watch(&self, newcomer: Newcomer) {
        self.newcomers.lock().push(newcomer);
        self.arrived.notify_one();
    }

    /// Ends the sessions of strangers, for ever. While the group does not answer, all stay.
    pub async fn drop_all(&self, group: &Group) {
        let mut members = BTreeSet::new();
        loop {
            self.arrived.notified().await;
            let mut suspects = std::mem::take(&mut *self.newcomers.lock());
            sleep(GRACE).await;
            suspects.retain(|it| !(it.session.is_finished() || it.is_among(&members)));
            for suspects in suspects.chunks(PAGE_ROWS) {
                let keys = suspects.iter().map(|it| it.key).collect();
                match group.query(Query::Members(keys)).await {
                    Ok(Answer::Keys(known)) => {
                        members.extend(known.rows);
                        let strangers = suspects.iter().filter(|it| !it.is_among(&members));
                        strangers.for_each(|it| it.session.abort());
                    }
                    _ => suspects.iter().cloned().for_each(|it| self.watch(it)),
                }
            }
        }
    }
}
