//! Answers other grantors, and the founder.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::group::Endpoint;
use countdown_model::{DeviceId, GroupId, Refusal, limits};
use countdown_wire::{Connection, FrameReader, FrameWriter, decode};
use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use openraft::raft::AppendEntriesRequest;
use tokio::task::{JoinSet, unconstrained};
use tokio::time::{interval, sleep, timeout};

use super::protocol::{self, Opening, Positions, RaftReply, Request, Response, VERSION};
use crate::access::Required;
use crate::detector::BEACON_EVERY;
use crate::node::{Node, REMOVED};
use crate::raft::log::lacks_room;
use crate::raft::{LogId, Vote, machine};
use crate::recovery::rule::{Report, Trust};
use crate::recovery::starts::Starts;
use crate::replica::Replica;
use crate::{backup, founding, recovery};

const OPEN_REQUESTS: usize = 1_024;
const UNSENT_BYTES: usize = 1 << 20;
/// The opening is sent along with the hello.
const OPENING_LIMIT: Duration = Duration::from_secs(5);
/// A member pings several times a second.
const SILENCE_LIMIT: Duration = Duration::from_secs(20);

/// Serves a connection that began with `Hello::Replica`.
pub async fn serve(node: Arc<Node>, mut connection: Connection) -> io::Result<()> {
    let frame = timeout(OPENING_LIMIT, connection.reader.frame()).await??;
    let opening = match decode(&frame)? {
        (VERSION, opening) => decode(opening)?.0,
        (version, _) => {
            let why = format!("this grantor speaks version {VERSION}, not {version}; upgrade");
            return connection.writer.send(&Err::<(), _>(Refusal::BadInput(why))).await;
        }
    };
    let thread = match opening {
        Opening::Beacons(_) => node.threads.beacons.clone(),
        _ => node.threads.consensus.clone(),
    };
    let mut task = JoinSet::new();
    task.spawn_on(async move { serve_opened(&node, connection, opening).await }, &thread);
    task.join_next().await.expect("the set has a task")?
}

async fn serve_opened(node: &Node, mut connection: Connection, opening: Opening) -> io::Result<()> {
    let from = connection.remote;
    let admitted = admit(node, from, &opening);
    connection.writer.send(&admitted).await?;
    admitted.map_err(io::Error::other)?;
    connection.reader.set_limit(limits::FRAME_BYTES);
    match opening {
        Opening::Calls(group) | Opening::Beacons(group) => {
            let Connection { reader, writer, .. } = connection;
            *node.callers.lock().entry(from).or_default() += 1;
            let ended = serve_calls(node, group, from, reader, writer).await;
            on_calls_ended(node, from);
            ended
        }
        Opening::InstallSnapshot(_, vote) => install_snapshot(node, connection, vote).await,
        Opening::FetchSnapshot(_) => {
            let log = node.log().ok_or_else(held_back)?;
            let snapshot = log.store.snapshot().ok_or_else(held_back)?;
            protocol::send_snapshot(&mut connection, &snapshot, &log).await
        }
        Opening::Removed(_) => {
            node.members().inspect(|members| _ = members.removed.send_replace(true));
            Ok(())
        }
        Opening::Report(group) => {
            let mut announced: Option<Starts> =
                timeout(OPENING_LIMIT, connection.reader.message()).await??;
            // The asker may be a member that was added since, whose old home must not get this
            // replica's vote. A replica with a majority misses no member.
            if let Err(refusal) = admit_member(node, group, from)
                && let Some(theirs) = announced.take()
            {
                let word = node.log().and_then(|log| log.starts().word_of(from, &theirs));
                let word = word.filter(|_| !node.replica().is_some_and(|it| it.in_majority()));
                announced = Some(word.ok_or_else(|| io::Error::other(refusal))?);
            }
            // It would give the asker's side no vote, so that side must not wait for an election.
            let report = store_and_report(node, announced).await?;
            connection
                .writer
                .send(&Report { trust: Trust::Recovering, leads: false, ..report })
                .await
        }
        Opening::Backup(_) => {
            backup::send(&*node.replica().ok_or_else(held_back)?, connection).await
        }
        Opening::Moved(_, member) => (node.config.save_hint)(member),
        Opening::Introduce(_, address, _) => {
            node.members().inspect(|it| it.introduce(vec![Endpoint { device: from, address }]));
            Ok(())
        }
        Opening::Inquire => connection.writer.send(&founding::group_info(node).await?).await,
        Opening::Found => founding::receive(node, connection).await,
        Opening::Vouch(group, seen) => {
            connection.writer.send(&founding::accept_word(node, group, seen).await).await
        }
        Opening::Enlist(roster) => {
            connection.writer.send(&founding::accept_enlistment(node, &roster).await).await
        }
    }
}

