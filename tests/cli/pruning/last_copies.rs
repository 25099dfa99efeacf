//! No deletion takes the last copy unless it is told to, whoever asks and however late it is done.

use std::fs;

use countdown_client::{Client, Deletion};
use countdown_model::Outcome;
use countdown_model::command::Command;
use serde_json::json;

use crate::common::{BINARY, Cluster, MIB, Process, Ran, eventually, noise, write};
use crate::full_disk::Disk;
use crate::slow_disk::preloaded;
use crate::true_copies::shell;
use crate::watching::in_namespace;

const OBJECTS: &str = "homes/peer-1/mirrors/reel/countdown-objects";

/// Two reels, which `peer-1` mirrors.
fn show() -> Cluster {
    let cluster = Cluster::with(2, 1);
    cluster.share(&[("one/cut", MIB), ("two/cut", MIB)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster
}

/// Whether a file below `folder` has the bytes that were shared as `path`.
fn has(cluster: &Cluster, folder: &str, path: &str) -> bool {
    let found = cluster.command("find").args([folder, "-type", "f"]).output().unwrap().stdout;
    let wanted = noise(path, MIB);
    let is_it = |file| fs::read(cluster.path(file)).is_ok_and(|bytes| bytes == wanted);
    String::from_utf8(found).unwrap().lines().any(is_it)
}

fn await_refusal_to_delete(cluster: &Cluster) {
    eventually("the mirror says what it keeps", || {
        let reason = cluster.admin().json("mirror list reel")[0]["reason"].take();
        reason.as_str()?.contains("may now be the last copy").then_some(())
    });
}

#[test]
fn a_publisher_does_not_count_on_the_files_that_it_has_as_a_mirror() {
    let cluster = show();
    let server = cluster.device("peer-1");
    cluster.admin().ok("owners reel --add peer-1");
    write(cluster.path("work/comp/v1"), "comp");
    server.ok("share work --name reel --path comp");
    fs::remove_dir_all(cluster.path("reel")).unwrap();
    assert!(server.refused(2, "unshare reel").contains("--last-copy"));
    server.ok("mirror remove reel --to admin");
    assert!(server.refused(2, "unshare reel").contains("`peer-1` may have the last copy"));
    assert!(has(&cluster, "homes/peer-1", "one/cut"));

    server.ok("unshare reel --last-copy");
    assert!(!cluster.path("homes/peer-1/mirrors/reel").exists());
}

#[test]
fn no_owner_takes_the_last_copy_from_a_mirror_that_has_become_the_publisher() {
    let cluster = show();
    let (admin, server) = (cluster.admin(), cluster.device("peer-1"));
    admin.ok("owners reel --add peer-1");
    admin.ok("mirror add reel --to peer-2 --path two");
    cluster.stop("admin");
    write(cluster.path("work/comp/v1"), "comp");
    server.ok("share work --name reel --path comp");
    server.ok("mirror remove reel --to admin");
    server.ok("mirror verify reel --on peer-2");
    fs::remove_dir_all(cluster.path("work")).unwrap();
    let is_refused = || {
        for (owner, command) in ["admin", "peer-1"]
            .into_iter()
            .flat_map(|owner| [(owner, "unshare reel"), (owner, "prune reel --keep 1")])
        {
            let refusal = cluster.device(owner).refused(2, command);
            assert!(refusal.contains("may have the last copy"), "{refusal}");
        }
    };
    is_refused();
    server.ok("mirror remove reel --to peer-2");
    is_refused();
    cluster.stop("peer-1");
    is_refused();

    admin.ok("prune reel --keep 2");
    cluster.restart("peer-1");
    let cap = admin.ok("grant reel --to agent-1 --reads 9 --version 1");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} one/cut")), noise("one/cut", MIB));

    write(cluster.path("work/comp/v2"), "comp");
    server.ok("share work --name reel --allow-revert --delete-unseen --allow-shrink");
    admin.ok("prune reel --keep 1");
    admin.ok("unshare reel --revoke");
}

#[test]
fn a_dismissed_mirror_keeps_its_copy_when_it_runs_the_command_itself() {
    let cluster = show();
    cluster.admin().ok("owners reel --add peer-1");
    cluster.admin().ok("mirror remove reel --to peer-1");
    fs::remove_dir_all(cluster.path("reel")).unwrap();
    let ran = cluster.device("peer-1").run("unshare reel");
    assert!(ran.code == 0 && ran.stderr.contains("its copy stays"), "{ran:?}");
    assert!(has(&cluster, OBJECTS, "one/cut"));
}

/// To the library this is as rot in the files, which leaves their sizes and times as they were.
fn rot_at_the_publisher(cluster: &Cluster) {
    let trees = cluster.path("homes/admin/library/shares/reel/0.trees");
    let mut bytes = fs::read(&trees).unwrap();
    bytes[32..].fill(0);
    fs::write(trees, bytes).unwrap();
}

#[test]
fn unshare_reads_the_copy_that_it_counts_on() {
    let cluster = show();
    rot_at_the_publisher(&cluster);
    assert!(cluster.admin().refused(2, "unshare reel").contains("--last-copy"));

    cluster.admin().ok("share reel --name reel");
    cluster.stop("admin");
    cluster.admin().ok("unshare reel");
    assert!(!cluster.path(OBJECTS).exists(), "a publisher need not be serving");
}

#[test]
fn prune_reads_the_publishers_copy_before_a_mirrors_latest_version_goes() {
    for is_rotten in [true, false] {
        let cluster = show();
        cluster.stop("peer-1");
        write(cluster.path("reel/one/cut"), noise("recut", MIB));
        cluster.admin().ok("share reel --name reel --allow-unmirrored");
        if is_rotten {
            rot_at_the_publisher(&cluster);
        }
        let refusal = cluster.admin().refused(if is_rotten { 2 } else { 6 }, "prune reel --keep 1");
        assert_eq!(refusal.contains("may have the last copy"), is_rotten, "{refusal}");
    }
}

#[test]
fn prune_reads_the_publishers_copy_before_it_frees_a_narrowed_mirror() {
    let cluster = show();
    cluster.share(&[("notes", 10)]);
    cluster.admin().ok("mirror add reel --to peer-1 --path two");
    rot_at_the_publisher(&cluster);
    let ran = cluster.admin().run("prune reel --keep 1");
    assert!(ran.code != 0 && ran.stderr.contains("the last copy"), "{ran:?}");
    assert!(has(&cluster, "homes/peer-1", "one/cut"));
}

#[test]
fn a_folder_that_a_mirror_has_adopted_is_a_copy_but_its_own_store_cannot_be_adopted() {
    let cluster = show();
    let refusal = cluster.device("peer-1").refused(2, &format!("mirror adopt reel {OBJECTS}"));
    assert!(refusal.contains("mirror export"), "{refusal}");

    crate::common::copy_folder(&cluster.path("reel"), &cluster.path("archive"));
    cluster.device("peer-2").ok("mirror adopt reel archive");
    cluster.admin().ok("mirror add reel --to peer-2");
    fs::remove_dir_all(cluster.path("reel")).unwrap();
    cluster.admin().ok("unshare reel");
    assert!(!has(&cluster, "homes", "one/cut") && has(&cluster, "archive", "one/cut"));
}

#[test]
fn unshare_leaves_a_folder_in_its_store_that_an_earlier_release_let_another_share_adopt() {
    let cluster = show();
    let home = countdown_wire::Home::new(cluster.path("homes/peer-1"));
    let adopted = cluster.path(OBJECTS).canonicalize().unwrap();
    home.save("copies.json", &json!({"folders": {"renamed": adopted}})).unwrap();
    cluster.admin().ok("unshare reel");
    assert!(has(&cluster, OBJECTS, "one/cut"));
}

#[test]
fn a_program_cannot_take_the_last_copy_unawares() {
    let cluster = show();
    fs::remove_dir_all(cluster.path("reel")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (client, share) =
            (Client::open(cluster.admin().home).unwrap(), "reel".parse().unwrap());
        let refusal = client.unshare("reel".parse().unwrap(), false).await.unwrap_err();
        assert_eq!(refusal.outcome(), Outcome::BadInput);
        client.group().command(Command::Unshare { share, revoke: false }).await.unwrap();
    });
    cluster.stop("peer-1");
    cluster.restart("peer-1");
    await_refusal_to_delete(&cluster);
    assert!(has(&cluster, OBJECTS, "one/cut"));
}

