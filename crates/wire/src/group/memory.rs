//! What a link has learned of its group, and keeps for the next process.

use std::sync::Arc;
use std::time::Duration;

use countdown_link::Distances;
use countdown_model::group::{FromGrantor, Roster};
use countdown_model::{DeviceId, Position, Refusal};
use tokio::time::Instant;

use super::shared::Shared;

const KEEP_SEEN_EVERY: Duration = Duration::from_secs(1);

pub struct Memory {
    shared: Arc<Shared>,
    /// The position at which the roster was last given.
    roster_at: Position,
    /// Likewise for the required release.
    required_at: Position,
    /// The roster has changed since this was last cleared.
    pub roster_is_new: bool,
    /// The highest position that is known to be committed.
    pub seen: Position,
    /// The last that was stored, and when.
    seen_kept: (Position, Instant),
    /// The first link's roster, as last taken over.
    inherited: Option<Roster>,
}

impl Memory {
    pub fn new(shared: Arc<Shared>) -> Self {
        let seen = shared.seen_at_start;
        Self {
            shared,
            roster_at: seen,
            required_at: 0,
            roster_is_new: true,
            seen,
            seen_kept: (seen, Instant::now()),
            inherited: None,
        }
    }

    /// Keeps what `message` tells. That comes before any caller hears of it, since the process may
    /// exit at once, and no later one in this home may start from an earlier position.
    pub fn on_message(&mut self, message: &FromGrantor) {
        match message {
            FromGrantor::Welcome { roster, position, .. } => self.learn(roster.clone(), *position),
            FromGrantor::Named { cap, named, position, .. } => {
                self.saw(*position, true);
                self.shared.followed.on_named(*cap, *named);
            }
            FromGrantor::Reply { result, .. }
                if result.as_ref().is_err_and(Refusal::is_undecided) => {}
            FromGrantor::Reply { position, .. } => self.saw(*position, true),
            &FromGrantor::Required { release, position } if position >= self.required_at => {
                self.required_at = position;
                self.shared.required.send_replace(Some(release));
            }
            FromGrantor::Notice { position, .. } => self.saw(*position, false),
            _ => {}
        }
    }

    /// A grantor has given the roster as of `position`.
    pub fn learn(&mut self, roster: Roster, position: Position) {
        let mut known = self.shared.roster.lock();
        if position >= self.roster_at && roster.group == known.group && !roster.members.is_empty() {
            self.roster_at = position;
            if roster != *known {
                let kept = self.shared.store.as_ref().map(|store| store.keep_roster(&roster));
                if let Some(Err(error)) = kept {
                    tracing::warn!(%error, "cannot store the group's new members");
                }
                (*known, self.roster_is_new) = (roster, true);
            }
        }
        self.seen = self.seen.max(position);
    }

    /// Takes over each change of the first link's roster, if this is a second link.
    pub fn follow_first_link(&mut self) {
        let Some(first) = &self.shared.first else { return };
        let roster = first.roster.lock();
        if self.inherited.as_ref() != Some(&roster) {
            *self.shared.roster.lock() = roster.clone();
            (self.inherited, self.roster_is_new) = (Some(roster.clone()), true);
        }
    }

    /// Another process in this home may know of grantors that this one never heard of.
    pub fn add_kept_members(&mut self) {
        let mut known = self.shared.roster.lock();
        let kept = self.shared.store.as_ref().and_then(|store| store.kept_roster());
        for member in
            kept.filter(|kept| kept.group == known.group).into_iter().flat_map(|it| it.members)
        {
            if known.members.iter().all(|known| known.device != member.device) {
                known.members.push(member);
                self.roster_is_new = true;
            }
        }
    }

    /// The log is committed up to `position`. That is stored if it `must_keep`, and else now and then.
    pub fn saw(&mut self, position: Position, must_keep: bool) {
        let now = Instant::now();
        self.seen = self.seen.max(position);
        let (kept, kept_at) = self.seen_kept;
        let keep = self.seen > kept && (must_keep || now >= kept_at + KEEP_SEEN_EVERY);
        let Some(store) = self.shared.store.as_ref().filter(|_| keep) else { return };
        self.seen_kept = (self.seen, now);
        let group = self.shared.roster.lock().group;
        if let Err(error) = store.keep_seen(group, self.seen) {
            tracing::debug!(%error, "cannot store the group's position");
        }
    }

    pub fn on_distances(&self, distances: &Distances) {
        let old = std::mem::replace(&mut *self.shared.distances.lock(), distances.clone());
        if old != *distances
            && let Some(Err(error)) =
                self.shared.store.as_ref().map(|it| it.keep_distances(distances))
        {
            tracing::debug!(%error, "cannot store the grantors' distances");
        }
    }

    pub fn on_leader(&self, leader: DeviceId) {
        if self.shared.leader.lock().replace(leader) != Some(leader)
            && let Some(Err(error)) = self.shared.store.as_ref().map(|it| it.keep_leader(leader))
        {
            tracing::debug!(%error, "cannot store who leads");
        }
    }
}
