//! Offers a version to the mirrors, and tells the group of it.

use std::sync::Arc;

use anyhow::Result;
use countdown_client::{Announcement, Client};
use countdown_content::Library;
use countdown_mirror::{OtherOffers, ShareRecords, check_former_copy, offer};
use countdown_model::Refusal;
use countdown_model::excludes::Basis;
use countdown_publishing::{Shared, Sharing, deleted_links};
use countdown_receiver::Batch;
use tokio::task::block_in_place;

use super::Share;
use super::round::{Round, proposal};
use super::start::Start;
use super::withdrawals::Withdrawals;
use crate::context::Context;

impl Share {
    /// Starts serving `version`, and makes it the share's newest.
    pub(super) async fn announce(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        start: &Start,
        shared: &Shared,
        (replaced, round): (Vec<u64>, &Round),
    ) -> Result<OtherOffers> {
        let (name, version, delivered) = (&self.name, shared.version, round.delivered.as_deref());
        // The folder has a delivery's files only after the commit.
        let note = || match delivered {
            Some(_) => Ok(()),
            None => block_in_place(|| Sharing::new(library).note(name, proposal(shared))),
        };
        let bind = async |id| {
            ShareRecords::new(&context.home).record(client, name, id, start.creator()).await?;
            library.bind(name, version.root, id).map_err(Refusal::from)
        };
        let basis = Basis { newest: start.newest().map(|it| it.root), ..start.basis.clone() };
        let excludes = start.rules.published.clone();
        let has_only_part = block_in_place(|| library.has_only_part(name, version.root));
        let touched = block_in_place(|| start.touched_by(library, name, version));
        let announcement = Announcement {
            share: name.clone(),
            basis,
            version,
            excludes,
            has_only_part,
            replaced: replaced.clone(),
            touched,
            reverts_to: None,
        };
        let intend =
            |batch: &Batch| block_in_place(|| batch.intend(&proposal(shared).merge.changes));
        let request = delivered.map(intend).transpose()?;
        let publish = async {
            match request.zip(delivered) {
                Some((request, batch)) => {
                    client.commit(request, announcement, batch.deliveries.clone()).await
                }
                None => client.announce(announcement).await,
            }
        };
        let Some(share) = &start.share else {
            // A new share gets its number by being published. It has no mirror or holder yet.
            note()?;
            bind(publish.await?).await?;
            Withdrawals::of(&context.home, client, name, start).note_made()?;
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
        withdrawals.note_replaced(&replaced)?;
        if start.rules.add_to(&start.basis) {
            withdrawals.note_new_excludes(start.number_of(version))?;
        }
        let mut offers = OtherOffers::default();
        let has_other_peers = !share.appointments.is_empty() || start.is_by_another();
        if start.newest().is_some_and(|newest| newest != version) && has_other_peers {
            let library = Arc::new(context.library()?);
            let silent = round.silent_mirrors.as_ref();
            let offered = offer(client, &context.home, library, share, version.root, silent).await;
            offers = if self.allow_unmirrored { offered.unwrap_or_default() } else { offered? };
        }
        note()?;
        let links = deleted_links::traces_of(&proposal(shared).deleted_links);
        let own_files = block_in_place(|| proposal(shared).traces_for_other_users());
        let facts = own_files.into_iter().chain(links).map(|it| (it, share.number + 1));
        client.add_traces(name, &Vec::from_iter(facts)).await?;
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
            context.out.note(match share.unconfirmed {
                Some(_) => format!(
                    "`{peer}` keeps `mirrors/{name}` in its home, which may have the only copy of \
                     work from after the backup"
                ),
                None => format!(
                    "`{peer}` had yet to delete the unshared copy, and now keeps it; delete \
                     `mirrors/{name}` in its home"
                ),
            });
        }
        Ok(offers)
    }
}
