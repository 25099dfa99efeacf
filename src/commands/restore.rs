//! `grantor restore`: a new group from a backup.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Result, bail};
use countdown_grantor::{Backup, MemberRights};
use countdown_model::group::{Endpoint, Roster};
use countdown_model::{GroupId, Name, Refusal};
use serde_json::{Value, json};

use super::roster::{endpoint, full_size};
use crate::context::Context;
use crate::output::table;

#[derive(clap::Args)]
pub struct Restore {
    /// What `grantor backup` wrote, or a copy of the folder `grantor` in a stopped grantor's home
    backup: PathBuf,
    /// Waiting grantors with new homes
    #[arg(required_unless_present = "dry_run", value_name = "KEY@ADDR", value_parser = endpoint)]
    members: Vec<Endpoint>,
    /// Let these keep their roles and teams; team:NAME names its members. Others may have been removed
    /// since the backup
    #[arg(long, value_name = "DEVICE", num_args = 1.., value_parser = Name::of_holder)]
    trust: Vec<Name>,
    /// State that nobody was removed or dismissed since the backup
    #[arg(long, conflicts_with = "trust")]
    trust_all: bool,
    /// Take this device out of its present group, although that still works
    #[arg(long)]
    leave_group: bool,
    /// Take a folder that cannot show that it has its newest log, as one of release 0.4 or earlier
    #[arg(long)]
    allow_old_folder: bool,
    /// List the backup's devices and what each would keep, and make no group
    #[arg(long)]
    dry_run: bool,
}

impl Restore {
    /// Gives the new group, unless this is a dry run.
    pub async fn run(self, context: &Context) -> Result<Option<Roster>> {
        let Backup { ledger: backup, heading, .. } = self.read_backup().await?;
        let network = context.network()?;
        context.out.note(match heading {
            Some(heading) => format!("the backup is of {}", super::backup::described(heading)),
            None => "a folder has no date; `countdown grantor backup` writes a dated file".into(),
        });
        let devices = backup.member_rights();
        let is_named = |device: &&MemberRights| {
            self.trust_all
                || device.key == network.device()
                || self.trust.iter().any(|name| stands_for(name, device))
        };
        let trusted: BTreeSet<&Name> = devices.iter().filter(is_named).map(|it| &it.name).collect();
        if let Some(name) =
            self.trust.iter().find(|name| !devices.iter().any(|it| stands_for(name, it)))
        {
            let why = format!("`{name}` is no member in the backup; --dry-run lists them");
            bail!(Refusal::NoSuchName(why));
        }
        let is_trusted = |name: &Name| trusted.contains(name);
        // The list is read from a restored ledger, so it cannot differ from what a restore does.
        let another_group = GroupId(backup.group().0.map(|byte| !byte));
        let restored = backup.restored_as(another_group, is_trusted).member_rights();
        let changes = || devices.iter().zip(&restored);
        let rows = changes().map(|(before, after)| row(before, after));
        let lines = table(&["NAME", "KEY", "KEEPS", "LOSES"], rows);
        if self.dry_run {
            let described = changes().map(|(before, after)| {
                json!({"device": before, "keeps": after, "trusted": is_trusted(&before.name)})
            });
            context.out.lines(&described.collect::<Vec<Value>>(), lines)?;
            return Ok(None);
        }
        let members = full_size(self.members)?;
        let left = context.home.roster().ok().flatten().filter(|it| !is_of(it, &members));
        if left.is_some() && !self.leave_group {
            require_group_lost(context).await?;
        }
        let roster = countdown_grantor::restore(network, members, &backup, is_trusted).await?;
        if let Some(left) = left.filter(|left| left.group != roster.group) {
            let file = format!("group-{}.json", left.group);
            context.home.save(&file, &left)?;
            context.out.note(format_args!("the former `group.json` is kept as `{file}`"));
        }
        lines.into_iter().for_each(|line| context.out.note(line));
        context.out.note("these are members; `countdown remove` any that left after the backup");
        context.out.note("no share can be granted until an owner has shared it again");
        if devices.iter().any(|it| !it.receives.is_empty()) {
            context
                .out
                .note("no folder takes deliveries until its owner runs `countdown receive` again");
        }
        if devices.iter().any(|it| !is_trusted(&it.name) && !it.publishes.is_empty()) {
            context.out.note(
                "a share that has lost all its owners is yours; to give one back to its publisher, \
                 run `countdown owners SHARE --add DEVICE` before that device gets `group.json`",
            );
        }
        Ok(Some(roster))
    }

    async fn read_backup(&self) -> Result<Backup> {
        let backup = super::backup::read(&self.backup).await?;
        if backup.may_lack_its_end && !self.allow_old_folder {
            let why = "a folder of release 0.4 or earlier cannot show that it has its newest `log-` \
                       file; check that the copy is whole, then add --allow-old-folder";
            bail!(Refusal::BadInput(why.into()));
        }
        if backup.lacks_previews && !self.allow_old_folder {
            let why = "this copy lacks the `preview-` files, which may have the group's last changes; \
                       copy the whole folder, or go without them by --allow-old-folder";
            bail!(Refusal::BadInput(why.into()));
        }
        Ok(backup)
    }
}

fn stands_for(name: &Name, device: &MemberRights) -> bool {
    *name == device.name || (name.is_team() && device.team == Some(name.without_team()))
}

/// Whether `roster` is what an earlier run of the same restore has left.
fn is_of(roster: &Roster, members: &[Endpoint]) -> bool {
    roster.members.len() == members.len() && members.iter().all(|it| roster.members.contains(it))
}

/// Otherwise this device's next `revoke` or `remove` would succeed, and end nobody's access.
async fn require_group_lost(context: &Context) -> Result<()> {
    let _waiting = context.out.waiting("asking the present group");
    if let Ok(_) | Err(Refusal::Overloaded) = context.client()?.myself().await {
        bail!(Refusal::BadInput(
            "this device's group still works, and a restore would take the device out of it; \
             rehearse with a copy of this home, and add --leave-group there"
                .into()
        ));
    }
    Ok(())
}

fn row(before: &MemberRights, after: &MemberRights) -> Vec<String> {
    let (keeps, mut loses) = (after.described(), before.described());
    let kept = BTreeSet::from_iter(&keeps);
    loses.retain(|right| !kept.contains(right));
    let [keeps, loses] =
        [keeps, loses].map(|it| if it.is_empty() { "-".into() } else { it.join(", ") });
    vec![before.name.to_string(), format!("{:.16}", before.key), keeps, loses]
}
