//! Plays the plan's events and offline spells.
//!
//! Every part plays every fault on its own picture of the network. The part that runs a target also
//! strikes the target itself, and records what it did and when.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use countdown_check::plan::{Action, Event, Node, Targets};
use countdown_check::record::{Fault, FaultKind};
use countdown_check::{Micros, NEVER};
use countdown_model::group::{ReplicaStatus, Role};
use futures::future::{join_all, try_join_all};
use tokio::task::spawn_blocking;

use super::layout::{Duty, candidates};
use super::part::Part;
use super::{gaps, stock};
use crate::host::scratch;
use crate::net::fabric::Cut;

/// How long a signal may take to stop all the threads of a process.
const FREEZING: Duration = Duration::from_millis(5);
/// How much two parts' timers may differ in playing the same fault.
const BETWEEN_PARTS: Micros = 20_000;
/// The grantors are asked who leads and merges this long before a fault, so that all parts hear the same.
const SCOUTING: Micros = 200_000;
/// And this much earlier for each further host, as all dial at once.
const SCOUTING_EACH: Micros = 5_000;

/// One fault at one time.
#[derive(Clone, Copy)]
struct Blow<'a> {
    kind: &'a FaultKind,
    lasts: Option<Micros>,
    /// Names the copies that `old_disk` puts back.
    event: usize,
}

impl Part {
    pub fn play_events(&'static self) {
        for (index, event) in self.plan.events.iter().enumerate() {
            match &event.action {
                Action::Revoke(caps) => self.spawn_open(self.play_revocation(index, caps)),
                Action::Overdraw(caps) => self.spawn_open(self.play_overdraw(event, caps)),
                Action::Fault { kind, targets, lasts } => {
                    let blow = Blow { kind, lasts: *lasts, event: index };
                    self.spawn(self.play_fault(event, blow, targets));
                }
            }
        }
        for (index, device) in (0..).zip(&self.plan.devices).filter(|it| !it.1.offline.is_empty()) {
            self.spawn(async move {
                for spell in &device.offline {
                    self.clock().sleep_until(spell.from).await;
                    let (kind, lasts) =
                        (FaultKind::Offline { crash: spell.crash }, spell.to - spell.from);
                    self.spawn(async move {
                        let blow = Blow { kind: &kind, lasts: Some(lasts), event: 0 };
                        self.strike(Node::Device(index), blow).await
                    });
                }
                Ok(())
            });
        }
    }

    /// Returns when an event is due, or `early` before that if its time is known by then.
    pub async fn wait_for(&self, event: &Event, early: Micros) -> Micros {
        let due = match event.after {
            Some((cause, delay)) => *self.acknowledged[cause].wait().await + delay,
            None => event.at,
        };
        if due.saturating_sub(early) > self.now() || self.now() == 0 {
            self.clock().sleep_until(due.saturating_sub(early)).await;
        }
        due
    }

    async fn play_fault(
        &'static self,
        event: &Event,
        blow: Blow<'_>,
        targets: &Targets,
    ) -> Result<()> {
        if let FaultKind::OldDisk { age } = blow.kind {
            self.clock().sleep_until(event.at.saturating_sub(*age)).await;
            let nodes =
                candidates(&self.plan, targets).into_iter().map(|it| self.layout.number(it));
            try_join_all(nodes.map(|node| self.keep_old_disk(node, blow.event))).await?;
        }
        let targets = match *targets {
            Targets::Known(ref nodes) => nodes.clone(),
            Targets::BusiestGrantors { count, overlap } => {
                self.wait_for(event, self.scouting()).await;
                self.busiest_grantors(count, overlap).await
            }
            Targets::Mergers { all } => {
                self.wait_for(event, self.scouting()).await;
                self.mergers(blow.event, all).await
            }
        };
        self.wait_for(event, 0).await;
        if let FaultKind::Cut { from, one_way } = blow.kind {
            self.cut(targets, from.as_deref(), *one_way, blow).await;
            return Ok(());
        }
        try_join_all(targets.iter().map(|node| self.strike(*node, blow))).await?;
        if blow.kind.crashes() && targets.iter().any(|node| matches!(node, Node::Grantor(_))) {
            self.probe_revoked().await;
        }
        Ok(())
    }

