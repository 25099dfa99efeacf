//! What a publication asks and tells about the files that were withdrawn from its share.
//!
//! The group keeps the last traces, and answers for them while every peer is off. The home's
//! [`WithdrawnList`] has all of them.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::PathBuf;

use anyhow::{Context as _, Result};
use countdown_client::Client;
use countdown_content::{Change, Library, Merge};
use countdown_host::files;
use countdown_mirror::WithdrawnList;
use countdown_model::Name;
use countdown_model::limits::TRACES_PER_CALL;
use countdown_model::query::Replacement;
use countdown_model::upkeep::Withdrawal;
use countdown_wire::Home;
use tokio::task::block_in_place;

use super::start::Start;
use crate::input::shown;

/// Use it only during a publication's turn.
pub(super) struct Withdrawals<'a> {
    client: &'a Client,
    share: &'a Name,
    start: &'a Start,
    list: WithdrawnList,
    /// This device, as [`Withdrawal::by`] names it.
    myself: u64,
}

impl<'a> Withdrawals<'a> {
    pub fn of(home: &Home, client: &'a Client, share: &'a Name, start: &'a Start) -> Self {
        let list = WithdrawnList::of(home, share, start.creator());
        let myself = u64::from_le_bytes(std::array::from_fn(|byte| start.myself.id.0[byte]));
        Self { client, share, start, list, myself }
    }

    /// Once in each group, tells it what this device withdrew before a restore, or under release 0.5.
    pub async fn tell_group(&self, library: &Library) -> Result<()> {
        let name = &self.start.myself.name;
        let Some(share) = self.start.share.as_ref().filter(|_| !self.heard_mark(name).exists())
        else {
            return Ok(());
        };
        self.on_disk(|| self.list.create())?;
        if share.untraced > 1 {
            let kept = self.client.kept_versions(self.share.clone()).await?;
            let numbered = kept.iter().filter_map(|it| Some((it.view?.number, it.root)));
            let numbered = Vec::from_iter(numbered.filter(|it| it.0 >= share.resumed));
            let mut found = block_in_place(|| library.withdrawals(self.share, &numbered));
            found.retain(|it| it.1 <= share.untraced);
            self.keep(&found)?;
        }
        let own = self.on_disk(|| self.list.rows())?.into_iter().filter(|it| it.by == self.myself);
        // A restored group gives the lost versions' numbers to new ones.
        let own = Vec::from_iter(own.map(|it| (it.trace, it.number.min(share.number))));
        self.client.add_traces(self.share, &own).await?;
        self.keep(&own)?;
        self.mark_heard(name)
    }

    /// What the group or the home knows of the files that `merge` would publish.
    pub async fn replacements(&self, merge: &Merge) -> Result<Vec<Replacement>> {
        let traces = merge.traces();
        let mut found = self.client.replacements(self.share, &traces).await?;
        if merge.changes.iter().any(Change::is_an_addition) {
            self.ask_peers_after_a_restore().await?;
            let mut unknown = HashSet::<_>::from_iter(traces);
            for known in &found {
                unknown.remove(&known.trace);
            }
            let mut listed = HashMap::new();
            let rows = self.on_disk(|| self.list.rows())?.into_iter();
            for Withdrawal { trace, by, number } in rows.filter(|it| unknown.contains(&it.trace)) {
                listed.insert(trace, Replacement { trace, number, is_own: by == self.myself });
            }
            found.extend(listed.into_values());
        }
        Ok(found)
    }

    /// The versions after the backup are lost, and only the peers that had them know what they withdrew.
    /// Each owner and mirror is asked until it has answered once.
    async fn ask_peers_after_a_restore(&self) -> Result<()> {
        let Some(share) = self.start.live() else { return Ok(()) };
        let peers = share.appointments.iter().map(|it| &it.0).chain(&share.owners);
        let unheard = Vec::from_iter(peers.filter(|it| !self.heard_mark(it).exists()).cloned());
        let group = self.client.group().roster().group;
        if unheard.is_empty() || self.client.origin(share.id).await?.group == group {
            return Ok(());
        }
        let heard = self.list.copy_from_all(self.client, self.share, &unheard).await?;
        heard.iter().try_for_each(|peer| self.mark_heard(peer))
    }

    /// Call it before the version `number` is offered, which itself carries the first of the `traces`.
    /// If it is never published, they are of files that the share still has, and nobody need add those.
    pub async fn add(&self, traces: &[u64], number: u64) -> Result<()> {
        let rows = Vec::from_iter(traces.iter().map(|trace| (*trace, number)));
        self.keep(&rows)?;
        let others = rows.get(TRACES_PER_CALL..).unwrap_or_default();
        Ok(self.client.add_traces(self.share, others).await?)
    }

    fn keep(&self, own: &[(u64, u64)]) -> Result<()> {
        let rows = own.iter().map(|&(trace, number)| Withdrawal { trace, by: self.myself, number });
        self.on_disk(|| self.list.add(&Vec::from_iter(rows)))
    }

    /// A file that exists once `device`'s list has been taken into account in this group.
    fn heard_mark(&self, device: &Name) -> PathBuf {
        self.list.folder().join(format!("{}-{device}", self.client.group().roster().group))
    }

    fn mark_heard(&self, device: &Name) -> Result<()> {
        self.on_disk(|| {
            files::private_folder(self.list.folder())?;
            std::fs::write(self.heard_mark(device), [])
        })
    }

    fn on_disk<T>(&self, work: impl FnOnce() -> io::Result<T>) -> Result<T> {
        block_in_place(work).with_context(|| format!("cannot use `{}`", shown(self.list.folder())))
    }
}
