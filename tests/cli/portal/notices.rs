//! A viewer sees each failure, also in full screen or on a phone, and the list stays true.

use rustix::process::{Signal, kill_process};
use serde_json::json;

use super::Portal;
use super::browser::{PLAYS, make_movie};
use super::chromium::Chromium;
use super::page_state::{SOUND, made_by};
use super::versions::await_file;
use crate::common::Cluster;
use crate::one_version::publish;

const NAMES: &str = "$$('li .open bdi').map(it => it.innerText)";
const FAILED: &str = "$$('li:has(mark) .open bdi').map(it => it.innerText).join()";

fn with_a_movie() -> Cluster {
    let cluster = Cluster::new();
    make_movie(&cluster);
    cluster.share(&[]);
    cluster
}

#[test]
fn the_rows_warnings_follow_the_count() {
    let cluster = made_by("truncate -s 30M master; truncate -s 15M proxy");
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 20");
    let browser = Chromium::start(&cluster);
    browser.open(&link.url);
    let warned = "$$('li:has(em) .open bdi').map(it => it.innerText).join()";
    assert_eq!(browser.eval(warned), "master");
    link.get("proxy", &[]);
    browser.wait_until(&format!("{warned}.includes('proxy')"));
    link.run("top-up --reads 1000");
    browser.wait_until(&format!("{warned} == ''"));
}

#[test]
fn a_movie_that_runs_out_leaves_full_screen_and_keeps_its_controls_in_reach_on_a_phone() {
    let cluster = with_a_movie();
    publish(&cluster, "for it in 1 2 3 4 5 6 7 8 9; do echo > dailies/a$it; done");
    let portal = Portal::start(&cluster);
    let browser = Chromium::start(&cluster);
    browser.resize(360, 640, true);
    for (is_full, is_answered_late) in [(false, false), (false, true), (true, false)] {
        browser.open(&portal.link("--path dailies --reads 80").url);
        browser.click(".open.video");
        browser.wait_until(PLAYS);
        if is_full {
            browser.as_if_clicked("document.querySelector('video').requestFullscreen()");
            assert_eq!(browser.eval("document.fullscreenElement != null"), true);
        }
        browser.eval("$('video').playbackRate = 4");
        if is_answered_late {
            // A shorter notice then comes first.
            browser.eval(
                "void (fetch = ((real, gate) => (...all) => gate.then(() => real(...all)))\
                 (fetch, new Promise(it => window.release = it)))",
            );
            browser.wait_until("$('video').error != null && !$('#notice').hidden");
            browser.eval("release()");
        }
        browser.wait_for_text("This link is used up");
        let edge = |it: &str, side: &str| format!("$('{it}').getBoundingClientRect().{side}");
        let is_clear = format!("{} <= {}", edge("#stage", "bottom"), edge("#notice", "top"));
        browser.wait_until(&format!("!document.fullscreenElement && {is_clear}"));
        browser.screenshot(&format!("phone-used-up-{is_full}"));
    }
    browser.click("#notice button");
    // The next answer about the status does not bring it back.
    browser.eval("$('#left').textContent = ''");
    browser.wait_until("$('#left').textContent == 'Used up'");
    assert_eq!(browser.eval("$('#notice').hidden"), true);
}

#[test]
fn a_seek_at_a_suspended_portal_is_explained_and_goes_on_afterwards() {
    let cluster = with_a_movie();
    let portal = Portal::start(&cluster);
    let browser = Chromium::start(&cluster);
    browser.open(&portal.link("--path dailies --reads 1000").url);
    browser.click(".open.video");
    browser.wait_until(PLAYS);
    kill_process(portal.process.pid(), Signal::STOP).unwrap();
    browser.eval("$('video').currentTime = 50");
    browser.wait_for_text("The connection was lost");
    assert_eq!(browser.eval("$('video').error"), json!(null));
    browser.screenshot("suspended");
    kill_process(portal.process.pid(), Signal::CONT).unwrap();
    browser.wait_until("$('#notice').hidden && $('video').currentTime > 50.2");
}

#[test]
fn each_download_that_has_failed_is_marked_until_it_is_begun_again() {
    let cluster = made_by("echo > cut; echo > mix");
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 1000");
    let browser = Chromium::start(&cluster);
    browser.resize(360, 640, true);
    browser.open(&link.url);
    cluster.stop("admin");
    browser.click("#save-sums");
    browser.wait_until("$('#save-sums').ariaBusy == 'true' || !$('#notice').hidden");
    browser.wait_for_text("The files cannot be reached right now");
    assert_eq!(browser.eval("$('#notice bdi').innerText"), "checksums.b3");
    browser.click(".save[href$=cut]");
    browser.click(".save[href$=mix]");
    browser.wait_until(&format!("{FAILED} == 'cut,mix'"));
    browser.screenshot("phone-failed");
    browser.click(".save[href$=mix]");
    assert_eq!(browser.eval(&format!("{FAILED}.startsWith('cut')")), true);
    cluster.restart("admin");
    await_file(&link, "notes");
    for name in ["cut", "mix"] {
        browser.click(&format!(".save[href$={name}]"));
    }
    browser.wait_until(&format!("{FAILED} == '' && !$('li[aria-busy]')"));
}

