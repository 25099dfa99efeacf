//! Rehashes a mirror's copies slowly, so that damage is found before a holder needs the file.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use countdown_content::{Library, Pass};
use countdown_model::mirror::Appointment;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::{blocking, while_awaited};

/// A few hundredths of what one hard disk can read. It comes to 360 GB a day.
const BYTES_PER_SECOND: u64 = 4 << 20;
/// A share of over 10 TB is read faster, so that a pass takes no longer than this.
const LONGEST_PASS: Duration = Duration::from_secs(30 * 24 * 3600);
/// A small file costs a seek, so it counts as this much.
const MIN_READ_BYTES: u64 = 64 << 10;
const REST: Duration = Duration::from_secs(24 * 3600);

/// Goes through the `appointments` one at a time, for ever. It only withdraws what is damaged: the
/// replicator notices that, as it does when a read finds damage.
pub(crate) async fn run(
    library: &Arc<Library>,
    mut appointments: watch::Receiver<Vec<Appointment>>,
    random: impl Fn() -> u64,
) {
    while appointments.changed().await.is_ok() {
        let mut shares: Vec<_> = appointments.borrow().iter().map(|it| it.share_id).collect();
        // A peer that is restarted often must not always begin with the same share.
        let first = random() as usize % shares.len().max(1);
        shares.rotate_left(first);
        for id in shares {
            let latest = appointments.borrow().iter().find(|it| it.share_id == id).cloned();
            if let Some(appointment) = latest {
                pass(library.clone(), appointment, random()).await;
            }
        }
        sleep(REST).await;
    }
}

async fn pass(
    library: Arc<Library>,
    Appointment { share, share_id, newest, .. }: Appointment,
    start: u64,
) {
    let rate = BYTES_PER_SECOND.max(newest.bytes / LONGEST_PASS.as_secs());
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
            let seconds = bytes.max(MIN_READ_BYTES) as f64 / rate as f64;
            std::thread::sleep(Duration::from_secs_f64(seconds));
            awaited()
        })
    });
    match checked.await {
        Ok(failures) => tracing::info!(%share, failures, "rehashed its copy"),
        Err(refusal) => tracing::warn!(%share, "cannot rehash its copy: {refusal}"),
    }
}
