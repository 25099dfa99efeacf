//! Says who has changed a path, to a writer whose copy is behind there.

use countdown_model::delivery::Replace;
use countdown_model::{Hash, Refusal};

use crate::sender::{Cause, Overtaken, Sender};

impl Overtaken {
    /// Only a writer that may also read the path learns who.
    pub async fn explained_to(self, sender: &Sender) -> Refusal {
        let Self { path, expected, cause, refusal } = self;
        let (share, owner) = (&sender.store.area.share, &sender.owner);
        if !sender.may_read().await {
            return refusal;
        } else if cause == Cause::Obstacle {
            return Refusal::BadInput(format!(
                "a folder or a link is at `{path}`, or a file or a link is on the way there; use another \
                 name. A file that is to become a folder must first be deleted by a `submit` of its own"
            ));
        }
        let Ok(newest) = owner.hashes(share, vec![path.clone()]).await else { return refusal };
        let found = newest.get(&path).copied();
        if found == Some(None) {
            return refusal;
        } else if cause != Cause::Mode && is_as_expected(expected, found.flatten()) {
            return Refusal::BadInput(format!(
                "the receiver's folder has another `{path}` than the share; ask an \
                 owner to share that folder or bring it up to date"
            ));
        }
        let names = owner.last_changed_by(share, &path).await.unwrap_or_default();
        let who = match &names[..] {
            [] => "someone else".into(),
            names => Vec::from_iter(names.iter().map(|it| format!("`{it}`"))).join(" or "),
        };
        let did = match (found, expected) {
            (None, _) => "deleted",
            (_, Replace::Was(_)) => "changed",
            _ => "added",
        };
        Refusal::BadInput(format!(
            "{who} has {did} `{path}` since this folder was fetched; move any file of yours away from \
             there, run `get --delete`, and redo your change"
        ))
    }
}

fn is_as_expected(expected: Replace, found: Option<Hash>) -> bool {
    match expected {
        Replace::Was(base) => found.is_some_and(|it| base.has_bytes(it)),
        _ => found.is_none(),
    }
}
