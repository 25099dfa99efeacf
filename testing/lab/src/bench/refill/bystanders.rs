//! Times the commands of somebody who is no part of a crowd.

use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::Result;
use countdown_model::command::Command;
use countdown_model::{CapId, Name};
use tokio::task::JoinSet;

use crate::bench::{Bed, SHARE, Tally};
use crate::cast::{ADMIN, issue, issued};

const EVERY: Duration = Duration::from_millis(20);
/// Enough for 100 s.
const VICTIMS: usize = 10_000;
const KINDS: [&str; 3] = ["revocations", "revocations that dial", "grants"];

/// The capabilities that are there to be revoked.
pub struct Bystanders(Vec<CapId>);

impl Bystanders {
    pub async fn gather(bed: &Bed) -> Result<Self> {
        let holders = bed.admit("bystander", VICTIMS / 100).await?;
        let mut victims = Vec::new();
        while victims.len() < VICTIMS {
            victims.extend(issued(&bed.admin, grant(holders.clone())?).await?);
        }
        Ok(Self(victims))
    }

    /// Sends each kind of command in an open loop until `rush` ends, and prints their waits.
    pub async fn during<T>(
        &mut self,
        bed: &Bed,
        label: &str,
        rush: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (mut rush, mut ticks) = (pin!(rush), tokio::time::interval(EVERY));
        let mut sent = KINDS.map(|_| JoinSet::new());
        let outcome = loop {
            tokio::select! {
                biased;
                outcome = &mut rush => break outcome?,
                _ = ticks.tick(), if self.0.len() > 1 => {}
            }
            let new_link = bed.cast.link(ADMIN, &bed.roster).led_by(bed.admin.leader());
            let victims = self.0.drain(self.0.len() - 2..).map(|cap| Command::Revoke { cap });
            let commands = victims.chain([grant(vec![ADMIN.parse()?])?]);
            let links = [bed.admin.clone(), new_link, bed.admin.clone()];
            for ((command, link), sent) in commands.zip(links).zip(&mut sent) {
                let asked = Instant::now();
                sent.spawn(async move { (link.command(command).await.is_err(), asked.elapsed()) });
            }
        };
        for (kind, sent) in KINDS.iter().zip(sent) {
            let (mut waits, mut failed) = (Tally::new(), 0);
            for (has_failed, wait) in sent.join_all().await {
                failed += u32::from(has_failed);
                waits.record(wait);
            }
            println!("{label}: {} {kind} {} failed={failed}", waits.count(), waits.percentiles());
        }
        Ok(outcome)
    }
}

fn grant(to: Vec<Name>) -> Result<Command> {
    Ok(Command::Grant { share: SHARE.parse()?, issue: issue(to, 1, 1), for_mirror: false })
}
