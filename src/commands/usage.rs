//! `usage`: reads by device and share, to bill from.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Result, bail};
use countdown_model::oversight::{self, Spent};
use countdown_model::{Name, Refusal, escape};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::context::Context;
use crate::input::shown;
use crate::output::{number, table, time};

const HEADING: [&str; 6] =
    ["DEVICE", "SHARE", "SERVED", "FORFEITED", "SUBTREE SERVED", "SUBTREE FORFEITED"];
const TEAM_HEADING: [&str; 5] = ["TEAM", "SHARE", "DEVICES", "SERVED", "FORFEITED"];

#[derive(clap::Args)]
pub struct Usage {
    /// Count only what came after FILE, which holds an earlier `countdown usage --json`
    #[arg(long, value_name = "FILE")]
    since: Option<PathBuf>,
    /// Add up the devices of each team
    #[arg(long)]
    by_team: bool,
    /// Print comma-separated values
    #[arg(long)]
    csv: bool,
}

#[derive(Serialize, Deserialize)]
struct Export {
    /// `None` if the figures are the totals so far.
    from: Option<String>,
    to: String,
    rows: Vec<oversight::Usage>,
}

/// What the devices of one team, or those of none, have read of one share.
#[derive(Serialize)]
struct TeamUsage<'a> {
    team: Option<&'a Name>,
    share: &'a Name,
    devices: u64,
    #[serde(flatten)]
    spent: Spent,
}

impl Usage {
    pub async fn run(self, context: &Context) -> Result<()> {
        let earlier = self.since.as_deref().map(Export::read).transpose()?;
        let mut rows = context.client()?.usage().await?;
        rows.sort_by(|one, other| (&one.device, &one.share).cmp(&(&other.device, &other.share)));
        let to = time(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64);
        let mut export = Export { from: None, to, rows };
        earlier.into_iter().try_for_each(|earlier| export.subtract(earlier))?;
        let show = |count: u64| if self.csv { count.to_string() } else { number(count) };
        if self.by_team {
            let rows = export.by_team();
            let cells = |row: &TeamUsage| {
                let names = [row.team.map_or("-".into(), Name::to_string), row.share.to_string()];
                let figures = [row.devices, row.spent.served, row.spent.forfeited].map(show);
                names.into_iter().chain(figures).collect()
            };
            let lines = self.lines(&TEAM_HEADING, rows.iter().map(cells));
            let value = json!({"from": export.from, "to": export.to, "rows": rows});
            return context.out.lines(&value, lines);
        }
        let cells = |row: &oversight::Usage| {
            let figures = [row.own, row.subtree].map(|it| [show(it.served), show(it.forfeited)]);
            [vec![row.device.to_string(), row.share.to_string()], figures.concat()].concat()
        };
        context.out.lines(&export, self.lines(&HEADING, export.rows.iter().map(cells)))
    }

    fn lines(&self, heading: &[&str], rows: impl Iterator<Item = Vec<String>>) -> Vec<String> {
        if !self.csv {
            return table(heading, rows);
        }
        // No name has a comma or a quote.
        let rows = rows.map(|row| row.join(","));
        [heading.join(",").to_lowercase().replace(' ', "_")].into_iter().chain(rows).collect()
    }
}

impl Export {
    fn by_team(&self) -> Vec<TeamUsage<'_>> {
        let mut all = BTreeMap::new();
        for row in self.rows.iter().filter(|row| row.own != Spent::default()) {
            let (team, share) = (row.team.as_ref(), &row.share);
            let none = TeamUsage { team, share, devices: 0, spent: Spent::default() };
            let sum = all.entry((team, share)).or_insert(none);
            sum.devices += 1;
            sum.spent += row.own;
        }
        all.into_values().collect()
    }

    fn read(path: &Path) -> Result<Self> {
        let bad = |why: String| {
            Refusal::BadInput(format!(
                "`{}` {why}; give a file that `countdown usage --json` wrote without --since or --by-team",
                shown(path)
            ))
        };
        let text =
            std::fs::read_to_string(path).map_err(|it| bad(format!("cannot be read ({it})")))?;
        let export: Self = serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|it| bad(format!("is no export ({})", escape(&it.to_string()))))?;
        if export.from.is_some() {
            bail!(bad("covers only a period".into()));
        }
        Ok(export)
    }

    /// A device is known by its key, since a removed one may have been renamed. The reads of one that
    /// has been forgotten since are in a row that its team has for all such.
    fn subtract(&mut self, earlier: Self) -> Result<(), Refusal> {
        let key = |row: &oversight::Usage| (row.key, row.share.clone());
        let mut rows = BTreeMap::from_iter(self.rows.iter_mut().map(|row| (key(row), row)));
        let less = |now: Spent, then: Spent| {
            let served = now.served.checked_sub(then.served)?;
            Some(Spent { served, forfeited: now.forfeited.checked_sub(then.forfeited)? })
        };
        for then in &earlier.rows {
            let team = then.team.as_ref().filter(|_| !rows.contains_key(&key(then)));
            let device = team.map_or(then.key, countdown_model::team::key_of_forgotten);
            let subtracted = rows.get_mut(&(device, then.share.clone())).and_then(|now| {
                (now.own, now.subtree) =
                    (less(now.own, then.own)?, less(now.subtree, then.subtree)?);
                Some(())
            });
            subtracted.ok_or_else(|| {
                Refusal::BadInput(format!(
                    "the earlier export has more reads for `{}` than the group does; it is from \
                     another group, or from after the backup that this one was restored from",
                    then.device
                ))
            })?;
        }
        self.rows.retain(|row| row.subtree != Spent::default());
        self.from = Some(earlier.to);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::DeviceId;
    use countdown_model::team::key_of_forgotten;

    use super::*;

    #[test]
    fn reads_that_were_billed_before_a_member_was_forgotten_are_not_billed_again() {
        let name = |text: &str| text.parse::<Name>().unwrap();
        let export = |device, key, served| {
            let (own, team) = (Spent { served, forfeited: 0 }, Some(name("crew")));
            let (device, share) = (name(device), name("reel"));
            let rows = vec![oversight::Usage { device, team, key, share, own, subtree: own }];
            Export { from: None, to: String::new(), rows }
        };
        let mut now = export("crew.past", key_of_forgotten(&name("crew.removed-1")), 10);
        now.subtract(export("crew-1", DeviceId([1; 32]), 3)).unwrap();
        assert_eq!(now.by_team()[0].spent.served, 7);
    }
}
