//! What ends with a role, and which roles end with the device that gave them.

use countdown_ledger::{Admission, Ledger, Request};
use countdown_model::command::{RequestId, Version};
use countdown_model::consent::Consent;
use countdown_model::mirror::{Appointment, CopyReport, CopyState};
use countdown_model::query::RoleFate::{self, *};
use countdown_model::{GroupId, Hash, Refusal};

use super::*;

pub fn fates(world: &World, giver: &str) -> Vec<(String, RoleFate)> {
    world.appointees(giver).iter().map(|it| (it.device.to_string(), it.fate)).collect()
}

pub fn invite_admin(world: &mut World, by: &str, device: &str) {
    let Command::Invite { name, secret_hash, .. } = invite(device) else { panic!() };
    world.ok(by, Command::Invite { name, secret_hash, admin: true });
    world.ok(device, Command::Join { secret: key(device).0 });
}

pub fn serves(world: &World, peer: &str) -> (bool, bool) {
    let Ok(Answer::Fetchable(page)) = world.query(peer, Query::Fetchable { cursor: 0 }) else {
        panic!()
    };
    page.rows.first().map_or((false, false), |it| (it.copied.is_some(), it.on_demand.is_some()))
}

fn deny(peer: &str, owner: &str) -> Command {
    let owners = Some(names(&[owner]));
    Command::SetConsent { peer: name(peer), owners, consent: Consent::Denied }
}

fn allow_everyone(peer: &str) -> Command {
    Command::SetConsent {
        peer: name(peer),
        owners: None,
        consent: Consent::Allowed { bytes: None },
    }
}

pub fn join(device: &str) -> [(&str, Command); 2] {
    [("admin", invite(device)), (device, Command::Join { secret: key(device).0 })]
}

/// `owner` has appointed every peer already.
fn appoint_anew(world: &mut World, by: &str, peer: &str) {
    world.ok(by, Command::Dismiss { share: name("reel"), peer: name(peer) });
    world.ok(by, appoint(peer));
}

fn appointment(world: &World, peer: &str) -> Appointment {
    let Ok(Answer::Appointments(own)) = world.query(peer, Query::Appointments { cursor: 0 }) else {
        panic!()
    };
    own.rows[0].clone()
}

fn complete(world: &mut World, peer: &str) {
    let target = appointment(world, peer).target;
    let report = CopyReport { target, state: CopyState::Complete, missing: None };
    world.ok(peer, Command::ReportCopy { share: name("reel"), report });
}

fn on_demand(peer: &str) -> Command {
    Command::AppointOnDemand { share: name("reel"), peer: name(peer), scope: scope(&["a"]) }
}

/// Applies `history` under the rules of format 5.
pub fn before_the_upgrade(history: &[(&str, Command)]) -> (Ledger, Vec<Done>) {
    under_format(5, history)
}

pub fn under_format(format: u8, history: &[(&str, Command)]) -> (Ledger, Vec<Done>) {
    let mut ledger =
        Ledger::found(GroupId([7; 16]), key("admin"), name("admin")).rolled_back_to(format);
    let run =
        |(at, (by, command)): (u64, &(&str, Command))| apply(&mut ledger, at, by, command.clone());
    let results = (1..).zip(history).map(run).collect();
    (ledger, results)
}

#[test]
fn a_former_owner_keeps_nothing_that_it_gave_itself_and_its_grants_stop_following() {
    for keeps in [false, true] {
        let mut world = World::new();
        world.ok("owner", change_owners(&["ann"], &[]));
        let own = world.issued("ann", grant(issue(&["ann"], 100)))[0];
        let pinned = world.issued("ann", grant(issue(&["bob"], 100)))[0];
        let follows = world.issued("ann", following("bob"))[0];
        let follows = world.renew(follows);
        let (given, others) = (world.grant("ann", 100), world.issued("owner", following("bob"))[0]);
        world.refill("p0", report(own, 0, 0, 3));
        world.refill("p0", report(follows, 0, 0, 4));

        let command = remove_owner("ann", keeps);
        let receipt = world.receipt("owner", command.clone());
        assert_eq!((receipt.revoked, receipt.outstanding), if keeps { (1, 3) } else { (2, 7) });
        let live = [own, pinned, follows, given, others].map(|cap| world.is_live(cap));
        assert_eq!(live, [false, true, keeps, true, true]);
        assert_eq!(world.receipt("owner", command).outstanding, receipt.outstanding);
    }
}

