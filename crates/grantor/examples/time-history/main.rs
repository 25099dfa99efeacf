//! Ages three real grantors on this machine, and times their restarts and what others wait meanwhile:
//! `cargo run --release -p countdown-grantor --example time-history -- PROGRAM FOLDER STEP...`.
//!
//! The group stays in FOLDER, so a later run goes on from there.
//!
//! | Step | Does |
//! |---|---|
//! | `live=N` | Delegates N capabilities that stay live |
//! | `jobs=N` | Runs N jobs as quickly as it can. Each is delegated a scope, serves a read and is revoked |
//! | `farm=S` | For S seconds, runs 1,000 jobs a second, and refills 50,000 live leaves a second |
//! | `restart` | Kills a follower under that load, and starts it again |
//! | `power=S` | The same for the leader, which loses its witness and stays away for S seconds |
//! | `empty` | The same for a follower, which loses its data |
//! | `run=WORDS` | Runs that command as the administrator under that load, as in `run=audit` |

mod load;
mod site;

use std::process::Stdio;
use std::time::Duration;

use load::Load;
use site::{Loss, Site, memory_mib};
use tokio::time::{Instant, sleep};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [program, folder, steps @ ..] = &arguments[..] else {
        return eprintln!("give the `countdown` program, a folder, and steps such as jobs=100000");
    };
    let began = Instant::now();
    let mut site = Site::start(program.into(), folder.into()).await;
    println!("all answer after {:.1?}; {}", began.elapsed(), site.usage().await);
    for step in steps {
        let (verb, value) = step.split_once('=').unwrap_or((step, "0"));
        let number = || value.parse::<u64>().expect("a step takes a number");
        let [leader, steady, victim] = site.by_role().await;
        let mut load = Load::new(&site, steady).await;
        let began = Instant::now();
        print!("{step}: ");
        match verb {
            "live" => load.add_live(number()).await,
            "jobs" => load.rush(number()).await,
            "farm" => load.during(sleep(Duration::from_secs(number()))).await,
            "restart" => load.during(site.restart(victim, Loss::Nothing, 0)).await,
            "power" => load.during(site.restart(leader, Loss::Witness, number())).await,
            "empty" => load.during(site.restart(victim, Loss::Data, 0)).await,
            "run" => load.during(run(&site, value)).await,
            _ => return eprintln!("there is no such step"),
        }
        println!("{:.1?}; {}\n    {}", began.elapsed(), site.usage().await, load.waits());
    }
}

async fn run(site: &Site, words: &str) {
    let mut command = site.command("admin");
    let mut child = command.args(words.split(' ')).stdout(Stdio::null()).spawn().unwrap();
    let mut peak = 0;
    while child.try_wait().unwrap().is_none() {
        peak = peak.max(memory_mib(&child, "VmHWM:"));
        sleep(Duration::from_millis(10)).await;
    }
    print!("{}, at most {peak} MiB; ", child.wait().await.unwrap());
}
