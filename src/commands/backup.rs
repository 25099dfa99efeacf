//! `grantor backup` and `grantor keys`, and reading a backup.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, Result, bail};
use countdown_grantor::{Backup, Heading};
use countdown_model::group::Roster;
use countdown_model::{Refusal, escape};
use countdown_storage::{FileDisk, is_log_or_snapshot};
use countdown_wire::Home;
use serde_json::json;

use super::roster::current_roster;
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
        let written =
            target_of(&self.file).and_then(|it| countdown_host::files::replace(&it, &bytes));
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

        let Roster { members, .. } = current_roster(context).await?;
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
        return Ok(Backup::from_file(seekable(path).map_err(unreadable(path))?)?);
    }
    let scratch = tempfile::tempdir()?;
    Ok(Backup::from_folder(copy_of(path, scratch.path())?).await?)
}

pub fn described(Heading { group, at_unix_ms, .. }: Heading) -> String {
    format!("group {group} as of {}", time(at_unix_ms))
}

fn may_replace(path: &Path) -> io::Result<bool> {
    let start = match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(true),
        Ok(found) if !found.is_file() => return Ok(false),
        _ => start_of(&File::open(path)?)?,
    };
    Ok(start.is_empty() || Backup::starts(&start))
}

fn start_of(file: &File) -> io::Result<Vec<u8>> {
    let mut start = Vec::new();
    file.take(64).read_to_end(&mut start)?;
    Ok(start)
}

/// Where a write to `path` would land: at the end of its links, even if nothing is there yet.
fn target_of(path: &Path) -> io::Result<PathBuf> {
    // Fails for a loop of links.
    path.try_exists()?;
    match path.is_symlink() {
        true => target_of(&path.with_file_name(fs::read_link(path)?)),
        false => Ok(path.into()),
    }
}

/// The file, or else a copy of what a pipe gives. Only a backup is copied beyond its start.
fn seekable(path: &Path) -> io::Result<File> {
    let mut source = File::open(path)?;
    if source.metadata()?.is_file() {
        return Ok(source);
    }
    let (start, mut copy) = (start_of(&source)?, tempfile::tempfile()?);
    copy.write_all(&start)?;
    if Backup::starts(&start) {
        io::copy(&mut source, &mut copy)?;
    }
    copy.rewind()?;
    Ok(copy)
}

/// Opening a log may repair it, and the backup must stay as it is.
fn copy_of(folder: &Path, scratch: &Path) -> Result<Arc<FileDisk>> {
    let copy = scratch.join("grantor");
    fs::create_dir(&copy)?;
    for file in fs::read_dir(folder).map_err(unreadable(folder))? {
        let file = file.map_err(unreadable(folder))?;
        if file.file_name().to_str().is_some_and(is_log_or_snapshot) && file.path().is_file() {
            let mut source = File::open(file.path()).map_err(unreadable(&file.path()))?;
            io::copy(&mut source, &mut File::create(copy.join(file.file_name()))?)?;
        }
    }
    Ok(FileDisk::with_witness(&copy, &scratch.join("witness"), &[])?)
}

fn unreadable(path: &Path) -> impl Fn(io::Error) -> Refusal {
    move |error| Refusal::BadInput(format!("cannot read `{}`: {error}", shown(path)))
}
