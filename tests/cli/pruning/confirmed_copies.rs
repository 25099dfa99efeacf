//! `tag`, `mirror add` and `mirror verify` succeed only if the copies are there.

use std::fs;

use super::replaced_files::{deliver, studio};
use crate::common::{Cluster, write};
use crate::true_copies::shell;

#[test]
fn a_mirror_of_other_paths_is_no_copy_of_a_tagged_take() {
    let (cluster, cap) = studio(2);
    let admin = cluster.admin();
    cluster.stop("peer-1");
    deliver(&cluster, &cap, 2);
    admin.ok("mirror add reel --to peer-2 --path plates");
    assert!(admin.refused(6, "tag reel final").contains("no mirror has a copy of `out/frame`"));
    deliver(&cluster, &cap, 3);
    admin.refused(6, "prune reel --keep 1");
    cluster.restart("peer-1");
    admin.ok("tag reel final 2");
    assert!(cluster.object("peer-1", "take 2").exists());
}

#[test]
fn a_tag_has_a_mirror_of_the_shared_folder_itself_store_the_files() {
    let cluster = Cluster::with(1, 0);
    write(cluster.path("reel/frame"), "take 1");
    cluster.admin().ok("share reel --name reel");
    cluster.device("peer-1").ok("mirror adopt reel reel --in-place");
    cluster.admin().ok("mirror add reel --to peer-1");
    assert!(!cluster.object("peer-1", "take 1").exists());
    cluster.admin().ok("tag reel final");
    assert!(cluster.object("peer-1", "take 1").exists());
}

#[test]
fn a_tag_has_a_mirror_fetch_what_it_has_lost_since_its_report() {
    let (cluster, _) = studio(1);
    fs::remove_file(cluster.object("peer-1", "take 1")).unwrap();
    cluster.admin().ok("tag reel final");
    assert!(cluster.object("peer-1", "take 1").exists());
}

#[test]
fn a_new_mirror_is_not_confirmed_without_the_tagged_versions() {
    let (cluster, _) = studio(2);
    let admin = cluster.admin();
    admin.ok("tag reel final");
    write(cluster.path("reel/out/frame"), "take 2");
    admin.ok("share reel --name reel --wait");
    cluster.stop("peer-1");
    assert!(admin.refused(6, "mirror add reel --to peer-2").contains("has yet to copy version 1"));
    admin.ok("mirror remove reel --to peer-1");
    assert!(admin.refused(6, "mirror verify reel").contains("tag"));
}

#[test]
fn verify_goes_on_without_an_earlier_publisher_that_cannot_become_whole() {
    let (cluster, _) = studio(2);
    let (admin, second) = (cluster.admin(), cluster.device("peer-2"));
    admin.ok("owners reel --add peer-2");
    second.ok("get reel copy");
    // It can then store nothing.
    write(cluster.path("homes/admin/mirrors"), "");
    write(cluster.path("copy/note"), "note");
    second.ok("share copy --name reel --wait");
    assert_eq!(second.json("mirror verify reel")["whole"], serde_json::json!(["peer-1"]));
}

#[test]
fn a_takeover_from_an_export_publishes_the_earlier_take_of_a_lost_file() {
    let (cluster, cap) = studio(1);
    let (admin, heir) = (cluster.admin(), cluster.device("peer-1"));
    deliver(&cluster, &cap, 2);
    admin.ok("mirror add reel --to peer-1");
    admin.ok("owners reel --add peer-1");
    cluster.stop("admin");
    fs::remove_file(cluster.object("peer-1", "take 2")).unwrap();
    heir.ok("mirror export reel exported --earlier-takes");
    assert!(heir.refused(2, "share exported --name reel").contains("--allow-revert"));
    heir.ok("share exported --name reel --allow-revert");
    assert_eq!(heir.ok("cat reel out/frame"), "take 1");
}

#[test]
fn removing_an_owner_that_has_the_only_copy_of_a_file_says_so() {
    let cluster = Cluster::with(1, 0);
    let (admin, second) = (cluster.admin(), cluster.device("peer-1"));
    cluster.share(&[("plate", 10)]);
    admin.ok("owners reel --add peer-1");
    write(cluster.path("job/shot/frame"), "frame");
    second.ok("share job --name reel --path shot");
    let said = second.run("owners reel --remove admin").stderr;
    assert!(said.contains("all of version 2, the newest"), "{said}");
}

#[test]
fn a_store_alone_exports_a_tag_from_before_its_appointment_also_after_its_names_were_lost() {
    let (cluster, _) = studio(2);
    let admin = cluster.admin();
    let tagged = admin.json("tag reel final")["version"].as_str().unwrap().to_owned();
    write(cluster.path("reel/out/frame"), "take 2");
    admin.ok("share reel --name reel --wait");
    admin.ok("mirror add reel --to peer-2");
    shell(&cluster, "mkdir homes/new; ln -s $PWD/homes/peer-2/mirrors homes/new/mirrors");
    let exported = |options: &str| {
        let folder = cluster.export("new", &format!("reel{options}"));
        fs::read_to_string(folder.join("out/frame")).unwrap()
    };
    let both = || [exported(""), exported(&format!(" --version {tagged}"))];
    assert_eq!(both(), ["take 2", "take 1"]);
    shell(&cluster, "rm -r homes/peer-2/mirrors/reel/.*/manifests");
    admin.ok("mirror verify reel");
    assert_eq!(both(), ["take 2", "take 1"]);
}

#[test]
fn get_replaces_no_tagged_file_in_a_folder_that_a_mirror_has_adopted() {
    let cluster = Cluster::with(1, 0);
    let (admin, second) = (cluster.admin(), cluster.device("peer-1"));
    write(cluster.path("reel/frame"), "take 1");
    admin.ok("share reel --name reel");
    admin.ok("owners reel --add peer-1");
    second.ok("get reel work");
    second.ok("mirror adopt reel work");
    admin.ok("mirror add reel --to peer-1");
    admin.ok("tag reel final");
    write(cluster.path("reel/frame"), "take 2");
    admin.ok("share reel --name reel --wait");
    let frame = || fs::read_to_string(cluster.path("work/frame")).unwrap();
    assert!(second.run("get reel work --replace").stderr.contains("delete the tag"));
    assert_eq!(frame(), "take 1");
    admin.ok("tag reel final --delete");
    second.ok("get reel work --replace");
    assert_eq!(frame(), "take 2");
}
