//! Commands and questions to the grantors, with one holder and with thousands.

use std::path::Path;
use std::time::Duration;

use countdown_client::{Client, Revoked};
use countdown_model::{Name, Scope};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Result, issue, name, timed};

const HOLDERS: usize = 3_000;
const JOINS_AT_ONCE: usize = 32;

pub async fn time(admin: &Client, agent: &Client, homes: &Path) -> Result {
    let invitation = timed("invite", admin.invite(name("newcomer"), false)).await?;
    let (_, joined) = timed("join", Client::join(homes.join("newcomer"), &invitation)).await?;
    assert_eq!(joined, name("newcomer"));
    shares(admin).await?;
    timed("remove_device", admin.remove_device(joined, false)).await?;
    capabilities(admin, agent, vec![name("agent-2")], 1).await?;

    let holders: Vec<_> = (0..HOLDERS).map(|number| name(&format!("node-{number}"))).collect();
    let admit = async |name: &Name| {
        let invitation = admin.invite(name.clone(), false).await?;
        Client::join(homes.join(name.as_str()), &invitation).await.map(drop)
    };
    let joins = stream::iter(&holders).map(admit).buffer_unordered(JOINS_AT_ONCE);
    timed(&format!("invite and join, {HOLDERS}"), joins.try_collect::<()>()).await?;
    assert!(timed(&format!("devices, {HOLDERS}"), admin.devices(false)).await?.len() > HOLDERS);
    capabilities(admin, agent, holders, 20).await
}

async fn shares(admin: &Client) -> Result {
    let (spare, peer) = (name("spare"), name("newcomer"));
    assert_eq!(timed("myself", admin.myself()).await?.name, name("admin"));
    let version = timed("share", admin.share(name("archive"))).await?.newest;
    let id = timed("publish", admin.publish(spare.clone(), version)).await?;
    timed("appoint", admin.appoint(spare.clone(), peer.clone(), Scope::everything())).await?;
    let shares = timed("shares", admin.shares()).await?;
    assert!(shares.iter().any(|share| share.id == id && share.appointments.len() == 1));
    timed("dismiss", admin.dismiss(spare.clone(), peer)).await?;
    assert!(admin.share(spare).await?.appointments.is_empty());
    Ok(())
}

/// Delegates to each of `holders`, `rounds` times.
async fn capabilities(admin: &Client, agent: &Client, holders: Vec<Name>, rounds: usize) -> Result {
    let count = holders.len() * rounds;
    let label = |call: &str| format!("{call}, {count} delegated");
    let root = issue(vec![name("agent-1")], 1_000_000, 1_000_000);
    let cap = timed(&label("grant"), admin.grant(name("archive"), root)).await?[0];
    let mut ids = Vec::new();
    for _ in 0..rounds {
        let delegate = agent.delegate(cap, issue(holders.clone(), 7, 1), false);
        ids = timed(&format!("delegate to {}", holders.len()), delegate).await?;
        assert_eq!(ids.len(), holders.len());
    }
    assert_eq!(timed(&label("resolve"), agent.resolve(&cap.to_string()[..12])).await?, cap);
    timed(&label("top_up"), agent.top_up(ids[0], 2)).await?;
    let (renewed, _) = timed(&label("renew"), agent.renew(ids[0])).await?;
    assert_eq!(timed(&label("show"), agent.show(renewed)).await?.units.granted, 9);
    assert!(timed(&label("holdings"), agent.holdings()).await?.iter().any(|held| held.id == cap));
    assert!(timed(&label("tree"), agent.tree(cap)).await?.len() > count);
    assert!(timed(&label("audit"), admin.audit(Some(cap), None)).await?.len() > count);
    let one = timed(&label("revoke_holder"), admin.revoke_holder(holders[0].clone())).await?;
    assert_eq!(one.revoked, rounds as u64);
    let rest = timed(&label("revoke"), admin.revoke(cap)).await?;
    assert_eq!(rest.revoked + one.revoked, 1 + count as u64);
    let (revoked, limit) = (Revoked::Capability(cap), Duration::from_secs(5));
    assert_eq!(timed(&label("fence"), admin.fence(&revoked, limit)).await?.outstanding, 0);
    Ok(())
}
