//! Times the library's calls and checks their answers: `time-calls HOMES FOLDER`. It prints a label,
//! a tab and milliseconds for each.
//!
//! `HOMES` is a new cluster from `countdown up`, whose `admin` has shared `FOLDER` as `archive`.
//! The suite `library` of `scripts/bench commands` makes both.

mod group;
mod reading;

use std::path::{Path, PathBuf};
use std::time::Instant;

use countdown_client::Client;
use countdown_model::Name;
use countdown_model::command::Issue;

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

#[tokio::main]
async fn main() -> Result {
    let words: Vec<PathBuf> = std::env::args_os().skip(1).map(PathBuf::from).collect();
    let [homes, folder] = &words[..] else { return Err("usage: time-calls HOMES FOLDER".into()) };
    let open = async {
        let admin = Client::open(homes.join("admin"))?;
        admin.myself().await.map(|_| admin)
    };
    let admin = timed("open, and a first answer", open).await?;
    let agent = Client::open(homes.join("agent-1"))?;
    reading::time(&admin, &agent, folder, Path::new("out")).await?;
    group::time(&admin, &agent, homes).await
}

async fn timed<T>(label: &str, call: impl Future<Output = T>) -> T {
    let start = Instant::now();
    let result = call.await;
    println!("{label}\t{}", start.elapsed().as_secs_f64() * 1e3);
    result
}

fn name(text: &str) -> Name {
    text.parse().expect("a valid name")
}

fn issue(to: Vec<Name>, reads: u64, leaves: u32) -> Issue {
    Issue { to, reads, scope: None, leaves: Some(leaves) }
}
