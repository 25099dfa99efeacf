//! `grant`, `delegate` and `top-up`.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use countdown_client::{Capability, Client};
use countdown_content::Measure;
use countdown_model::command::Issue;
use countdown_model::following::NEWEST;
use countdown_model::portal::Portal;
use countdown_model::refill::Terms;
use countdown_model::writing::{Rights, require_kind};
use countdown_model::{CapId, Effort, FrameKind, Frames, Hash, Name, Refusal, Scope, limits};
use futures::future::try_join_all;
use indicatif::HumanBytes;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::passes::count_for;
use super::scope::{self, Compare, Contents};
use super::version::TypedVersion;
use crate::context::Context;
use crate::input::{Paths, Recipients, Selection, count, small_count};
use crate::outlet::{self, Unwritten};
use crate::output::{Output, counted, number, table};

/// How many holders a dry run looks up together.
const HOLDERS_AT_ONCE: usize = 64;

#[derive(clap::Args)]
pub struct Grant {
    /// The share
    share: Name,
    /// A version that a peer still holds: its number, its hash, a tag, or a date or an age
    /// [default: the newest]
    #[arg(long, value_name = "N", conflicts_with = "writes")]
    version: Option<TypedVersion>,
    /// Name each new version of the share as it is published, within the same paths and count
    #[arg(long, conflicts_with_all = ["version", "writes"])]
    follow: bool,
    /// With --writes: let `put --replace` and `put --if` replace files that others wrote
    #[arg(long, requires = "writes", conflicts_with_all = ["reads", "passes"])]
    overwrite: bool,
    #[command(flatten)]
    wanted: Wanted,
    #[arg(skip)]
    may_be_made: AtomicBool,
}

#[derive(clap::Args)]
pub struct Delegate {
    /// The parent. --passes and --dry-run list its folders, at a unit a page
    cap: String,
    #[command(flatten)]
    wanted: Wanted,
    /// Reserve nothing: each count is a ceiling, and reads draw on the parent's units
    #[arg(long)]
    pooled: bool,
    /// Stay at the version that the parent names now, even if the parent follows
    #[arg(long, conflicts_with = "writes")]
    pin: bool,
}

#[derive(clap::Args)]
pub struct TopUp {
    /// The capability
    cap: String,
    /// How many reads to add
    #[arg(long, value_name = "N", value_parser = count, required_unless_present_any = ["leaves", "writes", "windows"])]
    reads: Option<u64>,
    /// How many writes to add, to a write or edit capability
    #[arg(long, value_name = "N", value_parser = count)]
    writes: Option<u64>,
    /// How many to add to its limit on leaves. Each can leak 64 more reads
    #[arg(long, value_name = "N", value_parser = small_count)]
    leaves: Option<u32>,
    /// How many more windows a busy job may read through. Each takes a leaf
    #[arg(long, value_name = "N", value_parser = small_count)]
    windows: Option<u32>,
}

#[derive(clap::Args)]
struct Wanted {
    #[command(flatten)]
    to: Recipients,
    /// The count of each capability: 48000, 48,000 or 48k
    #[arg(long, value_name = "N", value_parser = count)]
    #[arg(conflicts_with = "passes", required_unless_present_any = ["passes", "dry_run", "writes"])]
    reads: Option<u64>,
    /// In place of --reads: enough to list and read the paths N times, and to resume one killed get
    #[arg(long, value_name = "N", value_parser = count)]
    passes: Option<u64>,
    /// In place of --reads: a right to `put`. A file costs one for each MiB begun, and one for its name
    #[arg(long, value_name = "N", value_parser = count)]
    writes: Option<u64>,
    /// A right to `get` each new version and to `submit` changes. Give both --reads and --writes
    #[arg(long, requires = "writes")]
    edit: bool,
    #[command(flatten)]
    paths: Paths,
    /// Most live capabilities in its subtree, itself included; each can leak 64 reads [default: 16]
    #[arg(long, value_name = "N", value_parser = small_count)]
    leaves: Option<u32>,
    /// Let a busy job far from the grantors read N times as fast. Each window takes a leaf [default: 1]
    #[arg(long, value_name = "N", value_parser = small_count)]
    windows: Option<u32>,
    /// Print files, bytes and reads, and issue nothing
    #[arg(long)]
    dry_run: bool,
    #[arg(skip)]
    link: Option<AsLink>,
}

