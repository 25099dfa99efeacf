//! Inputs that broke similar products.

use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::symlink;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::Signal;

use crate::common::{BINARY, Cluster, MIB, Process, Ran, assert_same_folders, noise, write};

const COMPOSED: &str = "caf\u{e9}";
const DECOMPOSED: &str = "cafe\u{301}";

#[test]
fn a_name_is_found_in_either_unicode_form_but_a_pair_is_refused() {
    let cluster = Cluster::new();
    cluster.share(&[(DECOMPOSED, 10)]);
    for spelling in [COMPOSED, DECOMPOSED] {
        let cap =
            cluster.admin().ok(&format!("grant reel --to agent-1 --reads 2 --path {spelling}"));
        for spelling in [COMPOSED, DECOMPOSED] {
            let bytes = cluster.agent(1).bytes(&format!("cat {cap} {spelling}"));
            assert_eq!(bytes, noise(DECOMPOSED, 10));
        }
    }
    assert!(cluster.path("reel").join(DECOMPOSED).exists());

    write(cluster.path("reel").join(COMPOSED), "twin");
    let message = cluster.admin().refused(2, "share reel --name reel");
    assert!(message.matches("caf").count() >= 2, "{message}");
}

#[test]
fn a_path_cannot_climb_out_of_a_share() {
    let cluster = Cluster::new();
    cluster.share(&[("a/f", 10)]);
    let cap = cluster.grant(5);
    cluster.agent(1).refused(2, &format!("cat {cap} ../reel/a/f"));
    cluster.agent(1).refused(2, &format!("get {cap} out --path a/../.."));
}

#[test]
fn nothing_is_written_through_a_symlink_in_the_destination() {
    let cluster = Cluster::new();
    cluster.share(&[("a/f", 10)]);
    fs::create_dir_all(cluster.path("elsewhere")).unwrap();
    fs::create_dir_all(cluster.path("out")).unwrap();
    symlink(cluster.path("elsewhere"), cluster.path("out/a")).unwrap();
    cluster.agent(1).refused(2, &format!("get {} out", cluster.grant(10)));
    assert_eq!(fs::read_dir(cluster.path("elsewhere")).unwrap().count(), 0);
}

#[test]
fn a_symlink_in_a_share_is_named_and_never_followed() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let before = cluster.grant(10);
    write(cluster.path("private"), "not shared");
    fs::remove_file(cluster.path("reel/f")).unwrap();
    symlink(cluster.path("private"), cluster.path("reel/f")).unwrap();
    cluster.agent(1).refused(7, &format!("cat {before} f"));

    fs::rename(cluster.path("reel/f"), cluster.path("reel/shortcut")).unwrap();
    let shared = cluster.admin().run("share reel --name reel --allow-shrink");
    assert!(shared.code == 0 && shared.stderr.contains("shortcut"), "{shared:?}");
    let read = cluster.agent(1).run(&format!("cat {} shortcut", cluster.grant(10)));
    assert_eq!((read.code, read.stdout.len()), (3, 0));
}

#[test]
fn control_characters_in_names_are_escaped_everywhere() {
    let cluster = Cluster::new();
    let name = "a\x1b[2J\nb";
    cluster.share(&[(name, 10)]);
    let cap = cluster.admin().ok(&format!("grant reel --to agent-1 --reads 9 --path {name}"));
    let agent = cluster.agent(1);
    for line in
        ["ls CAP", "ls CAP --long", "ls CAP --fold", "show CAP", "tree CAP", "caps", "audit"]
    {
        let text = agent.ok(&line.replace("CAP", &cap));
        assert!(text.contains(r"a\u{1b}[2J\nb") && !text.contains('\x1b'), "{line}: {text:?}");
    }
    assert!(!agent.refused(3, &format!("cat {cap} {name}c")).contains('\x1b'));
    assert_eq!(agent.json(&format!("ls {cap}"))[0]["name"], name);
    agent.ok(&format!("get {cap} out"));
    assert_same_folders(&cluster.path("reel"), &cluster.path("out"));
}

#[test]
fn empty_files_and_folders_arrive() {
    let cluster = Cluster::new();
    fs::create_dir_all(cluster.path("reel/hollow")).unwrap();
    cluster.share(&[("empty", 0)]);
    let cap = cluster.grant(10);
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} empty")), b"");
    cluster.agent(1).ok(&format!("get {cap} out"));
    assert_same_folders(&cluster.path("reel"), &cluster.path("out"));
}

#[test]
fn a_file_that_grows_while_it_is_hashed_is_named_and_not_shared() {
    let cluster = Cluster::new();
    write(cluster.path("reel/render.log"), vec![0; 64 * MIB]);
    let done = AtomicBool::new(false);
    let mut log = fs::File::options().append(true).open(cluster.path("reel/render.log")).unwrap();
    let refused = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                log.write_all(b".").unwrap();
            }
        });
        // If the writer got no turn during a run, that run rightly shared the file whole.
        let mut runs = (0..50).map(|_| cluster.admin().run("share reel --name reel"));
        let refused = runs.find(|ran| ran.code != 0);
        done.store(true, Ordering::Relaxed);
        refused
    });
    assert!(refused.unwrap().stderr.contains("render.log"));
}

