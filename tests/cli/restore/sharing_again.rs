//! The first publications in a restored group undo nothing, and let out nothing that was taken back.

use super::Group;
use crate::common::{Device, Process, Sandbox, write};
use crate::reverts::assert_conflict;

pub(super) const FIRST: &str = "share reel --name reel";
pub(super) const SECOND: &str = "share copy --name reel";

#[track_caller]
pub(super) fn shell(sandbox: &Sandbox, script: &str) {
    assert!(sandbox.command("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

/// `admin` has shared `reel`. Both it and `partner` serve.
pub(super) fn with_a_share(sandbox: &Sandbox) -> (Group<'_>, [Device<'_>; 2], [Process; 2]) {
    let group = Group::found(sandbox, 141);
    let devices = [sandbox.device("admin"), group.admit("partner")];
    ["1", "2", "bid", "cut"].iter().for_each(|it| write(sandbox.path("reel").join(it), it));
    let serving = devices.each_ref().map(|it| it.start("serve"));
    devices[0].ok(FIRST);
    (group, devices, serving)
}

#[test]
fn a_folder_that_has_missed_a_restore_is_not_later_than_the_next_backup() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, _], serving) = with_a_share(&sandbox);
    group.back_up();
    shell(&sandbox, "cp -a reel copy");
    for take in ["a", "b", "c"] {
        write(sandbox.path("copy/1"), take);
        admin.ok(SECOND);
    }
    drop(serving);
    group.restore("", &[]);
    write(sandbox.path("reel/cut"), "final");
    admin.ok(&format!("{FIRST} --without admin"));
    group.back_up();
    group.restore("", &[]);
    assert_conflict(&admin, SECOND, "`1`");
    admin.ok(FIRST);
}

#[test]
fn an_exclude_of_release_0_6_takes_no_file_out_of_a_restored_share_unasked() {
    for (answer, files) in [("--unexclude cut", 4), ("--exclude cut", 3)] {
        let sandbox = Sandbox::new();
        let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
        admin.ok(&format!("{FIRST} --exclude cut"));
        admin.ok("owners reel --add partner");
        shell(&sandbox, "cp -a reel copy");
        partner.ok(&format!("{SECOND} --unexclude cut"));
        // That release kept no number.
        let remembered = admin.home.join("excludes-reel.json");
        let text = std::fs::read_to_string(&remembered).unwrap();
        write(remembered, text.replace("\"number\"", "\"unknown\""));
        group.back_up();
        drop(serving);
        group.restore(" --trust-all", &[&partner]);
        let _serving = [admin.start("serve"), partner.start("serve")];
        partner.ok(SECOND);
        let asked = admin.run(FIRST);
        assert!(asked.code == 2 && asked.stderr.contains("--unexclude `cut`"), "{asked:?}");
        assert_eq!(admin.json(&format!("{FIRST} {answer}"))["files"], files);
    }
}

#[test]
fn an_exclude_that_ended_before_the_backup_stays_ended() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
    write(sandbox.path("reel/.countdownignore"), "bid\n.countdownignore\n");
    admin.ok(&format!("{FIRST} --exclude cut"));
    admin.ok("owners reel --add partner");
    shell(&sandbox, "cp -a reel copy; rm reel/.countdownignore");
    partner.ok(SECOND);
    admin.ok(&format!("{FIRST} --unexclude cut --allow-exposure"));
    group.back_up();
    drop(serving);
    group.restore(" --trust-all", &[&partner]);
    let _serving = [admin.start("serve"), partner.start("serve")];
    admin.ok(FIRST);
    assert_eq!(partner.json(SECOND)["files"], 4);
}

#[test]
fn an_exclude_outlasts_the_home_that_made_it() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, _], serving) = with_a_share(&sandbox);
    drop(serving);
    group.back_up();
    let home = admin.home.display();
    shell(&sandbox, &format!("cp -a {home} saved; echo secret > reel/budget"));
    admin.ok(&format!("{FIRST} --exclude budget"));
    shell(&sandbox, &format!("rm -r {home}; mv saved {home}"));
    group.restore("", &[]);
    assert_eq!(admin.json(FIRST)["files"], 4);
}

