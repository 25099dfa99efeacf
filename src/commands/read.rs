//! `ls` and `cat`.

use std::collections::HashSet;
use std::io::{self, IsTerminal};

use anyhow::Result;
use countdown_client::{Described, Entry, Kind, Listed};
use countdown_model::{SharePath, escape};
use futures::TryStreamExt;
use indicatif::HumanBytes;
use tokio::task::block_in_place;

use crate::context::Context;
use crate::outlet::{Stream, Unwritten};
use crate::output::table;
use crate::sequences::{Row, fold};

#[derive(clap::Args)]
pub struct Ls {
    /// The capability, or a share's name
    cap: String,
    /// A folder or a file [default: the top folder]
    path: Option<SharePath>,
    /// Fold frame sequences and show their gaps [default on a terminal]
    #[arg(long, group = "form")]
    fold: bool,
    /// One name to a line [default in a pipe]
    #[arg(long, short = '1', group = "form")]
    plain: bool,
    /// One entry to a line, with its BLAKE3 hash and size
    #[arg(long, short, group = "form")]
    long: bool,
}

#[derive(clap::Args)]
pub struct Cat {
    /// The capability, or a share's name
    cap: String,
    /// The file
    path: SharePath,
    /// The first byte
    #[arg(long, value_name = "N", default_value_t = 0)]
    offset: u64,
    /// Most bytes [default: to the end]
    #[arg(long, value_name = "N")]
    length: Option<u64>,
}

impl Ls {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, path) = (context.client()?, self.path.unwrap_or_default());
        let capability = context.naming(&client).reader_at(&self.cap, &path).await?;
        let entries = match capability.list_through_links(&path).await? {
            Listed::Folder { entries, .. } => entries,
            other => [Entry {
                name: path.name().into(),
                spelling: None,
                kind: other.kind(),
                digest: None,
            }]
            .into(),
        };
        let lines = if self.long {
            table(&[], entries.iter().map(long_row))
        } else if self.fold || (!self.plain && io::stdout().is_terminal()) {
            folded(&entries)
        } else {
            entries.iter().map(name).collect()
        };
        context.out.lines(&entries.iter().map(described).collect::<Vec<_>>(), lines)
    }
}

impl Cat {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        let capability = context.naming(&client).reader_at(&self.cap, &self.path).await?;
        let mut pieces = capability.stream(self.path, self.offset, self.length.unwrap_or(u64::MAX));
        while let Some(piece) = pieces.try_next().await? {
            block_in_place(|| Stream::Results.write_now(&piece)).map_err(Unwritten)?;
        }
        Ok(())
    }
}

fn described(entry: &Entry) -> Described<'_> {
    Described::new(entry.spelled(), &entry.kind)
}

fn name(entry: &Entry) -> String {
    format!("{}{}", escape(entry.spelled()), if entry.kind.is_folder() { "/" } else { "" })
}

fn name_and_target(entry: &Entry) -> String {
    match &entry.kind {
        Kind::Link(link) => format!("{} -> {}", name(entry), escape(link.target())),
        _ => name(entry),
    }
}

fn long_row(entry: &Entry) -> Vec<String> {
    match entry.kind.file() {
        Some(file) => vec![file.hash.to_string(), file.size.to_string(), name(entry)],
        None => vec!["-".into(), "-".into(), name_and_target(entry)],
    }
}

fn folded(entries: &[Entry]) -> Vec<String> {
    // A link that is named like the frames of a sequence is a held frame, and no gap.
    let bare = |entry: &Entry| entry.name.replace(|c: char| c.is_ascii_digit(), "");
    let sequences: HashSet<_> =
        entries.iter().filter(|it| it.kind.file().is_some()).map(bare).collect();
    let (files, folders): (Vec<_>, Vec<_>) = entries.iter().partition(|entry| match entry.kind {
        Kind::Link(_) => bare(entry) != entry.name && sequences.contains(&bare(entry)),
        _ => !entry.kind.is_folder(),
    });
    let files =
        files.into_iter().map(|it| (it.spelled(), it.kind.file().map_or(0, |file| file.size)));
    let files = fold(files).into_iter().map(|row| match row {
        Row::File { name, bytes } => vec![escape(name).into(), HumanBytes(bytes).to_string()],
        Row::Sequence(sequence) => {
            let remark = sequence.remark("missing");
            vec![sequence.to_string(), HumanBytes(sequence.bytes).to_string(), remark]
        }
    });
    table(&[], folders.into_iter().map(|it| vec![name_and_target(it)]).chain(files))
}
