//! A fast way to recognise bytes that BLAKE3 has already vouched for.

use std::sync::LazyLock;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

/// Drawn at each start. Neither it nor any print leaves the process.
static KEY: LazyLock<LessSafeKey> = LazyLock::new(|| {
    let mut secret = [0; 16];
    getrandom::fill(&mut secret).expect("the system has a source of randomness");
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &secret).expect("the key has 16 bytes"))
});

/// The GMAC of a block or a leaf, under a secret key. Whoever changes 16 KiB, even on purpose, keeps
/// their print with a chance of at most 1,025 in 2^128.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Print([u8; 16]);

impl Print {
    pub fn of(bytes: &[u8]) -> Self {
        // Repeating a nonce gives the key away only to someone who sees the tags.
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        let tag = KEY.seal_in_place_separate_tag(nonce, Aad::from(bytes), &mut []);
        let tag = tag.expect("a leaf is far below GCM's limit");
        Self(tag.as_ref().try_into().expect("a tag has 16 bytes"))
    }
}
