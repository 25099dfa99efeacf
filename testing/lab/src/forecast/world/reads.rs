//! The way of a read: its peer, its fetch if it misses, and its move if that peer freezes.

use std::cmp::Reverse;
use std::time::Duration;

use countdown_budget::{Leaf, Taken, Time};
use countdown_check::plan::{CapIndex, PlannedRead, ShotIndex};
use countdown_model::Refusal;
use rand::RngExt;

use super::{Event, World};
use crate::forecast::micros;

#[derive(Clone, Copy)]
pub struct Read {
    arrived: Time,
    work: Duration,
    cap: CapIndex,
    shot: ShotIndex,
    /// Its burst goes to the second of the depots that the shot prefers.
    takes_second: bool,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Hit,
    Miss,
    /// It goes to a full copy, though its leaf stays elsewhere.
    Spill,
    /// It is now this mirror's fetch at a source.
    Fetch(usize),
    Fetched,
}

impl World<'_> {
    /// Makes the agent's reads that are due. Like a client, it releases the peer that it leaves.
    pub(super) fn send_reads(&mut self, agent: usize) {
        let (now, mut touched) = (self.now, Vec::new());
        let misses = self.args.misses > 0 && self.random.random_ratio(self.args.misses, 100);
        let has_one_depot = self.args.depots < 2;
        let takes_second = !has_one_depot && self.random.random();
        while let Some(planned) = self.agents[agent].reads.next_if(|it| it.at <= micros(now)) {
            let read = self.read_of(&planned, misses, takes_second);
            let (index, leaf) = (self.choose_peer(read), self.leaves[&read.cap]);
            let last_visit = &mut self.agents[agent].last_visit;
            let last_visit = (has_one_depot && read.stage != Stage::Spill)
                .then(|| last_visit.replace((index, leaf)))
                .flatten();
            if let Some((left, leaf)) = last_visit.filter(|last| *last != (index, leaf)) {
                self.peers[left].budget.release(now, leaf);
                touched.push(left);
            }
            let peer = &mut self.peers[index];
            peer.plain_free_at = peer.plain_free_at.max(now) + read.work;
            if micros(now) >= self.plan.warmup {
                self.waits.plain.add(micros(peer.plain_free_at - now), 1);
            }
            self.take_unit(index, read);
            touched.push(index);
        }
        touched.dedup();
        touched.into_iter().for_each(|peer| self.poll_peer(peer));
        if let Some(next) = self.agents[agent].reads.peek().map(|next| next.at) {
            self.at(Duration::from_micros(next), Event::Reads(agent));
        }
    }

    pub(super) fn take_unit(&mut self, index: usize, read: Read) {
        if self.peers[index].is_frozen {
            return self.fail_over(read);
        }
        let (now, leaf) = (self.now, self.leaf_of(index, read));
        let budget = &mut self.peers[index].budget;
        let taken = match read.stage {
            Stage::Fetched => budget.take_again(now, leaf, || read),
            _ => budget.take(now, leaf, || read),
        };
        if micros(now) >= self.plan.warmup {
            let kind = if matches!(read.stage, Stage::Fetch(_)) {
                &mut self.fetches
            } else {
                &mut self.reads
            };
            kind.count += u64::from(read.stage != Stage::Fetched);
            kind.waited += u64::from(taken.is_none());
        }
        taken.into_iter().for_each(|taken| self.serve(index, read, taken));
    }

    pub(super) fn serve(&mut self, index: usize, read: Read, taken: Taken) {
        let Ok(unit) = taken else { return self.waits.add(self.plan, read.arrived, None) };
        if read.stage == Stage::Miss {
            self.peers[index].budget.put_back(self.now, unit);
            return self.pass_on(Read { stage: Stage::Fetch(index), ..read });
        }
        let sent = self.peers[index].free_at.max(self.now) + read.work;
        self.peers[index].free_at = sent;
        self.at(sent, Event::Sent(index, read, unit));
    }

    pub(super) fn on_sent(&mut self, read: Read) {
        match read.stage {
            Stage::Fetch(mirror) => {
                let arrival = self.now + self.one_way();
                self.at(arrival, Event::Arrives(mirror, Read { stage: Stage::Fetched, ..read }));
            }
            _ => self.waits.add(self.plan, read.arrived, Some(self.now - read.arrived)),
        }
    }

    /// The first peers stop for good, with whatever units they have.
    pub(super) fn freeze(&mut self) {
        self.noticed_at = self.now + Duration::from_millis(self.args.notice_ms);
        self.at(self.noticed_at, Event::Noticed);
        for index in 0..self.args.frozen.min(self.peers.len()) {
            self.peers[index].is_frozen = true;
            self.peers[index].budget.close(self.now, Refusal::NoPeer);
            while let Some((read, _)) = self.peers[index].budget.poll_woken() {
                self.fail_over(read);
            }
        }
    }

    fn fail_over(&mut self, read: Read) {
        self.at(self.noticed_at, Event::FailsOver(read));
    }

    pub(super) fn pass_on(&mut self, read: Read) {
        let stage = if read.stage == Stage::Fetched { Stage::Miss } else { read.stage };
        let read = Read { stage, ..read };
        let (index, arrival) = (self.choose_peer(read), self.now + self.one_way());
        if self.peers[index].is_frozen && self.now >= self.noticed_at {
            return self.waits.add(self.plan, read.arrived, None);
        }
        self.at(arrival, Event::Arrives(index, read));
    }

    fn read_of(&mut self, planned: &PlannedRead, misses: bool, takes_second: bool) -> Read {
        let sending = u64::from(planned.length) / self.args.send_mb;
        let spills = self.args.spills > 0 && self.random.random_ratio(self.args.spills, 100);
        Read {
            arrived: self.now,
            work: Duration::from_micros(self.args.read_us + sending),
            cap: planned.cap,
            shot: self.plan.files[planned.file as usize].shot,
            takes_second,
            stage: if spills {
                Stage::Spill
            } else if misses {
                Stage::Miss
            } else {
                Stage::Hit
            },
        }
    }

    fn leaf_of(&self, index: usize, read: Read) -> Leaf {
        match read.stage {
            Stage::Fetch(mirror) => self.peers[mirror].fetch_leaves[index],
            _ => self.leaves[&read.cap],
        }
    }

    /// Each capability ranks the peers in an order of its own, as a client does.
    fn rank(&self, cap: CapIndex, index: usize) -> (bool, [u8; 32]) {
        let key = [cap, index as u32].map(u32::to_le_bytes);
        let is_left = self.peers[index].is_frozen && self.now >= self.noticed_at;
        (!is_left, blake3::hash(key.as_flattened()).into())
    }

    fn choose_depot(&mut self, read: Read) -> usize {
        if !self.depots.contains_key(&read.cap) {
            let mut depots = Vec::from_iter(0..self.peers.len());
            depots.sort_by_cached_key(|index| Reverse(self.rank(read.cap, *index)));
            depots.truncate(self.args.depots.into());
            for &index in &depots {
                self.peers[index].budget.set_depots(
                    self.now,
                    self.leaves[&read.cap],
                    self.args.depots,
                );
            }
            self.depots.insert(read.cap, depots);
        }
        let depots = &self.depots[&read.cap];
        depots[(read.shot as usize + usize::from(read.takes_second)) % depots.len()]
    }

    fn choose_peer(&mut self, read: Read) -> usize {
        let anywhere = self.args.stay && !matches!(read.stage, Stage::Fetch(_) | Stage::Spill);
        let key = (read.cap, (!anywhere).then_some(read.shot));
        if anywhere && self.args.depots > 1 {
            return self.choose_depot(read);
        } else if let Some(known) = self.choices.get(&key) {
            return *known;
        }
        let holders = &self.plan.shots[read.shot as usize].holders;
        let peers = match anywhere {
            true => Vec::from_iter(0..self.peers.len()),
            false => holders.iter().map(|it| self.by_device[it]).collect(),
        };
        let best = peers.into_iter().max_by_key(|index| self.rank(read.cap, *index));
        *self.choices.entry(key).or_insert(best.expect("every shot has a holder"))
    }
}
