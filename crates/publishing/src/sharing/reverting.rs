//! Makes a version in which some paths are as an earlier version had them. It reads no folder.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use countdown_content::store::{Held, Row, Run, Target};
use countdown_content::{Catalog, Difference, Kind, LibraryError, Next};
use countdown_model::command::Version;
use countdown_model::history::{self, How, What};
use countdown_model::{Hash, Name, Refusal, Scope, SharePath};

use super::reading::{Builder, OpenFolder};
use crate::base::{Change, Merge, State};
use crate::{Excludes, Sharing};

/// What to put back, and what must stay as it is.
pub struct Reverting<'a> {
    pub scope: &'a Scope,
    /// Whether to delete what the earlier version lacks.
    pub deletes: bool,
    pub excludes: &'a Excludes,
    /// Further paths that are withheld, with all below them.
    pub withheld: &'a BTreeSet<SharePath>,
}

/// How the newest version must change.
#[derive(Default)]
pub struct Reversal {
    steps: BTreeMap<SharePath, Step>,
    /// What the earlier version lacks, and stays.
    pub later: Vec<SharePath>,
    /// What the excludes keep as it is.
    pub left_out: Vec<SharePath>,
    /// What has the name of something that is to come back, and may not be deleted. Make no version then.
    pub in_the_way: BTreeSet<SharePath>,
}

struct Step {
    from: Option<Kind>,
    to: Option<Kind>,
    spelled: String,
}

impl Reverting<'_> {
    pub fn plan(&self, newest: &Catalog, earlier: &Catalog) -> Result<Reversal, LibraryError> {
        let mut plan = Reversal::default();
        // The folders that the newest version lacks, and that come back only for what is in them.
        let mut on_the_way = BTreeMap::new();
        earlier.differences_from(
            Some(newest),
            |Difference { path, from, to, spelled, .. }| {
                let to = to.filter(|it| self.scope.shows(&path, it.is_folder()));
                let step = Step { from, to, spelled: spelled.into() };
                let enters = step.is_of_a_folder() && self.scope.shows(&path, true);
                let next = if enters { Next::Enter } else { Next::Skip };
                let Some(kind) = step.to.as_ref().or(step.from.as_ref()) else { return Next::Skip };
                if step.from.iter().chain(&step.to).filter(|it| it.is_folder()).count() == 2 {
                    return next;
                }
                if !self.covers(&path, kind) {
                    on_the_way.extend(step.to.is_some().then_some((path, step)));
                    return next;
                }
                let may_delete = step.from.iter().all(|it| self.deletes && self.covers(&path, it));
                if step.to.is_none() && !may_delete {
                    plan.later.push(path);
                } else if self.bars(&path, kind) {
                    plan.left_out.push(path);
                } else if step.is_of_a_folder() && !may_delete {
                    plan.in_the_way.insert(path);
                } else {
                    plan.steps.insert(path, step);
                    return next;
                }
                Next::Skip
            },
        )?;
        let coming = plan.steps.iter().filter(|it| it.1.to.is_some()).flat_map(|it| above(it.0));
        for path in BTreeSet::from_iter(coming) {
            match on_the_way.remove(&path) {
                Some(Step { from: Some(_), .. }) => _ = plan.in_the_way.insert(path),
                step => plan.steps.extend(step.map(|it| (path, it))),
            }
        }
        // A folder stays for a file in it that may not go.
        for path in plan.left_out.iter().flat_map(above) {
            match plan.steps.get(&path).filter(|it| it.from.iter().any(Kind::is_folder)) {
                Some(Step { to: None, .. }) => _ = plan.steps.remove(&path),
                Some(_) => _ = plan.in_the_way.insert(path),
                None => {}
            }
        }
        Ok(plan)
    }

    fn covers(&self, path: &SharePath, kind: &Kind) -> bool {
        if kind.is_folder() { self.scope.covers_all(path) } else { self.scope.covers(path) }
    }

    /// The ignore file changes only together with the excludes, which is for `share` to do.
    fn bars(&self, path: &SharePath, kind: &Kind) -> bool {
        path.as_str() == Excludes::FILE
            || self.excludes.hide(path, kind.is_folder())
            || self.excludes.withheld_as(path.as_str()).is_some()
            || above(path).chain([path.clone()]).any(|it| self.withheld.contains(&it))
    }
}

impl Step {
    fn is_of_a_folder(&self) -> bool {
        self.from.iter().chain(&self.to).any(Kind::is_folder)
    }
}

impl Reversal {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    /// What comes back at each path.
    pub fn restored(&self) -> impl Iterator<Item = (&SharePath, &Kind)> {
        self.steps.iter().filter_map(|(path, it)| Some((path, it.to.as_ref()?)))
    }

