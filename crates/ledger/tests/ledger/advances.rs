//! Credit, the advances that a leader makes from it, and what becomes of both when the leader falls.

use countdown_model::command::{
    Command, Done, Issue, PROVISIONAL, Receipt, RequestId, RequestName, Version,
};
use countdown_model::query::CapState;
use countdown_model::refill::Verdict::*;
use countdown_model::refill::{Batch, LineTotals, Notice, Report};
use countdown_model::{CapId, Hash, Scope};

use crate::peer::Peer;
use crate::world::*;

impl World {
    /// A near run that knows the present leader.
    pub fn near(&self, name: &'static str) -> Peer {
        let mut peer = Peer::new(name, self.runs[name]);
        self.announce(&mut peer);
        peer
    }

    pub fn announce(&self, peer: &mut Peer) {
        peer.hear(&Notice { run: peer.run, epoch: self.leader.epoch(), ..Notice::default() });
    }

    /// Gives the leader a batch, and the peer all notices so far. Nothing commits.
    pub fn tell(&mut self, peer: &mut Peer, batch: &Batch) {
        self.leader.refill(key(peer.name), batch, &mut self.out);
        self.check();
        self.pass_on(peer);
    }

    pub fn pass_on(&mut self, peer: &mut Peer) {
        let run = peer.run;
        self.out.extract_if(.., |(_, it)| it.run == run).for_each(|(_, notice)| peer.hear(&notice));
    }

    /// Asks for `more` units. Returns how many the peer gets before anything commits.
    pub fn ask_for(&mut self, peer: &mut Peer, cap: CapId, more: u64) -> u64 {
        let (before, report) = (peer.unspent(cap), peer.report(cap, more, 0));
        let batch = peer.batch(vec![report]);
        self.tell(peer, &batch);
        peer.unspent(cap) - before
    }

    /// The same, and then commits.
    pub fn refill_near(&mut self, peer: &mut Peer, cap: CapId, more: u64) -> u64 {
        let early = self.ask_for(peer, cap, more);
        self.commit();
        self.pass_on(peer);
        early
    }

    /// Asks until the leaf has credit and the run is enrolled, and gives every unit back.
    pub fn warm_up(&mut self, name: &'static str, cap: CapId) -> Peer {
        let mut peer = self.near(name);
        for more in [1, 1, 1, 0] {
            peer.give_back(cap);
            self.refill_near(&mut peer, cap, more);
        }
        peer
    }

    /// Has the leaf hop between two distant runs, which end up with nothing.
    pub fn hop(&mut self, cap: CapId) {
        for (peer, before) in [("p2", 0), ("p3", 0), ("p2", 1), ("p3", 1)] {
            self.refill(peer, report(cap, 0, before, before + 1));
            self.refill(peer, report(cap, 0, before + 1, before + 1));
        }
    }

    /// Sends the new leader the run's first batch, with its claims, and commits.
    pub fn claim(&mut self, peer: &mut Peer, cap: CapId) {
        self.announce(peer);
        self.refill_near(peer, cap, 0);
    }

    /// The free, outstanding, served and forfeited units.
    pub fn units(&self, cap: CapId) -> [u64; 4] {
        let units = self.show(cap).units;
        [units.free, units.outstanding, units.served, units.forfeited]
    }
}

/// A leaf of 1,000 units with credit, for which p0 and p1 are enrolled.
pub fn busy() -> (World, CapId, [Peer; 2]) {
    let mut world = World::new();
    let cap = world.grant("ann", 1_000);
    let peers = ["p0", "p1"].map(|name| world.warm_up(name, cap));
    assert_eq!(world.units(cap), [952, 48, 0, 0]);
    (world, cap, peers)
}

pub fn holdings(receipt: &Receipt) -> Vec<(&str, u64)> {
    receipt.held_by.iter().map(|held| (held.peer.as_str(), held.units)).collect()
}