#[test]
fn an_owner_that_ends_with_a_leaver_leaves_no_grant_or_top_up_even_if_it_resigned_first() {
    for (format, resigns) in [(8, false), (8, true), (7, false)] {
        let mut history = ["ann", "bob", "cy"].map(join).concat();
        history.extend([
            ("admin", publish(1)),
            ("admin", change_owners(&["ann"], &[])),
            ("ann", change_owners(&["bob"], &[])),
            ("bob", grant(issue(&["cy"], 100))),
            ("admin", grant(issue(&["cy"], 100))),
        ]);
        let (ledger, done) = under_format(format, &history);
        let [.., Done::Issued(by_bob), Done::Issued(by_admin)] = &done[..] else { panic!() };
        let mut world = World::on(ledger);
        // The history has used the first nonces.
        history.iter().for_each(|_| _ = world.ask("admin", invite("spare")));
        world.ok("bob", Command::TopUp { cap: by_admin[0], reads: 900 });
        if resigns {
            world.ok("bob", remove_owner("bob", true));
        }

        world.ok("admin", remove("ann", false));
        assert!(!world.is_live(by_bob[0]) && world.is_live(by_admin[0]));
        assert_eq!(world.show(by_admin[0]).units.free, 100);
    }
}

#[test]
fn a_removal_ends_the_roles_that_the_leaver_gave_a_slice_at_a_time() {
    let mut world = World::new();
    invite_admin(&mut world, "admin", "boss");
    invite_admin(&mut world, "boss", "deputy");
    world.ok("deputy", invite("spare"));
    world.ok("owner", change_owners(&["boss", "cy"], &[]));
    world.ok("boss", change_owners(&["ann", "admin", "cy"], &[]));
    appoint_anew(&mut world, "boss", "p0");
    world.ok("boss", on_demand("p1"));
    let own = world.issued("ann", following("ann"))[0];
    world.refill("p2", report(own, 0, 0, 9));
    world.set_slice(8);

    let _ = world.submit("admin", world.next_request(), remove("boss", false));
    let mut entries = 0;
    while entries == 0 || fates(&world, "boss").iter().any(|it| it.1 == Ending) {
        world.propose();
        assert_eq!(world.uncommitted.len(), 1);
        world.commit_one();
        entries += 1;
    }
    assert_eq!(entries, 6);
    let expected = [
        ("deputy", Ended),
        ("admin", Remover),
        ("ann", Ended),
        ("cy", OtherGiver),
        ("p0", Ended),
        ("p1", Ended),
    ];
    assert_eq!(fates(&world, "boss"), expected.map(|(it, fate)| (it.to_owned(), fate)));
    assert_eq!(world.ledger.admission(key("deputy")), Admission::Member);
    assert!(world.ask("spare", Command::Join { secret: key("spare").0 }).is_err());
    assert!(world.ask("ann", following("ann")).is_err() && !world.is_live(own));
    world.ok("cy", following("cy"));
    assert_eq!((serves(&world, "p0"), serves(&world, "p1")), ((false, false), (true, false)));
    assert_eq!(world.outstanding(Query::OutstandingFor(name("boss"))), 9);
}

#[test]
fn a_removal_keeps_a_last_owner_and_a_mirror_with_the_only_copy() {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann"], &[]));
    complete(&mut world, "p3");
    world.ok("admin", remove("owner", true));
    let expected =
        [("ann", LastOwner), ("p0", Ended), ("p1", Ended), ("p2", Ended), ("p3", OnlyCopy)];
    assert_eq!(fates(&world, "owner"), expected.map(|(it, fate)| (it.to_owned(), fate)));
    world.ok("ann", grant(issue(&["bob"], 1)));
}

