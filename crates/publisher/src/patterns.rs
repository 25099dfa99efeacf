//! Checks the options `--exclude` and `--unexclude`, and applies them to the share's patterns.

use std::path::{Path, absolute};

use anyhow::Result;
use countdown_content::Places;
use countdown_model::excludes::Basis;
use countdown_model::words::shown;
use countdown_model::{Refusal, escape};

use super::Share;
use crate::context::Output;

impl Share {
    pub(super) fn change_patterns(
        &self,
        patterns: &mut Vec<String>,
        basis: &Basis,
    ) -> Result<(), Refusal> {
        let name = &self.name;
        for ended in &self.unexcludes {
            let Some(at) = patterns.iter().position(|it| it == ended) else {
                let all: Vec<_> = patterns.iter().map(|it| format!("`{}`", escape(it))).collect();
                let all = if all.is_empty() { "none".into() } else { all.join(", ") };
                let ended = escape(ended);
                let why = format!("`{ended}` is not an exclude of `{name}`, which has {all}");
                return Err(Refusal::BadInput(why));
            };
            patterns.remove(at);
        }
        let may_expose = basis.newest.is_none() || self.allow_exposure;
        add_patterns(patterns, &self.excludes, may_expose).map_err(|exception| {
            Refusal::BadInput(format!(
                "`{}` may publish what `{name}` has left out; add --allow-exposure",
                escape(exception)
            ))
        })
    }

    /// Refuses an `--exclude` that was typed as a path from outside the folder, and notes one that
    /// leads to nothing in it.
    pub(super) fn require_patterns_that_can_match(&self, out: Output) -> Result<(), Refusal> {
        let typed = [Ok(self.folder.clone()), absolute(&self.folder), self.folder.canonicalize()];
        for pattern in self.excludes.iter().filter(|it| it.trim_end_matches('/').contains('/')) {
            self.require_no_link_on_the_way(pattern)?;
            let first = pattern.split('/').find(|part| !part.is_empty()).unwrap_or_default();
            if !is_plain(first)
                || first.parse().is_ok_and(|it| Places::of(&self.folder).status(&it).is_ok())
            {
                continue;
            }
            let (path, pattern) = (Path::new(pattern), escape(pattern));
            if let Some(inside) = typed.iter().flatten().find_map(|it| path.strip_prefix(it).ok()) {
                return Err(Refusal::BadInput(format!(
                    "`{pattern}` would leave nothing out, as a pattern starts inside the folder; \
                     write `/{}`",
                    shown(inside)
                )));
            }
            let first = escape(first);
            out.note(format_args!(
                "`{pattern}` leaves nothing out yet: the folder has no `{first}`"
            ));
        }
        Ok(())
    }

    /// A pattern is not matched behind a link, but a holder can follow that.
    fn require_no_link_on_the_way(&self, pattern: &str) -> Result<(), Refusal> {
        let Ok(top) = self.folder.canonicalize() else { return Ok(()) };
        let inside = pattern.trim_start_matches('/');
        let slashes = inside.trim_end_matches('/').match_indices('/');
        let mut ways = slashes.map(|(at, _)| inside.split_at(at)).filter(|(way, _)| is_plain(way));
        let places = Places::of(&top);
        let found = ways.find_map(|(way, rest)| {
            Some((way, rest, places.find(&way.parse().ok()?))).filter(|it| it.2.is_symlink())
        });
        let Some((link, rest, place)) = found else { return Ok(()) };
        let target = place.canonicalize();
        let Some(target) = target.as_ref().ok().and_then(|it| it.strip_prefix(&top).ok()) else {
            return Ok(());
        };
        let meant = Path::new("/").join(target).join(&rest[1..]);
        Err(Refusal::BadInput(format!(
            "`{}` would leave nothing out, as `{}` is a link; write `{}`",
            escape(pattern),
            escape(link),
            shown(&meant)
        )))
    }
}

/// Whether a part of a pattern stands only for itself.
fn is_plain(part: &str) -> bool {
    !part.contains(['*', '?', '[', '\\', '!'])
}

/// Gives the `added` patterns the last word, but leaves the list as it is where they have it already.
/// Fails with an exception that would get a new say, unless it `may_expose`.
fn add_patterns<'a>(
    patterns: &mut Vec<String>,
    added: &'a [String],
    may_expose: bool,
) -> Result<(), &'a str> {
    let is_exception = |pattern: &str| pattern.starts_with('!');
    let before = patterns.clone();
    for (place, pattern) in added.iter().enumerate() {
        let is_overruled_in = |list: &[String]| {
            let after = list.iter().rev().take_while(|it| *it != pattern);
            let mut rivals = after.filter(|it| is_exception(it) != is_exception(pattern));
            !list.contains(pattern) || rivals.any(|it| !added[place..].contains(it))
        };
        if !is_overruled_in(patterns) {
            continue;
        }
        if is_exception(pattern) && !may_expose && is_overruled_in(&before) {
            // A command that is repeated must not fail, nor undo what was excluded since.
            if before.contains(pattern) {
                continue;
            }
            return Err(pattern);
        }
        patterns.retain(|it| it != pattern);
        patterns.push(pattern.clone());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_that_is_given_again_has_the_last_word_but_exposes_nothing_unasked() {
        let list = |text: &str| Vec::from_iter(text.split(' ').map(String::from));
        let after = |old, added, may_expose| {
            let mut patterns = list(old);
            add_patterns(&mut patterns, &list(added), may_expose).ok().map(|()| patterns.join(" "))
        };
        assert_eq!(after("a !b", "a", false).unwrap(), "!b a");
        assert_eq!(after("a !b c", "a !b", false).unwrap(), "a !b c");
        assert_eq!(after("a !b !c", "a !b", false).unwrap(), "!c a !b");
        assert_eq!(after("!b a", "!b", false).unwrap(), "!b a");
        assert_eq!(after("!b a", "!b", true).unwrap(), "a !b");
        assert_eq!(after("a", "!b", false), None);
    }
}
