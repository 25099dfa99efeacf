//! A removal ends every role that rested only on the leaver, and no other.

use countdown_ledger::{Admission, Ledger};
use countdown_model::query::RoleFate::*;
use countdown_model::{GroupId, Refusal};

use super::roles::{fates, invite_admin, join, publish, serves};
use super::*;

const PEOPLE: [&str; 5] = ["con", "dee", "eve", "flo", "gus"];

/// `owner` has made `con`, the contractor, an owner.
fn studio() -> World {
    let mut world = World::new();
    PEOPLE.iter().for_each(|device| world.admit(device));
    adds(&mut world, &[("owner", "con")]);
    world
}

/// The same under the rules of release 0.5, where `admin` stands for `owner`.
fn studio_of_format6(history: &[(&str, Command)]) -> Ledger {
    let mut all = PEOPLE.map(join).concat();
    all.extend([("admin", publish(1)), ("admin", change_owners(&["con"], &[]))]);
    super::roles::under_format(6, &[&all, history].concat()).0
}

fn adds(world: &mut World, gifts: &[(&str, &str)]) {
    gifts.iter().for_each(|(by, owner)| _ = world.ok(by, change_owners(&[owner], &[])));
}

fn owners_after_removal(world: &mut World, device: &str) -> Vec<String> {
    world.remove_wholly("admin", device).unwrap();
    world.owners("reel")
}

#[test]
fn owners_end_at_any_depth_and_a_cycle_keeps_nobody() {
    for slice in [1, 2_048] {
        let mut world = studio();
        adds(&mut world, &[("con", "gus"), ("gus", "eve"), ("eve", "dee"), ("dee", "gus")]);
        world.open_to_all("flo");
        world.ok("dee", appoint("flo"));
        let own = world.issued("dee", following("dee"))[0];
        world.set_slice(slice);
        assert_eq!(owners_after_removal(&mut world, "con"), ["owner"]);
        assert!(!world.is_live(own) && !serves(&world, "flo").0);
        let ended = ["gus", "eve", "dee", "flo"].map(|it| (it.to_owned(), Ended));
        assert_eq!(fates(&world, "con"), ended);
    }
}

#[test]
fn an_owner_that_the_studio_added_too_stays_with_all_that_it_gave() {
    for order in [["con", "owner"], ["owner", "con"]] {
        let mut world = studio();
        adds(&mut world, &[(order[0], "dee"), ("dee", "eve"), (order[1], "dee")]);
        assert_eq!(owners_after_removal(&mut world, "con"), ["dee", "eve", "owner"]);
        assert_eq!(fates(&world, "con"), [("dee".to_owned(), OtherGiver)]);
    }
}

#[test]
fn a_device_between_cannot_cut_the_link_by_resigning() {
    let resign = |it| (it, remove_owner(it, true));
    let add = |by, it| (by, change_owners(&[it], &[]));
    let history =
        [resign("dee"), add("eve", "dee"), add("dee", "eve"), resign("dee"), add("eve", "dee")];
    for steps in 1..=history.len() {
        let mut world = studio();
        adds(&mut world, &[("con", "dee"), ("dee", "eve")]);
        let kept = world.issued("dee", following("flo"))[0];
        history[..steps].iter().for_each(|(by, it)| _ = world.ok(by, it.clone()));
        assert_eq!(owners_after_removal(&mut world, "con"), ["owner"]);
        assert!(!world.is_live(kept));
    }
}

#[test]
fn a_leaver_that_made_a_former_owner_one_again_takes_only_its_later_gifts() {
    let mut world = studio();
    adds(&mut world, &[("owner", "dee"), ("dee", "eve")]);
    world.ok("dee", change_owners(&[], &["dee"]));
    adds(&mut world, &[("con", "dee"), ("dee", "flo")]);
    assert_eq!(owners_after_removal(&mut world, "con"), ["eve", "owner"]);
}

#[test]
fn the_remover_keeps_its_roles_and_its_gifts_and_takes_the_leavers_place() {
    let mut world = studio();
    for (by, device) in [("admin", "a"), ("a", "b"), ("b", "c"), ("c", "d"), ("b", "e")] {
        invite_admin(&mut world, by, device);
    }
    adds(&mut world, &[("d", "dee"), ("e", "eve")]);
    world.remove_wholly("c", "b").unwrap();
    let is_admin = |world: &World, it| world.ledger.admission(key(it)) == Admission::Admin;
    assert_eq!(["c", "d", "e"].map(|it| is_admin(&world, it)), [true, true, false]);
    assert_eq!(world.owners("reel"), ["con", "dee", "owner"]);
    assert_eq!(owners_after_removal(&mut world, "a"), ["con", "owner"]);
    assert!(!is_admin(&world, "c") && !is_admin(&world, "d"));
}

