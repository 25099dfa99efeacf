//! One publication: makes a version of the folder, tells the group, and reports it.

use std::collections::BTreeSet;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use countdown_client::{Announcement, Client};
use countdown_content::{
    Allowed, Deletions, Excludes, LastRecord, Library, LibraryError, Loss, Proposal, Publishing,
    ShareOptions, Shared, Watched,
};
use countdown_mirror::{
    Awaited, OtherOffers, ShareRecords, check_former_copy, offer, require_unshare_heard,
};
use countdown_model::command::Version;
use countdown_model::excludes::Basis;
use countdown_model::mirror::CopyState;
use countdown_model::query::{DeviceView, Publication, ShareView, VersionView};
use countdown_model::ways::Ways;
use countdown_model::{Hash, Refusal, Scope, SharePath};
use indicatif::HumanBytes;
use serde_json::json;
use tokio::task::block_in_place;

use super::excludes::Facts;
use super::links::{Draft, Undecided};
use super::start::Start;
use super::turn::PublishingTurn;
use super::unconfirmed::settle_for_lost_receivers;
use super::withdrawals::Withdrawals;
use super::wording::named;
use super::{Share, changes, presence};
use crate::commands::mirror;
use crate::commands::scope::not_an_owner;
use crate::context::Context;
use crate::input::shown;
use crate::output::{Output, counted, number};
use crate::reach;

/// How long a publication waits for this device's mirror, and how often it looks.
const MIRROR_WAIT: Duration = Duration::from_secs(10);
const MIRROR_POLL: Duration = Duration::from_millis(100);
/// A longer wait for the turn is shown.
const SILENT_WAIT: Duration = Duration::from_millis(200);
/// How often a version is made again because another owner has published first. Each such loss is
/// somebody's win, so this is enough for every owner of a share to publish at once.
pub(super) const TRIES: usize = 64;

/// What one publication looks at.
#[derive(Clone, Default)]
pub(super) struct Round {
    pub last_record: LastRecord,
    pub only: Option<Scope>,
    pub deletions: Deletions,
    /// Under `--watch`, what it has seen of the files that were written lately.
    pub watched: Option<Watched>,
    /// The version that `--watch` published last, and all that has changed since.
    pub changes: Option<(Hash, Option<Scope>)>,
    pub undecided: Undecided,
    /// Its paths, if they are what writers have delivered.
    pub delivered: Option<countdown_receiver::Delivered>,
    /// The turn, if the caller has it already.
    pub turn: Option<Arc<PublishingTurn>>,
}

impl Round {
    /// What it has to read.
    fn scope(&self, start: &Start) -> Scope {
        // Under new rules, the changes are not all that differs.
        let changes = self.changes.clone().filter(|_| !start.has_new_rules()).and_then(|it| it.1);
        changes.or_else(|| self.only.clone()).unwrap_or_else(Scope::everything)
    }
}

/// The locks of a publication's turn, the share as it was, and the offers that are still under way.
type Announced = (Arc<PublishingTurn>, Box<Start>, OtherOffers);

