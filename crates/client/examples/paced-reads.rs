//! The job of `scripts/sites`: `paced-reads HOME CAP FOLDER PACE SECONDS BYTES`.
//!
//! It reads random ranges of the files in FOLDER, which is what was shared, and exits with 1 if an
//! answer differs. PACE is `N/s` for reads on a schedule, or `N` for so many at once. Each read prints
//! when it was due, in seconds of `CLOCK_MONOTONIC`, its milliseconds, and `ok` or its refusal.

use std::error::Error;
use std::fs::{File, read_dir};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::{Capability, Client};
use countdown_model::SharePath;
use rustix::time::{ClockId, clock_gettime};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

struct Job {
    capability: Capability,
    /// Each with its size.
    files: Vec<(SharePath, File, u64)>,
    bytes: u64,
}

impl Job {
    /// Says whether it was served.
    async fn read(&self, due: Instant) -> bool {
        let (path, file, size) = &self.files[rand::random_range(0..self.files.len())];
        let offset = rand::random_range(0..size / self.bytes) * self.bytes;
        let answer = self.capability.read(path, offset, self.bytes).await;
        let took = due.elapsed();
        let now = Duration::try_from(clock_gettime(ClockId::Monotonic)).expect("it is positive");
        let mut expected = vec![0; self.bytes as usize];
        file.read_exact_at(&mut expected, offset).expect("the shared file is readable");
        if answer.as_ref().is_ok_and(|bytes| **bytes != *expected) {
            std::process::exit(1);
        }
        let outcome = answer.as_ref().map_or_else(ToString::to_string, |_| "ok".into());
        println!("{:.4} {:.2} {outcome}", (now - took).as_secs_f64(), took.as_secs_f64() * 1e3);
        answer.is_ok()
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [home, cap, folder, pace, seconds, bytes] = &words[..] else {
        return Err("usage: paced-reads HOME CAP FOLDER PACE SECONDS BYTES".into());
    };
    let mut files = Vec::new();
    for entry in read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_file() && entry.path().extension() == Some("bin".as_ref()) {
            let name = entry.file_name().to_string_lossy().parse()?;
            files.push((name, File::open(entry.path())?, entry.metadata()?.len()));
        }
    }
    let capability = Client::open(home)?.capability(cap.parse()?);
    let job = Arc::new(Job { capability, files, bytes: bytes.parse()? });
    let (start, mut reads) = (Instant::now(), JoinSet::new());
    let end = start + Duration::from_secs_f64(seconds.parse()?);
    if let Some(rate) = pace.strip_suffix("/s") {
        let gap = Duration::from_secs(1) / rate.parse()?;
        for due in (0..).map(|turn| start + gap * turn).take_while(|due| *due < end) {
            sleep_until(due).await;
            let job = job.clone();
            reads.spawn(async move { _ = job.read(due).await });
        }
    } else {
        for job in std::iter::repeat_n(job, pace.parse()?) {
            reads.spawn(async move {
                while Instant::now() < end {
                    if !job.read(Instant::now()).await {
                        sleep(Duration::from_millis(50)).await;
                    }
                }
            });
        }
    }
    reads.join_all().await;
    Ok(())
}
