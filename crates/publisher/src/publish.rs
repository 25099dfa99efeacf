//! One publication: makes a version of the folder, tells the group, and reports it.

use std::sync::Arc;

use anyhow::Result;
use countdown_client::{Client, Fetched};
use countdown_content::Library;
use countdown_mirror::{Awaited, LastPublished, OtherOffers, require_unshare_heard};
use countdown_model::{Hash, Refusal, Scope};
use countdown_publishing::{Excludes, Proposal, Shared, Sharing};
use tokio::task::block_in_place;

use super::leftovers::settle_deliveries;
use super::links::Draft;
use super::mirrors::{prompt_mirrors, wait_for_mirrors};
use super::preparing::can_take_over;
use super::round::{Round, proposal};
use super::start::Start;
use super::turn::PublishingTurn;
use super::withdrawals::Withdrawals;
use super::{Share, changes, later_work, presence, questions};
use crate::context::Context;

/// How often a version is made again because another owner has published first. Each such loss is
/// somebody's win, so this is enough for every owner of a share to publish at once.
pub(super) const TRIES: usize = 64;

/// The locks of a publication's turn, the share as it was, and the offers that are still under way.
type Announced = (Arc<PublishingTurn>, Box<Start>, OtherOffers);

/// What became of one try to publish.
enum Try {
    /// With the locks of its turn.
    Published(Arc<PublishingTurn>, Box<Start>, Shared, OtherOffers),
    /// A watch found nothing to publish, or it was a dry run.
    Unchanged(Shared),
    /// Another owner published first.
    Overtaken(anyhow::Error),
}

impl Share {
    /// Returns the version, and what was not taken into it.
    pub(super) async fn publish(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        round: Round,
    ) -> Result<Shared> {
        let last = round.changes.as_ref().map(|(root, _)| *root);
        let (published, shared) = self.publish_quietly(context, client, library, &round).await?;
        let Some((turn, start, offers)) = published else { return Ok(shared) };
        let version = shared.version;
        changes::tell_removed(proposal(&shared), context.out);
        if let Some(peer) = &offers.unanswered {
            context.out.note(format_args!(
                "no mirror answers, such as `{peer}`; until one is back, this version can be read only \
                 while this device serves"
            ));
        }
        if last.is_none() {
            changes::tell(proposal(&shared), &start, context.out);
            presence::forget_killed(&context.home, &self.name);
            LastPublished::of(&context.home, &self.name).note_folder(&self.folder);
        }
        // Listed within the turn, as a prune may take the version after it.
        let list = || {
            let scope = round.only.clone().unwrap_or_else(Scope::everything);
            Awaited::all_of(
                &self.folder,
                &library.unbound_catalog(&self.name, version.root)?,
                version.root,
                scope,
            )
        };
        let awaited = self.wait.then(|| block_in_place(list)).transpose()?;
        drop(turn);
        if !self.watch {
            offers.finish().await;
        }

        if last.is_none() {
            context.out.warn_if_unreachable(client, &start.myself).await;
        }
        let mut reports = start.share.iter().flat_map(|share| &share.watch_troubles);
        let own = reports.find(|it| it.device == start.myself.name).map(|it| &it.why);
        let reported = async {
            let untroubled =
                last.is_none().then(|| presence::untroubled(&context.home, &self.name));
            if let Some(report) = untroubled.filter(|it| it.as_ref() != own) {
                client.report_watch(self.name.clone(), report).await?;
            }
            context.out.report(client, self, &shared).await
        };
        match reported.await {
            // A watch's lines are a log, and its version stands without them.
            Err(error) if self.watch => context.out.note(format_args!("published, but {error:#}")),
            reported => reported?,
        }
        // A job may delete its folder after its wait. A whole folder is taken to stay.
        let was_left = start.share.as_ref().is_some_and(|it| it.is_left_to_mirrors);
        let has_left = round.only.is_some() && (self.wait || was_left);
        if has_left != was_left {
            client.leave_to_mirrors(self.name.clone(), has_left).await?;
        }
        if let Some(awaited) = &awaited {
            let waited = wait_for_mirrors(client, &self.name, awaited, context.out).await;
            // It can fail for a lost file that no mirror had copied.
            if let (Err(_), Some(questions)) = (&waited, questions::about(&proposal(&shared).held))
            {
                context.out.note(format_args!("`share` {questions}"));
            }
            waited?;
        } else {
            prompt_mirrors(client, &self.name, |_| true, context.out).await;
        }
        Ok(shared)
    }

