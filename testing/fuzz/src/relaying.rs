//! What a device and a relay tell each other, and the address that a peer gives the ledger.

use std::io::Cursor;
use std::net::IpAddr;

use countdown_model::DeviceId;
use countdown_model::group::Endpoint;
use countdown_model::relay::{
    FRAME_BYTES, FromRelay, Local, Reason, ToRelay, Whereabouts, is_dialable,
};
use countdown_model::ways::{MAX_ADDRESSES, OWN_RELAYS, Ways};
use countdown_wire::FrameReader;
use futures::FutureExt;

use crate::input::{encode, take};

const KEY: DeviceId = DeviceId([1; 32]);

/// Whatever a device says of itself fits the frame that tells the other device.
pub fn to_relay(input: &[u8]) -> bool {
    let Some(message) = framed(input).and_then(|frame| take(&mut &frame[..])) else { return false };
    if let ToRelay::StandBy(local) | ToRelay::Call(_, local) = message {
        let at = Whereabouts::new("[2001:db8::1]:65535".parse().unwrap(), local);
        assert!(
            encode(&FromRelay::Ring { caller: KEY, at, waiting: u32::MAX }).len() <= FRAME_BYTES
        );
    }
    true
}

pub fn to_relay_seeds() -> Vec<Vec<u8>> {
    let messages = [ToRelay::StandBy(local()), ToRelay::Call(KEY, local()), ToRelay::Ping];
    messages.iter().map(|message| frame(&encode(message))).collect()
}

/// Whatever a relay says, a device dials few addresses, and none that only its own machine has.
pub fn from_relay(input: &[u8]) -> bool {
    let Some(message) = framed(input).and_then(|frame| take(&mut &frame[..])) else { return false };
    if let FromRelay::Ring { at, .. } | FromRelay::Calling(at) = message {
        let candidates = at.candidates();
        assert!(candidates.len() <= MAX_ADDRESSES + 1);
        assert!(candidates.iter().all(|address| is_dialable(&address.ip().to_canonical())));
    }
    true
}

pub fn from_relay_seeds() -> Vec<Vec<u8>> {
    let at = Whereabouts::new("192.0.2.1:7".parse().unwrap(), local());
    let ring = FromRelay::Ring { caller: KEY, at: at.clone(), waiting: 3 };
    let messages = [ring, FromRelay::Calling(at), FromRelay::Closing(Reason::Absent)];
    messages.iter().map(|message| frame(&encode(message))).collect()
}

/// Whatever a peer registers, its readers get few addresses, and only the group's relays.
pub fn ways(input: &[u8]) -> bool {
    let Ok(address) = str::from_utf8(input) else { return false };
    let relay = |n: u8| Endpoint { device: DeviceId([n; 32]), address: format!("relay-{n}:7402") };
    let relays = [2, 3, 4, 5].map(relay);
    let told = Ways::of(address).with_relays(KEY, &relays);
    assert_eq!(Ways::of(&told.to_string()), told);
    assert!(told.direct.len() <= MAX_ADDRESSES && told.relays.len() <= OWN_RELAYS);
    assert!(told.relays.iter().all(|relay| relays.contains(relay)));
    true
}

pub fn ways_seeds() -> Vec<Vec<u8>> {
    vec![format!("10.0.0.8:7401 [2001:db8::8]:7401 relayed {KEY}@elsewhere:1").into()]
}

fn local() -> Local {
    let addresses = ["192.168.1.5", "2001:db8::5"].map(|ip| ip.parse::<IpAddr>().unwrap());
    Local { port: 7, addresses: addresses.repeat(MAX_ADDRESSES) }
}

fn frame(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u32).to_le_bytes(), message].concat()
}

/// The first frame, as a leg reads it.
fn framed(input: &[u8]) -> Option<bytes::Bytes> {
    let mut reader = FrameReader::new(Cursor::new(input.to_vec()));
    reader.set_limit(FRAME_BYTES);
    reader.frame().now_or_never()?.ok()
}
