//! The traces of all files that this device has withdrawn from a share.
//!
//! The group keeps only so many, and a restored group has lost the last. So the home keeps them all,
//! in `withdrawn/SHARE/GROUP`, and gives the group those that it has not been told.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use countdown_client::Client;
use countdown_content::{Change, Library, Merge};
use countdown_host::{durable, files};
use countdown_model::Name;
use countdown_model::limits::TRACES_PER_CALL;
use countdown_model::query::{Replacement, ShareView};
use countdown_wire::Home;
use tokio::task::block_in_place;

use crate::input::shown;

/// A trace, and the number of the version that withdrew its file. Both are stored little-endian.
type Row = (u64, u64);
const ROW_BYTES: u64 = 16;

/// Use it only during a publication's turn.
pub(super) struct Withdrawals<'a> {
    client: &'a Client,
    share: &'a Name,
    folder: PathBuf,
    file: PathBuf,
}

impl<'a> Withdrawals<'a> {
    pub fn of(home: &Home, client: &'a Client, share: &'a Name) -> Self {
        let folder = home.path().join("withdrawn").join(share.as_str());
        let file = folder.join(client.group().roster().group.to_string());
        Self { client, share, folder, file }
    }

    /// Once in each group, tells it what was withdrawn before a restore, or under release 0.5.
    pub async fn tell_group(&self, library: &Library, share: Option<&ShareView>) -> Result<()> {
        let Some(share) = share.filter(|_| !self.file.exists()) else { return Ok(()) };
        let mut rows = Vec::new();
        if share.untraced > 1 {
            let kept = self.client.kept_versions(self.share.clone()).await?;
            let numbered = kept.iter().filter_map(|it| Some((it.view?.number, it.root)));
            let numbered = Vec::from_iter(numbered.filter(|it| it.0 >= share.resumed));
            rows = block_in_place(|| library.withdrawals(self.share, &numbered));
            rows.retain(|it| it.1 <= share.untraced);
        }
        let earlier = self.on_disk(|| {
            files::private_folder(&self.folder)?;
            durable::sync_path(&self.folder)?;
            fs::read_dir(&self.folder)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()
        })?;
        for file in &earlier {
            rows.extend(self.on_disk(|| read(file))?);
        }
        // A restored group gives the lost versions' numbers to new ones.
        rows.iter_mut().for_each(|it| it.1 = it.1.min(share.number));
        self.client.add_traces(self.share, &rows).await?;
        self.on_disk(|| {
            files::replace(&self.file, &encode(&rows))?;
            earlier.iter().try_for_each(fs::remove_file)
        })
    }

    /// What the group or the home knows of the files that `merge` would publish.
    pub async fn replacements(&self, merge: &Merge) -> Result<Vec<Replacement>> {
        let traces = merge.traces();
        let mut found = self.client.replacements(self.share, &traces).await?;
        if merge.changes.iter().any(Change::is_an_addition) {
            let mut unknown = HashSet::<_>::from_iter(traces);
            for known in &found {
                unknown.remove(&known.trace);
            }
            let rows = self.on_disk(|| read(&self.file))?.into_iter();
            let last = HashMap::<_, _>::from_iter(rows.filter(|it| unknown.contains(&it.0)));
            let own = |(trace, number)| Replacement { trace, number, is_own: true };
            found.extend(last.into_iter().map(own));
        }
        Ok(found)
    }

    /// Call it before the version `number` is published, which itself carries the first of the `traces`.
    /// If it never is, they are of files that the share still has, and nobody need add those.
    pub async fn add(&self, traces: &[u64], number: u64) -> Result<()> {
        if traces.is_empty() {
            return Ok(());
        }
        let rows = Vec::from_iter(traces.iter().map(|trace| (*trace, number)));
        self.on_disk(|| {
            let file = File::options().write(true).open(&self.file)?;
            // A kill or a full disk may have left a part of a row.
            file.write_all_at(&encode(&rows), file.metadata()?.len() / ROW_BYTES * ROW_BYTES)?;
            file.sync_data()
        })?;
        let others = rows.get(TRACES_PER_CALL..).unwrap_or_default();
        Ok(self.client.add_traces(self.share, others).await?)
    }

    fn on_disk<T>(&self, work: impl FnOnce() -> io::Result<T>) -> Result<T> {
        block_in_place(work).with_context(|| format!("cannot use `{}`", shown(&self.folder)))
    }
}

fn read(file: &Path) -> io::Result<Vec<Row>> {
    let row = |bytes: &[u8; 16]| {
        let both = u128::from_le_bytes(*bytes);
        (both as u64, (both >> 64) as u64)
    };
    Ok(fs::read(file)?.as_chunks().0.iter().map(row).collect())
}

fn encode(rows: &[Row]) -> Vec<u8> {
    rows.iter().flat_map(|it| [it.0, it.1]).flat_map(u64::to_le_bytes).collect()
}
