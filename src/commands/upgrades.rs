//! `grantor finish-upgrade` and `grantor require`, and what `status` says of an upgrade.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_model::command::Command;
use countdown_model::group::ReplicaStatus;
use countdown_model::{Name, Refusal, Release};
use serde::Serialize;
use serde_json::json;

use crate::context::Context;
use crate::output::counted;

/// `status` names so many stragglers of each release.
const NAMED: usize = 5;

/// How far the group's latest upgrade has come.
#[derive(Default, Serialize)]
pub struct Progress {
    /// The newest release among the grantors.
    release: Option<String>,
    /// A grantor knows a later format than the one in force.
    unfinished: bool,
    required: Option<String>,
    /// By release, the devices that last connected with an older one.
    stragglers: BTreeMap<String, Vec<Name>>,
}

impl Progress {
    /// With no `client`, it lists no stragglers.
    pub async fn of(grantors: &[&ReplicaStatus], client: Option<&Client>) -> Self {
        let Some(newest) = grantors.iter().map(|it| it.release).max() else {
            return Self::default();
        };
        let latest = grantors.iter().max_by_key(|it| it.applied).expect("there is a grantor");
        let newest_format = grantors.iter().map(|it| it.newest_format).max();
        Self {
            release: Some(newest.to_string()),
            unfinished: latest.format.is_some() && latest.format < newest_format,
            required: latest.required.map(|it| it.to_string()),
            stragglers: match client {
                Some(client) => older_than(client, newest).await.unwrap_or_default(),
                None => BTreeMap::new(),
            },
        }
    }

    pub fn lines(&self) -> Vec<String> {
        let unfinished = self.release.as_ref().filter(|_| self.unfinished).map(|release| {
            format!(
                "The upgrade to {release} is unfinished. Once every grantor runs it, run `countdown \
                 grantor finish-upgrade`."
            )
        });
        let required = self.required.iter().map(|it| format!("The group requires {it} or later."));
        let stragglers = self.stragglers.iter().map(|(release, names)| {
            let first = Vec::from_iter(names.iter().take(NAMED).map(Name::as_str)).join(", ");
            let rest =
                if names.len() > NAMED { "; `countdown devices` lists them all" } else { "" };
            format!("{} last ran {release}: {first}{rest}.", counted(names.len() as u64, "device"))
        });
        let lines = Vec::from_iter(unfinished.into_iter().chain(required).chain(stragglers));
        if lines.is_empty() { lines } else { [vec![String::new()], lines].concat() }
    }
}

pub async fn finish(context: &Context) -> Result<()> {
    let (group, waiting) = (context.group()?, context.out.waiting("finishing"));
    countdown_grantor::finish_upgrade(&group).await?;
    drop(waiting);
    let line = "every grantor runs the same release, and its format is in force";
    context.out.result(&json!({"finished": true}), line)
}

pub async fn require(context: &Context, release: Release) -> Result<()> {
    if release > Release::THIS {
        bail!(Refusal::BadInput(format!(
            "this program is release {}, so it would shut itself out; upgrade it first",
            Release::THIS
        )));
    }
    context.group()?.command(Command::RequireRelease(release)).await?;
    let line = format!("the group now turns away programs older than {release}");
    context.out.result(&json!({"required": release.to_string()}), line)
}

async fn older_than(
    client: &Client,
    release: Release,
) -> Result<BTreeMap<String, Vec<Name>>, Refusal> {
    let mut devices = client.devices(false).await?;
    devices.retain(|device| !device.removed);
    let (contacts, _) = client.contacts(&Vec::from_iter(devices.iter().map(|it| it.id))).await;
    let mut older = BTreeMap::<_, Vec<_>>::new();
    for (device, contact) in devices.into_iter().zip(contacts.devices) {
        if let Some(contact) = contact.filter(|it| it.release < release) {
            older.entry(contact.release.to_string()).or_default().push(device.name);
        }
    }
    Ok(older)
}
