//! The portal and its links, read by real curl, wget and Chromium.

mod browser;
mod chosen_bytes;
mod chromium;
mod deliveries;
mod endings;
mod folders;
mod notices;
mod page_state;
mod rclone;
mod strangers;
mod uploads;
mod versions;

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};

use rustix::process::Signal;
use serde_json::Value;

use crate::common::{Cluster, MIB, Process, Ran, assert_same_folders, eventually, noise, write};
use crate::gateway::Reply;

const GRANTORS: [&str; 3] = ["grantor-1", "grantor-2", "grantor-3"];

/// A portal that `agent-1` runs. Its log is `portal.log`.
struct Portal<'a> {
    cluster: &'a Cluster,
    address: String,
    process: Process,
}

/// A link to `reel`.
struct Link<'a> {
    cluster: &'a Cluster,
    id: String,
    url: String,
}

impl<'a> Portal<'a> {
    fn start(cluster: &'a Cluster) -> Self {
        Self::at(cluster, own_address(), "")
    }

    /// Its certificate is `cert.pem`.
    fn start_with_tls(cluster: &'a Cluster) -> Self {
        let address = own_address();
        make_certificate(cluster, &format!("IP:{}", address.split_once(':').unwrap().0));
        Self::at(cluster, address, " --cert cert.pem --key key.pem")
    }

    fn at(cluster: &'a Cluster, address: String, options: &str) -> Self {
        let log = File::options().create(true).append(true).open(cluster.path("portal.log"));
        let mut command = cluster.agent(1).command(&format!("portal --listen {address}{options}"));
        Self { cluster, address, process: Process::start(command.stderr(log.unwrap())) }
    }

    fn restart(&mut self, signal: Signal) {
        self.process.end(signal);
        *self = Self::at(self.cluster, self.address.clone(), "");
    }

    fn link(&self, options: &str) -> Link<'a> {
        let made = self.cluster.admin().json(&format!("link reel --portal agent-1 {options}"));
        let [id, url] = ["id", "url"].map(|field| made[field].as_str().unwrap().to_owned());
        assert!(url.starts_with(&self.process.first_line), "{url}");
        Link { cluster: self.cluster, id, url }
    }

    fn ask(&self, link: &Link, path: &str) -> TcpStream {
        let mut socket = TcpStream::connect(&self.address).unwrap();
        write!(socket, "GET /{}/{path} HTTP/1.1\r\nHost: x\r\n\r\n", link.secret()).unwrap();
        socket
    }

    /// Asks for `path`, and reads only the reply's first byte.
    fn stall(&self, link: &Link, path: &str) -> TcpStream {
        let mut socket = self.ask(link, path);
        socket.read_exact(&mut [0]).unwrap();
        socket
    }
}

impl Link<'_> {
    fn secret(&self) -> &str {
        self.url.rsplit('/').nth(1).unwrap()
    }

    #[track_caller]
    fn get(&self, path: &str, options: &[&str]) -> Reply {
        get(self.cluster, &format!("{}{path}", self.url), options)
    }

    fn run(&self, command: &str) -> String {
        self.cluster.admin().ok(&format!("{command} {}", self.id))
    }

    /// Revokes it, so that the peers report at once.
    fn served_in_all(&self) -> u64 {
        self.run("revoke");
        self.cluster.admin().settled(&self.id)["served"].as_u64().unwrap()
    }

    /// Those in the audit, once `last` is the last of them.
    fn deliveries_up_to(&self, last: &str) -> Vec<Value> {
        self.files_up_to(&["delivered"], last)
    }

    /// The same, for the rows with these `actions`.
    fn files_up_to(&self, actions: &[&str], last: &str) -> Vec<Value> {
        eventually("the delivery is recorded", || {
            let rows = self.cluster.admin().json(&format!("audit {}", self.id));
            let rows = rows
                .as_array()
                .unwrap()
                .iter()
                .filter(|it| actions.iter().any(|action| it["action"] == *action));
            let files = Vec::from_iter(rows.map(|row| row["file"].clone()));
            (files.last()?["path"] == last).then_some(files)
        })
    }
}

/// No other test takes its port while a portal restarts.
fn own_address() -> String {
    format!("{}:8443", Ipv4Addr::from(rand::random_range(0x7f80_0000..0x7fff_0000)))
}

