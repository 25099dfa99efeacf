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
    let refusal = rehearser.refused(6, "unshare show");
    assert!(refusal.contains("if that group is gone for good"), "{refusal}");
    shell(sandbox, "grep -rq 'first take' disk; ! ls -d disk/show/group-*");
    let [admin, partner] = ["admin", "partner"].map(|it| sandbox.device(it));
    let serving = [admin.start("serve"), partner.start("serve")];
    assert_eq!(partner.once_available(&format!("cat {cap} cut")).stdout, b"first take");
    serving
}

/// Deletes the folders of other groups that `mirror list` names.
fn delete_other_groups(sandbox: &Sandbox) {
    let row = sandbox.device("partner").json("mirror list show")[0].take();
    for folder in row["other_groups"].as_array().unwrap_or_else(|| panic!("{row}")) {
        fs::remove_dir_all(sandbox.path("disk").join(folder.as_str().unwrap())).unwrap();
    }
}

/// After a real restore, the mirror has all its versions in a store of its own, and leaves the old one.
fn assert_mirror_goes_on_after_a_restore(sandbox: &Sandbox, mut group: Group) {
    let [admin, partner] = ["admin", "partner"].map(|it| sandbox.device(it));
    group.restore(" --trust-all", &[&partner]);
    let list =
        "find disk/show/countdown-objects disk/show/.countdown-store -type f | sort | xargs cksum";
    shell(sandbox, &format!("{list} > before"));
    let _serving = [admin.start("serve"), partner.start("serve")];
    write(sandbox.path("show/cut"), "third take");
    partner.ok(&format!("{SHOW} --wait"));
    let cap = partner.ok("grant show --to partner --reads 9 --version 2");
    let pruned = partner.run("prune show --keep 1");
    assert!(pruned.code == 0 && pruned.stderr.contains("another group's copy"), "{pruned:?}");
    shell(sandbox, &format!("{list} | cmp - before; grep -rq 'first take' disk"));

    delete_other_groups(sandbox);
    shell(sandbox, "! grep -rq 'first take' disk");
    assert_eq!(partner.once_available(&format!("cat {cap} cut")).stdout, b"second take");
    partner.ok("mirror verify show");
    partner.ok("unshare show --revoke");
    shell(sandbox, "! grep -rq take disk");
}

#[test]
fn a_store_behind_a_link_obeys_only_its_own_group() {
    let sandbox = Sandbox::new();
    let (group, _, cap) = with_a_linked_store(&sandbox);
    drop(assert_store_outlasts_a_rehearsal(&sandbox, &cap));
    assert_mirror_goes_on_after_a_restore(&sandbox, group);
}

/// Also where the store's mark is deleted by hand.
#[test]
fn a_store_of_release_0_6_stays_with_its_group() {
    let sandbox = Sandbox::new();
    let (group, _, cap) = with_a_linked_store(&sandbox);
    shell(&sandbox, &format!("rm {HOME_MARK}"));
    drop(assert_store_outlasts_a_rehearsal(&sandbox, &cap));
    assert_mirror_goes_on_after_a_restore(&sandbox, group);
}

#[test]
fn a_rehearsal_in_the_home_that_a_move_has_left_deletes_nothing() {
    let sandbox = Sandbox::new();
    let (_group, [admin, partner], cap) = with_a_linked_store(&sandbox);
    let moved = sandbox.device("moved");
    shell(
        &sandbox,
        &format!("cp -aT {} {}; cp -a show trial", admin.home.display(), moved.home.display()),
    );
    let _serving = [moved.start("serve"), partner.start("serve")];
    partner.ok("mirror verify show");
    let grantors = start_grantors(&sandbox, &admin, 151..154);
    admin.ok(&format!(
        "grantor restore backup {} --trust admin --leave-group",
        endpoints(&grantors)
    ));
    admin.ok("share trial --name show");
    admin.ok("prune show --keep 1");
    partner.ok("mirror verify show");
    assert_eq!(partner.once_available(&format!("cat {cap} cut")).stdout, b"first take");

    // Its own store holds on to the files, so the real group names it.
    assert!(partner.refused(6, "unshare show --revoke").contains("`mirrors/show/group-"));
    delete_other_groups(&sandbox);
    partner.once_available("unshare show");
    shell(&sandbox, "! grep -rq take disk");
}

