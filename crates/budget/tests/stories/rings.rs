//! Units that follow their reader, one rule at a time.

use countdown_model::refill::{Notice, Update};
use countdown_model::ring::{Slip, Voucher};
use countdown_model::{DeviceId, Refusal};

use crate::cluster::{Cluster, Message};
use crate::world::MS;

/// The reader has been to peers 1 and 2, and is now at peer 0. Returns their slips.
fn seated(count: u64) -> (Cluster, [Slip; 2]) {
    let mut cluster = Cluster::new(count, &[]);
    let slips = [1, 2].map(|run| visit(&mut cluster, run));
    cluster.arrive(0, 0, false);
    cluster.pass(MS);
    (cluster, slips)
}

fn visit(cluster: &mut Cluster, run: usize) -> Slip {
    cluster.arrive(run, 0, false);
    cluster.pass(MS);
    let slip = cluster.leave(run, 0, None).1.expect("the line is seated");
    cluster.pass(MS);
    slip
}

/// The same, once the reader has left peer 0 with a voucher for peer 1.
fn with_voucher(count: u64) -> (Cluster, Voucher) {
    let (mut cluster, [slip, _]) = seated(count);
    let voucher = cluster.leave(0, 0, Some(slip)).0.expect("there are units to spare");
    (cluster, voucher)
}

#[test]
fn a_voucher_pays_for_reads_with_no_word_from_the_ledger() {
    let (mut cluster, voucher) = with_voucher(1_000);
    cluster.arrive(1, 0, true);
    cluster.read(1, 0, 70);
    assert!(cluster.deposit(1, 0, Some(voucher)));
    cluster.poll();
    assert_eq!(cluster.runs[1].taken.len(), voucher.units.into());
    assert_eq!(cluster.runs[0].budget.holding(), 0);
    cluster.pass(500 * MS);
    assert_eq!((cluster.units(0).served, cluster.units(0).free), (70, 930));
}

#[test]
fn a_peer_that_has_served_many_windows_still_honours_a_voucher() {
    let (mut cluster, _) = seated(1_000);
    cluster.arrive(1, 0, false);
    cluster.read(1, 0, 200);
    cluster.pass(50 * MS);
    assert_eq!(cluster.runs[1].budget.stats().served, 200);
    let slip = visit(&mut cluster, 1);
    cluster.arrive(0, 0, false);
    cluster.pass(MS);
    let voucher = cluster.leave(0, 0, Some(slip)).0;
    assert!(cluster.deposit(1, 0, voucher));
}

#[test]
fn a_voucher_is_good_once_as_written_and_at_one_peer() {
    let (mut cluster, [slip, other]) = seated(1_000);
    let voucher = cluster.leave(0, 0, Some(slip)).0.unwrap();
    assert!(!cluster.deposit(1, 0, Some(Voucher { units: voucher.units + 1, ..voucher })));
    assert!(!cluster.deposit(2, 0, Some(Voucher { slip: other, ..voucher })));
    assert!(!cluster.deposit(2, 0, Some(voucher)));
    assert!(!cluster.deposit(0, 0, Some(voucher)));
    assert!(cluster.deposit(1, 0, Some(voucher)));
    assert!(!cluster.deposit(1, 0, Some(voucher)));
}

#[test]
fn a_stranger_gets_neither_a_seat_nor_a_voucher() {
    let (mut cluster, [slip, _]) = seated(1_000);
    cluster.leaves[0].leaf.reader = DeviceId([9; 32]);
    cluster.arrive(0, 0, false);
    cluster.pass(MS);
    assert_eq!(cluster.leave(0, 0, Some(slip)), (None, None));
}

#[test]
fn a_hoarded_voucher_is_in_the_receipt_and_void_once_its_peer_has_heard() {
    for heard in [false, true] {
        let (mut cluster, voucher) = with_voucher(1_000);
        cluster.pass(500 * MS);
        assert_eq!(cluster.revoke(0), voucher.units.into());
        if heard {
            cluster.exchange();
        }
        assert_eq!(cluster.deposit(1, 0, Some(voucher)), !heard);
        cluster.read(1, 0, 99);
        cluster.pass(MS);
        let served = if heard { 0 } else { voucher.units.into() };
        assert_eq!((cluster.units(0).served, cluster.units(0).outstanding), (served, 0));
    }
}

