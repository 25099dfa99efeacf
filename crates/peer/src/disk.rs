//! Answers that have to wait for a disk.

use std::sync::Arc;

use countdown_content::{Source, Unserved, Wait};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use tokio::task::{spawn_blocking, yield_now};

/// One for the file's stored tree, one for its bytes, and one to spare.
const RETRIES: usize = 3;

/// Answers an operation that would have blocked, without holding up other reads.
///
/// The attempt that failed has set the disk to work. On a busy peer the bytes are often there once
/// the other connections have had a turn, and a thread would cost as much as the rest of the read.
pub async fn answer(
    source: Arc<dyn Source>,
    terms: &Terms,
    operation: Operation,
) -> Result<Vec<u8>, Unserved> {
    let attempt = move |terms: &Terms, wait| {
        let mut body = Vec::new();
        source.answer(terms, &operation, wait, &mut body).map(|()| body)
    };
    for _ in 0..RETRIES {
        yield_now().await;
        match attempt(terms, Wait::No) {
            Err(Unserved::WouldBlock) => {}
            answered => return answered,
        }
    }
    let terms = terms.clone();
    spawn_blocking(move || attempt(&terms, Wait::Yes)).await.unwrap_or(Err(Unserved::WouldBlock))
}
