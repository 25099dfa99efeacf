//! A revocation ends all that a link's viewers have open, and a renewal ends nothing.

use std::io::Read;
use std::time::{Duration, Instant};

use super::{GRANTORS, Portal, skip_head};
use crate::common::{Cluster, MIB, eventually, noise, write};
use crate::one_version::{mirrored, publish};

#[test]
fn a_download_goes_on_in_its_version_through_renewals() {
    for option in ["", " --follow"] {
        let cluster = mirrored(&[("cut", 30 * MIB)]);
        let portal = Portal::start(&cluster);
        let mut link = portal.link(&format!("--reads 5000{option}"));
        let mut viewer = skip_head(portal.stall(&link, "cut"));
        write(cluster.path("recut"), noise("recut", 30 * MIB));
        publish(&cluster, "mv ../recut cut");
        let (first, mut body) = (link.id.clone(), vec![0; 30 * MIB]);
        for third in body.chunks_mut(10 * MIB) {
            let renewed = link.run("renew");
            cluster.admin().settled(&std::mem::replace(&mut link.id, renewed));
            viewer.read_exact(third).unwrap();
        }
        assert!(body == noise("cut", 30 * MIB), "it has other bytes");
        link.id = first;
        link.deliveries_up_to("cut");
    }
}

#[test]
fn a_renewed_link_is_not_called_revoked_while_the_grantors_are_silent() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 1000");
    assert_eq!(link.get("f", &[]).status, 200);
    link.run("renew");
    let is_refused = || cluster.agent(1).run(&format!("cat {} f", link.id)).code == 4;
    eventually("the peer knows that the old id has ended", || is_refused().then_some(()));
    GRANTORS.iter().for_each(|it| cluster.pause(it));
    assert_eq!(link.get("f", &[]).outcome(), (503, "unavailable"));
}

#[test]
fn a_revocation_closes_the_connections_of_paused_and_of_steady_viewers() {
    let cluster = Cluster::new();
    cluster.share(&[("movie", 200 * MIB)]);
    let portal = Portal::start(&cluster);
    let open = || {
        let mut ss = cluster.command("ss");
        ss.args(["-Htn", "state", "established", "src", &portal.address]);
        ss.output().unwrap().stdout.iter().filter(|byte| **byte == b'\n').count()
    };
    for bytes_at_a_time in [0, 4096] {
        let link = portal.link("--reads 10000");
        let mut viewer = portal.stall(&link, "movie");
        viewer.read_exact(&mut vec![0; 100 * MIB]).unwrap();
        viewer.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        assert_eq!(open(), 1);
        link.run("revoke --wait");
        eventually("the portal hangs up", || {
            _ = viewer.read(&mut vec![0; bytes_at_a_time]);
            (open() == 0).then_some(())
        });
    }
}

#[test]
fn a_link_that_follows_pays_for_every_page_and_head() {
    let cluster = Cluster::new();
    cluster.share(&[("d/f", 10)]);
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 1000 --follow");
    for _ in 0..3 {
        for (path, option) in [("", "-G"), ("d/", "-G"), ("d/?b3sums", "-G"), ("d/f", "-I")] {
            assert_eq!(link.get(path, &[option]).status, 200);
        }
    }
    assert_eq!(link.served_in_all(), 12);
}

#[test]
fn a_request_that_waits_for_the_next_version_follows_a_renewal() {
    let cluster = Cluster::new();
    cluster.share(&[("notes", 9)]);
    let portal = Portal::start(&cluster);
    let mut link = portal.link("--reads 1000 --follow");
    for size in 10..14 {
        write(cluster.path("reel/notes"), noise("notes", size));
        let (began, mut viewer) = (Instant::now(), portal.ask(&link, "notes"));
        let reply = std::thread::spawn(move || {
            let mut status = *b"HTTP/1.1 000";
            viewer.read_exact(&mut status).map(|()| (status, began.elapsed())).unwrap()
        });
        // Nothing shows that it has begun to wait.
        std::thread::sleep(Duration::from_millis(100));
        link.id = link.run("renew");
        cluster.share(&[]);
        // It waits for 2 s, which a busy machine may need to publish.
        let (status, waited) = reply.join().unwrap();
        assert!(&status == b"HTTP/1.1 200" || waited >= Duration::from_secs(2), "{waited:?}");
        eventually("it is served", || {
            (link.get("notes", &[]).body == noise("notes", size)).then_some(())
        });
    }
}
