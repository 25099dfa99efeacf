//! The capabilities whose new versions a link hears of.

use std::collections::BTreeMap;

use countdown_model::following::Named;
use countdown_model::group::ToGrantor;
use countdown_model::{CapId, Refusal, limits};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::Group;
use super::driver::Work;

/// Hears of the versions that one capability names, until it is dropped.
pub struct Subscription {
    group: Group,
    cap: CapId,
    heard: watch::Sender<Heard>,
}

/// Each capability, with the number of its subscriptions.
#[derive(Default)]
pub struct Followed(Mutex<BTreeMap<CapId, (usize, watch::Sender<Heard>)>>);

#[derive(Clone, Copy, PartialEq)]
struct Heard {
    newest: Named,
    revoked: bool,
}

impl Group {
    /// Follows `cap`, which has named `known`. The link then stays connected, and keeps away from
    /// the leader if it can.
    pub fn follow(&self, cap: CapId, known: Named) -> Result<Subscription, Refusal> {
        let mut all = self.0.shared.followed.0.lock();
        if all.len() >= limits::FOLLOWED && !all.contains_key(&cap) {
            return Err(Refusal::over_limit("following capabilities in use", limits::FOLLOWED));
        }
        let (users, heard) = all.entry(cap).or_insert_with(|| {
            self.submit(Work::Tell(ToGrantor::Follow(cap)));
            (0, watch::Sender::new(Heard { newest: known, revoked: false }))
        });
        *users += 1;
        hear(heard, Some(known));
        Ok(Subscription { group: self.clone(), cap, heard: heard.clone() })
    }
}

impl Subscription {
    /// The latest version that was heard of. It never goes back.
    pub fn newest(&self) -> Named {
        self.heard.borrow().newest
    }

    /// Takes a version that a grantor has given in some other answer.
    pub fn learn(&self, named: Named) {
        hear(&self.heard, Some(named));
    }

    /// Waits for a version later than `number`, and fails once the capability is revoked. Cancel-safe.
    pub async fn after(&self, number: u64) -> Result<Named, Refusal> {
        let mut heard = self.heard.subscribe();
        match heard.wait_for(|it| it.revoked || it.newest.number > number).await.as_deref() {
            Ok(Heard { newest, revoked: false }) => Ok(*newest),
            _ => Err(Refusal::Revoked),
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let mut all = self.group.0.shared.followed.0.lock();
        let Some((users, _)) = all.get_mut(&self.cap) else { return };
        *users -= 1;
        if *users == 0 {
            all.remove(&self.cap);
            self.group.submit(Work::Tell(ToGrantor::Unfollow(self.cap)));
        }
    }
}

impl Followed {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// What a new connection must ask for.
    pub fn requests(&self) -> Vec<ToGrantor> {
        self.0.lock().keys().copied().map(ToGrantor::Follow).collect()
    }

    /// `None` means that `cap` is revoked.
    pub fn on_named(&self, cap: CapId, named: Option<Named>) {
        if let Some((_, heard)) = self.0.lock().get(&cap) {
            hear(heard, named);
        }
    }
}

fn hear(heard: &watch::Sender<Heard>, named: Option<Named>) {
    heard.send_if_modified(|heard| {
        let before = *heard;
        heard.newest = named.filter(|it| it.number > before.newest.number).unwrap_or(before.newest);
        heard.revoked |= named.is_none();
        *heard != before
    });
}
