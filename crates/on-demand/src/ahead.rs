//! Fetching what a leaf is likely to read next, as far as it has earned that.

use std::ops::Range;
use std::sync::Arc;

use countdown_content::{Listing, PIECE_BYTES};
use countdown_model::{Hash, Refusal, ShareId, SharePath};
use futures::future::join_all;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::sync::Semaphore;

use crate::fetches::{Fetches, Part, Subject};
use crate::habits::{Guess, REGION_PIECES};
use crate::readers::Reader;

/// The most pieces on their way that no read waits for. More would queue ahead of those that reads do
/// wait for.
const PIECES_AT_ONCE: usize = 2 * REGION_PIECES as usize;
const NEXT_FILES: usize = 4;
/// The most names of files that are remembered, in all folders together.
const NAMES: u64 = 200_000;

type Folder = (ShareId, Hash, SharePath);
/// Paths in order, with their sizes in pieces.
type Files = Arc<[(SharePath, u64)]>;

pub struct Ahead {
    fetches: Arc<Fetches>,
    room: Semaphore,
    folders: Cache<Folder, Files, ByNames>,
}

#[derive(Clone)]
struct ByNames;

impl Weighter<Folder, Files> for ByNames {
    fn weight(&self, _: &Folder, files: &Files) -> u64 {
        1 + files.len() as u64
    }
}

impl Ahead {
    pub fn new(fetches: Arc<Fetches>) -> Arc<Self> {
        let folders = Cache::with_weighter(4_096, NAMES, ByNames);
        Arc::new(Self { fetches, room: Semaphore::new(PIECES_AT_ONCE), folders })
    }

    /// Acts on a guess in the background, unless fetches are slow. Only files that `is_wanted` accepts
    /// are fetched.
    pub fn start(
        self: &Arc<Self>,
        guess: Guess,
        subject: Subject,
        reader: Arc<Reader>,
        is_wanted: impl Fn(&SharePath) -> bool + Send + Sync + 'static,
    ) {
        let turn = reader.turn_to_guess().filter(|_| !self.fetches.are_slow());
        let (ahead, Some(turn)) = (self.clone(), turn) else { return };
        tokio::spawn(async move {
            let (ahead, reader, depth) = (&*ahead, &*reader, guess.of_next_files);
            let next_files = async {
                let files = if depth > 0 {
                    ahead.files_beside(&subject, reader).await.ok()?
                } else {
                    None?
                };
                let (before, after) =
                    files.split_at(files.partition_point(|it| it.0 <= subject.path));
                let next = after.iter().chain(before).take(NEXT_FILES);
                let fetch = async |(path, pieces): &(SharePath, u64)| {
                    let subject = Subject { path: path.clone(), ..subject.clone() };
                    ahead.fetch(&subject, 0..depth.min(*pieces), reader).await
                };
                let wanted =
                    Vec::from_iter(next.filter(|it| it.0 != subject.path && is_wanted(&it.0)));
                let mut all = Vec::new();
                wanted.into_iter().for_each(|file| all.push(fetch(file)));
                Some(join_all(all).await)
            };
            let _ = tokio::join!(ahead.fetch(&subject, guess.pieces, reader), next_files);
            drop(turn);
        });
    }

    /// Region by region, since only the first reply may tell where the file ends.
    async fn fetch(
        &self,
        subject: &Subject,
        pieces: Range<u64>,
        reader: &Reader,
    ) -> Result<(), Refusal> {
        for start in pieces.clone().step_by(REGION_PIECES as usize) {
            let region = Part::Pieces(start..pieces.end.min(start + REGION_PIECES));
            let lacking = self.fetches.unasked(subject, &region);
            if lacking > 0 {
                let _room = self.room.acquire_many(lacking as u32).await;
                if self.fetches.are_slow() || !reader.pays_for(lacking) {
                    return Ok(());
                }
                self.fetches.ahead(subject, &region).await?;
            } else if self.fetches.cache.entry(subject.version, &subject.path).is_none() {
                self.fetches.ahead(subject, &region).await?;
            }
        }
        Ok(())
    }

    /// The files on the first page of the subject's folder.
    async fn files_beside(&self, subject: &Subject, reader: &Reader) -> Result<Files, Refusal> {
        let path = subject.path.parent().ok_or(Refusal::NotHere)?;
        let (folder, cache) =
            ((subject.version.0, subject.version.1, path.clone()), &self.fetches.cache);
        if let Some(files) = self.folders.get(&folder) {
            return Ok(files);
        }
        if !reader.pays_for(REGION_PIECES) {
            return Err(Refusal::NotHere);
        }
        let mut files = Vec::new();
        // A folder that cannot be listed is not tried again either.
        if self
            .fetches
            .ahead(&Subject { path: path.clone(), ..subject.clone() }, &Part::Page(0))
            .await
            .is_ok()
            && let Some(Listing::Page { entries, .. }) = cache.first_page(subject.version, &path)
        {
            let file = |it: &countdown_content::Entry| {
                Some((path.join(&it.name).ok()?, it.kind.file()?.size.div_ceil(PIECE_BYTES)))
            };
            files.extend(entries.iter().filter_map(file));
        }
        let files = Files::from(files);
        self.folders.insert(folder, files.clone());
        Ok(files)
    }
}
