//! An owner on a thin link can publish, and holds up no other.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use crate::common::{Cluster, Process, eventually, write};

/// The address that slow callers come from.
const SLOW: &str = "127.0.0.77";

/// `peer-1`, behind a proxy that passes on 40 kB a second of each slow caller.
struct ThinLink {
    _serve: Process,
    /// How many of them have sent more than a request.
    sending: Arc<AtomicUsize>,
}

impl ThinLink {
    fn to_the_mirror(cluster: &Cluster) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let front = listener.local_addr().unwrap();
        let back = TcpListener::bind("127.0.0.78:0").unwrap().local_addr().unwrap();
        let sending = Arc::new(AtomicUsize::new(0));
        let counter = sending.clone();
        std::thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(back) else { continue };
                let is_slow = near.peer_addr().is_ok_and(|it| it.ip().to_string() == SLOW);
                let slow = is_slow.then(|| counter.clone());
                let (near_too, far_too) = (near.try_clone().unwrap(), far.try_clone().unwrap());
                std::thread::spawn(move || pump(near, far, slow));
                std::thread::spawn(move || pump(far_too, near_too, None));
            }
        });
        cluster.stop("peer-1");
        let line = format!("serve --listen {back} --advertise {front}");
        Self { _serve: cluster.device("peer-1").start(&line), sending }
    }
}

fn pump(mut from: TcpStream, mut to: TcpStream, slow: Option<Arc<AtomicUsize>>) {
    let (mut bytes, mut turns) = ([0; 4000], 0);
    while let Ok(length @ 1..) = from.read(&mut bytes)
        && to.write_all(&bytes[..length]).is_ok()
    {
        if let Some(sending) = slow.as_ref().filter(|_| length == bytes.len()) {
            turns += 1;
            sending.fetch_add(usize::from(turns == 3), Relaxed);
            std::thread::sleep(Duration::from_millis(100));
        }
    }
    to.shutdown(Shutdown::Both).ok();
}

/// Each takes about 270 bytes of a manifest.
fn add_long_names(cluster: &Cluster, folder: &str, count: usize) {
    (0..count).for_each(|it| write(cluster.path(format!("{folder}/many/{it:0220}")), ""));
}

#[test]
fn a_piece_of_a_manifest_may_take_longer_than_an_answer_while_its_bytes_arrive() {
    let cluster = Cluster::with(1, 0);
    let _link = ThinLink::to_the_mirror(&cluster);
    cluster.share(&[("cut", 9)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    add_long_names(&cluster, "reel", 2_000);
    cluster.admin().ok(&format!("--dial-from {SLOW} share reel --name reel"));
}

#[test]
fn slow_offers_of_one_owner_hold_up_no_other_owners() {
    let cluster = Cluster::with(2, 0);
    let (link, laptop) = (ThinLink::to_the_mirror(&cluster), cluster.device("peer-2"));
    cluster.share(&[("cut", 9)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    write(cluster.path("shot/cut"), "cut");
    // More than there are turns for it.
    let names = Vec::from_iter((0..18).map(|it| format!("shot{}", "s".repeat(it))));
    for name in &names {
        laptop.ok(&format!("share shot --name {name}"));
        laptop.ok(&format!("mirror add {name} --to peer-1"));
    }
    add_long_names(&cluster, "shot", 2_500);
    let start = |name| {
        Process::spawn(&mut laptop.command(&format!("--dial-from {SLOW} share shot --name {name}")))
    };
    let mut slow = Vec::from_iter(names.iter().map(start));
    eventually("they are sending", || (link.sending.load(Relaxed) >= 8).then_some(()));
    cluster.share(&[("more", 9)]);
    for it in &mut slow {
        assert_eq!(eventually("it has ended", || it.exit_code()), 0);
    }
}
