//! What the leader has decided and not yet committed: entries on their way to the log, and the
//! notices that must wait for them.

use std::collections::{BTreeMap, HashMap, VecDeque};

use countdown_catalogue::pages::ANSWER_BYTES;
use countdown_ledger::{Step, Steps};
use countdown_model::limits::BATCH_LINES;
use countdown_model::refill::{Epoch, Notice, RunStatus, Stop, Stops, Terms, Update};
use countdown_model::{DeviceId, RunId, ShareId, encode_into};
use foldhash::fast::FixedState;

/// An entry is closed at this size, and a larger step travels alone.
const ENTRY_BYTES: usize = 256 << 10;

/// Notices to send, each with the device that it is for.
pub type Out = Vec<(DeviceId, Notice)>;

#[derive(Clone, Debug)]
pub struct Pending {
    epoch: Epoch,
    /// Uncommitted entries, oldest first. The first `taken` have gone to the log, and the last is
    /// still being filled.
    entries: VecDeque<Entry>,
    taken: usize,
    committed: u64,
    uncommitted_bytes: usize,
    /// The runs that have sent a batch in this epoch. No other can be reached.
    runs: HashMap<RunId, Recipient, FixedState>,
    /// Updates that need no commit, and leave at the end of the call that caused them.
    early: Vec<(RunId, Update)>,
    /// How many devices are known to be removed for good.
    removals: u64,
}

#[derive(Clone, Debug, Default)]
struct Entry {
    steps: Vec<u8>,
    stops: Stops,
    /// The shares that it gives a new version.
    published: Vec<ShareId>,
    bytes: usize,
    /// Some run is to be told of its commit.
    is_awaited: bool,
    /// Advances of later entries, from credit that this one adds.
    advances: Vec<Notice>,
    confirmations: BTreeMap<RunId, Confirmation>,
    /// Runs that the ledger does not have, with whoever spoke for them.
    ended: Vec<(DeviceId, RunId)>,
    removals: Option<u64>,
    /// Later entries that have no step, and need no commit of their own.
    stepless: Vec<Entry>,
}

/// What one run is told when an entry commits.
#[derive(Clone, Debug, Default)]
pub struct Confirmation {
    /// Its last batch in the entry.
    pub logged: u64,
    /// It gets a notice even if there is no update.
    pub confirm: bool,
    pub status: RunStatus,
    pub updates: Vec<Update>,
}

#[derive(Clone, Debug)]
struct Recipient {
    device: DeviceId,
    serial: u64,
    /// Its last batch that was taken in, and the last that has committed.
    heard: u64,
    logged: u64,
}

impl Pending {
    pub fn new(epoch: Epoch, removals: u64) -> Self {
        let (runs, early) = Default::default();
        let entries = [Entry::default()].into();
        Self { epoch, entries, taken: 0, committed: 0, uncommitted_bytes: 0, runs, early, removals }
    }

    /// The serial of the entry that is being filled.
    pub fn serial(&self) -> u64 {
        self.committed + self.entries.len() as u64
    }

    pub fn uncommitted_bytes(&self) -> usize {
        self.uncommitted_bytes
    }

    pub fn has_entry(&self) -> bool {
        self.entries[self.taken].bytes > 0
    }

    /// Whether anything but the books waits for the next entry.
    pub fn is_awaited(&self) -> bool {
        let next = &self.entries[self.taken];
        next.is_awaited || !next.ended.is_empty() || self.entries.len() > self.taken + 1
    }

    pub fn push(&mut self, step: &Step) {
        let steps = &mut self.open().steps;
        let start = steps.len();
        encode_into(steps, step).expect("a step encodes");
        let bytes = steps.len() - start;
        if start > 0 && steps.len() > ENTRY_BYTES {
            let steps = steps.split_off(start);
            self.entries.push_back(Entry { steps, ..Entry::default() });
        }
        self.count(bytes);
    }

    /// Notes a line that the step which was last pushed has stopped.
    pub fn name_in_header(&mut self, stop: Stop) {
        self.open().stops.add(stop);
    }

    /// The step which was last pushed has published a version of `share`.
    pub fn on_publication(&mut self, share: ShareId) {
        self.name_in_header(Stop::of_publication(share));
        self.open().published.push(share);
    }

    /// Whether the newest version of `share` has yet to commit.
    pub fn is_publishing(&self, share: ShareId) -> bool {
        self.entries.iter().any(|entry| entry.published.contains(&share))
    }

    /// Whether nothing waits for the open entry.
    pub fn is_blank(&self) -> bool {
        self.entries.back().is_some_and(|open| open.bytes == 0)
    }

    /// If the open entry has no step, lets its notices leave once all before it has committed. They
    /// then do not show that this leader is still in office.
    pub fn skip_if_stepless(&mut self, out: &mut Out) {
        if self.open().steps.is_empty() {
            let entry = std::mem::take(self.open());
            match self.entries.iter_mut().nth_back(1) {
                Some(previous) => previous.stepless.push(entry),
                None => self.release(entry, out),
            }
        }
    }

    /// Makes `run` known, with the last of its batches that an earlier leader logged. Says whether
    /// the batch `sequence` is newer than all before it.
    pub fn meet(&mut self, run: RunId, device: DeviceId, logged: u64, sequence: u64) -> bool {
        let known = Recipient { device, serial: 0, heard: logged, logged };
        let to = self.runs.entry(run).or_insert(known);
        let is_newer = sequence > to.heard;
        to.heard = to.heard.max(sequence);
        is_newer
    }

