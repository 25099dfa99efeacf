//! Searches of replica recovery. `--nocapture` shows their sizes.

use countdown_models::recovery::{Bounds, NOTHING_LOST, Recovery, Shortcut};
use countdown_models::{counterexample, verify};

const ONE_OLD_DISK: Bounds = Bounds { writes: 1, elections: 1, old_disks: 1, reboots: 0 };
const TWO_OLD_DISKS: Bounds = Bounds { old_disks: 2, ..ONE_OLD_DISK };

fn plain(replicas: usize, bounds: Bounds) -> Recovery {
    Recovery { replicas, bounds, trusts_old_disks: false, shortcut: Shortcut::Off }
}

fn holds(replicas: usize, bounds: Bounds) {
    let states = verify(plain(replicas, bounds));
    println!("{states} states of {replicas} replicas within {bounds:?}");
}

#[test]
fn three_replicas_lose_nothing_to_an_old_disk() {
    holds(3, Bounds { writes: 2, elections: 3, ..ONE_OLD_DISK });
}

#[test]
fn three_replicas_lose_nothing_when_a_reboot_leaves_no_trusted_majority() {
    holds(3, Bounds { reboots: 1, ..ONE_OLD_DISK });
}

#[test]
fn five_replicas_lose_nothing_to_two_old_disks() {
    holds(5, Bounds { writes: 0, ..TWO_OLD_DISKS });
}

#[test]
#[ignore = "a long search"]
fn five_replicas_lose_nothing_to_two_old_disks_with_a_write_under_way() {
    holds(5, TWO_OLD_DISKS);
}

#[test]
#[ignore = "a long search"]
fn three_replicas_lose_nothing_when_all_restart_at_once() {
    holds(3, Bounds { reboots: 2, ..ONE_OLD_DISK });
}

#[test]
fn voting_with_an_old_disk_is_caught() {
    for (replicas, bounds) in [(3, ONE_OLD_DISK), (5, TWO_OLD_DISKS)] {
        let model = Recovery { trusts_old_disks: true, ..plain(replicas, bounds) };
        let steps = counterexample(model, NOTHING_LOST).expect("the bug is found");
        println!("{replicas} replicas lose an entry in {} steps", steps.len());
    }
}

#[test]
fn a_follower_that_sees_a_commit_for_itself_loses_nothing() {
    for bounds in [Bounds { elections: 2, ..ONE_OLD_DISK }, Bounds { reboots: 1, ..ONE_OLD_DISK }] {
        let states = verify(Recovery { shortcut: Shortcut::On, ..plain(3, bounds) });
        println!("{states} states with the shortcut within {bounds:?}");
    }
}

#[test]
fn the_late_word_of_a_leader_that_lost_its_disk_is_caught() {
    let bounds = Bounds { reboots: 1, ..ONE_OLD_DISK };
    let model = Recovery { shortcut: Shortcut::WithoutTickets, ..plain(3, bounds) };
    let steps = counterexample(model, NOTHING_LOST).expect("the bug is found");
    println!("without tickets an entry is lost in {} steps: {steps:?}", steps.len());
}
