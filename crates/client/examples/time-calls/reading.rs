//! Reads, listings and downloads. Bytes are compared with the source after the clock has stopped.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use countdown_client::{BlockReader, Capability, Client, Kind, Listed};
use countdown_model::{Refusal, Scope, SharePath};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Result, issue, name, timed};

const LARGE: &str = "scan/plate.000000.exr";
const RANGE_BYTES: u64 = 5_000;
const RANGES: u64 = 5_000;

pub async fn time(admin: &Client, agent: &Client, source: &Path, out: &Path) -> Result {
    let enough = issue(vec![name("agent-1")], 10_000_000, 1);
    let fresh = async || {
        let granted = admin.grant(name("archive"), enough.clone()).await;
        granted.map(|ids| agent.capability(ids[0]))
    };
    let large = Bytes::from(fs::read(source.join(LARGE))?);
    ranges(&fresh().await?, &large).await?;
    blocks(fresh().await?, &large).await?;
    let files = admin.share(name("archive")).await?.newest.files;
    names(&fresh().await?, source, files).await?;
    for folder in ["scan", "notes"] {
        let (cap, scope) = (fresh().await?, Scope::parse([folder])?);
        for label in [format!("download {folder}"), format!("download {folder} again")] {
            timed(&label, cap.download(out, Some(&scope), |_| {})).await?;
        }
        for (path, _) in cap.walk(Some(&scope)).await?.files {
            assert!(fs::read(out.join(path.as_str()))? == fs::read(source.join(path.as_str()))?);
        }
    }
    let order =
        admin.grant_to_mirror(name("archive"), issue(vec![name("admin")], 1_000, 1)).await?;
    let manifest = timed("manifest", admin.capability(order[0]).manifest(None)).await?;
    assert_eq!(manifest.version().files, files);
    Ok(())
}

async fn ranges(cap: &Capability, large: &Bytes) -> Result {
    let (path, size) = (LARGE.parse::<SharePath>()?, large.len() as u64);
    assert_eq!(timed("read, the first", cap.read(&path, 7, 1)).await?, large[7..8]);
    assert_eq!(timed("read, the second", cap.read(&path, 8, 1)).await?, large[8..9]);
    let offsets = || (0..RANGES).map(|number| number * 982_451_653 % (size - RANGE_BYTES));
    let expected = offsets().map(|at| large.slice(at as usize..(at + RANGE_BYTES) as usize));
    for width in [1, 32] {
        let reads = stream::iter(offsets()).map(|at| cap.read(&path, at, RANGE_BYTES));
        let label = format!("read {RANGES} ranges, {width} at a time");
        let read: Vec<_> = timed(&label, reads.buffered(width).try_collect()).await?;
        assert!(read.into_iter().eq(expected.clone()));
    }
    let pieces = cap.stream(path.clone(), 3, u64::MAX);
    let compare = async |at: usize, piece: Bytes| {
        assert!(large[at..].starts_with(&piece));
        Ok::<_, Refusal>(at + piece.len())
    };
    let end = timed("stream scan, and compare", pieces.try_fold(3, compare)).await?;
    assert_eq!(end, large.len());
    assert!(timed("read scan", cap.read(&path, 3, u64::MAX)).await? == large[3..]);
    Ok(())
}

async fn blocks(cap: Capability, large: &Bytes) -> Result {
    let blocks = BlockReader::new(cap, BlockReader::DEFAULT_BYTES);
    let file = timed("BlockReader: open", blocks.open(&LARGE.parse()?)).await?;
    for length in [RANGE_BYTES as usize, 50 << 20] {
        let read = async {
            for (at, expected) in (0..).step_by(length).zip(large.chunks(length)) {
                assert!(file.read(at, length as u64).await? == expected);
            }
            Ok::<_, Refusal>(())
        };
        timed(&format!("BlockReader: scan by {length} bytes, and compare"), read).await?;
    }
    Ok(())
}

async fn names(cap: &Capability, source: &Path, files: u64) -> Result {
    let (wide, last) = ("wide".parse()?, "wide/plate.069999.exr".parse()?);
    assert!(matches!(timed("stat", cap.stat(&last)).await?, Kind::File(file) if file.size == 0));
    assert!(!timed("mirrors", cap.mirrors(&last)).await?.is_empty());
    let count = fs::read_dir(source.join("wide"))?.count();
    for label in ["list wide", "list wide again"] {
        let listed = timed(label, cap.list(&wide)).await?;
        assert!(matches!(listed, Listed::Folder { entries, .. } if entries.len() == count));
    }
    for label in ["walk", "walk again"] {
        assert_eq!(timed(label, cap.walk(None)).await?.files.len() as u64, files);
    }
    Ok(())
}
