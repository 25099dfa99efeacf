//! "Delivered" means that the share has the bytes that the chosen files had at the hand-over.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::Path;
use std::time::{Duration, SystemTime};

use serde_json::json;

use super::Portal;
use super::chromium::Chromium;
use super::uploads::{INBOX, arrived, open, receiving};
use crate::common::{Cluster, MIB, assert_same_folders, noise, write};

/// As when an archive with fixed dates is unpacked.
fn write_dated(path: &Path, bytes: &[u8], seconds: u64) {
    write(path, bytes);
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(1_000_000_000 + seconds);
    File::options().write(true).open(path).unwrap().set_modified(time).unwrap();
}

/// Holds back the pieces from number `first` on, until `letPass()`. It counts them as `held` and `sent`.
pub(super) fn hold_pieces(browser: &Chromium, first: usize) {
    browser.eval(&format!(
        "void ((real) => {{
            window.held = window.sent = 0;
            const gate = new Promise((open) => (window.letPass = open));
            window.fetch = async (url, options) => {{
                const piece = url.split('piece=')[1];
                if (piece >= {first}) await (held++, gate);
                return real(url, options).finally(() => piece && sent++);
            }} }})(fetch)"
    ));
}

fn reopen(browser: &Chromium, url: &str) {
    browser.open(url);
    browser.wait_until("$('main.ready') != null");
}

/// Requires that the inbox has one delivery, which equals `sent`, and empties it.
#[track_caller]
fn take_delivery(cluster: &Cluster, sent: &Path) {
    let [folder] = &arrived(cluster)[..] else { panic!("{:?}", arrived(cluster)) };
    assert_same_folders(sent, folder);
    fs::remove_dir_all(folder).unwrap();
}

#[test]
fn files_with_the_same_names_sizes_and_times_are_never_joined() {
    let cluster = receiving();
    let portal = Portal::start(&cluster);
    let link = portal.link(&format!("{INBOX} 500"));
    for eye in ["left", "right"] {
        for frame in 0..3 {
            let name = format!("{eye}/render/{frame}.exr");
            write_dated(&cluster.path(&name), &noise(&name, MIB + 9), 0);
        }
    }
    let browser = open(&cluster, &link);
    let deliver_right = || {
        reopen(&browser, &link.url);
        browser.choose("#folder", &cluster.path("right/render"));
        browser.wait_for_text("Delivered 3 files");
        take_delivery(&cluster, &cluster.path("right"));
    };
    hold_pieces(&browser, 3);
    browser.choose("#folder", &cluster.path("left/render"));
    browser.wait_until("sent == 3");
    browser.in_another_tab(deliver_right);
    deliver_right();

    reopen(&browser, &link.url);
    hold_pieces(&browser, 9);
    browser.choose("#folder", &cluster.path("left/render"));
    browser.wait_for_text("Delivered 3 files");
    assert_eq!(browser.eval("sent"), 3);
    take_delivery(&cluster, &cluster.path("left"));
}

#[test]
fn a_file_that_changes_while_the_others_are_sent_stops_the_upload() {
    let cluster = receiving();
    let portal = Portal::start(&cluster);
    let link = portal.link(&format!("{INBOX} 500"));
    let browser = open(&cluster, &link);
    let (frame, take) = (cluster.path("sent/shot/frame"), noise("take", 2 * MIB));
    write(cluster.path("sent/shot/last"), "sent last");
    let changes =
        [(&[][..], &take[..]), (&take[..MIB], &take), (&take, &take[..9]), (b"one", b"two")];
    for ((before, after), seconds) in changes.iter().flat_map(|it| [(it, 1), (it, 0)]) {
        for is_dropped in [false, true] {
            write_dated(&frame, before, 0);
            browser.eval("localStorage.clear()");
            reopen(&browser, &link.url);
            let pieces = before.len().div_ceil(MIB);
            hold_pieces(&browser, pieces);
            match is_dropped {
                true => browser.drop_in(&[&cluster.path("sent/shot")]),
                false => browser.choose("#folder", &cluster.path("sent/shot")),
            }
            browser.wait_until(&format!("held == 1 && sent == {pieces}"));
            write_dated(&frame, after, seconds);
            browser.eval("letPass()");
            browser.wait_until("!$('#drop').hidden");
            let case = (before.len(), after.len(), seconds, is_dropped);
            let told = browser.eval("$('#detail').innerText");
            assert_eq!(told, "shot/frame. Choose the files again.", "{case:?}");
        }
    }
    browser.choose("#folder", &cluster.path("sent/shot"));
    browser.wait_for_text("Delivered 2 files");
    take_delivery(&cluster, &cluster.path("sent"));
}

#[test]
fn a_piece_that_has_changed_never_joins_the_upload_of_the_earlier_bytes() {
    let cluster = receiving();
    let portal = Portal::start(&cluster);
    let browser = open(&cluster, &portal.link(&format!("{INBOX} 100")));
    let movie = cluster.path("sent/cut.mov");
    write_dated(&movie, &noise("one", 8 * MIB), 0);
    hold_pieces(&browser, 0);
    browser.choose("#files", &movie);
    browser.wait_until("held == 6");
    write_dated(&movie, &noise("two", 8 * MIB), 0);
    browser.eval("letPass()");
    browser.wait_for_text("A file has changed");
    write_dated(&movie, &noise("one", 8 * MIB), 0);
    browser.choose("#files", &movie);
    browser.wait_for_text("Delivered 1 file");
    assert_eq!(browser.eval("sent"), 8);
    take_delivery(&cluster, &cluster.path("sent"));
}

#[test]
fn a_page_that_comes_over_plain_http_hashes_resumes_and_delivers() {
    let cluster = receiving();
    let portal = Portal::at(&cluster, format!("{}:0", Ipv4Addr::LOCALHOST), "");
    let mut link = portal.link(&format!("{INBOX} 100"));
    link.url = link.url.replace("127.0.0.1", "plain.test");
    write(cluster.path("sent/cut.mov"), noise("cut", 2 * MIB + 56));
    let browser = open(&cluster, &link);
    assert_eq!(
        browser.eval("[typeof crypto.subtle, typeof navigator.locks]"),
        json!(["undefined", "undefined"])
    );
    hold_pieces(&browser, 2);
    browser.choose("#files", &cluster.path("sent/cut.mov"));
    browser.wait_until("sent == 2");
    reopen(&browser, &link.url);
    hold_pieces(&browser, 9);
    browser.choose("#files", &cluster.path("sent/cut.mov"));
    browser.wait_for_text("Delivered 1 file");
    assert_eq!(browser.eval("sent"), 1);
    take_delivery(&cluster, &cluster.path("sent"));

    reopen(&browser, &link.url.replace("plain.test", "127.0.0.1"));
    let lengths_with_a_wrong_hash = format!(
        "(async () => {{
            {}
            const wrong = [];
            for (const length of [...Array(200).keys(), {MIB}]) {{
                const bytes = Uint8Array.from({{length}}, (_, at) => at * at + length);
                const own = btoa(String.fromCharCode(...new Uint8Array(sha256(bytes))));
                if (own != await digest(bytes)) wrong.push(length);
            }}
            return wrong;
        }})()",
        include_str!("../../../crates/portal/templates/digest.js")
    );
    assert_eq!(browser.eval(&lengths_with_a_wrong_hash), json!([]));
}
