//! Runs the driver's calls (JSON lines on stdin, answers on stdout) through the client library, and
//! writes every read to the file named by its argument. All times are CLOCK_MONOTONIC microseconds.

mod crowd;
mod readers;
mod record;
mod tap;

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use countdown_client::{Client, Exchange, Options, Revoked};
use countdown_model::command::Issue;
use countdown_model::query::{Answer, Query};
use countdown_model::{Name, Refusal, Scope};
use countdown_wire::{Home, Tls};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::time::Instant;

use crate::record::{EPOCH, LOG, log, micros, now, outcome};

static CLIENTS: LazyLock<Mutex<HashMap<String, Client>>> = LazyLock::new(Mutex::default);
static STOPS: LazyLock<Mutex<HashMap<u64, Arc<AtomicBool>>>> = LazyLock::new(Mutex::default);

fn arg<T: DeserializeOwned>(call: &Value, key: &str) -> T {
    serde_json::from_value(call[key].clone())
        .unwrap_or_else(|error| panic!("{key} in {call}: {error}"))
}

fn open(call: &Value) -> Result<Value, Refusal> {
    let home = Home::new(arg::<String>(call, "home"));
    let network = Tls::new(&home.identity().unwrap()).dialing_from(arg(call, "ip"));
    let observer = |x: &Exchange<'_>| {
        let (sent, answered) = (micros(x.sent_at), micros(x.answered_at));
        let kind = if x.operation.is_free() { 'F' } else { 'X' };
        log(format!("{kind} {} {:.8} {sent} {answered} {}", x.cap, x.peer, outcome(x.result.err())))
    };
    let options = Options { observer: Some(Arc::new(observer)), ..Options::default() };
    CLIENTS.lock().unwrap().insert(
        arg(call, "by"),
        Client::with(home.group(Arc::new(tap::Tapped(network)))?, options),
    );
    Ok(Value::Null)
}