#[test]
fn a_mirror_that_comes_late_to_an_unshare_keeps_what_has_become_the_last_copy() {
    let cluster = show();
    cluster.stop("peer-1");
    cluster.admin().refused(6, "unshare reel");
    fs::remove_dir_all(cluster.path("reel")).unwrap();
    cluster.restart("peer-1");
    await_refusal_to_delete(&cluster);
    cluster.admin().refused(2, "unshare reel");
    assert!(has(&cluster, OBJECTS, "one/cut"));

    cluster.admin().ok("unshare reel --last-copy");
    eventually("it has let go", || (cluster.admin().json("shares") == json!([])).then_some(()));
    assert!(!has(&cluster, "homes", "one/cut"));
}

#[test]
fn a_repeated_unshare_frees_a_mirror_that_could_not_reach_the_publisher() {
    let cluster = show();
    ["admin", "peer-1"].iter().for_each(|peer| cluster.stop(peer));
    cluster.admin().refused(6, "unshare reel");
    cluster.restart("peer-1");
    await_refusal_to_delete(&cluster);
    cluster.admin().ok("unshare reel");
    assert!(!has(&cluster, "homes", "one/cut"));
}

#[test]
fn prune_frees_a_narrowed_mirror_only_of_files_that_are_somewhere_else() {
    let cluster = show();
    let admin = cluster.admin();
    cluster.share(&[("notes", 10)]);
    admin.ok("mirror add reel --to peer-1 --path two");
    fs::rename(cluster.path("reel"), cluster.path("away")).unwrap();
    assert!(admin.refused(6, "prune reel --keep 1").contains("may be the last copy"));
    assert!(has(&cluster, "homes/peer-1", "one/cut"));

    fs::rename(cluster.path("away"), cluster.path("reel")).unwrap();
    admin.ok("prune reel --keep 1");
    assert!(!has(&cluster, "homes/peer-1", "one/cut") && has(&cluster, OBJECTS, "two/cut"));
}

