//! Waits for a publication's turn and for this device's mirror, and asks the group how the share stands.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_content::Library;
use countdown_model::excludes::Basis;
use countdown_model::mirror::CopyState;
use countdown_model::query::{DeviceView, ShareView};
use countdown_model::{Name, Refusal, Scope, SharePath};
use countdown_publishing::{Proposal, Sharing};
use tokio::task::block_in_place;

use super::Share;
use super::answers::Heard;
use super::excludes::Facts;
use super::round::Round;
use super::start::Start;
use super::turn::PublishingTurn;
use super::withdrawals::Withdrawals;
use crate::contents::not_an_owner;
use crate::context::Context;

/// How long a publication waits for this device's mirror, and how often it looks.
const MIRROR_WAIT: Duration = Duration::from_secs(10);
const MIRROR_POLL: Duration = Duration::from_millis(100);
/// A longer wait for the turn is shown.
const SILENT_WAIT: Duration = Duration::from_millis(200);

impl Share {
    /// [`Self::start`], with the locks to hold until the version is published. For `--path` it also
    /// gives this device's mirror time to get the newest version's record, which spares listing that.
    pub(super) async fn start_in_turn(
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
            if start.live().zip(round.resumed).is_some_and(|(share, then)| share.resumed != then) {
                bail!(was_unshared(&self.name));
            }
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
        let (name, mut heard) = (&self.name, Heard::default());
        let (mut myself, mut share, mut basis) = self.ask_group(client, first).await?;
        let restored = share.as_ref().filter(|it| it.unconfirmed.is_some() && !it.ended);
        if let Some(restored) = restored.filter(|_| !self.is_delivery) {
            heard = self.hear_everyone(context, client, library, (restored, &myself.name)).await?;
            (myself, share, basis) = self.ask_group(client, first).await?;
        }
        let catalog = share.as_ref().and_then(|it| library.catalog(it.id, it.newest.root).ok());
        let group = client.group().roster().group;
        let live = share.as_ref().filter(|share| !share.ended).map(|share| (share, &myself.name));
        let withdrawals = Withdrawals::new(&context.home, client, name, share.as_ref(), &myself);
        let newest = catalog.as_ref();
        let folders =
            block_in_place(|| Sharing::new(library).folders_rules(name, &self.folder, group))
                .map_err(Refusal::from)?;
        let since_backup =
            withdrawals.since_backup(self.last_group(&context.home)?, &folders).await?;
        let fetched_text = &match live {
            Some((share, _)) if self.lacks_text(&context.home, &basis, &folders)? => {
                super::newest::ignore_text(client, share).await.unwrap_or_default()
            }
            _ => String::new(),
        };
        let facts = Facts {
            group,
            basis: &basis,
            live,
            newest,
            since_backup: &since_backup,
            heard: &heard,
            fetched_text,
        };
        let rules = block_in_place(|| self.rules(&context.home, &facts, folders, first))?;
        Ok(Start { myself, share, basis, catalog, rules, since_backup, heard })
    }

    async fn ask_group(
        &self,
        client: &Client,
        first: bool,
    ) -> Result<(DeviceView, Option<ShareView>, Basis)> {
        let name = &self.name;
        let (myself, share, basis) =
            tokio::join!(client.myself(), client.share(name.clone()), client.basis(name.clone()));
        let myself = myself?;
        let share = match share {
            Ok(share) if !share.owners.contains(&myself.name) => bail!(not_an_owner(name)),
            Ok(share) if share.ended && !first => bail!(was_unshared(name)),
            Ok(share) => Some(share),
            Err(Refusal::NoSuchName(_)) => None,
            Err(refusal) => bail!(refusal),
        };
        // The two answers may differ in age. Publishing then fails, since it names a part of each.
        let basis = Basis { newest: share.as_ref().map(|share| share.newest.root), ..basis? };
        Ok((myself, share, basis))
    }
}

/// Whether another owner's version has all that `proposal` would publish, and this device holds all of it. The
/// device then becomes that version's publisher, and makes no new one. Its mirror is given time to catch up.
pub(super) async fn can_take_over(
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

fn was_unshared(name: &Name) -> Refusal {
    Refusal::Denied(format!("`{name}` was unshared, so it is watched no longer"))
}
