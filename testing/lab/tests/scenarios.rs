//! What the lab does with a scenario before it starts the product.
//!
//! The root package's test of this name plays scenarios. Since the two share a name,
//! `cargo test --test scenarios` builds both programs.

use std::fs;
use std::process::Command;

#[test]
fn an_unknown_key_is_an_error_that_names_it() {
    let folder = tempfile::tempdir().unwrap();
    let (scenario, out) = (folder.path().join("typo.toml"), folder.path().join("out"));
    let studio = include_str!("../../../scenarios/short/studio.toml");
    fs::write(&scenario, format!("warmpu_s = 1\n{studio}")).unwrap();
    let mut lab = Command::new(env!("CARGO_BIN_EXE_countdown-lab"));
    let output = lab.arg("run").arg(scenario).arg("--out").arg(out).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("warmpu_s"));
}

#[test]
fn plan_refuses_what_cannot_be_played() {
    let folder = tempfile::tempdir().unwrap();
    let scenario = folder.path().join("impossible.toml");
    let studio = include_str!("../../../scenarios/short/studio.toml");
    for (from, to, why) in [
        ("events = [", "events = [{ at_s = 99, do = 'pause', target = 'servers' },", "never falls"),
        (" copies = 2", " copies = 99", "more copies"),
        ("burst = 4", "start_s = 99", "after the load's end"),
    ] {
        fs::write(&scenario, studio.replacen(from, to, 1)).unwrap();
        let mut lab = Command::new(env!("CARGO_BIN_EXE_countdown-lab"));
        let output = lab.arg("plan").arg(&scenario).output().unwrap();
        assert_eq!(output.status.code(), Some(2), "{why}");
        assert!(String::from_utf8_lossy(&output.stderr).contains(why), "{output:?}");
    }
}
