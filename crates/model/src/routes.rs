//! The answer that says which peers a capability may read from.

use std::borrow::Cow;
use std::collections::HashMap;
use std::time::Duration;

use serde::{Deserialize, Serialize, Serializer};

use crate::distance::{Bounds, is_further};
use crate::following::Named;
use crate::group::Endpoint;
use crate::refill::Terms;
use crate::{CapId, DeviceId, Name, Scope};

/// How many of a path's full copies an answer names. A reader asks more widely when those fail it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Breadth {
    /// As the next, for a read that waits. The grantor may tell the reader's first depot to expect it.
    First,
    /// Only a fallback if on-demand mirrors cover the whole capability, and otherwise as usual.
    Brief,
    /// Of an earlier version, only those that have reported it, if any has.
    Usual,
    Wide,
    /// As many as fit an answer.
    All,
}

/// Where to read under a capability. Each scope is sent once, however many peers have it.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Packed")]
pub struct Routes {
    /// The capability to name to peers. It is the one asked about, or a member's leaf of that.
    pub leaf: CapId,
    pub terms: Terms,
    /// When the version was published. Each version of a share is later than the one before.
    pub published_unix_ms: u64,
    /// If the capability follows: the version that it names now, in place of that root and date.
    pub named: Option<Named>,
    /// If so, it names no later version.
    pub is_revoked: bool,
    /// How many windows the device that asks may read through, the leaf's own included.
    pub windows: u32,
    /// Running peers appointed to something in scope at, above or below the path asked about.
    /// A running publisher is always among them.
    pub mirrors: Vec<Mirror>,
    /// False if there were too many to name those below the path. Ask again about a deeper path.
    pub complete: bool,
    /// Some path has more running full copies than are named. Ask again with this for more.
    pub wider: Option<Breadth>,
}

/// A serving peer and what it is appointed to. A share's publisher is appointed to all of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirror {
    pub name: Name,
    pub endpoint: Endpoint,
    /// Clipped to the capability's scope, so that it shows no name outside. A long one may be
    /// clipped to the path asked about too.
    pub scope: Scope,
    pub role: Role,
    /// From the device that asked.
    pub distance: Bounds,
}

impl Mirror {
    /// Whether one on-demand mirror fetches from it for its neighbours: it is the publisher, or a
    /// full copy at another site.
    pub fn is_remote_source(&self) -> bool {
        self.role == Role::Publisher || self.role == Role::Copy && self.distance.is_far()
    }

    /// How far a reader takes it to be, until it has dialed it. A publisher may be a laptop
    /// anywhere, so only a mirror gets the benefit of the doubt.
    pub fn likely_distance(&self) -> Duration {
        let Bounds { at_least, at_most } = self.distance;
        if self.role == Role::Publisher { at_most } else { at_least }.into()
    }
}

/// What a peer holds of the paths that it is appointed to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Only what was read through it. It fetches the rest.
    OnDemand,
    /// A full copy.
    Copy,
    /// The folder that was shared.
    Publisher,
}

/// [`Routes`] as they are sent.
#[derive(Serialize, Deserialize)]
struct Packed<'a> {
    leaf: CapId,
    terms: Terms,
    published_unix_ms: u64,
    named: Option<Named>,
    is_revoked: bool,
    windows: u32,
    scopes: Vec<Cow<'a, Scope>>,
    mirrors: Vec<PackedMirror<'a>>,
    complete: bool,
    wider: Option<Breadth>,
}

/// It has the place of its scope, or `None` for that of the terms.
type PackedMirror<'a> = (Cow<'a, Name>, Cow<'a, Endpoint>, Option<usize>, Role, Bounds);

impl Routes {
    /// The on-demand mirror that a holder turns to first for any path, if there is one.
    pub fn first_depot(&self) -> Option<DeviceId> {
        let nearest = self.mirrors.iter().map(Mirror::likely_distance).min()?;
        let near = self.mirrors.iter().filter(|it| !is_further(it.likely_distance(), nearest));
        let on_demand = near.filter(|it| it.role == Role::OnDemand);
        let first = on_demand.max_by_key(|it| affinity(&self.leaf.0, it.endpoint.device))?;
        (first.scope == self.terms.scope).then_some(first.endpoint.device)
    }
}

/// Rendezvous hashing: the peer with the highest is the first for `key`.
pub fn affinity(key: &[u8], peer: DeviceId) -> u64 {
    let hash = blake3::Hasher::new().update(key).update(&peer.0).finalize();
    u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
}

impl Serialize for Routes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { leaf, published_unix_ms, named, is_revoked, windows, complete, wider, .. } =
            *self;
        let (mut scopes, mut places) = (Vec::new(), HashMap::with_capacity(self.mirrors.len()));
        let mut mirrors = Vec::with_capacity(self.mirrors.len());
        for Mirror { name, endpoint, scope, role, distance } in &self.mirrors {
            let place = (*scope != self.terms.scope).then(|| {
                *places.entry(scope).or_insert_with(|| {
                    scopes.push(Cow::Borrowed(scope));
                    scopes.len() - 1
                })
            });
            mirrors.push((Cow::Borrowed(name), Cow::Borrowed(endpoint), place, *role, *distance));
        }
        let terms = self.terms.clone();
        Packed {
            leaf,
            terms,
            published_unix_ms,
            named,
            is_revoked,
            windows,
            scopes,
            mirrors,
            complete,
            wider,
        }
        .serialize(serializer)
    }
}

impl TryFrom<Packed<'_>> for Routes {
    type Error = &'static str;

    fn try_from(packed: Packed) -> Result<Self, Self::Error> {
        let Packed {
            leaf,
            terms,
            published_unix_ms,
            named,
            is_revoked,
            windows,
            scopes,
            mirrors,
            complete,
            wider,
        } = packed;
        let unpack = |(name, endpoint, place, role, distance): PackedMirror| {
            let scope = place.map_or(Some(&terms.scope), |it| Some(&**scopes.get(it)?))?.clone();
            let (name, endpoint) = (name.into_owned(), endpoint.into_owned());
            Some(Mirror { name, endpoint, scope, role, distance })
        };
        let mirrors = mirrors.into_iter().map(unpack).collect::<Option<_>>();
        let mirrors = mirrors.ok_or("a peer's scope is missing")?;
        Ok(Self {
            leaf,
            terms,
            published_unix_ms,
            named,
            is_revoked,
            windows,
            mirrors,
            complete,
            wider,
        })
    }
}
