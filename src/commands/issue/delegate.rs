//! `delegate`: a capability from one that this device holds.

use anyhow::Result;
use countdown_client::Client;
use countdown_model::refill::Terms;
use countdown_model::writing::require_kind;
use countdown_model::{CapId, Effort, FrameKind, Frames, Refusal, Scope};

use crate::commands::scope::{Compare, Contents};
use crate::context::Context;
use crate::output::Output;

use super::wanted::{Wanted, paths_to_write};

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
