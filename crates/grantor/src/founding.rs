//! Founding a group, restoring one as a new group, and introducing a grantor to one.
//!
//! A grantor that has only its key cannot tell its group from an impostor that knows the group's id.
//! So it listens to nobody but the founder that its operator named.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use countdown_ledger::{Admission, Ledger};
use countdown_model::group::{Call, Endpoint, Reply, Role, Roster};
use countdown_model::query::Query;
use countdown_model::{DeviceId, GroupId, Name, Outcome, Position, Refusal, escape};
use countdown_wire::{Connection, Group, Network};
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

use crate::members::protocol::{self, CHUNK_BYTES, GroupInfo, Opening};
use crate::node::Node;
use crate::raft::log::Log;
use crate::recovery::starts::Starts;
use crate::state::{Head, State};

const DISK_LIMIT: Duration = Duration::from_secs(10);
/// Longer than that, and short enough that a grantor which died without a word is soon reported.
const ASK_LIMIT: Duration = Duration::from_secs(15);
const TELL_AGAIN: Duration = Duration::from_secs(1);

/// Makes a new group of `members`, with this device as its first administrator.
///
/// Each member must be waiting, with this device as its founder. If the call is interrupted, make
/// it again with the same arguments.
pub async fn found(
    network: Arc<dyn Network>,
    members: Vec<Endpoint>,
    admin_name: Name,
) -> Result<Roster, Refusal> {
    let admin = network.device();
    establish(&*network, members, |group| Ok(Ledger::found(group, admin, admin_name))).await
}

/// Like [`found`], but starts from `backup`, as [`Ledger::restore`] describes. `trusted` must
/// include this device.
pub async fn restore(
    network: Arc<dyn Network>,
    members: Vec<Endpoint>,
    backup: &Ledger,
    trusted: impl Fn(&Name) -> bool,
) -> Result<Roster, Refusal> {
    establish(&*network, members, |group| backup.restore(group, network.device(), trusted)).await
}

/// What [`add`] rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Added {
    /// The grantor had proof of its data, or has copied the group's.
    WithProof,
    /// The group's only voter had no proof. The caller has vouched for its folder, as `--vouch` does.
    OnFoundersWord,
}

/// Adds a grantor, moves one to a new address, or brings back one that has only its key left.
/// Returns once it is a voting member. Safe to repeat.
pub async fn add(group: &Group, newcomer: Endpoint) -> Result<Added, Refusal> {
    // Brings the roster up to date. The stored one must do if there is no majority, as this may be
    // the very member that the majority lacks.
    let no_majority = match group.query(Query::Myself).await {
        Ok(_) => None,
        Err(refusal) if refusal.outcome() != Outcome::Unavailable => return Err(refusal),
        Err(Refusal::NoMajority) => Some(Refusal::NoMajority),
        Err(_) => held_back_majority(group).await,
    };
    let enlist = Opening::Enlist(group.roster());
    let basis = match ask::<Result<(), Refusal>>(&**group.network(), &newcomer, enlist).await {
        Ok(Ok(())) => vouch_if_alone(group, &newcomer).await?,
        // One that has another founder may know the group already. The leader will find out.
        Err(Refusal::Denied(_)) => Added::WithProof,
        Ok(Err(refusal)) | Err(refusal) => return Err(refusal),
    };
    // Only a member can bring the majority back, so only that is worth the long wait.
    if let Some(refusal) = no_majority
        && group.roster().members.iter().all(|it| it.device != newcomer.device)
    {
        return Err(refusal);
    }
    let (adding, roster) = (group.call(Call::AddGrantor(newcomer.clone())), group.roster());
    // The others may need that member for a majority, and dial it only where it was.
    let tell = async |member: &Endpoint| loop {
        let moved = Opening::Moved(roster.group, newcomer.clone());
        if protocol::open(&**group.network(), member, moved).await.is_ok() {
            break;
        }
        sleep(TELL_AGAIN).await;
    };
    let has_moved = roster.members.iter().any(|it| it.device == newcomer.device && *it != newcomer);
    let others = roster.members.iter().filter(|it| has_moved && it.device != newcomer.device);
    tokio::select! {
        biased;
        added = adding => added.map(|_| basis),
        never = join_all(others.map(tell)).then(|_| std::future::pending()) => never,
    }
}

/// What a member waits for, if those that answer and are not held back are no majority. A group that is
/// only overloaded has no such member.
async fn held_back_majority(group: &Group) -> Option<Refusal> {
    let members = group.roster().members;
    let (mut able, mut trouble) = (0, None);
    for answer in join_all(members.iter().map(|it| group.call_on(it, Call::Status))).await {
        match answer {
            Ok(Reply::Status(status)) if status.role == Role::Recovering => {
                trouble = status.trouble.or(trouble)
            }
            Ok(_) => able += 1,
            Err(_) => {}
        }
    }
    let trouble = trouble.filter(|_| able <= members.len() / 2)?;
    Some(Refusal::Unavailable(format!(
        "the grantors have no majority, as one is held back: {trouble}"
    )))
}

