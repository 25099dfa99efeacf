//! The first `share` in a restored group hears everyone, and goes on from the owners' latest version.

use super::going_on::read;
use super::sharing_again::{FIRST, SECOND, shell, with_a_share};
use crate::common::{Device, Sandbox, write};

/// As in a home that an earlier release has published from.
fn forget_the_note(owner: &Device) {
    std::fs::remove_file(owner.home.join("last-version-reel.json")).unwrap();
}

#[test]
fn a_job_waits_for_every_owner_and_mirror_and_then_builds_on_their_work() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], mut serving) = with_a_share(&sandbox);
    let vault = group.admit("vault");
    let mirroring = vault.start("serve");
    admin.ok("owners reel --add partner");
    admin.ok("mirror add reel --to vault");
    group.back_up();
    write(sandbox.path("reel/cut"), "second");
    admin.ok(&format!("{FIRST} --wait"));
    assert!(serving[0].stop());
    write(sandbox.path("job/frame"), "later work");
    let last = partner.json("share job --name reel --path frame --wait");
    drop((serving, mirroring));

    group.restore(" --trust-all", &[&partner, &vault]);
    let _serving = admin.start("serve");
    write(sandbox.path("reel/cut"), "third");
    let job = format!("{FIRST} --path cut --allow-unmirrored");
    assert!(admin.refused(6, &job).contains("--without partner --without vault"));
    let _mirroring = vault.start("serve");
    assert!(admin.refused(6, &job).contains("add --without partner to"));
    assert!(admin.refused(2, &format!("{job} --without partner")).contains("`vault` holds"));
    admin.refused(6, "grant reel --to admin --reads 9");

    let _serving = partner.start("serve");
    let shared = admin.json(&format!("{job} --wait"));
    assert_eq!(shared["number"], last["number"].as_u64().unwrap() + 1);
    assert_eq!(["frame", "cut"].map(|it| read(&admin, it)), ["later work", "third"]);
}

#[test]
fn any_folder_may_be_the_first_and_the_others_are_then_only_behind() {
    for order in [["reel", "job --path renders", "copy"], ["job --path renders", "copy", "reel"]] {
        let sandbox = Sandbox::new();
        let (mut group, [admin, _], serving) = with_a_share(&sandbox);
        drop(serving);
        group.back_up();
        write(sandbox.path("job/renders/frame"), "frame");
        admin.ok("share job --name reel --path renders");
        shell(&sandbox, "cp -a reel copy; echo later > copy/cut; rm copy/bid");
        admin.ok(SECOND);

        group.restore("", &[]);
        let _serving = admin.start("serve");
        write(sandbox.path("reel/1"), "edit");
        let shared = order.map(|folder| admin.json(&format!("share {folder} --name reel")));
        assert!(shared.iter().all(|it| it["files"] == 4), "{shared:?}");
        let texts = ["1", "cut", "renders/frame"].map(|it| read(&admin, it));
        assert_eq!(texts, ["edit", "later", "frame"]);
    }
}

#[test]
fn each_owner_still_serves_the_files_that_only_it_has() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
    let third = group.admit("third");
    let third_serving = third.start("serve");
    admin.ok("owners reel --add partner --add third");
    group.back_up();
    for (owner, file) in [(&partner, "partners"), (&third, "thirds")] {
        write(sandbox.path(file).join(file), file);
        owner.ok(&format!("share {file} --name reel --path {file}"));
    }
    drop((serving, third_serving));

    group.restore(" --trust-all", &[&partner, &third]);
    let _serving = [&admin, &partner, &third].map(|it| it.start("serve"));
    assert_eq!(admin.json(FIRST)["files"], 6);
    assert_eq!(["partners", "thirds"].map(|it| read(&admin, it)), ["partners", "thirds"]);
}

