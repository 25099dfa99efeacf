//! Times proofs, sharing and serving. The figures in `journal/` come from here.
//!
//! ```text
//! measure proofs                  reply sizes and times, from a 64 MiB file in memory
//! measure make FOLDER FILES BYTES fills FOLDER with files, a thousand to a subfolder
//! measure share LIBRARY FOLDER    shares it, and prints the root
//! measure serve LIBRARY ROOT      first read, then reads of every file, with this process's memory
//! ```

use std::error::Error;
use std::time::{Duration, Instant};

use bytes::Bytes;
use countdown_content::{
    Library, Listing, MemorySource, Source, Unserved, Wait, verify_page, verify_read,
};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{DeviceId, Hash, Scope, SharePath};
use countdown_publishing::Sharing;
use rayon::prelude::*;

type Result<T = ()> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

fn main() -> Result {
    let args: Vec<String> = std::env::args().skip(1).collect();
    match args.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["proofs"] => proofs(),
        ["make", folder, files, bytes] => make(folder, files.parse()?, bytes.parse()?),
        ["share", library, folder] => share(library, folder),
        ["serve", library, root] => serve(library, root.parse()?),
        _ => Err("see the top of examples/measure.rs for the arguments".into()),
    }
}

fn proofs() -> Result {
    let (source, path) = (MemorySource::new(), file(0)?);
    let version = source.add(0, [(path.clone(), noise(0, 64 << 20))])?;
    println!("asked  extra bytes  answer us  verify us");
    for length in [1, 4, 8, 16, 32, 64, 256, 1024].map(|kib| kib << 10) {
        let rounds = 2000;
        let (mut sent, mut answering, mut verifying) = (0, Vec::new(), Vec::new());
        for round in 0..rounds {
            let offset = scatter(round) % (version.bytes - u64::from(length));
            let start = Instant::now();
            let body = ask(&source, version.root, &read(&path, offset, length))?;
            answering.push(start.elapsed());
            sent += body.len() as u64;
            let start = Instant::now();
            verify_read(version.root, &path, offset, length, None, body.clone())?;
            verifying.push(start.elapsed());
        }
        let (kib, extra) = (length >> 10, sent / rounds - u64::from(length));
        println!(
            "{kib:4}K  {extra:11}  {:9.1}  {:9.1}",
            median_us(answering),
            median_us(verifying)
        );
    }
    Ok(())
}

fn make(folder: &str, files: u64, bytes: usize) -> Result {
    (0..files).into_par_iter().try_for_each(|number| {
        let path = std::path::Path::new(folder).join(file(number)?.as_str());
        std::fs::create_dir_all(path.with_file_name(""))?;
        Ok(std::fs::write(path, noise(number, bytes))?)
    })
}

fn share(library: &str, folder: &str) -> Result {
    let (start, name) = (Instant::now(), "measured".parse()?);
    let library = Library::open(library)?;
    let shared = Sharing::new(&library).share(&name, folder, |_| {})?;
    library.bind(&name, shared.version.root, 0)?;
    eprintln!(
        "hashed {} bytes in {:.3?}; {}",
        shared.hashed_bytes,
        start.elapsed(),
        peak_memory()?
    );
    println!("{}", shared.version.root);
    Ok(())
}

fn serve(library: &str, root: Hash) -> Result {
    let start = Instant::now();
    let (library, first) = (Library::open(library)?, file(0)?);
    let body = ask(&library, root, &read(&first, 0, 4096))?;
    let size = verify_read(root, &first, 0, 4096, None, body)?.entry.size;
    println!("opened and read once in {:.2?}; {}", start.elapsed(), peak_memory()?);

    let (start, mut files, mut folders) =
        (Instant::now(), Vec::new(), vec![(SharePath::root(), 0)]);
    while let Some((path, cursor)) = folders.pop() {
        let body = ask(&library, root, &Operation::list(path.clone(), cursor))?;
        if let Listing::Page { entries, next, .. } =
            verify_page(root, &Scope::everything(), &path, cursor, body)?.listing
        {
            for entry in entries {
                match entry.kind.file() {
                    Some(file) => files.push(file.size),
                    None => folders.push((path.join(&entry.name)?, 0)),
                }
            }
            folders.extend(next.map(|cursor| (path, cursor)));
        }
    }
    println!("listed and verified {} files in {:.2?}", files.len(), start.elapsed());

    let files = files.len() as u64;
    for (what, among, rounds) in
        [("every file", files, files), ("512 files", files.min(512), 100_000)]
    {
        let mut times = Vec::new();
        for round in 0..rounds {
            let operation = read(
                &file(round % among)?,
                scatter(round) % size.saturating_sub(4096).max(1),
                4096,
            );
            let start = Instant::now();
            ask(&library, root, &operation)?;
            times.push(start.elapsed());
        }
        println!("4 KiB of {what}: median {:.1} us; {}", median_us(times), peak_memory()?);
    }
    Ok(())
}

fn ask(source: &impl Source, root: Hash, operation: &Operation) -> Result<Bytes> {
    let (holder, scope) = (DeviceId::default(), Scope::everything());
    let (terms, mut out) = (Terms { holder, share: 0, root, scope, for_mirror: false }, Vec::new());
    match source.answer(&terms, operation, Wait::No, &mut out) {
        Err(Unserved::WouldBlock | Unserved::Loading) => {
            source.answer(&terms, operation, Wait::Yes, &mut out)?
        }
        answered => answered?,
    }
    Ok(out.into())
}

fn read(path: &SharePath, offset: u64, length: u32) -> Operation {
    Operation::Read { path: path.clone(), offset, length, known_entry: false }
}

fn file(number: u64) -> Result<SharePath> {
    Ok(format!("sh{:04}/plate.{:04}.exr", number / 1000, number % 1000).parse()?)
}

fn noise(seed: u64, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes.into()
}

fn scatter(round: u64) -> u64 {
    round.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16
}

fn median_us(mut times: Vec<Duration>) -> f64 {
    times.sort();
    times[times.len() / 2].as_secs_f64() * 1e6
}

fn peak_memory() -> Result<String> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("unknown");
    Ok(format!("peak memory {}", peak.trim()))
}
