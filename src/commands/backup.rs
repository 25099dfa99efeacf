//! `grantor backup` and `grantor keys`, and reading a backup.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, Result, bail};
use countdown_grantor::{Backup, Heading};
use countdown_model::group::Roster;
use countdown_model::{Refusal, escape};
use countdown_storage::FileDisk;
use countdown_wire::Home;
use serde_json::json;

use crate::context::Context;
use crate::input::shown;
use crate::output::{table, time};

#[derive(clap::Args)]
pub struct TakeBackup {
    /// Where to write it. Only an earlier backup is replaced
    file: PathBuf,
}

#[derive(clap::Args)]
pub struct Keys {
    /// A grantor's home, or a copy of that or of its folder `grantor`
    folder: PathBuf,
}

impl TakeBackup {
    pub async fn run(self, context: &Context) -> Result<()> {
        let file = shown(&self.file);
        if !may_replace(&self.file).with_context(|| format!("cannot read `{file}`"))? {
            bail!(Refusal::BadInput(format!(
                "`{file}` exists and is no backup; name another file"
            )));
        }
        let waiting = context.out.waiting("backing up");
        let (heading, bytes) = Backup::take(&context.group()?).await?;
        let written = countdown_host::files::replace(&self.file, &bytes);
        written.with_context(|| format!("cannot write `{file}`"))?;
        drop(waiting);
        let Heading { group, position, at_unix_ms } = heading;
        let value = json!({
            "group": group,
            "position": position,
            "time": time(at_unix_ms),
            "bytes": bytes.len(),
        });
        context.out.result(&value, format_args!("wrote `{file}`: {}", described(heading)))
    }
}

impl Keys {
    pub async fn run(self, context: &Context) -> Result<()> {
        let home = Home::new(&self.folder);
        let folder = Some(home.grantor_dir()).filter(|it| it.is_dir());
        let scratch = tempfile::tempdir()?;
        let disk = copy_of(folder.as_ref().unwrap_or(&self.folder), scratch.path())?;
        let mut named = countdown_grantor::grantors_in(disk).await?;
        named.extend(home.roster()?.into_iter().flat_map(|roster| roster.members));
        let named: BTreeMap<_, _> = named.into_iter().map(|it| (it.device, it.address)).collect();

        let Roster { members, .. } = super::grantor::current_roster(context).await?;
        let (mut values, mut rows) = (Vec::new(), Vec::new());
        for (key, address) in named {
            let state = if members.iter().any(|it| it.device == key) { "member" } else { "former" };
            values.push(json!({"key": key, "address": address, "state": state}));
            rows.push(vec![key.to_string(), escape(&address).into(), state.into()]);
        }
        context.out.lines(&values, table(&["KEY", "ADDRESS", "STATE"], rows))
    }
}

/// Reads a backup file, or a copy of a grantor's data folder.
pub async fn read(path: &Path) -> Result<Backup> {
    if !path.is_dir() {
        return Ok(Backup::from_file(&fs::read(path).map_err(unreadable(path))?)?);
    }
    let scratch = tempfile::tempdir()?;
    Ok(Backup::from_folder(copy_of(path, scratch.path())?).await?)
}

pub fn described(Heading { group, at_unix_ms, .. }: Heading) -> String {
    format!("group {group} as of {}", time(at_unix_ms))
}

fn may_replace(path: &Path) -> io::Result<bool> {
    let mut start = Vec::new();
    match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(true),
        Ok(found) if !found.is_file() => return Ok(false),
        _ => File::open(path)?.take(64).read_to_end(&mut start)?,
    };
    Ok(start.is_empty() || Backup::starts(&start))
}

/// Opening a log may repair it, and the backup must stay as it is.
fn copy_of(folder: &Path, scratch: &Path) -> Result<Arc<FileDisk>> {
    let copy = scratch.join("grantor");
    fs::create_dir(&copy)?;
    for file in fs::read_dir(folder).map_err(unreadable(folder))? {
        let file = file.map_err(unreadable(folder))?;
        if file.path().is_file() {
            let mut source = File::open(file.path()).map_err(unreadable(&file.path()))?;
            io::copy(&mut source, &mut File::create(copy.join(file.file_name()))?)?;
        }
    }
    Ok(FileDisk::with_witness(&copy, &scratch.join("witness"), &[])?)
}

fn unreadable(path: &Path) -> impl Fn(io::Error) -> Refusal {
    move |error| Refusal::BadInput(format!("cannot read `{}`: {error}", shown(path)))
}
