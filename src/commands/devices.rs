//! `id`, `invite`, `join` and `devices`.

use std::io::{self, IsTerminal};
use std::path::PathBuf;

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_model::query::DeviceView;
use countdown_model::{Name, Refusal, escape};
use serde_json::json;

use crate::context::Context;
use crate::input::read_text;
use crate::output::{number, table};

#[derive(clap::Args)]
pub struct Id {}

#[derive(clap::Args)]
pub struct Invite {
    /// What the new device will be called
    name: Name,
    /// Make it an administrator
    #[arg(long)]
    admin: bool,
    /// Let it run a relay
    #[arg(long, conflicts_with = "admin")]
    relay: bool,
}

#[derive(clap::Args)]
pub struct Join {
    /// The file that holds the invitation [default: stdin]
    file: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Devices {}

impl Id {
    pub fn run(self, context: &Context) -> Result<()> {
        let key = context.home.identity()?.device();
        context.out.result(&json!({"key": key}), key)
    }
}

impl Invite {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, name) = (context.client()?, self.name.clone());
        let invitation = match self.relay {
            true => client.invite_relay(name).await?.to_string(),
            false => client.invite(name, self.admin).await?.to_string(),
        };
        context.out.result(&json!({"name": self.name, "invitation": invitation}), &invitation)
    }
}

impl Join {
    pub async fn run(self, context: &Context) -> Result<()> {
        let text = match &self.file {
            // The name is not repeated, in case it is the invitation itself.
            Some(file) if file != "-" && !file.exists() => bail!(Refusal::BadInput(
                "there is no such file; an invitation is a secret, so pass it in a file or on stdin"
                    .into()
            )),
            None if io::stdin().is_terminal() => {
                context.out.note("Paste the invitation and press Enter:");
                io::stdin().lines().next().transpose()?.unwrap_or_default()
            }
            file => read_text(file.as_deref().unwrap_or("-".as_ref()))?,
        };
        let invitation = text.trim().parse()?;
        let (_, name) = Client::join_over(&context.home, context.network()?, &invitation).await?;
        context.out.result(&json!({"name": name}), format_args!("joined as {name}"))
    }
}

impl Devices {
    pub async fn run(self, context: &Context) -> Result<()> {
        let devices = context.client()?.devices(false).await?;
        let row = |device: &DeviceView| {
            let role = match device {
                DeviceView { removed: true, .. } => "removed",
                DeviceView { admin: true, .. } => "admin",
                _ => "member",
            };
            let address = escape(device.address.as_deref().unwrap_or("-"));
            let (name, key) = (device.name.to_string(), format!("{:.16}", device.id));
            vec![name, key, role.into(), device.reads.map_or("-".into(), number), address.into()]
        };
        let heading = ["NAME", "KEY", "ROLE", "READS", "SERVES AT"];
        context.out.lines(&devices, table(&heading, devices.iter().map(row)))
    }
}
