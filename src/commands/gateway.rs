//! `gateway`: HTTP on loopback, for any tool.

use std::env;
use std::net::{IpAddr, SocketAddr};

use anyhow::Result;
use countdown_client::{BlockReader, Capability};
use countdown_model::Refusal;
use serde_json::{Value, json};

use super::purge_cache;
use crate::context::Context;
use crate::lifetime::Lifetime;
use crate::{daemon, input};

/// The folder in a home where its gateways and its portal record which bytes they have sent.
pub const PARTS: &str = "parts";

#[derive(clap::Args)]
pub struct Gateway {
    /// The capability to read under, or a share's name
    cap: String,
    /// A loopback address; port 0 picks a free one
    #[arg(long, value_name = "ADDR", default_value = daemon::LOOPBACK)]
    listen: SocketAddr,
    /// Let every user of this machine who has the URL read, and so spend the capability
    #[arg(long)]
    allow_other: bool,
    #[command(flatten)]
    reading: Reading,
}

/// The options that `gateway` and `mount` share.
#[derive(clap::Args)]
pub struct Reading {
    /// Stay on the version that is the newest now, although the capability follows its share
    #[arg(long)]
    pin: bool,
    #[command(flatten)]
    caches: Caches,
}

/// The options that `run` has too.
#[derive(clap::Args)]
pub struct Caches {
    /// Memory for verified blocks. The default is at most a quarter of what the process may have
    #[arg(long, value_name = "N", default_value_t = default_cache_mib())]
    cache_mib: u32,
    /// The most disk, in the home, for the blocks that this device's readers share. 0 uses none
    #[arg(long, value_name = "SIZE", default_value = "8GiB", value_parser = input::size)]
    disk_cache: u64,
}

fn default_cache_mib() -> u32 {
    ((BlockReader::DEFAULT_BYTES as u64).min(countdown_host::room::memory_bytes() / 4) >> 20) as u32
}

impl Caches {
    pub async fn start(&self, context: &Context, cap: &str) -> Result<BlockReader> {
        let capability = context.capability(cap).await?;
        let blocks = BlockReader::start(capability, (self.cache_mib as usize) << 20).await?;
        if self.disk_cache == 0 {
            return Ok(blocks);
        }
        purge_cache::keep_running(&blocks, context.home.cache_dir());
        if let Err(error) = blocks.spill_soon(context.home.cache_dir(), self.disk_cache).await {
            tracing::warn!("blocks are kept only in memory, as the home cannot be used: {error}");
        }
        Ok(blocks)
    }
}

impl Reading {
    pub async fn start(&self, context: &Context, cap: &str) -> Result<BlockReader> {
        let blocks = self.caches.start(context, cap).await?;
        Ok(if self.pin { blocks.pinned().await? } else { blocks })
    }

    /// The same options, for another process.
    pub fn words(&self) -> impl Iterator<Item = String> {
        let Self { pin, caches: Caches { cache_mib, disk_cache } } = self;
        let sizes = [format!("--cache-mib={cache_mib}"), format!("--disk-cache={disk_cache}")];
        sizes.into_iter().chain(pin.then(|| "--pin".into()))
    }
}

impl Gateway {
    pub async fn run(self, context: &Context) -> Result<()> {
        let lifetime = Lifetime::begin(&context.home)?;
        let blocks = self.reading.start(context, &self.cap).await?;
        let capability = blocks.capability().clone();
        let gateway = countdown_gateway::Gateway::bind(blocks, self.listen).map_err(|error| {
            Refusal::BadInput(format!("cannot listen on {}: {error}", self.listen))
        })?;
        let parts = context.home.path().join(PARTS);
        let mut gateway = gateway.allow_other(self.allow_other).record_parts_in(parts);
        let mut value = json!({"url": gateway.base_url()});
        let prefix = self.cap.to_ascii_lowercase();
        if !capability.ids().iter().any(|id| id.to_string().starts_with(&prefix)) {
            value["view"] = view_of(&capability).await?;
            gateway = gateway.by_name(context.client()?, self.cap);
        }
        context.out.result(&value, gateway.base_url())?;
        // After the URL, which must be the first line also where both outputs go to one pipe.
        let host = self.listen.ip();
        if let Some(variable) = proxy_for(host) {
            context.out.note(format_args!(
                "{variable} is set, so tools may send their requests to that proxy; add {host} to \
                 no_proxy wherever they run"
            ));
        }
        tokio::select! {
            biased;
            ended = lifetime.ended() => ended,
            served = gateway.serve() => Ok(served?),
        }
    }
}

/// What a share's name stands for, so that the Python package can compare one gateway with the next.
async fn view_of(capability: &Capability) -> Result<Value> {
    let terms = capability.terms().await?;
    let paths = Vec::from_iter(terms.scope.paths().iter().map(|it| it.as_str()));
    let frames = terms.scope.frames().iter().map(|it| json!([it.folder.as_str(), it.to_string()]));
    let pinned = (!capability.follows().await?).then_some(terms.root);
    Ok(json!({"paths": paths, "frames": Vec::from_iter(frames), "pinned": pinned}))
}

/// The variable that would have common tools reach `host` through a proxy. ffmpeg and wget read
/// neither `NO_PROXY` nor address ranges, so those do not count as exemptions.
fn proxy_for(host: IpAddr) -> Option<&'static str> {
    let exempt = env::var("no_proxy").unwrap_or_default();
    if exempt == "*" || exempt.split([',', ' ']).any(|entry| entry.parse() == Ok(host)) {
        return None;
    }
    let is_set = |name: &&str| env::var_os(name).is_some_and(|proxy| !proxy.is_empty());
    ["http_proxy", "HTTP_PROXY", "all_proxy", "ALL_PROXY"].into_iter().find(is_set)
}
