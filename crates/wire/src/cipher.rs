//! Seals the frames that pass through a merger, from end to end.
//!
//! A frame's nonce is its direction and its place in the stream. So after one frame is dropped,
//! repeated, moved or altered, no later one opens.

use std::io;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use countdown_model::encode_into;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{FrameWriter, decode};

/// One end of a [`countdown_model::merge::Seat`].
pub struct Cipher {
    key: LessSafeKey,
    is_leader: bool,
    sealed: u64,
    opened: u64,
    plain: Vec<u8>,
}

impl Cipher {
    /// The leader's end. A key must be used for one seat only.
    pub fn for_leader(key: &[u8; 32]) -> Self {
        Self { is_leader: true, ..Self::for_member(key) }
    }

    /// The member's end.
    pub fn for_member(key: &[u8; 32]) -> Self {
        let key =
            LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has 32 bytes"));
        Self { key, is_leader: false, sealed: 0, opened: 0, plain: Vec::new() }
    }

    /// Queues a frame that holds `head` in the clear, and then `message` under seal.
    pub fn push(
        &mut self,
        writer: &mut FrameWriter,
        head: &impl Serialize,
        message: &impl Serialize,
    ) -> io::Result<()> {
        self.sealed += 1;
        let nonce = nonce(self.is_leader, self.sealed);
        writer.push_with(head, |out| {
            let start = out.len();
            encode_into(out, message).map_err(io::Error::other)?;
            let tag = self.key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut out[start..]);
            tag.map(|tag| out.extend_from_slice(tag.as_ref())).map_err(io::Error::other)
        })?
    }

    /// The other end's next message.
    pub fn open<T: DeserializeOwned>(&mut self, sealed: &[u8]) -> io::Result<T> {
        self.plain.clear();
        self.plain.shrink_to(sealed.len().max(4 << 10));
        self.plain.extend_from_slice(sealed);
        let nonce = nonce(!self.is_leader, self.opened + 1);
        let plain = self.key.open_in_place(nonce, Aad::empty(), &mut self.plain).map_err(|_| {
            io::Error::new(io::ErrorKind::InvalidData, "a merger has lost or altered a frame")
        })?;
        self.opened += 1;
        Ok(decode(plain)?.0)
    }
}

fn nonce(from_leader: bool, count: u64) -> Nonce {
    let mut bytes = [u8::from(from_leader); 12];
    bytes[4..].copy_from_slice(&count.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::FrameReader;

    const KEY: [u8; 32] = [7; 32];

    /// The member's frames for the texts "first" and "second".
    async fn two_frames() -> [Bytes; 2] {
        let (near, far) = tokio::io::duplex(1 << 10);
        let (mut writer, mut reader) = (FrameWriter::new(near), FrameReader::new(far));
        let mut member = Cipher::for_member(&KEY);
        ["first", "second"].iter().for_each(|text| member.push(&mut writer, &(), text).unwrap());
        writer.flush().await.unwrap();
        [reader.frame().await.unwrap(), reader.frame().await.unwrap()]
    }

    #[tokio::test]
    async fn frames_open_only_once_in_order_and_at_the_other_end() {
        let ([first, second], mut leader) = (two_frames().await, Cipher::for_leader(&KEY));
        assert!(!first.windows(5).any(|bytes| bytes == b"first"));
        assert!(Cipher::for_member(&KEY).open::<String>(&first).is_err());
        assert!(Cipher::for_leader(&[8; 32]).open::<String>(&first).is_err());
        assert!(leader.open::<String>(&second).is_err());
        assert_eq!(leader.open::<String>(&first).unwrap(), "first");
        assert!(leader.open::<String>(&first).is_err());
        assert_eq!(leader.open::<String>(&second).unwrap(), "second");
    }

    #[tokio::test]
    async fn no_altered_frame_opens() {
        let [first, _] = two_frames().await;
        for bit in 0..first.len() * 8 {
            let mut altered = first.to_vec();
            altered[bit / 8] ^= 1 << (bit % 8);
            assert!(Cipher::for_leader(&KEY).open::<String>(&altered).is_err());
        }
    }
}
