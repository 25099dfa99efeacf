//! One connection of the load, and its leaf.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use countdown_content::{FileEntry, object_path, verify_read};
use countdown_model::limits::OPERATION_BYTES;
use countdown_model::read::{FromPeer, Operation, ToPeer};
use countdown_model::{CapId, Hash, Refusal, SharePath};
use countdown_wire::{Connection, decode};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep_until;

use super::eviction;
use crate::bench::{Span, Tally, typical_length};

const ALIGNMENT: u32 = 4096;
const BURST: u32 = 4;

/// When a connection reads, and how much.
#[derive(Clone, Copy)]
pub enum Load {
    /// Keeps `depth` reads in flight.
    Saturate { sizes: Sizes, depth: usize },
    /// Sends unaligned reads of mixed sizes, `rate` a second, whether or not they are answered.
    Bursts { rate: f64 },
}

#[derive(Clone, Copy)]
pub enum Sizes {
    Aligned(u32),
    Unaligned(u32),
    Typical,
}

/// Of the reads in the tally.
#[derive(Default)]
pub struct Totals {
    pub useful_bytes: u64,
    pub reply_bytes: u64,
    /// Those for which a mirror had to fetch.
    pub fetched: u64,
    /// Further reads, which a mirror left to a full copy.
    pub left: u64,
}

impl Load {
    /// With no `depth`, as many reads are in flight as h2load keeps.
    pub fn saturating(sizes: Sizes, depth: Option<u8>) -> Self {
        let usual = match sizes {
            Sizes::Aligned(..=4096) | Sizes::Unaligned(..=4096) => 32,
            Sizes::Aligned(..=65536) | Sizes::Unaligned(..=65536) | Sizes::Typical => 8,
            _ => 2,
        };
        Self::Saturate { sizes, depth: depth.unwrap_or(usual).into() }
    }
}

impl Sizes {
    /// An offset and a length.
    fn draw(self, random: &mut SmallRng) -> (u32, u32) {
        let (length, step) = match self {
            Self::Aligned(length) => (length, ALIGNMENT),
            Self::Unaligned(length) => (length, 1),
            Self::Typical => (typical_length(random), 1),
        };
        (random.random_range(0..=(FILE_BYTES - length) / step) * step, length)
    }
}

impl Totals {
    pub fn absorb(&mut self, other: &Self) {
        self.useful_bytes += other.useful_bytes;
        self.reply_bytes += other.reply_bytes;
        self.fetched += other.fetched;
        self.left += other.left;
    }
}

pub struct Reader {
    pub served: u64,
    /// Then a read may be left to a full copy.
    pub is_at_mirror: bool,
    sent: u64,
    pub(in crate::bench) tally: Tally,
    pub totals: Totals,
    connection: Connection,
    cap: CapId,
    root: Hash,
    paths: Arc<[SharePath]>,
    /// The peer's objects, if each range is to leave the page cache once it has been read.
    cold: Option<PathBuf>,
    /// As a client does, it asks for the proof of a file's hash only until it has checked one.
    entries: Vec<Option<FileEntry>>,
    in_flight: BTreeMap<u64, Asked>,
    random: SmallRng,
}

struct Asked {
    file: usize,
    offset: u64,
    length: u32,
    known_entry: bool,
    at: Instant,
}

impl Reader {
    pub fn new(
        connection: Connection,
        cap: CapId,
        root: Hash,
        paths: Arc<[SharePath]>,
        cold: Option<PathBuf>,
    ) -> Self {
        Self {
            served: 0,
            is_at_mirror: false,
            sent: 0,
            tally: Tally::new(),
            totals: Totals::default(),
            connection,
            cap,
            root,
            entries: vec![None; paths.len()],
            paths,
            cold,
            in_flight: BTreeMap::new(),
            random: SmallRng::seed_from_u64(rand::random()),
        }
    }

    /// Reads until the end of `span`, and then takes the last answers.
    pub(super) async fn work(mut self, load: Load, span: Span) -> Result<Self> {
        match load {
            Load::Saturate { sizes, depth } => self.saturate(sizes, depth, span).await?,
            Load::Bursts { rate } => self.burst(rate, span).await?,
        }
        while !self.in_flight.is_empty() {
            self.receive(span).await?;
        }
        Ok(self)
    }

