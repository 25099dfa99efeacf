//! A holder that hops quickly from peer to peer, so that its units are often on the wrong one.

use std::sync::Arc;

use countdown_model::CapId;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::holders::Holders;

/// Counts that last for many hops, and are large enough for a leader to keep credit.
const COUNTS: [u64; 3] = [300, 800, 1_500];
const READS_IN_FLIGHT: usize = 60;

/// Reads runs of files that are each on one peer, so that the client has to move between them.
pub async fn roam(holders: Arc<Holders>) {
    let (dice, mut reads) = (&holders.dice, JoinSet::new());
    while let Some(cap) = ample_cap(&holders).await {
        let burst = dice.pick(&[1, 4, 16]);
        for _ in 0..dice.scale(60) {
            let peer = dice.below(holders.own_files.len());
            for _ in 0..dice.scale(12) {
                while reads.try_join_next().is_some() {}
                for _ in 0..(dice.scale(burst) as usize).min(READS_IN_FLIGHT - reads.len()) {
                    let holders = holders.clone();
                    let file = holders.own_files[peer].clone();
                    reads.spawn(async move { holders.read_file(cap, &file, None).await });
                }
                sleep(dice.wait(10)).await;
            }
            if has_had_enough(&holders, cap) {
                break;
            }
        }
    }
    reads.join_all().await;
}

/// A capability that has many units left, or `None` once the storm is over.
async fn ample_cap(holders: &Holders) -> Option<CapId> {
    let dice = &holders.dice;
    while !holders.is_calm() {
        let found = {
            let checker = holders.checker.lock();
            let ample = |id: &CapId| {
                let cap = &checker.caps[id];
                cap.least >= cap.charged + COUNTS[0] && !cap.used_up && !checker.is_revoked(*id)
            };
            dice.pick_from(checker.issued.iter().rev().copied().filter(ample).take(3))
        };
        if found.is_some() {
            return found;
        }
        drop(holders.grant(dice.below(holders.clients.len()), dice.pick(&COUNTS)).await);
        sleep(dice.wait(100)).await;
    }
    None
}

/// It keeps on for a while under a capability that has ended.
fn has_had_enough(holders: &Holders, cap: CapId) -> bool {
    let checker = holders.checker.lock();
    let ended = checker.is_revoked(cap) || checker.is_used_up(cap);
    holders.is_calm() || (ended && holders.dice.one_in(4))
}
