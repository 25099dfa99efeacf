//! Makes a version of an owner's folder.

mod delivered;
mod folders_rules;
mod hash_step;
mod lag;
mod listed;
mod old_bases;
mod old_withdrawals;
mod options;
mod private;
mod proposal;
mod reading;
mod renamed;
mod reverting;
mod sole_folder;
mod syncing;
mod turning_links;
mod unstamped;

use std::collections::{BTreeSet, HashMap};
use std::path::Path;
use std::sync::Arc;

use countdown_content::store::{
    Fault, Node, Run, Scan, StoredVersion, Totals, ensure_a_pool, has_any, recent,
};
use countdown_content::{LibraryError, Loss, Progress, Wait};
use countdown_model::command::Version;
use countdown_model::{Hash, Name, Scope, SharePath};

pub use self::delivered::{Overlaid, Overlay};
pub use self::folders_rules::FoldersRules;
use self::hash_step::{Hashing, hash, require_shareable};
pub use self::lag::Had;
pub use self::listed::Listed;
pub use self::options::ShareOptions;
use self::proposal::Comparison;
pub use self::proposal::{Hold, Proposal, Publishing};
use self::reading::{Builder, Reading, Top};
pub use self::reverting::{Reversal, Reverting};
use crate::base::Merge;
use crate::disks::Disks;
use crate::{Excludes, Shared, Sharing, peaks, shrink};

