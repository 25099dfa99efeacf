//! A fast way to recognise bytes that BLAKE3 has already vouched for.

use std::sync::LazyLock;

use aegis::aegis128x4::Aegis128X4Mac;

/// Its key is drawn at each start. Neither that nor any MAC leaves the process.
static MAC: LazyLock<Aegis128X4Mac<16>> = LazyLock::new(|| {
    let mut key = [0; 16];
    getrandom::fill(&mut key).expect("the system has a source of randomness");
    Aegis128X4Mac::new(&key)
});

/// The AEGIS-MAC of a sector or a leaf, under a secret key. Like BLAKE3 it has 128 bits of security,
/// so nobody can change the bytes and keep their MAC, even on purpose.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct BlockMac([u8; 16]);

impl BlockMac {
    pub fn of(bytes: &[u8]) -> Self {
        let mut mac = MAC.clone();
        mac.update(bytes);
        Self(mac.finalize())
    }
}
