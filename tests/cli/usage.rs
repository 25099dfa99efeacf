//! What works with no group: the demo, help, and mistakes in usage.

use std::fs;

use serde_json::Value;

use crate::common::{Ran, Sandbox};

#[test]
fn the_demo_leaks_no_more_than_its_receipt_says_and_leaves_nothing_behind() {
    let sandbox = Sandbox::new();
    fs::create_dir(sandbox.path("tmp")).unwrap();
    let mut demo = sandbox.device("default").command("demo --json");
    let ran = Ran::of(demo.env("TMPDIR", sandbox.path("tmp")), "");
    assert_eq!(ran.code, 0, "{}", ran.stderr);

    let figures: Value = serde_json::from_slice(&ran.stdout).unwrap();
    let figure = |key: &str| figures[key].as_u64().unwrap();
    assert!(figure("reads_before") > 0);
    assert!(figure("leaked") <= figure("outstanding") && figure("outstanding") <= 64);
    assert_eq!(fs::read_dir(sandbox.path("tmp")).unwrap().count(), 0);
    assert_eq!(fs::read_dir(sandbox.path(".")).unwrap().count(), 1);
}

#[test]
fn the_version_names_the_release_and_the_wire() {
    let printed = Sandbox::new().device("new").ok("--version");
    let release = printed.split(' ').nth(1).unwrap();
    assert!(release != "0.1.0" && include_str!("../../CHANGELOG.md").contains(release));
    assert!(printed.ends_with(&format!("(wire {})", countdown_wire::protocol())), "{printed}");
}

#[test]
fn bad_usage_exits_with_2_and_is_json_when_asked() {
    let sandbox = Sandbox::new();
    let device = sandbox.device("new");
    for line in [
        "grant reel --to a --reads 0",
        "grant reel --to a",
        "grant reel --reads 1",
        "grant reel --to a --reads 1 --passes 1",
        "grant reel --to-from absent --reads 1",
        "revoke",
        "grantor init nonsense",
        "frobnicate",
    ] {
        assert!(device.refused(2, line).starts_with("error: "), "{line}");
        let error: Value =
            serde_json::from_str(&device.refused(2, &format!("--json {line}"))).unwrap();
        assert_eq!(error["outcome"], "bad_input", "{line}");
    }
}

#[test]
fn a_device_that_has_not_joined_is_told_to() {
    let sandbox = Sandbox::new();
    assert!(sandbox.device("new").refused(2, "caps").contains("join"));
}

#[test]
fn a_device_keeps_its_key() {
    let sandbox = Sandbox::new();
    let key = sandbox.device("one").ok("id");
    assert_eq!(sandbox.device("one").json("id")["key"], key);
    assert_ne!(sandbox.device("two").ok("id"), key);
}

#[test]
fn the_manual_and_the_completions_name_every_command() {
    let sandbox = Sandbox::new();
    let (help, completions) =
        ["--help", "completions bash"].map(|l| sandbox.device("new").ok(l)).into();
    let listed = help.lines().skip_while(|line| *line != "Commands:").skip(1);
    let commands: Vec<&str> = listed.map_while(|line| line.split_whitespace().next()).collect();
    assert!(commands.contains(&"top-up"));
    for command in commands {
        assert!(
            include_str!("../../docs/commands.md").contains(&format!("`{command}")),
            "{command}"
        );
        assert!(completions.contains(command), "{command}");
    }
}