/// One figure from a node's `/metrics`.
async fn metric(address: String, name: String) -> Option<f64> {
    let (mut stream, mut page) =
        (tokio::net::TcpStream::connect(address).await.ok()?, String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.ok()?;
    stream.read_to_string(&mut page).await.ok()?;
    page.lines().find_map(|line| line.strip_prefix(&name)?.strip_prefix(' ')?.parse().ok())
}

async fn perform(call: &Value) -> Result<Value, Refusal> {
    let op: String = arg(call, "op");
    if op == "open" {
        return open(call);
    }
    let client = CLIENTS.lock().unwrap()[&arg::<String>(call, "by")].clone();
    let cap = || arg(call, "cap");
    // A crowd goes in the middle of the holders that are named.
    let (middle, copies) = (
        call["to"].as_array().map_or(0, Vec::len) / 2,
        call["copies"].as_u64().unwrap_or(0) as usize,
    );
    let holders = || {
        let mut to: Vec<Name> = arg(call, "to");
        to.splice(middle..middle, vec![crowd::HOLDER.parse().unwrap(); copies]);
        to
    };
    let issued = |ids| json!(crowd::hide(ids, middle, copies));
    let issue = || Issue {
        to: holders(),
        reads: arg(call, "reads"),
        scope: arg::<Option<Vec<String>>>(call, "scope")
            .map(|s| Scope::parse(s.iter().map(String::as_str)).unwrap()),
        leaves: arg(call, "leaves"),
    };
    Ok(match op.as_str() {
        "grant" if call["follow"] == true => {
            issued(client.grant_following(arg(call, "share"), issue()).await?)
        }
        "grant" => issued(client.grant(arg(call, "share"), issue()).await?),
        "delegate" if call["pin"] == true => {
            issued(client.delegate_pinned(cap(), issue(), arg(call, "pooled")).await?)
        }
        "delegate" => issued(client.delegate(cap(), issue(), arg(call, "pooled")).await?),
        // Refused, but only once its 400 KB are in the log.
        "ballast" => {
            let paths: Vec<_> = (0..2000).map(|n| format!("{n:x<200}")).collect();
            let scope = Some(Scope::parse(paths.iter().map(String::as_str)).unwrap());
            json!(
                client
                    .grant(
                        "none".parse()?,
                        Issue { to: vec![arg(call, "by")], reads: 1, scope, leaves: None }
                    )
                    .await?
            )
        }
        "top_up" => json!(client.top_up(cap(), arg(call, "reads")).await?),
        "renew" => json!(client.renew_and_revoke_delegated(cap()).await?),
        "revoke" => json!(client.revoke(cap()).await?),
        "revoke_holder" => json!(client.revoke_holder(arg(call, "name")).await?),
        "remove" => json!(client.remove_device(arg(call, "name"), arg(call, "destroyed")).await?),
        "dismiss" => json!(client.dismiss(arg(call, "share"), arg(call, "peer")).await?),
        "fence" => json!(
            client
                .fence(&Revoked::Capability(cap()), Duration::from_millis(arg(call, "ms")))
                .await?
        ),
        "show" => json!([client.show(cap()).await?]),
        "tree" => crowd::fold(client.tree(cap()).await?, "id", "holder"),
        "holdings" => json!(client.holdings().await?),
        "audit" => crowd::fold(client.audit(None, None).await?, "cap", "device"),
        // What a peer asks before it serves a follower in a version.
        "named" => {
            let asked = arg::<Vec<u64>>(call, "numbers").into_iter().map(|number| (cap(), number));
            let Answer::Roots(roots) =
                client.group().query(Query::NamedRoots(asked.collect())).await?
            else {
                panic!()
            };
            json!(Vec::from_iter(roots.into_iter().map(Result::ok)))
        }
        "browse" => {
            let end = Instant::now() + Duration::from_millis(arg(call, "ms"));
            while Instant::now() < end {
                client.audit(None, None).await?;
            }
            Value::Null
        }
        "newest" => json!(readers::NEWEST.store(arg(call, "number"), Relaxed)),
        "metric" => {
            let figure = metric(arg(call, "address"), arg(call, "name"));
            json!(tokio::time::timeout(Duration::from_millis(300), figure).await.ok().flatten())
        }
        "devices" => json!(client.devices(false).await?),
        "roster" => json!(client.group().roster()),
        "status" => json!(client.group().status_of(&arg(call, "member")).await?),
        "stop" => json!(
            STOPS.lock().unwrap().entry(arg(call, "reader")).or_default().store(true, Relaxed)
        ),
        "read" => {
            let stop = STOPS.lock().unwrap().entry(arg(call, "reader")).or_default().clone();
            json!(readers::run(client, serde_json::from_value(call.clone()).unwrap(), stop).await)
        }
        _ => panic!("unknown op in {call}"),
    })
}

#[tokio::main(worker_threads = 3)]
async fn main() {
    let file = File::create(std::env::args().nth(1).expect("usage: recorder READS_FILE")).unwrap();
    LOG.set(Mutex::new(BufWriter::with_capacity(1 << 16, file))).unwrap();
    LazyLock::force(&EPOCH);
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::exit(101)
    }));
    std::thread::spawn(|| {
        loop {
            let start = now();
            std::thread::sleep(Duration::from_millis(5));
            (now() - start > 25_000).then(|| log(format!("J {start} {}", now())));
        }
    });
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Ok(Some(line)) = lines.next_line().await {
        tokio::spawn(async move {
            let call: Value = serde_json::from_str(&line).unwrap();
            let sent = now();
            let result = perform(&call).await;
            let (done, outcome) = (now(), outcome(result.as_ref().err()));
            let value = result.unwrap_or_else(|refusal| refusal.to_string().into());
            println!(
                "{}",
                json!({"id": call["id"], "sent": sent, "done": done, "outcome": outcome, "value": value})
            );
        });
    }
    for ((cap, peer), count) in tap::SENT.lock().unwrap().iter() {
        log(format!("Q {cap} {peer:.8} {count}"));
    }
    let mut log = LOG.get().unwrap().lock().unwrap();
    log.flush().unwrap();
    std::process::exit(0)
}
