//! What a part does before the load. It learns how far the others are only by asking the group.

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use countdown_check::SetUp;
use countdown_check::plan::{Action, CapIndex, DeviceIndex};
use countdown_client::Client;
use countdown_model::command::Command;
use countdown_model::{Name, Scope};
use futures::future::try_join;
use tokio::net::TcpListener;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::caps::SHARE;
use super::layout::{Duty, listening_for};
use super::part::Part;
use super::stock;
use crate::cast::{OUTLASTED, eventually, in_bulk, patiently};
use crate::host::{scratch, strain};
use crate::net::shaped::relay;

impl Part {
    /// Returns once this part's devices have joined, its peers serve, and it knows its capabilities.
    pub async fn set_up(&'static self) -> Result<()> {
        let began = Instant::now();
        let (grantors, peers): (Vec<usize>, Vec<usize>) =
            self.daemons.keys().partition(|node| **node < self.layout.grantors);
        self.step(SetUp::StartGrantors, grantors.len(), async {
            for &grantor in &grantors {
                self.cast.furnish(&self.layout.places[grantor].name, None)?;
                self.start_relay(grantor).await?;
                self.start_first(grantor).await?;
            }
            Ok(())
        })
        .await?;
        let share: Name = SHARE.parse()?;
        let files = if peers.is_empty() && !self.is_first() { 0 } else { self.plan.files.len() };
        let hashed = self.step(SetUp::HashFiles, files, async {
            if files > 0 {
                spawn_blocking(|| stock::manifests(self)).await??;
            }
            Ok(())
        });
        let stocked = async {
            if self.is_first() {
                try_join(self.cast.found(&self.admin), hashed).await?;
                let version = stock::manifests(self)?[0].version();
                let publish = Command::Publish { share: share.clone(), version };
                let published = patiently(|| self.admin.command(publish.clone())).await;
                published.context("cannot publish the files")?;
            } else {
                hashed.await?;
            }
            self.find_share().await?;
            let held = peers.iter().filter_map(|peer| self.layout.device_at(*peer));
            let shots = held.map(|it| self.plan.devices[it as usize].shots.len()).sum();
            let written = async { spawn_blocking(|| stock::lay_in(self)).await? };
            self.step(SetUp::WriteFiles, shots, written).await
        };
        let joined = async {
            self.step(SetUp::AwaitShare, 1, self.find_share()).await?;
            // Until now there may have been no group.
            OUTLASTED.lock().clear();
            let own = self.layout.nodes_of(self.id).filter_map(|node| self.layout.device_at(node));
            let joins = Vec::from_iter(own.map(|device| self.enrol(device, &share)));
            self.step(SetUp::JoinDevices, joins.len(), in_bulk(joins)).await
        };
        try_join(stocked, joined).await?;
        let is_relay = |node: &usize| self.layout.places[*node].duty == Duty::Relay;
        let (relays, peers): (Vec<usize>, Vec<usize>) = peers.into_iter().partition(is_relay);
        for relay in relays {
            self.open_front(relay).await?;
            self.start_first(relay).await?;
        }
        let starts = in_bulk(peers.iter().map(|&peer| self.start_first(peer)));
        self.step(SetUp::StartPeers, peers.len(), starts).await?;
        try_join(self.get_caps(began), self.await_mirrors(&peers)).await?;
        for (refusal, times) in OUTLASTED.lock().iter() {
            eprintln!("the set-up repeated {times} calls after: {refusal}");
        }
        Ok(())
    }

    async fn get_caps(&'static self, began: Instant) -> Result<()> {
        if !self.is_first() {
            let used = Vec::from_iter(self.caps_used());
            let count = used.len();
            return self
                .step(SetUp::FindCapabilities, count, self.find_caps(used.into_iter()))
                .await;
        }
        let published = began.elapsed();
        self.step(SetUp::MakeCapabilities, self.plan.caps.len(), self.make_caps()).await?;
        let (published, making) =
            (published.as_secs_f64(), (began.elapsed() - published).as_secs_f64());
        eprintln!(
            "published the files in {published:.1} s, and made the capabilities in {making:.1}"
        );
        Ok(())
    }

    /// A peer that is a process copies its files into its store, which would compete with the load.
    async fn await_mirrors(&self, peers: &[usize]) -> Result<()> {
        if self.plan.scenario.while_copying {
            return Ok(());
        }
        let is_process = |peer: &&usize| self.layout.places[**peer].duty == Duty::Process;
        let mirrors = peers.iter().filter(is_process);
        let held = mirrors.clone().filter_map(|peer| self.layout.device_at(*peer));
        let shots = held.map(|it| self.plan.devices[it as usize].shots.len()).sum();
        let names = mirrors.map(|peer| self.layout.places[*peer].name.as_str());
        let copies = in_bulk(names.map(|name| self.cast.await_copies(&self.admin, name)));
        self.step(SetUp::CopyToMirrors, shots, copies).await?;
        // Otherwise the files that the lab has made would be written back during the load.
        let folder = File::open(self.cast.folder(""))?;
        Ok(spawn_blocking(|| rustix::fs::syncfs(folder)).await??)
    }

