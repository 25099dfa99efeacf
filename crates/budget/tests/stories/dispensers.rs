//! What dispensers gain, and what their failures cost.

use std::time::Duration;

use countdown_budget::Leaf;
use countdown_model::command::{Command, Done, Issue, Version};
use countdown_model::{DeviceId, Hash, Name, Refusal, Scope};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::homes::{Event, HOP, Homes};

const PEERS: u8 = 20;
const DISPENSER: usize = PEERS as usize;
const SECOND: Duration = Duration::from_secs(1);
const MS: Duration = Duration::from_millis(1);
const AMPLE: u64 = 1_000_000;

/// Plans `seconds` of agents that read in bursts of 4 to 16, and turn to another peer every 5 to 20
/// reads. Their rates are 300 to 800 a second, times `surge`. Returns how many reads there are.
fn hop(homes: &mut Homes, leaves: &[Leaf], seconds: f64, surge: f64) -> usize {
    let (mut dice, mut reads) = (SmallRng::seed_from_u64(homes.waits.len() as u64), 0);
    for &leaf in leaves {
        let bursts = dice.random_range(30.0..80.0) * surge;
        let (mut at, mut peer, mut left) = (0.0, 0, 0_usize);
        loop {
            at -= dice.random::<f64>().ln() / bursts;
            if at >= seconds {
                break;
            }
            let delay = Duration::from_secs_f64(at);
            let mut burst = dice.random_range(4..=16);
            while burst > 0 {
                if left == 0 {
                    homes.after(delay, Event::Release(peer, leaf));
                    (peer, left) =
                        (dice.random_range(0..homes.peers.len()), dice.random_range(5..=20));
                }
                let here = left.min(burst);
                homes.after(delay, Event::Read(peer, leaf, here));
                (left, burst, reads) = (left - here, burst - here, reads + here);
            }
        }
    }
    reads
}

/// A cluster whose peers have all found the homes of its `leaves`, which are stocked.
fn busy(dispensers: u8, leaves: usize) -> (Homes, Vec<Leaf>) {
    let mut homes = Homes::new(PEERS, dispensers);
    let leaves: Vec<_> = (0..leaves).map(|_| homes.grantor.grant(AMPLE)).collect();
    let reads = hop(&mut homes, &leaves, 3.0, 1.0);
    homes.pass(3 * SECOND + 50 * MS);
    assert_eq!(homes.waits.len(), reads);
    (homes, leaves)
}

/// The units that were served and forfeited, once all are back.
fn settled(homes: &mut Homes, leaves: &[Leaf]) -> (usize, u64) {
    homes.pass(5 * SECOND);
    homes.grantor.commit();
    homes.grantor.reload_ledger();
    let totals = homes.grantor.ledger.totals();
    assert!(leaves.iter().all(|leaf| homes.grantor.units(leaf.cap).outstanding == 0));
    (totals.served as usize, totals.forfeited)
}

#[test]
fn a_hopping_reader_waits_one_round_trip_and_the_leader_gets_few_batches() {
    let (mut homes, leaves) = busy(2, 40);
    let (from, before) = (homes.now, homes.batches_to_leader);
    hop(&mut homes, &leaves, 5.0, 1.0);
    homes.pass(5 * SECOND);
    let batches = (homes.batches_to_leader - before) / 5;
    let waits = [0.5, 0.9, 0.99, 0.999].map(|share| homes.wait(from, share));
    println!("waits {waits:?}, and {batches} batches a second");
    assert!(waits[1] <= 2 * HOP && waits[2] <= 7 * MS && batches <= 1_000);
    assert_eq!(settled(&mut homes, &leaves), (homes.waits.len(), 0));
}

#[test]
fn a_backlog_clears_with_no_help_from_the_leader() {
    let (mut homes, leaves) = busy(2, 40);
    let (from, before) = (homes.now, homes.batches_to_leader);
    hop(&mut homes, &leaves, 3.0, 1.46);
    let usual = std::mem::replace(&mut homes.commit, 400 * MS);
    homes.pass(5 * MS);
    homes.commit = usual;
    homes.pass(3 * SECOND);
    let batches = (homes.batches_to_leader - before) / 3;
    let (longest, later) = (homes.wait(from, 1.0), homes.wait(from + SECOND, 0.99));
    println!("longest {longest:?}, then a p99 of {later:?}, and {batches} batches a second");
    assert!(longest <= 500 * MS && later <= 15 * MS && batches <= 1_000);
    assert_eq!(settled(&mut homes, &leaves), (homes.waits.len(), 0));
}

