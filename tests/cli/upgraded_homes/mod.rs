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

fn carry_on(release: &str) {
    let sandbox = Sandbox::new();
    // The homes name their folders and ports, so the story needs `/mnt` and a network of its own.
    let mut story = sandbox.command("unshare");
    story.args(["-Urmnpf", "--kill-child", "--mount-proc", "sh", "-ec"]);
    story.args([r#"mount --bind . /mnt; cd /mnt; "$@""#, "-", &format!("{HERE}/carry-on.sh")]);
    let ran = Ran::of(story.args([BINARY, &format!("{HERE}/release-{release}.tar.gz")]), "");
    assert_eq!(ran.code, 0, "{}", ran.stderr);
}
