//! Plays each agent's schedule in an open loop: a slow answer never delays the next read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use countdown_check::plan::{Lurk, PlannedRead};
use countdown_check::{Histogram, Micros};

use super::layout::is_in_crowd;
use super::part::Part;
use super::reader::Reader;
use super::tricks::Tricks;
use crate::host::clock::Alarm;

impl Part {
    /// Agents that use one key on one device share a client, unless they are hostile.
    pub fn start_agents(&'static self) -> Result<()> {
        let mut shared = BTreeMap::new();
        let mut jobs = BTreeSet::new();
        for index in self.agents() {
            let agent = &self.plan.agents[index as usize];
            let (node, keyholder) =
                (self.layout.device(agent.device), self.holder_of(agent.caps[0]));
            let new = || Reader::new(self, node, keyholder);
            let reader = match self.plan.agent_group(index).tricks.as_slice() {
                [] => shared.entry((node, keyholder)).or_insert_with(new).clone(),
                _ => new(),
            };
            if let Some(lead) = self.plan.agent_group(index).announce_ms {
                let lead = Micros::from(lead) * 1_000;
                self.spawn_open(self.announce(index, lead, reader.clone(), Alarm::new()?));
            }
            let alarm = if is_in_crowd(&self.plan, index) { Alarm::Shared } else { Alarm::new()? };
            self.spawn_open(self.play_agent(index, reader, alarm));
            jobs.extend(&agent.caps[1..]);
        }
        for cap in jobs {
            if let Some(job) = self.plan.caps[cap as usize].job {
                self.spawn_open(self.play_job(cap, job));
            }
        }
        Ok(())
    }

    async fn play_agent(
        &'static self,
        index: u32,
        reader: Arc<Reader>,
        mut alarm: Alarm,
    ) -> Result<()> {
        let (clock, agent) = (self.clock(), &self.plan.agents[index as usize]);
        let tricks = Tricks::of(self, index, reader.clone());
        let (mut lurk, mut lateness) = (agent.lurk, Histogram::default());
        for read in self.plan.reads(index) {
            if let Some(Lurk { silent_from, primes }) = &mut lurk
                && read.at >= *silent_from
                && std::mem::take(primes)
            {
                alarm.sleep_until(clock.instant(*silent_from)).await?;
                for priming in self.plan.priming_reads(read.cap, *silent_from) {
                    self.send(&reader, None, priming, None);
                }
            }
            alarm.sleep_until(clock.instant(read.at)).await?;
            if read.at >= self.plan.warmup {
                lateness.add(clock.now().saturating_sub(read.at), 1);
            }
            if lurk.is_none_or(|lurk| read.at < lurk.silent_from) || self.is_told(read.cap) {
                self.send(&reader, Some(index), read, tricks.clone());
            }
        }
        self.record.lock().lateness.merge(&lateness);
        Ok(())
    }

    /// Announces each run of reads of one file, `lead` before it begins.
    async fn announce(
        &'static self,
        index: u32,
        lead: Micros,
        reader: Arc<Reader>,
        mut alarm: Alarm,
    ) -> Result<()> {
        let mut reads = self.plan.reads(index).peekable();
        while let Some(first) = reads.next() {
            let same = |next: &PlannedRead| (next.cap, next.file) == (first.cap, first.file);
            let more = std::iter::from_fn(|| reads.next_if(same)).take(254).count() as u8;
            alarm.sleep_until(self.clock().instant(first.at.saturating_sub(lead))).await?;
            reader.announce(&first, 1 + more).await;
        }
        Ok(())
    }

    fn send(
        &self,
        reader: &Arc<Reader>,
        agent: Option<u32>,
        read: PlannedRead,
        tricks: Option<Arc<Tricks>>,
    ) {
        let reader = reader.clone();
        match tricks {
            None => drop(self.open.spawn(async move { reader.read(agent, read, None).await })),
            Some(tricks) => drop(self.open.spawn(async move { tricks.read(agent, read).await })),
        }
    }
}