/// What became of one try to publish.
enum Try {
    /// With the locks of its turn.
    Published(Arc<PublishingTurn>, Box<Start>, Shared, OtherOffers),
    /// A watch found nothing to publish.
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
        if last.is_none() {
            changes::tell(proposal(&shared), &start, context.out);
            presence::forget_killed(&context.home, &self.name);
            super::folders::remember(&context.home, &self.name, &self.folder);
        }
        // Listed within the turn, as a prune may take the version after it.
        let list = || {
            let scope = round.only.clone().unwrap_or_else(Scope::everything);
            Awaited::all_of(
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
            warn_if_unreachable(client, &start.myself, context.out).await;
        }
        let mut reports = start.share.iter().flat_map(|share| &share.watch_troubles);
        let own = reports.find(|it| it.device == start.myself.name).map(|it| &it.why);
        let reported = async {
            let untroubled =
                last.is_none().then(|| presence::untroubled(&context.home, &self.name));
            if let Some(report) = untroubled.filter(|it| it.as_ref() != own) {
                client.report_watch(self.name.clone(), report).await?;
            }
            self.report(client, &shared, context.out).await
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
            mirror::wait(client, &self.name, awaited, context.out).await?;
        } else {
            mirror::prompt(client, &self.name, |_| true, context.out).await;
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
        let is_unconfirmed = start.live().is_some_and(|share| share.unconfirmed.is_some());
        if is_unconfirmed && round.only.is_some() && !self.allow_revert {
            bail!(Refusal::BadInput(format!(
                "`{}` may have had later versions than the backup that this group was restored \
                 from, and --path would put the rest back as the backup has it; share all of its \
                 latest files first, or add --allow-revert",
                self.name
            )));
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
            settle_for_lost_receivers(context, client, (&self.name, &self.folder), replaces_all)
                .await?;
        }
        let mut widened = None;
        let (scope, shared) = loop {
            let scope = widened.clone().unwrap_or_else(|| round.scope(&start));
            let made = self.make_version(context, client, library, &start, &scope, round).await;
            let shared = match made {
                Ok(shared) => shared,
                Err(error) => return self.overtaken_or(error, client, &start).await,
            };
            // The files that seem lost may have new names or successors that the watch has not looked at.
            let Proposal { spared, undecided, .. } = proposal(&shared);
            if !(spared.is_empty() && undecided.is_empty())
                && round.only.iter().any(|it| *it != scope)
            {
                widened.clone_from(&round.only);
                continue;
            }
            changes::review_spared(proposal(&shared), self.watch, context.out)?;
            let changes = &proposal(&shared).merge.changes;
            let (draft, rules) =
                (Draft { shared: &shared, scope: &scope, changes }, &mut start.rules);
            if block_in_place(|| {
                self.review_links(context, library, &draft, rules, &round.undecided)
            })? {
                break (scope, shared);
            }
        };
        let (version, proposal) = (shared.version, proposal(&shared));
        if let Some(delivered) = &round.delivered {
            changes::require_writers_rights(&start, proposal, delivered)?;
        }
        // A watch whose folder has no change of its own leaves another owner's version alone.
        let stands = start.newest() == Some(version)
            || (start.is_by_another() && proposal.merge.changes.is_empty());
        if let Some(share) = start.live().filter(|_| round.changes.is_some() && stands)
            && !start.has_new_rules()
            && proposal.merge.withdrawn().is_empty()
        {
            block_in_place(|| library.note(&self.name, proposal))?;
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
        let replaced = changes::replaced(&withdrawals, &self.name, proposal, may_revert).await?;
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
        self.require_no_exposure(context, client, library, &start, (version.root, &scope)).await?;
        if !may_revert && round.delivered.is_none() {
            withdrawals.require_no_untraced(&start, &self.folder, proposal).await?;
        }
        block_in_place(|| start.rules.require_current(&self.folder))?;
        start.rules.keep_texts(&context.home)?;
        let announced = self.announce(context, client, library, &start, &shared, replaced).await;
        let offers = match announced {
            Ok(offers) => offers,
            Err(error) => return self.overtaken_or(error, client, &start).await,
        };
        self.confirm(library, proposal, (version.root, start.number_of(version)), round)?;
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

    /// Records that the `newest` version has the folder's changes.
    fn confirm(
        &self,
        library: &Library,
        proposal: &Proposal,
        newest: (Hash, u64),
        round: &Round,
    ) -> Result<()> {
        block_in_place(|| {
            library.confirm(&self.name, proposal, newest)?;
            if self.watch {
                proposal.keep_record(&round.last_record);
            }
            Ok(())
        })
    }

    /// [`Self::start`], with the locks to hold until the version is published. For `--path` it also
    /// gives this device's mirror time to get the newest version's record, which spares listing that.
    async fn start_in_turn(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        round: &Round,
    ) -> Result<(Arc<PublishingTurn>, Start)> {
        let began = Instant::now();
        let is_whole = round.only.as_ref().is_none_or(|only| only.covers(&SharePath::root()));
        loop {
            let turn = self.take_turn(context, round).await?;
            let start = self.start(context, client, library, round.changes.is_none()).await?;
            let is_coming = start.live().is_some_and(|share| {
                let is_a_mirror = share.appointments.iter().any(|it| it.0 == start.myself.name);
                is_a_mirror && share.unconfirmed.is_none() && began.elapsed() < MIRROR_WAIT
            });
            if is_whole || start.catalog.is_some() || !start.is_by_another() || !is_coming {
                return Ok((turn, start));
            }
            drop(turn);
            tokio::time::sleep(MIRROR_POLL).await;
        }
    }

    /// Waits for any other publication from this home or folder, such as a watch's.
    async fn take_turn(&self, context: &Context, round: &Round) -> Result<Arc<PublishingTurn>> {
        if let Some(turn) = &round.turn {
            return Ok(turn.clone());
        }
        let mut turn = pin!(PublishingTurn::take(&context.home, &self.name, &self.folder));
        if let Ok(turn) = tokio::time::timeout(SILENT_WAIT, &mut turn).await {
            return Ok(turn?.into());
        }
        let _waiting = context.out.waiting("waiting for another `share` or a delivery");
        Ok(turn.await?.into())
    }

    /// Fails if this device may not publish the share. `first` is false once a watch has published.
    pub(super) async fn start(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        first: bool,
    ) -> Result<Start> {
        let name = &self.name;
        let (myself, share, basis) =
            tokio::join!(client.myself(), client.share(name.clone()), client.basis(name.clone()));
        let myself = myself?;
        let share = match share {
            Ok(share) if !share.owners.contains(&myself.name) => bail!(not_an_owner(name)),
            Ok(share) if share.ended && !first => {
                bail!(Refusal::Denied(format!("`{name}` was unshared, so it is watched no longer")))
            }
            Ok(share) => Some(share),
            Err(Refusal::NoSuchName(_)) => None,
            Err(refusal) => bail!(refusal),
        };
        // The two answers may differ in age. Publishing then fails, since it names a part of each.
        let basis = Basis { newest: share.as_ref().map(|share| share.newest.root), ..basis? };
        let catalog = share.as_ref().and_then(|it| library.catalog(it.id, it.newest.root).ok());
        let group = client.group().roster().group;
        let live = share.as_ref().filter(|share| !share.ended).map(|share| (share, &myself.name));
        let withdrawals = Withdrawals::new(&context.home, client, name, share.as_ref(), &myself);
        let since_backup = match live.and_then(|(share, _)| share.unconfirmed) {
            Some(_) => withdrawals.since_backup(self.last_group(&context.home)?).await?,
            None => Default::default(),
        };
        let newest = catalog.as_ref();
        let folders = block_in_place(|| library.folders_rules(name, &self.folder, group))
            .map_err(Refusal::from)?;
        let fetched_text = &match live {
            Some((share, _)) if self.lacks_text(&context.home, &basis, &folders)? => {
                super::newest::ignore_text(client, share).await.unwrap_or_default()
            }
            _ => String::new(),
        };
        let facts =
            Facts { group, basis: &basis, live, newest, since_backup: &since_backup, fetched_text };
        let rules = block_in_place(|| self.rules(&context.home, &facts, folders, first))?;
        Ok(Start { myself, share, basis, catalog, rules, since_backup })
    }

    /// Hashes the folder into the library, and lays its changes over the newest version.
    async fn make_version(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        start: &Start,
        scope: &Scope,
        round: &Round,
    ) -> Result<Shared> {
        let is_first = round.changes.is_none();
        let replaced = match start.live().filter(|_| start.is_by_another()) {
            Some(share) => replaced_versions(client, share).await?,
            None => Vec::new(),
        };
        let allowed = match is_first {
            true => Allowed { revert: self.allow_revert, delete_unseen: self.delete_unseen },
            false => Allowed::default(),
        };
        let (numbered, by_others) = numbered_versions(client, library, start).await?;
        let publishing = Publishing {
            group: client.group().roster().group,
            number: start.share.as_ref().map_or(0, |share| share.number),
            resumed: start.live().map_or(0, |share| share.resumed),
            untraced: start.live().map_or(0, |share| share.untraced),
            is_by_another: start.is_by_another(),
            is_restored: start.live().is_some_and(|share| share.unconfirmed.is_some()),
            ancestors: start.share.iter().flat_map(|it| it.ancestors.clone()).collect(),
            withdrawn_since_backup: start.since_backup.withdrawn.clone(),
            patterns: start.rules.published.patterns.clone(),
            ignore_text: start.rules.text_to_record,
            numbered,
            by_others,
            allowed,
            deletions: round.deletions.clone(),
            held_elsewhere: start.held_elsewhere(),
            earlier_excludes: start.has_new_rules().then(|| start.rules.earlier().into()),
            last_record: round.last_record.clone(),
            listed: None,
        };
        let mut options = ShareOptions {
            newest: start.newest(),
            publishing: Some(publishing.clone()),
            replaced,
            only: Some(scope.clone()),
            watched: round.watched.clone(),
            excludes: Some(start.rules.excludes.clone()),
            has_new_excludes: start.has_new_rules(),
            skip_unshareable: self.skip_unshareable,
            allow_shrink: self.allow_shrink && is_first,
            deletes_nothing: round.delivered.is_some(),
            settle: self.settle.map(Duration::from_secs),
            private: vec![context.home.path().into(), context.home.key_file()],
            unconfirmed: match round.delivered {
                Some(_) => BTreeSet::new(),
                None => self.unconfirmed(round.changes.is_none(), context.out),
            },
        };
        let read = |options: &ShareOptions| {
            let progress = self.progress(context.out);
            block_in_place(|| library.share_with(&self.name, &self.folder, options, &progress))
        };
        let mut shared = read(&options);
        if let (Err(LibraryError::NoBase), Some(share)) = (&shared, start.live()) {
            let may_replace = allowed.revert && allowed.delete_unseen && round.only.is_none();
            let listed = super::newest::list(context, client, share, may_replace).await?;
            options.publishing = Some(Publishing { listed: Some(listed.into()), ..publishing });
            shared = read(&options);
        }
        if let (Err(LibraryError::Conflicts(paths)), Some(_)) = (&shared, &round.delivered) {
            let refusal = changes::undoing(paths.clone(), &self.name);
            bail!(changes::Undeliverable {
                refusal,
                blamed: super::wording::deepest(paths.clone())
            });
        }
        let shared = shared.map_err(|error| self.refusal(error, context.out))?;
        self.review_gaps(&shared, start, round, context.out).map(|()| shared)
    }

    /// Refuses a version that lacks what was asked for, and names what else it leaves out.
    fn review_gaps(
        &self,
        shared: &Shared,
        start: &Start,
        round: &Round,
        out: Output,
    ) -> Result<()> {
        let is_first = round.changes.is_none();
        // A link that the watch covers is a change of its own, and has its own event.
        let is_outside = |link: &&SharePath| round.only.as_ref().is_some_and(|it| !it.covers(link));
        if let Some(link) = shared.links_on_the_way.iter().find(is_outside) {
            bail!(Refusal::BadInput(format!(
                "nothing was published, as --path leads through the link `{link}`, and no link is \
                 followed; put the folder in its place, or mount it there"
            )));
        }
        let mut by_old_lines = shared.withheld.clone();
        by_old_lines.retain(|path| !start.rules.withheld().0.contains_key(path));
        if !by_old_lines.is_empty() {
            let (paths, file) = (named(&by_old_lines), Excludes::FILE);
            let why = format!(
                "`{file}` no longer leaves out {paths}; put its patterns back, or publish that with \
                 `share --allow-exposure`"
            );
            if !self.watch {
                bail!(Refusal::BadInput(format!("nothing was published, as {why}")));
            }
            out.note(format_args!("still left out: {why}"));
        }
        if let Some(item) = shared.unmatched.as_ref().filter(|_| is_first) {
            let why =
                format!("`{item}` matches nothing in the folder or the share; check its spelling");
            bail!(Refusal::NoSuchName(why));
        }
        if let Some(item) = proposal(shared).unknown.as_ref().filter(|_| is_first) {
            bail!(Refusal::BadInput(format!(
                "nothing was published, as this folder has no `{item}`, and never had it; check the \
                 folder and --path, or delete it with --delete-unseen"
            )));
        }
        for skipped in &shared.skipped {
            out.note(format_args!("skipped {skipped}"));
        }
        if !shared.damaged.is_empty() {
            out.note(format_args!(
                "this folder's {} is damaged, and the share keeps the sound bytes; put those back, or \
                 `touch` a file to publish it as it is",
                named(&shared.damaged)
            ));
        }
        for left_out in &shared.left_out {
            out.note(format_args!("left out `{}`: it is {}", left_out.path, left_out.what));
        }
        Ok(())
    }

    /// Starts serving `version`, and makes it the share's newest.
    async fn announce(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        start: &Start,
        shared: &Shared,
        replaced: Vec<u64>,
    ) -> Result<OtherOffers> {
        let (name, version) = (&self.name, shared.version);
        let note = || block_in_place(|| library.note(name, proposal(shared)));
        let bind = async |id| {
            ShareRecords::new(&context.home).record(client, name, id, start.creator()).await?;
            library.bind(name, version.root, id).map_err(Refusal::from)
        };
        let basis = Basis { newest: start.newest().map(|it| it.root), ..start.basis.clone() };
        let excludes = start.rules.published.clone();
        let has_only_part = block_in_place(|| library.has_only_part(name, version.root));
        let announcement =
            Announcement { share: name.clone(), basis, version, excludes, has_only_part, replaced };
        let publish = client.announce_as(self.request, announcement);
        let Some(share) = &start.share else {
            // A new share gets its number by being published. It has no mirror or holder yet.
            note()?;
            bind(publish.await?).await?;
            return Ok(OtherOffers::default());
        };
        let mut keepers = Vec::new();
        if share.ended {
            keepers.extend(client.mirrors(name.clone()).await?.into_iter().map(|it| it.peer));
            keepers.retain(|peer| *peer != start.myself.name);
        }
        // Publishing comes last, so that no kill leaves a newest version that nobody serves.
        bind(share.id).await?;
        let is_new = start.newest() != Some(version)
            || start.is_by_another()
            || share.publisher_has_part != has_only_part;
        let withdrawals = Withdrawals::of(&context.home, client, name, start);
        let withdrawn = proposal(shared).merge.withdrawn();
        withdrawals.add(&withdrawn, share.number + 1).await?;
        if start.rules.add_to(&start.basis) {
            withdrawals.note_new_excludes(start.number_of(version))?;
        }
        let mut offers = OtherOffers::default();
        let has_other_peers = !share.appointments.is_empty() || start.is_by_another();
        if start.newest().is_some_and(|newest| newest != version) && has_other_peers {
            let library = Arc::new(context.library()?);
            let offered = offer(client, &context.home, library, share, version.root).await;
            offers = if self.allow_unmirrored { offered.unwrap_or_default() } else { offered? };
        }
        note()?;
        // A publisher may have been dismissed, and only publishing appoints it again.
        let serves =
            async || client.authority(name.clone(), start.myself.id).await.map(|it| it.is_mirror);
        let has_news = is_new || start.has_new_rules() || !withdrawn.is_empty();
        if has_news || share.unconfirmed.is_some() || !serves().await? {
            publish.await?;
        }
        if !share.appointments.iter().any(|(peer, _)| *peer == start.myself.name) {
            let library = Arc::new(context.library()?);
            if let Err(why) = check_former_copy(client, &context.home, &library, name).await {
                context.out.note(format_args!("cannot check the versions that it mirrored: {why}"));
            }
        }
        for peer in keepers {
            context.out.note(format_args!(
                "`{peer}` had yet to delete the unshared copy, and now keeps it; delete \
                 `mirrors/{name}` in its home"
            ));
        }
        Ok(offers)
    }

    async fn report(&self, client: &Client, shared: &Shared, out: Output) -> Result<()> {
        let (name, version) = (&self.name, shared.version);
        if version.files == 0 {
            let folder = shown(&self.folder);
            out.note(format_args!("`{folder}` holds no file; is its disk mounted?"));
        }
        let place = match client.share(name.clone()).await? {
            share if share.newest == version => Some(share.number),
            _ => {
                let kept = client.kept_versions(name.clone()).await?;
                kept.iter().find(|it| it.root == version.root).and_then(|it| Some(it.view?.number))
            }
        };
        let value = json!({
            "share": name,
            "number": place,
            "version": version.root,
            "files": version.files,
            "bytes": version.bytes,
            "hashed_bytes": shared.hashed_bytes,
            "deleted": changes::removed(proposal(shared)).iter().map(|it| it.0.len()).sum::<usize>(),
            "damaged": shared.damaged,
            "left_out": shared.left_out.iter().map(|one| &one.path).collect::<Vec<_>>(),
            "skipped": shared.skipped.iter().map(|one| one.path.to_string_lossy()).collect::<Vec<_>>(),
        });
        let (files, bytes) = (counted(version.files, "file"), HumanBytes(version.bytes));
        // Another owner may have pruned it already.
        let place = place.map_or(String::new(), |place| format!("{place}, "));
        let text =
            format!("shared {name}: {files}, {bytes}, version {place}hash {:.16}", version.root);
        out.result(&value, text)
    }

    fn refusal(&self, error: LibraryError, out: Output) -> Refusal {
        match error {
            LibraryError::Shrunk(loss) => shrunk(&self.folder, loss),
            LibraryError::Conflicts(paths) => changes::undoing(paths, &self.name),
            LibraryError::Unshareable(all) => {
                all.iter().for_each(|one| out.note(format_args!("cannot share {one}")));
                let others = if all.len() > 1 {
                    format!(", and {} more", number(all.len() as u64 - 1))
                } else {
                    String::new()
                };
                Refusal::BadInput(format!(
                    "nothing was published because of {}{others}; mend what is named, leave it out with \
                     --exclude or `.countdownignore`, or add --skip-unshareable",
                    all[0]
                ))
            }
            other => other.into(),
        }
    }
}

fn proposal(shared: &Shared) -> &Proposal {
    shared.proposal.as_ref().expect("a version to be published has a proposal")
}

/// Whether another owner's version has all that `proposal` would publish, and this device holds all of it. The
/// device then becomes that version's publisher, and makes no new one. Its mirror is given time to catch up.
async fn can_take_over(
    client: &Client,
    library: &Library,
    start: &Start,
    proposal: &Proposal,
) -> Result<bool> {
    let is_same =
        proposal.adds_nothing && proposal.merge.withdrawn().is_empty() && !start.has_new_rules();
    let has_its_source =
        |it: &&ShareView| it.unconfirmed.is_none() && it.owners.contains(&it.publisher);
    let Some(share) =
        start.live().filter(has_its_source).filter(|_| is_same && start.catalog.is_some())
    else {
        return Ok(false);
    };
    let began = Instant::now();
    loop {
        let mirrors = client.mirrors(share.name.clone()).await?;
        let own = mirrors
            .iter()
            .find(|it| it.peer == start.myself.name && it.scope == Scope::everything());
        let Some(own) = own.filter(|it| it.newest == share.newest) else { return Ok(false) };
        if own.versions_behind == 0 {
            return Ok(!block_in_place(|| library.has_only_part(&share.name, share.newest.root)));
        }
        let has_failed = own.report.iter().any(|it| matches!(it.state, CopyState::Failed(_)));
        let must_fetch = !proposal.merge.behind.is_empty();
        if has_failed || must_fetch || own.endpoint.is_none() || began.elapsed() > MIRROR_WAIT {
            return Ok(false);
        }
        tokio::time::sleep(MIRROR_POLL).await;
    }
}

/// The earlier versions that the group remembers, oldest first, each with the time of its end.
async fn replaced_versions(client: &Client, share: &ShareView) -> Result<Vec<(u64, Version)>> {
    let kept = client.kept_versions(share.name.clone()).await?;
    let mut dated: Vec<_> =
        kept.iter().filter_map(|it| Some((it.view?, it.published.as_ref()?))).collect();
    dated.sort_by_key(|(view, _)| view.number);
    // Where the next version is forgotten, only the time of its own start is known.
    let end = |pair: &[(VersionView, &Publication)]| {
        let is_next = pair[1].0.number == pair[0].0.number + 1;
        (pair[usize::from(is_next)].1.unix_ms, pair[0].0.version)
    };
    Ok(dated.windows(2).map(end).collect())
}

/// For [`Publishing::numbered`] and [`Publishing::by_others`].
async fn numbered_versions(
    client: &Client,
    library: &Library,
    start: &Start,
) -> Result<(Vec<(u64, Hash)>, BTreeSet<u64>)> {
    let Some(share) = start.live().filter(|it| library.has_old_bases(&it.name)) else {
        return Ok(Default::default());
    };
    let kept = client.kept_versions(share.name.clone()).await?;
    let numbered = kept.iter().filter_map(|it| Some((it.view?.number, it.root)));
    let by_others =
        kept.iter().filter(|it| it.published.iter().any(|it| it.by != start.myself.name));
    Ok((numbered.collect(), by_others.filter_map(|it| Some(it.view?.number)).collect()))
}

fn shrunk(folder: &Path, loss: Loss) -> Refusal {
    let holds =
        |now, before| format!("`{}` holds {now}, but a recent version has {before}", shown(folder));
    let loss = match loss {
        Loss::Files { before, now } => holds(counted(now, "file"), number(before)),
        Loss::Bytes { before, now } => {
            holds(HumanBytes(now).to_string(), HumanBytes(before).to_string())
        }
        Loss::Hidden(path) => format!(
            "a disk is now mounted on `{}`, and hides files that were shared from there",
            shown(&folder.join(path.as_str()))
        ),
        Loss::Disk(path) => format!(
            "a disk was mounted on `{}`, and its files are gone",
            shown(&folder.join(path.as_str()))
        ),
    };
    Refusal::BadInput(format!(
        "{loss}, so nothing was published; check that every disk in the folder is mounted as it was, or add \
         --allow-shrink, which counts for one version"
    ))
}

async fn warn_if_unreachable(client: &Client, myself: &DeviceView, out: Output) {
    if !reach::answers(client.group(), myself).await {
        out.note("this device is not serving; run `countdown serve` so it can be read");
    } else if reach::outside_ways(client.group(), myself) == Ways::default() {
        out.note("no other machine can reach this device; `countdown status` says why");
    }
}
