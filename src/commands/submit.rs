//! `submit`: delivers what has changed in a fetched folder.

use std::path::PathBuf;

use anyhow::{Result, bail};
use countdown_client::{Client, Edit, Meant, Submission, WorkingCopy};
use countdown_model::{Refusal, ShareId, SharePath};
use serde_json::json;

use super::put::{message, print_edits};
use crate::context::Context;
use crate::output::{Output, counted};

/// An error names at most so many missing files.
const NAMED: usize = 20;

#[derive(clap::Args)]
pub struct Submit {
    /// A folder that `get` has filled, or some files or folders in one
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Keep this text with the version
    #[arg(long, short, value_name = "TEXT", value_parser = message, allow_hyphen_values = true)]
    message: Option<String>,
    /// Also delete from the share the files that you have deleted, and the old names of renamed ones
    #[arg(long)]
    delete: bool,
    /// Also send what may come from an old copy, such as bytes that someone has since replaced or deleted
    #[arg(long)]
    allow_revert: bool,
    /// List the changes, and send nothing
    #[arg(long)]
    dry_run: bool,
    /// Return only when every full mirror has the files too
    #[arg(long)]
    wait: bool,
    /// The capability or the share's name [default: the share that was fetched there]
    #[arg(long, value_name = "CAP")]
    under: Option<String>,
}

impl Submit {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, out) = (context.client()?, context.out);
        let (naming, copy) = (context.naming(&client), client.working_copy(&self.paths)?);
        let meant = match &self.under {
            Some(text) => client.meant_by(text, true).await?,
            None => client.writers_of(only_share(&copy)?).await?,
        };
        let (share, writers, meant) = match meant {
            Meant::Held(held) => {
                let writers = held.iter().map(|it| (it.id, it.terms.scope.clone())).collect();
                (held[0].terms.share, writers, Meant::Held(held))
            }
            one => {
                let id = naming.choose_writer(one, |_| true).await?;
                let terms = client.write_terms(id).await?;
                (terms.share, vec![(id, terms.scope)], Meant::Id(id))
            }
        };
        let looking = out.waiting("comparing");
        let submission = client.changes_in(copy, share, &writers, self.options()).await?;
        drop(looking);
        if submission.has_finished_the_last {
            out.note("the last `submit` was published, though it did not finish");
        }
        note_what_is_left_out(&submission, out);
        let edits = submission.edits();
        if self.dry_run {
            print_edits(&edits, out)?;
        }
        if !self.delete {
            require_nothing_missing(&edits)?;
        }
        let fits = |scope: &countdown_model::Scope| submission.paths().all(|it| scope.covers(it));
        let cap = match edits.is_empty() {
            true => writers[0].0,
            false => naming.choose_writer(meant, fits).await?,
        };
        if self.dry_run {
            return Ok(());
        }
        self.send(&client, cap, submission, out).await?;
        out.result(&json!({"changes": edits}), summary(&edits))
    }

    async fn send(
        &self,
        client: &Client,
        cap: countdown_model::CapId,
        submission: Submission,
        out: Output,
    ) -> Result<(), Refusal> {
        let bar = out.progress("submitting");
        let progress = |more, all| if all > 0 { bar.set_length(all) } else { bar.inc(more) };
        let options = countdown_client::Put { progress: Some(&progress), ..self.options() };
        client.submit(cap, submission, options).await.map(drop)
    }

    fn options(&self) -> countdown_client::Put<'_> {
        countdown_client::Put {
            message: self.message.as_deref().unwrap_or_default(),
            waits_for_mirrors: self.wait,
            may_revert: self.allow_revert,
            ..Default::default()
        }
    }
}

fn only_share(copy: &WorkingCopy) -> Result<ShareId, Refusal> {
    match Vec::from_iter(copy.shares())[..] {
        [only] => Ok(only),
        _ => Err(Refusal::BadInput(
            "several shares were fetched into that folder; name one with --under".into(),
        )),
    }
}

fn note_what_is_left_out(submission: &Submission, out: Output) {
    if let Some(first) = submission.excluded.first() {
        let names = counted(submission.excluded.len() as u64, "name");
        out.note(format_args!("left out {names} that the share excludes, such as `{first}`"));
    }
    if let Some(first) = submission.foreign.first() {
        let files = counted(submission.foreign.len() as u64, "file");
        out.note(format_args!("left out {files} fetched from another share, such as `{first}`"));
    }
    if submission.lacks_names {
        out.note("no deletion can be seen in this copy until you run `get` there once more");
    }
}

fn require_nothing_missing(edits: &[Edit]) -> Result<()> {
    let missing = Vec::<&SharePath>::from_iter(edits.iter().filter_map(|edit| match edit {
        Edit::Delete { path } | Edit::DeleteFolder { path } | Edit::Rename { from: path, .. } => {
            Some(path)
        }
        _ => None,
    }));
    if missing.is_empty() {
        return Ok(());
    }
    let mut names = String::from_iter(missing.iter().take(NAMED).map(|it| format!("\n  {it}")));
    if missing.len() > NAMED {
        names += &format!("\n  and {} more, which --dry-run lists", missing.len() - NAMED);
    }
    bail!(Refusal::BadInput(format!(
        "nothing was published, as this folder lacks {}; add --delete to delete or rename them in \
         the share, or run `get --delete` to have them back:{names}",
        counted(missing.len() as u64, "file")
    )))
}

fn summary(edits: &[Edit]) -> String {
    let verb = |edit: &Edit| match edit {
        Edit::Add { .. } | Edit::MakeFolder { .. } => "added",
        Edit::Change { .. } => "changed",
        Edit::Rename { .. } => "renamed",
        Edit::Delete { .. } | Edit::DeleteFolder { .. } => "deleted",
    };
    let counts = ["changed", "added", "renamed", "deleted"].into_iter().filter_map(|wanted| {
        let count = edits.iter().filter(|it| verb(it) == wanted).count();
        (count > 0).then(|| format!("{count} {wanted}"))
    });
    match edits {
        [] => "nothing has changed".into(),
        _ => format!("submitted: {}", Vec::from_iter(counts).join(", ")),
    }
}