/// Writes `cert.pem` and `key.pem`.
pub fn make_certificate(cluster: &Cluster, names: &str) {
    let line = format!(
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem \
         -subj /CN=portal -addext subjectAltName={names}"
    );
    assert_eq!(Ran::of(cluster.command("openssl").args(line.split(' ')), "").code, 0);
}

#[track_caller]
fn get(cluster: &Cluster, url: &str, options: &[&str]) -> Reply {
    let mut curl = cluster.command("curl");
    Reply::of(Ran::of(
        curl.args(["-qsSi", "--noproxy", "*", "--path-as-is", url]).args(options),
        "",
    ))
}

/// Reads a reply up to its body.
fn skip_head(mut viewer: TcpStream) -> TcpStream {
    let mut last = [0; 4];
    while &last != b"\r\n\r\n" {
        last.rotate_left(1);
        viewer.read_exact(&mut last[3..]).unwrap();
    }
    viewer
}

fn text(reply: &Reply) -> &str {
    str::from_utf8(&reply.body).unwrap()
}

#[test]
fn a_link_serves_only_its_paths_over_tls_and_every_request_pays() {
    let cluster = Cluster::new();
    cluster.share(&[("dailies/a b.mov", 3 * MIB + 5), ("dailies/notes", 9), ("budget", 9)]);
    std::os::unix::fs::symlink("../budget", cluster.path("reel/dailies/out")).unwrap();
    std::os::unix::fs::symlink("notes", cluster.path("reel/dailies/latest")).unwrap();
    cluster.share(&[]);
    let portal = Portal::start_with_tls(&cluster);
    let link = portal.link("--path dailies --reads 100 --label producer");
    let get =
        |path, options: &[&str]| link.get(path, &[&["--cacert", "cert.pem"], options].concat());
    let movie = noise("dailies/a b.mov", 3 * MIB + 5);
    for _ in 0..2 {
        let whole = get("dailies/a%20b.mov", &[]);
        assert!(whole.status == 200 && whole.body == movie);
        assert_eq!(whole.header("cache-control"), "private, no-cache");
        assert_eq!(whole.header("referrer-policy"), "no-referrer");
        let part = get("dailies/a%20b.mov", &["-r", "1048570-1048580"]);
        assert_eq!((part.status, &part.body[..]), (206, &movie[1_048_570..=1_048_580]));
        let (page, sum) = (get("", &[]), blake3::hash(&movie));
        assert_eq!(page.header("cache-control"), "private, no-store");
        assert!(text(&page).contains("producer") && !text(&page).contains("budget"));
        assert!(text(&get("dailies/?b3sums", &[])).starts_with(&format!("{sum}  a b.mov\n")));
    }
    assert_eq!(cluster.admin().json(&format!("show {}", link.id))["label"], "producer");
    assert!(cluster.admin().ok("access reel").contains("live, link `producer`"));
    let cached = ["-H", &format!("If-None-Match: \"{}\"", blake3::hash(&movie))];
    assert_eq!(get("dailies/a%20b.mov", &cached).status, 304);
    assert_eq!(link.served_in_all(), 2 * (4 + 1 + 1 + 1) + 1);
    assert_eq!(get("dailies/a%20b.mov", &cached).status, 403);

    let link = portal.link("--path dailies --passes 3");
    let get =
        |path, options: &[&str]| link.get(path, &[&["--cacert", "cert.pem"], options].concat());
    assert_eq!(get("dailies/latest", &[]).body, noise("dailies/notes", 9));
    assert_eq!(get("dailies/a%20b.mov", &["-r", "-7"]).body, movie[movie.len() - 7..]);
    assert_eq!(get("dailies/notes", &["-I"]).header("content-length"), "9");
    assert_eq!(get("dailies/notes", &["-r", "9-"]).status, 416);
    assert_eq!(get("dailies/notes", &["-X", "DELETE"]).status, 405);
    for (path, status) in [("budget", 404), ("dailies/out", 404), ("dailies/../budget", 400)] {
        assert_eq!(get(path, &[]).status, status, "{path}");
    }
}

