//! How a newcomer proves that it is a member, to one that was away while it was added. No I/O.
//!
//! A leader signs the key of each grantor that it is about to make a voter, and logs that. The first
//! leader to do so after a member went away is one that this member knows. So a chain of signatures leads
//! from a key that it knows to every later voter.
//!
//! A chain only makes the member listen to the newcomer. The logs still decide who votes.

use std::collections::BTreeMap;
use std::iter::successors;

use countdown_model::{DeviceId, GroupId};
use countdown_wire::{Identity, Signature};
use serde::{Deserialize, Serialize};

/// So many fit the first frame of a connection.
const LONGEST_CHAIN: usize = 100;

/// The word of the leader `by` that `device` was added to the group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Introduction {
    device: DeviceId,
    by: DeviceId,
    signature: Signature,
}

/// The first [`Introduction`] of each key. Part of the replicated state, and so of every snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Introductions(BTreeMap<DeviceId, Introduction>);

/// A member's introduction, then that of the leader which signed it, and so on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chain(Vec<Introduction>);

impl Introduction {
    pub fn new(group: GroupId, device: DeviceId, leader: &Identity) -> Self {
        Self { device, by: leader.device(), signature: leader.sign(&statement(group, device)) }
    }
}

impl Introductions {
    pub fn record(&mut self, introduction: Introduction) {
        self.0.entry(introduction.device).or_insert(introduction);
    }

    /// `None` for a founder, and for a member that release 0.5 or an earlier one added.
    pub fn chain_of(&self, device: DeviceId) -> Option<Chain> {
        let chain = successors(Some(self.0.get(&device)?), |last| self.0.get(&last.by));
        Some(Chain(chain.take(LONGEST_CHAIN).cloned().collect()))
    }
}

impl Chain {
    /// Whether it leads to `device` from a key that `is_known`.
    pub fn proves(
        &self,
        group: GroupId,
        device: DeviceId,
        is_known: impl Fn(DeviceId) -> bool,
    ) -> bool {
        let Some(root) = self.0.iter().position(|it| is_known(it.by)) else { return false };
        // From the known key on, so that a made-up chain costs one check.
        let last = self.0[..=root].iter().rev().try_fold(self.0[root].by, |signer, next| {
            next.signature.is_by(signer, &statement(group, next.device)).then_some(next.device)
        });
        last == Some(device)
    }
}

fn statement(group: GroupId, device: DeviceId) -> Vec<u8> {
    [b"countdown: this grantor was added".as_slice(), &group.0, &device.0].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: GroupId = GroupId([1; 16]);

    #[test]
    fn a_chain_proves_only_its_own_member_of_its_own_group_from_a_known_key() {
        let [founder, second, third, stranger] =
            [1, 2, 3, 4].map(|it| Identity::from_seed([it; 32]));
        let mut all = Introductions::default();
        all.record(Introduction::new(GROUP, second.device(), &founder));
        all.record(Introduction::new(GROUP, third.device(), &second));
        let chain = all.chain_of(third.device()).unwrap();
        let only = |known: &Identity| {
            let known = known.device();
            move |key| key == known
        };
        assert!(chain.proves(GROUP, third.device(), only(&founder)));
        assert!(chain.proves(GROUP, third.device(), only(&second)));
        assert!(!chain.proves(GROUP, third.device(), only(&stranger)));
        assert!(!chain.proves(GROUP, stranger.device(), only(&founder)));
        assert!(!chain.proves(GroupId([2; 16]), third.device(), only(&founder)));

        let own_word = Introduction::new(GROUP, stranger.device(), &stranger);
        for by in [&founder, &third, &stranger].map(Identity::device) {
            let forged = Introduction { by, ..own_word.clone() };
            let forged = Chain([vec![forged], chain.0.clone()].concat());
            assert!(!forged.proves(GROUP, stranger.device(), only(&founder)));
        }
    }
}
