//! What the caller of a download chooses, and what it is told meanwhile.

/// What to do about something in the destination that differs from the share's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Existing {
    /// Refuse the download, before any file is fetched.
    #[default]
    Refuse,
    /// Replace it, a folder with all that is in it. A file waits until its replacement is verified.
    Replace,
}

/// How far a download has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Progress {
    pub files: u64,
    pub bytes: u64,
    /// Files that have their final names, including those that were already there.
    pub files_done: u64,
    /// Bytes that are on disk, including those that were already there.
    pub bytes_done: u64,
    /// Bytes that this run has fetched.
    pub bytes_fetched: u64,
}
