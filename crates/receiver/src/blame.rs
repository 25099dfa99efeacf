//! Says who has changed a path, to a writer whose copy is behind there.

use countdown_model::Refusal;
use countdown_model::delivery::Replace;
use countdown_model::words::quoted;

use crate::rules::Found;
use crate::sender::{Overtaken, Sender};

impl Overtaken {
    /// Only a writer that may also read the path learns who.
    pub async fn explained_to(self, sender: &Sender) -> Refusal {
        let Self { path, expected, is_obstructed, refusal } = self;
        let (share, owner) = (&sender.store.area.share, &sender.owner);
        if !sender.may_read().await {
            return refusal;
        } else if is_obstructed {
            return Refusal::BadInput(format!(
                "a folder or a link is at `{path}`, or a file or a link is on the way there, and this does not \
                 delete all of that; use another name, or move yours away and run `get --delete` with a \
                 --path for just what is in the way"
            ));
        }
        let Ok(newest) = owner.hashes(share, vec![path.clone()]).await else { return refusal };
        let found = newest.get(&path).copied();
        if is_as_expected(expected, found) {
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
            (_, Replace::Was(_) | Replace::WasFolder) => "changed",
            _ => "added",
        };
        // A whole `get` would bring back what the writer has deleted or renamed elsewhere.
        let catch_up = match found {
            None => "`submit --delete` of just that path".into(),
            Some(_) => {
                format!("`get --delete --path {}` with no other path", quoted(path.as_str()))
            }
        };
        Refusal::BadInput(format!(
            "{who} has {did} `{path}` since this folder was fetched; move any file of yours away from \
             there, run {catch_up}, and redo your change"
        ))
    }
}

fn is_as_expected(expected: Replace, found: Option<Found>) -> bool {
    match (expected, found) {
        (Replace::Was(base), Some(Found::File(Some(file)))) => base.is(file),
        (Replace::Was(base), Some(Found::Link(hash))) => base.has_bytes(hash),
        (Replace::Was(_), _) => false,
        (Replace::WasFolder, _) => found == Some(Found::Folder),
        _ => found.is_none(),
    }
}
