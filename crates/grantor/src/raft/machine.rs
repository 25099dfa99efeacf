//! Applies committed entries, and passes their effects to whoever waits on this replica.

use std::io;
use std::sync::Arc;

use countdown_host::stalls::Stopwatch;
use countdown_model::Position;
use countdown_model::group::Roster;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use super::backlog::{Backlog, WorkCounts};
use super::log::{Log, load_state};
use super::{Entry, LogId, Snapshot, SnapshotFile, SnapshotMeta, StoredMembership, Types};
use crate::checks::applied::Applied;
use crate::digest::Digests;
use crate::discard::discard;
use crate::entry::Proposal;
use crate::office::Office;
use crate::state::{Head, State};
use crate::stats::Counters;

/// What an entry takes in the log beyond its contents, roughly.
const ENTRY_BYTES: usize = 64;

/// This replica's copy of the state, and all that applying an entry touches.
pub struct Core {
    pub state: RwLock<State>,
    /// Changed under the lock of `state`, so it is never behind what a reader saw there.
    pub position: watch::Sender<Position>,
    /// Replaced under the lock of `state` too.
    pub applied: Mutex<Arc<Applied>>,
    pub roster: watch::Sender<Roster>,
    /// The release that the ledger requires, and a position at which it did.
    pub required: watch::Sender<(Option<countdown_model::Release>, Position)>,
    pub backlog: Mutex<Backlog>,
    pub office: Office,
    pub counters: Arc<Counters>,
    pub digests: Digests,
    /// Why an entry could not be applied. openraft keeps only the text of such an error.
    pub unreadable: Mutex<Option<io::Error>>,
}

pub struct Machine {
    pub core: Arc<Core>,
    pub log: Log,
}

pub struct Builder {
    /// Taken by the work in the background, so that its pages are freed there.
    state: Option<State>,
    log: Log,
    counters: Arc<Counters>,
}

impl Core {
    /// Why Raft has stopped, given what it says itself.
    pub fn cause(&self, fatal: io::Error) -> io::Error {
        self.unreadable.lock().take().unwrap_or(fatal)
    }

    /// What checks need of the state. It never waits for an entry to be applied.
    pub fn applied(&self) -> Arc<Applied> {
        self.applied.lock().clone()
    }

    fn apply(&self, entry: &Entry) -> io::Result<()> {
        let position = entry.log_id.index;
        let proposal = if let EntryPayload::Normal(it) = &entry.payload { Some(it) } else { None };
        let _stopwatch = Stopwatch::start("applying an entry");
        let mut state = self.state.write();
        // The leader's answers need only the commit, so they do not wait for the work below.
        let copy = match proposal.and_then(Proposal::steps) {
            Some(steps) if state.ledger.is_next(steps) => self.office.on_commit(position, steps),
            _ => None,
        };
        self.digests.on_entry(entry, &state);
        let before = work_counts(&state);
        state.apply(entry).inspect_err(|error| {
            *self.unreadable.lock() =
                Some(io::Error::new(io::ErrorKind::Unsupported, error.to_string()));
        })?;
        let work = work_counts(&state).zip(before).map(|(now, then)| now.work_since(then));
        if let Some(copy) = copy {
            discard(std::mem::replace(&mut state.ledger, copy.into()));
        }
        if let Some(Proposal::Epoch { token, .. }) = proposal {
            self.office.on_epoch(*token, &state.ledger);
        }
        let may_publish = proposal.is_some_and(Proposal::may_publish);
        self.publish(&state, if may_publish { position } else { self.applied().published_at });
        drop(state);
        if matches!(entry.payload, EntryPayload::Membership(_)) {
            self.publish_roster();
        }
        let bytes = ENTRY_BYTES + proposal.map_or(0, Proposal::bytes);
        self.counters.entries.add(1);
        self.counters.log_bytes.add(bytes as u64);
        self.backlog.lock().add(bytes as u64, work.unwrap_or(0));
        Ok(())
    }

    /// Jumps to `state`. Nobody here learns what the entries in between did, so all start over.
    fn skip_to(&self, state: State) {
        let mut current = self.state.write();
        discard(std::mem::replace(&mut *current, state));
        self.publish(&current, current.position());
        drop(current);
        self.office.resign();
        self.office.attached.break_all();
        self.publish_roster();
        *self.backlog.lock() = Backlog::default();
        self.counters.snapshots_received.add(1);
    }

