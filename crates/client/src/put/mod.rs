//! Delivering files under a write capability. See [`countdown_model::delivery`].

mod conversation;
mod plan;
mod task;

use std::path::Path;

use countdown_model::command::{Command, Issue};
use countdown_model::delivery::{FRAME_BYTES, Replace};
use countdown_model::query::CapState;
use countdown_model::query::{Answer, Breadth, Mirror, Page, Query, Routes};
use countdown_model::upkeep::AwaitedFile;
use countdown_model::writing::{self, Receiving, Rights};
use countdown_model::{Backoff, CapId, Name, Refusal, Scope, SharePath};
use countdown_wire::Connection;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

pub use self::task::Put;
use self::task::{State, Task, is_passing, stopped};
use crate::queries::{ask, ask_all};
use crate::status::says_revoked;
use crate::timing::{FIRST_RETRY, MAX_STALL, PROGRESS_LIMIT};
use crate::{Client, unexpected};

/// What a [`Client::put`] has had synced and published.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Delivered {
    pub files: u64,
    pub bytes: u64,
    /// Those of the files that were there already.
    pub unchanged: u64,
}

impl Client {
    /// Delivers the file `local` as `to`, or the contents of the folder `local` into `to`. A file that
    /// is put at the top keeps its name.
    ///
    /// Success means that all of it is synced and published. After a failure some files may be, each of
    /// them whole. Safe to repeat: that costs a unit for each of those, and resumes the others.
    pub async fn put(
        &self,
        cap: CapId,
        local: &Path,
        to: &SharePath,
        options: Put<'_>,
    ) -> Result<Delivered, Refusal> {
        let scope = self.writable(cap).await?;
        let (local, to) = (local.to_owned(), to.clone());
        let plan = move || {
            let keeps_name = to.is_root() && local.is_file();
            plan::items(&local, &if keeps_name { plan::within(&to, &local)? } else { to }, &scope)
        };
        let items = spawn_blocking(plan).await.map_err(stopped)??.into_iter();
        let mut tasks = Vec::from_iter(items.map(Task::of));
        options.progress.inspect(|tell| tell(0, tasks.iter().map(Task::size).sum()));

        let (mut connections, mut rest) = (Vec::new(), &mut tasks[..]);
        while !rest.is_empty() {
            let (connection, count) = self.deliver_some(cap, rest, &options).await?;
            if options.waits_for_mirrors {
                connections.push((
                    connection,
                    Vec::from_iter(rest[..count].iter().map(|it| it.item.clone())),
                ));
            }
            rest = &mut rest[count..];
        }
        let delivered = summarize(&tasks)?;
        for (connection, items) in connections {
            self.await_mirrors(cap, connection, &items).await?;
        }
        Ok(delivered)
    }

    /// A receiver answers only a connection that has delivered. So after a restart, the first of the `items`
    /// is repeated for a unit, in a way that cannot replace a later file.
    async fn await_mirrors(
        &self,
        cap: CapId,
        mut connection: Connection,
        items: &[plan::Item],
    ) -> Result<(), Refusal> {
        let file = |it: &plan::Item| {
            it.content.map(|of| AwaitedFile::new(it.path.clone(), of.size, of.hash))
        };
        let (item, files) = (&items[0], Vec::from_iter(items.iter().filter_map(file)));
        let mut pages = files.chunks(FRAME_BYTES / AwaitedFile::MAX_BYTES).peekable();
        let replace = item.content.map_or(Replace::Own, |it| Replace::If(it.hash));
        let options = Put { replace, ..Put::default() };
        let lost =
            "it is published, but the receiver was lost before the mirrors had it; put it again";
        while let Some(page) = pages.peek() {
            let answer = conversation::await_mirrors(&mut connection, page).await;
            if answer != Err(Refusal::NoPeer) {
                answer?;
                pages.next();
                continue;
            }
            let mut repeat = [Task::of(item.clone())];
            connection = match self.deliver_some(cap, &mut repeat, &options).await {
                Ok((connection, _)) if summarize(&repeat).is_ok() => connection,
                _ => return Err(Refusal::Unavailable(lost.into())),
            };
        }
        Ok(())
    }