fn admit(node: &Node, from: DeviceId, opening: &Opening) -> Result<(), Refusal> {
    match opening {
        _ if node.was_removed() => Err(Refusal::Denied(REMOVED.into())),
        // It is let in to be told so.
        Opening::Calls(group) if is_of(node, *group) && has_tombstone(node, from) => Ok(()),
        // An old home may name none of the present members, who wait for its report all the same.
        // That changes nothing here, and shows no more than a status does.
        Opening::Report(group) if is_of(node, *group) => Ok(()),
        Opening::InstallSnapshot(..) | Opening::Backup(_) if node.replica().is_none() => {
            Err(Refusal::Unavailable(held_back().to_string()))
        }
        // The ledger decides, once this replica has caught up.
        Opening::Backup(group) if is_of(node, *group) => Ok(()),
        Opening::Calls(group)
        | Opening::Beacons(group)
        | Opening::Backup(group)
        | Opening::InstallSnapshot(group, _)
        | Opening::Removed(group)
        | Opening::Report(group)
        | Opening::FetchSnapshot(group) => admit_member(node, *group, from),
        // Its ledger may be behind, but a hint gives no right: every dial proves the key.
        Opening::Moved(group, member) => {
            admit_member(node, *group, member.device)?;
            if node.replica().is_none() && node.config.founder == Some(from) {
                return Ok(());
            }
            let replica = node.replica().filter(|it| !it.in_majority());
            let replica =
                replica.ok_or(Refusal::Denied("it needs no hint, or is held back".into()))?;
            replica.judge(from, Required::Admin)
        }
        // An old disk may lack the tombstone of a former member, whose chain stays valid.
        Opening::Introduce(group, _, chain) => {
            let is_member = |key| admit_member(node, *group, key).is_ok();
            // Nobody is added without a sole voter, so that one is an old copy. It commits by itself,
            // and would bring those entries into the group.
            let is_alone = |it: &Replica| it.is_majority(&[it.members.me()].into());
            let is_proven = node.replica().is_some_and(|it| !it.in_majority() && !is_alone(&it))
                && !has_tombstone(node, from)
                && chain.proves(*group, from, |key| is_member(key) && !has_tombstone(node, key));
            is_proven.then_some(()).ok_or(Refusal::Denied("it needs no such member".into()))
        }
        Opening::Inquire | Opening::Found | Opening::Enlist(_) | Opening::Vouch(..) => {
            let why = format!("it was not started with `--founder {from}`");
            (node.config.founder == Some(from)).then_some(()).ok_or(Refusal::Denied(why))
        }
    }
}

fn admit_member(node: &Node, group: GroupId, from: DeviceId) -> Result<(), Refusal> {
    match node.members() {
        Some(members) if members.group == group && members.contains(from) => Ok(()),
        _ => Err(Refusal::Denied("it knows no such member of that group".into())),
    }
}

fn is_of(node: &Node, group: GroupId) -> bool {
    node.members().is_some_and(|members| members.group == group)
}

