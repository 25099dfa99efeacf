//! After a restore, a folder's usual `share` does what it would have done with no restore.

use std::fs::File;

use super::Group;
use super::sharing_again::{FIRST, SECOND, shell, with_a_share};
use crate::common::{Device, Sandbox, eventually, write};
use crate::hosts::{endpoints, start_grantors};
use crate::reverts::assert_conflict;

/// The text that a reader of the newest version gets at `path`.
#[track_caller]
pub(super) fn read(admin: &Device, path: &str) -> String {
    let cap = admin.ok("grant reel --to admin --reads 99");
    admin.once_available(&format!("cat {cap} {path}"));
    admin.ok(&format!("cat {cap} {path}"))
}

#[test]
fn a_scratch_folder_keeps_its_earlier_tasks_and_its_private_files_stay_out() {
    for (next, paths) in [("", " --keep-deleted"), ("echo secret > job/budget", " --path c")] {
        let sandbox = Sandbox::new();
        let mut group = Group::found(&sandbox, 141);
        let devices @ [admin, mirror] = &[sandbox.device("admin"), group.admit("mirror")];
        let serving = devices.each_ref().map(|it| it.start("serve"));
        write(sandbox.path("job/a/1"), "a");
        admin.ok("share job --name reel --path a");
        admin.ok("mirror add reel --to mirror");
        group.back_up();
        write(sandbox.path("job/b/1"), "b");
        admin.ok("share job --name reel --path b --wait");
        drop(serving);
        shell(&sandbox, &format!("rm -r job/a job/b; mkdir job/c; echo c > job/c/1; {next}"));

        group.restore(" --trust-all", &[mirror]);
        let _serving = devices.each_ref().map(|it| it.start("serve"));
        assert_eq!(admin.json(&format!("share job --name reel{paths}"))["files"], 3);
        admin.await_any_mirrors("share job --name reel --path c");
        assert_eq!(["a/1", "b/1", "c/1"].map(|it| read(admin, it)), ["a", "b", "c"]);
    }
}

#[test]
fn the_first_share_names_what_it_deletes() {
    for later in ["true", "echo later > reel/1"] {
        let sandbox = Sandbox::new();
        let (mut group, [admin, _], serving) = with_a_share(&sandbox);
        drop(serving);
        group.back_up();
        shell(&sandbox, later);
        admin.ok(FIRST);
        admin.ok("prune reel --keep 1");
        group.restore("", &[]);
        shell(&sandbox, "rm reel/2");
        let ran = admin.run(FIRST);
        assert!(ran.code == 0 && ran.stderr.contains("deleted `2`"), "{ran:?}");
    }
}

#[test]
fn a_replacement_keeps_the_file_that_it_skips() {
    for take in ["1", "later"] {
        let sandbox = Sandbox::new();
        let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
        drop(serving);
        group.back_up();
        shell(&sandbox, &format!("grep -qx {take} reel/1 || echo {take} > reel/1"));
        admin.ok(FIRST);
        group.restore(" --trust-all", &[&partner]);
        let _serving = [admin.start("serve"), partner.start("serve")];
        admin.ok("owners reel --add partner");
        let writer = File::options().append(true).open(sandbox.path("reel/cut")).unwrap();
        let shared = partner.json(&format!("{FIRST} --skip-unshareable"));
        assert!(shared["files"] == 4 && shared["skipped"][0].is_string(), "{shared}");
        drop(writer);
        assert_eq!(["1", "cut"].map(|it| read(&admin, it)), [take, "cut"]);
    }
}

