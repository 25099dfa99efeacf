//! The capabilities whose new versions a link hears of.

use countdown_model::following::Named;
use countdown_model::{CapId, Refusal, limits};
use tokio::sync::watch;

use super::Group;
use super::driver::Work;
use super::followed::{Heard, spread};

/// Hears of the versions that one capability names, until it is dropped. All that follow one share
/// move together, so that a program which reads under several never goes back.
pub struct Subscription {
    group: Group,
    cap: CapId,
    heard: watch::Sender<Heard>,
}

impl Group {
    /// Follows `cap`, which has named `known`. The link then stays connected, and keeps away from
    /// the leader if it can. One that is `revoked` takes no version from the others.
    pub fn follow(&self, cap: CapId, known: Named, revoked: bool) -> Result<Subscription, Refusal> {
        let mut all = self.0.shared.followed.0.lock();
        if all.len() >= limits::FOLLOWED && !all.contains_key(&cap) {
            return Err(Refusal::over_limit("following capabilities in use", limits::FOLLOWED));
        }
        let (users, heard) = all.entry(cap).or_insert_with(|| {
            self.submit(Work::Follow(cap, true));
            (0, watch::Sender::new(Heard { newest: known, revoked }))
        });
        *users += 1;
        let heard = heard.clone();
        heard.send_if_modified(|heard| revoked && !std::mem::replace(&mut heard.revoked, true));
        spread(&all, known);
        Ok(Subscription { group: self.clone(), cap, heard })
    }
}

impl Subscription {
    /// The latest version that was heard of. It never goes back.
    pub fn newest(&self) -> Named {
        // So that nobody sees a version that is still being spread.
        let _all = self.group.0.shared.followed.0.lock();
        self.heard.borrow().newest
    }

    /// Takes a version that a grantor has given in some other answer.
    pub fn learn(&self, named: Named) {
        if named.number > self.newest().number {
            spread(&self.group.0.shared.followed.0.lock(), named);
        }
    }

    /// Takes word of the revocation that a grantor has given in some other answer.
    pub fn learn_revoked(&self) {
        self.heard.send_modify(|heard| heard.revoked = true);
    }

    /// Whether the revocation was heard of.
    pub fn is_revoked(&self) -> bool {
        self.heard.borrow().revoked
    }

    /// The capability.
    pub fn cap(&self) -> CapId {
        self.cap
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
            self.group.submit(Work::Follow(self.cap, false));
        }
    }
}