#[test]
fn what_an_owner_that_the_backup_lacks_withdrew_or_excluded_stays_out() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
    group.back_up();
    write(sandbox.path("reel/later"), "later");
    admin.ok(FIRST);
    admin.ok("owners reel --add partner");
    admin.ok("mirror allow partner");
    shell(&sandbox, "cp -a reel copy; rm copy/bid copy/later; echo secret > reel/budget");
    partner.ok(&format!("{SECOND} --exclude budget --allow-shrink --wait"));
    drop(serving);
    group.restore(" --trust-all", &[]);
    assert_conflict(&admin, &format!("{FIRST} --allow-exposure"), "`bid`, `later`");
    shell(&sandbox, "rm reel/bid reel/later");
    assert!(admin.refused(2, FIRST).contains("`admin` holds"));
    let share = format!("{FIRST} --without admin --allow-shrink");
    assert!(admin.refused(2, &share).contains("`budget` on purpose"));
    assert_eq!(admin.json(&format!("{share} --exclude budget --allow-exposure"))["files"], 3);
}

#[test]
fn the_backups_version_does_not_keep_a_file_that_was_withdrawn_since() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, _], serving) = with_a_share(&sandbox);
    group.back_up();
    shell(&sandbox, "rm reel/bid; mkdir copy; cp reel/* copy");
    admin.ok(FIRST);
    drop(serving);
    group.restore("", &[]);
    let ran = admin.run(&format!("{SECOND} --allow-revert --without admin"));
    assert!(ran.code == 0 && ran.stderr.contains("deleted `bid`"), "{ran:?}");
}

#[test]
fn an_unrecorded_file_waits_for_the_owner_that_may_have_withdrawn_it() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
    admin.ok("owners reel --add partner");
    shell(&sandbox, "cp -a reel copy; echo 3 > reel/3");
    admin.ok("mirror add reel --to partner");
    admin.ok(&format!("{FIRST} --wait"));
    group.back_up();
    drop(serving);
    for change in ["echo offer | tee reel/offer copy/offer", "rm reel/offer"] {
        shell(&sandbox, change);
        admin.ok(&format!("{FIRST} --allow-unmirrored"));
    }
    group.restore(" --trust-all", &[&partner]);
    let _serving = partner.start("serve");
    let share = format!("{SECOND} --allow-exposure --without admin");
    assert!(partner.refused(2, &share).contains("`admin` may have withdrawn `offer`"));
    shell(&sandbox, "rm copy/offer; echo edit > copy/cut");
    partner.ok(&share);
}

#[test]
fn deliveries_do_not_wait_for_an_owner_that_has_left() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, _], serving) = with_a_share(&sandbox);
    admin.ok("owners reel --add partner");
    group.back_up();
    drop(serving);
    group.restore("", &[]);
    let _serving = admin.start("serve");
    admin.ok(FIRST);
    admin.ok("receive reel");
    shell(&sandbox, "echo frame > frame; echo secret > reel/budget");
    admin.ok(&format!("put {} frame --path 3", admin.ok("grant reel --to admin --writes 9")));
    assert!(admin.refused(2, FIRST).contains("`budget` on purpose"));
}

#[test]
fn a_folders_record_hands_in_its_excludes_whichever_owner_shares_it() {
    // Who excludes, whether `partner` is an owner in the backup, and whether the restore trusts it.
    for (excluder, is_in_backup, trust) in
        [(0, true, " --trust partner"), (1, true, ""), (0, false, "")]
    {
        let sandbox = Sandbox::new();
        let (mut group, devices, serving) = with_a_share(&sandbox);
        if is_in_backup {
            devices[0].ok("owners reel --add partner");
        }
        group.back_up();
        write(sandbox.path("reel/budget"), "secret");
        devices[excluder].ok(&format!("{FIRST} --exclude budget"));
        drop(serving);
        group.restore(trust, &[&devices[1]]);
        let _serving = devices[0].start("serve");
        if !is_in_backup {
            devices[0].ok("owners reel --add partner");
        }
        assert_eq!(devices[1 - excluder].json(FIRST)["files"], 4);
    }
}

