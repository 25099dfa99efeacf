//! Delivering files under a write capability. See [`countdown_model::delivery`].

mod comparing;
mod conversation;
mod edits;
mod plan;
mod putting;
mod reading;
mod sources;
mod submission;
mod task;
mod waiting;

use std::path::Path;

use countdown_copies::Fetched;
use countdown_model::command::{Command, Done, Issue};
use countdown_model::delivery::{self, FromReceiver, Replace, Spelled, ToReceiver};
use countdown_model::query::CapState;
use countdown_model::query::{Answer, Breadth, Mirror, Page, Query, Routes};
use countdown_model::refill::Terms;
use countdown_model::writing::{self, DeliveryName, Fate, Receiving, Rights};
use countdown_model::{Backoff, CapId, Hash, Name, Outcome, Refusal, Scope, SharePath};
use countdown_wire::{Connection, Group};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

pub use self::plan::Change;
pub use self::submission::{Edit, Submission, WorkingCopy};
pub use self::task::{Delivered, Put};
use self::task::{Setback, Task, stopped};
use crate::queries::{ask, ask_all};
use crate::status::says_revoked;
use crate::timing::{FIRST_RETRY, MAX_STALL, PROGRESS_LIMIT};
use crate::{Client, unexpected};

/// The changes for one receiver, and the connection that has them ready.
struct Part {
    tasks: Vec<Task>,
    connection: Option<Connection>,
    /// The paths of that connection's receiver.
    receives: Option<Scope>,
    /// Whether a commit has had no clear answer.
    is_in_doubt: bool,
    name: Option<DeliveryName>,
}

impl Part {
    fn of(tasks: Vec<Task>) -> Self {
        Self { tasks, connection: None, receives: None, is_in_doubt: false, name: None }
    }
}

/// For how long setbacks are borne.
struct Patience {
    /// Counts from the first setback since the last gain.
    deadline: Option<Instant>,
    retries: Backoff,
}

impl Patience {
    fn new() -> Self {
        Self { deadline: None, retries: Backoff::new(FIRST_RETRY, MAX_STALL) }
    }
}

/// How far to take a [`Part`].
enum Goal<'a> {
    /// The changes for other receivers go to these. A trim takes its bases from the copy.
    Stage(&'a mut Vec<Task>, Option<&'a Fetched>),
    Commit(&'a mut Delivered),
}

impl Client {
    /// The changes that bring the file `local` to `to`, or the contents of the folder `local` into `to`.
    /// A file that is put at the top keeps its name. It hashes the files, and is free.
    pub async fn plan(
        &self,
        cap: CapId,
        local: &Path,
        to: impl Into<Spelled>,
        replace: Replace,
    ) -> Result<Vec<Change>, Refusal> {
        let (to, scope) = (target(local, to.into())?, self.writable(cap).await?);
        let local = local.to_owned();
        let plan = move || plan::changes(plan::find(&local, &to, &scope, None)?, replace, None);
        spawn_blocking(plan).await.map_err(stopped)?
    }

    async fn publish_parts(
        &self,
        cap: CapId,
        changes: Vec<Change>,
        bases: Option<&Fetched>,
        options: &Put<'_>,
    ) -> Result<(Delivered, Vec<Part>), Refusal> {
        let mut parts = self.stage_parts(cap, changes, bases, options).await?;
        // It is committed only once the others are.
        if let Some(last) = parts.last_mut() {
            last.name = options.name;
        }
        Ok((self.commit_parts(cap, &mut parts, options).await?, parts))
    }

    /// What has become of this device's delivery with that [`Put::name`]. It cannot be published later.
    pub async fn settle_delivery(&self, name: DeliveryName) -> Result<Fate, Refusal> {
        settle_delivery(self.group(), name).await
    }

