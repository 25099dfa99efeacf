//! `audit`: the trail of changes to permissions.

use anyhow::Result;
use countdown_model::Name;
use countdown_model::query::{AuditAction, AuditRecord};
use serde_json::{Value, json};

use super::inspect::brief;
use crate::context::Context;
use crate::output::{counted, number, table, time, word};

#[derive(clap::Args)]
pub struct Audit {
    /// Only what concerns this capability
    cap: Option<String>,
    /// Only what concerns this device
    #[arg(long, visible_alias = "holder", value_name = "DEVICE")]
    device: Option<Name>,
}

impl Audit {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        let cap = match &self.cap {
            Some(id) => Some(client.resolve(id).await?),
            None => None,
        };
        let records = client.audit(cap, self.device).await?;
        let heading = ["TIME", "BY", "ACTION", "DEVICE", "CAPABILITY", "DETAILS"];
        let described = context.out.json.then(|| Vec::from_iter(records.iter().map(described)));
        context.out.lines(&described, table(&heading, records.iter().map(row)))
    }
}

fn described(record: &AuditRecord) -> Value {
    json!({
        "position": record.position,
        "time": time(record.at_unix_ms),
        "by": record.by,
        "action": record.action,
        "device": record.device,
        "share": record.share,
        "id": record.cap,
        "parent": record.parent,
        "paths": record.scope.as_ref().map(|scope| scope.items().collect::<Vec<_>>()),
        "units": record.units,
        "served": record.served,
    })
}

fn row(record: &AuditRecord) -> Vec<String> {
    use AuditAction::*;
    let units = match record.action {
        Granted | Delegated | ToppedUp | Renewed => Some(counted(record.units, "read")),
        Revoked | Removed => Some(format!("{} outstanding", number(record.units))),
        _ => None,
    };
    let details = [
        units,
        record.cap.map(|_| format!("{} served so far", number(record.served))),
        record.parent.map(|parent| format!("from {parent}")),
        record.share.as_ref().map(|share| match &record.scope {
            Some(scope) => format!("{share}: {}", brief(scope)),
            None => share.to_string(),
        }),
    ];
    vec![
        time(record.at_unix_ms),
        record.by.to_string(),
        word(record.action),
        record.device.as_ref().map_or("-".into(), Name::to_string),
        record.cap.map_or("-".into(), |cap| cap.to_string()),
        details.into_iter().flatten().collect::<Vec<_>>().join("; "),
    ]
}