#[test]
fn another_owners_later_excludes_hold_and_other_new_names_need_no_option() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
    admin.ok("owners reel --add partner");
    group.back_up();
    shell(&sandbox, "cp -a reel copy; echo '*.bid' > copy/.countdownignore; rm copy/bid");
    partner.ok(&format!("{SECOND} --exclude budget"));
    drop(serving);

    group.restore(" --trust-all", &[&partner]);
    let _serving = [admin.start("serve"), partner.start("serve")];
    shell(&sandbox, "cd reel; echo secret | tee budget studio.bid; echo new > new");
    admin.ok(FIRST);
    let cap = admin.ok("grant reel --to admin --reads 99");
    let listed = admin.once_available(&format!("ls {cap}")).stdout;
    let listed = String::from_utf8(listed).unwrap();
    assert!(listed.contains("new") && !listed.contains("bid") && !listed.contains("budget"));
}

#[test]
fn a_home_from_a_copy_does_not_answer_for_its_devices_excludes() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
    drop(serving);
    admin.ok("owners reel --add partner");
    group.back_up();
    let home = admin.home.display();
    shell(&sandbox, &format!("cp -a {home} saved; cp -a reel copy; echo secret > copy/budget"));
    admin.ok(&format!("{FIRST} --exclude budget"));
    shell(&sandbox, &format!("rm -r {home}; mv saved {home}"));

    group.restore(" --trust-all", &[&partner]);
    let _serving = admin.start("serve");
    assert!(partner.refused(2, SECOND).contains("`budget` on purpose"));
    write(sandbox.path("job/frame"), "frame");
    assert!(partner.refused(2, "share job --name reel --path frame").contains("restored from"));
}

/// Hard links keep the note's inode and time of birth, as a snapshot of the disk does.
#[test]
fn a_home_from_a_snapshot_does_not_answer_for_a_later_exclude_that_its_folder_records() {
    // The exclude comes with a new version, or with none.
    for change in ["echo retake > reel/1", "true"] {
        let sandbox = Sandbox::new();
        let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
        drop(serving);
        admin.ok("owners reel --add partner");
        group.back_up();
        let home = admin.home.display();
        shell(&sandbox, "cp -a reel copy; echo secret > copy/budget");
        shell(&sandbox, &format!("cp -al {home} saved; {change}"));
        admin.ok(&format!("{FIRST} --exclude budget"));
        shell(&sandbox, &format!("rm -r {home}; mv saved {home}"));

        group.restore(" --trust-all", &[&partner]);
        let _serving = admin.start("serve");
        assert!(partner.refused(2, SECOND).contains("`budget` on purpose"));
    }
}

#[test]
fn nor_does_it_if_its_folder_has_gone_back_too() {
    for reboot in ["true", "rm runtime/published-*"] {
        let sandbox = Sandbox::new();
        let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
        drop(serving);
        admin.ok("owners reel --add partner");
        group.back_up();
        let home = admin.home.display();
        shell(&sandbox, "cp -a reel copy; echo secret > copy/budget");
        shell(&sandbox, &format!("cp -al {home} saved; cp -a reel saved-reel"));
        admin.ok(&format!("{FIRST} --exclude budget"));
        shell(&sandbox, &format!("rm -r {home} reel; mv saved {home}; mv saved-reel reel"));
        shell(&sandbox, reboot);

        group.restore(" --trust-all", &[&partner]);
        let _serving = admin.start("serve");
        let said = partner.refused(2, SECOND);
        assert!(said.contains("`budget` on purpose"), "{said}");
    }
}

/// A snapshot from before its first `share` would say the same.
#[test]
fn nor_does_a_home_that_has_never_published() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
    drop(serving);
    admin.ok("owners reel --add partner");
    group.back_up();
    group.restore(" --trust-all", &[&partner]);
    let _serving = partner.start("serve");
    write(sandbox.path("reel/budget"), "secret");
    assert!(admin.refused(2, FIRST).contains("`budget` on purpose"));
    admin.ok(&format!("{FIRST} --allow-exposure"));
    write(sandbox.path("reel/next"), "work");
    admin.ok(FIRST);
}

#[test]
fn a_version_is_not_taken_up_past_an_owner_that_the_restore_has_dropped() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, _], serving) = with_a_share(&sandbox);
    drop(serving);
    admin.ok("owners reel --add partner");
    group.back_up();
    write(sandbox.path("reel/budget"), "secret");
    admin.ok(FIRST);
    group.restore("", &[]);
    assert!(admin.refused(2, FIRST).contains("a former owner"));
    assert_eq!(admin.json(&format!("{FIRST} --without partner"))["files"], 5);
}

