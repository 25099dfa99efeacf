//! How messages spell numbers and local paths.

use std::path::Path;

use crate::{SharePath, escape};

/// `48,000`.
pub fn number(count: u64) -> String {
    match count {
        ..1000 => count.to_string(),
        _ => format!("{},{:03}", number(count / 1000), count % 1000),
    }
}

/// `1 file`, `48,000 files`.
pub fn counted(count: u64, noun: &str) -> String {
    match (count, noun.strip_suffix("ty")) {
        (1, _) => format!("1 {noun}"),
        _ if noun == "leaf" => format!("{} leaves", number(count)),
        (_, Some(stem)) => format!("{} {stem}ties", number(count)),
        (_, None) => format!("{} {noun}s", number(count)),
    }
}

/// The first few of `paths`, and how many more there are.
pub fn some_of<'a>(paths: impl IntoIterator<Item = &'a SharePath>) -> String {
    const SHOWN: usize = 10;
    let mut paths = paths.into_iter();
    let first = Vec::from_iter(paths.by_ref().take(SHOWN).map(|path| format!("`{path}`")));
    match paths.count() {
        0 => first.join(", "),
        more => format!("{} and {} more", first.join(", "), number(more as u64)),
    }
}

/// As one word for a shell.
pub fn quoted(text: &str) -> String {
    format!("'{}'", escape(text).replace('\'', r"'\''"))
}

/// A local path, safe to print.
pub fn shown(path: &Path) -> String {
    escape(&path.to_string_lossy()).into_owned()
}

#[cfg(test)]
mod tests {
    use super::number;

    #[test]
    fn digits_go_in_threes() {
        let spelled = [0, 999, 1_000, 48_007, u64::MAX].map(number);
        assert_eq!(spelled, ["0", "999", "1,000", "48,007", "18,446,744,073,709,551,615"]);
    }
}
