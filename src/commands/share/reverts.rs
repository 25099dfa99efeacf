//! Refuses a version that would undo what another owner published.
//!
//! Each path is compared three ways: in the new version, in the share's newest, and in the one that
//! this device last made of its folder.

use std::collections::BTreeMap;
use std::iter::successors;

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_content::{Catalog, Kind, Library};
use countdown_model::query::ShareView;
use countdown_model::{Hash, Name, Refusal, Scope, SharePath};
use countdown_wire::Home;
use serde::{Deserialize, Serialize};

use super::excludes::Rules;
use super::wording::named;
use crate::commands::scope::{Contents, as_owner};
use crate::context::Context;
use crate::input::Selection;

/// How many earlier versions a device's first publication is searched for old bytes in.
const VERSIONS_SEARCHED: usize = 16;

type Entries = BTreeMap<SharePath, Kind>;

/// What this device's folder held when it was last published.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Seen {
    /// For each path, the last of these versions whose scope covers it.
    parts: Vec<(Scope, Hash)>,
    /// Whether the newest version may have parts that the folder lacks, as after `--path`.
    is_behind: bool,
}

/// A new version, and the one that it would replace.
pub(super) struct Candidate<'a> {
    pub share: &'a ShareView,
    pub root: Hash,
    /// The part of it that was read from the folder.
    pub scope: &'a Scope,
    pub rules: &'a Rules,
}

/// What replacing one path of the newest version would be.
#[derive(Debug, PartialEq, Eq)]
enum Change {
    Safe,
    Revert,
    /// Only its date speaks for it.
    Later,
}

impl Seen {
    pub fn load(home: &Home, name: &Name) -> Result<Self> {
        Ok(home.load(&file(name))?.unwrap_or_default())
    }

    /// Whether the share's newest version may hold work that did not come from this device's folder.
    /// The newest that a restored group knows may be long outdated, so that never does.
    pub fn may_have_missed(&self, share: &ShareView, myself: &Name) -> bool {
        !share.ended
            && share.unconfirmed.is_none()
            && (self.is_behind || share.publisher != *myself)
    }

    /// Before publishing on another owner's version, in case a kill comes before [`Self::record`].
    pub fn fall_behind(&mut self, home: &Home, name: &Name) -> Result<()> {
        self.is_behind = true;
        Ok(home.save(&file(name), self)?)
    }

    /// The version `root` was published, and has `scope` as the folder does.
    pub fn record(mut self, home: &Home, name: &Name, scope: Scope, root: Hash) -> Result<()> {
        self.is_behind = !scope.covers(&SharePath::root());
        self.parts.retain(|(part, _)| scope.first_outside(part).is_some());
        self.parts.push((scope, root));
        Ok(home.save(&file(name), &self)?)
    }
}

