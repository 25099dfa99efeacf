//! A revocation by path succeeds exactly if the path is shut.

use std::os::unix::fs::symlink;

use countdown_model::limits::SCOPE_ITEMS;

use crate::common::{Cluster, eventually, write};
use crate::true_copies::shell;

/// `peer-1` shares two versions of a plate, with links to the later one.
fn studio() -> Cluster {
    let cluster = Cluster::with(1, 2);
    for file in ["v002/p.1.exr", "v003/p.1.exr", "cut/other"] {
        write(cluster.path(format!("reel/{file}")), file);
    }
    let links = [("latest", "current"), ("current", "v003"), ("cut/p.7.exr", "../latest/p.1.exr")];
    for (link, target) in links {
        symlink(target, cluster.path(format!("reel/{link}"))).unwrap();
    }
    cluster.device("peer-1").ok("share reel --name reel");
    cluster.device("peer-1").ok("owners reel --add agent-2");
    cluster
}

#[test]
fn a_revocation_by_a_link_ends_the_grants_of_its_target() {
    let cluster = studio();
    let (publisher, job) = (cluster.device("peer-1"), cluster.agent(1));
    let grant = |paths| publisher.ok(&format!("grant reel --to agent-1 --reads 99 --path {paths}"));
    let earlier = grant("v002");
    // The publisher has the listing, and the other owner and the administrator ask for it.
    for device in [&publisher, &cluster.agent(2), &cluster.admin()] {
        for typed in
            ["latest", "latest/p.1.exr", "latest/p.#.exr", "cut/p.#.exr@1-9", "cut/p.7.exr"]
        {
            let (target, both) = (grant("v003"), grant("latest --path v003"));
            assert!(device.ok(&format!("access reel {typed}")).contains(&target), "{typed}");
            let said = device.json(&format!("revoke --share reel --path {typed} --wait"));
            assert_eq!((&said["revoked"], &said["outstanding"]), (&2.into(), &0.into()), "{typed}");
            for cap in [target, both] {
                job.refused(4, &format!("cat {cap} v003/p.1.exr"));
            }
        }
        assert_eq!(device.run("revoke --share reel --path latest/typo").code, 3);
    }
    job.bytes(&format!("cat {earlier} v002/p.1.exr"));
}

#[test]
fn a_revocation_by_a_link_that_has_moved_ends_the_grants_that_still_read_through_it() {
    let cluster = studio();
    let (publisher, job) = (cluster.device("peer-1"), cluster.agent(1));
    let grant = || publisher.ok("grant reel --to agent-1 --reads 99 --path v003");
    let (pinned, link) = (grant(), cluster.path("reel/current"));
    let child = job.ok(&format!("delegate {pinned} --to agent-1 --reads 9"));
    std::fs::remove_file(&link).and_then(|()| symlink("v002", &link)).unwrap();
    publisher.ok("share reel --name reel");
    let later = grant();
    job.bytes(&format!("cat {child} v003/p.1.exr"));

    let listed = publisher.ok("access reel latest");
    assert_eq!([&pinned, &child, &later].map(|it| listed.contains(it)), [true, true, false]);
    let said = publisher.json("revoke --share reel --path latest --wait");
    assert_eq!((&said["revoked"], &said["outstanding"]), (&2.into(), &0.into()));
    job.refused(4, &format!("cat {child} v003/p.1.exr"));
    job.bytes(&format!("cat {later} v003/p.1.exr"));
}

#[test]
fn any_device_ends_what_reads_through_a_link_that_is_a_folder_now() {
    for by_publisher in [true, false] {
        let cluster = studio();
        let (publisher, job) = (cluster.device("peer-1"), cluster.agent(1));
        let grant =
            |how| publisher.ok(&format!("grant reel --to agent-1 --reads 999 --path v003{how}"));
        let (pinned, following) = (grant(""), grant(" --follow"));
        let child = job.ok(&format!("delegate {following} --to agent-1 --reads 99 --pin"));
        std::fs::remove_file(cluster.path("reel/latest")).unwrap();
        write(cluster.path("reel/latest/p.1.exr"), "a new plate");
        publisher.ok("share reel --name reel");
        job.bytes(&format!("cat {child} v003/p.1.exr"));

        let device = if by_publisher { cluster.device("peer-1") } else { cluster.admin() };
        let listed = device.json("access reel latest");
        let listed = listed["capabilities"].as_array().unwrap();
        assert_eq!(
            [&pinned, &child, &following].map(|it| listed.iter().any(|row| row["id"] == **it)),
            [true, true, false]
        );
        let said = device.json("revoke --share reel --path latest --wait");
        assert_eq!((&said["revoked"], &said["outstanding"]), (&2.into(), &0.into()));
        for cap in [pinned, child] {
            job.refused(4, &format!("cat {cap} v003/p.1.exr"));
        }
        job.bytes(&format!("cat {following} v003/p.1.exr"));
    }
}

