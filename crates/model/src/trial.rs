//! Switches for comparing designs. Not for release.

/// The number in an environment variable, read once.
#[macro_export]
macro_rules! trial {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
            std::env::var($name).ok().and_then(|it| it.parse().ok()).unwrap_or($default)
        });
        *VALUE
    }};
}
