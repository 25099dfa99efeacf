//! Refuses a version that would undo work that its folder has not seen, or expose what was left out.
//!
//! Each path is compared three ways: in the new version, in the share's newest, and in the base,
//! which has it as it was when this folder last published it. What passes is then looked up in the
//! share's earlier versions.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_content::{Base, Bases, Catalog, Kind, Library, Modified, Unread};
use countdown_model::query::ShareView;
use countdown_model::{Hash, Name, Refusal, Scope, SharePath};

use super::excludes::Rules;
use super::history::{Findings, History, Horizon, Suspect, Suspicion, Unseen};
use super::wording::{Entries, deepest, folders_above, named};
use crate::commands::scope::{Contents, as_owner};
use crate::context::Context;
use crate::input::{Selection, shown};

/// A new version, and the one that it would replace.
pub(super) struct Candidate<'a> {
    pub share: &'a ShareView,
    /// The newest version, if this device has it.
    pub newest: Option<&'a Catalog>,
    /// This device.
    pub myself: &'a Name,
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
        let ShareView { name, publisher, .. } = self.share;
        self.require_own_deletions(library, bases)?;
        // A person who runs `share` may go on from the device's own work in any folder.
        let is_own_work = !self.is_by_another() && self.follows_own(bases);
        let may_switch = is_own_work && !self.is_watched && !bases.is_overtaken(self.folder);
        let folder = (!may_switch).then_some(self.folder);
        let has_seen_all = self.follows_own(bases) && bases.is_in_step(folder);
        let unread = Unread::of(bases, self.folder, self.scope);
        let may_undo_a_job = unread.as_ref().is_some_and(|it| it.may_undo(bases.has_jobs_work()));
        if has_seen_all && !self.rules.may_end_some && !may_undo_a_job {
            return Ok(());
        }
        let Some(mut newest) = self.newest_entries(context, client).await? else { return Ok(()) };
        let mine = library.unbound_catalog(name, self.root)?.entries(self.scope)?;
        // A folder on the way may take the place of a file that the scope does not show.
        for path in mine.keys().filter(|path| !self.scope.covers(path)) {
            let kind = self.newest.map(|newest| newest.kind_of(path)).transpose()?.flatten();
            newest.extend(kind.map(|kind| (path.clone(), kind)));
        }
        let (mut changed, returning) = self.changed(&mine, &newest);
        let mut reverted = unread.as_ref().map_or(Vec::new(), |it| it.undone(&changed, &mine));
        changed.retain(|_| !has_seen_all);
        let base = bases.of(folder);
        let is_a_retake = |path: &SharePath| {
            let states = [mine.get(path), newest.get(path)];
            unread.as_ref().is_some_and(|it| it.is_a_retake(path, states, &base))
        };
        let judge = |path: &SharePath| match self.judge(path, &mine, &newest, base.as_ref()) {
            Change::Revert if is_a_retake(path) => Change::Safe,
            change => change,
        };
        let having = |wanted: Change| {
            let is_wanted = |path: &&SharePath| {
                // With no other publisher, nobody can have deleted a name that was never read.
                let is_unread = || base.as_ref().is_some_and(|it| it.seen_at(path).is_none());
                let is_new =
                    is_own_work && bases.is_all_own() && !newest.contains_key(*path) && is_unread();
                !is_new && judge(path) == wanted
            };
            Vec::from_iter(changed.iter().copied().filter(is_wanted))
        };
        reverted.extend(having(Change::Revert).into_iter().cloned());
        reverted.sort();
        reverted.dedup();
        let mut fetched = Vec::new();
        if reverted.is_empty() && !(changed.is_empty() && returning.is_empty()) {
            let history = History::of(client, self.share, self.myself, bases.last()).await?;
            let horizon = Horizon {
                base: base.as_ref().map(Base::root),
                is_part: !self.scope.covers(&SharePath::root()),
                known_since: bases.known_since(self.folder),
                rejoined_at: self.rules.rejoined_at(),
            };
            for (suspicion, paths) in [
                (Suspicion::Deleted, having(Change::Unknown)),
                (Suspicion::TakenBack, having(Change::Safe)),
                (Suspicion::Stale, returning),
            ] {
                let all = paths.into_iter().map(|path| Suspect { path, own: mine.get(path) });
                let has_folder = |it: &Suspect| {
                    [it.own, newest.get(it.path)].into_iter().flatten().any(Kind::is_folder)
                };
                let suspects = all.filter(|it| !has_folder(it)).collect();
                let Findings { undone, doubtful } =
                    history.search((context, client), suspicion, suspects, horizon).await;
                if let (Suspicion::TakenBack, Some((unseen, paths)), Some(base)) =
                    (suspicion, doubtful, &base)
                {
                    fetched = paths;
                    fetched.retain(|path| {
                        let own = || mine.get(path).and_then(Kind::file);
                        let was_pruned = || own().is_some_and(|it| bases.was_pruned(path, &it));
                        self.may_be_fetched(path, (unseen, was_pruned), &newest, base)
                    });
                }
                if suspicion == Suspicion::Stale && !undone.is_empty() {
                    bail!(Refusal::BadInput(format!(
                        "nothing was published, as another owner changed {} before `{name}` left it \
                         out, and this folder has something else; copy that owner's here, or add \
                         --allow-revert",
                        named(&undone)
                    )));
                }
                reverted.extend(undone);
            }
        }
        if reverted.is_empty() && !fetched.is_empty() {
            bail!(Refusal::BadInput(format!(
                "nothing was published, as another owner may have taken {} back from `{name}`: that \
                 was copied into this folder, and the versions that would tell are pruned or on no \
                 running peer; `touch` what should be published, or name it with --path",
                named(&fetched)
            )));
        }
        if reverted.is_empty() {
            return Ok(());
        }
        let undone = format!(
            "nothing was published, as this folder would undo changes to {} in the newest version of \
             `{name}`",
            named(&deepest(reverted))
        );
        // A folder that is overtaken was not left: it lacks work, and its watch waits for that.
        let is_left = bases.known_since(self.folder).is_some() && !bases.is_overtaken(self.folder);
        let device = bases.of(None).filter(|_| self.is_watched && is_left);
        let is_from_elsewhere = |path: &&SharePath| {
            let by = |base: &Option<Base>| self.judge(path, &mine, &newest, base.as_ref());
            (by(&base), by(&device)) == (Change::Revert, Change::Safe)
        };
        if changed.iter().any(is_from_elsewhere) {
            let why = format!(
                "{undone}, which this device published from another folder; watch that one, or go \
                 back to this one by sharing it once without --watch"
            );
            return Err(anyhow::Error::from(Refusal::BadInput(why)).context(Moved));
        }
        bail!(Refusal::BadInput(format!(
            "{undone}, from `{publisher}`; make this folder an exact copy of that and share it before \
             you change it, share only your own work with --path, or add --allow-revert"
        )))
    }

    /// A path that is named and missing is deleted. That is a slip if another folder published it.
    fn require_own_deletions(&self, library: &Library, bases: &Bases) -> Result<()> {
        // A watch names each file that has gone.
        if self.is_watched && bases.known_since(self.folder).is_some() {
            return Ok(());
        }
        let mine = library.unbound_catalog(&self.share.name, self.root)?;
        let Some(newest) = self.newest else { return Ok(()) };
        for item in self.scope.apart() {
            let is_on_disk =
                |it: &SharePath| self.folder.join(it.as_str()).symlink_metadata().is_ok();
            if !item.paths().iter().any(is_on_disk)
                && let Some(missing) = mine.first_unmatched(&item)?
                && newest.first_unmatched(&item)?.is_none()
                && let Some(source) = bases.other_source(self.folder, &item)
            {
                bail!(Refusal::BadInput(format!(
                    "nothing was published, as this folder has no `{missing}`, which this device \
                     published from `{}`; check the folder and --path, or delete it with --allow-revert",
                    shown(&source)
                )));
            }
        }
        Ok(())
    }

    fn is_by_another(&self) -> bool {
        self.share.publisher != *self.myself
    }

    /// Whether the newest version is the last that this home knows to have published, or was replaced
    /// by that before the group was restored. The publisher's name does not tell: a home can go back.
    fn follows_own(&self, bases: &Bases) -> bool {
        bases.last().is_some_and(|(root, follows)| {
            root == self.share.newest.root
                || (self.share.unconfirmed.is_some() && follows >= self.share.number)
        })
    }

    /// The paths that differ, and apart from them those that were excluded until now. Those that are
    /// excluded from now on are in neither.
    fn changed<'e>(
        &self,
        mine: &'e Entries,
        newest: &'e Entries,
    ) -> (Vec<&'e SharePath>, Vec<&'e SharePath>) {
        let earlier_excludes = self.rules.earlier();
        let (mut changed, mut returning) = (Vec::new(), Vec::new());
        let added = mine.iter().filter(|(it, _)| !newest.contains_key(*it));
        for (path, kind) in newest.iter().chain(added) {
            let (own, theirs) = (mine.get(path), newest.get(path));
            let is_a_new_way = theirs.is_none() && !self.scope.covers(path);
            if path.is_root() || Kind::are_same(own, theirs) || is_a_new_way {
                continue;
            }
            let excludes = if own.is_some() { &earlier_excludes } else { &*self.rules.excludes };
            if !excludes.hide(path, kind.is_folder()) {
                changed.push(path);
            } else if own.is_some() {
                returning.push(path);
            }
        }
        (changed, returning)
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
            Some(seen) if Kind::are_same(seen.as_ref(), theirs) => return Change::Safe,
            None if theirs.is_none() => {}
            _ => return Change::Revert,
        }
        let Some((above, folder)) = folders_above(path).find_map(|it| newest.get_key_value(&it))
        else {
            return Change::Unknown;
        };
        // Deleting a file dates the nearest folder that is left.
        let is_later = mine.get(path).and_then(Kind::modified) > folder.modified();
        // It lies in a path that was asked for by name, and that the share lacks altogether.
        let is_named = !self.scope.covers(above);
        if is_later || is_named { Change::Unknown } else { Change::Revert }
    }

    /// Whether the file at `path` may be a copy from `unseen`, which another owner then took back.
    fn may_be_fetched(
        &self,
        path: &SharePath,
        (unseen, was_pruned): (Unseen, impl Fn() -> bool),
        newest: &Entries,
        base: &Base,
    ) -> bool {
        let has_others = self.share.owners.len() > 1 || self.is_by_another();
        let Some(above) = folders_above(path).find(|it| newest.contains_key(it)) else {
            return false;
        };
        let is_named = !self.scope.covers(&above);
        if !has_others || is_named || self.newest.is_some_and(|it| base.has_folder_of(it, &above)) {
            return false;
        }
        let Ok(file) = self.folder.join(path.as_str()).symlink_metadata() else { return false };
        let [modified, changed] =
            [(file.mtime(), file.mtime_nsec()), (file.ctime(), file.ctime_nsec())]
                .map(|(seconds, nanoseconds)| Modified::new(seconds, nanoseconds as u32));
        let is_a_copy = file.created().map_or(changed > modified, |born| born > modified.into());
        // An older version may precede the base, unless the file has been here since then.
        let since = if unseen.is_news { modified } else { changed };
        unseen.ended.is_none_or(|ended| since <= ended) && (is_a_copy || was_pruned())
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
}

impl std::fmt::Display for Moved {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the share has moved")
    }
}