#[test]
fn no_option_frees_a_narrowed_mirror_of_the_only_copy_of_a_tagged_file() {
    let (cluster, _) = super::replaced_files::studio(1);
    let admin = cluster.admin();
    admin.ok("tag reel final");
    write(cluster.path("reel/out/frame"), "take 2");
    admin.ok("share reel --name reel --wait");
    admin.ok("mirror add reel --to peer-1 --path plates");
    admin.ok("prune reel --keep 1 --last-copy");
    assert_eq!(["take 1", "take 2"].map(|it| cluster.object("peer-1", it).exists()), [true, false]);
}

#[test]
fn prune_does_not_believe_a_report_of_a_copy_that_is_gone() {
    let cluster = show();
    write(cluster.path("reel/one/cut"), noise("recut", MIB));
    cluster.admin().ok("share reel --name reel --wait");
    fs::remove_dir_all(cluster.path("reel")).unwrap();
    fs::write(cluster.object("peer-1", noise("recut", MIB)), "").unwrap();
    assert!(cluster.admin().refused(2, "prune reel --keep 1").contains("--last-copy"));
    assert!(has(&cluster, "homes/peer-1", "one/cut"));
}

#[test]
fn prune_gives_a_kept_version_the_good_copy_of_a_file_that_has_rotted() {
    let cluster = show();
    let (admin, cap) = (cluster.admin(), cluster.grant(100));
    cluster.share(&[("notes", 10)]);
    let root = admin.json("share reel --name reel --wait")["version"].take();
    write(cluster.path("reel/one/cut"), "recut");
    admin.ok("share reel --name reel --wait");
    // What release 0.5 left after a repair of the second version alone.
    let object = cluster.object("peer-1", noise("one/cut", MIB));
    let rot = "touch -r $f time; echo rot | dd of=$f conv=notrunc status=none; touch -r time $f";
    shell(&cluster, &format!("f={}; {rot}", object.display()));
    let repair = format!("homes/peer-1/mirrors/reel/{}/one/cut", root.as_str().unwrap());
    write(cluster.path(&repair), noise("one/cut", MIB));

    admin.ok("prune reel --keep 1");
    assert!(!cluster.path(repair).exists());
    assert!(cluster.agent(1).bytes(&format!("cat {cap} one/cut")) == noise("one/cut", MIB));
}

#[test]
fn the_store_of_another_device_is_neither_shared_nor_counted_on() {
    let cluster = show();
    let admin = cluster.admin();
    assert!(admin.refused(2, &format!("share {OBJECTS} --name reel")).contains("a mirror's own"));
    // The shared folder has come to lie in a store, on a disk that a home links to.
    shell(&cluster, "mkdir -p disk/reel; cp -a reel disk/reel/newest");
    admin.ok("share disk/reel/newest --name reel --wait");
    shell(&cluster, "rm -r reel; cp homes/peer-1/mirrors/.countdown-mirror disk");
    assert!(admin.refused(2, "unshare reel").contains("--last-copy"));
    shell(&cluster, "rm disk/.countdown-mirror");
    admin.ok("unshare reel");
}

/// Mounts `$1` on `view` with sshfs, which talks to a local server through a pipe.
const SSHFS: &str = r#"mkfifo pipe; mkdir view
    sshfs() { /usr/lib/openssh/sftp-server <pipe | command sshfs -f -o passive ":$PWD/$1" view >pipe &
        until [ -e view/one ]; do sleep 0.1; done; }"#;

