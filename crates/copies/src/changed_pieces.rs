//! Takes from a file's earlier take the pieces that have not changed, for `get` and mirrors alike.
//! [`PieceSearch`] decides which those are.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use countdown_content::{
    FEWEST_PIECES, PieceHash, PieceSearch, Probe, ProvenRuns, map_on_all_cores,
};
use countdown_model::Refusal;
use futures::future::join_all;
use tokio::sync::oneshot;

use super::Progress;
use super::disk::blocking;
use super::partial::Partial;
use super::transfer::{MAX_UNSYNCED_BYTES, Transfer};
use crate::{BLOCK_BYTES, Remote};

/// The pieces that are read, hashed or copied side by side.
const AT_ONCE: usize = MAX_UNSYNCED_BYTES / BLOCK_BYTES as usize;

/// Fills in some of the missing `blocks` of `file`, and returns the others. A read that fails only ends
/// the search: the download meets that failure again, and deals with it.
pub(super) async fn reuse(
    transfer: &mut Transfer<impl Remote, impl FnMut(&Progress)>,
    file: &Arc<Partial>,
    blocks: Vec<u64>,
) -> Result<Vec<u64>, Refusal> {
    if blocks.len() < FEWEST_PIECES {
        return Ok(blocks);
    }
    let new = file.clone();
    let Some(earlier) = blocking(move || Ok(EarlierTake::open(new))).await? else {
        return Ok(blocks);
    };
    let common = &blocks[..blocks.partition_point(|it| *it < earlier.pieces())];
    if common.len() < FEWEST_PIECES {
        return Ok(blocks);
    }
    let mut search = PieceSearch::new(blocks.iter().copied());
    // A new render has nothing in common with the last, so two samples decide whether to hash that.
    for first in [1, 3].map(|quarter| Probe::first(common[common.len() * quarter / 4])) {
        let Some((_, proven)) = read_all(transfer, file, &mut search, vec![first]).await.pop()
        else {
            break;
        };
        let (samples, take) = (Vec::from_iter(proven.pieces()), earlier.clone());
        if blocking(move || Ok(samples.iter().any(|it| take.read(it.0).0 == it.1))).await? {
            search_and_copy(transfer, &earlier, &mut search, (first, proven)).await?;
            break;
        }
    }
    Ok(search.missing.into_iter().collect())
}

async fn search_and_copy(
    transfer: &mut Transfer<impl Remote, impl FnMut(&Progress)>,
    earlier: &Arc<EarlierTake>,
    search: &mut PieceSearch,
    first: (Probe, ProvenRuns),
) -> Result<(), Refusal> {
    for pieces in Vec::from_iter(0..earlier.pieces()).chunks(AT_ONCE) {
        let (pieces, take) = (pieces.to_vec(), earlier.clone());
        search
            .earlier
            .extend(blocking(move || Ok(map_on_all_cores(pieces, |it| take.read(it).0))).await?);
        transfer.on_fetched(0);
    }
    let (mut same, mut proofs, mut asked) = (Vec::new(), vec![first], 1);
    loop {
        let has_failed = proofs.len() < asked;
        same.extend(proofs.into_iter().flat_map(|(probe, proven)| search.learn(probe, proven)));
        let probes = Vec::from_iter(std::iter::from_fn(|| search.next_probe()).take(AT_ONCE));
        if has_failed || probes.is_empty() {
            break;
        }
        asked = probes.len();
        proofs = read_all(transfer, &earlier.new, search, probes).await;
    }
    same.sort_unstable();
    for pieces in same.chunks(AT_ONCE) {
        let pieces = Vec::from_iter(pieces.iter().map(|it| (*it, search.earlier[*it as usize])));
        let take = earlier.clone();
        search.missing.extend(blocking(move || take.copy(pieces)).await?);
        transfer.on_fetched(0);
    }
    Ok(())
}

/// Makes the reads side by side, and returns those that succeeded. A whole piece is stored.
async fn read_all(
    transfer: &mut Transfer<impl Remote, impl FnMut(&Progress)>,
    file: &Arc<Partial>,
    search: &mut PieceSearch,
    probes: Vec<Probe>,
) -> Vec<(Probe, ProvenRuns)> {
    let start = |probe: Probe| {
        let ((proof, proven), file) = (oneshot::channel(), file.clone());
        transfer.spawn(move |version| async move {
            let Ok((runs, body)) = version.probe(file.source(), file.entry, probe).await else {
                return Ok(());
            };
            if probe.is_whole {
                let length = file.block_length(probe.piece) as usize;
                blocking(move || file.store(probe.piece, &body[..length])).await?;
            }
            proof.send((probe, runs)).ok();
            Ok(())
        });
        proven
    };
    let proofs =
        Vec::from_iter(join_all(probes.into_iter().map(start)).await.into_iter().flatten());
    for (probe, _) in proofs.iter().filter(|(probe, _)| probe.is_whole) {
        search.missing.remove(&probe.piece);
        transfer.on_fetched(file.block_length(probe.piece));
    }
    proofs
}

/// It may be a file of the user's, which can change or fail at any time. That only costs units.
struct EarlierTake {
    file: File,
    /// As far as it can have anything in common with `new`.
    size: u64,
    new: Arc<Partial>,
}

impl EarlierTake {
    fn open(new: Arc<Partial>) -> Option<Arc<Self>> {
        let file = new.earlier_take()?;
        let size = file.metadata().ok().filter(|it| it.is_file())?.len().min(new.entry.size);
        Some(Arc::new(Self { file, size, new }))
    }

    fn pieces(&self) -> u64 {
        self.size.div_ceil(BLOCK_BYTES)
    }

    /// A piece that cannot be read has a hash that matches none.
    fn read(&self, piece: u64) -> (PieceHash, Vec<u8>) {
        let mut bytes = vec![0; (self.size - piece * BLOCK_BYTES).min(BLOCK_BYTES) as usize];
        let read = self.file.read_exact_at(&mut bytes, piece * BLOCK_BYTES);
        (read.map(|()| PieceHash::of(piece, &bytes)).unwrap_or_default(), bytes)
    }

    /// Copies the `pieces` that still have their hashes, and returns the others.
    fn copy(&self, pieces: Vec<(u64, PieceHash)>) -> Result<Vec<u64>, Refusal> {
        let copy = |(piece, wanted)| match self.read(piece) {
            (hash, bytes) if hash == wanted => self.new.store(piece, &bytes).map(|_| None),
            _ => Ok(Some(piece)),
        };
        let changed =
            map_on_all_cores(pieces, copy).into_iter().filter_map(Result::transpose).collect();
        self.new.sync(usize::MAX).and(changed)
    }
}
