//! Rehashes a mirror's copies slowly, so that damage is found before a holder needs the file.

use std::sync::Arc;
use std::time::Duration;

use countdown_client::Client;
use countdown_content::{Library, Pass, Survey};
use countdown_model::Refusal;
use countdown_model::mirror::Appointment;
use countdown_wire::Home;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::claims::check_as_publisher;
use crate::holding::{Holding, LocalShare};
use crate::turns::{CopyTurn, CopyTurns};
use crate::{ShareRecords, blocking, local};

/// A few hundredths of what one hard disk can read. It comes to 360 GB a day.
const BYTES_PER_SECOND: u64 = 4 << 20;
/// A share of over 10 TB is read faster, so that a pass takes no longer than this.
const LONGEST_PASS: Duration = Duration::from_secs(30 * 24 * 3600);
/// A small file costs a seek, so it counts as this much.
const MIN_READ_BYTES: u64 = 64 << 10;
const REST: Duration = Duration::from_secs(24 * 3600);

/// Goes through the `appointments` one at a time, for ever. It repairs nothing itself. The library
/// counts a damaged object as a loss.
pub(crate) async fn run(
    (client, home, library): (&Client, &Home, &Arc<Library>),
    copying: &CopyTurns,
    mut appointments: watch::Receiver<Vec<Appointment>>,
    random: impl Fn() -> u64,
) {
    // Also the stores of shares from which it was dismissed.
    let own = home.clone();
    for (name, id) in blocking(move || ShareRecords::new(&own).with_stores()).await {
        let share = LocalShare { home: home.clone(), library: library.clone(), name, id };
        let has_tree = |it: &Holding| it.own.has_old_tree().map_err(local);
        if share.work(drop, has_tree).await == Ok(true) {
            let turn = copying.of(id);
            let _alone = turn.take().await;
            let migrate = |it: &Holding| {
                it.migrate();
                Ok(())
            };
            share.work(drop, migrate).await.ok();
        }
    }
    while appointments.changed().await.is_ok() {
        pass_published((client, home, library), None, drop).await;
        let mut shares: Vec<_> = appointments.borrow().iter().map(|it| it.share_id).collect();
        // A peer that is restarted often must not always begin with the same share.
        let first = random() as usize % shares.len().max(1);
        shares.rotate_left(first);
        for id in shares {
            let latest = appointments.borrow().iter().find(|it| it.share_id == id).cloned();
            if let Some(appointment) = latest {
                let (home, library, name) =
                    (home.clone(), library.clone(), appointment.share.clone());
                let share = LocalShare { home, library, name, id };
                let passed = async {
                    prepare(&share, &copying.of(id)).await?;
                    pass(client, &share, &appointment, random()).await
                };
                if let Err(why) = passed.await {
                    tracing::warn!(share = %share.name, "cannot rehash its copy: {why}");
                }
            }
        }
        let slowly = Some(Pass::Slow { start: random() });
        pass_published((client, home, library), slowly, |bytes| pace(bytes, 0)).await;
        sleep(REST).await;
    }
}

/// Goes through the shares that this device publishes. The ledger says which those are, as a store may
/// be gone.
async fn pass_published(
    device @ (client, ..): (&Client, &Home, &Arc<Library>),
    read: Option<Pass>,
    after_read: fn(u64),
) {
    let (shares, myself) = match tokio::try_join!(client.visible_shares(), client.myself()) {
        Ok(found) => found,
        Err(why) => return tracing::warn!("cannot check the versions of its own shares: {why}"),
    };
    for share in shares.into_iter().filter(|it| it.publisher == myself.name && !it.ended) {
        match check_as_publisher(device, &share.name, read, after_read).await {
            Ok(()) | Err(Refusal::Denied(_) | Refusal::NoSuchName(_)) => {}
            Err(why) => tracing::warn!(share = %share.name, "cannot check its versions: {why}"),
        }
    }
}

/// Until this is done, all files in the store of an earlier release seem to be lacking.
pub(crate) async fn prepare(share: &LocalShare, turn: &CopyTurn) -> Result<(), Refusal> {
    let old_folders = share.work(drop, |it| it.own.old_folders().map_err(local)).await?;
    // An attempt may be moving the same files.
    let _alone = if old_folders.is_empty() { None } else { Some(turn.take().await) };
    share.work(drop, |it| it.prepare()).await
}

async fn pass(
    client: &Client,
    share: &LocalShare,
    appointment: &Appointment,
    start: u64,
) -> Result<(), Refusal> {
    let Appointment { newest, scope, .. } = appointment.clone();
    let claims = client.claims(share.name.clone()).await.unwrap_or_default();
    let read_all = move |it: &Holding| {
        // The newest that it has, which is an older one while it copies or its owner is away.
        let root = it.share.library.newest(it.share.id).ok().flatten().unwrap_or(newest).root;
        let survey = &mut Survey::reading(Pass::Slow { start });
        let failures = it.lacking(root, &scope, survey)?.map(|files| files.len());
        tracing::info!(share = %it.share.name, failures, "rehashed its copy");
        for of in &claims {
            for claim in &of.versions {
                it.lacking(claim.version.root, &of.scope, survey)?;
            }
        }
        Ok(())
    };
    share.work(move |bytes| pace(bytes, newest.bytes), read_all).await
}

/// Sleeps after a read of `bytes` in a share whose size is `of`.
fn pace(bytes: u64, of: u64) {
    let rate = BYTES_PER_SECOND.max(of / LONGEST_PASS.as_secs());
    std::thread::sleep(Duration::from_secs_f64(bytes.max(MIN_READ_BYTES) as f64 / rate as f64));
}
