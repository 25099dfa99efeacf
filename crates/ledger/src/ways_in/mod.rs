//! Where commands, questions and the log's steps enter, and the check of the whole.

pub(crate) mod check;
pub(crate) mod command;
pub(crate) mod epochs;
pub(crate) mod query;
pub(crate) mod replay;
pub(crate) mod restoring;
pub(crate) mod screening;
