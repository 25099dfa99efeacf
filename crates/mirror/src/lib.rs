//! Mirrors: peers that serve another device's share.
//!
//! There is no copying protocol. The owner places an [`Order`], which is a counted capability for
//! one version. The peer's [`Keeper`] finds it among its holdings, downloads what it lacks as any
//! holder would, and revokes it. So the ledger is both the queue of work and its record.
//! A peer that finds its copy damaged places the order itself.

mod keeper;
mod order;
mod store;
mod titles;

use countdown_model::Refusal;

pub use keeper::{Holdings, Keeper};
pub use order::{Fulfilment, Order};
pub use titles::Titles;

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let outcome = tokio::task::spawn_blocking(work).await;
    outcome.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

fn local(error: std::io::Error) -> Refusal {
    Refusal::Unavailable(format!("the device's home cannot be used: {error}"))
}
