//! Finds the peers that are appointed to a path, without looking at every appointment.
//!
//! The index is not stored, and no entry's result depends on it. It has a peer whether that runs or
//! not, and may still have one whose appointment has ended. So a peer's start or stop does not touch
//! it, and a command that ends many appointments leaves it to be tidied later.

use std::collections::BTreeSet;
use std::sync::Arc;

use countdown_model::limits::SCOPE_ITEMS;
use countdown_model::{Effort, Frames, Scope, ShareId, SharePath};
use countdown_tables::DeviceRef;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Going to the next item of the index takes as long as this many comparisons.
const STEPS_PER_ITEM: usize = 4;
/// Putting a peer in an item, or taking it out, takes as long as this many.
const STEPS_PER_CHANGE: usize = 128;

/// A path, or a frame range under the path of its folder.
pub type Item = (String, Option<Frames>);
/// In order.
pub type Peers = Arc<[DeviceRef]>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Copy,
    OnDemand,
}

/// The [`Mirrors`] of every share.
#[derive(Clone, Default)]
pub struct MirrorIndex {
    shares: imbl::OrdMap<(ShareId, Kind), Mirrors>,
    /// Appointments that have ended, and are still indexed.
    ended: imbl::OrdSet<(ShareId, Kind, DeviceRef)>,
}

/// One share's peers of one kind, by each item that they are appointed to.
#[derive(Clone, Default)]
pub struct Mirrors {
    by_item: imbl::OrdMap<Item, Peers>,
    scopes: imbl::OrdMap<DeviceRef, Scope>,
}

/// The place at which earlier formats stored the index. What they stored is passed over.
#[derive(Clone, Default)]
pub struct FormerIndex;

impl MirrorIndex {
    pub fn of(&self, share: ShareId, kind: Kind) -> Mirrors {
        self.shares.get(&(share, kind)).cloned().unwrap_or_default()
    }

    /// `peer` is now appointed to `scope`, or to nothing.
    pub fn set(&mut self, share: ShareId, kind: Kind, peer: DeviceRef, scope: Option<&Scope>) {
        if scope.is_some() {
            self.ended.remove(&(share, kind, peer));
            self.shares.entry((share, kind)).or_default().set(peer, scope);
        } else if self.scope(share, kind, peer).is_some() {
            self.ended.insert((share, kind, peer));
        }
    }

    /// Takes out ended appointments with as many items as one command can put in, and so keeps the
    /// index within the memory that appointments have had at once.
    pub fn tidy(&mut self) {
        let mut items = 0;
        while items < SCOPE_ITEMS
            && let Some((share, kind, peer)) = self.ended.remove_min()
        {
            items += self.scope(share, kind, peer).map_or(0, Scope::size);
            self.shares[&(share, kind)].set(peer, None);
        }
    }

    /// The appointments that it has, without those that have ended.
    pub fn appointments(&self) -> impl Iterator<Item = (ShareId, Kind, DeviceRef, &Scope)> {
        let all = self.shares.iter().flat_map(|(&(share, kind), mirrors)| {
            mirrors.scopes.iter().map(move |(&peer, scope)| (share, kind, peer, scope))
        });
        all.filter(|&(share, kind, peer, _)| !self.ended.contains(&(share, kind, peer)))
    }

    fn scope(&self, share: ShareId, kind: Kind, peer: DeviceRef) -> Option<&Scope> {
        self.shares.get(&(share, kind))?.scopes.get(&peer)
    }
}