impl Sharing<'_> {
    /// [`Self::share_with`] the default options.
    pub fn share(
        &self,
        name: &Name,
        folder: impl AsRef<Path>,
        progress: impl Fn(Progress) + Sync,
    ) -> Result<Shared, LibraryError> {
        self.share_with(name, folder, &ShareOptions::default(), progress)
    }

    /// Makes a version of what `folder` now holds, hashing only what is new, changed or withdrawn.
    /// An unchanged folder gives the same root again. Publish the version, then [bind](countdown_content::Library::bind) it.
    ///
    /// `progress` is called often, from many threads. Nothing in `folder` is written. After
    /// [`LibraryError::Unshareable`], the next run need not hash the other files again.
    pub fn share_with(
        &self,
        name: &Name,
        folder: impl AsRef<Path>,
        options: &ShareOptions,
        progress: impl Fn(Progress) + Sync,
    ) -> Result<Shared, LibraryError> {
        ensure_a_pool();
        let run = Run::start(self.library, name, folder.as_ref())?;
        if self.library.layout().lies_within(&run.folder) {
            return Err(LibraryError::HoldsLibrary(run.folder.to_path_buf()));
        }
        let unusable = |fault| LibraryError::unusable(&run.share_dir.dir, fault);
        let only = options.only.clone().unwrap_or_else(Scope::everything);
        let Earlier { mut comparison, newest, others } = self.start(&run, &only, options)?;
        let (newest, is_whole) = (newest.as_ref(), only.covers(&SharePath::root()));
        let hashed = Vec::from_iter(newest.into_iter().filter(|_| !is_whole).chain(&others));

        let excludes = match &options.excludes {
            Some(excludes) => excludes.clone(),
            None => Arc::new(Excludes::of(&run.folder, &[])?),
        };
        let mut scan = match &options.overlay {
            Some(overlay) => overlay.scan(&run, &excludes, newest)?,
            None => run.scan(&only, &*excludes)?,
        };
        comparison.iter().for_each(|it| it.restore_time(&mut scan));
        let private = [options.private.clone(), vec![run.share_dir.dir.clone()]].concat();
        private::require_no_folder(&run, &scan, &private)?;
        let unmatched = unmatched(&scan, &only, newest).map_err(unusable)?;
        let excluded = match newest.filter(|_| options.has_new_excludes) {
            // A run that reads all can do without the record, which may be damaged.
            Some(newest) if is_whole => excluded(newest, &excludes).unwrap_or_default(),
            Some(newest) => excluded(newest, &excludes).map_err(unusable)?,
            None => Default::default(),
        };
        let mut larger = versions_to_keep_up_with(&run, options, excluded.bytes)?;
        // A small folder that was never shared or fetched may be the wrong one, or an empty mount point.
        let is_new = is_whole && comparison.as_ref().is_some_and(|it| !it.has_base);
        if is_new
            && !larger.is_empty()
            && comparison.iter().any(|it| it.is_a_stranger(&run, &excludes))
        {
            return Err(LibraryError::Stranger);
        }
        if options.may_lose_half && !is_new {
            larger.iter_mut().for_each(|it| (it.files, it.bytes) = (0, 0));
        }
        let is_all =
            is_new || comparison.as_ref().is_none_or(|it| it.is_in_step && !it.may_keep_losses());
        let disks =
            match require_no_early_loss(&run, &mut scan, (&only, is_all), newest, &larger, options)
            {
                Err(LibraryError::Shrunk(Loss::Files { .. } | Loss::Bytes { .. })) if is_new => {
                    return Err(LibraryError::Stranger);
                }
                disks => disks?,
            };
        let Hashing { read, bytes: hashed_bytes, mut unfinished, damaged } =
            hash(&run, &mut scan, &hashed, options, &progress)?;
        private::take_out_keys(&run, &mut scan, &private);
        options.overlay.iter().for_each(|it| it.name_files(&mut scan));
        if let Some(earlier) = hashed.first().filter(|_| options.watched.is_some())
            && let Err(error) = recent::keep(&run, &mut scan, earlier, &mut unfinished)
        {
            tracing::warn!("cannot keep copies of the files that keep changing: {error}");
        }
        if let Some((watched, newest)) = options.watched.as_ref().zip(newest) {
            let mut unsettled = turning_links::unsettled((&run, &scan), newest, watched);
            unsettled.retain(|path| only.covers(path));
            leave_out(&mut scan, &unsettled);
            unfinished.extend(unsettled);
        }

        let withdrawn =
            comparison.as_ref().zip(newest).map(|it| it.0.withdrawn_outside(&only, it.1));
        let withdrawn = withdrawn.transpose().map_err(unusable)?.unwrap_or_default();
        let (mut kept, has_all) =
            (unfinished.clone(), excluded.tops.is_empty() && withdrawn.is_empty());
        kept.extend(scan.unshareable_paths(&run.folder).chain(scan.passed_over.clone()));
        if let Some(comparison) = &mut comparison {
            if options.overlay.is_none() {
                let withheld = comparison.review_outdated_texts(&scan);
                leave_out(&mut scan, &withheld);
                kept.extend(withheld.iter().cloned());
                scan.withheld.extend(withheld);
            }
            let unchanged = comparison.add_folder((&run, &scan), &kept, (&only, &excludes));
            if newest.is_none() && !unchanged.is_empty() {
                return Err(LibraryError::NoBase);
            }
            kept.extend(unchanged);
            if let Some(overlay) = &options.overlay {
                let mut unshared = comparison.unshared_among(&run, &overlay.replaced, newest);
                unshared.extend(comparison.catch_up_at(&overlay.behind));
                if !unshared.is_empty() {
                    return Err(LibraryError::Conflicts(unshared));
                }
            }
            if options.overlay.is_none() {
                comparison.hold_rotten_files((&run, &scan), &only);
                comparison.hold_a_jobs_earlier_takes();
                comparison.set_held_files_aside();
                comparison.review_losses((&run, &scan), &only, newest)?;
                comparison.add_renames((&run, &scan), &only, newest)?;
                comparison.add_superseded_files((&run, &scan), newest)?;
            }
            comparison.keep_shared_dates(&run, &mut scan, newest);
            let held = comparison.set_held_files_aside();
            if newest.is_none() && comparison.has_in_newest(&held) {
                return Err(LibraryError::NoBase);
            }
            leave_out(&mut scan, &held);
            kept.extend(comparison.put_off.union(&held).cloned());
        }
        // A run that is refused is stored too, to spare the next its hashing.
        let merged = comparison.as_ref().map(Comparison::merge);
        let mut dropped = excluded.tops;
        dropped.extend(withdrawn.iter().cloned());
        if let Some(Ok(Merge { changes, behind, .. })) = &merged {
            if newest.is_none() && !behind.is_empty() {
                return Err(LibraryError::NoBase);
            }
            kept.extend(behind.iter().cloned());
            dropped
                .extend(changes.iter().filter(|it| it.is_a_deletion()).map(|it| it.path.clone()));
            leave_out(&mut scan, behind);
        }
        let top = self.store(&run, (&scan, &only), (&kept, &dropped), newest, hashed.first())?;

        require_shareable(&mut scan, options)?;
        let merge = merged.transpose().map_err(LibraryError::Conflicts)?;
        let totals = top.address.stored().1;
        require_no_loss(&run, &scan, totals, &larger)?;
        if let Some(merge) = &merge {
            syncing::sync(&run, &scan, read.iter().chain(merge.before.keys()))?;
        }
        let proposal = comparison.zip(merge).map(|(mut comparison, merge)| {
            // A watch and a receiver choose their own paths.
            if options.watched.is_none() && options.overlay.is_none() {
                comparison.hold_outdated_items(&only, &merge);
            }
            comparison.proposal(
                merge,
                (&run, &scan, &only),
                newest,
                (top.root, has_all, excluded.leaves),
            )
        });
        let proposal = match proposal {
            Some(mut proposal) => {
                proposal.withdrawn_outside = withdrawn;
                Some(proposal.with_disks(disks))
            }
            None => disks.after_publishing().save_in(&run.share_dir).map(|()| None)?,
        };
        // Freeing a million rows takes a while.
        rayon::spawn(|| drop(others));
        let Scan { left_out, unshareable: skipped, withheld, links_on_the_way, .. } = scan;
        Ok(Shared {
            version: Version { root: top.root, files: totals.files, bytes: totals.bytes },
            left_out,
            skipped,
            withheld,
            links_on_the_way,
            unmatched,
            unfinished,
            damaged,
            hashed_bytes,
            proposal,
        })
    }

    /// Fails with [`LibraryError::NoBase`] if the run needs the newest version, and lacks it.
    fn start<'a>(
        &self,
        run: &Run,
        only: &Scope,
        options: &'a ShareOptions,
    ) -> Result<Earlier<'a>, LibraryError> {
        let (root, is_whole) = (options.newest.map(|it| it.root), only.covers(&SharePath::root()));
        let start = |publishing| Comparison::start(run, publishing, only, root);
        let mut comparison = options.publishing.as_ref().map(start).transpose()?;
        let continued = comparison.as_ref().and_then(Comparison::continued_version);
        let root = continued.or(root);
        let listed = options.publishing.as_ref().and_then(|it| it.listed.as_deref());
        // The latest run may be another folder's, or that of this device's mirror.
        let mut others = Vec::from_iter(run.latest().filter(|_| is_whole || listed.is_some()));
        let last = comparison.as_ref().and_then(|it| it.head.last);
        let is_new = |last: &Hash| others.iter().all(|it| it.root != *last);
        others.extend(last.filter(is_new).and_then(|last| run.version(last)));

        let newest = root.and_then(|root| run.version(root)).filter(|it| !it.is_in_format_1());
        let has_moved = !is_whole && comparison.as_ref().is_some_and(|it| it.has_moved(run));
        let newest = match (listed, newest) {
            (Some(listed), _) => listed::store(listed, (run, self.library.key()), &others)?,
            (None, Some(newest)) if has_moved => Some(renamed::follow(run, &newest)?),
            (None, newest) => newest,
        };
        // A watch takes from it the files that are being written.
        let is_built_on =
            !is_whole || (options.watched.is_some() && listed.is_none() && continued.is_none());
        if (root.is_some() && newest.is_none() && is_built_on)
            || comparison.as_mut().is_some_and(|it| it.add_newest(newest.as_ref(), only).is_none())
        {
            return Err(LibraryError::NoBase);
        }
        Ok(Earlier { comparison, newest, others })
    }

    /// Stores what was scanned, with the `kept` paths and all else but `dropped` as `newest` has them.
    fn store(
        &self,
        run: &Run,
        (scan, only): (&Scan, &Scope),
        (kept, dropped): (&BTreeSet<SharePath>, &BTreeSet<SharePath>),
        newest: Option<&StoredVersion>,
        alike: Option<&&StoredVersion>,
    ) -> Result<Top, LibraryError> {
        let build = |presumes_old| {
            let mut builder = Builder::new(&run.share_dir, self.library.key())?;
            builder.damage.presumes_old = presumes_old;
            let reading = Reading::of_scan(scan, only, kept, alike.copied(), &mut builder)?;
            let under = if reading.is_whole() { alike.copied() } else { newest };
            reading.lay_over(under, dropped, &mut builder).map(|top| (builder, top))
        };
        let finish = |builder: Builder, top: Top| {
            run.finish(builder.writer, top.root, top.address).map(|()| top)
        };
        let is_as_before = |top: Top| alike.is_some_and(|it| it.root == top.root);
        let (builder, top) = build(false)?;
        if !builder.damage.hides_a_folder || is_as_before(top) {
            return finish(builder, top);
        }
        // A damaged folder is mended only if it comes to the same hash, so try an earlier release's.
        drop(builder);
        let (builder, top) = build(true)?;
        if builder.damage.has_mended_old || is_as_before(top) {
            return finish(builder, top);
        }
        drop(builder);
        build(false).and_then(|(builder, top)| finish(builder, top))
    }
}

