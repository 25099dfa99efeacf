//! A restored group gives a lost share's number to another share, which must get nothing by it.

use countdown_client::Client;
use countdown_model::ShareId;
use countdown_model::command::Version;

use super::Group;
use super::sharing_again::shell;
use crate::common::{Device, Sandbox, eventually, noise, write};

#[test]
fn a_copy_keeps_a_lost_shares_files_and_still_knows_those_of_a_restored_share() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 161);
    let admin = sandbox.device("admin");
    let share = |name: &str, file: &str| {
        write(sandbox.path(file).join(file), file);
        admin.ok(&format!("share {file} --name {name} --delete-unseen --allow-shrink"));
    };
    let get = |name: &str| {
        let cap = admin.ok(&format!("grant {name} --to admin --reads 99"));
        admin.ok(&format!("get {cap} job --delete"));
    };
    share("kept", "first");
    group.back_up();
    share("lost", "plate");
    let serving = admin.start("serve");
    ["kept", "lost"].into_iter().for_each(get);
    drop(serving);

    group.restore("", &[]);
    let _serving = admin.start("serve");
    share("kept", "second");
    share("new", "texture");
    ["kept", "new"].into_iter().for_each(get);
    let is_there = |file| sandbox.path("job").join(file).exists();
    assert_eq!(["first", "plate", "second", "texture"].map(is_there), [false, true, true, true]);
}

#[test]
fn a_copy_with_no_record_is_adopted_by_the_listings_of_its_own_share_from_before_a_restore() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 166);
    let admin = sandbox.device("admin");
    let share = |name: &str, file: &str| {
        write(sandbox.path(file).join(file), file);
        admin.ok(&format!("share {file} --name {name} --delete-unseen --allow-shrink"));
    };
    let get = |name: &str, options: &str| {
        let cap = admin.ok(&format!("grant {name} --to admin --reads 99"));
        admin.ok(&format!("get {cap} job --delete{options}"));
    };
    share("kept", "first");
    group.back_up();
    share("lost", "plate");
    let serving = admin.start("serve");
    ["kept", "lost"].into_iter().for_each(|it| get(it, ""));
    drop(serving);
    std::fs::remove_dir_all(admin.home.join("cache/copies")).unwrap();

    group.restore("", &[]);
    let _serving = admin.start("serve");
    share("kept", "second");
    share("new", "texture");
    ["kept", "new"].into_iter().for_each(|it| get(it, " --adopt"));
    let is_there = |file| sandbox.path("job").join(file).exists();
    assert_eq!(["first", "plate", "second", "texture"].map(is_there), [false, true, true, true]);
}

#[test]
fn a_file_that_release_0_6_fetched_from_an_unknown_share_is_renamed_and_named() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 166);
    let (admin, reader) = (sandbox.device("admin"), group.admit("reader"));
    let get = |options| {
        format!("get {} copy --delete{options}", admin.ok("grant reel --to reader --reads 99"))
    };
    for file in ["a", "b", "c", "d", "bid", "gone/bid", "edited"] {
        write(sandbox.path("reel").join(file), file);
    }
    admin.ok("share reel --name reel");
    let serving = admin.start("serve");
    reader.ok(&get(""));
    drop(serving);
    shell(&sandbox, &format!("cd {}/cache; rm -r copies labels", reader.home.display()));
    group.back_up();

    group.restore("", &[&reader]);
    let _serving = admin.start("serve");
    shell(&sandbox, "rm -r reel/bid reel/gone reel/edited; echo own | tee copy/own copy/edited");
    admin.ok("share reel --name reel --allow-shrink");
    reader.ok(&get(""));
    shell(&sandbox, "test -e copy/bid");
    let refusal = reader.refused(2, &get(" --adopt"));
    assert!(refusal.contains("`bid.kept-1`") && refusal.contains("`gone/bid.kept-1`"), "{refusal}");
    reader.ok(&get(" --adopt"));
    shell(&sandbox, "cd copy; ls a own edited bid.kept-1; test ! -e bid; test ! -e gone/bid");
}

#[test]
fn adopting_renames_no_file_that_release_0_6_recorded_for_another_share() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 166);
    let (admin, reader) = (sandbox.device("admin"), group.admit("reader"));
    let get =
        |share| format!("get {} copy", admin.ok(&format!("grant {share} --to reader --reads 99")));
    let share_both = || ["reel", "kit"].map(|it| admin.ok(&format!("share {it} --name {it}")));
    write(sandbox.path("reel/plate"), "plate");
    write(sandbox.path("kit/font"), "font");
    share_both();
    let serving = admin.start("serve");
    reader.ok(&get("reel"));
    shell(&sandbox, &format!("cp -a {}/cache/copies of-reel", reader.home.display()));
    reader.ok(&get("kit"));
    drop(serving);
    // As that release leaves it: no labels, and no search for the second share's listings.
    let cache = reader.home.join("cache").display().to_string();
    shell(&sandbox, &format!("rm -r {cache}/labels {cache}/copies; mv of-reel {cache}/copies"));
    group.back_up();

    group.restore("", &[&reader]);
    let _serving = admin.start("serve");
    share_both();
    reader.ok(&format!("{} --delete --adopt", get("kit")));
    shell(&sandbox, "ls copy/plate copy/font");
}

