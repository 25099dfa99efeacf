//! The page shows the link's present state and the true cause of each failure, and keeps its place.

use std::fs;

use rustix::process::Signal;
use serde_json::json;

use super::browser::{PLAYS, make_movie};
use super::chromium::Chromium;
use super::versions::await_file;
use super::{Portal, text};
use crate::common::{Cluster, eventually};
use crate::one_version::publish;

const NO_NOTICE: &str = "$('#notice').hidden";
pub(super) const SOUND: &str = "ffmpeg -v error -y -f lavfi -i sine=r=8000:d";
const PICTURE: &str = "ffmpeg -v error -y -f lavfi -i testsrc=s=64x48 -frames:v 1";

/// A share with the files that a shell command makes.
pub(super) fn made_by(command: &str) -> Cluster {
    let cluster = Cluster::new();
    cluster.share(&[("notes", 9)]);
    publish(&cluster, command);
    cluster
}

#[test]
fn a_download_that_fails_is_explained_until_its_cause_has_passed() {
    let cluster = made_by("truncate -s 100M master");
    let mut portal = Portal::start(&cluster);
    let link = portal.link("--reads 20");
    let browser = Chromium::start(&cluster);
    browser.open(&link.url);
    browser.click(".save[href$=master]");
    browser.wait_for_text("This link is used up");
    browser.wait_until("$('#left').innerText == 'Used up'");
    link.run("top-up --reads 10k");
    // A download that has yet to meet the refusal goes on.
    browser.wait_until("/^$|was interrupted/.test($('#notice').innerText.trim())");

    cluster.stop("admin");
    browser.click(".save[href$=notes]");
    browser.wait_until("$$('li[aria-busy] [href$=notes]').length > 0 || !$('#notice').hidden");
    browser.wait_for_text("The files cannot be reached right now");
    browser.click(".save[href$=notes]");
    portal.process.end(Signal::KILL);
    browser.wait_for_text("The connection was lost");
    cluster.restart("admin");
    portal.restart(Signal::KILL);
    await_file(&link, "");
    browser.click(".save[href$=notes]");
    link.deliveries_up_to("notes");
    browser.wait_until("!/lost|reached/.test($('#notice').innerText)");
}

#[test]
fn a_movie_goes_on_from_its_place_after_a_top_up() {
    let cluster = Cluster::new();
    make_movie(&cluster);
    cluster.share(&[]);
    let portal = Portal::start(&cluster);
    let link = portal.link("--path dailies --reads 80");
    let browser = Chromium::start(&cluster);
    browser.open(&link.url);
    browser.click(".open");
    browser.wait_until(PLAYS);
    browser.eval("$('video').playbackRate = 4");
    browser.wait_for_text("This link is used up");
    browser.wait_until("$('video').error != null");
    let place = browser.eval("$('video').currentTime");
    link.run("top-up --reads 1000");
    browser.wait_until(&format!("{NO_NOTICE} && !$('video').error && $('video').readyState > 1"));
    assert_eq!(browser.eval(&format!("$('video').currentTime > {place} / 2")), true);
    browser.eval("void $('video').play()");
    browser.wait_until(&format!("$('video').currentTime > {place} + 0.2"));
}

#[test]
fn an_outage_is_not_blamed_on_the_browser_and_its_notice_goes() {
    let cluster = made_by(&format!("{PICTURE} a.png"));
    let portal = Portal::start(&cluster);
    let browser = Chromium::start(&cluster);
    let link = portal.link("--reads 1000");
    browser.open(&link.url);
    cluster.stop("admin");
    assert_eq!(browser.eval("($('.open').click(), $('#stage small').checkVisibility())"), true);
    browser.wait_for_text("The files cannot be reached right now");
    cluster.restart("admin");
    browser.wait_until(NO_NOTICE);

    // This time the outage ends between the picture's failure and the page's question about it.
    browser.eval(
        "void (fetch = ((real, gate) => (...all) => gate.then(() => real(...all)))\
         (fetch, new Promise(it => window.release = it)))",
    );
    cluster.stop("admin");
    browser.click(".open");
    browser.wait_until("$('img').complete");
    cluster.restart("admin");
    await_file(&link, "notes");
    browser.eval("release()");
    browser.wait_until("$('img')?.naturalWidth == 64 || !$('#notice').hidden");
    assert_eq!(browser.eval("$('#notice').innerText.trim()"), "");
}

#[test]
fn a_revocation_reaches_a_hidden_tab_and_the_pages_in_the_back_forward_cache() {
    let cluster = made_by(&format!("mkdir mixes; {SOUND}=600 mixes/a.wav"));
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 1000");
    let browser = Chromium::start(&cluster);
    browser.open(&link.url);
    browser.click(".open.folder");
    browser.click(".open.audio");
    browser.wait_until("$('audio')?.currentTime > 0.2");
    browser.eval("void ($('audio').onemptied = () => localStorage.hidden = document.hidden)");
    browser.in_another_tab(|| {
        browser.open(&portal.link("--reads 9").url);
        link.run("revoke --wait");
        browser.wait_until("localStorage.hidden == 'true'");
    });
    // Chromium has mostly kept the page, but is free to ask the portal again.
    browser.back();
    browser.wait_for_text("This link was revoked");
    assert_eq!(browser.eval("document.body.innerText.includes(' left')"), false);
}