/// What a run builds on.
struct Earlier<'a> {
    comparison: Option<Comparison<'a>>,
    newest: Option<StoredVersion>,
    /// Versions that may have the hashes of the folder's files.
    others: Vec<StoredVersion>,
}

fn leave_out(scan: &mut Scan, paths: &BTreeSet<SharePath>) {
    if !paths.is_empty() {
        scan.folders.retain(|folder| !folder.path.lineage().any(|it| paths.contains(it)));
        scan.folders
            .iter_mut()
            .for_each(|folder| folder.items.retain(|it| !paths.contains(&it.path)));
    }
}

/// The versions of which the next may not lose half. A few large files that are left out on purpose
/// are no sign of a missing disk, so their bytes do not count.
fn versions_to_keep_up_with(
    run: &Run,
    options: &ShareOptions,
    excluded_bytes: u64,
) -> Result<Vec<Version>, LibraryError> {
    let Some(newest) = options.newest else { return Ok(Vec::new()) };
    let peaks = peaks::note(&run.share_dir, &options.replaced, newest)?;
    let all = [newest].into_iter().chain(peaks).filter(|_| !options.allow_shrink);
    let excuse = |it: Version| match options.overlay {
        Some(_) => Version { files: 0, bytes: 0, ..it },
        None => Version { bytes: it.bytes.saturating_sub(excluded_bytes), ..it },
    };
    Ok(all.map(excuse).collect())
}

