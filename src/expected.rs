//! Checks that a capability has all that a job expects, before the job starts.

use std::collections::BTreeSet;

use countdown_client::{Capability, Kind, Listed};
use countdown_model::{Frames, Outcome, Refusal, Scope, SharePath};

/// Fails at the first file, folder or frame of `expected` that `capability` does not have whole.
/// It costs the listings of their folders, which the job's own look-ups then get for nothing.
pub async fn require(capability: &Capability, expected: &[Scope]) -> Result<(), Refusal> {
    let terms = capability.terms().await?;
    let mut entered = BTreeSet::new();
    let mut require_all = async |line: SharePath| {
        let mut paths = vec![line];
        while let Some(path) = paths.pop() {
            paths.extend(require_path(capability, &terms.scope, &path, &mut entered).await?);
        }
        Ok::<(), Refusal>(())
    };
    for item in expected {
        for path in item.paths() {
            require_all(path.clone()).await?;
        }
        for range in item.frames() {
            for number in range.first..=range.last {
                require_all(range.path(number)?).await?;
            }
        }
    }
    Ok(())
}

/// Gives the links that `path` stands for or holds, which must lead somewhere too.
async fn require_path(
    capability: &Capability,
    held: &Scope,
    path: &SharePath,
    entered: &mut BTreeSet<SharePath>,
) -> Result<Vec<SharePath>, Refusal> {
    let fault = match links_in(capability, held, path, entered).await {
        Ok(Some(links)) => return Ok(links),
        Ok(None) => "the capability covers only a part of it; grant all of it",
        Err(refusal) if refusal.outcome() != Outcome::NotFound => return Err(refusal),
        Err(Refusal::NoSuchPath(missing)) if !held.reveals(&missing) => {
            "it is outside the capability's paths; grant it"
        }
        Err(_) => "the capability's version does not have it; share it, and grant that version",
    };
    Err(Refusal::NoSuchName(format!("`{path}` is expected, but {fault}")))
}

/// Follows links, as the job would. A pattern with no list of frames needs any one of them.
/// `None` if only a part of it is held. No folder is `entered` twice, as links may form a ring.
async fn links_in(
    capability: &Capability,
    held: &Scope,
    path: &SharePath,
    entered: &mut BTreeSet<SharePath>,
) -> Result<Option<Vec<SharePath>>, Refusal> {
    let parent = path.parent().unwrap_or_default();
    if let Listed::Folder { entries, .. } = &capability.list_through_links(&parent).await?
        && let Some(ranges) = Frames::whole_sequence(path)
    {
        let is_frame = |name: &str| ranges.iter().any(|range| range.number_of(name).is_some());
        let mut frames = entries.iter().filter(|it| is_frame(&it.name)).peekable();
        if frames.peek().is_some() {
            let links = frames.filter(|it| matches!(it.kind, Kind::Link(_)));
            return links.map(|it| parent.join(&it.name)).collect::<Result<_, _>>().map(Some);
        }
    }
    let (real, kind) = capability.resolve(path).await?;
    if !held.covers(&real) {
        return Ok(None);
    }
    if !matches!(kind, Kind::Folder(_)) || !entered.insert(real.clone()) {
        return Ok(Some(Vec::new()));
    }
    let inside = capability.walk(Some(&Scope::new(vec![real], Vec::new())?)).await?;
    entered.extend(inside.folders);
    Ok(Some(inside.links.into_iter().map(|(link, _)| link).collect()))
}
