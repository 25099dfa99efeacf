//! All the ways to one device, and which relays are its own.

use std::cmp::Reverse;
use std::fmt;
use std::net::SocketAddr;

use crate::group::Endpoint;
use crate::{DeviceId, Refusal};

/// Most addresses of one device that are dialled.
pub const MAX_ADDRESSES: usize = 8;
/// How many of the group's relays are one device's own. It stands by at the first few that work, and its
/// callers try them in turn. Every route to the device names them all, which is what bounds them.
pub const OWN_RELAYS: usize = 8;
const RELAYED: &str = "relayed";

/// What [`Endpoint::address`] says: words with spaces between them.
///
/// | Word | Meaning |
/// |---|---|
/// | `HOST:PORT` | The device listens there |
/// | `relayed` | It stands by at its relays. The ledger names those in its answers, so a change of relay is never logged |
/// | `KEY@HOST:PORT` | One of those relays |
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ways {
    pub direct: Vec<String>,
    pub relayed: bool,
    pub relays: Vec<Endpoint>,
}

impl Ways {
    /// Reads `address`, and leaves out malformed relays and whatever is past the limits.
    pub fn of(address: &str) -> Self {
        let words = || address.split_ascii_whitespace();
        let direct = words().filter(|word| *word != RELAYED && !word.contains('@'));
        let relays = words().filter(|word| word.contains('@')).filter_map(|it| it.parse().ok());
        Self {
            direct: direct.take(MAX_ADDRESSES).map(String::from).collect(),
            relayed: words().any(|word| word == RELAYED),
            relays: relays.take(OWN_RELAYS).collect(),
        }
    }

    /// Adds the address that was `bound`, if there is no other. Refuses one that names no host.
    pub fn or_at(mut self, bound: &str) -> Result<Self, Refusal> {
        if self.direct.is_empty() {
            self.direct.push(bound.into());
        }
        let is_any =
            |at: &&String| at.parse::<SocketAddr>().is_ok_and(|at| at.ip().is_unspecified());
        match self.direct.iter().find(is_any) {
            Some(any) => Err(Refusal::BadInput(format!(
                "other devices cannot dial {any}; advertise an address of this host"
            ))),
            None => Ok(self),
        }
    }

    /// Names the relays of `device`, out of `all` of the group's, in place of the word `relayed`.
    pub fn with_relays(self, device: DeviceId, all: &[Endpoint]) -> Self {
        let relays = if self.relayed { own_relays(device, all) } else { Vec::new() };
        Self { direct: self.direct, relayed: false, relays }
    }
}

/// The relays of `device`, in the order in which it and its callers try them. A relay that joins or
/// leaves changes nothing in the order of the others.
pub fn own_relays(device: DeviceId, all: &[Endpoint]) -> Vec<Endpoint> {
    let head = |key: DeviceId| u64::from_le_bytes(std::array::from_fn(|at| key.0[at]));
    let mut relays: Vec<_> = all.iter().collect();
    relays.sort_by_key(|relay| Reverse((mix(head(device) ^ head(relay.device)), relay.device)));
    relays.into_iter().take(OWN_RELAYS).cloned().collect()
}

/// The finalizer of SplitMix64.
fn mix(word: u64) -> u64 {
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

/// The form that [`Ways::of`] reads. It is not escaped.
impl fmt::Display for Ways {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let relays = self.relays.iter().map(|it| format!("{}@{}", it.device, it.address));
        let words = self.direct.iter().cloned().chain(self.relayed.then(|| RELAYED.into()));
        f.write_str(&words.chain(relays).collect::<Vec<_>>().join(" "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(number: u64) -> DeviceId {
        DeviceId(std::array::from_fn(|at| mix(number).to_le_bytes()[at % 8]))
    }

    fn relays(count: u64) -> Vec<Endpoint> {
        (1..=count).map(|n| Endpoint { device: key(n << 32), address: format!("r{n}:1") }).collect()
    }

    #[test]
    fn a_plain_address_stays_as_it_is_and_a_relayed_one_gains_its_relays() {
        let named = |text, count| Ways::of(text).with_relays(key(1), &relays(count));
        assert_eq!(named("10.0.0.8:7401", 5).to_string(), "10.0.0.8:7401");
        assert_eq!(named("a:1 [::1]:2 relayed", 0).to_string(), "a:1 [::1]:2");
        let ways = named("a:1 relayed", 10);
        assert_eq!((ways.relays.len(), Ways::of(&ways.to_string())), (OWN_RELAYS, ways));
    }

    #[test]
    fn a_peer_cannot_name_a_relay_of_its_own_choice() {
        let claim = format!("a:1 {}@elsewhere:1 bad@x:1", key(9));
        assert_eq!(Ways::of(&claim).with_relays(key(1), &relays(2)).to_string(), "a:1");
    }

    #[test]
    fn devices_spread_evenly_and_only_those_of_a_new_relay_move() {
        let (four, five) = (relays(4), relays(5));
        let mut firsts = [0; 5];
        for device in (0..5_000).map(key) {
            let (before, after) = (own_relays(device, &four), own_relays(device, &five));
            assert!(after[0] == before[0] || (after[0] == five[4] && after[1] == before[0]));
            firsts[five.iter().position(|relay| *relay == after[0]).unwrap()] += 1;
        }
        assert!(firsts.iter().all(|count| (900..1_100).contains(count)), "{firsts:?}");
    }
}