#[test]
fn a_store_that_a_rehearsal_has_made_first_is_not_in_the_real_mirrors_way() {
    let sandbox = Sandbox::new();
    let (_group, [admin, partner], serving) = with_a_share(&sandbox);
    drop(serving);
    let rehearsal = "0".repeat(32);
    shell(&sandbox, &format!("mkdir disk; ln -sT $PWD/disk {}/mirrors", admin.home.display()));
    write(sandbox.path(HOME_MARK), format!("{rehearsal} 1 /gone"));
    write(sandbox.path("disk/show/countdown-objects/00/00"), "rehearsed");
    let _serving = [admin.start("serve"), partner.start("serve")];
    write(sandbox.path("show/cut"), "first take");
    partner.ok(SHOW);
    admin.ok("mirror allow partner");
    partner.ok("mirror add show --to admin");
    delete_other_groups(&sandbox);
    assert_eq!(fs::read(sandbox.export("admin", "show").join("cut")).unwrap(), b"first take");
}

#[test]
fn a_dismissed_mirror_whose_home_was_put_back_uses_its_files_after_a_restore() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], _) = with_a_linked_store(&sandbox);
    partner.ok("mirror remove show --to admin");
    group.back_up();
    shell(&sandbox, &format!("mv {0} lost; cp -a lost {0}; rm -r lost", admin.home.display()));
    group.restore(" --trust-all", &[&partner]);
    let _serving = [admin.start("serve"), partner.start("serve")];
    partner.ok(SHOW);
    fs::remove_file(sandbox.path("show/cut")).unwrap();
    partner.ok("mirror add show --to admin");
}

#[test]
fn later_work_outlasts_the_old_store() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], _) = with_a_linked_store(&sandbox);
    let serving = [admin.start("serve"), partner.start("serve")];
    write(sandbox.path("show/later"), "later work");
    partner.ok(&format!("{SHOW} --wait"));
    drop(serving);
    shell(&sandbox, "rm show/later");
    group.restore(" --trust-all", &[&partner]);
    let _serving = [admin.start("serve"), partner.start("serve")];
    let list = || partner.ok("mirror list show");
    eventually("the later work is named", || list().contains("later work").then_some(()));
    assert!(!list().contains("delete"), "the copy is not yet whole");
    partner.ok(&format!("{SHOW} --allow-revert --delete-unseen --without partner --wait"));
    partner.ok("prune show --keep 1");
    delete_other_groups(&sandbox);
    shell(&sandbox, "grep -q 'later work' disk/'show set aside '*/newest/later");
    shell(&sandbox, "! grep -rq 'first take' disk/show");
}

#[test]
fn an_unshare_fails_while_a_store_from_before_the_restore_remains() {
    for is_appointed in [true, false] {
        let sandbox = Sandbox::new();
        let (mut group, [admin, partner], _) = with_a_linked_store(&sandbox);
        if !is_appointed {
            // As in a backup of release 0.6, which forgot the mirrors of an ended share.
            partner.ok("mirror remove show --to admin");
            group.back_up();
            let stores = admin.home.join("mirrors").display().to_string();
            shell(&sandbox, &format!("rm {stores}; mv disk {stores}; ln -s {stores} disk"));
        }
        group.restore(" --trust-all", &[&partner]);
        let _serving = [admin.start("serve"), partner.start("serve")];
        partner.ok(&format!("{SHOW} --allow-unmirrored"));
        let refusal = partner.refused(6, "unshare show");
        assert!(refusal.contains("`mirrors/show/countdown-objects`"), "{refusal}");
        let listed = partner.run("mirror list show");
        assert!(
            format!("{}{}", String::from_utf8_lossy(&listed.stdout), listed.stderr)
                .contains("another group's")
        );
        shell(&sandbox, "rm -r disk/show/countdown-objects disk/show/.countdown-store");
        assert_eq!(partner.once_available("unshare show").code, 0);
        shell(&sandbox, "! grep -rq take disk/");
    }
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
