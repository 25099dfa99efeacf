//! Keeps an owner's `share` from publishing deliveries that were never confirmed.

use std::collections::BTreeSet;

use countdown_model::SharePath;
use tokio::task::block_in_place;

use super::Share;
use super::wording::named;
use crate::output::Output;

impl Share {
    /// The deliveries that a receiver has left in the folder.
    pub(super) fn unconfirmed(&self, is_noted: bool, out: Output) -> BTreeSet<SharePath> {
        let paths = block_in_place(|| countdown_receiver::unconfirmed_in(&self.folder, &self.name));
        if !paths.is_empty() && is_noted {
            out.note(format_args!(
                "left out {}, whose delivery was never confirmed; the receiver's `serve` settles that",
                named(&Vec::from_iter(paths.iter().cloned()))
            ));
        }
        paths
    }
}