#[test]
fn a_folder_of_100_000_frames_is_listed_for_a_few_units_and_read_without_listing() {
    let cluster = Cluster::new();
    fs::create_dir_all(cluster.path("reel/sh010")).unwrap();
    for frame in 1..100_000 {
        fs::File::create(cluster.path(format!("reel/sh010/p.{frame:06}.exr"))).unwrap();
    }
    cluster.share(&[("sh010/p.100000.exr", 10)]);
    let (cap, agent) = (cluster.grant(100), cluster.agent(1));
    assert_eq!(agent.bytes(&format!("cat {cap} sh010/p.100000.exr")).len(), 10);
    assert_eq!(agent.settled(&cap)["served"], 1);

    assert_eq!(agent.ok(&format!("ls {cap} sh010")).lines().count(), 100_000);
    let served = agent.settled(&cap)["served"].as_u64().unwrap();
    assert!(served <= 10, "{served}");
    assert!(agent.ok(&format!("ls {cap} sh010 --fold")).starts_with("p.%06d.exr@1-100000 "));
    assert_eq!(agent.settled(&cap)["served"], served);
}

#[test]
fn a_download_killed_at_60_percent_pays_only_for_what_is_missing() {
    // A listing, the file, and an eighth or 16 for the blocks in flight. Ctrl-C needs none.
    for (signal, mib, spare) in
        [(Signal::KILL, 200, 16), (Signal::KILL, 40, 5), (Signal::INT, 200, 0)]
    {
        let cluster = Cluster::new();
        cluster.share(&[("movie", mib * MIB)]);
        // The count keeps it from finishing, however late the kill comes.
        let (cap, agent) = (cluster.grant(mib as u64 - 1), cluster.agent(1));
        let mut get =
            Process::spawn(agent.command(&format!("get {cap} out")).stderr(Stdio::null()));
        while get.is_running() && get.bytes_written() < mib * MIB * 6 / 10 {
            std::thread::yield_now();
        }
        get.end(signal);
        assert!(!cluster.path("out/movie").exists());

        cluster.admin().ok(&format!("top-up {cap} --reads {}", 2 + spare));
        agent.ok(&format!("get {cap} out"));
        assert_same_folders(&cluster.path("reel"), &cluster.path("out"));
        if signal == Signal::KILL {
            let plan = cluster.admin().json("grant reel --to agent-1 --passes 1 --dry-run");
            assert_eq!(plan["reads"], 1 + mib + mib.min(64));
        }
    }
}

#[test]
fn a_receiver_that_cannot_write_stops_spending_and_resumes_later() {
    let cluster = Cluster::new();
    cluster.share(&[("movie", 200 * MIB)]);
    let (cap, agent) = (cluster.grant(1000), cluster.agent(1));
    // A limit on file size fails writes as a full disk does, and needs no privilege.
    let script = r#"trap "" XFSZ; ulimit -f 4096; exec "$0" --home homes/agent-1 get "$1" out"#;
    let full = Ran::of(cluster.command("bash").args(["-c", script, BINARY, &cap]), "");
    assert!(full.code != 0 && full.stderr.contains("movie"), "{full:?}");
    assert!(agent.settled(&cap)["served"].as_u64().unwrap() < 100);

    agent.ok(&format!("get {cap} out"));
    assert_same_folders(&cluster.path("reel"), &cluster.path("out"));
}

#[test]
fn a_count_of_one_is_spent_only_by_the_first_real_read_and_can_be_topped_up() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let (cap, agent) = (cluster.grant(1), cluster.agent(1));
    agent.ok(&format!("show {cap}"));
    assert!(agent.ok("caps").contains(&cap));
    agent.refused(3, &format!("cat {cap} g"));
    assert_eq!(agent.bytes(&format!("cat {cap} f")), noise("f", 10));
    agent.refused(5, &format!("cat {cap} f"));

    cluster.admin().ok(&format!("top-up {cap} --reads 1"));
    assert_eq!(agent.bytes(&format!("cat {cap} f")), noise("f", 10));
}

#[test]
fn list_files_may_have_crlf_a_bom_blank_lines_and_trailing_spaces() {
    let cluster = Cluster::new();
    cluster.share(&[("a b/f", 1), ("c/f", 1), ("d/f", 1)]);
    write(cluster.path("paths"), "\u{feff}a b  \r\n\r\n \t\r\nc/\r\n");
    write(cluster.path("holders"), "\u{feff}agent-2 \r\n\r\nagent-1");
    let ids = cluster.admin().ok("grant reel --to-from holders --paths-from paths --reads 5");
    let views = ids.lines().map(|id| cluster.admin().json(&format!("show {id}")));
    let found: Vec<String> =
        views.map(|view| format!("{} {}", view["holder"], view["paths"])).collect();
    assert_eq!(found, [r#""agent-2" ["a b","c"]"#, r#""agent-1" ["a b","c"]"#]);

    write(cluster.path("blank"), "\r\n");
    cluster.admin().refused(2, "grant reel --to agent-1 --paths-from blank --reads 5");
}

#[test]
fn cat_ends_quietly_when_its_reader_hangs_up() {
    let cluster = Cluster::new();
    cluster.share(&[("movie", 100 * MIB)]);
    let (cap, agent) = (cluster.grant(1000), cluster.agent(1));
    let mut command = agent.command(&format!("cat {cap} movie"));
    let mut cat = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    cat.stdout.take().unwrap().read_exact(&mut [0; 10]).unwrap();
    let ended = cat.wait_with_output().unwrap();
    assert_eq!((ended.status.code(), ended.stderr.len()), (Some(0), 0));
    assert!(agent.settled(&cap)["served"].as_u64().unwrap() < 20);
}