#[test]
fn roles_pass_to_an_heir_and_end_with_it_also_after_a_restore() {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann"], &[]));
    appoint_anew(&mut world, "ann", "p0");
    world.ok("admin", transfer("ann", "bob"));
    let mut world = World::on(world.ledger.restored_as(GroupId([8; 16]), |_| true));
    world.ok("admin", remove("ann", false));
    assert_eq!(serves(&world, "p0"), (true, false));
    world.ok("admin", remove("bob", false));
    assert_eq!(serves(&world, "p0"), (false, false));
}

#[test]
fn a_repeated_removal_may_name_no_other_heir() {
    let mut world = World::new();
    world.ok("admin", transfer("ann", "bob"));
    world.ok("admin", transfer("ann", "bob"));
    assert!(matches!(world.ask("admin", transfer("ann", "cy")), Err(Refusal::BadInput(_))));
    world.ok("admin", remove("cy", false));
    assert!(matches!(world.ask("admin", transfer("cy", "bob")), Err(Refusal::BadInput(_))));
}

#[test]
fn a_reused_name_makes_nobody_an_appointee_and_no_device_removes_itself() {
    let mut world = World::new();
    invite_admin(&mut world, "admin", "boss");
    world.ok("boss", invite("dee"));
    world.ok("boss", remove("dee", false));
    invite_admin(&mut world, "admin", "dee");
    assert!(matches!(world.ask("boss", remove("boss", false)), Err(Refusal::Denied(_))));
    world.ok("admin", remove("boss", false));
    assert_eq!(fates(&world, "boss"), []);
    assert_eq!(world.ledger.admission(key("dee")), Admission::Admin);
}

#[test]
fn each_kind_of_appointment_has_its_own_sponsor() {
    for (denied, left) in [("owner", (false, true)), ("ann", (true, false))] {
        let mut world = World::new();
        world.ok("owner", change_owners(&["ann"], &[]));
        world.ok("ann", on_demand("p0"));
        world.ok("p0", deny("p0", denied));
        assert_eq!(serves(&world, "p0"), left);
    }
}

#[test]
fn an_heir_answers_for_mirrors_and_can_have_its_quota_raised() {
    let mut world = World::new();
    let copy = Command::GrantCopy { share: name("reel"), root: Hash([1; 32]), reads: 100 };
    let copy = world.issued("p0", copy)[0];
    world.refill("p1", report(copy, 0, 0, 6));
    world.ok("admin", transfer("owner", "ann"));
    for _ in 0..2 {
        assert_eq!(world.receipt("p0", deny("p0", "ann")).outstanding, 6);
        assert_eq!(serves(&world, "p0"), (false, false));
    }
    let limit = |device| Command::SetLimits {
        device: name(device),
        capabilities: Some(2_000_000),
        connections: None,
    };
    world.ok("admin", limit("owner"));
    world.ok("admin", remove("bob", false));
    assert!(world.ask("admin", limit("bob")).is_err());
}

#[test]
fn what_release_0_4_recorded_ends_in_the_same_way() {
    let mut history = ["owner", "ann", "bob", "cy", "p0"].map(join).concat();
    history.extend([
        ("owner", publish(1)),
        ("p0", allow_everyone("p0")),
        ("owner", change_owners(&["ann"], &[])),
        ("ann", change_owners(&["bob"], &[])),
        ("ann", appoint("p0")),
        ("owner", on_demand("p0")),
        ("bob", following("cy")),
        ("owner", grant(issue(&["cy"], 9))),
    ]);
    let (_, results) = before_the_upgrade(&history);
    let [.., Done::Issued(follows), Done::Issued(first)] = &results[..] else { panic!() };
    history.extend(
        [Command::Renew { cap: first[0] }, Command::Revoke { cap: first[0] }]
            .map(|it| ("admin", it)),
    );
    let (ledger, results) = before_the_upgrade(&history);
    let [.., Done::Renewed { cap: second, .. }, _] = results[..] else { panic!() };

    let mut restored = World::on(ledger.restored_as(GroupId([8; 16]), |_| true));
    let mut upgraded = World::on(ledger);
    assert!(upgraded.is_live(second), "an old entry keeps its result");
    assert_eq!(upgraded.revoke(first[0]).revoked, 1);
    for world in [&mut upgraded, &mut restored] {
        world.ok("admin", remove("ann", false));
        assert_eq!(fates(world, "ann"), [("bob".into(), Ended), ("p0".into(), Ended)]);
        assert_eq!(serves(world, "p0"), (false, true));
    }
    assert!(!upgraded.is_live(follows[0]));
}