/// Makes a grant to a portal's device into a link.
pub struct AsLink {
    pub device: Name,
    pub portal: Portal,
    pub label: String,
}

/// A grant is measured again for so many versions. A publisher that outruns those may never pause.
const MEASURINGS: u32 = 64;
/// A version's refusal can come before the news of its successor.
const NEXT_VERSION_WAIT: Duration = Duration::from_secs(5);

impl Grant {
    /// It has one leaf, so its portal cannot pass it on, and its revocation leaks at most one window.
    pub fn of_link(
        share: Name,
        paths: Paths,
        (passes, reads, writes): (Option<u64>, Option<u64>, Option<u64>),
        follow: bool,
        link: AsLink,
    ) -> Self {
        let (to, edit, dry_run, version, overwrite, may_be_made) = Default::default();
        let (leaves, windows, link) = (Some(1), None, Some(link));
        let wanted =
            Wanted { to, reads, passes, writes, edit, paths, leaves, windows, dry_run, link };
        Self { share, version, follow, overwrite, wanted, may_be_made }
    }

    pub async fn run(mut self, context: &Context) -> Result<()> {
        let ((issue, asked), client) = (self.wanted.issue()?, context.client()?);
        self.follow |= self.wanted.edit;
        if self.wanted.only_writes() {
            let rights = if self.overwrite { Rights::Overwrite } else { Rights::Create };
            let scope = paths_to_write(asked, &Scope::everything()).await?;
            let is_one_folder = |it: &Scope| it.paths().len() == 1 && it.frames().is_empty();
            if self.wanted.link.is_some() && !scope.as_ref().is_none_or(is_one_folder) {
                bail!(Refusal::BadInput(
                    "a link takes uploads into one folder; name only that".into()
                ));
            }
            let grant = async |issue| client.grant_writes(self.share.clone(), rights, issue).await;
            return self
                .wanted
                .conclude(&client, (Issue { scope, ..issue }, None), None, grant, context.out)
                .await;
        }
        let root = match &self.version {
            Some(name) => Some(name.resolve(&client, &self.share, context.out).await?),
            None => None,
        };
        let granted = match root {
            None if self.wanted.needs_sizes() && !self.follow => {
                self.grant_measured(context, &client, &issue, &asked).await
            }
            _ => self.grant(context, &client, issue.clone(), root, &asked).await,
        };
        let may_be_in_parts = asked.scope.is_none() && !self.follow && self.may_repeat(&granted);
        if may_be_in_parts
            && let Some((root, parts)) = countdown_publisher::held_in_parts(
                &context.publishing(),
                &client,
                &self.share,
                root,
            )
            .await
        {
            context.out.note(
                "no one peer holds it all, so this names the mirrors' paths, which have every file",
            );
            return self.grant(context, &client, issue, Some(root), &parts.into()).await;
        }
        granted
    }

    /// Grants the very version that it has measured, or starts over if that is replaced and gone.
    async fn grant_measured(
        &self,
        context: &Context,
        client: &Client,
        issue: &Issue,
        asked: &Selection,
    ) -> Result<()> {
        // The ledger refuses to grant a version that is not confirmed, unless that is named.
        let newest = async || {
            let share = client.share(self.share.clone()).await;
            share.map(|it| it.unconfirmed.is_none().then_some(it.newest.root))
        };
        let root = newest().await?;
        let mut granted = self.grant(context, client, issue.clone(), root, asked).await;
        if !self.may_repeat(&granted) || newest().await? == root {
            return granted;
        }
        let following = async |contents: &Contents| {
            if let Contents::Listed(moving) = contents {
                granted = self.grant_catching_up(context, client, issue, asked, moving).await;
            }
            Ok(())
        };
        // If there is nothing to list under, the last try says why.
        _ = scope::as_owner(context, client, &self.share, Some(NEWEST), asked, following).await;
        if !self.may_repeat(&granted) {
            return granted;
        }
        context.out.note("the share keeps changing, so the count may be for an earlier version");
        self.grant(context, client, issue.clone(), None, asked).await
    }

