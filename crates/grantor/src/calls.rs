//! Answers a device's commands and queries.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use countdown_ledger::unfinished;
use countdown_model::command::{Command, Done, RequestId};
use countdown_model::group::{Call, Errand, Reply};
use countdown_model::query::{Answer, Breadth, NoRoot, Query, Routes};
use countdown_model::team::TeamCommand;
use countdown_model::{DeviceId, Position, Refusal, SharePath, limits};
use countdown_wire::sign_routes;
use tokio::time::{Instant, sleep};

use crate::access::Required;
use crate::contacts::ContactBook;
use crate::lanes::{KINDS, Kind};
use crate::members::protocol::{Change, Request, Response};
use crate::members::{Channel, Link, RETRY};
use crate::office::overtaken;
use crate::replica::Replica;
use crate::witness::witness;

/// A call is given up at the first of these checks that finds no majority, or else at the last.
const CHECK_EVERY: Duration = Duration::from_secs(1);
const CHECKS: u32 = 5;

/// One connection's commands, by their kind.
pub type Turn = Arc<[CommandQueue; KINDS]>;

#[derive(Default)]
pub struct CommandQueue {
    /// Held by the one that waits for room at the leader. So a device's connections take turns, as
    /// devices do.
    head: tokio::sync::Mutex<()>,
    /// How many the leader has decided.
    decided: AtomicU64,
}

impl Replica {
    /// Answers `call`, whose frame had `bytes`, along with a position that the answer holds at.
    pub async fn answer(
        &self,
        by: DeviceId,
        call: Call,
        bytes: usize,
        turn: Turn,
        contacts: &ContactBook,
    ) -> (Position, Result<Reply, Refusal>) {
        let routes = match &call {
            Call::Query(routes @ Query::Routes { .. }) => Some(routes.clone()),
            _ => None,
        };
        let queue = match &call {
            Call::Command(_, command) => Some(&turn[Kind::of(command) as usize]),
            _ => None,
        };
        let progress = || queue.map_or(0, |queue| queue.decided.load(Relaxed));
        let work = self.work_on(by, call, bytes, turn.clone(), contacts);
        let mut result = self.while_moving(progress, work).await;
        // A device that reaches a majority has left by now. Old routes may yet lead the others to
        // units that peers hold.
        if let (Err(Refusal::NoMajority), Some(routes)) = (&result, routes) {
            let pinned = self.applied_routes(by, routes).await.filter(|it| it.named.is_none());
            result = pinned.map(|it| Reply::Answer(Answer::Routes(it))).ok_or(Refusal::NoMajority);
        }
        match result {
            Err(Refusal::NoMajority) => _ = self.core.counters.no_majority.add(1),
            Err(Refusal::Overloaded) => _ = self.core.counters.overloaded.add(1),
            _ => {}
        }
        (*self.core.position.borrow(), result)
    }

    /// Awaits `work` for as long as there is hope for it.
    pub async fn while_in_majority<T>(
        &self,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        self.while_moving(|| 0, work).await
    }

    /// The same, but its time starts over whenever `progress` changes. Refusing a command whose queue
    /// moves would only send it to the end of that queue.
    async fn while_moving<T>(
        &self,
        progress: impl Fn() -> u64,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let patience = async {
            let (mut checks, mut seen) = (0, progress());
            while checks < CHECKS {
                sleep(CHECK_EVERY).await;
                if !self.in_majority() {
                    return Refusal::NoMajority;
                }
                let before = std::mem::replace(&mut seen, progress());
                checks = if before == seen { checks + 1 } else { 1 };
            }
            Refusal::Overloaded
        };
        tokio::select! {
            biased;
            result = work => result,
            refusal = patience => Err(refusal),
        }
    }

    /// Refuses a device before it costs an entry, but never because this replica is behind.
    pub async fn admit(&self, by: DeviceId, need: Required) -> Result<(), Refusal> {
        self.catch_up_unless(|| self.judge(by, need)).await
    }

    pub fn may_join(&self, by: DeviceId, secret: &[u8; 32]) -> Result<(), Refusal> {
        self.core.state.read().ledger.may_join(by, secret)
    }

    async fn catch_up_unless(
        &self,
        check: impl Fn() -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        if check().is_err() {
            self.catch_up().await;
            return check();
        }
        Ok(())
    }

    async fn work_on(
        &self,
        by: DeviceId,
        call: Call,
        bytes: usize,
        turn: Turn,
        contacts: &ContactBook,
    ) -> Result<Reply, Refusal> {
        match call {
            Call::Status => Ok(Reply::Status(self.status())),
            Call::Query(query) => self.query(by, &query).await.map(Reply::Answer),
            // The leader checks this too, but a follower could not even forward it.
            Call::Command(..) if bytes > limits::COMMAND_BYTES => {
                Err(Refusal::over_limit("bytes in a command", limits::COMMAND_BYTES))
            }
            Call::Command(id, command) => {
                match command {
                    Command::Join { secret } => {
                        self.catch_up_unless(|| self.may_join(by, &secret)).await?
                    }
                    // A device that leaves is removed before a large command has its result.
                    Command::EndRun { .. } | Command::Team(TeamCommand::Leave) => {
                        self.admit(by, Required::Known).await?
                    }
                    _ => self.admit(by, Required::Member).await?,
                }
                self.command(by, id, command, bytes, &turn).await
            }
            Call::Contacts(devices) if devices.len() > limits::CONTACTS_PER_CALL => {
                Err(Refusal::over_limit("devices in one question", limits::CONTACTS_PER_CALL))
            }
            Call::Contacts(devices) => {
                self.admit(by, Required::Member).await?;
                Ok(Reply::Contacts(contacts.of(&devices)))
            }
            Call::RoutesFor(errand) => self.routes_for(by, errand).await.ok_or(Refusal::NotHere),
            Call::Witness { question, proof } => {
                self.admit(by, Required::Member).await?;
                let identity = self.identity.clone().ok_or(Refusal::NotHere)?;
                witness(identity, *question, proof).await.map(Reply::Signed)
            }
            Call::FinishUpgrade => self.change(by, Change::FinishUpgrade).await,
            Call::AddGrantor(newcomer) => self.change(by, Change::Add(newcomer)).await,
            Call::RemoveGrantor(member) => self.change(by, Change::Remove(member)).await,
        }
    }