#[test]
fn a_dispenser_that_dies_costs_each_leaf_its_stock_and_no_read() {
    let (mut homes, leaves) = busy(1, 20);
    let (from, before) = (homes.now, homes.waits.len());
    let reads = hop(&mut homes, &leaves, 3.0, 1.0);
    homes.pass(100 * MS);
    homes.silent.push(DISPENSER);
    homes.pass(3 * SECOND);
    let (longest, later) = (homes.wait(from, 1.0), homes.wait(from + 1_100 * MS, 0.99));
    println!("longest {longest:?}, then a p99 of {later:?}");
    assert!(homes.waits.len() == before + reads && longest <= 200 * MS && later <= 15 * MS);
    let (served, forfeited) = settled(&mut homes, &leaves);
    assert!(
        forfeited <= 48 * 20 && (served..=served + forfeited as usize).contains(&(before + reads))
    );
}

#[test]
fn a_dispenser_that_stops_forfeits_nothing() {
    let (mut homes, leaves) = busy(1, 5);
    hop(&mut homes, &leaves, 1.0, 1.0);
    homes.pass(100 * MS);
    homes.lenders[0].drain(homes.now);
    homes.poll(DISPENSER);
    homes.pass(100 * MS);
    assert!(homes.lenders[0].budget().is_settled());
    homes.grantor.end(PEERS, homes.runs[DISPENSER]);
    assert_eq!(settled(&mut homes, &leaves), (homes.waits.len(), 0));
    assert_eq!((homes.refusals.len(), homes.grantor.ledger.totals().runs), (0, PEERS.into()));
}

#[test]
fn a_leader_that_hears_nobody_retires_nobody() {
    let (mut homes, leaves) = busy(1, 5);
    homes.silent.extend(0..=DISPENSER);
    homes.pass(5 * SECOND);
    (0..=DISPENSER).for_each(|node| homes.wake(node));
    assert_eq!(settled(&mut homes, &leaves).1, 0);
    assert_eq!(homes.grantor.ledger.homes().serving.len(), 1);
}

#[test]
fn a_count_is_spent_to_its_last_unit() {
    let mut homes = Homes::new(PEERS, 1);
    let leaves = [homes.grantor.grant(1_500), homes.grantor.grant(100)];
    hop(&mut homes, &leaves, 8.0, 1.0);
    homes.pass(8 * SECOND);
    assert!(homes.lenders[0].budget().stats().served > 500);
    assert!(homes.refusals.iter().all(|refusal| *refusal == Refusal::Exhausted));
    assert_eq!((homes.waits.len(), settled(&mut homes, &leaves)), (1_600, (1_600, 0)));
}

/// Has peer 0 borrow ten units of `leaf`, and fall silent before it serves them.
fn strand(homes: &mut Homes, leaf: Leaf) {
    (0..homes.peers.len()).for_each(|peer| homes.after(MS, Event::Release(peer, leaf)));
    homes.pass(50 * MS);
    homes.after(MS, Event::Read(0, leaf, 10));
    homes.pass(MS + HOP);
    homes.silent.push(0);
}

#[test]
fn a_dead_guest_forfeits_what_it_had_and_none_of_that_counts_as_served() {
    let (mut homes, leaves) = busy(1, 5);
    strand(&mut homes, leaves[0]);
    homes.pass(5 * SECOND);
    let owed = homes.grantor.units(leaves[0].cap).outstanding;
    homes.grantor.start(0, Some(homes.runs[0]), 0);
    assert!(owed > 0);
    assert_eq!(settled(&mut homes, &leaves), (homes.waits.len(), owed));
}

#[test]
fn nor_does_it_if_it_had_all_that_the_dispenser_waits_for() {
    let (mut homes, leaves) = busy(1, 1);
    (0..homes.peers.len()).for_each(|peer| homes.after(MS, Event::Release(peer, leaves[0])));
    homes.pass(50 * MS);
    (0..3).for_each(|peer| homes.after(MS, Event::Read(peer, leaves[0], 32)));
    homes.pass(MS + HOP);
    homes.silent.extend([0, 1]);
    homes.pass(20 * MS);
    // It learns of both deaths from one list.
    homes.silent.push(DISPENSER);
    (0..2).for_each(|peer| _ = homes.grantor.start(peer, Some(homes.runs[usize::from(peer)]), 0));
    homes.pass(5 * MS);
    homes.wake(DISPENSER);
    assert_eq!(settled(&mut homes, &leaves), (homes.waits.len(), 48));
}

