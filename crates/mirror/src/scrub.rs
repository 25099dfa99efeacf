//! Rehashes a mirror's copies slowly, so that damage is found before a holder needs the file.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::Client;
use countdown_content::{Library, Pass, Suspects};
use countdown_model::Refusal;
use countdown_model::mirror::Appointment;
use countdown_wire::Home;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::claims::{Look, check_as_publisher, find_damage, reported};
use crate::store::Store;
use crate::{blocking, further_copies, local, nudge, while_awaited};

/// A few hundredths of what one hard disk can read. It comes to 360 GB a day.
const BYTES_PER_SECOND: u64 = 4 << 20;
/// A share of over 10 TB is read faster, so that a pass takes no longer than this.
const LONGEST_PASS: Duration = Duration::from_secs(30 * 24 * 3600);
/// A small file costs a seek, so it counts as this much.
const MIN_READ_BYTES: u64 = 64 << 10;
const REST: Duration = Duration::from_secs(24 * 3600);

/// Goes through the `appointments` one at a time, for ever. It repairs nothing itself. In the newest
/// version it withdraws what is damaged, as a read does, and for an earlier one or the tree it asks for a
/// verification.
pub(crate) async fn run(
    (client, home, library): (&Client, &Home, &Arc<Library>),
    mut appointments: watch::Receiver<Vec<Appointment>>,
    random: impl Fn() -> u64,
) {
    while appointments.changed().await.is_ok() {
        pass_published((client, home, library), None, drop).await;
        let mut shares: Vec<_> = appointments.borrow().iter().map(|it| it.share_id).collect();
        // A peer that is restarted often must not always begin with the same share.
        let first = random() as usize % shares.len().max(1);
        shares.rotate_left(first);
        for id in shares {
            let latest = appointments.borrow().iter().find(|it| it.share_id == id).cloned();
            if let Some(appointment) = latest {
                pass(library.clone(), appointment.clone(), random()).await;
                if let Err(refusal) =
                    pass_earlier((client, home, library), &appointment, random()).await
                {
                    tracing::warn!(share = %appointment.share, "cannot rehash its earlier versions: {refusal}");
                }
                if let Err(refusal) = pass_tree((client, home, library), &appointment).await {
                    tracing::warn!(share = %appointment.share, "cannot rehash its tree: {refusal}");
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

async fn pass(
    library: Arc<Library>,
    Appointment { share, share_id, newest, .. }: Appointment,
    start: u64,
) {
    let held = library.clone();
    // The newest that it has, which is an older one while it copies or its owner is away.
    let root = match blocking(move || held.newest(share_id)).await {
        Ok(Some(version)) => version.root,
        Ok(None) => return,
        // The pass finds what is wrong with the library's record, and has it repaired.
        Err(_) => newest.root,
    };
    let checked = while_awaited(move |awaited| {
        library.rehash(share_id, root, Pass::Slow { start }, |bytes| -> ControlFlow<()> {
            pace(bytes, newest.bytes);
            awaited()
        })
    });
    match checked.await {
        Ok(failures) => tracing::info!(%share, failures, "rehashed its copy"),
        Err(refusal) => tracing::warn!(%share, "cannot rehash its copy: {refusal}"),
    }
}

/// Reads the files that only earlier versions have.
async fn pass_earlier(
    (client, home, library): (&Client, &Home, &Arc<Library>),
    appointment: &Appointment,
    start: u64,
) -> Result<(), Refusal> {
    let Appointment { share, share_id, newest, .. } = appointment.clone();
    let mut damaged = Vec::new();
    for claims in client.claims(share.clone()).await? {
        let (suspects, pass) = (Suspects::everything(), Pass::Slow { start });
        let look = Look { suspects, checked: Some(newest.root), pass };
        let (claims, pace) = (reported(&claims, false), move |bytes| pace(bytes, newest.bytes));
        let (found, _) =
            find_damage((home, library), (&share, share_id), claims, look, pace).await?;
        damaged.extend(found.iter().map(|it| it.version.root));
    }
    if damaged.is_empty() {
        return Ok(());
    }
    // A pass is long, and they may have been pruned or reported meanwhile.
    let mut claims = client.claims(share.clone()).await?.into_iter().flat_map(|it| it.versions);
    damaged.sort_unstable();
    if claims.any(|it| !it.is_damaged && damaged.binary_search(&it.version.root).is_ok()) {
        ask_to_verify(client, appointment).await?;
    }
    Ok(())
}

/// Reads the files that only the tree has.
async fn pass_tree(
    (client, home, library): (&Client, &Home, &Arc<Library>),
    appointment: &Appointment,
) -> Result<(), Refusal> {
    let Appointment { share_id, newest, .. } = *appointment;
    let (folder, library) = (Store(home).share(&appointment.share), library.clone());
    let rotten = while_awaited(move |awaited| {
        let root = library.newest(share_id).ok().flatten().unwrap_or(newest).root;
        further_copies::rotten(&folder, &library, (share_id, root), |bytes| {
            pace(bytes, newest.bytes);
            awaited()
        })
    });
    if rotten.await.map_err(local)?.is_empty() {
        return Ok(());
    }
    ask_to_verify(client, appointment).await
}

async fn ask_to_verify(client: &Client, appointment: &Appointment) -> Result<(), Refusal> {
    client.verify_copy(appointment.share.clone(), appointment.peer.clone()).await?;
    // Its next round makes up for a nudge that is lost.
    nudge(client, appointment).await.ok();
    Ok(())
}

/// Sleeps after a read of `bytes` in a share whose size is `of`.
fn pace(bytes: u64, of: u64) {
    let rate = BYTES_PER_SECOND.max(of / LONGEST_PASS.as_secs());
    std::thread::sleep(Duration::from_secs_f64(bytes.max(MIN_READ_BYTES) as f64 / rate as f64));
}
