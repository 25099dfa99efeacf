//! A group restored from a backup that is older than what its devices know.

mod gaps;
mod going_on;
mod identity;
mod later_work;
mod moving_over;
mod rehearsals;
mod sharing_again;
mod tags;
mod taking_up;
mod withdrawals;

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::Path;

use countdown_client::Client;
use countdown_model::command::Version;

use crate::common::{Device, Process, Ran, Sandbox, copy_folder, eventually, noise, write};
use crate::hosts::{endpoints, host, share_with_self, start_grantors};

#[test]
fn a_restored_backup_is_a_new_group_in_which_old_capabilities_do_not_work() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 31);
    let (admin, agent) = (sandbox.device("admin"), group.admit("agent"));
    let old = share_with_self(&sandbox, &admin);
    group.copy_a_folder();

    group.restore("", &[&agent]);
    let _peer = admin.start("serve");
    admin.refused(4, &format!("cat {old} f"));
    admin.ok("share reel --name reel");
    let new = admin.ok("grant reel --to agent --reads 1");
    assert_eq!(agent.bytes(&format!("cat {new} f")), noise("f", 100));
}

#[test]
fn only_devices_that_the_operator_names_stay_administrators_and_mirrors() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 51);
    let admin = sandbox.device("admin");
    let (left, stayed) = (group.admit("left --admin"), group.admit("stayed --admin"));
    share_with_self(&sandbox, &admin);
    admin.ok("mirror add reel --to left stayed --no-wait");
    group.back_up();
    admin.ok("remove left");

    admin.refused(3, "grantor restore backup --dry-run --trust stayd");
    let plan = admin.json("grantor restore backup --dry-run --trust-all");
    assert_eq!(plan[1]["device"]["mirrors"][0], "reel");
    assert_eq!(plan[1]["trusted"], true);
    assert!(admin.ok("grantor restore backup --dry-run").contains("admin, publisher of reel"));
    let told = group.restore(" --trust stayed", &[&left, &stayed]);
    let row = |name| told.lines().find(|line| line.starts_with(name)).unwrap();
    assert!(row("left").ends_with("admin, mirror of reel") && row("stayed").ends_with('-'));
    left.refused(4, "invite friend");
    stayed.ok("invite friend");
    let mirrors = admin.ok("mirror list reel");
    assert!(mirrors.contains("stayed") && !mirrors.contains("left"), "{mirrors}");
}

#[test]
fn a_publisher_that_is_not_named_loses_its_share_until_it_is_given_back() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 41);
    let (admin, left, stayed) =
        (sandbox.device("admin"), group.admit("left"), group.admit("stayed"));
    write(sandbox.path("folder/f"), "plate");
    left.ok("share folder --name theirs");
    stayed.ok("share folder --name ours");
    group.back_up();
    admin.ok("remove left");

    assert!(group.restore("", &[&left, &stayed]).contains("`countdown owners SHARE --add DEVICE`"));
    left.refused(4, "share folder --name theirs");
    left.refused(4, "grant theirs --to left --reads 1 --version 1");
    assert_eq!(admin.ok("owners theirs"), "admin");

    let _serving = stayed.start("serve");
    assert!(admin.refused(6, "grant ours --to admin --reads 1").contains("ours --add stayed"));
    admin.ok("owners ours --add stayed");
    stayed.ok("share folder --name ours --without admin");
    let cap = stayed.ok("grant ours --to admin --reads 9");
    assert_eq!(admin.ok(&format!("cat {cap} f")), "plate");
    write(sandbox.path("folder/new"), "plate");
    assert_eq!(stayed.json("share folder --name ours")["files"], 2);
}

