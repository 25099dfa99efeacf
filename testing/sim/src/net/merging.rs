//! The connections of mergers: what passes on them under seal, and how a merger can spoil it.

use std::collections::BTreeMap;

use countdown_model::merge::{FromMerger, Seat, ToMerger};
use countdown_model::read::ToPeer;
use countdown_model::refill::{Batch, Notice};
use countdown_model::{Position, RunId, encode_into};
use countdown_wire::{Cipher, decode};

use super::tap::{LENGTH_BYTES, REMEMBERED, frames};
use super::{ACCEPTOR, DIALER, LinkId, Packet, Trouble, Wires};

/// One connection on the way from a member to the leader.
pub struct Leg {
    /// The end that the merger has.
    pub merger: usize,
    /// Known from a member's first frame.
    member: Option<RunId>,
    /// A frame that the merger keeps until the next has passed it.
    held: Vec<u8>,
}

/// What the tap has overheard of mergers.
#[derive(Default)]
pub struct Seats {
    /// For each of a run's seats, the ciphers that open its batches and its notices.
    ciphers: BTreeMap<RunId, Vec<(Cipher, Cipher)>>,
    /// Frames that any merger has sent to a leader, and to a member.
    earlier: [Vec<Vec<u8>>; 2],
}

/// What a merger does with a frame that it should pass on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Meddling {
    Drop,
    Repeat,
    Reorder,
    Alter,
    /// Passes it on as another member's, or to another member.
    Misroute,
    /// Sends an old frame first, which may be of another seat or leader.
    Replay,
}

impl Meddling {
    pub const ALL: [Self; 6] =
        [Self::Drop, Self::Repeat, Self::Reorder, Self::Alter, Self::Misroute, Self::Replay];

    fn event(self) -> &'static str {
        match self {
            Self::Drop => "mergers: frames dropped",
            Self::Repeat => "mergers: frames repeated",
            Self::Reorder => "mergers: frames reordered",
            Self::Alter => "mergers: frames altered",
            Self::Misroute => "mergers: frames misrouted",
            Self::Replay => "mergers: frames replayed",
        }
    }
}

impl Leg {
    pub fn new(merger: usize) -> Self {
        Self { merger, member: None, held: Vec::new() }
    }

    /// A peer has dialled another, and has yet to say whether that is to merge.
    pub fn awaits_member(&self) -> bool {
        self.merger == ACCEPTOR && self.member.is_none()
    }
}

impl Seats {
    pub fn add(&mut self, Seat { run, key, .. }: &Seat) {
        let ciphers = (Cipher::for_leader(key), Cipher::for_member(key));
        self.ciphers.entry(*run).or_default().push(ciphers);
    }

    fn open_batch(&mut self, run: RunId, sealed: &[u8]) -> Option<Batch> {
        self.ciphers.get_mut(&run)?.iter_mut().rev().find_map(|it| it.0.open(sealed).ok())
    }

    fn open_notice(&mut self, run: RunId, sealed: &[u8]) -> Option<(Position, Notice)> {
        self.ciphers.get_mut(&run)?.iter_mut().rev().find_map(|it| it.1.open(sealed).ok())
    }
}

impl Wires {
    /// Returns what is sent on a [`Leg`] in place of `written`.
    pub(super) fn tap_leg(&mut self, id: LinkId, from: usize, written: &[u8]) -> Vec<u8> {
        let mut sent = Vec::new();
        for (_, frame) in frames(written) {
            match (self.leg(id).merger == from, from) {
                (true, _) => self.pass_on(id, from, frame, &mut sent),
                (false, DIALER) => self.hear_member(id, &frame[LENGTH_BYTES..]),
                (false, _) => self.hear_leader(id, &frame[LENGTH_BYTES..]),
            }
        }
        if self.leg(id).merger == from { sent } else { written.to_vec() }
    }

    fn hear_member(&mut self, link: LinkId, message: &[u8]) {
        let Some(run) = self.leg(link).member else {
            let Ok((ToPeer::Merge { run }, _)) = decode(message) else {
                panic!("a connection that begins otherwise is no leg");
            };
            self.leg(link).member = Some(run);
            return;
        };
        let batch = self.seats.open_batch(run, message).expect("the tap knows every seat's key");
        tracing::debug!(link, ?batch);
        let host = self.links[&link].ends[DIALER].host;
        self.checker.lock().on_batch((host, self.hosts[host].run), &batch);
    }