#[test]
fn a_url_outlasts_restarts_a_top_up_and_a_renewal_and_says_why_it_refuses() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let mut portal = Portal::start(&cluster);
    let (link, other) = (portal.link("--reads 2"), portal.link("--reads 500"));
    assert_eq!([link.get("f", &[]).status, link.get("", &[]).status], [200; 2]);
    for path in ["f", ""] {
        let refused = link.get(path, &[]);
        assert_eq!(refused.outcome(), (403, "exhausted"));
        assert!(text(&refused).starts_with("This link is used up."));
    }
    link.run("top-up --reads 500");
    assert_eq!(link.get("f", &[]).status, 200);
    link.run("renew");
    assert_eq!(link.get("f", &[]).status, 200);

    cluster.reopen();
    portal.restart(Signal::KILL);
    let again =
        eventually("the peer serves", || Some(link.get("f", &[])).filter(|it| it.status != 503));
    assert_eq!(again.body, noise("f", 10));

    link.run("revoke --wait");
    for path in ["f", "", "?b3sums", "?status"] {
        let refused = link.get(path, &[]);
        assert_eq!(refused.outcome(), (403, "denied"));
        assert!(text(&refused).starts_with("This link was revoked."));
    }
    assert_eq!(other.get("f", &[]).status, 200);
    let search = ["-rlF", &link.secret()[..32], "homes", "portal.log"];
    assert_eq!(Ran::of(cluster.command("grep").args(search), "").stdout, b"");
}

#[test]
fn a_page_says_what_its_link_has_left_now() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    File::create(cluster.path("reel/master")).unwrap().set_len(20 * MIB as u64).unwrap();
    cluster.share(&[]);
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 10");
    let warns = || {
        let page = link.get("", &[]);
        assert_eq!(page.status, 200);
        text(&page).contains("<em>More than this link has left")
    };
    assert!(warns());
    link.run("top-up --reads 100k");
    eventually("the page has heard of the top-up", || (!warns()).then_some(()));
}

#[test]
fn viewers_that_stop_reading_get_no_whole_block_after_a_revocation() {
    let cluster = Cluster::new();
    cluster.share(&[("movie", 8 * MIB)]);
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 10000");
    let viewers = Vec::from_iter((0..100).map(|_| portal.stall(&link, "movie")));
    link.run("revoke --wait");
    assert_eq!(link.get("", &[]).status, 403);
    for mut viewer in viewers {
        let mut rest = Vec::new();
        _ = viewer.read_to_end(&mut rest);
        assert!(rest.len() < MIB, "{}", rest.len());
    }
}

#[test]
fn each_file_that_was_sent_whole_is_recorded_once_and_no_other() {
    let cluster = Cluster::new();
    cluster.share(&[("whole", 2 * MIB), ("resumed", 3 * MIB), ("cut", 40 * MIB), ("empty", 0)]);
    let mut portal = Portal::start(&cluster);
    let link = portal.link("--passes 3 --label client");
    for (path, options) in
        [("whole", &["-I"][..]), ("empty", &["-I"]), ("cut", &["-r", "41000000-"])]
    {
        assert!(link.get(path, options).status < 300);
    }
    drop(portal.stall(&link, "cut"));
    link.get("whole", &[]);
    link.get("whole", &["-r", "0-"]);
    link.get("resumed", &["-r", "0-1999999"]);
    eventually("both are recorded", || (link.deliveries_up_to("whole").len() > 1).then_some(()));
    portal.restart(Signal::TERM);
    link.run("renew");
    link.get("resumed", &["-C", "2000000"]);
    link.get("empty", &[]);

    let files = link.deliveries_up_to("empty");
    let told = files.iter().map(|it| (it["path"].as_str().unwrap(), it["in_parts"] == true));
    let expected = [("whole", false), ("whole", false), ("resumed", true), ("empty", false)];
    assert_eq!(Vec::from_iter(told), expected);
    assert_eq!(files[0]["hash"], blake3::hash(&noise("whole", 2 * MIB)).to_string());
    assert!(link.run("audit").contains("`resumed`, 3,145,728 bytes in parts"));
}

