//! Finds the running peers that serve a path, without looking at every appointment.

use std::cell::Cell;

use countdown_model::{Frames, Scope, SharePath};
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

/// About the most comparisons with frame ranges for one answer, during which other queries wait.
const COMPARISONS_PER_ANSWER: usize = 1 << 22;

/// The comparisons that one answer has taken so far.
#[derive(Default)]
pub struct Comparisons(pub Cell<usize>);

/// A path, or a frame range under the path of its folder.
pub type Item = (String, Option<Frames>);
pub type Peers = imbl::OrdSet<DeviceRef>;

/// The running peers of one share, by each item that they are appointed to.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Mirrors(
    #[serde(deserialize_with = "countdown_tables::map")] pub imbl::OrdMap<Item, Peers>,
);

impl Comparisons {
    pub fn add(&self, comparisons: usize) {
        self.0.set(self.0.get().saturating_add(comparisons));
    }

    pub fn is_spent(&self) -> bool {
        self.0.get() > COMPARISONS_PER_ANSWER
    }
}

impl Mirrors {
    pub fn set(&mut self, peer: DeviceRef, scope: &Scope, running: bool) {
        let paths = scope.paths().iter().map(|path| (path.as_str().into(), None));
        let frames = scope.frames().iter().map(|f| (f.folder.as_str().into(), Some(f.clone())));
        for item in paths.chain(frames) {
            if running {
                self.0.entry(item).or_default().insert(peer);
            } else if let Some(peers) = self.0.get_mut(&item) {
                peers.remove(&peer);
                if peers.is_empty() {
                    self.0.remove(&item);
                }
            }
        }
    }

    /// The items that cover all of `path`, nearest first.
    pub fn covering<'a>(
        &'a self,
        path: &'a SharePath,
        effort: &Comparisons,
    ) -> Vec<(&'a Item, &'a Peers)> {
        let mut found = Vec::new();
        let mut names = path.parts();
        for folder in path.lineage() {
            let name = names.next();
            let here = self.from(folder).take_while(|((at, _), _)| at == folder);
            found.extend(here.inspect(|_| effort.add(1)).filter(|((_, frames), _)| match frames {
                Some(frames) => name.is_some_and(|name| frames.number_of(name).is_some()),
                None => true,
            }));
        }
        found.reverse();
        found
    }

    /// The items inside `path` that may meet `scope`, some of them more than once. The work follows
    /// the size of the scope, not that of the share.
    pub fn visible<'a>(
        &'a self,
        path: &'a SharePath,
        scope: &'a Scope,
        effort: &'a Comparisons,
    ) -> impl Iterator<Item = (&'a Item, &'a Peers)> {
        let whole = scope.covers(path);
        let parts = scope.paths().iter().chain(scope.frames().iter().map(|range| &range.folder));
        let parts = parts.filter(move |part| !whole && part.is_within(path));
        let parts = parts.take_while(|_| !effort.is_spent());
        let around =
            parts.flat_map(|part| self.covering(part, effort).into_iter().chain(self.inside(part)));
        whole.then(|| self.inside(path)).into_iter().flatten().chain(around)
    }

    /// The items that lie inside `path`.
    fn inside<'a>(&'a self, path: &'a SharePath) -> impl Iterator<Item = (&'a Item, &'a Peers)> {
        let below = if path.is_root() { String::new() } else { format!("{}/", path.as_str()) };
        let here = self.from(path.as_str()).take_while(|((at, _), _)| at == path.as_str());
        let deeper = self.from(&below).skip_while(|((at, _), _)| at.is_empty());
        let deeper = deeper.take_while(move |((at, _), _)| at.starts_with(&below));
        here.filter(|((_, frames), _)| frames.is_some()).chain(deeper)
    }

    fn from<'a>(&'a self, path: &str) -> impl Iterator<Item = (&'a Item, &'a Peers)> + use<'a> {
        self.0.range::<_, Item>((path.to_owned(), None)..)
    }
}
