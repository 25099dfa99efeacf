//! A home's list of the files that were withdrawn from one share. It only grows.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use countdown_host::files;
use countdown_model::upkeep::Withdrawal;
use countdown_model::{DeviceId, Name};
use countdown_wire::Home;

/// The three numbers of a [`Withdrawal`], little-endian.
pub(crate) const ROW_BYTES: usize = 24;
const LIST_FILE: &str = "list";

/// It is in `HOME/withdrawn/SHARE/CREATOR`, as a stranger may take a share's name after a restore.
/// Every method waits for the disk.
#[derive(Clone)]
pub struct WithdrawnList(PathBuf);

/// How many rows of another device's list have been copied, and the last of them.
pub(super) type Cursor = (u64, Withdrawal);

impl WithdrawnList {
    pub fn of(home: &Home, share: &Name, creator: &Name) -> Self {
        Self(Self::all_of(home, share).join(creator.as_str()))
    }

    /// The size of the lists of every share of this name.
    pub(crate) fn bytes_of(home: &Home, share: &Name) -> u64 {
        let folders = fs::read_dir(Self::all_of(home, share)).into_iter().flatten().flatten();
        folders.flat_map(|it| it.path().join(LIST_FILE).metadata()).map(|it| it.len()).sum()
    }

    fn all_of(home: &Home, share: &Name) -> PathBuf {
        home.path().join("withdrawn").join(share.as_str())
    }

    pub fn folder(&self) -> &Path {
        &self.0
    }

    pub fn rows(&self) -> io::Result<Vec<Withdrawal>> {
        self.page(0, u64::MAX)
    }

    pub(super) fn page(&self, first: u64, rows: u64) -> io::Result<Vec<Withdrawal>> {
        let mut file = match File::open(self.0.join(LIST_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            file => file?,
        };
        let [offset, length] = [first, rows].map(|it| it.saturating_mul(ROW_BYTES as u64));
        let mut bytes = Vec::new();
        file.seek(SeekFrom::Start(offset))?;
        file.take(length).read_to_end(&mut bytes)?;
        Ok(bytes.as_chunks().0.iter().map(decode).collect())
    }

    /// Durably makes an empty list, unless there is one.
    pub fn create(&self) -> io::Result<()> {
        let path = self.0.join(LIST_FILE);
        match if path.exists() { Ok(()) } else { files::create(&path, &[]) } {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            made => made,
        }
    }

    /// Appends those of `rows` that the list lacks, and syncs it.
    pub fn add(&self, rows: &[Withdrawal]) -> io::Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        self.create()?;
        let file = File::options().write(true).open(self.0.join(LIST_FILE))?;
        file.lock()?;
        let known = self.rows()?;
        // A kill or a full disk may have left a part of a row.
        let end = (known.len() * ROW_BYTES) as u64;
        let mut known = HashSet::<_>::from_iter(known);
        let new = Vec::from_iter(rows.iter().filter(|it| known.insert(**it)).flat_map(encode));
        file.write_all_at(&new, end)?;
        file.sync_data()
    }

    /// Adds the rows that the home has for any other creator's share of this name.
    pub fn add_namesakes(&self) -> io::Result<()> {
        let creators = match fs::read_dir(self.0.with_file_name("")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            creators => creators?,
        };
        Vec::from_iter(creators).into_iter().try_for_each(|it| self.add(&Self(it?.path()).rows()?))
    }

    pub(super) fn cursor(&self, source: DeviceId) -> Option<Cursor> {
        let bytes = fs::read(self.cursor_file(source)).ok()?;
        let (count, row) = bytes.split_first_chunk()?;
        Some((u64::from_le_bytes(*count), decode(row.try_into().ok()?))).filter(|it| it.0 > 0)
    }

    /// A cursor that is lost only has the rows sent again.
    pub(super) fn set_cursor(&self, source: DeviceId, (count, last): Cursor) {
        let bytes = Vec::from_iter(count.to_le_bytes().into_iter().chain(encode(&last)));
        fs::write(self.cursor_file(source), bytes).ok();
    }

    fn cursor_file(&self, source: DeviceId) -> PathBuf {
        self.0.join(format!("from-{source}"))
    }
}

fn encode(row: &Withdrawal) -> impl Iterator<Item = u8> + use<> {
    [row.trace, row.by, row.number].into_iter().flat_map(u64::to_le_bytes)
}

fn decode(bytes: &[u8; ROW_BYTES]) -> Withdrawal {
    let field = |place: usize| u64::from_le_bytes(bytes.as_chunks().0[place]);
    Withdrawal { trace: field(0), by: field(1), number: field(2) }
}
