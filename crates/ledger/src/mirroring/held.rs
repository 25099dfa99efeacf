//! Which versions of a share some peer holds whole. Only those can be granted.
//!
//! The publisher holds the newest version. A mirror holds each version that it reported complete,
//! until it reports that it lacks part of it, or the version is pruned or expires.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use countdown_catalogue::editions::Edition;
use countdown_catalogue::held::MirrorCopy;
use countdown_catalogue::pages::page;
use countdown_model::following::NEWEST;
use countdown_model::limits::{MISSED_VERSIONS, PAGE_ROWS};
use countdown_model::mirror::UNNUMBERED;
use countdown_model::query::{Page, UnheldShare, VersionView};
use countdown_model::{Effort, Hash, Name, Refusal, Scope, ShareId};
use countdown_tables::DeviceRef;

use crate::state::Ledger;

/// What each item costs when scopes are put together, and each distinct one costs besides.
const STEPS_TO_GATHER: usize = 8;
const STEPS_TO_MERGE: usize = 64;

impl Ledger {
    /// Refuses unless peers hold all of `scope` in this version, and then names one that they do.
    pub(crate) fn require_held(
        &self,
        share: ShareId,
        edition: Edition,
        scope: &Scope,
        effort: &Effort,
    ) -> Result<(), Refusal> {
        let follows = edition.version.root == NEWEST;
        let root = if follows { self.shares[share].newest.root } else { edition.version.root };
        if self.is_held(share, root, scope, effort)?
            || self.may_be_confirmed(share, root, scope, effort)?
        {
            return Ok(());
        }
        let (name, number) = (&self.shares[share].name, edition.number);
        let way_out = match self.latest_held(share, scope, effort) {
            Some(other) => {
                format!("version {other} is held, so `--version {other}` would grant it")
            }
            None => format!("share it again, or name paths in `countdown mirror list {name}`"),
        };
        Err(self.unheld(format!(
            "no peer holds all of those paths in version {number} of `{name}`; {way_out}"
        )))
    }

    pub(crate) fn unheld(&self, why: String) -> Refusal {
        if self.replays_format8() { Refusal::Unavailable(why) } else { Refusal::Unheld(why) }
    }

