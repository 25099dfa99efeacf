//! What makes a share's number its identity.

use serde::{Deserialize, Serialize};

use crate::GroupId;

/// Where a share's number comes from. A share keeps both through every restore that has it, and no
/// other share ever has both, so a home files by the two together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The group that gave the number out.
    pub group: GroupId,
    /// Whether the share is from before release 0.5. If not, what an earlier release has filed under
    /// the number alone is another share's.
    pub is_inherited: bool,
}
