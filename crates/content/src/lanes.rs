//! BLAKE3 of any run of blocks or parents, as many at a time as the processor has lanes.
//!
//! A pass costs about the same with one lane filled as with all 16. `blake3`'s public interface
//! hashes only whole subtrees, which leaves most lanes empty at the edges of a range. So this uses
//! its hidden `platform` module, and the workspace pins its version. See journal/block-size.md.

use blake3::IncrementCounter;
use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use blake3::platform::Platform;

use crate::BLOCK_BYTES;
use crate::shape::Value;

/// The most lanes of any processor.
pub(crate) const LANES: usize = 16;
/// The most leaves that [`fill`] takes.
const MAX_LEAVES: usize = 64;

/// The key and flags of plain hashing, from BLAKE3's specification.
const IV: [u32; 8] = [
    0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19,
];
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;

/// Puts the values of the blocks in `bytes` at the front of `out`. They start at block `first` of a
/// file of two or more.
pub(crate) fn blocks(first: u64, bytes: &[u8], out: &mut [Value]) {
    let (whole, tail) = bytes.as_chunks::<{ BLOCK_BYTES as usize }>();
    hash_each(whole, Some(first), out);
    if !tail.is_empty() {
        out[whole.len()] = subtree((first + whole.len() as u64) * BLOCK_BYTES, tail);
    }
}

/// Puts the level above `children` at the front of `out`, and returns its width. An odd child moves up
/// as it is. `is_whole` says that these are all of a file's nodes at their level.
pub(crate) fn parents(children: &[Value], is_whole: bool, out: &mut [Value]) -> usize {
    if let [left, right] = children {
        out[0] = merge(left, right, is_whole);
    } else {
        let (pairs, odd) = children.as_flattened().as_chunks::<64>();
        hash_each(pairs, None, out);
        out[pairs.len()..].as_flattened_mut()[..odd.len()].copy_from_slice(odd);
    }
    children.len().div_ceil(2)
}

/// Computes the parents of a tree that is [laid out in order](crate::shape::Span::place), given its
/// leaves, and returns its top. `is_file` says that this top is a file's hash.
pub(crate) fn fill(places: &mut [Value], is_file: bool) -> Value {
    let mut levels = [[Value::default(); MAX_LEAVES]; 2];
    let [level, above] = &mut levels;
    let (mut level, mut above, mut width) = (level, above, places.len().div_ceil(2));
    (0..width).for_each(|leaf| level[leaf] = places[2 * leaf]);
    let mut stride = 2;
    while width > 1 {
        let pairs = width / 2;
        width = parents(&level[..width], is_file, above);
        (0..pairs).for_each(|pair| places[(2 * pair + 1) * stride - 1] = above[pair]);
        (level, above, stride) = (above, level, 2 * stride);
    }
    level[0]
}

/// The value of the subtree that starts at `offset` and is not the whole file.
pub(crate) fn subtree(offset: u64, bytes: &[u8]) -> Value {
    blake3::Hasher::new().set_input_offset(offset).update(bytes).finalize_non_root()
}

/// The parent of two subtrees, which at the top is the file's hash.
pub(crate) fn merge(left: &Value, right: &Value, is_top: bool) -> Value {
    if is_top {
        merge_subtrees_root(left, right, Mode::Hash).into()
    } else {
        merge_subtrees_non_root(left, right, Mode::Hash)
    }
}

/// Hashes blocks that are numbered from `first`, or else pairs of children.
fn hash_each<const BYTES: usize>(inputs: &[[u8; BYTES]], first: Option<u64>, out: &mut [Value]) {
    let platform = Platform::detect();
    let degree = platform.simd_degree().min(LANES);
    for (at, pass) in (0..).step_by(degree).zip(inputs.chunks(degree)) {
        // `blake3` would take 8, 4, 2 and 1 in a pass each, so spare lanes repeat the last input.
        let lanes: [_; LANES] = std::array::from_fn(|lane| &pass[lane.min(pass.len() - 1)]);
        let lanes = &lanes[..pass.len().next_power_of_two()];
        let (counter, counts, [flags, start, end]) = match first {
            Some(first) => (first + at as u64, IncrementCounter::Yes, [0, CHUNK_START, CHUNK_END]),
            None => (0, IncrementCounter::No, [PARENT, 0, 0]),
        };
        let mut values = [Value::default(); LANES];
        let room = values.as_flattened_mut();
        platform.hash_many(lanes, &IV, counter, counts, flags, start, end, room);
        out[at..at + pass.len()].copy_from_slice(&values[..pass.len()]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shape::Span;

    const BLOCK: usize = BLOCK_BYTES as usize;

    fn noise(length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        bytes
    }

    #[test]
    fn blocks_have_the_values_that_the_public_interface_gives() {
        let bytes = noise(40 * BLOCK);
        // The counter's lower half overflows within some of these passes.
        for first in [0, 7, u64::from(u32::MAX) - 5, 1 << 50] {
            for length in (1..=40).flat_map(|count| [count * BLOCK - 1, count * BLOCK]) {
                let mut values = vec![Value::default(); length.div_ceil(BLOCK)];
                blocks(first, &bytes[..length], &mut values);
                let public = (first..).zip(bytes[..length].chunks(BLOCK));
                let public = public.map(|(block, bytes)| subtree(block * BLOCK_BYTES, bytes));
                assert_eq!(values, Vec::from_iter(public), "{length} bytes from block {first}");
            }
        }
    }

    #[test]
    fn a_filled_tree_is_the_one_that_the_public_interface_gives() {
        for leaves in 2..=MAX_LEAVES {
            let (bytes, top) = (noise(leaves * BLOCK), Span::top(leaves as u64));
            let mut places = vec![Value::default(); 2 * leaves - 1];
            for (leaf, block) in bytes.chunks(BLOCK).enumerate() {
                places[2 * leaf] = subtree((leaf * BLOCK) as u64, block);
            }
            assert_eq!(fill(&mut places.clone(), false), subtree(0, &bytes));
            let mut public = places.clone();
            top.fill(&mut public, &|node, left, right| merge(left, right, node == top));
            assert_eq!(fill(&mut places, true), *blake3::hash(&bytes).as_bytes());
            assert_eq!(places, public, "{leaves} leaves");
        }
    }
}
