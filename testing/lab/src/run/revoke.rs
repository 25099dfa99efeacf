//! What holders ask of the group during the load: revocations, jobs, overdrafts and status probes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail};
use countdown_check::Plan;
use countdown_check::plan::{Action, CapIndex, Event, Job, PlannedRead, ShotIndex};
use countdown_check::record::{Delegation, Probe, Revocation};
use countdown_client::Client;
use countdown_model::command::{Command, Done, Issue};
use countdown_model::query::{Answer, CapState, Query};
use countdown_model::{Outcome, Refusal};
use futures::future::{join_all, try_join_all};
use tokio::time::sleep;

use super::layout::{Layout, PartId};
use super::part::Part;
use super::reader::{Lease, Reader};
use crate::cast::{self, issued};

const RETRY: Duration = Duration::from_millis(20);
/// Reads on each child that an `overdraw` obtains.
const OVERDRAWN_READS: usize = 200;

/// The relatives of a capability that are worth a probe.
pub struct Kin {
    parents: Vec<Option<CapIndex>>,
    children: BTreeMap<Option<CapIndex>, Vec<CapIndex>>,
}

impl Kin {
    pub fn of(plan: &Plan) -> Self {
        let mut children = BTreeMap::<_, Vec<CapIndex>>::new();
        for (index, cap) in (0..).zip(&plan.caps).filter(|(index, _)| plan.is_made_first(*index)) {
            children.entry(cap.parent).or_default().push(index);
        }
        Self { parents: plan.caps.iter().map(|cap| cap.parent).collect(), children }
    }

    /// Itself, and a line of descendants down to a leaf.
    fn below(&self, cap: CapIndex) -> impl Iterator<Item = CapIndex> {
        std::iter::successors(Some(cap), |cap| self.children.get(&Some(*cap))?.last().copied())
    }

    /// Also its parent and a sibling.
    pub fn around(&self, cap: CapIndex) -> impl Iterator<Item = CapIndex> {
        let parent = self.parents[cap as usize];
        let siblings = self.children.get(&parent).map_or(&[][..], Vec::as_slice);
        let next = siblings.get(siblings.partition_point(|other| *other <= cap));
        self.below(cap).chain(parent).chain(next.or(siblings.first()).copied())
    }
}

/// For each capability, the part that sends its commands: that of the first agent at or below
/// it. Its readers then hear of a revocation at once, and no record is kept on a machine that only
/// serves, and so may lose power. The commands still carry their issuer's key and cross its links.
pub fn stewards(plan: &Plan, layout: &Layout) -> Vec<PartId> {
    let first = layout.agents.first().copied().unwrap_or_default();
    let mut stewards = vec![first; plan.caps.len()];
    for (agent, part) in plan.agents.iter().zip(&layout.agents).rev() {
        for cap in agent.caps.iter().flat_map(|cap| plan.lineage(*cap)) {
            stewards[cap as usize] = *part;
        }
    }
    stewards
}

impl Part {
    /// Revokes those of `caps` that are this part's to revoke, and watches any other that matters
    /// here.
    pub async fn play_revocation(&'static self, index: usize, caps: &[CapIndex]) -> Result<()> {
        let followed = self.is_followed(index);
        let read = self.agents().flat_map(|agent| &self.plan.agents[agent as usize].caps);
        let read: BTreeSet<_> = read.flat_map(|it| self.plan.lineage(*it)).collect();
        self.wait_for(&self.plan.events[index], 0).await;
        let steps = caps.iter().map(|&cap| {
            let is_job = self.plan.caps[cap as usize].job.is_some();
            let matters = read.contains(&cap) || (followed && !is_job);
            async move {
                if self.is_steward(cap) {
                    self.revoke(cap).await?;
                } else if matters {
                    self.watch(cap).await;
                }
                anyhow::Ok(())
            }
        });
        try_join_all(steps.collect::<Vec<_>>()).await?;
        self.acknowledged[index].set(self.now()).expect("each event is played once");
        let own = caps.iter().filter(|cap| self.is_steward(**cap));
        self.probe_all(own.flat_map(|cap| self.kin.below(*cap)).collect()).await;
        Ok(())
    }