    /// Records how long a step took, if this part had `work` to do in it.
    async fn step<T>(
        &self,
        name: SetUp,
        work: usize,
        step: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        // These only wait for another machine's step, whose failure says more.
        let is_own = !matches!(name, SetUp::AwaitShare | SetUp::FindCapabilities);
        let limit = self.patience.filter(|_| is_own).unwrap_or(Duration::MAX);
        let Ok(taken) = timeout(limit, strain::of_step(work as u64, step)).await else {
            bail!("the step {name:?} took over {} s", limit.as_secs());
        };
        let (outcome, step) = taken?;
        if work > 0 {
            if self.patience.is_some() {
                eprintln!("{name:?}: {work} in {:.1} s", step.strain.elapsed_ms as f64 / 1e3);
            }
            self.record.lock().strains.set_up.insert(name, step);
        }
        Ok(outcome)
    }

    /// After a power loss. It waits for nothing that needs a majority, which may be what is missing.
    pub async fn rejoin(&'static self) -> Result<()> {
        let is_inline = |node: &usize| self.layout.places[*node].duty == Duty::Inline;
        let (inline, processes): (Vec<usize>, Vec<usize>) =
            self.daemons.keys().copied().partition(is_inline);
        for node in processes {
            if node < self.layout.grantors {
                scratch::remove(&self.cast.runtime_folder(&self.layout.places[node].name))?;
                self.start_relay(node).await?;
            }
            drop(self.start(node, 0)?);
        }
        if !inline.is_empty() {
            self.spawn(async move {
                self.find_share().await?;
                spawn_blocking(|| stock::lay_in(self)).await??;
                inline.into_iter().try_for_each(|node| self.start(node, self.now()).map(drop))
            });
        }
        Ok(())
    }

    async fn find_share(&self) -> Result<()> {
        let (admin, share) = (Client::new(self.admin.clone()), SHARE.parse::<Name>()?);
        let view = eventually(|| admin.share(share.clone())).await;
        let view = view.context("the group was never founded")?;
        self.share.get_or_init(|| view.id);
        Ok(())
    }

    async fn enrol(&self, device: DeviceIndex, share: &Name) -> Result<()> {
        let is_on_demand = self.plan.cache_bytes(device).is_some();
        let (group, device) = (self.plan.device_group(device), &self.plan.devices[device as usize]);
        if group.join_s.is_some() {
            return self.cast.invite(&self.admin, device.name.as_str(), group.relay).await;
        }
        self.cast.admit_as(&self.admin, device.name.as_str(), group.relay).await?;
        if !device.shots.is_empty() {
            let (share, peer) = (share.clone(), device.name.clone());
            let appoint = Command::Appoint { share, peer, scope: self.plan.scope(&device.shots)? };
            patiently(|| self.admin.command(appoint.clone())).await?;
        }
        if is_on_demand {
            let (share, peer) = (share.clone(), device.name.clone());
            let appoint = Command::AppointOnDemand { share, peer, scope: Scope::everything() };
            patiently(|| self.admin.command(appoint.clone())).await?;
        }
        Ok(())
    }

    async fn start_relay(&'static self, grantor: usize) -> Result<()> {
        if self.map.behind_relay.contains_key(&grantor) {
            let listener =
                TcpListener::bind(listening_for(self.layout.places[grantor].spare)).await?;
            let mut sources = BTreeMap::new();
            for node in self.layout.processes() {
                sources.entry(self.layout.places[node].address.ip()).or_insert(node);
            }
            let relaying =
                relay(listener.into_std()?, grantor, Arc::new(sources), self.map.clone());
            self.spawn(async { relaying.await.context("a relay failed") });
        }
        Ok(())
    }

    /// The capabilities that this part reads under, delegates from, revokes or watches.
    fn caps_used(&self) -> impl Iterator<Item = CapIndex> {
        let read = self.agents().flat_map(|agent| self.plan.agents[agent as usize].caps.clone());
        let mut used: Vec<CapIndex> = read.collect();
        for (index, event) in self.plan.events.iter().enumerate() {
            let (Action::Revoke(caps) | Action::Overdraw(caps)) = &event.action else { continue };
            let own = caps.iter().filter(|cap| self.is_steward(**cap));
            used.extend(own.flat_map(|cap| self.kin.around(*cap)));
            if self.is_followed(index) {
                used.extend(caps);
            }
        }
        used.into_iter()
    }
}
