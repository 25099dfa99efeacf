//! Makes entries durable while the log's own sync is still under way.
//!
//! The log syncs one frame at a time, so an entry that just misses a sync would wait for two. A
//! *preview* is the next frame as far as it is known, written to a small file that has its own sync.
//! Its entries are acknowledged once it and the frame before it are durable. The log still gets them
//! all, and a start adds the longest preview that follows its last frame.
//! See `journal/overlapping-syncs.md`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::format::{self, FRAME_HEADER, Frame, Mark, Record};
use crate::writer::{Change, write_zeros};
use crate::{Disk, DiskFile, Lane};

/// With the log's own, that many syncs are spread over the time of one.
const SYNCS: u32 = Lane::PREVIEWS.len() as u32 + 1;
/// Syncs that follow each other more closely than this save little and cost much.
const CLOSE: Duration = Duration::from_micros(500);
/// A disk that takes one sync at a time gains nothing. It shows by this many slow frames, and then gets
/// no previews for so many.
const STRIKES: u32 = 8;
const RESTING_FRAMES: u32 = 1_024;

/// When previews are written, and to which file. It does no I/O.
#[derive(Default)]
pub(crate) struct Previews {
    tracks: [Track; Lane::PREVIEWS.len()],
    /// The frame that the log is syncing, if a preview may follow it.
    leading: Option<Leading>,
    /// The newest preview that is durable, and not acknowledged.
    durable: Option<Preview>,
    disk: Merit,
}

#[derive(Default)]
struct Track {
    /// It is away while a job has it.
    file: Option<Arc<dyn DiskFile>>,
    /// The sequence of the frame that its last preview followed.
    followed: u64,
}

struct Leading {
    salt: u64,
    mark: Mark,
    /// When it, or its latest preview, began.
    last_began: Instant,
    /// The last call that it or a preview covers.
    covered: u64,
    /// A job is waiting to write the next preview.
    is_awaited: bool,
    has_previews: bool,
}

/// A preview, and the last call that it covers.
#[derive(Clone, Copy)]
pub(crate) struct Preview {
    pub previous: Mark,
    pub mark: Mark,
    pub through: u64,
}

/// A track, on its way to write the next preview after the frame `follows`.
pub(crate) struct Turn {
    pub track: usize,
    pub file: Arc<dyn DiskFile>,
    pub wait: Duration,
    follows: Mark,
}

/// Whether the disk really does several syncs at once.
#[derive(Default)]
struct Merit {
    /// What a frame takes with no preview beside it.
    alone: Duration,
    strikes: u32,
    resting: u32,
    had_previews: bool,
}

impl Previews {
    /// The log begins to sync the frame `mark`, which covers the calls up to `through`.
    pub fn on_frame(&mut self, salt: u64, mark: Mark, through: u64, now: Instant) {
        let (last_began, covered, is_awaited, has_previews) = (now, through, false, false);
        let leading = Leading { salt, mark, last_began, covered, is_awaited, has_previews };
        self.leading = self.disk.gains().then_some(leading);
    }

    pub fn on_frame_synced(&mut self, took: Duration) {
        self.disk.on_synced(took, self.leading.take().is_some_and(|it| it.has_previews));
    }

    /// The track that is to write the next preview, if the calls up to `through` need one.
    pub fn next_turn(&mut self, through: u64, now: Instant) -> Option<Turn> {
        let leading = self.leading.as_mut().filter(|it| !it.is_awaited && it.covered < through)?;
        let is_free = |it: &Track| it.file.is_some() && it.followed != leading.mark.sequence;
        let track = self.tracks.iter().position(is_free)?;
        leading.is_awaited = true;
        let due = leading.last_began + (self.disk.alone / SYNCS).max(CLOSE);
        let (file, wait) = (self.tracks[track].file.take()?, due.saturating_duration_since(now));
        Some(Turn { track, file, wait, follows: leading.mark })
    }

    /// Begins the turn's preview, unless the log has gone on meanwhile. Gives the salt and the frame to follow.
    pub fn begin(&mut self, turn: &Turn, through: u64, now: Instant) -> Option<(u64, Mark)> {
        let leading = self.leading.as_mut().filter(|it| it.mark == turn.follows)?;
        (leading.last_began, leading.covered) = (now, through);
        (leading.is_awaited, leading.has_previews) = (false, true);
        self.tracks[turn.track].followed = leading.mark.sequence;
        Some((leading.salt, leading.mark))
    }