    /// Makes or finds a job's capability, in a part that reads under it.
    pub async fn play_job(&'static self, cap: CapIndex, job: Job, confirms: bool) -> Result<()> {
        self.clock().sleep_until(job.at).await;
        if !self.is_steward(cap) {
            self.spawn(self.find_job(cap, job.replaces));
            return Ok(());
        }
        let (command, sent) = (self.command_for(&[cap])?, self.now());
        let link = self.link(self.issuer(cap));
        let client = confirms.then(|| Client::new(link.clone()));
        let made = loop {
            let made = match (command.clone(), &client) {
                (Command::Delegate { parent, issue, pooled }, Some(client)) => {
                    client.delegate(parent, issue, pooled).await
                }
                (command, _) => issued(&link, command).await,
            };
            match made {
                Err(refusal) if self.now() < self.plan.duration && is_passing(&refusal) => {
                    sleep(RETRY).await;
                }
                result => break result,
            }
        };
        let Ok(ids) = made else {
            // Its reads wait for it in vain, and count as misses if they were entitled.
            let why = made.err().filter(|refusal| !is_passing(refusal));
            self.record.lock().gaps.extend(why.map(|why| format!("a job was refused: {why}")));
            return Ok(());
        };
        let (parent, count) =
            (self.plan.caps[cap as usize].parent, self.plan.caps[cap as usize].count);
        let made = self.now();
        self.record.lock().delegations.push(Delegation { cap, parent, count, sent, made });
        self.assign(&[cap], ids);
        self.revoke(job.replaces).await
    }

    pub async fn play_overdraw(&'static self, event: &Event, caps: &[CapIndex]) -> Result<()> {
        self.wait_for(event, 0).await;
        let own = caps.iter().filter(|cap| self.is_steward(**cap));
        let attempts = own.flat_map(|&cap| {
            let count = self.plan.caps[cap as usize].count;
            let wider = self.plan.shot_outside(cap).map(|shot| (count.min(1), Some(shot)));
            let asked = [(count, None), (count, None)].into_iter().chain(wider);
            asked.map(move |(count, outside)| self.overdraw(cap, count, outside))
        });
        try_join_all(attempts.collect::<Vec<_>>()).await?;
        Ok(())
    }

    /// Has a capability's holder delegate to itself, and records it if the group agrees.
    pub async fn delegate_to_self(
        &self,
        parent: CapIndex,
        count: u64,
        shots: Option<&[ShotIndex]>,
    ) -> Result<Option<Lease>> {
        let holder = &self.plan.devices[self.plan.caps[parent as usize].holder as usize];
        let scope = shots.map(|shots| self.plan.scope(shots)).transpose()?;
        let issue = Issue { scope, ..cast::issue(vec![holder.name.clone()], count, 1) };
        let command = Command::Delegate { parent: self.id(parent).await, issue, pooled: false };
        let sent = self.now();
        let Ok(ids) = issued(&self.link(self.holder_of(parent)), command).await else {
            return Ok(None);
        };
        let (cap, parent, made) = (self.extra_cap(), Some(parent), self.now());
        self.record.lock().delegations.push(Delegation { cap, parent, count, sent, made });
        Ok(Some(Lease { cap, id: ids[0] }))
    }

    /// Asks again about everything that this part has revoked.
    pub async fn probe_revoked(&self) {
        self.probe_all(self.own_revoked().into_iter().flat_map(|it| self.kin.below(it)).collect())
            .await;
    }

    pub async fn probe_at_end(&self) {
        self.probe_all(self.own_revoked().into_iter().flat_map(|it| self.kin.around(it)).collect())
            .await;
    }

    /// Whether another event is timed from the acknowledgment of this one.
    pub fn is_followed(&self, event: usize) -> bool {
        self.plan.events.iter().any(|other| other.after.is_some_and(|(cause, _)| cause == event))
    }

    pub fn is_steward(&self, cap: CapIndex) -> bool {
        self.stewards[cap as usize] == self.id
    }

