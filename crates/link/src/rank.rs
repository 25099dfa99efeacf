//! How urgent a dial is.

use std::time::Duration;

/// Who goes first when a listener has more callers than it can greet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// A grantor, or their founder.
    Grantor,
    /// A serving peer that needs refills.
    Peer,
    /// A device whose command waits, other than to join.
    Command,
    Device,
    /// A device that joins. No read waits for that.
    Join,
    /// A device that is waiting at another listener too.
    Spare,
}

impl Rank {
    /// Whether such callers come in thousands at once. Each then has one dial of this rank, and keeps it.
    pub fn is_of_crowd(self) -> bool {
        matches!(self, Self::Device | Self::Join)
    }

    /// A full backlog or a cut drops a connection's first packet, which the kernel repeats only after
    /// a second. Grantors try again this soon, on a further socket. So do peers, which are many,
    /// commands, and a device's first dial.
    pub fn connect_again_after(self) -> Option<Duration> {
        match self {
            Self::Grantor => Some(Duration::from_millis(40)),
            Self::Peer | Self::Command => Some(Duration::from_millis(160)),
            Self::Device | Self::Join => Some(Duration::from_millis(500)),
            Self::Spare => None,
        }
    }
}
