//! A Bloom filter of the paths that one version changes, as git keeps for each commit.
//!
//! It lets the grantors pick the few versions that may concern a path, and gives them no name.

use serde::{Deserialize, Serialize};

use crate::SharePath;

const BYTES_PER_PATH: usize = 2;
/// With those bytes, about one absent path in 1,700 seems present.
const BITS_PER_PATH: u64 = 8;
/// Fewer would err more often than that.
const FEWEST_BYTES: usize = 16;

/// The default knows nothing, so any path may have changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Touched {
    /// It has each changed path of up to so many names, and each folder above a change.
    depth: u16,
    bits: Box<[u8]>,
}

/// A path and the folders above it, hashed once for many filters.
pub struct Probe(Vec<u64>);

impl Touched {
    /// A version that changes more gives only the upper levels.
    pub const MOST_PATHS: usize = 128;

    pub fn new(paths: &[SharePath], depth: usize) -> Self {
        let mut bits = vec![0; FEWEST_BYTES.max(paths.len() * BYTES_PER_PATH)];
        for path in paths {
            places(hash(path.as_str()), bits.len()).for_each(|(byte, bit)| bits[byte] |= bit);
        }
        Self { depth: depth.try_into().unwrap_or(u16::MAX), bits: bits.into() }
    }

    /// False only if nothing has changed at or below the probe's path.
    pub fn may_have(&self, probe: &Probe) -> bool {
        let has = |hash: &u64| {
            places(*hash, self.bits.len()).all(|(byte, bit)| self.bits[byte] & bit != 0)
        };
        self.bits.is_empty() || probe.0.iter().take(self.depth.into()).rev().all(has)
    }

    pub fn is_within_limits(&self) -> bool {
        self.bits.len() <= Self::MOST_PATHS * BYTES_PER_PATH
    }
}

impl Probe {
    pub fn of(path: &SharePath) -> Self {
        Self(path.lineage().filter(|it| !it.is_empty()).map(hash).collect())
    }
}

fn hash(path: &str) -> u64 {
    u64::from_le_bytes(*blake3::hash(path.as_bytes()).as_bytes().first_chunk().expect("32 bytes"))
}

/// The bytes and bits that stand for `hash`. Each step is one of Knuth's generator.
fn places(mut hash: u64, bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    (0..BITS_PER_PATH).map(move |_| {
        hash = hash.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        let place = ((hash >> 32) * bytes as u64 * 8) >> 32;
        (place as usize / 8, 1 << (place % 8))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn may_have(touched: &Touched, path: &str) -> bool {
        touched.may_have(&Probe::of(&path.parse().unwrap()))
    }

    #[test]
    fn it_has_every_change_and_few_other_paths() {
        let shots = (1..Touched::MOST_PATHS).map(|it| format!("shots/{it}"));
        let paths = Vec::from_iter(shots.chain(["shots".into()]).map(|it| it.parse().unwrap()));
        let touched = Touched::new(&paths, 2);
        assert!(touched.is_within_limits());
        assert!(paths.iter().all(|it| touched.may_have(&Probe::of(it))));
        assert!(may_have(&touched, "") && may_have(&touched, "shots/7/below/its/depth"));
        let wrong = (1_000..101_000).filter(|it| may_have(&touched, &format!("shots/{it}")));
        assert!(wrong.count() < 200);
        assert!(may_have(&Touched::default(), "anything"));
    }
}