    /// The paths of a write capability. Free.
    pub async fn writable(&self, cap: CapId) -> Result<Scope, Refusal> {
        let Routes { terms, is_revoked, .. } = self.receivers(cap).await?;
        Rights::of(terms.root).ok_or_else(writing::only_reads)?;
        if is_revoked { Err(Refusal::Revoked) } else { Ok(terms.scope) }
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

    /// What this device takes deliveries for.
    pub async fn receiving(&self) -> Result<Vec<Receiving>, Refusal> {
        ask_all!(self.group(), |cursor| Query::Receiving { cursor }, Receiving)
    }

    /// Settles the tasks of the first task's receiver, which it moves to the front. Returns their count.
    async fn deliver_some(
        &self,
        cap: CapId,
        tasks: &mut [Task],
        options: &Put<'_>,
    ) -> Result<(Connection, usize), Refusal> {
        let (mut deadline, mut retries) = (None, Backoff::new(FIRST_RETRY, MAX_STALL));
        loop {
            let before = gain(tasks);
            let refusal = match self.try_once(cap, tasks, options).await {
                Ok(settled) => return Ok(settled),
                Err(refusal) => refusal,
            };
            deadline.take_if(|_| gain(tasks) > before);
            let is_late = Instant::now() > *deadline.get_or_insert(Instant::now() + PROGRESS_LIMIT);
            let is_busy = tasks.iter().any(|it| refusal == busy(&it.item.path));
            // A team's member goes on under the leaf that has replaced its own.
            let is_renewed = refusal == Refusal::Revoked && self.writable(cap).await.is_ok();
            if is_late || !(is_busy || is_renewed || is_passing(&refusal)) {
                return Err(self.explain(cap, &tasks[0].item.path, refusal).await);
            }
            for task in tasks.iter_mut().filter(|it| it.state.ends_all()) {
                task.state = State::Open(None);
            }
            sleep(retries.next_jittered(rand::random())).await;
        }
    }

    async fn try_once(
        &self,
        cap: CapId,
        tasks: &mut [Task],
        options: &Put<'_>,
    ) -> Result<(Connection, usize), Refusal> {
        let routes = self.receivers(cap).await?;
        let first = routes.mirrors.into_iter().find(|it| it.scope.covers(&tasks[0].item.path));
        let Mirror { endpoint, scope, .. } = first.ok_or(Refusal::NoPeer)?;
        tasks.sort_by_key(|it| !scope.covers(&it.item.path));
        let count = tasks.partition_point(|it| scope.covers(&it.item.path));
        let tasks = &mut tasks[..count];
        let mut connection =
            conversation::open(&**self.group().network(), &endpoint, routes.leaf).await?;
        let ended = conversation::deliver(&mut connection, tasks, options).await;
        if let Some(State::Refused(end)) = tasks.iter().map(|it| &it.state).find(|it| it.ends_all())
        {
            return Err(end.clone());
        }
        ended?;
        let trouble = tasks.iter().find_map(|it| match &it.state {
            State::Open(why) => Some(why.clone().unwrap_or_else(|| busy(&it.item.path))),
            _ => None,
        });
        trouble.map_or(Ok((connection, count)), Err)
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

fn busy(path: &SharePath) -> Refusal {
    Refusal::Unavailable(format!("another delivery of `{path}` is not finished; try later"))
}

/// Rises only when a receiver gets on.
fn gain(tasks: &[Task]) -> u64 {
    let gain =
        |it: &Task| if matches!(it.state, State::Open(_)) { it.staged } else { it.size() + 1 };
    tasks.iter().map(gain).sum()
}

fn summarize(tasks: &[Task]) -> Result<Delivered, Refusal> {
    let (mut delivered, mut refused) = (Delivered::default(), Vec::new());
    for task in tasks {
        match &task.state {
            State::Refused(refusal) => refused.push(refusal),
            State::Done { is_new } if task.item.content.is_some() => {
                delivered.files += 1;
                delivered.bytes += task.size();
                delivered.unchanged += u64::from(!is_new);
            }
            _ => {}
        }
    }
    match refused[..] {
        [] => Ok(delivered),
        [only] if delivered.files == 0 => Err(only.clone()),
        [first, ..] => Err(Refusal::BadInput(format!(
            "{first} ({} refused, {} delivered)",
            refused.len(),
            delivered.files
        ))),
    }
}