/// Only `peer-1` has the version in which `latest` leads to `v1`. `peer-2` has
/// moved the link to `v2`. Returns a grant of each target.
fn moved_by_a_second_owner() -> (Cluster, [String; 2]) {
    let cluster = Cluster::with(2, 1);
    let [old, new] = ["peer-1", "peer-2"].map(|name| cluster.device(name));
    for (folder, target) in [("old", "v1"), ("new", "v2")] {
        write(cluster.path(format!("{folder}/{target}/plate")), target);
        symlink(target, cluster.path(format!("{folder}/latest"))).unwrap();
    }
    old.ok("share old --name reel");
    let earlier = old.ok("grant reel --to agent-1 --reads 99 --path v1");
    old.ok("owners reel --add peer-2");
    new.ok("share new --name reel --allow-revert --delete-unseen");
    let latest = new.ok("grant reel --to agent-1 --reads 99 --path v2");
    (cluster, [earlier, latest])
}

#[test]
fn a_revocation_by_path_fails_while_the_only_peer_with_a_pinned_version_is_stopped() {
    let (cluster, [earlier, _]) = moved_by_a_second_owner();
    let revoke = "revoke --share reel --path latest";
    cluster.stop("peer-1");
    assert_eq!(cluster.admin().run(revoke).code, 6);
    cluster.restart("peer-1");
    cluster.admin().ok(revoke);
    cluster.agent(1).refused(4, &format!("cat {earlier} v1/plate"));
}

#[test]
fn a_links_latest_target_is_revoked_before_any_pinned_version_is_looked_up() {
    let (cluster, [_, latest]) = moved_by_a_second_owner();
    cluster.pause("peer-1");
    assert_eq!(cluster.device("peer-2").run("revoke --share reel --path latest").code, 6);
    // Each look-up is granted and revoked, so the audit trail shows the order.
    let trail = cluster.admin().json("audit --share reel");
    let last = trail.as_array().unwrap().iter().rfind(|row| row["by"] == "peer-2").unwrap();
    assert_eq!(last["device"], "peer-2", "{trail}");
    cluster.agent(1).refused(4, &format!("cat {latest} v2/plate"));
}

#[test]
fn a_grant_of_a_version_that_is_lost_for_good_fails_no_revocation_by_path() {
    let cluster = Cluster::with(2, 1);
    let [old, new] = ["peer-1", "peer-2"].map(|name| cluster.device(name));
    ["old/a", "new/b"].into_iter().for_each(|file| write(cluster.path(file), file));
    old.ok("share old --name reel");
    old.ok("grant reel --to agent-1 --reads 9 --path a");
    cluster.stop("peer-1");
    cluster.admin().ok("remove peer-1 --transfer-to peer-2");
    new.ok("share new --name reel --allow-revert --delete-unseen");
    new.ok("revoke --share reel --path b");
}

#[test]
fn a_dismissed_mirror_that_returns_serves_no_target_of_a_revoked_link() {
    let (cluster, cap) = pinned_on_a_partial_mirror(".");
    let admin = cluster.admin();
    let bystander = admin.ok("grant reel --to agent-1 --reads 9 --path a-note");
    admin.ok("mirror remove reel --to peer-2");
    let said = admin.run("revoke --share reel --path hero --wait");
    assert!(said.code == 0 && said.stderr.contains(&cap), "{said:?}");
    admin.ok("mirror add reel --to peer-2");
    cluster.agent(1).refused(4, &format!("cat {cap} takes/1"));
    cluster.agent(1).bytes(&format!("cat {bystander} a-note"));
}

#[test]
fn a_typo_revokes_no_grant_of_a_version_whose_mirror_was_dismissed() {
    let (cluster, cap) = pinned_on_a_partial_mirror(".");
    let admin = cluster.admin();
    admin.ok("mirror remove reel --to peer-2");
    let said = admin.run("revoke --share reel --path heor");
    assert!(said.code == 3 && said.stderr.contains(&cap), "{said:?}");
    admin.ok("mirror add reel --to peer-2");
    cluster.agent(1).bytes(&format!("cat {cap} takes/1"));
}

