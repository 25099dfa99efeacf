//! `grant`: a capability from a share of this device.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail};
use countdown_client::{Capability, Client};
use countdown_content::Measure;
use countdown_model::command::Issue;
use countdown_model::following::NEWEST;
use countdown_model::writing::Rights;
use countdown_model::{Hash, Name, Refusal, Scope};
use tokio::time::timeout;

use crate::commands::scope::{self, Compare, Contents};
use crate::commands::version::TypedVersion;
use crate::context::Context;
use crate::input::{Paths, Recipients, Selection};

use super::wanted::{AsLink, Wanted, paths_to_write};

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
        let wanted = Wanted {
            to: Recipients::default(),
            reads,
            passes,
            writes,
            edit: false,
            paths,
            leaves: Some(1),
            windows: None,
            dry_run: false,
            link: Some(link),
        };
        Self { share, version: None, follow, overwrite: false, wanted, may_be_made: false.into() }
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

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};

    use super::super::undecided::undecided;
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
