//! Tells from what was read which blocks will be wanted next. Pure.
//!
//! | What was seen | What is expected |
//! |---|---|
//! | Three blocks in a row | One more block for each that is read |
//! | A request starts where another ended | The same reader goes on |
//! | The folder's files are being read whole | All of a file that is begun |
//! | That file follows one that was begun, by its number or in a listing | The files after it too |
//!
//! A block past a file's end would cost a unit too, so an unknown frame's other blocks wait for its
//! first, whose reply proves the size. That one goes a window early, to be back when they are due.

use std::ops::Range;

use countdown_model::SharePath;
use countdown_model::limits::WINDOW;
use countdown_scheduler::InFlight;

use super::parts::{self, LONG_BYTES};
use crate::cache::{Lru, lru, trim};
use crate::{BLOCK_BYTES, Depth};

/// Read-ahead starts once this many blocks were read in a row, so that a probe pays for none.
const RUN_BEFORE_READ_AHEAD: u64 = 3;
/// Each block of the files that were read in a row lets this many of the next files be guessed.
const TRAIL_GROWTH: u64 = 4;
/// How many files of a folder may be begun and left, before none is expected to be read whole.
const MAX_TRUST: u8 = 4;
/// A run has broken off once others have entered this many blocks since its last read.
const STEPS_OF_A_BREAK: u64 = 64;
/// The most readers, folders and sequences that are followed.
const MAX_FOLLOWED: usize = 1_024;

/// What is known of a version's names without asking a peer.
pub(super) trait Names {
    fn size_of(&self, path: &SharePath) -> Size;

    /// The first file with any bytes that comes after `path`, if its folder was listed.
    fn listed_after(&self, path: &SharePath) -> Option<(SharePath, u64)>;
}

pub(super) enum Size {
    Bytes(u64),
    Unknown,
    NoFile,
}

/// One read, within one block.
pub(super) struct Read<'a> {
    pub path: &'a SharePath,
    pub size: u64,
    pub range: Range<u64>,
    /// Where the call or the request ends of which it is a piece.
    pub wanted_end: u64,
    pub request: Request,
}

/// What a reader has said of its reads to come.
#[derive(Clone, Copy)]
pub(super) struct Request {
    /// It reads nothing from here on, unless it asks again.
    pub end: u64,
    /// It means to read up to `end`.
    pub is_firm: bool,
}

/// How far readers may be run ahead of.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// For each reader.
    pub depth: Depth,
    /// The bytes for all readers together.
    pub room: u64,
    /// The blocks in files that nobody has opened.
    pub next_blocks: u64,
    /// The guesses that can be paid for at once.
    pub guesses: u64,
    pub units_left: u64,
}

/// The consecutive blocks that one reader has touched.
#[derive(Clone, Default)]
pub(super) struct Run {
    /// 0 until the first read.
    id: u64,
    /// The step that was next at its latest read.
    touched: u64,
    first: u64,
    length: u64,
    /// All that was asked for in them.
    bytes: u64,
    /// The [`parts::evidence`] of the calls or requests that asked for it.
    evidence: u64,
    /// Where the latest piece ended, and where the furthest call or request does.
    end: u64,
    wanted_end: u64,
    /// See [`parts::is_stream`]. A run from a file's first block needs only to pass its header.
    pub is_stream: bool,
    spans_requests: bool,
    expects_whole_file: bool,
    trail: Option<Trail>,
    /// Blocks to pass before the next forecast. Guesses then go out together, and cost less to make.
    rest: usize,
}

/// The files that were read in a row before a run's own.
#[derive(Clone, Copy)]
struct Trail {
    order: Order,
    blocks: u64,
    /// The run that read the last of them. The next run is the same reader.
    last_run: u64,
}

#[derive(Clone, Copy)]
enum Order {
    Frames,
    Listing,
}

/// What all the readers of one cache have done lately.
pub(super) struct Forecast {
    /// Counts the blocks that runs have entered.
    steps: u64,
    /// The runs that are reading ahead, each with its latest step.
    streams: Lru<u64, u64>,
    /// The runs whose request has ended, by the path and offset at which they would go on.
    paused: Lru<(SharePath, u64), Run>,
    /// For each folder, how many more files are expected to be read whole.
    trust: Lru<SharePath, u8>,
    /// The files that would continue a trail, each with its run's [`Run::rest`].
    expected: Lru<SharePath, (Trail, usize)>,
}

impl Forecast {
    pub fn new() -> Self {
        Self { steps: 0, streams: lru(), paused: lru(), trust: lru(), expected: lru() }
    }

