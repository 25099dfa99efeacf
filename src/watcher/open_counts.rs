//! Who else may have a file open, by the events of its opens and closes. It does no I/O.
//!
//! An event says neither whose it is, nor whether an open is for writing.

use std::collections::HashMap;

use rustix::fs::inotify::ReadFlags;

use super::writes::FileKey;

#[derive(Default)]
pub struct OpenCounts {
    files: HashMap<FileKey, Count>,
    /// The first half of a rename, with the number that the second half will bear.
    moving: Option<(u32, Count)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Count {
    opens: u32,
    /// Those of them that outlasted the last close of a writer.
    left: u32,
    /// Those that outlasted two saves, as a reader that follows a log does.
    bystanders: u32,
    /// Whether it was changed while it was open, since that close.
    is_written: bool,
    /// Whether the last close of a writer was not seen to end a save: an open, a write and a close.
    is_unexplained: bool,
    /// Whether one ever was. The next save then counts, as some programs' opens are always merged.
    was_unexplained: bool,
    /// Whether such a file was changed since the last close of a writer.
    is_changed: bool,
}

impl OpenCounts {
    pub fn note(&mut self, file: FileKey, event: ReadFlags, cookie: u32) {
        let mut count = self.files.remove(&file).unwrap_or_default();
        match event {
            ReadFlags::OPEN => count.opens += 1,
            ReadFlags::MODIFY => {
                count.is_written |= count.opens > 0;
                count.is_changed = count.was_unexplained;
            }
            ReadFlags::CLOSE_NOWRITE => {
                count.close();
                count.is_written &= count.opens > 0;
            }
            ReadFlags::CLOSE_WRITE => {
                count.is_unexplained = !(std::mem::take(&mut count.is_changed) || count.is_written);
                count.was_unexplained |= count.is_unexplained;
                count.close();
                if std::mem::take(&mut count.is_written) {
                    (count.bystanders, count.left) = (count.left, count.opens);
                }
            }
            ReadFlags::MOVED_FROM => return self.moving = Some((cookie, count)),
            ReadFlags::MOVED_TO => {
                let moved = self.moving.take_if(|(from, _)| *from == cookie);
                count = moved.map(|(_, count)| count).unwrap_or_default();
            }
            ReadFlags::DELETE => return,
            _ => {}
        }
        if count != Count::default() {
            self.files.insert(file, count);
        }
    }

    pub fn retain(&mut self, is_counted: impl Fn(i32) -> bool) {
        self.files.retain(|(watch, _), _| is_counted(*watch));
    }

    /// Whether the last close for writing may have been another's than the writer's.
    pub fn doubts_close(&self, file: &FileKey) -> bool {
        self.files.get(file).is_some_and(|it| it.left > it.bystanders)
    }

    /// Whether that close ended no save that was seen from its open on.
    pub fn cannot_explain_close(&self, file: &FileKey) -> bool {
        self.files.get(file).is_some_and(|it| it.is_unexplained)
    }
}

impl Count {
    fn close(&mut self) {
        self.opens = self.opens.saturating_sub(1);
        self.left = self.left.min(self.opens);
        self.bystanders = self.bystanders.min(self.opens);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The events are `o`pen, `w`rite, `c`lose, a `r`eader's close, and the halves of a rename.
    fn after(events: &str, question: fn(&OpenCounts, &FileKey) -> bool) -> bool {
        let (mut counts, file) = (OpenCounts::default(), (1, "cut".into()));
        for letter in events.chars() {
            let event = match letter {
                'o' => ReadFlags::OPEN,
                'w' => ReadFlags::MODIFY,
                'c' => ReadFlags::CLOSE_WRITE,
                'r' => ReadFlags::CLOSE_NOWRITE,
                '<' => ReadFlags::MOVED_FROM,
                '>' => ReadFlags::MOVED_TO,
                _ => continue,
            };
            counts.note(FileKey::clone(&file), event, 7);
        }
        question(&counts, &file)
    }

    #[test]
    fn a_close_is_doubted_while_an_open_from_before_it_lasts() {
        for events in ["oowc", "oowc oc", "oowc or", "oow <> c", "o owc owc oowc"] {
            assert!(after(events, OpenCounts::doubts_close), "{events}");
        }
        for events in ["owc", "owc o", "oowc r", "oowc wc", "o owc owc", "r c owc"] {
            assert!(!after(events, OpenCounts::doubts_close), "{events}");
        }
    }

    #[test]
    fn only_a_save_that_was_seen_from_its_open_explains_a_close() {
        for events in ["c", "wc", "oc", "w oc", "owr c", "wc oc"] {
            assert!(after(events, OpenCounts::cannot_explain_close), "{events}");
        }
        for events in ["", "owc", "wc owc", "owc or", "orwc orwc", "orwc orwc orwc"] {
            assert!(!after(events, OpenCounts::cannot_explain_close), "{events}");
        }
    }
}
