//! What the lab needs from the machine that it runs on.

pub mod clock;
pub mod cores;
pub mod disk;
pub mod process;
pub mod scratch;
pub mod strain;