    /// The paths that are links no more.
    pub fn deleted_links(&self) -> Vec<SharePath> {
        let is_link = |it: &Option<Kind>| matches!(it, Some(Kind::Link(_)));
        let deleted = self.steps.iter().filter(|(_, it)| is_link(&it.from) && !is_link(&it.to));
        deleted.map(|it| it.0.clone()).collect()
    }

    /// Its changes, for their traces.
    pub fn merge(&self) -> Merge {
        let change = |(path, step): (&SharePath, &Step)| {
            let [from, to] = [&step.from, &step.to].map(|it| it.as_ref().map(State::of));
            Change::forced(path.clone(), from, to)
        };
        Merge { changes: self.steps.iter().map(change).collect(), ..Merge::default() }
    }

    /// Its changes as a log has them, where a folder stands only for itself if it is empty.
    pub fn listed(&self) -> Vec<history::Change> {
        let parents = BTreeSet::from_iter(self.steps.keys().filter_map(SharePath::parent));
        let mut listed = Vec::new();
        for (path, step) in &self.steps {
            let sides = match step.from.as_ref().zip(step.to.as_ref()) {
                Some(_) if !step.is_of_a_folder() => vec![(How::Changed, &step.to)],
                _ => vec![(How::Deleted, &step.from), (How::Added, &step.to)],
            };
            for (how, kind) in sides {
                let what = match kind {
                    Some(Kind::File(file)) => What::File { bytes: file.size },
                    Some(Kind::Link(_)) => What::Link,
                    Some(_) if !parents.contains(path) => What::Folder { files: 0, bytes: 0 },
                    _ => continue,
                };
                listed.push(history::Change { path: path.clone(), how, what });
            }
        }
        listed
    }

    /// The folders that have to be made anew, each with all but the others of them.
    fn folders(
        &self,
        newest: &Catalog,
        earlier: &Catalog,
    ) -> Result<BTreeMap<SharePath, OpenFolder>, LibraryError> {
        let stays_a_folder = |path: &SharePath| {
            self.steps.get(path).is_none_or(|it| it.to.iter().any(Kind::is_folder))
        };
        let lineages = self.steps.keys().flat_map(|path| above(path).chain([path.clone()]));
        let open = BTreeSet::from_iter(lineages.filter(stays_a_folder));
        let mut folders = BTreeMap::new();
        for path in &open {
            let (now, then) = (newest.stored_folder(path)?, earlier.stored_folder(path)?);
            let modified = then.or(now).and_then(|it| it.folder.modified);
            let mut folder = OpenFolder { modified, ..OpenFolder::default() };
            for (row, held) in now.iter().flat_map(|it| it.folder.rows.iter().zip(&it.held)) {
                match path.join(&row.name)? {
                    child if self.steps.contains_key(&child) => {}
                    child if open.contains(&child) => {
                        folder.below.push((child, row.spelled().into()))
                    }
                    _ => folder.rows.push((row.clone(), held.clone())),
                }
            }
            folders.insert(path.clone(), folder);
        }
        for (path, Step { to, spelled, .. }) in &self.steps {
            let Some(folder) = path.parent().and_then(|it| folders.get_mut(&it)) else { continue };
            let row = |target| (Row::new(path.name(), spelled, target), Held::Nothing);
            match to {
                Some(Kind::File(file)) => folder.rows.push(row(Target::File(*file))),
                Some(Kind::Link(link)) => folder.rows.push(row(Target::Link(link.clone()))),
                Some(Kind::Folder(_)) => folder.below.push((path.clone(), spelled.clone())),
                None => {}
            }
        }
        Ok(folders)
    }
}

impl Sharing<'_> {
    /// Stores the version `newest` with the changes of `plan`, which has some. No file that comes back
    /// is served from a shared folder, since that has the later ones.
    pub fn revert(
        &self,
        name: &Name,
        plan: &Reversal,
        (newest, earlier): (Hash, &Catalog),
    ) -> Result<Version, LibraryError> {
        let share_dir = self.library.layout().share_dir(name);
        let run = Run::start(self.library, name, &share_dir.dir)?;
        let Some(base) = run.version(newest).filter(|it| !it.is_in_format_1()) else {
            let why =
                format!("an early release stored the newest version; share `{name}` again first");
            return Err(Refusal::BadInput(why).into());
        };
        let folders = plan.folders(&self.library.unbound_catalog(name, newest)?, earlier)?;
        let mut builder = Builder::new(&run.share_dir, self.library.key())?;
        let top = builder.store(folders.into_iter().collect(), Some(&base))?;
        run.finish(builder.writer, top.root, top.address)?;
        let totals = top.address.stored().1;
        Ok(Version { root: top.root, files: totals.files, bytes: totals.bytes })
    }
}

fn above(path: &SharePath) -> impl Iterator<Item = SharePath> + use<> {
    successors(path.parent(), SharePath::parent)
}
