//! What arrives is what was shared, as rsync and du see it.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};

use countdown_model::upkeep::Leave;
use rustix::process::Signal;

use crate::common::{BINARY, Cluster, MIB, Ran, eventually, noise, skip};

/// Links of each kind, a script, old and odd times, decomposed names, a hole and a hard link.
const SHOW: &str = r#"
    mkdir -p reel/sh010/v003 reel/empty "reel/$(printf 'cafe\314\201')" && cd reel
    head -c 3000000 /dev/urandom > sh010/v003/hero.usd
    echo frame > sh010/v003/f.1001.exr
    ln -s f.1001.exr sh010/v003/f.1002.exr
    ln -s f.1001.exr sh010/v003/f.1003.exr
    ln -s v003 sh010/latest
    ln -s ../sh010/latest/hero.usd empty/hero
    ln -s nowhere dangling
    ln sh010/v003/hero.usd hero-again.usd
    printf '#!/bin/sh\necho rendered\n' > render.sh && chmod +x render.sh
    echo cv > "$(printf 'cafe\314\201/re\314\201sume\314\201')"
    truncate -s 40M cache.vdb && echo data | dd of=cache.vdb bs=1 seek=20000000 conv=notrunc status=none
    : > nothing
    touch -d '1969-07-20 20:17:40.5' nothing
    touch -h -d '2020-01-02 03:04:05.123456789' render.sh sh010/latest sh010 .
"#;

#[track_caller]
pub fn shell(cluster: &Cluster, script: &str) -> String {
    let ran = Ran::of(cluster.command("sh").args(["-ec", script]), "");
    assert_eq!(ran.code, 0, "{}", ran.stderr);
    String::from_utf8(ran.stdout).unwrap()
}

/// Bytes, links, times to the nanosecond, the executable bit and the disk use of each name.
#[track_caller]
pub fn assert_true_copy(cluster: &Cluster, copy: &str) {
    assert_eq!(differences(cluster, copy), Ok(String::new()));
    let disk = |folder| -> u64 {
        shell(cluster, &format!("du -skl {folder}")).split('\t').next().unwrap().parse().unwrap()
    };
    assert!(disk(copy) <= disk("reel"), "{} KiB, not {}", disk(copy), disk("reel"));
    assert_eq!(shell(cluster, &format!("find {copy} -type f -links +1")), "");
}

/// What rsync would change in `copy`, or why it failed.
pub fn differences(cluster: &Cluster, copy: &str) -> Result<String, String> {
    let arguments = [
        "-nirltEc",
        "--modify-window=-1",
        "--delete",
        "--exclude=/.countdown",
        "reel/",
        &format!("{copy}/"),
    ];
    let ran = Ran::of(cluster.command("rsync").args(arguments), "");
    if ran.code == 0 { Ok(String::from_utf8(ran.stdout).unwrap()) } else { Err(ran.stderr) }
}

pub fn share_show(cluster: &Cluster) {
    shell(cluster, SHOW);
    cluster.admin().ok("share reel --name reel");
}

#[test]
fn a_download_is_a_true_copy_and_fetches_a_hard_linked_file_once() {
    let cluster = Cluster::new();
    share_show(&cluster);
    let cap = cluster.grant(1000);
    let done = cluster.agent(1).json(&format!("get {cap} out"));
    assert_true_copy(&cluster, "out");
    assert_eq!(done["bytes_fetched"].as_u64().unwrap() + 3_000_000, done["bytes"]);
    assert_eq!(done["files_done"], done["files"]);
    assert_eq!(cluster.agent(1).json(&format!("get {cap} out"))["bytes_fetched"], 0);
    assert_true_copy(&cluster, "out");

    cluster.agent(1).ok(&format!("get {cap} part --path caf\u{e9}/r\u{e9}sum\u{e9}"));
    assert!(cluster.path("part/cafe\u{301}/re\u{301}sume\u{301}").exists());
}

/// Two separate files with equal entries, of each kind, and a snapshot that gives each a second name.
const TWINS: &str = "
    mkdir -p reel/sh010 && cd reel/sh010
    : > empty; echo template > notes; head -c 2500000 /dev/urandom > plate
    truncate -s 9M sparse; echo end >> sparse
    cd ..; cp -a sh010 sh020; cp -al . ../snapshot";

