//! Links that take uploads, used through Chromium and through their requests.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::time::Instant;

use rustix::process::Signal;
use serde_json::{Value, json};

use super::chosen_bytes::hold_pieces;
use super::chromium::Chromium;
use super::{Link, Portal, text};
use crate::common::{Cluster, MIB, assert_same_folders, eventually, noise, write};

pub(super) const INBOX: &str = "--path inbox/acme --label Acme --writes";

pub(super) fn receiving() -> Cluster {
    let cluster = Cluster::new();
    write(cluster.path("reel/.countdownignore"), "*.tmp\ncache/\n");
    cluster.share(&[("plate", 10)]);
    cluster.admin().ok("receive reel");
    cluster
}

/// The folders in the inbox, on the receiver's disk.
pub(super) fn arrived(cluster: &Cluster) -> Vec<PathBuf> {
    let all = cluster.path("reel/inbox/acme").read_dir().into_iter().flatten();
    all.map(|it| it.unwrap().path()).filter(|it| it.is_dir()).collect()
}

/// The uploads whose files the portal has.
fn spooled(cluster: &Cluster) -> Vec<PathBuf> {
    let inside = |it: PathBuf| it.read_dir().into_iter().flatten().flatten().map(|it| it.path());
    let all = inside(cluster.path("homes/agent-1/portal/uploads")).flat_map(inside);
    all.filter(|it| it.join("files").exists()).collect()
}

impl Link<'_> {
    /// It repeats a refusal that may pass, as the page does.
    fn call(&self, method: &str, query: &str, body: &[u8]) -> (u16, Value) {
        write(self.cluster.path("body"), body);
        let options =
            ["-X", method, "--data-binary", "@body", "-HAccept: application/json", "-HExpect:"];
        let reply = eventually("the portal can answer", || {
            Some(self.get(query, &options)).filter(|it| it.status != 503)
        });
        (reply.status, serde_json::from_slice(&reply.body).unwrap_or_default())
    }

    fn offer(&self, items: Value) -> (u16, Value) {
        self.call("POST", "", items.to_string().as_bytes())
    }

    /// Gives the upload's query.
    fn begin(&self, items: Value) -> String {
        format!("?upload={}", self.offer(items).1["upload"].as_str().unwrap())
    }

    fn add(&self, upload: &str, piece: usize, bytes: &[u8]) -> u16 {
        self.call("PUT", &format!("{upload}&piece={piece}"), bytes).0
    }
}

pub(super) fn open<'a>(cluster: &'a Cluster, link: &Link) -> Chromium<'a> {
    let browser = Chromium::start(cluster);
    browser.open(&link.url);
    browser.wait_until("$('main.ready') != null");
    browser
}

#[test]
fn an_upload_outlasts_a_killed_portal_and_a_renewal_and_arrives_whole_and_once() {
    let cluster = receiving();
    let mut portal = Portal::start(&cluster);
    let (link, movie) = (portal.link(&format!("{INBOX} 100")), noise("movie", MIB + 7));
    let upload = link.begin(json!([["cut/a.mov", movie.len()], ["cut/b", 0], ["empty", null]]));
    assert_eq!([link.add(&upload, 1, &movie[MIB..]), link.add(&upload, 0, b"short")], [200, 400]);
    portal.restart(Signal::KILL);
    link.run("renew");
    assert_eq!(link.call("POST", &upload, b"").1, json!({"missing": [0]}));
    assert!(arrived(&cluster).is_empty());

    assert_eq!([link.add(&upload, 0, &movie[..MIB]), link.add(&upload, 1, b"another")], [200; 2]);
    let (status, answer) = link.call("POST", &upload, b"");
    assert_eq!(status, 200, "{answer}");
    let folder = format!("inbox/acme/{}", answer["delivered"].as_str().unwrap());
    let cat = format!("cat {} {folder}/cut/a.mov", cluster.grant(9));
    assert!(cluster.agent(1).bytes(&cat) == movie);
    assert!(cluster.path("reel").join(&folder).join("empty").is_dir());
    assert!(cluster.admin().ok("versions reel --deliveries").contains("the link for Acme"));

    // The owner has moved it on. The visitor, who lost the answer, asks again.
    fs::remove_dir_all(cluster.path("reel").join(&folder)).unwrap();
    portal.restart(Signal::KILL);
    assert_eq!(link.call("POST", &upload, b"").1, answer);
    assert!(arrived(&cluster).is_empty() && spooled(&cluster).is_empty());
}

