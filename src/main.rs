//! The `countdown` command. It parses, calls the libraries and prints.

mod cluster;
mod commands;
mod context;
mod daemon;
mod expected;
mod heap;
mod input;
mod lifetime;
mod long_list;
mod metrics;
mod naming;
mod outlet;
mod output;
mod reach;
mod read_log;
mod sequences;
mod signals;
mod stragglers;
mod threads;

use std::io::{self, IsTerminal};
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use countdown_model::Refusal;
use countdown_wire::Home;
use tracing_subscriber::EnvFilter;

use crate::context::Context;
use crate::output::Output;

/// Counted, revocable peer-to-peer file sharing
#[derive(Parser)]
#[command(name = "countdown", version = VERSION.as_str(), after_help = AFTER_HELP)]
struct Cli {
    /// This device's folder [default: ~/.local/share/countdown]
    #[arg(long, global = true, env = "COUNTDOWN_HOME", value_name = "DIR", help_heading = GLOBAL)]
    home: Option<PathBuf>,
    /// Print results and errors as JSON
    #[arg(long, global = true, help_heading = GLOBAL)]
    json: bool,
    /// Make outgoing connections from this local address
    #[arg(long, global = true, value_name = "IP", help_heading = GLOBAL)]
    dial_from: Option<IpAddr>,
    #[command(subcommand)]
    command: commands::Command,
}

/// Programs work together only if they print the same wire.
static VERSION: LazyLock<String> = LazyLock::new(|| {
    format!("{} (wire {})", env!("CARGO_PKG_VERSION"), countdown_wire::protocol())
});
const THREADS_END: Duration = Duration::from_millis(100);
const GLOBAL: &str = "Global options";
const AFTER_HELP: &str =
    "An id may be shortened to any unique prefix. To read or deliver, a share's name will do.

Exit codes: 1 a local fault, 2 bad usage or input, 3 no such name, 4 revoked or not allowed,
5 count used up, 6 unavailable (try later), 7 no copy verifies, or the file was replaced.";

fn main() {
    let cli = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) if error.use_stderr() && std::env::args_os().any(|word| word == "--json") => {
            let message = error.to_string().trim_start_matches("error: ").trim_end().to_owned();
            Output { json: true }.exit(Err(Refusal::BadInput(message).into()), false)
        }
        Err(error) => error.exit(),
    };
    let (out, only_prints) = (Output { json: cli.json }, cli.command.only_prints());
    out.exit(run(cli, out), only_prints)
}

fn run(cli: Cli, out: Output) -> Result<()> {
    countdown_host::descriptors::grow_table();
    daemon::prepare_process()?;
    if !cli.command.runs_users_command() {
        daemon::keep_descriptors_from_children();
        daemon::allow_all_files();
    }
    if let commands::Command::PurgeCache(purge) = &cli.command {
        // It needs neither a home nor a runtime's threads.
        return purge.run();
    }
    if cli.command.reads_blocks() {
        countdown_host::heap::keep_freed_memory();
        heap::split();
    }
    start_logging(cli.command.is_server(), out);
    let home = cli.home.or_else(|| Some(dirs::data_dir()?.join("countdown")));
    let home = home.ok_or(Refusal::BadInput("this user has no data folder; pass --home".into()))?;
    let ends_access = cli.command.may_end_access();
    let (home, own_grants) = (Home::new(home), Default::default());
    let context = Context { home, dial_from: cli.dial_from, out, ends_access, own_grants };

    let serves_shares = matches!(cli.command, commands::Command::Serve(_));
    let runtime = threads::runtime(cli.command.is_one_reader(), serves_shares)?;
    let result = runtime.block_on(cli.command.run(&context));
    Home::finish_writes();
    // A server may be in the middle of hashing a large file. That can simply be done again. Idle threads
    // are joined, as glibc can crash if it detaches one that is ending.
    runtime.shutdown_timeout(THREADS_END);
    result
}

/// Servers log to stderr; other commands only when `COUNTDOWN_LOG` asks them to.
fn start_logging(server: bool, out: Output) {
    let default = if server { "warn,openraft=off,fuser=error,countdown=info" } else { "off" };
    let filter = EnvFilter::try_from_env("COUNTDOWN_LOG").unwrap_or_else(|_| default.into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_target(false);
    log.with_writer(move || out)
        .with_ansi(io::stderr().is_terminal())
        .log_internal_errors(false)
        .init();
}
