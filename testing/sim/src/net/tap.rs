//! Reads frames as they are written: to tell the checker what peers serve, and to repeat or spoil some.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use countdown_model::command::Command;
use countdown_model::group::{Call, FromGrantor, Hello, ToGrantor};
use countdown_model::read::{FromPeer, Operation, ToPeer};
use countdown_model::{CapId, DeviceId};
use countdown_wire::decode;

use super::merging::Leg;
use super::{ACCEPTOR, DIALER, Kind, LinkId, PeerRun, Trouble, Wires};

pub const LENGTH_BYTES: usize = 4;
/// How many of a connection's frames are kept for repeating, and how many of a kind for the liar.
pub const REMEMBERED: usize = 8;

pub struct Tap {
    /// The process that accepted the connection.
    pub run: PeerRun,
    protocol: Protocol,
}

/// The latest refills, starts of runs, checks and other calls, apart, so that none crowds the others out.
#[derive(Default)]
pub struct Overheard(pub [VecDeque<Vec<u8>>; 4]);

enum Protocol {
    Reads {
        /// With the version, if the request named one.
        asked: BTreeMap<u64, (CapId, Option<u64>, Operation)>,
        unflushed: Vec<CapId>,
        /// The dialer, if that is a peer, and so reads only to fetch what it lacks.
        mirror: Option<DeviceId>,
    },
    /// A device has dialled a grantor, and not yet said why.
    Greeting,
    /// With earlier frames from each end.
    Device([Vec<Vec<u8>>; 2]),
    /// From a member to its merger, or from a merger to the leader.
    Merging(Leg),
    /// Between grantors, or from a holder to the liar.
    Ignored,
}

impl Protocol {
    fn reads(mirror: Option<DeviceId>) -> Self {
        Self::Reads { asked: BTreeMap::new(), unflushed: Vec::new(), mirror }
    }
}

impl Tap {
    pub fn between(dialer: Kind, acceptor: Kind) -> Self {
        let protocol = match (dialer, acceptor) {
            #[cfg(test)]
            (Kind::Unwatched, _) => Protocol::Ignored,
            (Kind::Peer, Kind::Peer) => Protocol::Merging(Leg::new(ACCEPTOR)),
            (_, Kind::Peer) => Protocol::reads(None),
            (Kind::Grantor, _) | (_, Kind::Liar) => Protocol::Ignored,
            _ => Protocol::Greeting,
        };
        Self { run: (0, 0), protocol }
    }

    pub fn leg(&self) -> Option<&Leg> {
        if let Protocol::Merging(leg) = &self.protocol { Some(leg) } else { None }
    }

    pub fn leg_mut(&mut self) -> Option<&mut Leg> {
        if let Protocol::Merging(leg) = &mut self.protocol { Some(leg) } else { None }
    }
}

impl Overheard {
    fn add(&mut self, message: &[u8]) {
        let kept = &mut self.0[match decode(message) {
            Ok((ToGrantor::Refill(_), _)) => 0,
            Ok((ToGrantor::Call { call: Call::Command(_, Command::StartRunOf { .. }), .. }, _)) => {
                1
            }
            Ok((ToGrantor::Check(_), _)) => 2,
            _ => 3,
        }];
        if kept.len() == REMEMBERED {
            kept.pop_front();
        }
        kept.push_back(message.to_vec());
    }
}

