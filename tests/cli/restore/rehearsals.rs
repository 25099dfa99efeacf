//! A restore that is rehearsed in a copy of a home costs the real group nothing.

use std::fs;
use std::os::unix::fs::MetadataExt;

use super::Group;
use super::sharing_again::{FIRST, SECOND, shell, with_a_share};
use crate::common::{Device, Process, Sandbox, eventually, write};
use crate::hosts::{endpoints, start_grantors};

const SHOW: &str = "share show --name show";
const HOME_MARK: &str = "disk/show/.countdown-store/home";

/// Restores `backup` in a copy of the administrator's home. Gives that, and the new grantors.
fn rehearse(sandbox: &Sandbox) -> (Device<'_>, Vec<Process>) {
    let (admin, rehearser) = (sandbox.device("admin"), sandbox.device("rehearser"));
    shell(sandbox, &format!("cp -aT {} {}", admin.home.display(), rehearser.home.display()));
    let grantors = start_grantors(sandbox, &admin, 151..154);
    let endpoints = endpoints(&grantors);
    rehearser.ok(&format!("grantor restore backup {endpoints} --trust admin --leave-group"));
    (rehearser, grantors)
}

/// `admin` mirrors `show` in `disk`, which has the only copy of the version that the capability names.
fn with_a_linked_store(sandbox: &Sandbox) -> (Group<'_>, [Device<'_>; 2], String) {
    let (mut group, [admin, partner], _serving) = with_a_share(sandbox);
    let home = admin.home.display();
    shell(sandbox, &format!("mkdir disk; ln -sT $PWD/disk {home}/mirrors"));
    write(sandbox.path("show/cut"), "first take");
    partner.ok(SHOW);
    admin.ok("mirror allow partner");
    partner.ok("mirror add show --to admin");
    let cap = partner.ok("grant show --to partner --reads 99");
    write(sandbox.path("show/cut"), "second take");
    partner.ok(&format!("{SHOW} --wait"));
    group.back_up();
    (group, [admin, partner], cap)
}

/// Rehearses deletions, and gives the real group's servers once those have read under `cap`.
fn assert_store_outlasts_a_rehearsal(sandbox: &Sandbox, cap: &str) -> [Process; 2] {
    let (rehearser, _grantors) = rehearse(sandbox);
    shell(sandbox, "cp -a show trial");
    rehearser.ok("share trial --name show");
    rehearser.ok("prune show --keep 1");
    rehearser.ok("unshare show");
    shell(sandbox, "grep -rq 'first take' disk; test -e disk/show/newest/cut");
    let [admin, partner] = ["admin", "partner"].map(|it| sandbox.device(it));
    let serving = [admin.start("serve"), partner.start("serve")];
    assert_eq!(partner.once_available(&format!("cat {cap} cut")).stdout, b"first take");
    serving
}

/// After a real restore, the mirror copies into its store and prunes it with no further step.
fn assert_store_follows_a_restore(sandbox: &Sandbox, mut group: Group) {
    let [admin, partner] = ["admin", "partner"].map(|it| sandbox.device(it));
    group.restore(" --trust-all", &[&partner]);
    let _serving = [admin.start("serve"), partner.start("serve")];
    write(sandbox.path("show/cut"), "third take");
    partner.ok(&format!("{SHOW} --wait"));
    partner.ok("prune show --keep 1");
    shell(sandbox, "! grep -rq 'first take' disk");
}

#[test]
fn a_store_behind_a_link_obeys_only_the_group_of_its_own_home() {
    let sandbox = Sandbox::new();
    let (group, _, cap) = with_a_linked_store(&sandbox);
    drop(assert_store_outlasts_a_rehearsal(&sandbox, &cap));
    assert_store_follows_a_restore(&sandbox, group);
}

/// The store has last recorded its home at the place of the device `former`, or not at all.
fn assert_store_stays_with_its_group(former: Option<&str>) {
    let sandbox = Sandbox::new();
    let (group, [admin, partner], cap) = with_a_linked_store(&sandbox);
    shell(&sandbox, &format!("rm {HOME_MARK}"));
    if let Some(former) = former.map(|it| sandbox.device(it)) {
        let (home, place) = (admin.home.display(), former.home.display());
        shell(&sandbox, &format!("mv -T {home} {place}"));
        let serving = former.start("serve");
        eventually("the home is recorded", || sandbox.path(HOME_MARK).exists().then_some(()));
        partner.ok("mirror verify show");
        drop(serving);
        shell(&sandbox, &format!("mv -T {place} {home}"));
    }
    let serving = assert_store_outlasts_a_rehearsal(&sandbox, &cap);
    partner.ok("mirror verify show");
    drop(serving);
    assert_store_follows_a_restore(&sandbox, group);
}

#[test]
fn a_store_whose_recorded_home_is_gone_stays_with_its_group() {
    assert_store_stays_with_its_group(Some("former"));
}

/// As on another machine.
#[test]
fn a_store_stays_with_its_group_though_a_copy_of_its_home_has_the_recorded_path() {
    assert_store_stays_with_its_group(Some("rehearser"));
}

#[test]
fn a_store_of_release_0_6_stays_with_its_group() {
    assert_store_stays_with_its_group(None);
}

#[test]
fn a_store_that_has_stayed_behind_in_a_real_restore_keeps_its_later_work_until_it_follows() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], _) = with_a_linked_store(&sandbox);
    let serving = [admin.start("serve"), partner.start("serve")];
    write(sandbox.path("show/later"), "later work");
    partner.ok(&format!("{SHOW} --wait"));
    drop(serving);
    shell(&sandbox, &format!("rm {HOME_MARK} show/later"));
    group.restore(" --trust-all", &[&partner]);
    let _serving = [admin.start("serve"), partner.start("serve")];
    let list = || partner.ok("mirror list show");
    eventually("the later work is named", || list().contains("later work").then_some(()));
    partner.ok(&format!("{SHOW} --allow-revert --delete-unseen --without partner"));
    partner.run("prune show --keep 1");
    eventually("the way out is named", || list().contains(HOME_MARK).then_some(()));

    shell(&sandbox, &format!("rm {HOME_MARK}"));
    partner.ok(&format!("{SHOW} --wait"));
    partner.ok("prune show --keep 1");
    shell(
        &sandbox,
        "grep -rq 'later work' disk/'show set aside '*; ! grep -rq 'first take' disk/show",
    );
}

#[test]
fn an_unshare_fails_until_a_store_that_has_stayed_behind_is_deleted() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], _) = with_a_linked_store(&sandbox);
    shell(&sandbox, &format!("rm {HOME_MARK}"));
    group.restore(" --trust-all", &[&partner]);
    let _serving = [admin.start("serve"), partner.start("serve")];
    partner.ok(&format!("{SHOW} --allow-unmirrored"));
    let refusal = partner.refused(6, "unshare show");
    assert!(refusal.contains(HOME_MARK), "{refusal}");
    shell(&sandbox, &format!("rm {HOME_MARK}"));
    partner.once_available("unshare show");
    shell(&sandbox, "! grep -rq 'second take' disk");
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