/// The first version has `gone`, and its peers are stopped. In the second, `hero` leads to `take`.
fn behind_stopped_peers() -> Cluster {
    let cluster = Cluster::with(2, 1);
    let (admin, first) = (cluster.admin(), cluster.device("peer-1"));
    ["old/gone", "new/take"].into_iter().for_each(|file| write(cluster.path(file), file));
    symlink("take", cluster.path("new/hero")).unwrap();
    first.ok("share old --name reel");
    first.ok("owners reel --add admin");
    admin.ok("mirror add reel --to peer-2");
    admin.ok("grant reel --to agent-1 --reads 9 --follow --path gone");
    admin.ok("share new --name reel --allow-revert --delete-unseen --wait");
    ["peer-1", "peer-2"].into_iter().for_each(|peer| cluster.stop(peer));
    cluster
}

#[test]
fn a_writers_unwritten_folder_is_revoked_without_the_peers_of_earlier_versions() {
    let cluster = behind_stopped_peers();
    let admin = cluster.admin();
    admin.ok("receive reel");
    admin.ok("grant reel --to agent-1 --writes 9 --path render/v1");
    admin.ok("revoke --share reel --path render/v1");
    // A reader's path was there once, and may have been a link.
    admin.ok("grant reel --to agent-1 --reads 9 --path take");
    assert_eq!(admin.run("revoke --share reel --path gone").code, 6);
}

#[test]
fn a_links_target_is_revoked_before_a_deleted_path_is_sought() {
    let cluster = behind_stopped_peers();
    let admin = cluster.admin();
    let cap = admin.ok("grant reel --to agent-1 --reads 9 --follow --path take");
    admin.run("revoke --share reel --path hero gone");
    // Each look-up is granted and revoked, so the audit trail shows the order.
    let trail = admin.json("audit --share reel");
    let last = trail.as_array().unwrap().iter().rfind(|row| row["by"] == "admin").unwrap();
    assert_eq!(last["device"], "admin", "{trail}");
    cluster.agent(1).refused(4, &format!("cat {cap} take"));
}

#[test]
fn a_deleted_links_last_target_is_revoked_although_a_grant_names_the_link() {
    for (revoker, mirror) in [("peer-1", None), ("agent-2", Some("admin")), ("admin", None)] {
        let cluster = studio();
        let owner = cluster.device("peer-1");
        let grant = |how| owner.ok(&format!("grant reel --to agent-1 --reads 9 --path {how}"));
        mirror.into_iter().for_each(|it| _ = owner.ok(&format!("mirror add reel --to {it}")));
        let [_, target, other] = ["latest", "v003 --follow", "v002 --follow"].map(grant);
        std::fs::remove_file(cluster.path("reel/latest")).unwrap();
        owner.ok("share reel --name reel");
        cluster.device(revoker).ok("revoke --share reel --path latest --wait");
        cluster.agent(1).refused(4, &format!("cat {target} v003/p.1.exr"));
        cluster.agent(1).bytes(&format!("cat {other} v002/p.1.exr"));
    }
}

#[test]
fn the_publisher_tells_where_deleted_frames_and_their_folders_led() {
    for (path, changes) in [
        ("cut/p.#.exr@7-8", &["rm cut/p.7.exr"][..]),
        ("v002/p.#.exr@1-2", &["rm -r v002; ln -s v003 v002", "rm v002"]),
    ] {
        let cluster = studio();
        let owner = cluster.device("peer-1");
        let grant =
            |path| owner.ok(&format!("grant reel --to agent-1 --reads 9 --follow --path {path}"));
        let [_, target, other] = [path, "v003", "cut/other"].map(grant);
        for change in changes {
            shell(&cluster, &format!("cd reel; {change}"));
            owner.ok("share reel --name reel --delete");
        }
        cluster.admin().ok(&format!("revoke --share reel --path {path} --wait"));
        cluster.agent(1).refused(4, &format!("cat {target} v003/p.1.exr"));
        cluster.agent(1).bytes(&format!("cat {other} cut/other"));
    }
}

/// `peer-1` has published each of the `changes`, and stopped. The mirror has only the version after them.
/// Returns a following grant of `v003` too, beside one that names `path`.
fn changed_by_an_absent_owner(path: &str, changes: &[&str]) -> (Cluster, String) {
    let cluster = studio();
    let owner = cluster.device("peer-1");
    let grant =
        |path| owner.ok(&format!("grant reel --to agent-1 --reads 9 --follow --path {path}"));
    let [_, target] = [path, "v003"].map(grant);
    for change in changes {
        shell(&cluster, &format!("cd reel; {change}"));
        owner.ok("share reel --name reel --delete");
    }
    owner.ok("mirror add reel --to admin");
    owner.ok("share reel --name reel --wait");
    cluster.stop("peer-1");
    (cluster, target)
}