    fn scouting(&self) -> Micros {
        SCOUTING + SCOUTING_EACH * (self.layout.parts.len() as Micros - 1)
    }

    /// The leader sends every entry to every other member, so it is the busiest.
    async fn busiest_grantors(&self, count: usize, overlap: bool) -> Vec<Node> {
        let free = |grantor: &usize| overlap || self.nodes[*grantor].faults.load(Relaxed) == 0;
        let ranks = (0..self.layout.grantors).filter(free).map(|grantor| async move {
            let leads = self.status_as_leader(grantor).await;
            (std::cmp::Reverse(leads.map(|status| status.term)), Node::Grantor(grantor as u32))
        });
        let mut ranks = join_all(ranks).await;
        ranks.sort_unstable();
        let mut nodes: Vec<Node> = ranks.into_iter().take(count).map(|(_, node)| node).collect();
        nodes.sort_unstable();
        nodes
    }

    async fn mergers(&self, event: usize, all: bool) -> Vec<Node> {
        let asked = (0..self.layout.grantors).map(|grantor| self.status_as_leader(grantor));
        let leader = join_all(asked).await.into_iter().flatten().max_by_key(|it| it.term);
        let keys = leader.map(|status| status.mergers).unwrap_or_default();
        let devices =
            keys.iter().filter_map(|key| self.layout.device_at(*self.map.nodes.get(key)?));
        let most = if all { keys.len() } else { 1 };
        let nodes: Vec<Node> = devices.take(most).map(Node::Device).collect();
        if nodes.is_empty() {
            let at_s = self.plan.events[event].at as f64 / 1e6;
            let gap = format!("the fault at {at_s} s struck nobody: no leader named a merger");
            self.record.lock().gaps.push(gap);
        } else if self.is_first() {
            eprintln!("striking {} of {} mergers", nodes.len(), keys.len());
        }
        nodes
    }

    /// `None` unless the grantor says in time that it leads.
    async fn status_as_leader(&self, grantor: usize) -> Option<ReplicaStatus> {
        let status = self.admin.status_of(&self.roster.members[grantor]);
        let status = tokio::time::timeout(Duration::from_micros(self.scouting()), status).await;
        status.ok()?.ok().filter(|it| it.role == Role::Leader)
    }

    async fn cut(&self, targets: Vec<Node>, from: Option<&[Node]>, one_way: bool, blow: Blow<'_>) {
        let numbers =
            |nodes: &[Node]| Vec::from_iter(nodes.iter().map(|it| self.layout.number(*it)));
        let inside = numbers(&targets);
        let mut outside = from.map_or_else(|| (0..self.nodes.len()).collect(), numbers);
        outside.retain(|node| inside.binary_search(node).is_err());
        let inward = Cut { senders: outside.clone(), receivers: inside.clone() };
        let outward = (!one_way).then(|| Cut { senders: inside.clone(), receivers: outside });
        let cuts: Vec<Arc<Cut>> = [inward].into_iter().chain(outward).map(Arc::new).collect();

        let applying = self.now();
        cuts.iter().for_each(|cut| self.map.fabric.cut(cut.clone()));
        inside.iter().for_each(|node| _ = self.nodes[*node].faults.fetch_add(1, Relaxed));
        let entry = self.is_first().then(|| self.note_applied(blow.kind, targets, applying));
        let Some(lasts) = blow.lasts else { return };
        self.clock().sleep_until(applying + lasts).await;
        self.note_healing(entry);
        cuts.iter().for_each(|cut| self.map.fabric.heal(cut));
        inside.iter().for_each(|node| _ = self.nodes[*node].faults.fetch_sub(1, Relaxed));
        self.note_healed(entry);
    }

