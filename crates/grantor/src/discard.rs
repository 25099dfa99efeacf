//! Frees a ledger where that holds nobody up.

/// Drops `value` on a thread of its own, or here if none can be had. A ledger of a million
/// capabilities has millions of allocations.
pub fn discard(value: impl Send + 'static) {
    let _ = std::thread::Builder::new().name("discard".into()).spawn(move || drop(value));
}
