//! No command stops the group, and a leader that cannot commit gives way.

use std::sync::Arc;
use std::time::Duration;

use countdown_model::command::Command;
use countdown_model::group::{FromGrantor, Role};
use countdown_model::{DeviceId, Hash, Refusal};
use tokio::time::sleep;

use crate::cluster::*;
use crate::link::key;
use crate::paused::Bed;

#[tokio::test(start_paused = true)]
async fn a_command_of_names_that_grow_under_nfc_is_refused_and_the_group_carries_on() {
    let bed = Bed::new().await;
    // A `Grant`, spelled out so that its names stay as they are. Each would double in NFC.
    let issue = (vec!["\u{f43}".repeat(10); 70_000], 1u64, None::<()>, None::<()>);
    let call = (0u8, 1u64, 0u8, (0u64, 1u64), 7u8, "nosuch", issue, false);
    let mut connection = bed.connect(0).await;
    connection.writer.send(&call).await.unwrap();
    let reply = next(&mut connection).await;
    assert!(matches!(reply, FromGrantor::Reply { result: Err(Refusal::NoSuchName(_)), .. }));
    command(&bed.group, Command::Revoke { cap: bed.cap }).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_entries_do_not_get_through_is_replaced() {
    let bed = Bed::new().await;
    let leader = bed.grantors[0].0.endpoint().device;
    lose_an_entry(&bed, move |from| from == leader).await;
    sleep(Duration::from_secs(2)).await;
    command(&bed.group, Command::Revoke { cap: bed.cap }).await;
    let status = bed.grantors[0].0.status();
    assert_eq!((status.role, status.stalled, status.trouble), (Role::Follower, false, None));
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_cannot_commit_or_be_replaced_says_so_until_it_can() {
    let mut bed = Bed::new().await;
    bed.grantors.pop();
    let leader = &bed.grantors[0].0;
    let key = leader.endpoint().device;
    lose_an_entry(&bed, move |from| from == key).await;
    sleep(Duration::from_secs(2)).await;
    let stats = leader.stats();
    assert!(stats.status.stalled && !stats.in_majority);
    assert!(stats.status.trouble.unwrap().contains("cannot commit"));

    bed.admin.conditions.send_modify(|now| now.lost = None);
    sleep(Duration::from_secs(2)).await;
    command(&bed.group, Command::Revoke { cap: bed.cap }).await;
    assert_eq!(leader.status().trouble, None);
}

/// Raft refuses the entries of a leader that no majority has answered for 2 s. The allocator has
/// already counted such an entry, so it must start again from the log, as a new leader would.
#[tokio::test(start_paused = true)]
async fn a_leader_whose_entry_is_refused_begins_an_epoch_within_its_term() {
    for (pause_ms, begins_epoch) in [(1_500, false), (2_500, true)] {
        let bed = Bed::new().await;
        let (mut asker, mut peer) = (Asker::new(bed.run, bed.cap), bed.connect(0).await);
        asker.refill(&mut peer).await;
        let (epoch, term) = (asker.epoch, bed.grantors[0].0.status().term);
        let network = &bed.admin.conditions;
        network.send_modify(|now| now.held = [key(&bed, 1), key(&bed, 2)].into());
        sleep(Duration::from_millis(pause_ms)).await;
        let wake = async {
            sleep(Duration::from_millis(20)).await;
            network.send_modify(|now| now.held.clear());
        };
        tokio::join!(asker.refill(&mut peer), wake);
        assert_eq!((asker.epoch > epoch, bed.grantors[0].0.status().term), (begins_epoch, term));
        assert_eq!(asker.granted, 2);
        bed.grantors[0].0.ledger().unwrap().1.check().unwrap();
    }
}

/// Has the leader log a command, and loses each frame with it from a sender that `is_lossy`.
async fn lose_an_entry(bed: &Bed, is_lossy: impl Fn(DeviceId) -> bool + Send + Sync + 'static) {
    const SECRET: [u8; 32] = [0xab; 32];
    let is_lost = move |[from, _]: [DeviceId; 2], frame: &[u8]| {
        is_lossy(from) && frame.windows(SECRET.len()).any(|bytes| bytes == SECRET)
    };
    bed.admin.conditions.send_modify(|now| now.lost = Some(Arc::new(is_lost)));
    let invite = Command::Invite { name: name("guest"), secret_hash: Hash(SECRET), admin: false };
    let _ = tokio::time::timeout(Duration::from_secs(4), bed.group.command(invite)).await;
}