#[test]
fn an_advance_needs_committed_credit_and_a_committed_enrolment() {
    let mut world = World::new();
    let (cap, mut peer) = (world.grant("ann", 1_000), world.near("p0"));
    // A leaf has its credit from the first request, for which p1 is enrolled.
    let mut first = world.near("p1");
    assert_eq!([1, 2].map(|more| world.ask_for(&mut first, cap, more)), [0, 0]);
    assert!(first.advances.is_empty());
    world.commit();
    assert_eq!(world.show(cap).units.outstanding, 2 + 48);
    for more in [1, 2] {
        world.ask_for(&mut peer, cap, more);
        assert!(peer.advances.is_empty());
    }
    world.commit();
    world.pass_on(&mut peer);
    assert_eq!(world.ask_for(&mut peer, cap, 5), 5);
}

#[test]
fn without_a_commit_a_leader_advances_its_credit_and_no_more() {
    let (mut world, cap, [mut peer, _]) = busy();
    let mut served = 0;
    for _ in 0..20 {
        world.ask_for(&mut peer, cap, 7);
        served += peer.serve(cap, 7);
    }
    assert_eq!(served, 48);
    world.commit();
    world.pass_on(&mut peer);
    assert_eq!(world.ask_for(&mut peer, cap, 7), 7);
}

#[test]
fn a_far_run_gets_no_advance_and_ties_up_no_credit() {
    let mut world = World::new();
    let cap = world.grant("ann", 1_000);
    for served in 0..4 {
        assert_eq!(world.refill("p1", report(cap, served, 0, served + 1)), (served + 1, Open));
    }
    assert_eq!(world.show(cap).units.outstanding, 1);
}

#[test]
fn a_new_leaf_has_credit_up_to_half_its_count_once_its_own_entry_has_committed() {
    let (mut world, parent, [mut peer, _]) = busy();
    for (count, credit) in [(1, 0), (3, 1), (40, 20), (500, 48)] {
        let cap = world.delegate(parent, "bob", count, false);
        assert_eq!(world.units(cap), [count - credit, credit, 0, 0]);
        assert_eq!(world.ask_for(&mut peer, cap, credit), credit);
    }
    let command = Command::Delegate { parent, issue: issue(&["bob"], 40), pooled: false };
    let (_, Ok(Done::Issued(ids))) = world.submit("ann", world.next_request(), command) else {
        panic!("nothing was issued")
    };
    assert_eq!(world.ask_for(&mut peer, ids[0], 1), 0);
}

#[test]
fn a_loan_has_credit_only_from_its_confirmation() {
    let (mut world, parent, [mut peer, _]) = busy();
    let request = RequestName::from_random(7);
    let id = RequestId { floor: world.position, nonce: request.0.get() | PROVISIONAL };
    let command = Command::Delegate { parent, issue: issue(&["bob"], 40), pooled: false };
    let Ok(Done::Issued(ids)) = world.send("ann", id, &command) else { panic!("no loan") };
    assert_eq!(world.units(ids[0]), [40, 0, 0, 0]);
    world.ok("ann", Command::ConfirmRequest { request });
    assert_eq!(world.ask_for(&mut peer, ids[0], 20), 20);
}

#[test]
fn pooled_and_bulk_grants_and_those_of_a_share_that_nobody_reads_start_with_no_credit() {
    let (mut world, parent, _) = busy();
    let pooled = world.delegate(parent, "bob", 500, true);
    let bulk = world.issued("owner", grant(issue(&["bob"; 17], 500)))[0];
    (0..2).for_each(|_| world.leader.release_idle(&mut world.out));
    let quiet = world.grant("ann", 500);
    assert_eq!([pooled, bulk, quiet].map(|cap| world.units(cap)), [[500, 0, 0, 0]; 3]);
}

