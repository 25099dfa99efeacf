//! Programs of other releases. `scripts/fault-audit --roll` takes a real one through a group.

use countdown_model::command::{Command, Done, RequestId, RunLocation};
use countdown_model::group::{Call, FromGrantor, Hello, Reply, ToGrantor};
use countdown_model::query::Query;
use countdown_model::{Hash, Refusal, Release};
use countdown_wire::{Connection, Group};
use serde::Serialize;

use crate::cluster::{Asker, Cluster, command, eventually, grant, next};

fn release(text: &str) -> Release {
    text.parse().unwrap()
}

async fn connect_as(cluster: &Cluster, group: &Group, release: Release) -> Connection {
    let mut connection = cluster.admin.dial(&cluster.members[0].endpoint).await.unwrap();
    let hello = Hello::Device { group: group.roster().group, seen: 0, release };
    connection.writer.send(&hello).await.unwrap();
    assert!(matches!(next(&mut connection).await, FromGrantor::Welcome { .. }));
    connection
}

async fn reply_to(connection: &mut Connection, frame: &impl Serialize) -> Result<Reply, Refusal> {
    connection.writer.send(frame).await.unwrap();
    loop {
        if let FromGrantor::Reply { result, .. } = next(connection).await {
            return result;
        }
    }
}

fn call(call: Call) -> ToGrantor {
    ToGrantor::Call { id: 1, call }
}

fn start_run(previous: Option<u64>, release: Release) -> Command {
    let hash = Hash::default();
    let location = RunLocation { machine: hash, boot: hash, lock: hash };
    Command::StartRunOf { previous, location, address: "127.0.0.1:1".into(), release }
}

#[tokio::test]
async fn a_required_release_stops_older_programs_that_are_connected_until_it_is_lowered() {
    let (cluster, group) = Cluster::founded(3).await;
    let (older, myself) = (release("0.0.1"), call(Call::Query(Query::Myself)));
    let Done::Started(run) = command(&group, start_run(None, older)).await else { panic!() };
    let mut asker = Asker::new(run, grant(&group).await);
    let mut old = connect_as(&cluster, &group, older).await;
    asker.refill(&mut old).await;

    command(&group, Command::RequireRelease(Release::THIS)).await;
    while !matches!(next(&mut old).await, FromGrantor::Required { release: Release::THIS, .. }) {}
    let too_old = older.meets(Some(Release::THIS)).unwrap_err();
    assert_eq!(reply_to(&mut old, &myself).await, Err(too_old.clone()));
    assert_eq!(group.command(start_run(Some(run), older)).await, Err(too_old));
    let (_, ledger) = cluster.grantor(0).ledger().unwrap();
    assert!(!ledger.serving_runs().has(cluster.admin.device(), run));
    let id = RequestId { floor: ledger.epoch(), nonce: 1 };
    let end = call(Call::Command(id, Command::EndRun { run }));
    assert_eq!(reply_to(&mut old, &end).await, Ok(Reply::Done(Done::Ok)));

    command(&group, Command::RequireRelease(older)).await;
    eventually("the lower one", || {
        (cluster.grantor(0).status().required == Some(older)).then_some(())
    })
    .await;
    assert!(reply_to(&mut old, &myself).await.is_ok());
    cluster.agree().await;
}

#[tokio::test]
async fn a_requirement_spares_the_runs_that_meet_it_and_cannot_pass_the_leaders_release() {
    let (cluster, group) = Cluster::founded(3).await;
    let Done::Started(run) = command(&group, start_run(None, Release::THIS)).await else {
        panic!()
    };
    command(&group, Command::RequireRelease(Release::THIS)).await;
    let refused = group.command(Command::RequireRelease(release("999.0.0"))).await;
    assert!(matches!(refused, Err(Refusal::BadInput(_))), "{refused:?}");
    cluster.agree().await;
    let (_, ledger) = cluster.grantor(0).ledger().unwrap();
    assert!(ledger.serving_runs().has(cluster.admin.device(), run));
    assert_eq!(ledger.required_release(), Some(Release::THIS));
}

#[tokio::test]
async fn a_later_releases_call_is_refused_by_name_and_its_connection_stays() {
    let (cluster, group) = Cluster::founded(3).await;
    let mut new = connect_as(&cluster, &group, release("999.0.0")).await;
    let (variant_of_calls, id, unknown_call) = (0u8, 1u64, 127u8);
    let refused = reply_to(&mut new, &(variant_of_calls, id, unknown_call)).await;
    assert!(matches!(&refused, Err(Refusal::Incompatible(why)) if why.contains("too new")));
    assert!(reply_to(&mut new, &call(Call::Query(Query::Myself))).await.is_ok());
}

#[tokio::test]
async fn an_upgrade_is_finished_only_with_every_members_word() {
    let (mut cluster, group) = Cluster::founded(3).await;
    let [_, follower, _] = cluster.by_role().await;
    cluster.kill(follower).await;
    let refused = countdown_grantor::finish_upgrade(&group).await.unwrap_err().to_string();
    assert!(refused.contains(&cluster.members[follower].endpoint.address), "{refused}");
    cluster.start(follower).await;
    cluster.agree().await;
    countdown_grantor::finish_upgrade(&group).await.unwrap();
}
