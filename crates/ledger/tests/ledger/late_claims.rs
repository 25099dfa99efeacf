//! Claims whose order matters: several advances of one batch, and one that follows a renunciation.

use countdown_model::limits::WINDOW;

use crate::advances::busy;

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
    world.claim(&mut peer, cap);
    world.claim(&mut other, cap);
    assert_eq!(world.units(cap), [993, 4, 3, 0]);
}
