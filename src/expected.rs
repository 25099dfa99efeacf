//! Checks that a capability has all that a job expects, before the job starts.

use countdown_client::{Capability, Listed};
use countdown_model::{Frames, Outcome, Refusal, Scope, SharePath};

/// Fails at the first file, folder or frame of `expected` that `capability` does not have whole.
/// It costs the listings of their folders, which the job's own look-ups then get for nothing.
pub async fn require(capability: &Capability, expected: &[Scope]) -> Result<(), Refusal> {
    let terms = capability.terms().await?;
    for item in expected {
        for path in item.paths() {
            require_path(capability, &terms.scope, path).await?;
        }
        for range in item.frames() {
            for number in range.first..=range.last {
                require_path(capability, &terms.scope, &range.path(number)?).await?;
            }
        }
    }
    Ok(())
}

async fn require_path(
    capability: &Capability,
    held: &Scope,
    path: &SharePath,
) -> Result<(), Refusal> {
    let fault = match is_whole(capability, held, path).await {
        Ok(true) => return Ok(()),
        Ok(false) => "the capability covers only a part of it; grant all of it",
        Err(refusal) if refusal.outcome() != Outcome::NotFound => return Err(refusal),
        Err(Refusal::NoSuchPath(missing)) if !held.reveals(&missing) => {
            "it is outside the capability's paths; grant it"
        }
        Err(_) => "the capability's version does not have it; share it, and grant that version",
    };
    Err(Refusal::NoSuchName(format!("`{path}` is expected, but {fault}")))
}

/// Follows links, as the job would. A pattern with no list of frames needs any one of them.
async fn is_whole(
    capability: &Capability,
    held: &Scope,
    path: &SharePath,
) -> Result<bool, Refusal> {
    let folder = capability.list_through_links(&path.parent().unwrap_or_default()).await?;
    if let Listed::Folder { entries, .. } = &folder
        && let Some(ranges) = Frames::whole_sequence(path)
        && entries.iter().any(|it| ranges.iter().any(|range| range.number_of(&it.name).is_some()))
    {
        return Ok(true);
    }
    let (real, _) = capability.resolve(path).await?;
    Ok(held.covers(&real))
}
