//! `revoke` and `renew`, and the printing of any receipt.

use std::time::Duration;

use anyhow::{Result, bail};
use countdown_client::{Client, Revoked};
use countdown_model::command::{Holding, Receipt, RequestName};
use countdown_model::oversight::Reader;
use countdown_model::query::Reach;
use countdown_model::{CapId, Name, Refusal, Scope};
use serde_json::{Value, json};

use super::spelling::{Doubt, Lookup, check_spaces, in_parts, widest};
use super::status::serving_among;
use crate::context::Context;
use crate::input::{Paths, Selection};
use crate::output::{Output, counted, number};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true))]
pub struct Revoke {
    /// The capability. If it was renewed, its replacement is revoked too
    #[arg(group = "what")]
    cap: Option<String>,
    /// Revoke everything that this device, or team:NAME, holds and you may revoke
    #[arg(long, value_name = "DEVICE", group = "what", value_parser = Name::of_holder)]
    holder: Option<Name>,
    /// Revoke every grant of this share, or with --path each that covers any of those paths,
    /// or what a link among them leads to
    #[arg(long, value_name = "SHARE", group = "what")]
    share: Option<Name>,
    /// Revoke what this device's failed grant or delegation issued, or may yet issue
    #[arg(long, value_name = "REQUEST", group = "what")]
    request: Option<RequestName>,
    #[command(flatten)]
    paths: Paths,
    #[command(flatten)]
    waiting: Waiting,
}

#[derive(clap::Args)]
pub struct Renew {
    /// The capability. It is revoked, and its holder gets a new one with its free units
    cap: String,
    /// Also revoke all that was delegated from it. Without this, that is a reason to refuse
    #[arg(long)]
    revoke_delegated: bool,
}

#[derive(clap::Args)]
pub struct Waiting {
    /// Return only when no unit is outstanding, or else name the peers that hold them
    #[arg(long)]
    wait: bool,
    /// How long to wait
    #[arg(long, value_name = "SECONDS", default_value_t = 8, requires = "wait")]
    timeout: u32,
}

/// A receipt, and what is printed with it.
pub struct Report {
    at_ack: Receipt,
    after_wait: Option<Result<Receipt, Refusal>>,
    /// Those of the peers that outlasted the wait which answer, and reach the grantors.
    sending: Vec<Name>,
    pub value: Value,
    /// Lines that follow the receipt. `value` holds the same facts.
    pub remarks: Vec<String>,
}

