//! The page, as a viewer uses it.

use std::fs;

use serde_json::json;

use super::Portal;
use super::chromium::Chromium;
use crate::common::{Cluster, MIB, Ran, eventually, noise, write};

pub(super) const PLAYS: &str = "$('video')?.currentTime > 0.2 && $('video').videoWidth == 640";

/// Makes `dailies/cut.mp4`: a minute at 16 Mbit/s, with its index at the end, as ffmpeg leaves it.
pub(super) fn make_movie(cluster: &Cluster) {
    fs::create_dir_all(cluster.path("reel/dailies")).unwrap();
    for line in [
        "-f lavfi -i testsrc2=s=640x360:r=24:d=1 -c:v libx264 -preset ultrafast -b:v 16M -maxrate 16M \
         -bufsize 1M -x264-params nal-hrd=cbr second.mkv",
        "-stream_loop 59 -i second.mkv -c copy reel/dailies/cut.mp4",
        "-i second.mkv -frames:v 1 reel/dailies/poster.png",
    ] {
        let ran =
            Ran::of(cluster.command("ffmpeg").args(["-v", "error"]).args(line.split(' ')), "");
        assert_eq!(ran.code, 0, "{}", ran.stderr);
    }
}

#[test]
fn a_viewer_lists_plays_seeks_and_downloads_also_on_a_phone() {
    let cluster = Cluster::new();
    make_movie(&cluster);
    std::os::unix::fs::symlink("stems", cluster.path("reel/dailies/latest")).unwrap();
    let long = format!("dailies/sh010_{}_v012.exr", "comp_final".repeat(9));
    cluster.share(&[
        ("dailies/stems/mix #2.zip", MIB),
        (&long, 9_000),
        ("dailies/prores.mov", 90_000),
    ]);
    let portal = Portal::start_with_tls(&cluster);
    let link = portal.link("--path dailies --passes 3 --label Producer");
    let browser = Chromium::start(&cluster);

    browser.open(link.url.trim_end_matches('/'));
    let names = json!(["stems", "cut.mp4", "latest", "poster.png", "prores.mov", long[8..]]);
    assert_eq!(browser.eval("$$('li bdi').map(it => it.innerText)"), names);
    browser.screenshot("list");
    browser.click(".open[href$='cut.mp4']");
    browser.wait_until(PLAYS);
    browser.eval("$('video').currentTime = 45");
    browser.wait_until("$('video').currentTime > 45.2");
    browser.screenshot("playing");

    browser.resize(360, 740, true);
    browser.prefer_dark();
    browser.screenshot("phone");
    browser.click("label[for=sums]");
    browser.wait_for_text(&blake3::hash(&noise(&long, 9_000)).to_string());
    assert_eq!(
        browser.eval("[innerWidth, document.documentElement.scrollWidth]"),
        json!([360, 360])
    );
    assert_eq!(
        browser.eval("$$('main *').every(it => it.getBoundingClientRect().right <= 360)"),
        true
    );
    browser.screenshot("phone-checksums");
    browser.click(".open[href$='poster.png']");
    browser.wait_until("$('img')?.naturalWidth == 640 && !$('video')");
    browser.click(".open[href$='prores.mov']");
    browser.wait_for_text("This browser cannot show that file");
    let sources = "performance.getEntriesByType('resource').map(it => new URL(it.name).origin)";
    assert_eq!(browser.eval(&format!("{sources}.every(it => it == origin)")), true);

    browser.click(".open.folder");
    browser.click(".save");
    let saved = eventually("it is saved", || {
        fs::read(cluster.path("downloads/mix #2.zip")).ok().filter(|it| !it.is_empty())
    });
    assert!(saved == noise("dailies/stems/mix #2.zip", MIB));
    link.deliveries_up_to("dailies/stems/mix #2.zip");
    browser.click("nav a");
    browser.click(".open[href$=latest]");
    browser.wait_until("$('h1')?.innerText == 'stems'");
    browser.open(&format!("{}dailies/cut.mp4", link.url));
    browser.wait_until("$('video')?.videoWidth == 640");
}