impl Wires {
    /// Returns what is sent in place of `written`.
    pub(super) fn tap_write(&mut self, id: LinkId, from: usize, written: &[u8]) -> Bytes {
        let mut sent = written.to_vec();
        let Some(link) = self.links.get_mut(&id) else { return sent.into() };
        let dialer = &self.hosts[link.ends[DIALER].host];
        if link.tap.leg().is_some_and(Leg::awaits_member)
            && let Some((_, first)) = frames(written).next()
            && !matches!(decode(&first[LENGTH_BYTES..]), Ok((ToPeer::Merge { .. }, _)))
        {
            link.tap.protocol = Protocol::reads(Some(dialer.device));
        }
        if link.tap.leg().is_some() {
            return self.tap_leg(id, from, written).into();
        }
        let suffers = |trouble| self.troubles.contains(&trouble) && self.dice.one_in(3);
        let (host, mut checker) = (link.ends[from].host, self.checker.lock());
        let liar_dialled = dialer.kind == Kind::Liar;
        for (end, frame) in frames(written) {
            let message = &frame[LENGTH_BYTES..];
            if let Protocol::Device(_) = link.tap.protocol {
                if from == DIALER && !liar_dialled {
                    self.overheard.add(message);
                    if let Ok((ToGrantor::Refill(batch), _)) = decode(message) {
                        checker.on_batch((host, dialer.run), &batch);
                    }
                } else if from != DIALER {
                    match decode(message) {
                        Ok((FromGrantor::Reply { position, .. }, _)) => {
                            checker.position = checker.position.max(position);
                        }
                        Ok((FromGrantor::Notice { notice, .. }, _)) if !liar_dialled => {
                            checker.leader = host;
                            checker.on_notice(&notice);
                        }
                        Ok((FromGrantor::Checked(answer), _)) => {
                            checker.on_checked(&answer, liar_dialled);
                        }
                        Ok((FromGrantor::Seat(seat), _)) => self.seats.add(&seat),
                        _ => {}
                    }
                }
            }
            match &mut link.tap.protocol {
                Protocol::Reads { asked, mirror, .. } if from == DIALER => {
                    let (request, cap, version) = match decode(message) {
                        Ok((ToPeer::Request { id, cap, operation }, _)) => {
                            (Some((id, operation)), cap, None)
                        }
                        Ok((ToPeer::RequestIn { id, cap, operation, version }, _)) => {
                            (Some((id, operation)), cap, Some(version))
                        }
                        Ok((ToPeer::Announce { cap, .. } | ToPeer::Depots { cap, .. }, _)) => {
                            (None, cap, None)
                        }
                        _ => continue,
                    };
                    if mirror.is_none() {
                        checker.requests(cap, link.tap.run).on_sent(request.is_some().into());
                    }
                    asked.extend(request.map(|(id, it)| (id, (cap, version, it))));
                }
                Protocol::Reads { asked, unflushed, mirror } => {
                    let Ok((
                        reply @ (FromPeer::Served { id, .. } | FromPeer::Fetched { id, .. }),
                        body,
                    )) = decode(message)
                    else {
                        continue;
                    };
                    let (cap, version, operation) =
                        asked.remove(&id).expect("a peer serves a request at most once");
                    let is_free = checker.shown.on_reply(link.ends[DIALER].host, &operation, body);
                    let is_free = is_free.map_err(|why| checker.record(Err(why))).unwrap_or(false);
                    if liar_dialled {
                        checker.record(Err(format!("{cap} was served to another than its holder")));
                    }
                    if matches!(reply, FromPeer::Fetched { .. }) {
                        checker.tally.count("caches: misses served", 1);
                    }
                    if mirror.is_some() {
                        checker.on_fetch_begun(cap, version);
                    } else {
                        checker.requests(cap, link.tap.run).on_served();
                        // A page that the holder has already is proven anew for no unit.
                        if !is_free {
                            checker.on_reply_begun(cap);
                        }
                        version.into_iter().for_each(|number| checker.on_served_in(cap, number));
                    }
                    unflushed.extend((!is_free).then_some(cap));
                    if suffers(Trouble::Lie(host)) {
                        sent[end - 1 - self.dice.below(body.len())] ^= 1 << self.dice.below(8);
                        checker.tally.count("replies spoiled", 1);
                        if mirror.is_some() {
                            checker.tally.count("caches: fetches spoiled", 1);
                        }
                    }
                }
                protocol @ Protocol::Greeting => {
                    *protocol = match decode(message) {
                        Ok((Hello::Device { .. }, _)) => Protocol::Device(Default::default()),
                        Ok((Hello::Merger { .. }, _)) if !liar_dialled => {
                            Protocol::Merging(Leg::new(DIALER))
                        }
                        _ => Protocol::Ignored,
                    }
                }
                Protocol::Device(earlier) if repeatable(id, from, message) => {
                    if from == DIALER && ends_run(message) {
                        checker.on_run_ended((host, self.hosts[host].run));
                    }
                    let earlier = &mut earlier[from];
                    if earlier.len() == REMEMBERED {
                        earlier.swap_remove(self.dice.below(REMEMBERED));
                    }
                    earlier.push(frame.to_vec());
                    if suffers(Trouble::Repeat) {
                        sent.extend(&earlier[self.dice.below(earlier.len())]);
                        checker.tally.count("frames repeated", 1);
                    }
                }
                Protocol::Device(_) | Protocol::Merging(_) | Protocol::Ignored => {}
            }
        }
        sent.into()
    }

    /// The peer has handed the last byte of its replies to the network.
    pub(super) fn tap_flush(&mut self, id: LinkId) {
        let protocol = self.links.get_mut(&id).map(|link| &mut link.tap.protocol);
        if let Some(Protocol::Reads { unflushed, mirror, .. }) = protocol {
            let mut checker = self.checker.lock();
            unflushed.drain(..).for_each(|cap| match mirror {
                Some(mirror) => checker.on_fetch_left(cap, *mirror),
                None => checker.on_reply_left(cap),
            });
        }
    }
}

/// Logs the message too.
fn repeatable(link: LinkId, from: usize, message: &[u8]) -> bool {
    if from == DIALER {
        let message = decode(message).ok().map(|(message, _)| message);
        tracing::debug!(link, ?message);
        matches!(
            message,
            Some(
                ToGrantor::Refill(_)
                    | ToGrantor::Check(_)
                    | ToGrantor::Call { call: Call::Command(..), .. }
            )
        )
    } else {
        let message = decode(message).ok().map(|(message, _)| message);
        tracing::debug!(link, ?message);
        matches!(
            message,
            Some(FromGrantor::Notice { .. } | FromGrantor::Named { .. } | FromGrantor::Checked(_))
        )
    }
}

/// A run that says this has stopped serving and gives up what it has not settled, though its
/// process lives a little longer.
fn ends_run(message: &[u8]) -> bool {
    let Ok((ToGrantor::Call { call, .. }, _)) = decode(message) else { return false };
    matches!(call, Call::Command(_, Command::EndRun { .. }))
}

/// Each frame, length included, and where it ends.
pub fn frames(bytes: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = end;
        end += LENGTH_BYTES + u32::from_le_bytes(*bytes[start..].first_chunk()?) as usize;
        Some((end, &bytes[start..end]))
    })
}
