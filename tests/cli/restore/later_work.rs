//! Versions that a restored group does not know, and which version it takes for the newest.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use super::Group;
use crate::common::{Device, Sandbox, copy_folder, eventually, write};

#[test]
fn a_former_publisher_keeps_the_later_work_that_it_mirrored() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 161);
    let (admin, laptop) = (sandbox.device("admin"), group.admit("laptop"));
    let serving = [admin.start("serve"), laptop.start("serve")];
    write(sandbox.path("old/f"), "first take");
    write(sandbox.path("new/f"), "later work");
    admin.ok("share old --name reel");
    admin.ok("owners reel --add laptop");
    group.back_up();
    laptop.ok("share new --name reel --wait --allow-revert");
    drop(serving);

    group.restore(" --trust-all", &[]);
    let _serving = admin.start("serve");
    admin.ok("remove laptop --destroyed --transfer-to admin");
    admin.ok("share old --name reel --allow-revert");
    let notes = admin.run("mirror list").stderr;
    assert!(notes.contains("admin holds a version of `reel`"), "{notes}");
    let pruned = admin.run("prune reel --keep 16");
    assert!(pruned.code == 0 && pruned.stderr.contains("set aside"), "{}", pruned.stderr);
    assert!(has_stored(&admin, "later work"));
}

#[test]
fn a_mirror_keeps_later_work_that_lies_outside_its_restored_paths() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 171);
    let (admin, peer) = (sandbox.device("admin"), group.admit("peer"));
    let serving = [admin.start("serve"), peer.start("serve")];
    write(sandbox.path("folder/sh010/plate"), "plate");
    write(sandbox.path("folder/sh020/comp"), "first take");
    admin.ok("share folder --name reel");
    admin.ok("mirror add reel --to peer --path sh010");
    admin.ok("owners reel --add peer");
    group.back_up();
    admin.ok("mirror add reel --to peer");
    write(sandbox.path("folder/sh020/comp"), "later work");
    admin.await_any_mirrors("share folder --name reel");
    write(sandbox.path("folder/sh020/comp"), "first take");
    drop(serving);

    group.restore(" --trust-all", &[&peer]);
    admin.ok("share folder --name reel --without admin --without peer");
    let _serving = [admin.start("serve"), peer.start("serve")];
    admin.await_any_mirrors("share folder --name reel");
    admin.ok("prune reel --keep 1");
    assert!(has_stored(&peer, "later work"));
}

#[test]
fn the_list_names_later_work_though_the_backup_lacks_its_mirror_or_its_share() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 231);
    let (admin, vault) = (sandbox.device("admin"), group.admit("vault"));
    let serving = [admin.start("serve"), vault.start("serve")];
    write(sandbox.path("folder/cut"), "first take");
    admin.ok("share folder --name reel");
    group.back_up();
    for (folder, share) in [("folder", "reel"), ("other", "trailer")] {
        write(sandbox.path(folder).join("cut"), "later work");
        admin.ok(&format!("share {folder} --name {share}"));
        admin.ok(&format!("mirror add {share} --to vault"));
    }
    drop(serving);

    group.restore(" --trust-all", &[&vault]);
    let _serving = vault.start("serve");
    let notes = admin.once_available("mirror list").stderr;
    for share in ["reel", "trailer"] {
        assert!(notes.contains(&format!("vault holds a version of `{share}`")), "{notes}");
    }
}

#[test]
fn a_prune_keeps_the_versions_between_the_backup_and_the_newest() {
    prune_after_two_later_versions(|_, _| {});
}

#[test]
fn it_keeps_them_too_on_a_mirror_that_release_0_4_has_moved_to_the_restored_group() {
    prune_after_two_later_versions(|peer, newest| {
        let home = countdown_wire::Home::new(&peer.home);
        let group = home.roster().unwrap().unwrap().group;
        let title = json!({"owner": "admin", "group": group, "id": 0, "unknown": [newest]});
        fs::remove_dir_all(peer.home.join("titles")).unwrap();
        fs::create_dir(peer.home.join("titles")).unwrap();
        home.save("titles/reel.json", &title).unwrap();
    });
}

