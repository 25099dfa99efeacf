//! Brings a replica back whose disk is old, empty, damaged or merely unproven, as [`rule`] directs.

pub(crate) mod copy;
pub(crate) mod moving;
pub mod rule;
pub mod starts;
pub mod vouching;

use std::io;
use std::time::Duration;

use countdown_model::{DeviceId, escape};
use countdown_storage::Condition;
use tokio::time::{sleep, timeout};

use crate::members::protocol::{Request, Response};
use crate::members::{Channel, Members};
use crate::node::Node;
use crate::raft::log::{Log, MemberHistory, end_of, lacks_room};
use crate::raft::{self, LogId};
use crate::removals::Stage;
use rule::{Obstacle, Report, Round, Step, Trust};
use starts::Start;

const RETRY_AFTER: Duration = Duration::from_millis(50);
const BARRIER_LIMIT: Duration = Duration::from_secs(3);

/// Why a replica whose witness proves its disk is not trusted.
pub(crate) const SUPERSEDED: &str =
    "this data folder is old: the grantor has since been started from another copy of its home";

const VOUCH_REFUSED: &str =
    "`--vouch` is not enough: the machine where it last worked may still hold its witness";

/// Returns once `log` holds everything that this replica may ever have acknowledged, and belongs to a
/// new start that the others have stored. Or once the founder has vouched for a sole voter.
pub(crate) async fn recover(
    node: &Node,
    members: &Members,
    log: &mut Log,
    condition: &Condition,
    asked_to_vouch: bool,
) -> io::Result<Trust> {
    // The record of contacts is on the same disk.
    node.contacts.note_lapse();
    let cause = match condition {
        Condition::Damaged(how) => format!("its data was damaged ({})", escape(how)),
        _ if log.last().is_none() => "its data folder is empty".into(),
        _ if asked_to_vouch => VOUCH_REFUSED.into(),
        _ if log.witnessed() && log.starts().is_superseded(members.me()) => SUPERSEDED.into(),
        _ if log.witnessed() => {
            "it was upgraded, so it must show that this is its newest home".into()
        }
        _ => "its machine has rebooted or its data folder was replaced, so the data may be old"
            .into(),
    };
    node.set_trouble(format!("{cause}; it is catching up before it votes"));
    let (mut earlier, mut proposed) = (None::<Round>, None);
    loop {
        let own = report(node, log)?;
        let mut round = members.survey(own.last, earlier.as_ref().and(Some(&own.starts))).await;
        round.values().for_each(|report| log.learn_starts(&report.starts));
        round.insert(members.me(), own);
        members.introduce(rule::awaited(round.values()));
        let copied = match rule::next_step(earlier.take().as_ref(), &round) {
            Step::AskAgain => {
                propose(&mut proposed, members, log).await?;
                earlier = Some(round);
                continue;
            }
            Step::Follow { leader } if proposed.is_none() && !commits(leader, members).await => {
                Err(io::Error::other("the leader committed nothing"))
            }
            Step::Follow { leader } => {
                propose(&mut proposed, members, log).await?;
                let barrier = members.call(leader, Channel::Control, Request::Rejoin(log.starts()));
                match timeout(BARRIER_LIMIT, barrier).await {
                    Ok(Some(Response::Rejoined(starts, id))) => {
                        log.learn_starts(&starts);
                        copy::up_to(id, leader, members, log).await
                    }
                    Ok(Some(Response::Twin(address))) => {
                        node.set_trouble(twin_at(&address));
                        sleep(RETRY_AFTER).await;
                        continue;
                    }
                    _ => Err(io::Error::other("the leader committed nothing")),
                }
            }
            Step::Adopt { term, from, last } => {
                log.take_as_voted(term, members.me()).await?;
                let last = LogId::new_term_index(last.term, last.position);
                copy::up_to(last, from, members, log).await
            }
            Step::Wait(obstacle) => {
                if node.phase.borrow().has_founders_word
                    && obstacle == Obstacle::SoleVoter(members.me())
                {
                    return Ok(Trust::Vouched);
                }
                // A survey leaves out this grantor's own key, so it cannot see a twin that leads.
                let may_have_twin = obstacle == Obstacle::NoLeader && cause == SUPERSEDED;
                let twin = if may_have_twin { members.leading_twin().await } else { None };
                node.set_trouble(match twin {
                    Some(address) => twin_at(&address),
                    None => format!("{cause}; {}", advice(&obstacle, members.me(), log)?),
                });
                sleep(RETRY_AFTER).await;
                continue;
            }
        };
        let error = match copied.and_then(|()| still_newest(proposed, members.me(), log)) {
            Ok(start) => {
                log.change_starts(|starts| starts.take(start)).await?;
                return Ok(Trust::Proven);
            }
            Err(error) => error,
        };
        if error.kind() == io::ErrorKind::Unsupported {
            return Err(error);
        }
        if lacks_room(&error) {
            log.store.check()?;
            node.counters.disk_failures.add(1);
            node.set_trouble(format!("{cause}; {}", no_room(&error)));
            log.pause_after_failed_snapshot(&error).await;
        }
        tracing::info!(%error, "catching up starts over");
        sleep(RETRY_AFTER).await;
    }
}

