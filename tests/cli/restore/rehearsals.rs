//! A restore that is rehearsed in a copy of a home costs the real group nothing.

use std::fs;
use std::os::unix::fs::MetadataExt;

use super::sharing_again::{FIRST, SECOND, shell, with_a_share};
use crate::common::{Device, Process, Sandbox, eventually, write};
use crate::hosts::{endpoints, start_grantors};

/// Restores `backup` in a copy of the administrator's home. Gives that, and the new grantors.
fn rehearse(sandbox: &Sandbox) -> (Device<'_>, Vec<Process>) {
    let (admin, rehearser) = (sandbox.device("admin"), sandbox.device("rehearser"));
    shell(sandbox, &format!("cp -aT {} {}", admin.home.display(), rehearser.home.display()));
    let grantors = start_grantors(sandbox, &admin, 151..154);
    let endpoints = endpoints(&grantors);
    rehearser.ok(&format!("grantor restore backup {endpoints} --trust admin --leave-group"));
    (rehearser, grantors)
}

#[test]
fn a_store_behind_a_link_obeys_only_the_group_of_its_own_home() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
    let home = admin.home.display();
    shell(&sandbox, &format!("mkdir disk; ln -sT $PWD/disk {home}/mirrors"));
    let share = "share show --name show";
    write(sandbox.path("show/cut"), "first take");
    partner.ok(share);
    admin.ok("mirror allow partner");
    partner.ok("mirror add show --to admin");
    let cap = partner.ok("grant show --to partner --reads 99");
    write(sandbox.path("show/cut"), "second take");
    partner.ok(&format!("{share} --wait"));
    group.back_up();
    drop(serving);

    let (rehearser, _grantors) = rehearse(&sandbox);
    shell(&sandbox, "cp -a show trial");
    rehearser.ok("share trial --name show");
    rehearser.ok("prune show --keep 1");
    rehearser.ok("unshare show");
    shell(&sandbox, "grep -rq 'first take' disk; test -e disk/show/newest/cut");
    let serving = [admin.start("serve"), partner.start("serve")];
    assert_eq!(partner.once_available(&format!("cat {cap} cut")).stdout, b"first take");

    drop(serving);
    group.restore(" --trust-all", &[&partner]);
    let _serving = [admin.start("serve"), partner.start("serve")];
    write(sandbox.path("show/cut"), "third take");
    partner.ok(&format!("{share} --wait"));
    partner.ok("prune show --keep 1");
    shell(&sandbox, "! grep -rq 'first take' disk");
}

#[test]
fn a_real_restore_goes_by_the_record_from_before_the_rehearsal() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, _], serving) = with_a_share(&sandbox);
    drop(serving);
    group.back_up();
    write(sandbox.path("reel/cut"), "second");
    admin.ok(FIRST);
    let (rehearser, _grantors) = rehearse(&sandbox);
    write(sandbox.path("reel/budget"), "secret");
    rehearser.ok(&format!("{FIRST} --exclude budget"));
    group.back_up();
    group.restore(" --trust-all", &[]);
    write(sandbox.path("reel/cut"), "third");
    admin.ok(&format!("{FIRST} --path cut"));
    assert_eq!(admin.json(FIRST)["files"], 4);
}

#[test]
fn what_a_killed_get_has_written_is_not_published_in_the_real_group() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, _], serving) = with_a_share(&sandbox);
    drop(serving);
    group.back_up();
    let (rehearser, _grantors) = rehearse(&sandbox);
    let version = admin.json(FIRST)["version"].clone();
    shell(&sandbox, "cp -a reel copy; printf trial > copy/1");
    rehearser.ok(SECOND);
    let _serving = rehearser.start("serve");
    let cap = rehearser.ok("grant reel --to admin --reads 9999");
    // The download stops where it would write the record, as a reader holds that.
    let lock = fs::File::open(sandbox.path("reel/.countdown/reel/lock")).unwrap();
    lock.lock_shared().unwrap();
    let mut get = Process::spawn(&mut rehearser.command(&format!("get {cap} reel --replace")));
    let inode = format!(":{} ", lock.metadata().unwrap().ino());
    eventually("the download waits for the record", || {
        let locks = fs::read_to_string("/proc/locks").unwrap();
        locks.lines().any(|it| it.contains("->") && it.contains(&inode)).then_some(())
    });
    get.kill();
    drop(lock);
    assert_eq!(admin.json(FIRST)["version"], version);
}
