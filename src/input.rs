//! What people type: counts, lists of paths and lists of devices.

use std::collections::BTreeSet;
use std::io::Read;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::{fs, io};

pub use countdown_model::words::shown;
use countdown_model::{FrameKind, Frames, Name, Refusal, Scope, SharePath, escape, limits};
use futures::{StreamExt, TryStreamExt, stream};

/// Far more than the longest list that any command accepts.
const MAX_TEXT_MIB: u64 = 16;
const LOOKUPS_AT_ONCE: usize = 32;
/// How many lengths of a line's padding are tried on each side, before the whole line is.
const PADDING_TRIED: usize = 4;

/// The `--path` and `--paths-from` options.
#[derive(Debug, clap::Args)]
pub struct Paths {
    /// A file, a folder, or frames such as sh010/plate.####.exr@1001-1100 [default: everything]
    #[arg(long = "path", value_name = "P", num_args = 1..)]
    paths: Vec<String>,
    /// Read paths from FILE, one to a line (- for stdin)
    #[arg(long, value_name = "FILE")]
    paths_from: Option<PathBuf>,
}

/// The `--to` and `--to-from` options.
#[derive(Debug, clap::Args, Default)]
#[group(required = true)]
pub struct Recipients {
    /// The devices, by name. A capability may go to team:NAME, whose members share its count
    #[arg(long, value_name = "DEVICE", num_args = 1.., value_delimiter = ',')]
    #[arg(value_parser = Name::of_holder)]
    to: Vec<Name>,
    /// Read devices from FILE, one to a line (- for stdin)
    #[arg(long, value_name = "FILE")]
    to_from: Option<PathBuf>,
}

/// The paths that were asked for, before they are compared with what exists.
#[derive(Default)]
pub struct Selection {
    pub scope: Option<Scope>,
    /// The lines of the list that had spaces around them.
    padded: Vec<String>,
    /// The paths that were typed with a slash at the end.
    slashed: BTreeSet<SharePath>,
}

impl From<Scope> for Selection {
    fn from(scope: Scope) -> Self {
        Self::of(scope)
    }
}

/// Refuses what `"$SHOT"` and `"$SEQUENCE/$SHOT"` give with neither set.
pub fn require_a_name(path: &str) -> Result<(), Refusal> {
    let fault = match path {
        "" => "--path is empty".into(),
        _ if path.bytes().all(|it| it == b'/') => {
            format!("the path `{path}` names no file or folder")
        }
        _ => return Ok(()),
    };
    Err(Refusal::BadInput(format!("{fault}; type `.` for everything")))
}

impl Paths {
    /// The scope is `None` if neither option was given. An empty path or list is refused, so that
    /// a script's unset variable never stands for the whole share.
    pub fn read(&self) -> Result<Selection, Refusal> {
        let list = self.paths_from.as_deref().map(List::read).transpose()?;
        let lines = || list.iter().flat_map(List::lines);
        let items = self.paths.iter().map(String::as_str).chain(lines().map(|it| it.1.trim()));
        items.clone().try_for_each(require_a_name)?;
        let slashed = items.clone().filter(|it| it.ends_with('/')).flat_map(str::parse).collect();
        let mut taken: usize = 0;
        let scope = Scope::parse(items.inspect(|_| taken += 1));
        // The last item that was taken may be the one at fault.
        if let (Err(_), Some(list), Some(last)) =
            (&scope, &list, taken.checked_sub(self.paths.len() + 1))
            && let Some((number, line)) = lines().nth(last)
        {
            Scope::parse([line.trim()]).map_err(|error| list.fault(number, &error))?;
        }
        let scope = (taken > 0).then_some(scope).transpose()?;
        let padded = lines().map(|(_, line)| line).filter(|line| *line != line.trim());
        let padded = padded.collect::<BTreeSet<_>>().into_iter().map(String::from).collect();
        Ok(Selection { scope, padded, slashed })
    }
}

/// Reads a list of paths, and keeps each line apart, so that no folder hides a name within it.
pub fn each_path(file: &Path) -> Result<Vec<Scope>, Refusal> {
    let list = List::read(file)?;
    let parse = |line: &str| require_a_name(line).and_then(|()| Scope::parse([line]));
    list.lines().map(|(at, line)| parse(line.trim()).map_err(|it| list.fault(at, &it))).collect()
}

impl Selection {
    pub fn of(scope: Scope) -> Self {
        Self { scope: Some(scope), ..Self::default() }
    }

