//! One folder that several Unix users publish, each from a device of its own.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::process::Command;

use super::{published, put};
use crate::common::{BINARY, Cluster, Process, Ran, skip, write};

const STUDIO: u32 = 2000;
const SHARE: &str = "share reel --name reel";

/// The Unix user of `peer-N`, and its umask. It has a group of its own, and is in [`STUDIO`].
#[derive(Clone, Copy)]
struct User(u32, &'static str);

const SERVER: User = User(1, "022");
const ARTIST: User = User(2, "077");

impl User {
    /// The script finds the program at `$0`, even if the user cannot reach the program's folder.
    fn shell(self, cluster: &Cluster, script: &str) -> Command {
        let (id, mut command) = (STUDIO + self.0, cluster.command("sh"));
        let become_user = format!("setpriv --reuid={id} --regid={id} --groups={STUDIO}");
        let outer =
            format!(r#"umask {}; exec {become_user} sh -c "$1" /proc/self/fd/9 9<"$0""#, self.1);
        command.args(["-c", &outer, BINARY, script]);
        command.env("COUNTDOWN_RUNTIME_DIR", cluster.path(format!("homes/peer-{}/run", self.0)));
        command
    }

    fn command(self, cluster: &Cluster, line: &str) -> Command {
        self.shell(cluster, &format!("exec $0 --home homes/peer-{} {line}", self.0))
    }

    #[track_caller]
    fn ok(self, cluster: &Cluster, line: &str) {
        succeed(self.command(cluster, line));
    }
}

#[track_caller]
fn succeed(mut command: Command) {
    let ran = Ran::of(&mut command, "");
    assert_eq!(ran.code, 0, "{command:?}: {}", ran.stderr);
}

/// Both users serve, and own `reel`. Its folder is the artist's, with this `mode`. `None` without root.
fn studio(mode: u32) -> Option<([Process; 2], Cluster)> {
    rustix::process::geteuid().is_root().then_some(())?;
    let cluster = Cluster::with(2, 1);
    let give = |path: &str, user: User| {
        let mut chown = cluster.command("chown");
        chown.args(["-R", &format!("{}:{STUDIO}", STUDIO + user.0), path]);
        succeed(chown);
    };
    (0..4).for_each(|at| write(cluster.path(format!("reel/plate{at}")), "plate"));
    give("reel", ARTIST);
    for (path, mode) in [(".", 0o755), ("homes", 0o755), ("reel", mode)] {
        fs::set_permissions(cluster.path(path), Permissions::from_mode(mode)).unwrap();
    }
    let serving = [SERVER, ARTIST].map(|user| {
        cluster.stop(&format!("peer-{}", user.0));
        give(&format!("homes/peer-{}", user.0), user);
        Process::start(&mut user.command(&cluster, "serve"))
    });
    SERVER.ok(&cluster, &format!("{SHARE} --settle 0"));
    ["peer-2", "admin"]
        .iter()
        .for_each(|it| SERVER.ok(&cluster, &format!("owners reel --add {it}")));
    Some((serving, cluster))
}

#[test]
fn an_artist_with_a_strict_umask_publishes_beside_the_farm_and_can_back_the_folder_up() {
    let Some((_serving, cluster)) = &studio(0o2775) else { return skip("root") };
    SERVER.ok(cluster, "receive reel");
    let cap = super::grant(cluster, "999");
    let script = "umask 022; mkdir -p reel/comp; echo $take > reel/comp/$take; umask 077";
    let share = format!("$0 --home homes/peer-2 {SHARE} --path comp");
    let artist = ARTIST
        .shell(cluster, &format!("for take in $(seq 20); do {script}; {share} || exit; done"));
    std::thread::scope(|threads| {
        threads.spawn(|| succeed(artist));
        for frame in 0..20 {
            let ran = put(cluster, &cap, "frame", &format!("renders/{frame}"));
            assert_eq!(ran.code, 0, "{}", ran.stderr);
        }
    });
    SERVER.ok(cluster, &format!("{SHARE} --settle 0"));
    assert_eq!(cluster.admin().json("shares")[0]["files"], 4 + 20 + 20);
    succeed(ARTIST.shell(cluster, "tar -cf homes/peer-2/backup.tar reel"));
}

#[test]
fn under_a_locked_or_sticky_top_folder_each_user_publishes_the_deletion_of_the_others_file() {
    for mode in [0o2755, 0o3775] {
        let Some((_serving, cluster)) = &studio(mode) else { return skip("root") };
        let (lead, share) = (User(ARTIST.0, "002"), format!("{SHARE} --settle 0"));
        fs::remove_dir_all(cluster.path("reel/.countdown")).ok();
        succeed(lead.shell(cluster, "mkdir reel/shots"));
        lead.ok(cluster, &share);
        succeed(SERVER.shell(cluster, "echo wrong > reel/shots/wrong"));
        SERVER.ok(cluster, &share);
        fs::remove_file(cluster.path("reel/shots/wrong")).unwrap();
        lead.ok(cluster, &share);
        assert_eq!(published(cluster, "shots/wrong"), None);

        SERVER.ok(cluster, "receive reel --folder reel");
        assert_eq!(put(cluster, &super::grant(cluster, "9"), "frame", "shots/1").code, 0);
    }
}

#[test]
fn a_user_who_only_reads_the_folder_publishes_the_deletion_of_what_either_user_shared() {
    let Some((_serving, cluster)) = &studio(0o755) else { return skip("root") };
    for (user, name) in [(ARTIST, "bid"), (SERVER, "notes"), (ARTIST, "offer")] {
        write(cluster.path("reel").join(name), name);
        user.ok(cluster, &format!("{SHARE} --settle 0 --path {name}"));
    }
    let names = ["bid", "notes", "offer"];
    names.iter().for_each(|name| fs::remove_file(cluster.path("reel").join(name)).unwrap());
    SERVER.ok(cluster, &format!("{SHARE} --settle 0"));
    assert_eq!(names.map(|name| published(cluster, name)), [None, None, None]);
}

#[test]
fn the_files_of_a_private_folder_stay_private_while_they_are_staged_or_kept() {
    let Some((_serving, cluster)) = &studio(0o2775) else { return skip("root") };
    succeed(
        SERVER
            .shell(cluster, "mkdir reel/bids && chgrp $(id -g) reel/bids && chmod 2700 reel/bids"),
    );
    SERVER.ok(cluster, "receive reel");
    let cap = super::grant(cluster, "6");
    for (text, path, code) in
        [("price: 1", "bid", 0), ("price: 2", "bid", 0), ("price: 3", "new/bid", 5)]
    {
        assert_eq!(put(cluster, &cap, text, &format!("bids/{path}")).code, code);
    }
    let found =
        |user: User| Ran::of(&mut user.shell(cluster, "grep -rsh price: reel"), "").stdout.len();
    assert_eq!([found(SERVER), found(ARTIST)], [3 * "price: 1\n".len(), 0]);
    assert_eq!(cluster.path("reel/bids/bid").metadata().unwrap().gid(), STUDIO + SERVER.0);
    SERVER.ok(cluster, "prune reel --keep 1 --last-copy");
    assert_eq!(found(SERVER), 2 * "price: 1\n".len());
}

#[test]
fn a_user_whom_an_acl_shuts_out_of_a_folder_cannot_read_its_replaced_files() {
    let Some((_serving, cluster)) = &studio(0o2775) else { return skip("root") };
    succeed(SERVER.shell(cluster, "mkdir reel/bids"));
    let mut shut_out = cluster.command("setfacl");
    shut_out.args(["-m", &format!("u:{}:---", STUDIO + ARTIST.0), "reel/bids"]);
    if !shut_out.status().is_ok_and(|it| it.success()) {
        return skip("setfacl, and a disk with ACLs");
    }
    SERVER.ok(cluster, "receive reel");
    let cap = super::grant(cluster, "9");
    assert_eq!(["price: 1", "price: 2"].map(|it| put(cluster, &cap, it, "bids/bid").code), [0, 0]);
    let found =
        |user: User| Ran::of(&mut user.shell(cluster, "grep -rsh price: reel"), "").stdout.len();
    assert_eq!([found(SERVER), found(ARTIST)], [2 * "price: 1\n".len(), 0]);
}

#[test]
fn a_server_that_cannot_write_in_the_top_folder_takes_deliveries_below_it() {
    let Some((_serving, cluster)) = &studio(0o755) else { return skip("root") };
    succeed(ARTIST.shell(cluster, "mkdir -m 777 reel/renders"));
    SERVER.ok(cluster, &format!("{SHARE} --settle 0"));
    SERVER.ok(cluster, "receive reel");
    let cap = super::grant(cluster, "99");
    let tries = [("one", "renders/v1/f"), ("two", "renders/v1/f"), ("x", "top")];
    assert_eq!(tries.map(|(text, path)| put(cluster, &cap, text, path).code), [0, 0, 6]);
    SERVER.ok(cluster, &format!("{SHARE} --settle 0"));
    assert_eq!(
        [published(cluster, "renders/v1/f"), published(cluster, "top")],
        [Some(b"two".into()), None]
    );
}

#[test]
fn a_retake_that_a_sticky_folder_forbids_is_refused_before_it_is_published() {
    let Some((_serving, cluster)) = &studio(0o3775) else { return skip("root") };
    SERVER.ok(cluster, "receive reel");
    let cap = super::grant(cluster, "99 --overwrite");
    assert_eq!(put(cluster, &cap, "retake", "plate0 --replace").code, 6);
    assert_eq!(published(cluster, "plate0").unwrap(), b"plate");
}

/// No ACL of any kind need be read for that.
#[test]
fn a_delivered_file_inherits_the_default_acl_of_its_folder() {
    let Some((_serving, cluster)) = &studio(0o2775) else { return skip("root") };
    succeed(SERVER.shell(cluster, "mkdir reel/bids"));
    let mut shut_out = cluster.command("setfacl");
    shut_out.args(["-m", &format!("d:u:{}:---", STUDIO + ARTIST.0), "reel/bids"]);
    if !shut_out.status().is_ok_and(|it| it.success()) {
        return skip("setfacl, and a disk with ACLs");
    }
    SERVER.ok(cluster, "receive reel");
    let cap = super::grant(cluster, "9");
    assert_eq!(["price: 1", "price: 2"].map(|it| put(cluster, &cap, it, "bids/bid").code), [0, 0]);
    let found =
        |user: User| Ran::of(&mut user.shell(cluster, "grep -rsh price: reel"), "").stdout.len();
    assert_eq!([found(SERVER), found(ARTIST)], [2 * "price: 1\n".len(), 0]);
}