#[test]
fn a_visitor_sees_and_replaces_nothing_and_stays_in_the_folder() {
    let cluster = receiving();
    let portal = Portal::start(&cluster);
    let [link, other] = [(); 2].map(|()| portal.link(&format!("{INBOX} 100")));
    for bytes in [b"one", b"two"] {
        let upload = link.begin(json!([["secret-name", 3]]));
        assert_eq!([other.add(&upload, 0, b"bad"), link.add(&upload, 0, bytes)], [404, 200]);
        assert_eq!(link.call("POST", &upload, b"").0, 200);
    }
    let read = |folder: &PathBuf| fs::read(folder.join("secret-name")).unwrap();
    let mut both = Vec::from_iter(arrived(&cluster).iter().map(read));
    both.sort();
    assert_eq!(both, [b"one", b"two"]);

    let taken =
        arrived(&cluster)[0].strip_prefix(cluster.path("reel")).unwrap().join("secret-name");
    for path in ["", "inbox/acme/", "plate", "?b3sums", taken.to_str().unwrap()] {
        let reply = link.get(path, &[]);
        assert!(text(&reply).contains("Send files") && !text(&reply).contains("secret-name"));
    }
    assert_eq!(link.call("PROPFIND", "", b"").0, 400);
    for bad in [json!([["../out", 1]]), json!([["a", 1], ["a/b", 1]]), json!([]), json!("a")] {
        assert_eq!(link.offer(bad.clone()).0, 400, "{bad}");
    }
    let names = ["fine", "a.tmp", "cache/deep/a", "a/.countdownignore", &"n".repeat(256)];
    assert_eq!(link.offer(json!(names.map(|it| (it, 1)))).1, json!({"unwanted": [1, 2, 3, 4]}));
    assert!(spooled(&cluster).is_empty());

    let two = cluster.admin().run("link reel --portal agent-1 --path a --path b --writes 9");
    assert!(two.code == 2 && two.stderr.contains("one folder"), "{two:?}");
}

#[test]
fn the_portal_keeps_no_more_than_the_count_could_deliver_and_nothing_after_a_revocation() {
    let cluster = receiving();
    let mut portal = Portal::start(&cluster);
    let link = portal.link(&format!("{INBOX} 20"));
    for size in [19 * MIB as u64, u64::MAX] {
        assert_eq!(link.offer(json!([["large", size]])).0, 403);
    }
    let abandoned = link.begin(json!([["a", 10 * MIB]]));
    let small = link.begin(json!([["b", 1]]));
    assert_eq!(spooled(&cluster).len(), 2);
    // No connection holds them after this.
    portal.restart(Signal::TERM);
    let again = link.begin(json!([["a", 10 * MIB]]));
    assert_eq!([abandoned, small, again].map(|it| link.call("GET", &it, b"").0), [404, 200, 200]);

    link.run("revoke");
    eventually("it is refused", || (link.offer(json!([["c", 1]])).0 == 403).then_some(()));
    portal.restart(Signal::TERM);
    eventually("the uploads are deleted", || spooled(&cluster).is_empty().then_some(()));
    assert!(arrived(&cluster).is_empty());
}

#[test]
fn a_visitor_drops_a_folder_is_asked_about_its_rubbish_and_goes_on_after_a_top_up() {
    let cluster = receiving();
    let portal = Portal::start_with_tls(&cluster);
    let link = portal.link(&format!("{INBOX} 9"));
    // A folder's reader gives 100 entries at a time.
    for number in 0..120 {
        write(cluster.path(format!("sent/sh 1/é #{number}.exr")), noise("frame", number));
    }
    write(cluster.path("sent/cut.mov"), noise("cut", 2 * MIB + 1));
    write(cluster.path("sent/sh 1/scratch.tmp"), "x");
    fs::create_dir(cluster.path("sent/sh 1/empty")).unwrap();
    let browser = open(&cluster, &link);
    browser.screenshot("upload");
    browser.drop_in(&[&cluster.path("sent/sh 1"), &cluster.path("sent/cut.mov")]);
    browser.wait_for_text("sh 1/scratch.tmp. Nothing has been sent");
    browser.screenshot("upload-question");
    browser.click("#go-on");
    browser.wait_for_text("too little room");
    link.run("top-up --writes 400");
    browser.click("#go-on");
    browser.wait_for_text("Delivered 121 files");
    fs::remove_file(cluster.path("sent/sh 1/scratch.tmp")).unwrap();
    assert_same_folders(&cluster.path("sent"), &arrived(&cluster)[0]);
}