    /// `moving` lists only what has changed since its last measuring, so each takes less time.
    async fn grant_catching_up(
        &self,
        context: &Context,
        client: &Client,
        issue: &Issue,
        asked: &Selection,
        moving: &Capability,
    ) -> Result<()> {
        let scope = Contents::Listed(moving.clone()).check_grant(asked, context.out).await?;
        let issue = Issue { scope, ..issue.clone() };
        let mut tries = 1..=MEASURINGS;
        loop {
            let fixed = moving.fixed().await?;
            let (root, version) =
                (Some(fixed.terms().await?.root), Contents::Listed(fixed.clone()));
            let granted = match version.measure_pass(&issue.scope, self.wanted.link.is_some()).await
            {
                Ok(size) => self.send(context, client, issue.clone(), root, Some(size)).await,
                Err(refusal) => Err(refusal.into()),
            };
            if !self.may_repeat(&granted)
                || tries.next().is_none()
                || !matches!(timeout(NEXT_VERSION_WAIT, fixed.newer()).await, Ok(Ok(_)))
            {
                return granted;
            }
        }
    }

    async fn grant(
        &self,
        context: &Context,
        client: &Client,
        mut issue: Issue,
        root: Option<Hash>,
        asked: &Selection,
    ) -> Result<()> {
        let mut measure = None;
        if self.wanted.needs_sizes() {
            let measuring = async |contents: &Contents| {
                let scope = contents.check_grant(asked, context.out).await?;
                let size = contents.measure_pass(&scope, self.wanted.link.is_some()).await?;
                Ok((scope, size))
            };
            let (scope, size) =
                scope::as_owner(context, client, &self.share, root, asked, measuring).await?;
            (issue.scope, measure) = (scope, Some(size));
        } else {
            issue.scope = scope::check_grant(context, client, &self.share, root, asked).await?;
        }
        self.send(context, client, issue, root, measure).await
    }

    async fn send(
        &self,
        context: &Context,
        client: &Client,
        issue: Issue,
        root: Option<Hash>,
        measure: Option<Measure>,
    ) -> Result<()> {
        if self.wanted.dry_run {
            client.require_not_lost(&self.share, root, issue.scope.clone()).await?;
        }
        let grant = async |issue| match root {
            Some(root) => client.grant_version(self.share.clone(), root, issue).await,
            None if let Some(writes) = self.wanted.writes => {
                client.grant_edit(self.share.clone(), issue, writes).await
            }
            None if self.follow => client.grant_following(self.share.clone(), issue).await,
            None => client.grant(self.share.clone(), issue).await,
        };
        let grant = async |issue| {
            let granted = grant(issue).await.inspect_err(|it| self.on_refused(it));
            granted.inspect(|_| self.may_be_made.store(true, Relaxed))
        };
        self.wanted.conclude(client, (issue, None), measure, grant, context.out).await
    }

    /// Other failures may hide a grant that was made.
    fn on_refused(&self, refusal: &Refusal) {
        self.may_be_made.fetch_or(!matches!(refusal, Refusal::Unheld(_)), Relaxed);
    }

    /// Whether another try may do better, and cannot grant twice.
    fn may_repeat(&self, granted: &Result<()>) -> bool {
        let refusal = granted.as_ref().err().and_then(|it| it.downcast_ref());
        matches!(refusal, Some(Refusal::Unavailable(_) | Refusal::Unheld(_)))
            && !self.may_be_made.load(Relaxed)
    }
}

impl Delegate {
    pub async fn run(self, context: &Context) -> Result<()> {
        let ((mut issue, asked), client) = (self.wanted.issue()?, context.client()?);
        let (mut parent, only_writes) =
            (client.resolve(&self.cap).await?, self.wanted.only_writes());
        if self.wanted.writes.is_some() {
            parent = client.half(parent, only_writes).await?;
        }
        let contents = Contents::Listed(client.capability(parent));
        issue.scope = match only_writes {
            true => {
                paths_to_write(asked, &terms_of_kind(&client, parent, true).await?.scope).await?
            }
            false => contents.resolve(&asked).await?,
        };
        if let Some(scope) = issue.scope.clone().filter(|_| !only_writes) {
            issue.scope = Some(self.with_kinds(&client, parent, scope, context.out).await?);
        }
        let mut measure = None;
        if self.wanted.needs_sizes() {
            let held = terms_of_kind(&client, parent, false).await?.scope;
            let scope = match &issue.scope {
                Some(asked) => held.delegated(asked, &Effort::unlimited())?,
                None => held,
            };
            let _listing = context.out.waiting("listing");
            measure = Some(match contents.measure(&scope).await {
                // Nobody has mistyped it: a path of the parent has left the share.
                Err(Refusal::NoSuchPath(_)) if issue.scope.is_none() => {
                    client.capability(parent).walk(None).await?.measure()
                }
                measured => measured?,
            });
        }
        let delegate = async |issue| match self.wanted.writes {
            Some(_) if only_writes => client.delegate_writes(parent, issue, self.pooled).await,
            Some(writes) => client.delegate_edit(parent, issue, writes, self.pooled).await,
            None if self.pin => client.delegate_pinned(parent, issue, self.pooled).await,
            None => client.delegate(parent, issue, self.pooled).await,
        };
        let payer = (!self.pooled).then_some(parent);
        self.wanted.conclude(&client, (issue, payer), measure, delegate, context.out).await
    }

