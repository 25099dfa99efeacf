//! What a share leaves out. The ledger keeps it, so that it is the same for every owner.

use serde::{Deserialize, Serialize};

use crate::{Hash, Refusal};

/// Most patterns from `--exclude` for one share. The ignore file may have many more.
const PATTERNS: usize = 1_024;
const PATTERN_BYTES: usize = 16 << 10;
/// Most texts of the ignore file that are in force together.
const TEXTS: usize = 64;
/// A mark starts with this many zeros, as no hash does.
const ZEROS: usize = 24;

/// The rules that a share's newest version was made with. Only its owners see them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareExcludes {
    /// From `--exclude`, in the order given.
    pub patterns: Vec<String>,
    /// The hash of each text of `.countdownignore` that is in force. A text stays in force until a
    /// later one leaves out all that it did, or an owner allows the exposure. There is also a [`mark`]
    /// for each owner that may have rules which the group was never told.
    pub ignore_texts: Vec<Hash>,
}

/// What a publisher saw of a share before it made a version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Basis {
    /// `None` if there was no such share, or it had ended.
    pub newest: Option<Hash>,
    /// `None` if no version was published with any, as before release 0.4.
    pub excludes: Option<ShareExcludes>,
}

/// Stands for the unknown rules of the owner whose name has this hash.
pub fn mark(Hash(mut name): Hash) -> Hash {
    name[..ZEROS].fill(0);
    Hash(name)
}

pub fn is_mark(hash: &Hash) -> bool {
    hash.0[..ZEROS] == [0; ZEROS]
}

impl ShareExcludes {
    pub fn require_within_limits(&self) -> Result<(), Refusal> {
        let bytes: usize = self.patterns.iter().map(String::len).sum();
        if self.patterns.len() > PATTERNS || bytes > PATTERN_BYTES {
            return Err(Refusal::BadInput(format!(
                "a share can have {PATTERNS} excludes of {PATTERN_BYTES} bytes in all; put the \
                 others in `.countdownignore`"
            )));
        }
        if self.ignore_texts.len() > TEXTS {
            return Err(Refusal::BadInput(format!(
                "`.countdownignore` has lost patterns {TEXTS} times; confirm that with \
                 --allow-exposure"
            )));
        }
        Ok(())
    }
}
