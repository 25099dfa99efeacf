//! The real transport, on loopback.

use std::time::Duration;

use countdown_model::group::Endpoint;
use countdown_model::limits;
use countdown_model::ways::Ways;
use countdown_wire::{Connection, FrameReader, Home, Identity, NameStore, Network, Tls, decode};
use futures::{FutureExt, StreamExt};
use tokio::io::AsyncWriteExt;
use tokio::task::unconstrained;

#[tokio::test]
async fn both_ends_prove_their_keys_and_frames_of_any_size_arrive_whole() {
    let (server, client) = (Tls::new(&Identity::generate()), Tls::new(&Identity::generate()));
    let mut listener = server.listen("127.0.0.1:0").await.unwrap();
    let endpoint = Endpoint { device: server.device(), address: listener.address().into() };
    let (dialed, accepted) = tokio::join!(client.dial(&endpoint), listener.accept());
    let (mut dialed, mut accepted) = (dialed.unwrap(), accepted.unwrap());
    assert_eq!((dialed.remote, accepted.remote), (server.device(), client.device()));

    for size in [0, 1, 4095, 16_384, 70_000, limits::FRAME_BYTES - 8] {
        let body: Vec<u8> = (0..size).map(|i| (i % 251) as u8).collect();
        let append = |out: &mut Vec<u8>| std::io::Write::write_all(out, &body);
        dialed.writer.push_with(&size, append).unwrap().unwrap();
        let (sent, frame) = tokio::join!(dialed.writer.flush(), accepted.reader.frame());
        sent.unwrap();
        assert_eq!(decode::<usize>(&frame.unwrap()).unwrap(), (size, &body[..]));
    }
}

#[tokio::test]
async fn a_listener_with_another_key_is_refused() {
    let mut listener = Tls::new(&Identity::generate()).listen("127.0.0.1:0").await.unwrap();
    let address = listener.address().into();
    tokio::spawn(async move { listener.accept().await.map(drop) });
    let endpoint = Endpoint { device: Identity::generate().device(), address };
    let error = Tls::new(&Identity::generate()).dial(&endpoint).await.err().unwrap();
    assert!(error.to_string().contains("answered in place of"), "{error}");
}

#[tokio::test]
async fn a_listener_of_another_release_is_named_as_such() {
    /// TLS's fatal alert 120, which a listener sends if it speaks none of the caller's protocols.
    const NO_APPLICATION_PROTOCOL: &[u8] = b"\x15\x03\x03\x00\x02\x02\x78";
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let refuse = async {
        let mut tcp = listener.accept().await.unwrap().0;
        tcp.write_all(NO_APPLICATION_PROTOCOL).await.unwrap();
        tcp
    };
    let (tls, device) = (Tls::new(&Identity::generate()), Identity::generate().device());
    let endpoint = Endpoint { device, address };
    let (_open, dialed) = tokio::join!(refuse, tls.dial(&endpoint));
    let error = dialed.err().unwrap();
    assert!(error.to_string().contains("an older release than this program"), "{error}");
}

#[tokio::test]
async fn a_frame_over_the_limit_is_refused_at_its_header() {
    let (near, mut far) = tokio::io::duplex(64);
    let mut connection = Connection::new(Identity::generate().device(), near);
    far.write_u32_le(limits::FRAME_BYTES as u32 + 1).await.unwrap();
    assert!(connection.reader.frame().await.unwrap_err().to_string().contains("the limit is"));
    assert!(connection.writer.push(&vec![0u8; limits::FRAME_BYTES]).is_err());
    assert_eq!(connection.writer.pending(), 0);
}

