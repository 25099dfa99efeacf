//! Commands that arrive after their senders have ended.

use countdown_model::command::{Command, RequestId};
use countdown_model::group::{Call, FromGrantor, Reply, ToGrantor};
use countdown_model::team::TeamCommand;
use countdown_model::{DeviceId, Refusal, Scope};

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

async fn send_once(bed: &Bed, id: RequestId, command: &Command) -> Result<Reply, Refusal> {
    let (mut connection, call) = (bed.connect(1).await, Call::Command(id, command.clone()));
    connection.writer.send(&ToGrantor::Call { id: 1, call }).await.unwrap();
    let FromGrantor::Reply { result, .. } = next(&mut connection).await else { panic!("no reply") };
    result
}

#[tokio::test(start_paused = true)]
async fn a_late_command_gives_back_no_role_that_was_ended_since_but_a_new_one_does() {
    for leader_falls in [false, true] {
        for [give, end] in roles() {
            let mut bed = Bed::new().await;
            bed.named_peer(DeviceId([20; 32]), "guest").await;
            let team = TeamCommand::Add { team: name("farm"), limit: None };
            command(&bed.group, Command::Team(team)).await;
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