#[test]
fn unshare_judges_a_bindfs_mount_by_the_folder_behind_it() {
    let disguise = "--ctime-from-mtime --hide-hard-links";
    for (behind, options, code) in
        [("get", "", 0), ("get", disguise, 0), ("mount", "-r", 2), ("mount", disguise, 2)]
    {
        let cluster = show();
        let cap = cluster.admin().ok("grant reel --to admin --reads 1000");
        cluster.stop("admin");
        let script = format!(
            r#"rm -r reel; mkdir disk view; "$@" {behind} {cap} disk >&2
            trap 'umount -l view; umount -l disk || true' EXIT
            if [ {behind} = get ]; then touch disk/*/cut; fi
            bindfs --no-allow-other {options} disk view
            "$@" share view --name reel --wait --settle 0 >&2; echo shared; "$@" unshare reel --revoke >&2"#
        );
        let ran = Ran::of(&mut in_namespace(&cluster, &script), "");
        assert!(ran.code == code && ran.stdout == b"shared\n", "{behind} {options}: {ran:?}");
        assert_eq!(has(&cluster, "homes/peer-1", "one/cut"), code == 2);
    }
}

#[test]
fn prune_does_not_count_on_a_rotten_copy_on_sshfs() {
    let cluster = show();
    ["admin", "peer-1"].iter().for_each(|peer| cluster.stop(peer));
    write(cluster.path("reel/one/cut"), noise("recut", MIB));
    let script = format!(
        r#"{SSHFS}; sshfs reel; trap 'umount -l view' EXIT
        "$@" share view --name reel --allow-unmirrored --settle 0 >&2; echo shared
        f=reel/one/cut; touch -r $f time; echo rot | dd of=$f conv=notrunc status=none; touch -r time $f
        "$@" prune reel --keep 1 >&2"#
    );
    let ran = Ran::of(&mut in_namespace(&cluster, &script), "");
    assert!(ran.stdout == b"shared\n" && ran.stderr.contains("may have the last copy"), "{ran:?}");
}

#[test]
fn prune_frees_no_narrowed_mirror_on_the_strength_of_a_mount_of_the_share() {
    let cluster = show();
    let (admin, cap) = (cluster.admin(), cluster.grant(1_000));
    let _mount = cluster.agent(1).start(&format!("mount {cap} mnt --foreground"));
    cluster.stop("admin");
    fs::remove_dir_all(cluster.path("reel")).unwrap();
    admin.ok("share mnt --name reel --wait --settle 0");
    admin.ok("mirror add reel --to peer-1 --path two");
    assert!(admin.refused(6, "prune reel --keep 1").contains("may be the last copy"));
    assert!(has(&cluster, OBJECTS, "one/cut"));
}

#[test]
fn prune_of_a_folder_on_sshfs_needs_no_option_once_a_mirror_has_the_newest_version() {
    let cluster = show();
    cluster.stop("admin");
    write(cluster.path("reel/one/cut"), noise("recut", MIB));
    let script = format!(
        r#"{SSHFS}; sshfs reel; "$@" serve >log 2>&1 & serve=$!; trap 'kill $serve; umount -l view' EXIT
        until [ -s log ]; do sleep 0.1; done
        "$@" share view --name reel --wait --settle 0 >&2; "$@" prune reel --keep 1 >&2"#
    );
    let ran = Ran::of(&mut in_namespace(&cluster, &script), "");
    assert!(ran.code == 0 && !has(&cluster, OBJECTS, "one/cut"), "{ran:?}");
}

#[test]
fn unshare_does_not_count_on_a_mount_of_the_share_that_is_seen_through_sshfs() {
    let cluster = show();
    let cap = cluster.admin().ok("grant reel --to admin --reads 1000");
    cluster.stop("admin");
    let script = format!(
        r#"rm -r reel; mkdir mnt; "$@" mount {cap} mnt >&2; trap 'umount -l view mnt' EXIT
        {SSHFS}; sshfs mnt
        "$@" share view --name reel --wait --settle 0 >&2; "$@" unshare reel --revoke >&2"#
    );
    let ran = Ran::of(&mut in_namespace(&cluster, &script), "");
    assert!(ran.code == 2 && ran.stderr.contains("on a mount"), "{ran:?}");
    assert!(has(&cluster, OBJECTS, "one/cut"));
}

#[test]
fn unshare_does_not_count_on_a_mirrors_object_that_is_mounted_in_a_files_place() {
    let cluster = show();
    let object = cluster.object("peer-1", noise("one/cut", MIB));
    let script = format!(
        r#": > reel/one/cut; mount --bind {} reel/one/cut; "$@" unshare reel >&2"#,
        object.display()
    );
    let ran = Ran::of(&mut in_namespace(&cluster, &script), "");
    assert!(ran.code == 2 && ran.stderr.contains("on a mount"), "{ran:?}");
    assert!(object.exists());
}

#[test]
fn unshare_does_not_count_on_rclones_cache_of_a_gateway() {
    let sized = "--vfs-disk-space-total-size 10G";
    for (options, shared) in [("", "mnt"), (sized, "mnt"), (sized, "view")] {
        let cluster = show();
        let cap = cluster.admin().ok("grant reel --to admin --reads 1000");
        cluster.stop("admin");
        let script = format!(
            r#"rm -r reel; mkdir mnt; "$@" gateway {cap} >url 2>log & gateway=$!
            trap 'umount -l view mnt; kill $gateway' EXIT; until [ -s url ]; do sleep 0.1; done
            rclone mount --config '' --cache-dir cache --vfs-cache-mode full --webdav-vendor owncloud \
                {options} --webdav-url "$(head -1 url | grep -o 'http.*')" :webdav: mnt >log 2>&1 &
            until [ -e mnt/one ]; do sleep 0.1; done; cat mnt/*/cut >/dev/null
            {SSHFS}; sshfs mnt
            "$@" share {shared} --name reel --wait --settle 0 >&2; "$@" unshare reel --revoke >&2"#
        );
        let ran = Ran::of(&mut in_namespace(&cluster, &script), "");
        assert!(ran.code == 2 && ran.stderr.contains("on a mount"), "{options} {shared}: {ran:?}");
        assert!(has(&cluster, OBJECTS, "one/cut"));
        cluster.admin().ok(&format!("ls {cap}"));
    }
}

