//! A new group is restored from what each earlier release left: any grantor's data folder, or a backup file.
//!
//! `backups/4` to `backups/9` are what `countdown grantor backup` of releases 0.3 to 0.8 wrote for the
//! groups with those numbers in `stored/`. Earlier releases had no such command.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use countdown_grantor::Backup;
use countdown_storage::FileDisk;
use tempfile::TempDir;

use crate::copy_of;
use crate::stage::Stage;

/// These never got their group's last two entries: a revocation, and a report that changes an audit row.
const LAGGING: [&str; 2] = ["killed/three/grantor-0", "killed/three/grantor-1"];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_grantors_folder_is_restored_as_a_new_group() -> Result<()> {
    let fixtures = [children(&formats().join("stored"))?, children(&formats().join("killed"))?];
    for fixture in fixtures.concat() {
        let mut homes = children(&fixture)?;
        homes.retain(|home| home.join("grantor").is_dir());
        assert!(!homes.is_empty(), "{}", fixture.display());
        for home in homes {
            let (folder, runtime) = (copy_of(home.join("grantor"))?, TempDir::new()?);
            let disk = FileDisk::with_witness(folder.path(), &runtime.path().join("w"), b"boot")?;
            let backup = Backup::from_folder(disk).await.context(home.display().to_string())?;
            assert_restores_whole(&backup, &fixture, &home).await?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_backup_file_is_restored_as_a_new_group() -> Result<()> {
    let files = children(&formats().join("backups"))?;
    assert!(!files.is_empty());
    for file in files {
        let backup = Backup::from_file(File::open(&file)?).context(file.display().to_string())?;
        let fixture = formats().join("stored").join(file.file_name().expect("it has a name"));
        assert_restores_whole(&backup, &fixture, &file).await?;
    }
    Ok(())
}

/// The new group has the devices, shares, appointments and audit rows of the fixture's `ledger.txt`,
/// and none of its capabilities. `source` names the backup in a failure.
async fn assert_restores_whole(backup: &Backup, fixture: &Path, source: &Path) -> Result<()> {
    let lags = LAGGING.iter().any(|home| source.ends_with(home));
    let (copy, source) = (copy_of(fixture)?, source.display());
    let stage = Stage::new(copy.path())?;
    let grantor = stage.grantor_named("new-grantor", u64::MAX).await?;
    let (network, members) = (stage.network("owner")?, vec![grantor.endpoint()]);
    let roster = countdown_grantor::restore(network, members, &backup.ledger, |_| true).await?;
    stage.home("owner").save_roster(&roster)?;

    let stored = fs::read_to_string(fixture.join("ledger.txt"))?;
    let restored = stage.ledger_text().await?;
    let mut restored = lasting_facts(&restored);
    assert!(restored.pop().is_some_and(|row| row.starts_with("audit Restored")), "{source}");
    let stored = lasting_facts(&stored);
    let unequal = stored.iter().zip(&restored).filter(|(stored, restored)| stored != restored);
    let unequal: Vec<_> = unequal.collect();
    assert_eq!(unequal.len(), usize::from(lags), "{source}: {unequal:?}");
    assert_eq!(restored.len() + usize::from(lags), stored.len(), "{source}");
    let (_, ledger) = grantor.ledger().expect("the grantor works");
    assert_eq!((ledger.check(), ledger.totals().live_capabilities), (Ok(()), 0), "{source}");
    grantor.stop().await;
    Ok(())
}

/// Leaves out capabilities, and a device's run, address and units, all of which a restore ends.
fn lasting_facts(ledger_text: &str) -> Vec<String> {
    let lines = ledger_text.lines().filter(|line| !line.starts_with("capability "));
    let lasting = |line: &str| match line.starts_with("device ") {
        true => line.split(", ").take(2).collect::<Vec<_>>().join(", "),
        false => line.into(),
    };
    lines.map(lasting).collect()
}

fn formats() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats")
}

fn children(folder: &Path) -> Result<Vec<PathBuf>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect()
}
