//! Each mirror's copies of a share: one for its latest paths, and one for each narrower set that it
//! had before. A version is in one of them. [`crate::mirroring::held`] says what follows from them.

use countdown_catalogue::editions::{Edition, Editions};
use countdown_catalogue::held::{MirrorCopy, NarrowerCopies};
use countdown_catalogue::scopes::weight;
use countdown_counts::Caps;
use countdown_model::{Effort, Hash, Scope, ShareId};
use countdown_tables::DeviceRef;

use crate::state::Ledger;

/// Past this many narrower copies, or this weight of their paths, the oldest is forgotten.
const NARROWER_COPIES: usize = 16;
const NARROWER_WEIGHT: u64 = 256 << 10;
/// Among the marks of damaged versions, it stands for all that a dismissed mirror had.
const UNCHECKED: Hash = Hash([0; 32]);

impl Ledger {
    /// `peer` has all of `scope` in this version.
    pub(crate) fn hold(&mut self, share: ShareId, peer: DeviceRef, scope: &Scope, it: Edition) {
        // Earlier formats kept only the latest few.
        let expired =
            if self.replays_format4() { u64::MAX } else { self.publications.expired(share) };
        let keeps_narrower = !self.replays_format5();
        let has_expired = |edition: &Edition| expired > 0 && edition.number <= expired;
        let spares_granted = !self.replays_format6();
        let tags = self.tags.clone();
        let expire = |copy: &mut MirrorCopy, caps: &Caps| {
            let is_granted = |root| spares_granted && caps.is_granted_to_holders(share, root);
            let is_pinned = |root| is_granted(root) || tags.has(share, root);
            copy.versions.drop_oldest(has_expired, |it| is_pinned(it.version.root));
        };
        let empty = || MirrorCopy { scope: scope.clone(), versions: Editions::default() };
        let copy = self.held.0.entry((share, peer)).or_insert_with(empty);
        let narrower = (copy.scope != *scope).then(|| std::mem::replace(copy, empty()));
        copy.versions.add(it);
        expire(copy, &self.caps);
        self.edit_narrower(share, peer, |all, caps| {
            all.extend(narrower.filter(|_| keeps_narrower));
            for copy in all.iter_mut() {
                copy.versions.remove(it.version.root);
                expire(copy, caps);
            }
        });
        self.damaged.remove(&(share, peer, it.version.root));
    }

    /// `peer` lacks part of this version.
    pub(crate) fn unhold(&mut self, share: ShareId, peer: DeviceRef, root: Hash) {
        self.retain_copies(share, peer, |copy| {
            copy.versions.remove(root);
            true
        });
    }

    /// No mirror holds the versions of `share` that `keep` refuses it.
    pub(crate) fn retain_held(
        &mut self,
        share: ShareId,
        keep: impl Fn(&Self, DeviceRef, &Edition) -> bool,
    ) {
        let mut peers = Vec::from_iter(self.all_copies(share).map(|(peer, _)| peer));
        peers.sort_unstable();
        peers.dedup();
        for peer in peers {
            let kept = |copy: &MirrorCopy| {
                copy.versions.iter().filter(|it| keep(self, peer, it)).collect()
            };
            let mut kept =
                Vec::<Editions>::from_iter(self.own_copies(share, peer).map(kept)).into_iter();
            self.retain_copies(share, peer, |copy| {
                copy.versions = kept.next().unwrap_or_default();
                true
            });
        }
        self.trim_damaged(share);
        // A prune also deletes the files beyond a mirror's paths.
        let narrowed = self.before_narrowing.0.range((share, 0)..=(share, DeviceRef::MAX));
        for key in Vec::from_iter(narrowed.map(|(key, _)| *key)) {
            self.before_narrowing.0.remove(&key);
        }
    }

    /// `peer` is dismissed. Its files stay on its disk, where its user may delete them. So its
    /// versions are remembered, but count again only once it is appointed and has looked.
    pub(crate) fn suspend_held(&mut self, share: ShareId, peer: DeviceRef) {
        if self.replays_format5() || self.is_ended(share) || self.devices[peer].removed {
            self.retain_copies(share, peer, |_| false);
            self.before_narrowing.0.remove(&(share, peer));
        } else if self.own_copies(share, peer).next().is_some() {
            self.damaged.insert((share, peer, UNCHECKED));
        }
    }

    /// `peer` has reported those of its versions that it lacks.
    pub(crate) fn resume_held(&mut self, share: ShareId, peer: DeviceRef) {
        self.damaged.remove(&(share, peer, UNCHECKED));
    }

    pub(crate) fn is_held_suspended(&self, share: ShareId, peer: DeviceRef) -> bool {
        self.damaged.contains(&(share, peer, UNCHECKED))
    }

