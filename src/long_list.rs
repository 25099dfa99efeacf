//! Prints a table or a JSON array that may not fit in memory. It waits for the reader.

use anyhow::Result;

use crate::outlet::{self, Stream, Unwritten};

/// How much is gathered for one write.
const WRITE_BYTES: usize = 256 << 10;
/// How many rows of a table are aligned together.
const ALIGNED_ROWS: usize = 10_000;

pub struct LongList {
    is_json: bool,
    has_values: bool,
    rows: Vec<Vec<String>>,
    columns: Columns,
    unwritten: String,
}

/// The widths of a table's columns. They only grow.
#[derive(Default)]
pub struct Columns(Vec<usize>);

impl LongList {
    pub fn start(is_json: bool) -> Result<Self> {
        outlet::flush().map_err(Unwritten)?;
        let unwritten = if is_json { "[" } else { "" }.into();
        Ok(Self {
            is_json,
            has_values: false,
            rows: Vec::new(),
            columns: Columns::default(),
            unwritten,
        })
    }

    pub fn push_json(&mut self, value: &str) -> Result<()> {
        self.unwritten.extend(std::mem::replace(&mut self.has_values, true).then_some(','));
        self.unwritten.push_str(value);
        if self.unwritten.len() >= WRITE_BYTES { self.write() } else { Ok(()) }
    }

    pub fn push_row(&mut self, cells: Vec<String>) -> Result<()> {
        self.rows.push(cells);
        if self.rows.len() >= ALIGNED_ROWS { self.write() } else { Ok(()) }
    }

    /// A table may have a last line that is not aligned.
    pub fn finish(mut self, last_line: Option<String>) -> Result<()> {
        self.align_rows();
        let last_line = if self.is_json { Some("]".into()) } else { last_line };
        self.unwritten.extend(last_line.map(|line| line + "\n"));
        self.write()
    }

    fn align_rows(&mut self) {
        for line in self.columns.align(&std::mem::take(&mut self.rows)) {
            self.unwritten.extend([&line, "\n"]);
        }
    }

    fn write(&mut self) -> Result<()> {
        self.align_rows();
        Stream::Results.write_now(self.unwritten.as_bytes()).map_err(Unwritten)?;
        self.unwritten.clear();
        Ok(())
    }
}

impl Columns {
    /// Widens the columns to fit `rows`, and gives a line for each.
    pub fn align(&mut self, rows: &[Vec<String>]) -> impl Iterator<Item = String> {
        let widths = &mut self.0;
        for row in rows {
            widths.resize(row.len().max(widths.len()), 0);
            for (width, cell) in widths.iter_mut().zip(row) {
                *width = cell.chars().count().max(*width);
            }
        }
        rows.iter().map(|row| {
            let mut line = String::with_capacity(widths.iter().sum::<usize>() + 2 * widths.len());
            for (cell, width) in row.iter().zip(&*widths) {
                line.push_str(cell);
                line.extend(std::iter::repeat_n(' ', width + 2 - cell.chars().count()));
            }
            line.truncate(line.trim_end().len());
            line
        })
    }
}