#[test]
fn a_search_finds_a_grant_whose_first_record_release_0_4_collected() {
    let mut history = vec![
        ("admin", invite("bob")),
        ("bob", Command::Join { secret: key("bob").0 }),
        ("admin", publish(1)),
        ("admin", grant(issue(&["admin"], 9))),
    ];
    let Some(Done::Issued(first)) = before_the_upgrade(&history).1.pop() else { panic!() };
    history.push(("admin", Command::Renew { cap: first[0] }));
    let (mut ledger, results) = before_the_upgrade(&history);
    let [.., Done::Renewed { cap: second, .. }] = results[..] else { panic!() };
    for round in 1..400 {
        let Done::Issued(many) =
            apply(&mut ledger, 10 * round, "admin", grant(issue(&["bob"; 300], 1)))
        else {
            panic!()
        };
        apply(&mut ledger, 10 * round + 1, "admin", revoke_grants(Some(many)));
    }
    let world = World::on(ledger);
    assert_eq!(world.query("admin", Query::Capability(first[0])), Err(Refusal::Revoked));
    assert_eq!(world.grants_of("a"), [second]);
}

pub fn apply(ledger: &mut Ledger, position: u64, by: &str, command: Command) -> Done {
    let id = RequestId { floor: position, nonce: position };
    ledger.command(&Request { position, at_unix_ms: 0, by: key(by), id, command }).unwrap()
}

#[test]
fn a_mirror_that_two_owners_asked_for_ends_only_with_both() {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann", "bob"], &[]));
    appoint_anew(&mut world, "ann", "p0");
    world.ok("bob", appoint("p0"));
    world.ok("admin", remove("bob", false));
    assert_eq!(fates(&world, "bob"), [("p0".to_owned(), OtherGiver)]);
    assert_eq!(appointment(&world, "p0").sponsor.name, name("ann"));
    world.ok("admin", remove("ann", false));
    assert_eq!(serves(&world, "p0"), (false, false));
}

#[test]
fn a_former_owners_mirrors_end_unless_they_are_kept_or_handed_over() {
    let [keeping, ending] = [true, false].map(|keeps| remove_owner("ann", keeps));
    for (by, command, stays) in
        [("owner", ending.clone(), false), ("owner", keeping, true), ("ann", ending, true)]
    {
        let mut world = World::new();
        world.ok("owner", change_owners(&["ann"], &[]));
        appoint_anew(&mut world, "ann", "p0");
        world.ok("ann", on_demand("p1"));
        world.ok(by, command);
        assert_eq!([serves(&world, "p0"), serves(&world, "p1")], [(stays, false), (true, stays)]);
    }
}

#[test]
fn an_owner_that_the_leaver_added_stays_a_mirror_if_another_made_it_one() {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann"], &[]));
    world.ok("ann", change_owners(&["p0", "p1"], &[]));
    appoint_anew(&mut world, "p1", "p1");
    world.ok("admin", remove("ann", false));
    assert_eq!([serves(&world, "p0").0, serves(&world, "p1").0], [true, false]);
}

#[test]
fn a_removal_names_the_granted_version_that_goes_with_a_mirror() {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann"], &[]));
    appoint_anew(&mut world, "ann", "p0");
    complete(&mut world, "p0");
    world.grant("bob", 9);
    world.ok("owner", publish(9));
    world.ok("admin", remove("ann", false));
    assert_eq!(fates(&world, "ann"), [("p0".to_owned(), EndedWithVersion(1))]);
}

#[test]
fn mirrors_go_on_copying_when_the_administrator_that_appointed_them_is_one_no_more() {
    let mut world = World::new();
    invite_admin(&mut world, "admin", "boss");
    invite_admin(&mut world, "boss", "deputy");
    invite_admin(&mut world, "admin", "elder");
    world.ok("owner", change_owners(&["deputy", "elder"], &[]));
    world.ok("deputy", appoint("cy"));
    world.ok("elder", appoint("bob"));
    world.ok("admin", remove("boss", false));
    world.ok("cy", deny("cy", "ann"));
    world.ok("admin", transfer("elder", "owner"));
    let world = World::on(world.ledger.restored_as(GroupId([8; 16]), |it| *it != name("elder")));
    assert_eq!(["cy", "bob"].map(|it| appointment(&world, it).sponsor.bytes), [None, None]);
}