/// `meddle` is given the mirror and its newest root, after the restore.
fn prune_after_two_later_versions(meddle: impl Fn(&Device, &Value)) {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 181);
    let (admin, peer) = (sandbox.device("admin"), group.admit("peer"));
    let serving = [admin.start("serve"), peer.start("serve")];
    publish(&sandbox, "take 1");
    admin.ok("mirror add reel --to peer");
    group.back_up();
    publish(&sandbox, "take 2");
    publish(&sandbox, "take 3");
    let newest = admin.json("share folder --name reel")["version"].take();
    drop(serving);

    group.restore(" --trust-all", &[&peer]);
    meddle(&peer, &newest);
    let _serving = [admin.start("serve"), peer.start("serve")];
    publish(&sandbox, "take 3");
    admin.ok("prune reel --keep 16");
    assert!(["take 1", "take 2", "take 3"].iter().all(|take| has_stored(&peer, take)));
}

#[test]
fn a_mirror_that_is_only_behind_is_not_said_to_hold_later_work() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 191);
    let admin = sandbox.device("admin");
    let (current, lagging) = (group.admit("current"), group.admit("lagging"));
    let mut serving = [&admin, &current, &lagging].map(|it| it.start("serve"));
    publish(&sandbox, "take 1");
    admin.ok("mirror add reel --to current lagging");
    assert!(serving[2].stop());
    write(sandbox.path("folder/f"), "take 2");
    admin.ok("share folder --name reel");
    admin.ok("mirror verify reel --on current");
    group.back_up();
    drop(serving);

    group.restore(" --trust-all", &[&current, &lagging]);
    let _serving = [current.start("serve"), lagging.start("serve")];
    for row in reports(&admin) {
        assert!(!row["reason"].to_string().contains("later work"), "{row}");
    }
    let _publisher = admin.start("serve");
    publish(&sandbox, "take 2");
    admin.ok("prune reel --keep 1");
    assert!(!has_stored(&lagging, "take 1"));
}

#[test]
fn a_mirror_with_later_work_still_holds_the_backups_newest_version() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 201);
    let (admin, nas, peer) = (sandbox.device("admin"), group.admit("nas"), group.admit("peer"));
    let serving = [nas.start("serve"), peer.start("serve")];
    peer.ok("mirror allow nas");
    write(sandbox.path("folder/f"), "take 1");
    write(sandbox.path("folder/plate"), "plate");
    nas.ok("share folder --name reel");
    nas.ok("mirror add reel --to peer");
    group.back_up();
    // The mirror's one copy gets the later time.
    let plate = fs::File::open(sandbox.path("folder/plate")).unwrap();
    plate.set_modified(std::time::UNIX_EPOCH).unwrap();
    write(sandbox.path("folder/f"), "take 2");
    nas.await_any_mirrors("share folder --name reel");
    drop(serving);

    group.restore(" --trust peer", &[&peer]);
    admin.ok("remove nas --destroyed --transfer-to admin");
    let _serving = peer.start("serve");
    assert!(reports(&admin)[0]["reason"].to_string().contains("later work"));
    let cap = admin.ok("grant reel --to admin --reads 9 --version 1");
    assert_eq!(admin.ok(&format!("cat {cap} f")), "take 1");
}

#[test]
fn a_home_that_is_older_than_the_backup_confirms_nothing() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 221);
    let admin = sandbox.device("admin");
    publish(&sandbox, "take 1");
    copy_folder(&admin.home, &sandbox.path("older home"));
    publish(&sandbox, "take 2");
    group.back_up();
    fs::remove_dir_all(&admin.home).unwrap();
    fs::rename(sandbox.path("older home"), &admin.home).unwrap();

    group.restore("", &[]);
    let _serving = admin.start("serve");
    admin.refused(6, "grant reel --to admin --reads 9");
}

#[test]
fn serve_confirms_no_later_version_that_it_mirrored() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 11);
    let (admin, laptop) = (sandbox.device("admin"), group.admit("laptop"));
    let serving = [admin.start("serve"), laptop.start("serve")];
    write(sandbox.path("folder/sh010/plate"), "plate");
    admin.ok("share folder --name reel");
    group.back_up();
    admin.ok("owners reel --add laptop");
    write(sandbox.path("folder/sh020/comp"), "later work");
    laptop.ok("share folder --name reel --wait");
    drop(serving);

    group.restore("", &[]);
    let _serving = admin.start("serve");
    admin.refused(6, "grant reel --to admin --reads 9");
}

