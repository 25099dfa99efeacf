//! `audit`: the trail of changes to permissions.

use std::collections::HashSet;
use std::pin::pin;

use anyhow::Result;
use countdown_model::portal::SentFile;
use countdown_model::query::{AuditAction, AuditFilter, AuditRecord};
use countdown_model::writing::Rights;
use countdown_model::{CapId, Name, Refusal, escape};
use futures::{Stream, StreamExt, TryStreamExt};
use serde_json::{Value, json};
use tokio::spawn;

use super::typed_time::unix_ms;
use crate::context::Context;
use crate::long_list::LongList;
use crate::output::{brief, counted, number, time, word};

const PAGES_AT_ONCE: usize = 4;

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
    /// Only this share
    #[arg(long, value_name = "NAME")]
    share: Option<Name>,
    /// Only from this time on: an age such as 2h or 7d, or a date such as 2027-01-08T09:00, in UTC
    #[arg(long, value_name = "TIME", value_parser = unix_ms)]
    since: Option<u64>,
    /// Also list the mirrors' grants to themselves, as naming a capability or a device does
    #[arg(long)]
    mirrors: bool,
}

/// What the table's last line adds up.
#[derive(Default)]
struct Totals {
    /// A mirror takes a leaf for each source that it may meet, and uses few of them.
    idle: HashSet<CapId>,
    counted: HashSet<CapId>,
    served: u64,
    forfeited: u64,
    outstanding: u64,
}

impl Audit {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        let cap = match &self.cap {
            Some(id) => Some(client.resolve(id).await?),
            None => None,
        };
        let Self { device, team, share, since, .. } = self;
        let device = device.or(team.as_ref().map(Name::as_team).transpose()?);
        let hides_mirrors = !self.mirrors && cap.is_none() && device.is_none();
        let since_unix_ms = since.unwrap_or(0);
        let filter = AuditFilter { cap, device, share, since_unix_ms, hides_mirrors };
        let (pages, mut list) = (client.audit_pages(filter), LongList::start(context.out.json)?);
        if context.out.json {
            let to_json = |record: &_| described(record).to_string();
            print_each(pages, to_json, |value| list.push_json(&value)).await?;
            return list.finish(None);
        }
        let heading = ["TIME", "BY", "ACTION", "DEVICE", "CAPABILITY", "DETAILS"];
        list.push_row(heading.map(String::from).into())?;
        let mut totals = Totals::default();
        let shown = pages.map_ok(|mut page| {
            page.retain(|record| totals.add_unless_idle(record, cap));
            page
        });
        print_each(shown, row, |cells| list.push_row(cells)).await?;
        list.finish(totals.line())
    }
}

/// Wording a page takes longer than fetching it, so a few are worded side by side.
async fn print_each<T: Send + 'static>(
    pages: impl Stream<Item = Result<Vec<AuditRecord>, Refusal>>,
    word: fn(&AuditRecord) -> T,
    mut print: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    let worded =
        pages.map(|page| spawn(async move { page.map(|it| Vec::from_iter(it.iter().map(word))) }));
    let mut worded = pin!(worded.buffered(PAGES_AT_ONCE));
    while let Some(page) = worded.next().await {
        page??.into_iter().try_for_each(&mut print)?;
    }
    Ok(())
}

impl Totals {
    /// Counts each capability once. Returns false for a mirror's unused leaf that was not asked for.
    fn add_unless_idle(&mut self, record: &AuditRecord, asked_for: Option<CapId>) -> bool {
        let AuditRecord { cap: Some(cap), served, forfeited, outstanding, .. } = *record else {
            return true;
        };
        let is_unused = served + forfeited + outstanding == 0;
        if record.action == AuditAction::GrantedFetches && is_unused && asked_for != Some(cap) {
            self.idle.insert(cap);
        }
        let is_shown = !self.idle.contains(&cap);
        if is_shown && self.counted.insert(cap) {
            self.served += served;
            self.forfeited += forfeited;
            self.outstanding += outstanding;
        }
        is_shown
    }

    fn line(&self) -> Option<String> {
        let reads = reads(self.served, self.forfeited, self.outstanding);
        let count = counted(self.counted.len() as u64, "capability");
        (!self.counted.is_empty()).then(|| format!("in all, under {count}: {reads}"))
    }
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

/// A team reads nothing itself: each member draws a leaf, which has its own row.
fn own_reads(
    &AuditRecord { ref device, served, forfeited, outstanding, .. }: &AuditRecord,
) -> String {
    if device.as_ref().is_some_and(Name::is_team) && served + forfeited + outstanding == 0 {
        return "served under its members' leaves".into();
    }
    reads(served, forfeited, outstanding)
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
        WindowsAdded => Some(counted(record.units, "window")),
        TeamAdded => Some(format!("up to {}", counted(record.units, "device"))),
        Invited | InvitationCancelled if record.units > 0 => Some(counted(record.units, "use")),
        MemberAdded | MemberRemoved | ManagerAdded | ManagerRemoved => {
            record.team.as_ref().map(|team| format!("of {team}"))
        }
        LimitedDevices | LimitedCapabilities | LimitedConnections => {
            Some(format!("to {}", number(record.units)))
        }
        Allowed if record.units > 0 => Some(format!("up to {}", counted(record.units, "byte"))),
        Tagged | Untagged => Some(format!("version {}", record.units)),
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
        record.cap.map(|_| own_reads(record)),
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