#[test]
fn a_fetch_names_the_withdrawn_file_that_keeps_its_first_folder_from_sharing() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
    admin.ok("owners reel --add partner");
    admin.ok("mirror allow partner");
    shell(&sandbox, "cp -a reel copy; rm copy/bid; echo draft > reel/unshared");
    partner.ok(&format!("{SECOND} --wait"));
    let get =
        format!("get {} reel --delete --replace", admin.ok("grant reel --to admin --reads 99"));
    assert!(admin.json(&format!("{get} --path cut"))["left"].is_null());
    assert_eq!(admin.json(&get)["left"], serde_json::json!(["bid"]));
    shell(&sandbox, "rm reel/bid reel/unshared");
    group.back_up();
    drop(serving);
    group.restore(" --trust-all", &[&partner]);
    let _serving = [admin.start("serve"), partner.start("serve")];
    assert_eq!(admin.json(FIRST)["files"], 3);
}

#[test]
fn writes_wait_for_the_first_share_and_an_unshare_ends_their_receiver() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, _], serving) = with_a_share(&sandbox);
    group.back_up();
    drop(serving);
    group.restore("", &[]);
    let (_serving, grant) = (admin.start("serve"), "grant reel --to admin --writes 9");
    assert!(admin.refused(6, grant).contains("share it again"));
    admin.ok(FIRST);
    admin.ok("receive reel");
    admin.ok(grant);

    admin.ok("unshare reel --revoke");
    shell(&sandbox, "mkdir copy; echo next > copy/cut; echo frame > frame");
    admin.ok(SECOND);
    let put = || admin.run(&format!("put {} frame --path 3", admin.ok(grant))).code;
    assert_eq!(put(), 6);
    admin.ok("receive reel --folder copy");
    assert_eq!(put(), 0);
    shell(&sandbox, "test -e copy/3; test ! -e reel/3");
}

#[test]
fn a_job_does_not_pass_over_a_version_that_only_a_mirror_has_seen() {
    for has_partner_published in [true, false] {
        let sandbox = Sandbox::new();
        let (mut group, [admin, partner], mut serving) = with_a_share(&sandbox);
        let vault = group.admit("vault");
        let mut mirroring = vault.start("serve");
        admin.ok("owners reel --add partner");
        admin.ok("mirror add reel --to vault");
        group.back_up();
        write(sandbox.path("reel/cut"), "second");
        admin.ok(&format!("{FIRST} --wait"));
        assert!(serving[0].stop());
        if has_partner_published {
            write(sandbox.path("copy/frame"), "later work");
            partner.ok(&format!("{SECOND} --path frame --wait"));
        } else {
            assert!(mirroring.stop());
            write(sandbox.path("reel/1"), "the mirror is behind");
            admin.ok(&format!("{FIRST} --allow-unmirrored"));
        }
        drop((serving, mirroring));
        group.restore(" --trust-all", &[&vault]);
        let _mirroring = vault.start("serve");
        write(sandbox.path("reel/cut"), "third");
        let ran = admin.run(&format!("{FIRST} --path cut --without partner"));
        assert_eq!(ran.code, if has_partner_published { 2 } else { 0 }, "{ran:?}");
        assert_eq!(ran.stderr.contains("`vault` holds"), has_partner_published, "{ran:?}");
    }
}

#[test]
fn a_late_owner_is_asked_before_its_old_exclude_takes_a_file_out() {
    for (answer, files) in [("--unexclude *.mov", 5), ("--exclude *.mov", 4), ("", 4)] {
        let sandbox = Sandbox::new();
        let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
        admin.ok("owners reel --add partner");
        group.back_up();
        shell(&sandbox, "cp -a reel copy");
        partner.ok(&format!("{SECOND} --exclude *.mov"));
        admin.ok(FIRST);
        drop(serving);
        group.restore(" --trust-all", &[&partner]);
        let _serving = [admin.start("serve"), partner.start("serve")];
        admin.ok(&format!("{FIRST} --allow-exposure"));
        // An exclude that takes nothing out needs no answer.
        if !answer.is_empty() {
            write(sandbox.path("reel/cut.mov"), "movie");
            admin.ok(&format!("{FIRST} --unexclude *.mov"));
            let refusal = partner.refused(2, SECOND);
            assert!(refusal.contains("`cut.mov`") && refusal.contains("--unexclude `*.mov`"));
        }
        assert_eq!(partner.json(format!("{SECOND} {answer}").trim())["files"], files);
        assert_eq!(partner.json(SECOND)["files"], files);
    }
}
