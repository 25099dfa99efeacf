//! Answers that have to wait for a disk.

use std::sync::Arc;

use countdown_content::{Source, Unserved, Wait};
use countdown_model::CapId;
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use tokio::task::{spawn_blocking, yield_now};

/// One for the file's stored tree, one for its bytes, and one to spare.
const RETRIES: usize = 3;

/// Answers an operation whose `first` attempt could not wait, without holding up other reads.
///
/// On a busy peer, bytes that are loading are often there once the other connections have had a
/// turn. A thread would cost as much as the rest of the read, so it is the last resort.
pub async fn answer(
    source: Arc<dyn Source>,
    cap: CapId,
    terms: &Terms,
    operation: Operation,
    first: Unserved,
) -> Result<Vec<u8>, Unserved> {
    let attempt = move |terms: &Terms, wait| {
        let mut body = Vec::new();
        source.answer_under(cap, terms, &operation, wait, &mut body).map(|()| body)
    };
    let (mut latest, mut retries) = (first, 0..RETRIES);
    while latest == Unserved::Loading && retries.next().is_some() {
        yield_now().await;
        match attempt(terms, Wait::No) {
            Err(unserved @ (Unserved::Loading | Unserved::WouldBlock)) => latest = unserved,
            answered => return answered,
        }
    }
    let terms = terms.clone();
    spawn_blocking(move || attempt(&terms, Wait::Yes)).await.unwrap_or(Err(Unserved::WouldBlock))
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, Mutex};

    use countdown_model::Scope;

    use super::*;

    /// Is loading for some attempts. A read that may wait ends only when the test lets it.
    struct Disk {
        loading: Mutex<std::ops::Range<usize>>,
        stuck: Barrier,
    }

    impl Source for Disk {
        fn answer(
            &self,
            _: &Terms,
            _: &Operation,
            wait: Wait,
            out: &mut Vec<u8>,
        ) -> Result<(), Unserved> {
            match wait {
                Wait::No if self.loading.lock().unwrap().next().is_some() => {
                    return Err(Unserved::Loading);
                }
                Wait::No => out.extend(b"cached"),
                Wait::Yes => {
                    self.stuck.wait();
                    out.extend(b"waited");
                }
            }
            Ok(())
        }
    }

    fn disk(loading: usize) -> Arc<Disk> {
        Arc::new(Disk { loading: Mutex::new(0..loading), stuck: Barrier::new(2) })
    }

    async fn read(disk: Arc<Disk>) -> Vec<u8> {
        let (holder, root, scope) = (Default::default(), Default::default(), Scope::everything());
        let terms = Terms { holder, share: 0, root, scope, for_mirror: false };
        answer(disk, CapId([0; 8]), &terms, Operation::Manifest { offset: 0 }, Unserved::Loading)
            .await
            .unwrap()
    }

    #[tokio::test]
    async fn bytes_that_arrive_soon_take_no_thread_and_do_not_wait_for_a_stuck_read() {
        let stuck = disk(RETRIES);
        let slow = tokio::spawn(read(stuck.clone()));
        while !stuck.loading.lock().unwrap().is_empty() {
            yield_now().await;
        }
        assert_eq!(read(disk(RETRIES - 1)).await, b"cached");
        stuck.stuck.wait();
        assert_eq!(slow.await.unwrap(), b"waited");
    }
}