    fn publish(&self, state: &State, published_at: Position) {
        let applied = Applied::of(state, published_at);
        *self.applied.lock() = applied;
        let required = state.ledger.required_release();
        if self.required.borrow().0 != required {
            self.required.send_replace((required, state.position()));
        }
        self.position.send_replace(state.position());
    }

    fn publish_roster(&self) {
        self.roster.send_replace(self.state.read().head.roster());
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = SnapshotFile;
    type SnapshotBuilder = Builder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let head = &self.core.state.read().head;
        Ok((Some(head.applied), head.membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            // A long run of entries must not keep votes and appends from this thread.
            tokio::task::yield_now().await;
            self.core.apply(&entry)?;
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Builder {
        *self.core.backlog.lock() = Backlog::default();
        self.core.counters.snapshots_taken.add(1);
        let state = Some(self.core.state.read().clone());
        Builder { state, log: self.log.clone(), counters: self.core.counters.clone() }
    }

    async fn install_snapshot(&mut self, _: &SnapshotMeta, file: SnapshotFile) -> io::Result<()> {
        let state = load_state(&file).await?;
        self.log.install(&file).await?;
        self.core.skip_to(state);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        self.log.store.snapshot().map(describe).transpose()
    }
}

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = SnapshotFile;

    /// Raft would stop at an error. The log still has everything, so it is given the last snapshot again.
    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let state = self.state.take().ok_or_else(|| io::Error::other("it was built already"))?;
        let error = match save_if_it_loads(&self.log, state).await {
            Ok(snapshot) => return describe(snapshot),
            Err(error) => error,
        };
        self.log.store.check()?;
        self.counters.disk_failures.add(1);
        self.log.pause_after_failed_snapshot(&error).await;
        describe(self.log.store.snapshot().ok_or(error)?)
    }
}

/// A start replays the log with no check, so a state that a load would refuse is safe only there.
async fn save_if_it_loads(log: &Log, state: State) -> io::Result<SnapshotFile> {
    let check = move || match state.ledger.check_stored() {
        Ok(()) => Ok(state),
        Err(fault) => Err(io::Error::new(io::ErrorKind::InvalidData, fault)),
    };
    log.save_state(log.store.in_background(check).await?).await
}

/// `None` for a ledger of format 2, which a look would convert.
fn work_counts(state: &State) -> Option<WorkCounts> {
    state.ledger.is_upgraded().then(|| WorkCounts::of(&state.ledger))
}

/// A snapshot file as openraft wants it.
pub fn describe(file: SnapshotFile) -> io::Result<Snapshot> {
    Ok(Snapshot { meta: Head::decode(&file.info().meta)?.meta(), snapshot: file })
}

#[cfg(test)]
mod tests {
    use countdown_ledger::{Ledger, Request};
    use countdown_model::command::{Command, Issue, RequestId, Version};
    use countdown_model::following::NEWEST;
    use countdown_model::{DeviceId, GroupId, Hash, Name};
    use countdown_storage::SimDrive;

    use super::*;

    #[tokio::test]
    async fn a_snapshot_that_would_not_load_replaces_none_that_does() -> io::Result<()> {
        let (by, name) = (DeviceId([1; 32]), "a".parse::<Name>().unwrap());
        let mut sound = Ledger::found(GroupId([1; 16]), by, name.clone());
        let version = Version { root: Hash([1; 32]), files: 1, bytes: 1 };
        let issue = Issue { to: vec![name.clone()], reads: 9, scope: None, leaves: None };
        let commands = [
            Command::Publish { share: name.clone(), version },
            Command::GrantVersion { share: name.clone(), root: NEWEST, issue },
            Command::RevokeGrants { share: name, only: None },
        ];
        for (position, command) in (1..).zip(commands) {
            let id = RequestId { floor: 0, nonce: position };
            sound.command(&Request { position, at_unix_ms: 0, by, id, command }).unwrap();
        }
        let roster = Roster { group: sound.group(), members: Vec::new() };
        let mut state = State::genesis(&roster, sound.clone())?;
        let (log, _) = Log::open(SimDrive::new(1).mount()).await?;
        save_if_it_loads(&log, state.clone()).await?;

        // It forgets the version at which the revoked capability stopped, as a bug might make it.
        state.ledger = sound.rolled_back_to(3).into();
        state.head.applied = LogId::new_term_index(1, 9);
        assert!(save_if_it_loads(&log, state.clone()).await.is_err());
        let installed = log.store.snapshot().expect("the first is there");
        assert_eq!(load_state(&installed).await?.position(), 0);
        assert!(load_state(&log.save_state(state).await?).await.is_err(), "it would have loaded");
        Ok(())
    }
}