    /// Adds `read` to its reader's `run`, and gives the blocks that should be there or on their way,
    /// nearest first.
    pub fn on_read(
        &mut self,
        run: &mut Run,
        read: &Read,
        limits: Limits,
        names: &impl Names,
    ) -> Vec<(SharePath, u64)> {
        if run.id == 0
            && let Some(paused) = self.paused.pop(&(read.path.clone(), read.range.start))
        {
            *run = Run { spans_requests: true, ..paused };
        }
        let is_a_step = run.touch(&read.range, self.steps + 1);
        let length = read.wanted_end - read.range.start;
        if read.wanted_end > run.wanted_end {
            run.evidence += parts::evidence(length, limits.depth);
            run.wanted_end = read.wanted_end;
        }
        run.is_stream |= parts::is_stream(run.evidence, run.bytes + length, length)
            || (run.first == 0 && run.bytes >= LONG_BYTES);
        self.steps += u64::from(is_a_step);
        let newly_read = run.bytes + 1..=run.bytes + read.range.end - read.range.start;
        run.bytes = *newly_read.end();
        // A reader of headers stops before this.
        let begins = run.first == 0 && newly_read.contains(&LONG_BYTES.min(read.size));
        if begins {
            self.on_begun(run, read.path);
        }
        let mut blocks = Vec::new();
        if (is_a_step || begins) && run.rest > 0 {
            run.rest -= 1;
        } else if is_a_step || begins {
            let bytes = limits.depth.bytes.min(self.fair_share(run, limits.room));
            let depth = Depth { bytes, reads: limits.depth.reads.min(WINDOW as usize) };
            blocks = run.ahead(read, Limits { depth, ..limits }, names);
            run.rest = blocks.len().min(limits.guesses as usize) / 8;
        }
        if !blocks.is_empty() {
            self.streams.put(run.id, self.steps);
        }
        if begins {
            self.expect_files_after(run, read, names);
        }
        if run.first == 0 && newly_read.contains(&read.size) {
            self.on_read_whole(read.path);
            if run.trail.is_none() {
                self.streams.pop(&run.id);
            }
        }
        if read.range.end == read.request.end && read.range.end < read.size {
            self.paused.put((read.path.clone(), read.range.end), run.clone());
            trim(&mut self.paused, MAX_FOLLOWED);
        }
        blocks
    }

    fn on_begun(&mut self, run: &mut Run, path: &SharePath) {
        if let Some(trust @ 1..) = self.trust.get_mut(&path.parent().unwrap_or_default()) {
            (*trust, run.expects_whole_file) = (*trust - 1, true);
        }
        let (trail, rest) = self.expected.pop(path).unzip();
        (run.trail, run.rest) = (trail, rest.unwrap_or(0));
        if let Some(trail) = trail {
            self.streams.pop(&trail.last_run);
        }
    }

    fn on_read_whole(&mut self, path: &SharePath) {
        let trust = self.trust.get_or_insert_mut(path.parent().unwrap_or_default(), || 0);
        *trust = (*trust + 2).min(MAX_TRUST);
        trim(&mut self.trust, MAX_FOLLOWED);
    }

    /// Where both orders name one file, the listing's stands, as it leads past a missing frame.
    fn expect_files_after(&mut self, run: &Run, read: &Read, names: &impl Names) {
        let blocks = run.trail.map_or(0, |it| it.blocks) + read.size.div_ceil(BLOCK_BYTES);
        for order in [Order::Frames, Order::Listing] {
            if let Some((next, _)) = order.after(read.path, names) {
                let trail = Trail { order, blocks: blocks.min(WINDOW), last_run: run.id };
                self.expected.put(next, (trail, run.rest));
            }
        }
        trim(&mut self.expected, MAX_FOLLOWED);
    }

    /// The bytes that `run` may have ahead, so that guesses do not push each other out of the cache.
    /// A stream that breaks off stops counting once others have read a cacheful since its last step.
    fn fair_share(&mut self, run: &Run, room: u64) -> u64 {
        let oldest = self.steps.saturating_sub(2 * room / BLOCK_BYTES);
        while self.streams.peek_lru().is_some_and(|(_, step)| *step < oldest) {
            self.streams.pop_lru();
        }
        let streams = self.streams.len() + usize::from(!self.streams.contains(&run.id));
        room / BLOCK_BYTES / streams as u64 * BLOCK_BYTES
    }
}

