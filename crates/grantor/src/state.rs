//! The replicated state: the ledger, and what a replica must know to carry on from it. No I/O.

use std::io;

use countdown_ledger::Ledger;
use countdown_ledger::format2::{self, Upgradable};
use countdown_model::command::Done;
use countdown_model::group::{Call, Roster, ToGrantor};
use countdown_model::refill::Notice;
use countdown_model::{DeviceId, GroupId, Hash, Position, Refusal};
use countdown_wire::decode;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use crate::entry::{self, Bundle, Order};
use crate::members::removals::{Removal, Removals};
use crate::raft::{self, Entry, LogId, Membership, SnapshotMeta, StoredMembership};

const FORMAT: u8 = 2;
/// A head in this format ends before [`Head::removals`].
const FORMAT_WITHOUT_REMOVALS: u8 = 1;

/// What the log comes to. Cheap to clone.
#[derive(Clone)]
pub struct State {
    pub head: Head,
    pub ledger: Upgradable,
}

/// The part of a [`State`] that is not the ledger.
#[derive(Clone, Serialize, Deserialize)]
pub struct Head {
    pub group: GroupId,
    /// A hash of the ledger that the group began with.
    pub origin: Hash,
    pub applied: LogId,
    pub membership: StoredMembership,
    order: Order,
    pub removals: Removals,
}

/// What applying an entry has for the devices.
#[derive(Default)]
pub struct Effects {
    pub notices: Vec<(DeviceId, Notice)>,
    pub bundles: Vec<Applied>,
    pub batches: u64,
    pub reports: u64,
}

/// A bundle that has had its turn.
pub struct Applied {
    pub lane: u64,
    pub serial: u64,
    /// One for each command in it, in order.
    pub results: Vec<Result<Done, Refusal>>,
}

impl State {
    /// The state that every member of a new group starts from, at position 0.
    pub fn genesis(roster: &Roster, ledger: Ledger) -> io::Result<Self> {
        let mut hasher = blake3::Hasher::new();
        ledger.write_to(&mut hasher)?;
        let members = roster.members.iter().map(|member| (member.device, member.address.clone()));
        let membership = Membership::from(members.collect::<std::collections::BTreeMap<_, _>>());
        let applied = LogId::new_term_index(0, 0);
        let head = Head {
            group: roster.group,
            origin: Hash(hasher.finalize().into()),
            applied,
            membership: StoredMembership::new(Some(applied), membership),
            order: Order::default(),
            removals: Removals::default(),
        };
        Ok(Self { head, ledger: ledger.into() })
    }

    pub fn position(&self) -> Position {
        self.head.applied.index
    }

    /// Applies the next entry. Fails if this release cannot read all of it, and then the state must
    /// not be carried on from.
    pub fn apply(&mut self, entry: &Entry) -> io::Result<Effects> {
        let mut effects = Effects::default();
        match &entry.payload {
            _ if let Some(removal) = Removal::in_entry(entry)? => {
                self.head.removals.record(removal)
            }
            EntryPayload::Blank => {}
            EntryPayload::Membership(membership) => {
                self.head.membership =
                    StoredMembership::new(Some(entry.log_id), membership.clone());
            }
            EntryPayload::Normal(proposal) => {
                let position = entry.log_id.index;
                for bundle in &proposal.bundles {
                    match proposal.format {
                        entry::FORMAT => self.apply_bundle(bundle, position, &mut effects)?,
                        format2::FORMAT => self.replay_bundle(bundle, position)?,
                        format => return Err(unknown_format("a log entry", format)),
                    }
                }
            }
        }
        self.head.applied = entry.log_id;
        Ok(effects)
    }

    /// Whoever waited for a bundle of the last release has gone, so it has no effects.
    fn replay_bundle(&mut self, bundle: &Bundle, position: Position) -> io::Result<()> {
        if self.head.order.admit(bundle, position) {
            for item in entry::items(&bundle.items) {
                let (by, frame) = item.ok_or_else(|| unreadable(position))?;
                self.ledger.replay(position, bundle.at_unix_ms, by, frame)?;
            }
        }
        Ok(())
    }

    fn apply_bundle(
        &mut self,
        bundle: &Bundle,
        position: Position,
        effects: &mut Effects,
    ) -> io::Result<()> {
        let ledger = self.ledger.upgrade();
        if !self.head.order.admit(bundle, position) {
            return Ok(());
        }
        let mut results = Vec::new();
        let out = &mut effects.notices;
        for item in entry::items(&bundle.items) {
            let (by, frame) = item.ok_or_else(|| unreadable(position))?;
            match entry::decode_frame(frame) {
                Ok(ToGrantor::Refill(batch)) => {
                    ledger.refill(by, &batch, out);
                    effects.batches += 1;
                    effects.reports += batch.reports.len() as u64;
                }
                Ok(ToGrantor::Call { call: Call::Command(request, command), .. }) => {
                    let at = bundle.at_unix_ms;
                    results.push(ledger.command(position, at, by, request, &command, out));
                }
                _ => return Err(unreadable(position)),
            }
        }
        effects.bundles.push(Applied { lane: bundle.lane, serial: bundle.serial, results });
        Ok(())
    }
}

impl Head {
    /// What a snapshot carries beside the ledger.
    pub fn encode(&self) -> io::Result<Vec<u8>> {
        postcard::to_extend(self, vec![FORMAT]).map_err(io::Error::other)
    }

    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        match decode(bytes)? {
            (FORMAT, head) => Ok(decode(head)?.0),
            // An empty map is one zero byte.
            (FORMAT_WITHOUT_REMOVALS, head) => Ok(decode(&[head, &[0]].concat())?.0),
            (format, _) => Err(unknown_format("a snapshot", format)),
        }
    }

    pub fn roster(&self) -> Roster {
        Roster { group: self.group, members: raft::voters(self.membership.membership()) }
    }

    pub fn meta(&self) -> SnapshotMeta {
        SnapshotMeta { last_log_id: Some(self.applied), last_membership: self.membership.clone() }
    }
}

fn unreadable(position: Position) -> io::Error {
    let why = format!(
        "this release cannot read a request in the log's entry {position}; run the same release on \
         every grantor"
    );
    io::Error::new(io::ErrorKind::Unsupported, why)
}

fn unknown_format(what: &str, format: u8) -> io::Error {
    let why = format!("{what} has format {format}, unknown to this release; upgrade Countdown");
    io::Error::new(io::ErrorKind::Unsupported, why)
}
