use std::io::ErrorKind;

use countdown_ledger::FORMAT;
use countdown_ledger::{Admission, Ledger};
use countdown_model::command::{Command, Receipt};
use countdown_model::query::{Answer, AuditFilter, Query};
use countdown_model::refill::Verdict::*;
use countdown_model::{GroupId, Refusal};

use crate::world::*;

#[test]
fn collection_undoes_nothing_and_spares_records_with_units_out() {
    let mut world = World { checked: false, ..World::new() };
    let root = world.grant("ann", 50);
    let [old, pinned] = [(); 2].map(|()| world.delegate(root, "bob", 10, false));
    world.refill("p0", report(old, 0, 0, 3));
    world.refill("p0", report(old, 3, 0, 3));
    world.refill("p1", report(pinned, 0, 0, 2));
    world.revoke(old);
    world.revoke(pinned);
    for _ in 0..7 {
        let ids = world.issued("owner", grant(issue(&["cy"; 20_000], 1)));
        assert!(!ids.contains(&old));
        world.ok("owner", Command::RevokeHolder { holder: name("cy") });
    }
    world.checked = true;
    assert!(world.ledger.totals().revoked_records <= 120_000);
    assert_eq!(world.query("owner", Query::Capability(old)), Err(Refusal::Revoked));
    assert_eq!(world.revoke(old), Receipt::default());
    assert_eq!(world.refill("p0", report(old, 3, 0, 9)), (3, Revoked));
    world.refill("p1", report(pinned, 0, 2, 0));
    assert_eq!(world.show(root).units.free, 47);
    let trail = world
        .query("owner", Query::Audit { filter: AuditFilter::about(Some(old), None), cursor: 0 });
    assert!(matches!(trail, Ok(Answer::Audit(page)) if page.rows[1].served == 3));
}

#[test]
fn a_clone_is_untouched_by_later_changes() {
    let mut world = World::new();
    let cap = world.grant("ann", 50);
    let (clone, before) = (world.ledger.clone(), bytes(&world.ledger));
    world.refill("p0", report(cap, 0, 0, 3));
    world.revoke(cap);
    assert!(bytes(&clone) == before && bytes(&world.ledger) != before);
}

#[test]
fn a_damaged_snapshot_or_an_unknown_version_is_a_clear_error() {
    let good = bytes(&World::new().ledger);
    for at in 0..good.len() {
        let mut flipped = good.clone();
        flipped[at] ^= 1;
        let kind = |bad: &[u8]| Ledger::read_from(bad).err().unwrap().kind();
        let is_unknown = u32::from_le_bytes(flipped[8..12].try_into().unwrap()) > FORMAT.into();
        let expected = if is_unknown { ErrorKind::Unsupported } else { ErrorKind::InvalidData };
        assert_eq!((kind(&flipped), kind(&good[..at])), (expected, ErrorKind::InvalidData));
    }
    let mut older = good.clone();
    older[8] = 5;
    assert_eq!(Ledger::read_from(&older[..]).err().unwrap().kind(), ErrorKind::InvalidData);
    let mut newer = good;
    newer[8] = FORMAT + 1;
    let error = Ledger::read_from(&newer[..]).err().unwrap().to_string();
    assert!(error.contains(&format!("has format {}", FORMAT + 1)), "{error}");
}

#[test]
fn a_part_that_is_missing_reads_as_empty_and_an_unknown_one_is_refused() {
    let ledger = Ledger::found(GroupId([7; 16]), key("admin"), name("admin"));
    let good = bytes(&ledger);
    let (head, state) = (&good[..12], &good[12..good.len() - 32]);
    let (state, length) = state.split_last_chunk().unwrap();
    let (parts, table) = state.split_at(state.len() - u32::from_le_bytes(*length) as usize);
    let (rules, lengths): (u8, Vec<(u16, usize)>) = postcard::from_bytes(table).unwrap();
    let read = |parts: &[u8], lengths: &[(u16, usize)]| {
        let table = postcard::to_stdvec(&(rules, lengths)).unwrap();
        let state = [parts, &table, &(table.len() as u32).to_le_bytes()].concat();
        Ledger::read_from(&[head, &state, blake3::hash(&state).as_bytes()].concat()[..])
    };
    // The last part is the totals, which are all zero.
    let ((_, last), others) = lengths.split_last().unwrap();
    assert!(bytes(&read(&parts[..parts.len() - last], others).unwrap()) == good);
    let error = read(&[parts, &[0]].concat(), &[&lengths[..], &[(127, 1)]].concat()).err().unwrap();
    assert!(error.kind() == ErrorKind::Unsupported && error.to_string().contains("part 127"));
}

#[test]
fn a_writer_that_fills_up_is_reported_with_its_own_error() {
    let fault = World::new().ledger.write_to(&mut [0; 100][..]).unwrap_err();
    assert_eq!(fault.kind(), ErrorKind::WriteZero);
}

#[test]
fn a_restored_group_keeps_devices_and_shares_but_no_capability_or_invitation() {
    let mut world = World::new();
    let old = world.grant("ann", 50);
    world.refill("p0", report(old, 0, 0, 3));
    world.ok("admin", invite("dee"));
    let mut world = World::on(world.ledger.restored_as(GroupId([8; 16]), |_| true));
    assert_eq!(world.ledger.admission(key("admin")), Admission::Admin);
    assert!(world.ask("dee", Command::Join { secret: key("dee").0 }).is_err());
    world.start("p0", place(0, 0, 0)).unwrap();
    let new = world.grant("ann", 50);
    assert_eq!(world.refill("p0", report(old, 0, 0, 1)), (0, Unknown));
    assert_eq!(world.refill("p0", report(new, 0, 0, 1)), (1, Open));
}

#[test]
fn a_replica_that_has_built_many_records_gets_an_equal_copy_of_its_leaders_ledger() {
    let mut world = World { checked: false, ..World::new() };
    let cap = world.grant("ann", 1_000);
    world.submit("owner", world.next_request(), grant(issue(&["cy"; 20_000], 1))).1.unwrap_err();
    for served in 0.. {
        world.propose();
        // The leader runs ahead of the entry that commits.
        let batch = world.next_batch(world.runs["p0"], vec![report(cap, served, 0, served + 1)]);
        world.leader.refill(key("p0"), &batch, &mut world.out);
        world.commit_one();
        if let Some(replayed) = &world.replaced {
            return assert!(bytes(replayed) == bytes(&world.ledger));
        }
        assert!(served < 100, "no copy came");
    }
}

#[test]
fn a_command_that_is_repeated_across_a_later_switch_of_format_applies_once() {
    let mut world = World::new();
    let cap = world.grant("ann", 100);
    let (request, top_up) = (world.next_request(), Command::TopUp { cap, reads: 5 });
    let first = world.send("owner", request, &top_up);
    let (position, by) = (request.floor + 10, key("owner"));
    let mut ledger = world.ledger.clone();
    ledger.begin_epoch_of(FORMAT + 1, position);
    let repeat =
        countdown_ledger::Request { position, at_unix_ms: 0, by, id: request, command: top_up };
    assert_eq!(ledger.command(&repeat), first);
    assert_eq!(view(&ledger, cap).units.granted, 105);
}
