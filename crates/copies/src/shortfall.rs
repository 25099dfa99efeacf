//! The ways in which a copy can differ from its version although every fetch has succeeded.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use countdown_content::Link;
use countdown_model::words::quoted;
use countdown_model::{Frames, Refusal, Scope, SharePath, escape};
use rustix::fs::{OFlags, readlinkat};

use super::Existing;
use super::destination::Destination;
use super::folding::{ignores_case, look_alike};
use super::guard::Guard;
use super::marks::{Identity, Mark};
use super::working::open_in;
use crate::Inventory;

/// What a copy lacks of its version. Everything else has arrived.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Shortfall {
    /// Names that hold something which the copy did not write, and which was left as it is.
    pub in_the_way: Vec<SharePath>,
    /// Files of the copy that the version no longer has, and that stay while they are open for writing.
    pub still_open: Vec<SharePath>,
    /// Groups of names that the destination's disk takes for one. None of them was written.
    pub clashes: Vec<Vec<SharePath>>,
    /// Links that were not made, each with its target, which lies outside the paths that are fetched.
    pub dead_links: Vec<(SharePath, String)>,
    /// Paths and frames that the version does not have, as they are typed. The copy keeps what it
    /// has there, since a holder cannot tell that they were not just renamed.
    pub absent: Vec<String>,
    /// Whether one of those was asked for by name, or the version has nothing else to fetch.
    pub needs_absent: bool,
}

/// The paths that were asked for, and those that the capability covers. A copy has what both do.
#[derive(Clone)]
pub(super) struct Scopes {
    pub asked: Scope,
    pub held: Scope,
}

impl Shortfall {
    /// Fails, with the cause, unless the copy is complete.
    pub fn check(&self) -> Result<(), Refusal> {
        let others = |count: usize| match count {
            1 => String::new(),
            count => format!(" (and {} more)", count - 1),
        };
        if let Some(path) = self.in_the_way.first() {
            return Err(Refusal::BadInput(format!(
                "`{path}`{} in the destination is not as the copy left it, or is open for writing, so it \
                 stays; move it away, or overwrite it with `--replace --path {}` and no other path, or \
                 add --adopt if this is a copy that was moved or has lost its record",
                others(self.in_the_way.len()),
                quoted(path.as_str())
            )));
        }
        if let Some(path) = self.still_open.first() {
            return Err(Refusal::BadInput(format!(
                "`{path}`{} has left the share, but a program has it open for writing, so it stays; \
                 close it, and the next update deletes it",
                others(self.still_open.len())
            )));
        }
        if let Some([one, other, ..]) = self.clashes.first().map(Vec::as_slice) {
            return Err(Refusal::BadInput(format!(
                "`{one}` and `{other}`{} are one name on the destination's disk, which ignores case, \
                 so neither was written; choose a destination on another disk",
                others(self.clashes.len())
            )));
        }
        if let Some(item) = self.absent.first().filter(|_| self.needs_absent) {
            return Err(Refusal::NoSuchName(format!(
                "`{item}`{} is not in this version of the share; if it was renamed, ask for a \
                 capability for its new name",
                others(self.absent.len())
            )));
        }
        let Some((link, target)) = self.dead_links.first() else { return Ok(()) };
        Err(Refusal::NoSuchName(format!(
            "`{link}`{} is a link to `{}`, which is outside the paths that are fetched, so it was \
             not made; add that path to --path, or ask for a capability that covers it",
            others(self.dead_links.len()),
            escape(target)
        )))
    }
}

impl Scopes {
    pub fn cover(&self, path: &SharePath) -> bool {
        self.asked.covers(path) && self.held.covers(path)
    }

    /// Each path that is an item of one scope and covered by the other, and likewise the frames.
    fn items(&self) -> (BTreeSet<&SharePath>, Vec<Vec<&Frames>>) {
        let (mut paths, mut sequences) = (BTreeSet::new(), Vec::new());
        for (one, other) in [(&self.asked, &self.held), (&self.held, &self.asked)] {
            paths.extend(one.paths().iter().filter(|it| other.covers(it)));
            let is_shared = |range: &&Frames| !other.clip(range).is_empty();
            sequences.extend(
                one.sequences().flat_map(by_padding).filter(|ranges| ranges.iter().any(is_shared)),
            );
        }
        (paths, sequences)
    }