#[test]
fn a_mirror_does_not_serve_a_lost_share_to_a_device_that_gets_its_creators_name() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 181);
    let peer = group.admit("peer");
    group.back_up();
    let vendor = group.admit("vendor");
    let serving = [vendor.start("serve"), peer.start("serve")];
    write(sandbox.path("folder/f"), noise("f", 100));
    let root = vendor.json("share folder --name reel")["version"].as_str().unwrap().to_owned();
    peer.ok("mirror allow --everyone");
    vendor.ok("mirror add reel --to peer");
    drop(serving);

    group.restore("", &[&peer]);
    std::fs::remove_dir_all(&vendor.home).unwrap();
    let namesake = group.admit("vendor");
    peer.ok("mirror allow --everyone");
    assert_eq!(publish_root(&namesake, &root), 0);
    namesake.ok("mirror add reel --to peer --no-wait");
    let _serving = peer.start("serve");
    let cap = namesake.ok("grant reel --to vendor --reads 10");
    namesake.refused(6, &format!("cat {cap} f"));
}

#[test]
fn a_cache_does_not_serve_a_lost_shares_bytes_to_the_share_that_gets_its_number() {
    a_lost_share_is_cached(141, |_| {});
}

#[test]
fn nor_does_a_cache_that_an_earlier_release_filled() {
    a_lost_share_is_cached(171, |home| std::fs::remove_file(home.join("fetched.group")).unwrap());
}

fn a_lost_share_is_cached(first_host: u8, before_the_restore: impl Fn(&std::path::Path)) {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, first_host);
    let admin = sandbox.device("admin");
    let (cache, vendor) = (group.admit("cache"), group.admit("vendor"));
    let mut serving = [admin.start("serve"), cache.start("serve")];
    cache.ok("mirror allow --everyone");
    group.back_up();
    write(sandbox.path("folder/f"), noise("f", 100));
    let root = admin.json("share folder --name reel")["version"].as_str().unwrap().to_owned();
    admin.ok("mirror add reel --on-demand --to cache");
    let cap = admin.ok("grant reel --to admin --reads 1000");
    eventually("the cache has the file on disk", || {
        admin.bytes(&format!("cat {cap} f"));
        cache.home.join("fetched").read_dir().ok()?.next().map(drop)
    });
    assert!(serving.iter_mut().all(|it| it.stop()));

    before_the_restore(&cache.home);
    group.restore("", &[&cache, &vendor]);
    assert_eq!(publish_root(&vendor, &root), 0);
    vendor.run("mirror add reel --on-demand --to cache");
    let _serving = cache.start("serve");
    let cap = vendor.ok("grant reel --to vendor --reads 10");
    vendor.refused(6, &format!("cat {cap} f"));
}

#[test]
fn a_mirror_that_has_lost_its_record_of_a_lost_shares_owner_serves_none_of_it() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 211);
    let (admin, peer) = (sandbox.device("admin"), group.admit("peer"));
    let vendor = group.admit("vendor");
    write(sandbox.path("early/f"), "early");
    admin.ok("share early --name early");
    group.back_up();
    let serving = [admin.start("serve"), peer.start("serve")];
    write(sandbox.path("folder/f"), noise("f", 100));
    let root = admin.json("share folder --name reel")["version"].as_str().unwrap().to_owned();
    admin.ok("mirror add reel --to peer");
    drop(serving);

    group.restore("", &[&peer, &vendor]);
    ["json", "copy"].iter().for_each(|it| write(peer.home.join(format!("titles/reel.{it}")), ""));
    peer.ok("mirror allow --everyone");
    assert_eq!(publish_root(&vendor, &root), 1);
    vendor.ok("mirror add reel --to peer --no-wait");
    let _serving = peer.start("serve");
    vendor.refused(6, "mirror verify reel");
    let cap = vendor.ok("grant reel --to vendor --reads 10");
    vendor.refused(6, &format!("cat {cap} f"));
    let mut folders = peer.home.join("mirrors").read_dir().unwrap().flatten();
    assert!(folders.any(|it| it.path().join("newest/f").exists()), "its copy is set aside");
}

#[test]
fn a_version_that_was_refused_is_not_published_after_a_restore() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 221);
    let (admin, peer) = (sandbox.device("admin"), group.admit("peer"));
    let serving = [admin.start("serve"), peer.start("serve")];
    write(sandbox.path("folder/f"), "cut");
    admin.ok("share folder --name reel");
    admin.ok("mirror add reel --to peer");
    drop(serving);
    write(sandbox.path("folder/bids"), "what we charge");
    assert!(admin.refused(6, "share folder --name reel").contains("nothing was published"));
    group.back_up();

    group.restore(" --trust-all", &[&peer]);
    let _serving = admin.start("serve");
    assert_eq!(admin.json("shares")[0]["files"], 1);
}

#[test]
fn the_backups_newest_version_is_granted_only_if_its_publisher_still_has_it() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 231);
    let (admin, other) = (sandbox.device("admin"), group.admit("other"));
    for name in ["kept", "touched", "edited", "pruned"] {
        write(sandbox.path(name).join("cut"), "one");
        admin.ok(&format!("share {name} --name {name}"));
        admin.ok(&format!("owners {name} --add other"));
    }
    group.back_up();
    write(sandbox.path("pruned/cut"), "second");
    admin.ok("share pruned --name pruned");
    admin.ok("prune pruned --keep 1");
    write(sandbox.path("touched/cut"), "one");
    write(sandbox.path("edited/cut"), "two");

    group.restore(" --trust-all", &[&other]);
    let _serving = admin.start("serve");
    admin.ok("grant kept --to other --reads 9 --version 1");
    admin.ok("grant touched --to other --reads 9 --version 1");
    admin.refused(6, "grant edited --to other --reads 9 --version 1");
    admin.refused(6, "grant pruned --to other --reads 9 --version 1");
}

/// Makes a share from a root alone, with none of its files. Returns its number.
fn publish_root(device: &Device, root: &str) -> ShareId {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::open(&device.home).unwrap();
        let version = Version { root: root.parse().unwrap(), files: 1, bytes: 100 };
        client.publish("reel".parse().unwrap(), version).await.unwrap()
    })
}
