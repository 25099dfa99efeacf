//! From text to a [`Scenario`]: choose the size, scale, stretch, decode, validate.

use std::str::FromStr;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer};
use toml::{Table, Value};

use super::{Check, Marks, Names, PhaseMarks, Pick, Plain, Scenario, Size};
use crate::Error;

impl Scenario {
    /// Reads a scenario file. An unknown key, name or impossible value is an error with its place.
    pub fn parse(text: &str, size: Size) -> Result<Self, Error> {
        Self::parse_with(text, size, None, &[])
    }

    /// The same, at another `scale`, and with some keys of `[pass]` given other values. Each setting is a line of TOML.
    pub fn parse_with(
        text: &str,
        size: Size,
        scale: Option<f64>,
        pass: &[String],
    ) -> Result<Self, Error> {
        let mut table: Table =
            toml::from_str(text).map_err(|error| Error::at("the scenario", error))?;
        for setting in pass {
            let changes = toml::from_str(&format!("pass.{setting}"));
            overlay(&mut table, changes.map_err(|error| Error::at("--pass", error))?);
        }
        table.extend(scale.map(|scale| ("scale".into(), scale.into())));
        let mut value = Value::Table(table);
        choose_size(&mut value, size, "")?;
        let scale = value.get("scale").and_then(number).unwrap_or(1.0);
        apply_scale(&mut value, scale)?;
        let factor = value.get("stretch").and_then(number).unwrap_or(1.0);
        stretch(&mut value, factor);
        let mut scenario: Self = serde_path_to_error::deserialize(value)
            .map_err(|error| Error::at(error.path(), error.inner().message()))?;
        scenario.size = size;
        if scenario.pass.targets != Marks::default()
            || scenario.phases.iter().any(|phase| phase.targets != PhaseMarks::default())
        {
            scenario.pass.checks.push(Check::Targets);
        }
        if scenario.pass.plain.is_empty() {
            scenario.pass.plain.push(Plain::OwnCopies);
        }
        scenario.validate()?;
        Ok(scenario)
    }
}

fn overlay(table: &mut Table, changes: Table) {
    for (key, change) in changes {
        match (table.get_mut(&key), change) {
            (Some(Value::Table(inner)), Value::Table(changes)) if !inner.contains_key("small") => {
                overlay(inner, changes);
            }
            (_, value) => drop(table.insert(key, value)),
        }
    }
}

/// Replaces each `{ small, full }` pair, and refuses numbers that no key could take.
fn choose_size(value: &mut Value, size: Size, place: &str) -> Result<(), Error> {
    match value {
        Value::Table(table) if table.contains_key("small") || table.contains_key("full") => {
            let (small, full) = (table.remove("small"), table.remove("full"));
            let (Some(small), Some(full), true) = (small, full, table.is_empty()) else {
                return Err(Error::at(place, "write exactly `{ small = ..., full = ... }`"));
            };
            *value = if size == Size::Small { small } else { full };
            choose_size(value, size, place)
        }
        Value::Table(table) => table.iter_mut().try_for_each(|(key, value)| {
            choose_size(value, size, format!("{place}.{key}").trim_start_matches('.'))
        }),
        Value::Array(items) => (items.iter_mut().enumerate())
            .try_for_each(|(index, item)| choose_size(item, size, &format!("{place}[{index}]"))),
        _ => match number(value) {
            Some(number) if !number.is_finite() => Err(Error::at(place, "must be finite")),
            Some(number) if number < 0.0 && !place.ends_with(".value") => {
                Err(Error::at(place, "must not be negative"))
            }
            _ => Ok(()),
        },
    }
}

/// Replaces each `{ scaled, least }`. A whole number stays one, and is rounded up.
fn apply_scale(value: &mut Value, scale: f64) -> Result<(), Error> {
    match value {
        Value::Table(table) if table.contains_key("scaled") => {
            let written = table.to_string().trim().replace('\n', ", ");
            let (full, least) = (table.remove("scaled"), table.remove("least").unwrap_or(0.into()));
            let numbers = full.as_ref().and_then(number).zip(number(&least));
            let Some((number, least)) = numbers.filter(|_| table.is_empty()) else {
                return Err(Error::at(
                    written,
                    "write `{ scaled = NUMBER }`, with or without `least`",
                ));
            };
            let scaled = least.max(number * scale);
            // A product that is whole but for its last bits is not rounded up.
            let whole = full.filter(Value::is_integer).map(|_| (scaled - 1e-9).ceil() as i64);
            *value = whole.map_or(scaled.into(), Value::from);
            Ok(())
        }
        Value::Table(table) => table.iter_mut().try_for_each(|(_, it)| apply_scale(it, scale)),
        Value::Array(items) => items.iter_mut().try_for_each(|it| apply_scale(it, scale)),
        _ => Ok(()),
    }
}

fn stretch(value: &mut Value, factor: f64) {
    match value {
        Value::Table(table) => {
            for (key, value) in table.iter_mut().filter(|(key, _)| *key != "settle_s") {
                match number(value) {
                    Some(seconds) if key.ends_with("_s") => *value = Value::Float(seconds * factor),
                    _ => stretch(value, factor),
                }
            }
        }
        Value::Array(items) => items.iter_mut().for_each(|item| stretch(item, factor)),
        _ => {}
    }
}

fn number(value: &Value) -> Option<f64> {
    value.as_float().or(value.as_integer().map(|integer| integer as f64))
}

impl FromStr for Size {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        match text {
            "small" => Ok(Self::Small),
            "full" => Ok(Self::Full),
            _ => Err(Error::at(text, "the size is `small` or `full`")),
        }
    }
}

impl<'de> Deserialize<'de> for Names {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let names = match Value::deserialize(deserializer)? {
            Value::String(name) => Some(vec![name]),
            list => list.try_into::<Vec<String>>().ok().filter(|names| !names.is_empty()),
        };
        names.map(Self).ok_or_else(|| D::Error::custom("expected a name or a list of names"))
    }
}

impl<'de> Deserialize<'de> for Pick {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let pick = match Value::deserialize(deserializer)? {
            Value::Integer(count @ 1..) => count.try_into().ok().map(Self::Count),
            Value::String(text) => (text.strip_suffix('%'))
                .and_then(|percent| percent.trim().parse().ok())
                .filter(|percent| (0.0..=100.0).contains(percent))
                .map(Self::Percent),
            _ => None,
        };
        pick.ok_or_else(|| D::Error::custom("expected a number from 1, or a percentage: \"30%\""))
    }
}
