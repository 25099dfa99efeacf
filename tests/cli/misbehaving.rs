//! Members misbehave in turn beside an honest reader, which must never be refused.
//!
//! It asserts no speeds. To see the waits:
//! `cargo test --release --test cli misbehaving -- --nocapture`.

use std::any::Any;
use std::cell::Cell;
use std::time::Duration;

use countdown_client::{Capability, Client};
use countdown_model::command::{Issue, Version};
use countdown_model::limits::{OPERATION_BYTES, WINDOW};
use countdown_model::read::{Operation, ToPeer};
use countdown_model::{CapId, Hash, Name, Refusal, Scope, SharePath};
use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::common::{Cluster, noise, write};

/// The honest reader's schedule in each act. A late read delays no later one.
const READS: u32 = 800;
const SPACING: Duration = Duration::from_millis(5);
const FILE_BYTES: usize = 4 << 10;
/// Not a bound on speed.
const PATIENCE: Duration = Duration::from_secs(120);
/// How many audits are in flight, and how long each may wait for its turn.
const AUDITS: usize = 200;
const CALL_LIMIT: Duration = Duration::from_secs(5);
/// Quotas that the offenders reach within one act.
const CONNECTIONS: usize = 64;
const CAPABILITIES: usize = 40_000;

#[derive(Clone, Copy, Debug)]
enum Act {
    Calm,
    MakesCapabilities,
    LoopsOverAudit,
    GrantsWideScopesToAPeer,
    AppointsAPeer,
    LeaksClients,
    DelegatesAndRevokes,
    ReadsFlatOut,
    SuspendsItsRead,
}

const ACTS: [Act; 9] = [
    Act::Calm,
    Act::MakesCapabilities,
    Act::LoopsOverAudit,
    Act::GrantsWideScopesToAPeer,
    Act::AppointsAPeer,
    Act::LeaksClients,
    Act::DelegatesAndRevokes,
    Act::ReadsFlatOut,
    Act::SuspendsItsRead,
];

/// A member with a capability for the honest share, and a share of its own that has its name.
struct Offender {
    name: Name,
    home: std::path::PathBuf,
    client: Client,
    cap: CapId,
    done: Cell<usize>,
    refused: Cell<usize>,
}

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn file() -> SharePath {
    SharePath::canonical("f").unwrap()
}

fn issue(to: &Name, count: usize, scope: Option<Scope>) -> Issue {
    Issue { to: vec![to.clone(); count], reads: 1, scope, leaves: None }
}

fn wide_scope(number: usize) -> Option<Scope> {
    Some(Scope::parse((0..4_096).map(|frame| format!("{number}/{frame}"))).unwrap())
}

impl Offender {
    /// Carries on until it is dropped.
    async fn play(&self, act: Act) {
        let at_once = match act {
            Act::LoopsOverAudit => AUDITS,
            Act::ReadsFlatOut => 256,
            _ => 1,
        };
        let repeat = async |_| {
            let mut kept = Vec::new();
            loop {
                let began = Instant::now();
                match self.misbehave(act, &mut kept).await {
                    Ok(()) => self.done.update(|count| count + 1),
                    // Its queries queue behind each other, on a slow machine for longer than a call may last.
                    Err(Refusal::Overloaded) if matches!(act, Act::LoopsOverAudit) => {
                        assert!(began.elapsed() >= CALL_LIMIT, "an audit was refused early");
                        self.refused.update(|count| count + 1);
                    }
                    Err(refusal) => {
                        let is_named =
                            act.limit().is_some_and(|it| refusal.to_string().contains(it));
                        assert!(is_named, "{act:?}: {refusal}");
                        self.refused.update(|count| count + 1);
                    }
                }
            }
        };
        join_all((0..at_once).map(repeat)).await;
    }

    /// Does it once. What it leaks goes into `kept`.
    async fn misbehave(&self, act: Act, kept: &mut Vec<Box<dyn Any>>) -> Result<(), Refusal> {
        let Self { name: own, client, cap, .. } = self;
        let (peer, round) = (name("peer-1"), self.done.get());
        match act {
            Act::MakesCapabilities => {
                client.grant(own.clone(), issue(own, 10_000, None)).await.map(drop)
            }
            Act::LoopsOverAudit => client.audit(Some(*cap), None).await.map(drop),
            Act::GrantsWideScopesToAPeer if round < 1_000 => {
                client.grant(own.clone(), issue(&peer, 3, wide_scope(round))).await.map(drop)
            }
            Act::AppointsAPeer => client.appoint(own.clone(), peer, Scope::everything()).await,
            Act::LeaksClients if kept.len() < 500 => {
                let another = Client::open(&self.home)?.capability(*cap);
                kept.push(Box::new(another.clone()));
                another.read(&file(), 0, 1).await.map(drop)
            }
            Act::DelegatesAndRevokes => {
                let child = client.delegate(*cap, issue(own, 1, wide_scope(round)), false).await?;
                client.revoke(child[0]).await.map(drop)
            }
            Act::ReadsFlatOut => client.capability(*cap).read(&file(), 0, 1).await.map(drop),
            // As a suspended `get` does, it leaves more replies unread than a socket holds.
            Act::SuspendsItsRead if round == 0 => {
                let at = &client.capability(*cap).mirrors(&file()).await?[0].endpoint;
                let mut connection = client.group().network().dial(at).await.unwrap();
                for id in 0..WINDOW {
                    let (path, length) = (SharePath::canonical("large")?, OPERATION_BYTES);
                    let operation = Operation::Read { path, offset: 0, length, known_entry: false };
                    connection
                        .writer
                        .send(&ToPeer::Request { id, cap: *cap, operation })
                        .await
                        .unwrap();
                }
                kept.push(Box::new(connection));
                Ok(())
            }
            _ => std::future::pending().await,
        }
    }
}

