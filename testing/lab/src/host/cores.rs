//! Lists of cores, typed as for `taskset`: `0-3,8`.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// At least one core, sorted and without repeats.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cores(Vec<usize>);

impl Cores {
    /// Those that the calling thread may run on.
    pub fn allowed() -> Result<Self> {
        let set = sched_getaffinity(None)?;
        Ok(Self((0..CpuSet::MAX_CPU).filter(|core| set.is_set(*core)).collect()))
    }

    /// Takes the last `count` away, unless that would leave none.
    pub fn split_off(&mut self, count: usize) -> Option<Self> {
        let kept = self.count().checked_sub(count).filter(|kept| *kept > 0)?;
        Some(Self(self.0.split_off(kept)))
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Confines the calling thread, and the threads and processes that it starts later.
    pub fn pin(&self) -> Result<()> {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|&core| set.set(core));
        sched_setaffinity(None, &set).with_context(|| format!("cannot run on cores {self}"))
    }

    /// Share `index` of `shares` disjoint ones, or the whole list if it is too short to split.
    pub fn share(&self, index: usize, shares: usize) -> Self {
        if self.count() < shares {
            return self.clone();
        }
        let bound = |index| self.count() * index / shares;
        Self(self.0[bound(index)..bound(index + 1)].to_vec())
    }
}

impl FromStr for Cores {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut cores = Vec::new();
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let number = |text: &str| text.parse::<usize>().context("expected a list like 0-3,8");
            let (first, last) = (number(first)?, number(last)?);
            ensure!(first <= last, "the range {first}-{last} runs backwards");
            ensure!(last < CpuSet::MAX_CPU, "cores are numbered below {}", CpuSet::MAX_CPU);
            cores.extend(first..=last);
        }
        cores.sort_unstable();
        cores.dedup();
        Ok(Self(cores))
    }
}

impl fmt::Display for Cores {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.iter().map(usize::to_string).collect::<Vec<_>>().join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_splits_into_disjoint_shares_when_it_is_long_enough() {
        let cores: Cores = "8,0-4,2".parse().unwrap();
        let shares: Vec<_> = (0..3).map(|index| cores.share(index, 3).to_string()).collect();
        assert_eq!(shares, ["0,1", "2,3", "4,8"]);
        assert_eq!(cores.share(1, 7), cores);
    }

    #[test]
    fn malformed_lists_are_errors() {
        for bad in ["", "3-1", "a", "1,,2", "0-99999999"] {
            assert!(bad.parse::<Cores>().is_err(), "{bad}");
        }
    }
}
