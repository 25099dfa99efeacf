//! `top`: teams, devices and capabilities by reads a second.

use std::collections::BTreeMap;
use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::Result;
use countdown_client::Client;
use countdown_model::oversight::Meter;
use countdown_model::{CapId, Name};
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use crate::context::Context;
use crate::output::{number, table};

/// Moves the cursor to the top left, and clears the screen.
const CLEAR: &str = "\x1b[H\x1b[J";

#[derive(clap::Args)]
pub struct Top {
    /// How many teams, devices and capabilities to show of each
    #[arg(long, value_name = "N", default_value_t = 10)]
    rows: usize,
    /// How long to measure for
    #[arg(long, value_name = "SECONDS", default_value_t = 2)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    interval: u32,
}

/// The grantors' totals at one time.
#[derive(Default)]
struct Sample {
    /// Empty unless the caller is an administrator.
    devices: BTreeMap<Name, u64>,
    caps: BTreeMap<CapId, (Name, Name, u64)>,
    /// By device.
    teams: BTreeMap<Name, Name>,
}

#[derive(Debug, Default, Serialize)]
struct Rates {
    teams: Vec<TeamRate>,
    devices: Vec<DeviceRate>,
    capabilities: Vec<CapRate>,
}

#[derive(Debug, Serialize)]
struct TeamRate {
    team: Name,
    reads_per_second: f64,
}

#[derive(Debug, Serialize)]
struct DeviceRate {
    device: Name,
    reads_per_second: f64,
}

#[derive(Debug, Serialize)]
struct CapRate {
    id: CapId,
    holder: Name,
    share: Name,
    reads_per_second: f64,
    served: u64,
}

impl Top {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, out) = (context.client()?, context.out);
        let is_live = io::stdout().is_terminal() && !out.json;
        let (mut then, mut earlier) = take_sample(&client).await?;
        loop {
            sleep_until(then + Duration::from_secs(self.interval.into())).await;
            let (now, sample) = take_sample(&client).await?;
            let mut rates = sample.rates_since(&earlier, now - then);
            rates.teams.truncate(self.rows);
            rates.devices.truncate(self.rows);
            rates.capabilities.truncate(self.rows);
            let text = rates.lines().join("\n");
            if !is_live {
                return out.result(&rates, text);
            }
            out.result(&rates, format_args!("{CLEAR}{text}"))?;
            (then, earlier) = (now, sample);
        }
    }
}

/// Its time is when the last answer came, since the first question may wait for a connection.
async fn take_sample(client: &Client) -> Result<(Instant, Sample)> {
    let sample = Sample::of(client.meters().await?);
    Ok((Instant::now(), sample))
}

impl Sample {
    fn of(meters: Vec<Meter>) -> Self {
        let mut sample = Self::default();
        for Meter { device, team, cap, served } in meters {
            sample.teams.extend(team.map(|team| (device.clone(), team)));
            match cap {
                Some((id, share)) => drop(sample.caps.insert(id, (device, share, served))),
                None => drop(sample.devices.insert(device, served)),
            }
        }
        sample
    }

