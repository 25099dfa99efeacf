//! The homes and folders of a cluster that an earlier release was killed in: an owner that receives, a
//! full and an on-demand mirror, a portal, and a holder amid a download and a delivery.

use crate::common::{BINARY, Ran, Sandbox};

const HERE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/upgraded_homes");

#[test]
fn every_role_carries_on_from_what_release_0_6_stored() {
    carry_on("0.6");
}

#[test]
fn every_role_carries_on_from_what_release_0_7_stored() {
    carry_on("0.7");
}

#[test]
fn every_role_carries_on_from_what_release_0_8_stored() {
    carry_on("0.8");
}

#[test]
fn artists_carry_on_from_the_copies_and_history_of_release_0_8() {
    play("editing.sh", "editing-0.8.tar.gz");
}

fn carry_on(release: &str) {
    play("carry-on.sh", &format!("release-{release}.tar.gz"));
}

fn play(script: &str, archive: &str) {
    let sandbox = Sandbox::new();
    // The homes name their folders and ports, so the story needs `/mnt` and a network of its own.
    let mut story = sandbox.command("unshare");
    story.args(["-Urmnpf", "--kill-child", "--mount-proc", "sh", "-ec"]);
    story.args([r#"mount --bind . /mnt; cd /mnt; "$@""#, "-", &format!("{HERE}/{script}")]);
    let ran = Ran::of(story.args([BINARY, &format!("{HERE}/{archive}")]), "");
    assert_eq!(ran.code, 0, "{}", ran.stderr);
}

#[test]
fn a_draft_does_not_replace_a_fix_that_0_6_fetched_into_a_folder_that_0_7_shared() {
    share_a_draft_in(&["copy"]);
}

#[test]
fn nor_once_the_group_has_forgotten_who_published_the_fix() {
    share_a_draft_in(&["copy", "--late"]);
}

#[test]
fn nor_one_in_a_plain_copy_of_a_mirrors_tree_of_0_7() {
    share_a_draft_in(&["tree"]);
}

fn share_a_draft_in(how: &[&str]) {
    let sandbox = Sandbox::new();
    let mut story = sandbox.command("bash");
    let ran =
        Ran::of(story.args([&format!("{HERE}/two-upgrades.sh"), "play", BINARY]).args(how), "");
    assert_eq!(ran.code, 0, "{ran:?}");
}