    async fn strike(&'static self, target: Node, blow: Blow<'_>) -> Result<()> {
        let (node, kind) = (self.layout.number(target), blow.kind);
        let has_no_disk = || self.daemons.get(&node).is_some_and(|it| it.disk.get().is_none());
        if gaps::is_skipped(kind, self.layout.places[node].duty)
            || (matches!(kind, FaultKind::SlowDisk { .. }) && has_no_disk())
        {
            return Ok(());
        }
        let (state, applying) = (&self.nodes[node], self.now());
        let silences = kind.stops() && *kind != FaultKind::Clone;
        state.faults.fetch_add(1, Relaxed);
        state.crashes.fetch_add(kind.crashes().into(), Relaxed);
        if silences {
            self.map.fabric.take_away(node);
        }
        if self.daemons.contains_key(&node) {
            self.apply(node, blow).await?;
        }
        state.moved.fetch_xor(*kind == FaultKind::Clone, Relaxed);
        let entry = self.owns(node).then(|| self.note_applied(kind, vec![target], applying));
        let Some(lasts) = blow.lasts else { return Ok(()) };
        self.clock().sleep_until(applying + lasts).await;

        self.note_healing(entry);
        if silences {
            self.map.fabric.bring_back(node);
        }
        state.faults.fetch_sub(1, Relaxed);
        if !self.daemons.contains_key(&node) || self.undo(node, kind).await? {
            self.note_healed(entry);
        }
        Ok(())
    }

    async fn apply(&'static self, node: usize, blow: Blow<'_>) -> Result<()> {
        let daemon = &self.daemons[&node];
        match *blow.kind {
            _ if blow.kind.crashes() => {
                let mut crashes = daemon.turn.lock().await;
                *crashes += 1;
                daemon.kill().await?;
                let (kind, event) = (blow.kind.clone(), blow.event);
                spawn_blocking(move || self.lose_power(node, &kind, event)).await??;
            }
            FaultKind::Lie => self.set_lying(node, true),
            FaultKind::SlowDisk { write } => {
                daemon.disk.get().inspect(|disk| disk.impose(Duration::from_micros(write)));
            }
            FaultKind::Corrupt { percent } => self.set_damage(node, percent, true).await?,
            FaultKind::Clone => {
                let crashes = daemon.turn.lock().await;
                let (original, copy) = daemon.make_way(&self.layout.places[node].name);
                tokio::time::sleep(FREEZING).await;
                let (from, to) = (self.cast.home(&original), self.cast.home(&copy));
                spawn_blocking(move || scratch::copy(from.path(), to.path())).await??;
                if *crashes == 0 {
                    drop(self.start(node, self.now())?);
                }
            }
            _ => {
                daemon.pause();
                tokio::time::sleep(FREEZING).await;
            }
        }
        Ok(())
    }

    /// Returns false if the daemon ended by itself while it was starting again.
    async fn undo(&'static self, node: usize, kind: &FaultKind) -> Result<bool> {
        let daemon = &self.daemons[&node];
        match *kind {
            _ if kind.crashes() => {
                let mut crashes = daemon.turn.lock().await;
                *crashes -= 1;
                if *crashes == 0 {
                    let before = self.nodes[node].crashes.load(Relaxed);
                    let ready = self.start(node, self.now())?;
                    drop(crashes);
                    // If it is struck again before it is ready, the next fault takes over.
                    return Ok(ready.await || self.nodes[node].crashes.load(Relaxed) > before);
                }
            }
            FaultKind::Lie => self.set_lying(node, false),
            FaultKind::SlowDisk { write } => {
                daemon.disk.get().inspect(|disk| disk.lift(Duration::from_micros(write)));
            }
            FaultKind::Corrupt { percent } => self.set_damage(node, percent, false).await?,
            FaultKind::Clone => daemon.wake_replaced(),
            _ => daemon.resume(),
        }
        Ok(true)
    }

    fn set_lying(&self, node: usize, lying: bool) {
        self.daemons[&node].set_lying(lying);
        self.map.alters.get(&node).inspect(|alters| alters.store(lying, Relaxed));
    }

