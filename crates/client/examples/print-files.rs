//! Prints whole files, one after another, for `scripts/bench tools`: `print-files HOME CAP PATH...`.
//!
//! It first lists the subfolders that they are in. The seconds that the rest took go to stderr.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::os::fd::AsFd;
use std::time::Instant;

use countdown_client::{BLOCK_BYTES, BlockReader, Client};
use countdown_model::SharePath;

type Error = Box<dyn std::error::Error + Send + Sync>;

fn main() -> Result<(), Error> {
    let runtime = tokio::runtime::Runtime::new()?;
    // On a worker, as in a program that is asynchronous throughout.
    runtime.block_on(runtime.spawn(print(std::env::args().skip(1).collect())))?
}

async fn print(words: Vec<String>) -> Result<(), Error> {
    let [home, cap, paths @ ..] = &words[..] else {
        return Err("usage: print-files HOME CAP PATH...".into());
    };
    let paths = paths.iter().map(|it| it.parse()).collect::<Result<Vec<SharePath>, _>>()?;
    let capability = Client::open(home)?.capability(cap.parse()?);
    let blocks = BlockReader::start(capability, BlockReader::DEFAULT_BYTES).await?;
    let folders = paths.iter().filter_map(SharePath::parent).filter(|it| !it.is_root());
    for folder in BTreeSet::from_iter(folders) {
        blocks.capability().list(&folder).await?;
    }
    // `Stdout` would search every block for the ends of lines.
    let mut out = File::from(std::io::stdout().as_fd().try_clone_to_owned()?);
    let began = Instant::now();
    for path in &paths {
        let file = blocks.open(path).await?;
        for offset in (0..file.entry().size).step_by(BLOCK_BYTES as usize) {
            out.write_all(&file.read(offset, BLOCK_BYTES).await?)?;
        }
    }
    eprintln!("{}", began.elapsed().as_secs_f64());
    Ok(())
}
