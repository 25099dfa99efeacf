//! Keeps out of a version what a pattern names through a link, or named before a folder was renamed.
//!
//! A plain `share` refuses. A watch withholds whatever is new there, and publishes the rest. It notes
//! each sighting in its home at once, as the link may move on before anything can be published.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::UNIX_EPOCH;

use anyhow::{Result, bail};
use countdown_content::{Catalog, Library, Places};
use countdown_model::{Refusal, Scope, SharePath};
use countdown_publishing::{Change, Excludes, Shared, Sightings, Withheld, Withhold};
use countdown_wire::Home;

use super::Share;
use super::excludes::{FileId, Rules};
use super::wording::named;
use crate::context::Context;

/// What a watch's last version left for an owner to decide. Each publication sets it.
pub(super) type Undecided = Arc<Mutex<Option<String>>>;

/// A version that is yet to be published.
pub(super) struct Draft<'a> {
    pub shared: &'a Shared,
    /// What was read for it.
    pub scope: &'a Scope,
    /// How it differs from the newest version.
    pub changes: &'a [Change],
}

impl Share {
    /// Whether the `draft` may be published. If not, a watch has added to what the `rules` withhold,
    /// and must make the version again. A plain `share` fails instead.
    pub(super) fn review_links(
        &self,
        context: &Context,
        library: &Library,
        draft: &Draft,
        rules: &mut Rules,
        undecided: &Undecided,
    ) -> Result<bool> {
        let version = library.unbound_catalog(&self.name, draft.shared.version.root)?;
        let search = |excludes: &Excludes| {
            excludes.behind_links(&version, &self.folder, &draft.shared.unfinished)
        };
        let seen = search(&rules.excludes)?;
        let earlier = if seen.is_empty() { Sightings::new() } else { search(&rules.earlier())? };
        let mut suspects = rules.sighted().clone();
        for (path, is_by_new_line) in by_new_lines(&seen, &earlier) {
            *suspects.entry(path).or_default() |= is_by_new_line;
        }
        for (path, _) in rules.withheld().0.iter().filter(|(_, how)| **how == Withhold::Changes) {
            suspects.entry(path.clone()).or_default();
        }
        if !self.is_delivery && (self.watch || !self.allow_exposure) {
            for path in rules.excludes.escaping_by_rename(draft.changes) {
                suspects.entry(path).or_default();
            }
        }
        let places = self.withheld_places(rules);
        let ids = places.iter().filter_map(|it| file_id(it));
        rules.note_withheld_files(ids.collect(), &context.home)?;
        for path in draft.copies_of(&places, &version)? {
            suspects.entry(path).or_default();
        }
        let (files, places) = (rules.withheld_files(), Places::of(&self.folder));
        for Change { path, .. } in draft.changes.iter().filter(|_| !files.is_empty()) {
            if file_id(&places.find(path)).is_some_and(|it| files.contains(&it)) {
                suspects.entry(path.clone()).or_default();
            }
        }
        let news = draft.news_at(&version, &suspects)?;
        if !self.watch {
            // Another folder's watch may have published a link, which is no matter for this run.
            let concerns_it = |(path, by): &(&SharePath, &SharePath)| {
                suspects[*path] || draft.scope.reveals(path) || draft.scope.reveals(by)
            };
            if let Some((path, by)) = seen.iter().find(concerns_it) {
                bail!(leads_through_a_link(by, path, &seen));
            }
            let met =
                draft.shared.withheld.iter().filter(|it| rules.withheld().0.contains_key(*it));
            let changed = news.iter().map(|(path, _)| path).filter(|it| draft.scope.reveals(it));
            let met = Vec::from_iter(met.chain(changed).cloned());
            if !met.is_empty() {
                bail!(Refusal::BadInput(format!(
                    "nothing was published, as it {}",
                    withholds(&met)
                )));
            }
        } else if rules.withhold(&news, &context.home)? {
            return Ok(false);
        }
        rules.forget_sighted(draft.scope, &context.home)?;
        *undecided.lock().expect("no holder panics") = self.undecided(rules, &seen);
        Ok(true)
    }

    /// For a watch that cannot publish: notes what the patterns name through the folder's links now,
    /// within `watched`, and returns those paths. It has `patterns` besides those that its home knows.
    pub(super) fn note_links(
        &self,
        home: &Home,
        patterns: &[String],
        watched: &Scope,
    ) -> Result<Vec<SharePath>> {
        self.note_sightings(home, patterns, |now, before| {
            let mut seen = now.behind_links_in(&self.folder)?;
            seen.retain(|path, _| watched.reveals(path));
            let earlier = if seen.is_empty() {
                Sightings::new()
            } else {
                before.behind_links_in(&self.folder)?
            };
            Ok(by_new_lines(&seen, &earlier).collect())
        })
    }

