//! Homes that earlier versions wrote. Every later version must open each of them whole.
//!
//! Never change or rewrite what is in `stored/`, `killed/` or `backups/`. If one no longer opens, give the format a new
//! version, keep a reader for the old one, and add a folder with `write.rs`.

mod killed;
mod restored;
mod stage;

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use countdown_client::Client;
use countdown_content::Library;
use countdown_model::command::Issue;
use countdown_model::{Refusal, SharePath};
use countdown_publishing::Sharing;
use stage::{FILES, Stage, contents, name};
use tempfile::TempDir;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_stored_home_opens_whole() -> Result<()> {
    stage::reel()?;
    let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats/stored");
    let fixtures: Vec<_> = fs::read_dir(stored)?.collect::<Result<_, _>>()?;
    assert!(!fixtures.is_empty());
    for fixture in fixtures {
        let copy = copy_of(fixture.path())?;
        let stage = Stage::new(copy.path())?;
        let grantor = stage.grantor(u64::MAX).await?;
        the_ledger_is_as_it_was(&stage, copy.path()).await?;
        let peer = stage.peer().await?;
        the_download_pays_only_for_what_is_missing(&stage, &copy.path().join("download")).await?;
        the_library_serves_every_file(&stage, copy.path(), &fixture.path()).await?;
        peer.stop().await;
        grantor.ledger().expect("the grantor works").1.check().unwrap();
        grantor.stop().await;
    }
    Ok(())
}

/// `fixture` is a folder beside this file.
fn copy_of(fixture: impl AsRef<Path>) -> Result<TempDir> {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats").join(fixture);
    let copy = TempDir::new()?;
    assert!(
        Command::new("cp").arg("-R").arg(source.join(".")).arg(copy.path()).status()?.success()
    );
    Ok(copy)
}

async fn the_ledger_is_as_it_was(stage: &Stage, folder: &Path) -> Result<()> {
    assert_eq!(stage.ledger_text().await?, fs::read_to_string(folder.join("ledger.txt"))?);
    let invitation = fs::read_to_string(folder.join("invitation.txt"))?.parse()?;
    let (home, network) = (stage.home("guest"), stage.network("guest")?);
    assert_eq!(Client::join_over(&home, network, &invitation).await?.1, name("guest"));
    Ok(())
}

/// One more unit is enough only if the cached listing and the stored block both count.
async fn the_download_pays_only_for_what_is_missing(stage: &Stage, download: &Path) -> Result<()> {
    let holder = stage.client("holder")?;
    let cap = holder.holdings().await?[0].id;
    stage.client("owner")?.top_up(cap, 1).await?;
    // Later than any date that a mount made up for a file before versions had dates.
    let published = holder.capability(cap).published().await?;
    assert!(published > UNIX_EPOCH + Duration::from_secs(1_000_000_000 + (1 << 28)));
    holder.capability(cap).download(download, None, |_| {}).await?;
    let (path, size) = FILES[0];
    assert!(fs::read(download.join(path))? == contents(size));
    assert_eq!(fs::read_dir(download)?.count(), 1);
    Ok(())
}

async fn the_library_serves_every_file(stage: &Stage, folder: &Path, fixture: &Path) -> Result<()> {
    let issue = Issue { to: vec![name("guest")], reads: 100, scope: None, leaves: None };
    let owner = stage.client("owner")?;
    let cap = owner.grant(name("reel"), issue).await?[0];
    stage.client("guest")?.capability(cap).download(&folder.join("all"), None, |_| {}).await?;
    for (path, size) in FILES {
        assert!(fs::read(folder.join("all").join(path))? == contents(size), "{path}");
    }
    // These folders have no index of their names, so a peer's word must do.
    let absent: SharePath = "absent".parse()?;
    let read = stage.client("guest")?.capability(cap).read(&absent, 0, 1).await;
    assert_eq!(read, Err(Refusal::NoSuchPath(absent)));
    // The same root shows that folders hash as they did, for a mirror too.
    let library = Library::open(stage.home("owner").library_dir())?;
    assert_eq!(library.problems()?, []);
    let share = owner.share(name("reel")).await?;
    let manifest = library.manifest(share.id, share.newest.root)?;
    assert_eq!((manifest.version(), library.newest(share.id)?), (share.newest, Some(share.newest)));
    // Sharing again adds the times, and leaves that version served.
    let again = Sharing::new(&library).share(&name("reel"), stage::reel()?, drop)?.version;
    assert_eq!((again.files, again.bytes), (share.newest.files, share.newest.bytes));
    assert_eq!(library.manifest(share.id, share.newest.root)?.encoded(), manifest.encoded());
    // Only a library with the stored key comes to the same root, so the key was read. The folder is
    // shared under another name, as folders that did not change keep an earlier release's hashes.
    let anew = Sharing::new(&library).share(&name("anew"), stage::reel()?, drop)?.version;
    let root_with = |key: Option<&str>| -> Result<_> {
        let empty = TempDir::new()?;
        key.map(|key| fs::copy(fixture.join(key), empty.path().join("key"))).transpose()?;
        Ok(Sharing::new(&Library::open(&empty)?)
            .share(&name("anew"), stage::reel()?, drop)?
            .version
            .root)
    };
    assert_eq!(root_with(Some("owner/library/key"))?, anew.root);
    assert_ne!(root_with(None)?, anew.root);
    Ok(())
}
