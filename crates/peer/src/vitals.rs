//! Notices when a task that a peer cannot serve without has died.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use tokio::sync::watch;

#[derive(Default)]
pub struct Vitals(watch::Sender<bool>);

impl Vitals {
    /// `task`, whose panic ends [`Self::failed`].
    pub fn watch<F: Future<Output = ()>>(&self, task: F) -> impl Future<Output = ()> + use<F> {
        let has_failed = self.0.clone();
        async move {
            if AssertUnwindSafe(task).catch_unwind().await.is_err() {
                has_failed.send_replace(true);
            }
        }
    }

    pub async fn failed(&self) {
        self.0.subscribe().wait_for(|has_failed| *has_failed).await.ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_task_that_panics_is_noticed_and_one_that_ends_is_not() {
        let vitals = Vitals::default();
        vitals.watch(async {}).await;
        assert_eq!(vitals.failed().now_or_never(), None);
        vitals.watch(async { panic!("planted") }).await;
        assert_eq!(vitals.failed().now_or_never(), Some(()));
    }
}
