//! A publisher fetches nothing, but counts for the versions that it held as a mirror.

use std::sync::Arc;

use countdown_client::Client;
use countdown_content::{Library, Pass, Survey};
use countdown_model::limits::PAGE_ROWS;
use countdown_model::mirror::{Claims, Finding};
use countdown_model::{Hash, Name, Refusal};
use countdown_wire::Home;

use crate::holding::{Holding, LocalShare};
use crate::{ShareRecords, plan};

/// For a device that has just taken a share over: tells the ledger which of the versions that it held
/// as a mirror are still on its disk. If it had been dismissed, those count again.
pub async fn check_former_copy(
    client: &Client,
    home: &Home,
    library: &Arc<Library>,
    share: &Name,
) -> Result<(), Refusal> {
    check_as_publisher((client, home, library), share, None, drop).await
}

/// Tells the ledger which of those versions are whole, if this device is the publisher. It reads the
/// files only with `read`. `after_read` is given the bytes of each read, and may sleep.
pub(crate) async fn check_as_publisher(
    (client, home, library): (&Client, &Home, &Arc<Library>),
    name: &Name,
    read: Option<Pass>,
    after_read: impl Fn(u64) + Send + Sync + 'static,
) -> Result<(), Refusal> {
    let (view, myself) = tokio::try_join!(client.share(name.clone()), client.myself())?;
    if view.publisher != myself.name {
        return Ok(());
    }
    let claims = client.claims(name.clone()).await?;
    if claims.is_empty() {
        return Ok(());
    }
    // It still serves from the other group's store, and changes nothing there.
    if let Err(why) = ShareRecords::new(home).follow_group(name).await {
        tracing::warn!(share = %name, "{why}");
    }
    let (home, library) = (home.clone(), library.clone());
    let share = LocalShare { home, library, name: name.clone(), id: view.id };
    let findings = share.work(after_read, move |it| findings(it, &claims, read)).await?;
    // Any report has a dismissed mirror count again, even an empty one.
    for page in findings.chunks(PAGE_ROWS).chain(findings.is_empty().then_some(&[][..])) {
        client.report_claims(name.clone(), page.to_vec()).await?;
    }
    Ok(())
}

fn findings(
    holding: &Holding,
    all: &[Claims],
    read: Option<Pass>,
) -> Result<Vec<(Hash, Finding)>, Refusal> {
    let (mut survey, mut findings) = (read.map(Survey::reading).unwrap_or_default(), Vec::new());
    let mut is_prepared = false;
    holding.own.record_group();
    for (of, claim) in all.iter().flat_map(|of| of.versions.iter().map(move |it| (of, it))) {
        let mut look = || holding.lacking(claim.version.root, &of.scope, &mut survey);
        let mut found = look()?;
        if found.as_ref().is_some_and(|it| !it.is_empty())
            && !std::mem::replace(&mut is_prepared, true)
        {
            found = holding.prepare().and_then(|()| look())?;
        }
        found.iter_mut().try_for_each(|lacking| holding.gather(lacking)).ok();
        let is_whole = found.is_some_and(|lacking| lacking.is_empty());
        let finding = plan::finding_of_a_look(claim, is_whole, read.is_some());
        findings.extend(finding.map(|it| (claim.version.root, it)));
    }
    Ok(findings)
}
