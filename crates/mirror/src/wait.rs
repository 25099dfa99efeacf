//! The owner's side: prompting mirrors, and waiting until they report their copies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::Client;
use countdown_content::Library;
use countdown_model::group::Endpoint;
use countdown_model::mirror::{Appointment, CopyReport, CopyState, Target};
use countdown_model::upkeep::{FromMirror, Upkeep};
use countdown_model::{Backoff, Effort, Hash, Name, Refusal, Scope};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::blocking;
use crate::calls::call;
use crate::manifests::{dial, hand_over};

/// How long to wait for a mirror that reports nothing new.
const SILENCE_LIMIT: Duration = Duration::from_secs(60);
/// How long a mirror that has failed may retry with no gain before the wait gives up on it.
const FAILURE_LIMIT: Duration = Duration::from_secs(10);
/// How often the wait checks that the mirrors are still there.
const NUDGE_INTERVAL: Duration = Duration::from_secs(5);
const POLLS: Backoff = Backoff::new(Duration::from_millis(5), Duration::from_millis(200));

/// The copies to wait for.
#[derive(Clone, Copy)]
pub enum Wanted<'a> {
    /// The files that this version has in these paths, on every mirror that is appointed to them. Others
    /// may have been published since, or may be lost.
    Files(Hash, &'a Scope),
    /// The newest version or a later one, on these mirrors.
    Peers(&'a [Name]),
    /// The same after `prune` or `unshare`, where a mirror that is dismissed has no more to do.
    Pruned(&'a [Name]),
}

/// Asks a mirror to look at the ledger now. Fails with [`Refusal::NoPeer`] if it does not answer.
pub async fn nudge(client: &Client, mirror: &Appointment) -> Result<(), Refusal> {
    client.nudge(mirror.endpoint.as_ref().ok_or(Refusal::NoPeer)?).await
}

/// What can be said of a mirror that has not answered this device. One that was killed still has an
/// `endpoint`, and so has one behind a firewall.
pub fn unreached(endpoint: Option<&Endpoint>, task: &str) -> String {
    match endpoint {
        None => format!("is not serving, and will {task} when `countdown serve` starts there"),
        Some(_) => format!(
            "is out of this device's reach or not serving, and will {task} by itself if it runs"
        ),
    }
}

/// Returns once each mirror has checked its disk since it was last appointed and since the share
/// was last published, and has found its copy complete. Otherwise it waits for those that can
/// finish, and names the rest. `progress` is given the mirrors that are still at work.
pub async fn wait_for_copies(
    client: &Client,
    share: &Name,
    wanted: Wanted<'_>,
    progress: impl Fn(&[Appointment]),
) -> Result<(), Refusal> {
    wait_and_find_unmirrored(client, share, wanted, progress).await.map(drop)
}

/// Like [`wait_for_copies`], and names one of the [`Wanted::Files`] if no mirror is appointed to it.
pub async fn wait_and_find_unmirrored(
    client: &Client,
    share: &Name,
    wanted: Wanted<'_>,
    progress: impl Fn(&[Appointment]),
) -> Result<Option<String>, Refusal> {
    let (root, scope) = match wanted {
        Wanted::Files(root, scope) => (root, scope),
        Wanted::Pruned(peers) | Wanted::Peers(peers) => {
            let mirrors = (&client.mirrors(share.clone()).await?[..], peers.to_vec());
            let mut ends = watch_mirrors(client, share, mirrors, (wanted, true), &progress).await?;
            ends.faults
                .extend(ends.moved_on.into_iter().filter(|_| matches!(wanted, Wanted::Peers(_))));
            return summarize(share, ends.faults).map(|()| None);
        }
    };
    // A look at every file takes long in a large share, so for some paths it is a second resort.
    let mut checks_all = *scope == Scope::everything();
    let Ends { confirmed, faults, moved_on, .. } = loop {
        let mut mirrors = client.mirrors(share.clone()).await?;
        if checks_all && !mirrors.is_empty() {
            client.check_copies(share.clone()).await?;
            mirrors = client.mirrors(share.clone()).await?;
        }
        let (others, awaited): (Vec<_>, Vec<_>) =
            mirrors.iter().partition(|it| part_of(it, scope) == Ok(None));
        let peers = awaited.iter().map(|it| it.peer.clone()).collect();
        let watch =
            watch_mirrors(client, share, (&mirrors, peers), (wanted, checks_all), &progress);
        let ends = tokio::join!(watch, join_all(others.iter().map(|it| nudge(client, it)))).0?;
        if std::mem::replace(&mut checks_all, true)
            || !ends.has_unconfirmed
            || !ends.faults.is_empty()
        {
            break ends;
        }
    };
    summarize(share, faults)?;
    let unmirrored = first_unmirrored(client, share, (root, scope), confirmed).await?;
    if unmirrored.is_some() {
        summarize(share, moved_on)?;
    }
    Ok(unmirrored)
}

/// How a wait has ended for its mirrors.
#[derive(Default)]
struct Ends {
    /// The paths of each mirror that has its copy.
    confirmed: Vec<Scope>,
    faults: Vec<String>,
    /// What to say of the mirrors that can no longer confirm a copy, through no fault. One that
    /// publishes is no mirror, and one that is past a version may never have had its files.
    moved_on: Vec<String>,
    /// Whether one of those says that its copy is whole.
    has_unconfirmed: bool,
}

/// A report of a whole copy confirms files only if the mirrors were asked to look at all, as `checks_all` says.
async fn watch_mirrors(
    client: &Client,
    share: &Name,
    (mirrors, peers): (&[Appointment], Vec<Name>),
    (wanted, checks_all): (Wanted<'_>, bool),
    progress: &impl Fn(&[Appointment]),
) -> Result<Ends, Refusal> {
    let mut pending: BTreeMap<Name, Option<Watch>> =
        peers.into_iter().map(|it| (it, None)).collect();
    let (mut mirrors, mut ends) = (mirrors.to_vec(), Ends::default());
    let (mut polls, mut next_nudge) = (POLLS, Instant::now());
    loop {
        let mut watches = std::mem::take(&mut pending);
        if let Wanted::Files(root, scope) = wanted {
            let ask = async |mirror: &Appointment| {
                let first = Watch::new(mirror, checks_all, Instant::now());
                let watch = watches.get(&mirror.peer)?.as_ref().unwrap_or(&first);
                (watch.must_ask(mirror, root, scope)
                    && has_files(client, mirror, root, scope).await)
                    .then(|| (mirror.peer.clone(), mirror.scope.clone()))
            };
            for (peer, paths) in join_all(mirrors.iter().map(ask)).await.into_iter().flatten() {
                watches.remove(&peer);
                ends.confirmed.push(paths);
            }
        }
        mirrors.retain(|mirror| {
            let Some(watch) = watches.remove(&mirror.peer) else { return false };
            let mut watch = watch.unwrap_or_else(|| Watch::new(mirror, checks_all, Instant::now()));
            match watch.observe(mirror, wanted, Instant::now()) {
                Standing::Complete => ends.confirmed.push(mirror.scope.clone()),
                Standing::AtWork => drop(pending.insert(mirror.peer.clone(), Some(watch))),
                Standing::Failed(fault) => ends.faults.push(format!("{} {fault}", mirror.peer)),
                Standing::Ahead => {
                    ends.has_unconfirmed = true;
                    ends.moved_on.push(format!(
                        "{} has not confirmed these files, which a newer version may have replaced",
                        mirror.peer
                    ));
                }
            }
            pending.contains_key(&mirror.peer)
        });
        ends.moved_on.extend(watches.keys().map(|peer| format!("{peer} is no longer a mirror")));
        if Instant::now() >= next_nudge {
            let nudges = join_all(mirrors.iter().map(|mirror| nudge(client, mirror))).await;
            for (mirror, _) in mirrors.iter().zip(nudges).filter(|(_, nudge)| nudge.is_err()) {
                pending.remove(&mirror.peer);
                let task = if mirror.must_prune { "free its disk" } else { "copy" };
                ends.faults.push(format!(
                    "{} {}",
                    mirror.peer,
                    unreached(mirror.endpoint.as_ref(), task)
                ));
            }
            next_nudge = Instant::now() + NUDGE_INTERVAL;
        }
        if pending.is_empty() {
            return Ok(ends);
        }
        progress(&mirrors);
        sleep(polls.next_delay()).await;
        mirrors = client.mirrors(share.clone()).await?;
    }
}

/// Has the mirror look at its disk for its own part of those files.
async fn has_files(client: &Client, mirror: &Appointment, root: Hash, scope: &Scope) -> bool {
    let Ok(Some(scope)) = part_of(mirror, scope) else { return false };
    let ask = async {
        let mut connection = dial(client, mirror.endpoint.as_ref()).await?;
        let said = call(&mut connection, &mirror.share, Upkeep::HasFiles { root, scope }).await?;
        let (FromMirror::Wants { .. }, Some(home)) = (&said, client.home()) else {
            return Ok(said);
        };
        let library = home.library_dir();
        let library = Arc::new(blocking(|| Library::open(library)).await?);
        hand_over(&mut connection, library, (mirror.share_id, root), said).await
    };
    ask.await == Ok(FromMirror::Checked(true))
}

/// The part of `scope` that the mirror is appointed to.
fn part_of(mirror: &Appointment, scope: &Scope) -> Result<Option<Scope>, Refusal> {
    let (paths, frames) = scope.common_within(&mirror.scope, &Effort::unlimited())?;
    (!paths.is_empty() || !frames.is_empty()).then(|| Scope::new(paths, frames)).transpose()
}

/// A file that the version `root` has in `scope`, and that lies outside all `mirrored` paths.
async fn first_unmirrored(
    client: &Client,
    share: &Name,
    (root, scope): (Hash, &Scope),
    mirrored: Vec<Scope>,
) -> Result<Option<String>, Refusal> {
    let is_covered = |item: &Scope| mirrored.iter().any(|it| it.first_outside(item).is_none());
    let outside = scope.apart().find(|it| !is_covered(it)).and_then(|it| it.items().next());
    let (Some(_), Some(home)) = (&outside, client.home()) else { return Ok(outside) };
    let (library, scope) = (home.library_dir(), scope.clone());
    let id = client.share(share.clone()).await?.id;
    let look = move || {
        let manifest = Library::open(library).ok()?.manifest_for(id, root, &scope, None).ok()?;
        let mut files = manifest.entries(&scope).filter(|(_, it)| it.kind.file().is_some());
        let file = files.find(|(path, _)| !mirrored.iter().any(|it| it.covers(path)));
        Some(file.map(|(path, _)| path.to_string()))
    };
    // Without the manifest, any path may have files.
    Ok(blocking(look).await.unwrap_or(outside))
}

/// Publishing an ended share dismisses its mirrors, and a dismissed mirror deletes nothing. So this
/// refuses until each, other than `myself`, has deleted its copy or has said why it keeps that.
pub async fn require_unshare_heard(
    client: &Client,
    share: &Name,
    myself: &Name,
) -> Result<(), Refusal> {
    let is_due = |it: &Appointment| {
        let state = it.current_report().map(|report| &report.state);
        it.ended && it.peer != *myself && matches!(state, None | Some(CopyState::Copying { .. }))
    };
    let due = async || -> Result<Vec<Name>, Refusal> {
        let mirrors = client.mirrors(share.clone()).await?.into_iter();
        Ok(mirrors.filter(is_due).map(|it| it.peer).collect())
    };
    // Those that fail are among the ones that are still due, or have given their reason.
    wait_for_copies(client, share, Wanted::Pruned(&due().await?), |_| ()).await.ok();
    let Some(peer) = due().await?.into_iter().next() else { return Ok(()) };
    Err(Refusal::Unavailable(format!(
        "`{peer}` has yet to delete its copy of the unshared `{share}`, and would keep it for good; \
         nothing was published. Start that mirror, or add --allow-unmirrored to leave its copy"
    )))
}

fn summarize(share: &Name, mut faults: Vec<String>) -> Result<(), Refusal> {
    const NAMED: usize = 5;
    if faults.is_empty() {
        return Ok(());
    }
    if faults.len() > NAMED {
        let more = faults.split_off(NAMED).len();
        faults.push(format!("and {more} more"));
    }
    Err(Refusal::Unavailable(format!(
        "not every copy is confirmed: {}; `countdown mirror list {share}` shows how they stand",
        faults.join("; ")
    )))
}

enum Standing {
    Complete,
    AtWork,
    /// Its copy is whole, but that says nothing of the wanted files.
    Ahead,
    /// Why to wait no longer.
    Failed(String),
}

/// What a wait has seen of one mirror.
struct Watch {
    target: Target,
    root: Hash,
    checks_all: bool,
    report: Option<CopyReport>,
    changed: Instant,
    /// The first failure since the mirror last gained, with the bytes that it lacked then.
    failed: Option<(Instant, u64)>,
}

impl Watch {
    fn new(mirror: &Appointment, checks_all: bool, now: Instant) -> Self {
        let (target, root) = (mirror.target, mirror.newest.root);
        Self { target, root, checks_all, report: None, changed: now, failed: None }
    }

    fn is_no_proof(&self, report: &CopyReport, root: Hash) -> bool {
        (!self.checks_all && report.target.revision >= self.target.revision)
            || root != self.root
            || report.target.version_number > self.target.version_number
    }

    /// Whether an attempt has just ended whose report leaves open if the mirror has those files.
    fn must_ask(&self, mirror: &Appointment, root: Hash, scope: &Scope) -> bool {
        let report = mirror.report.as_ref().filter(|_| mirror.report != self.report);
        report.is_some_and(|it| match it.state {
            CopyState::Copying { .. } => false,
            CopyState::Failed(_) if *scope != Scope::everything() => true,
            _ => self.is_no_proof(it, root),
        })
    }

    fn observe(&mut self, mirror: &Appointment, wanted: Wanted, now: Instant) -> Standing {
        if mirror.report != self.report {
            (self.report, self.changed) = (mirror.report.clone(), now);
        }
        let report = self.report.as_ref().filter(|it| it.target.revision >= self.target.revision);
        if let (Wanted::Files(root, _), Some(report)) = (wanted, report)
            && report.state.is_whole()
            && self.is_no_proof(report, root)
        {
            return Standing::Ahead;
        }
        if let Some(CopyReport { state, missing, .. }) = report {
            let lacking = missing.map_or(u64::MAX, |missing| missing.bytes);
            self.failed = self.failed.filter(|(_, before)| lacking >= *before);
            match state {
                CopyState::Complete => return Standing::Complete,
                CopyState::Unpruned(_) if !matches!(wanted, Wanted::Pruned(_)) => {
                    return Standing::Complete;
                }
                CopyState::Failed(reason) | CopyState::Unpruned(reason) => {
                    let (since, _) = *self.failed.get_or_insert((now, lacking));
                    if now - since >= FAILURE_LIMIT {
                        return Standing::Failed(format!("keeps trying, but reports: {reason}"));
                    }
                }
                CopyState::Copying { .. } => {}
            }
        }
        if now - self.changed >= SILENCE_LIMIT {
            return Standing::Failed(
                "has reported no progress for a minute, and keeps trying".into(),
            );
        }
        Standing::AtWork
    }
}
