//! Callers that have no link.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use super::{GRANTORS, Portal, get, own_address, text};
use crate::common::{BINARY, Cluster, Process, eventually};

#[test]
fn a_wrong_secret_is_refused_with_no_grantor_to_ask() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 1)]);
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 9");
    GRANTORS.iter().for_each(|it| cluster.kill(it));
    let secret = link.secret();
    let changed = |at: usize| {
        format!("{}{}{}", &secret[..at], u8::from(&secret[at..=at] == "0"), &secret[at + 1..])
    };
    for wrong in
        [&changed(0), &changed(47), &secret[..32], &format!("{secret}0"), &link.id, "%ff", ""]
    {
        let reply = get(&cluster, &format!("{}{wrong}/f", portal.process.first_line), &[]);
        assert_eq!((reply.status, reply.header("connection")), (404, "close"), "{wrong}");
        assert!(text(&reply).starts_with("This link is not valid."));
    }
}

#[test]
fn neither_silent_callers_nor_one_links_viewers_take_all_of_a_portals_files() {
    let cluster = Cluster::new();
    cluster.share(&[("movie", 2 << 20)]);
    let address = own_address();
    let line = format!("ulimit -n 128; exec \"$0\" --home homes/agent-1 portal --listen {address}");
    let process = Process::start(cluster.command("sh").args(["-c", &line, BINARY]));
    let portal = Portal { cluster: &cluster, address, process };
    let (greedy, other) = (portal.link("--reads 5000"), portal.link("--reads 9"));

    let _viewers = Vec::from_iter((0..130).map(|_| portal.stall(&greedy, "movie")));
    let call = |_| {
        let mut socket = TcpStream::connect(&portal.address).unwrap();
        socket.write_all(b"GET /").and_then(|()| socket.set_nonblocking(true)).map(|()| socket)
    };
    let silent = Vec::from_iter((0..200).flat_map(call));
    assert_eq!(other.get("movie", &[]).status, 200);
    let is_open =
        |mut it: &TcpStream| it.read(&mut [0]).is_err_and(|it| it.kind() == ErrorKind::WouldBlock);
    assert!((1..=32).contains(&silent.iter().filter(|it| is_open(it)).count()));
    assert_eq!(greedy.get("movie", &[]).outcome(), (503, "unavailable"));
    eventually("the rest are cut off", || (!silent.iter().any(is_open)).then_some(()));

    let long_header = format!("X: {}", "x".repeat(100_000));
    let mut socket = TcpStream::connect(&portal.address).unwrap();
    _ = write!(socket, "GET /{}/movie HTTP/1.1\r\n{long_header}\r\n\r\n", other.secret());
    let mut reply = Vec::new();
    _ = socket.read_to_end(&mut reply);
    assert!(!reply.starts_with(b"HTTP/1.1 200"));
}
