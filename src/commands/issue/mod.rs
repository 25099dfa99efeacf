//! `grant`, `delegate` and `top-up`.

mod delegate;
mod grant;
mod top_up;
mod undecided;
mod wanted;

pub use delegate::Delegate;
pub use grant::Grant;
pub use top_up::TopUp;
pub use undecided::is_undecided;
pub use wanted::{AsLink, print_plan};