#[test]
fn the_owner_that_is_kept_as_the_last_is_the_nearest_to_the_leaver() {
    let mut world = studio();
    adds(&mut world, &[("con", "dee"), ("owner", "eve"), ("eve", "flo")]);
    assert_eq!(owners_after_removal(&mut world, "owner"), ["con", "dee"]);
}

#[test]
fn what_an_heir_took_over_outlasts_those_above_the_leaver() {
    let mut world = studio();
    adds(&mut world, &[("con", "dee"), ("dee", "eve")]);
    let follows = world.issued("dee", following("flo"))[0];
    world.ok("admin", transfer("dee", "gus"));
    assert_eq!(owners_after_removal(&mut world, "con"), ["eve", "owner"]);
    assert!(world.is_live(follows));
    assert_eq!(owners_after_removal(&mut world, "gus"), ["owner"]);
}

#[test]
fn a_removal_that_a_restore_interrupts_goes_on() {
    let mut world = studio();
    adds(&mut world, &[("con", "dee"), ("dee", "eve"), ("eve", "flo")]);
    world.set_slice(1);
    let begun = world.submit("admin", world.next_request(), remove("con", false)).1;
    assert_eq!(begun, Err(countdown_ledger::unfinished()));
    world.propose();
    world.commit_one();
    let mut world = World::on(world.ledger.restored_as(GroupId([8; 16]), |_| true));
    assert_eq!(world.owners("reel"), ["eve", "flo", "owner"]);
    assert_eq!(owners_after_removal(&mut world, "con"), ["owner"]);
}

#[test]
fn an_administrators_look_up_ends_with_that_role() {
    let mut world = studio();
    invite_admin(&mut world, "admin", "boss");
    invite_admin(&mut world, "boss", "deputy");
    let root = crate::copies::version(1).root;
    let lookup = Command::GrantLookup { share: name("reel"), root, scope: None };
    assert!(matches!(world.ask("dee", lookup.clone()), Err(Refusal::Denied(_))));
    let cap = world.issued("deputy", lookup)[0];
    let lend = Command::Delegate { parent: cap, issue: issue(&["dee"], 1), pooled: false };
    assert!(world.ask("deputy", lend).is_err());
    world.remove_wholly("admin", "boss").unwrap();
    assert!(!world.is_live(cap));
}

#[test]
fn chains_that_release_0_5_recorded_end_at_any_depth() {
    let history = [
        ("con", change_owners(&["dee"], &[])),
        ("dee", change_owners(&["eve"], &["dee"])),
        ("eve", change_owners(&["flo"], &[])),
    ];
    let old = studio_of_format6(&history);
    for ledger in [old.restored_as(GroupId([8; 16]), |_| true), old] {
        assert_eq!(owners_after_removal(&mut World::on(ledger), "con"), ["admin"]);
    }
}

#[test]
fn what_release_0_5_left_without_a_chain_ends_only_with_its_own_giver() {
    let left_by_a_removal = ("admin", remove("con", false));
    let left_in_a_cycle =
        [("dee", change_owners(&[], &["dee"])), ("eve", change_owners(&["dee"], &[]))];
    for end in [&[left_by_a_removal][..], &left_in_a_cycle] {
        let start = [("con", change_owners(&["dee"], &[])), ("dee", change_owners(&["eve"], &[]))];
        let mut world = World::on(studio_of_format6(&[&start, end].concat()));
        adds(&mut world, &[("eve", "flo"), ("admin", "gus")]);
        let mut staying = world.owners("reel");
        staying.retain(|it| it != "gus");
        staying.iter().for_each(|owner| adds(&mut world, &[("gus", owner)]));
        assert_eq!(owners_after_removal(&mut world, "gus"), staying);
        let left = owners_after_removal(&mut world, "dee");
        assert!(!left.contains(&"eve".into()) && !left.contains(&"flo".into()), "{left:?}");
    }
}
