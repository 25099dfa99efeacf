//! A mirror's own copy and its fetches for readers want the same bytes from one source. They take them
//! from each other, so that the source sends them once.

use bytes::Bytes;
use countdown_content::verify_read;
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{Refusal, SharePath};
use futures::future::BoxFuture;

use crate::{BLOCK_BYTES, Capability};

/// The body of a verified reply, once it has come.
pub type Reply<'a> = BoxFuture<'a, Result<Bytes, Refusal>>;

/// What else the device fetches of the version that it is copying.
pub trait Alongside: Send + Sync {
    /// Whether reads of `path` should go through [`Self::read`].
    fn concerns(&self, path: &SharePath) -> bool;

    /// The reply to `operation`: from what is held or on its way, or else from `fetch`.
    fn read<'a>(&'a self, operation: &'a Operation, fetch: Reply<'a>) -> Reply<'a>;
}

impl Capability {
    /// One block of a download.
    pub(super) async fn block(&self, path: &SharePath, offset: u64) -> Result<Bytes, Refusal> {
        if let Some(alongside) = self.alongside.as_deref().filter(|it| it.concerns(path))
            && let Some(block) = Box::pin(self.block_through(alongside, path, offset)).await?
        {
            return Ok(block);
        }
        Ok(self.read_once(path, offset, BLOCK_BYTES).await?.bytes)
    }

    /// `None` if what was held does not verify.
    async fn block_through(
        &self,
        alongside: &dyn Alongside,
        path: &SharePath,
        offset: u64,
    ) -> Result<Option<Bytes>, Refusal> {
        let (root, length, mut fetched) = (self.terms().await?.root, BLOCK_BYTES as u32, None);
        let operation = Operation::Read { path: path.clone(), offset, length, known_entry: false };
        let bytes_of = |body| Some(verify_read(root, path, offset, length, None, body).ok()?.bytes);
        let fetch = async {
            let verify = |_: &Terms, body: Bytes| Some((bytes_of(body.clone())?, body));
            let payer = self.payer(path).in_manner_of(self);
            let (bytes, body) =
                payer.fetch(path, payer.known(path), operation.clone(), &verify).await?;
            fetched = Some(bytes);
            Ok(body)
        };
        let body = alongside.read(&operation, Box::pin(fetch)).await?;
        Ok(fetched.or_else(|| bytes_of(body)))
    }
}
