//! A share's largest versions of the last week, so that many small losses count as one large one.

use std::time::SystemTime;

use countdown_content::LibraryError;
use countdown_content::store::{Format, Reader, ShareDir, small_files};
use countdown_model::Hash;
use countdown_model::command::Version;

const PEAKS: Format = Format { magic: *b"CNTDNPEK", version: 1 };
const DAYS: u64 = 7;
const DAY_MS: u64 = 24 * 3600 * 1000;

/// The version with the most files, or the most bytes, of those that were the newest on one day.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Peak {
    /// Since 1970.
    day: u64,
    version: Version,
}

/// Records that `newest` is the newest version today, and came after the `replaced` ones, which each
/// have the time of their end. Returns the versions that a loss is measured against.
pub(super) fn note(
    share_dir: &ShareDir,
    replaced: &[(u64, Version)],
    newest: Version,
) -> Result<Vec<Version>, LibraryError> {
    let day = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64 / DAY_MS;
    // Without them the folder is still measured against the newest version.
    let before =
        small_files::read(&share_dir.peaks(), &PEAKS, parse).ok().flatten().unwrap_or_default();
    let replaced =
        replaced.iter().map(|&(unix_ms, version)| Peak { day: unix_ms / DAY_MS, version });
    let others = replaced.fold(Vec::new(), |peaks, peak| with(&peaks, peak));
    let peaks = with(&[before.clone(), others].concat(), Peak { day, version: newest });
    if peaks != before {
        small_files::write(&share_dir.peaks(), &PEAKS, &encode(&peaks))?;
    }
    Ok(peaks.iter().map(|peak| peak.version).collect())
}

pub(super) fn is_under_half(now: u64, before: u64) -> bool {
    now.saturating_mul(2) < before
}

fn with(peaks: &[Peak], newest: Peak) -> Vec<Peak> {
    let Version { files, bytes, .. } = newest.version;
    // If the newest version has lost half of a peak, an owner has allowed that.
    let stands = |peak: &Peak| {
        peak.day.abs_diff(newest.day) <= DAYS
            && !is_under_half(files, peak.version.files)
            && !is_under_half(bytes, peak.version.bytes)
    };
    let mut standing: Vec<_> = peaks.iter().copied().filter(stands).chain([newest]).collect();
    standing.sort_by_key(|peak| peak.day);
    let mut peaks = Vec::new();
    for day in standing.chunk_by(|one, other| one.day == other.day) {
        peaks.extend(day.iter().rev().max_by_key(|peak| peak.version.files));
        peaks.extend(day.iter().rev().max_by_key(|peak| peak.version.bytes));
    }
    peaks
}

fn encode(peaks: &[Peak]) -> Vec<u8> {
    let mut body = Vec::new();
    for Peak { day, version: Version { root, files, bytes } } in peaks {
        body.extend([day, files, bytes].into_iter().flat_map(|number| number.to_le_bytes()));
        body.extend(root.0);
    }
    body
}

fn parse(body: &[u8]) -> Option<Vec<Peak>> {
    let (mut body, mut peaks) = (Reader(body), Vec::new());
    while !body.0.is_empty() {
        let (day, files, bytes) = (body.u64().ok()?, body.u64().ok()?, body.u64().ok()?);
        let root = Hash(body.take(size_of::<Hash>()).ok()?.try_into().ok()?);
        peaks.push(Peak { day, version: Version { root, files, bytes } });
    }
    Some(peaks)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peak_stands_for_a_week_or_until_its_loss_is_allowed() {
        let peak =
            |day, files| Peak { day, version: Version { root: Hash([7; 32]), files, bytes: 9 } };
        let most_files = |history: &[(u64, u64)]| {
            let add = |peaks: Vec<_>, &(day, files)| with(&peaks, peak(day, files));
            let peaks = history.iter().fold(Vec::new(), add);
            assert_eq!(parse(&encode(&peaks)).unwrap(), peaks);
            peaks.iter().map(|peak| peak.version.files).max().unwrap()
        };
        assert_eq!(most_files(&[(1, 60), (1, 100), (1, 80), (8, 50)]), 100);
        assert_eq!(most_files(&[(1, 100), (2, 80), (9, 50)]), 80);
        assert_eq!(most_files(&[(1, 100), (1, 49)]), 49);
    }
}
