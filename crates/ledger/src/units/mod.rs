//! Units on peers: lines, reserves, credit, and the runs that hold them.

pub(crate) mod busy_leaves;
pub(crate) mod credit;
pub(crate) mod credit_paths;
pub(crate) mod debts;
pub(crate) mod leading;
pub(crate) mod lines;
pub(crate) mod places;
pub(crate) mod receipt;
pub(crate) mod reserves;
pub(crate) mod returning;
pub(crate) mod runs;
pub(crate) mod stand_ins;
