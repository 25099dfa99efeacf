//! `log` and `diff`: what has changed in a share, and who changed it.

use std::collections::BTreeMap;

use anyhow::Result;
use countdown_history::History;
use countdown_model::history::{
    Cause, Change, Chosen, Credit, DiffPage, Entry, How, Listing, What, Work,
};
use countdown_model::{Name, Refusal, Scope, SharePath, escape};
use indicatif::HumanBytes;
use serde::Serialize;
use serde_json::{Value, json};

use super::version::TypedVersion;
use crate::context::Context;
use crate::input::{Paths, Selection, require_a_name};
use crate::output::{counted, number, table, time, word};
use crate::sequences::{Row, fold};

/// Most lines of changes that `log` prints for one writer in one version.
const LINES_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Log {
    /// The share, or a capability that follows it
    share: String,
    /// Only the versions that changed these files, folders or frames [default: all that you may see]
    paths: Vec<String>,
    /// Most versions
    #[arg(long, short = 'n', value_name = "N", default_value_t = 20)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
}

#[derive(clap::Args)]
pub struct Diff {
    /// The share, or a capability that follows it
    share: String,
    /// The earlier version: a number, a hash, a tag, or a date or an age
    from: TypedVersion,
    /// The later version [default: the newest]
    to: Option<TypedVersion>,
    #[command(flatten)]
    paths: Paths,
}

impl Log {
    pub async fn run(self, context: &Context) -> Result<()> {
        self.paths.iter().try_for_each(|it| require_a_name(it))?;
        let asked = match self.paths.is_empty() {
            true => Selection::default(),
            false => Scope::parse(&self.paths)?.into(),
        };
        let log = open(context, &self.share, &asked).await?.log(self.limit as usize).await?;
        let lines = log.entries.iter().flat_map(|it| lines_of_entry(it, &self.share));
        context.out.lines(&Vec::from_iter(log.entries.iter().map(described_entry)), lines)?;
        if let Some(latest) = log.uncompared.last() {
            context.out.note(format_args!(
                "the changes of {} up to version {latest} are unknown, as no running peer has them and \
                 the versions before them; they may be pruned",
                counted(log.uncompared.len() as u64, "version"),
            ));
        } else if log.entries.is_empty() {
            context.out.note("no version that you may see has changed those paths");
        }
        if log.has_more {
            context.out.note("there are earlier versions; --limit shows more");
        }
        Ok(())
    }
}

impl Diff {
    pub async fn run(self, context: &Context) -> Result<()> {
        let typed = self.to.unwrap_or(TypedVersion::NEWEST);
        let mut history = open(context, &self.share, &self.paths.read()?).await?;
        let DiffPage { from, to, changes, .. } =
            history.diff(self.from.0.clone(), typed.0.clone()).await?;
        self.from.tell(from, context.out);
        typed.tell(to, context.out);
        let is_unknown = changes.iter().any(|it| it.1.is_none()) && from.number < to.number;
        if context.out.json {
            let changes = Vec::from_iter(changes.iter().map(credited));
            let value = DescribedDiff { changes, from: described(from), to: described(to) };
            return context.out.result(&value, "");
        }
        let rows = folded(changes.iter().map(|it| (&it.0, it.1.as_ref().map(|it| &it.by))));
        let row = |(mut cells, by): (Vec<_>, Option<&Vec<Name>>)| {
            cells.insert(3, by.map_or("-".into(), |it| writers(it)));
            cells
        };
        let count = counted(changes.len() as u64, "change");
        let total = format!("{count} from version {} to version {}", from.number, to.number);
        context.out.lines(&(), table(&[], rows.into_iter().map(row)).into_iter().chain([total]))?;
        if is_unknown {
            context.out.note("some writers are too far back, or in pruned versions; `countdown log` of a path may name them");
        }
        Ok(())
    }
}

/// What the typed paths stand for. They may have been deleted, so nothing is looked up.
pub async fn scope_of(asked: &Selection) -> Result<Scope, Refusal> {
    let everything = Scope::everything();
    Ok(asked.with_whole_sequences(&everything, async |_| Ok(false)).await?.unwrap_or(everything))
}

async fn open(context: &Context, share: &str, asked: &Selection) -> Result<History> {
    /// A question must fit the first frame of a connection.
    const MOST_BYTES: usize = 10 << 10;
    let (client, paths) = (context.client()?, scope_of(asked).await?);
    if paths.encoded_bytes() > MOST_BYTES {
        return Err(Refusal::over_limit("bytes of paths in one question", MOST_BYTES).into());
    }
    Ok(History::open(&client, || context.library().ok(), share, paths).await?)
}

