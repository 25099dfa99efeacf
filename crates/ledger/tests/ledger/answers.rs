//! What a run is told at once, and what only after a commit.

use countdown_model::CapId;
use countdown_model::command::Command;
use countdown_model::refill::Verdict::*;
use countdown_model::refill::{Batch, LineTotals, Notice, Report, Update};

use crate::advances::busy;
use crate::peer::Peer;
use crate::world::*;

impl World {
    fn notices(&mut self) -> Vec<Notice> {
        self.out.drain(..).map(|(_, notice)| notice).collect()
    }

    /// Asks for the capability's terms and `more` units. Nothing commits.
    fn ask_for_terms(&mut self, peer: &mut Peer, cap: CapId, more: u64) {
        let report = Report { reader: Some(Box::new(key("ann"))), ..peer.report(cap, more, 0) };
        self.leader.refill(key(peer.name), &peer.batch(vec![report]), &mut self.out);
    }

    /// For each notice so far, whether it has an advance and whether it has terms.
    fn advances_and_terms(&mut self) -> Vec<(bool, bool)> {
        let has_terms = |notice: &Notice| notice.updates.iter().any(|it| it.terms.is_some());
        self.notices().iter().map(|it| (it.advance.is_some(), has_terms(it))).collect()
    }
}

#[test]
fn an_answer_names_its_batch_and_says_whether_a_confirmation_follows() {
    for (confirm, need, follows) in [(false, 0, false), (true, 0, true), (false, 1, true)] {
        let mut world = World::new();
        let cap = world.grant("ann", 10);
        let batch = world.next_batch(world.runs["p0"], vec![report(cap, 0, 0, need)]);
        world.out.clear();
        world.apply("p0", &Batch { confirm, ..batch.clone() });
        let notices = world.notices();
        assert_eq!((notices[0].answers, notices[0].follows), (Some(batch.sequence), follows));
        let confirmed = notices.get(1).map(|notice| notice.logged);
        assert_eq!(confirmed, follows.then_some(batch.sequence));
    }
}

#[test]
fn terms_come_with_an_advance_and_otherwise_after_the_commit() {
    let (mut world, cap, [mut peer, _]) = busy();
    world.ask_for_terms(&mut peer, cap, 1);
    assert_eq!(world.advances_and_terms(), [(true, true)]);

    let (mut world, cap, [mut peer, _]) = busy();
    world.ask_for_terms(&mut peer, cap, 0);
    world.commit();
    assert_eq!(world.advances_and_terms(), [(false, false), (false, true)]);

    let (mut world, cap, [mut peer, _]) = busy();
    assert_eq!(world.ask_for(&mut peer, cap, 48), 48);
    peer.serve(cap, 48);
    world.ask_for(&mut peer, cap, 0);
    world.propose();
    world.ask_for_terms(&mut peer, cap, 1);
    assert_eq!(world.advances_and_terms(), [(false, false)]);
    world.commit_one();
    assert_eq!(world.advances_and_terms(), [(true, true)]);
}

#[test]
fn a_revoked_line_is_told_so_while_it_holds_or_wants_units() {
    for (served, want, is_told) in [(0, 0, true), (5, 6, true), (5, 5, false)] {
        let mut world = World::new();
        let cap = world.grant("ann", 10);
        world.refill("p0", report(cap, 0, 0, 5));
        world.revoke(cap);
        world.out.clear();
        let batch = world.next_batch(world.runs["p0"], vec![report(cap, served, 0, want)]);
        world.apply("p0", &batch);
        assert_eq!(world.pushes().iter().any(|push| push.2 == Revoked), is_told);
    }
}

#[test]
fn a_line_is_told_its_total_only_if_that_is_news() {
    for (granted, is_told) in [(0, true), (5, false)] {
        let mut world = World::new();
        let cap = world.grant("ann", 10);
        world.refill("p0", report(cap, 0, 0, 5));
        world.out.clear();
        let totals = LineTotals { granted, ..LineTotals::default() };
        let batch =
            world.next_batch(world.runs["p0"], vec![Report { totals, ..report(cap, 0, 0, 5) }]);
        world.apply("p0", &batch);
        let updates: Vec<_> = world.notices().into_iter().flat_map(|it| it.updates).collect();
        let total = Update { granted: 5, allowance: 5, ..Update::bare(cap, 1, Open) };
        assert_eq!(updates, Vec::from_iter(is_told.then_some(total)));
    }
}

