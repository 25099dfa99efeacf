//! `bench fleet`: nodes join a team on one invitation, all at once. Each takes units from a peer under
//! the team's grants, and then the team is removed.

use std::time::Instant;

use anyhow::{Result, bail, ensure};
use countdown_client::Client;
use countdown_model::command::{Command, Done, RunLocation, Version};
use countdown_model::refill::{Batch, Report};
use countdown_model::team::TeamCommand;
use countdown_model::{CapId, Hash, Name, Refusal};
use countdown_wire::{Group, RefillEvent};
use futures::future::try_join_all;

use super::{Bed, Common, PLENTY, SHARE, on_cores};
use crate::cast::{eventually, issue, issued};
use crate::host::cores::Cores;

/// Each leaf has this many units out when the team is removed.
const UNITS: u64 = 8;

/// Nodes that join a team together, and the removal of that team
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The cores of all three grantors
    #[arg(long, value_name = "LIST")]
    grantor_cores: Cores,
    /// The cores of the nodes
    #[arg(long, value_name = "LIST")]
    cores: Cores,
    #[arg(long, default_value_t = 2_000)]
    nodes: u32,
    /// How many grants the team has. Each node draws a leaf of each
    #[arg(long, default_value_t = 1)]
    grants: usize,
    #[command(flatten)]
    common: Common,
}

pub fn run(args: &Args) -> Result<()> {
    on_cores(&args.cores, measure(args))
}

async fn measure(args: &Args) -> Result<()> {
    let bed = Bed::start(&args.common, |_| args.grantor_cores.clone()).await?;
    let (admin, team) = (Client::new(bed.admin.clone()), "fleet".parse::<Name>()?);
    let version = Version { root: Hash([1; 32]), files: 1, bytes: 1 };
    bed.publish(version, &bed.admit("peer", 1).await?).await?;
    admin.add_team(team.clone(), Some(args.nodes)).await?;
    let invitation = admin.invite_to_team(team.clone(), args.nodes).await?;
    let to = vec![team.as_team()?; args.grants];
    let grants = admin.grant(SHARE.parse()?, issue(to, PLENTY, 1)).await?;
    let node = |index| Client::new(bed.cast.link(&format!("node-{index}"), &bed.roster));
    let nodes = Vec::from_iter((0..args.nodes).map(node));

    let began = Instant::now();
    let join = |node: &Client| {
        let (node, invitation) = (node.clone(), invitation.clone());
        async {
            Ok::<_, anyhow::Error>(
                tokio::spawn(async move { node.accept(&invitation).await }).await??,
            )
        }
    };
    try_join_all(nodes.iter().map(join)).await?;
    println!("{:.2} s for {} nodes to join", began.elapsed().as_secs_f64(), nodes.len());

    let (began, mut leaves) = (Instant::now(), Vec::new());
    for &cap in &grants {
        let draws =
            nodes.iter().map(|it| issued(it.group(), Command::Team(TeamCommand::Draw { cap })));
        leaves.extend(try_join_all(draws).await?.concat());
    }
    println!("{:.2} s to draw {} leaves", began.elapsed().as_secs_f64(), leaves.len());

    let (began, keys) = (Instant::now(), nodes.iter().map(|it| it.group().network().device()));
    let (contacts, _) = admin.contacts(&Vec::from_iter(keys)).await;
    ensure!(contacts.devices.iter().all(Option::is_some), "a node has had no contact");
    println!("{:.1} ms to ask for their last contacts", began.elapsed().as_secs_f64() * 1e3);

    let peer = bed.cast.link("peer-0", &bed.roster);
    take_units(&peer, &admin, &leaves).await?;
    let began = Instant::now();
    let ended = admin.remove_team(team, false, None).await?;
    let wait = began.elapsed().as_secs_f64() * 1e3;
    let figures = [ended.devices, ended.receipt.revoked, ended.receipt.outstanding / UNITS];
    let expected = [nodes.len(), leaves.len() + grants.len(), leaves.len()].map(|it| it as u64);
    ensure!(figures == expected, "the receipt has {figures:?}, where {expected:?} was expected");
    println!("{wait:.1} ms until the team's removal was acknowledged");
    Ok(())
}

/// Has `peer` open a line for each leaf, and waits until the ledger has them.
async fn take_units(peer: &Group, admin: &Client, leaves: &[CapId]) -> Result<()> {
    let [machine, boot, lock] = [Hash::default(); 3];
    let (location, address) = (RunLocation { machine, boot, lock }, "127.0.0.1:1".into());
    let Done::Started(run) =
        peer.command(Command::StartRun { previous: None, location, address }).await?
    else {
        bail!("the peer has not started");
    };
    let mut link = peer.refills();
    link.send(Batch { run, ..Batch::default() });
    let epoch = loop {
        if let RefillEvent::Notice(notice) = link.next().await {
            break notice.epoch;
        }
    };
    let report = |(line, &cap)| Report { cap, line, need: UNITS, want: UNITS, ..Report::default() };
    let reports = Vec::from_iter((1..).zip(leaves).map(report));
    for (sequence, reports) in (1..).zip(reports.chunks(1_000)) {
        link.send(Batch { run, epoch, sequence, reports: reports.into(), ..Batch::default() });
        let last = reports[reports.len() - 1].cap;
        eventually(|| async {
            (admin.show(last).await?.subtree_outstanding > 0).then_some(()).ok_or(Refusal::NoPeer)
        })
        .await?;
    }
    Ok(())
}
