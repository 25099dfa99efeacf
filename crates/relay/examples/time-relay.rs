//! The devices of `scripts/bench relays`.
//!
//! | Arguments | Does |
//! |---|---|
//! | `dial HOME KEY@WAYS` | Prints the milliseconds to a peer's first pong, and to its first direct one |
//! | `pour HOME CALLS SECONDS` | Calls itself through its relay, and prints the bytes that came |
//! | `crowd ADMIN_HOME COUNT IP` | Admits devices that stand by, and prints how many do and the time, whenever that changes |

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use countdown_client::Client;
use countdown_model::Hash;
use countdown_model::command::Command;
use countdown_model::group::Endpoint;
use countdown_model::read::{FromPeer, ToPeer};
use countdown_model::ways::Ways;
use countdown_wire::{Connection, Group, Home, Identity, Network, Standby, Tls};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[tokio::main]
async fn main() -> Result<()> {
    let start = Instant::now();
    let words: Vec<String> = std::env::args().skip(1).collect();
    let home = Home::new(words.get(1).ok_or("see the top of this example's source")?);
    let tls = Tls::new(&home.identity()?);
    let group = || home.group(Arc::new(tls.clone()));
    match (words[0].as_str(), &words[2..]) {
        ("dial", [peer]) => dial(&tls, &peer.parse()?, start).await,
        ("pour", [calls, seconds]) => pour(&tls, group()?, calls.parse()?, seconds.parse()?).await,
        ("crowd", [count, ip]) => crowd(group()?, count.parse()?, ip).await,
        _ => Err("see the top of this example's source".into()),
    }
}

async fn dial(tls: &Tls, peer: &Endpoint, start: Instant) -> Result<()> {
    let pong = async |connection: &mut Connection| -> Result<u128> {
        connection.writer.send(&ToPeer::Ping).await?;
        connection.reader.message::<FromPeer>().await?;
        Ok(start.elapsed().as_millis())
    };
    let mut connection = tls.dial(peer).await?;
    let first = pong(&mut connection).await?;
    match connection.shortcut().await {
        Some(mut direct) => println!("{first} {}", pong(&mut direct).await?),
        None if connection.is_relayed() => println!("{first} never"),
        None => println!("{first} {first}"),
    }
    Ok(())
}

async fn pour(tls: &Tls, group: Group, calls: usize, seconds: u64) -> Result<()> {
    let relays = Client::new(group.clone()).relays().await?;
    let relays = relays.into_iter().map(|relay| relay.endpoint).collect();
    let address = Ways { relays, ..Ways::default() }.to_string();
    let (entrance, mut entering) = mpsc::channel(1);
    let standby = stand_by(tls.clone(), group, entrance);
    while standby.relays() == 0 {
        sleep(Duration::from_millis(10)).await;
    }
    let (mut readers, end) = (JoinSet::new(), Instant::now() + Duration::from_secs(seconds));
    for _ in 0..calls {
        let mut near =
            tls.dial(&Endpoint { device: tls.device(), address: address.clone() }).await?;
        let mut far = entering.recv().await.ok_or("no call came")?;
        tokio::spawn(async move {
            let reply = vec![7; 256 << 10];
            while far.writer.push_bytes(&(), &reply).is_ok() && far.writer.flush().await.is_ok() {}
        });
        readers.spawn(async move {
            let mut bytes = 0;
            while Instant::now() < end {
                bytes += near.reader.frame().await.expect("the call lasts").len();
            }
            bytes
        });
    }
    println!("{}", readers.join_all().await.iter().sum::<usize>());
    Ok(())
}

async fn crowd(admin: Group, count: usize, ip: &str) -> Result<()> {
    let (source, (entrance, _entering)) = (ip.parse()?, mpsc::channel(1));
    let admit = async |number: usize| -> Result<_> {
        let (identity, name) = (Identity::generate(), format!("crowd-{ip}-{number}").parse()?);
        let (tls, secret) = (Tls::new(&identity).dialing_from(source), identity.device().0);
        let secret_hash = Hash(blake3::hash(&secret).into());
        admin.command(Command::Invite { name, secret_hash, admin: false }).await?;
        let group = Group::new(Arc::new(tls.clone()), admin.roster());
        group.command(Command::Join { secret }).await?;
        Ok(stand_by(tls, group, entrance.clone()))
    };
    let devices: Vec<_> = stream::iter(0..count).map(admit).buffered(64).try_collect().await?;
    let mut printed = None;
    loop {
        let standing = devices.iter().filter(|device| device.relays() > 0).count();
        if printed.replace(standing) != Some(standing) {
            println!("{standing} {}", SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64());
        }
        sleep(Duration::from_millis(20)).await;
    }
}

fn stand_by(tls: Tls, group: Group, entrance: mpsc::Sender<Connection>) -> Arc<Standby> {
    let standby = Arc::new(Standby::new(tls, entrance));
    let running = standby.clone();
    tokio::spawn(async move { running.run(&group).await });
    standby
}
