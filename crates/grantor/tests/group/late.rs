//! Commands that arrive after their senders have ended.

use countdown_model::command::{Command, RequestId, Version};
use countdown_model::group::{Call, FromGrantor, Reply, ToGrantor};
use countdown_model::team::TeamCommand;
use countdown_model::{DeviceId, Hash, Refusal, Release, Scope};

use crate::cluster::*;
use crate::paused::Bed;

/// Each command that gives `guest` a role, and the one that ends it.
fn roles() -> Vec<[Command; 2]> {
    let (team, share, guest) = (|| name("farm"), || name("reel"), || name("guest"));
    let owners = |add, remove| Command::ChangeOwners { share: share(), add, remove };
    let dismiss = || Command::Dismiss { share: share(), peer: guest() };
    let scope = Scope::everything;
    vec![
        [
            Command::Team(TeamCommand::AddMember { team: team(), device: guest() }),
            Command::Team(TeamCommand::TakeOut { team: team(), device: guest() }),
        ],
        [
            Command::Team(TeamCommand::AddManager { team: team(), device: guest(), outside: true }),
            Command::Team(TeamCommand::DismissManager { team: team(), device: guest() }),
        ],
        [owners(vec![guest()], vec![]), owners(vec![], vec![guest()])],
        [Command::Appoint { share: share(), peer: guest(), scope: scope() }, dismiss()],
        [Command::AppointOnDemand { share: share(), peer: guest(), scope: scope() }, dismiss()],
        [
            Command::Appoint { share: share(), peer: guest(), scope: scope() },
            Command::RevokeHolder { holder: guest() },
        ],
    ]
}

async fn bed_with_guest() -> Bed {
    let bed = Bed::new().await;
    bed.named_peer(DeviceId([20; 32]), "guest").await;
    command(&bed.group, Command::Team(TeamCommand::Add { team: name("farm"), limit: None })).await;
    bed
}