#[test]
fn a_guest_that_has_long_been_silent_holds_up_only_what_it_owes() {
    let (mut homes, leaves) = busy(1, 5);
    strand(&mut homes, leaves[0]);
    hop(&mut homes, &leaves, 5.0, 1.0);
    homes.pass(4 * SECOND);
    homes.silent.push(DISPENSER);
    homes.pass(6 * SECOND);
    let out: Vec<_> = leaves.iter().map(|it| homes.grantor.units(it.cap).outstanding).collect();
    assert!(out[0] > 0 && out[1..] == [0; 4], "{out:?}");
    homes.wake(0);
    settled(&mut homes, &leaves);
}

#[test]
fn a_reply_that_has_not_left_keeps_a_retired_dispensers_units_in_the_window() {
    let (mut homes, leaves) = busy(1, 1);
    let cap = leaves[0].cap;
    // The first reads earn it spare units.
    homes.after(MS, Event::Read(0, leaves[0], 4));
    homes.pass(5 * MS);
    let unit = homes.peers[0].take(homes.now, leaves[0], || unreachable!()).unwrap().unwrap();
    homes.silent.push(DISPENSER);
    homes.grantor.end(PEERS, homes.runs[DISPENSER]);
    homes.pass(50 * MS);
    homes.after(MS, Event::Read(0, leaves[0], 1));
    homes.pass(5 * SECOND);
    assert!(homes.grantor.units(cap).outstanding > 0 && homes.grantor.units(cap).forfeited == 0);
    homes.after(MS, Event::Replied(0, unit));
    assert!(settled(&mut homes, &leaves).1 > 0);
}

#[test]
fn a_revocation_reaches_the_guests_and_its_receipt_counts_the_stock() {
    let (mut homes, leaves) = busy(1, 1);
    hop(&mut homes, &leaves, 1.0, 1.0);
    homes.pass(500 * MS);
    let (cap, before) = (leaves[0].cap, homes.waits.len());
    let Done::Revoked(receipt) = homes.grantor.by_owner(Command::Revoke { cap }) else { panic!() };
    homes.pass(30 * MS);
    assert!(receipt.outstanding > 0 && homes.grantor.units(cap).outstanding == 0);
    homes.pass(SECOND);
    assert!((homes.waits.len() - before) as u64 <= receipt.outstanding);
    assert!(!homes.refusals.is_empty() && homes.refusals.iter().all(|it| *it == Refusal::Revoked));
}

#[test]
fn a_dismissed_guest_borrows_no_more() {
    let (mut homes, leaves) = busy(1, 1);
    homes.grantor.appoint(0, false);
    homes.pass(10 * MS);
    let before = homes.waits.len();
    homes.after(MS, Event::Read(0, leaves[0], 10));
    homes.pass(SECOND);
    assert_eq!((homes.waits.len(), &homes.refusals[..]), (before, &vec![Refusal::NotHere; 10][..]));
}

#[test]
fn a_guest_borrows_only_for_its_own_shares_and_for_the_holder() {
    let (mut homes, leaves) = busy(1, 1);
    let (share, peer): (Name, Name) = ("other".parse().unwrap(), "peer-0".parse().unwrap());
    let version = Version { root: Hash([3; 32]), files: 1, bytes: 1 };
    homes.grantor.by_owner(Command::Publish { share: share.clone(), version });
    homes.grantor.by_owner(Command::Appoint {
        share: share.clone(),
        peer,
        scope: Scope::everything(),
    });
    let issue =
        Issue { to: vec!["owner".parse().unwrap()], reads: AMPLE, scope: None, leaves: None };
    let granted = homes.grantor.by_owner(Command::Grant { share, issue, for_mirror: false });
    let Done::Issued(caps) = granted else { panic!("{granted:?}") };
    let (other, before) = (Leaf { cap: caps[0], ..leaves[0] }, homes.waits.len());
    homes.after(MS, Event::Read(1, other, 3));
    homes.after(MS, Event::Read(1, Leaf { reader: DeviceId([7; 32]), ..leaves[0] }, 1));
    homes.pass(SECOND);
    assert_eq!(homes.waits.len(), before);
    assert_eq!(homes.refusals.iter().filter(|it| **it == Refusal::NotHere).count(), 3);
    assert!(homes.refusals.contains(&Refusal::NotYours));
}

#[test]
fn only_a_device_that_was_invited_as_one_may_dispense() {
    let mut homes = Homes::new(1, 0);
    let refusal = homes.grantor.start_dispenser(0, Some(homes.runs[0])).unwrap_err();
    assert!(refusal.to_string().contains("not a dispenser"), "{refusal}");
}