fn lines_of_entry(entry: &Entry, share: &str) -> Vec<String> {
    let Entry { version: Chosen { number: own, unix_ms, .. }, cause, tags, works, listing } = entry;
    let tags = String::from_iter(tags.iter().map(|it| format!("  [{it}]")));
    let mut lines = Vec::new();
    for Work { by, message, within, changes } in works {
        let why = match cause {
            Cause::RevertedTo(number) => format!("  reverted to version {number}"),
            _ if message.is_empty() => String::new(),
            _ => format!("  {}", escape(message)),
        };
        let date = unix_ms.map_or("-".into(), time);
        lines.push(format!("version {own}  {date}  {}{tags}{why}", writers(by)));
        let rows =
            Vec::from_iter(folded(changes.iter().map(|it| (it, ()))).into_iter().map(|it| it.0));
        let is_cut = rows.len() > LINES_SHOWN || *listing == Listing::First;
        let mut below = table(&[], rows.into_iter().take(LINES_SHOWN));
        below.extend(match (within, listing) {
            (Some(path), _) => Some(format!(
                "delivered to {}",
                if path.is_root() { ".".into() } else { path.to_string() }
            )),
            (None, Listing::Unknown) => Some("its changes are unknown".into()),
            _ if is_cut && *own == 1 => Some("and more".into()),
            _ if is_cut => Some(format!("and more: countdown diff {share} {} {own}", own - 1)),
            _ => changes.is_empty().then(|| "no file changed".into()),
        });
        lines.extend(below.into_iter().map(|it| format!("  {it}")));
    }
    lines
}

fn writers(names: &[Name]) -> String {
    const SHOWN: usize = 3;
    let first = Vec::from_iter(names.iter().take(SHOWN).map(Name::as_str)).join(" or ");
    match names.len() {
        0 => "-".into(),
        1..=SHOWN => first,
        all => format!("{first} or {} more", number((all - SHOWN) as u64)),
    }
}

/// The cells of each line: how, what, its size, and a sequence's frames. Only changes with one `label` fold.
pub fn folded<'a, L: Copy + Ord>(
    changes: impl Iterator<Item = (&'a Change, L)>,
) -> Vec<(Vec<String>, L)> {
    let (mut files, mut rows) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    let mut add = |path: String, how: How, size: String, remark: String, label| {
        rows.push((vec![word(how), path, size, remark], label));
    };
    for (Change { path, how, what }, label) in changes {
        match *what {
            What::File { bytes } => {
                let folder = path.as_str().strip_suffix(path.name()).unwrap_or_default();
                files.entry((folder, *how, label)).or_default().push((path.name(), bytes));
            }
            What::Link => add(path.to_string(), *how, "link".into(), String::new(), label),
            What::Folder { files, bytes } => {
                let size = HumanBytes(bytes).to_string();
                add(format!("{path}/"), *how, size, counted(files, "file"), label);
            }
        }
    }
    for ((folder, how, label), files) in files {
        for row in fold(files) {
            let (name, bytes, remark) = match row {
                Row::File { name, bytes } => (escape(name).into(), bytes, String::new()),
                Row::Sequence(it) => (it.to_string(), it.bytes, it.remark("not")),
            };
            add(
                format!("{}{name}", escape(folder)),
                how,
                HumanBytes(bytes).to_string(),
                remark,
                label,
            );
        }
    }
    rows.sort_by(|one, other| one.0[1].cmp(&other.0[1]));
    rows
}

fn described(Chosen { number, root, unix_ms }: Chosen) -> Value {
    json!({"number": number, "version": root, "published_unix_ms": unix_ms})
}

fn described_entry(Entry { version, cause, tags, works, listing }: &Entry) -> Value {
    let work = |Work { by, message, within, changes }: &Work| {
        let changes = Vec::from_iter(changes.iter().map(described_change));
        json!({"by": by, "message": message, "within": within.as_ref().map(SharePath::as_str), "changes": changes})
    };
    let mut value = described(*version);
    value["tags"] = json!(tags);
    value["reverted_to"] = if let Cause::RevertedTo(it) = cause { json!(it) } else { Value::Null };
    value["listed"] = json!(listing);
    value["parts"] = works.iter().map(work).collect();
    value
}

/// A diff may have a million changes, and a [`Value`] for each would take longer than finding them.
#[derive(Serialize)]
struct DescribedDiff<'a> {
    changes: Vec<Credited<'a>>,
    from: Value,
    to: Value,
}

#[derive(Serialize)]
struct Credited<'a> {
    #[serde(flatten)]
    change: DescribedChange<'a>,
    number: Option<u64>,
    by: &'a [Name],
}

#[derive(Serialize)]
pub struct DescribedChange<'a> {
    path: &'a str,
    change: How,
    r#type: &'static str,
    bytes: Option<u64>,
    files: Option<u64>,
}

fn credited((change, credit): &(Change, Option<Credit>)) -> Credited<'_> {
    let (number, by) = credit.as_ref().map(|it| (it.number, &it.by[..])).unzip();
    Credited { change: described_change(change), number, by: by.unwrap_or_default() }
}

pub fn described_change(Change { path, how, what }: &Change) -> DescribedChange<'_> {
    let (kind, bytes, files) = match *what {
        What::File { bytes } => ("file", Some(bytes), None),
        What::Link => ("link", None, None),
        What::Folder { files, bytes } => ("folder", Some(bytes), Some(files)),
    };
    DescribedChange { path: path.as_str(), change: *how, r#type: kind, bytes, files }
}