    async fn stage_parts(
        &self,
        cap: CapId,
        changes: Vec<Change>,
        bases: Option<&Fetched>,
        options: &Put<'_>,
    ) -> Result<Vec<Part>, Refusal> {
        let (mut rest, mut parts) = (tasks_of(changes, options)?, Vec::new());
        options.progress.inspect(|tell| tell(0, rest.iter().map(Task::size).sum()));
        while !rest.is_empty() {
            let mut part = Part::of(std::mem::take(&mut rest));
            let staged = self.pursue(cap, &mut part, Goal::Stage(&mut rest, bases), options).await;
            staged.map_err(|it| unpublished(it, false, false))?;
            parts.push(part);
        }
        if let Some(trim) = options.trim {
            require_reached(trim, &self.writable(cap).await?, &parts)?;
        }
        Ok(parts)
    }

    async fn commit_parts(
        &self,
        cap: CapId,
        parts: &mut [Part],
        options: &Put<'_>,
    ) -> Result<Delivered, Refusal> {
        let mut delivered = Delivered::default();
        for (earlier, part) in parts.iter_mut().enumerate() {
            let committed = self.pursue(cap, part, Goal::Commit(&mut delivered), options).await;
            committed.map_err(|it| unpublished(it, earlier > 0, part.is_in_doubt))?;
        }
        Ok(delivered)
    }

    /// The paths of a write capability. Free.
    pub async fn writable(&self, cap: CapId) -> Result<Scope, Refusal> {
        Ok(self.write_terms(cap).await?.scope)
    }

    /// The same with its share.
    pub async fn write_terms(&self, cap: CapId) -> Result<Terms, Refusal> {
        let Routes { terms, is_revoked, .. } = self.receivers(cap).await?;
        Rights::of(terms.root).ok_or_else(writing::only_reads)?;
        if is_revoked { Err(Refusal::Revoked) } else { Ok(terms) }
    }

    /// Issues capabilities that write. `issue.reads` is the count of each.
    pub async fn grant_writes(
        &self,
        share: Name,
        rights: Rights,
        issue: Issue,
    ) -> Result<Vec<CapId>, Refusal> {
        self.grant_version(share, rights.root(), issue).await
    }

    /// Tells the group that this owner takes the deliveries to `scope`, or with `None` to nothing.
    pub async fn receive(&self, share: Name, scope: Option<Scope>) -> Result<(), Refusal> {
        self.group().command(Command::Receive { share, scope }).await.map(drop)
    }

    /// The deliveries that made a version, each with its writer. Empty if an owner shared it, or they are forgotten.
    pub async fn authors(
        &self,
        share: Name,
        number: u64,
    ) -> Result<Vec<(Name, writing::Delivery)>, Refusal> {
        ask!(self.group(), Query::Authors { share, number }, Authors)
    }

    /// See [`Query::Suspects`].
    pub async fn suspects(
        &self,
        share: Name,
        path: SharePath,
    ) -> Result<Vec<(Hash, Vec<Name>)>, Refusal> {
        ask!(self.group(), Query::Suspects { share, path }, Suspects)
    }

    /// What this device takes deliveries for.
    pub async fn receiving(&self) -> Result<Vec<Receiving>, Refusal> {
        ask_all!(self.group(), |cursor| Query::Receiving { cursor }, Receiving)
    }

    /// Tries again on a new connection for as long as the receiver gets on.
    async fn pursue(
        &self,
        cap: CapId,
        part: &mut Part,
        mut goal: Goal<'_>,
        options: &Put<'_>,
    ) -> Result<(), Refusal> {
        let mut patience = Patience::new();
        let gain = |part: &Part| part.tasks.iter().map(|it| it.gain).sum::<u64>();
        loop {
            let before = gain(part);
            let Err(setback) = self.try_once(cap, part, &mut goal, options).await else {
                return Ok(());
            };
            if gain(part) > before {
                patience.deadline = None;
            }
            self.before_another_try(cap, part.tasks[0].path(), setback, &mut patience).await?;
        }
    }

