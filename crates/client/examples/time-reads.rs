//! Times reads of whole small files for `scripts/bench first-reads`: `time-reads HOME CAP`.
//!
//! For each path on stdin, it prints the milliseconds that the read took and the bytes in hex.

use std::io::BufRead;
use std::time::Instant;

use countdown_client::{BLOCK_BYTES, Client};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [home, cap] = &words[..] else { return Err("usage: time-reads HOME CAP".into()) };
    let runtime = tokio::runtime::Runtime::new()?;
    let _entered = runtime.enter();
    let capability = Client::open(home)?.capability(cap.parse()?);
    for line in std::io::stdin().lock().lines() {
        let (capability, path) = (capability.clone(), line?.parse()?);
        // On a worker, as in a program that is asynchronous throughout.
        let (bytes, wait) = runtime.block_on(runtime.spawn(async move {
            let start = Instant::now();
            (capability.read(&path, 0, BLOCK_BYTES).await, start.elapsed())
        }))?;
        println!("{} {:x}", wait.as_secs_f64() * 1e3, bytes?);
    }
    Ok(())
}