    /// All that is on disk at or below the withheld paths.
    fn withheld_places(&self, rules: &Rules) -> Vec<PathBuf> {
        let places = Places::of(&self.folder);
        let tops = rules.withheld().0.keys().map(|path| places.find(path));
        let (mut waiting, mut files) = (Vec::from_iter(tops), Vec::new());
        while let Some(place) = waiting.pop() {
            let inside = place.read_dir().ok().filter(|_| !place.is_symlink());
            waiting.extend(inside.into_iter().flatten().flatten().map(|it| it.path()));
            files.push(place);
        }
        files
    }

    fn undecided(&self, rules: &Rules, seen: &Sightings) -> Option<String> {
        let places = Places::of(&self.folder);
        let is_here = |path: &&SharePath| !places.lacks(path);
        let withheld = Vec::from_iter(rules.withheld().0.keys().filter(is_here).cloned());
        let exposed = seen.iter().find(|(path, _)| !withheld.contains(path)).map(|(path, by)| {
            format!(
                "had published `{path}` before the excluded `{by}` led to it; exclude it, or remove \
                 the link"
            )
        });
        let withheld = (!withheld.is_empty()).then(|| withholds(&withheld));
        withheld.into_iter().chain(exposed).reduce(|one, other| format!("{one}. It {other}"))
    }
}

impl Draft<'_> {
    /// The changed files of `version` that have the bytes of a file at one of the `places`.
    fn copies_of(&self, places: &[PathBuf], version: &Catalog) -> Result<Vec<SharePath>> {
        let (mut by_size, mut copies) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        for Change { path, .. } in self.changes.iter().filter(|_| !places.is_empty()) {
            if let Some(file) =
                version.kind_of(path)?.and_then(|it| it.file()).filter(|it| it.size > 0)
            {
                by_size.entry(file.size).or_default().push((path, file.hash));
            }
        }
        for place in places {
            let found = place.symlink_metadata().ok().filter(|it| it.is_file());
            let Some(alike) = found.and_then(|it| by_size.get(&it.len())) else { continue };
            let read = |file| blake3::Hasher::new().update_reader(file).map(|it| it.finalize());
            let Ok(hash) = File::open(place).and_then(read) else { continue };
            copies.extend(alike.iter().filter(|it| hash == it.1.0).map(|it| it.0.clone()));
        }
        Ok(copies)
    }

    /// What `version` shows anew at the `suspects`. All of one counts if an owner's new line names it.
    fn news_at(
        &self,
        version: &Catalog,
        suspects: &BTreeMap<SharePath, bool>,
    ) -> Result<Vec<(SharePath, Withhold)>> {
        let mut news = Vec::new();
        for (path, &is_by_new_line) in suspects {
            let changes = (!is_by_new_line).then_some(self.changes);
            news.extend(Withheld::news_at(version, path, changes, &self.shared.unfinished)?);
        }
        Ok(news)
    }
}

/// Each path that was `seen`, with whether the `earlier` patterns missed it.
fn by_new_lines(seen: &Sightings, earlier: &Sightings) -> impl Iterator<Item = (SharePath, bool)> {
    seen.keys().map(|path| {
        let mut lineage = std::iter::successors(Some(path.clone()), SharePath::parent);
        (path.clone(), !lineage.any(|it| earlier.contains_key(&it)))
    })
}

fn file_id(place: &Path) -> Option<FileId> {
    let found = place.symlink_metadata().ok()?;
    let born = found.created().or(found.modified()).ok()?.duration_since(UNIX_EPOCH);
    Some((found.ino(), born.unwrap_or_default().as_nanos() as u64))
}

fn withholds(paths: &[SharePath]) -> String {
    format!(
        "withholds {}, which an exclude has named through a link or before a rename; exclude that, or \
         publish it with `share --allow-exposure`",
        named(paths)
    )
}

fn leads_through_a_link(by: &SharePath, path: &SharePath, all: &Sightings) -> Refusal {
    Refusal::BadInput(format!(
        "nothing was published, as the excluded `{by}` leads through a link to {}; exclude `{}` too, \
         or add an exception and --allow-exposure",
        named(&Vec::from_iter(all.keys().cloned())),
        pattern_for(path)
    ))
}

/// The pattern that names `path`.
fn pattern_for(path: &SharePath) -> String {
    let plain = |sign: char| match sign {
        '*' | '?' | '[' | '\\' => format!("\\{sign}"),
        '\n' | '\r' => "?".into(),
        _ => sign.into(),
    };
    let pattern = format!("/{}", String::from_iter(path.as_str().chars().map(plain)));
    pattern.strip_suffix(' ').map_or(pattern.clone(), |start| format!("{start}\\ "))
}