impl Candidate<'_> {
    pub async fn require_no_revert(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        seen: &Seen,
    ) -> Result<()> {
        let ShareView { id, name, publisher, .. } = self.share;
        let Some(newest) = self.newest_entries(context, client).await? else { return Ok(()) };
        let mine = library.unbound_catalog(name, self.root)?.entries(self.scope)?;
        let open =
            |(scope, root): &(Scope, Hash)| (scope.clone(), library.catalog(*id, *root).ok());
        let bases: Vec<(Scope, Option<Catalog>)> = seen.parts.iter().map(open).collect();
        let earlier_excludes = self.rules.earlier();
        let (mut reverted, mut later) = (Vec::new(), Vec::new());
        for path in newest.keys().chain(mine.keys().filter(|it| !newest.contains_key(*it))) {
            let (own, theirs) = (mine.get(path), newest.get(path));
            let excludes = if own.is_some() { &earlier_excludes } else { &*self.rules.excludes };
            if is_same(own, theirs) || !self.scope.covers(path) || excludes.hide(path, false) {
                continue;
            }
            let base = bases.iter().rfind(|(scope, _)| scope.covers(path));
            let base = base.and_then(|(_, base)| base.as_ref()?.kind_of(path).ok());
            match judge(path, own, &newest, base) {
                Change::Safe => {}
                Change::Revert => reverted.push(path.clone()),
                Change::Later => later.extend(own.map(|own| (path, own))),
            }
        }
        if reverted.is_empty() && !later.is_empty() {
            reverted = self.published_before(context, client, &later).await?;
        }
        if reverted.is_empty() {
            return Ok(());
        }
        bail!(Refusal::BadInput(format!(
            "nothing was published, as this folder would undo changes to {} in the newest version \
             of `{name}`, from `{publisher}`; bring the folder up to date, share only your own work \
             with --path, or add --allow-revert",
            named(&reverted)
        )))
    }

    /// `None` if no peer is left that holds the newest version, so that there is nothing to undo.
    async fn newest_entries(&self, context: &Context, client: &Client) -> Result<Option<Entries>> {
        let (name, root) = (&self.share.name, Some(self.share.newest.root));
        let list = async |newest: &Contents| Ok(newest.entries(self.scope).await);
        match as_owner(context, client, name, root, &Selection::default(), list).await {
            Ok(Ok(entries)) => Ok(Some(entries)),
            Ok(Err(refusal)) => bail!(Refusal::Unavailable(format!(
                "cannot compare this folder with the newest version of `{name}`, which `{}` \
                 published ({refusal}); --allow-revert replaces that version unseen",
                self.share.publisher
            ))),
            Err(error) if matches!(error.downcast_ref(), Some(Refusal::Unavailable(_))) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Those of `files` whose bytes a recent version had, as after a copy that kept no dates.
    async fn published_before(
        &self,
        context: &Context,
        client: &Client,
        files: &[(&SharePath, &Kind)],
    ) -> Result<Vec<SharePath>> {
        let (name, everything) = (&self.share.name, Selection::default());
        let search = async |version: &Contents| {
            let entries = version.entries(self.scope).await?;
            let old = files.iter().filter(|(path, own)| is_same(Some(own), entries.get(*path)));
            Ok(old.map(|(path, _)| (*path).clone()).collect::<Vec<_>>())
        };
        for earlier in client.versions(name.clone()).await?.iter().skip(1).take(VERSIONS_SEARCHED) {
            let root = Some(earlier.version.root);
            // A version that no running peer holds cannot be searched.
            let old = as_owner(context, client, name, root, &everything, &search).await;
            if let Some(old) = old.ok().filter(|old| !old.is_empty()) {
                return Ok(old);
            }
        }
        Ok(Vec::new())
    }
}

/// `own` differs from what `newest` has at `path`. `base` is what the folder had there, if known.
fn judge(
    path: &SharePath,
    own: Option<&Kind>,
    newest: &Entries,
    base: Option<Option<Kind>>,
) -> Change {
    // Deleting a file dates the nearest folder that is left.
    let nearest = successors(Some(path.clone()), SharePath::parent).find_map(|it| newest.get(&it));
    match base {
        Some(base) if is_same(base.as_ref(), newest.get(path)) => Change::Safe,
        None if own.and_then(Kind::modified) > nearest.and_then(Kind::modified) => Change::Later,
        _ => Change::Revert,
    }
}

/// Compares bytes and links' targets. A folder counts as nothing.
fn is_same(one: Option<&Kind>, other: Option<&Kind>) -> bool {
    match [one, other].map(|kind| kind.filter(|kind| !kind.is_folder())) {
        [Some(Kind::File(one)), Some(Kind::File(other))] => one.content() == other.content(),
        [Some(Kind::Link(one)), Some(Kind::Link(other))] => one.target() == other.target(),
        [one, other] => one.is_none() && other.is_none(),
    }
}

fn file(name: &Name) -> String {
    format!("published-{name}.json")
}
