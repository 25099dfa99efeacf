//! Runs seeds of the simulation. With one seed, `RUST_LOG=info` tells its story.

use std::io::IsTerminal;
use std::process::ExitCode;

use clap::Parser;
use tracing_subscriber::EnvFilter;

#[derive(Parser)]
struct Arguments {
    /// The first seed.
    seed: u64,
    /// How many seeds to run.
    #[arg(default_value_t = 1)]
    count: u64,
    /// Run every so many seeds. From seed 2, every fifth publishes versions.
    #[arg(long, default_value = "1")]
    step: std::num::NonZeroUsize,
    /// Default: one for each core.
    #[arg(long)]
    threads: Option<std::num::NonZeroUsize>,
}

fn main() -> ExitCode {
    let Arguments { seed, count, step, threads } = Arguments::parse();
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        let colour = std::io::stdout().is_terminal();
        tracing_subscriber::fmt().with_env_filter(filter).with_ansi(colour).without_time().init();
    }
    let threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, usize::from);
    let sweep = countdown_sim::sweep((seed..).step_by(step.get()).take(count as usize), threads);
    println!("{sweep}");
    ExitCode::from(u8::from(!sweep.failures.is_empty()))
}
