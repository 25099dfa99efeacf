//! Refuses a version that would undo work that its folder has not seen, or expose what was left out.
//!
//! Each path is compared three ways: in the new version, in the share's newest, and in the base,
//! which has it as it was when this device last published it.

use std::path::Path;

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_content::{Base, Bases, Catalog, Kind, Library};
use countdown_model::query::ShareView;
use countdown_model::{Hash, Refusal, Scope, SharePath};

use super::excludes::Rules;
use super::wording::{Entries, deepest, folders_above, named};
use crate::commands::scope::{Contents, as_owner};
use crate::context::Context;
use crate::input::Selection;

/// How many earlier versions are searched for a file that this device has never published.
const VERSIONS_SEARCHED: usize = 16;

/// A new version, and the one that it would replace.
pub(super) struct Candidate<'a> {
    pub share: &'a ShareView,
    /// The newest version, if this device has it.
    pub newest: Option<&'a Catalog>,
    pub is_by_another: bool,
    pub root: Hash,
    /// Absolute.
    pub folder: &'a Path,
    pub is_watched: bool,
    /// The part of it that was read from the folder.
    pub scope: &'a Scope,
    pub rules: &'a Rules,
}

/// Marks the refusal of a watch whose device has gone on in another folder.
#[derive(Debug)]
pub(super) struct Moved;

/// What one path's change would be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Change {
    Safe,
    Revert,
    /// It adds a name that may be new, or may have been deleted.
    Unknown,
}

