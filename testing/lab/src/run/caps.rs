//! The ids that the group gave to the plan's capabilities.
//!
//! The first part makes all those that exist before the load. Any other part finds them in their
//! holders' holdings. Siblings that are alike in everything take their ids in ascending order, so
//! that all parts agree.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use countdown_check::plan::{CapIndex, DeviceIndex, ShotIndex};
use countdown_client::Client;
use countdown_model::command::{Command, Issue, Version};
use countdown_model::following::NEWEST;
use countdown_model::query::CapView;
use countdown_model::{CapId, Hash, Name, Refusal, limits};
use countdown_wire::Group;
use tokio::sync::{Semaphore, SetOnce};

use super::latecomers::Failures;
use super::part::Part;
use crate::cast::{eventually, in_bulk, issued, issued_patiently, patiently, when_known};

/// The one share that holds all files.
pub const SHARE: &str = "lab";
/// An empty share whose appearance says that the capabilities are made.
const MARKER: &str = "lab-ready";
/// Room for the commands of all issuers. With many more in the leader's queue, some are refused.
static UNDER_WAY: Semaphore = Semaphore::const_new(2_048);

/// One place for each capability of the plan.
pub type Ids = Vec<SetOnce<CapId>>;

/// All that tells capabilities apart, but for their holders.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Likeness {
    parent: Option<CapIndex>,
    count: u64,
    leaves: u32,
    pooled: bool,
    shots: Arc<[ShotIndex]>,
}

impl Part {
    /// Waits for it if it is a job's and not yet made.
    pub async fn id(&self, cap: CapIndex) -> CapId {
        *self.ids[cap as usize].wait().await
    }

    /// The node that grants or delegates a capability.
    pub fn issuer(&self, cap: CapIndex) -> usize {
        let parent = self.plan.caps[cap as usize].parent;
        parent.map_or(self.layout.owner(), |parent| self.holder_of(parent))
    }

    pub fn holder_of(&self, cap: CapIndex) -> usize {
        self.layout.device(self.plan.caps[cap as usize].holder)
    }

    /// Makes every capability that exists before the load, level by level.
    pub async fn make_caps(&self) -> Result<()> {
        let all = 0..self.plan.caps.len() as CapIndex;
        for level in self.levels(all) {
            self.make_level(level, None).await?;
        }
        let nothing = Version { root: Hash::default(), files: 0, bytes: 0 };
        let marker = Command::Publish { share: MARKER.parse()?, version: nothing };
        let marked = patiently(|| self.admin.command(marker.clone())).await;
        marked.map(drop).context("cannot say that the capabilities are made")
    }

    /// Makes capabilities whose parents exist. A refusal is an error, unless `failures` counts it.
    pub async fn make_level(
        &self,
        level: Vec<CapIndex>,
        failures: Option<&Failures>,
    ) -> Result<()> {
        let mut by_issuer = BTreeMap::<usize, BTreeMap<Likeness, Vec<CapIndex>>>::new();
        for cap in level {
            let alike = by_issuer.entry(self.issuer(cap)).or_default();
            alike.entry(self.likeness(cap)).or_default().push(cap);
        }
        in_bulk(by_issuer.into_iter().map(|(issuer, kinds)| async move {
            let link = self.set_up_link(&self.layout.places[issuer].name);
            in_bulk(kinds.into_values().map(|caps| self.make_alike(&link, caps, failures))).await
        }))
        .await?;
        Ok(())
    }

    /// Finds those of `wanted` that exist before the load, and their ancestors.
    pub async fn find_caps(&self, wanted: impl Iterator<Item = CapIndex>) -> Result<()> {
        let (admin, marker) = (Client::new(self.admin.clone()), MARKER.parse::<Name>()?);
        eventually(|| admin.share(marker.clone()))
            .await
            .context("the first host never got ready")?;
        let wanted: BTreeSet<CapIndex> = wanted.flat_map(|cap| self.plan.lineage(cap)).collect();
        let holders: BTreeSet<_> =
            wanted.iter().map(|it| self.plan.caps[*it as usize].holder).collect();
        let holdings = in_bulk(holders.iter().map(|&holder| async move {
            let link = self.set_up_link(self.plan.devices[holder as usize].name.as_str());
            let client = Client::new(link);
            let mut by_parent = BTreeMap::<_, Vec<CapView>>::new();
            for view in patiently(|| client.holdings()).await? {
                by_parent.entry((view.parent, view.units.granted)).or_default().push(view);
            }
            Ok((holder, by_parent))
        }));
        let holdings: BTreeMap<DeviceIndex, _> = holdings.await?.into_iter().collect();
        let held = |cap: &CapIndex| holders.contains(&self.plan.caps[*cap as usize].holder);
        for level in self.levels((0..self.plan.caps.len() as CapIndex).filter(held)) {
            let mut twins = BTreeMap::<_, Vec<CapIndex>>::new();
            for cap in level {
                let holder = self.plan.caps[cap as usize].holder;
                twins.entry((holder, self.likeness(cap))).or_default().push(cap);
            }
            twins.retain(|_, caps| caps.iter().any(|cap| wanted.contains(cap)));
            for ((holder, likeness), caps) in twins {
                let views = holdings[&holder].get(&(self.parent_id(caps[0]), likeness.count));
                let ids = self.matching(caps[0], views.map_or(&[], Vec::as_slice))?;
                anyhow::ensure!(ids.len() == caps.len(), "capability {} was not made", caps[0]);
                self.assign(&caps, ids);
            }
        }
        Ok(())
    }

