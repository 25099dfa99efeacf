//! Does a slow thing once for all who have asked meanwhile.

use countdown_model::Refusal;
use tokio::sync::{mpsc, oneshot};

/// One batch runs at a time, so a busy receiver has larger batches and not more of them.
pub struct Batches<T, R>(mpsc::UnboundedSender<(T, oneshot::Sender<Result<R, Refusal>>)>);

impl<T: Send + 'static, R: Clone + Send + 'static> Batches<T, R> {
    pub fn start<F>(work: impl Fn(Vec<T>) -> F + Send + 'static) -> Self
    where
        F: Future<Output = Result<R, Refusal>> + Send,
    {
        let (sender, mut queue) = mpsc::unbounded_channel::<(T, oneshot::Sender<_>)>();
        tokio::spawn(async move {
            let mut batch = Vec::new();
            while queue.recv_many(&mut batch, usize::MAX).await > 0 {
                let (items, replies): (_, Vec<_>) = batch.drain(..).unzip();
                let result = work(items).await;
                replies.into_iter().for_each(|reply| drop(reply.send(result.clone())));
            }
        });
        Self(sender)
    }

    /// The result of a batch that has `item`, and so begins after this call.
    pub async fn submit(&self, item: T) -> Result<R, Refusal> {
        let (reply, replied) = oneshot::channel();
        self.0.send((item, reply)).ok();
        replied.await.unwrap_or(Err(Refusal::NoPeer))
    }
}
