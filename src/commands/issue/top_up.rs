//! `top-up`.

use anyhow::{Context as _, Result, bail};
use countdown_model::Refusal;
use serde_json::json;

use crate::context::Context;
use crate::input::{count, small_count};
use crate::output::counted;

use super::undecided::undecided;
use super::wanted::leak_of;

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
