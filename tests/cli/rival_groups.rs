//! What `status` says when grantors disagree on who the members are.

use std::fs;

use crate::common::{Process, Sandbox, copy_folder, eventually};
use crate::hosts::endpoints;

/// A copy from when the group had one member names no other, so it is past what recovery can tell.
#[test]
fn status_fails_while_two_groups_of_members_each_have_a_leader() {
    let sandbox = Sandbox::new();
    let admin = sandbox.device("admin");
    let run = format!("grantor run --listen 127.0.9.1:0 --founder {}", admin.ok("id"));
    let mut grantors = ["first", "b", "c", "d", "e"].map(|name| sandbox.device(name).start(&run));
    admin.ok(&format!("grantor init {}", endpoints(&grantors[..3])));
    let change = |verb: &str, grantors: &[Process]| {
        for grantor in grantors.chunks(1) {
            let line = format!("grantor {verb} {}", endpoints(grantor));
            assert_eq!(admin.once_available(&line).code, 0);
        }
    };
    change("remove", &grantors[1..3]);
    let roster = || fs::read_to_string(sandbox.path("homes/first/group.json")).unwrap();
    eventually("a roster of one", || (roster().matches("127.0.9.1").count() == 1).then_some(()));
    let (home, copy) = (sandbox.path("homes/first"), sandbox.path("copy"));
    assert!(grantors[0].stop());
    copy_folder(&home, &copy);
    grantors[0] = sandbox.device("first").start("grantor run");
    change("add", &grantors[3..]);
    admin.ok("status");

    assert!(grantors[0].stop());
    fs::remove_dir_all(&home).unwrap();
    copy_folder(&copy, &home);
    grantors[0] = sandbox.device("first").start("grantor run");
    let status = eventually("two leaders", || {
        let status = admin.run("status");
        (String::from_utf8_lossy(&status.stdout).matches(" leader ").count() == 2).then_some(status)
    });
    assert_eq!(status.code, 6);
    assert!(status.stderr.contains("lead different groups of members"), "{}", status.stderr);
}