impl Candidate<'_> {
    pub async fn require_no_exposure(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
    ) -> Result<()> {
        if self.rules.doubts.is_empty() {
            return Ok(());
        }
        // If that cannot be listed, every name is new.
        let newest = self.newest_entries(context, client).await.ok().flatten().unwrap_or_default();
        let mine = library.unbound_catalog(&self.share.name, self.root)?.entries(self.scope)?;
        Ok(self.rules.doubts.require_no_exposure(self.share, self.folder, &mine, &newest)?)
    }

    pub async fn require_no_revert(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        bases: &Bases,
    ) -> Result<()> {
        // A person who runs `share` may go on from the device's last version in any folder.
        let folder = (self.is_watched || self.is_by_another).then_some(self.folder);
        if self.has_seen_all(bases, folder) {
            return Ok(());
        }
        let ShareView { name, publisher, .. } = self.share;
        let Some(mut newest) = self.newest_entries(context, client).await? else { return Ok(()) };
        let mine = library.unbound_catalog(name, self.root)?.entries(self.scope)?;
        // A folder on the way may take the place of a file that the scope does not show.
        for path in mine.keys().filter(|path| !self.scope.covers(path)) {
            let kind = self.newest.map(|newest| newest.kind_of(path)).transpose()?.flatten();
            newest.extend(kind.map(|kind| (path.clone(), kind)));
        }
        let changed = self.changed(&mine, &newest);
        let having = |wanted: Change, base: Option<&Base>| -> Vec<SharePath> {
            let is_wanted = |path: &&&SharePath| self.judge(path, &mine, &newest, base) == wanted;
            changed.iter().filter(is_wanted).map(|path| (*path).clone()).collect()
        };
        let base = bases.of(folder);
        let mut reverted = having(Change::Revert, base.as_ref());
        if reverted.is_empty() {
            let unknown = having(Change::Unknown, base.as_ref());
            let files = unknown.iter().map(|it| (it, &mine[it])).filter(|it| !it.1.is_folder());
            reverted = self.published_before(context, client, &Vec::from_iter(files)).await?;
        }
        if reverted.is_empty() {
            return Ok(());
        }
        let undone = format!(
            "nothing was published, as this folder would undo changes to {} in the newest version of \
             `{name}`",
            named(&deepest(reverted))
        );
        let device = bases.of(None).filter(|_| self.is_watched && base.is_some());
        let is_own_work = |path: &&SharePath| {
            let by = |base: &Option<Base>| self.judge(path, &mine, &newest, base.as_ref());
            (by(&base), by(&device)) == (Change::Revert, Change::Safe)
        };
        if changed.iter().any(is_own_work) {
            let why = format!(
                "{undone}, which this device published from another folder; watch that one, or go \
                 back to this one by sharing it once without --watch"
            );
            return Err(anyhow::Error::from(Refusal::BadInput(why)).context(Moved));
        }
        bail!(Refusal::BadInput(format!(
            "{undone}, from `{publisher}`, which this device has not published as it is there; share \
             an exact copy of that before you change it, share only your own work with --path, or \
             add --allow-revert"
        )))
    }

    /// Whether the newest version came whole from `folder`, or was replaced by one that did before
    /// the group was restored.
    fn has_seen_all(&self, bases: &Bases, folder: Option<&Path>) -> bool {
        bases.in_step_after(folder).is_some_and(|follows| {
            !self.is_by_another
                || (self.share.unconfirmed.is_some() && follows >= self.share.number)
        })
    }

    /// The paths that differ, but for those that the excludes account for.
    fn changed<'e>(&self, mine: &'e Entries, newest: &'e Entries) -> Vec<&'e SharePath> {
        let earlier_excludes = self.rules.earlier();
        let all = newest.iter().chain(mine.iter().filter(|(it, _)| !newest.contains_key(*it)));
        let is_changed = |(path, kind): &(&SharePath, &Kind)| {
            let (own, theirs) = (mine.get(*path), newest.get(*path));
            let excludes = if own.is_some() { &earlier_excludes } else { &*self.rules.excludes };
            let is_a_new_way = theirs.is_none() && !self.scope.covers(path);
            let is_no_change = path.is_root() || is_same(own, theirs) || is_a_new_way;
            !is_no_change && !excludes.hide(path, kind.is_folder())
        };
        all.filter(is_changed).map(|(path, _)| path).collect()
    }

    /// `path` differs between `mine` and `newest`.
    fn judge(
        &self,
        path: &SharePath,
        mine: &Entries,
        newest: &Entries,
        base: Option<&Base>,
    ) -> Change {
        let theirs = newest.get(path);
        match base.and_then(|base| base.seen_at(path)) {
            Some(seen) if is_same(seen.as_ref(), theirs) => return Change::Safe,
            None if theirs.is_none() => {}
            _ => return Change::Revert,
        }
        let Some((above, folder)) = folders_above(path).find_map(|it| newest.get_key_value(&it))
        else {
            return Change::Unknown;
        };
        // Deleting a file dates the nearest folder that is left.
        let is_later = mine.get(path).and_then(Kind::modified) > folder.modified();
        match is_later {
            // It lies in a path that was asked for by name, and that the share lacks altogether.
            _ if !self.scope.covers(above) => Change::Safe,
            true => Change::Unknown,
            false => Change::Revert,
        }
    }

    /// `None` if no peer is left that holds the newest version, so that there is nothing to undo.
    async fn newest_entries(&self, context: &Context, client: &Client) -> Result<Option<Entries>> {
        let ShareView { name, publisher, owners, newest, .. } = self.share;
        let list = async |newest: &Contents| newest.entries(self.scope).await;
        let (root, everything) = (Some(newest.root), Selection::default());
        let error = match as_owner(context, client, name, root, &everything, list).await {
            Ok(entries) => return Ok(Some(entries)),
            Err(error) => error,
        };
        let kept = client.kept_versions(name.clone()).await?;
        let is_mirrored = kept.iter().any(|it| it.root == newest.root && it.mirrors > 0);
        let is_unheld = matches!(error.downcast_ref(), Some(Refusal::Unavailable(_)));
        if is_unheld && !is_mirrored && !owners.contains(publisher) {
            return Ok(None);
        }
        bail!(Refusal::Unavailable(format!(
            "cannot compare this folder with the newest version of `{name}`, which `{publisher}` \
             published ({error}); --allow-revert replaces that version unseen"
        )))
    }

    /// Those of `files` whose bytes a recent version had, as after a copy that kept no dates.
    async fn published_before(
        &self,
        context: &Context,
        client: &Client,
        files: &[(&SharePath, &Kind)],
    ) -> Result<Vec<SharePath>> {
        if files.is_empty() {
            return Ok(Vec::new());
        }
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

impl std::fmt::Display for Moved {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the share has moved")
    }
}

/// Times do not count, as many a copy loses them. Versions before release 0.3 have no modes.
fn is_same(one: Option<&Kind>, other: Option<&Kind>) -> bool {
    match (one, other) {
        (Some(Kind::File(one)), Some(Kind::File(other))) => {
            let [one_has, other_has] = [one, other].map(|it| it.attributes);
            let lacks_a_mode = one_has.modified.is_none() || other_has.modified.is_none();
            one.content() == other.content()
                && (lacks_a_mode || one_has.executable == other_has.executable)
        }
        (Some(Kind::Link(one)), Some(Kind::Link(other))) => one.target() == other.target(),
        (Some(Kind::Folder(_)), Some(Kind::Folder(_))) | (None, None) => true,
        _ => false,
    }
}