    /// A track is free, and may have made a preview durable.
    pub fn on_free(&mut self, track: usize, file: Arc<dyn DiskFile>, made: Option<Preview>) {
        self.tracks[track].file = Some(file);
        self.durable = self.durable.into_iter().chain(made).max_by_key(|it| it.through);
    }

    /// The newest durable preview, if it covers a call after `acknowledged`.
    pub fn durable_beyond(&self, acknowledged: u64) -> Option<Preview> {
        self.durable.filter(|it| it.through > acknowledged)
    }
}

impl Merit {
    fn gains(&self) -> bool {
        self.resting == 0 && !self.alone.is_zero()
    }

    /// A frame may also queue behind the previews that followed the one before it.
    fn on_synced(&mut self, took: Duration, has_previews: bool) {
        let is_alone = !(std::mem::replace(&mut self.had_previews, has_previews) || has_previews);
        self.resting = self.resting.saturating_sub(1);
        if is_alone {
            self.alone = if self.alone.is_zero() { took } else { (7 * self.alone + took) / 8 };
        } else if took < self.alone * 3 / 2 {
            self.strikes = self.strikes.saturating_sub(1);
        } else if self.strikes < STRIKES {
            self.strikes += 1;
        } else {
            (self.strikes, self.resting) = (0, RESTING_FRAMES);
        }
    }
}

/// Makes a track's file. It has two places, as a preview is needed until the frame that it foresaw is
/// durable, and by then that frame has previews after it.
pub(crate) fn prepare(disk: &dyn Disk, track: usize) -> io::Result<Arc<dyn DiskFile>> {
    let file = disk.create(&format::preview_name(track))?;
    write_zeros(&*file, 0..2 * disk.sizes().preview as u64)?;
    file.sync()?;
    disk.sync_folder()?;
    Ok(file)
}

/// The records of a preview, after room for its header. `None` unless all are entries, and fit in `most`.
pub(crate) fn encode(changes: &[Change], most: usize) -> Option<Vec<u8>> {
    let mut frame = vec![0; FRAME_HEADER];
    for change in changes {
        let Change::Entry { index, bytes, .. } = change else { return None };
        postcard::to_io(&Record::Entry { index: *index, length: bytes.len() }, &mut frame).ok()?;
        if frame.len() + bytes.len() > most {
            return None;
        }
        frame.extend_from_slice(bytes);
    }
    Some(frame)
}

/// Makes a preview durable, and returns its mark.
pub(crate) fn write(
    file: &dyn DiskFile,
    place_bytes: usize,
    (salt, previous): (u64, Mark),
    mut frame: Vec<u8>,
) -> io::Result<Mark> {
    let mark = format::seal_frame(&mut frame, salt, previous)?;
    file.write_at(previous.sequence % 2 * place_bytes as u64, &frame)?;
    file.sync()?;
    Ok(mark)
}

/// The bytes of every whole preview in a folder.
pub(crate) fn read_all(disk: &dyn Disk, names: &[String]) -> io::Result<Vec<Vec<u8>>> {
    let mut found = Vec::new();
    for name in names.iter().filter(|name| format::is_preview(name)) {
        let file = disk.open(name)?;
        let bytes = file.read_all()?;
        for place in [&bytes[..], &bytes[bytes.len() / 2..]] {
            let length = Frame::parse(place).map(|frame| FRAME_HEADER + frame.records.len());
            found.extend(length.map(|length| place[..length].to_vec()));
        }
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// How many of 10,000 frames get previews, if one takes 10 ms alone and `beside` them otherwise.
    fn frames_with_previews(beside: impl Fn(u32) -> Duration) -> usize {
        let mut merit = Merit::default();
        let has_previews = |frame: &u32| {
            let gains = merit.gains();
            merit.on_synced(if gains { beside(*frame) } else { 10 * MS }, gains);
            gains
        };
        (0..10_000).filter(has_previews).count()
    }

    #[test]
    fn a_disk_that_takes_one_sync_at_a_time_seldom_gets_previews_and_a_jittery_one_keeps_them() {
        assert!(frames_with_previews(|_| 20 * MS) < 100);
        assert!(frames_with_previews(|it| if it % 5 < 2 { 40 * MS } else { 11 * MS }) > 9_990);
    }
}