    /// Publishes, and reports nothing. `None` if a watch found nothing to publish.
    pub(super) async fn publish_quietly(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        round: &Round,
    ) -> Result<(Option<Announced>, Shared)> {
        let mut tries = 1..TRIES;
        loop {
            match self.try_to_publish(context, client, library, round).await? {
                Try::Published(turn, start, shared, offers) => {
                    return Ok((Some((turn, start, offers)), shared));
                }
                Try::Unchanged(shared) => return Ok((None, shared)),
                Try::Overtaken(error) => drop(tries.next().ok_or(error)?),
            }
        }
    }

    /// Lays the folder's changes over the version that is the newest now, and publishes that.
    async fn try_to_publish(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        round: &Round,
    ) -> Result<Try> {
        let (turn, mut start) = self.start_in_turn(context, client, library, round).await?;
        Withdrawals::of(&context.home, client, &self.name, &start).tell_group(library).await?;
        if round.delivered.is_some() {
            later_work::require_shared_again(&start)?;
        }
        if start.share.is_some() && start.live().is_none() && !self.allow_unmirrored {
            let _waiting = context.out.waiting("waiting for mirrors to delete the unshared copy");
            require_unshare_heard(client, &self.name, &start.myself.name).await?;
        }
        if round.delivered.is_none() {
            let replaces_all = self.allow_revert
                && self.delete_unseen
                && round.only.is_none()
                && round.changes.is_none();
            settle_deliveries(context, client, (&self.name, &self.folder), replaces_all).await?;
        }
        let mut widened = None;
        let (scope, mut shared) = loop {
            let scope = widened.clone().unwrap_or_else(|| round.scope(&start));
            let made = self.make_version(context, client, library, &start, &scope, round).await;
            let shared = match made {
                Ok(shared) => shared,
                Err(error) => return self.overtaken_or(error, client, &start).await,
            };
            // The files that seem lost may have new names that the watch has not looked at.
            if !proposal(&shared).spared.is_empty() && round.only.iter().any(|it| *it != scope) {
                widened.clone_from(&round.only);
                continue;
            }
            if self.keep_deleted {
                changes::tell_kept(proposal(&shared), context.out);
            }
            let changes = &proposal(&shared).merge.changes;
            let (draft, rules) =
                (Draft { shared: &shared, scope: &scope, changes }, &mut start.rules);
            if block_in_place(|| {
                self.review_links(context, library, &draft, rules, &round.undecided)
            })? {
                break (scope, shared);
            }
        };
        if let Some(proposal) = shared.proposal.as_mut().filter(|_| round.delivered.is_none()) {
            let withdrawals = Withdrawals::of(&context.home, client, &self.name, &start);
            withdrawals.hold_other_users_files(proposal).await?;
        }
        let (version, proposal) = (shared.version, proposal(&shared));
        if let Some(delivered) = &round.delivered {
            let version = library.unbound_catalog(&self.name, version.root)?;
            changes::require_whole_delivery(&start, (&version, proposal), delivered)?;
        }
        // A watch whose folder has no change of its own leaves another owner's version alone.
        let stands = start.newest() == Some(version)
            || (start.is_by_another() && proposal.merge.changes.is_empty());
        if let Some(share) = start.live().filter(|_| round.changes.is_some() && stands)
            && !start.has_new_rules()
            && proposal.merge.withdrawn().is_empty()
        {
            block_in_place(|| Sharing::new(library).note(&self.name, proposal))?;
            self.confirm(library, proposal, (share.newest.root, share.number), round)?;
            return Ok(Try::Unchanged(shared));
        }

        let takes_over =
            round.delivered.is_none() && can_take_over(client, library, &start, proposal).await?;
        let version = start.newest().filter(|_| takes_over).unwrap_or(version);
        let shared = Shared { version, ..shared };
        let proposal = self::proposal(&shared);

        let may_revert = self.allow_revert && round.changes.is_none();
        let withdrawals = Withdrawals::of(&context.home, client, &self.name, &start);
        let replaced = changes::replaced(
            &withdrawals,
            &self.name,
            proposal,
            may_revert,
            round.delivered.as_deref(),
        )
        .await?;
        block_in_place(|| self.require_latest_work(library, &start, (version.root, proposal)))?;
        if let Some(folders) = &start.rules.folders
            && !(proposal.excluded.is_empty() || scope.covers(&Excludes::FILE.parse()?))
        {
            let version = library.unbound_catalog(&self.name, version.root)?;
            changes::require_current_ignore_file(
                (&self.folder, folders),
                (proposal, &version),
                &self.name,
            )?;
        }
        self.require_no_late_exclusion(&start.rules, &start.basis, &proposal.excluded)?;
        // A lost version may have new names anywhere.
        let is_later = proposal.continues.is_some_and(|it| Some(it) != start.basis.newest);
        let new_in = if is_later { Scope::everything() } else { scope };
        self.require_no_exposure(context, client, library, &start, (version.root, &new_in)).await?;
        self.require_no_unseen_loss(client, library, &start, (version.root, proposal)).await?;
        if !may_revert && round.delivered.is_none() {
            withdrawals.require_no_untraced(&start, &self.folder, proposal).await?;
        }
        block_in_place(|| start.rules.require_current(&self.folder))?;
        if round.is_dry_run {
            return Ok(Try::Unchanged(shared));
        }
        start.rules.keep_texts(&context.home)?;
        let copy = self.warn_copy(client, &start, proposal, round).await;
        let told = (replaced, round);
        let announced = self.announce(context, client, library, &start, &shared, told).await;
        let offers = match announced {
            Ok(offers) => offers,
            Err(error) => return self.overtaken_or(error, client, &start).await,
        };
        let published = start.published(client.group().roster().group, version);
        if let Err(error) =
            block_in_place(|| LastPublished::of(&context.home, &self.name).note(published))
        {
            tracing::warn!("cannot note the version for a restore: {error}");
        }
        self.confirm(library, proposal, (version.root, start.number_of(version)), round)?;
        if let Err(error) = copy.and_then(|copy| {
            copy.map_or(Ok(()), |it| self.tell_copy(&it, library, (version.root, proposal)))
        }) {
            tracing::warn!("cannot note what was shared for `submit`: {error}");
        }
        start.rules.remember(&context.home, &start.basis, start.number_of(version))?;
        Ok(Try::Published(turn, start.into(), shared, offers))
    }