    /// A listing costs the parent a unit, and needs a peer. So `--reads` takes a name with an extension
    /// for a file's, and looks only at others.
    async fn with_kinds(
        &self,
        client: &Client,
        parent: CapId,
        scope: Scope,
        out: Output,
    ) -> Result<Scope, Refusal> {
        let in_doubt = |it: &Frames| {
            it.kind == FrameKind::Unstated
                && (self.wanted.reads.is_none() || !it.suffix.contains('.'))
        };
        if !scope.frames().iter().any(in_doubt) {
            return Ok(scope);
        }
        let held = terms_of_kind(client, parent, false).await?.scope;
        held.delegated(&scope, &Effort::unlimited())?;
        let may_be_folders = |it: &Frames| {
            let alone = Scope::new(Vec::new(), vec![it.clone()]);
            in_doubt(it) && alone.is_ok_and(|it| held.first_outside(&it).is_none())
        };
        let _listing = out.waiting("listing");
        let stated = Contents::Listed(client.capability(parent))
            .with_kinds(scope, may_be_folders, out)
            .await;
        if stated.is_err() && self.wanted.reads.is_some() {
            out.note(
                "a sequence with no extension is looked up, unless a slash says that it is folders",
            );
        }
        stated
    }
}

/// The terms of `cap`, if its count is of the kind that the command names. No capability changes its kind.
async fn terms_of_kind(client: &Client, cap: CapId, names_writes: bool) -> Result<Terms, Refusal> {
    let terms = client.show(cap).await?.terms;
    require_kind(terms.root, names_writes).map(|()| terms)
}

/// They need not exist, so a pattern with no frame list stands for all of its sequence that is `held`.
async fn paths_to_write(asked: Selection, held: &Scope) -> Result<Option<Scope>, Refusal> {
    asked.with_whole_sequences(held, async |_| Ok(false)).await
}

/// A repeat of these commands would give as much again, so a failure that is not final says so.
fn undecided(refusal: Refusal, cure: &str) -> Refusal {
    match is_undecided(&refusal) {
        true => Refusal::Unavailable(format!("{refusal}. It may yet take effect: {cure}")),
        false => refusal,
    }
}

/// Whether the grantors may have applied the command, or may yet do so.
pub fn is_undecided(refusal: &Refusal) -> bool {
    refusal.is_undecided() || *refusal == Refusal::StaleRequest
}

impl TopUp {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        let id = client.resolve(&self.cap).await?;
        let reads = self.reads.or(self.writes).unwrap_or(0);
        let failed = |it| undecided(it, "see `countdown show` before you repeat it");
        let add = async |cap, reads, writes| match (writes, self.leaves, reads) {
            (Some(writes), leaves, _) => client.top_up_writes(cap, writes, leaves).await,
            (None, Some(leaves), reads) => client.add_leaves(cap, leaves, reads).await,
            (None, None, 0) => Ok(()),
            (None, None, reads) => client.top_up(cap, reads).await,
        };
        let mut halves = None;
        if self.writes.is_some() || self.leaves.or(self.windows).is_some() {
            let view = client.show(id).await?;
            halves = view.other_half.map(|it| if view.follows { [id, it] } else { [it, id] });
        }
        match halves {
            Some([reading, writing]) => {
                add(reading, self.reads.unwrap_or(0), None).await.map_err(failed)?;
                let added = add(writing, 0, self.writes).await.map_err(failed);
                match self.reads.is_some() || self.leaves.is_some() {
                    true => added.context("only the half that reads was topped up")?,
                    false => added?,
                }
            }
            None if self.reads.is_some() && self.writes.is_some() => {
                let why = "only an edit capability has both kinds; give --reads or --writes";
                bail!(Refusal::BadInput(why.into()))
            }
            None => add(id, reads, self.writes).await.map_err(failed)?,
        }
        let mut value = json!({"id": id, "added": reads});
        let mut added = Vec::from_iter(self.reads.map(|reads| counted(reads, "read")));
        added.extend(self.writes.map(|writes| counted(writes, "write")));
        if let Some(leaves) = self.leaves {
            value["added_leaves"] = json!(leaves);
            added.push(counted(leaves.into(), "leaf"));
        }
        if let Some(more) = self.windows {
            let reading = halves.map_or(id, |[reading, _]| reading);
            let result = client.add_windows(&[reading], more).await.map_err(failed);
            match added.is_empty() {
                true => result?,
                false => result.with_context(|| format!("added only {}", added.join(" and ")))?,
            }
            if let Ok(view) = client.show(reading).await {
                context.out.note(leak_of(view.windows));
            }
            value["added_windows"] = json!(more);
            added.push(counted(more.into(), "window"));
        }
        context.out.result(&value, format!("added {} to {id}", added.join(" and ")))
    }
}

