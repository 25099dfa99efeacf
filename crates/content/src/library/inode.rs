//! Knows a file again after a change that was no write, which its stamp cannot.

use std::num::NonZeroU64;

use rustix::fs::{Statx, StatxFlags};

/// The low bits, which stand for the mode, the owners and the number of names.
const SETTINGS: u64 = 0xffff;

/// A digest of which file this is, and of what besides a write or a rename moves its time of change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Inode(pub NonZeroU64);

impl Inode {
    pub fn of(status: &Statx) -> Self {
        // A deleted file's number is soon used again.
        let has_birth = status.stx_mask & StatxFlags::BTIME.bits() != 0;
        let Statx { stx_ino, stx_btime: born, stx_mode, stx_uid, stx_gid, stx_nlink, .. } = *status;
        let born = if has_birth { [born.tv_sec as u64, born.tv_nsec.into()] } else { [0, 0] };
        let file = digest(&[stx_ino, born[0], born[1]]);
        let settings = digest(&[stx_mode.into(), stx_uid, stx_gid, stx_nlink].map(u64::from));
        Self(NonZeroU64::new((file & !SETTINGS) | (settings >> 48)).unwrap_or(NonZeroU64::MAX))
    }

    /// Stays the same through a rename, a `chmod`, a `chown` and a new hard link.
    pub fn file(self) -> u64 {
        self.0.get() & !SETTINGS
    }
}

/// It is stored, so it must never change. Every look at a file pays for it, so it is no real hash.
fn digest(words: &[u64]) -> u64 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    words.iter().fold(0, |sum: u64, word| (sum.rotate_left(29) ^ word).wrapping_mul(ODD))
}