    /// Like [`with_whole_sequences`]. A pattern that was typed with a slash stands for folders.
    pub async fn with_whole_sequences(
        &self,
        held: &Scope,
        exists: impl AsyncFn(&SharePath) -> Result<bool, Refusal>,
    ) -> Result<Option<Scope>, Refusal> {
        let Some(scope) = &self.scope else { return Ok(None) };
        expanded(scope, &self.slashed, held, exists).await.map(Some)
    }

    /// What lines of the list would name with some of their spaces, where that is something else.
    pub fn padded_items(&self) -> impl Iterator<Item = &str> {
        let differs = |(bare, padded): &(&str, &str)| {
            Scope::parse([padded]).is_ok_and(|padded| Scope::parse([bare]) != Ok(padded))
        };
        self.padded_pairs().filter(differs).map(|(_, padded)| padded)
    }

    fn padded_pairs(&self) -> impl Iterator<Item = (&str, &str)> {
        self.padded.iter().flat_map(|line| paddings(line).map(|one| (line.trim(), one)))
    }

    /// Refuses a line of the list that names one thing with its spaces and another without.
    pub async fn require_unambiguous(
        &self,
        exists: impl AsyncFn(&Scope) -> Result<bool, Refusal>,
    ) -> Result<(), Refusal> {
        let exists = async |item: &str| match Scope::parse([item]) {
            Ok(scope) => exists(&scope).await,
            Err(_) => Ok(false),
        };
        let check = async |(bare, padded): (&str, &str)| {
            if Scope::parse([padded]) == Scope::parse([bare])
                || !(exists(padded).await? && exists(bare).await?)
            {
                return Ok(());
            }
            let (bare, padded) = (escape(bare), escape(padded));
            Err(Refusal::BadInput(format!(
                "a line of the list could mean `{bare}` or `{padded}`, and both exist; remove its \
                 spaces for the first, or give the second with --path"
            )))
        };
        stream::iter(self.padded_pairs().map(check)).buffered(LOOKUPS_AT_ONCE).try_collect().await
    }
}

/// `scope`, with each pattern that has no frame list taken for all of its sequence that is `held`.
/// A name that `exists` stays a name.
pub async fn with_whole_sequences(
    scope: &Scope,
    held: &Scope,
    exists: impl AsyncFn(&SharePath) -> Result<bool, Refusal>,
) -> Result<Scope, Refusal> {
    expanded(scope, &BTreeSet::new(), held, exists).await
}

async fn expanded(
    scope: &Scope,
    slashed: &BTreeSet<SharePath>,
    held: &Scope,
    exists: impl AsyncFn(&SharePath) -> Result<bool, Refusal>,
) -> Result<Scope, Refusal> {
    let (mut paths, mut frames) = (Vec::new(), scope.frames().to_vec());
    for path in scope.paths() {
        let whole = Frames::whole_sequence(path).unwrap_or_default();
        let ranges: Vec<_> = whole.iter().flat_map(|range| held.clip(range)).collect();
        if ranges.is_empty() || exists(path).await? {
            paths.push(path.clone());
        } else if slashed.contains(path) {
            frames.extend(ranges.iter().map(|it| it.stated_as(FrameKind::Folders)));
        } else {
            frames.extend(ranges);
        }
    }
    Scope::new(paths, frames)
}

/// The line with some of its spaces, since an editor may have added the others.
fn paddings(line: &str) -> impl Iterator<Item = &str> {
    let (start, end) = (line.len() - line.trim_start().len(), line.trim_end().len());
    let cuts = move |range: RangeInclusive<usize>| range.filter(|at| line.is_char_boundary(*at));
    let starts = cuts(0..=start).rev().take(PADDING_TRIED);
    starts
        .flat_map(move |from| {
            cuts(end..=line.len()).take(PADDING_TRIED).map(move |to| &line[from..to])
        })
        .chain([line])
}

impl Recipients {
    /// Each device once, in the order given.
    pub fn names(&self) -> Result<Vec<Name>, Refusal> {
        let list = self.to_from.as_deref().map(List::read).transpose()?;
        let listed = list.iter().flat_map(|list| {
            list.lines().map(|(number, line)| {
                Name::of_holder(line.trim()).map_err(|it| list.fault(number, &it))
            })
        });
        let (mut names, mut seen) = (Vec::new(), BTreeSet::new());
        for name in self.to.iter().cloned().map(Ok).chain(listed) {
            let name: Name = name?;
            names.extend(seen.insert(name.clone()).then_some(name));
            if names.len() > limits::HOLDERS_PER_CALL {
                return Err(Refusal::over_limit("holders in one call", limits::HOLDERS_PER_CALL));
            }
        }
        Ok(names)
    }
}

