//! Records each disk as soon as it is mounted in a receiver's folder. Otherwise, after a restart without
//! that disk, deliveries would fill its bare mount point, and be hidden when it is back.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;

use countdown_host::mounts::{self, Mount};
use countdown_model::Refusal;

use crate::area::Area;
use crate::owner::Owner;

/// The disks that each folder had at the last look.
#[derive(Default)]
pub struct SeenDisks(HashMap<PathBuf, Vec<Mount>>);

impl SeenDisks {
    pub fn note_new(&mut self, Area { share, top, .. }: Area, owner: Arc<dyn Owner>) {
        let (now, before) = (mounts::within(&top), self.0.entry(top.clone()).or_default());
        let is_new = |it: &Mount| !it.place.as_os_str().is_empty() && !before.contains(it);
        if now.iter().any(is_new) {
            tokio::spawn(async move {
                let note = async { owner.take_turn(&share, &top).await?.note_disks().await };
                note.await.unwrap_or_else(|why: Refusal| {
                    tracing::warn!("cannot record a new disk of `{share}`: {why}")
                })
            });
        }
        *before = now;
    }
}
