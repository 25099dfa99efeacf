//! A copy never costs its user a file, and `get` succeeds only with a true one.

mod whose;
