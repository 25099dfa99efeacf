//! Publishes a version in which some paths are as an earlier version had them.
//!
//! It needs no folder, and moves no file's bytes: the mirrors keep those by their hashes. A grant
//! of the earlier version keeps them from every prune until a mirror has the new manifest. If the
//! mirrors have skipped that version, the files come from the nearest ones that they hold.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, bail};
use countdown_client::{Announcement, Client};
use countdown_content::{Catalog, Difference, Kind, Library, Next};
use countdown_mirror::{LastPublished, ShareRecords, fetch_manifest, held_by_no_peer, offer};
use countdown_model::command::Version;
use countdown_model::history::Chosen;
use countdown_model::query::ShareView;
use countdown_model::{CapId, Hash, Name, Refusal, Scope, SharePath};
use countdown_publishing::{Reversal, Reverting, Sharing, deleted_links};
use tokio::task::block_in_place;

use super::Share;
use super::mirrors::prompt_mirrors;
use super::publish::TRIES;
use super::start::Start;
use super::turn::PublishingTurn;
use super::withdrawals::Withdrawals;
use super::wording::{deepest, named};
use crate::context::Context;

/// What an owner asks to have put back.
pub struct Revert {
    pub share: Name,
    pub scope: Scope,
    pub to: Chosen,
    /// The newest version when the owner asked. Nothing in `scope` may have changed since.
    pub seen: Hash,
    /// Whether to delete what `to` lacks.
    pub delete: bool,
    pub is_dry_run: bool,
}

/// What a [`Revert`] has done.
pub struct Reverted {
    pub plan: Reversal,
    /// The new version and its number. `None` if nothing had to change, or after a dry run.
    pub published: Option<(Version, u64)>,
}

struct Attempt<'a> {
    revert: &'a Revert,
    context: &'a Context,
    client: &'a Client,
    library: Arc<Library>,
    /// It obeys the published excludes, as a delivery does. Its folder does not exist.
    rules: Share,
    /// The versions that it may take files from, each with the grant that keeps it.
    sources: Vec<(Hash, CapId)>,
}

impl Revert {
    pub async fn run(&self, context: &Context, client: &Client) -> Result<Reverted> {
        ShareRecords::new(&context.home).review(client).await?;
        let folder = context.home.path().join("no folder");
        let rules = Share::of_deliveries(&self.share, &folder, &[]);
        let library = context.library()?.into();
        let pinned = async {
            let sources = self.pin_sources(client).await?;
            let attempt = Attempt { revert: self, context, client, library, rules, sources };
            let reverted = attempt.until_done().await;
            for (_, cap) in attempt.sources {
                // The next command revokes what this one cannot.
                client.revoke(cap).await.ok();
            }
            Ok::<_, Refusal>(reverted)
        };
        Client::provisionally(pinned).await?
    }

    async fn pin_sources(&self, client: &Client) -> Result<Vec<(Hash, CapId)>, Refusal> {
        if let Some(own) = self.pin(client, self.to.root).await? {
            return Ok(vec![own]);
        }
        let kept = client.kept_versions(self.share.clone()).await?;
        let mirrored = kept.iter().filter(|it| it.mirrors > 0);
        let mirrored = mirrored.filter_map(|it| Some((it.view?.number, it.root)));
        let before = mirrored.clone().filter(|it| it.0 < self.to.number).max();
        let after = mirrored.filter(|it| it.0 > self.to.number).min();
        let mut sources = Vec::new();
        for (_, root) in before.into_iter().chain(after) {
            sources.extend(self.pin(client, root).await?);
        }
        if sources.is_empty() { Err(self.unheld()) } else { Ok(sources) }
    }

    /// `None` if no peer holds the paths in that version.
    async fn pin(&self, client: &Client, root: Hash) -> Result<Option<(Hash, CapId)>, Refusal> {
        match client.grant_lookup(self.share.clone(), root, Some(self.scope.clone())).await {
            Err(Refusal::Unheld(_)) => Ok(None),
            granted => Ok(Some((root, granted?))),
        }
    }

    fn unheld(&self) -> Refusal {
        let Self { share, to: Chosen { number, .. }, .. } = self;
        Refusal::Unavailable(format!(
            "nothing was published, as no running mirror has those paths of version {number}; \
             `countdown versions {share}` shows which versions the mirrors hold"
        ))
    }
}

