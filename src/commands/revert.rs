//! `revert`: a new version in which some paths are as they were.

use anyhow::Result;
use countdown_model::history::{How, VersionName};
use countdown_model::words::some_of;
use countdown_model::{Name, SharePath};
use countdown_publisher::Reverted;
use serde_json::json;

use super::history::{described_change, folded, scope_of};
use super::version::TypedVersion;
use crate::context::Context;
use crate::input::Paths;
use crate::output::{counted, table};

#[derive(clap::Args)]
pub struct Revert {
    /// The share
    share: Name,
    /// The version to go back to: a number, a hash, a tag, or a date or an age
    #[arg(long, value_name = "VERSION")]
    to: TypedVersion,
    #[command(flatten)]
    paths: Paths,
    /// Also delete what has been added to those paths since
    #[arg(long)]
    delete: bool,
    /// List the changes, and publish nothing
    #[arg(long)]
    dry_run: bool,
}

impl Revert {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, share, out) = (context.client()?, self.share, context.out);
        let scope = scope_of(&self.paths.read()?).await?;
        let (to, newest) = tokio::try_join!(
            self.to.choose(&client, &share, out),
            client.choose(share.clone(), VersionName::Newest)
        )?;
        let revert = countdown_publisher::Revert {
            share: share.clone(),
            scope,
            to,
            seen: newest.root,
            delete: self.delete,
            is_dry_run: self.dry_run,
        };
        let Reverted { plan, published } = revert.run(&context.publishing(), &client).await?;
        if !plan.left_out.is_empty() {
            out.note(format_args!(
                "did not revert {}, which the share excludes or withholds, or which holds its excludes",
                some_of(&plan.left_out)
            ));
        }
        if !plan.later.is_empty() {
            out.note(format_args!(
                "kept {}, which came later; --delete deletes that",
                some_of(&plan.later)
            ));
        }
        let changes = plan.listed();
        let deleted = changes.iter().filter(|it| it.how == How::Deleted).count();
        let restored = counted((changes.len() - deleted) as u64, "path");
        let done = format!("{restored} put back as in version {}, {deleted} deleted", to.number);
        let total = match published {
            Some((_, number)) => format!("published version {number} of {share}: {done}"),
            None if plan.is_empty() => format!("nothing to put back as in version {}", to.number),
            None => format!("would publish a version with {done}"),
        };
        fn texts(paths: &[SharePath]) -> Vec<&str> {
            paths.iter().map(SharePath::as_str).collect()
        }
        let value = json!({
            "share": share,
            "reverted_to": to.number,
            "number": published.map(|it| it.1),
            "version": published.map(|it| it.0.root),
            "changes": Vec::from_iter(changes.iter().map(described_change)),
            "kept": texts(&plan.later),
            "left_out": texts(&plan.left_out),
        });
        let rows = folded(changes.iter().map(|it| (it, ()))).into_iter().map(|it| it.0);
        out.lines(&value, table(&[], rows).into_iter().chain([total]))
    }
}