    /// Fails with `error`, unless a later version may explain it. Such a version refuses this one, and lets
    /// a prune take the one that was being listed.
    async fn overtaken_or(
        &self,
        error: anyhow::Error,
        client: &Client,
        start: &Start,
    ) -> Result<Try> {
        let is_unavailable = matches!(error.downcast_ref(), Some(Refusal::Unavailable(_)));
        let has_moved = async || {
            let now = client.share(self.name.clone()).await;
            now.is_ok_and(|now| Some(now.newest) != start.newest())
        };
        if is_unavailable && has_moved().await { Ok(Try::Overtaken(error)) } else { Err(error) }
    }

    /// If the folder is also a download, notes there which paths are about to change in the share. A kill after
    /// the commit then cannot make `submit` take their earlier bytes for the share's.
    async fn warn_copy(
        &self,
        client: &Client,
        start: &Start,
        proposal: &Proposal,
        round: &Round,
    ) -> Result<Option<Fetched>> {
        let changes = &proposal.merge.changes;
        let is_own = round.delivered.is_none() && !changes.is_empty() && proposal.is_in_place();
        let Some(share) = start.share.as_ref().filter(|_| is_own) else { return Ok(None) };
        let copy = client.copy_in(&self.folder, share.id).await?;
        Ok(copy.inspect(|it| block_in_place(|| it.on_sending(changes.iter().map(|it| &it.path)))))
    }

    /// The next `submit` of `copy` must build on the changes of the version `root`.
    fn tell_copy(
        &self,
        copy: &Fetched,
        library: &Library,
        (root, proposal): (Hash, &Proposal),
    ) -> Result<()> {
        let changes = &proposal.merge.changes;
        block_in_place(|| {
            let version = library.unbound_catalog(&self.name, root)?;
            let kinds = changes.iter().map(|it| Ok((it.path.clone(), version.kind_of(&it.path)?)));
            Ok(copy.on_shared(&kinds.collect::<Result<Vec<_>>>()?)?)
        })
    }

    /// Records that the `newest` version has the folder's changes.
    fn confirm(
        &self,
        library: &Library,
        proposal: &Proposal,
        newest: (Hash, u64),
        round: &Round,
    ) -> Result<()> {
        // The receiver does that, once the files have their names.
        if round.delivered.is_some() {
            return Ok(());
        }
        block_in_place(|| {
            Sharing::new(library).confirm(&self.name, proposal, newest)?;
            if self.watch {
                proposal.keep_record(&round.last_record, newest.1);
            }
            Ok(())
        })
    }
}
