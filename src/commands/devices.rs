//! `id` and `devices`.

use anyhow::Result;
use countdown_model::query::DeviceView;
use countdown_model::{Name, escape};
use serde_json::json;

use crate::context::Context;
use crate::output::{number, table};

#[derive(clap::Args)]
pub struct Id {}

#[derive(clap::Args)]
pub struct Devices {
    /// Only the members of this team
    #[arg(long)]
    team: Option<Name>,
}

impl Id {
    pub fn run(self, context: &Context) -> Result<()> {
        let key = context.home.identity()?.device();
        context.out.result(&json!({"key": key}), key)
    }
}

impl Devices {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        let mut devices = client.devices(false).await?;
        if let Some(name) = &self.team {
            super::team::find(&client, name).await?;
            devices.retain(|it| it.team == self.team);
        }
        let row = |device: &DeviceView| {
            let role = match device {
                DeviceView { removed: true, .. } => "removed",
                DeviceView { admin: true, .. } => "admin",
                _ => "member",
            };
            let address = escape(device.address.as_deref().unwrap_or("-"));
            let (name, key) = (device.name.to_string(), format!("{:.16}", device.id));
            let team = device.team.as_ref().map_or("-".into(), Name::to_string);
            vec![
                name,
                key,
                role.into(),
                team,
                device.reads.map_or("-".into(), number),
                address.into(),
            ]
        };
        let heading = ["NAME", "KEY", "ROLE", "TEAM", "READS", "SERVES AT"];
        context.out.lines(&devices, table(&heading, devices.iter().map(row)))
    }
}
