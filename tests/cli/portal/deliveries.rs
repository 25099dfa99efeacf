//! A `delivered` row stands for one whole file that has left the portal's machine.

use std::io::Read;
use std::net::TcpStream;

use rustix::process::{Signal, kill_process};

use super::{Link, Portal, skip_head};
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

/// Waits until the portal's kernel holds bytes for which `viewer` has no room.
fn await_shut_window(viewer: &TcpStream) {
    let port = format!(":{:04X} ", viewer.local_addr().unwrap().port());
    // The timer 4 probes a window of nothing.
    let is_probing = |row: &str| row.contains(&format!("{port}01 ")) && row.contains(" 04:");
    eventually("the viewer's window is shut", || {
        std::fs::read_to_string("/proc/net/tcp").unwrap().lines().any(is_probing).then_some(())
    });
}

#[test]
fn no_byte_counts_for_a_delivery_that_was_on_its_way_when_the_portal_or_the_viewer_ended() {
    let cluster = Cluster::new();
    cluster.share(&[("cut", 20 * MIB), ("last", 1)]);
    let mut portal = Portal::start(&cluster);
    for signal in [Some(Signal::KILL), Some(Signal::TERM), None] {
        let link = portal.link("--reads 100");
        let viewer = skip_head(portal.stall(&link, "cut"));
        // A peek makes no room for what the portal's kernel still holds.
        let peek = || viewer.peek(&mut vec![0; 20 * MIB]).unwrap();
        await_shut_window(&viewer);
        let got = peek();
        signal.into_iter().for_each(|signal| portal.restart(signal));
        let got = got.max(peek());
        drop(viewer);
        link.get("cut", &["-r", &format!("{}-", got + 1)]);
        link.files_up_to(&["unconfirmed"], "cut");
        assert_eq!(delivered(&link), ["last"], "{signal:?}");
        link.get("cut", &["-r", &format!("0-{got}")]);
        link.deliveries_up_to("cut");
    }
}

#[test]
fn a_download_that_is_resumed_after_a_stop_is_delivered_if_its_viewer_was_reading() {
    let cluster = Cluster::new();
    cluster.share(&[("cut", 40 * MIB), ("last", 1)]);
    let mut portal = Portal::start(&cluster);
    let link = portal.link("--reads 100");
    let mut viewer = skip_head(portal.stall(&link, "cut"));
    await_shut_window(&viewer);
    kill_process(portal.process.pid(), Signal::TERM).unwrap();
    while TcpStream::connect(&portal.address).is_ok() {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    let got = viewer.read_to_end(&mut Vec::new()).unwrap();
    portal.restart(Signal::TERM);
    link.get("cut", &["-r", &format!("{}-", got + 1)]);
    assert_eq!(delivered(&link), ["last"]);
    link.get("cut", &["-r", &format!("{got}-{got}")]);
    link.deliveries_up_to("cut");
}
