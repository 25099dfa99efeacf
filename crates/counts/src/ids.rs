//! Capability ids: a serial and a tag of the group, scrambled so that short prefixes differ.
//! The scramble is a bijection, so finding a record takes no map. It hides nothing: ids are public.

use countdown_model::{CapId, GroupId};
use countdown_tables::SERIAL_BITS;
use serde::{Deserialize, Serialize};

const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const INVERSE: u64 = 0xf1de_83e1_9937_733d;
const _: () = assert!(MULTIPLIER.wrapping_mul(INVERSE) == 1);

/// Turns one group's serials into ids and back.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Scramble {
    /// Its bits above a serial's are the group's tag.
    key: u64,
}

impl Scramble {
    pub fn of(group: GroupId) -> Self {
        let mut key = [0; 8];
        blake3::Hasher::new().update(&group.0).finalize_xof().fill(&mut key);
        Self { key: u64::from_le_bytes(key) }
    }

    pub fn id(self, serial: u64) -> CapId {
        CapId(mix(serial ^ self.key, MULTIPLIER).to_be_bytes())
    }

    /// Another group's id gives a number too large for a serial.
    pub fn serial(self, id: CapId) -> Option<u64> {
        let serial = mix(u64::from_be_bytes(id.0), INVERSE) ^ self.key;
        (serial >> SERIAL_BITS == 0).then_some(serial)
    }
}

/// The fold undoes itself, so mixing with the multiplier's inverse undoes the whole.
fn mix(value: u64, multiplier: u64) -> u64 {
    let fold = |value: u64| value ^ (value >> 32);
    fold(fold(fold(value).wrapping_mul(multiplier)).wrapping_mul(multiplier))
}