#[test]
fn a_trusted_mirror_goes_on_copying_after_a_restore_that_demotes_its_giver() {
    let mut world = World::new();
    invite_admin(&mut world, "admin", "boss");
    world.ok("owner", change_owners(&["boss"], &[]));
    world.ok("boss", appoint("cy"));
    let restored = world.ledger.restore(GroupId([8; 16]), key("admin"), |it| *it != name("boss"));
    let mut world = World::on(restored.unwrap());
    world.own_share("boss");
    let fill = Command::Appoint { share: name("own"), peer: name("cy"), scope: scope(&["."]) };
    assert!(matches!(world.ask("boss", fill), Err(Refusal::Denied(_))));
    assert_eq!(world.ledger.admission(key("boss")), Admission::Member);
    world.ok("cy", deny("cy", "ann"));
    assert_eq!(appointment(&world, "cy").sponsor.bytes, None);
}

#[test]
fn a_publisher_that_loses_its_ownership_is_not_counted_on_for_the_last_copy() {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann"], &[]));
    complete(&mut world, "p3");
    world.ok("ann", change_owners(&[], &["owner"]));
    assert_eq!([serves(&world, "p0").0, serves(&world, "p3").0], [false, true]);
}

#[test]
fn an_owner_that_ends_with_the_leaver_does_not_vouch_for_itself_as_a_mirror() {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann"], &[]));
    world.ok("ann", change_owners(&["p0"], &[]));
    appoint_anew(&mut world, "ann", "p0");
    world.ok("p0", appoint("p0"));
    world.ok("admin", remove("ann", false));
    assert_eq!(serves(&world, "p0"), (false, false));
}

#[test]
fn a_former_publisher_stays_a_mirror_when_one_who_asked_for_that_again_leaves() {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann", "bob"], &[]));
    world.open_to_all("owner");
    world.ok("ann", publish(9));
    world.ok("bob", appoint("owner"));
    world.ok("admin", remove("bob", false));
    assert_eq!(serves(&world, "owner"), (true, false));
}

pub fn publish(byte: u8) -> Command {
    let version = Version { root: Hash([byte; 32]), files: 1, bytes: 1 };
    Command::Publish { share: name("reel"), version }
}

#[test]
fn a_denial_leaves_a_mirror_to_another_owner_that_asked_for_it() {
    for (first, second) in [("ann", "bob"), ("bob", "ann")] {
        let mut world = World::new();
        world.ok("owner", change_owners(&["ann", "bob"], &[]));
        appoint_anew(&mut world, "ann", "p0");
        world.ok("bob", appoint("p0"));
        ["ann", "bob"].iter().for_each(|by| _ = world.ok(by, on_demand("p0")));
        world.ok("p0", deny("p0", first));
        assert_eq!(serves(&world, "p0"), (true, true));
        assert_eq!(appointment(&world, "p0").sponsor.name, name(second));
        world.ok("p0", deny("p0", second));
        assert_eq!(serves(&world, "p0"), (false, false));
    }
}

#[test]
fn a_mirror_that_was_asked_for_again_under_release_0_4_has_both_givers() {
    let dismiss = ("ann", Command::Dismiss { share: name("reel"), peer: name("p0") });
    let demote = ("admin", change_owners(&[], &["ann"]));
    let narrow = Command::Appoint { share: name("reel"), peer: name("p0"), scope: scope(&["a"]) };
    let cases = [(None, true), (Some(dismiss), false), (Some(demote), false)];
    for (between, stays) in cases.into_iter().chain([(Some(("ann", narrow)), false)]) {
        let mut history = ["ann", "bob", "p0"].map(join).concat();
        history.extend([
            ("admin", publish(1)),
            ("p0", allow_everyone("p0")),
            ("admin", change_owners(&["ann", "bob"], &[])),
            ("ann", appoint("p0")),
        ]);
        history.extend(between.into_iter().chain([("bob", appoint("p0"))]));
        for (by, ending) in [("admin", remove("bob", false)), ("p0", deny("p0", "bob"))] {
            let mut world = World::on(before_the_upgrade(&history).0);
            world.ok(by, ending);
            assert_eq!(serves(&world, "p0").0, stays);
        }
    }
}

