//! Narrows mirrors' appointments to what one capability may see.

use std::collections::{BTreeMap, HashMap};

use countdown_catalogue::mirrors::{Item, Peers};
use countdown_model::{Effort, Frames, Scope, SharePath};
use countdown_tables::DeviceRef;
use foldhash::quality::FixedState;

/// Most steps for each part of one answer, during which other queries wait.
pub(super) const STEPS_PER_SEARCH: usize = 1 << 22;

/// A path or else a frame range, and the peers that are appointed to it, in order.
type Holders = (Result<SharePath, Frames>, Peers);

/// Clips appointments to one capability's scope.
///
/// A job names a few shots and a mirror holds hundreds, so comparing the two lists for each mirror
/// would be most of an answer's work. The index already says who holds the few items that matter.
pub(super) struct ScopeClipper<'a> {
    allowed: &'a Scope,
    /// Every item that may meet `allowed`, unless there are more than the bits of a key below.
    items: Option<Vec<Holders>>,
    /// A bit for each of those that lies within `allowed`, and so needs no clipping.
    within: u128,
    /// By which of the items a peer holds.
    clipped: HashMap<u128, Option<Scope>, FixedState>,
    effort: Effort,
}

impl<'a> ScopeClipper<'a> {
    pub(super) fn new(allowed: &'a Scope, items: Option<&[(&Item, &Peers)]>) -> Self {
        let holders = |((at, range), peers): (&Item, &Peers)| {
            let item = match range {
                Some(range) => Err(range.clone()),
                None => Ok(SharePath::canonical(at).ok()?),
            };
            Some((item, peers.clone()))
        };
        let distinct = items.map(|all| BTreeMap::from_iter(all.iter().copied()));
        let items = distinct.map(|all| Vec::from_iter(all.into_iter().filter_map(holders)));
        let effort = Effort::new(STEPS_PER_SEARCH);
        let is_within = |(bit, (item, _)): (usize, &Holders)| {
            u128::from(item.as_ref().is_ok_and(|it| allowed.covers_counting(it, &effort))) << bit
        };
        let within = items.iter().flatten().enumerate().map(is_within).sum();
        Self { allowed, items, within, clipped: HashMap::default(), effort }
    }

    pub(super) fn clip(
        &mut self,
        peer: DeviceRef,
        appointed: impl FnOnce() -> &'a Scope,
    ) -> Option<Scope> {
        let Self { allowed, items, within, clipped, effort } = self;
        if allowed.paths().first().is_some_and(SharePath::is_root) {
            return Some(appointed().clone());
        }
        let Some(items) = items else { return clip(appointed(), allowed, effort) };
        let holds = |(bit, (_, peers)): (usize, &Holders)| {
            u128::from(peers.binary_search(&peer).is_ok()) << bit
        };
        let key: u128 = items.iter().enumerate().map(holds).sum();
        let narrowed = || {
            let (mut paths, mut frames) = (Vec::new(), Vec::new());
            for (_, (item, _)) in items.iter().enumerate().filter(|(bit, _)| key >> bit & 1 == 1) {
                match item {
                    Ok(path) => paths.push(path.clone()),
                    Err(range) => frames.push(range.clone()),
                }
            }
            let own = Scope::new(paths, frames).ok()?;
            if key & !*within == 0 { Some(own) } else { clip(&own, allowed, effort) }
        };
        clipped.entry(key).or_insert_with(narrowed).clone()
    }
}

/// What both scopes cover, if anything. Once `effort` is spent it is all that is allowed, and the
/// client learns the rest by asking.
pub(super) fn clip(appointed: &Scope, allowed: &Scope, effort: &Effort) -> Option<Scope> {
    let common = match appointed.includes_within(allowed, effort) {
        Ok(false) => appointed.common_within(allowed, effort).ok(),
        _ => None,
    };
    let Some((paths, frames)) = common else { return Some(allowed.clone()) };
    if paths.is_empty() && frames.is_empty() {
        return None;
    }
    // If the common part takes too many items to spell, the client learns the rest by asking.
    Some(Scope::new(paths, frames).unwrap_or_else(|_| allowed.clone()))
}