    /// Waits, or gives the refusal if no further try is worth it.
    async fn before_another_try(
        &self,
        cap: CapId,
        path: &SharePath,
        setback: Setback,
        Patience { deadline, retries }: &mut Patience,
    ) -> Result<(), Refusal> {
        let is_late = Instant::now() > *deadline.get_or_insert(Instant::now() + PROGRESS_LIMIT);
        // A team's member goes on under the leaf that has replaced its own.
        let is_renewed = setback == Refusal::Revoked.into() && self.writable(cap).await.is_ok();
        if is_late || !(is_renewed || setback.is_passing()) {
            let Setback::Refused(refusal) = setback else { return Err(busy()) };
            return Err(self.explain(cap, path, refusal).await);
        }
        sleep(retries.next_jittered(rand::random())).await;
        Ok(())
    }

    async fn try_once(
        &self,
        cap: CapId,
        Part { tasks, connection: kept, receives, is_in_doubt, name }: &mut Part,
        goal: &mut Goal<'_>,
        options: &Put<'_>,
    ) -> Result<(), Setback> {
        let mut connection = match kept.take() {
            Some(connection) => connection,
            None => {
                let routes = self.receivers(cap).await?;
                let first = routes.mirrors.into_iter().find(|it| it.scope.covers(tasks[0].path()));
                let Mirror { endpoint, scope, .. } = first.ok_or(Refusal::NoPeer)?;
                if let Goal::Stage(others, _) = goal {
                    others.extend(tasks.extract_if(.., |it| !scope.covers(it.path())));
                }
                tasks.iter_mut().for_each(|it| it.is_ready = false);
                *receives = Some(scope);
                conversation::open(&**self.group().network(), &endpoint, routes.leaf).await?
            }
        };
        conversation::stage(&mut connection, tasks, options).await?;
        match goal {
            Goal::Stage(_, bases) => add_deletions(&mut connection, tasks, *bases, options).await?,
            Goal::Commit(delivered) => {
                let committed = commit(&mut connection, (tasks, *name), options, delivered).await;
                *is_in_doubt |=
                    committed.as_ref().is_err_and(|it| it.is_passing() && *it != Setback::Busy);
                committed?;
            }
        }
        *kept = Some(connection);
        Ok(())
    }

    async fn receivers(&self, cap: CapId) -> Result<Routes, Refusal> {
        crate::drawing::routes(self.group(), cap, &SharePath::root(), Breadth::All).await
    }

    async fn explain(&self, cap: CapId, path: &SharePath, refusal: Refusal) -> Refusal {
        match refusal {
            Refusal::NoPeer | Refusal::NotHere if says_revoked(&self.show(cap).await) => {
                Refusal::Revoked
            }
            Refusal::NoPeer | Refusal::NotHere => Refusal::Unavailable(format!(
                "no receiver of `{path}` answers; try later, or ask an owner to run `countdown \
                 receive` and `countdown serve`"
            )),
            Refusal::WindowHeld(_)
                if self.show(cap).await.is_ok_and(|it| it.state == CapState::Unconfirmed) =>
            {
                Refusal::Unconfirmed
            }
            other => other,
        }
    }
}

/// See [`Client::settle_delivery`].
pub(crate) async fn settle_delivery(group: &Group, name: DeliveryName) -> Result<Fate, Refusal> {
    match group.command(Command::SettleDelivery(name)).await? {
        Done::Settled(fate) => Ok(fate),
        _ => Err(unexpected()),
    }
}

/// A file that is put at the top keeps its name.
fn target(local: &Path, to: Spelled) -> Result<Spelled, Refusal> {
    if to.path().is_root() && local.is_file() { plan::within(&to, local) } else { Ok(to) }
}