#[test]
fn a_home_keeps_its_key_and_refuses_a_newer_format() {
    let folder = tempfile::tempdir().unwrap();
    let home = Home::new(folder.path().join("new"));
    assert_eq!(home.identity().unwrap().device(), home.identity().unwrap().device());
    std::fs::write(home.path().join("group.json"), r#"{"format": 2}"#).unwrap();
    assert!(home.roster().unwrap_err().to_string().contains("format 2"));
}

/// Readers pass one buffer around, also while they hold part of a frame or their frames live on.
#[tokio::test]
async fn readers_on_one_thread_get_only_their_own_bytes() {
    let frame = |reader: u8, number: usize| vec![reader; 1 + number * 97 % 5_000];
    let mut ends = [1, 2, 3].map(|reader| {
        let (near, far) = tokio::io::duplex(1 << 20);
        (reader, FrameReader::new(near), far, Vec::new())
    });
    for number in 0..200 {
        for part in 0..2 {
            for (own, reader, far, kept) in &mut ends {
                let body = frame(*own, number);
                let whole = [&(body.len() as u32).to_le_bytes()[..], &body].concat();
                let (head, tail) = whole.split_at(number * usize::from(*own) % whole.len());
                far.write_all([head, tail][part]).await.unwrap();
                while let Some(next) = unconstrained(reader.frame()).now_or_never() {
                    kept.push(next.unwrap());
                }
            }
        }
    }
    for (own, _, _, kept) in ends {
        assert!(kept == (0..200).map(|number| frame(own, number)).collect::<Vec<_>>());
    }
}

/// A name with no port fails its look-up without asking any name server.
#[tokio::test]
async fn the_next_process_dials_what_a_name_last_stood_for_beside_its_look_up() {
    let (server, folder) = (Tls::new(&Identity::generate()), tempfile::tempdir().unwrap());
    let (home, mut listener) =
        (Home::new(folder.path()), server.listen("127.0.0.1:0").await.unwrap());
    let (bound, name) =
        (listener.address().to_owned(), listener.address().replace("127.0.0.1", "localhost"));
    tokio::spawn(async move { while listener.accept().await.is_some() {} });
    let dial = async |name: &str| {
        let endpoint = Endpoint { device: server.device(), address: name.into() };
        home.tls().unwrap().dial(&endpoint).await.map(drop)
    };
    dial(&name).await.unwrap();
    assert!(home.kept_names()[&name].contains(&bound.parse().unwrap()));

    dial("unresolved").await.unwrap_err();
    let (good, closed) = (vec![bound.parse().unwrap()], vec!["127.0.0.1:1".parse().unwrap()]);
    home.keep_names(&[("unresolved".into(), good), (name.clone(), closed)].into()).unwrap();
    dial("unresolved").await.unwrap();
    dial(&name).await.unwrap();
    assert!(home.kept_names()[&name].contains(&bound.parse().unwrap()), "a move is noted");
}

#[test]
fn a_connection_to_what_a_name_last_stood_for_ends_if_the_name_has_moved() {
    // Look-ups run on the one thread that may block, so a task there holds them up.
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
        let (server, folder) = (Tls::new(&Identity::generate()), tempfile::tempdir().unwrap());
        let (home, mut listener) =
            (Home::new(folder.path()), server.listen("127.0.0.1:0").await.unwrap());
        let old: std::net::SocketAddr = listener.address().parse().unwrap();
        for (port, has_moved) in [(old.port(), false), (1, true)] {
            let endpoint =
                Endpoint { device: server.device(), address: format!("localhost:{port}") };
            home.keep_names(&[(endpoint.address.clone(), vec![old])].into()).unwrap();
            let (release, held) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || held.recv());
            let tls = home.tls().unwrap();
            let (dialed, accepted) = tokio::join!(tls.dial(&endpoint), listener.accept());
            let (mut dialed, mut accepted) = (dialed.unwrap(), accepted.unwrap());
            drop(release);
            if has_moved {
                let ended =
                    tokio::time::timeout(Duration::from_secs(30), dialed.reader.message::<u8>());
                ended.await.expect("the connection ends").unwrap_err();
            } else {
                tokio::net::lookup_host("localhost:1").await.unwrap().for_each(drop);
                accepted.writer.send(&7u8).await.unwrap();
                assert_eq!(dialed.reader.message::<u8>().await.unwrap(), 7);
            }
        }
    });
}

#[tokio::test]
async fn a_relay_is_dialed_at_what_its_name_last_stood_for() {
    let (relay, folder) = (Tls::new(&Identity::generate()), tempfile::tempdir().unwrap());
    let (bound, legs) = relay.listen_for_legs("127.0.0.1:0").await.unwrap();
    tokio::spawn(legs.collect::<Vec<_>>());
    let home = Home::new(folder.path());
    home.keep_names(&[("unresolved".into(), vec![bound.parse().unwrap()])].into()).unwrap();
    let endpoint = Endpoint { device: relay.device(), address: "unresolved".into() };
    home.tls().unwrap().dial_leg(&endpoint).await.unwrap();
}

#[tokio::test]
async fn a_relay_that_failed_is_called_again_while_a_frozen_one_holds_the_dial() {
    let listen = async || {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        (listener, Endpoint { device: Identity::generate().device(), address })
    };
    let ((_frozen, first), (failing, second)) = (listen().await, listen().await);
    for relays in [vec![first.clone(), second.clone()], vec![second, first]] {
        let address = Ways { relays, ..Ways::default() }.to_string();
        let called = Endpoint { device: Identity::generate().device(), address };
        let three_calls = async {
            for _ in 0..3 {
                failing.accept().await.unwrap();
            }
        };
        let tls = Tls::new(&Identity::generate());
        tokio::select! {
            biased;
            () = three_calls => {}
            _ = tls.dial(&called) => panic!("the dial waited for the frozen relay alone"),
        }
    }
}