#[test]
fn a_list_follows_its_share_and_asks_before_an_idle_page_would_use_up_the_link() {
    let cluster = made_by(": > 0");
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 1000 --follow");
    let browser = Chromium::start(&cluster);
    browser.resize(360, 640, true);
    browser.open(&link.url);
    for name in 1..=3 {
        publish(&cluster, &format!(": > {name}"));
        browser.wait_until(&format!("{NAMES}.includes('{name}')"));
    }
    publish(&cluster, ": > 4");
    browser.wait_for_text("Show the newer version");
    assert_eq!(browser.eval("document.body.innerText.includes('always the newest')"), false);
    browser.screenshot("phone-behind");
    browser.click(".summary button");
    browser.wait_until(&format!("{NAMES}.includes('4')"));
    browser.wait_for_text("always the newest version");
}

#[test]
fn a_page_spends_nothing_unasked_that_its_files_need_and_says_why_a_newer_list_fails() {
    let cluster = made_by("mkdir out; truncate -s 5M out/cut");
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 5 --follow");
    let browser = Chromium::start(&cluster);
    browser.open(&format!("{}out/", link.url));
    publish(&cluster, ": > out/new");
    browser.wait_until(&format!("!$('.summary button').hidden || {NAMES}.includes('new')"));
    assert_eq!(browser.eval(NAMES), json!(["cut"]));

    publish(&cluster, "mv out moved");
    link.run("top-up --reads 1000");
    await_file(&link, "moved/new");
    browser.click(".summary button");
    browser.wait_for_text("This link has no such file");
    publish(&cluster, "mv moved out");
    await_file(&link, "out/new");
    browser.eval("$('.summary button').click()");
    browser.wait_until(&format!("$('#notice').hidden && {NAMES}.includes('new')"));
}

#[test]
fn a_player_goes_on_while_its_list_follows_and_the_row_of_a_deleted_file_goes_with_it() {
    let cluster = made_by(&format!("{SOUND}=60 mix.wav"));
    let portal = Portal::start(&cluster);
    let browser = Chromium::start(&cluster);
    browser.open(&portal.link("--reads 1000 --follow").url);
    browser.click(".open.audio");
    browser.wait_until("$('audio').currentTime > 0");
    browser.eval("void Object.assign($('audio'), {id: 'same', loop: true})");
    publish(&cluster, ": > a; : > z");
    browser.wait_until(&format!("{NAMES}.join() == 'a,mix.wav,notes,z'"));
    assert_eq!(browser.eval("$('li #same').paused"), false);
    publish(&cluster, "rm mix.wav; : > b");
    browser.wait_until(&format!("{NAMES}.includes('b')"));
    browser.press('\u{e00c}');
    assert_eq!(browser.eval(NAMES), json!(["a", "b", "notes", "z"]));
}

#[test]
fn a_player_closes_when_its_file_is_replaced_or_removed() {
    let cluster = made_by(&format!("{SOUND}=9 mix.wav; ln -s mix.wav latest.wav"));
    let portal = Portal::start(&cluster);
    let browser = Chromium::start(&cluster);
    browser.open(&portal.link("--reads 1000 --follow").url);
    let [ten, eleven] = [10, 11].map(|seconds| format!("{SOUND}={seconds} mix.wav"));
    for (name, seconds, change) in
        [("mix", 9, &*ten), ("latest", 10, &eleven), ("mix", 11, "rm *.wav")]
    {
        browser.click(&format!(".open[href$='{name}.wav']"));
        browser.wait_until(&format!("$('audio')?.duration == {seconds} && $('#notice').hidden"));
        publish(&cluster, change);
        browser.wait_for_text("That file has been replaced or removed");
        assert_eq!(browser.eval("$$('audio').length"), 0);
    }
    assert_eq!(browser.eval(NAMES), json!(["notes"]));
}

#[test]
fn names_come_in_natural_order_across_numbered_pages() {
    let frames = "mkdir seq; cd seq; seq -f f%g 15000 | xargs touch";
    let cluster = made_by(&format!("touch v2 v10 a Zebra; {frames}"));
    let portal = Portal::start(&cluster);
    let browser = Chromium::start(&cluster);
    browser.resize(360, 640, true);
    browser.open(&portal.link("--reads 1000").url);
    assert_eq!(browser.eval(NAMES), json!(["seq", "a", "notes", "v2", "v10", "Zebra"]));
    browser.click(".open.folder");
    for (page, rows) in [(3, 4_001..=6_000), (8, 14_001..=15_000), (1, 1..=2_000)] {
        browser.click(&format!("[aria-label='Page {page}']"));
        browser.wait_until(&format!("$('.pages b')?.innerText == '{page}'"));
        assert!(browser.eval(NAMES) == json!(Vec::from_iter(rows.map(|it| format!("f{it}")))));
        browser.eval("$('.pages').scrollIntoView()");
        browser.screenshot(&format!("phone-page-{page}"));
    }
}