#[test]
fn a_share_that_is_seldom_read_has_no_credit() {
    let mut world = World::new();
    world.elect();
    world.leader = countdown_allocator::Allocator::new(world.ledger.clone(), [1; 32]);
    let (cap, mut peer) = (world.grant("ann", 1_000), world.near("p0"));
    let mut read = |world: &mut World| {
        let early = world.refill_near(&mut peer, cap, 1);
        peer.serve(cap, 1);
        early
    };
    for _ in 0..50 {
        assert_eq!((read(&mut world), world.units(cap)[1]), (0, 1));
        world.leader.release_idle(&mut world.out);
    }
    assert_eq!((0..25).map(|_| read(&mut world)).sum::<u64>(), 1);
}

#[test]
fn a_heartbeat_keeps_a_run_enrolled_with_no_commit_and_idle_credit_still_returns() {
    let (mut world, cap, [mut peer, _]) = busy();
    for tick in 1..=9 {
        assert_eq!(world.units(cap), [952, 48, 0, 0], "before tick {tick}");
        let heartbeat = peer.batch(Vec::new());
        world.tell(&mut peer, &heartbeat);
        assert!(!world.leader.has_entry());
        world.leader.release_idle(&mut world.out);
        world.commit();
    }
    assert_eq!(world.units(cap), [1_000, 0, 0, 0]);
    let next = world.grant("ann", 1_000);
    assert_eq!(world.ask_for(&mut peer, next, 5), 5);
}

#[test]
fn old_credit_stays_in_the_window_until_every_enrolled_run_has_claimed() {
    let (mut world, cap, [mut first, mut second]) = busy();
    assert_eq!(world.ask_for(&mut first, cap, 5), 5);
    first.serve(cap, 5);
    assert_eq!(world.ask_for(&mut first, cap, 3), 3);
    assert_eq!(world.ask_for(&mut second, cap, 4), 4);
    world.elect();
    world.claim(&mut first, cap);
    assert_eq!((world.units(cap), first.advances.len()), ([952, 43, 5, 0], 2));
    world.claim(&mut second, cap);
    assert_eq!(world.units(cap), [988, 7, 5, 0]);
}

#[test]
fn claims_that_a_second_leader_loses_are_booked_once_by_a_third() {
    let (mut world, cap, [mut first, mut second]) = busy();
    world.ask_for(&mut first, cap, 5);
    world.commit();
    assert_eq!(world.ask_for(&mut first, cap, 3), 3);
    world.elect();
    world.announce(&mut first);
    world.ask_for(&mut first, cap, 0);
    world.elect();
    world.claim(&mut first, cap);
    world.claim(&mut second, cap);
    assert_eq!(world.units(cap), [992, 8, 0, 0]);
}

#[test]
fn old_credit_is_forfeited_if_an_enrolled_run_dies_before_it_has_claimed() {
    let (mut world, cap, [mut first, _]) = busy();
    world.ask_for(&mut first, cap, 5);
    world.elect();
    world.start("p1", place(0, 1, 0)).unwrap();
    assert_eq!(world.units(cap), [952, 48, 0, 0]);
    world.claim(&mut first, cap);
    assert_eq!(world.units(cap), [952, 5, 0, 43]);
}

#[test]
fn a_superseded_or_dismissed_run_must_still_claim() {
    let (mut world, cap, [mut first, mut second]) = busy();
    assert_eq!([&mut first, &mut second].map(|peer| world.ask_for(peer, cap, 5)), [5, 5]);
    world.elect();
    world.start("p0", place(1, 0, 0)).unwrap();
    world.ok("owner", Command::Dismiss { share: name("reel"), peer: name("p1") });
    assert_eq!(world.units(cap), [952, 48, 0, 0]);
    world.claim(&mut first, cap);
    world.claim(&mut second, cap);
    assert_eq!(world.units(cap), [990, 10, 0, 0]);
}

