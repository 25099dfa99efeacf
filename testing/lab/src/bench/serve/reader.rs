//! One connection of the load, and its leaf.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use countdown_content::{FileEntry, verify_read};
use countdown_model::read::{FromPeer, Operation, ToPeer};
use countdown_model::{CapId, Hash, SharePath};
use countdown_wire::{Connection, decode};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep_until;

use super::{FILE_BYTES, eviction};
use crate::bench::{Span, Tally, typical_length};

const ALIGNMENT: u32 = 4096;
const BURST: u32 = 4;

/// When a connection reads, and how much.
#[derive(Clone, Copy)]
pub enum Load {
    /// Keeps `depth` aligned reads in flight.
    Saturate { size: u32, depth: usize },
    /// Sends unaligned reads of mixed sizes, `rate` a second, whether or not they are answered.
    Bursts { rate: f64 },
}

impl Load {
    /// As many reads in flight as h2load keeps.
    pub fn pipelined(size: u32) -> Self {
        let depth = match size {
            ..=4096 => 32,
            4097..=65536 => 8,
            _ => 2,
        };
        Self::Saturate { size, depth }
    }
}

pub struct Reader {
    pub sent: u64,
    pub(in crate::bench) tally: Tally,
    connection: Connection,
    cap: CapId,
    root: Hash,
    paths: Arc<[SharePath]>,
    /// The shared folder, if each range is to leave the page cache once it has been read.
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
            sent: 0,
            tally: Tally::new(),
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
            Load::Saturate { size, depth } => self.saturate(size, depth, span).await?,
            Load::Bursts { rate } => self.burst(rate, span).await?,
        }
        while !self.in_flight.is_empty() {
            self.receive(span).await?;
        }
        Ok(self)
    }

    async fn saturate(&mut self, size: u32, depth: usize, span: Span) -> Result<()> {
        while let now = Instant::now()
            && now < span.until
        {
            while self.in_flight.len() < depth {
                let file = self.random.random_range(0..self.paths.len());
                let block = self.random.random_range(0..=(FILE_BYTES - size) / ALIGNMENT);
                self.ask(file, block * ALIGNMENT, size, now)?;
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
                let length = typical_length(&mut self.random);
                let offset = self.random.random_range(0..=FILE_BYTES - length);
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
        let (FromPeer::Served { id }, body) = decode(frame)? else {
            bail!("a read was not served: {:?}", decode::<FromPeer>(frame)?.0);
        };
        let Asked { file, offset, length, known_entry, at } =
            self.in_flight.remove(&id).context("an answer matches no request")?;
        let (path, entry) = (&self.paths[file], &mut self.entries[file]);
        let known = entry.as_ref().filter(|_| known_entry);
        let verified = verify_read(self.root, path, offset, length, known, frame.slice_ref(body))?;
        ensure!(verified.bytes.len() == length as usize, "a read came back short");
        *entry = Some(verified.entry);
        if let Some(folder) = &self.cold {
            eviction::evict(&folder.join(path.as_str()), offset, length)?;
        }
        let now = Instant::now();
        if span.contains(now) {
            self.tally.record(now - at);
        }
        Ok(())
    }
}