    /// Fastest first. A capability that `earlier` lacks has no rate yet, but its reads count for its
    /// holder if the devices' own totals are known.
    fn rates_since(&self, earlier: &Self, elapsed: Duration) -> Rates {
        let rate = |reads: u64| reads as f64 / elapsed.as_secs_f64();
        let (mut rates, mut by_device) = (Rates::default(), BTreeMap::<&Name, u64>::new());
        for (id, (holder, share, served)) in &self.caps {
            let reads = earlier.caps.get(id).map_or(0, |(.., then)| served.saturating_sub(*then));
            if reads > 0 {
                *by_device.entry(holder).or_default() += reads;
                let (holder, share, served) = (holder.clone(), share.clone(), *served);
                let reads_per_second = rate(reads);
                rates.capabilities.push(CapRate {
                    id: *id,
                    holder,
                    share,
                    reads_per_second,
                    served,
                });
            }
        }
        by_device.extend(self.devices.iter().map(|(device, served)| {
            (device, served.saturating_sub(earlier.devices.get(device).copied().unwrap_or(0)))
        }));
        for (device, reads) in by_device.into_iter().filter(|(_, reads)| *reads > 0) {
            rates
                .devices
                .push(DeviceRate { device: device.clone(), reads_per_second: rate(reads) });
        }
        let mut by_team = BTreeMap::<Name, f64>::new();
        for DeviceRate { device, reads_per_second } in &rates.devices {
            if let Some(team) = self.teams.get(device) {
                *by_team.entry(team.clone()).or_default() += reads_per_second;
            }
        }
        rates.teams.extend(
            by_team.into_iter().map(|(team, reads_per_second)| TeamRate { team, reads_per_second }),
        );
        rates.teams.sort_by(|a, b| b.reads_per_second.total_cmp(&a.reads_per_second));
        rates.devices.sort_by(|a, b| b.reads_per_second.total_cmp(&a.reads_per_second));
        rates.capabilities.sort_by(|a, b| b.reads_per_second.total_cmp(&a.reads_per_second));
        rates
    }
}

impl Rates {
    fn lines(&self) -> Vec<String> {
        let rate = |rate: f64| number(rate.ceil() as u64);
        let device = |it: &DeviceRate| vec![it.device.to_string(), rate(it.reads_per_second)];
        let cap = |it: &CapRate| {
            let names = [it.id.to_string(), it.holder.to_string(), it.share.to_string()];
            names.into_iter().chain([rate(it.reads_per_second), number(it.served)]).collect()
        };
        let heading = ["CAPABILITY", "HOLDER", "SHARE", "READS/S", "SERVED"];
        let devices = table(&["DEVICE", "READS/S"], self.devices.iter().map(device));
        let team = |it: &TeamRate| vec![it.team.to_string(), rate(it.reads_per_second)];
        let teams = table(&["TEAM", "READS/S"], self.teams.iter().map(team));
        let tables = [teams, devices, table(&heading, self.capabilities.iter().map(cap))];
        tables[usize::from(self.teams.is_empty())..].join(&String::new())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(meters: &[(&str, Option<u8>, u64)]) -> Sample {
        let meter = |&(device, cap, served): &(&str, Option<u8>, u64)| Meter {
            device: device.parse().unwrap(),
            team: "crew".parse().ok(),
            cap: cap.map(|id| (CapId([id; 8]), "reel".parse().unwrap())),
            served,
        };
        Sample::of(meters.iter().map(meter).collect())
    }

    fn devices(rates: &Rates) -> Vec<(&str, f64)> {
        rates.devices.iter().map(|it| (it.device.as_str(), it.reads_per_second)).collect()
    }

    #[test]
    fn old_reads_of_a_capability_that_has_just_woken_are_no_rate() {
        let earlier = [("ann", Some(1), 10), ("bob", Some(2), 10), ("cy", Some(4), 7)];
        let later =
            [("ann", Some(1), 14), ("bob", Some(2), 30), ("ann", Some(3), 900), ("cy", Some(4), 7)];
        let rates = sample(&later).rates_since(&sample(&earlier), Duration::from_secs(2));
        assert_eq!(devices(&rates), [("bob", 10.0), ("ann", 2.0)]);
        assert_eq!(Vec::from_iter(rates.capabilities.iter().map(|it| it.id.0[0])), [2, 1]);
    }

    #[test]
    fn a_devices_own_total_takes_the_place_of_its_capabilities() {
        let earlier = sample(&[("ann", Some(1), 10), ("ann", None, 100)]);
        let later = sample(&[("ann", Some(1), 14), ("ann", None, 120), ("bob", None, 2)]);
        let rates = later.rates_since(&earlier, Duration::from_secs(2));
        assert_eq!(devices(&rates), [("ann", 10.0), ("bob", 1.0)]);
        assert_eq!(Vec::from_iter(rates.teams.iter().map(|it| it.reads_per_second)), [11.0]);
    }
}