#[test]
fn no_way_to_copy_makes_two_names_one_file() {
    let cluster = Cluster::new();
    shell(&cluster, TWINS);
    cluster.admin().ok("share reel --name reel");
    let (cap, agent) = (cluster.grant(1000), cluster.agent(1));
    let fetched = |line: &str| agent.json(&format!("get {cap} {line}"))["bytes_fetched"].clone();
    let _mount = agent.start(&format!("mount {cap} mnt --foreground"));
    shell(&cluster, "cp -a mnt from-mount; chmod -R u+w from-mount");
    let once = fetched("added --path sh010");
    assert_eq!(fetched("updated --path sh020"), once);
    assert_eq!([fetched("added"), fetched("updated --delete")], [0, 0]);
    assert_eq!([fetched("plain"), fetched("kept --delete")], [once.clone(), once]);
    for copy in ["from-mount", "added", "updated", "plain", "kept"] {
        assert_true_copy(&cluster, copy);
        assert_eq!(shell(&cluster, &format!("find {copy} -type f -links +1")), "");
    }
}

#[test]
fn a_download_that_another_user_began_ends_as_a_file_of_this_one() {
    if !rustix::process::geteuid().is_root() {
        return skip("root");
    }
    let cluster = Cluster::new();
    shell(&cluster, "mkdir reel; head -c 12M /dev/urandom > reel/tool; chmod +x reel/tool");
    cluster.admin().ok("share reel --name reel");
    cluster.agent(1).refused(5, &format!("get {} out", cluster.grant(8)));
    shell(&cluster, "chown nobody out/.countdown-*");
    // Without this capability, root may set the mode and time only of its own files.
    let mut get = cluster.command("setpriv");
    get.args(["--bounding-set", "-fowner", BINARY, "--home", "homes/agent-1", "--json", "get"]);
    let ran = Ran::of(get.args([&cluster.grant(99), "out"]), "");
    assert_eq!(ran.code, 0, "{}", ran.stderr);
    assert_true_copy(&cluster, "out");
    let done: serde_json::Value = serde_json::from_slice(&ran.stdout).unwrap();
    assert!(done["bytes_fetched"].as_u64().unwrap() < 12 << 20, "paid blocks are kept");
}

#[test]
fn a_mount_is_a_true_copy() {
    let cluster = Cluster::new();
    share_show(&cluster);
    let cap = cluster.grant(1000);
    let _mount = cluster.agent(1).start(&format!("mount {cap} mnt --foreground"));
    // Before any listing.
    assert_eq!(
        shell(&cluster, "cat mnt/sh010/latest/f.1002.exr; mnt/render.sh"),
        "frame\nrendered\n"
    );
    let time = |path| cluster.path(path).metadata().unwrap().modified().unwrap();
    assert_eq!(time("mnt/sh010"), time("reel/sh010"));
    assert_true_copy(&cluster, "mnt");
}

#[test]
fn replacing_brings_any_earlier_copy_up_to_date() {
    let cluster = Cluster::new();
    share_show(&cluster);
    cluster.agent(1).ok(&format!("get {} out", cluster.grant(1000)));
    shell(
        &cluster,
        r#"cd reel
        rm -r empty && echo 'was a folder' > empty
        rm nothing && mkdir nothing && echo 'was a file' > nothing/inside
        rm sh010/latest && mkdir sh010/latest && echo 'was a link' > sh010/latest/hero.usd
        rm sh010/v003/f.1002.exr && echo 'was held' > sh010/v003/f.1002.exr
        ln -sf f.1002.exr sh010/v003/f.1001.exr
        ln -sfn elsewhere dangling
        chmod -x render.sh && touch cache.vdb
        cp hero-again.usd split && mv split hero-again.usd
        mv "$(printf 'cafe\314\201')" "$(printf 'caf\303\251')""#,
    );
    cluster.admin().ok("share reel --name reel");
    let cap = cluster.grant(1000);
    cluster.agent(1).refused(2, &format!("get {cap} out"));
    let done = cluster.agent(1).json(&format!("get {cap} out --replace"));
    assert_true_copy(&cluster, "out");
    assert!(done["bytes_fetched"].as_u64().unwrap() < 4_000_000, "a new time fetches nothing");

    shell(&cluster, "rm -r reel/nothing && ln -s sh010 reel/nothing");
    cluster.admin().ok("share reel --name reel");
    cluster.agent(1).ok(&format!("get {} out --replace", cluster.grant(1000)));
    assert_true_copy(&cluster, "out");
}

