//! Writes a small home of each role, a backup, and the homes of three killed grantors, for later
//! versions to open: `cargo run --example write-formats FORMAT_NUMBER`

mod people;
mod stage;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use countdown_client::Client;
use countdown_content::Library;
use countdown_grantor::Backup;
use countdown_model::command::{Command, Done, Issue, RunLocation, Version};
use countdown_model::consent::Consent;
use countdown_model::excludes::ShareExcludes;
use countdown_model::mirror::{CopyReport, CopyState};
use countdown_model::query::{Answer, Query};
use countdown_model::refill::{Batch, LineTotals, Report};
use countdown_model::{Hash, Refusal, Release, RunId, Scope};
use countdown_publishing::Sharing;
use countdown_wire::{Group, RefillEvent};
use futures::future::{join_all, try_join_all};
use people::Cast;
use stage::{Stage, name};
use tempfile::TempDir;
use tokio::time::sleep;

#[tokio::main]
async fn main() -> Result<()> {
    let format: u8 = std::env::args().nth(1).context("give the format's number")?.parse()?;
    let formats = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats");
    let new_folder = |name: String| -> Result<PathBuf> {
        fs::create_dir(formats.join(&name)).context("a fixture is never written twice")?;
        Ok(formats.join(name))
    };
    for (name, requires) in [(format.to_string(), false), (format!("{format}-required"), true)] {
        let backup = formats.join(format!("backups/{name}"));
        write_stopped(&new_folder(format!("stored/{name}"))?, &backup, requires).await?;
    }
    write_killed(&new_folder(format!("killed/format{format}"))?).await
}

/// With `requires`, its last snapshot follows a `grantor require` that ends runs which hold units.
async fn write_stopped(folder: &Path, backup: &Path, requires: bool) -> Result<()> {
    let stage = Stage::new(folder)?;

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

    let grantor = stage.grantor(if requires { 1 } else { u64::MAX }).await?;
    use_every_command(&stage, "late").await?;
    share_and_download_in_part(&stage, folder).await?;
    if requires {
        let owner = stage.client("owner")?;
        owner.group().command(Command::RequireRelease(Release::THIS)).await?;
        let taken = grantor.stats().snapshots_taken_total;
        while grantor.stats().snapshots_taken_total < taken + 2 {
            owner
                .group()
                .command(Command::Untag { share: name("reel"), tag: name("none") })
                .await
                .ok();
        }
    }
    let invitation = stage.client("owner")?.invite(name("guest"), false).await?;
    fs::write(folder.join("invitation.txt"), invitation.to_string())?;
    // Idle credit goes back to its count within two seconds.
    sleep(Duration::from_secs(3)).await;
    fs::write(folder.join("ledger.txt"), stage.ledger_text().await?)?;
    fs::write(backup, Backup::take(stage.client("owner")?.group()).await?.1)?;
    grantor.stop().await;
    cut_padding(&stage.home("grantor").grantor_dir())
}