    /// Waits for a job's capability that another part makes.
    pub async fn find_job(&self, cap: CapIndex, replaces: CapIndex) -> Result<()> {
        let (client, old) = (Client::new(self.link(self.holder_of(cap))), self.id(replaces).await);
        loop {
            let views = client.holdings().await.unwrap_or_default();
            if let Some(id) = self.matching(cap, &views)?.into_iter().find(|id| *id != old) {
                self.assign(&[cap], vec![id]);
                return Ok(());
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    /// The command that makes capabilities like the first of `caps`, one for each.
    pub fn command_for(&self, caps: &[CapIndex]) -> Result<Command, Refusal> {
        let Likeness { count, leaves, pooled, shots, .. } = self.likeness(caps[0]);
        let holder = |cap: &CapIndex| self.plan.caps[*cap as usize].holder as usize;
        let to = caps.iter().map(|cap| self.plan.devices[holder(cap)].name.clone()).collect();
        let scope = Some(self.plan.scope(&shots)?);
        let issue = Issue { to, reads: count, scope, leaves: Some(leaves) };
        Ok(match self.parent_id(caps[0]) {
            Some(parent) => Command::Delegate { parent, issue, pooled },
            None if self.plan.versions() > 1 => {
                Command::GrantVersion { share: SHARE.parse()?, root: NEWEST, issue }
            }
            None => Command::Grant { share: SHARE.parse()?, issue, for_mirror: false },
        })
    }

    pub fn assign(&self, caps: &[CapIndex], mut ids: Vec<CapId>) {
        ids.sort_unstable();
        for (cap, id) in caps.iter().zip(ids) {
            self.ids[*cap as usize].set(id).expect("each capability is made or found once");
        }
    }

    fn set_up_link(&self, name: &str) -> Group {
        self.cast.link(name, &self.roster).led_by(self.admin.leader())
    }

    async fn make_alike(
        &self,
        issuer: &Group,
        mut caps: Vec<CapIndex>,
        failures: Option<&Failures>,
    ) -> Result<()> {
        let holder = |cap: &CapIndex| self.plan.caps[*cap as usize].holder;
        caps.sort_by_key(holder);
        let mut ids = Vec::new();
        for call in caps.chunks(limits::HOLDERS_PER_CALL) {
            let _room = UNDER_WAY.acquire().await?;
            let command = self.command_for(call)?;
            // A holder on another host may not have joined yet.
            let made = match failures {
                Some(_) => when_known(|| issued(issuer, command.clone())).await,
                None => when_known(|| issued_patiently(issuer, &command)).await,
            };
            if let (Err(refusal), Some(failures)) = (&made, failures) {
                failures.note(refusal);
                return Ok(());
            }
            ids.extend(made.with_context(|| format!("cannot make capability {}", call[0]))?);
        }
        let mut ids = ids.into_iter();
        for twins in caps.chunk_by(|a, b| holder(a) == holder(b)) {
            self.assign(twins, ids.by_ref().take(twins.len()).collect());
        }
        Ok(())
    }

    fn matching(&self, cap: CapIndex, views: &[CapView]) -> Result<Vec<CapId>> {
        let Likeness { count, leaves, pooled, shots, .. } = self.likeness(cap);
        let (wanted, scope) =
            ((self.parent_id(cap), count, leaves, pooled), self.plan.scope(&shots)?);
        let alike = views.iter().filter(|view| {
            (view.parent, view.units.granted, view.leaves, view.pooled) == wanted
                && view.terms.scope == scope
        });
        Ok(alike.map(|view| view.id).collect())
    }

    fn parent_id(&self, cap: CapIndex) -> Option<CapId> {
        let parent = self.plan.caps[cap as usize].parent?;
        Some(*self.ids[parent as usize].get().expect("parents are made or found first"))
    }

    fn likeness(&self, cap: CapIndex) -> Likeness {
        let cap = &self.plan.caps[cap as usize];
        let (parent, count, leaves, pooled) = (cap.parent, cap.count, cap.leaves, cap.pooled);
        Likeness { parent, count, leaves, pooled, shots: cap.shots.clone() }
    }

    /// Those of `caps` that exist before the load, by depth.
    fn levels(&self, caps: impl Iterator<Item = CapIndex>) -> Vec<Vec<CapIndex>> {
        let mut levels = BTreeMap::<usize, Vec<CapIndex>>::new();
        for cap in caps.filter(|cap| self.plan.is_made_first(*cap)) {
            levels.entry(self.plan.lineage(cap).count()).or_default().push(cap);
        }
        levels.into_values().collect()
    }
}