    fn hear_leader(&mut self, link: LinkId, message: &[u8]) {
        let Ok((ToMerger::Notice(run), sealed)) = decode(message) else { return };
        // A seat that was never sent has a key that its member lacks too.
        let Some((_, notice)) = self.seats.open_notice(run, sealed) else { return };
        tracing::debug!(link, ?notice);
        let mut checker = self.checker.lock();
        checker.on_notice(&notice);
        checker.tally.count("mergers: batches answered", notice.answers.is_some().into());
        checker.tally.count("mergers: advances", notice.advance.is_some().into());
    }

    fn pass_on(&mut self, id: LinkId, from: usize, frame: &[u8], sent: &mut Vec<u8>) {
        let (host, dice) = (self.links[&id].ends[from].host, self.dice.clone());
        let ways = self.troubles.iter().filter_map(|trouble| match *trouble {
            Trouble::Meddle(merger, way) if merger == host => Some(way),
            _ => None,
        });
        let way = dice.pick_from(ways).filter(|_| dice.one_in(3));
        let held = std::mem::take(&mut self.leg(id).held);
        let spoiled = way.and_then(|way| Some((way, self.meddle(way, id, from, frame)?)));
        if let Some((way, _)) = spoiled {
            tracing::info!(link = id, ?way, "meddled");
            self.checker.lock().tally.count(way.event(), 1);
        }
        sent.extend(spoiled.as_ref().map_or(frame, |(_, spoiled)| spoiled));
        sent.extend(held);
        let earlier = &mut self.seats.earlier[from];
        if earlier.len() == REMEMBERED {
            earlier.swap_remove(dice.below(REMEMBERED));
        }
        earlier.push(frame.to_vec());
    }

    /// What is sent in place of `frame`, or `None` if it cannot be spoiled in this way.
    fn meddle(&mut self, way: Meddling, id: LinkId, from: usize, frame: &[u8]) -> Option<Vec<u8>> {
        let (dice, mut sent) = (self.dice.clone(), frame.to_vec());
        match way {
            Meddling::Drop => sent.clear(),
            Meddling::Repeat => sent.extend(frame),
            Meddling::Reorder => self.leg(id).held = std::mem::take(&mut sent),
            Meddling::Alter => {
                *dice.pick_from(&mut sent[LENGTH_BYTES..])? ^= 1 << dice.below(8);
            }
            Meddling::Replay => {
                sent = [dice.pick_from(&self.seats.earlier[from])?, frame].concat();
            }
            Meddling::Misroute => {
                let host = self.links[&id].ends[from].host;
                let members = self.links.iter().filter_map(|(&other, link)| {
                    let is_here = link.ends[ACCEPTOR].host == host && !link.ends[ACCEPTOR].gone;
                    Some((other, link.tap.leg()?.member.filter(|_| is_here && other != id)?))
                });
                let (other, run) = dice.pick_from(members)?;
                if from == ACCEPTOR {
                    self.send(other, DIALER, Packet::Data(std::mem::take(&mut sent).into()));
                } else {
                    sent = relabel(frame, run)?;
                }
            }
        }
        Some(sent)
    }

    fn leg(&mut self, id: LinkId) -> &mut Leg {
        self.links.get_mut(&id).and_then(|link| link.tap.leg_mut()).expect("it is a merger's")
    }
}

/// The batch in `frame`, as that of the run `other`.
fn relabel(frame: &[u8], other: RunId) -> Option<Vec<u8>> {
    let Ok((FromMerger::Batch(run), sealed)) = decode(&frame[LENGTH_BYTES..]) else { return None };
    let mut head = Vec::new();
    encode_into(&mut head, &FromMerger::Batch(other)).ok().filter(|()| run != other)?;
    let length = (head.len() + sealed.len()) as u32;
    Some([&length.to_le_bytes()[..], &head, sealed].concat())
}
