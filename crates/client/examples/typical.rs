//! typical HOME CAP N|N/s COUNT: typical reads of the files 0 to 31, the same at each run.
use countdown_client::Client;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};
fn cpu() -> f64 { let t = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime); t.tv_sec as f64 * 1e6 + t.tv_nsec as f64 / 1e3 }
#[tokio::main]
async fn main() {
    let w: Vec<String> = std::env::args().skip(1).collect();
    let cap = Client::open(&w[0]).unwrap().capability(w[1].parse().unwrap());
    let (count, mut x): (usize, u64) = (w[3].parse().unwrap(), std::env::var("SEED").map_or(1, |it| it.parse().unwrap()));
    let mut r = |a: u64, b: u64| { x = x.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407); a + (x >> 33) % (b - a + 1) };
    let reads = Arc::new(Vec::from_iter((0..count).map(|_| {
        let len = match r(0, 99) { 0..25 => r(1, 4096), 25..90 => r(4096, 32768), 90..99 => r(32768, 262144), _ => 1 << 20 };
        (r(0, 31).to_string().parse::<countdown_model::SharePath>().unwrap(), r(0, (64 << 20) - len), len)
    })));
    cap.read(&reads[0].0, 0, 1).await.unwrap();
    let (n, gap) = match w[2].strip_suffix("/s") { Some(rate) => (1, Duration::from_secs(1) / rate.parse().unwrap()), None => (w[2].parse().unwrap(), Duration::ZERO) };
    let (began, before) = (Instant::now(), cpu());
    let mut all = tokio::task::JoinSet::new();
    for first in 0..n {
        let (cap, reads) = (cap.clone(), reads.clone());
        all.spawn(async move {
            for (turn, (path, at, len)) in reads.iter().enumerate().skip(first).step_by(n) {
                if !gap.is_zero() { sleep_until(began + gap * turn as u32).await; }
                if std::env::var_os("IDLE").is_none() { assert_eq!(cap.read(path, *at, *len).await.unwrap().len() as u64, *len); }
            }
        });
    }
    all.join_all().await;
    println!("{} {} {}", count as f64 / began.elapsed().as_secs_f64(), reads.iter().map(|it| it.2).sum::<u64>(), (cpu() - before) / count as f64);
}