#[test]
fn a_silent_run_ties_up_no_credit_of_another_share() {
    let (mut world, cap, _silent) = busy();
    let (share, scope) = (name("other"), Scope::everything());
    let version = Version { root: Hash([2; 32]), files: 1, bytes: 1 };
    world.ok("owner", Command::Publish { share: share.clone(), version });
    world.ok("owner", Command::Appoint { share: share.clone(), peer: name("p2"), scope });
    let issue = issue(&["ann"], 1_000);
    let other = world.issued("owner", Command::Grant { share, issue, for_mirror: false })[0];
    let mut peer = world.warm_up("p2", other);
    world.elect();
    assert_eq!(world.units(other), [952, 48, 0, 0]);
    world.claim(&mut peer, other);
    assert_eq!([cap, other].map(|cap| world.show(cap).units.outstanding), [48, 0]);
}

#[test]
fn a_forged_repeated_or_stolen_claim_takes_no_credit() {
    let (mut world, cap, [mut honest, mut liar]) = busy();
    world.ask_for(&mut honest, cap, 30);
    world.ask_for(&mut liar, cap, 2);
    world.elect();
    world.announce(&mut liar);
    let mut batch = liar.batch(Vec::new());
    let (own, mut stolen) = (batch.claims[0].clone(), honest.advances[0].1.clone());
    let (mut inflated, mut moved) = (own.clone(), own.clone());
    inflated.lines[0].units = 48;
    (moved.sequence, moved.lines[0].line) = (own.sequence + 1, 2);
    stolen.sequence = own.sequence;
    batch.claims = vec![honest.advances[0].1.clone(), stolen, inflated, own.clone(), own, moved];
    world.tell(&mut liar, &batch);
    world.claim(&mut honest, cap);
    assert_eq!(holdings(&world.revoke(cap)), [("p0", 30), ("p1", 2)]);
}

#[test]
fn an_advance_that_was_logged_cannot_be_claimed_again() {
    let (mut world, cap, [mut honest, mut liar]) = busy();
    assert_eq!(world.refill_near(&mut liar, cap, 20), 20);
    let logged = liar.advances[0].1.clone();
    liar.give_back(cap);
    world.refill_near(&mut liar, cap, 0);
    assert_eq!(world.ask_for(&mut honest, cap, 40), 40);
    world.elect();
    world.announce(&mut liar);
    let batch = Batch { claims: vec![logged], ..liar.batch(Vec::new()) };
    world.tell(&mut liar, &batch);
    world.claim(&mut honest, cap);
    assert_eq!(holdings(&world.revoke(cap)), [("p0", 40)]);
}

#[test]
fn an_advance_that_followed_a_lost_grant_is_neither_taken_nor_booked() {
    let (mut world, cap, [mut peer, mut other]) = busy();
    let report = peer.report(cap, 4, 0);
    let batch = Batch { near: false, ..peer.batch(vec![report]) };
    world.tell(&mut peer, &batch);
    assert_eq!((world.ask_for(&mut peer, cap, 9), peer.advances.len()), (0, 1));
    world.elect();
    world.claim(&mut peer, cap);
    world.claim(&mut other, cap);
    assert_eq!(world.units(cap), [1_000, 0, 0, 0]);
}

#[test]
fn a_receipt_counts_a_fallen_leaders_credit_which_is_all_that_it_can_still_advance() {
    let (mut world, cap, [mut first, mut second]) = busy();
    let mut deposed = world.elect();
    let receipt = world.revoke(cap);
    assert_eq!((receipt.outstanding, holdings(&receipt)), (48, vec![("p0", 48), ("p1", 48)]));
    let mut served = 0;
    for _ in 0..20 {
        let report = first.report(cap, 7, 0);
        deposed.refill(key("p0"), &first.batch(vec![report]), &mut world.out);
        world.pass_on(&mut first);
        served += first.serve(cap, 7);
    }
    assert_eq!(served, 48);
    world.claim(&mut first, cap);
    world.claim(&mut second, cap);
    assert_eq!(world.units(cap), [0, 0, 48, 0]);
}