#[test]
fn the_work_of_an_owner_that_the_backup_lacks_is_named_before_and_after_it_is_set_aside() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 61);
    let admin = sandbox.device("admin");
    let [nas, laptop, peer] = ["nas", "laptop", "peer"].map(|name| group.admit(name));
    let mut serving = [&nas, &laptop, &peer].map(|it| it.start("serve"));
    peer.ok("mirror allow nas");
    for path in ["folder/a", "later/a", "later/b"] {
        write(sandbox.path(path), &path[path.len() - 1..]);
    }
    nas.ok("share folder --name reel");
    nas.ok("mirror add reel --to peer");
    group.back_up();
    assert!(serving[0].stop());
    admin.ok("owners reel --add laptop");
    laptop.ok("share later --name reel --allow-revert");
    admin.ok("mirror verify reel --on peer");
    drop(serving);

    group.restore(" --trust-all", &[&nas, &peer]);
    let _serving = [nas.start("serve"), peer.start("serve")];
    let row = reports(&admin).remove(0);
    assert!(row["reason"].to_string().contains("later work"), "{row}");
    assert!(sandbox.export("peer", "reel").join("b").exists());
    nas.refused(6, "grant reel --to nas --reads 9");

    // The first owner knows nothing of that work, and shares what it has.
    assert!(nas.refused(2, "share folder --name reel").contains("`peer` holds"));
    nas.await_any_mirrors("share folder --name reel --without peer");
    let row = admin.json("mirror list")[0].take();
    let folder = row["set_aside"][0].as_str().unwrap_or_else(|| panic!("{row}"));
    let aside = peer.home.join("mirrors").join(folder);
    assert_eq!(fs::read(aside.join("newest/b")).unwrap(), b"b");
    assert!([&nas, &peer].iter().all(|it| it.ok("mirror list reel").contains(folder)));
    fs::rename(&aside, sandbox.path("aside")).unwrap();
    assert!(!admin.ok("mirror list").contains("set aside"));

    fs::rename(sandbox.path("aside"), aside).unwrap();
    admin.ok(&format!("owners reel --add {}", row["peer"].as_str().unwrap()));
    write(sandbox.path("notes/note"), "note");
    peer.ok("share notes --name reel --path note --allow-exposure");
    assert!(admin.run("mirror list").stderr.contains(folder), "it has published, and has no row");
}

#[test]
fn serve_revives_no_ended_share_and_is_not_stopped_by_one_that_it_has_lost() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 11);
    let (admin, nas) = (sandbox.device("admin"), group.admit("nas"));
    write(sandbox.path("folder/f"), "plate");
    for share in ["ended", "passed", "still"] {
        nas.ok(&format!("share folder --name {share}"));
    }
    admin.ok("owners ended --add admin");
    admin.ok("unshare ended --last-copy");
    admin.ok("owners ended --remove admin");
    group.back_up();

    group.restore(" --trust nas", &[&nas]);
    admin.ok("owners passed --add admin --remove nas");
    let _serving = nas.start("serve");
    assert_ne!(nas.run("grant ended --to nas --reads 9").code, 0);
    admin.refused(6, "grant passed --to admin --reads 9");
    nas.ok("share folder --name still");
    nas.ok("grant still --to nas --reads 9");
}

#[test]
fn part_of_a_folder_is_not_published_on_a_version_that_may_be_outdated() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 21);
    let (admin, _partner) = (sandbox.device("admin"), group.admit("partner"));
    write(sandbox.path("folder/sh010/f"), "take 1");
    publish(&sandbox, "take 1");
    admin.ok("owners reel --add partner");
    group.back_up();
    publish(&sandbox, "take 2");

    group.restore(" --trust-all", &[]);
    let _serving = admin.start("serve");
    write(sandbox.path("folder/sh010/f"), "take 3");
    write(sandbox.path("job/sh020/f"), "frame");
    // As in a home of release 0.7.
    fs::remove_file(admin.home.join("last-version-reel.json")).unwrap();
    let refusal = admin.refused(2, "share job --name reel --path sh020 --without partner");
    assert!(refusal.contains("`admin` holds"));
    admin.ok("share folder --name reel --path sh010 --without partner");
    let cap = admin.ok("grant reel --to admin --reads 9");
    assert_eq!(admin.ok(&format!("cat {cap} f")), "take 2");
}

