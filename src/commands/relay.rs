//! `relay`: this device as a relay.

use std::num::{NonZeroU32, NonZeroU64};

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_model::Refusal;
use countdown_relay::RelayConfig;
use serde_json::json;

use crate::context::Context;
use crate::daemon::{self, Listening};
use crate::lifetime::Lifetime;
use crate::metrics;

#[derive(clap::Args)]
pub struct Relay {
    /// Where to listen. Remembered
    #[arg(long, value_name = "ADDR", value_parser = daemon::address)]
    listen: Option<String>,
    /// Where devices reach this relay, if that differs. Remembered
    #[arg(long, value_name = "ADDR", value_parser = daemon::address, requires = "listen")]
    advertise: Option<String>,
    /// Pass on at most N Mbit/s, divided evenly among the members that want more
    #[arg(long, value_name = "N")]
    mbit_s: Option<NonZeroU32>,
    /// Serve Prometheus /metrics and /health here
    #[arg(long, value_name = "ADDR", value_parser = daemon::address)]
    metrics: Option<String>,
}

impl Relay {
    pub async fn run(self, context: &Context) -> Result<()> {
        let lifetime = Lifetime::begin(&context.home)?;
        let group = context.group()?;
        let lifetime = lifetime.while_new_enough_for(&group);
        let given = self.listen.map(|listen| Listening { listen, advertise: self.advertise });
        let Some(listening) =
            given.map(Ok).or_else(|| context.home.load(daemon::RELAY_FILE).transpose())
        else {
            bail!(Refusal::BadInput("a relay's first start needs --listen ADDR".into()));
        };
        let listening = listening?;
        let scrapes = metrics::Listener::bind(self.metrics).await?;
        let config = RelayConfig {
            tls: context.tls()?,
            group: group.clone(),
            listen: listening.listen.clone(),
            advertise: listening.advertise.clone(),
            bytes_per_second: self
                .mbit_s
                .and_then(|n| NonZeroU64::new(u64::from(n.get()) * 125_000)),
        };
        let relay = tokio::select! {
            biased;
            ended = lifetime.ended() => return ended,
            relay = countdown_relay::Relay::start(config) => relay?,
            never = scrapes.answer_while_starting() => match never {},
        };
        context.home.save(daemon::RELAY_FILE, &listening)?;
        let address = relay.address();
        context.out.result(&json!({"relaying": address}), format_args!("relaying {address}"))?;

        let client = Client::new(group);
        let page = async || metrics::of_relay(&relay.stats());
        let health = async || client.group().check_health().await.map_err(|why| why.to_string());
        tokio::select! {
            biased;
            ended = lifetime.ended() => ended,
            refusal = relay.ended() => bail!(refusal),
            () = scrapes.answer(page, health) => Ok(()),
        }
    }
}