#[test]
fn whoever_gets_a_lost_shares_name_and_number_is_not_served_its_files() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 61);
    let (admin, peer, other) = (sandbox.device("admin"), group.admit("peer"), group.admit("other"));
    group.back_up();
    share_with_self(&sandbox, &admin);
    let serving = [admin.start("serve"), peer.start("serve")];
    admin.ok("mirror add reel --to peer");
    let root = admin.json("share reel --name reel")["version"].as_str().unwrap().to_owned();
    drop(serving);

    group.restore("", &[&peer, &other]);
    let _serving = [admin.start("serve"), peer.start("serve")];
    [&admin, &peer].into_iter().for_each(|device| drop(device.ok("mirror allow other")));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::open(&other.home).unwrap();
        let version = Version { root: root.parse().unwrap(), files: 1, bytes: 100 };
        assert_eq!(client.publish("reel".parse().unwrap(), version).await.unwrap(), 0);
        for name in ["admin", "peer"] {
            let (share, all) = ("reel".parse().unwrap(), countdown_model::Scope::everything());
            client.appoint(share, name.parse().unwrap(), all).await.unwrap();
        }
    });
    let cap = other.ok("grant reel --to other --reads 10");
    other.refused(6, &format!("cat {cap} f"));

    write(sandbox.path("mine/g"), "mine");
    let _owner = other.start("serve");
    other.ok("share mine --name reel --wait --allow-shrink --allow-revert --delete-unseen");
    assert!(!peer.home.join("mirrors/reel/.countdown-store").join(root).exists());
    let (stored, _) = countdown_host::deep::all_below(&peer.home.join("mirrors/reel")).unwrap();
    assert!(!stored.iter().flat_map(fs::read).any(|bytes| bytes == noise("f", 100)));
    admin.ok("share reel --name reel-2");
    other.refused(6, &format!("cat {cap} f"));
    let cap = admin.ok("grant reel-2 --to other --reads 10");
    assert_eq!(other.bytes(&format!("cat {cap} f")), noise("f", 100));
}

#[test]
fn an_exclude_that_is_later_than_the_backup_survives_a_restore() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 231);
    let admin = sandbox.device("admin");
    write(sandbox.path("folder/f"), "plate");
    admin.ok("share folder --name reel");
    group.copy_a_folder();
    write(sandbox.path("folder/budget"), "secret");
    admin.ok("share folder --name reel --exclude budget");

    group.restore("", &[]);
    assert_eq!(admin.json("share folder --name reel")["files"], 1);
}

/// The record of `folder` would hand in the excludes that it was last shared with.
fn forget_the_record(sandbox: &Sandbox) {
    fs::remove_dir_all(sandbox.path("folder/.countdown")).unwrap();
}

#[test]
fn an_exclude_that_only_another_owner_remembers_holds_after_a_restore() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 151);
    let (admin, partner) = (sandbox.device("admin"), group.admit("partner"));
    write(sandbox.path("folder/f"), "plate");
    admin.ok("share folder --name reel");
    admin.ok("owners reel --add partner");
    group.copy_a_folder();
    write(sandbox.path("folder/budget"), "secret");
    admin.ok("share folder --name reel --exclude budget");
    forget_the_record(&sandbox);

    group.restore(" --trust partner", &[&partner]);
    let _serving = admin.start("serve");
    let refusal = partner.refused(2, "share folder --name reel --without admin");
    assert!(refusal.contains("`budget` on purpose"));
    admin.ok("share folder --name reel --without partner");
    write(sandbox.path("folder/new"), "plate");
    assert_eq!(partner.json("share folder --name reel")["files"], 2);
}