#[test]
fn an_owner_that_the_backup_lacks_hands_in_its_version_once_it_is_an_owner_again() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], mut serving) = with_a_share(&sandbox);
    group.back_up();
    admin.ok("owners reel --add partner");
    shell(&sandbox, "cp -a reel copy; echo later > copy/cut");
    assert!(serving[0].stop());
    partner.ok(SECOND);
    drop(serving);

    group.restore(" --trust-all", &[&partner]);
    let _serving = [admin.start("serve"), partner.start("serve")];
    assert!(admin.refused(2, FIRST).contains("`partner` holds"));
    admin.ok("owners reel --add partner");
    admin.ok(FIRST);
    assert_eq!(read(&admin, "cut"), "later");
}

#[test]
fn one_refusal_names_every_device_to_go_on_without() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], serving) = with_a_share(&sandbox);
    admin.ok("mirror add reel --to partner");
    group.back_up();
    shell(&sandbox, "cp -a reel copy; echo later > copy/cut");
    admin.ok(&format!("{SECOND} --wait"));
    forget_the_note(&admin);
    drop(serving);

    group.restore(" --trust-all", &[&partner]);
    let _serving = [admin.start("serve"), partner.start("serve")];
    let options = "--without admin --without partner";
    assert!(admin.refused(2, FIRST).contains(options));
    admin.ok(&format!("{FIRST} {options}"));
}

#[test]
fn a_later_version_that_no_note_names_is_not_passed_over() {
    for is_ahead in [false, true] {
        let sandbox = Sandbox::new();
        let (mut group, [admin, _], serving) = with_a_share(&sandbox);
        drop(serving);
        group.back_up();
        if is_ahead {
            write(sandbox.path("reel/2"), "retake");
            admin.ok(FIRST);
        }
        shell(&sandbox, "cp -a reel copy; echo later > copy/cut");
        admin.ok(SECOND);
        forget_the_note(&admin);
        group.restore("", &[]);
        for option in ["", " --path 1"] {
            assert!(admin.refused(2, &format!("{FIRST}{option}")).contains("`admin` holds"));
        }
        let _serving = admin.start("serve");
        admin.ok(SECOND);
        assert_eq!(read(&admin, "cut"), "later");
    }
}

#[test]
fn a_mirror_that_stopped_between_the_backup_and_the_latest_version_raises_no_question() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], mut serving) = with_a_share(&sandbox);
    admin.ok("mirror add reel --to partner");
    group.back_up();
    write(sandbox.path("reel/cut"), "second");
    admin.ok(&format!("{FIRST} --wait"));
    assert!(serving[1].stop());
    write(sandbox.path("reel/cut"), "third");
    admin.ok(&format!("{FIRST} --allow-unmirrored"));
    drop(serving);

    group.restore(" --trust-all", &[&partner]);
    let mut serving = [admin.start("serve"), partner.start("serve")];
    admin.ok(&format!("{FIRST} --wait"));
    assert!(serving[0].stop());
    assert_eq!(read(&admin, "cut"), "third");
}

#[test]
fn owners_that_went_on_in_different_groups_are_not_ranked_by_their_numbers() {
    let sandbox = Sandbox::new();
    let (mut group, [admin, partner], mut serving) = with_a_share(&sandbox);
    admin.ok("owners reel --add partner");
    group.back_up();
    assert!(serving[0].stop());
    shell(&sandbox, "cp -a reel copy");
    for take in ["a", "b", "c"] {
        write(sandbox.path("copy/1"), take);
        partner.ok(SECOND);
    }
    drop(serving);
    group.restore(" --trust-all", &[]);
    write(sandbox.path("reel/cut"), "final");
    admin.ok(&format!("{FIRST} --without partner"));

    group.restore(" --trust-all", &[&partner]);
    let _serving = [admin.start("serve"), partner.start("serve")];
    assert!(admin.refused(2, FIRST).contains("in different groups"));
    admin.ok(&format!("{FIRST} --without partner"));
    assert!(partner.refused(2, SECOND).contains("`1`"));
    assert_eq!(read(&admin, "cut"), "final");
}
