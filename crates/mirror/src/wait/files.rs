//! The wait of `share --wait` and `put --wait`, after which the caller may delete its files.
//!
//! Every mirror that an owner has appointed to a file's path must hold the file, whoever has published
//! since. A file with no such mirror needs one of the devices that keep a copy because they have
//! published. The device that waits is the source, and never counts. Nor do the files in its folder,
//! though a mirror has adopted them: that mirror stores them, unless another has a copy.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use countdown_client::Client;
use countdown_content::{Catalog, LibraryError};
use countdown_model::mirror::{Appointment, CopyState};
use countdown_model::upkeep::AwaitedFile;
use countdown_model::{Hash, Name, Refusal, Scope};
use futures::FutureExt;
use futures::future::{join, join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::sleep;

use super::copies::Copies;
use super::reports::Reports;
use super::{nudge, summarize};
use crate::awaited::ask_which_are_lacking;
use crate::tended::FIRST_RETRY;

/// Files that have been published. The wait keeps its own list, as a prune may take their version.
#[derive(Default)]
pub struct Awaited {
    /// The folder that they were shared from.
    folder: PathBuf,
    files: Vec<AwaitedFile>,
    /// The root of a version, and the paths in which it has just these files.
    all_of: Option<(Hash, Scope)>,
}

impl Awaited {
    /// Just these.
    pub fn files(folder: &Path, files: Vec<AwaitedFile>) -> Self {
        Self { folder: folder.into(), files, all_of: None }
    }

    /// All that the `version` with this `root` has in `scope`. It waits for the disk.
    pub fn all_of(
        folder: &Path,
        version: &Catalog,
        root: Hash,
        scope: Scope,
    ) -> Result<Self, LibraryError> {
        let files = version.files(&scope, |path, it| AwaitedFile::new(path, it.size, it.hash))?;
        Ok(Self { folder: folder.into(), files, all_of: Some((root, scope)) })
    }

    /// The version's root, if all of it is awaited.
    fn whole_version(&self) -> Option<Hash> {
        self.all_of.as_ref().filter(|(_, scope)| *scope == Scope::everything()).map(|it| it.0)
    }

    fn concerns(&self, mirror: &Appointment) -> bool {
        match &self.all_of {
            Some((_, scope)) => scope.meets(&mirror.scope),
            None => self.files.iter().any(|it| mirror.scope.covers(&it.path)),
        }
    }
}

/// Returns once the mirrors hold the `awaited` files. Otherwise it waits for those that can finish, and
/// names the rest. `progress` is given the mirrors that are still at work.
pub async fn wait_for_files(
    client: &Client,
    share: &Name,
    awaited: &Awaited,
    progress: impl Fn(&[Appointment]),
) -> Result<(), Refusal> {
    find_unmirrored(client, share, awaited, progress).await?.map_or(Ok(()), |(_, why)| Err(why))
}

/// [`wait_for_files`] for several callers at once. If it fails for some files, it returns those and the reason.
pub async fn find_unmirrored(
    client: &Client,
    share: &Name,
    awaited: &Awaited,
    progress: impl Fn(&[Appointment]),
) -> Result<Option<(HashSet<AwaitedFile>, Refusal)>, Refusal> {
    // A look at every file takes long in a large share, so for some paths it is a second resort.
    if awaited.whole_version().is_some() && !client.mirrors(share.clone()).await?.is_empty() {
        client.check_copies(share.clone()).await?;
    }
    let (reports, myself) = tokio::try_join!(Reports::read(client, share), client.myself())?;
    let others = reports.select(|it| it.peer != myself.name);
    let (appointed, unawaited): (Vec<_>, Vec<_>) =
        others.iter().partition(|it| it.is_deliberate && awaited.concerns(it));
    let rest = Vec::from_iter(&awaited.files);
    let waits = join_all(appointed.iter().map(|it| confirm(&reports, it, awaited, &rest)));
    let parts = join_all(unawaited.iter().map(|it| confirm_asked_part(&reports, it, &rest)));
    let waits = join(waits, parts).map(|(ends, more)| ends.into_iter().chain(more));
    let nudges = join_all(unawaited.iter().map(|it| nudge(client, it)));
    let (ends, _) = tokio::join!(reports.follow(&progress, waits), nudges);
    let (mut faults, mut unmirrored) = (Vec::new(), HashSet::new());
    let mut copies = Copies::new(&reports, &awaited.folder, rest);
    for (mirror, end) in appointed.iter().chain(&unawaited).zip(ends?) {
        reports.follow(&progress, copies.count(mirror, end.held())).await?;
        // Those that it lacks have failed, whoever else has them.
        copies.rest.retain(end.is_not_lacking());
        unmirrored.extend(end.lacking.into_iter().cloned());
        faults.extend(end.fault);
    }
    let failed = summarize(share, std::mem::take(&mut faults)).err();

    let (asked, mut waits) = (copies.rest.clone(), FuturesUnordered::new());
    let stand_ins = unawaited.iter().filter(|it| !it.is_deliberate);
    waits.extend(
        stand_ins.map(|it| confirm(&reports, it, awaited, &asked).map(move |end| (it, end))),
    );
    while !copies.rest.is_empty()
        && let Some((mirror, end)) = reports.follow(&progress, waits.next()).await?
    {
        reports.follow(&progress, copies.count(mirror, end.held())).await?;
        faults.extend(end.fault);
    }
    faults.extend(reports.follow(&progress, copies.have_adopters_store()).await?);
    let rest = copies.rest;
    let has_no_mirror = |first: &&AwaitedFile| {
        summarize(share, faults).err().unwrap_or(Refusal::Unavailable(format!(
            "the version is published, but no mirror copies `{}`, so keep its folder; appoint one with \
             `countdown mirror add {share}`",
            first.path
        )))
    };
    let why = failed.or(rest.first().map(has_no_mirror));
    unmirrored.extend(rest.into_iter().cloned());
    Ok(why.map(|why| (unmirrored, why)))
}

/// How the wait for one mirror has ended. It holds the files in its `scope`, but for the `lacking`.
#[derive(Default)]
struct End<'a> {
    /// `None` if it is dismissed.
    scope: Option<Scope>,
    lacking: Vec<&'a AwaitedFile>,
    fault: Option<String>,
}