    /// Fails if a frame was asked for that the capability does not cover.
    pub fn require_frames(&self) -> Result<(), Refusal> {
        for range in self.asked.frames() {
            let mut parts = self.held.clip(range);
            parts.sort_by_key(|part| part.first);
            let first_lacking = parts.iter().fold(u64::from(range.first), |next, part| {
                if u64::from(part.first) <= next {
                    next.max(u64::from(part.last) + 1)
                } else {
                    next
                }
            });
            if first_lacking <= range.last.into() {
                return Err(Refusal::NoSuchName(format!(
                    "`{}` is not among this capability's frames; narrow --path, or ask for a \
                     capability that covers it",
                    range.path(first_lacking as u32)?
                )));
            }
        }
        Ok(())
    }

    /// The folders whose entries show which of the items exist.
    pub fn parents(&self) -> BTreeSet<SharePath> {
        let (paths, sequences) = self.items();
        let above = paths.into_iter().filter_map(SharePath::parent);
        above.chain(sequences.iter().map(|ranges| ranges[0].folder.clone())).collect()
    }

    /// The items that match none of `names`, and the shortfall that this makes.
    pub fn absent<'a>(
        &self,
        names: impl Iterator<Item = &'a SharePath>,
    ) -> Result<(Vec<Scope>, Shortfall), Refusal> {
        let (mut paths, sequences) = self.items();
        let mut has_some = paths.remove(&SharePath::root());
        let mut by_folder = BTreeMap::<_, Vec<_>>::new();
        sequences.into_iter().for_each(|it| by_folder.entry(&it[0].folder).or_default().push(it));
        for path in names.filter(|path| self.cover(path)) {
            has_some = true;
            paths.remove(path);
            if let Some(sequences) = path.parent().and_then(|it| by_folder.get_mut(&it)) {
                sequences.retain(|all| all.iter().all(|it| it.number_of(path.name()).is_none()));
            }
        }
        let paths = paths.into_iter().map(|path| Scope::new(vec![path.clone()], Vec::new()));
        let frames = by_folder.into_values().flatten();
        let frames =
            frames.map(|ranges| Scope::new(Vec::new(), ranges.into_iter().cloned().collect()));
        let absent = paths.chain(frames).collect::<Result<Vec<_>, _>>()?;
        let was_asked = |item: &Scope| {
            item.paths().iter().any(|it| self.asked.paths().contains(it))
                || item.frames().iter().any(|it| self.asked.frames().contains(it))
        };
        let mut typed: Vec<_> = absent.iter().filter_map(|item| item.items().next()).collect();
        typed.dedup();
        let needs_absent = !has_some || absent.iter().any(was_asked);
        Ok((absent, Shortfall { absent: typed, needs_absent, ..Shortfall::default() }))
    }
}

