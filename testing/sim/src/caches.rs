//! On-demand mirrors, which are dismissed and appointed again during the storm, and the bounds on
//! what any mirror fetches.

use std::collections::BTreeMap;
use std::sync::Arc;

use countdown_model::fetching::number;
use countdown_model::{CapId, DeviceId, Refusal, Scope};
use tokio::time::sleep;

use crate::checker::Checker;
use crate::holders::{Holders, name, share};
use crate::net::HostId;
use crate::reckoning::{CALL_LIMIT, eventually};
use crate::{Checked, ensure};

/// Room for two files, so that most reads miss, and some lose their pieces before they have a unit.
pub const TINY_CACHE: u64 = 16 << 10;
pub const AMPLE_CACHE: u64 = 1 << 20;

/// For each mirror from the receipt of its dismissal until its next appointment is sent: how many more
/// fetches that receipt allows.
pub type Dismissed = BTreeMap<DeviceId, u64>;

impl Checker {
    /// A peer has begun a reply to a mirror's fetch.
    pub fn on_fetch_begun(&mut self, leaf: CapId, version: Option<u64>) {
        self.tally.count("caches: fetches served", 1);
        let verdict = self.check_fetch(leaf, version);
        self.record(verdict);
    }

    pub fn on_fetch_left(&mut self, leaf: CapId, mirror: DeviceId) {
        let verdict = self.count_in_outage(leaf).and_then(|()| {
            let Some(may_leak) = self.dismissed.get_mut(&mirror) else { return Ok(()) };
            ensure!(*may_leak > 0, "promise 2: {leaf} fetched more than its mirror's receipt said");
            *may_leak -= 1;
            Ok(())
        });
        self.record(verdict);
    }

    fn check_fetch(&self, leaf: CapId, version: Option<u64>) -> Checked {
        ensure!(!self.caps.contains_key(&leaf), "{leaf} was served to another than its holder");
        let at = self.published.roots.iter().position(|root| Some(number(*root)) == version);
        let is_named = |at| self.caps.keys().any(|id| self.named(*id).contains(&(at as u64 + 1)));
        ensure!(at.is_some_and(is_named), "{leaf} fetched {version:?}, which no capability named");
        Ok(())
    }
}

/// Appoints `peer` to its own file, and to the common ones in the way that it serves them.
pub async fn appoint(
    admin: &countdown_client::Client,
    peer: HostId,
    is_cache: bool,
) -> Result<(), Refusal> {
    let scope = |paths: &[&str]| Scope::parse(paths).expect("plain paths");
    if !is_cache {
        return admin.appoint(share(), name(peer), scope(&["shot", name(peer).as_str()])).await;
    }
    admin.appoint(share(), name(peer), scope(&[name(peer).as_str()])).await?;
    admin.appoint_on_demand(share(), name(peer), scope(&["shot"])).await
}

/// Ends at the first command that is not answered, since that may yet take effect.
pub async fn run(holders: Arc<Holders>) {
    let Holders { cast, admin, checker, dice, net, .. } = &*holders;
    loop {
        sleep(dice.wait(4_000)).await;
        if holders.is_calm() {
            return;
        }
        let peer = dice.pick(&cast.caches);
        checker.lock().is_dismissing = true;
        let (Ok(receipt), key) =
            (admin.dismiss(share(), name(peer)).await, net.endpoint(peer).device)
        else {
            return;
        };
        checker.lock().is_dismissing = false;
        checker.lock().dismissed.insert(key, receipt.outstanding);
        checker.lock().tally.count("caches: dismissed", 1);
        sleep(dice.wait(800)).await;
        checker.lock().dismissed.remove(&key);
        if appoint(admin, peer, true).await.is_err() {
            return;
        }
    }
}

/// After the storm, whatever became of its commands.
pub async fn appoint_all(holders: Arc<Holders>) -> Checked {
    if holders.checker.lock().is_dismissing {
        sleep(CALL_LIMIT).await;
    }
    for &peer in &holders.cast.caches {
        eventually(|| appoint(&holders.admin, peer, true)).await?;
        // As `mirror add` does.
        let endpoint = holders.net.endpoint(peer);
        eventually(|| holders.admin.nudge(&endpoint)).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use countdown_model::Hash;

    use super::*;
    use crate::checker::Cap;

    const LEAF: CapId = CapId([1; 8]);

    #[test]
    fn a_fetch_past_the_receipt_or_in_an_unnamed_version_is_caught() {
        let (mut checker, mirror) = (Checker::default(), DeviceId([1; 32]));
        checker.published.roots = vec![Hash([1; 32]), Hash([2; 32])];
        let names = checker.names_of_new(false, 2, None);
        checker.on_issued(CapId([2; 8]), Cap { names, ..Cap::default() });
        let opens = |root| checker.check_fetch(LEAF, Some(number(Hash([root; 32])))).is_ok();
        assert_eq!([1, 2, 3].map(opens), [false, true, false]);

        checker.dismissed.insert(mirror, 2);
        let passes = [(); 3].map(|()| {
            checker.on_fetch_left(LEAF, mirror);
            checker.verdict().is_ok()
        });
        assert_eq!(passes, [true, true, false]);
    }
}
