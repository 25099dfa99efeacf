//! What someone gains who has read the seals' keys from a backup or a removed grantor's disk.

use countdown_model::command::{Command, Version};
use countdown_model::refill::{Advance, Epoch, LineAdvance, LineTotals};
use countdown_model::{CapId, Hash};

use crate::advances::{busy, holdings};
use crate::peer::Peer;
use crate::world::*;

impl World {
    /// `by` publishes a share of its own, and grants itself a capability for it.
    pub fn own_share(&mut self, by: &str) -> CapId {
        let (share, version) = (name("own"), Version { root: Hash([2; 32]), files: 1, bytes: 1 });
        self.ok(by, Command::Publish { share: share.clone(), version });
        self.issued(by, Command::Grant { share, issue: issue(&[by], 1 << 30), for_mirror: false })
            [0]
    }

    /// The leader looks for idle credit, while `peers` stay busy.
    fn tick(&mut self, peers: [&mut Peer; 2], cap: CapId) {
        for peer in peers {
            for more in [1, 0] {
                self.refill_near(peer, cap, more);
                peer.give_back(cap);
            }
            self.refill_near(peer, cap, 0);
        }
        self.leader.release_idle(&mut self.out);
    }

    /// Has `liar` claim 48 units of `cap` with every 32 bytes of `backup` for a key, and return them.
    pub fn forge(&mut self, liar: &mut Peer, cap: CapId, epoch: Epoch, backup: &[u8]) {
        let lines = vec![LineAdvance { cap, line: 1, before: LineTotals::default(), units: 48 }];
        let (sequence, part) = (1 << 40, 0);
        let sealed = postcard::to_stdvec(&(epoch, liar.run, sequence, part, &lines)).unwrap();
        let claim = |key| {
            let seal = *blake3::keyed_hash(key, &sealed).as_bytes().first_chunk().unwrap();
            Advance { sequence, part, lines: lines.clone(), seal }
        };
        self.announce(liar);
        let mut batch = liar.batch(vec![report(cap, 0, 48, 0)]);
        batch.claims.extend(backup.array_windows().map(claim));
        self.apply(liar.name, &batch);
    }
}

/// What the receipt says once p0 has 40 units that are not logged, and p1 has tried its keys.
fn receipt_after_forgery(mut world: World, cap: CapId, peers: [Peer; 2], backup: &[u8]) -> u64 {
    let ([mut honest, mut liar], epoch) = (peers, world.leader.epoch());
    assert_eq!(world.ask_for(&mut honest, cap, 40), 40);
    world.elect();
    world.forge(&mut liar, cap, epoch, backup);
    world.revoke(cap).outstanding
}

#[test]
fn a_backup_can_seal_advances_only_until_the_leader_has_twice_replaced_its_key() {
    // The first two cases show that the forgery is well made.
    for (ticks, outstanding) in [(0, 0), (1, 0), (2, 48)] {
        let (mut world, cap, mut peers) = busy();
        let backup = bytes(&world.ledger);
        for _ in 0..ticks {
            world.tick(peers.each_mut(), cap);
            world.commit();
        }
        assert_eq!(receipt_after_forgery(world, cap, peers, &backup), outstanding);
    }
}

#[test]
fn a_backup_seals_nothing_after_a_new_leader_or_an_idle_spell() {
    for elects in [true, false] {
        let (mut world, cap, mut peers) = busy();
        if elects {
            world.leader.release_idle(&mut world.out);
            world.commit();
        } else {
            (0..2).for_each(|_| world.leader.release_idle(&mut world.out));
            world.commit();
            world.leader.release_idle(&mut world.out);
            assert!(!world.leader.has_entry(), "an idle group logs keys");
        }
        let backup = bytes(&world.ledger);
        if elects {
            world.elect();
            peers.iter_mut().for_each(|peer| world.claim(peer, cap));
        }
        for peer in &mut peers {
            for more in [1, 1, 1, 0] {
                peer.give_back(cap);
                world.refill_near(peer, cap, more);
            }
        }
        assert_eq!(receipt_after_forgery(world, cap, peers, &backup), 48);
    }
}

#[test]
fn the_present_key_books_no_claim_for_another_share() {
    let (mut world, cap, [mut honest, _]) = busy();
    let own = world.own_share("cy");
    world.start("cy", place(9, 0, 0)).unwrap();
    let (mut member, epoch) = (world.warm_up("cy", own), world.leader.epoch());
    assert_eq!(world.ask_for(&mut honest, cap, 40), 40);
    world.elect();
    world.forge(&mut member, cap, epoch, &bytes(&world.ledger));
    assert_eq!(world.revoke(cap).outstanding, 48);
}

#[test]
fn an_advance_is_claimed_wherever_the_log_ends_while_keys_change() {
    for commits in 0..4 {
        for heard in 0..=commits {
            let (mut world, cap, mut peers) = busy();
            for _ in 0..3 {
                peers.iter_mut().for_each(|peer| assert_eq!(world.ask_for(peer, cap, 1), 1));
                world.leader.release_idle(&mut world.out);
                world.propose();
            }
            (0..heard).for_each(|_| world.commit_one());
            peers.iter_mut().for_each(|peer| assert_eq!(world.ask_for(peer, cap, 1), 1));
            // These commit without the leader hearing of it.
            for steps in world.uncommitted.drain(..commits - heard) {
                world.ledger.replay(&steps).unwrap();
            }
            world.elect();
            world.elect();
            peers.iter_mut().for_each(|peer| world.claim(peer, cap));
            assert_eq!(holdings(&world.revoke(cap)), [("p0", 4), ("p1", 4)]);
        }
    }
}

#[test]
fn the_ledger_forgets_the_keys_of_an_epoch_that_nobody_can_claim_from() {
    let (mut world, cap, mut peers) = busy();
    let mut sizes = Vec::new();
    for _ in 0..4 {
        world.elect();
        peers.iter_mut().for_each(|peer| world.claim(peer, cap));
        (0..2).for_each(|_| world.tick(peers.each_mut(), cap));
        world.commit();
        sizes.push(bytes(&world.ledger).len());
    }
    assert!(sizes[3] < sizes[0] + 64, "{sizes:?}");
}