/// Expected to fail: see `journal/bugs/browser-hides-part-of-a-folder.md`.
#[test]
#[should_panic(expected = "left out unnamed")]
fn what_a_folder_holds_is_delivered_or_named() {
    let cluster = receiving();
    let portal = Portal::start(&cluster);
    let (link, sent) = (portal.link(&format!("{INBOX} 100")), cluster.path("sent/shot"));
    write(sent.join("v1.mov"), "cut");
    write(sent.join(OsStr::from_bytes(b"caf\xe9")), "notes");
    fs::create_dir(sent.join("renders")).unwrap();
    std::os::unix::fs::symlink("v1.mov", sent.join("latest.mov")).unwrap();
    let browser = open(&cluster, &link);
    browser.choose("#folder", &sent);
    browser.wait_for_text("That may not be all");
    let (told, got) = (browser.eval("document.body.innerText").to_string(), &arrived(&cluster)[0]);
    let has = |name: &str| {
        let mut names = got.join("shot").read_dir().unwrap().flatten();
        told.contains(name) || names.any(|it| it.file_name().to_string_lossy().starts_with(name))
    };
    let hidden = Vec::from_iter(["caf", "renders", "latest.mov"].into_iter().filter(|it| !has(it)));
    assert!(hidden.is_empty(), "left out unnamed: {hidden:?}");
}

#[test]
fn a_page_that_is_opened_again_sends_only_the_missing_pieces() {
    let cluster = receiving();
    let portal = Portal::start(&cluster);
    let link = portal.link(&format!("{INBOX} 100"));
    write(cluster.path("sent/reel/cut.mov"), noise("cut", 9 * MIB));
    let browser = open(&cluster, &link);
    let watch = |held: &str| {
        browser.eval(&format!(
            "void ((real) => {{ window.pieces = []; window.fetch = (url, options) => {{
                const piece = url.split('piece=')[1];
                if ({held}) return new Promise(() => {{}});
                return real(url, options).finally(() => piece && pieces.push(+piece));
            }} }})(fetch)"
        ));
        browser.choose("#folder", &cluster.path("sent/reel"));
    };
    watch("piece >= 7");
    browser.wait_until("pieces.length == 7");
    browser.screenshot("upload-progress");
    browser.open(&link.url);
    browser.wait_for_text("An upload was not finished");
    watch("false");
    browser.wait_for_text("Delivered 1 file");
    assert_eq!(browser.eval("pieces.sort()"), json!([7, 8]));
    assert_same_folders(&cluster.path("sent"), &arrived(&cluster)[0]);
}

#[test]
fn an_upload_that_was_published_unnoted_is_reported_and_not_delivered_again() {
    let cluster = receiving();
    let mut portal = Portal::start(&cluster);
    let link = portal.link(&format!("{INBOX} 100"));
    let upload = link.begin(json!([["a", 3]]));
    assert_eq!(link.add(&upload, 0, b"one"), 200);
    // This leaves what a kill behind the commit does.
    let note = spooled(&cluster)[0].join("delivered");
    fs::create_dir(&note).unwrap();
    assert_eq!(link.call("POST", &upload, b"").0, 500);
    fs::remove_dir(note).unwrap();
    portal.restart(Signal::KILL);

    let folder = arrived(&cluster).pop().unwrap();
    fs::remove_dir_all(&folder).unwrap();
    let name = folder.file_name().unwrap().to_str();
    assert_eq!(link.call("POST", &upload, b"").1, json!({"delivered": name}));
    assert!(arrived(&cluster).is_empty() && spooled(&cluster).is_empty());
}