#[test]
fn a_renunciation_cannot_have_served_more_than_its_line_held() {
    for (served, units) in [(7, [93, 0, 7, 0]), (8, [93, 7, 0, 0]), (11, [93, 7, 0, 0])] {
        let mut world = World::new();
        let cap = world.grant("ann", 100);
        world.refill("p0", report(cap, 0, 0, 10));
        world.refill("p0", report(cap, 0, 3, 0));
        world.refill("p0", report(cap, served, 64, 0));
        assert_eq!(world.units(cap), units);
    }
}

#[test]
fn each_report_of_a_batch_is_judged_by_its_own_share() {
    let mut world = World::new();
    let (reel, own, other) = (world.grant("ann", 10), world.own_share("p0"), world.runs["p1"]);
    let reports = [reel, own].map(|cap| report(cap, 0, 0, 1)).to_vec();
    let verdicts = |notice: Notice| Vec::from_iter(notice.updates.iter().map(|it| it.verdict));
    assert_eq!(verdicts(world.batch("p0", world.runs["p0"], reports.clone())), [Open, Open]);
    assert_eq!(verdicts(world.batch("p1", other, reports)), [Open, NotAppointed]);
}

#[test]
fn spare_units_are_advanced_from_the_credit_that_waiting_reads_can_do_without() {
    let (mut world, cap, [mut peer, _]) = busy();
    world.hop(cap);
    let report = peer.report(cap, 4, 60);
    let batch = peer.batch(vec![report]);
    world.tell(&mut peer, &batch);
    assert_eq!(peer.unspent(cap), 24);
}

#[test]
fn an_appointment_to_another_share_does_not_interrupt_advances() {
    let (mut world, cap, [mut peer, _]) = busy();
    world.own_share("cy");
    let (share, scope) = (name("own"), scope(&["a"]));
    world.ok("cy", Command::Appoint { share, peer: name("p0"), scope });
    assert_eq!(world.ask_for(&mut peer, cap, 1), 1);
}

#[test]
fn a_late_advance_leaves_with_the_first_commit_that_covers_it_unless_that_is_its_own() {
    for (asked, proposed, by_commit) in
        [(40, 2, [40, 40]), (41, 2, [0, 41]), (48, 2, [0, 48]), (41, 1, [0, 0])]
    {
        let (mut world, cap, [mut peer, _]) = busy();
        assert_eq!(world.ask_for(&mut peer, cap, 48), 48);
        // One entry tops the credit up to 40, and the next to 48.
        for (entry, served) in [32, 16].into_iter().enumerate() {
            peer.serve(cap, served);
            world.ask_for(&mut peer, cap, 0);
            (entry < proposed).then(|| world.propose());
        }
        assert_eq!(world.ask_for(&mut peer, cap, asked), 0);
        world.propose();
        let advanced = [(); 2].map(|()| {
            world.commit_one();
            world.pass_on(&mut peer);
            let late = peer.advances.iter().filter(|(_, advance)| advance.part > 0);
            late.map(|(_, advance)| advance.lines[0].units).sum::<u8>()
        });
        assert_eq!(advanced, by_commit, "{asked} units");
    }
}

#[test]
fn a_logged_grant_takes_from_the_credit_what_the_window_or_the_count_lacks() {
    let (mut world, cap, _) = busy();
    assert_eq!(world.refill("p2", report(cap, 0, 0, 4)), (4, Open));
    assert_eq!(world.refill("p3", report(cap, 0, 0, 40)), (40, Open));

    let (mut world, cap, _) = busy();
    world.delegate(cap, "bob", 949, false);
    assert_eq!(world.refill("p2", report(cap, 0, 0, 10)), (10, Open));
}

#[test]
fn a_report_that_changes_nothing_logs_no_step_of_its_own() {
    let mut world = World::new();
    let cap = world.grant("ann", 10);
    world.refill("p0", report(cap, 0, 0, 5));
    let [with, without] = [vec![report(cap, 0, 0, 5)], Vec::new()].map(|reports| {
        let batch = world.next_batch(world.runs["p0"], reports);
        world.leader.refill(key("p0"), &batch, &mut world.out);
        world.propose();
        world.uncommitted.back().unwrap().encoded.len()
    });
    assert_eq!(with, without);
}