impl Revoke {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (asked, client) = (self.paths.read()?, context.client()?);
        if let Some(share) = &self.share {
            return self.revoke_paths(context, &client, share, &asked).await;
        } else if asked.scope.is_some() {
            bail!(Refusal::BadInput("a capability is revoked whole; paths go with --share".into()));
        }
        if let Some(request) = self.request {
            let (report, revoked) =
                (Report::of(client.revoke_request(request).await?), Revoked::Request(request));
            return self.waiting.print(&client, &revoked, report, context.out).await;
        }
        let Some(name) = self.holder else {
            let cap = client.resolve(&self.cap.unwrap_or_default()).await?;
            let report = Report::of(client.revoke(cap).await?);
            return self
                .waiting
                .print(&client, &Revoked::Capability(cap), report, context.out)
                .await;
        };
        let mut report = Report::of(client.revoke_holder(name.clone()).await?);
        // The revocation stands, so its receipt is printed even if this question fails.
        let reach = client.reach_over(name.clone()).await;
        if let Ok(Reach { beyond, .. }) = reach {
            report.value["not_revoked"] = json!(beyond);
            report.remarks.extend((beyond > 0).then(|| {
                let kept = counted(beyond, "capability");
                format!("{name} keeps {kept} that you may not revoke; ask an administrator")
            }));
        }
        self.waiting.print(&client, &Revoked::Holder(name), report, context.out).await?;
        Ok(reach.map(drop)?)
    }

    /// The paths are revoked as typed before they are looked up, so that no peer can delay that.
    async fn revoke_paths(
        &self,
        context: &Context,
        client: &Client,
        share: &Name,
        asked: &Selection,
    ) -> Result<()> {
        let scope = widest(asked.scope.clone()).await?;
        let mut receipt = client.revoke_share(share.clone(), scope.clone()).await?;
        let mut lookup = Lookup::of(context, client, share, asked.scope.clone()).await;
        let (mut parts, mut revoked_targets) = (vec![scope.clone()], 0);
        let mut revoke_new_targets = async |lookup: &Lookup| {
            if lookup.targets.len() > revoked_targets {
                (parts, revoked_targets) =
                    (lookup.with_targets(&scope).await?, lookup.targets.len());
                receipt = Receipt { revoked: receipt.revoked, ..Receipt::default() };
                for part in &parts {
                    receipt += client.revoke_share(share.clone(), part.clone()).await?;
                }
            }
            Ok::<_, Refusal>(())
        };
        revoke_new_targets(&lookup).await?;
        lookup.add_targets_of_deleted_links(context, client).await;
        revoke_new_targets(&lookup).await?;
        lookup.note_targets(context);
        lookup.add_earlier_targets(context, client).await;
        for (root, target) in lookup.earlier_targets.clone() {
            receipt.revoked += client.revoke_pinned(share, root, &target).await?;
            parts.push(target);
        }
        let doubted = revoke_unlisted(context, client, share, &lookup).await?;
        receipt.revoked += doubted;
        parts.extend((doubted > 0).then(Scope::everything));
        let revoked = Revoked::ShareInParts(share.clone(), in_parts(&parts).await?);
        if !lookup.earlier_targets.is_empty() || doubted > 0 {
            receipt = Receipt {
                revoked: receipt.revoked,
                ..client.fence(&revoked, Duration::ZERO).await?
            };
        }
        self.waiting.print(client, &revoked, Report::of(receipt), context.out).await?;
        check_spaces(client, share, asked).await?;
        match lookup.verdict(share)? {
            // The grants that are still live may be those that were meant.
            Some(Doubt { item, why, has_live_grants: true }) => {
                bail!(Refusal::Unavailable(format!(
                    "the revocation stands, but other grants are live, and `{item}` may be a link or a \
                 typo: {why}"
                )))
            }
            _ => Ok(()),
        }
    }
}

/// Revokes and names all that pins an unlisted version, where a link may lead anywhere. None of it can be
/// read just now. After a typo it only names them. Returns how many capabilities that ended.
async fn revoke_unlisted(
    context: &Context,
    client: &Client,
    share: &Name,
    lookup: &Lookup,
) -> Result<u64, Refusal> {
    let roots = &lookup.unlisted;
    if roots.is_empty() {
        return Ok(0);
    }
    let mut pinning =
        client.access(share.clone(), Scope::everything(), usize::MAX).await?.capabilities;
    pinning.retain(|it| it.keeps.is_some_and(|root| roots.contains(&root)));
    let (revoked, fate) = match lookup.has_a_typo() {
        true => (0, "leaves"),
        false => (client.revoke_listed(share, &pinning).await?, "includes"),
    };
    for Reader { id, holder, .. } in pinning {
        context.out.note(format_args!(
            "this {fate} {id} of {holder}: no peer holds its version, where that path may be a link"
        ));
    }
    Ok(revoked)
}

/// Revokes the grants and delegations whose commands failed or were killed. If the grantors do not
/// answer, the next command tries again.
pub async fn abandoned_requests(context: &Context) {
    if countdown_client::has_requests(&context.home)
        && let Ok(client) = context.client()
    {
        for request in client.revoke_abandoned().await.unwrap_or_default() {
            let note = format_args!("revoked what the failed request {request} had issued");
            context.out.note(note);
        }
    }
}

impl Renew {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        let old = client.resolve(&self.cap).await?;
        let (id, receipt) = if self.revoke_delegated {
            client.renew_and_revoke_delegated(old).await?
        } else {
            client.renew(old).await?
        };
        // The new id must be printed even if the group answers no more.
        let stayed_out = stayed_out(&client, old, id).await.ok();
        if !context.out.json {
            context.out.note(describe(&receipt));
            if let Some(units) = stayed_out.filter(|units| *units > receipt.outstanding) {
                let units = counted(units, "unit");
                context
                    .out
                    .note(format!("peers kept {units} in all, which the new capability lacks"));
            }
        }
        let mut value = json!(receipt);
        value["stayed_out"] = json!(stayed_out);
        value["id"] = json!(id);
        context.out.result(&value, id)
    }
}

