//! Answers that have to wait for a disk.

use std::sync::{Arc, LazyLock};

use countdown_content::{Source, Unserved, Wait};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use tokio::sync::Semaphore;
use tokio::task::{spawn_blocking, yield_now};

fn knob(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}
static RETRIES: LazyLock<usize> = LazyLock::new(|| knob("COUNTDOWN_TRY_RETRIES", 0));
static THREADS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(knob("COUNTDOWN_TRY_THREADS", 512)));

pub async fn answer(
    source: Arc<dyn Source>,
    terms: &Terms,
    operation: Operation,
) -> Result<Vec<u8>, Unserved> {
    let attempt = move |terms: &Terms, wait| {
        let mut body = Vec::new();
        source.answer(terms, &operation, wait, &mut body).map(|()| body)
    };
    for _ in 0..*RETRIES {
        yield_now().await;
        match attempt(terms, Wait::No) {
            Err(Unserved::WouldBlock) => {}
            answered => return answered,
        }
    }
    let _thread = THREADS.acquire().await;
    if *RETRIES > 0 {
        match attempt(terms, Wait::No) {
            Err(Unserved::WouldBlock) => {}
            answered => return answered,
        }
    }
    let terms = terms.clone();
    spawn_blocking(move || attempt(&terms, Wait::Yes)).await.unwrap_or(Err(Unserved::WouldBlock))
}
