//! Encodes a value at the end of a buffer, in postcard's format.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

/// The longest encoding of a `u64`.
const NUMBER_BYTES: usize = 10;

/// Appends `value` to `buffer`. On failure, part of it may have been appended.
pub fn encode_into(buffer: &mut Vec<u8>, value: &impl Serialize) -> postcard::Result<()> {
    postcard::serialize_with_flavor(value, Append(buffer))
}

/// postcard's own writers call `memcpy` for every number, which is most of a refill's encoding.
struct Append<'a>(&'a mut Vec<u8>);

impl Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() <= NUMBER_BYTES {
            bytes.iter().for_each(|byte| self.0.push(*byte));
        } else {
            self.0.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_appends_what_postcard_writes() {
        let (value, mut buffer) = ((0u8, 300u64, u64::MAX, "more than ten bytes"), vec![7]);
        encode_into(&mut buffer, &value).unwrap();
        assert_eq!(buffer, postcard::to_extend(&value, vec![7]).unwrap());
    }
}