#[test]
fn a_deleted_link_that_no_running_device_can_follow_fails_the_revocation_until_one_can() {
    for (path, changes) in [
        ("latest", &["rm latest"][..]),
        ("cut/p.#.exr@7-8", &["rm cut/p.7.exr"]),
        ("v002/p.1.exr", &["rm -r v002; ln -s v003 v002", "rm v002", "echo later > notes"]),
    ] {
        let (cluster, target) = changed_by_an_absent_owner(path, changes);
        let revoke = format!("revoke --share reel --path {path} --wait");
        let ran = cluster.admin().run(&revoke);
        assert!(ran.code == 6 && ran.stderr.contains("while `peer-1` serves"), "{ran:?}");
        cluster.restart("peer-1");
        eventually("the owner answers", || (cluster.admin().run(&revoke).code == 0).then_some(()));
        cluster.agent(1).refused(4, &format!("cat {target} v003/p.1.exr"));
    }
}

#[test]
fn a_deleted_shot_is_revoked_without_its_owner_though_a_link_went_with_it() {
    let (cluster, other) = changed_by_an_absent_owner("v002", &["rm -r v002 latest"]);
    cluster.admin().ok("revoke --share reel --path v002");
    cluster.agent(1).bytes(&format!("cat {other} v003/p.1.exr"));
}

/// Only `peer-2` still has the first version, and only its `mirrored` paths. There `hero` led to
/// `takes/1`, which the capability covers.
fn pinned_on_a_partial_mirror(mirrored: &str) -> (Cluster, String) {
    let cluster = Cluster::with(3, 1);
    let [admin, first, second] = ["admin", "peer-1", "peer-3"].map(|name| cluster.device(name));
    for (folder, take) in [("old", "takes/1"), ("new", "takes/2")] {
        for file in ["a-note", "takes/1", "takes/2"] {
            write(cluster.path(folder).join(file), file);
        }
        symlink(take, cluster.path(folder).join("hero")).unwrap();
    }
    first.ok("share old --name reel");
    first.ok("owners reel --add admin");
    admin.ok("owners reel --add peer-3");
    admin.ok(&format!("mirror add reel --to peer-2 --path {mirrored}"));
    let cap = admin.ok("grant reel --to agent-1 --reads 99 --path takes/1");
    second.ok("share new --name reel --allow-revert");
    admin.ok("remove peer-1 --transfer-to admin");
    cluster.agent(1).bytes(&format!("cat {cap} takes/1"));
    (cluster, cap)
}

#[test]
fn a_path_that_a_partial_mirror_lacks_hides_no_other_link_of_its_version() {
    let (cluster, cap) = pinned_on_a_partial_mirror("takes hero");
    let revoke = "revoke --share reel --path a-note hero --wait";
    assert_eq!(cluster.admin().run(revoke).code, 6);
    cluster.agent(1).refused(4, &format!("cat {cap} takes/1"));
    cluster.admin().ok(revoke);
}

#[test]
fn a_revocation_by_a_link_that_a_partial_mirror_lacks_fails_until_that_version_is_not_pinned() {
    let (cluster, cap) = pinned_on_a_partial_mirror("takes");
    let revoke = "revoke --share reel --path hero";
    let said = cluster.admin().run(revoke);
    assert!(said.code == 6 && said.stderr.contains("`keeps`"), "{said:?}");
    cluster.admin().ok("revoke --share reel --path takes/2");
    cluster.admin().ok(&format!("revoke {cap}"));
    cluster.admin().ok(revoke);
}

