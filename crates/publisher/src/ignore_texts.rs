//! Reads and compares texts of the ignore file. It does no I/O.

use std::collections::HashSet;

use countdown_content::FileEntry;
use countdown_model::Hash;

/// In git a line that starts with `./` matches nothing. Its writer meant the top folder.
pub(super) fn as_meant(text: &str) -> String {
    format!("\n{text}").replace("\n./", "\n/")
}

pub(super) fn hash(text: &str) -> Hash {
    FileEntry::of(text.as_bytes()).hash
}

/// Whether the lines alone show that `new` leaves out every path that `old` does.
pub(super) fn leaves_out_all_of(new: &str, old: &str) -> bool {
    let is_exception = |line: &str| line.starts_with('!');
    if let Some(added) = new.strip_prefix(old) {
        return !added.lines().any(is_exception);
    }
    // An exception undoes only the patterns above it.
    let last: HashSet<_> = new.lines().rev().take_while(|line| !is_exception(line)).collect();
    old.lines().all(|line| line.starts_with(['#', '!']) || last.contains(line))
}

/// Lines that leave out what these did in release 0.3, where `{a,b}` stood for either.
pub(super) fn as_in_release_0_3(text: &str) -> String {
    const MOST_BYTES: usize = 32 << 20;
    let trimmed = |line| if str::ends_with(line, "\\ ") { line } else { line.trim_end() };
    let mut waiting: Vec<String> = text.lines().rev().map(trimmed).map(Into::into).collect();
    let mut done = String::new();
    while let Some(line) = waiting.pop() {
        let unescaped = |sign, part: &str| -> Vec<usize> {
            let all = part.match_indices::<char>(sign).map(|(at, _)| at);
            all.filter(|at| !part[..*at].ends_with(['\\', '['])).collect()
        };
        let close = unescaped('}', &line).first().copied().filter(|_| done.len() < MOST_BYTES);
        match close.and_then(|close| Some((unescaped('{', &line[..close]).pop()?, close))) {
            Some((open, close)) if !line.starts_with('#') => {
                // A choice must not turn the line into a comment or an exception.
                let with = |choice: &str| {
                    let is_a_sign = open == 0 && choice.starts_with(['#', '!']);
                    let start = if is_a_sign { "\\" } else { &line[..open] };
                    format!("{start}{choice}{}", &line[close + 1..])
                };
                waiting.extend(line[open + 1..close].rsplit(',').map(with));
            }
            _ if line.is_empty() => {}
            _ => {
                // A bracket that is never closed stood for itself.
                let (closed, rest) = line.split_at(line.rfind(']').map_or(0, |at| at + 1));
                done.extend([closed, &rest.replace(r"\[", "[").replace('[', r"\["), "\n"]);
            }
        }
    }
    done
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_replaces_another_only_if_it_cannot_expose_anything() {
        for new in ["a\n!b\n", "a\n!b\nc\n", "c\na\n", "!c\na\n"] {
            assert!(leaves_out_all_of(new, "a\n!b\n"), "{new:?}");
        }
        for new in ["", "ab\n", "a\n!b\n!c\n", "a\n!c\n!b\n"] {
            assert!(!leaves_out_all_of(new, "a\n!b\n"), "{new:?}");
        }
    }

    #[test]
    fn old_patterns_keep_their_meaning() {
        assert_eq!(as_in_release_0_3("{#*#,*~}\n*[old*"), "\\#*#\n*~\n*\\[old*\n");
        let old = "*.{key,pem}\t\n\n\\{a,b\\}\n{a,b}/{c,d}\nend\\ ";
        assert_eq!(as_in_release_0_3(old), "*.key\n*.pem\n\\{a,b\\}\na/c\na/d\nb/c\nb/d\nend\\ \n");
    }
}