#[test]
fn a_lost_voucher_comes_back_when_the_seats_time_out_and_is_void_in_the_next_ring() {
    let (mut cluster, voucher) = with_voucher(1_000);
    cluster.pass(11_000 * MS);
    assert_eq!(cluster.units(0).free, 1_000);
    let slip = visit(&mut cluster, 1);
    assert_ne!(slip.ring, voucher.slip.ring);
    assert!(!cluster.deposit(1, 0, Some(voucher)));
    assert!(!cluster.deposit(1, 0, Some(Voucher { slip, ..voucher })));
}

#[test]
fn a_lost_voucher_does_not_shorten_the_count() {
    let (mut cluster, _) = with_voucher(200);
    cluster.read(2, 0, 201);
    cluster.pass(100 * MS);
    assert_eq!(cluster.leaves[0].served, 200);
    assert_eq!(cluster.leaves[0].refusals, [Refusal::Exhausted]);
}

#[test]
fn a_reader_that_has_lost_its_whole_window_is_served_again() {
    let (mut cluster, [slip, _]) = seated(1_000);
    cluster.leave(0, 0, Some(slip));
    while cluster.units(0).outstanding < 64 {
        cluster.arrive(0, 0, false);
        cluster.read(0, 0, 1);
        cluster.exchange();
        cluster.fail(0);
        cluster.leave(0, 0, Some(slip));
        cluster.exchange();
    }
    assert_eq!((cluster.units(0).outstanding, cluster.runs[0].budget.holding()), (64, 0));
    cluster.read(2, 0, 1);
    cluster.pass(300 * MS);
    assert_eq!(cluster.leaves[0].served, 1);
}

#[test]
fn a_voucher_outlives_the_peer_that_wrote_it() {
    let (mut cluster, voucher) = with_voucher(1_000);
    cluster.restart(0, true);
    assert!(cluster.deposit(1, 0, Some(voucher)));
    cluster.pass(500 * MS);
    assert_eq!(cluster.units(0).free, 1_000);
}

#[test]
fn no_voucher_overfills_a_line_even_if_a_seated_peer_makes_units_up() {
    let (mut cluster, [first, _]) = seated(1_000);
    let second = cluster.leave(1, 0, None).1.unwrap();
    cluster.runs[0].budget.resynchronise(cluster.now);
    cluster.poll();
    let batch = cluster.network.pop_back().unwrap();
    cluster.deliver(batch);
    let Some(Message::Down(answer)) = cluster.network.pop_back() else { panic!("no answer") };
    for (granted, slip, honoured) in [(64, first, true), (128, second, false)] {
        cluster.arrive(0, 0, false);
        let updates = vec![Update { granted, ..answer.updates[0].clone() }];
        cluster.runs[0].budget.handle_notice(cluster.now, Notice { updates, ..answer.clone() });
        let voucher = cluster.leave(0, 0, Some(slip)).0;
        assert_eq!(voucher.unwrap().units, 64);
        assert_eq!(cluster.deposit(1, 0, voucher), honoured);
    }
}

#[test]
fn a_peer_that_is_appointed_again_serves_though_its_first_answer_is_a_recall() {
    let mut cluster = Cluster::new(1_000, &[]);
    cluster.read(0, 0, 1);
    cluster.exchange();
    cluster.grantor.appoint(0, false);
    cluster.read(1, 0, 70);
    cluster.exchange();
    cluster.grantor.appoint(0, true);
    cluster.now += 20 * MS;
    cluster.read(0, 0, 1);
    cluster.exchange();
    assert_eq!(cluster.runs[0].taken.len(), 2);
}

#[test]
fn forged_vouchers_get_one_window_out_of_a_peer_that_is_cut_off() {
    let (mut cluster, [slip, _]) = seated(200);
    let keyed = |key: [u8; 32], words: &[u64]| -> [u8; 32] {
        let bytes: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
        blake3::keyed_hash(&key, &bytes).into()
    };
    // The key that the first seat proposed, and that every seat is told.
    let key = keyed(blake3::hash(&slip.run.to_le_bytes()).into(), &[1]);
    cluster.revoke(0);
    let (before, mut honoured) = (cluster.leaves[0].served, 0);
    for _ in 0..50 {
        let slip = cluster.leave(2, 0, None).1.unwrap();
        let seal = countdown_model::Hash(keyed(key, &[slip.run, slip.serial, 16]));
        cluster.arrive(2, 0, true);
        if cluster.deposit(2, 0, Some(Voucher { slip, units: 16, seal })) {
            honoured += 1;
            cluster.read(2, 0, 16);
            cluster.reply(2);
        }
    }
    assert!(honoured > 0 && cluster.leaves[0].served - before <= 64);
}