/// Before hashing: fails if a disk has gone, or too much is lost even if every file can be shared.
/// That is known only if the scan `is_all` that the version will have in `only`. Returns the disks.
fn require_no_early_loss(
    run: &Run,
    scan: &mut Scan,
    (only, is_all): (&Scope, bool),
    newest: Option<&StoredVersion>,
    larger: &[Version],
    options: &ShareOptions,
) -> Result<Disks, LibraryError> {
    let (may_shrink, group) = (larger.is_empty(), options.publishing.as_ref().map(|it| it.group));
    let mut disks = match Disks::load(&run.share_dir, &run.folder, group) {
        Err(_) if may_shrink => Disks::none(&run.folder),
        disks => disks?,
    };
    let mut kept = Totals::default();
    if let Some(newest) = newest.filter(|_| !only.covers(&SharePath::root())) {
        let rest = newest.totals().and_then(|all| {
            let read = shrink::totals_in(newest, only)?;
            Ok(without(all, read.files, read.bytes))
        });
        kept = rest.map_err(|fault| LibraryError::unusable(&run.share_dir.dir, fault))?;
    }
    let loss = disks.review((&run.tree, scan, only), newest, may_shrink)?;
    let larger = if is_all { larger } else { &[] };
    let Some(loss) = loss.or_else(|| shrink::loss(&run.share_dir, larger, scan.files(), kept))
    else {
        return Ok(disks);
    };
    require_shareable(scan, options)?;
    Err(LibraryError::Shrunk(loss))
}