    /// Fills a mirror's cache. None of it is tallied.
    pub async fn read_every_file(&mut self) -> Result<()> {
        let now = Instant::now();
        for file in 0..self.paths.len() {
            for offset in (0..FILE_BYTES).step_by(OPERATION_BYTES as usize) {
                self.ask(file, offset, OPERATION_BYTES, now)?;
            }
            self.connection.writer.flush().await?;
            while !self.in_flight.is_empty() {
                self.receive(Span { from: now, until: now }).await?;
            }
        }
        Ok(())
    }

    async fn saturate(&mut self, sizes: Sizes, depth: usize, span: Span) -> Result<()> {
        while let now = Instant::now()
            && now < span.until
        {
            while self.in_flight.len() < depth {
                let file = self.random.random_range(0..self.paths.len());
                let (offset, length) = sizes.draw(&mut self.random);
                self.ask(file, offset, length, now)?;
            }
            self.connection.writer.flush().await?;
            self.receive(span).await?;
        }
        Ok(())
    }

    async fn burst(&mut self, rate: f64, span: Span) -> Result<()> {
        let mut due = Instant::now();
        loop {
            let gap = -(1.0 - self.random.random::<f64>()).ln() * f64::from(BURST) / rate;
            due += Duration::from_secs_f64(gap);
            if due >= span.until {
                return Ok(());
            }
            loop {
                tokio::select! {
                    biased;
                    () = sleep_until(due.into()) => break,
                    received = self.receive(span) => received?,
                }
            }
            // Close to Zipf's law with an exponent of 1.
            let file = (self.paths.len() as f64).powf(self.random.random()) as usize - 1;
            for _ in 0..BURST {
                let (offset, length) = Sizes::Typical.draw(&mut self.random);
                self.ask(file, offset, length, due)?;
            }
            self.connection.writer.flush().await?;
        }
    }

    fn ask(&mut self, file: usize, offset: u32, length: u32, at: Instant) -> Result<()> {
        let (offset, known_entry) = (u64::from(offset), self.entries[file].is_some());
        let operation =
            Operation::Read { path: self.paths[file].clone(), offset, length, known_entry };
        self.sent += 1;
        self.in_flight.insert(self.sent, Asked { file, offset, length, known_entry, at });
        let request = ToPeer::Request { id: self.sent, cap: self.cap, operation };
        Ok(self.connection.writer.push(&request)?)
    }

    /// Checks the next answer, and all that came with it. Cancel-safe.
    async fn receive(&mut self, span: Span) -> Result<()> {
        let mut frame = Some(self.connection.reader.frame().await?);
        while let Some(answer) = frame {
            self.check(&answer, span)?;
            frame = self.connection.reader.buffered()?;
        }
        Ok(())
    }

    fn check(&mut self, frame: &Bytes, span: Span) -> Result<()> {
        let (id, fetched, body) = match decode(frame)? {
            (FromPeer::Served { id, .. }, body) => (id, false, body),
            (FromPeer::Fetched { id, .. }, body) => (id, true, body),
            (FromPeer::Refused { id, refusal: Refusal::NotHere }, _) if self.is_at_mirror => {
                self.in_flight.remove(&id).context("a refusal matches no request")?;
                self.totals.left += u64::from(span.contains(Instant::now()));
                return Ok(());
            }
            (other, _) => bail!("a read was not served: {other:?}"),
        };
        let Asked { file, offset, length, known_entry, at } =
            self.in_flight.remove(&id).context("an answer matches no request")?;
        let (path, entry) = (&self.paths[file], &mut self.entries[file]);
        let known = entry.as_ref().filter(|_| known_entry);
        let verified = verify_read(self.root, path, offset, length, known, frame.slice_ref(body))?;
        ensure!(verified.bytes.len() == length as usize, "a read came back short");
        *entry = Some(verified.entry);
        if let Some(folder) = &self.cold {
            eviction::evict(
                &folder.join(object_path(verified.entry.hash).as_str()),
                offset,
                length,
            )?;
        }
        self.served += 1;
        let now = Instant::now();
        if span.contains(now) {
            self.tally.record(now - at);
            self.totals.useful_bytes += u64::from(length);
            self.totals.reply_bytes += frame.len() as u64;
            self.totals.fetched += u64::from(fetched);
        }
        Ok(())
    }
}

pub(crate) const FILE_BYTES: u32 = 2 << 20;
