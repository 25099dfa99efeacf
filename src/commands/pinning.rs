//! Names the tags and capabilities that keep a version, for a command that the version stands in the way of.

use std::collections::HashSet;

use countdown_client::Client;
use countdown_model::{Hash, Name, Scope};

use crate::output::{Output, counted};

/// `access --json` lists them all.
const NAMED: usize = 20;

/// Notes each live capability that is pinned to one of `roots`, if this device may see those.
pub async fn note_capabilities(client: &Client, share: &Name, roots: &[Hash], out: Output) {
    if roots.is_empty() {
        return;
    }
    let access = client.access(share.clone(), Scope::everything(), usize::MAX).await;
    let (roots, all) = (HashSet::<_>::from_iter(roots), access.unwrap_or_default().capabilities);
    for tag in client.tags(share.clone()).await.unwrap_or_default() {
        let (name, root) = (tag.name, tag.version.root);
        if roots.contains(&root) {
            out.note(format_args!(
                "version {root:.16} is tagged; `countdown tag {share} {name} --delete` ends that"
            ));
        }
    }
    let pinned = all.iter().filter_map(|it| Some((it, it.keeps.filter(|it| roots.contains(it))?)));
    let pinned = Vec::from_iter(pinned);
    for (cap, root) in pinned.iter().take(NAMED) {
        let (id, holder) = (cap.id, &cap.holder);
        out.note(format_args!(
            "{holder} reads version {root:.16}; `countdown revoke {id}` ends that"
        ));
    }
    if let Some(more @ 1..) = pinned.len().checked_sub(NAMED) {
        let more = counted(more as u64, "capability");
        out.note(format_args!(
            "and {more} more; see `keeps` in `countdown access {share} --all --json`"
        ));
    }
}