impl Mirrors {
    /// The items that cover all of `path`, nearest first. Once `effort` is spent, no more frame ranges.
    pub fn covering<'a>(
        &'a self,
        path: &'a SharePath,
        effort: &Effort,
    ) -> Vec<(&'a Item, &'a Peers)> {
        let mut names = path.parts();
        let here = |folder| self.covering_at(folder, names.next(), effort);
        let mut found = Vec::from_iter(path.lineage().flat_map(here));
        found.reverse();
        found
    }

    /// The item that is `folder`, and the frame ranges there that have `name`.
    fn covering_at<'a, 'e>(
        &'a self,
        folder: &'a str,
        name: Option<&'a str>,
        effort: &'e Effort,
    ) -> impl Iterator<Item = (&'a Item, &'a Peers)> + use<'a, 'e> {
        let here = self.from(folder, effort).take_while(move |((at, frames), _)| {
            at == folder && (frames.is_none() || (name.is_some() && !effort.is_spent()))
        });
        here.filter(move |((_, frames), _)| match frames {
            Some(frames) => name.is_some_and(|name| frames.number_of(name).is_some()),
            None => true,
        })
    }

    /// The items inside `path` that may meet `scope`, some of them more than once, until `effort` is
    /// spent. The work follows the size of the scope, not that of the share.
    pub fn visible<'a>(
        &'a self,
        path: &'a SharePath,
        scope: &'a Scope,
        effort: &'a Effort,
    ) -> impl Iterator<Item = (&'a Item, &'a Peers)> {
        let whole = scope.covers_counting(path, effort);
        let parts = scope.paths().iter().chain(scope.frames().iter().map(|range| &range.folder));
        let parts = parts.filter(move |part| !whole && part.is_within(path));
        // A job's shots have the same few folders above them. One with no frames needs only one look.
        let mut frameless = BTreeSet::new();
        let around = parts.take_while(|_| !effort.is_spent()).flat_map(move |part| {
            let mut above = Vec::new();
            for (folder, name) in part.lineage().zip(part.parts()) {
                if !frameless.contains(folder) {
                    above.extend(self.covering_at(folder, Some(name), effort));
                    frameless.extend((!self.has_frames(folder, effort)).then_some(folder));
                }
            }
            let mut within = self.within(part, effort).peekable();
            let own = within.next_if(|(item, _)| is_path(item, part));
            own.into_iter().chain(above.into_iter().rev()).chain(within)
        });
        let inside = whole.then(|| self.within(path, effort).skip_while(|it| is_path(it.0, path)));
        inside.into_iter().flatten().chain(around).take_while(|_| !effort.is_spent())
    }

    fn has_frames(&self, folder: &str, effort: &Effort) -> bool {
        self.from(folder, effort).take(2).any(|((at, frames), _)| at == folder && frames.is_some())
    }

    /// The item that is `path`, and then those that lie inside it.
    fn within<'a>(
        &'a self,
        path: &'a SharePath,
        effort: &'a Effort,
    ) -> impl Iterator<Item = (&'a Item, &'a Peers)> {
        let mut items = self.from(path.as_str(), effort);
        std::iter::from_fn(move || {
            loop {
                let found @ ((at, _), _) = items.next()?;
                match at.strip_prefix(path.as_str())?.bytes().next().filter(|_| !path.is_root()) {
                    None | Some(b'/') => return Some(found),
                    // Lookalikes sort between a folder and what is in it: `a`, `a.txt`, `a/b`.
                    Some(..b'/') => items = self.from(&format!("{}/", path.as_str()), effort),
                    Some(_) => return None,
                }
            }
        })
    }

    fn from<'a, 'e>(
        &'a self,
        path: &str,
        effort: &'e Effort,
    ) -> impl Iterator<Item = (&'a Item, &'a Peers)> + use<'a, 'e> {
        effort.add_search(self.by_item.len(), path.len());
        self.by_item.range::<_, Item>((path.to_owned(), None)..).inspect(|((at, frames), _)| {
            effort.add(STEPS_PER_ITEM, frames.as_ref().map_or(at.len(), Frames::text_bytes));
        })
    }

    fn set(&mut self, peer: DeviceRef, scope: Option<&Scope>) {
        if self.scopes.get(&peer) == scope {
            return;
        }
        for item in self.scopes.remove(&peer).iter().flat_map(items) {
            let others = self.by_item[&item].iter().copied().filter(|it| *it != peer);
            match Peers::from_iter(others) {
                none if none.is_empty() => self.by_item.remove(&item),
                others => self.by_item.insert(item, others),
            };
        }
        for item in scope.into_iter().flat_map(items) {
            let others = self.by_item.get(&item).map_or(&[][..], |peers| peers);
            let (before, after) = others.split_at(others.partition_point(|it| *it < peer));
            self.by_item.insert(item, [before, &[peer], after].concat().into());
        }
        self.scopes.extend(scope.map(|scope| (peer, scope.clone())));
    }
}

fn is_path((at, frames): &Item, path: &SharePath) -> bool {
    frames.is_none() && at == path.as_str()
}

/// The items of a scope that is put in or taken out. Tests see their work in the count of steps.
fn items(scope: &Scope) -> impl Iterator<Item = Item> {
    Effort::unlimited().add(STEPS_PER_CHANGE * scope.size(), 0);
    let paths = scope.paths().iter().map(|path| (path.as_str().into(), None));
    paths.chain(scope.frames().iter().map(|it| (it.folder.as_str().into(), Some(it.clone()))))
}

/// A map is encoded as a list of its pairs.
type Stored = Vec<(Item, Vec<DeviceRef>)>;

impl Serialize for FormerIndex {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Stored::new().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for FormerIndex {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Stored::deserialize(deserializer).map(|_| Self)
    }
}