#[test]
fn a_version_that_was_pruned_after_the_backup_is_not_granted() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 31);
    let (admin, peer) = (sandbox.device("admin"), group.admit("peer"));
    let serving = [admin.start("serve"), peer.start("serve")];
    publish(&sandbox, "take 1");
    admin.ok("mirror add reel --to peer");
    publish(&sandbox, "take 2");
    group.back_up();
    admin.ok("prune reel --keep 1");
    drop(serving);

    group.restore(" --trust-all", &[&peer]);
    let _serving = [admin.start("serve"), peer.start("serve")];
    publish(&sandbox, "take 2");
    assert_ne!(admin.run("grant reel --to admin --reads 9 --version 1").code, 0);
    publish(&sandbox, "take 3");
    assert!(!admin.run("prune reel --keep 1").stderr.contains("set aside"));
    assert!(!has_stored(&peer, "take 2"));
}

#[test]
fn later_work_is_kept_though_the_stores_disk_was_away_or_the_home_is_older_than_it() {
    for is_home_older in [false, true] {
        let sandbox = Sandbox::new();
        let mut group = Group::found(&sandbox, 41);
        let (admin, peer) = (sandbox.device("admin"), group.admit("peer"));
        let mut serving = [admin.start("serve"), peer.start("serve")];
        publish(&sandbox, "first take");
        admin.ok("mirror add reel --to peer");
        admin.ok("owners reel --add peer");
        group.back_up();
        assert!(serving[1].stop());
        copy_folder(&peer.home, &sandbox.path("older home"));
        serving[1] = peer.start("serve");
        publish(&sandbox, "later work");
        drop(serving);

        let (store, disk) = (peer.home.join("mirrors"), sandbox.path("disk"));
        fs::rename(&store, &disk).unwrap();
        if is_home_older {
            fs::remove_dir_all(&peer.home).unwrap();
            fs::rename(sandbox.path("older home"), &peer.home).unwrap();
        }
        group.restore(" --trust-all", &[&peer]);
        if !is_home_older {
            let _serving = peer.start("serve");
            reports(&admin);
        }
        fs::remove_dir_all(&store).ok();
        fs::rename(&disk, &store).unwrap();
        write(sandbox.path("folder/f"), "first take");
        admin.ok("share folder --name reel --allow-revert --without admin --without peer");
        let _serving = [admin.start("serve"), peer.start("serve")];
        publish(&sandbox, "first take");
        admin.ok("prune reel --keep 1");
        assert!(has_stored(&peer, "later work"), "older home: {is_home_older}");
    }
}

#[test]
fn a_share_that_one_backup_lacks_comes_back_whole_with_a_later_one() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 51);
    let (admin, peer) = (sandbox.device("admin"), group.admit("peer"));
    group.back_up();
    let serving = [admin.start("serve"), peer.start("serve")];
    publish(&sandbox, "take 1");
    admin.ok("mirror add reel --to peer");
    publish(&sandbox, "take 2");
    admin.ok("grantor backup later");
    drop(serving);

    group.restore(" --trust-all", &[&peer]);
    drop([admin.start("serve"), peer.start("serve")]);
    fs::rename(sandbox.path("later"), sandbox.path("backup")).unwrap();
    group.restore(" --trust-all", &[&peer]);
    let _serving = [admin.start("serve"), peer.start("serve")];
    publish(&sandbox, "take 2");
    admin.ok("prune reel --keep 16");
    let cap = admin.ok("grant reel --to admin --reads 9 --version 1");
    assert_eq!(admin.ok(&format!("cat {cap} f")), "take 1");
}

/// Has `admin` publish `reel` with this text in `f`, and waits for its mirrors.
fn publish(sandbox: &Sandbox, text: &str) {
    write(sandbox.path("folder/f"), text);
    sandbox.device("admin").await_any_mirrors("share folder --name reel");
}

/// The rows of `mirror list`, once every mirror has ended an attempt.
fn reports(admin: &Device) -> Vec<Value> {
    eventually("the mirrors have reported", || {
        let rows = admin.json("mirror list").as_array()?.clone();
        rows.iter().all(|it| it["state"] == "failing" || it["state"] == "complete").then_some(rows)
    })
}

/// Whether any file among the device's copies, set aside or not, has this text.
fn has_stored(device: &Device, text: &str) -> bool {
    fn search(path: &Path, text: &str) -> bool {
        match fs::read_dir(path) {
            Ok(entries) => entries.flatten().any(|entry| search(&entry.path(), text)),
            Err(_) => fs::read(path).is_ok_and(|bytes| bytes == text.as_bytes()),
        }
    }
    search(&device.home.join("mirrors"), text)
}
