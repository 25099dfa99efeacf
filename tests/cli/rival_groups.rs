//! A group that has had one grantor, and an old copy of that grantor's home.

use std::fs;

use crate::common::{Device, Process, Sandbox, copy_folder, eventually};
use crate::hosts::endpoints;

/// Five grantors run, and only `first` is left in the group. Its home is copied as it is now.
struct Shrunk {
    grantors: [Process; 5],
    run: String,
    sandbox: Sandbox,
}

impl Shrunk {
    fn new() -> Self {
        let sandbox = Sandbox::new();
        let admin = sandbox.device("admin");
        let run = format!("grantor run --founder {}", admin.ok("id"));
        let start = |name| sandbox.device(name).start(&format!("{run} --listen 127.0.9.1:0"));
        let grantors = ["first", "b", "c", "d", "e"].map(start);
        admin.ok(&format!("grantor init {}", endpoints(&grantors[..3])));
        let mut group = Self { grantors, run, sandbox };
        group.change("remove", 1);
        assert!(group.change("remove", 2).contains("one grantor is left"));

        let home = group.sandbox.path("homes/first");
        let roster = || fs::read_to_string(home.join("group.json")).unwrap();
        eventually("a roster of one", || {
            (roster().matches("127.0.9.1").count() == 1).then_some(())
        });
        assert!(group.grantors[0].stop());
        copy_folder(&home, &group.sandbox.path("copy"));
        group.grantors[0] = group.sandbox.device("first").start(&group.run);
        group
    }

    fn admin(&self) -> Device<'_> {
        self.sandbox.device("admin")
    }

    /// Returns the command's notes.
    fn change(&self, verb: &str, grantor: usize) -> String {
        let line = format!("grantor {verb} {}", endpoints(&self.grantors[grantor..=grantor]));
        let ran = self.admin().once_available(&line);
        assert_eq!(ran.code, 0, "{}", ran.stderr);
        ran.stderr
    }

    fn grow(&self) {
        self.change("add", 3);
        self.change("add", 4);
        self.admin().ok("status");
    }

    fn start_from_the_copy(&mut self, options: &str) {
        let home = self.sandbox.path("homes/first");
        assert!(self.grantors[0].stop());
        fs::remove_dir_all(&home).unwrap();
        copy_folder(&self.sandbox.path("copy"), &home);
        self.grantors[0] = self.sandbox.device("first").start(&format!("{}{options}", self.run));
    }

    fn await_wait(&self) {
        eventually("a sole voter that waits", || {
            let status = self.admin().run("status").stdout;
            String::from_utf8_lossy(&status).contains("only voter").then_some(())
        });
    }
}

/// The copy names no other member, so a false `--vouch` is past what recovery can tell.
#[test]
fn status_fails_while_two_groups_of_members_each_have_a_leader() {
    let mut group = Shrunk::new();
    group.grow();
    group.start_from_the_copy(" --vouch");
    let status = eventually("two leaders", || {
        let status = group.admin().run("status");
        (String::from_utf8_lossy(&status.stdout).matches(" leader ").count() == 2).then_some(status)
    });
    assert_eq!(status.code, 6);
    assert!(status.stderr.contains("lead different groups of members"), "{}", status.stderr);
}

#[test]
fn the_copy_waits_until_its_founder_names_the_later_members() {
    let mut group = Shrunk::new();
    group.grow();
    group.start_from_the_copy("");
    group.await_wait();
    assert!(!group.change("add", 0).contains("your word"));
    eventually("a sound group", || (group.admin().run("status").code == 0).then_some(()));
}

#[test]
fn a_founder_that_has_seen_later_entries_cannot_vouch_for_the_copy() {
    let mut group = Shrunk::new();
    group.admin().ok("invite later");
    group.start_from_the_copy("");
    group.await_wait();
    let added = group.admin().run(&format!("grantor add {}", endpoints(&group.grantors[..1])));
    assert_eq!(added.code, 4);
    assert!(added.stderr.contains("folder is old"), "{}", added.stderr);
}

#[test]
fn a_founder_is_told_when_its_word_was_taken() {
    let mut group = Shrunk::new();
    assert!(group.grantors[0].stop());
    group.sandbox.device("first").ok("grantor prepare-move");
    group.grantors[0] = group.sandbox.device("first").start(&group.run);
    group.await_wait();
    assert!(group.change("add", 0).contains("taken your word"));
    group.admin().ok("status");
}