impl Wanted {
    /// It has no scope yet, and its count is not final if [`Self::needs_sizes`].
    fn issue(&self) -> Result<(Issue, Selection), Refusal> {
        let to = match &self.link {
            Some(link) => vec![link.device.clone()],
            None => self.to.names()?,
        };
        let has_reads = self.reads.or(self.passes).is_some();
        if self.only_writes() && (has_reads || self.dry_run) {
            let why = "--writes cannot be used with --reads, --passes or --dry-run, unless you add --edit";
            return Err(Refusal::BadInput(why.into()));
        } else if self.edit && !has_reads && !self.dry_run {
            return Err(Refusal::BadInput("--edit needs --reads or --passes too".into()));
        }
        let most = self.leaves.unwrap_or(limits::DEFAULT_LEAVES).min(limits::WINDOWS);
        if self.windows.is_some_and(|it| it > most || self.only_writes()) {
            let why = format!("--windows is for reads, and within --leaves; give at most {most}");
            return Err(Refusal::BadInput(why));
        }
        let asked = self.paths.read()?;
        let reads = self.reads.or(self.writes).unwrap_or(0);
        Ok((Issue { to, reads, scope: None, leaves: self.leaves }, asked))
    }

    fn needs_sizes(&self) -> bool {
        !self.only_writes() && (self.reads.is_none() || self.dry_run)
    }

    fn only_writes(&self) -> bool {
        self.writes.is_some() && !self.edit
    }

    /// Prints the plan, or else issues and prints the ids. `measure` is there if sizes are needed,
    /// and `parent` if the count is taken from one.
    async fn conclude(
        &self,
        client: &Client,
        (mut issue, parent): (Issue, Option<CapId>),
        measure: Option<Measure>,
        send: impl AsyncFnOnce(Issue) -> Result<Vec<CapId>, Refusal>,
        out: Output,
    ) -> Result<()> {
        if let Some(measure) = measure {
            issue.reads = self.reads_for(client, &issue.to, measure.reads).await?;
            if self.dry_run {
                print_plan(measure, issue.reads, out)?;
                // With no count given, it only measures.
                let parent = parent.filter(|_| self.reads.or(self.passes).is_some());
                return require_feasible(client, parent, &issue).await;
            }
        }
        // Nobody could use or revoke a capability whose id was never written.
        let mut is_printed = false;
        let issued: Result<()> = Client::provisionally(async {
            let ids = send(issue.clone()).await?;
            if let Some(windows @ 2..) = self.windows {
                client.add_windows(&ids, windows - 1).await?;
                out.note(leak_of(windows));
            }
            match (&self.link, &ids[..]) {
                (Some(link), [id]) => {
                    let unit = if self.only_writes() { "write" } else { "read" };
                    link.make(client, *id, (issue.reads, unit), out).await?;
                }
                _ => print_issued(&ids, &issue, out)?,
            }
            tokio::task::block_in_place(outlet::flush).map_err(Unwritten)?;
            is_printed = true;
            Ok(())
        })
        .await;
        if issued.as_ref().is_err_and(|error| error.is::<Unwritten>()) {
            // A full disk may have kept the request's name out of the home too.
            _ = client.revoke_abandoned().await;
        }
        issued.map_err(|error| match (error.downcast_ref(), client.abandoned_requests().pop()) {
            (Some(refusal), Some(request)) if is_undecided(refusal) => {
                let fate = match is_printed {
                    true => "What was printed may yet take effect",
                    false => "Nobody can use it, but it may yet take effect and hold its count",
                };
                let cure = format!(
                    "the next command here revokes it, as does `revoke --request {request}`"
                );
                Refusal::Unavailable(format!("{refusal}. {fate}: {cure}")).into()
            }
            _ => error,
        })
    }

