//! A body that is held whole before its first byte is sent, so that no refusal can cut it short.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use countdown_client::OpenFile;
use countdown_model::Refusal;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep};

/// ffmpeg takes an image within this time, and would decode a part of one. It takes a clip that was
/// mistaken for an image as it plays.
const IMAGE_TIME: Duration = Duration::from_secs(1);

/// Some ranges of a file. They are given up after [`IMAGE_TIME`] if another body needs the memory,
/// since the reader may be waiting for that very body.
pub struct Gathered {
    /// By their offsets. The task `holder` owns them, as a paused reader's body is never polled.
    parts: Weak<BTreeMap<u64, Bytes>>,
    holder: AbortHandle,
    since: Instant,
}

impl Gathered {
    /// Waits for memory, and then fetches all of `ranges`.
    pub async fn fetch(file: &mut OpenFile, mut ranges: Vec<Range<u64>>) -> Result<Self, Refusal> {
        let loan = file.loan(ranges.iter().map(|it| it.end - it.start).sum()).await;
        ranges.sort_by_key(|it| it.start);
        let (mut parts, mut offset) = (BTreeMap::new(), 0);
        for Range { start, end } in ranges {
            file.will_read_to(end);
            offset = offset.max(start);
            while offset < end {
                let part = file.read_in_block(offset, end).await?;
                offset += parts.entry(offset).or_insert(part).len() as u64;
            }
        }
        let held = Arc::new(parts);
        let parts = Arc::downgrade(&held);
        let holder = tokio::spawn(async move {
            sleep(IMAGE_TIME).await;
            while !loan.is_awaited() {
                sleep(IMAGE_TIME).await;
            }
            drop(held);
        });
        Ok(Self { parts, holder: holder.abort_handle(), since: Instant::now() })
    }

    /// Whether the reader may still be taking an image, which a revocation must not cut short.
    pub fn may_be_image(&self) -> bool {
        self.since.elapsed() <= IMAGE_TIME
    }

    /// The first bytes of a range that was gathered, unless they were given up.
    pub fn first_of(&self, range: Range<u64>) -> Option<Bytes> {
        let parts = self.parts.upgrade()?;
        let (offset, part) = parts.range(..=range.start).next_back()?;
        let end = (range.end - offset).min(part.len() as u64);
        Some(part.slice((range.start - offset) as usize..end as usize))
    }
}

impl Drop for Gathered {
    fn drop(&mut self) {
        self.holder.abort();
    }
}
