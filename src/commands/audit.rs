//! `audit`: the trail of changes to permissions.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use countdown_model::portal::SentFile;
use countdown_model::query::{AuditAction, AuditRecord};
use countdown_model::writing::Rights;
use countdown_model::{Name, escape};
use serde_json::{Value, json};

use super::inspect::brief;
use crate::context::Context;
use crate::output::{counted, number, table, time, word};

#[derive(clap::Args)]
pub struct Audit {
    /// Only this capability, and all that derives from it
    cap: Option<String>,
    /// Only this device, and all that derives from what it held or granted
    #[arg(long, visible_alias = "holder", value_name = "DEVICE")]
    device: Option<Name>,
    /// The same for a team and all its members
    #[arg(long, conflicts_with = "device")]
    team: Option<Name>,
}

impl Audit {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        let cap = match &self.cap {
            Some(id) => Some(client.resolve(id).await?),
            None => None,
        };
        let team = self.team.as_ref().map(Name::as_team).transpose()?;
        let records = client.audit(cap, self.device.or(team)).await?;
        let heading = ["TIME", "BY", "ACTION", "DEVICE", "CAPABILITY", "DETAILS"];
        // A mirror takes a leaf for each source that it may meet, and uses few of them.
        let is_idle = |it: &&AuditRecord| {
            it.action == AuditAction::GrantedFetches
                && it.served + it.forfeited + it.outstanding == 0
        };
        let idle = BTreeSet::from_iter(records.iter().filter(is_idle).filter_map(|it| it.cap));
        let is_shown =
            |it: &&AuditRecord| it.cap.is_none_or(|id| Some(id) == cap || !idle.contains(&id));
        context.out.list(records.iter().map(described), || {
            let shown = Vec::from_iter(records.iter().filter(is_shown).cloned());
            let mut lines = table(&heading, shown.iter().map(row));
            lines.extend(total(&shown));
            lines
        })
    }
}

/// Sums over the capabilities in `records`, each once.
fn total(records: &[AuditRecord]) -> Option<String> {
    let caps: BTreeMap<_, _> = records.iter().filter_map(|it| Some((it.cap?, it))).collect();
    let sum = |figure: fn(&AuditRecord) -> u64| caps.values().map(|record| figure(record)).sum();
    let reads = reads(sum(|it| it.served), sum(|it| it.forfeited), sum(|it| it.outstanding));
    let count = counted(caps.len() as u64, "capability");
    (!caps.is_empty()).then(|| format!("in all, under {count}: {reads}"))
}

/// `36 served so far, and up to 4 more (4 forfeited)`.
fn reads(served: u64, forfeited: u64, outstanding: u64) -> String {
    let served = format!("{} served so far", number(served));
    let unknown = [(forfeited, "forfeited"), (outstanding, "not yet reported")];
    let unknown = unknown.into_iter().filter(|(units, _)| *units > 0);
    let unknown: Vec<_> = unknown.map(|(units, why)| format!("{} {why}", number(units))).collect();
    if unknown.is_empty() {
        return served;
    }
    format!("{served}, and up to {} more ({})", number(forfeited + outstanding), unknown.join(", "))
}

/// No device's name has brackets.
fn author(record: &AuditRecord) -> &str {
    record.by.as_ref().map_or("(upgrade)", Name::as_str)
}

fn described(record: &AuditRecord) -> Value {
    json!({
        "position": record.position,
        "time": time(record.at_unix_ms),
        "by": author(record),
        "action": record.action,
        "device": record.device,
    "team": record.team,
        "peer": record.peer,
        "share": record.share,
        "id": record.cap,
        "parent": record.parent,
        "paths": record.scope.as_ref().map(|scope| scope.items().collect::<Vec<_>>()),
        "units": record.units,
        "writes": record.writes,
        "served": record.served,
        "forfeited": record.forfeited,
        "outstanding": record.outstanding,
        "revoked_with": record.revoked_with,
        "label": record.label,
        "file": record.sent.as_ref().map(|it| json!({
            "path": it.path.as_str(),
            "bytes": it.bytes,
            "hash": it.hash,
            "in_parts": it.in_parts,
            "time": time(it.unix_ms),
        })),
    })
}

fn delivery(SentFile { path, hash, bytes, in_parts, .. }: &SentFile) -> String {
    let how = if *in_parts { " in parts" } else { "" };
    format!("`{path}`, {}{how}, hash {hash:.16}", counted(*bytes, "byte"))
}

fn row(record: &AuditRecord) -> Vec<String> {
    use AuditAction::*;
    let unit = if record.writes.is_some() { "write" } else { "read" };
    let units = match record.action {
        Granted | Delegated | ToppedUp | TakenBack | Renewed => Some(counted(record.units, unit)),
        LeavesAdded | LeavesTakenBack => Some(counted(record.units, "leaf")),
        TeamAdded => Some(format!("up to {}", counted(record.units, "device"))),
        Invited | InvitationCancelled if record.units > 0 => Some(counted(record.units, "use")),
        MemberAdded | MemberRemoved | ManagerAdded | ManagerRemoved => {
            record.team.as_ref().map(|team| format!("of {team}"))
        }
        LimitedDevices | LimitedCapabilities | LimitedConnections => {
            Some(format!("to {}", number(record.units)))
        }
        Allowed if record.units > 0 => Some(format!("up to {}", counted(record.units, "byte"))),
        Revoked => Some(format!("{} outstanding", number(record.units))),
        _ => None,
    };
    let details = [
        record.sent.as_deref().map(delivery),
        record
            .label
            .as_ref()
            .filter(|it| !it.is_empty())
            .map(|it| format!("link `{}`", escape(it))),
        record.revoked_with.map(|ancestor| format!("with {ancestor}")).or(units),
        (record.writes == Some(Rights::Overwrite)).then(|| "may overwrite".into()),
        record.cap.map(|_| reads(record.served, record.forfeited, record.outstanding)),
        record.peer.as_ref().map(|peer| format!("on {peer}")),
        record.parent.map(|parent| format!("from {parent}")),
        record.share.as_ref().map(|share| match &record.scope {
            Some(scope) => format!("{share}: {}", brief(scope)),
            None => share.to_string(),
        }),
    ];
    let nobody = if record.peer.is_some() { "(everyone)" } else { "-" };
    vec![
        time(record.at_unix_ms),
        author(record).into(),
        word(record.action),
        record.device.as_ref().map_or(nobody.into(), Name::to_string),
        record.cap.map_or("-".into(), |cap| cap.to_string()),
        details.into_iter().flatten().collect::<Vec<_>>().join("; "),
    ]
}