    async fn reads_for(&self, client: &Client, to: &[Name], pass: u64) -> Result<u64, Refusal> {
        let (passes, mut devices) = (self.passes.unwrap_or(1), 1);
        for team in to.iter().filter(|it| it.is_team()) {
            // One whose size is not known, or that has yet to fill, may have a device for each pass.
            let size = client.team_size(team.clone()).await?.filter(|size| *size > 0);
            devices = devices.max(size.map_or(passes, u64::from));
        }
        let reads = self.reads.unwrap_or(count_for(pass.saturating_mul(passes), devices));
        let too_many = || Refusal::over_limit("reads in a count", limits::COUNT as usize);
        (reads <= limits::COUNT).then_some(reads).ok_or_else(too_many)
    }
}

impl AsLink {
    async fn make(
        &self,
        client: &Client,
        id: CapId,
        (granted, unit): (u64, &str),
        out: Output,
    ) -> Result<()> {
        let Self { device, portal, label } = self;
        let url = client.make_link(portal, id, label.clone()).await?;
        let value =
            json!({"url": url, "id": id, "holder": device, "label": label, "granted": granted});
        out.result(&value, &url)?;
        if !out.json {
            out.note(format!("it has {}; `countdown revoke {id}` ends it", counted(granted, unit)));
        }
        Ok(())
    }
}

/// A dry run fails for an unknown holder, and for a count that `parent` cannot cover.
async fn require_feasible(client: &Client, parent: Option<CapId>, issue: &Issue) -> Result<()> {
    for holders in issue.to.chunks(HOLDERS_AT_ONCE) {
        // Any member may ask this, and it is refused for a name that nobody has.
        try_join_all(holders.iter().map(|it| client.reach_over(it.clone()))).await?;
    }
    let Some(parent) = parent else { return Ok(()) };
    let parent = client.show(parent).await?;
    let (asked, free) = (issue.reads.saturating_mul(issue.to.len() as u64), parent.reads_left);
    // The children of a pooled capability are pooled, and so take nothing.
    if !parent.pooled && asked > free {
        Err(Refusal::TooFewLeft { asked, free })?;
    }
    Ok(())
}

fn leak_of(windows: u32) -> String {
    let leak = limits::WINDOW * u64::from(windows);
    format!(
        "with {windows} windows, a revoked job can get {leak} more reads, not {}",
        limits::WINDOW
    )
}

/// The result of `--dry-run`.
pub fn print_plan(measure: Measure, reads: u64, out: Output) -> Result<()> {
    let Measure { files, bytes, reads: pass, .. } = measure;
    let value = json!({"files": files, "bytes": bytes, "reads": reads, "reads_per_pass": pass});
    let rows = [
        ["files".into(), number(files)],
        ["bytes".into(), format!("{} ({})", number(bytes), HumanBytes(bytes))],
        ["reads".into(), format!("{} (one pass takes {})", number(reads), number(pass))],
    ];
    out.lines(&value, table(&[], rows.map(Vec::from)))
}

fn print_issued(ids: &[CapId], issue: &Issue, out: Output) -> Result<()> {
    let described = |(id, holder)| json!({"id": id, "holder": holder, "granted": issue.reads});
    out.lines(&ids.iter().zip(&issue.to).map(described).collect::<Vec<Value>>(), ids)
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};

    use super::*;

    #[test]
    fn a_grant_is_repeated_only_if_the_ledger_has_refused_it() {
        let unheld = Refusal::Unheld("none has it".into());
        let turned_away = Refusal::Unavailable("no peer holds still".into());
        for refusal in [unheld.clone(), turned_away, Refusal::NoMajority, Refusal::Overloaded] {
            let words = ["grant", "reel", "--to", "job", "--passes", "1"];
            let matches = Grant::augment_args(clap::Command::new("grant")).get_matches_from(words);
            let grant = Grant::from_arg_matches(&matches).unwrap();
            grant.on_refused(&refusal);
            let failed = Err(undecided(refusal.clone(), "").into());
            assert_eq!(grant.may_repeat(&failed), refusal == unheld);
        }
    }
}