    /// Sees a command through changes of leader, and through any slices that its result waits
    /// for. Its id makes a repeat harmless.
    async fn command(
        &self,
        by: DeviceId,
        id: RequestId,
        command: Command,
        bytes: usize,
        turn: &Turn,
    ) -> Result<Reply, Refusal> {
        let (kind, command) = (Kind::of(&command), &command);
        let execute = |leader| async move {
            let link = match leader == self.members.me() {
                true => None,
                false => Some(self.members.link(leader, Channel::Control)?),
            };
            let place = {
                let _connections_turn = turn[kind as usize].head.lock().await;
                let _devices_turn = self.lanes[kind as usize].first(by, usize::MAX).await;
                link.as_ref().map_or(&self.places, Link::places).take(kind, bytes).await
            };
            let Some(link) = link else {
                return self.execute_as_leader(by, id, command.clone()).await;
            };
            match link.call_in(place, Request::Command(by, id, command.clone())).await? {
                Response::Executed(position, result) => Some((position, result)),
                _ => None,
            }
        };
        let (mut retry, began) = (RETRY, Instant::now());
        loop {
            let (position, result) = self.ask_leader(execute).await;
            // The device's next request here must see this one.
            self.apply_up_to(position).await;
            if result == Err(overtaken()) {
                return Ok(Reply::Overtaken);
            }
            if result != Err(unfinished()) {
                turn[kind as usize].decided.fetch_add(1, Relaxed);
                return result.map(Reply::Done);
            }
            sleep(retry.next_delay()).await;
            while self.core.state.read().ledger.is_under_way(by, id) {
                if began.elapsed() > CHECK_EVERY && *self.core.position.borrow() > position {
                    return Ok(Reply::UnderWay);
                }
                sleep(retry.next_delay()).await;
            }
        }
    }

    async fn query(&self, by: DeviceId, query: &Query) -> Result<Answer, Refusal> {
        let ask = || self.queries.ask(by, query.clone());
        self.core.counters.queries.add(1);
        if matches!(query, Query::Routes { .. })
            && self.in_majority()
            && self.keeps_up()
            && let Some(routes) = self.newest_routes(by, query.clone()).await
        {
            return Ok(Answer::Routes(routes));
        }
        // A capability that has named a version has done so for good.
        if matches!(query, Query::NamedRoots(_))
            && let Ok(Answer::Roots(roots)) = ask().await
            && roots.iter().all(|it| matches!(it, Ok(_) | Err(NoRoot::Ended)))
        {
            return Ok(Answer::Roots(roots));
        }
        self.catch_up().await;
        if query.reads_every_record() {
            self.judge(by, Required::Member)?;
            return self.queries.surveys.ask(&self.core.state, by, query.clone()).await;
        }
        let mut retry = RETRY;
        loop {
            match ask().await {
                Err(refusal) if refusal == unfinished() => sleep(retry.next_delay()).await,
                answer => return answer,
            }
        }
    }

    /// Routes from what this replica has applied. To name no peer is as good as to refuse.
    async fn applied_routes(&self, by: DeviceId, query: Query) -> Option<Routes> {
        match self.queries.ask(by, query).await {
            Ok(Answer::Routes(routes)) if !routes.mirrors.is_empty() => Some(routes),
            _ => None,
        }
    }

    /// The same, but a capability that follows must not start behind.
    async fn newest_routes(&self, by: DeviceId, query: Query) -> Option<Routes> {
        let position = self.core.applied().position;
        let routes = self.applied_routes(by, query).await?;
        match routes.named {
            Some(named) => self.has_newest_since(named.share, position).await.then_some(routes),
            None => Some(routes),
        }
    }

    /// Signed routes, if `peer` is a mirror of the reader's share and they can be had at once. The reader
    /// learns of any refusal from its own question.
    async fn routes_for(&self, peer: DeviceId, errand: Errand) -> Option<Reply> {
        let (Errand { reader, cap, .. }, identity) = (errand, self.identity.as_ref()?);
        let query = Query::Routes { cap, path: SharePath::root(), breadth: Breadth::Brief };
        // Only the share's mirrors are answered this.
        self.applied_routes(peer, query.clone()).await?;
        (self.in_majority() && self.keeps_up()).then_some(())?;
        self.queries.distances.presume(reader, peer);
        let position = self.core.applied().position;
        let routes = self.newest_routes(reader, query).await?;
        (routes.terms.holder == reader).then_some(())?;
        let signed = sign_routes(identity, (self.members.group, position), errand, &routes);
        Some(Reply::Signed(signed))
    }

    async fn change(&self, by: DeviceId, change: Change) -> Result<Reply, Refusal> {
        // The ledger never sees this request, so a stale admission would not be caught later.
        self.catch_up().await;
        self.judge(by, Required::Admin)?;
        self.change_members(change).await?;
        self.catch_up().await;
        Ok(Reply::Done(Done::Ok))
    }
}
