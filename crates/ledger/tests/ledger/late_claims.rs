//! Claims whose order matters: several advances of one batch, and one that follows a renunciation.

use countdown_model::limits::WINDOW;
use countdown_model::refill::{Batch, LineTotals, Report};

use crate::advances::{busy, holdings};
use crate::world::key;

#[test]
fn an_advance_that_waited_for_a_top_up_is_claimed_like_the_rest_of_its_batch() {
    for (commits, late) in [(0, 0), (1, 0), (2, 32)] {
        let (mut world, cap, [mut peer, mut other]) = busy();
        assert_eq!(world.ask_for(&mut peer, cap, 40), 40);
        world.propose();
        peer.serve(cap, 40);
        world.ask_for(&mut peer, cap, 0);
        world.propose();
        // The first entry tops the credit up by 8, which is too little, and the second fills it.
        assert_eq!(world.ask_for(&mut peer, cap, 40), 8);
        (0..commits).for_each(|_| world.commit_one());
        world.pass_on(&mut peer);
        assert_eq!(peer.serve(cap, 40), 8 + late);

        world.elect();
        let [free, ..] = world.units(cap);
        assert!(free + 48 + late <= 1_000, "a unit that was served is free");
        world.announce(&mut peer);
        let report = peer.report(cap, 0, 0);
        let mut batch = peer.batch(vec![report]);
        batch.claims.reverse();
        batch.claims.extend(batch.claims.clone());
        world.tell(&mut peer, &batch);
        world.claim(&mut other, cap);
        assert_eq!(world.units(cap), [952 - late, 0, 48 + late, 0], "after {commits} commits");
    }
}

#[test]
fn a_claim_is_booked_although_the_renunciation_before_it_was_lost() {
    let (mut world, cap, [mut peer, mut other]) = busy();
    let report = peer.report(cap, 5, 0);
    let unheard = peer.batch(vec![report]);
    world.apply(peer.name, &unheard);
    world.out.clear();
    let line = peer.lines.get_mut(&cap).unwrap();
    (line.granted, line.returned) = (line.granted + WINDOW, line.returned + WINDOW);
    assert_eq!(world.ask_for(&mut peer, cap, 7), 7);
    peer.serve(cap, 3);

    world.elect();
    // With no report, since a request for the same units would make up for a claim that failed.
    world.announce(&mut peer);
    let claims = peer.batch(Vec::new());
    world.apply(peer.name, &claims);
    world.claim(&mut other, cap);
    assert_eq!(world.units(cap), [993, 7, 0, 0]);
    world.refill_near(&mut peer, cap, 0);
    assert_eq!(world.units(cap), [993, 4, 3, 0]);
}

#[test]
fn a_renunciation_closes_its_line_and_ends_the_enrolment() {
    let (mut world, cap, [mut peer, mut other]) = busy();
    let report = peer.report(cap, 5, 0);
    let unheard = peer.batch(vec![report]);
    world.apply(peer.name, &unheard);
    let line = peer.lines.get_mut(&cap).unwrap();
    (line.granted, line.returned) = (line.granted + WINDOW, line.returned + WINDOW);
    let report = peer.report(cap, 0, 0);
    world.apply(peer.name, &Batch { renounces: true, ..peer.batch(vec![report]) });
    world.elect();
    world.claim(&mut other, cap);
    assert_eq!(world.units(cap), [1_000, 0, 0, 0]);
}

#[test]
fn a_leader_takes_no_batch_of_a_later_epoch_and_only_renunciations_of_an_earlier() {
    let (mut world, cap, [mut peer, _]) = busy();
    assert_eq!(world.ask_for(&mut peer, cap, 5), 5);
    let mut deposed = world.elect();
    // It has no claims, since the run takes its leader to be still in office.
    let old = peer.batch(Vec::new());
    assert!(!world.leader.refill(key("p0"), &old, &mut world.out) && !world.leader.has_entry());
    world.pass_on(&mut peer);
    assert_eq!(peer.epoch, world.leader.epoch());
    let new = Batch { renounces: true, ..peer.batch(Vec::new()) };
    assert!(!deposed.refill(key("p0"), &new, &mut world.out));
    assert!(world.leader.refill(key("p0"), &Batch { epoch: old.epoch, ..new }, &mut world.out));
}

#[test]
fn an_advance_that_its_own_batch_returned_cannot_be_claimed_again() {
    let (mut world, cap, [mut honest, mut liar]) = busy();
    let ask = liar.report(cap, 20, 0);
    let returned = ask.totals.returned + 20;
    let give_back = Report { totals: LineTotals { returned, ..ask.totals }, ..ask.clone() };
    let batch = liar.batch(vec![ask, give_back]);
    world.tell(&mut liar, &batch);
    world.commit();
    assert_eq!(world.ask_for(&mut honest, cap, 40), 40);
    world.elect();
    world.announce(&mut liar);
    let batch = liar.batch(Vec::new());
    assert_eq!(batch.claims.len(), 1);
    world.apply(liar.name, &batch);
    world.claim(&mut honest, cap);
    assert_eq!(holdings(&world.revoke(cap)), [("p0", 40)]);
}
