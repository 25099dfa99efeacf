//! The monitoring port of a grantor, a serving peer or a relay: `/metrics` for Prometheus, and `/health`.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::fmt::Write;
use std::time::Duration;

use countdown_grantor::GrantorStats;
use countdown_model::group::Role;
use countdown_model::{Refusal, escape};
use countdown_on_demand::CacheStats;
use countdown_peer::{Histogram, PeerStats};
use countdown_relay::RelayStats;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

/// One more closes the oldest, so connections that say nothing keep no scraper waiting.
const CONNECTIONS: usize = 128;
const REQUEST_LIMIT: Duration = Duration::from_secs(10);
/// Upper bounds of the refill wait's buckets.
const BUCKETS_MICROS: [u64; 10] =
    [500, 1_000, 2_000, 5_000, 10_000, 20_000, 50_000, 200_000, 1_000_000, 5_000_000];

/// A monitoring port, or none.
pub struct Listener(Option<TcpListener>);

impl Listener {
    /// Listens on `address`, if there is one.
    pub async fn bind(address: Option<String>) -> Result<Self, Refusal> {
        let Some(address) = address else { return Ok(Self(None)) };
        let listener = TcpListener::bind(&address).await.and_then(|listener| {
            tracing::info!("metrics at http://{}/metrics", listener.local_addr()?);
            Ok(Self(Some(listener)))
        });
        listener.map_err(|error| {
            Refusal::BadInput(format!("cannot listen on {}: {error}", escape(&address)))
        })
    }

    /// Answers requests for ever, for a peer or a relay that has yet to register.
    pub async fn answer_while_starting(&self) -> Infallible {
        let why = "it is starting, and waits for a majority of the grantors";
        self.answer(async || String::new(), async || Err(why.into())).await;
        unreachable!("a listener accepts for ever")
    }

    /// Answers requests for ever. `health` fails with what is wrong.
    pub async fn answer(
        &self,
        page: impl AsyncFn() -> String,
        health: impl AsyncFn() -> Result<(), String>,
    ) {
        let Some(listener) = &self.0 else { return std::future::pending().await };
        let respond = async |path: String| {
            let (status, body) = match path.as_str() {
                "/metrics" => (StatusCode::OK, page().await),
                "/health" => match health().await {
                    Ok(()) => (StatusCode::OK, "ok\n".into()),
                    Err(why) => (StatusCode::SERVICE_UNAVAILABLE, why + "\n"),
                },
                _ => (StatusCode::NOT_FOUND, "try /metrics or /health\n".into()),
            };
            let text = "text/plain; version=0.0.4; charset=utf-8";
            let response = Response::builder().status(status).header(CONTENT_TYPE, text).body(body);
            Ok::<_, Infallible>(response.expect("the header is a constant"))
        };
        let converse = async |stream: TcpStream, evicted: oneshot::Receiver<()>| {
            let service = service_fn(|request| respond(request.uri().path().into()));
            let connection = http1::Builder::new()
                .keep_alive(false)
                // A probe such as `nc -N` closes its sending side after its request.
                .half_close(true)
                .serve_connection(TokioIo::new(stream), service);
            // A scraper that hangs up or stalls harms only its own scrape.
            tokio::select! {
                _ = timeout(REQUEST_LIMIT, connection) => {}
                _ = evicted => {}
            }
        };
        let accept = async |()| {
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => return Some((stream, ())),
                    Err(_) => sleep(Duration::from_secs(1)).await,
                }
            }
        };
        let mut accepted = std::pin::pin!(futures::stream::unfold((), |()| accept(())));
        let (mut open, mut places) = (FuturesUnordered::new(), VecDeque::new());
        loop {
            tokio::select! {
                biased;
                Some(()) = open.next() => {}
                Some(stream) = accepted.next() => {
                    let (place, evicted) = oneshot::channel();
                    places.push_front(place);
                    places.retain(|it| !it.is_closed());
                    places.truncate(CONNECTIONS);
                    open.push(converse(stream, evicted));
                }
            }
        }
    }
}

