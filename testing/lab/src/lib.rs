//! `countdown-lab`: plays scenarios and benchmarks against real Countdown processes.
//!
//! Planning a run and judging it are the check crate's jobs. This crate is what happens in between:
//! processes, sockets, faults and clocks. `testing/docs/lab.md` is its manual.

mod bench;
mod cast;
mod forecast;
mod host;
mod net;
mod run;
mod verdict;

use std::ffi::OsString;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

use crate::host::cores::Cores;
use crate::host::process;

/// The exit code when the lab could not do its job. 1 is for a run that did not pass.
const TROUBLE: u8 = 2;

/// Plays scenarios and benchmarks against real Countdown processes
#[derive(Debug, Parser)]
#[command(name = "countdown-lab", version)]
enum Command {
    Run(run::Args),
    /// List the machines that a scenario needs, or refuse one that cannot be played as written
    Plan(verdict::Story),
    Hash(run::shelf::Args),
    Reduce(verdict::ReduceArgs),
    Merge(verdict::MergeArgs),
    Forecast(forecast::Args),
    /// Measure serving, refills, or the processor time of a read
    #[command(subcommand)]
    Bench(Bench),
    #[command(hide = true)]
    Part(run::PartArgs),
    #[command(hide = true)]
    Plain(run::plain::Args),
    #[command(hide = true)]
    Crowd(bench::refill::crowd::Part),
    #[command(hide = true)]
    Sweep(host::scratch::Folders),
    #[command(hide = true)]
    Tether {
        #[arg(long)]
        parent: i32,
        #[arg(long)]
        cores: Option<Cores>,
        program: PathBuf,
        arguments: Vec<OsString>,
    },
}

#[derive(Debug, clap::Subcommand)]
enum Bench {
    Serve(bench::serve::Args),
    Refill(bench::refill::Args),
    Hop(bench::hop::Args),
    Steady(bench::steady::Args),
    Fleet(bench::fleet::Args),
}

/// The whole program. It expects `countdown` in the same folder.
pub fn main() -> ExitCode {
    match execute(Command::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(TROUBLE)
        }
    }
}

/// Returns whether the run, if there was one, passed.
fn execute(command: Command) -> Result<bool> {
    process::raise_file_limit()?;
    // The program that a tether becomes would keep its table.
    if !matches!(command, Command::Tether { .. }) {
        countdown_host::descriptors::grow_table();
    }
    match command {
        Command::Run(args) => {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            return runtime.block_on(run::run(&args));
        }
        Command::Merge(args) => return verdict::merge(&args),
        Command::Plan(story) => verdict::describe(&story)?,
        Command::Hash(args) => args.run()?,
        Command::Reduce(args) => verdict::reduce(&args)?,
        Command::Forecast(args) => forecast::run(&args)?,
        Command::Bench(Bench::Serve(args)) => bench::serve::run(&args)?,
        Command::Bench(Bench::Refill(args)) => bench::refill::run(&args)?,
        Command::Bench(Bench::Hop(args)) => bench::hop::run(&args)?,
        Command::Bench(Bench::Steady(args)) => bench::steady::run(&args)?,
        Command::Bench(Bench::Fleet(args)) => bench::fleet::run(&args)?,
        Command::Part(args) => {
            let runtime = tokio::runtime::Runtime::new()?;
            let outcome = runtime.block_on(run::run_part(args));
            // A thread may still be waiting for a line of input.
            runtime.shutdown_background();
            if let Err(error) = &outcome {
                let why = format!("{error:#}").replace('\n', " ");
                // A parent that has ended needs no reason.
                let _ = writeln!(std::io::stdout(), "{}{why}", process::FAILED);
            }
            outcome?;
        }
        Command::Plain(args) => tokio::runtime::Runtime::new()?.block_on(args.serve())?,
        Command::Crowd(part) => tokio::runtime::Runtime::new()?.block_on(part.play())?,
        Command::Sweep(folders) => folders.sweep_when_input_closes()?,
        Command::Tether { parent, cores, program, arguments } => {
            process::tether(parent, cores.as_ref(), &program, &arguments)?;
        }
    }
    Ok(true)
}
