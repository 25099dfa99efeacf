//! `limit`: a device's quotas.

use anyhow::Result;
use countdown_model::Name;

use crate::context::Context;
use crate::input::count;
use crate::output::{number, table};

#[derive(clap::Args)]
pub struct Limit {
    /// The device
    device: Name,
    /// Most live capabilities for the shares that it publishes
    #[arg(long, value_name = "N", value_parser = count)]
    capabilities: Option<u64>,
    /// Most connections to any one peer
    #[arg(long, value_name = "N", value_parser = count)]
    connections: Option<u64>,
}

impl Limit {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        if self.capabilities.is_some() || self.connections.is_some() {
            client.set_limits(self.device.clone(), self.capabilities, self.connections).await?;
        }
        let limits = client.limits(self.device).await?;
        let in_use = format!("{} in use", number(limits.capabilities_in_use));
        let rows = [
            ["capabilities".into(), number(limits.capabilities), in_use],
            ["connections".into(), number(limits.connections.into()), "to each peer".into()],
        ];
        context.out.lines(&limits, table(&[], rows.map(Vec::from)))
    }
}