#[test]
fn a_revocation_follows_links_from_one_partial_mirror_to_another_and_fails_at_one_that_none_has() {
    let cluster = Cluster::with(3, 1);
    let (admin, job) = (cluster.admin(), cluster.agent(1));
    for file in ["takes/1/a", "good/note", "edit/note", "lost/note"] {
        write(cluster.path("reel").join(file), file);
    }
    let links = [("good/hero", "takes/1"), ("lost/hero", "takes/1")];
    for (link, target) in [links, [("edit/good", "good/hero"), ("edit/lost", "lost/hero")]].concat()
    {
        symlink(format!("../{target}"), cluster.path("reel").join(link)).unwrap();
    }
    cluster.device("peer-1").ok("share reel --name reel");
    cluster.device("peer-1").ok("owners reel --add admin");
    admin.ok("mirror add reel --to peer-2 --path takes good");
    admin.ok("mirror add reel --to peer-3 --path edit");
    admin.ok("remove peer-1 --transfer-to admin");
    let grant = || admin.ok("grant reel --to agent-1 --reads 99 --path takes/1");
    for path in ["edit/good", "good/hero/a"] {
        let cap = grant();
        admin.ok(&format!("revoke --share reel --path {path} --wait"));
        job.refused(4, &format!("cat {cap} takes/1/a"));
    }
    grant();
    admin.ok("revoke --share reel --path edit/note");
    let said = admin.run("revoke --share reel --path edit/lost");
    assert!(said.code == 6 && said.stderr.contains("`lost/hero`"), "{said:?}");
}

#[test]
fn a_partial_mirror_that_is_behind_misleads_no_revocation_by_a_link() {
    let cluster = Cluster::with(3, 1);
    let (admin, owner, job) = (cluster.admin(), cluster.device("peer-1"), cluster.agent(1));
    for file in ["cut/1/a", "cut/2/a", "notes"] {
        write(cluster.path("reel").join(file), file);
    }
    let hero = cluster.path("reel/cut/hero");
    symlink("1", &hero).unwrap();
    owner.ok("share reel --name reel");
    owner.ok("owners reel --add admin");
    admin.ok("mirror add reel --to peer-2 --path cut");
    admin.ok("mirror add reel --to peer-3 --path notes");
    cluster.stop("peer-3");
    std::fs::remove_file(&hero).unwrap();
    symlink("2", &hero).unwrap();
    write(cluster.path("reel/notes"), "later");
    owner.ok("share reel --name reel");
    admin.ok("mirror add reel --to peer-2 --path cut");
    admin.ok("remove peer-1 --transfer-to admin");
    let [former, present] =
        [1, 2].map(|it| admin.ok(&format!("grant reel --to agent-1 --reads 9 --path cut/{it}/a")));
    admin.ok("revoke --share reel --path cut/hero/a --wait");
    job.refused(4, &format!("cat {present} cut/2/a"));
    job.bytes(&format!("cat {former} cut/1/a"));
}

#[test]
fn a_deleted_shot_or_link_is_revoked_beside_a_mirror_of_named_shots() {
    let cluster = Cluster::with(2, 1);
    let (admin, owner, job) = (cluster.admin(), cluster.device("peer-1"), cluster.agent(1));
    for shot in ["one", "two", "three"] {
        write(cluster.path(format!("reel/shots/{shot}/a")), shot);
    }
    symlink("three", cluster.path("reel/shots/hero")).unwrap();
    owner.ok("share reel --name reel");
    owner.ok("owners reel --add admin");
    let paths = ["one", "two", "three", "hero"].map(|it| format!("--path shots/{it}")).join(" ");
    admin.ok(&format!("mirror add reel --to peer-2 {paths}"));
    let [one, two, three] = ["one", "two", "three"]
        .map(|it| admin.ok(&format!("grant reel --to agent-1 --reads 9 --path shots/{it}")));
    shell(&cluster, "rm -r reel/shots/two reel/shots/hero");
    owner.ok("share reel --name reel --wait --allow-shrink");
    admin.ok("remove peer-1 --transfer-to admin");
    for (path, cap) in [("two", two), ("hero", three)] {
        admin.ok(&format!("revoke --share reel --path shots/{path} --wait"));
        assert_eq!(admin.json(&format!("show {cap}"))["state"], "revoked");
    }
    job.bytes(&format!("cat {one} shots/one/a"));
}

#[test]
fn a_revocation_of_frames_follows_a_link_above_them_and_none_inside_them() {
    let cluster = Cluster::with(1, 1);
    let (owner, job) = (cluster.device("peer-1"), cluster.agent(1));
    for file in ["v2/shots/sh1/plate", "assets/skin"] {
        write(cluster.path("reel").join(file), file);
    }
    for (link, target) in [("latest", "v2"), ("v2/shots/sh1/assets", "../../../assets")] {
        symlink(target, cluster.path("reel").join(link)).unwrap();
    }
    owner.ok("share reel --name reel");
    let grant = |path| owner.ok(&format!("grant reel --to agent-1 --reads 99 --path {path}"));
    let assets = grant("assets");
    for revoker in [cluster.admin(), cluster.device("peer-1")] {
        let shots = grant("v2");
        revoker.ok("revoke --share reel --path latest/shots/sh#@1-2 --wait");
        job.refused(4, &format!("cat {shots} v2/shots/sh1/plate"));
        job.bytes(&format!("cat {assets} assets/skin"));
    }
}