/// A grantor's `/metrics`.
pub fn of_grantor(stats: &GrantorStats) -> String {
    let (mut page, mut figures) = (String::new(), json!(stats));
    figures["status"].take();
    figures["is_leader"] = json!(stats.status.role == Role::Leader);
    figures["is_recovering"] = json!(stats.status.role == Role::Recovering);
    figures["ledger_differs"] = json!(stats.status.ledger_differs);
    // Dashboards know this figure by its name among the ledger's, too.
    figures["ledger"]["parked"] = json!(stats.parked);
    figures["term"] = json!(stats.status.term);
    figures["applied"] = json!(stats.status.applied);
    write_figures(&mut page, "countdown_grantor", &figures);
    page
}

/// A serving peer's `/metrics`.
pub fn of_peer(
    stats: &PeerStats,
    cache: &CacheStats,
    withdrawn_files: Option<usize>,
    relays: usize,
    failing_copies: usize,
) -> String {
    let figures = json!({
        "served_total": stats.served,
        "waited_total": stats.budget.waited,
        "timed_out_total": stats.budget.timed_out,
        "refills_total": stats.budget.refills,
        "advances_total": stats.budget.advances,
        "waited_for_advance_total": stats.budget.waited_for_advance,
        "waited_for_log_total": stats.budget.waited_for_log,
        "checks_total": stats.budget.checks,
        "checks_retried_total": stats.budget.checks_retried,
        "waited_for_check_total": stats.budget.waited_for_check,
        "refill_batches_total": stats.budget.batches,
        "refused_total": stats.refused,
        "refused_ended_total": stats.refused_ended,
        "sent_bytes_total": stats.bytes_sent,
        "relayed_bytes_total": stats.bytes_relayed,
        "relays": relays,
        "connections": stats.connections,
        "units_held": stats.holding,
        "merging": stats.merging,
        "disk_wait_seconds": stats.disk_wait_ms as f64 / 1e3,
        "failing_copies": failing_copies,
        "withdrawn_files": withdrawn_files,
        "cache_answered_total": cache.answered,
        "cache_misses_total": cache.misses,
        "cache_refused_total": cache.refused,
        "cache_fetches_total": cache.fetches,
        "cache_fetched_bytes_total": cache.bytes_fetched,
        "cache_bytes": cache.bytes_held,
    });
    let mut page = String::new();
    write_figures(&mut page, "countdown_peer", &figures);
    write_histogram(&mut page, "countdown_peer_refill_wait_seconds", &stats.budget.refill_wait);
    write_histogram(&mut page, "countdown_peer_advance_wait_seconds", &stats.budget.advance_wait);
    page
}

/// A relay's `/metrics`.
pub fn of_relay(stats: &RelayStats) -> String {
    let mut page = String::new();
    write_figures(&mut page, "countdown_relay", &json!(stats));
    page
}

/// Writes each number and flag in `figures`. Those whose names end in `_total` are counters.
fn write_figures(page: &mut String, name: &str, figures: &Value) {
    let value = match figures {
        Value::Bool(flag) => u8::from(*flag).to_string(),
        Value::Number(number) => number.to_string(),
        Value::Object(fields) => {
            return fields
                .iter()
                .for_each(|(key, v)| write_figures(page, &format!("{name}_{key}"), v));
        }
        _ => return,
    };
    let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
    let _ = writeln!(page, "# TYPE {name} {kind}\n{name} {value}");
}

fn write_histogram(page: &mut String, name: &str, Histogram(micros): &Histogram) {
    let _ = writeln!(page, "# TYPE {name} histogram");
    for bound in BUCKETS_MICROS {
        let count: u64 = micros.range(..=bound).map(|(_, count)| count).sum();
        let _ = writeln!(page, "{name}_bucket{{le=\"{}\"}} {count}", bound as f64 / 1e6);
    }
    let count: u64 = micros.values().sum();
    let sum = micros.iter().map(|(bound, count)| bound * count).sum::<u64>() as f64 / 1e6;
    let _ = writeln!(
        page,
        "{name}_bucket{{le=\"+Inf\"}} {count}\n{name}_sum {sum}\n{name}_count {count}"
    );
}