#[test]
fn a_download_that_is_resumed_after_a_kill_of_the_portal_is_recorded() {
    let cluster = Cluster::new();
    cluster.share(&[("resumed", 3 * MIB), ("before", 1), ("after", 1)]);
    let mut portal = Portal::start(&cluster);
    let link = portal.link("--passes 3");
    let mut bytes = link.get("resumed", &["-r", "0-1999999"]).body;
    link.get("before", &[]);
    link.deliveries_up_to("before");
    portal.restart(Signal::KILL);
    bytes.extend(link.get("resumed", &["-C", "2000000"]).body);
    assert!(bytes == noise("resumed", 3 * MIB), "the bytes differ");
    link.get("after", &[]);

    let files = link.deliveries_up_to("after");
    assert!(files.iter().any(|it| it["path"] == "resumed"), "the resumed download has no record");
}

#[test]
fn a_download_that_is_cut_off_in_mid_reply_and_resumed_is_recorded_once() {
    let cluster = Cluster::new();
    let names = ["used-up", "stopped", "killed", "killed-twice"];
    cluster.share(&names.map(|name| (name, 20 * MIB)));
    cluster.share(&[("abandoned", 20 * MIB), ("last", 1)]);
    let mut portal = Portal::start(&cluster);
    let link = portal.link("--reads 5");
    let signals = [&[][..], &[Signal::TERM], &[Signal::KILL], &[Signal::KILL; 2]];
    for (name, signals) in names.into_iter().zip(signals) {
        let (mut viewer, mut reply) = (portal.stall(&link, name), Vec::new());
        signals.iter().for_each(|signal| portal.restart(*signal));
        _ = viewer.read_to_end(&mut reply);
        let head = reply.windows(4).position(|it| it == b"\r\n\r\n").unwrap();
        let mut bytes = reply.split_off(head + 4);
        assert!((1..20 * MIB).contains(&bytes.len()), "{name}: {}", bytes.len());
        link.run("top-up --reads 100");
        bytes.extend(link.get(name, &["-C", &bytes.len().to_string()]).body);
        assert!(bytes == noise(name, 20 * MIB), "{name}: the bytes differ");
        link.files_up_to(&["delivered", "unconfirmed"], name);
    }
    let _abandoned = portal.stall(&link, "abandoned");
    portal.restart(Signal::KILL);
    // No part counts for two deliveries, and a reply that was cut off counts only as far as it got.
    for name in names.into_iter().chain(["abandoned"]) {
        assert_eq!(link.get(name, &["-r", "-1000"]).status, 206);
    }
    link.get("last", &[]);

    let told = |actions| {
        let files = link.files_up_to(actions, "last");
        Vec::from_iter(files.iter().map(|it| it["path"].as_str().unwrap().to_owned()))
    };
    assert_eq!(told(&["delivered", "unconfirmed"]), [&names[..], &["last"]].concat());
    // A stop leaves bytes unsure only if the socket was full by then.
    assert!(matches!(&*told(&["delivered"]).join(" "), "used-up last" | "used-up stopped last"));
}

#[test]
fn a_delivery_outlasts_an_outage_of_the_grantors_and_a_kill_of_the_portal() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10), ("last", 1)]);
    let mut portal = Portal::start(&cluster);
    let link = portal.link("--reads 1000");
    // These leave units at the peer.
    eventually("the peer has spare units", || {
        link.get("f", &["-r", "0-0"]);
        let view = cluster.admin().json(&format!("show {}", link.id));
        (view["outstanding"].as_u64()? > 30).then_some(())
    });
    GRANTORS.iter().for_each(|it| cluster.kill(it));
    assert_eq!(link.get("f", &[]).status, 200);
    let outbox =
        || fs::read_dir(cluster.agent(1).home.join("portal/deliveries")).ok()?.next()?.ok();
    eventually("it is in the outbox", || (outbox()?.metadata().ok()?.len() > 0).then_some(()));
    portal.process.end(Signal::KILL);
    GRANTORS.iter().for_each(|it| cluster.restart(it));
    portal.restart(Signal::KILL);
    eventually("the peer serves", || (link.get("last", &[]).status == 200).then_some(()));
    assert_eq!(link.deliveries_up_to("last").len(), 2);
    eventually("the outbox is empty", || outbox().is_none().then_some(()));
}