/// Reads a count of at least 1, typed as `48000`, `48,000`, `48k`, `1.5m` or `2g`.
pub fn count(text: &str) -> Result<u64, String> {
    let lower = text.trim().to_ascii_lowercase();
    let (number, zeros) = [('k', 3), ('m', 6), ('g', 9)]
        .into_iter()
        .find_map(|(suffix, zeros)| Some((lower.strip_suffix(suffix)?, zeros)))
        .unwrap_or((&lower, 0));
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let mut groups = whole.split(',');
    let lead = groups.next().map_or(0, str::len);
    let grouped = !whole.contains(',') || (lead <= 3 && groups.all(|group| group.len() == 3));
    let digits = format!("{}{fraction:0<zeros$}", whole.replace(',', ""));
    let plain = digits.bytes().all(|byte| byte.is_ascii_digit());
    if lead == 0 || !grouped || !plain || fraction.len() > zeros {
        return Err("type a whole number such as 48000, 48,000 or 48k".into());
    }
    match digits.parse() {
        Ok(0) => Err("a count is at least 1; there is no unlimited count".into()),
        Ok(count) if count <= limits::COUNT => Ok(count),
        _ => Err(format!("the largest count is {}", limits::COUNT)),
    }
}

/// Like [`count`], for leaves and devices.
pub fn small_count(text: &str) -> Result<u32, String> {
    count(text)?.try_into().map_err(|_| format!("the most is {}", u32::MAX))
}

/// Reads a number of bytes, typed as `500M`, `6GiB` or `1.5 TB`.
pub fn size(text: &str) -> Result<u64, String> {
    let size = text.trim().parse::<bytesize::ByteSize>();
    size.map(|size| size.0).map_err(|_| "type a size such as 500M, 6GiB or 1.5TB".into())
}

/// Reads a text file, or stdin for `-`.
pub fn read_text(file: &Path) -> Result<String, Refusal> {
    let unreadable = |error| bad_file(file, format_args!("cannot be read: {error}"));
    let source: Box<dyn Read> = match file == "-" {
        true => Box::new(io::stdin()),
        false => Box::new(fs::File::open(file).map_err(unreadable)?),
    };
    let mut source = source.take((MAX_TEXT_MIB << 20) + 1);
    let text = io::read_to_string(&mut source);
    if source.limit() == 0 {
        return Err(bad_file(file, format_args!("is too long: the limit is {MAX_TEXT_MIB} MiB")));
    }
    Ok(text.map_err(unreadable)?.trim_start_matches('\u{feff}').to_owned())
}

/// A file with one item on each line.
struct List<'a> {
    file: &'a Path,
    text: String,
}

impl<'a> List<'a> {
    fn read(file: &'a Path) -> Result<Self, Refusal> {
        let list = Self { file, text: read_text(file)?.replace("\r\n", "\n") };
        if list.lines().next().is_none() {
            return Err(bad_file(file, format_args!("lists nothing; put one item on each line")));
        }
        Ok(list)
    }

    /// Each line that is not blank, with its number and its spaces.
    fn lines(&self) -> impl Iterator<Item = (usize, &str)> + Clone {
        (1..).zip(self.text.split(['\n', '\r'])).filter(|(_, line)| !line.trim().is_empty())
    }

    fn fault(&self, line: usize, error: &Refusal) -> Refusal {
        bad_file(self.file, format_args!("line {line}: {error}"))
    }
}

fn bad_file(file: &Path, fault: std::fmt::Arguments) -> Refusal {
    Refusal::BadInput(format!("`{}` {fault}", shown(file)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_are_read_as_people_type_them() {
        for text in ["48000", "48,000", "48k", "48K", "0.048m", " 48000 "] {
            assert_eq!(count(text), Ok(48_000), "{text}");
        }
    }

    #[test]
    fn zero_and_ambiguous_counts_are_refused() {
        let huge = "99999999999999999999";
        for text in ["0", "0k", "", "k", "-1", "+1", "48.000", "4,8", "1,5k", "1.0005k", huge] {
            assert!(count(text).is_err(), "{text}");
        }
    }
}