#[test]
fn an_upload_that_was_published_unnoted_is_never_called_undelivered_after_many_others() {
    let cluster = receiving();
    let portal = Portal::start(&cluster);
    let link = portal.link(&format!("{INBOX} 1000"));
    let send = |name: &str| {
        let upload = link.begin(json!([[name, 3]]));
        assert_eq!(link.add(&upload, 0, b"one"), 200);
        upload
    };
    let deliver_unnoted = |upload: &str, name: &str| {
        let spool = spooled(&cluster).into_iter().find(|it| it.join("files").join(name).exists());
        let note = spool.unwrap().join("delivered");
        fs::create_dir(&note).unwrap();
        assert_eq!(link.call("POST", upload, b"").0, 500);
        fs::remove_dir(note).unwrap();
    };
    let [first, second] = ["first", "second"].map(send);
    deliver_unnoted(&first, "first");
    // The group remembers 64 deliveries of a device. No upload begins after the second's.
    let others = Vec::from_iter((0..65).map(|_| send("other")));
    deliver_unnoted(&second, "second");
    others.iter().for_each(|it| assert_eq!(link.call("POST", it, b"").0, 200));
    assert!(link.call("POST", &first, b"").1["delivered"].is_string());
    assert!(link.call("POST", &second, b"").1["unknown"].is_string());
    assert_eq!(arrived(&cluster).len(), 67);
}

#[test]
fn the_result_names_all_that_was_left_out_and_a_backslash_stays_in_its_name() {
    let cluster = receiving();
    let portal = Portal::start(&cluster);
    let browser = open(&cluster, &portal.link(&format!("{INBOX} 100")));
    let rubbish = Vec::from_iter((10..40).map(|it| format!("shot/{it}.tmp")));
    rubbish.iter().for_each(|it| write(cluster.path("sent").join(it), "x"));
    write(cluster.path("sent/shot/back\\slash"), "good");
    write(cluster.path("late.mov"), "late");
    hold_pieces(&browser, 0);
    browser.choose("#folder", &cluster.path("sent/shot"));
    browser.wait_for_text(&format!("{}. Nothing has been sent", rubbish.join(", ")));
    browser.click("#go-on");
    browser.wait_until("held == 1");
    browser.drop_in(&[&cluster.path("late.mov")]);
    browser.wait_for_text("late.mov");
    browser.eval("letPass()");
    browser.wait_for_text("Delivered 1 file");
    browser.wait_for_text(&format!("Left out 31 names: {}, late.mov", rubbish.join(", ")));
    assert!(arrived(&cluster)[0].join("shot/back\\slash").is_file());
}

#[test]
fn a_page_outlasts_a_proxys_limits_and_says_when_it_must_start_over() {
    let cluster = receiving();
    let portal = Portal::start(&cluster);
    let browser = open(&cluster, &portal.link(&format!("{INBOX} 100")));
    write(cluster.path("sent/cut.mov"), "cut");
    browser.eval(
        "void ((real, statuses) => (window.fetch = async (url, options) => {
            const status = url.includes('piece=') && statuses.shift();
            return status ? new Response('', {status}) : real(url, options);
        }))(fetch, [429, 408, 403])",
    );
    browser.choose("#files", &cluster.path("sent/cut.mov"));
    browser.wait_for_text("A proxy refused the upload (403)");
    // As if it had made way for another.
    browser.eval("Object.keys(localStorage).forEach(it => localStorage[it] = 'dropped')");
    hold_pieces(&browser, 0);
    browser.click("#go-on");
    browser.wait_for_text("Sending anew");
    browser.eval("letPass()");
    browser.wait_for_text("Delivered 1 file");
    assert_same_folders(&cluster.path("sent"), &arrived(&cluster)[0]);
}

