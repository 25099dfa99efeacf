//! One range of a file, in order and with no cache.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use countdown_model::{Refusal, SharePath};
use countdown_scheduler::InFlight;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};

use crate::cache::{Flight, launch};
use crate::{BLOCK_BYTES, Capability};

/// What is left of a range.
struct Rest {
    capability: Capability,
    path: SharePath,
    unasked: Range<u64>,
    /// Each with its length.
    asked: VecDeque<(Flight<Bytes>, u64)>,
    window: InFlight,
}

impl Capability {
    /// Reads up to `length` bytes from `offset`. The result is short only at the end of the file.
    /// It costs one unit for each MiB begun, and at least one. Links are followed.
    ///
    /// ```no_run
    /// # async fn example(cap: countdown_client::Capability) -> Result<(), countdown_model::Refusal> {
    /// let path = "sh010/plate.1001.exr".parse()?;
    /// // Concurrent reads are pipelined on one connection.
    /// let (head, tile) = tokio::try_join!(cap.read(&path, 0, 512), cap.read(&path, 65_536, 8_192))?;
    /// # Ok(()) }
    /// ```
    pub async fn read(&self, path: &SharePath, offset: u64, length: u64) -> Result<Bytes, Refusal> {
        self.payer(path).route_cache().expect_request();
        if length <= BLOCK_BYTES {
            let read = self.in_one_version(|fixed| async move {
                match fixed.read_once(path, offset, length).await {
                    Err(Refusal::IsLink(_)) => {
                        Ok(Box::pin(fixed.read_first(path, offset, length)).await?.1.bytes)
                    }
                    read => Ok(read?.bytes),
                }
            });
            return read.await;
        }
        let pieces: Vec<Bytes> = self.stream(path.clone(), offset, length).try_collect().await?;
        Ok(pieces.concat().into())
    }

    /// Like [`Self::read`], a MiB at a time and in order. `u64::MAX` reads to the end. It runs ahead
    /// of its consumer by the link's [depth](Self::depth), and ends after its first error.
    pub fn stream(
        &self,
        path: SharePath,
        offset: u64,
        length: u64,
    ) -> BoxStream<'static, Result<Bytes, Refusal>> {
        self.payer(&path).route_cache().expect_request();
        let capability = self.patient();
        // The first reply proves the file's size, so that no unit is spent past its end.
        let pieces = async move {
            let path = &path;
            let first = capability.in_one_version(|fixed| async move {
                Ok((fixed.read_first(path, offset, length).await?, fixed.into_owned()))
            });
            let ((path, first), capability) = first.await?;
            let end = offset.saturating_add(length).min(first.entry.size);
            let unasked = offset.saturating_add(BLOCK_BYTES)..end;
            let (asked, window) = Default::default();
            let rest = Rest { capability, path, unasked, asked, window };
            Ok(stream::iter([Ok(first.bytes)]).chain(stream::try_unfold(rest, Rest::next)))
        };
        pieces.try_flatten_stream().boxed()
    }
}

impl Rest {
    async fn next(mut self) -> Result<Option<(Bytes, Self)>, Refusal> {
        let depth = self.capability.payer(&self.path).depth();
        while !self.unasked.is_empty() && self.window.has_room(depth) {
            let Range { start, end } = self.unasked;
            let length = (end - start).min(BLOCK_BYTES);
            let (capability, path) = (self.capability.clone(), self.path.clone());
            // A task of its own, so that a consumer that pauses does not run down its deadline.
            let read = async move { Ok(capability.read_once(&path, start, length).await?.bytes) };
            self.asked.push_back((launch(read), length));
            self.window.add(length);
            self.unasked.start += length;
        }
        let Some((piece, length)) = self.asked.pop_front() else { return Ok(None) };
        self.window.remove(length);
        Ok(Some((piece.await?, self)))
    }
}
