//! Compares every message and log entry with its recorded bytes, since other releases read them.
//!
//! The record has a line for each variant of each enum that a frame can hold: the frame's type, the
//! variants that lead there, and the bytes. It is here because only this crate sees all the types.

mod maker;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use countdown_model::{delivery, group, merge, read, relay, upkeep};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::maker::{Choices, Enum, Maker, NO_VALUE};
use crate::members::protocol;

const RECORD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src/recorded/messages.txt");

/// The bytes of a value, unless it has none, and the enums in it.
type Made = (Option<Vec<u8>>, Vec<Enum>);
type Make = fn(&[String]) -> Made;

/// What a frame or an entry can hold.
macro_rules! types {
    ($($kind:ty),* $(,)?) => { [$((stringify!($kind), make::<$kind> as Make)),*] };
}

const TYPES: &[(&str, Make)] = &types![
    group::Hello,
    group::ToGrantor,
    group::FromGrantor,
    read::ToPeer,
    read::FromPeer,
    merge::FromMerger,
    merge::ToMerger,
    relay::ToRelay,
    relay::FromRelay,
    delivery::ToReceiver,
    delivery::FromReceiver,
    upkeep::FromMirror,
    upkeep::AwaitedFile,
    upkeep::Original,
    protocol::Opening,
    protocol::GroupInfo,
    protocol::Request,
    protocol::Response,
    countdown_storage::SnapshotInfo,
    countdown_ledger::Step,
    crate::state::Head,
];

fn make<T: DeserializeOwned + Serialize>(choices: &[String]) -> Made {
    let met = RefCell::default();
    let bytes = match T::deserialize(Maker::new(choices, &met)) {
        Ok(value) => Some(postcard::to_stdvec(&value).unwrap()),
        Err(error) if error.to_string() == NO_VALUE => None,
        Err(error) => panic!("cannot make {choices:?}: {error}"),
    };
    (bytes, met.into_inner())
}

/// The lines that `recorded` names, as they are now, and one for each variant that those leave out.
fn present_lines(recorded: &str) -> BTreeMap<String, String> {
    let labels = recorded.lines().filter_map(|line| Some(line.split_once(" = ")?.0));
    let words = |label: &str| Choices::from_iter(label.split(' ').map(String::from));
    let mut queue = Vec::from_iter(labels.chain(TYPES.iter().map(|it| it.0)).map(words));
    let (mut lines, mut covered) = (BTreeMap::new(), BTreeSet::new());
    while !queue.is_empty() {
        let mut met = Vec::new();
        for choices in std::mem::take(&mut queue) {
            let Some((_, make)) = TYPES.iter().find(|it| it.0 == choices[0]) else { continue };
            let (bytes, enums) = make(&choices);
            let mut unused = BTreeSet::from_iter(choices[1..].iter().cloned());
            for &(name, variants) in enums.iter().filter(|it| !it.1.is_empty()) {
                let named = |variant: &&str| format!("{name}::{variant}");
                let chosen = variants.iter().map(named).find(|it| choices.contains(it));
                unused.remove(chosen.as_deref().unwrap_or_default());
                covered.insert((variants, chosen.unwrap_or(named(&variants[0]))));
                met.extend(variants.iter().map(|it| (choices.clone(), variants, named(it))));
            }
            if let (Some(bytes), true) = (bytes, unused.is_empty()) {
                let hex = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
                lines.insert(choices.join(" "), hex);
            }
        }
        for (mut choices, variants, variant) in met {
            let prefix = format!("{}::", variant.split_once("::").expect("it was joined").0);
            let is_sibling =
                |it: &String| it.strip_prefix(&prefix).is_some_and(|it| variants.contains(&it));
            if !choices.iter().any(is_sibling) && covered.insert((variants, variant.clone())) {
                choices.push(variant);
                queue.push(choices);
            }
        }
    }
    lines
}

#[test]
fn every_message_has_its_recorded_bytes() {
    let recorded = std::fs::read_to_string(RECORD).unwrap();
    let lines = present_lines(&recorded);
    let present = String::from_iter(lines.iter().map(|(label, hex)| format!("{label} = {hex}\n")));
    if std::env::var_os("RECORD_MESSAGES").is_some() {
        return std::fs::write(RECORD, present).unwrap();
    }
    let labels_only_in = |one: &str, other: &str| {
        let other = BTreeSet::from_iter(other.lines());
        let lines = one.lines().filter(|line| !other.contains(line));
        Vec::from_iter(lines.filter_map(|line| line.split(" = ").next().map(String::from)))
    };
    let again = "run `RECORD_MESSAGES=1 cargo test -p countdown-grantor --lib recorded`";
    let changed = labels_only_in(&recorded, &present);
    assert!(
        changed.is_empty(),
        "a released message may not change: {changed:#?}\nIf it is unreleased, or only a name has \
         changed, {again}"
    );
    let added = labels_only_in(&present, &recorded);
    assert!(added.is_empty(), "these are new: {added:#?}\nTo record them, {again}");
}