#[test]
fn an_administrator_shuts_a_path_that_no_grant_names() {
    let cluster = studio();
    let owner = cluster.device("peer-1");
    let wide = owner.ok("grant reel --to agent-1 --reads 1000");
    cluster.agent(1).ok(&format!("delegate {wide} --to agent-2 --reads 100 --path v002"));
    let other = owner.ok("grant reel --to agent-2 --reads 500 --path v003");
    assert_eq!(cluster.admin().json("revoke --share reel --path v002 --wait")["revoked"], 2);
    // The link in that folder is not followed.
    cluster.admin().ok("revoke --share reel --path cut");
    cluster.agent(2).bytes(&format!("cat {other} v003/p.1.exr"));
    assert_eq!(cluster.admin().json("access reel")["count"], 1, "a look-up stays live");
}

#[test]
fn a_path_that_no_peer_can_look_up_is_not_called_shut_while_grants_are_live() {
    let cluster = studio();
    let owner = cluster.device("peer-1");
    for paths in ["v003", "latest --path v003"] {
        owner.ok(&format!("grant reel --to agent-1 --reads 9 --path {paths}"));
    }
    cluster.stop("peer-1");
    let said = cluster.admin().run("revoke --share reel --path latest");
    assert!(said.code == 6 && said.stderr.contains("may be a link"), "{said:?}");
    assert_eq!(cluster.admin().json("revoke --share reel --path v003")["revoked"], 1);
}

/// Adds `cut/f.1001.exr` and so on, as links to more frames of `plate` than a scope has paths.
fn link_frames(cluster: &Cluster, step: usize) -> String {
    for frame in 0..=SCOPE_ITEMS {
        let target = format!("plate/p.{:04}.exr", frame * step);
        write(cluster.path("reel").join(&target), "");
        let link = cluster.path(format!("reel/cut/f.{}.exr", 1001 + frame));
        symlink(format!("../{target}"), link).unwrap();
    }
    let owner = cluster.device("peer-1");
    owner.ok("share reel --name reel");
    owner.ok("grant reel --to agent-1 --reads 9 --path plate/p.4096.exr")
}

#[test]
fn a_long_sequence_of_links_is_revoked_with_its_targets() {
    let cluster = studio();
    let (cap, owner) = (link_frames(&cluster, 1), cluster.device("peer-1"));
    let other = owner.ok("grant reel --to agent-1 --reads 9 --path v003");
    assert!(owner.ok("access reel cut/f.####.exr").contains(&cap));
    assert_eq!(cluster.admin().json("revoke --share reel --path cut/f.####.exr")["revoked"], 1);
    cluster.agent(1).refused(4, &format!("cat {cap} plate/p.4096.exr"));
    cluster.agent(1).bytes(&format!("cat {other} v003/p.1.exr"));
}

#[test]
fn links_to_more_places_than_a_scope_holds_are_revoked_in_parts() {
    let cluster = studio();
    let (middle, owner) = (link_frames(&cluster, 2), cluster.device("peer-1"));
    let grant = |path| owner.ok(&format!("grant reel --to agent-1 --reads 9 --path {path}"));
    let mut caps = Vec::from(["cut", "plate", "plate/p.0000.exr", "plate/p.8192.exr"].map(grant));
    caps.push(middle);
    let other = grant("v003");
    assert_eq!(owner.json("access reel cut/f.####.exr")["count"], 5);
    assert_eq!(owner.json("revoke --share reel --path cut/f.####.exr --wait")["revoked"], 5);
    caps.iter().for_each(|cap| _ = cluster.agent(1).refused(4, &format!("ls {cap}")));
    cluster.agent(1).bytes(&format!("cat {other} v003/p.1.exr"));
}

#[test]
fn a_full_quota_stops_no_revocation_by_a_link() {
    let cluster = studio();
    let cap = cluster.device("peer-1").ok("grant reel --to agent-1 --reads 9 --path v003");
    cluster.admin().ok("limit peer-1 --capabilities 1");
    cluster.admin().ok("revoke --share reel --path latest");
    cluster.agent(1).refused(4, &format!("cat {cap} v003/p.1.exr"));
}