#[test]
fn a_link_that_follows_shows_new_versions_and_never_resumes_in_other_bytes() {
    let cluster = Cluster::new();
    cluster.share(&[("cut", 1_000)]);
    let mut portal = Portal::start(&cluster);
    let link = portal.link("--reads 5000 --follow");
    let old = link.get("cut", &["-r", "0-99"]).header("etag").replace('"', "");
    assert_eq!(link.get("cut", &["-C", "100"]).body, noise("cut", 1_000)[100..]);

    write(cluster.path("reel/cut"), noise("second", 1_000));
    cluster.share(&[("added", 1)]);
    eventually("it lists the new file", || {
        text(&link.get("", &[])).contains("added").then_some(())
    });
    for _ in 0..2 {
        assert_eq!(link.get("cut", &[]).body, noise("second", 1_000));
        assert_eq!(link.get("cut", &["-r", "100-"]).outcome(), (428, "replaced"));
        assert_eq!(
            link.get(&format!("cut?hash={old}"), &["-r", "100-"]).outcome(),
            (502, "replaced")
        );
        portal.restart(Signal::KILL);
    }
}

#[test]
fn wget_copies_a_whole_delivery_by_its_pages_within_one_pass() {
    let cluster = Cluster::new();
    let odd = ["out/a #1?.mov", "out/x:y/100%.wav", "out/é/\"q\" <b>&.exr", "out/x:y/z/index.htm"];
    let frames = Vec::from_iter((0..2_010).map(|it| format!("out/frames/{it}.dpx")));
    let all = odd.into_iter().chain(frames.iter().map(String::as_str));
    cluster.share(&Vec::from_iter(all.map(|path| (path, 100))));
    let portal = Portal::start(&cluster);
    let link = portal.link("--path out --passes 1");
    assert_eq!(folders::guides_wget(&link, "got"), 0);
    assert_same_folders(&cluster.path("reel/out"), &cluster.path("got/out"));
}

#[test]
fn a_set_up_that_cannot_work_is_refused_with_its_cure() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 1)]);
    let (admin, agent) = (cluster.admin(), cluster.agent(1));
    let link = "link reel --portal agent-1 --passes 1";
    assert!(admin.refused(3, link).contains("start `countdown portal` there"));
    assert!(agent.refused(2, "portal --listen 127.0.0.1:0 --url http://a.test").contains("https"));
    make_certificate(&cluster, "DNS:other.test");
    fs::rename(cluster.path("key.pem"), cluster.path("other.pem")).unwrap();
    make_certificate(&cluster, "DNS:*.studio.test,DNS:files.test");
    for (files, told) in [("cert.pem --key other.pem", "its key"), ("key.pem --key key.pem", "PEM")]
    {
        assert!(
            agent.refused(2, &format!("portal --listen 127.0.0.1:0 --cert {files}")).contains(told)
        );
    }
    let portal = Portal::at(&cluster, own_address(), " --cert cert.pem --key key.pem");
    assert_eq!(portal.process.first_line, "https://files.test:8443/");
    assert!(agent.refused(2, "portal --listen 127.0.0.1:0").contains("already runs a portal"));
    cluster.agent(2).refused(4, link);
    admin.refused(3, &format!("{link} --path typo"));
    admin.refused(2, &format!("{link} --label {}", "x".repeat(257)));
    assert_eq!(agent.json("caps"), serde_json::json!([]));
    assert!(admin.ok(link).starts_with("https://files.test:8443/"));
}

#[test]
fn every_certificate_of_a_chain_is_sent_also_if_no_newline_parts_them() {
    let cluster = Cluster::new();
    let [issuer, own] = ["DNS:issuer.test", "DNS:files.test"].map(|names| {
        make_certificate(&cluster, names);
        fs::read_to_string(cluster.path("cert.pem")).unwrap()
    });
    write(cluster.path("chain.pem"), format!("{}{issuer}", own.trim_end()));
    let portal = Portal::at(&cluster, own_address(), " --cert chain.pem --key key.pem");
    let words = ["s_client", "-showcerts", "-connect", &portal.address];
    let sent =
        String::from_utf8(Ran::of(cluster.command("openssl").args(words), "").stdout).unwrap();
    assert!(sent.contains(&own) && sent.contains(&issuer), "{sent}");
}