fn no_room(error: &io::Error) -> String {
    format!("it cannot copy the ledger ({error}); make room on its disk, and it resumes by itself")
}

fn twin_at(address: &str) -> String {
    format!(
        "another copy of its home is at work at {}; stop one of the two, and delete that one's home",
        escape(address)
    )
}

/// Whether `leader` commits an entry without this replica. One that has yet to miss its majority is
/// told no start: that would be of no use, and would refuse a later copy of this home that is vouched for.
async fn commits(leader: DeviceId, members: &Members) -> bool {
    let barrier = members.call(leader, Channel::Control, Request::Barrier);
    matches!(timeout(BARRIER_LIMIT, barrier).await, Ok(Some(Response::Committed(_))))
}

/// Makes up a new start, unless the last one is still the newest. It is stored before anyone is told,
/// so that no later start from this folder is older.
async fn propose(proposed: &mut Option<Start>, members: &Members, log: &Log) -> io::Result<()> {
    let me = members.me();
    if still_newest(*proposed, me, log).is_err() {
        let random = members.network.random();
        *proposed = Some(log.change_starts(|starts| starts.propose(me, random)).await?);
    }
    Ok(())
}

fn still_newest(proposed: Option<Start>, me: DeviceId, log: &Log) -> io::Result<Start> {
    let newest = proposed.filter(|start| log.starts().is_newest(me, *start));
    newest.ok_or_else(|| io::Error::other("a member knows of a newer start"))
}

/// What this grantor says of itself to one that is recovering.
pub(crate) fn report(node: &Node, log: &Log) -> io::Result<Report> {
    let replica = node.replica();
    let MemberHistory { last, memberships, latest_is_committed, removals, .. } =
        log.member_history()?;
    let roster = node.roster().map(|roster| roster.members).unwrap_or_default();
    let voters = memberships.last().map_or_else(|| roster.clone(), raft::voters);
    let in_force = rule::memberships_in_force(&memberships, latest_is_committed);
    Ok(Report {
        trust: replica.as_ref().map_or(Trust::Recovering, |replica| replica.trust()),
        leads: replica.is_some_and(|replica| replica.is_leader() && replica.in_majority()),
        last: last.map(end_of),
        term: log.term()?,
        voters: voters.iter().map(|voter| voter.device).collect(),
        // Of two addresses for one key, the later one counts.
        named: roster.into_iter().chain(in_force.iter().flat_map(raft::nodes)).collect(),
        tombstones: removals.at(Stage::Tombstone).collect(),
        starts: log.starts(),
    })
}

fn advice(obstacle: &Obstacle, me: DeviceId, log: &Log) -> io::Result<String> {
    let vouch = if log.last_witness_is_gone()? {
        "restart this grantor with `--vouch`"
    } else {
        "run `countdown grantor prepare-move` where it last worked, copy its home again, and start \
         it with `--vouch`. If that machine or container has since restarted or been destroyed, \
         use `--vouch --witness-gone` instead"
    };
    let has_data = log.last().is_some();
    Ok(match obstacle {
        Obstacle::NoLeader => "it waits for the others to elect a leader".into(),
        Obstacle::Silent(silent) => {
            let silent: Vec<_> = silent.iter().map(ToString::to_string).collect();
            let last_resort = format!(
                ". If that cannot be done, and this folder is surely as the grantor left it, {vouch}"
            );
            format!(
                "it does not vote until it has heard from {}, which may hold a newer log; start \
                 or reconnect them, or if other grantors have replaced them, name this one in \
                 `countdown grantor add`{}",
                silent.join(" and "),
                if has_data { &last_resort } else { "" }
            )
        }
        Obstacle::SoleVoter(only) if *only != me => {
            format!("it waits for {only}, the group's only voter, to get back to work")
        }
        Obstacle::SoleVoter(_) => format!(
            "it was the group's only voter, so nobody can show that this folder is current. If \
             grantors have been added since, name this one in `countdown grantor add` on its \
             founder, once `countdown status` shows them there. If instead this folder is surely as \
             the grantor left it, {vouch}{}. If that is untrue, a revocation may be undone",
            match log.last_witness_is_gone()? {
                true => ", or give that word with `countdown grantor add` on its founder",
                false => "",
            }
        ),
        Obstacle::TooManyEmpty => format!(
            "a majority of the grantors have no data, so an acknowledged revocation may be lost; \
             use `countdown grantor restore`, or to accept that{}",
            match has_data {
                true => format!(" and go on from this folder, {vouch}"),
                false => ", restart the grantor that has the newest data with `--vouch`".into(),
            }
        ),
    })
}