/// Only a committed one counts here. A grantor that is told answers nobody again, so the tombstone
/// that excuses it must outlast the loss of a disk.
fn has_tombstone(node: &Node, device: DeviceId) -> bool {
    node.replica().is_some_and(|it| it.core.state.read().head.removals.has_tombstone(device))
}

async fn serve_calls(
    node: &Node,
    group: GroupId,
    from: DeviceId,
    mut reader: FrameReader,
    mut writer: FrameWriter,
) -> io::Result<()> {
    let mut open = FuturesUnordered::new();
    let (mut checks, mut received) = (interval(SILENCE_LIMIT), None);
    checks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        let unsent = writer.pending();
        let room = open.len() < OPEN_REQUESTS && unsent < UNSENT_BYTES;
        tokio::select! {
            biased;
            // Also for a member that does not read, as a command holds a turn that others wait for.
            Some(answer) = open.next() => writer.push(&answer)?,
            flushed = writer.flush(), if unsent > 0 => flushed?,
            message = reader.message::<(u64, Request)>(), if room => {
                let (id, request) = message?;
                let admitted = admit_member(node, group, from);
                let surveys = matches!(request, Request::Report(_));
                if (surveys || admitted.is_err()) && has_tombstone(node, from) {
                    writer.push(&(id, Response::Removed))?;
                    continue;
                }
                admitted.map_err(io::Error::other)?;
                let replica = node.replica();
                if matches!(request, Request::Batches(_) | Request::Notices(_)) {
                    replica.inspect(|replica| forward(replica, from, request));
                    continue;
                }
                let mut answer = Box::pin(async move {
                    let response = answer(node, replica.as_deref(), from, request).await;
                    (id, response.unwrap_or(Response::Declined))
                });
                // Taking each first step here hands appends and commands on in their order.
                match unconstrained(&mut answer).now_or_never() {
                    Some(answer) => writer.push(&answer)?,
                    None => open.push(answer),
                }
            }
            _ = checks.tick() => if received.replace(reader.received()) == Some(reader.received()) {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
    }
}

/// A member that replaces a silent connection opens the new one first, so it has not hung up.
fn on_calls_ended(node: &Node, from: DeviceId) {
    let mut callers = node.callers.lock();
    callers.entry(from).and_modify(|open| *open -= 1);
    if callers.extract_if(from..=from, |_, open| *open == 0).next().is_some()
        && let Some(replica) = node.replica()
    {
        replica.detector.lock().on_hang_up(from);
        replica.alarm.notify_one();
    }
}

fn forward(replica: &Replica, from: DeviceId, request: Request) {
    match request {
        Request::Batches(batches) => replica.core.office.on_forwarded_batches(from, batches),
        Request::Notices(notices) => replica.core.office.on_forwarded_notices(&notices),
        _ => {}
    }
}

/// With no `replica`, the grantor is held back: it shows its disk, and takes part in nothing.
async fn answer(
    node: &Node,
    replica: Option<&Replica>,
    from: DeviceId,
    request: Request,
) -> Option<Response> {
    Some(match request {
        Request::Ping => replica.map(|_| Response::Done)?,
        Request::Batches(_) | Request::Notices(_) => Response::Done,
        Request::Beacon { term, has_majority, applied } => {
            replica?.note_committed(applied);
            replica?.hear_beacon(from, term, has_majority).then_some(Response::Done)?
        }
        Request::Report(announced) => {
            Response::Report(store_and_report(node, announced).await.ok()?)
        }
        Request::Entries { from } => recovery::copy::entries(&node.log()?, from).await?,
        Request::Append(append, theirs) => {
            let call = async |it: &Replica| it.raft.append_entries(append).await.ok();
            answer_raft(node, from, &theirs, call, |it| RaftReply::Appended(it.into())).await?
        }
        Request::PreVote(vote, theirs) => {
            let call = async |it: &Replica| it.pre_vote(vote).await;
            answer_raft(node, from, &theirs, call, RaftReply::Voted).await?
        }
        Request::Vote(vote, theirs) => {
            let call = async |it: &Replica| it.vote(vote).await;
            answer_raft(node, from, &theirs, call, RaftReply::Voted).await?
        }
        Request::TakeOver(transfer, theirs) => {
            let call = async |it: &Replica| it.raft.handle_transfer_leader(transfer).await.ok();
            answer_raft(node, from, &theirs, call, RaftReply::TookOver).await?
        }
        Request::Rejoin(theirs) => rejoin(replica?, from, &theirs).await?,
        Request::Command(by, id, command) => {
            let (position, result) = replica?.execute_as_leader(by, id, command).await?;
            Response::Executed(position, result)
        }
        Request::Program => Response::Program(protocol::Program::THIS),
        Request::Digests => Response::Digests(replica?.core.digests.history()),
        Request::Stops { base } => Response::Stops(replica?.log.stops_beyond(base)?),
        Request::Positions => Response::Positions(Positions {
            stored: node.log()?.last().map_or(0, |last| last.index),
            applied: replica.map_or(0, |it| *it.core.position.borrow()),
        }),
        Request::MajorityDistance => {
            Response::MajorityDistance(replica?.majority_distance()?.into())
        }
        Request::ReadIndex => Response::Position(replica?.read_index().await?),
        Request::Change(change) => Response::Changed(replica?.lead_change(change).await),
        Request::Barrier => Response::Committed(barrier(replica?).await?),
    })
}

/// Raft gets the call only if both sides are on their newest start. Each hears the other's starts
/// either way.
async fn answer_raft<T>(
    node: &Node,
    from: DeviceId,
    theirs: &Starts,
    call: impl AsyncFnOnce(&Replica) -> Option<T>,
    reply: impl FnOnce(T) -> RaftReply,
) -> Option<Response> {
    let replica = node.replica();
    let log = replica.as_ref().map_or_else(|| node.log(), |replica| Some(replica.log.clone()))?;
    let counts = log.hear(node.config.network.device(), from, theirs);
    let result = match replica.filter(|_| counts) {
        Some(replica) => call(&replica).await,
        None => None,
    };
    Some(Response::Raft(log.starts(), result.map(reply)))
}

async fn store_and_report(node: &Node, announced: Option<Starts>) -> io::Result<Report> {
    let log = node.log().ok_or_else(held_back)?;
    if let Some(theirs) = announced {
        log.change_starts(|known| known.merge(&theirs)).await?;
    }
    recovery::report(node, &log)
}

/// A second copy of a home must not put the one that works out of work: they would take turns.
async fn rejoin(leader: &Replica, member: DeviceId, theirs: &Starts) -> Option<Response> {
    if let Some(address) = leader.members.at_work(member, &leader.log.starts()).await {
        return Some(Response::Twin(address));
    }
    leader.log.learn_starts(theirs);
    let barrier = barrier(leader).await?;
    Some(Response::Rejoined(leader.log.starts(), barrier))
}

/// Commits an empty entry. It gives up once `leader` hears no majority, since the member that waits
/// may be the one that the majority lacks.
async fn barrier(leader: &Replica) -> Option<LogId> {
    let alone = async {
        while leader.in_majority() {
            sleep(BEACON_EVERY).await;
        }
    };
    tokio::select! {
        biased;
        () = alone => None,
        written = leader.raft.write_blank() => Some(written.ok()?.log_id),
    }
}

async fn install_snapshot(node: &Node, mut connection: Connection, vote: Vote) -> io::Result<()> {
    let replica = node.replica().ok_or_else(held_back)?;
    let theirs: Starts = timeout(OPENING_LIMIT, connection.reader.message()).await??;
    if !replica.log.hear(replica.members.me(), connection.remote, &theirs) {
        return Err(held_back());
    }
    let receive = async {
        let incoming = replica.log.store.receive_snapshot().await?;
        protocol::receive_snapshot(&mut connection, incoming).await
    };
    let snapshot = match receive.await {
        Err(error) if lacks_room(&error) => {
            node.counters.disk_failures.add(1);
            replica.log.pause_after_failed_snapshot(&error).await;
            return Err(error);
        }
        received => machine::describe(received?)?,
    };
    drop_conflict(&replica, vote, snapshot.meta.last_log_id).await?;
    let installed = replica.raft.install_full_snapshot(vote, snapshot).await;
    connection.writer.send(&(replica.log.starts(), installed.map_err(io::Error::other)?.vote)).await
}

/// Drops an entry that conflicts with a snapshot's `last`, and those after it, as an empty append does.
///
/// openraft would instead drop all that it does not know to be committed, before it stores the snapshot.
/// Until then, and after a crash, this replica would deny stops that it has acknowledged.
async fn drop_conflict(replica: &Replica, vote: Vote, last: Option<LogId>) -> io::Result<()> {
    let conflict = || replica.log.id_at(last?.index).filter(|own| Some(*own) != last);
    if conflict().is_some() {
        let (prev_log_id, entries, leader_commit) = (last, Vec::new(), None);
        let append = AppendEntriesRequest { vote, prev_log_id, entries, leader_commit };
        replica.raft.append_entries(append).await.map(drop).map_err(io::Error::other)?;
    }
    conflict().map_or(Ok(()), |_| Err(io::Error::other("the snapshot's sender no longer leads")))
}

fn held_back() -> io::Error {
    io::Error::other("this grantor is held back")
}

#[cfg(test)]
mod tests {
    use countdown_model::group::Roster;
    use countdown_storage::SimDrive;
    use countdown_upgrade::Upgradable;
    use countdown_wire::{Identity, Tls};
    use openraft::EntryPayload;
    use tokio::runtime::Handle;

    use super::*;
    use crate::config::GrantorConfig;
    use crate::members::Members;
    use crate::raft::{Entry, log::Log};
    use crate::state::State;

    const LEDGER: &[u8] =
        include_bytes!("../../../ledger/tests/ledger/stored/removed-owner.ledger");
    const LEADER: DeviceId = DeviceId([1; 32]);

    async fn follower() -> io::Result<Arc<Replica>> {
        let network = Arc::new(Tls::new(&Identity::generate()));
        let config = GrantorConfig::new(network, "", Box::new(|| Ok(SimDrive::new(1).mount())));
        let ledger = (*Upgradable::read_from(LEDGER)?).clone();
        let voter = |device| Endpoint { device, address: String::new() };
        let members = [LEADER, config.network.device()].map(voter).into();
        let roster = Roster { group: ledger.group(), members };
        let (mut log, _) = Log::open((config.open_disk)()?).await?;
        log.save_state(State::genesis(&roster, ledger)?).await?;
        log.align_with_snapshot().await?;
        let members = Members::new(config.network.clone(), &Handle::current(), &roster);
        Replica::start(&config, &Arc::default(), members, log, Trust::Proven).await
    }

    #[tokio::test]
    async fn entries_before_a_snapshots_conflict_stay_until_the_snapshot_is_in() -> io::Result<()> {
        let (replica, id) = (follower().await?, LogId::new_term_index);
        let entry = |index| Entry { log_id: id(2, index), payload: EntryPayload::Blank };
        let append = AppendEntriesRequest {
            vote: Vote::new_committed(2, LEADER),
            prev_log_id: Some(id(0, 0)),
            entries: (1..=4).map(entry).collect(),
            leader_commit: None,
        };
        replica.raft.append_entries(append).await.unwrap().unwrap();

        let deposed = drop_conflict(&replica, Vote::new_committed(1, LEADER), Some(id(1, 3))).await;
        assert!(deposed.is_err() && replica.log.last() == Some(id(2, 4)));
        drop_conflict(&replica, Vote::new_committed(3, LEADER), Some(id(3, 3))).await?;
        assert_eq!(replica.log.last(), Some(id(2, 2)));
        Ok(())
    }
}