#[test]
fn a_removal_names_an_earlier_version_that_no_other_mirror_has_all_of() {
    for (other, fate) in [("a", EndedWithVersion(1)), (".", Ended)] {
        let mut world = World::new();
        world.ok("owner", change_owners(&["ann"], &[]));
        appoint_anew(&mut world, "ann", "p0");
        let (share, peer, scope) = (name("reel"), name("p1"), scope(&[other]));
        world.ok("owner", Command::Appoint { share, peer, scope });
        ["p0", "p1"].iter().for_each(|peer| complete(&mut world, peer));
        world.ok("owner", publish(9));
        world.ok("admin", remove("ann", false));
        assert_eq!(fates(&world, "ann"), [("p0".to_owned(), fate)]);
    }
}

#[test]
fn a_dismissal_names_a_version_that_only_this_mirror_has_even_if_that_is_damaged() {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann"], &[]));
    appoint_anew(&mut world, "ann", "p0");
    complete(&mut world, "p0");
    world.ok("owner", publish(9));
    let findings =
        vec![(crate::copies::version(1).root, countdown_model::mirror::Finding::Damaged)];
    world.ok("p0", Command::ReportClaims { share: name("reel"), findings });
    world.ok("admin", remove("ann", false));
    assert_eq!(fates(&world, "ann"), [("p0".to_owned(), EndedWithVersion(1))]);
}

#[test]
fn a_former_publisher_that_loses_its_ownership_is_a_mirror_only_if_another_asked() {
    for (asks_before, asks_after) in [(false, false), (true, false), (false, true)] {
        let mut world = World::new();
        world.open_to_all("bob");
        world.ok("owner", change_owners(&["ann"], &[]));
        world.ok("ann", change_owners(&["bob"], &[]));
        asks_before.then(|| world.ok("owner", appoint("bob")));
        world.ok("bob", publish(8));
        world.ok("owner", publish(9));
        asks_after.then(|| world.ok("owner", appoint("bob")));
        world.ok("admin", remove("ann", false));
        let stays = asks_before || asks_after;
        assert_eq!(serves(&world, "bob").0, stays);
        let fate = if stays { OtherGiver } else { EndedWithVersion(2) };
        assert_eq!(fates(&world, "ann"), [Ended, fate].map(|it| ("bob".to_owned(), it)));
    }
}

#[test]
fn a_former_publisher_goes_on_copying_when_its_sponsor_is_an_administrator_no_more() {
    let mut world = World::new();
    invite_admin(&mut world, "admin", "boss");
    invite_admin(&mut world, "boss", "deputy");
    world.ok("owner", change_owners(&["deputy", "ann"], &[]));
    world.ok("ann", publish(9));
    world.ok("deputy", appoint("owner"));
    world.ok("admin", remove("boss", false));
    world.ok("owner", deny("owner", "cy"));
    assert_eq!(appointment(&world, "owner").sponsor.bytes, None);
}

#[test]
fn a_mirror_that_was_kept_as_the_only_copy_is_judged_again_when_its_giver_is_removed() {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann"], &[]));
    complete(&mut world, "p3");
    world.ok("ann", change_owners(&[], &["owner"]));
    assert!(serves(&world, "p3").0);
    world.ok("ann", publish(1));
    world.ok("admin", remove("owner", false));
    assert!(!serves(&world, "p3").0);
}

#[test]
fn a_former_owner_does_not_keep_up_a_mirror_that_another_has_asked_for_since() {
    for (by, ending) in [("ann", change_owners(&[], &["bob"])), ("p3", deny("p3", "bob"))] {
        let mut world = World::new();
        world.ok("owner", change_owners(&["ann", "bob"], &[]));
        complete(&mut world, "p3");
        world.ok("ann", change_owners(&[], &["owner"]));
        world.ok("bob", appoint("p3"));
        world.ok("ann", publish(1));
        assert!(serves(&world, "p3").0);
        world.ok(by, ending);
        assert!(!serves(&world, "p3").0);
    }
}