/// A sole voter has no leader to copy from, so only its founder's word can bring it back.
async fn vouch_if_alone(group: &Group, member: &Endpoint) -> Result<Added, Refusal> {
    let roster = group.roster();
    if roster.members.iter().any(|it| it.device != member.device) {
        return Ok(Added::WithProof);
    }
    let word = Opening::Vouch(roster.group, group.seen_at_start());
    let was_needed = ask::<Result<bool, Refusal>>(&**group.network(), member, word).await??;
    Ok(if was_needed { Added::OnFoundersWord } else { Added::WithProof })
}

/// Removes a grantor for good, unless that would leave no working majority. Returns once its
/// tombstone has committed, whether or not the key was still a member. Safe to repeat. A key that
/// the group does not know gets its tombstone too, and then [`Refusal::NoSuchName`].
pub async fn remove(group: &Group, member: DeviceId) -> Result<(), Refusal> {
    group.call(Call::RemoveGrantor(member)).await.map(drop)
}

/// Puts the format of the grantors' release in force, if they all run the same one.
pub async fn finish_upgrade(group: &Group) -> Result<(), Refusal> {
    group.call(Call::FinishUpgrade).await.map(drop)
}

fn fresh_group(network: &dyn Network) -> GroupId {
    GroupId((u128::from(network.random()) << 64 | u128::from(network.random())).to_le_bytes())
}

/// Makes a group that starts with `ledger`, or finishes the one that an earlier, identical call began.
pub async fn establish(
    network: &dyn Network,
    mut members: Vec<Endpoint>,
    ledger: impl FnOnce(GroupId) -> Result<Ledger, Refusal>,
) -> Result<Roster, Refusal> {
    members.sort();
    let keys: BTreeSet<_> = members.iter().map(|member| member.device).collect();
    if keys.len() != members.len() || ![1, 3, 5].contains(&keys.len()) {
        return Err(Refusal::BadInput("a group is founded with 3 or 5 different grantors".into()));
    }
    let inquiries = members.iter().map(|member| ask(network, member, Opening::Inquire));
    let infos: Vec<Option<GroupInfo>> = try_join_all(inquiries).await?;
    let begun: Vec<_> = infos.iter().flatten().collect();
    let group = begun.first().map_or_else(|| fresh_group(network), |begun| begun.roster.group);
    let roster = Roster { group, members };
    let genesis = State::genesis(&roster, ledger(group)?);
    let genesis = genesis.map_err(|error| Refusal::Unavailable(error.to_string()))?;

    let origins: BTreeSet<_> = begun.iter().filter_map(|begun| begun.origin).collect();
    let resumable = begun.iter().all(|begun| begun.roster == roster)
        && origins == BTreeSet::from([genesis.head.origin]);
    if !begun.is_empty() && !resumable {
        return Err(Refusal::Denied(format!(
            "one of these grantors already belongs to the group {group}; a new group needs \
             grantors with new homes"
        )));
    }
    // Once the group may have acknowledged something, a blank grantor may be one that forgot it.
    let in_use = begun.iter().any(|begun| begun.term > 0);
    for (member, _) in roster.members.iter().zip(&infos).filter(|(_, has)| has.is_none()) {
        if in_use {
            ask::<Result<(), Refusal>>(network, member, Opening::Enlist(roster.clone())).await??;
        } else {
            send(network, member, &genesis).await.map_err(|error| failed(member, error))??;
        }
    }
    Ok(roster)
}

async fn ask<T: DeserializeOwned>(
    network: &dyn Network,
    member: &Endpoint,
    opening: Opening,
) -> Result<T, Refusal> {
    let exchange = async { protocol::answer(&mut reach(network, member, opening).await?).await };
    let answered = async { timeout(ASK_LIMIT, exchange).await? };
    answered.await.map_err(|error| failed(member, error))
}

/// Members give each other two seconds to answer, which a busy machine can miss. An operator would
/// rather wait, and every opening is safe to repeat.
pub(crate) async fn reach(
    network: &dyn Network,
    member: &Endpoint,
    opening: Opening,
) -> io::Result<Connection> {
    let deadline = Instant::now() + ASK_LIMIT;
    loop {
        match protocol::open(network, member, opening.clone()).await {
            Err(error) if error.kind() == io::ErrorKind::TimedOut && Instant::now() < deadline => {}
            opened => return opened,
        }
    }
}

pub(crate) fn failed(member: &Endpoint, error: io::Error) -> Refusal {
    let grantor = format!("the grantor at {}", escape(&member.address));
    match error.downcast::<Refusal>() {
        Ok(refusal) => Refusal::Denied(format!("{grantor} refuses: {refusal}")),
        Err(error) => Refusal::Unavailable(format!(
            "{grantor} does not answer ({error}); start it, then run this again"
        )),
    }
}

async fn send(
    network: &dyn Network,
    member: &Endpoint,
    genesis: &State,
) -> io::Result<Result<(), Refusal>> {
    let mut ledger = Vec::new();
    genesis.ledger.write_to(&mut ledger)?;
    let mut connection = reach(network, member, Opening::Found).await?;
    connection.writer.push(&genesis.head.encode()?)?;
    for chunk in ledger.chunks(CHUNK_BYTES).chain([&[][..]]) {
        protocol::send_chunk(&mut connection, Bytes::copy_from_slice(chunk)).await?;
    }
    protocol::answer(&mut connection).await
}

