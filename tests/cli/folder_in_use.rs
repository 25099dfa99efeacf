//! Sharing a folder that people are working in.

use std::fs;
use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::common::{Cluster, eventually, write};
use crate::true_copies::shell;

pub fn names(cluster: &Cluster, folder: &str) -> String {
    cluster.agent(1).ok(format!("ls {} {folder}", cluster.grant(9)).trim_end()).replace('\n', " ")
}

#[test]
fn one_run_names_all_that_cannot_be_shared_and_each_way_to_leave_it_out_works() {
    let cluster = Cluster::new();
    shell(
        &cluster,
        r#"mkdir -p reel/lost+found reel/tmp && cd reel && echo good > good
        touch "$(printf 'tmp/caf\351')" "$(printf 'tmp/\303\251')" "$(printf 'tmp/e\314\201')" locked
        chmod 0 lost+found locked"#,
    );
    // Root reads everything, unless it gives up that right.
    let share = |options: &str| {
        let as_user = if rustix::process::geteuid().is_root() {
            "setpriv --bounding-set -dac_override,-dac_read_search"
        } else {
            ""
        };
        let share = format!("{} --home homes/admin share reel --name reel", crate::common::BINARY);
        shell(&cluster, &format!("{as_user} {share} {options} 2>&1 && echo exit 0 || echo exit $?"))
    };
    let all = [
        "lost+found`: it cannot be read",
        "locked`: it cannot be read",
        r"caf\xe9`",
        "Unicode form",
    ];
    let refused = share("");
    assert!(
        all.iter().all(|it| refused.contains(it)) && refused.ends_with("exit 2\n"),
        "{refused}"
    );
    cluster.admin().refused(3, "grant reel --to agent-1 --reads 1");

    let skipped = share("--skip-unshareable --json");
    assert!(skipped.contains(r#""hashed_bytes":0"#), "the first run's work is kept: {skipped}");
    assert_eq!(skipped.matches("skipped `").count(), 4, "{skipped}");
    assert_eq!((names(&cluster, ""), names(&cluster, "tmp")), ("good tmp/".into(), "".into()));

    write(cluster.path("reel/.countdownignore"), "\u{feff}# scratch\r\n/tmp/\r\nlock*\r\n");
    let excluded = share("--exclude lost+found");
    assert!(!excluded.contains("skipped") && excluded.ends_with("exit 0\n"), "{excluded}");
    assert_eq!(names(&cluster, ""), ".countdownignore good");
    shell(&cluster, "chmod 700 reel/lost+found");
}

#[test]
fn things_that_come_and_go_during_a_scan_are_no_error() {
    let cluster = Cluster::new();
    cluster.share(&[("stays", 9)]);
    let (done, top) = (AtomicBool::new(false), cluster.path(""));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for round in (0..).take_while(|_| !done.load(Relaxed)) {
                // Written elsewhere, so that no file is seen while it grows. No name comes back,
                // as a file that is replaced while it is hashed is rightly refused.
                (0..20).for_each(|n| write(top.join(format!("made/{n}/{round}")), "scratch"));
                let folder = top.join(format!("reel/tmp{}", round % 3));
                fs::rename(top.join("made"), &folder).unwrap();
                fs::remove_dir_all(folder).unwrap();
            }
        });
        let share = |_| cluster.admin().run("share reel --name reel --allow-shrink");
        let failed: Vec<_> = (0..40).map(share).filter(|ran| ran.code != 0).collect();
        done.store(true, Relaxed);
        assert!(failed.is_empty(), "{failed:?}");
    });
}

#[test]
fn an_idle_peer_holds_nothing_in_the_folder_open() {
    let cluster = Cluster::new();
    cluster.share(&[("a/plate", 100_000)]);
    cluster.agent(1).bytes(&format!("cat {} a/plate", cluster.grant(9)));
    let folder = cluster.path("reel").canonicalize().unwrap();
    eventually("the peer has closed the file", || {
        let open = fs::read_dir(format!("/proc/{}/fd", cluster.pid("admin"))).unwrap().flatten();
        let mut open = open.filter_map(|fd| fs::read_link(fd.path()).ok());
        open.all(|target| !target.starts_with(&folder)).then_some(())
    });
}

#[test]
fn sharing_some_paths_keeps_the_rest_as_it_was() {
    let cluster = Cluster::new();
    cluster.share(&[("a/kept", 9), ("a/gone", 9), ("b/kept", 9), ("b/other", 9), ("c", 9)]);
    shell(&cluster, "cd reel && rm a/gone b/other && mkdir -p d/e && touch a/new b/new d/e/f d/g");
    cluster.admin().ok("share reel --name reel --path a --path d/e");
    let seen = ["", "a", "b", "d"].map(|folder| names(&cluster, folder));
    assert_eq!(seen, ["a/ b/ c d/", "kept new", "kept other", "e/"]);
    cluster.admin().ok("share reel --name reel --path b/other");
    assert_eq!(names(&cluster, "b"), "kept");
    assert!(cluster.admin().refused(3, "share reel --name reel --path typo").contains("`typo`"));
}

#[test]
fn watching_publishes_each_change_once_its_file_is_closed() {
    let cluster = Cluster::new();
    shell(
        &cluster,
        "mkdir -p reel/sh010 && cd reel && touch a b c sh010/old && echo '*.tmp' > .countdownignore",
    );
    let mut watch = cluster.admin().start("share reel --name reel --watch");
    let shows = |folder, wanted: &str| {
        eventually(wanted, || {
            let listed = cluster.agent(1).run(&format!("ls {} {folder}", cluster.grant(9)));
            (String::from_utf8(listed.stdout).unwrap().replace('\n', " ").trim() == wanted)
                .then_some(())
        })
    };
    shell(&cluster, "mkdir -p reel/sh020/v1 && touch reel/sh020/v1/f.1 reel/sh020/v1/x.tmp");
    shows("sh020/v1", "f.1");
    let mut slow = fs::File::create(cluster.path("reel/sh020/v1/f.2")).unwrap();
    slow.write_all(b"half").unwrap();
    shell(&cluster, "touch reel/sh020/v1/f.3 reel/sh020");
    shows("sh020/v1", "f.1 f.3");
    slow.write_all(b" and half").unwrap();
    drop(slow);
    shows("sh020/v1", "f.1 f.2 f.3");
    assert_eq!(
        cluster.agent(1).ok(&format!("cat {} sh020/v1/f.2", cluster.grant(1))),
        "half and half"
    );

    shell(&cluster, "cd reel && mv sh020 sh030 && ln -s v1 sh030/latest && rm -r sh010");
    shows(".", ".countdownignore a b c sh030/");
    shell(&cluster, "cd reel && rm sh030/v1/f.1 && echo c >> .countdownignore");
    shows("sh030/latest", "f.2 f.3");
    // What cannot be shared holds up the rest only until it is mended.
    shell(&cluster, r#"cd reel && touch "$(printf 'caf\351')" d && sleep 1 && mv caf?* cafe"#);
    shows(".", ".countdownignore a b cafe d sh030/");
    assert!(watch.stop());
    let audited = cluster.admin().ok("audit");
    assert_eq!(cluster.admin().json("share reel --name reel")["hashed_bytes"], 0);
    assert_eq!(cluster.admin().ok("audit"), audited, "the version was the folder's already");
}
