//! `portal` and `link`: counted URLs for a browser.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, bail};
use countdown_model::portal::TEXT_BYTES;
use countdown_model::{Name, Refusal};
use countdown_portal::{Certificate, PortalConfig};
use serde_json::json;

use super::issue::{AsLink, Grant};
use crate::context::Context;
use crate::input::{Paths, count};
use crate::lifetime::Lifetime;

/// The portal's folder in a home.
const FOLDER: &str = "portal";

#[derive(clap::Args)]
pub struct Portal {
    /// Where to listen, such as 0.0.0.0:443. Off loopback it needs --cert, or a proxy's --url
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
    /// A PEM file with the portal's certificate, and then its chain
    #[arg(long, value_name = "FILE", requires = "key")]
    cert: Option<PathBuf>,
    /// A PEM file with that certificate's private key
    #[arg(long, value_name = "FILE", requires = "cert")]
    key: Option<PathBuf>,
    /// What links start with, such as `https://files.example.com` [default: the certificate's name]
    #[arg(long, value_name = "PUBLIC")]
    url: Option<String>,
}

#[derive(clap::Args)]
pub struct Link {
    /// The share
    share: Name,
    /// The device that runs `countdown portal`
    #[arg(long, value_name = "DEVICE")]
    portal: Name,
    #[command(flatten)]
    paths: Paths,
    /// Enough to list the paths, and to play or download each file, N times
    #[arg(long, value_name = "N", value_parser = count, required_unless_present_any = ["reads", "writes"])]
    passes: Option<u64>,
    /// In place of --passes: the count. A page costs one, and a file one for each MiB
    #[arg(long, value_name = "N", value_parser = count, conflicts_with = "passes")]
    reads: Option<u64>,
    /// In place of --passes: take uploads into one folder. A file costs one for each MiB, and one for its name
    #[arg(long, value_name = "N", value_parser = count, conflicts_with_all = ["passes", "reads", "follow"])]
    writes: Option<u64>,
    /// Whom it is for. The page, `show` and `audit` say so
    #[arg(long, value_name = "TEXT")]
    label: Option<String>,
    /// Show each new version of the share as it is published, within the same paths and count
    #[arg(long)]
    follow: bool,
}

impl Portal {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (lifetime, group) = (Lifetime::begin(&context.home)?, context.group()?);
        let lifetime = lifetime.while_member_of(&group);
        let certificate = self.cert.zip(self.key).map(|(cert, key)| Certificate::load(&cert, &key));
        let config = PortalConfig {
            group: group.clone(),
            listen: self.listen,
            certificate: certificate.transpose()?,
            url: self.url,
            folder: context.home.path().join(FOLDER),
            parts: context.home.path().join(super::gateway::PARTS),
        };
        let portal = tokio::select! {
            ended = lifetime.ended() => return ended,
            portal = countdown_portal::Portal::start(config) => portal?,
        };
        let url = portal.url();
        context.out.result(&json!({"url": url, "listening": portal.address()}), url)?;
        portal.serve_until(lifetime.ended()).await
    }
}

impl Link {
    pub async fn run(self, context: &Context) -> Result<()> {
        let Self { share, portal: device, paths, passes, reads, writes, label, follow } = self;
        let label = label.unwrap_or_default();
        if label.len() > TEXT_BYTES {
            bail!(Refusal::over_limit("bytes in a label", TEXT_BYTES));
        }
        let link =
            AsLink { portal: context.client()?.portal(device.clone()).await?, device, label };
        Grant::of_link(share, paths, (passes, reads, writes), follow, link).run(context).await
    }
}