/// Only `grantor-0` has taken snapshots, so the others replay the whole log. The leader dies with
/// credit out. `ledger.txt` is what this release shows when it opens a copy of the homes.
async fn write_killed(folder: &Path) -> Result<()> {
    let start = async |stage: &Stage, snapshot_bytes: [u64; 3]| {
        let names = ["grantor-0", "grantor-1", "grantor-2"].into_iter().zip(snapshot_bytes);
        try_join_all(names.map(|(name, bytes)| stage.grantor_named(name, bytes))).await
    };
    let stage = Stage::new(folder)?;
    let grantors = start(&stage, [1, u64::MAX, u64::MAX]).await?;
    let members = grantors.iter().map(|grantor| grantor.endpoint()).collect();
    let roster = countdown_grantor::found(stage.network("owner")?, members, name("owner")).await?;
    stage.home("owner").save_roster(&roster)?;
    use_every_command(&stage, "early").await?;
    sleep(Duration::from_millis(500)).await;
    ensure!(grantors[0].stats().snapshots_taken_total > 0, "no snapshot was taken");
    join_all(grantors.into_iter().map(|grantor| grantor.stop())).await;

    let grantors = start(&stage, [u64::MAX; 3]).await?;
    use_every_command(&stage, "late").await?;
    ensure!(grantors.iter().any(|it| it.stats().advances_total > 0), "no credit was advanced");
    drop(grantors);
    sleep(Duration::from_secs(1)).await;
    for index in 0..3 {
        cut_padding(&stage.home(&format!("grantor-{index}")).grantor_dir())?;
    }

    let copy = TempDir::new()?;
    let mut cp = std::process::Command::new("cp");
    ensure!(cp.arg("-R").arg(folder.join(".")).arg(copy.path()).status()?.success());
    let stage = Stage::new(copy.path())?;
    let _grantors = start(&stage, [u64::MAX; 3]).await?;
    Ok(fs::write(folder.join("ledger.txt"), stage.ledger_text().await?)?)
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
    let cast = Cast { stage, homes: passing.path(), owner: &owner, prefix: share };
    let join = async |device: &str| cast.join(device).await;
    let (holder, peer) = (join(&agent).await?, join(&mirror).await?);
    join(&leaver).await?;

    owner.publish(name(share), version(2)).await?;
    let frames = ["sh010/plate.%04d.exr@1001-1100", "sh020"];
    owner.appoint(name(share), name(&mirror), Scope::parse(frames)?).await?;
    owner.appoint(name(share), name(&leaver), Scope::everything()).await?;
    owner.grant_to_mirror(name(share), issue(&leaver, 7, &[])).await?;
    owner.dismiss(name(share), name(&leaver)).await?;

    // One co-owner is removed with its grant still live, and one leaves its own share to an heir.
    let (partner, maker) = (format!("{share}-partner"), format!("{share}-maker"));
    let (co_owner, publisher) = (join(&partner).await?, join(&maker).await?);
    let (add, remove) = (vec![name(&partner)], Vec::new());
    owner.group().command(Command::ChangeOwners { share: name(share), add, remove }).await?;
    co_owner.publish(name(share), version(4)).await?;
    co_owner.grant(name(share), issue(&agent, 11, &[])).await?;
    owner.publish(name(share), version(5)).await?;
    publisher.publish(name(&maker), version(6)).await?;
    publisher.grant(name(&maker), issue(&agent, 12, &[])).await?;
    for (device, heir) in [(&partner, None), (&maker, Some(name(&agent)))] {
        let remove = Command::RemoveDevice { name: name(device), destroyed: false, heir };
        owner.group().command(remove).await?;
    }
    copy_a_missed_version(peer.group(), share).await?;

    let root = owner.grant(name(share), issue(&agent, 1_000, &frames)).await?[0];
    let pooled = holder.delegate(root, issue(&agent, 300, &["sh020"]), true).await?[0];
    let doomed = holder.delegate(root, issue(&agent, 50, &[]), false).await?[0];
    let stuck = holder.delegate(root, issue(&leaver, 20, &[]), false).await?[0];
    let busy = owner.grant(name(share), issue(&agent, 5_000, &["sh020"])).await?[0];
    let needs = |cap, need| Report { cap, need, ..Report::default() };
    hold_units(peer.group(), &[needs(pooled, 100), needs(doomed, 9), needs(busy, 4)]).await?;
    holder.top_up(pooled, 5).await?;
    holder.revoke(doomed).await?;
    holder.renew(stuck).await?;
    owner.revoke_holder(name(&leaver)).await?;
    owner.remove_device(name(&leaver), true).await?;
    follow_prune_and_unshare(&owner, &holder, &agent).await?;
    let cache = format!("{share}-cache");
    exclude_cache_and_limit(&owner, &join(&cache).await?, &cache, &agent).await?;
    let helper = format!("{share}-helper");
    give_roles_and_top_ups(&owner, &join(&helper).await?, &helper, &agent).await?;
    cast.form_teams().await?;
    cast.make_links().await?;
    cast.grant_writes_and_withdraw().await?;
    cast.leave_a_reserve_and_a_debt().await?;
    cast.edit_tag_and_open_windows().await?;

    let (relay, secret) = (format!("{share}-relay"), *blake3::hash(share.as_bytes()).as_bytes());
    let secret_hash = Hash(blake3::hash(&secret).into());
    owner.group().command(Command::InviteRelay { name: name(&relay), secret_hash }).await?;
    Ok(())
}

/// Leaves a capability that follows, a pinned child of it, a pruned share and an ended one.
async fn follow_prune_and_unshare(owner: &Client, holder: &Client, agent: &str) -> Result<()> {
    let [share, ended] = ["show", "ended"].map(|it| name(&format!("{agent}-{it}")));
    owner.publish(share.clone(), version(7)).await?;
    let (root, all) = (countdown_model::following::NEWEST, issue(agent, 90, &[]));
    let follow = Command::GrantVersion { share: share.clone(), root, issue: all };
    let Done::Issued(ids) = owner.group().command(follow).await? else {
        anyhow::bail!("nothing was granted")
    };
    owner.publish(share.clone(), version(8)).await?;
    let pin =
        Command::DelegatePinned { parent: ids[0], issue: issue(agent, 9, &[]), pooled: false };
    holder.group().command(pin).await?;
    owner.publish(share.clone(), version(9)).await?;
    owner.group().command(Command::Prune { share, keep: 1 }).await?;
    owner.publish(ended.clone(), version(10)).await?;
    owner.grant(ended.clone(), issue(agent, 3, &[])).await?;
    owner.group().command(Command::Unshare { share: ended, revoke: true }).await?;
    Ok(())
}

