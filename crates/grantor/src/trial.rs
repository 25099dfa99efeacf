//! Switches off the pacing rules that `COUNTDOWN_OFF` lists, to measure what each gains.

use std::sync::LazyLock;

static OFF: LazyLock<String> = LazyLock::new(|| std::env::var("COUNTDOWN_OFF").unwrap_or_default());

pub fn off(rule: &str) -> bool {
    !OFF.is_empty() && OFF.split(',').any(|it| it == rule)
}

/// The number that `COUNTDOWN_OFF` gives as `name=N`.
pub fn number(name: &str) -> Option<u32> {
    OFF.split(',').find_map(|it| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok())
}