/// The units that peers held when `old` was renewed, and have not served since. `new` got none of them.
async fn stayed_out(client: &Client, old: CapId, new: CapId) -> Result<u64, Refusal> {
    let (tree, new) = tokio::try_join!(client.tree(old), client.show(new))?;
    let counts = tree.iter().filter(|cap| cap.id == old || !cap.pooled);
    let freed = tree.first().map_or(0, |old| old.units.returned);
    Ok(counts.map(|cap| cap.units.outstanding).sum::<u64>()
        + freed.saturating_sub(new.units.granted))
}

impl Waiting {
    /// Prints the receipt, after the wait if one was asked for. The revocation stands either way.
    pub async fn print(
        &self,
        client: &Client,
        revoked: &Revoked,
        report: Report,
        out: Output,
    ) -> Result<()> {
        self.wait(client, revoked, report, out).await.print(out)
    }

    /// Waits if that was asked for, and adds the outcome to the report.
    pub async fn wait(
        &self,
        client: &Client,
        revoked: &Revoked,
        mut report: Report,
        out: Output,
    ) -> Report {
        if self.wait {
            report.value["outstanding_at_revocation"] = json!(report.at_ack.outstanding);
        }
        if self.wait && report.at_ack.outstanding > 0 {
            let _waiting = out.waiting("revoked; waiting for the peers");
            let limit = Duration::from_secs(self.timeout.into());
            let left = client.fence(revoked, limit).await;
            if let Ok(Receipt { outstanding: 1.., held_by, .. }) = &left {
                report.sending = serving_among(client, held_by).await;
            }
            report.after_wait = Some(left);
        }
        report
    }
}

impl Report {
    pub fn of(at_ack: Receipt) -> Self {
        Self {
            value: json!(at_ack),
            at_ack,
            after_wait: None,
            sending: Vec::new(),
            remarks: Vec::new(),
        }
    }

    /// Fails if a wait has ended with units outstanding.
    pub fn print(self, out: Output) -> Result<()> {
        let Self { at_ack, after_wait, sending, mut value, remarks } = self;
        let Some(after_wait) = after_wait else {
            return out.lines(&value, [describe(&at_ack)].into_iter().chain(remarks));
        };
        let now = after_wait.as_ref().unwrap_or(&at_ack);
        value["outstanding"] = json!(now.outstanding);
        value["held_by"] = json!(now.held_by);
        let after = format!("after waiting: {} outstanding", counted(now.outstanding, "unit"));
        out.lines(&value, [describe(&at_ack), after].into_iter().chain(remarks))?;
        match after_wait? {
            Receipt { outstanding: 0, .. } => Ok(()),
            Receipt { held_by, .. } => bail!(Refusal::Unavailable(why_held(held_by, &sending))),
        }
    }
}

/// Only a peer that does not answer may be gone for good.
fn why_held(held_by: Vec<Holding>, sending: &[Name]) -> String {
    let (sending, silent): (Vec<_>, Vec<_>) =
        held_by.into_iter().partition(|it| sending.contains(&it.peer));
    let of_silent = (!silent.is_empty() || sending.is_empty()).then(|| {
        format!(
            "units are still held by {}; wait again, or run `countdown remove PEER --destroyed` if \
             that machine is gone for good",
            holders(&silent)
        )
    });
    let of_sending = (!sending.is_empty()).then(|| {
        format!(
            "units are still held at peers that answer, {}. Those keep a unit until the revoked \
             holder has taken its reply, or has been silent for 60 s; wait again with `--timeout 90`",
            holders(&sending)
        )
    });
    let causes = Vec::from_iter(of_silent.into_iter().chain(of_sending));
    format!("the revocation stands, but {}", causes.join(". Other "))
}

/// `peer-1 (12), peer-2 (3)`.
pub fn holders(held_by: &[Holding]) -> String {
    let each = held_by.iter().map(|held| format!("{} ({})", held.peer, number(held.units)));
    each.collect::<Vec<_>>().join(", ")
}

pub fn describe(receipt: &Receipt) -> String {
    let revoked = counted(receipt.revoked, "capability");
    let outstanding = counted(receipt.outstanding, "unit");
    if receipt.held_by.is_empty() {
        return format!("revoked {revoked}; {outstanding} outstanding");
    }
    format!("revoked {revoked}; {outstanding} outstanding, on {}", holders(&receipt.held_by))
}