impl Run {
    /// Returns whether the block of `range` is new to the run, which starts again as `id` after a seek.
    /// A stream, or a run from a file's start, may skip about in its last two blocks and the next, as
    /// a decoder's threads do. After a break it may not, or it would take each scattered read there for its own.
    fn touch(&mut self, range: &Range<u64>, id: u64) -> bool {
        let (index, next) = (range.start / BLOCK_BYTES, self.first + self.length);
        let is_near = range.start.abs_diff(self.end) <= LONG_BYTES;
        let has_broken_off = id - std::mem::replace(&mut self.touched, id) > STEPS_OF_A_BREAK;
        let may_skip = (self.is_stream || self.first == 0) && !has_broken_off;
        let goes_on = (is_near || may_skip)
            && (self.first.max(next.saturating_sub(2))..=next).contains(&index);
        if self.id == 0 || !goes_on {
            let end = range.end;
            *self = Self { id, touched: id, first: index, length: 1, end, ..Self::default() };
            return true;
        }
        self.end = range.end;
        self.length += u64::from(index == next);
        index == next
    }

    fn ahead(&self, read: &Read, limits: Limits, names: &impl Names) -> Vec<(SharePath, u64)> {
        let Limits { depth, next_blocks, units_left, .. } = limits;
        if !self.is_stream && self.first > 0 {
            return Vec::new();
        }
        let (next, Request { end, is_firm }) = (self.first + self.length, read.request);
        // It grows with the run, so that a reader that stops wastes less than it used.
        let earned = next + (self.length + 1).saturating_sub(RUN_BEFORE_READ_AHEAD);
        let (requested, all) = (end.div_ceil(BLOCK_BYTES), read.size.div_ceil(BLOCK_BYTES));
        // A first request may be for a header, which its reader takes from a socket's buffer.
        let limit = if self.spans_requests { all } else { requested };
        let likely = if self.expects_whole_file { limit } else { earned.min(limit) };
        let until = likely.max(if is_firm { requested } else { 0 });
        let own = (next..until).map(|index| Coming::at(read.path, read.size, index, true));
        let trail = self.trail.filter(|_| self.expects_whole_file && until == all);
        let further = trail.into_iter().flat_map(|trail| trail.blocks_after(read, names));
        // A count may end before its sequence does.
        let within_count = units_left.saturating_sub(all.saturating_sub(next)) / 4;
        let mut coming = own.chain(further.take(next_blocks.min(within_count) as usize));
        let near = one_window(&mut coming, depth).into_iter();
        let far = if all > 1 { one_window(&mut coming, depth) } else { Vec::new() };
        let far = far.into_iter().filter(|it| !it.is_known && it.index == 0);
        near.chain(far).map(|it| (it.path, it.index)).collect()
    }
}

/// A block that a reader is expected to come to.
struct Coming {
    path: SharePath,
    index: u64,
    bytes: u64,
    /// Whether its file's size is known. Otherwise the block may not exist.
    is_known: bool,
}

impl Coming {
    fn at(path: &SharePath, size: u64, index: u64, is_known: bool) -> Self {
        let bytes = (size - index * BLOCK_BYTES).min(BLOCK_BYTES);
        Self { path: path.clone(), index, bytes, is_known }
    }
}

/// Takes as many `blocks` as fill a link of this `depth`.
fn one_window(blocks: &mut impl Iterator<Item = Coming>, depth: Depth) -> Vec<Coming> {
    let mut window = InFlight::default();
    let next = || {
        let block = (depth.bytes > 0 && window.has_room(depth)).then(|| blocks.next())??;
        window.add(block.bytes);
        Some(block)
    };
    std::iter::from_fn(next).collect()
}

impl Trail {
    /// An unknown frame takes as much of a window as the one that is being read.
    fn blocks_after(self, read: &Read, names: &impl Names) -> impl Iterator<Item = Coming> {
        let after = move |(path, _): &(SharePath, Option<u64>)| self.order.after(path, names);
        let (files, likely) =
            (std::iter::successors(self.order.after(read.path, names), after), read.size);
        let blocks = files.flat_map(move |(path, known)| {
            let size = known.unwrap_or(likely);
            (0..size.div_ceil(BLOCK_BYTES))
                .map(move |index| Coming::at(&path, size, index, known.is_some()))
        });
        blocks.take((self.blocks * TRAIL_GROWTH) as usize)
    }
}

impl Order {
    /// The next file, and its size if that is known.
    fn after(self, path: &SharePath, names: &impl Names) -> Option<(SharePath, Option<u64>)> {
        let Self::Frames = self else {
            return names.listed_after(path).map(|(next, size)| (next, Some(size)));
        };
        let next = path.frame_after(1)?;
        match names.size_of(&next) {
            Size::NoFile | Size::Bytes(0) => None,
            Size::Bytes(size) => Some((next, Some(size))),
            Size::Unknown => Some((next, None)),
        }
    }
}
