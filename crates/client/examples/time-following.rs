//! Times how soon many links hear of a version: `time-following HOME LINKS VERSIONS`.
//!
//! The device in HOME makes a share `time-following` with made-up roots, and follows it on each link.

use std::error::Error;
use std::time::{Duration, Instant};

use countdown_client::Client;
use countdown_model::command::{Issue, Version};
use countdown_model::{Hash, Name, Refusal};
use countdown_wire::Group;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [home, links, versions] = &words[..] else {
        return Err("usage: time-following HOME LINKS VERSIONS".into());
    };
    let (owner, share) = (Client::open(home)?, "time-following".parse::<Name>()?);
    let publish =
        || owner.publish(share.clone(), Version { root: Hash(rand::random()), files: 0, bytes: 0 });
    publish().await?;
    let to = vec![owner.myself().await?.name; links.parse()?];
    let caps = owner
        .grant_following(share.clone(), Issue { to, reads: 1, scope: None, leaves: None })
        .await?;
    let link = || Client::new(Group::new(owner.group().network().clone(), owner.group().roster()));
    let first = stream::iter(caps).map(|cap| async move { link().capability(cap).fixed().await });
    let (mut handles, mut waits) = (first.buffered(32).try_collect::<Vec<_>>().await?, Vec::new());
    // They leave the leader meanwhile.
    tokio::time::sleep(Duration::from_secs(3)).await;
    for _ in 0..versions.parse()? {
        let heard = handles.into_iter().map(|handle| {
            tokio::spawn(async move { Ok::<_, Refusal>((handle.newer().await?, Instant::now())) })
        });
        let (heard, sent) = (try_join_all(heard), Instant::now());
        publish().await?;
        let times: Vec<Instant>;
        (handles, times) = heard.await?.into_iter().collect::<Result<_, _>>()?;
        waits.extend(times.into_iter().map(|at| at - sent));
        tokio::time::sleep_until((sent + Duration::from_millis(500)).into()).await;
    }
    waits.sort();
    let at =
        |share: f64| waits.get(((waits.len() as f64 - 1.0) * share) as usize).ok_or("no version");
    println!("median {:.0?}, p99 {:.0?}, longest {:.0?}", at(0.5)?, at(0.99)?, at(1.0)?);
    Ok(())
}
