//! Keeps a reader that does not say which bytes it has from joining the parts of two files. Pure.
//!
//! `curl -C -`, `wget -c` and rclone send only a `Range`, and a server cannot tell one reader from
//! another. So once a device has sent two contents of one path, it refuses such ranges there.

use std::time::{Duration, SystemTime};

use countdown_client::FileEntry;
use countdown_model::{Hash, Refusal, SharePath};

/// The start of a content's hash.
pub type ContentId = [u8; 8];

/// What a request says of the bytes that its reader has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reader {
    /// It wants only headers.
    Looks,
    /// It wants the whole file, or names the bytes that it expects.
    Begins,
    /// It wants the first bytes, and may have later ones.
    Peeks,
    /// It wants a later range, perhaps of a file that it has opened.
    Seeks,
    /// It wants all from some byte on, and may have got the rest from another device.
    Resumes,
}

/// One content of a path, as it was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Sent {
    pub content: ContentId,
    /// Its `Last-Modified`, in seconds since 1970. `None` if that is not known.
    pub date: Option<u64>,
    pub part: Part,
    /// The whole file's. 0 if that is not known.
    pub size: u64,
}

/// What a reader may have kept of a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Part {
    Headers,
    Bytes,
    /// Bytes without those before them, for a reader that did not name the content.
    LaterBytes,
}

/// All that was sent of one path.
#[derive(Default)]
pub struct History(pub Vec<Sent>);

impl Sent {
    /// Stands for whatever a record that cannot be read may hold.
    pub const UNKNOWN: Self = Self { content: [0; 8], date: None, part: Part::Bytes, size: 0 };

    /// The bytes of `entry`, with its own time.
    pub fn of(entry: FileEntry) -> Self {
        let seconds = entry.attributes.modified.map_or(0, |time| time.0 / 1_000_000_000);
        let content = std::array::from_fn(|place| entry.hash.0[place]);
        Self { content, date: Some(seconds.max(0) as u64), part: Part::Bytes, size: entry.size }
    }

    pub fn time(self) -> Option<SystemTime> {
        self.date.map(|date| SystemTime::UNIX_EPOCH + Duration::from_secs(date))
    }

    /// The date that a reader of `entry` is told. An HTTP date starts in 1970.
    pub fn last_modified(self, entry: FileEntry) -> Option<SystemTime> {
        self.time().filter(|_| entry.attributes.modified.is_some_and(|modified| modified.0 >= 0))
    }
}

impl Reader {
    pub fn part(self) -> Part {
        match self {
            Self::Looks => Part::Headers,
            Self::Begins | Self::Peeks => Part::Bytes,
            Self::Seeks | Self::Resumes => Part::LaterBytes,
        }
    }
}

impl History {
    /// `sent`, with a date later than any that other contents were sent with. An owner can change a
    /// file within a second, or date it back.
    pub fn dated_after_others(&self, sent: Sent) -> Sent {
        let after = self.others(sent.content).filter_map(|other| Some(other.date? + 1)).max();
        Sent { date: sent.date.max(after), ..sent }
    }

    /// Whether a reader that has the date of `sent` can only have it from that content.
    pub fn is_named_by_date(&self, sent: Sent) -> bool {
        self.others(sent.content).all(|other| other.date.is_some() && other.date != sent.date)
    }

    /// Whether `reader` may hold a part of another content.
    pub fn may_join(&self, reader: Reader, content: ContentId) -> bool {
        self.others(content).any(|other| match reader {
            Reader::Looks | Reader::Begins => false,
            Reader::Peeks => other.part == Part::LaterBytes,
            Reader::Seeks | Reader::Resumes => other.part != Part::Headers,
        })
    }

    /// The sizes that a HEAD or a PROPFIND was answered with.
    pub fn told_sizes(&self) -> impl Iterator<Item = u64> {
        self.0.iter().filter(|sent| sent.part == Part::Headers).map(|sent| sent.size)
    }

    /// Whether `reader` holds a part that the record does not account for.
    pub fn lacks_part_of(&self, reader: Reader) -> bool {
        reader == Reader::Resumes && self.0.iter().all(|sent| sent.part == Part::Headers)
    }

    fn others(&self, content: ContentId) -> impl Iterator<Item = &Sent> {
        self.0.iter().filter(move |sent| sent.content != content)
    }
}

pub fn may_have_changed(path: &SharePath, hash: Hash) -> Refusal {
    Refusal::Mixed(format!(
        "`{path}` may have changed since its other parts were read; download it whole, or start \
         again with `?hash={hash}` at the end of its URL"
    ))
}
