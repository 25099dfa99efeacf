//! Plays scenarios and benchmarks against the `countdown` program beside it.

/// Each read is a task, freed on another thread than made it. glibc's allocator spent a fifth of
/// the lab's time on that.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    countdown_lab::main()
}