#[test]
fn a_movie_played_once_with_a_few_seeks_fits_in_one_pass() {
    let cluster = Cluster::new();
    make_movie(&cluster);
    cluster.share(&[]);
    let portal = Portal::start(&cluster);
    let link = portal.link("--path dailies/cut.mp4 --passes 1");
    let browser = Chromium::start(&cluster);
    browser.open(&link.url);
    browser.click(".open");
    browser.wait_until(PLAYS);
    for second in [40, 20, 50, 0] {
        browser.eval(&format!("$('video').currentTime = {second}"));
        browser.wait_until(&format!("$('video').currentTime > {second}.2"));
    }
    browser.eval("$('video').playbackRate = 16");
    browser.wait_until("$('video').ended || !$('#notice').hidden");
    assert_eq!(
        browser.eval("[$('video').ended, $('#notice').innerText.trim()]"),
        json!([true, ""])
    );
}

#[test]
fn the_page_says_so_when_its_link_is_used_up_or_is_revoked_during_playback() {
    let cluster = Cluster::new();
    make_movie(&cluster);
    cluster.share(&[]);
    let portal = Portal::start(&cluster);
    let browser = Chromium::start(&cluster);
    // This count may run out before the movie has begun to play.
    browser.open(&portal.link("--path dailies --reads 20").url);
    browser.click(".open");
    browser.wait_for_text("This link is used up");

    let link = portal.link("--path dailies --reads 80");
    browser.open(&link.url);
    browser.wait_for_text("More than this link has left");
    browser.click(".open");
    browser.wait_until(PLAYS);
    browser.eval("$('video').playbackRate = 16");
    browser.wait_for_text("This link is used up");
    browser.screenshot("used-up");

    link.run("top-up --reads 100000");
    browser.click(".open");
    browser.eval("$('video').loop = true");
    browser.wait_until(PLAYS);
    link.run("revoke");
    browser.wait_for_text("This link was revoked");
    assert_eq!(browser.eval("$$('video').length"), 0);
    browser.screenshot("revoked-while-playing");
    browser.open(&link.url);
    assert_eq!(browser.eval("$('h1').innerText"), "This link was revoked");
    browser.screenshot("revoked");
}

#[test]
fn names_and_labels_stay_text_and_a_shared_page_is_only_saved() {
    let cluster = Cluster::new();
    let markup = "\"'><img/src=x/onerror=document.title=1>".replace('/', "\t");
    let script = "<script>document.title = 'ran'</script>";
    write(cluster.path("reel/page.html"), script);
    write(
        cluster.path("reel/logo.svg"),
        format!("<svg xmlns='http://www.w3.org/2000/svg'>{script}</svg>"),
    );
    write(cluster.path("reel/page.png"), script);
    cluster.share(&[(&format!("{markup}/{markup}.png"), 1), ("javascript:alert(1)", 1)]);
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 99 --label </bdi><script>alert(1)</script>&amp;");
    let browser = Chromium::start(&cluster);

    browser.open(&link.url);
    assert_eq!(browser.eval("$('#label').innerText"), "</bdi><script>alert(1)</script>&amp;");
    assert_eq!(browser.eval("$$('a').every(it => it.href.startsWith(location.href))"), true);
    for name in ["page.html", "logo.svg"] {
        browser.open(&format!("{}{name}", link.url));
        eventually("it is saved", || cluster.path("downloads").join(name).exists().then_some(()));
        assert_eq!(browser.eval("document.title"), "reel");
    }
    browser.click(".open.folder");
    assert_eq!(browser.eval("$('h1').innerText"), markup.replace('\t', "\\t"));
    assert_eq!(browser.eval("[$$('img').length, $$('script').length]"), json!([0, 1]));
    browser.open(&format!("{}page.png", link.url));
    assert_eq!(
        browser.eval("[document.contentType, $$('script').length]"),
        json!(["image/png", 0])
    );
}