    /// Keeps a run that has yet to be told of its end, since an idle one would never ask.
    pub fn forget_unless(&mut self, exists: impl Fn(RunId) -> bool) {
        let is_owed = |run| self.entries.iter().any(|it| it.confirmations.contains_key(&run));
        self.runs.retain(|run, _| exists(*run) || is_owed(*run));
    }

    pub fn reaches(&self, device: DeviceId, run: RunId) -> bool {
        self.runs.get(&run).is_some_and(|to| to.device == device)
    }

    /// What `run` will be told once all that was decided so far is committed.
    pub fn after_commit(&mut self, run: RunId) -> &mut Confirmation {
        self.open().is_awaited = true;
        self.confirmation(run)
    }

    /// The open entry has the batch `sequence` of `run`, which any later notice tells it.
    pub fn note_logged(&mut self, run: RunId, sequence: u64) {
        self.confirmation(run).logged = sequence;
    }

    fn confirmation(&mut self, run: RunId) -> &mut Confirmation {
        self.count(size_of::<Update>());
        self.open().confirmations.entry(run).or_default()
    }

    /// Sends an advance once the uncommitted entry `serial` has committed.
    pub fn advance_after(&mut self, serial: u64, notice: Notice) {
        self.entries[(serial - self.committed - 1) as usize].advances.push(notice);
    }

    pub fn at_once(&mut self, run: RunId, update: Update) {
        self.early.push((run, update));
    }

    pub fn tell_ended(&mut self, device: DeviceId, run: RunId) {
        self.count(size_of::<(DeviceId, RunId)>());
        self.open().ended.push((device, run));
    }

    /// The ledger does not know which peers a removed device is connected to, so all are told.
    pub fn tell_removals(&mut self, removals: u64) {
        self.open().removals = Some(removals);
    }

    /// Sends `notice`, with the fields filled in that every notice has. Updates that do not fit it
    /// follow in further notices. The last says that the run's batches up to `logged` are committed.
    pub fn send(&mut self, mut notice: Notice, logged: u64, out: &mut Out) {
        let (run, epoch, removals) = (notice.run, self.epoch, self.removals);
        let Some(to) = self.runs.get_mut(&run) else { return };
        loop {
            let rest = notice.updates.split_off(fitting(&notice.updates));
            to.serial += 1;
            to.logged = if rest.is_empty() { to.logged.max(logged) } else { to.logged };
            let (serial, logged) = (to.serial, to.logged);
            out.push((to.device, Notice { epoch, serial, logged, removals, ..notice }));
            if rest.is_empty() {
                return;
            }
            notice = Notice { run, updates: rest, ..Notice::default() };
        }
    }

    /// Sends the updates that need no commit.
    pub fn flush(&mut self, out: &mut Out) {
        let mut early = std::mem::take(&mut self.early);
        early.sort_by_key(|(run, _)| *run);
        for of_run in early.chunk_by(|a, b| a.0 == b.0) {
            let updates = of_run.iter().map(|(_, update)| update.clone()).collect();
            self.send(Notice { run: of_run[0].0, updates, ..Notice::default() }, 0, out);
        }
    }

    pub fn take_entry(&mut self) -> Option<(Stops, Steps)> {
        self.has_entry().then_some(())?;
        let encoded = std::mem::take(&mut self.entries[self.taken].steps).into();
        let stops = std::mem::take(&mut self.entries[self.taken].stops);
        self.taken += 1;
        if self.taken == self.entries.len() {
            self.entries.push_back(Entry::default());
        }
        let serial = self.committed + self.taken as u64;
        Some((stops, Steps { epoch: self.epoch, serial, encoded }))
    }

    /// The oldest entry that was taken has committed. Returns its serial.
    pub fn on_commit(&mut self, out: &mut Out) -> u64 {
        self.taken = self.taken.checked_sub(1).expect("only an entry that was taken can commit");
        let entry = self.entries.pop_front().unwrap_or_default();
        self.release(entry, out);
        self.committed += 1;
        self.committed
    }

    /// Sends all that waited for `entry`.
    fn release(&mut self, entry: Entry, out: &mut Out) {
        let Entry { bytes, advances, mut confirmations, ended, removals, stepless, .. } = entry;
        self.uncommitted_bytes -= bytes;
        if let Some(removals) = removals {
            self.removals = removals;
            self.runs.keys().for_each(|run| confirmations.entry(*run).or_default().confirm = true);
        }
        advances.into_iter().for_each(|notice| self.send(notice, 0, out));
        for (run, Confirmation { logged, confirm, status, updates }) in confirmations {
            if confirm || status > RunStatus::Serving || !updates.is_empty() {
                self.send(Notice { run, status, updates, ..Notice::default() }, logged, out);
            } else {
                self.runs.entry(run).and_modify(|to| to.logged = to.logged.max(logged));
            }
        }
        let status = RunStatus::Ended;
        out.extend(
            ended.into_iter().map(|(to, run)| (to, Notice { run, status, ..<_>::default() })),
        );
        stepless.into_iter().for_each(|entry| self.release(entry, out));
    }

    fn open(&mut self) -> &mut Entry {
        self.entries.back_mut().expect("one entry is always open")
    }

    /// Anything that waits for the open entry makes it worth committing.
    fn count(&mut self, bytes: usize) {
        self.open().bytes += bytes;
        self.uncommitted_bytes += bytes;
    }
}

/// How many of `updates` one notice can carry. Only terms are large, and one set always fits.
fn fitting(updates: &[Update]) -> usize {
    let mut bytes = 0;
    let fits = |update: &&Update| {
        bytes +=
            update.terms.as_ref().map_or(0, |it| size_of::<Terms>() + it.scope.encoded_bytes());
        bytes <= ANSWER_BYTES
    };
    updates.iter().take(BATCH_LINES).take_while(fits).count().max(updates.len().min(1))
}