impl End<'_> {
    fn is_not_lacking(&self) -> impl Fn(&&AwaitedFile) -> bool {
        let lacking = HashSet::<&AwaitedFile>::from_iter(self.lacking.iter().copied());
        move |file| !lacking.contains(file)
    }

    fn held(&self) -> impl Fn(&&AwaitedFile) -> bool {
        let is_not_lacking = self.is_not_lacking();
        move |file| {
            self.scope.as_ref().is_some_and(|it| it.covers(&file.path)) && is_not_lacking(file)
        }
    }
}

/// Waits until one mirror, which was as `first` when the wait began, holds the `files` in its paths.
async fn confirm<'a>(
    reports: &Reports<'_>,
    first: &Appointment,
    awaited: &Awaited,
    files: &[&'a AwaitedFile],
) -> End<'a> {
    let mut end = End::default();
    match follow(reports, first, awaited, files, &mut end).await {
        Ok(scope) => End { scope, ..End::default() },
        Err(fault) => End { fault: Some(format!("{} {fault}", first.peer)), ..end },
    }
}

/// [`confirm`], for just those of `files` that lie in the mirror's [`Appointment::asked_part`].
async fn confirm_asked_part<'a>(
    reports: &Reports<'_>,
    first: &Appointment,
    files: &[&'a AwaitedFile],
) -> End<'a> {
    let Some(part) = &first.asked_part else { return End::default() };
    let files = Vec::from_iter(files.iter().copied().filter(|it| part.covers(&it.path)));
    if files.is_empty() {
        return End::default();
    }
    let end = confirm(reports, first, &Awaited::default(), &files).await;
    End { scope: end.scope.and(Some(part.clone())), ..end }
}

/// The work of [`confirm`], which keeps `so_far` current. Returns the mirror's paths, unless it is dismissed.
async fn follow<'a>(
    reports: &Reports<'_>,
    first: &Appointment,
    awaited: &Awaited,
    files: &[&'a AwaitedFile],
    so_far: &mut End<'a>,
) -> Result<Option<Scope>, String> {
    let (mut watch, number) = (reports.watch(&first.peer), first.target.version_number);
    let mut has_checked = awaited.whole_version().is_some();
    let End { scope, lacking, .. } = so_far;
    while let Some(mirror) = watch.next().await? {
        if scope.replace(mirror.scope.clone()).as_ref() != Some(&mirror.scope) {
            *lacking = files.iter().copied().filter(|it| mirror.scope.covers(&it.path)).collect();
        }
        let answer = watch.answer(&mirror);
        let ended = answer.filter(|it| !matches!(it.state, CopyState::Copying { .. }));
        let is_whole = ended.is_some_and(|it| it.state.is_whole());
        let says_it_all = awaited.whole_version() == Some(first.newest.root)
            && answer.is_some_and(|it| it.target.version_number == number);
        if says_it_all && is_whole {
            return Ok(scope.take());
        } else if mirror.is_publisher || (ended.is_some() && !says_it_all) {
            let is_past = mirror.completed().is_some_and(|it| it >= number);
            // A former publisher with no room for the whole version may have room for these files.
            let may_be_short = !mirror.is_publisher && !mirror.is_deliberate && !is_whole;
            let (client, fetches) = (reports.client, mirror.is_publisher || may_be_short);
            let mut asked =
                ask_which_are_lacking(client, &mirror, (is_past, fetches), None, lacking).await;
            if may_be_short && asked.is_err() {
                asked =
                    ask_which_are_lacking(client, &mirror, (is_past, false), None, lacking).await;
            }
            let replaced = "has not confirmed these files, which a newer version may have replaced";
            match asked {
                Ok(()) if lacking.is_empty() => return Ok(scope.take()),
                Ok(()) if mirror.is_publisher || (is_whole && has_checked) => {
                    return Err(replaced.into());
                }
                Ok(()) if is_whole => {
                    has_checked = true;
                    let checked = watch.ask_for_check().await;
                    checked
                        .map_err(|why| format!("could not be asked to check its copy: {why}"))?;
                }
                Ok(()) => {}
                Err(why) => {
                    let bytes = lacking.iter().map(|it| it.size).fold(0, u64::saturating_add);
                    watch.require_hope(&mirror).await?;
                    watch.note_failed_question(bytes, &why)?;
                    sleep(FIRST_RETRY).await;
                }
            }
        }
        watch.require_hope(&mirror).await?;
    }
    Ok(None)
}