impl Act {
    /// What its refusals name, if it must meet a limit.
    fn limit(self) -> Option<&'static str> {
        match self {
            Self::MakesCapabilities => Some("--capabilities"),
            Self::AppointsAPeer => Some("mirror allow"),
            Self::LeaksClients => Some("its quota"),
            _ => None,
        }
    }
}

async fn read(capability: Capability, due: Instant) -> Duration {
    sleep_until(due).await;
    let bytes = capability.read(&file(), 0, FILE_BYTES as u64).await.expect("an honest read");
    assert!(bytes[..] == noise("f", FILE_BYTES));
    due.elapsed()
}

/// The 99th percentile of the steady reader's waits, and the wait of a job that starts halfway.
async fn read_honestly(steady: Capability, job: Capability) -> [Duration; 2] {
    let start = Instant::now();
    let reads = (0..READS).map(|at| tokio::spawn(read(steady.clone(), start + SPACING * at)));
    let (waits, first) = tokio::join!(join_all(reads), read(job, start + SPACING * READS / 2));
    let mut waits = Vec::from_iter(waits.into_iter().map(Result::unwrap));
    waits.sort();
    [waits[waits.len() * 99 / 100], first]
}

#[test]
fn no_misbehaving_member_gets_an_honest_read_refused_or_outlasts_its_removal() {
    let cluster = Cluster::with(1, ACTS.len() + 1);
    let (admin, owner) = (cluster.admin(), cluster.device("peer-1"));
    write(cluster.path("reel/f"), noise("f", FILE_BYTES));
    write(cluster.path("reel/large"), noise("large", 1 << 20));
    owner.ok("share reel --name reel");
    owner.ok("mirror deny --everyone");
    let grant = |to: &str| owner.ok(&format!("grant reel --to {to} --reads 1m")).parse().unwrap();
    // The honest reader has threads of its own, so that no offender keeps it from running.
    let [honest, others] = [(); 2].map(|()| {
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap()
    });
    let open = |runtime: &tokio::runtime::Runtime, home| {
        runtime.block_on(async { Client::open(home).unwrap() })
    };
    let operator = open(&others, admin.home.clone());
    let (reader, steady) = (open(&honest, cluster.agent(1).home), grant("agent-1"));
    let steady = honest.block_on(async { reader.capability(steady) });
    honest.block_on(async { read(steady.clone(), Instant::now()).await });

    for (number, act) in (2..).zip(ACTS) {
        let (name, home) = (name(&format!("agent-{number}")), cluster.agent(number).home);
        admin
            .ok(&format!("limit {name} --connections {CONNECTIONS} --capabilities {CAPABILITIES}"));
        let (client, cap) = (open(&others, home.clone()), grant(name.as_str()));
        let offender =
            Offender { name: name.clone(), home, client, cap, done: 0.into(), refused: 0.into() };
        let version = Version { root: Hash([1; 32]), files: 1, bytes: 1 << 50 };
        others.block_on(offender.client.publish(name.clone(), version)).unwrap();

        let (job, home, steady) = (grant("agent-1"), cluster.agent(1).home, steady.clone());
        let reading = honest.spawn(async move {
            read_honestly(steady, Client::open(home).unwrap().capability(job)).await
        });
        let ([p99, first], removal) = others.block_on(async {
            let mut playing = std::pin::pin!(offender.play(act));
            let has_played = || match act.limit() {
                Some(_) => offender.refused.get() > 0,
                None if matches!(act, Act::LoopsOverAudit) => offender.done.get() >= AUDITS,
                None => offender.done.get() > 0 || matches!(act, Act::Calm),
            };
            let ended = async {
                let waits = reading.await.unwrap();
                while !has_played() {
                    sleep(SPACING).await;
                }
                waits
            };
            let waits = tokio::select! {
                waits = timeout(PATIENCE, ended) => waits.expect("the offender meets its limit"),
                () = &mut playing => unreachable!("an act has no end"),
            };
            // Its requests stay in flight, and its connections open.
            let began = Instant::now();
            operator.remove_device(name.clone(), false).await.unwrap();
            let removal = began.elapsed();
            // A peer cuts a stalled reader off after 60 s by itself, which must not be what frees it.
            let freed = async {
                while operator.outstanding_for(name.clone()).await.unwrap().outstanding > 0 {}
            };
            timeout(Duration::from_secs(40), freed).await.expect("its units come back");
            (waits, removal)
        });
        assert_eq!(admin.json(&format!("access {name}"))["count"], 0);
        assert!(!admin.ok("access reel").contains(&format!("{name} ")));
        println!(
            "{act:?}, {} times and {} refused: p99 {p99:.1?}, a new job's first read {first:.1?}, \
             removal {removal:.1?}",
            offender.done.get(),
            offender.refused.get()
        );
    }
}
