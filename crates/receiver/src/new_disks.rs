//! Records each disk as soon as it is mounted in a receiver's folder. Otherwise, after a restart without
//! that disk, deliveries would fill its bare mount point, and be hidden when it is back.

use std::collections::HashMap;
use std::convert::Infallible;
use std::path::PathBuf;

use countdown_host::mounts::{self, Changes, Mount};
use countdown_model::Refusal;

use crate::Receiver;
use crate::area::Area;

impl Receiver {
    pub(crate) async fn note_new_disks(&self) -> Infallible {
        let (changes, mut seen) = (Changes::from_now(), HashMap::<PathBuf, Vec<Mount>>::new());
        loop {
            for Area { share, top, .. } in self.areas().await.unwrap_or_default().into_values() {
                let (now, before) = (mounts::within(&top), seen.entry(top.clone()).or_default());
                let is_new = |it: &Mount| !it.place.as_os_str().is_empty() && !before.contains(it);
                if now.iter().any(is_new) {
                    let owner = self.owner.clone();
                    tokio::spawn(async move {
                        let note =
                            async { owner.take_turn(&share, &top).await?.note_disks().await };
                        note.await.unwrap_or_else(|why: Refusal| {
                            tracing::warn!("cannot record a new disk of `{share}`: {why}")
                        })
                    });
                }
                *before = now;
            }
            changes.next().await;
        }
    }
}