#[test]
fn another_owners_version_after_a_restore_is_not_taken_for_an_earlier_one_of_this_device() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 101);
    let (admin, partner) = (sandbox.device("admin"), group.admit("partner"));
    let share = "share folder --name reel";
    write(sandbox.path("folder/f"), "flaw");
    admin.ok(share);
    admin.ok("owners reel --add partner");
    group.back_up();
    for take in ["one", "two", "three"] {
        write(sandbox.path("folder/own"), take);
        admin.ok(share);
    }

    group.restore(" --trust partner", &[&partner]);
    let _serving = [admin.start("serve"), partner.start("serve")];
    copy_folder(&sandbox.path("folder"), &sandbox.path("copy"));
    write(sandbox.path("copy/f"), "fix");
    partner.ok("share copy --name reel --allow-revert --allow-exposure --without admin");
    assert_eq!(admin.once_available(&format!("{share} --path own")).code, 0);
    let ran = admin.run(share);
    assert!(ran.code == 0 && ran.stderr.contains("behind at `f`"), "{ran:?}");
    assert_eq!(going_on::read(&admin, "f"), "fix");
}

#[test]
fn the_exclude_of_an_owner_that_a_restore_drops_stays_in_doubt() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 176);
    let (admin, partner) = (sandbox.device("admin"), group.admit("partner"));
    write(sandbox.path("folder/f"), "plate");
    admin.ok("share folder --name reel");
    admin.ok("owners reel --add partner");
    group.copy_a_folder();
    write(sandbox.path("folder/budget"), "secret");
    partner.ok("share folder --name reel --exclude budget --allow-revert");
    forget_the_record(&sandbox);

    group.restore("", &[&partner]);
    let share = "share folder --name reel";
    assert!(admin.refused(2, share).contains("`budget` on purpose"));
    admin.ok(&format!("{share} --exclude budget --allow-exposure"));
    write(sandbox.path("folder/new"), "plate");
    assert_eq!(admin.json(share)["files"], 2);
}

#[test]
fn a_sole_owners_exclude_holds_for_an_owner_that_is_added_after_a_restore() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 186);
    let (admin, partner) = (sandbox.device("admin"), group.admit("partner"));
    let share = "share folder --name reel";
    write(sandbox.path("folder/f"), "plate");
    admin.ok(share);
    group.copy_a_folder();
    admin.ok(&format!("{share} --exclude budget"));
    forget_the_record(&sandbox);

    group.restore("", &[&partner]);
    let _serving = admin.start("serve");
    admin.ok("owners reel --add partner");
    write(sandbox.path("folder/budget"), "secret");
    assert!(partner.refused(2, share).contains("`budget` on purpose"));
    admin.ok(&format!("{share} --without partner"));
    write(sandbox.path("folder/new"), "plate");
    assert_eq!(partner.json(share)["files"], 2);
}

#[test]
fn an_older_ignore_file_does_not_replace_the_one_that_a_backup_has() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 201);
    let (admin, partner) = (sandbox.device("admin"), group.admit("partner"));
    let list = |folder: &str, text| write(sandbox.path(folder).join(".countdownignore"), text);
    ["own", "other"].into_iter().for_each(|folder| list(folder, "*.tmp\n"));
    admin.ok("share own --name reel");
    admin.ok("owners reel --add partner");
    partner.ok("share other --name reel --allow-revert --delete-unseen");
    list("own", "*.tmp\n*.bid\n");
    admin.ok("share own --name reel --allow-revert --delete-unseen");
    group.copy_a_folder();

    group.restore(" --trust partner", &[&partner]);
    let _serving = admin.start("serve");
    admin.ok("share own --name reel --without partner");
    write(sandbox.path("other/studio.bid"), "secret");
    let share = "share other --name reel --allow-revert --allow-unmirrored";
    assert!(partner.refused(2, share).contains("no longer leaves out `studio.bid`"));
    list("other", "*.tmp\n*.bid\n");
    assert_eq!(partner.json(share)["files"], 1);
}

