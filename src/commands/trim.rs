//! `--trim`: deletes the frames of an earlier take that a delivery does not have.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::str::FromStr;

use countdown_model::{FrameKind, Frames, Refusal, Scope, SharePath};

use crate::stragglers::open_files::Files;

/// A note names no more ranges than this.
const NAMED_RANGES: usize = 20;

/// A sequence, or some of its frames.
#[derive(Clone)]
pub struct Trim {
    pub typed: String,
    frames: Scope,
}

impl FromStr for Trim {
    type Err = Refusal;

    fn from_str(typed: &str) -> Result<Self, Refusal> {
        let mut frames = Scope::parse([typed])?;
        if let [pattern] = frames.paths() {
            let why = "it names no frames; type a sequence such as `sh010/beauty.####.exr`";
            let whole = Frames::whole_sequence(pattern).ok_or(Refusal::BadInput(why.into()))?;
            frames = Scope::new(Vec::new(), whole)?;
        }
        Ok(Self { typed: typed.into(), frames: frames.stated_as(FrameKind::Files)? })
    }
}

impl Trim {
    fn covers(&self, path: &SharePath) -> bool {
        self.frames.covers(path)
    }
}

/// The frames of the `trims` but for the `spared` ones. `None` if there are none.
pub fn all_frames(trims: &[Trim], spared: &[SharePath]) -> Result<Option<Scope>, Refusal> {
    let mut frames = Vec::new();
    for range in trims.iter().flat_map(|it| it.frames.frames()) {
        let beside = spared.iter().filter(|it| it.parent().as_ref() == Some(&range.folder));
        let numbers = BTreeSet::from_iter(beside.filter_map(|it| range.number_of(it.name())));
        let mut first = u64::from(range.first);
        for end in numbers.into_iter().map(u64::from).chain([u64::from(range.last) + 1]) {
            if first < end {
                frames.push(Frames {
                    first: first as u32,
                    last: (end - 1) as u32,
                    ..range.clone()
                });
            }
            first = end + 1;
        }
    }
    (!frames.is_empty()).then(|| Scope::new(Vec::new(), frames)).transpose()
}

/// Fails unless each of `trims` has a frame among the files that `local` brings to `to`. A mistyped
/// one would leave the old frames in silence.
pub fn require_delivered(trims: &[Trim], local: &Path, to: &SharePath) -> Result<(), Refusal> {
    // A missing source has an error of its own.
    if trims.is_empty() || !local.exists() {
        return Ok(());
    }
    let in_share = |inner: &Path| format!("{}/{}", to.as_str(), inner.to_str()?).parse().ok();
    let paths: Vec<SharePath> = if local.is_dir() {
        let files = Files::beneath(local);
        files.paths().filter_map(|it| in_share(it.strip_prefix(local).ok()?)).collect()
    } else if to.is_root() {
        local.file_name().and_then(|name| in_share(name.as_ref())).into_iter().collect()
    } else {
        vec![to.clone()]
    };
    match trims.iter().find(|trim| !paths.iter().any(|path| trim.covers(path))) {
        Some(Trim { typed, .. }) => Err(Refusal::BadInput(format!(
            "nothing was sent, as no delivered file is a frame of `{}`; give --trim the sequence's \
             whole path in the share",
            countdown_model::escape(typed)
        ))),
        None => Ok(()),
    }
}

/// Names the files that a retake has `left` in its sequences.
pub fn describe_left(left: &[SharePath]) -> Option<String> {
    let mut sequences = BTreeMap::<_, Vec<_>>::new();
    for path in left {
        let Some((prefix, digits, suffix)) = path.sequence() else { continue };
        let key = (path.parent(), prefix, suffix, digits.len());
        sequences.entry(key).or_default().push((digits.parse::<u32>().ok(), path));
    }
    let mut named = Vec::new();
    for ((folder, prefix, suffix, width), mut frames) in sequences {
        frames.sort();
        let follows = |one: &(Option<u32>, _), next: &(Option<u32>, _)| {
            one.0.zip(next.0).is_some_and(|(one, next)| next - one == 1)
        };
        named.extend(frames.chunk_by(follows).map(|run| match *run {
            [(Some(first), _), .., (Some(last), _)] => {
                let (folder, width) = (folder.clone().unwrap_or_default(), width as u8);
                let (prefix, suffix) = (prefix.into(), suffix.into());
                format!(
                    "`{}`",
                    Frames { folder, prefix, suffix, width, first, last, kind: FrameKind::Files }
                )
            }
            _ => format!("`{}`", run[0].1),
        }));
    }
    if named.len() > NAMED_RANGES {
        named.splice(NAMED_RANGES.., ["and more".into()]);
    }
    let cure = "if those are frames of an earlier take, deliver again with --trim SEQUENCE";
    (!named.is_empty()).then(|| format!("left as they were: {}; {cure}", named.join(", ")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn path(text: &str) -> SharePath {
        text.parse().unwrap()
    }

    #[test]
    fn a_trim_covers_only_the_frames_that_it_names() {
        let covers = |trim: &str, file| trim.parse::<Trim>().unwrap().covers(&path(file));
        assert!(
            covers("r/b.####.exr", "r/b.1009.exr") && covers("r/b.%04d.exr@1-9", "r/b.0009.exr")
        );
        for other in ["r/b.109.exr", "r/c.1009.exr", "b.1009.exr", "r/b.1009.exr/x", "r/b.1009.jpg"]
        {
            assert!(!covers("r/b.####.exr", other), "{other}");
        }
        assert!(!covers("r/b.%04d.exr@1-9", "r/b.0010.exr"));
        assert!(covers("r/b.####", "r/b.1001") && covers("r/b.####.eye2.exr", "r/b.1001.eye2.exr"));
        for bad in ["r", "", "r/b.1001.exr"] {
            assert!(bad.parse::<Trim>().is_err(), "{bad}");
        }
    }

    #[test]
    fn a_trim_covers_all_its_frames_but_the_spared() {
        let frame = |number: u32| path(&format!("r/b.{number:04}.exr"));
        for spared in [&[][..], &[1], &[2, 3, 7], &[9, 12], &[1, 2, 3, 4, 5, 6, 7, 8, 9]] {
            let paths =
                Vec::from_iter(spared.iter().copied().map(frame).chain([path("b.0005.exr")]));
            let left = all_frames(&["r/b.####.exr@1-9".parse().unwrap()], &paths).unwrap();
            for number in 0..14 {
                let is_trimmed = (1..=9).contains(&number) && !spared.contains(&number);
                assert_eq!(left.iter().any(|it| it.covers(&frame(number))), is_trimmed);
            }
        }
    }

    #[test]
    fn what_is_left_is_named_in_ranges() {
        let left = ["r/b.1010.exr", "r/b.1009.exr", "r/b.1012.exr", "v2.mov"].map(path);
        let named = "`v2.mov`, `r/b.%04d.exr@1009-1010`, `r/b.1012.exr`;";
        assert!(describe_left(&left).unwrap().contains(named));
        assert_eq!(describe_left(&[]), None);
    }
}
