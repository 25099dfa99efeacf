//! A `delivered` row stands for one whole file that has left the portal's machine.

use std::io::Read;

use rustix::process::Signal;

use super::{Link, Portal};
use crate::common::{Cluster, MIB, Ran, eventually};

/// Asks for a file with a small window, and reads only its start. It hangs up once the portal's kernel
/// holds more for it.
const GLANCE: &str = r#"
import socket, ssl, sys, time, urllib.parse
url = urllib.parse.urlsplit(sys.argv[1])
viewer = socket.socket()
viewer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
viewer.connect((url.hostname, url.port))
if url.scheme == "https":
    viewer = ssl._create_unverified_context().wrap_socket(viewer)
viewer.sendall(f"GET {url.path} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
viewer.recv(1000)
port = f":{viewer.getsockname()[1]:04X}"
def queued():
    rows = [line.split() for line in open("/proc/net/tcp")]
    return sum(int(row[4][:8], 16) for row in rows if row[2].endswith(port))
while queued() < 20_000:
    time.sleep(0.05)
"#;

fn glance_at(link: &Link, path: &str) {
    let mut python = link.cluster.command("python3");
    let ran = Ran::of(python.args(["-c", GLANCE, &format!("{}{path}", link.url)]), "");
    assert_eq!(ran.code, 0, "{}", ran.stderr);
}

fn delivered(link: &Link) -> Vec<String> {
    link.get("last", &["-k"]);
    let files = link.deliveries_up_to("last");
    files.iter().map(|it| it["path"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn bytes_that_were_still_queued_at_a_hang_up_count_for_no_delivery() {
    for has_tls in [false, true] {
        let cluster = Cluster::new();
        // The kernel takes all of the first.
        cluster.share(&[("small", 60_000), ("large", 260_000), ("last", 1)]);
        let portal =
            if has_tls { Portal::start_with_tls(&cluster) } else { Portal::start(&cluster) };
        let link = portal.link("--reads 100");
        for name in ["small", "large"] {
            glance_at(&link, name);
            assert_eq!(link.get(name, &["-k", "-r-22"]).status, 206);
        }
        assert_eq!(delivered(&link), ["last"]);
    }
}

#[test]
fn downloads_in_parts_get_a_row_each_however_their_parts_are_ordered() {
    const PARTS: usize = 600;
    let cluster = Cluster::new();
    cluster.share(&[("resumed", 2 * MIB), ("scattered", PARTS), ("last", 1)]);
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 5000");
    for range in ["-r0-999", "-r0-999", "-r1000-", "-r1000-", "-r1000-"] {
        assert_eq!(link.get("resumed", &[range]).status, 206);
    }
    let mut curl = cluster.command("curl");
    for byte in (0..PARTS).step_by(2).chain((1..PARTS).step_by(2)) {
        let (range, url) = (format!("-r{byte}-{byte}"), format!("{}scattered", link.url));
        curl.args((byte > 0).then_some("--next")).args(["-fs", "--noproxy", "*", &range, &url]);
    }
    assert_eq!(curl.output().unwrap().stdout.len(), PARTS);
    assert_eq!(delivered(&link), ["resumed", "resumed", "scattered", "last"]);
}

#[test]
fn bytes_that_a_killed_portal_still_held_count_for_no_delivery() {
    let cluster = Cluster::new();
    cluster.share(&[("cut", 20 * MIB), ("last", 1)]);
    let mut portal = Portal::start(&cluster);
    let is_stalled = || {
        let log = std::fs::read_to_string(cluster.path("homes/agent-1/portal/sent.jsonl")).unwrap();
        let last = serde_json::from_str::<serde_json::Value>(log.lines().last()?).ok()?;
        (last["Held"]["bytes"].as_u64()? > 0).then_some(())
    };
    let (link, mut viewer) = eventually("the portal is killed between two writes", || {
        let link = portal.link("--reads 100");
        let viewer = portal.stall(&link, "cut");
        eventually("the socket is full", is_stalled);
        portal.process.end(Signal::KILL);
        let stalled = is_stalled();
        portal.restart(Signal::KILL);
        stalled.map(|()| (link, viewer))
    });
    let mut reply = Vec::new();
    _ = viewer.read_to_end(&mut reply);
    let got = reply.len() - reply.windows(4).position(|it| it == b"\r\n\r\n").unwrap() - 4;
    // What is taken back errs by the reply's headers.
    link.get("cut", &["-r", &format!("{}-", got + 1000)]);
    assert_eq!(delivered(&link), ["last"]);
    link.get("cut", &["-r", &format!("{got}-{}", got + 999)]);
    link.deliveries_up_to("cut");
}
