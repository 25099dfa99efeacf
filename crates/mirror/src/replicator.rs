//! Decides when a mirror works on which of its copies.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::{Client, CopyPace};
use countdown_content::{Library, Problem, Progress};
use countdown_host::probes;
use countdown_model::mirror::Appointment;
use countdown_model::{Backoff, Hash, Name, Refusal, ShareId};
use countdown_on_demand::OnDemand;
use countdown_wire::Home;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use crate::attempt::Attempt;
use crate::holding::LocalShare;
use crate::permits::Permits;
use crate::store::{Store, is_a_mirrors_own};
use crate::tended::{Ended, FIRST_RETRY, Memory, ROUND, Tended};
use crate::turns::{CopyTurns, Turns};
use crate::{ShareRecords, blocking, nudge, scrub};

/// The least time between two rounds, however many nudges come.
const MIN_PAUSE: Duration = Duration::from_millis(250);
/// How often a mirror looks in its own library for files that it has withdrawn.
const DAMAGE_POLL: Duration = Duration::from_secs(2);
/// Each read of a file that cannot be had again withdraws it anew, so repairs are spaced out.
const REPAIR_SPACING: Duration = Duration::from_secs(60);
/// How long an attempt keeps its place among the [starts](Turns::queue_start), so that no owner can hold them.
const START: Duration = Duration::from_secs(1);

/// Makes a device's library hold what the ledger says that it mirrors.
#[derive(Clone)]
pub struct Replicator {
    pub(crate) client: Client,
    pub(crate) library: Arc<Library>,
    pub(crate) home: Home,
    /// What answers this device's readers while a copy is under way.
    pub(crate) stand_in: Option<OnDemand>,
    pub(crate) permits: Permits,
    pub(crate) copying: CopyTurns,
    pub(crate) pace: Arc<CopyPace>,
    /// Why the last attempt at each copy failed, if it did.
    failures: Arc<Mutex<BTreeMap<Name, Refusal>>>,
    rereading: Arc<tokio::sync::Mutex<()>>,
}

/// How many files of an appointment a peer has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Holdings {
    pub held: u64,
    pub missing: u64,
}

/// What the tasks of all shares have in common.
#[derive(Clone)]
struct Common {
    turns: Turns,
    /// The appointments as they were last read.
    latest: watch::Receiver<Vec<Appointment>>,
}

impl Replicator {
    /// The replicator of the device whose home is `home`.
    pub fn new(client: Client, library: Arc<Library>, home: Home) -> Self {
        let (stand_in, permits, copying, pace, failures, rereading) = Default::default();
        Self { client, library, home, stand_in, permits, copying, pace, failures, rereading }
    }

    /// Has its copies share their bytes with the fetches that `stand_in` makes for readers.
    pub fn beside(self, stand_in: OnDemand) -> Self {
        Self { stand_in: Some(stand_in), ..self }
    }

    /// Has all its copies together take no more than so many bytes a second, if there is a `limit`.
    pub fn at_most(self, limit: Option<u64>) -> Self {
        Self { pace: Arc::new(CopyPace::new(limit)), ..self }
    }

    /// Why each copy that is behind could not be brought up to date.
    pub fn failures(&self) -> Vec<Refusal> {
        self.failures.lock().values().cloned().collect()
    }

    /// [`Library::problems`], one call at a time: it reads those files again, and their disk may hang.
    pub async fn withdrawn_files(&self) -> Option<Vec<Problem>> {
        let (library, alone) = (self.library.clone(), self.rereading.clone().lock_owned().await);
        blocking(move || (library.problems().ok(), alone).0).await
    }

    /// Keeps every copy whole and up to date, for ever. It looks at the ledger now, each time that
    /// `nudged` returns, when the library withdraws a file, and now and then.
    pub async fn run(&self, nudged: impl AsyncFn()) {
        let (appointments, to_scrub) = watch::channel(Vec::new());
        let device = (&self.client, &self.home, &self.library);
        let scrub = scrub::run(device, &self.copying, to_scrub, || self.random());
        tokio::join!(self.follow(&appointments, nudged), scrub);
    }

    /// From now on, serves files of `share` from `folder` wherever their hashes match, and never
    /// writes there. If this device is appointed already, checks the folder at once. A folder that
    /// `is_in_place` may be the very one that is shared.
    pub async fn adopt(
        &self,
        share: &Name,
        folder: PathBuf,
        is_in_place: bool,
        progress: impl Fn(Progress) + Send + Sync + 'static,
    ) -> Result<Option<Holdings>, Refusal> {
        if is_a_mirrors_own(&self.home, &folder) {
            return Err(Refusal::BadInput(format!(
                "`{}` is among a mirror's own copies, which it changes and deletes; \
                 adopt a folder that `countdown mirror export` has written",
                folder.display()
            )));
        }
        self.record_share(share).await?;
        Store(&self.home).set_adopted_apart(share, !is_in_place)?;
        Store(&self.home).set_adopted(share, Some(folder.clone()))?;
        Store(&self.home).follow_adopted(share, &folder)?;
        let appointments = self.client.appointments().await?;
        let Some(appointment) = appointments.iter().find(|one| one.share == *share) else {
            return Ok(None);
        };
        let adopted =
            Attempt::new(self, appointment, Memory::default()).adopt(folder, progress).await?;
        // A peer that is not serving fetches the rest when it starts.
        let _ = nudge(&self.client, appointment).await;
        Ok(Some(Holdings { held: adopted.files, missing: adopted.missing.len() as u64 }))
    }