/// Leaves a share with excludes, a troubled watch and an on-demand mirror, and a device with limits.
async fn exclude_cache_and_limit(
    owner: &Client,
    cache: &Client,
    peer: &str,
    agent: &str,
) -> Result<()> {
    let (share, peer) = (name(&format!("{agent}-edit")), name(peer));
    let excludes = ShareExcludes { patterns: vec!["*.tmp".into()], ignore_texts: Vec::new() };
    let (owners, consent) = (Some(vec![name(agent)]), Consent::Allowed { bytes: Some(1 << 30) });
    let (basis, scope) = (Box::default(), Scope::everything());
    for command in [
        Command::PublishOn { share: share.clone(), basis, version: version(11), excludes },
        Command::SetConsent { peer: peer.clone(), owners, consent },
        Command::AppointOnDemand { share: share.clone(), peer, scope },
        Command::ReportWatch { share: share.clone(), trouble: Some("the disk is away".into()) },
        Command::SetLimits { device: name(agent), capabilities: Some(500), connections: Some(20) },
    ] {
        owner.group().command(command).await?;
    }
    cache.group().command(Command::GrantFetches { share: share.clone(), leaves: 1 }).await?;
    let ended = owner.grant(share.clone(), issue(agent, 14, &["sh030"])).await?;
    let cap = owner.grant(share.clone(), issue(agent, 15, &[])).await?[0];
    owner.group().command(Command::AddLeaves { cap, leaves: 2, reads: 1 }).await?;
    owner.group().command(Command::RevokeGrants { share, only: Some(ended) }).await?;
    Ok(())
}

/// Leaves a role given by a co-owner, its top-up of a renewed grant, and a former owner's grant.
async fn give_roles_and_top_ups(
    owner: &Client,
    helper: &Client,
    helpers_name: &str,
    agent: &str,
) -> Result<()> {
    let share = name(&format!("{agent}-comp"));
    let add = |device: &str| Command::ChangeOwners {
        share: share.clone(),
        add: vec![name(device)],
        remove: Vec::new(),
    };
    owner.publish(share.clone(), version(12)).await?;
    owner.group().command(add(helpers_name)).await?;
    helper.group().command(add(agent)).await?;
    let cap = owner.grant(share.clone(), issue(agent, 16, &[])).await?[0];
    helper.top_up(cap, 17).await?;
    helper.group().command(Command::AddLeaves { cap, leaves: 3, reads: 0 }).await?;
    owner.renew(cap).await?;
    let (add, remove) = (Vec::new(), vec![name(agent)]);
    owner.group().command(Command::ChangeOwnersKeepingGrants { share, add, remove }).await?;
    Ok(())
}

async fn copy_a_missed_version(mirror: &Group, share: &str) -> Result<()> {
    let Answer::Appointments(page) = mirror.query(Query::Appointments { cursor: 0 }).await? else {
        anyhow::bail!("no appointments were listed")
    };
    let (root, target) = (version(4).root, page.rows[0].target);
    mirror.command(Command::GrantCopy { share: name(share), root, reads: 13 }).await?;
    for state in [CopyState::Failed("the disk is full".into()), CopyState::Complete] {
        let report = CopyReport { target, state, missing: None };
        mirror.command(Command::ReportCopy { share: name(share), report }).await?;
    }
    Ok(())
}

async fn start_run(peer: &Group) -> Result<RunId> {
    let here = Hash([2; 32]);
    let location = RunLocation { machine: here, boot: here, lock: here };
    let start = Command::StartRun { previous: None, location, address: "mirror:7401".into() };
    let Done::Started(run) = peer.command(start).await? else { anyhow::bail!("no run began") };
    Ok(run)
}

/// Starts a run that needs so many units of each capability, and reports some of each served.
async fn hold_units(peer: &Group, needs: &[Report]) -> Result<()> {
    let (run, mut link) = (start_run(peer).await?, peer.refills());
    // A line with recent reads asks for a reserve, and any other for credit.
    let (mut epoch, checks) = (0, needs.iter().any(|it| it.recent > 0));
    // The first batch only finds the leader's epoch. A share gets credit once it is busy.
    for sequence in 1..=16u64 {
        let served = sequence.saturating_sub(2);
        let totals = LineTotals { granted: served, served, returned: 0 };
        let report = |first: &Report| {
            let need = served + first.need;
            Report { line: 1, totals, need, want: need + first.want, ..first.clone() }
        };
        let reports = needs.iter().map(report).collect();
        let batch = Batch { run, epoch, sequence, reports, ..Batch::default() };
        link.send(Batch { near: !checks, confirm: true, checks, ..batch });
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
    let version = Sharing::new(&library).share(&name("reel"), stage::reel()?, drop)?.version;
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