#[test]
fn no_grant_after_a_restore_gives_a_version_that_was_replaced() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 111);
    let (admin, partner) = (sandbox.device("admin"), group.admit("partner"));
    write(sandbox.path("folder/f"), "old");
    admin.ok("share folder --name own");
    admin.ok("share folder --name joint");
    admin.ok("owners joint --add partner");
    group.copy_a_folder();
    write(sandbox.path("later/f"), "new");
    admin.ok("share later --name own --allow-revert");
    partner.ok("share later --name joint --allow-revert --delete-unseen");

    group.restore(" --trust partner", &[&partner]);
    let grant = |share| format!("grant {share} --to admin --reads 9");
    let _serving = [admin.start("serve"), partner.start("serve")];
    for share in ["own", "joint"] {
        assert!(admin.refused(6, &grant(share)).contains("share it again"));
    }
    admin.ok("share later --name own");
    partner.ok("share later --name joint");
    for share in ["own", "joint"] {
        assert_eq!(admin.ok(&format!("cat {} f", admin.ok(&grant(share)))), "new");
    }

    let trail = admin.json("audit");
    let rows = trail.as_array().unwrap();
    let at = rows.iter().position(|row| row["action"] == "restored").expect("the restore's row");
    assert_eq!(rows[at]["by"], "admin");
    assert!(rows[at - 1..=at + 1].is_sorted_by_key(|row| row["time"].as_str()));
}

#[test]
fn a_mirror_keeps_later_work_that_a_restored_group_does_not_know() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 211);
    let (admin, nas, peer) = (sandbox.device("admin"), group.admit("nas"), group.admit("peer"));
    let serving = [nas.start("serve"), peer.start("serve")];
    write(sandbox.path("old/f"), "old");
    write(sandbox.path("later/f"), "later");
    peer.ok("mirror allow nas");
    for share in ["lost", "taken"] {
        nas.ok(&format!("share old --name {share}"));
        nas.ok(&format!("owners {share} --add admin"));
        nas.ok(&format!("mirror add {share} --to peer"));
    }
    group.back_up();
    nas.ok("share later --name lost --wait --allow-revert");
    nas.ok("share later --name taken --wait --allow-revert");
    drop(serving);

    group.restore(" --trust-all", &[&peer]);
    admin.ok("remove nas --destroyed --transfer-to admin");
    let _serving = [admin.start("serve"), peer.start("serve")];
    let listed = eventually("the mirror has reported", || {
        let rows = admin.json("mirror list").as_array()?.clone();
        rows.iter().all(|it| it["state"] == "failing" || it["state"] == "complete").then_some(rows)
    });
    let mirrors = peer.home.join("mirrors");
    assert_eq!(fs::read(sandbox.export("peer", "taken").join("f")).unwrap(), b"later");
    assert!(listed.iter().all(|row| row["reason"].as_str().unwrap().contains("later work")));

    // One owner takes over from the mirror's export. Another shares what it had before.
    peer.ok("mirror export taken copy");
    assert!(admin.refused(2, "share old --name lost").contains("`peer` holds"));
    for (folder, share) in [("copy --allow-revert", "taken"), ("old --without peer", "lost")] {
        admin.ok(&format!("share {folder} --name {share} --wait"));
        admin.ok(&format!("prune {share} --keep 1"));
    }
    assert_eq!(fs::read(sandbox.export("peer", "lost").join("f")).unwrap(), b"old");
    let all = fs::read_dir(&mirrors).unwrap().map(|entry| entry.unwrap().path());
    let aside: Vec<_> = all.filter(|it| it.to_string_lossy().contains(" set aside ")).collect();
    assert!(matches!(&aside[..], [one] if one.to_string_lossy().contains("/lost ")), "{aside:?}");
    assert_eq!(fs::read(aside[0].join("newest/f")).unwrap(), b"later");
}