    /// Returns the share's creator.
    pub(crate) async fn record_share(&self, name: &Name) -> Result<Name, Refusal> {
        let share = self.client.share(name.clone()).await?;
        let records = ShareRecords::new(&self.home);
        records.record(&self.client, name, share.id, &share.creator).await?;
        records.follow_group(name).await?;
        records.begin_store(name).await.map(|()| share.creator)
    }

    /// Starts a task for each copy that needs one. It waits for none, so no share holds up another.
    async fn follow(&self, latest: &watch::Sender<Vec<Appointment>>, nudged: impl AsyncFn()) {
        let (mut copies, mut tasks) = (BTreeMap::<Name, Tended>::new(), JoinSet::new());
        let common = Common { turns: Turns::new(), latest: latest.subscribe() };
        let mut backoff = Backoff::new(FIRST_RETRY, ROUND);
        // What a look for damage finds may be out of date for a copy whose task has ended since it began.
        let (mut damage, mut ended_since, mut next_damage) =
            (None, BTreeSet::new(), Instant::now());
        loop {
            let looked = Instant::now();
            let pause = match self.client.appointments().await {
                Ok(appointments) => {
                    backoff.reset();
                    self.start_tasks(&appointments, &mut copies, &mut tasks, &common).await;
                    latest.send_replace(appointments);
                    // Spread out, so that peers that started together do not ask together.
                    ROUND + Duration::from_millis(self.random() % 30_000)
                }
                Err(refusal) => {
                    tracing::warn!("cannot look for shares to mirror: {refusal}");
                    copies.values_mut().for_each(Tended::stop_waiting);
                    backoff.next_jittered(self.random())
                }
            };
            let began = Instant::now();
            let retries = copies.values().filter_map(|it| it.retry(looked));
            let mut next = retries.fold(began + pause, Ord::min);
            // Thousands of tasks may end in a round, so the end of one costs no look at the others.
            loop {
                tokio::select! {
                    biased;
                    Some(ended) = tasks.join_next() => {
                        let (share, ended) = ended.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
                        ended_since.insert(share.clone());
                        let copy = copies.entry(share).or_default();
                        if !copy.end(ended, Instant::now(), self.random()) {
                            next = copy.retry(looked).map_or(next, |it| it.min(next));
                            continue;
                        }
                    }
                    () = nudged() => copies.values_mut().for_each(Tended::stop_waiting),
                    () = sleep_until(next_damage), if damage.is_none() && !copies.is_empty() => {
                        ended_since.clear();
                        damage = Some(Box::pin(self.withdrawn_files()));
                        continue;
                    }
                    Some(withdrawn) = OptionFuture::from(damage.as_mut()) => {
                        let others = copies.iter_mut().filter(|it| !ended_since.contains(it.0));
                        let is_any = self.note_damage(others, &withdrawn.unwrap_or_default());
                        let rest = if is_any { REPAIR_SPACING } else { DAMAGE_POLL };
                        (damage, next_damage) = (None, Instant::now() + rest);
                        if !is_any {
                            continue;
                        }
                    }
                    () = sleep_until(next) => {}
                }
                break;
            }
            sleep_until(began + MIN_PAUSE).await;
        }
    }

    async fn start_tasks(
        &self,
        appointments: &[Appointment],
        copies: &mut BTreeMap<Name, Tended>,
        tasks: &mut JoinSet<(Name, Ended)>,
        common: &Common,
    ) {
        // Without that version, the library could not even withdraw a file.
        let complete = appointments.iter().filter(|it| it.is_complete());
        let mut lost = BTreeMap::from_iter(complete.map(|it| (it.share_id, it.newest.root)));
        let library = self.library.clone();
        let lost = blocking(move || {
            lost.retain(|share, root| library.catalog(*share, *root).is_err());
            lost
        });
        let lost = lost.await;
        for appointment in appointments {
            let copy = copies.entry(appointment.share.clone()).or_default();
            if lost.contains_key(&appointment.share_id) {
                copy.note_damage();
            }
            let must_queue = !appointment.is_complete() && !copy.is_news(appointment);
            if let Some(memory) = copy.start(appointment, Instant::now()) {
                let (own, appointment, common) =
                    (self.clone(), appointment.clone(), common.clone());
                match must_queue {
                    true => tasks.spawn(own.queue_and_tend(appointment, memory, common)),
                    false => tasks.spawn(own.tend(appointment, memory, common)),
                };
            }
        }
        let mirrored: BTreeSet<_> = appointments.iter().map(|it| &it.share).collect();
        copies.retain(|share, copy| copy.is_busy() || mirrored.contains(share));
        self.failures.lock().retain(|share, _| mirrored.contains(share));
    }

