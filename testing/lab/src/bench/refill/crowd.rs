//! Thousands of devices that all join at once, and then all connect again at once.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use anyhow::{Context, Result};
use countdown_model::command::Command;
use countdown_model::group::Roster;
use countdown_model::query::Query;
use countdown_model::{Hash, Refusal};
use countdown_wire::{Group, Identity, Network, Tls};
use futures::future::try_join_all;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::task::JoinSet;

use super::bystanders::Bystanders;
use super::trials;
use crate::bench::{Bed, GRANTORS, Span};
use crate::cast::{in_bulk, patiently};
use crate::host::cores::Cores;
use crate::host::process::{Launch, Process};
use crate::net::addresses::Block;

/// A device may dial all three grantors, and a process may be held to 20,000 files.
const DEVICES_IN_A_PROCESS: usize = 5_000;

#[derive(Debug, clap::Args)]
#[group(id = "crowd-args")]
pub struct Args {
    /// Meanwhile this many devices join at once, and then connect again at once
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=45_000))]
    crowd: u16,
}

/// The processes that play the devices.
pub struct Crowd(Vec<Process>);

/// One of those processes. It takes each step when it reads a line.
#[derive(Debug, clap::Args)]
pub struct Part {
    roster: String,
    seed: u64,
    block: u8,
    first: u16,
    end: u16,
}

impl Crowd {
    /// Invites the devices, and has them ready to start.
    pub(super) async fn gather(bed: &Bed, args: &Args, cores: &Cores) -> Result<Self> {
        let (seed, count) = (rand::random(), args.crowd);
        in_bulk((0..count).map(async |index| {
            let name = format!("crowd-{index}").parse()?;
            let secret_hash = Hash(blake3::hash(&secret("invitation", seed, index)).into());
            Ok(bed.admin.command(Command::Invite { name, secret_hash, admin: false }).await?)
        }))
        .await?;
        let mut parts = Vec::new();
        for first in (0..count).step_by(DEVICES_IN_A_PROCESS) {
            let end = count.min(first + DEVICES_IN_A_PROCESS as u16);
            let words = ["crowd".into(), serde_json::to_string(&bed.roster)?].into_iter();
            let block = bed.loopback.block().0.into();
            let numbers = [seed, block, first.into(), end.into()].map(|number| number.to_string());
            let launch = Launch {
                program: std::env::current_exe()?,
                arguments: words.chain(numbers).map(Into::into).collect(),
                cores: Some(cores.clone()),
                ..Launch::default()
            };
            parts.push(launch.start()?);
        }
        try_join_all(parts.iter_mut().map(|part| part.expect("ready"))).await?;
        Ok(Self(parts))
    }

    /// Prints how long each step took. With an `outage`, the grantors restart as the devices
    /// return, and their new processes are the result. It is set to the time of their election.
    pub(super) async fn rush(
        mut self,
        bed: &Bed,
        span: Span,
        outage: Option<&OnceLock<Instant>>,
    ) -> Result<Vec<Process>> {
        if self.0.is_empty() {
            return Ok(Vec::new());
        }
        let mut bystanders = Bystanders::gather(bed).await?;
        tokio::time::sleep_until(span.from.into()).await;
        let join = bystanders.during(bed, "joining", self.step()).await?;
        if outage.is_some() {
            trials::kill_all(bed).await;
        }
        let restart = async {
            let Some(elected) = outage else { return Ok(Vec::new()) };
            trials::start_all(bed).await.inspect(|_| _ = elected.set(Instant::now()))
        };
        let returning = bystanders.during(bed, "returning", self.step());
        let (reconnect, restarted) = tokio::try_join!(returning, restart)?;
        println!("crowd join_s={join:.2} reconnect_s={reconnect:.2}");
        Ok(restarted)
    }

    /// The seconds up to the last device's answer.
    async fn step(&mut self) -> Result<f64> {
        let started = Instant::now();
        try_join_all(self.0.iter_mut().map(async |part| {
            part.tell("go").await?;
            part.expect("done").await
        }))
        .await?;
        Ok(started.elapsed().as_secs_f64())
    }
}

impl Part {
    pub async fn play(self) -> Result<()> {
        let roster: Roster = serde_json::from_str(&self.roster)?;
        let network = |index: u16| {
            // From one address, the kernel would spend all its time looking for free ports.
            let source = Block(self.block).address(GRANTORS + usize::from(index)).ip();
            Tls::new(&Identity::from_seed(secret("key", self.seed, index))).dialing_from(source)
        };
        let devices: Vec<(u16, Arc<dyn Network>)> =
            (self.first..self.end).map(|index| (index, Arc::new(network(index)) as _)).collect();
        let mut orders = BufReader::new(tokio::io::stdin()).lines();
        let mut connected = Vec::<Group>::new();
        println!("ready");
        for joining in [true, false] {
            orders.next_line().await?.context("the lab has ended")?;
            connected.clear();
            let mut calls = JoinSet::new();
            for (index, network) in &devices {
                let group = Group::new(network.clone(), roster.clone());
                let secret = joining.then(|| secret("invitation", self.seed, *index));
                connected.push(group.clone());
                calls.spawn(async move { patiently(|| show_up(&group, secret)).await });
            }
            calls.join_all().await.into_iter().collect::<Result<(), _>>()?;
            println!("done");
        }
        // The others must not have it easier for these having left.
        orders.next_line().await?;
        Ok(())
    }
}

async fn show_up(group: &Group, invitation: Option<[u8; 32]>) -> Result<(), Refusal> {
    match invitation {
        Some(secret) => group.command(Command::Join { secret }).await.map(drop),
        None => group.query(Query::Myself).await.map(drop),
    }
}

fn secret(purpose: &str, seed: u64, index: u16) -> [u8; 32] {
    blake3::hash(format!("{seed}/{purpose}/{index}").as_bytes()).into()
}
