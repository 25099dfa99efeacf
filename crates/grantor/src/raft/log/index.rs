//! What is known of the log's entries without reading them. No I/O.

use std::collections::BTreeMap;

use countdown_model::Position;
use openraft::EntryPayload;

use crate::checks::rule::StopIndex;
use crate::entry::Proposal;
use crate::introductions::{Introduction, Introductions};
use crate::raft::{Entry, LogId, Membership};
use crate::removals::{Removal, Removals};
use crate::state::Head;

#[derive(Default)]
pub struct Index {
    pub purged: Option<LogId>,
    /// The position at which each term's entries start.
    terms: BTreeMap<Position, u64>,
    memberships: BTreeMap<Position, Membership>,
    removals: BTreeMap<Position, Removal>,
    introductions: BTreeMap<Position, Introduction>,
    pub stops: StopIndex,
    pub end: Position,
}

/// What the snapshot and the entries say about the group's members, at one instant.
#[derive(Default)]
pub struct MemberHistory {
    /// `None` if the disk is empty.
    pub last: Option<LogId>,
    /// The snapshot's, and then each later one, committed or not.
    pub memberships: Vec<Membership>,
    /// False also where that is not known.
    pub latest_is_committed: bool,
    /// These two are committed or not.
    pub removals: Removals,
    pub introductions: Introductions,
}

impl Index {
    pub fn push(&mut self, entry: &Entry) {
        let LogId { leader_id, index: position } = entry.log_id;
        if self.terms.last_key_value().is_none_or(|(_, term)| *term != leader_id.term) {
            self.terms.insert(position, leader_id.term);
        }
        if let EntryPayload::Membership(membership) = &entry.payload {
            self.memberships.insert(position, membership.clone());
            self.stops.add_membership(position);
        }
        if let EntryPayload::Normal(Proposal::Stopping(stops, _)) = &entry.payload {
            self.stops.add_stops(position, stops.clone());
        }
        if let EntryPayload::Normal(Proposal::Removal(removal)) = &entry.payload {
            self.removals.insert(position, removal.clone());
        }
        if let EntryPayload::Normal(Proposal::Introduction(introduction)) = &entry.payload {
            self.introductions.insert(position, introduction.clone());
        }
        self.end = position + 1;
    }

    pub fn id_at(&self, position: Position) -> Option<LogId> {
        if let Some(purged) = self.purged.filter(|purged| position <= purged.index) {
            return (position == purged.index).then_some(purged);
        }
        let (_, &term) = self.terms.range(..=position).next_back()?;
        (position < self.end).then(|| LogId::new_term_index(term, position))
    }

    /// Forgets the entries at `from` and after.
    pub fn truncate(&mut self, from: Position) {
        self.terms.split_off(&from);
        self.memberships.split_off(&from);
        self.removals.split_off(&from);
        self.introductions.split_off(&from);
        self.stops.truncate(from);
        self.end = self.end.min(from);
    }

    /// Forgets the entries up to and including `through`, which may be past the last.
    pub fn purge(&mut self, through: LogId) {
        let next = through.index + 1;
        let first = self.id_at(next).map(|first| (next, first.leader_id.term));
        self.terms = self.terms.split_off(&next);
        self.terms.extend(first);
        self.memberships = self.memberships.split_off(&next);
        self.removals = self.removals.split_off(&next);
        self.introductions = self.introductions.split_off(&next);
        self.stops.forget_through(through.index);
        (self.purged, self.end) = (Some(through), self.end.max(next));
    }

    /// `head` is the snapshot's.
    pub fn member_history(&self, head: Head, committed: Option<LogId>) -> MemberHistory {
        let Head { applied, membership, mut removals, mut introductions, .. } = head;
        // A snapshot that was just installed may be ahead of the entries, or at odds with them.
        let end = if self.id_at(applied.index) == Some(applied) { self.end } else { 0 };
        let after = applied.index + 1..end.max(applied.index + 1);
        let logged = self.memberships.range(after.clone());
        let committed = committed.filter(|id| self.id_at(id.index) == Some(*id));
        let latest = logged.clone().next_back().map(|(position, _)| *position);
        let mut memberships = vec![membership.membership().clone()];
        memberships.extend(logged.map(|(_, membership)| membership.clone()));
        self.removals.range(after.clone()).for_each(|(_, it)| removals.record(it.clone()));
        self.introductions
            .range(after.clone())
            .for_each(|(_, it)| introductions.record(it.clone()));
        MemberHistory {
            last: Some(after.last().and_then(|last| self.id_at(last)).unwrap_or(applied)),
            memberships,
            latest_is_committed: latest <= committed.map(|id| id.index),
            removals,
            introductions,
        }
    }
}