/// Judges the finished version, which has `totals`.
fn require_no_loss(
    run: &Run,
    scan: &Scan,
    totals: Totals,
    larger: &[Version],
) -> Result<(), LibraryError> {
    let read = scan.files().filter(|item| item.copy.is_some());
    let bytes = read.clone().map(shrink::size_of_file).sum();
    let kept = without(totals, read.clone().count() as u64, bytes);
    let disk = shrink::disk_that_left(&run.tree, scan).filter(|_| !larger.is_empty());
    let loss = disk.or_else(|| shrink::loss(&run.share_dir, larger, read, kept));
    loss.map_or(Ok(()), |loss| Err(LibraryError::Shrunk(loss)))
}

fn without(all: Totals, files: u64, bytes: u64) -> Totals {
    Totals { files: all.files.saturating_sub(files), bytes: all.bytes.saturating_sub(bytes), ..all }
}

/// What new excludes leave out of a version.
#[derive(Default)]
struct Excluded {
    /// The paths that are not below another of them.
    tops: BTreeSet<SharePath>,
    /// All files and links.
    leaves: Vec<SharePath>,
    bytes: u64,
}

fn excluded(version: &StoredVersion, excludes: &Excludes) -> Result<Excluded, Fault> {
    let mut excluded = Excluded::default();
    for folder in version.folders(0, |_, _| true) {
        let folder = folder?;
        let is_below = folder.path.lineage().any(|it| excluded.tops.contains(it));
        for row in &folder.folder.rows {
            let (path, is_folder) = (folder.path.join(&row.name)?, row.target.is_folder());
            if is_below || excludes.exclude(path.as_str(), is_folder) {
                excluded.bytes += row.target.kind().file().map_or(0, |file| file.size);
                excluded.tops.extend((!is_below).then(|| path.clone()));
                excluded.leaves.extend((!is_folder).then_some(path));
            }
        }
    }
    Ok(excluded)
}

/// The first item of `only` that is neither on disk nor in `newest`.
fn unmatched(
    scan: &Scan,
    only: &Scope,
    newest: Option<&StoredVersion>,
) -> Result<Option<String>, Fault> {
    if only.covers(&SharePath::root()) {
        return Ok(None);
    }
    let scanned: HashMap<_, _> = scan.folders.iter().map(|it| (&it.path, &it.items)).collect();
    let items = |folder: &SharePath| scanned.get(folder).map_or(&[][..], |items| items);
    let top = newest.map(|newest| newest.top(Wait::Yes)).transpose()?;
    for path in only.paths() {
        let beside = items(&path.parent().unwrap_or_default());
        if beside.binary_search_by(|item| item.path.cmp(path)).is_err()
            && top.map_or(Ok(None), |top| top.get(path))?.is_none()
        {
            return Ok(Some(path.to_string()));
        }
    }
    for ranges in only.sequences() {
        let is_frame = |name| ranges.iter().any(|range| range.number_of(name).is_some());
        if !items(&ranges[0].folder).iter().any(|item| is_frame(item.path.name()))
            && !top.map_or(Ok(false), |top| has_any(top, &ranges))?
        {
            return Ok(Some(ranges[0].to_string()));
        }
    }
    Ok(None)
}
