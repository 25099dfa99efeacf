//! The paths that the group knows to have been links lately, and what their publishers can tell of them.

use std::collections::HashMap;

use countdown_client::Client;
use countdown_mirror::ask_where_links_led;
use countdown_model::query::{KeptVersion, ShareView};
use countdown_model::{Refusal, Scope};
use countdown_publishing::deleted_links::traces_on_the_way_to;

/// A path is looked for in this many of the latest versions, since grants of each may be live.
pub const VERSIONS_SEARCHED: usize = 16;

/// A link that was on the way to `item`.
pub struct DeletedLink {
    pub item: Scope,
    /// The number of the last version that had it.
    pub last_in: u64,
}

/// Those on the way to `items` that one of the versions within the search had.
pub async fn among(
    client: &Client,
    share: &ShareView,
    items: &[Scope],
) -> Result<Vec<DeletedLink>, Refusal> {
    let traces = Vec::from_iter(items.iter().flat_map(traces_on_the_way_to));
    let found = match client.replacements(&share.name, &traces).await {
        // Grantors of release 0.7 tell only owners.
        Err(Refusal::Denied(_)) => Vec::new(),
        found => found?,
    };
    let numbers = HashMap::<_, _>::from_iter(found.iter().map(|it| (it.trace, it.number)));
    let link = |item: &Scope| {
        let deleted_in =
            traces_on_the_way_to(item).iter().filter_map(|it| numbers.get(it)).max()?;
        let last_in = deleted_in.checked_sub(1).filter(|it| *it < share.number)?;
        let is_recent = share.number - last_in < VERSIONS_SEARCHED as u64;
        is_recent.then(|| DeletedLink { item: item.clone(), last_in })
    };
    Ok(items.iter().filter_map(link).collect())
}

/// Where the links in `parts` led, of which `last_in` is the last version. `versions` has the latest first.
/// Fails if that version's publisher is silent, and no other owner knows.
pub async fn targets(
    client: &Client,
    (share, versions): (&ShareView, &[KeptVersion]),
    parts: Vec<Scope>,
    last_in: u64,
) -> Result<Vec<Scope>, Refusal> {
    // No live capability could read a version that is not kept.
    let Some(at) = versions.iter().position(|it| it.view.is_some_and(|it| it.number == last_in))
    else {
        return Ok(Vec::new());
    };
    let publisher = versions[at].published.as_ref().map_or(&share.publisher, |it| &it.by);
    let mut targets = Vec::new();
    for paths in parts {
        let roots = versions[..=at].iter().map(|it| it.root).collect();
        let answers = ask_where_links_led(client, share, roots, paths).await?;
        if !answers.contains_key(publisher) && answers.values().all(Option::is_none) {
            return Err(Refusal::Unavailable(format!(
                "a link there was deleted after version {last_in}, which no running peer has; repeat \
                 this while `{publisher}` serves, or revoke the link's target by its own path"
            )));
        }
        targets.extend(answers.into_values().flatten());
    }
    Ok(targets)
}
