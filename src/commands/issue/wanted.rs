//! What `grant` and `delegate` share: their options, the dry run, and issuing and printing the ids.

use anyhow::Result;
use countdown_client::Client;
use countdown_content::Measure;
use countdown_model::command::Issue;
use countdown_model::portal::Portal;
use countdown_model::{CapId, Name, Refusal, Scope, limits};
use futures::future::try_join_all;
use indicatif::HumanBytes;
use serde_json::{Value, json};

use crate::commands::passes::count_for;
use crate::input::{Paths, Recipients, Selection, count, small_count};
use crate::outlet::{self, Unwritten};
use crate::output::{Output, counted, number, table};

use super::undecided::is_undecided;

/// How many holders a dry run looks up together.
const HOLDERS_AT_ONCE: usize = 64;

#[derive(clap::Args)]
pub struct Wanted {
    #[command(flatten)]
    pub to: Recipients,
    /// The count of each capability: 48000, 48,000 or 48k
    #[arg(long, value_name = "N", value_parser = count)]
    #[arg(conflicts_with = "passes", required_unless_present_any = ["passes", "dry_run", "writes"])]
    pub reads: Option<u64>,
    /// In place of --reads: enough to list and read the paths N times, and to resume one killed get
    #[arg(long, value_name = "N", value_parser = count)]
    pub passes: Option<u64>,
    /// In place of --reads: a right to `put`. A file costs one for each MiB begun, and one for its name
    #[arg(long, value_name = "N", value_parser = count)]
    pub writes: Option<u64>,
    /// A right to `get` each new version and to `submit` changes. Give both --reads and --writes
    #[arg(long, requires = "writes")]
    pub edit: bool,
    #[command(flatten)]
    pub paths: Paths,
    /// Most live capabilities in its subtree, itself included; each can leak 64 reads [default: 16]
    #[arg(long, value_name = "N", value_parser = small_count)]
    pub leaves: Option<u32>,
    /// Let a busy job far from the grantors read N times as fast. Each window takes a leaf [default: 1]
    #[arg(long, value_name = "N", value_parser = small_count)]
    pub windows: Option<u32>,
    /// Print files, bytes and reads, and issue nothing
    #[arg(long)]
    pub dry_run: bool,
    #[arg(skip)]
    pub link: Option<AsLink>,
}

/// Makes a grant to a portal's device into a link.
pub struct AsLink {
    pub device: Name,
    pub portal: Portal,
    pub label: String,
}

impl Wanted {
    /// It has no scope yet, and its count is not final if [`Self::needs_sizes`].
    pub fn issue(&self) -> Result<(Issue, Selection), Refusal> {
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

    pub fn needs_sizes(&self) -> bool {
        !self.only_writes() && (self.reads.is_none() || self.dry_run)
    }

    pub fn only_writes(&self) -> bool {
        self.writes.is_some() && !self.edit
    }

    /// Prints the plan, or else issues and prints the ids. `measure` is there if sizes are needed,
    /// and `parent` if the count is taken from one.
    pub async fn conclude(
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

pub fn leak_of(windows: u32) -> String {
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

/// They need not exist, so a pattern with no frame list stands for all of its sequence that is `held`.
pub async fn paths_to_write(asked: Selection, held: &Scope) -> Result<Option<Scope>, Refusal> {
    asked.with_whole_sequences(held, async |_| Ok(false)).await
}
