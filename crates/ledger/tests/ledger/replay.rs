//! A replica's state follows from the log alone, and not from its build's words or Unicode tables.

use countdown_ledger::Steps;
use countdown_model::command::{Command, Version};
use countdown_model::limits::COMMAND_BYTES;
use countdown_model::{Hash, Name, Refusal, SharePath};

use crate::world::*;

/// Commits what the leader has decided, as a leader of another build would have logged it.
fn commit_as(world: &mut World, own: &str, other: &str) {
    world.propose();
    let steps = world.uncommitted.pop_front().unwrap();
    let mut encoded = steps.encoded.to_vec();
    let at = encoded.windows(own.len()).position(|bytes| bytes == own.as_bytes());
    encoded[at.expect("the log holds it")..][..own.len()].copy_from_slice(other.as_bytes());
    world.ledger.replay(&Steps { encoded: encoded.into(), ..steps }).unwrap();
    world.elect();
}

fn publish(share: Name) -> Command {
    Command::Publish { share, version: Version { root: Hash([2; 32]), files: 1, bytes: 1 } }
}

#[test]
fn a_refusal_is_remembered_in_the_words_of_the_leader_that_gave_it() {
    let mut world = World::new();
    let (id, command) = (world.next_request(), grant(issue(&["nobody"], 1)));
    let first = world.submit("owner", id, command.clone()).1.unwrap_err().to_string();
    commit_as(&mut world, "check the name", "CHECK THE NAME");
    world.admit("nobody");
    let repeat = world.send("owner", id, &command).unwrap_err().to_string();
    assert_eq!(repeat, first.replace("check the name", "CHECK THE NAME"));
}

#[test]
fn a_name_that_the_leader_admitted_stands_whatever_a_replicas_tables_say() {
    // One looks like `reel` here, one is no letter yet, and one is not in NFC.
    for other in ["r\u{435}el", "r\u{378}el", "re\u{301}l"] {
        let mut world = World::new();
        world.submit("owner", world.next_request(), publish(name("12345"))).1.unwrap();
        commit_as(&mut world, "12345", other);
        let stored = countdown_ledger::Ledger::read_from(&bytes(&world.ledger)[..]).unwrap();
        assert_eq!(stored.totals().shares, 2, "{other}");

        let sent = Name::try_from(format!("{other}2")).unwrap();
        assert!(matches!(world.ask("owner", publish(sent)), Err(Refusal::BadInput(_))), "{other}");
    }
}

#[test]
fn names_and_paths_are_read_as_they_were_written() {
    let text = postcard::to_stdvec("e\u{301}\u{f43}").unwrap();
    let (name, path): (Name, SharePath) =
        (postcard::from_bytes(&text).unwrap(), postcard::from_bytes(&text).unwrap());
    assert_eq!(postcard::to_stdvec(&(name, path)).unwrap(), text.repeat(2));
    for bad in ["", "..", "a/b", "a b", "a\u{1b}", "a\u{9b}", "a\u{202e}"] {
        assert!(Name::try_from(bad.to_owned()).is_err(), "{bad:?}");
    }
}

#[test]
fn a_command_that_is_too_large_for_the_log_stays_out_of_it() {
    let (mut world, long) = (World::new(), "a".repeat(64));
    let command = grant(issue(&vec![&long[..]; COMMAND_BYTES / 64], 1));
    let result = world.submit("owner", world.next_request(), command).1;
    assert_eq!(result, Err(Refusal::over_limit("bytes in a command", COMMAND_BYTES)));
    assert!(world.leader.uncommitted_bytes() < 1_000);
    world.commit();
}

#[test]
fn names_that_are_shown_alike_in_a_right_to_left_script_are_one() {
    let mut world = World::new();
    world.admit("שרת-1");
    world.ok("owner", publish(name("1-שרת")));
    // The names that are taken must be known after a restart too.
    let mut world =
        World::on(countdown_ledger::Ledger::read_from(&bytes(&world.ledger)[..]).unwrap());
    world.position = 1_000;
    for command in [invite("1-שרת"), publish(name("שרת-1"))] {
        assert!(world.ask("admin", command).unwrap_err().to_string().contains("looks like"));
    }
    ["שרת-2", "תרש-1", "שרת-12", "שרת-21"].into_iter().for_each(|device| world.admit(device));
}