#[test]
fn a_first_share_with_a_path_brings_back_no_withdrawn_file() {
    for folder in ["reel", "job"] {
        let sandbox = Sandbox::new();
        let (mut group, [admin, _], serving) = with_a_share(&sandbox);
        drop(serving);
        write(sandbox.path("reel/deep/down/offer"), "offer");
        admin.ok(FIRST);
        group.back_up();
        shell(&sandbox, "cp -a reel copy; rm copy/deep/down/offer; mkdir job; cp reel/1 job");
        admin.ok(SECOND);
        group.restore("", &[]);
        let share = format!("share {folder} --name reel --path 1 --without admin");
        admin.refused(2, &share);
        assert!(admin.refused(2, &format!("{share} --allow-revert")).contains("`deep/down/offer`"));
        let ran = admin.run(&format!("{share} --allow-revert --delete-unseen"));
        assert!(ran.code == 0 && ran.stderr.contains("deleted `deep/down/offer`"), "{ran:?}");
        assert_eq!(admin.json("share job --name reel --path 1")["files"], 4);
        assert_eq!(admin.json(FIRST)["files"], 4);
    }
}

#[test]
fn a_first_share_with_a_path_brings_back_no_name_that_another_owner_may_have_excluded() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, _], serving) = with_a_share(&sandbox);
    drop(serving);
    admin.ok("owners reel --add partner");
    group.back_up();
    write(sandbox.path("reel/budget"), "secret");
    admin.ok(FIRST);
    group.restore(" --trust-all", &[]);
    let share = format!("{FIRST} --path 1 --without admin --without partner");
    assert!(admin.refused(2, &share).contains("`budget` on purpose"));
    assert_eq!(admin.json(&format!("{share} --exclude budget"))["files"], 4);
}

#[test]
fn no_job_or_watch_is_the_first_to_share_while_a_mirror_has_later_work() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
    admin.ok("mirror add reel --to partner");
    group.back_up();
    shell(&sandbox, "cp -a reel copy; echo later > copy/cut");
    admin.ok(&format!("{SECOND} --wait"));
    drop(serving);
    group.restore(" --trust-all", &[&partner]);
    let _serving = [admin.start("serve"), partner.start("serve")];
    for option in ["--path 1", "--watch"] {
        let refusal = admin.refused(2, &format!("{FIRST} {option} --without admin"));
        assert!(refusal.contains("`partner` holds"));
    }
    admin.ok(&format!("{SECOND} --path 1"));
    assert_eq!(read(&admin, "cut"), "later");
}

#[test]
fn a_share_that_the_backup_lacks_keeps_out_what_another_owner_took_back() {
    // Either its creator or its second owner makes it again.
    for (stale, current) in [(0, 1), (1, 0)] {
        let sandbox = Sandbox::new();
        let (mut group, devices, serving) = with_a_share(&sandbox);
        let share = |owner: usize, more| format!("share {} --name new{more}", ["a", "b"][owner]);
        group.back_up();
        shell(&sandbox, "mkdir a; cp reel/* a");
        devices[0].ok(&share(0, ""));
        devices[0].ok("owners new --add partner");
        devices[0].ok("mirror allow partner");
        shell(&sandbox, "cp -a a b; echo fix | tee a/1 b/1");
        devices[1].ok(&share(1, " --wait"));
        let folder = ["a", "b"][current];
        shell(&sandbox, &format!("rm {folder}/bid; echo secret | tee a/budget b/budget"));
        devices[current].ok(&share(current, " --exclude budget --wait"));
        devices[0].ok(&format!("mirror verify new --on {}", ["admin", "partner"][stale]));
        drop(serving);

        group.restore(" --trust-all", &[&devices[1]]);
        assert!(devices[stale].refused(2, &share(stale, " --allow-exposure")).contains("`bid`"));
        shell(&sandbox, "rm -f a/bid b/bid");
        assert!(devices[stale].refused(2, &share(stale, "")).contains("on purpose"));
        let shared = devices[stale].json(&share(stale, " --exclude budget --allow-exposure"));
        assert_eq!(shared["files"], 3);
    }
}

#[test]
fn a_sole_owner_shares_a_share_that_the_backup_lacks_with_no_option() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, _], serving) = with_a_share(&sandbox);
    drop(serving);
    group.back_up();
    for (change, more) in [("true", ""), ("mv reel/1 .", " --exclude bid"), ("mv 1 reel", "")] {
        shell(&sandbox, change);
        admin.ok(&format!("share reel --name new{more}"));
    }
    for _ in 0..2 {
        group.restore("", &[]);
        assert_eq!(admin.json("share reel --name new")["files"], 3);
    }
}

