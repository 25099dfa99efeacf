//! The order in which people expect names: `a`, `v2`, `v10`, `Zebra`. Pure.

/// Names sort as these bytes do. Case is ignored, and digits count by their value.
pub fn key(name: &str) -> Vec<u8> {
    let lower = name.to_lowercase();
    let mut key = Vec::new();
    for run in lower.as_bytes().chunk_by(|one, next| one.is_ascii_digit() == next.is_ascii_digit())
    {
        if run[0].is_ascii_digit() {
            let digits = &run[run.iter().take_while(|it| **it == b'0').count()..];
            key.extend([b'0', digits.len().try_into().unwrap_or(u8::MAX)]);
            key.extend(digits);
        } else {
            key.extend(run);
        }
    }
    key
}

#[cfg(test)]
mod tests {
    #[test]
    fn numbers_sort_by_value_and_letters_whatever_their_case() {
        let huge = format!("v{}", "1".repeat(40));
        let names =
            ["0", "9", "a", "B", "b.1", "v", "v2", "v2a", "V003", "v10", &huge, "va", "Zebra"];
        assert!(names.map(super::key).is_sorted_by(|one, next| one < next));
    }
}
