use std::net::IpAddr;

use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

use super::*;
use crate::tls::keys;
use crate::{Identity, Rank};

type Dialer = TlsStream<DuplexStream, UnbufferedClientConnection>;
type Listener = TlsStream<DuplexStream, UnbufferedServerConnection>;

fn listening(identity: &Identity) -> UnbufferedServerConnection {
    UnbufferedServerConnection::new(keys::accepting(keys::credentials(identity))).unwrap()
}

/// Over a pipe that holds `pipe_bytes`.
async fn connected(pipe_bytes: usize) -> (Dialer, Listener) {
    let (own, other, (near, far)) =
        (Identity::generate(), Identity::generate(), duplex(pipe_bytes));
    let config = keys::dialing(keys::credentials(&own), other.device(), Rank::Device);
    let dialing = UnbufferedClientConnection::new(config, IpAddr::from([0; 4]).into()).unwrap();
    let listener = TlsStream::shake_hands(far, listening(&other));
    tokio::try_join!(TlsStream::shake_hands(near, dialing), listener).unwrap()
}

async fn send(to: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) {
    to.write_all(bytes).await.unwrap();
    to.flush().await.unwrap();
}

#[tokio::test]
async fn bytes_are_echoed_whole_through_any_pipe_and_changes_of_keys() {
    let bytes = Vec::from_iter((0..300_000u32).map(|at| (at % 251) as u8));
    for (pipe_bytes, read_bytes) in
        [(7, 100_000), (5_000, 1_000), (1 << 20, 999), (1 << 20, 70_000)]
    {
        let (mut dialer, mut listener) = connected(pipe_bytes).await;
        tokio::spawn(async move {
            let mut part = vec![0; read_bytes];
            while let Ok(count @ 1..) = listener.read(&mut part).await {
                send(&mut listener, &part[..count]).await;
            }
        });
        for _ in 0..3 {
            let Ok(ConnectionState::WriteTraffic(traffic)) = dialer.tls.process(&mut []).state
            else {
                panic!("it has been connected");
            };
            traffic.refresh_traffic_keys().unwrap();
            let ((mut from, mut to), mut echo) =
                (tokio::io::split(&mut dialer), vec![0; bytes.len()]);
            tokio::join!(send(&mut to, &bytes), from.read_exact(&mut echo)).1.unwrap();
            assert!(echo == bytes, "a pipe of {pipe_bytes}, and reads of {read_bytes}");
        }
    }
}

#[tokio::test]
async fn a_changed_record_ends_the_connection_for_good_and_its_sender_is_told() {
    let (mut dialer, mut listener) = connected(1 << 16).await;
    let mut records = [0; 3 * (5 + 22)];
    for word in [b"first", b"wrong", b"third"] {
        send(&mut dialer, word).await;
    }
    listener.socket.read_exact(&mut records).await.unwrap();
    records[records.len() / 2] ^= 1;
    send(&mut dialer.socket, &records).await;

    let mut read = [0; 99];
    assert_eq!(listener.read(&mut read).await.unwrap(), 5);
    assert_eq!(&read[..5], b"first");
    for _ in 0..3 {
        assert_eq!(listener.read(&mut read).await.unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
    assert!(listener.write(b"more").await.is_err());
    assert!(dialer.read(&mut read).await.unwrap_err().to_string().contains("BadRecordMac"));
}

#[tokio::test]
async fn a_handshake_that_never_completes_its_message_is_refused() {
    let (mut near, far) = duplex(1 << 20);
    // A hello of 60,000 bytes, in records of one byte each.
    for byte in [1, 0, 0xea, 0x60].into_iter().chain([0; 30_000]) {
        send(&mut near, &[22, 3, 1, 0, 1, byte]).await;
    }
    let shaken = TlsStream::shake_hands(far, listening(&Identity::generate())).await;
    assert_eq!(shaken.err().map(|error| error.kind()), Some(io::ErrorKind::InvalidData));
}
