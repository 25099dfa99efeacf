//! A dispenser. It keeps most of a busy leaf's window, and lends it to serving peers in one round
//! trip. It has no disk, and is trusted as a grantor is. See [`countdown_model::dispense`].
//!
//! [`Lender`] decides, and [`Dispenser`] carries its messages.

mod lending;
mod server;

pub use lending::Lender;
pub use server::{Dispenser, DispenserConfig};
