//! Writes a small home of each role, for later versions to open:
//! `cargo run --example write-formats tests/formats/stored/NUMBER`

mod stage;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use countdown_client::Client;
use countdown_content::Library;
use countdown_model::command::{Command, Done, Issue, RunLocation, Version};
use countdown_model::refill::{Batch, LineTotals, Report};
use countdown_model::{CapId, Hash, Refusal, RunId, Scope};
use countdown_wire::{Group, RefillEvent};
use stage::{Stage, name};
use tempfile::TempDir;
use tokio::time::sleep;

#[tokio::main]
async fn main() -> Result<()> {
    let folder = PathBuf::from(std::env::args_os().nth(1).context("name a new folder")?);
    fs::create_dir(&folder).context("a fixture is never written twice")?;
    let stage = Stage::new(&folder)?;

    // The same story goes once into the snapshot, and once into the log after it.
    let grantor = stage.grantor(u64::MAX).await?;
    let members = vec![grantor.endpoint()];
    let roster = countdown_grantor::found(stage.network("owner")?, members, name("owner")).await?;
    stage.home("owner").save_roster(&roster)?;
    use_every_command(&stage, "early").await?;
    grantor.stop().await;
    let grantor = stage.grantor(1).await?;
    while grantor.stats().snapshots_taken_total == 0 {
        stage.client("owner")?.publish(name("early"), version(3)).await?;
    }
    sleep(Duration::from_secs(1)).await;
    grantor.stop().await;

    let grantor = stage.grantor(u64::MAX).await?;
    use_every_command(&stage, "late").await?;
    share_and_download_in_part(&stage, &folder).await?;
    let invitation = stage.client("owner")?.invite(name("guest"), false).await?;
    fs::write(folder.join("invitation.txt"), invitation.to_string())?;
    fs::write(folder.join("ledger.txt"), stage.ledger_text().await?)?;
    grantor.stop().await;
    cut_padding(&stage.home("grantor").grantor_dir())
}

fn version(seed: u8) -> Version {
    Version { root: Hash([seed; 32]), files: seed.into(), bytes: 1_000 }
}

fn issue(to: &str, reads: u64, paths: &[&str]) -> Issue {
    Issue { to: vec![name(to)], reads, scope: Scope::parse(paths).ok(), leaves: None }
}

/// Leaves live, pooled, revoked and renewed capabilities, and a run with units out and a wait.
async fn use_every_command(stage: &Stage, share: &str) -> Result<()> {
    let (owner, passing) = (stage.client("owner")?, TempDir::new()?);
    let [agent, mirror, leaver] = ["agent", "mirror", "leaver"].map(|r| format!("{share}-{r}"));
    let join = async |device: &str| -> Result<Client> {
        let home = countdown_wire::Home::new(passing.path().join(device));
        let network = stage.network_of(&home)?;
        let invitation = owner.invite(name(device), false).await?;
        Ok(Client::join_over(&home, network, &invitation).await?.0)
    };
    let (holder, peer) = (join(&agent).await?, join(&mirror).await?);
    join(&leaver).await?;

    owner.publish(name(share), version(2)).await?;
    let frames = ["sh010/plate.%04d.exr@1001-1100", "sh020"];
    owner.appoint(name(share), name(&mirror), Scope::parse(frames)?).await?;
    owner.appoint(name(share), name(&leaver), Scope::everything()).await?;
    owner.grant_to_mirror(name(share), issue(&leaver, 7, &[])).await?;
    owner.dismiss(name(share), name(&leaver)).await?;

    let root = owner.grant(name(share), issue(&agent, 1_000, &frames)).await?[0];
    let pooled = holder.delegate(root, issue(&agent, 300, &["sh020"]), true).await?[0];
    let doomed = holder.delegate(root, issue(&agent, 50, &[]), false).await?[0];
    let stuck = holder.delegate(root, issue(&leaver, 20, &[]), false).await?[0];
    hold_units(peer.group(), [(pooled, 100), (doomed, 9)]).await?;
    holder.top_up(pooled, 5).await?;
    holder.revoke(doomed).await?;
    holder.renew(stuck).await?;
    owner.revoke_holder(name(&leaver)).await?;
    owner.remove_device(name(&leaver), true).await?;
    Ok(())
}

async fn start_run(peer: &Group) -> Result<RunId> {
    let here = Hash([2; 32]);
    let location = RunLocation { machine: here, boot: here, lock: here };
    let start = Command::StartRun { previous: None, location, address: "mirror:7401".into() };
    let Done::Started(run) = peer.command(start).await? else { anyhow::bail!("no run began") };
    Ok(run)
}

/// Starts a run that needs so many units of each capability, and reports two of each served.
async fn hold_units(peer: &Group, needs: [(CapId, u64); 2]) -> Result<()> {
    let (run, mut link) = (start_run(peer).await?, peer.refills());
    let mut epoch = 0;
    // The first batch only finds the leader's epoch.
    for (sequence, served) in [(1, 0), (2, 0), (3, 2)] {
        let totals = LineTotals { granted: served, served, returned: 0 };
        let report = |(cap, need)| Report { cap, line: 1, totals, need, want: need, reader: None };
        let reports = needs.map(report).into();
        link.send(Batch { run, epoch, sequence, confirm: true, reports, ..Batch::default() });
        while let RefillEvent::Notice(notice) = link.next().await
            && std::mem::replace(&mut epoch, notice.epoch) == notice.epoch
            && notice.logged < sequence
        {}
    }
    Ok(())
}

/// The count pays for the listing and for one of the file's two blocks.
async fn share_and_download_in_part(stage: &Stage, folder: &Path) -> Result<()> {
    let (owner, library) =
        (stage.client("owner")?, Library::open(stage.home("owner").library_dir())?);
    let version = library.share(&name("reel"), stage::reel()?, drop)?.version;
    library.bind(&name("reel"), version.root, owner.publish(name("reel"), version).await?)?;
    let peer = stage.peer().await?;

    let invitation = owner.invite(name("holder"), false).await?;
    Client::join_over(&stage.home("holder"), stage.network("holder")?, &invitation).await?;
    let cap = owner.grant(name("reel"), issue("holder", 2, &["long.mov"])).await?[0];
    let capability = stage.client("holder")?.capability(cap);
    let outcome = capability.download(&folder.join("download"), None, |_| {}).await;
    ensure!(outcome == Err(Refusal::Exhausted), "the download ended with {outcome:?}");
    peer.stop().await;
    Ok(())
}

/// Segments are filled with 16 MiB of zeros ahead of use. A page of them is enough to keep.
fn cut_padding(data: &Path) -> Result<()> {
    for entry in fs::read_dir(data)? {
        let path = entry?.path();
        let bytes = fs::read(&path)?;
        let used = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0);
        File::options().write(true).open(path)?.set_len(bytes.len().min(used + 4096) as u64)?;
    }
    Ok(())
}