#[test]
fn a_receipt_leaves_out_the_present_leaders_credit() {
    let (mut world, cap, [mut peer, _]) = busy();
    assert_eq!(world.ask_for(&mut peer, cap, 5), 5);
    let receipt = world.revoke(cap);
    assert_eq!((receipt.outstanding, holdings(&receipt)), (5, vec![("p0", 5)]));
    assert_eq!(world.ask_for(&mut peer, cap, 5), 0);
}

#[test]
fn revoking_above_a_leaf_whose_credit_is_used_up_leaves_a_sound_ledger() {
    let mut world = World::new();
    let root = world.grant("ann", 1_000);
    let leaf = world.delegate(root, "bob", 300, false);
    let mut peer = world.warm_up("p0", leaf);
    while world.refill_near(&mut peer, leaf, 40) > 0 {
        peer.serve(leaf, 40);
    }
    peer.give_back(leaf);
    world.refill_near(&mut peer, leaf, 0);
    assert_eq!(world.show(leaf).units.outstanding, 0);
    assert_eq!(world.revoke(root).revoked, 2);
    world.ledger.check().unwrap();
}

#[test]
fn a_line_whose_totals_are_too_high_to_book_gets_no_advance() {
    let (mut world, cap, [mut liar, _]) = busy();
    let high = 1 << 62;
    liar.lines.insert(cap, LineTotals { granted: high, served: high, returned: 0 });
    assert_eq!(world.ask_for(&mut liar, cap, 5), 5);
    liar.serve(cap, 5);
    assert_eq!(world.ask_for(&mut liar, cap, 60), 0);
}

#[test]
fn an_idle_leaf_gives_its_credit_back_and_an_idle_run_need_not_claim() {
    let (mut world, cap, [mut peer, _]) = busy();
    for _ in 0..2 {
        world.leader.release_idle(&mut world.out);
        assert_eq!(world.refill_near(&mut peer, cap, 1), 1);
    }
    world.elect();
    world.claim(&mut peer, cap);
    assert_eq!(world.units(cap), [998, 2, 0, 0]);

    let (mut world, cap, _) = busy();
    for outstanding in [48, 0] {
        world.leader.release_idle(&mut world.out);
        world.commit();
        assert_eq!(world.show(cap).units.outstanding, outstanding);
    }
}

#[test]
fn a_batch_that_is_split_over_two_entries_gets_its_units_only_after_both() {
    for survives in [false, true] {
        let (mut world, cap, [mut peer, mut other]) = busy();
        world.checked = false;
        let [many, more] =
            [(); 2].map(|()| world.issued("owner", grant(issue(&["bob"; 4_000], 9))));
        // Large totals make large steps, so these nearly fill an entry, and the batch overfills it.
        let large =
            |cap: &CapId| Report { line: u64::MAX, ..report(*cap, 1 << 60, 1 << 60, u64::MAX) };
        let filler = world.next_batch(world.runs["p2"], many.iter().map(large).collect());
        world.leader.refill(key("p2"), &filler, &mut world.out);
        let mut reports: Vec<_> = more.iter().map(large).collect();
        reports.push(peer.report(cap, 5, 0));
        let batch = peer.batch(reports);
        world.out.clear();
        world.leader.refill(key("p0"), &batch, &mut world.out);
        assert!(world.out.iter().all(|(_, notice)| notice.advance.is_none()));
        world.propose();
        assert_eq!(world.uncommitted.len(), 2);
        world.commit_one();
        if survives {
            world.commit_one();
        } else {
            world.elect();
        }
        world.out.iter_mut().for_each(|(_, it)| it.updates.retain(|update| update.cap == cap));
        world.pass_on(&mut peer);
        world.checked = true;
        world.claim(&mut peer, cap);
        world.claim(&mut other, cap);
        let on_peers: u64 = world.show(cap).held_by.iter().map(|held| held.units).sum();
        assert_eq!([peer.unspent(cap), on_peers], [5 * u64::from(survives); 2]);
    }
}