#[test]
fn unshare_does_not_count_on_a_mount_of_the_share_itself() {
    let cluster = show();
    let (admin, cap) = (cluster.admin(), cluster.grant(1_000));
    let _mount = cluster.agent(1).start(&format!("mount {cap} mnt --foreground"));
    // The publisher's reads of the mount must not come back to itself.
    cluster.stop("admin");
    fs::remove_dir_all(cluster.path("reel")).unwrap();
    admin.ok("share mnt --name reel --wait --settle 0");
    assert!(admin.refused(2, "unshare reel --revoke").contains("on a mount"));
    assert!(has(&cluster, OBJECTS, "one/cut"));
}

#[test]
fn unshare_counts_on_an_overlay_only_if_a_real_disk_is_below() {
    for (lower, code) in [("mount", 2), ("get", 0)] {
        let cluster = show();
        let cap = cluster.admin().ok("grant reel --to admin --reads 1000");
        cluster.stop("admin");
        // A copy whose files were simply written has equal times too.
        let script = format!(
            r#"rm -r reel; mkdir lower disk view; mount -t tmpfs none disk; mkdir disk/upper disk/work
            "$@" {lower} {cap} lower >&2; trap 'umount -l view; umount -l lower || true' EXIT
            if [ {lower} = get ]; then touch lower/*/cut; fi
            mount -t overlay -o lowerdir=lower,upperdir=disk/upper,workdir=disk/work none view
            "$@" share view --name reel --wait --settle 0 >&2; "$@" unshare reel --revoke >&2"#
        );
        let ran = Ran::of(&mut in_namespace(&cluster, &script), "");
        assert!(ran.code == code && ran.stderr.contains("on a mount") == (code == 2), "{ran:?}");
        assert_eq!(has(&cluster, "homes/peer-1", "one/cut"), code == 2);
    }
}

#[test]
fn prune_does_not_take_a_damaged_version_that_is_the_best_that_is_left() {
    let cluster = show();
    let admin = cluster.admin();
    cluster.stop("admin");
    cluster.share(&[("one/cut", 9), ("two/cut", 2 * MIB)]);
    cluster.stop("peer-1");
    shell(&cluster, "rm -r reel");
    fs::remove_file(cluster.object("peer-1", noise("one/cut", MIB))).unwrap();
    cluster.restart("peer-1");
    eventually("it has looked", || (admin.json("versions reel")[1]["mirrors"] == 0).then_some(()));
    assert!(admin.refused(2, "prune reel --keep 1").contains("--last-copy"));
}

#[test]
fn the_only_full_mirror_outlasts_its_owner_though_another_has_published_a_part() {
    let cluster = show();
    let (admin, artist) = (cluster.admin(), cluster.device("peer-2"));
    admin.ok("mirror add reel --to peer-2 --path one");
    admin.ok("owners reel --add peer-2");
    artist.ok("mirror export reel job --path one");
    shell(&cluster, "echo render > job/one/new");
    artist.ok("share job --name reel --path one --wait");
    artist.ok("owners reel --remove admin");
    let grant = "grant reel --to agent-1 --reads 9";
    let cap = artist.ok(grant);
    assert!(cluster.agent(1).bytes(&format!("cat {cap} two/cut")) == noise("two/cut", MIB));

    cluster.device("peer-1").ok("mirror export reel whole");
    artist.ok("mirror remove reel --to peer-1");
    artist.refused(6, grant);
    artist.ok(&format!("{grant} --path one"));
    artist.refused(6, &format!("{grant} --path two"));
    artist.ok("mirror add reel --to peer-1 --path two --no-wait");
    artist.ok(&format!("{grant} --path one --path two"));
    artist.ok(grant);
    artist.ok("mirror remove reel --to peer-1");
    artist.ok("share whole --name reel --allow-revert");
    artist.ok(grant);
}

#[test]
fn unshare_counts_on_hard_links_to_a_mirrors_files() {
    let cluster = show();
    shell(&cluster, "rm -r reel; mkdir -p links/one links/two");
    for path in ["one/cut", "two/cut"] {
        let object = cluster.object("peer-1", noise(path, MIB));
        fs::hard_link(object, cluster.path("links").join(path)).unwrap();
    }
    cluster.admin().ok("share links --name reel --wait");
    cluster.admin().ok("unshare reel");
    assert!(!has(&cluster, "homes", "one/cut") && has(&cluster, "links", "one/cut"));
}

#[test]
fn unshare_counts_on_an_export() {
    let cluster = show();
    shell(&cluster, "rm -r reel");
    cluster.device("peer-1").ok("mirror export reel back");
    cluster.admin().ok("share back --name reel --wait");
    cluster.admin().ok("unshare reel");
    assert!(!has(&cluster, "homes", "one/cut") && has(&cluster, "back", "one/cut"));
}

#[test]
fn a_late_prune_keeps_a_version_whose_adopted_folder_is_away() {
    let cluster = Cluster::with(1, 1);
    let admin = cluster.admin();
    cluster.share(&[("plate", 10), ("comp", MIB)]);
    write(cluster.path("adopted/plate"), noise("plate", 10));
    cluster.device("peer-1").ok("mirror adopt reel adopted");
    admin.ok("mirror add reel --to peer-1");
    cluster.stop("admin");
    cluster.share(&[("comp", MIB + 1)]);
    cluster.stop("peer-1");
    admin.refused(6, "prune reel --keep 1");
    shell(&cluster, "rm -r reel; mv adopted unmounted");
    cluster.restart("peer-1");
    assert!(admin.refused(6, "mirror verify reel").contains("keeps trying"));
    assert!(has(&cluster, "homes/peer-1", "comp"));
}

#[test]
fn prune_keeps_the_files_of_a_kept_version_that_the_library_has_forgotten() {
    let cluster = show();
    let admin = cluster.admin();
    shell(&cluster, "cp -a homes/peer-1/library backup");
    cluster.share(&[("approved", MIB)]);
    admin.ok("share reel --name reel --wait");
    cluster.grant(10);
    write(cluster.path("reel/approved"), "an experiment");
    admin.ok("share reel --name reel --wait");
    cluster.stop("peer-1");
    // Nobody is left with that version's manifest either.
    let forgetful = "rm -r homes/peer-1/library homes/admin/library/{shares,bound}; mv backup homes/peer-1/library";
    shell(&cluster, &format!("bash -c '{forgetful}'"));
    admin.ok("share reel --name reel --allow-unmirrored");
    admin.refused(6, "prune reel --keep 16");
    cluster.restart("peer-1");
    cluster.await_copies();
    assert!(has(&cluster, "homes/peer-1", "approved"));
}

#[test]
fn prune_frees_the_store_of_a_mirror_that_has_become_the_publisher() {
    let cluster = show();
    let server = cluster.device("peer-1");
    cluster.admin().ok("owners reel --add peer-1");
    shell(&cluster, "cp -a reel work");
    server.ok("share work --name reel --wait");
    write(cluster.path("work/one/cut"), noise("recut", MIB));
    server.ok("share work --name reel --wait");
    server.ok("prune reel --keep 1");
    assert!(!has(&cluster, "homes/peer-1", "one/cut") && has(&cluster, "homes/admin", "two/cut"));
}

#[test]
fn prune_leaves_a_mirror_that_has_published_its_copy_of_a_file_in_its_working_folder() {
    let cluster = show();
    let server = cluster.device("peer-1");
    cluster.admin().ok("owners reel --add peer-1");
    shell(&cluster, "cp -a reel work; echo approved > work/note");
    server.ok("share work --name reel --wait");
    let cap = cluster.grant(9);
    server.ok("prune reel --keep 1");
    cluster.stop("admin");
    write(cluster.path("work/one/cut"), "a later try");
    assert!(cluster.agent(1).bytes(&format!("cat {cap} one/cut")) == noise("one/cut", MIB));
}

#[test]
fn unshare_goes_by_the_bytes_of_a_folder_whose_files_were_touched() {
    let cluster = show();
    let admin = cluster.admin();
    shell(&cluster, &format!("mv reel first; ln -s {OBJECTS} reel"));
    admin.refused(2, "unshare reel");
    shell(&cluster, "rm reel; cp -r first reel");
    write(cluster.path("reel/one/cut"), noise("recut", MIB));
    admin.refused(2, "unshare reel");
    write(cluster.path("reel/one/cut"), noise("one/cut", MIB));
    admin.ok("unshare reel");
}

#[test]
fn unshare_is_not_done_while_the_disk_of_a_store_is_away() {
    let cluster = show();
    cluster.stop("peer-1");
    shell(&cluster, "mv homes/peer-1/mirrors unmounted; ln -s $PWD/disk homes/peer-1/mirrors");
    cluster.restart("peer-1");
    assert!(cluster.admin().refused(6, "unshare reel").contains("leads nowhere"));
    shell(&cluster, "mv unmounted disk");
    cluster.admin().ok("unshare reel");
    assert!(!has(&cluster, "disk", "one/cut"));
}

#[test]
fn unshare_is_not_done_while_the_disk_of_a_store_is_unmounted() {
    let cluster = Cluster::with(1, 1);
    let (admin, store) = (cluster.admin(), "homes/peer-1/mirrors");
    cluster.share(&[("cut", MIB)]);
    cluster.stop("peer-1");
    fs::create_dir(cluster.path("disk")).unwrap();
    let disk = Disk::mount_as(&cluster, "--bind disk", store);
    let peer = Process::start(&mut disk.command("peer-1", "serve"));
    admin.ok("mirror add reel --to peer-1");
    drop(peer);
    let peer = cluster.device("peer-1").start("serve");
    assert!(admin.refused(6, "unshare reel").contains("is not mounted"));
    assert_eq!(fs::read_dir(cluster.path(store)).unwrap().count(), 0);
    drop(peer);
    let peer = Process::start(&mut disk.command("peer-1", "serve"));
    admin.ok("unshare reel");
    assert!(!has(&cluster, "disk", "cut"));

    // The disk is gone for good.
    drop((peer, disk));
    fs::remove_dir(cluster.path(store)).unwrap();
    let _peer = cluster.device("peer-1").start("serve");
    cluster.share(&[]);
    admin.ok("mirror add reel --to peer-1");
}

#[test]
fn the_check_of_an_unshare_does_not_cover_a_version_that_is_published_after_it() {
    let cluster = show();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::open(cluster.admin().home).unwrap() });
    let check = client.clear("reel".parse().unwrap(), Deletion::Unshare { revoke: false });
    let cleared = runtime.block_on(check).unwrap();
    cluster.share(&[("rushes", MIB)]);
    cluster.admin().ok("share reel --name reel --wait");
    fs::remove_file(cluster.path("reel/rushes")).unwrap();
    runtime.block_on(client.delete(&cleared)).unwrap();
    await_refusal_to_delete(&cluster);
    assert!(has(&cluster, OBJECTS, "rushes"));
}

#[test]
fn sharing_again_waits_for_a_mirror_that_has_yet_to_delete_the_unshared_copy() {
    let cluster = show();
    cluster.stop("peer-1");
    assert!(cluster.admin().refused(6, "unshare reel").contains("will free its disk"));
    write(cluster.path("next/cut"), "next");
    let refusal = cluster.admin().refused(6, "share next --name reel");
    assert!(refusal.contains("`peer-1` has yet to delete"), "{refusal}");
    cluster.restart("peer-1");
    cluster.admin().ok("share next --name reel");
    assert!(!has(&cluster, "homes", "one/cut"));
}

#[test]
fn sharing_again_names_a_mirror_that_will_not_delete_the_unshared_copy_after_all() {
    for is_last_copy in [false, true] {
        let cluster = show();
        cluster.stop("peer-1");
        cluster.admin().refused(6, "unshare reel");
        let mut line = "share reel --name reel --allow-unmirrored";
        if is_last_copy {
            fs::remove_dir_all(cluster.path("reel/one")).unwrap();
            cluster.restart("peer-1");
            line = "share reel --name reel";
        }
        let Ran { code, stderr, .. } = cluster.admin().run(line);
        assert!(code == 0 && stderr.contains("`peer-1` had yet to delete"), "{stderr}");
        assert!(has(&cluster, OBJECTS, "one/cut"));
    }
}

#[test]
fn a_share_that_has_no_store_is_freed_while_the_disk_of_the_stores_is_away() {
    let cluster = show();
    let server = cluster.device("peer-1");
    write(cluster.path("own/cut"), "own");
    server.ok("share own --name own");
    cluster.admin().ok("owners reel --add peer-1");
    shell(&cluster, "cp -a reel work");
    server.ok("share work --name reel --wait");
    shell(&cluster, "mv homes/peer-1/mirrors unmounted; ln -s $PWD/disk homes/peer-1/mirrors");
    server.ok("prune own --keep 1");
    server.ok("unshare own");
    assert!(server.refused(1, "prune reel --keep 1").contains("leads nowhere"));
}

#[test]
fn a_store_on_a_disk_of_its_own_is_freed_beside_a_folder_that_only_root_may_read() {
    let cluster = show();
    let admin = cluster.admin();
    admin.ok("mirror allow admin --bytes 1GiB --on peer-1");
    cluster.stop("peer-1");
    let found = "homes/peer-1/mirrors/reel/lost+found";
    shell(&cluster, &format!("mkdir -m 0 {found}"));
    let mut serve = cluster.command("setpriv");
    if rustix::process::geteuid().is_root() {
        serve.args(["--bounding-set", "-dac_override,-dac_read_search"]);
    }
    let _peer = Process::start(serve.args([BINARY, "--home", "homes/peer-1", "serve"]));
    cluster.share(&[("one/cut", MIB + 1)]);
    admin.ok("share reel --name reel --wait");
    admin.ok("prune reel --keep 1");
    assert!(!has(&cluster, "homes", "one/cut"));
    admin.ok("unshare reel");
    assert!(!has(&cluster, "homes", "two/cut"));
    fs::remove_dir(cluster.path(found)).unwrap();
}

#[test]
fn unshare_says_whether_the_files_are_gone_or_only_cannot_be_counted_on() {
    let cluster = show();
    shell(&cluster, "touch reel/.countdown-mirror");
    let refusal = cluster.admin().refused(2, "unshare reel");
    assert!(refusal.contains("folder has the newest version's files, but"), "{refusal}");
    shell(&cluster, "rm -r reel");
    let refusal = cluster.admin().refused(2, "unshare reel");
    assert!(refusal.contains("no longer has") && !refusal.contains("mount"), "{refusal}");
}

#[test]
fn unshare_waits_for_a_slow_sync_of_the_copy_that_it_counts_on() {
    let cluster = show();
    cluster.admin().ok("owners reel --add peer-2");
    cluster.stop("admin");
    let body = r#"if (!unlink("slow")) sleep(13); return fdatasync(file);"#;
    let mut serve = cluster.admin().command("serve");
    let _publisher = Process::start(serve.env("LD_PRELOAD", preloaded(&cluster, "fsync", body)));
    write(cluster.path("slow"), "");
    cluster.device("peer-2").ok("unshare reel");
    assert!(!cluster.path("slow").exists() && !has(&cluster, "homes", "one/cut"));
}

#[test]
fn a_grant_needs_what_neither_a_part_publisher_nor_a_part_mirror_has() {
    let cluster = show();
    let (admin, artist) = (cluster.admin(), cluster.device("peer-2"));
    cluster.share(&[("two/more", 9)]);
    admin.ok("mirror add reel --to peer-1 --path two/cut");
    admin.ok("mirror add reel --to peer-2 --path one");
    admin.ok("owners reel --add peer-2");
    artist.ok("mirror export reel job --path one");
    shell(&cluster, "echo render > job/one/new");
    artist.ok("share job --name reel --path one --wait");
    let grant = "grant reel --to agent-1 --reads 9";
    artist.ok(grant);
    artist.ok("mirror remove reel --to admin");
    artist.refused(6, grant);
    artist.refused(6, &format!("{grant} --path two"));
    artist.ok(&format!("{grant} --path one --path two/cut"));
}

#[test]
fn removing_the_last_mirror_of_an_earlier_version_says_so() {
    let cluster = show();
    let admin = cluster.admin();
    admin.ok("mirror add reel --to peer-2");
    write(cluster.path("reel/one/cut"), "recut");
    admin.ok("share reel --name reel --wait");
    for (peer, is_last) in [("peer-1", false), ("peer-2", true)] {
        let Ran { code, stderr, .. } = admin.run(&format!("mirror remove reel --to {peer}"));
        let says_so = stderr.contains("no mirror is left for 1 earlier version");
        assert_eq!((code, says_so), (0, is_last), "{stderr}");
    }
}

#[test]
fn a_share_that_began_before_an_unshare_does_not_take_that_back() {
    let cluster = show();
    let (admin, other) = (cluster.admin(), cluster.device("peer-2"));
    admin.ok("owners reel --add peer-2");
    shell(&cluster, "cp -a reel work; echo more > work/more");
    let body = r#"int sprintf(char *, const char *, ...); char *strstr(const char *, const char *);
        char link[32], path[4096] = ""; sprintf(link, "/proc/self/fd/%d", file);
        if (readlink(link, path, 4095) > 0 && strstr(path, "/library/bound/")) {
            mkdir("begun", 0700);
            while (access("unshared", F_OK)) usleep(10000);
        }
        return fdatasync(file);"#;
    let mut share = other.command("share work --name reel --allow-unmirrored");
    share.env("LD_PRELOAD", preloaded(&cluster, "fsync", body));
    let late = std::thread::spawn(move || Ran::of(&mut share, ""));
    eventually("it has begun", || cluster.path("begun").exists().then_some(()));
    admin.ok("unshare reel");
    write(cluster.path("unshared"), "");
    let Ran { code, stderr, .. } = late.join().unwrap();
    assert!(code == 4 && stderr.contains("unshared meanwhile"), "{code}: {stderr}");
    other.ok("share work --name reel");
}
