//! The bytes of the files, and the damage done to them.

use super::{Action, DeviceIndex, FileIndex, Node, Plan, Targets};
use crate::random::{Random, word};
use crate::record::{Answer, FaultKind};
use crate::{Micros, micros};

/// `corrupt` flips at most one bit in each stretch of this many bytes.
pub(crate) const STRETCH_BYTES: u64 = 64 << 10;

impl Plan {
    /// How many versions the share has. The first is there before the load.
    pub fn versions(&self) -> u64 {
        self.scenario
            .publish_every_s
            .map_or(1, |every| self.duration.div_ceil(micros(every).max(1)))
    }

    /// When a version is published.
    pub fn version_due(&self, number: u64) -> Micros {
        (number - 1) * self.scenario.publish_every_s.map_or(0, micros)
    }

    /// Whether each version has other bytes in `file`. The first of each shot does.
    pub fn changes(&self, file: FileIndex) -> bool {
        self.shot_of(file).files.start == file
    }

    /// The number that the bytes of `file` in `version` follow from.
    pub fn content_key(&self, file: FileIndex, version: u64) -> u64 {
        let changes = if version > 1 && self.changes(file) { version - 1 } else { 0 };
        Random::new(self.scenario.seed, "bytes", changes << 32 | u64::from(file)).bits()
    }

    /// Fills `out` with the bytes of `file` in `version`, from `offset`.
    pub fn fill(&self, file: FileIndex, version: u64, offset: u64, out: &mut [u8]) {
        let key = self.content_key(file, version);
        let bytes = |index: u64| word(key, index).to_le_bytes();
        let skip = (offset % 8) as usize;
        let (head, rest) = out.split_at_mut(((8 - skip) % 8).min(out.len()));
        head.copy_from_slice(&bytes(offset / 8)[skip..skip + head.len()]);
        let (words, tail) = rest.as_chunks_mut::<8>();
        let first = offset.div_ceil(8);
        for (index, word) in (first..).zip(words.iter_mut()) {
            *word = bytes(index);
        }
        tail.copy_from_slice(&bytes(first + words.len() as u64)[..tail.len()]);
    }

    /// Compares delivered bytes with the regenerated ones. The checker judges their length.
    pub fn judge(&self, file: FileIndex, version: u64, offset: u64, delivered: &[u8]) -> Answer {
        let mut expected = [0; 4096];
        let offsets = (offset..).step_by(expected.len());
        let intact = delivered.chunks(expected.len()).zip(offsets).all(|(chunk, offset)| {
            let expected = &mut expected[..chunk.len()];
            self.fill(file, version, offset, expected);
            chunk == expected
        });
        Answer::Served { bytes: delivered.len().try_into().unwrap_or(u32::MAX), intact }
    }

    /// The bits that `corrupt` flips in a device's copy of a file, as offsets and masks.
    pub fn damage(
        &self,
        device: DeviceIndex,
        file: FileIndex,
        percent: f64,
    ) -> impl Iterator<Item = (u64, u8)> {
        let stretches = 0..self.files[file as usize].size.div_ceil(STRETCH_BYTES);
        stretches.filter_map(move |stretch| self.flipped_bit(device, file, stretch, percent))
    }

    pub(crate) fn flipped_bit(
        &self,
        device: DeviceIndex,
        file: FileIndex,
        stretch: u64,
        percent: f64,
    ) -> Option<(u64, u8)> {
        let copy = word(u64::from(device) << 32 | u64::from(file), stretch);
        let mut random = Random::new(self.scenario.seed, "damage", copy);
        let start = stretch * STRETCH_BYTES;
        let length = self.files[file as usize].size.saturating_sub(start).min(STRETCH_BYTES);
        let hit = self.shot_of(file).keeper != device && random.unit() * 100.0 < percent;
        (hit && length > 0).then(|| (start + random.below(length), 1 << random.below(8)))
    }

    /// Prefers a holder that no event damages, so that as few copies as possible are spared.
    pub(super) fn choose_keepers(&mut self) {
        let mut damaged = std::collections::BTreeSet::<Node>::new();
        for event in &self.events {
            if let Action::Fault { kind, targets: Targets::Known(nodes), .. } = &event.action
                && matches!(kind, FaultKind::Corrupt { .. })
            {
                damaged.extend(nodes);
            }
        }
        for shot in &mut self.shots {
            let sound = shot.holders.iter().find(|held| !damaged.contains(&Node::Device(**held)));
            shot.keeper = sound.copied().unwrap_or(shot.keeper);
        }
    }
}
