//! Devices that join, and capabilities that are made, during the load.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use countdown_check::Micros;
use countdown_check::plan::CapIndex;
use countdown_check::record::Errand;
use countdown_model::Refusal;
use futures::future::try_join_all;

use super::part::Part;
use crate::cast::patiently;

/// Counts the commands of one errand that were refused.
#[derive(Default)]
pub struct Failures(AtomicU64, parking_lot::Mutex<Option<String>>);

impl Failures {
    pub fn note(&self, refusal: &Refusal) {
        self.0.fetch_add(1, Relaxed);
        self.1.lock().get_or_insert_with(|| refusal.to_string());
    }
}

impl Part {
    pub fn play_latecomers(&'static self) {
        for (index, group) in self.plan.scenario.devices.iter().enumerate() {
            if let Some(at) = group.join_s {
                self.spawn_open(self.join_at(index, (at * 1e6) as Micros));
            }
        }
        for (index, class) in self.plan.scenario.caps.iter().enumerate() {
            if let Some(at) = class.made_s.filter(|_| self.is_first()) {
                self.spawn_open(self.make_at(index, (at * 1e6) as Micros));
            }
        }
    }

    /// This part's devices of a group all use their invitations at once.
    async fn join_at(&self, group: usize, at: Micros) -> Result<()> {
        let own = self.layout.nodes_of(self.id).filter_map(|node| self.layout.device_at(node));
        let devices = own.map(|device| &self.plan.devices[device as usize]);
        let names = devices.filter(|device| device.group == group).map(|it| it.name.as_str());
        let (names, failures) = (Vec::from_iter(names), &Failures::default());
        let joins = names.iter().map(|name| async move {
            let link = self.cast.link(name, &self.roster);
            let join = async || {
                link.command(self.cast.join(name)).await.inspect_err(|why| failures.note(why))
            };
            anyhow::Ok(patiently(join).await?)
        });
        let name = &self.plan.scenario.devices[group].name;
        let joined = async { try_join_all(joins).await.map(drop) };
        self.run_errand(format!("{name} join"), at, failures, joined).await
    }

    async fn make_at(&self, class: usize, at: Micros) -> Result<()> {
        let all = 0..self.plan.caps.len() as CapIndex;
        let caps = Vec::from_iter(all.filter(|cap| self.plan.caps[*cap as usize].class == class));
        let (name, failures) = (&self.plan.scenario.caps[class].name, &Failures::default());
        let made = self.make_level(caps, Some(failures));
        self.run_errand(format!("{name} are made"), at, failures, made).await
    }

    async fn run_errand(
        &self,
        name: String,
        from: Micros,
        failures: &Failures,
        work: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        self.clock().sleep_until(from).await;
        let begun = Errand { from, until: countdown_check::NEVER, failed: 0, first_failure: None };
        self.record.lock().errands.insert(name.clone(), begun.clone());
        work.await?;
        let (failed, first_failure) = (failures.0.load(Relaxed), failures.1.lock().clone());
        let done = Errand { until: self.now(), failed, first_failure, ..begun };
        self.record.lock().errands.insert(name, done);
        Ok(())
    }
}