    async fn revoke(&self, cap: CapIndex) -> Result<()> {
        let command = Command::Revoke { cap: self.id(cap).await };
        let mut entry =
            Revocation { cap, by: None, sent: self.now(), acknowledged: None, outstanding: 0 };
        let place = {
            let revocations = &mut self.record.lock().revocations;
            revocations.push(entry);
            revocations.len() - 1
        };
        let amend = |entry| self.record.lock().revocations.get_mut(place).map(|old| *old = entry);
        while entry.acknowledged.is_none() {
            let revoker = self.revoker(cap);
            entry.by = self.layout.device_at(revoker);
            amend(entry);
            match self.link(revoker).command(command.clone()).await {
                Ok(Done::Revoked(receipt)) => {
                    (entry.acknowledged, entry.outstanding) =
                        (Some(self.now()), receipt.outstanding);
                }
                Err(refusal) if refusal.outcome() == Outcome::Unavailable => sleep(RETRY).await,
                other => bail!("the revocation of capability {cap} was answered with {other:?}"),
            }
        }
        amend(entry);
        self.revoked[cap as usize].store(true, Relaxed);
        Ok(())
    }

    /// The nearest ancestor's holder that is not away, or else the owner.
    fn revoker(&self, cap: CapIndex) -> usize {
        let present = |node: &usize| {
            (0..self.layout.grantors).any(|grantor| !self.map.fabric.parts(grantor, *node))
        };
        let mut issuers = self.plan.lineage(cap).map(|cap| self.issuer(cap));
        issuers.find(present).unwrap_or(self.layout.owner())
    }

    /// Learns of another part's revocation from the group itself.
    async fn watch(&self, cap: CapIndex) {
        let mut rest = Duration::from_millis(2);
        while self.is_live(cap).await != Some(false) {
            sleep(rest).await;
            rest = (rest * 2).min(5 * RETRY);
        }
        self.revoked[cap as usize].store(true, Relaxed);
    }

    async fn overdraw(
        &'static self,
        parent: CapIndex,
        count: u64,
        outside: Option<ShotIndex>,
    ) -> Result<()> {
        let mut shots = self.plan.caps[parent as usize].shots.to_vec();
        shots.extend(outside);
        shots.sort_unstable();
        let Some(lease) = self.delegate_to_self(parent, count, Some(&shots)).await? else {
            return Ok(());
        };
        let mut reads = self.plan.priming_reads(parent, self.now());
        if let Some(shot) = outside.map(|shot| &self.plan.shots[shot as usize]) {
            let (file, peer) = (shot.files.start, Some(shot.keeper));
            reads = vec![PlannedRead { file, peer, length: 1, ..reads[0] }];
        }
        let reader = Reader::new(self, self.holder_of(parent), self.holder_of(parent));
        for read in reads.into_iter().cycle().take(OVERDRAWN_READS) {
            reader.read(None, PlannedRead { at: self.now(), ..read }, Some(lease)).await;
        }
        Ok(())
    }

    /// What events revoked, and the latest jobs: there may be very many of those.
    fn own_revoked(&self) -> Vec<CapIndex> {
        const JOBS: usize = 256;
        let by_events = self.plan.events.iter().flat_map(|event| match &event.action {
            Action::Revoke(caps) => caps.as_slice(),
            _ => &[],
        });
        let by_jobs = self.plan.caps.iter().rev().filter_map(|cap| Some(cap.job?.replaces));
        let own =
            |cap: &CapIndex| self.revoked[*cap as usize].load(Relaxed) && self.is_steward(*cap);
        by_events.copied().filter(own).chain(by_jobs.filter(own).take(JOBS)).collect()
    }

    async fn probe_all(&self, mut caps: Vec<CapIndex>) {
        caps.sort_unstable();
        caps.dedup();
        caps.retain(|cap| self.ids[*cap as usize].initialized());
        join_all(caps.into_iter().map(|cap| async move {
            let sent = self.now();
            if let Some(live) = self.is_live(cap).await {
                self.record.lock().probes.push(Probe { cap, sent, ended: self.now(), live });
            }
        }))
        .await;
    }

    /// `None` if the group did not say.
    async fn is_live(&self, cap: CapIndex) -> Option<bool> {
        let query = Query::Capability(self.id(cap).await);
        match self.link(self.layout.owner()).query(query).await {
            Ok(Answer::Capability(view)) => Some(view.state != CapState::Revoked),
            Err(Refusal::Revoked | Refusal::UnknownCapability) => Some(false),
            _ => None,
        }
    }
}

/// Old jobs count against the limit on leaves until their units come back.
fn is_passing(refusal: &Refusal) -> bool {
    refusal.outcome() == Outcome::Unavailable || matches!(refusal, Refusal::Denied(_))
}