#[test]
fn cat_ls_and_the_gateway_follow_links() {
    let cluster = Cluster::new();
    share_show(&cluster);
    let (cap, agent) = (cluster.grant(1000), cluster.agent(1));
    assert_eq!(agent.ok(&format!("cat {cap} sh010/latest/f.1002.exr")), "frame");
    let hero = fs::read(cluster.path("reel/hero-again.usd")).unwrap();
    assert!(agent.bytes(&format!("cat {cap} empty/hero")) == hero);
    agent.refused(3, &format!("cat {cap} dangling"));
    let listed = agent.json(&format!("ls {cap} sh010/latest"));
    assert_eq!((&listed[1]["type"], &listed[1]["target"]), (&"link".into(), &"f.1001.exr".into()));
    assert!(agent.ok(&format!("ls {cap}")).contains("cafe\u{301}/"));
    assert!(agent.ok(&format!("ls {cap} sh010/v003 --fold")).contains("3 frames"));

    let gateway = agent.start(&format!("gateway {cap}"));
    let get =
        |what| shell(&cluster, &format!("curl -sf --noproxy '*' '{}{what}", gateway.first_line));
    assert_eq!(get("sh010/latest/f.1002.exr'"), "frame\n");
    assert_eq!(get("sh010/latest/f.1002.exr' -A Lavf/59"), "frame\n");
    assert!(get("sh010/latest?list'").contains(r#""name":"hero.usd""#));
    assert!(get("render.sh?stat'").contains(r#""executable":true"#));
    get("render.sh' -R -o fetched");
    let seconds = |path| cluster.path(path).metadata().unwrap().mtime();
    assert_eq!(seconds("fetched"), seconds("reel/render.sh"));
}

#[test]
fn a_link_widens_no_scope_and_none_leads_out() {
    let cluster = Cluster::new();
    shell(&cluster, "mkdir -p reel/open reel/closed && echo secret > reel/closed/plan");
    let links = [("peek", "../closed/plan"), ("top", ".."), ("loop", "loop")];
    let unsafe_links = [("absolute", "/etc"), ("out", "../.."), ("by-way", "top/..")];
    for (name, target) in links.iter().chain(&unsafe_links) {
        symlink(target, cluster.path("reel/open").join(name)).unwrap();
    }
    let left_out = cluster.admin().json("share reel --name reel")["left_out"].take();
    assert_eq!(left_out, serde_json::json!(["open/absolute", "open/by-way", "open/out"]));

    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 100 --path open");
    let agent = cluster.agent(1);
    agent.refused(3, &format!("cat {cap} open/peek"));
    agent.refused(3, &format!("cat {cap} open/top/closed/plan"));
    assert!(agent.refused(2, &format!("cat {cap} open/loop")).contains("loop of symbolic links"));
    cluster.admin().refused(3, "grant reel --to agent-1 --reads 9 --path open/top/closed");
    assert!(agent.refused(3, &format!("get {cap} out")).contains("`open/peek` is a link"));
    let _mount = agent.start(&format!("mount {cap} mnt --foreground"));
    for (copy, names) in [("out", "loop\ntop\n"), ("mnt", "loop\npeek\ntop\n")] {
        assert_eq!(shell(&cluster, &format!("ls {copy}/open")), names);
        assert!(!cluster.path(copy).join("open/peek").exists());
    }
}

#[track_caller]
fn assert_true_export(cluster: &Cluster) {
    assert_true_copy(cluster, cluster.export("peer-1", "reel").to_str().unwrap());
}

/// Publishes after `change`, and gives the version.
fn publish(cluster: &Cluster, change: &str) -> String {
    shell(cluster, &format!("cd reel; {change}"));
    let shared = cluster.admin().json("share reel --name reel --wait --allow-shrink");
    assert_true_export(cluster);
    shared["version"].as_str().unwrap().into()
}

#[test]
fn a_mirror_keeps_a_true_copy_and_fetches_no_bytes_twice() {
    let cluster = Cluster::with(1, 1);
    share_show(&cluster);
    cluster.admin().ok("mirror add reel --to peer-1");
    assert_true_export(&cluster);
    let (first, hero) =
        (cluster.grant(100), fs::read(cluster.path("reel/hero-again.usd")).unwrap());
    // An object that is fetched again keeps its name, but not its inode.
    let objects = "find homes/peer-1/mirrors/reel/countdown-objects -type f -printf '%f %i\\n'";
    let fetched = || shell(&cluster, &format!("{objects} | sort"));
    let before = fetched();
    publish(&cluster, "mv sh010 sh020; touch cache.vdb; chmod -x render.sh; cp render.sh twin");
    publish(&cluster, "mv sh020/v003/hero.usd ..; rm -r hero-again.usd empty; ln -s sh020 empty");
    publish(&cluster, "rm empty; mkdir empty; cp ../hero.usd empty/back; cp cache.vdb sparse");
    assert_eq!(fetched(), before);

    let last = cluster.grant(100);
    cluster.stop("admin");
    for (cap, path) in [(first, "sh010/latest/hero.usd"), (last, "empty/back")] {
        assert!(cluster.agent(1).once_available(&format!("cat {cap} {path}")).stdout == hero);
    }
    cluster.device("peer-1").refused(2, "share homes/peer-1/mirrors/reel --name taken-over");
}

/// Publishes without asking the mirror to look at anything else.
fn publish_lightly(cluster: &Cluster, change: &str) {
    shell(cluster, &format!("cd reel; {change}"));
    cluster.admin().ok("share reel --name reel --allow-shrink");
    let state = || cluster.admin().json("mirror list")[0]["state"].take();
    eventually("the mirror has it", || (state() == "complete").then_some(()));
}

#[test]
fn a_mirror_that_works_only_on_what_changed_keeps_a_true_copy() {
    let cluster = Cluster::with(1, 1);
    share_show(&cluster);
    cluster.admin().ok("mirror add reel --to peer-1");
    for change in [
        "mkdir -p a/b/c d; echo same > a/b/c/f; cp -p a/b/c/f d/f; echo other > d/g",
        // The same file on the mirror's disk, of which only one name gets a new time.
        "touch -d 2021-01-01 d/f",
        "touch -d 2022-01-01 d/g; chmod +x a/b/c/f",
        "mv a/b/c d/c; ln -s ../d a/link",
        "rm -r d/c; echo 'was a folder' > d/c; rm a/link; mkdir a/link",
        "mv sh010 sh020; ln -sfn v004 sh020/latest",
        "mv sh020 sh010; rm -r a",
    ] {
        publish_lightly(&cluster, change);
        assert_true_export(&cluster);
    }
    let cap = cluster.grant(1000);
    cluster.stop("admin");
    cluster.agent(1).once_available(&format!("get {cap} out"));
    assert_true_copy(&cluster, "out");
}

#[test]
fn a_mirror_looks_into_an_unchanged_folder_only_when_somebody_waits() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("unchanged/f", 10), ("changed/f", 10)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    let copies = cluster.stored("peer-1", noise("unchanged/f", 10));
    copies.iter().for_each(|copy| fs::remove_file(copy).unwrap());
    publish_lightly(&cluster, "echo second > changed/f");
    assert!(!copies[0].exists());

    // Nor after a version that could not be had.
    cluster.pause("admin");
    shell(&cluster, "echo third > reel/changed/f");
    cluster.admin().ok("share reel --name reel");
    shell(&cluster, "echo overwritten > reel/changed/f");
    cluster.signal("admin", Signal::CONT);
    let state = || cluster.admin().json("mirror list")[0]["state"].take();
    eventually("the mirror fails", || (state() == "failing").then_some(()));
    publish_lightly(&cluster, "true");
    assert!(cluster.object("peer-1", "overwritten\n").exists() && !copies[0].exists());
    publish(&cluster, "echo last > changed/f");
}

#[test]
fn a_mirror_that_forgets_a_version_keeps_the_files_that_others_use() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("renamed", 2 * MIB), ("replaced", 3 * MIB)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    let first = publish(&cluster, "true");
    let second = publish(&cluster, "mv renamed kept; echo new > replaced");
    let home = countdown_wire::Home::new(cluster.path("homes/peer-1"));
    let library =
        std::sync::Arc::new(countdown_content::Library::open(home.library_dir()).unwrap());
    let forget = |root: &str, leave| {
        let (name, all) = ("reel".parse().unwrap(), countdown_model::Scope::everything());
        let roots = [root.parse().unwrap()];
        let freed =
            countdown_mirror::forget(&home, library.clone(), (&name, 0), all, &roots, leave);
        freed.unwrap().bytes as usize / MIB
    };
    assert_eq!(forget(&first, Leave::None), 3);
    let cap = cluster.grant(10);
    cluster.stop("admin");
    assert!(
        cluster.agent(1).once_available(&format!("cat {cap} kept")).stdout
            == noise("renamed", 2 * MIB)
    );
    assert_true_export(&cluster);
    cluster.stop("peer-1");
    assert_eq!(forget(&second, Leave::None), 0, "it may be the last copy");
    assert_true_export(&cluster);
    assert_eq!(forget(&second, Leave::Everything), 2);
    assert!(!cluster.path("homes/peer-1/mirrors/reel").exists());
}
