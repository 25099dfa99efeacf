//! How two ends agree on a wire, by ALPN.
//!
//! A caller offers each wire that it speaks, and states its release. A listener picks the newest that
//! it knows, even one that it no longer speaks, so that it can tell the caller why it is turned away.
//! So a handshake fails for want of a wire only if the listener is the older of the two.

use std::io;

use countdown_model::Release;
use countdown_model::release::{WIRES, Wire};
use rustls::CommonState;
use rustls::server::ClientHello;

const WIRE: &str = "countdown/";
const RELEASE: &str = "release/";

/// The name of the newest wire that this program speaks.
pub fn protocol() -> String {
    name(*WIRES.end())
}

fn name(wire: Wire) -> String {
    format!("{WIRE}{wire}")
}

pub fn offered() -> Vec<Vec<u8>> {
    let release = format!("{RELEASE}{}", Release::THIS);
    WIRES.rev().map(name).chain([release]).map(Vec::from).collect()
}

/// In the order of preference.
pub fn accepted() -> Vec<Vec<u8>> {
    (1..=*WIRES.end()).rev().map(name).map(Vec::from).collect()
}

pub fn agreed(tls: &CommonState) -> io::Result<Wire> {
    let wire = tls.alpn_protocol().and_then(|name| after(WIRE, name));
    wire.ok_or_else(|| io::Error::other("the other end named no wire"))
}

pub fn release_in(hello: &ClientHello) -> Release {
    let mut names = hello.alpn().into_iter().flatten();
    names.find_map(|name| after(RELEASE, name)).unwrap_or(Release::UNSTATED)
}

/// What a caller makes of a listener that knows none of its wires.
pub fn listener_is_older() -> io::Error {
    let why = format!(
        "it runs an older release than this program, which is {} and needs wire {}; upgrade it first",
        Release::THIS,
        WIRES.start()
    );
    io::Error::new(io::ErrorKind::Unsupported, why)
}

fn after<T: std::str::FromStr>(prefix: &str, name: &[u8]) -> Option<T> {
    str::from_utf8(name).ok()?.strip_prefix(prefix)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;
    use std::sync::Arc;

    use tokio_rustls::TlsConnector;

    use super::super::keys;
    use super::*;
    use crate::{Identity, Network, Rank, Tls};

    /// What this program's listener makes of a caller that offers `names`.
    async fn heard(names: &[String]) -> io::Result<(Wire, Release)> {
        let (listener, (near, far)) = (Tls::new(&Identity::generate()), tokio::io::duplex(1 << 16));
        let own = keys::credentials(&Identity::generate());
        let mut config = Arc::unwrap_or_clone(keys::dialing(own, listener.device(), Rank::Device));
        config.alpn_protocols = names.iter().cloned().map(Vec::from).collect();
        let dial = TlsConnector::from(Arc::new(config)).connect(IpAddr::from([0; 4]).into(), near);
        let (_dialed, accepted) = tokio::join!(dial, listener.accept_over(far));
        accepted.map(|it| (it.wire, it.callers_release))
    }

    #[tokio::test]
    async fn a_listener_picks_the_newest_wire_that_it_knows_and_hears_the_release() {
        let (newest, later) = (*WIRES.end(), "99.1.2".parse().unwrap());
        let names = [name(newest + 1), name(newest), format!("{RELEASE}{later}")];
        assert_eq!(heard(&names).await.unwrap(), (newest, later));
        assert_eq!(heard(&[name(7), name(8)]).await.unwrap(), (8, Release::UNSTATED));
        assert!(heard(&[name(newest + 1)]).await.is_err());
        assert!(heard(&[]).await.is_err());
    }
}