#[test]
fn a_mirrors_tree_is_shared_though_the_backups_version_was_pruned() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 141);
    let (admin, nas, mirror) = (sandbox.device("admin"), group.admit("nas"), group.admit("mirror"));
    let serving = [nas.start("serve"), mirror.start("serve")];
    mirror.ok("mirror allow nas");
    write(sandbox.path("reel/1"), "first");
    nas.ok(FIRST);
    nas.ok("mirror add reel --to mirror");
    group.back_up();
    shell(&sandbox, "echo later | tee reel/1 reel/2");
    nas.ok(&format!("{FIRST} --wait"));
    nas.ok("prune reel --keep 1");
    drop(serving);

    group.restore(" --trust-all", &[&mirror]);
    admin.ok("remove nas --destroyed --transfer-to admin");
    mirror.ok("mirror export reel copy");
    let share = format!("{SECOND} --allow-revert");
    admin.refused(6, &share);
    let _serving = [admin.start("serve"), mirror.start("serve")];
    write(sandbox.path("copy/budget"), "secret");
    assert!(admin.refused(2, &share).contains("`budget` on purpose"));
    shell(&sandbox, "rm copy/budget");
    admin.ok(&share);
    assert_eq!(read(&admin, "2"), "later");
}

#[test]
fn a_rehearsal_leaves_the_folder_fit_for_the_real_group() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, _], serving) = with_a_share(&sandbox);
    drop(serving);
    group.back_up();
    let rehearser = sandbox.device("rehearser");
    shell(&sandbox, &format!("cp -aT {} {}", admin.home.display(), rehearser.home.display()));
    let grantors = start_grantors(&sandbox, &admin, 151..154);
    let endpoints = endpoints(&grantors);
    rehearser.ok(&format!("grantor restore backup {endpoints} --trust-all --leave-group"));
    let _serving = admin.start("serve");
    for take in ["second", "third"] {
        write(sandbox.path("reel/cut"), take);
        rehearser.ok(FIRST);
        admin.ok(FIRST);
        assert_eq!(read(&admin, "cut"), take);
    }
}

#[test]
fn a_rehearsals_prune_leaves_what_the_real_groups_deliveries_replaced() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
    admin.ok("receive reel");
    let cap = admin.ok("grant reel --to partner --writes 9 --overwrite");
    write(sandbox.path("cut"), "a slip");
    partner.ok(&format!("put {cap} cut --replace"));
    // Release 0.6 named no group.
    shell(
        &sandbox,
        "cd reel/.countdown/.received/*; mkdir replaced; echo > replaced/1790000000-0123456789abcdef-old",
    );
    drop(serving);
    group.back_up();
    let rehearser = sandbox.device("rehearser");
    shell(&sandbox, &format!("cp -aT {} {}", admin.home.display(), rehearser.home.display()));
    let grantors = start_grantors(&sandbox, &admin, 151..154);
    let endpoints = endpoints(&grantors);
    rehearser.ok(&format!("grantor restore backup {endpoints} --trust-all --leave-group"));
    for (owner, test) in [(&rehearser, "test"), (&admin, "test !")] {
        let _serving = owner.start("serve");
        owner.ok(FIRST);
        owner.ok("prune reel --keep 1");
        for name in [".countdown-replaced-cut-*", ".countdown/.received/*/replaced/*old"] {
            shell(&sandbox, &format!("{test} -e reel/{name}"));
        }
    }
}

#[test]
fn a_mirror_that_missed_an_unshare_deletes_its_copy_only_when_that_is_repeated() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], mut serving) = with_a_share(&sandbox);
    admin.ok("mirror add reel --to partner");
    assert!(serving[1].stop());
    admin.refused(6, "unshare reel");
    group.back_up();
    drop(serving);
    group.restore(" --trust-all", &[&partner]);
    let _serving = [admin.start("serve"), partner.start("serve")];
    eventually("the mirror has reported", || {
        admin.ok("mirror list reel").contains("unshare reel` again").then_some(())
    });
    let copy = partner.home.join("mirrors/reel/countdown-objects");
    assert!(copy.exists());
    admin.ok("unshare reel");
    assert!(!copy.exists());
}

