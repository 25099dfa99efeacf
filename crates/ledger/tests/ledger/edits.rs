//! Edit capabilities, whose two halves stand and fall together.

use countdown_model::command::{Command, Done, Issue, RequestId, RequestName};
use countdown_model::query::{Answer, CapState, Query};
use countdown_model::writing::OVERWRITES;
use countdown_model::{CapId, Refusal, Scope};
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::teams::{add_member, draw, take_out, to_crew};
use crate::world::*;

pub fn grant_edit(issue: Issue, writes: u64) -> Command {
    Command::GrantEdit { share: name("reel"), issue, writes }
}

fn delegate_edit(parent: CapId, to: &str, reads: u64, writes: u64) -> Command {
    Command::DelegateEdit { parent, issue: issue(&[to], reads), writes, pooled: false }
}

fn owners(device: &str, is_added: bool) -> Command {
    let (add, remove) = [name(device)].into_iter().partition(|_| is_added);
    Command::ChangeOwners { share: name("reel"), add, remove }
}

/// `owner` serves, and receives everything.
fn studio() -> World {
    let mut world = World::new();
    world.add_crew();
    world.start("owner", place(1, 1, 1)).unwrap();
    world.ok("owner", Command::Receive { share: name("reel"), scope: Some(Scope::everything()) });
    world
}

impl World {
    fn halves(&self, cap: CapId) -> [CapId; 2] {
        [cap, self.show(cap).other_half.expect("it edits")]
    }

    fn edit(&mut self, by: &str, command: Command) -> [CapId; 2] {
        let cap = self.issued(by, command)[0];
        self.halves(cap)
    }

    fn is_revoked(&self, cap: CapId) -> bool {
        self.show(cap).state == CapState::Revoked
    }
}

#[test]
fn one_revocation_ends_both_halves_and_counts_the_units_of_both() {
    for named in [0, 1] {
        let mut world = studio();
        let halves @ [reads, writes] = world.edit("owner", grant_edit(issue(&["ann"], 90), 30));
        assert!(world.show(reads).follows && world.show(writes).terms.root == OVERWRITES);
        let child = world.edit("ann", delegate_edit(halves[named], "cy", 9, 3));
        assert_eq!(halves.map(|it| world.show(it).units.free), [81, 27]);
        world.refill("p0", report(reads, 0, 0, 5));
        world.refill("owner", report(child[1], 0, 0, 2));

        let receipt = world.revoke(halves[named]);
        assert_eq!((receipt.revoked, receipt.outstanding), (4, 7));
        assert!(halves.iter().chain(&child).all(|it| world.is_revoked(*it)));
    }
}

#[test]
fn a_delegation_that_one_half_cannot_cover_takes_nothing_from_the_other() {
    let mut world = studio();
    let halves @ [reads, _] = world.edit("owner", grant_edit(issue(&["ann"], 90), 30));
    let refusal = world.ask("ann", delegate_edit(reads, "cy", 9, 31));
    assert_eq!(refusal, Err(Refusal::TooFewLeft { asked: 31, free: 30 }));
    assert_eq!(halves.map(|it| world.show(it).units.free), [90, 30]);
    assert_eq!(world.ledger.totals().live_capabilities, 2);

    let only_reads = world.delegate(reads, "cy", 9, false);
    assert!(matches!(
        world.ask("cy", delegate_edit(only_reads, "bob", 1, 1)),
        Err(Refusal::Denied(_))
    ));
}

#[test]
fn a_renewal_replaces_both_halves_and_the_old_id_still_revokes_them() {
    let mut world = studio();
    let old @ [reads, writes] = world.edit("owner", grant_edit(issue(&["ann"], 90), 30));
    let child = world.delegate(writes, "cy", 1, false);
    assert!(matches!(
        world.ask("owner", Command::RenewAlone { cap: reads }),
        Err(Refusal::BadInput(_))
    ));
    world.revoke(child);
    world.refill("owner", report(writes, 0, 0, 2));

    let Done::Renewed { cap, receipt } = world.ok("owner", Command::RenewAlone { cap: reads })
    else {
        panic!("it was not renewed")
    };
    assert_eq!((receipt.revoked, receipt.outstanding), (2, 2));
    let new = world.halves(cap);
    assert_eq!(new.map(|it| world.show(it).units.free), [90, 28]);
    assert!(old.iter().all(|it| world.is_revoked(*it)));
    assert_eq!(world.revoke(reads).outstanding, 2);
    assert!(new.iter().all(|it| world.is_revoked(*it)));
}

#[test]
fn neither_half_works_before_its_confirmation_or_outlasts_its_request() {
    let mut world = studio();
    let request = RequestName::from_random(7);
    let id = RequestId { nonce: request.0.get(), ..world.next_request() };
    let Ok(Done::Issued(ids)) = world.send("owner", id, &grant_edit(issue(&["ann"], 9), 9)) else {
        panic!("nothing was issued")
    };
    let halves = world.halves(ids[0]);
    assert_eq!(halves.map(|it| world.show(it).state), [CapState::Unconfirmed; 2]);
    assert_eq!(world.receipt("owner", Command::RevokeRequest { request }).revoked, 2);
}

