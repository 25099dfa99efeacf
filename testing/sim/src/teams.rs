//! Fleets that come and go during the storm. More nodes than an invitation admits join on it, and
//! read under one grant, while the team is removed.

use std::sync::Arc;
use std::time::Duration;

use countdown_client::{Client, Invitation};
use countdown_model::command::{Command, Done, Issue};
use countdown_model::limits::COUNT;
use countdown_model::team::TeamCommand;
use countdown_model::{CapId, Name, Outcome, Refusal};
use countdown_wire::Group;
use futures::future::{join, join_all};
use tokio::time::sleep;

use crate::checker::Cap;
use crate::holders::{Holders, share};
use crate::net::Kind;
use crate::reckoning::eventually;
use crate::sweep::storms;
use crate::{Checked, ensure, traffic};

const USES: usize = 3;
const NODES: usize = USES + 1;
/// Time enough to spend a few allowances.
const AFTERMATH: Duration = Duration::from_millis(300);
/// As a capability's holder, it is none of the standing ones.
const NO_HOLDER: usize = usize::MAX;

#[test]
fn fleets_keep_every_promise_through_a_storm() {
    let tally = storms(|world| {
        let holders = world.set_up()?;
        let both = join(traffic::run(holders.clone(), world.near), run(holders.clone()));
        world.play_with(holders, async { _ = both.await })
    });
    for event in ["teams: joined", "teams: reads delivered", "teams: removed"] {
        assert!(tally.events.contains_key(event), "no {event}");
    }
}

async fn run(holders: Arc<Holders>) {
    for number in (0..).take_while(|_| !holders.is_calm()) {
        let team = format!("fleet-{number}").parse().expect("a plain name");
        let verdict = come_and_go(&holders, team).await;
        holders.checker.lock().record(verdict);
    }
}

async fn come_and_go(holders: &Holders, team: Name) -> Checked {
    let Holders { admin, net, dice, checker, .. } = holders;
    let Ok((invitation, pool)) = set_up(holders, &team).await else {
        sleep(AFTERMATH).await;
        return Ok(());
    };
    let new_node = |_| {
        let key = countdown_model::DeviceId(std::array::from_fn(|_| dice.any() as u8));
        Client::new(Group::new(net.port(net.add_host(Kind::Holder, key)), admin.group().roster()))
    };
    let nodes: [Client; NODES] = std::array::from_fn(new_node);
    let removal = async {
        sleep(dice.wait(2_000)).await;
        checker.lock().cap(pool).doomed = true;
        let remove = || holders.command(None, admin.remove_team(team.clone(), false, None));
        let ended = eventually(remove).await?;
        checker.lock().on_revoked(pool, ended.receipt.outstanding);
        checker.lock().tally.count("teams: removed", 1);
        sleep(AFTERMATH).await;
        Checked::Ok(())
    };
    let working = async {
        join_all(nodes.iter().map(|node| work(holders, node, &invitation, pool))).await;
        std::future::pending().await
    };
    tokio::select! {
        biased;
        removed = removal => removed?,
        () = working => {}
    }
    for node in &nodes {
        let is_in = eventually(|| decided(node.accept(&invitation))).await?.is_ok();
        ensure!(!is_in, "promise 1: a node is in `{team}` after its removal");
    }
    let mut members = eventually(|| admin.devices(false)).await?;
    members.retain(|it| it.team.as_ref() == Some(&team));
    ensure!(members.len() <= USES, "an invitation for {USES} admitted {}", members.len());
    Ok(())
}

/// The capabilities of a team are not among the checker's `issued`, so no other traffic picks them.
async fn set_up(holders: &Holders, team: &Name) -> Result<(Invitation, CapId), Refusal> {
    let Holders { admin, dice, checker, .. } = holders;
    admin.add_team(team.clone(), None).await?;
    let invitation = admin.invite_to_team(team.clone(), USES as u32).await?;
    let (reads, first) = (dice.pick(&[65, 300, 3_000]), checker.lock().published.acknowledged);
    let issue = Issue { to: vec![team.as_team()?], reads, scope: None, leaves: Some(1) };
    let pool = admin.grant(share(), issue).await?[0];
    let mut checker = checker.lock();
    let cap = Cap {
        holder: NO_HOLDER,
        names: checker.names_of_new(false, first, None),
        least: reads,
        most: reads,
        unanswered_children: USES as u64,
        ..Cap::default()
    };
    checker.caps.insert(pool, cap);
    Ok((invitation, pool))
}

/// The node draws its leaf by hand, since the checker must know that before a peer hears of it.
async fn work(
    holders: &Holders,
    node: &Client,
    invitation: &Invitation,
    pool: CapId,
) -> Option<()> {
    let Holders { dice, checker, files, .. } = holders;
    sleep(dice.wait(1_000)).await;
    eventually(|| node.accept(invitation)).await.ok()?;
    checker.lock().tally.count("teams: joined", 1);
    let draw = || node.group().command(Command::Team(TeamCommand::Draw { cap: pool }));
    let Done::Issued(ids) = eventually(|| holders.command(Some(pool), draw())).await.ok()? else {
        return None;
    };
    let (parent, names) = (Some(pool), checker.lock().cap(pool).names);
    let leaf =
        Cap { parent, holder: NO_HOLDER, pooled: true, names, most: COUNT, ..Cap::default() };
    checker.lock().caps.insert(ids[0], leaf);
    let read = async |_| {
        let (path, bytes) = &files[dice.below(files.len())];
        let result = node.capability(pool).read(path, 0, u64::MAX).await;
        let mut checker = checker.lock();
        match result {
            Ok(read) if read == bytes => checker.tally.count("teams: reads delivered", 1),
            Ok(_) => checker.record(Err(format!("promise 5: wrong bytes of {path}"))),
            Err(_) if checker.may_be_revoked(pool) || checker.liar_is_mirror => {}
            Err(refusal) => checker.on_refused(ids[0], &refusal),
        }
    };
    loop {
        join_all((0..dice.scale(40)).map(&read)).await;
        sleep(Duration::from_millis(1) + dice.wait(50)).await;
    }
}

/// Makes a final refusal a value, so that [`eventually`] repeats only the others.
async fn decided<T>(
    call: impl Future<Output = Result<T, Refusal>>,
) -> Result<Result<T, Refusal>, Refusal> {
    match call.await {
        Err(refusal) if refusal.outcome() == Outcome::Unavailable => Err(refusal),
        result => Ok(result),
    }
}
