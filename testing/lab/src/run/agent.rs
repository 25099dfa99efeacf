//! Plays each agent's schedule against the product.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use countdown_check::Micros;
use countdown_check::plan::{Lurk, PlannedRead};

use super::pace::{Pace, Room};
use super::part::Part;
use super::reader::Reader;
use super::tricks::Tricks;
use crate::host::clock::Alarm;

impl Part {
    /// Agents that use one key on one device share a client, unless they are hostile.
    pub fn start_agents(&'static self) -> Result<()> {
        let mut shared = BTreeMap::new();
        let mut jobs = BTreeMap::new();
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
            let pace = Pace::of(&self.plan, index, self.clock())?;
            self.spawn_open(self.play_agent(index, reader, pace));
            let confirms = self.plan.agent_group(index).confirms;
            jobs.extend(agent.caps[1..].iter().map(|cap| (*cap, confirms)));
        }
        for (cap, confirms) in jobs {
            if let Some(job) = self.plan.caps[cap as usize].job {
                self.spawn_open(self.play_job(cap, job, confirms));
            }
        }
        Ok(())
    }

    async fn play_agent(
        &'static self,
        index: u32,
        reader: Arc<Reader>,
        mut pace: Pace,
    ) -> Result<()> {
        let tricks = Tricks::of(self, index, reader.clone());
        let (mut lurk, mut unsent) = (self.plan.agents[index as usize].lurk, 0);
        for read in self.plan.reads(index) {
            if let Some(Lurk { silent_from, primes }) = &mut lurk
                && read.at >= *silent_from
                && std::mem::take(primes)
            {
                pace.sleep_until(*silent_from).await?;
                for priming in self.plan.priming_reads(read.cap, *silent_from) {
                    let reader = reader.clone();
                    self.open.spawn(async move { reader.read(None, priming, None).await });
                }
            }
            let Some(room) = pace.wait_for(&read).await? else {
                reader.miss(Some(index), &read, None);
                unsent += 1;
                continue;
            };
            if lurk.is_none_or(|lurk| read.at < lurk.silent_from) || self.is_told(read.cap) {
                self.send(reader.clone(), index, read, tricks.clone(), room);
            }
        }
        let mut record = self.record.lock();
        // On cores of their own, agents are late only for their client's work, which is to be judged.
        if self.seats.own(self.layout.parts[self.id.host][self.id.number]).is_none() {
            record.lateness.merge(&pace.lateness);
        }
        record.unsent += unsent;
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
        reader: Arc<Reader>,
        agent: u32,
        read: PlannedRead,
        tricks: Option<Arc<Tricks>>,
        room: Room,
    ) {
        match tricks {
            None => drop(self.open.spawn(async move {
                reader.read(Some(agent), read, None).await;
                drop(room);
            })),
            Some(tricks) => {
                drop(self.open.spawn(async move { tricks.read(Some(agent), read).await }))
            }
        }
    }
}