    async fn queue_and_tend(
        self,
        appointment: Appointment,
        memory: Memory,
        mut common: Common,
    ) -> (Name, Ended) {
        let is_news = |all: &Vec<Appointment>| {
            let own = latest_of(&appointment, all);
            own.is_some_and(|it| (it.target, it.asked) != (appointment.target, appointment.asked))
        };
        let place = tokio::select! {
            biased;
            place = common.turns.queue_start() => place,
            _ = common.latest.wait_for(is_news) => {
                return (appointment.share.clone(), Attempt::new(&self, &appointment, memory).ended(false));
            }
        };
        let mut work = Box::pin(self.tend(appointment, memory, common));
        if let Ok(ended) = timeout(START, &mut work).await {
            return ended;
        }
        drop(place);
        work.await
    }

    /// Makes one attempt at a copy.
    async fn tend(
        self,
        appointment: Appointment,
        memory: Memory,
        mut common: Common,
    ) -> (Name, Ended) {
        let (share, version) = (appointment.share.clone(), appointment.newest.root);
        let has_moved_on = |all: &Vec<Appointment>| {
            latest_of(&appointment, all)
                .is_some_and(|it| it.target.revision > appointment.target.revision)
        };
        let copying = self.copying.of(appointment.share_id);
        let attempt = Attempt::new(&self, &appointment, memory).counting_in(&copying.bytes_done);
        let mut check = match appointment.is_complete() {
            true => tokio::select! {
                biased;
                place = common.turns.queue_check() => place,
                _ = common.latest.wait_for(has_moved_on) => return (share, attempt.ended(false)),
            },
            false => None,
        };
        let mut turn = Some(common.turns.take(&appointment.sponsor).await);
        // The copies on other disks go on. An owner with a limit has all its stores counted for each copy.
        let make_way = || {
            check = None;
            if appointment.sponsor.bytes.is_none() {
                turn = None;
            }
        };
        let store = Store(&self.home).place_of(&share);
        let mut latest = common.latest.clone();
        let moved_on = async { drop(latest.wait_for(has_moved_on).await) };
        // Somebody waits for that request, and the ledger ignores reports from before it. A new version
        // is no such request, or a busy share would never be verified.
        let is_asked_anew =
            |it: &Appointment| it.share == share && it.must_verify && it.asked > appointment.asked;
        let work = async {
            let _alone = copying.take().await;
            tokio::select! {
                biased;
                result = attempt.run(moved_on) => Some(result),
                _ = common.latest.wait_for(|all| all.iter().any(is_asked_anew)) => None,
            }
        };
        let Some(result) = probes::beside(&store, make_way, Box::pin(work)).await else {
            return (share, attempt.ended(false));
        };
        match &result {
            Ok(()) => self.failures.lock().remove(&share),
            Err(refusal) => self.failures.lock().insert(share.clone(), refusal.clone()),
        };
        match &result {
            Ok(()) => tracing::info!(%share, %version, "mirrored"),
            Err(refusal) => tracing::warn!(%share, %version, "cannot mirror yet: {refusal}"),
        }
        (share, attempt.ended(result.is_ok()))
    }

    /// This device's appointment to a share that has not ended, also if it is the publisher.
    pub(crate) async fn own_appointment(&self, share: &Name) -> Result<Appointment, Refusal> {
        let (all, device) = (
            self.client.mirrors_and_publisher(share.clone()).await?,
            self.client.group().network().device(),
        );
        let own =
            all.into_iter().find(|it| it.endpoint.as_ref().is_some_and(|at| at.device == device));
        own.filter(|it| !it.ended).ok_or(Refusal::NotHere)
    }

    /// Whether the library has a record of the version, whatever files it lacks.
    pub(crate) async fn has_version(&self, share: ShareId, root: Hash) -> bool {
        let library = self.library.clone();
        blocking(move || library.catalog(share, root).is_ok()).await
    }

    pub(crate) fn local_share(&self, name: &Name, id: ShareId) -> LocalShare {
        LocalShare {
            home: self.home.clone(),
            library: self.library.clone(),
            name: name.clone(),
            id,
        }
    }

    fn random(&self) -> u64 {
        self.client.group().network().random()
    }

    /// Marks the idle copies that have `withdrawn` files or new losses. False if there are none.
    fn note_damage<'a>(
        &self,
        copies: impl Iterator<Item = (&'a Name, &'a mut Tended)>,
        withdrawn: &[Problem],
    ) -> bool {
        let withdrawn = BTreeSet::from_iter(withdrawn.iter().map(|it| &it.share));
        let mut is_any = false;
        for (share, copy) in copies {
            let Some(known) = copy.losses() else { continue };
            if withdrawn.contains(share) || self.library.losses(share) != known {
                copy.note_damage();
                is_any = true;
            }
        }
        is_any
    }
}

/// They are in the order of their shares' numbers, and thousands of tasks may be asking.
fn latest_of<'a>(earlier: &Appointment, all: &'a [Appointment]) -> Option<&'a Appointment> {
    all.get(all.binary_search_by_key(&earlier.share_id, |it| it.share_id).ok()?)
}
