//! `up`: a local cluster to try things on.

use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::{Context as _, Result, bail};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use countdown_host::files;
use countdown_model::Refusal;
use countdown_wire::Home;
use serde_json::json;

use crate::cluster::{Cluster, Shape};
use crate::context::Context;
use crate::daemon::stop_signal;
use crate::input::shown;

const SHAPE_FILE: &str = "shape.json";
const NODES_FILE: &str = "cluster.json";
const DEFAULT: Shape = Shape { grantors: 3, peers: 3, agents: 2, relays: 1, caches: 1 };

#[derive(clap::Args)]
pub struct Up {
    /// Gets a home for each device, and cluster.json. Reopened if it has them
    dir: PathBuf,
    /// [default: 3]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = PossibleValuesParser::new(["3", "5"]).try_map(|n| n.parse::<u16>()))]
    grantors: Option<u16>,
    /// Serving peers, besides `admin` [default: 3]
    #[arg(long, value_name = "N")]
    peers: Option<u16>,
    /// Further peers with a cache of 1 GiB, for `mirror add --on-demand` [default: 1, or 0 with --peers]
    #[arg(long, value_name = "N")]
    caches: Option<u16>,
    /// Devices that only read [default: 2]
    #[arg(long, value_name = "N")]
    agents: Option<u16>,
    /// Relays, for devices that join and then serve with no option [default: 1]
    #[arg(long, value_name = "N")]
    relays: Option<u16>,
    /// Where new nodes listen. Clusters on different loopback addresses never contend for a port
    #[arg(long, default_value_t = Ipv4Addr::LOCALHOST)]
    ip: Ipv4Addr,
}

impl Up {
    pub async fn run(self, context: &Context) -> Result<()> {
        let mut stopped = Box::pin(stop_signal()?);
        let folder = std::path::absolute(&self.dir)?;
        let lock = files::private_folder(&folder).and_then(|()| std::fs::File::open(&folder));
        let lock = lock.with_context(|| format!("cannot use `{}`", shown(&folder)))?;
        if lock.try_lock().is_err() {
            bail!(Refusal::BadInput(format!("`{}` is already up", shown(&folder))));
        }
        let shape = self.shape(&Home::new(&folder))?;
        // What an earlier run left must not be taken for this run's sign of readiness.
        std::fs::remove_file(folder.join(NODES_FILE)).ok();

        let mut cluster = Cluster::new(folder.clone(), self.ip, None);
        let run = async {
            cluster.start(shape, context).await?;
            let nodes = json!({"nodes": cluster.nodes()});
            files::replace(&folder.join(NODES_FILE), &serde_json::to_vec_pretty(&nodes)?)?;
            context.out.result(&json!({"ready": true, "nodes": cluster.nodes()}), "ready")?;
            std::future::pending().await
        };
        let result = tokio::select! {
            biased;
            () = &mut stopped => Ok(()),
            failed = run => failed,
        };
        cluster.stop().await;
        result
    }

    /// What was asked for, or else what the folder had.
    fn shape(&self, folder: &Home) -> Result<Shape> {
        let earlier: Option<Shape> = folder.load(SHAPE_FILE)?;
        // Whoever says how many peers there are gets no others.
        let caches = if self.peers.is_some() { 0 } else { DEFAULT.caches };
        let fallback = earlier.unwrap_or(Shape { caches, ..DEFAULT });
        let shape = Shape {
            grantors: self.grantors.unwrap_or(fallback.grantors),
            peers: self.peers.unwrap_or(fallback.peers),
            agents: self.agents.unwrap_or(fallback.agents),
            relays: self.relays.unwrap_or(fallback.relays),
            caches: self.caches.unwrap_or(fallback.caches),
        };
        if let Some(Shape { grantors, .. }) = earlier.filter(|old| old.grantors != shape.grantors) {
            let why = format!("this cluster has {grantors} grantors; leave out --grantors");
            bail!(Refusal::BadInput(why));
        }
        folder.save(SHAPE_FILE, &shape)?;
        Ok(shape)
    }
}