fn tasks_of(mut changes: Vec<Change>, options: &Put) -> Result<Vec<Task>, Refusal> {
    delivery::require_short_message(options.message)?;
    if changes.len() > delivery::CHANGES {
        return Err(Refusal::over_limit("files in one delivery", delivery::CHANGES));
    }
    changes.sort_by(|one, other| one.path.cmp(&other.path));
    if let Some([twice, _]) = changes.windows(2).find(|it| it[0].path.path() == it[1].path.path()) {
        let why = format!("one delivery has `{}` twice; nothing was sent", twice.path);
        return Err(Refusal::BadInput(why));
    }
    Ok(changes.into_iter().map(Task::of).collect())
}

/// Stages the deletions of [`Put::trim`], until the receiver names no more.
async fn add_deletions(
    connection: &mut Connection,
    tasks: &mut Vec<Task>,
    bases: Option<&Fetched>,
    options: &Put<'_>,
) -> Result<(), Setback> {
    let Some(trim) = options.trim else { return Ok(()) };
    loop {
        let request = ToReceiver::ListLeft { id: 0, trim: trim.clone() };
        let (_, mut left) = conversation::ask(connection, request).await?;
        left.retain(|it| trim.covers(it));
        if left.is_empty() {
            return Ok(());
        }
        let deletion = |path| edits::with_base(Change::deletion(path, options.replace), bases);
        tasks.extend(left.iter().map(deletion).map(Task::of));
        conversation::stage(connection, tasks, options).await?;
    }
}

/// Fails if some frames of `trim` are `writable`, but are in the paths of no receiver of the `parts`.
fn require_reached(trim: &Scope, writable: &Scope, parts: &[Part]) -> Result<(), Refusal> {
    let count = |scopes: Vec<&Scope>| {
        let frames = scopes.iter().flat_map(|it| trim.frames().iter().flat_map(|of| it.clip(of)));
        Scope::new(Vec::new(), frames.collect()).map_or(0, |it| it.frame_count())
    };
    if count(parts.iter().flat_map(|it| &it.receives).collect()) < count(vec![writable]) {
        return Err(Refusal::BadInput(
            "nothing was published, as the receivers of these files do not take every frame that is to \
             be trimmed; add a range to the sequence, as in `@1001-1100`"
                .into(),
        ));
    }
    Ok(())
}

async fn commit(
    connection: &mut Connection,
    (tasks, name): (&[Task], Option<DeliveryName>),
    options: &Put<'_>,
    delivered: &mut Delivered,
) -> Result<(), Setback> {
    let request = ToReceiver::Commit {
        id: 0,
        changes: tasks.len() as u64,
        message: options.message.into(),
        name,
    };
    let (FromReceiver::Committed { unchanged, deleted, .. }, left) =
        conversation::ask(connection, request).await?
    else {
        return Err(Refusal::NoPeer.into());
    };
    delivered.files += tasks.iter().filter_map(|it| it.change.action.content()).count() as u64;
    delivered.bytes += tasks.iter().map(Task::size).sum::<u64>();
    delivered.unchanged += unchanged;
    delivered.deleted += deleted;
    delivered.left.extend(left);
    Ok(())
}

fn busy() -> Refusal {
    Refusal::Unavailable("another delivery of these paths is not finished; try later".into())
}

/// Says what is left of a delivery that has failed, where that is certain. It `is_partial` once another
/// receiver has committed its part.
fn unpublished(refusal: Refusal, is_partial: bool, is_in_doubt: bool) -> Refusal {
    let partly = || format!("another receiver has published its part, but {refusal}");
    match refusal.outcome() {
        Outcome::BadInput if is_partial => Refusal::BadInput(partly()),
        Outcome::BadInput if !is_in_doubt => {
            Refusal::BadInput(format!("nothing was published: {refusal}"))
        }
        Outcome::Denied if is_partial => Refusal::Denied(partly()),
        _ if is_partial => Refusal::Unavailable(partly()),
        _ => refusal,
    }
}
