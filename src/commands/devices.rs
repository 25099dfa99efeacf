//! `id` and `devices`.

use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use countdown_model::contact::Contact;
use countdown_model::query::DeviceView;
use countdown_model::{Name, Refusal, escape};
use indicatif::HumanDuration;
use jiff::{Span, SpanRelativeTo};
use serde_json::{Value, json};

use crate::context::Context;
use crate::output::{number, table, time};

const HEADING: [&str; 8] =
    ["NAME", "KEY", "ROLE", "READS", "SERVES AT", "TEAM", "VERSION", "LAST CONTACT"];

#[derive(clap::Args)]
pub struct Id {}

#[derive(clap::Args)]
pub struct Devices {
    /// Only the members of this team
    #[arg(long)]
    team: Option<Name>,
    /// Only those that no grantor has heard from for this long, such as 2h or 7d
    #[arg(long, value_name = "AGE", value_parser = age)]
    idle: Option<Duration>,
}

impl Id {
    pub fn run(self, context: &Context) -> Result<()> {
        let key = context.home.identity()?.device();
        context.out.result(&json!({"key": key}), key)
    }
}

impl Devices {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, out) = (context.client()?, context.out);
        let mut devices = client.devices(false).await?;
        if let Some(name) = &self.team {
            super::team::find(&client, name).await?;
            devices.retain(|it| it.team == self.team);
        }
        let members = Vec::from_iter(devices.iter().filter(|it| !it.removed).map(|it| it.id));
        let (contacts, silence) = client.contacts(&members).await;
        match (silence, self.idle) {
            (Some(refusal), Some(_)) => bail!(Refusal::Unavailable(format!(
                "--idle needs every grantor, but {refusal}; try later"
            ))),
            (Some(refusal), None) => out.note(format_args!("contacts may be missing: {refusal}")),
            (None, Some(idle)) if contacts.recorded_for < idle => out.note(format_args!(
                "a grantor has recorded contacts for only {}, so no device is known to be that idle",
                HumanDuration(contacts.recorded_for)
            )),
            (None, _) => {}
        }
        let mut places = 0..;
        let shown = Vec::from_iter(devices.iter().filter_map(|device| {
            let place = if device.removed { None } else { places.next() };
            let is_shown = place.map(|it| contacts.idle_for(it)) >= self.idle;
            is_shown.then(|| (device, place.and_then(|it| contacts.devices[it])))
        }));
        let now = SystemTime::UNIX_EPOCH.elapsed()?;
        let values = shown.iter().map(|(device, contact)| described(device, *contact, now));
        out.list(values, || table(&HEADING, shown.iter().map(|(it, contact)| row(it, *contact))))
    }
}

fn described(device: &DeviceView, contact: Option<Contact>, now: Duration) -> Value {
    let mut value = json!(device);
    value["version"] = json!(contact.map(|it| it.release.to_string()));
    value["last_contact"] =
        json!(contact.map(|it| time(now.saturating_sub(it.ago).as_millis() as u64)));
    value
}

fn row(device: &DeviceView, contact: Option<Contact>) -> Vec<String> {
    let role = match device {
        DeviceView { removed: true, .. } => "removed",
        DeviceView { admin: true, .. } => "admin",
        _ => "member",
    };
    let last_contact = |Contact { ago, .. }| match ago.as_secs() {
        0 => "now".into(),
        _ => format!("{:#} ago", HumanDuration(ago)),
    };
    let optional = [
        device.reads.map(number),
        device.address.as_deref().map(|address| escape(address).into()),
        device.team.as_ref().map(|team| match device.suspended {
            true => format!("{team} (suspended)"),
            false => team.to_string(),
        }),
        contact.map(|it| it.release.to_string()),
        contact.map(last_contact),
    ];
    let known = [device.name.to_string(), format!("{:.16}", device.id), role.into()];
    known.into_iter().chain(optional.map(|cell| cell.unwrap_or("-".into()))).collect()
}

fn age(text: &str) -> Result<Duration, &'static str> {
    let signed =
        text.parse::<Span>().and_then(|it| it.to_duration(SpanRelativeTo::days_are_24_hours()));
    let age = signed.and_then(Duration::try_from).ok().filter(|age| !age.is_zero());
    age.ok_or("give an age such as 30m, 2h or 7d")
}