#[test]
fn a_backup_to_a_link_replaces_what_the_link_leads_to() {
    let sandbox = Sandbox::new();
    let group = Group::found(&sandbox, 231);
    let admin = sandbox.device("admin");
    fs::create_dir(sandbox.path("vault")).unwrap();
    for (link, target) in [("latest", "vault/link"), ("vault/link", "file"), ("loop", "loop")] {
        symlink(target, sandbox.path(link)).unwrap();
    }
    let members = || admin.json("grantor restore vault/file --dry-run").as_array().unwrap().len();
    admin.ok("grantor backup latest");
    assert_eq!(members(), 1);
    group.admit("later");
    admin.ok("grantor backup latest");
    assert_eq!(members(), 2);
    assert_ne!(admin.run("grantor backup loop").code, 0);
    assert!(["latest", "vault/link", "loop"].iter().all(|it| sandbox.path(it).is_symlink()));
}

#[test]
fn a_huge_file_that_is_no_backup_is_refused_in_little_memory() {
    let sandbox = Sandbox::new();
    let _group = Group::found(&sandbox, 241);
    let admin = sandbox.device("admin");
    admin.ok("grantor backup whole");
    fs::copy(sandbox.path("whole"), sandbox.path("padded")).unwrap();
    write(sandbox.path("folder/film.mov"), "");
    for (name, gib) in [("folder/film.mov", 20), ("padded", 2)] {
        File::options().write(true).open(sandbox.path(name)).unwrap().set_len(gib << 30).unwrap();
    }
    // The limits are 1 GB of memory, and 50 MB in a file.
    let restore = |feed: &str, backup: &str| {
        let command = admin.command(&format!("grantor restore {backup} --dry-run"));
        let script = format!(r#"ulimit -d 1000000; ulimit -f 100000; {feed} "$0" "$@""#);
        let mut shell = sandbox.command("sh");
        Ran::of(shell.args(["-c", &script]).arg(command.get_program()).args(command.get_args()), "")
    };
    for (feed, backup, cause) in [
        ("", "folder/film.mov", "did not write it"),
        ("", "padded", "cut short or damaged"),
        ("", "folder", "holds no ledger"),
        ("yes |", "/dev/stdin", "did not write it"),
    ] {
        let ran = restore(feed, backup);
        assert!(ran.code == 2 && ran.stderr.contains(cause), "{backup}: {}", ran.stderr);
    }
    assert_eq!(restore("cat whole |", "/dev/stdin").code, 0);
}

#[test]
fn a_backup_that_is_cut_short_or_damaged_is_refused() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 121);
    let (admin, left) = (sandbox.device("admin"), group.admit("left"));
    left.refused(4, "grantor backup file");
    admin.ok("grantor backup file");
    admin.ok("remove left");
    admin.ok("grantor backup file");
    group.copy_a_folder();
    let members = |backup| admin.json(&format!("grantor restore {backup} --dry-run"));
    assert!(["file", "backup"].map(members).iter().all(|it| it.as_array().unwrap().len() == 1));

    let whole = fs::read(sandbox.path("file")).unwrap();
    let mut flipped = whole.clone();
    flipped[20] ^= 1;
    for bad in [&whole[..0], &whole[..30], &whole[..whole.len() - 1], &flipped] {
        write(sandbox.path("bad"), bad);
        admin.refused(2, "grantor restore bad --dry-run");
    }
    fs::remove_file(sandbox.path("backup/preview-0")).unwrap();
    assert!(admin.refused(2, "grantor restore backup --dry-run").contains("`preview-` files"));
    admin.ok("grantor restore backup --dry-run --allow-old-folder");
    let log = sandbox.path("backup/log-000000000000");
    let whole = fs::read(&log).unwrap();
    let used = whole.iter().rposition(|byte| *byte != 0).unwrap();
    for length in (used / 2..used).step_by(97) {
        write(&log, &whole[..length]);
        assert!(admin.refused(2, "grantor restore backup --dry-run").contains("cut short"));
    }

    write(sandbox.path("notes"), "mine");
    admin.refused(2, "grantor backup notes");
    assert_eq!(fs::read(sandbox.path("notes")).unwrap(), b"mine");
}