#[test]
fn a_revoked_link_plays_nothing_from_the_browsers_memory() {
    let cluster = made_by(&format!("{SOUND}=20 a.wav; {PICTURE} b.png"));
    let mut portal = Portal::start(&cluster);
    let browser = Chromium::start(&cluster);
    for option in ["", " --follow"] {
        let link = portal.link(&format!("--reads 1000{option}"));
        browser.open(&link.url);
        browser.click(".open.img");
        browser.wait_until("$('img')?.naturalWidth == 64");
        browser.click(".open.audio");
        browser.wait_until("$('audio')?.currentTime > 0.2");
        link.run("revoke --wait");
        browser.wait_for_text("This link was revoked");
        // Nor does a portal that gives no answer bring the link back.
        portal.process.end(Signal::KILL);
        browser.eval("dispatchEvent(new PageTransitionEvent('pageshow', {persisted: true}))");
        for row in [".open.audio", ".open.img", ".save"] {
            browser.click(row);
            browser.wait_until("!$('li[aria-busy]')");
            let state = browser.eval("[$$('audio, img').length, $('#notice strong').innerText]");
            assert_eq!(state, json!([0, "This link was revoked"]), "{row}{option}");
        }
        portal = Portal::at(&cluster, portal.address.clone(), "");
    }
}

#[test]
fn a_movie_whose_picture_cannot_be_shown_plays_its_sound_only_when_asked_again() {
    let sources = "-f lavfi -i testsrc=s=64x48:d=9 -f lavfi -i sine=d=9";
    let cluster = made_by(&format!("ffmpeg -v error {sources} -c:v prores -c:a pcm_s16le a.mov"));
    let portal = Portal::start(&cluster);
    let browser = Chromium::start(&cluster);
    browser.open(&portal.link("--reads 1000").url);
    browser.click(".open");
    browser.wait_for_text("This browser cannot show that file");
    assert_eq!(browser.eval("$$('video').length"), 0);
    browser.click(".open");
    browser.wait_until("$('video')?.currentTime > 0.2");
}

#[test]
fn an_open_page_of_a_link_that_follows_plays_and_saves_the_newest_version() {
    let cluster = made_by(&format!("{SOUND}=100 a.wav; echo old > b.txt"));
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 1000 --follow");
    let browser = Chromium::start(&cluster);
    browser.open(&link.url);
    // A page that is hidden keeps its list, so each click comes before the list has followed.
    browser.eval("void Object.defineProperty(document, 'hidden', {value: true})");
    publish(&cluster, &format!("{SOUND}=600 a.wav; : > second"));
    await_file(&link, "second");
    browser.click(".open");
    browser.wait_until("$('audio')?.duration == 600 && $('audio').currentTime > 0");

    publish(&cluster, "echo new > b.txt; : > third");
    await_file(&link, "third");
    browser.click(".save[href$='b.txt']");
    let saved = || fs::read(cluster.path("downloads/b.txt")).ok().filter(|it| !it.is_empty());
    assert_eq!(eventually("it is saved", saved), b"new\n");
    let shown = browser.eval("[$('[href$=\"b.txt\"] ~ code').textContent, $('audio').paused]");
    assert_eq!(shown, json!([blake3::hash(b"new\n").to_string(), false]));

    publish(&cluster, "rm b.txt; : > fourth");
    await_file(&link, "fourth");
    browser.click(".save[href$='b.txt']");
    browser.wait_for_text("This link has no such file");
}

#[test]
fn the_page_keeps_its_place_and_its_focus_under_a_double_click_and_the_keys() {
    let cluster = made_by(&format!(
        "{SOUND}=600 0.wav; for n in $(seq 100 199); do ln -s 0.wav $n.wav; done"
    ));
    let portal = Portal::start(&cluster);
    let browser = Chromium::start(&cluster);
    browser.open(&portal.link("--reads 1000").url);
    let [tab, enter, escape] = ['\u{e004}', '\u{e007}', '\u{e00c}'];
    browser.press(tab);
    browser.press(enter);
    browser.wait_until("$('audio')?.currentTime > 0.2");
    browser.press(' ');
    browser.wait_until("$('audio').paused && scrollY == 0");

    browser.double_click(".open[href$='150.wav']");
    browser.wait_until("$('audio').src.includes('150.wav') && $('audio').currentTime > 0.2");
    browser.press(escape);
    let row = "document.activeElement";
    let is_in_view = format!("Math.abs({row}.getBoundingClientRect().top - 450) < 450");
    let state = format!("[$$('audio').length, {row}.querySelector('bdi').innerText, {is_in_view}]");
    assert_eq!(browser.eval(&state), json!([0, "150.wav", true]));
}

#[test]
fn a_page_offers_no_empty_checksums_and_no_dead_end_and_spells_a_backslash_once() {
    let cluster = Cluster::new();
    cluster.share(&[("shots/back\\slash", 9)]);
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 99");
    let page = |path| text(&link.get(path, &["-HAccept: text/html"])).to_owned();
    assert_eq!(["", "shots/"].map(|it| page(it).contains("?b3sums")), [false, true]);
    assert!(page("shots/").contains("<bdi>back\\slash</bdi>"));
    assert!(page("shots/typo").contains("<a href=\"./../\">"));
}
