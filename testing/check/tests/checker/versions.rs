//! A version each second, of which 6 is sent as the vendor is revoked and 7 afterwards.

use countdown_check::record::Delegation;
use countdown_check::scenario::Check::VersionsNamed;
use countdown_check::{SECOND, Size};

use crate::perfect::*;

fn following() -> Run {
    let scenario = SCENARIO.replace("checks = [", "checks = [\"versions_named\",");
    let mut run = Run::of(&format!("publish_every_s = 1\n{scenario}"), Size::Small);
    for number in 2..=run.plan.versions() {
        let sent = run.plan.version_due(number);
        run.record.versions.published.insert(number, (sent, Some(sent + 2_000)));
    }
    run.record.versions.delivered.extend([(REVOKED, (1, 6)), (KEPT, (2, 10))]);
    run
}

#[test]
fn a_version_from_after_the_revocation_or_from_nowhere_fails() {
    following().fails(&[]);
    for (cap, number) in [(REVOKED, 7), (KEPT, 11)] {
        let mut run = following();
        run.record.versions.on_delivered(cap, number, 9 * SECOND);
        run.fails(&[VersionsNamed]);
    }
}

#[test]
fn a_version_that_was_replaced_before_the_issue_fails() {
    for (sent, wrongs) in [(2 * SECOND + 2_000, &[][..]), (2 * SECOND + 2_001, &[VersionsNamed])] {
        let mut run = following();
        let made = Delegation { cap: KEPT, parent: Some(0), count: 1, sent, made: sent + 1 };
        run.record.delegations.push(made);
        run.fails(wrongs);
    }
}

#[test]
fn a_read_that_goes_back_fails() {
    let mut run = following();
    run.record.versions.went_back = 1;
    run.fails(&[VersionsNamed]);
}

#[test]
fn only_the_first_file_of_a_shot_changes_and_it_does_so_in_every_version() {
    let plan = following().plan;
    let bytes = |file, version| {
        let mut bytes = [0; 16];
        plan.fill(file, version, 3, &mut bytes);
        bytes
    };
    assert!(bytes(0, 1) != bytes(0, 2) && bytes(0, 2) != bytes(0, 3));
    assert_eq!(bytes(1, 1), bytes(1, 2));
}