    /// `peer` is now appointed to `scope`, and serves nothing else. A copy whose paths take too long
    /// to compare is forgotten.
    pub(crate) fn fit_held(&mut self, share: ShareId, peer: DeviceRef, scope: &Scope) {
        let (effort, keeps_common) = (&self.effort(), !self.replays_format5());
        let fit = |held: &Scope| {
            if held.includes_within(scope, effort) == Ok(true) {
                Some(scope.clone())
            } else if scope.includes_within(held, effort) == Ok(true) {
                Some(held.clone())
            } else {
                keeps_common.then(|| common(held, scope, effort)).flatten()
            }
        };
        let mut narrowed = Vec::new();
        self.retain_copies(share, peer, |copy| {
            let left = fit(&copy.scope);
            narrowed.extend((left.as_ref() != Some(&copy.scope)).then(|| copy.clone()));
            left.map(|left| copy.scope = left).is_some()
        });
        if self.replays_format7() {
            return;
        }
        // Narrowing deletes no file, so what the mirror held before counts again as its paths return.
        let mut before = self.before_narrowing.0.remove(&(share, peer)).unwrap_or_default();
        before.retain(|copy| {
            let back = fit(&copy.scope);
            back.iter()
                .for_each(|back| self.hold_again(share, peer, (back, &copy.versions), effort));
            back.as_ref() != Some(&copy.scope)
        });
        before.extend(narrowed.into_iter().rev());
        keep_bounded(&mut self.before_narrowing, (share, peer), before);
    }

    /// Widens to `scope` what `peer` holds of `versions`. As after a dismissal, it must look first.
    fn hold_again(
        &mut self,
        share: ShareId,
        peer: DeviceRef,
        (scope, versions): (&Scope, &Editions),
        effort: &Effort,
    ) {
        let is_less =
            |held: &Scope| held != scope && scope.includes_within(held, effort) == Ok(true);
        let staying = Vec::from_iter(self.own_copies(share, peer).filter(|it| !is_less(&it.scope)));
        let is_widened = |it: &Edition| !staying.iter().any(|copy| copy.has(it.version.root));
        let versions = Editions::from_iter(versions.iter().filter(is_widened));
        if versions.next_root(None).is_none() {
            return;
        }
        let mut unplaced = Some(&versions);
        self.retain_copies(share, peer, |copy| {
            match unplaced.take_if(|_| copy.scope == *scope) {
                Some(_) => versions.iter().for_each(|it| copy.versions.add(it)),
                None => versions.iter().for_each(|it| copy.versions.remove(it.version.root)),
            }
            true
        });
        let copy = unplaced.map(|it| MirrorCopy { scope: scope.clone(), versions: it.clone() });
        self.edit_narrower(share, peer, |all, _| all.extend(copy));
        self.damaged.insert((share, peer, UNCHECKED));
    }

    /// The widest first.
    pub(crate) fn own_copies(
        &self,
        share: ShareId,
        peer: DeviceRef,
    ) -> impl Iterator<Item = &MirrorCopy> {
        let narrower = self.narrower.0.get(&(share, peer)).into_iter().flatten();
        self.held.0.get(&(share, peer)).into_iter().chain(narrower.rev())
    }

    pub(crate) fn all_copies(
        &self,
        share: ShareId,
    ) -> impl Iterator<Item = (DeviceRef, &MirrorCopy)> {
        let peers = (share, 0)..=(share, DeviceRef::MAX);
        let latest = self.held.0.range(peers.clone()).map(|((_, peer), copy)| (*peer, copy));
        let narrower = self.narrower.0.range(peers);
        latest.chain(narrower.flat_map(|((_, peer), all)| all.iter().map(|copy| (*peer, copy))))
    }

    /// Drops the marks of the versions that the share's mirrors are no longer said to hold.
    fn trim_damaged(&mut self, share: ShareId) {
        let all = (share, 0, Hash::default())..(share + 1, 0, Hash::default());
        for mark in Vec::from_iter(self.damaged.range(all).copied()) {
            if !self.own_copies(share, mark.1).any(|copy| mark.2 == UNCHECKED || copy.has(mark.2)) {
                self.damaged.remove(&mark);
            }
        }
    }

    /// Goes in the order of [`Self::own_copies`].
    fn retain_copies(
        &mut self,
        share: ShareId,
        peer: DeviceRef,
        mut keep: impl FnMut(&mut MirrorCopy) -> bool,
    ) {
        if self.held.0.get_mut(&(share, peer)).is_some_and(|copy| !keep(copy)) {
            self.held.0.remove(&(share, peer));
        }
        self.edit_narrower(share, peer, |all, _| {
            all.reverse();
            all.retain_mut(keep);
            all.reverse();
        });
    }

    fn edit_narrower(
        &mut self,
        share: ShareId,
        peer: DeviceRef,
        edit: impl FnOnce(&mut Vec<MirrorCopy>, &Caps),
    ) {
        let mut all = self.narrower.0.remove(&(share, peer)).unwrap_or_default();
        edit(&mut all, &self.caps);
        keep_bounded(&mut self.narrower, (share, peer), all);
    }
}

fn keep_bounded(kept: &mut NarrowerCopies, key: (ShareId, DeviceRef), mut all: Vec<MirrorCopy>) {
    all.retain(|copy| copy.versions.next_root(None).is_some());
    let is_heavy = |all: &[MirrorCopy]| {
        all.len() > 1
            && all.iter().map(|it| u64::from(weight(&it.scope))).sum::<u64>() > NARROWER_WEIGHT
    };
    while all.len() > NARROWER_COPIES || is_heavy(&all) {
        all.remove(0);
    }
    if !all.is_empty() {
        kept.0.insert(key, all);
    }
}

fn common(one: &Scope, other: &Scope, effort: &Effort) -> Option<Scope> {
    let (paths, frames) = one.common_within(other, effort).ok()?;
    Scope::new(paths, frames).ok()
}