#[test]
fn an_upload_is_not_displaced_while_its_page_is_open_though_no_piece_reaches_the_portal() {
    let cluster = receiving();
    let mut portal = Portal::start(&cluster);
    let link = portal.link(&format!("{INBOX} 20"));
    write(cluster.path("sent/reel/cut.mov"), noise("cut", 9 * MIB));
    let browser = open(&cluster, &link);
    // As a proxy does, while it gathers a slow visitor's pieces.
    browser.eval(
        "void ((real) => {
            window.stays = 0;
            const gate = new Promise((open) => (window.letPass = open));
            window.fetch = async (url, options) => {
                if (url.includes('piece=')) await gate;
                const reply = await real(url, options);
                if (url.endsWith('stay') && reply.ok) stays++;
                return reply;
            } })(fetch)",
    );
    browser.choose("#folder", &cluster.path("sent/reel"));
    browser.wait_until("stays == 1");
    // No connection of an earlier request holds it after this.
    portal.restart(Signal::KILL);
    browser.wait_until("stays == 2");
    assert_eq!(link.offer(json!([["other", 10 * MIB]])).0, 403);
    browser.eval("letPass()");
    browser.wait_for_text("Delivered 1 file");
    assert_same_folders(&cluster.path("sent"), &arrived(&cluster)[0]);
}

#[test]
fn a_list_of_deep_paths_takes_little_memory_and_the_page_refuses_one_that_is_too_long() {
    let cluster = receiving();
    let portal = Portal::start(&cluster);
    let link = portal.link(&format!("{INBOX} 20"));
    let peak_kib = || {
        let status =
            fs::read_to_string(format!("/proc/{}/status", portal.process.pid().as_raw_pid()))
                .unwrap();
        let rest = status.split_once("VmHWM:").unwrap().1;
        rest.split_whitespace().next().unwrap().parse::<u64>().unwrap()
    };
    let before = peak_kib();
    // The paths of their folders have 360 MB.
    let deep = (0..100).map(|number| (format!("{number}{}", "/a".repeat(1_900)), 1));
    assert_eq!(link.offer(json!(Vec::from_iter(deep))).0, 403);
    assert!(peak_kib() - before < 150 << 10, "from {before} to {} KiB", peak_kib());

    let browser = open(&cluster, &link);
    browser.eval(
        "void (() => {
            const dataTransfer = new DataTransfer();
            for (let at = 0; at < 7; at++) dataTransfer.items.add(new File([], `${at}`.repeat(1e6)));
            $('#files').files = dataTransfer.files;
            $('#files').onchange();
        })()",
    );
    browser.wait_for_text("too many files for one upload");
}

#[test]
#[ignore = "it takes 15 GB of disk, and some minutes"]
fn five_gigabytes_and_five_thousand_files_arrive_through_a_killed_portal() {
    for (files, blocks, block_bytes) in [(5_000, 1, 100_000), (1, 500, 10_000_000)] {
        let cluster = receiving();
        let mut portal = Portal::start(&cluster);
        let link = portal.link(&format!("{INBOX} 20k"));
        fs::create_dir_all(cluster.path("sent/reel")).unwrap();
        for name in (0..files).map(|number| format!("sent/reel/{number}.exr")) {
            let mut file = File::create(cluster.path(&name)).unwrap();
            (0..blocks).for_each(|it| {
                file.write_all(&noise(&format!("{name}{it}"), block_bytes)).unwrap()
            });
        }
        let (browser, began) = (open(&cluster, &link), Instant::now());
        let until = |what: &str, condition: &str| {
            while browser.eval(condition) != true {
                assert_eq!(
                    browser.eval("$('#go-on').hidden"),
                    true,
                    "{}",
                    browser.eval("$('#work').innerText")
                );
                std::thread::sleep(std::time::Duration::from_millis(200));
            }
            println!("{files} files: {what} after {:.1?}", began.elapsed());
        };
        browser.choose("#folder", &cluster.path("sent/reel"));
        let is_sending = "$('#title').textContent == 'Sending…'";
        until("read", is_sending);
        until("half sent", "$('progress').position > 0.5");
        portal.restart(Signal::KILL);
        until("all sent", "/^(Checking|Handing|Delivered)/.test($('#title').textContent)");
        until("checked", "/^(Handing|Delivered)/.test($('#title').textContent)");
        until("delivered", "$('#title').textContent.startsWith('Delivered')");
        assert_same_folders(&cluster.path("sent"), &arrived(&cluster)[0]);
    }
}