impl Destination {
    /// The groups of `paths` that would be one name here.
    pub(super) fn clashes<'a>(
        &self,
        paths: impl Iterator<Item = &'a SharePath>,
    ) -> Vec<Vec<SharePath>> {
        let (mut groups, mut answers) = (look_alike(paths), BTreeMap::new());
        let is_blind = |folder: &SharePath| {
            let mut upwards = std::iter::successors(Some(folder.clone()), SharePath::parent);
            let nearest = upwards.find_map(|it| self.existing_folder(&it).ok()?);
            nearest.is_some_and(|folder| ignores_case(&folder, true).unwrap_or(false))
        };
        groups.retain(|it| {
            *answers.entry(it[0].parent().unwrap_or_default()).or_insert_with_key(is_blind)
        });
        groups.sort();
        groups
    }

    /// Marks the folders of `inventory`. Takes out of it all that is at or below a name that is
    /// `barred`, or a folder's or link's name that holds something of the user's. Files are looked at
    /// later, on many threads.
    pub(super) fn skip_taken_names(
        &self,
        guard: &Guard,
        inventory: &mut Inventory,
        mut barred: BTreeSet<SharePath>,
    ) -> Result<(), Refusal> {
        let folders = all_folders(inventory).into_iter().skip(1).map(|path| (path, None));
        let links = inventory.links.iter().map(|(path, link)| (path.clone(), Some(link)));
        for (path, link) in folders.chain(links) {
            if path.lineage().any(|above| barred.contains(above)) {
                continue;
            }
            let is_free = self.is_free(guard, &path, link).map_err(|it| self.refusal(&path, it));
            if self.excuse_early(&path.parent().unwrap_or_default(), is_free)? != Some(true) {
                barred.insert(path);
            }
        }
        let is_free = |path: &SharePath| !path.lineage().any(|above| barred.contains(above));
        inventory.files.retain(|(path, _)| is_free(path));
        inventory.links.retain(|(path, _)| is_free(path));
        inventory.dates.retain(|(path, _)| is_free(path));
        inventory.spellings.retain(|path, _| is_free(path));
        inventory.folders.retain(is_free);
        Ok(())
    }

    /// Whether `path` can become `link`, or else a folder. A download that replaces nothing
    /// refuses later, with a message of its own.
    fn is_free(&self, guard: &Guard, path: &SharePath, link: Option<&Link>) -> io::Result<bool> {
        let (name, may_replace) = (self.spelled(path), self.existing == Existing::Replace);
        let above = self.existing_folder(&path.parent().unwrap_or_default())?;
        if let Some(link) = link {
            let Some(above) = above.filter(|_| may_replace) else { return Ok(true) };
            let target = readlinkat(&above, name, Vec::new());
            return Ok(target.is_ok_and(|it| it.as_bytes() == link.target().as_bytes())
                || guard.may_replace(&above, name, path)?);
        }
        let there = || match above.as_ref().map(|above| open_in(above, name, OFlags::PATH)) {
            Some(Err(error)) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            there => there.transpose(),
        };
        let is_free = match (&above, there()?) {
            (Some(above), Some(_)) => may_replace && guard.may_become_folder(above, name, path)?,
            _ => true,
        };
        if is_free {
            guard.mark(path, Mark::FOLDER.intended());
            return Ok(true);
        }
        match there()? {
            Some(folder) if folder.metadata()?.is_dir() => {
                guard.on_found(path, Mark::FOLDER, Identity::of(&folder)?);
                Ok(true)
            }
            _ => Ok(!may_replace),
        }
    }
}

/// Parts the ranges of `family` into sequences that are padded differently.
fn by_padding(family: Vec<&Frames>) -> Vec<Vec<&Frames>> {
    let is_negative = |range: &Frames| range.prefix.ends_with('-');
    let widths =
        BTreeSet::from_iter(family.iter().filter(|it| !is_negative(it)).map(|it| it.width));
    // The sign of a negative frame may count as one of its digits.
    let fits = |it: &Frames, width: u8| {
        it.width == width || (is_negative(it) && width.checked_sub(1) == Some(it.width))
    };
    let of_width = |width: &u8| family.iter().copied().filter(|it| fits(it, *width)).collect();
    let others = family.iter().copied().filter(|it| !widths.iter().any(|width| fits(it, *width)));
    let others = Some(Vec::from_iter(others)).filter(|others| !others.is_empty());
    widths.iter().map(of_width).chain(others).collect()
}

/// [`folders_of`], and the empty ones.
pub(super) fn all_folders(inventory: &Inventory) -> BTreeSet<SharePath> {
    folders_of(inventory).into_iter().chain(inventory.folders.iter().cloned()).collect()
}

/// Every folder that holds a name from `inventory`, or lies on the way to one.
pub(crate) fn folders_of(inventory: &Inventory) -> Vec<SharePath> {
    let mut folders = BTreeSet::from([SharePath::root()]);
    for path in inventory.paths() {
        let mut above = path.parent();
        while let Some(folder) = above.filter(|folder| !folders.contains(folder)) {
            above = folder.parent();
            folders.insert(folder);
        }
    }
    folders.into_iter().collect()
}
