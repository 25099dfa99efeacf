//! Format 2 logged frames unread. Replay put their names in NFC, and skipped a frame with a name
//! that could not be typed or a path in another form.

use countdown_model::{Name, Refusal, Scope, SharePath};
use serde::de::Error;
use serde::{Deserialize, Deserializer};

pub fn name<'de, D: Deserializer<'de>>(input: D) -> Result<Name, D::Error> {
    String::deserialize(input)?.parse().map_err(D::Error::custom)
}

pub fn names<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Name>, D::Error> {
    let texts = Vec::<String>::deserialize(input)?;
    texts.iter().map(|text| text.parse().map_err(D::Error::custom)).collect()
}

pub fn scope<'de, D: Deserializer<'de>>(input: D) -> Result<Scope, D::Error> {
    canonical(Scope::deserialize(input)?).map_err(D::Error::custom)
}

pub fn optional_scope<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Scope>, D::Error> {
    Option::deserialize(input)?.map(canonical).transpose().map_err(D::Error::custom)
}

fn canonical(scope: Scope) -> Result<Scope, Refusal> {
    let frames = scope.frames().iter().map(|range| range.path(range.last));
    for path in scope.paths().iter().cloned().map(Ok).chain(frames) {
        SharePath::canonical(path?.as_str())?;
    }
    Ok(scope)
}