    /// Whether a mirror may have these paths from the wait of a publisher that has gone. Mirrors report
    /// only whole copies, so the issuer asks them: see [`Self::has_lost_a_source`].
    fn may_be_confirmed(
        &self,
        share: ShareId,
        root: Hash,
        scope: &Scope,
        effort: &Effort,
    ) -> Result<bool, Refusal> {
        let record = &self.shares[share];
        if root == record.newest.root
            && *scope != Scope::everything()
            && self.is_left_unfinished(share)
        {
            for (peer, paths) in &record.appointments {
                if paths.includes_within(scope, effort)? && self.serves(share, *peer) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether the publisher has left its files to the mirrors and has gone, and none has a whole copy.
    fn is_left_unfinished(&self, share: ShareId) -> bool {
        let record = &self.shares[share];
        !self.replays_format7()
            && self.left_to_mirrors.contains(&share)
            && !self.serves(share, record.publisher)
            && self
                .whole_copies(share, record.newest.root)
                .all(|it| it.scope != Scope::everything())
    }

    /// The newest version, and a page of the earlier ones that a peer holds, newest first.
    pub(crate) fn versions(&self, by: DeviceRef, name: &Name) -> Result<Vec<VersionView>, Refusal> {
        let share = self.owned_share(by, name, "list its versions")?;
        self.require_shared(share)?;
        Ok(self
            .latest_editions(share, PAGE_ROWS)
            .map(|Edition { number, version, .. }| VersionView { number, version })
            .collect())
    }

    /// The shares, from `first` on, that `device` published or mirrored and whose newest version no
    /// peer holds whole.
    pub(crate) fn unheld_page(&self, device: DeviceRef, first: ShareId) -> Page<UnheldShare> {
        let (everything, effort) = (Scope::everything(), &Effort::unlimited());
        let unheld = (first..self.shares.count()).filter(|&share| {
            let served = self.shares[share].publisher == device
                || self.shares.appointment(share, device).is_some();
            served
                && !self.is_ended(share)
                && !self.is_surely_held(share, self.shares[share].newest.root, &everything, effort)
        });
        page(unheld.map(|share| {
            let (name, newest) = (self.shares[share].name.clone(), self.newest_edition(share));
            let latest_whole = self.latest_held(share, &everything, effort);
            (share.into(), UnheldShare { share: name, newest: newest.number, latest_whole })
        }))
    }

    pub(crate) fn mirrors_holding(&self, share: ShareId, root: Hash) -> u64 {
        self.whole_copies(share, root).count() as u64
    }

    /// The latest sound version that `peer` holds, or else its latest, with the paths that it holds.
    pub(crate) fn latest_on(&self, share: ShareId, peer: DeviceRef) -> Option<(Edition, Scope)> {
        let is_sound = |it: &Edition| self.is_sound(share, peer, it.version.root);
        let copies = self.own_copies(share, peer).filter(|_| self.serves(share, peer));
        let latest = copies.filter_map(|copy| {
            let versions = || copy.versions.iter().rev();
            Some((versions().find(is_sound).or(versions().next())?, &copy.scope))
        });
        let (edition, scope) = latest.max_by_key(|(it, _)| (is_sound(it), it.number))?;
        Some((edition, scope.clone()))
    }

    /// Whether no mirror holds the version, and one has reported it damaged.
    pub(crate) fn is_lost(&self, share: ShareId, root: Hash) -> bool {
        self.whole_copies(share, root).next().is_none()
            && self.copies_by_peer(share).any(|(peer, _)| self.is_damaged(share, peer, root))
    }

    /// The versions that mirrors hold, in the order of their roots, from past `after`.
    pub(crate) fn held_after(
        &self,
        share: ShareId,
        after: Option<Hash>,
    ) -> impl Iterator<Item = Edition> {
        let next = move |after| {
            self.copies_of(share).filter_map(|copy| copy.versions.next_root(after)).min()
        };
        successors(next(after), move |root| next(Some(*root)))
            .filter_map(move |root| self.held_edition(share, root))
    }

    /// The last version with this root, if that is the newest or a mirror holds it.
    pub(crate) fn held_edition(&self, share: ShareId, root: Hash) -> Option<Edition> {
        let newest = Some(self.newest_edition(share)).filter(|it| it.version.root == root);
        let held = self.copies_of(share).filter_map(|copy| copy.versions.get(root));
        held.chain(newest).max_by_key(|it| it.number)
    }

    /// The last `count` of the newest version and those that a mirror holds, newest first.
    fn latest_editions(&self, share: ShareId, count: usize) -> impl Iterator<Item = Edition> {
        let held = self.copies_of(share).flat_map(|copy| copy.versions.iter().rev().take(count));
        let all = held.chain([self.newest_edition(share)]).map(|it| (it.number, it));
        all.filter(|(number, _)| *number != UNNUMBERED)
            .collect::<BTreeMap<_, _>>()
            .into_values()
            .rev()
            .take(count)
    }

    /// The number of the latest version in which peers hold all of `scope`.
    fn latest_held(&self, share: ShareId, scope: &Scope, effort: &Effort) -> Option<u64> {
        let mut editions = self.latest_editions(share, MISSED_VERSIONS + 1);
        editions
            .find(|it| self.is_surely_held(share, it.version.root, scope, effort))
            .map(|it| it.number)
    }

    /// For advice. A grant in doubt is left to its issuer, who can ask the peers.
    fn is_surely_held(&self, share: ShareId, root: Hash, scope: &Scope, effort: &Effort) -> bool {
        let is_in_doubt =
            root == self.shares[share].newest.root && self.has_lost_an_earlier_source(share);
        self.is_held(share, root, scope, effort) == Ok(true) && !is_in_doubt
    }

    /// Whether files of the newest version may have gone with a peer that serves no more.
    pub(crate) fn has_lost_a_source(&self, share: ShareId) -> bool {
        self.is_left_unfinished(share) || self.has_lost_an_earlier_source(share)
    }

    /// Whether the publisher has only a part, and a peer that serves no more had a later version than the
    /// mirrors have completed.
    fn has_lost_an_earlier_source(&self, share: ShareId) -> bool {
        if !self.published_in_part.contains(&share) {
            return false;
        }
        let (mut gone, mut whole, mut parts) = (None, None, BTreeMap::new());
        for (peer, copy) in self.all_copies(share) {
            let versions = copy.versions.iter().rev().take(MISSED_VERSIONS);
            let serves = self.serves(share, peer);
            let mut counted =
                versions.filter(|it| !serves || self.is_sound(share, peer, it.version.root));
            let latest = match serves {
                false => &mut gone,
                true if copy.scope == Scope::everything() => &mut whole,
                true => parts.entry(peer).or_default(),
            };
            *latest = counted.next().map(|it| it.number).max(*latest);
        }
        gone > whole.max(parts.into_values().min().flatten())
    }

    pub(crate) fn is_held(
        &self,
        share: ShareId,
        root: Hash,
        scope: &Scope,
        effort: &Effort,
    ) -> Result<bool, Refusal> {
        let record = &self.shares[share];
        // One that has published only a part leaves the rest to the mirrors, which have it already.
        let is_mirror = |peer: &DeviceRef| *peer != record.publisher && self.serves(share, *peer);
        let lacks_rest = self.published_in_part.contains(&share)
            && *scope == Scope::everything()
            && !record.appointments.keys().any(is_mirror);
        if record.newest.root == root && self.serves(share, record.publisher) && !lacks_rest {
            return Ok(true);
        }
        let held = Vec::from_iter(self.whole_copies(share, root).map(|copy| &copy.scope));
        for copy in &held {
            if copy.includes_within(scope, effort)? {
                return Ok(true);
            }
        }
        if held.len() < 2 || *scope == Scope::everything() {
            return Ok(false);
        }
        together(&held, effort)?.map_or(Ok(false), |all| all.includes_within(scope, effort))
    }

    pub(crate) fn is_damaged(&self, share: ShareId, peer: DeviceRef, root: Hash) -> bool {
        self.damaged.contains(&(share, peer, root))
    }

    /// Whether nothing is known against the copy of this version that `peer` may be said to hold.
    pub(crate) fn is_sound(&self, share: ShareId, peer: DeviceRef, root: Hash) -> bool {
        !self.is_damaged(share, peer, root) && !self.is_held_suspended(share, peer)
    }

    fn whole_copies(&self, share: ShareId, root: Hash) -> impl Iterator<Item = &MirrorCopy> {
        let holding = self.copies_by_peer(share).filter(move |(_, copy)| copy.has(root));
        holding.filter(move |(peer, _)| self.is_sound(share, *peer, root)).map(|(_, copy)| copy)
    }

    fn copies_of(&self, share: ShareId) -> impl Iterator<Item = &MirrorCopy> {
        self.copies_by_peer(share).map(|(_, copy)| copy)
    }

    fn copies_by_peer(&self, share: ShareId) -> impl Iterator<Item = (DeviceRef, &MirrorCopy)> {
        self.all_copies(share).filter(move |(peer, _)| self.serves(share, *peer))
    }

    fn serves(&self, share: ShareId, peer: DeviceRef) -> bool {
        self.shares.appointment(share, peer).is_some() && !self.devices[peer].removed
    }
}

/// What some scopes cover together, unless that takes more items than a scope can have.
fn together(scopes: &[&Scope], effort: &Effort) -> Result<Option<Scope>, Refusal> {
    for scope in scopes {
        effort.add(STEPS_TO_GATHER * scope.size(), scope.encoded_bytes() / scope.size());
    }
    effort.check()?;
    let paths = BTreeSet::from_iter(scopes.iter().flat_map(|scope| scope.paths()));
    let frames = BTreeSet::from_iter(scopes.iter().flat_map(|scope| scope.frames()));
    effort.add(STEPS_TO_MERGE * (paths.len() + frames.len()), 0);
    effort.check()?;
    Ok(Scope::new(paths.into_iter().cloned().collect(), frames.into_iter().cloned().collect()).ok())
}