#[test]
fn a_denial_leaves_no_mirror_to_an_owner_that_has_handed_the_share_over() {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann"], &[]));
    world.ok("ann", appoint("p0"));
    world.ok("owner", change_owners(&[], &["owner"]));
    world.ok("p0", deny("p0", "bob"));
    assert!(serves(&world, "p0").0);
    world.ok("p0", deny("p0", "ann"));
    assert!(!serves(&world, "p0").0);
}

#[test]
fn a_giver_that_was_denied_under_release_0_4_does_not_return() {
    let mut history = ["ann", "bob", "p0"].map(join).concat();
    history.extend([
        ("admin", publish(1)),
        ("p0", allow_everyone("p0")),
        ("admin", change_owners(&["ann", "bob"], &[])),
        ("ann", appoint("p0")),
        ("bob", appoint("p0")),
        ("p0", deny("p0", "ann")),
    ]);
    let mut world = World::on(before_the_upgrade(&history).0);
    assert!(serves(&world, "p0").0);
    world.ok("admin", remove("bob", false));
    assert!(!serves(&world, "p0").0);
}

#[test]
fn a_former_publisher_stops_when_it_denies_the_owner_that_asked_for_it() {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann"], &[]));
    world.open_to_all("owner");
    world.ok("ann", publish(9));
    world.ok("ann", appoint("owner"));
    world.ok("owner", deny("owner", "cy"));
    assert!(serves(&world, "owner").0);
    world.ok("owner", deny("owner", "ann"));
    assert!(!serves(&world, "owner").0);
}

#[test]
fn a_giver_that_a_peer_denies_while_it_publishes_does_not_keep_it_a_mirror_later() {
    for (denied, is_upgraded) in ["bob", "cy"].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut history = ["ann", "bob", "cy", "p0"].map(join).concat();
        history.extend([
            ("admin", publish(1)),
            ("p0", allow_everyone("p0")),
            ("admin", change_owners(&["ann", "bob"], &[])),
            ("ann", change_owners(&["p0"], &[])),
            ("bob", appoint("p0")),
            ("p0", publish(2)),
            ("p0", deny("p0", denied)),
        ]);
        let (before, after) = history.split_at(if is_upgraded { history.len() } else { 0 });
        let mut world = World::on(before_the_upgrade(before).0);
        after.iter().for_each(|(by, command)| _ = world.ok(by, command.clone()));
        world.ok("admin", publish(3));
        assert!(serves(&world, "p0").0, "it is an owner, and so a mirror by its own word");
        world.ok("admin", remove("ann", false));
        assert_eq!(serves(&world, "p0").0, denied != "bob");
    }
}

#[test]
fn an_heir_that_stops_being_an_owner_loses_the_grants_to_itself_that_it_inherited() {
    let mut world = World::new();
    let [own, others] = ["ann", "bob"].map(|holder| world.grant(holder, 9));
    world.ok("admin", transfer("owner", "ann"));
    world.ok("ann", change_owners(&["cy"], &[]));
    world.ok("cy", publish(2));
    let given = world.issued("cy", grant(issue(&["ann"], 9)))[0];
    world.ok("ann", change_owners(&[], &["ann"]));
    assert_eq!([own, others, given].map(|cap| world.is_live(cap)), [false, true, true]);
}

#[test]
fn a_repeated_end_of_an_ownership_tells_what_its_mirrors_still_have() {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann"], &[]));
    appoint_anew(&mut world, "ann", "p0");
    let copy = Command::GrantCopy { share: name("reel"), root: Hash([1; 32]), reads: 100 };
    let [ended, kept] = ["p0", "p1"].map(|peer| world.issued(peer, copy.clone())[0]);
    [ended, kept].iter().for_each(|cap| _ = world.refill("p2", report(*cap, 0, 0, 6)));
    for _ in 0..2 {
        assert_eq!(world.receipt("owner", change_owners(&[], &["ann"])).outstanding, 6);
    }
}