#[test]
fn credit_stands_in_the_way_of_no_delegation_top_up_or_renewal() {
    let (mut world, cap, _) = busy();
    world.delegate(cap, "bob", 1_000, false);

    let (mut world, cap, _) = busy();
    let child = world.delegate(cap, "bob", 1, false);
    world.ok("ann", Command::TopUp { cap: child, reads: 999 });

    let mut world = World::new();
    let pool = world.issued("owner", grant(Issue { leaves: Some(3), ..issue(&["ann"], 1_000) }))[0];
    let member = world.delegate(pool, "bob", 1_000, true);
    world.warm_up("p0", member);
    assert_eq!(world.units(pool), [952, 48, 0, 0]);
    world.delegate(pool, "cy", 1_000, false);

    let (mut world, cap, _) = busy();
    let Done::Renewed { cap, receipt } = world.ok("owner", Command::Renew { cap }) else {
        panic!("not renewed")
    };
    assert_eq!((receipt.outstanding, world.show(cap).units.granted), (0, 1_000));
}

#[test]
fn another_leaf_of_the_pool_gets_the_last_units_out_of_an_idle_leafs_credit() {
    let mut world = World::new();
    let pool = world.grant("ann", 400);
    let [idle, last] = [(); 2].map(|()| world.delegate(pool, "bob", 1_000, true));
    world.warm_up("p0", idle);
    assert_eq!(world.units(pool), [352, 48, 0, 0]);
    let (mut peer, mut served) = (world.near("p1"), 0);
    for _ in 0..=400 / 10 {
        world.refill_near(&mut peer, last, 10);
        served += peer.serve(last, 10);
    }
    assert_eq!((served, world.show(idle).state), (400, CapState::Exhausted));
}

#[test]
fn a_line_that_waits_for_old_credit_is_woken_by_the_last_claim() {
    let (mut world, cap, [mut first, mut second]) = busy();
    world.elect();
    world.claim(&mut first, cap);
    assert_eq!(world.refill("p2", report(cap, 0, 0, 40)), (14, Parked));
    world.announce(&mut second);
    let empty = second.batch(Vec::new());
    world.apply("p1", &empty);
    assert_eq!(world.pushes(), [("p2", 40, Open)]);
}

#[test]
fn slow_disks_leave_a_leaf_more_of_its_window_when_a_peer_falls_with_the_leader() {
    for (sync_ms, held_up) in [(0, 48), (6, 48), (10, 40), (20, 24), (500, 24)] {
        let mut world = World::new();
        world.leader.set_sync_time(std::time::Duration::from_millis(sync_ms));
        let cap = world.grant("ann", 1_000);
        let [_silent, mut heard] = ["p0", "p1"].map(|peer| world.warm_up(peer, cap));
        world.elect();
        world.claim(&mut heard, cap);
        assert_eq!(world.units(cap)[1], held_up);
        world.refill_near(&mut heard, cap, 64);
        assert_eq!(heard.unspent(cap), ((64 - held_up) * 3 / 4).max(14));
    }
}

#[test]
fn a_grant_that_is_on_its_way_is_told_again_only_to_a_run_in_doubt() {
    for heard_all in [true, false] {
        let (mut world, cap, [mut peer, _]) = busy();
        let [first, crossing] = [2, 3].map(|more| peer.report(cap, more, 0));
        for report in [first, crossing] {
            let batch = Batch { heard_all, ..peer.batch(vec![report]) };
            world.tell(&mut peer, &batch);
        }
        assert_eq!(peer.unspent(cap), 3);
        world.commit();
        assert_eq!(world.pushes().is_empty(), heard_all);
    }
}