#[test]
fn a_count_is_low_at_a_tenth_of_what_its_latest_top_up_left() {
    let mut world = studio();
    let cap = world.grant("ann", 1_000);
    let pooled = world.delegate(cap, "cy", 5_000, true);
    let mut lows = Vec::new();
    for (top_up, passed_on) in [(0, 899), (0, 1), (50, 134), (0, 1)] {
        if top_up > 0 {
            world.ok("owner", Command::TopUp { cap, reads: top_up });
        }
        world.delegate(cap, "bob", passed_on, false);
        lows.push([cap, pooled].map(|it| world.show(it).is_low));
    }
    assert_eq!(lows, [[false; 2], [true; 2], [false; 2], [true; 2]]);
}

type Device = &'static str;

#[derive(Clone, Debug)]
enum Act {
    Grant { by: Device, to: Option<Device> },
    Delegate { to: Device, units: [u64; 2], pooled: bool },
    DelegateHalf(Device),
    Draw(Device),
    Use,
    Renew { alone: bool },
    Revoke,
    RevokeGrant,
    RevokeHolder(Device),
    Own(Device, bool),
    Belong(Device, bool),
    Remove(Device),
}

fn act() -> impl Strategy<Value = Act> {
    let (device, flag) = (|| select(&HOLDERS[..]), any::<bool>);
    prop_oneof![
        6 => (select(&["owner", "owner", "ann"][..]), prop::option::of(device()))
            .prop_map(|(by, to)| Act::Grant { by, to }),
        8 => (device(), [1..80u64, 1..80], flag())
            .prop_map(|(to, units, pooled)| Act::Delegate { to, units, pooled }),
        2 => device().prop_map(Act::DelegateHalf),
        8 => device().prop_map(Act::Draw),
        8 => Just(Act::Use),
        4 => flag().prop_map(|alone| Act::Renew { alone }),
        3 => Just(Act::Revoke),
        1 => Just(Act::RevokeGrant),
        1 => device().prop_map(Act::RevokeHolder),
        4 => (device(), flag()).prop_map(|(it, is)| Act::Own(it, is)),
        2 => (device(), flag()).prop_map(|(it, is)| Act::Belong(it, is)),
        1 => Just(Act::Remove("cy")),
    ]
}

/// Who asks, and for what. `cap` is any capability that was ever issued.
fn command(world: &World, act: Act, cap: CapId) -> (String, Command) {
    let holder = world.show(cap).holder;
    let holder = if holder.is_team() { "bob" } else { holder.as_str() };
    let (by, command) = match act {
        Act::Grant { by, to } => {
            (by, grant_edit(to.map_or(to_crew(200, 8), |it| issue(&[it], 200)), 200))
        }
        Act::Delegate { to, units: [reads, writes], pooled } => (
            holder,
            Command::DelegateEdit { parent: cap, issue: issue(&[to], reads), writes, pooled },
        ),
        Act::DelegateHalf(to) => {
            (holder, Command::Delegate { parent: cap, issue: issue(&[to], 5), pooled: false })
        }
        Act::Draw(member) => (member, draw(cap)),
        Act::Renew { alone: true } => ("owner", Command::RenewAlone { cap }),
        Act::Renew { .. } => ("owner", Command::Renew { cap }),
        Act::Revoke | Act::Use => ("owner", Command::Revoke { cap }),
        Act::RevokeGrant => {
            ("owner", Command::RevokeGrants { share: name("reel"), only: Some(vec![cap]) })
        }
        Act::RevokeHolder(device) => ("owner", Command::RevokeHolder { holder: name(device) }),
        Act::Own(device, is_added) => ("owner", owners(device, is_added)),
        Act::Belong(device, true) => ("admin", add_member(device)),
        Act::Belong(device, false) => ("admin", take_out(device)),
        Act::Remove(device) => ("admin", remove(device, false)),
    };
    (by.into(), command)
}

fn all_caps(world: &World) -> Vec<CapId> {
    let caps = world.ledger.caps();
    caps.records().map(|(slot, _)| caps.id(slot)).collect()
}

proptest! {
    /// `Ledger::check` compares the halves after each entry. This judges what devices are told.
    #[test]
    fn a_device_may_use_both_halves_or_neither(
        slice in select(vec![1, 2_048, 2_048]),
        acts in prop::collection::vec((act(), any::<Index>()), 1..60),
    ) {
        let mut world = studio();
        world.set_slice(slice);
        world.edit("owner", grant_edit(to_crew(200, 8), 200));
        for (act, cap) in acts {
            let before = all_caps(&world);
            let cap = *cap.get(&before);
            let live = Vec::from_iter(before.iter().copied().filter(|it| !world.is_revoked(*it)));
            if let Act::Use = act {
                let peer = if world.show(cap).terms.root == OVERWRITES { "owner" } else { "p0" };
                world.refill(peer, report(cap, 0, 0, 3));
                continue;
            }
            let (by, command) = command(&world, act, cap);
            let result = world.ask(&by, command);
            let ended = Vec::from_iter(live.into_iter().filter(|it| world.is_revoked(*it)));
            match result {
                Err(_) => assert!(ended.is_empty() && all_caps(&world) == before),
                Ok(mut done) => {
                    let caps = world.ledger.caps();
                    let out = ended.iter().map(|it| caps[caps.slot(*it).unwrap()].window()).sum();
                    assert!(done.receipt_mut().map_or(0, |it| it.outstanding) >= out);
                }
            }
            for device in HOLDERS {
                let held = match world.query(device, Query::Holdings { cursor: 0 }) {
                    Ok(Answer::Capabilities(page)) => page.rows,
                    _ => continue,
                };
                for other in held.iter().filter_map(|it| it.other_half) {
                    assert!(held.iter().any(|it| it.id == other), "{device} has only one half");
                }
            }
        }
    }
}