async fn send_once(bed: &Bed, id: RequestId, command: &Command) -> Result<Reply, Refusal> {
    let (mut connection, call) = (bed.connect(1).await, Call::Command(id, command.clone()));
    connection.writer.send(&ToGrantor::Call { id: 1, call }).await.unwrap();
    // A grantor also tells each device which release is required.
    loop {
        if let FromGrantor::Reply { result, .. } = next(&mut connection).await {
            return result;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_command_gives_back_no_role_that_was_ended_since_but_a_new_one_does() {
    for leader_falls in [false, true] {
        for [give, end] in roles() {
            let mut bed = bed_with_guest().await;
            let floor = bed.grantors[0].0.status().applied;
            let [late, repeat] = [1, 2].map(|nonce| RequestId { floor, nonce });
            let done = send_once(&bed, repeat, &give).await;
            assert!(matches!(done, Ok(Reply::Done(_))), "{give:?}: {done:?}");
            // The first link does not hear of this, so its next command has too old a floor.
            command(&bed.group.another_link(), end).await;
            if leader_falls {
                bed.grantors.remove(0);
            }

            assert_eq!(send_once(&bed, late, &give).await, Ok(Reply::Overtaken), "{give:?}");
            assert_eq!(send_once(&bed, repeat, &give).await, done, "it keeps its first result");
            command(&bed.group, give).await;
        }
    }
}

/// Each setting or ending, and a later command of the same device that it would undo.
fn settings_and_endings() -> Vec<[Command; 2]> {
    let (share, farm) = (|| name("reel"), || name("farm"));
    let invite =
        |n| Command::Invite { name: name("new"), secret_hash: Hash([n; 32]), admin: false };
    let limit =
        |n| Command::SetLimits { device: name("guest"), capabilities: Some(n), connections: None };
    let remove = Command::RemoveDevice { name: name("new"), destroyed: false, heir: None };
    let scopes = [Scope::everything(), Scope::parse(["a"]).unwrap()];
    let remove_team = TeamCommand::Remove { team: farm(), destroyed: false, heir: None };
    let mut all = vec![
        [Some(Scope::everything()), None].map(|scope| Command::Receive { share: share(), scope }),
        scopes.map(|scope| Command::Appoint { share: share(), peer: name("guest"), scope }),
        [9, 1].map(limit),
        [9, 1].map(|limit| Command::Team(TeamCommand::SetLimit { team: farm(), limit })),
        [1, 2].map(invite),
        [remove, invite(1)],
        [Release::THIS, Release::UNSTATED].map(Command::RequireRelease),
        [false, true].map(|has_left| Command::LeaveToMirrors { share: share(), has_left }),
        [remove_team, TeamCommand::Add { team: farm(), limit: None }].map(Command::Team),
    ];
    let undone =
        roles().into_iter().filter(|[_, end]| !matches!(end, Command::RevokeHolder { .. }));
    all.extend(undone.map(|[give, end]| [end, give]));
    all
}

/// The reply to a removal of an owner whose floor is from before another device added it. With
/// `is_second_copy`, it was sent again after an earlier such addition.
async fn late_removal(is_second_copy: bool) -> Result<Reply, Refusal> {
    let bed = bed_with_guest().await;
    let owners = |add, remove| Command::ChangeOwners { share: name("reel"), add, remove };
    let (add, remove) = (owners(vec![name("guest")], vec![]), owners(vec![], vec![name("guest")]));
    let (_, other) = bed.named_peer(DeviceId([21; 32]), "other").await;
    command(&bed.group, owners(vec![name("guest"), name("other")], vec![])).await;
    let sent_now = || RequestId { floor: bed.grantors[0].0.status().applied, nonce: 1 };
    let mut late = sent_now();
    command(&other, add.clone()).await;
    if is_second_copy {
        assert_eq!(send_once(&bed, late, &remove).await, Ok(Reply::Overtaken));
        late = sent_now();
        command(&other, add).await;
    }
    let reply = send_once(&bed, late, &remove).await;
    // A sender that still waits gets through, although it has not heard of the addition.
    command(&bed.group, remove).await;
    reply
}

#[tokio::test(start_paused = true)]
async fn a_late_removal_undoes_no_later_addition_by_another_device() {
    assert_eq!(late_removal(false).await, Ok(Reply::Overtaken));
}

/// An open bug: see `journal/bugs/late-removal-undoes-anothers-addition.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the late removal took effect")]
async fn nor_does_one_that_has_yielded_before() {
    assert!(
        !matches!(late_removal(true).await, Ok(Reply::Done(_))),
        "the late removal took effect"
    );
}

#[tokio::test(start_paused = true)]
async fn a_late_setting_or_ending_undoes_no_later_command_of_its_device() {
    for leader_falls in [false, true] {
        for [first, later] in settings_and_endings() {
            let mut bed = bed_with_guest().await;
            let late = RequestId { floor: bed.grantors[0].0.status().applied, nonce: 1 };
            let other = bed.group.another_link();
            _ = other.command(first.clone()).await;
            command(&other, later).await;
            if leader_falls {
                bed.grantors.remove(0);
            }

            assert_eq!(send_once(&bed, late, &first).await, Ok(Reply::Overtaken), "{first:?}");
            command(&bed.group, first).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_ending_takes_no_tag_or_share_that_was_made_again() {
    let (share, root) = (|| name("cut"), Hash([2; 32]));
    let publish =
        || Command::Publish { share: share(), version: Version { root, files: 1, bytes: 1 } };
    let tag = || Command::Tag { share: share(), tag: name("final"), number: 1, root };
    let untag = Command::Untag { share: share(), tag: name("final") };
    for (end, again) in
        [(untag, tag()), (Command::Unshare { share: share(), revoke: true }, publish())]
    {
        let bed = bed_with_guest().await;
        let appoint =
            Command::Appoint { share: share(), peer: name("guest"), scope: Scope::everything() };
        for step in [publish(), appoint, tag()] {
            command(&bed.group, step).await;
        }
        let late = RequestId { floor: bed.grantors[0].0.status().applied, nonce: 1 };
        let other = bed.group.another_link();
        command(&other, end.clone()).await;
        command(&other, again).await;

        assert_eq!(send_once(&bed, late, &end).await, Ok(Reply::Overtaken), "{end:?}");
        command(&bed.group, end).await;
    }
}

#[tokio::test(start_paused = true)]
async fn versions_of_a_live_share_do_not_hold_off_its_end() {
    let (bed, share) = (bed_with_guest().await, name("reel"));
    let id = RequestId { floor: bed.grantors[0].0.status().applied, nonce: 1 };
    let version = Version { root: Hash([2; 32]), files: 1, bytes: 1 };
    command(&bed.group, Command::Publish { share: share.clone(), version }).await;
    let reply = send_once(&bed, id, &Command::Unshare { share, revoke: true }).await;
    assert!(matches!(reply, Ok(Reply::Done(_))), "{reply:?}");
}
