//! Fixed-width little-endian fields, and the header that starts every stored format.

/// The input ended inside a field.
#[derive(Debug)]
pub struct Truncated;

impl From<Truncated> for BadProof {
    fn from(_: Truncated) -> Self {
        Self("it is cut short")
    }
}

/// Takes fields off the front of a slice.
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn take(&mut self, length: usize) -> Result<&'a [u8], Truncated> {
        self.0.split_off(..length).ok_or(Truncated)
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Truncated> {
        let (array, rest) = self.0.split_first_chunk().ok_or(Truncated)?;
        self.0 = rest;
        Ok(*array)
    }

    pub fn u8(&mut self) -> Result<u8, Truncated> {
        self.array().map(u8::from_le_bytes)
    }

    pub fn u16(&mut self) -> Result<u16, Truncated> {
        self.array().map(u16::from_le_bytes)
    }

    pub fn u32(&mut self) -> Result<u32, Truncated> {
        self.array().map(u32::from_le_bytes)
    }

    pub fn u64(&mut self) -> Result<u64, Truncated> {
        self.array().map(u64::from_le_bytes)
    }

    pub fn i64(&mut self) -> Result<i64, Truncated> {
        self.array().map(i64::from_le_bytes)
    }

    /// What `write_text` appended.
    pub fn text(&mut self) -> Result<&'a [u8], Truncated> {
        let length = self.u16()?;
        self.take(length.into())
    }

    /// A reply must end where its proof ends.
    pub fn finish(self) -> Result<(), BadProof> {
        if self.0.is_empty() { Ok(()) } else { Err(BadProof("it has bytes left over")) }
    }
}

/// Appends a name or a path, which the kernel keeps to 4 KiB, behind its length.
pub(crate) fn write_text(text: &[u8], out: &mut Vec<u8>) {
    out.extend((text.len() as u16).to_le_bytes());
    out.extend(text);
}

/// A magic and the one version of a format that this build reads and writes.
pub struct Format {
    pub magic: [u8; 8],
    pub version: u32,
}

/// Why bytes are not in a [`Format`].
#[derive(Debug, thiserror::Error)]
pub enum Foreign {
    #[error("it does not start with the expected magic")]
    Magic,
    #[error("it has format version {0}, which this build does not read; upgrade Countdown")]
    Version(u32),
}

impl Format {
    pub const BYTES: usize = 12;

    pub fn header(&self) -> Vec<u8> {
        [&self.magic[..], &self.version.to_le_bytes()].concat()
    }

    /// What follows the header.
    pub fn body<'a>(&self, bytes: &'a [u8]) -> Result<Reader<'a>, Foreign> {
        let mut reader = Reader(bytes.strip_prefix(&self.magic).ok_or(Foreign::Magic)?);
        match reader.u32().map_err(|_| Foreign::Magic)? {
            version if version == self.version => Ok(reader),
            version => Err(Foreign::Version(version)),
        }
    }
}

/// A reply that proves nothing. The peer that sent it is faulty or lying; ask another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a peer's reply does not verify: {0}")]
pub struct BadProof(pub(crate) &'static str);
