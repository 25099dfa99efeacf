//! Seeded draws. Written out here so that no library update can change a schedule.

/// SplitMix64.
#[derive(Clone, Debug)]
pub(crate) struct Random(u64);

const STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// Word `index` of the stream that starts at `key`.
#[inline]
pub(crate) fn word(key: u64, index: u64) -> u64 {
    let mut z = key.wrapping_add(index.wrapping_add(1).wrapping_mul(STEP));
    z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ (z >> 31)
}

impl Random {
    /// A stream of its own for each purpose and item, so that one draw never shifts another.
    pub fn new(seed: u64, purpose: &str, item: u64) -> Self {
        Self(word(purpose.bytes().fold(seed, |key, byte| word(key, byte.into())), item))
    }

    pub fn bits(&mut self) -> u64 {
        let bits = word(self.0, 0);
        self.0 = self.0.wrapping_add(STEP);
        bits
    }

    /// Even in `[0, 1)`.
    pub fn unit(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Even in `0..bound`; 0 if that is empty.
    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.bits()) * u128::from(bound)) >> 64) as u64
    }

    pub fn index(&mut self, length: usize) -> usize {
        self.below(length as u64) as usize
    }

    /// Even in `low..=high`.
    pub fn within(&mut self, [low, high]: [u32; 2]) -> u32 {
        low + self.below(u64::from(high - low) + 1) as u32
    }

    pub fn exponential(&mut self, mean: f64) -> f64 {
        -mean * (1.0 - self.unit()).ln()
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        for last in (1..items.len()).rev() {
            items.swap(last, self.index(last + 1));
        }
    }
}

/// Draws positions in proportion to their weights, kept as running totals.
#[derive(Clone, Debug)]
pub(crate) struct Weights(Vec<f64>);

impl Weights {
    pub fn new(weights: impl IntoIterator<Item = f64>) -> Self {
        let totals = weights.into_iter().scan(0.0, |total, weight| {
            *total += weight;
            Some(*total)
        });
        Self(totals.collect())
    }

    /// Zipf weights of items with these ranks, counted from 0.
    pub fn zipf(ranks: impl IntoIterator<Item = u32>, skew: f64) -> Self {
        Self::new(ranks.into_iter().map(|rank| (f64::from(rank) + 1.0).powf(-skew)))
    }

    pub fn draw(&self, random: &mut Random) -> usize {
        let point = random.unit() * self.0[self.0.len() - 1];
        self.0.partition_point(|total| *total <= point).min(self.0.len() - 1)
    }

    /// The chance of each position.
    pub fn shares(&self) -> impl Iterator<Item = f64> {
        (0..self.0.len()).map(|at| self.weight(at) / self.0[self.0.len() - 1])
    }

    fn weight(&self, at: usize) -> f64 {
        self.0[at] - if at == 0 { 0.0 } else { self.0[at - 1] }
    }

    /// Up to `count` different positions, each of which `accept` agreed to.
    pub fn draw_distinct(
        &self,
        count: usize,
        random: &mut Random,
        mut accept: impl FnMut(usize) -> bool,
    ) -> Vec<usize> {
        let (mut tried, mut drawn) = (std::collections::BTreeSet::new(), Vec::new());
        for _ in 0..count * 8 {
            let position = self.draw(random);
            if tried.insert(position) && accept(position) {
                drawn.push(position);
            }
            if drawn.len() == count {
                break;
            }
        }
        if drawn.len() < count {
            // Redrawing has become slow. A race of exponential clocks has the same distribution.
            let rest = (0..self.0.len()).filter(|at| !tried.contains(at));
            let mut race: Vec<_> =
                rest.map(|at| (random.exponential(1.0) / self.weight(at), at)).collect();
            race.sort_by(|a, b| a.0.total_cmp(&b.0));
            let missing = count - drawn.len();
            drawn.extend(race.into_iter().map(|(_, at)| at).filter(|at| accept(*at)).take(missing));
        }
        drawn
    }
}

/// Draws sizes in bytes from a mix in KiB, each varied evenly by a fifth either way.
#[derive(Clone, Debug)]
pub(crate) struct Sizes {
    bytes: Vec<f64>,
    weights: Weights,
}

impl Sizes {
    pub fn new(mix: &[(f64, f64)]) -> Self {
        let bytes = mix.iter().map(|(kib, _)| kib * 1024.0).collect();
        Self { bytes, weights: Weights::new(mix.iter().map(|(_, weight)| *weight)) }
    }

    pub fn draw(&self, random: &mut Random) -> u64 {
        let size = self.bytes[self.weights.draw(random)] * (0.8 + 0.4 * random.unit());
        (size as u64).max(1)
    }
}