#[test]
fn a_folder_of_release_0_4_is_restored_only_on_the_operators_word() {
    let sandbox = Sandbox::new();
    let admin = sandbox.device("admin");
    let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats/killed");
    copy_folder(&stored.join("format6/grantor-0/grantor"), &sandbox.path("of-0.5"));
    admin.ok("grantor restore of-0.5 --dry-run");

    // That release left the zeros on a segment that had filled up, so this one looks like the newest.
    copy_folder(&stored.join("format5/grantor-0/grantor"), &sandbox.path("backup"));
    let older = File::options().write(true).open(sandbox.path("backup/log-000000000000"));
    older.unwrap().set_len(16 << 20).unwrap();
    let line = "grantor restore backup --dry-run";
    assert!(admin.refused(2, line).contains("--allow-old-folder"));
    assert!(admin.ok(&format!("{line} --allow-old-folder")).contains("owner"));
    fs::remove_file(sandbox.path("backup/log-000000000001")).unwrap();
    assert!(admin.refused(2, line).contains("--allow-old-folder"));
}

#[test]
fn an_old_folder_gives_the_whole_key_of_a_former_grantor() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 131);
    let (admin, former) = (sandbox.device("admin"), host(&sandbox, 133).ok("id"));
    group.copy_a_folder();
    admin.ok(&format!("grantor remove {former}"));
    let keys = admin.json("grantor keys backup");
    let (gone, stayed): (Vec<_>, Vec<_>) =
        keys.as_array().unwrap().iter().partition(|row| row["state"] == "former");
    assert_eq!((gone.len(), stayed.len(), gone[0]["key"].as_str()), (1, 2, Some(&former[..])));
}

/// Three grantors on the hosts from `first` on, whose founder is `admin`.
struct Group<'a> {
    sandbox: &'a Sandbox,
    first: u8,
    grantors: Vec<Process>,
}

impl<'a> Group<'a> {
    fn found(sandbox: &'a Sandbox, first: u8) -> Self {
        let admin = sandbox.device("admin");
        let grantors = start_grantors(sandbox, &admin, first..first + 3);
        admin.ok(&format!("grantor init {}", endpoints(&grantors)));
        Self { sandbox, first, grantors }
    }

    /// `words` are those of `invite`.
    fn admit(&self, words: &str) -> Device<'a> {
        let invitation = self.sandbox.device("admin").ok(&format!("invite {words}"));
        write(self.sandbox.path("invitation"), invitation);
        let device = self.sandbox.device(words.split(' ').next().unwrap());
        device.ok("join invitation");
        device
    }

    fn back_up(&mut self) {
        self.sandbox.device("admin").ok("grantor backup backup");
    }

    /// Copies the leader's folder to `backup`, and carries on.
    fn copy_a_folder(&mut self) {
        let admin = self.sandbox.device("admin");
        let leader = admin.json("status")["leader"].clone();
        let hosts = (self.first..self.first + 3).map(|n| host(self.sandbox, n));
        let leader = hosts.clone().find(|host| leader == host.ok("id")).unwrap();
        assert!(self.grantors.iter_mut().all(Process::stop));
        copy_folder(&leader.home.join("grantor"), &self.sandbox.path("backup"));
        self.grantors = hosts.map(|host| host.start("grantor run")).collect();
        admin.once_available("devices");
    }

    /// Loses the grantors, restores `backup`, and moves `devices` over. Gives what was noted.
    fn restore(&mut self, options: &str, devices: &[&Device]) -> String {
        let admin = self.sandbox.device("admin");
        self.first += 3;
        self.grantors = start_grantors(self.sandbox, &admin, self.first..self.first + 3);
        let members = endpoints(&self.grantors);
        let ran = admin.run(&format!("grantor restore backup {members}{options}"));
        assert_eq!(ran.code, 0, "{}", ran.stderr);
        for device in devices {
            fs::copy(admin.home.join("group.json"), device.home.join("group.json")).unwrap();
        }
        ran.stderr
    }
}
