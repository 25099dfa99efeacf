//! The changelog's steps of an upgrade, and the package's part in them.

use std::os::unix::fs::symlink;

use crate::common::{BINARY, Ran, Sandbox, write};

const CHECKOUT: &str = env!("CARGO_MANIFEST_DIR");

/// A checkout has no earlier program. Before a release, run the script with the last one's.
#[test]
fn the_steps_lose_and_expose_nothing_forwards_or_back() {
    let sandbox = Sandbox::new();
    let mut script = sandbox.command(format!("{CHECKOUT}/scripts/rehearse-upgrade"));
    let ran = Ran::of(script.args([BINARY, BINARY]), "");
    assert_eq!(ran.code, 0, "{}", ran.stderr);
}

#[test]
fn no_step_since_release_0_5_publishes_or_deletes_a_version() {
    let (releases, _) = include_str!("../../CHANGELOG.md").split_once("\n## 0.5.0").unwrap();
    let steps = releases.lines().filter(|line| line.starts_with(|it: char| it.is_ascii_digit()));
    let steps = String::from_iter(steps);
    assert!(steps.contains("Install"), "{steps}");
    for command in ["`share", "`countdown share", "`prune", "`unshare"] {
        assert!(!steps.contains(command), "a step runs {command}`");
    }
}

#[test]
fn the_package_refuses_a_host_where_another_program_would_run_in_its_place() {
    const PROGRAM: &str = "usr/local/bin/countdown";
    const UNIT: &str = "etc/systemd/system/countdown-peer.service";
    let install = |host: &Sandbox| {
        let mut script = host.command(format!("{CHECKOUT}/dist/debian/preinst"));
        let root = host.path(".").canonicalize().unwrap();
        Ran::of(script.arg("install").env("DPKG_ROOT", root), "")
    };
    for (file, text, is_refused) in [
        (PROGRAM, "release 0.5", true),
        (UNIT, "ExecStart=/usr/local/bin/countdown serve", true),
        (UNIT, "ExecStart=countdown serve --metrics 127.0.0.1:9100", false),
    ] {
        let host = Sandbox::new();
        write(host.path(file), text);
        let ran = install(&host);
        assert_eq!((ran.code != 0, ran.stderr.contains(file)), (is_refused, is_refused), "{ran:?}");
    }

    let host = Sandbox::new();
    ["usr/bin/countdown", "usr/local/bin/other"].iter().for_each(|it| write(host.path(it), ""));
    symlink("../../bin/countdown", host.path(PROGRAM)).unwrap();
    assert_eq!(install(&host).code, 0, "a link to the package's program shadows nothing");
}