    async fn set_damage(&'static self, node: usize, percent: f64, is_damaged: bool) -> Result<()> {
        let device = self.layout.device_at(node).expect("only peers hold files");
        spawn_blocking(move || stock::set_damage(self, device, percent, is_damaged)).await?
    }

    /// What a crash does to a dead process's storage.
    fn lose_power(&self, node: usize, kind: &FaultKind, event: usize) -> Result<()> {
        let Some(disk) = self.disk_of(node) else { return Ok(()) };
        let device = self.layout.device_at(node);
        // A peer keeps its lock file: that stands in for the new boot id of a real power loss.
        if device.is_none() {
            scratch::remove(&self.cast.runtime_folder(&self.layout.places[node].name))?;
        }
        match (kind, device) {
            (FaultKind::OldDisk { .. }, _) => {
                scratch::remove(&disk)?;
                std::fs::rename(self.old_disk(node, event), disk)?;
            }
            (FaultKind::EmptyDisk, None) => scratch::remove(&disk)?,
            (FaultKind::EmptyDisk, Some(device)) => {
                // As its operator would, give it its key and its files again.
                scratch::remove(&disk)?;
                let name = self.daemons[&node].home_name(&self.layout.places[node].name);
                stock::fill_library(self, device, &self.cast.furnish(&name, Some(&self.roster))?)?;
            }
            _ => {}
        }
        Ok(())
    }

    async fn keep_old_disk(&'static self, node: usize, event: usize) -> Result<()> {
        let Some((daemon, disk)) = self.daemons.get(&node).zip(self.disk_of(node)) else {
            return Ok(());
        };
        let _turn = daemon.turn.lock().await;
        daemon.pause();
        tokio::time::sleep(FREEZING).await;
        let copied = spawn_blocking(move || {
            // A grantor that has just lost its disk has no folder.
            std::fs::create_dir_all(&disk)?;
            scratch::copy(&disk, &self.old_disk(node, event))
        });
        let copied = copied.await;
        daemon.resume();
        copied?
    }

    /// What a process loses with its disk, if the node is one of this part's processes.
    fn disk_of(&self, node: usize) -> Option<PathBuf> {
        let place = &self.layout.places[node];
        let home = self.cast.home(&self.daemons.get(&node)?.home_name(&place.name));
        match place.duty {
            Duty::Grantor => Some(home.grantor_dir()),
            Duty::Process => Some(home.path().into()),
            Duty::Inline | Duty::Relay | Duty::Holder => None,
        }
    }

    fn old_disk(&self, node: usize, event: usize) -> PathBuf {
        self.cast.folder(&format!("old-disks/{node}.{event}"))
    }

    /// Returns the fault's place in the record.
    fn note_applied(&self, kind: &FaultKind, targets: Vec<Node>, applying: Micros) -> usize {
        let slack = self.slack(kind, &targets);
        let (applying, applied) = (applying.saturating_sub(slack), self.now() + slack);
        let (kind, faults) = (kind.clone(), &mut self.record.lock().faults);
        faults.push(Fault { kind, targets, applying, applied, healing: NEVER, healed: NEVER });
        faults.len() - 1
    }

    fn note_healing(&self, entry: Option<usize>) {
        let now = self.now();
        self.amend(entry, |it, slack| it.healing = now.saturating_sub(slack).max(it.applied));
    }

    fn note_healed(&self, entry: Option<usize>) {
        let now = self.now();
        self.amend(entry, |it, slack| it.healed = (now + slack).max(it.healing));
    }

    /// `change` is also given the fault's slack. Does nothing once the record has been handed over.
    fn amend(&self, entry: Option<usize>, change: impl FnOnce(&mut Fault, Micros)) {
        let faults = &mut self.record.lock().faults;
        if let Some(fault) = entry.and_then(|entry| faults.get_mut(entry)) {
            let slack = self.slack(&fault.kind, &fault.targets);
            change(fault, slack);
        }
    }

    fn slack(&self, kind: &FaultKind, targets: &[Node]) -> Micros {
        if self.layout.is_imposed_by_one_part(kind, targets) { 0 } else { BETWEEN_PARTS }
    }
}