/// The grantor's side of [`Opening::Found`].
pub(crate) async fn receive(node: &Node, mut connection: Connection) -> io::Result<()> {
    let encoded: Vec<u8> = protocol::answer(&mut connection).await?;
    let roster = Head::decode(&encoded)?.roster();
    let mut ledger = Vec::new();
    while let Some(chunk) = protocol::receive_chunk(&mut connection).await? {
        ledger.extend_from_slice(&chunk);
    }
    let store = async {
        let (mut log, _joining) = (opened(node).await?, node.joining.lock().await);
        if node.members().is_some() {
            return Err(io::Error::other("it already belongs to a group"));
        }
        let snapshot =
            log.store.write_snapshot(0, encoded, move |out| out.write_all(&ledger)).await?;
        log.store.install(&snapshot).await?;
        log.align_with_snapshot().await?;
        log.change_starts(|starts| *starts = Starts::of_founder()).await?;
        log.witness().await?;
        node.join(&roster)
    };
    let stored = store.await.map_err(|error| {
        Refusal::Unavailable(format!("a grantor cannot store the new group: {error}"))
    });
    connection.writer.send(&stored).await
}

/// The grantor's side of [`Opening::Inquire`].
pub(crate) async fn group_info(node: &Node) -> io::Result<Option<GroupInfo>> {
    let (log, _joining) = (opened(node).await?, node.joining.lock().await);
    let (origin, term) = (log.head()?.map(|head| head.origin), log.term()?);
    Ok(node.roster().map(|roster| GroupInfo { roster, origin, term }))
}

/// The grantor's side of [`Opening::Enlist`].
pub(crate) async fn accept_enlistment(node: &Node, roster: &Roster) -> Result<(), Refusal> {
    // A roster decides whose keys may write the log.
    opened_for_founder(node).await?;
    let _joining = node.joining.lock().await;
    node.join(roster).map_err(refused)?;
    node.members().inspect(|members| members.learn(roster.members.clone()));
    Ok(())
}

/// The grantor's side of [`Opening::Vouch`]. It asks for the proof that `--vouch` needs.
pub(crate) async fn accept_word(
    node: &Node,
    group: GroupId,
    seen: Position,
) -> Result<bool, Refusal> {
    let log = opened_for_founder(node).await?;
    let is_alone = log.has_only_the_voter(node.config.network.device()).map_err(refused)?;
    if !is_alone || node.replica().is_some() || node.roster().is_none_or(|it| it.group != group) {
        return Ok(false);
    }
    let committed = seen.max(applied_by_learners(node, &log).await?);
    let why = if log.last().is_none_or(|last| last.index < committed) {
        "that grantor's folder is old, as this device has seen later entries, or another grantor \
         has; start it with its newest folder, or use `countdown grantor restore`"
    } else if !log.last_witness_is_gone().map_err(refused)? {
        "that grantor is the group's only voter, and the machine where it last worked may still hold \
         its witness; `countdown status` says what to do"
    } else {
        node.phase.send_modify(|phase| phase.has_founders_word = true);
        return Ok(true);
    };
    Err(Refusal::Denied(why.into()))
}

/// The furthest that any has come. Recovery would wait for a silent one anyway, and then not ask.
async fn applied_by_learners(node: &Node, log: &Log) -> Result<Position, Refusal> {
    let latest = log.member_history().map_err(refused)?.memberships.pop();
    let Some((latest, members)) = latest.zip(node.members()) else { return Ok(0) };
    let mut applied = 0;
    for learner in latest.non_write_voter_ids() {
        let positions = members.positions_of(learner).await.ok_or_else(|| {
            Refusal::Unavailable(format!(
                "the grantor {learner} was being added, and does not answer; start it, and run this \
                 again, or do as `countdown status` says"
            ))
        })?;
        applied = applied.max(positions.applied);
    }
    Ok(applied)
}

fn refused(error: io::Error) -> Refusal {
    Refusal::Denied(error.to_string())
}

/// `--founder` outlives its device's removal, so the ledger must not know of one.
async fn opened_for_founder(node: &Node) -> Result<Log, Refusal> {
    let log = opened(node).await.map_err(refused)?;
    let state = match node.replica() {
        Some(replica) => Some(replica.core.state.read().clone()),
        None => log.replay().await.map_err(refused)?,
    };
    let founder = state.zip(node.config.founder).map(|(state, key)| state.ledger.admission(key));
    if founder == Some(Admission::Removed) {
        return Err(Refusal::Removed);
    }
    Ok(log)
}

/// Waits for the disk, since only that shows whether the grantor is blank.
async fn opened(node: &Node) -> io::Result<Log> {
    let mut phases = node.phase.subscribe();
    let opened = async { phases.wait_for(|phase| phase.log.is_some()).await.ok()?.log.clone() };
    let log = timeout(DISK_LIMIT, opened).await.ok().flatten();
    log.ok_or_else(|| io::Error::other(node.phase.borrow().trouble.clone()))
}