impl Attempt<'_> {
    async fn until_done(&self) -> Result<Reverted> {
        let Self { context, client, library, rules, .. } = self;
        let _turn = PublishingTurn::take(&context.home, &rules.name, &rules.folder).await?;
        let (mut tries, mut seen) = (1..TRIES, self.revert.seen);
        loop {
            let start = rules.start(context, client, library, false).await?;
            let newest = start.newest();
            let error = match self.try_once(start, &mut seen).await {
                Ok(reverted) => return Ok(reverted),
                Err(error) => error,
            };
            let may_be_overtaken = matches!(error.downcast_ref(), Some(Refusal::Unavailable(_)));
            let now = client.share(rules.name.clone()).await;
            if !(may_be_overtaken && now.is_ok_and(|it| Some(it.newest) != newest))
                || tries.next().is_none()
            {
                return Err(error);
            }
        }
    }

    /// `seen` moves on to each version that has left the paths alone.
    async fn try_once(&self, mut start: Start, seen: &mut Hash) -> Result<Reverted> {
        let Self { revert, context, client, library, rules, .. } = self;
        let share = start.live().cloned().expect("`start` refuses a share that has ended");
        if share.unconfirmed.is_some()
            || start.rules.add_to(&start.basis) && start.basis.excludes.is_some()
        {
            bail!(Refusal::Unavailable(format!(
                "nothing was published, as the group may lack the latest version or excludes of `{}`; \
                 repeat its usual `share` first",
                share.name
            )));
        }
        if let Some(excludes) = &start.basis.excludes {
            start.rules.published = excludes.clone();
        }
        let unlisted = || {
            Refusal::Unavailable(format!(
                "no running peer can list the newest version of `{}`; try again",
                share.name
            ))
        };
        let newest = self.catalog(&share, share.newest.root).await?.ok_or_else(unlisted)?;
        if *seen != share.newest.root {
            let before = self.catalog(&share, *seen).await?.ok_or_else(unlisted)?;
            block_in_place(|| require_unchanged(&before, &newest, &revert.scope))?;
            *seen = share.newest.root;
        }
        let earlier = self.catalog(&share, revert.to.root).await?.ok_or_else(|| revert.unheld())?;
        let (plan, version) = block_in_place(|| self.make(&start, &newest, &earlier))?;
        let Some(version) = version else { return Ok(Reverted { plan, published: None }) };
        rules
            .require_no_exposure(context, client, library, &start, (version.root, &revert.scope))
            .await?;
        start.catalog = Some(newest);
        let sources = self.sources_of(&share, &plan).await?;
        let mut published = None;
        if revert.is_dry_run {
            for (root, files) in sources {
                self.require_files(&share, root, files).await?;
            }
        } else {
            published = Some(self.publish(&start, &share, version, &plan).await?);
        }
        Ok(Reverted { plan, published: published.map(|number| (version, number)) })
    }

    async fn catalog(&self, share: &ShareView, root: Hash) -> Result<Option<Catalog>> {
        let (device, library) = ((self.client, &self.context.home), self.library.clone());
        let _waiting = self.context.out.waiting("listing");
        match fetch_manifest(device, library, share, root).await? {
            true => Ok(Some(self.library.catalog(share.id, root)?)),
            false => Ok(None),
        }
    }

    /// Makes the version again for as long as the excludes name some of what comes back through a link.
    fn make(
        &self,
        start: &Start,
        newest: &Catalog,
        earlier: &Catalog,
    ) -> Result<(Reversal, Option<Version>)> {
        let Revert { share, scope, to, delete, .. } = self.revert;
        for item in scope.apart() {
            if let Some(item) = newest.first_unmatched(&item)?.and(earlier.first_unmatched(&item)?)
            {
                bail!(Refusal::NoSuchName(format!(
                    "`{item}` matches nothing in version {} or the newest; check its spelling",
                    to.number
                )));
            }
        }
        let excludes = &*start.rules.excludes;
        let mut withheld = BTreeSet::from_iter(start.rules.sighted().keys().cloned());
        let (base, sharing) =
            (start.newest().expect("it is live").root, Sharing::new(&self.library));
        let behind_links =
            |it: &Catalog| excludes.behind_links(it, &self.rules.folder, &BTreeSet::new());
        loop {
            let plan = Reverting { scope, deletes: *delete, excludes, withheld: &withheld }
                .plan(newest, earlier)?;
            if !plan.in_the_way.is_empty() {
                let advice = if *delete {
                    "name it with --path, or delete it first"
                } else {
                    "add --delete"
                };
                bail!(Refusal::BadInput(format!(
                    "nothing was published, as {} has since become another kind of thing; {advice}",
                    named(&Vec::from_iter(plan.in_the_way))
                )));
            }
            if plan.is_empty() {
                return Ok((plan, None));
            }
            let version = sharing.revert(share, &plan, (base, earlier))?;
            let known = withheld.len();
            withheld.extend(
                behind_links(&self.library.unbound_catalog(share, version.root)?)?.into_keys(),
            );
            if withheld.len() == known {
                return Ok((plan, Some(version)));
            }
        }
    }

    /// Returns the version's number.
    async fn publish(
        &self,
        start: &Start,
        share: &ShareView,
        version: Version,
        plan: &Reversal,
    ) -> Result<u64> {
        let Self { context: Context { home, out }, client, library, .. } = self;
        let (name, number, merge) = (&share.name, start.number_of(version), plan.merge());
        let withdrawals = Withdrawals::of(home, client, name, start);
        withdrawals.tell_group(library).await?;
        let replaced = merge.replaced(&withdrawals.replacements(&merge).await?);
        ShareRecords::new(home).record(client, name, share.id, &share.creator).await?;
        block_in_place(|| library.bind(name, version.root, share.id))?;
        withdrawals.add(&merge.withdrawn(), number).await?;
        withdrawals.note_replaced(&replaced)?;
        let mut offers =
            Some(offer(client, home, library.clone(), share, version.root, None).await?);
        // The mirror that has the files may not have been the first to take the offer.
        while let Err(lack) = self.require_files(share, version.root, files_of(plan)).await {
            offers.take().ok_or(lack)?.finish().await;
        }
        start.rules.keep_texts(home)?;
        let links = deleted_links::traces_of(&plan.deleted_links());
        client.add_traces(name, &Vec::from_iter(links.into_iter().map(|it| (it, number)))).await?;
        let announcement = block_in_place(|| Announcement {
            share: name.clone(),
            basis: start.basis.clone(),
            version,
            excludes: start.rules.published.clone(),
            has_only_part: library.has_only_part(name, version.root),
            replaced,
            touched: start.touched_by(library, name, version),
            reverts_to: Some(self.revert.to.number),
        });
        client.announce(announcement).await?;
        let published = start.published(client.group().roster().group, version);
        if let Err(error) = block_in_place(|| LastPublished::of(home, name).note(published)) {
            tracing::warn!("cannot note the version for a restore: {error}");
        }
        if let Some(offers) = offers {
            offers.finish().await;
        }
        prompt_mirrors(client, name, |_| true, *out).await;
        Ok(number)
    }

    /// Finds each file that comes back in one of the pinned versions.
    async fn sources_of(
        &self,
        share: &ShareView,
        plan: &Reversal,
    ) -> Result<Vec<(Hash, Vec<SharePath>)>> {
        if self.sources[0].0 == self.revert.to.root {
            return Ok(vec![(self.revert.to.root, files_of(plan))]);
        }
        let mut sought =
            Vec::from_iter(plan.restored().filter_map(|(path, it)| Some((path, it.file()?.hash))));
        let mut sources = Vec::new();
        for &(root, _) in &self.sources {
            let Some(catalog) = self.catalog(share, root).await? else { continue };
            let mut files = Vec::new();
            for (path, hash) in std::mem::take(&mut sought) {
                let there = block_in_place(|| catalog.kind_of(path))?.and_then(|it| it.file());
                match there.is_some_and(|it| it.hash == hash) {
                    true => files.push(path.clone()),
                    false => sought.push((path, hash)),
                }
            }
            sources.push((root, files));
        }
        self.require_none(share, &Vec::from_iter(sought.into_iter().map(|it| it.0.clone())))?;
        Ok(sources)
    }

    async fn require_files(
        &self,
        share: &ShareView,
        root: Hash,
        files: Vec<SharePath>,
    ) -> Result<()> {
        self.require_none(share, &held_by_no_peer(self.client, share, root, files).await?)
    }

    fn require_none(&self, share: &ShareView, lacking: &[SharePath]) -> Result<()> {
        if lacking.is_empty() {
            return Ok(());
        }
        bail!(Refusal::Unavailable(format!(
            "nothing was published, as no running mirror has {} of version {}; see `countdown mirror list {}`",
            named(lacking),
            self.revert.to.number,
            share.name
        )))
    }
}

fn files_of(plan: &Reversal) -> Vec<SharePath> {
    plan.restored().filter(|it| it.1.file().is_some()).map(|it| it.0.clone()).collect()
}

fn require_unchanged(before: &Catalog, now: &Catalog, scope: &Scope) -> Result<()> {
    let mut changed = Vec::<SharePath>::new();
    now.differences_from(Some(before), |Difference { path, from, to, .. }| {
        let covers =
            |it: &Kind| if it.is_folder() { scope.covers_all(&path) } else { scope.covers(&path) };
        let next = if scope.shows(&path, true) { Next::Enter } else { Next::Skip };
        if !Kind::are_same(from.as_ref(), to.as_ref()) && from.iter().chain(&to).any(covers) {
            changed.push(path);
        }
        next
    })?;
    if changed.is_empty() {
        return Ok(());
    }
    bail!(Refusal::BadInput(format!(
        "nothing was published, as {} has changed meanwhile; see `countdown log`, and revert again \
         if that change is to go too",
        named(&deepest(changed))
    )))
}
