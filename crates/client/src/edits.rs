//! Grants and delegates [edit capabilities](countdown_model::writing).

use countdown_model::command::{Command, Issue};
use countdown_model::limits::EDITS_PER_CALL;
use countdown_model::writing::Rights;
use countdown_model::{CapId, Name, Refusal};
use futures::future::try_join_all;

use crate::{Capability, Client};

impl Client {
    /// Like [`Self::grant_following`], for capabilities that also have so many `writes` in the same paths.
    pub async fn grant_edit(
        &self,
        share: Name,
        issue: Issue,
        writes: u64,
    ) -> Result<Vec<CapId>, Refusal> {
        self.require_not_lost(&share, None, issue.scope.clone()).await?;
        let send = |issue| {
            self.issuing_by_name(Command::GrantEdit { share: share.clone(), issue, writes })
        };
        in_calls(issue, send).await
    }

    /// Like [`Self::delegate`], from an edit capability, and with so many of its `writes`.
    pub async fn delegate_edit(
        &self,
        parent: CapId,
        issue: Issue,
        writes: u64,
        pooled: bool,
    ) -> Result<Vec<CapId>, Refusal> {
        let send = |issue| {
            self.delegating(parent, Command::DelegateEdit { parent, issue, writes, pooled })
        };
        in_calls(issue, send).await
    }

    /// The capability that `cap` stands for where it `writes`, or else reads. That is another only for
    /// an edit capability.
    pub async fn half(&self, cap: CapId, writes: bool) -> Result<CapId, Refusal> {
        let view = self.show(cap).await?;
        let is_other = Rights::of(view.terms.root).is_some() != writes;
        Ok(view.other_half.filter(|_| is_other).unwrap_or(cap))
    }
}

impl Capability {
    /// Whether it is half of an edit capability, or has such a part.
    pub async fn edits(&self) -> Result<bool, Refusal> {
        if !self.follows().await? {
            return Ok(false);
        }
        let all = self.each().iter();
        let views = try_join_all(all.map(|it| it.leaf_status().known())).await?;
        Ok(views.iter().any(|it| it.other_half.is_some()))
    }
}

/// No holder's capability works until all have been issued.
async fn in_calls<F: Future<Output = Result<Vec<CapId>, Refusal>>>(
    issue: Issue,
    send: impl Fn(Issue) -> F,
) -> Result<Vec<CapId>, Refusal> {
    if issue.to.len() <= EDITS_PER_CALL {
        return send(issue).await;
    }
    Client::provisionally(async {
        let mut ids = Vec::new();
        for holders in issue.to.chunks(EDITS_PER_CALL) {
            ids.extend(send(Issue { to: holders.into(), ..issue.clone() }).await?);
        }
        Ok(ids)
    })
    .await
}
