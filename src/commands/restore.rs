//! `grantor restore`: a new group from a backup.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Result, bail};
use countdown_grantor::MemberRights;
use countdown_model::group::{Endpoint, Roster};
use countdown_model::{Name, Refusal};
use countdown_storage::FileDisk;
use serde_json::{Value, json};

use super::grantor::{endpoint, full_size};
use crate::context::Context;
use crate::input::shown;
use crate::output::table;

#[derive(clap::Args)]
pub struct Restore {
    /// A copy of the folder `grantor` in any grantor's home
    backup: PathBuf,
    /// Waiting grantors with new homes
    #[arg(required_unless_present = "dry_run", value_name = "KEY@ADDR", value_parser = endpoint)]
    members: Vec<Endpoint>,
    /// Let these stay administrators, co-owners and mirrors. Others may have been removed since the backup
    #[arg(long, value_name = "DEVICE", num_args = 1..)]
    trust: Vec<Name>,
    /// State that nobody was removed or dismissed since the backup
    #[arg(long, conflicts_with = "trust")]
    trust_all: bool,
    /// List the backup's devices and what each would keep, and make no group
    #[arg(long)]
    dry_run: bool,
}

impl Restore {
    /// Gives the new group, unless this is a dry run.
    pub async fn run(self, context: &Context) -> Result<Option<Roster>> {
        // Opening a log may repair it, and the backup must stay as it is.
        let scratch = tempfile::tempdir()?;
        let disk = copy_of(&self.backup, scratch.path()).map_err(|error| {
            Refusal::BadInput(format!("cannot read `{}`: {error}", shown(&self.backup)))
        })?;
        let (backup, network) = (countdown_grantor::read_backup(disk).await?, context.network()?);
        let devices = backup.member_rights();
        let is_named = |device: &&MemberRights| {
            self.trust_all || device.key == network.device() || self.trust.contains(&device.name)
        };
        let trusted: BTreeSet<&Name> = devices.iter().filter(is_named).map(|it| &it.name).collect();
        if let Some(name) = self.trust.iter().find(|name| !trusted.contains(name)) {
            let why = format!("`{name}` is no member in the backup; --dry-run lists them");
            bail!(Refusal::NoSuchName(why));
        }
        let is_trusted = |name: &Name| trusted.contains(name);
        let rows = devices.iter().map(|device| row(device, is_trusted(&device.name)));
        let lines = table(&["NAME", "KEY", "KEEPS", "LOSES"], rows);
        if self.dry_run {
            let described =
                |it: &MemberRights| json!({"device": it, "trusted": is_trusted(&it.name)});
            context.out.lines(&devices.iter().map(described).collect::<Vec<Value>>(), lines)?;
            return Ok(None);
        }
        let members = full_size(self.members)?;
        let roster = countdown_grantor::restore(network, members, &backup, is_trusted).await?;
        lines.into_iter().for_each(|line| context.out.note(line));
        context.out.note("these are members; `countdown remove` any that left after the backup");
        Ok(Some(roster))
    }
}

fn row(device: &MemberRights, trusted: bool) -> Vec<String> {
    let mirrors = device.mirrors.iter().map(|share| format!("mirror of {share}"));
    let owns = device.owns.iter().map(|share| format!("owner of {share}"));
    let admin = device.admin.then(|| "admin".into());
    let powers: Vec<_> = admin.into_iter().chain(owns).chain(mirrors).collect();
    let powers = if powers.is_empty() { "-".into() } else { powers.join(", ") };
    let (keeps, loses) = if trusted { (powers, "-".into()) } else { ("-".into(), powers) };
    vec![device.name.to_string(), format!("{:.16}", device.key), keeps, loses]
}

fn copy_of(backup: &Path, scratch: &Path) -> io::Result<Arc<FileDisk>> {
    let copy = scratch.join("grantor");
    fs::create_dir(&copy)?;
    for file in fs::read_dir(backup)? {
        let file = file?;
        if file.path().is_file() {
            fs::copy(file.path(), copy.join(file.file_name()))?;
        }
    }
    FileDisk::with_witness(&copy, &scratch.join("witness"), &[])
}