#[test]
fn a_first_share_with_a_path_deletes_no_file_that_was_put_back() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, _], serving) = with_a_share(&sandbox);
    drop(serving);
    group.back_up();
    for change in ["mv reel/1 .", "mv 1 reel"] {
        shell(&sandbox, change);
        admin.ok(FIRST);
    }
    group.restore("", &[]);
    write(sandbox.path("job/3"), "3");
    let job = "share job --name reel --path 3";
    let refusal = admin.refused(2, &format!("{job} --allow-revert --without admin"));
    assert!(refusal.contains("withdrew `1`"));
    admin.ok(FIRST);
    assert_eq!(admin.json(job)["files"], 5);
}

#[test]
fn allow_revert_alone_deletes_no_unseen_file_of_a_pruned_version() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
    admin.ok("mirror add reel --to partner");
    let job = "share job --name reel --path renders --wait";
    write(sandbox.path("job/renders/1"), "first");
    admin.ok(job);
    group.back_up();
    write(sandbox.path("job/renders/2"), "second");
    admin.ok(job);
    admin.ok("prune reel --keep 1");
    drop(serving);
    group.restore(" --trust-all", &[&partner]);
    let _serving = [admin.start("serve"), partner.start("serve")];
    let refusal = admin.refused(6, &format!("{FIRST} --allow-revert --without admin"));
    assert!(refusal.contains("has other names"));
}

#[test]
fn a_second_restore_of_one_backup_brings_back_no_withdrawn_file() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, _], serving) = with_a_share(&sandbox);
    drop(serving);
    group.back_up();
    shell(&sandbox, "cp -a reel copy; rm copy/bid");
    for _ in 0..2 {
        admin.ok(SECOND);
        group.restore("", &[]);
    }
    assert_conflict(&admin, &format!("{FIRST} --without admin"), "`bid`");
    assert_eq!(admin.json(FIRST)["files"], 3);
    assert_eq!(admin.json(SECOND)["files"], 3);
}

#[test]
fn a_restored_group_does_not_advise_deleting_a_copy_that_may_be_later() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, _], mut serving) = with_a_share(&sandbox);
    admin.ok("mirror add reel --to partner");
    assert!(serving[1].stop());
    admin.refused(6, "unshare reel");
    group.back_up();
    drop(serving);
    group.restore(" --trust-all", &[]);
    let ran = admin.run(&format!("{FIRST} --allow-unmirrored"));
    assert!(ran.code == 0 && ran.stderr.contains("may have the only copy"), "{ran:?}");
    assert!(!ran.stderr.contains("delete `mirrors"), "{ran:?}");
}

#[test]
fn what_a_rehearsals_get_deletes_stays_in_the_real_share() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, _], serving) = with_a_share(&sandbox);
    drop(serving);
    group.back_up();
    let rehearser = sandbox.device("rehearser");
    shell(&sandbox, "cp -a reel copy; echo 3 > reel/3");
    admin.ok(FIRST);
    let fetch = |owner: &Device| {
        let _serving = owner.start("serve");
        let cap = owner.ok("grant reel --to admin --reads 99");
        assert_eq!(owner.once_available(&format!("get {cap} work --delete")).code, 0);
    };
    fetch(&admin);
    shell(&sandbox, "test -e work/3");
    shell(&sandbox, &format!("cp -aT {} {}", admin.home.display(), rehearser.home.display()));
    let grantors = start_grantors(&sandbox, &admin, 151..154);
    let endpoints = endpoints(&grantors);
    rehearser.ok(&format!("grantor restore backup {endpoints} --trust-all --leave-group"));
    rehearser.ok(&format!("{SECOND} --without admin"));
    fetch(&rehearser);
    shell(&sandbox, "test ! -e work/3");
    assert_eq!(admin.json("share work --name reel")["files"], 5);
}
