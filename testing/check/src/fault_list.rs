//! Faults that were applied from outside the runner, given as a file.

use serde::Deserialize;

use crate::plan::Node;
use crate::record::{Fault, FaultKind};
use crate::scenario::{Names, Verb};
use crate::{Error, Plan, micros};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct List {
    faults: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    #[serde(rename = "do")]
    verb: Verb,
    target: Names,
    from: Option<Names>,
    #[serde(default)]
    one_way: bool,
    value: Option<f64>,
    at_s: f64,
    for_s: Option<f64>,
    /// How far either edge may be from the time given.
    error_ms: f64,
}

impl Fault {
    /// Reads `faults = [{ do, target, at_s, for_s, error_ms, .. }]`. Times count from the start of
    /// the load and are not stretched. Besides the scenario's groups, a name may be one device
    /// (`farm-3`), one grantor (`grantor-0`) or everything on a machine (`machine-7`).
    pub fn parse_list(plan: &Plan, text: &str) -> Result<Vec<Self>, Error> {
        let list: List = toml::from_str(text).map_err(|error| Error::at("the faults", error))?;
        let fault = |(index, entry): (usize, Entry)| {
            let place = format!("faults[{index}]");
            let nodes = |names: &Names| {
                let each = names.0.iter().map(|name| match nodes_named(plan, name) {
                    nodes if nodes.is_empty() => {
                        Err(Error::at(&place, format!("nothing is named `{name}`")))
                    }
                    nodes => Ok(nodes),
                });
                each.collect::<Result<Vec<_>, _>>().map(|nodes| nodes.concat())
            };
            let from =
                entry.from.as_ref().filter(|names| !names.has("all")).map(nodes).transpose()?;
            let kind =
                FaultKind::of(entry.verb, entry.value.unwrap_or_default(), from, entry.one_way);
            let kind =
                kind.ok_or_else(|| Error::at(&place, format!("`{}` is no fault", entry.verb)))?;
            let (start, error) = (micros(entry.at_s), micros(entry.error_ms / 1e3));
            let end = entry.for_s.map(|lasts| micros(entry.at_s + lasts));
            Ok(Self::around(kind, nodes(&entry.target)?, start, end, error))
        };
        list.faults.into_iter().enumerate().map(fault).collect()
    }
}

impl FaultKind {
    /// The fault that a verb stands for, if it is one. `value` is in the unit of a scenario file.
    pub(crate) fn of(
        verb: Verb,
        value: f64,
        from: Option<Vec<Node>>,
        one_way: bool,
    ) -> Option<Self> {
        Some(match verb {
            Verb::Revoke | Verb::Overdraw | Verb::Surge | Verb::Slow => return None,
            Verb::Crash => Self::Crash,
            Verb::OldDisk => Self::OldDisk { age: micros(value) },
            Verb::EmptyDisk => Self::EmptyDisk,
            Verb::Pause => Self::Pause,
            Verb::Cut => Self::Cut { from, one_way },
            Verb::SlowDisk => Self::SlowDisk { write: micros(value / 1e3) },
            Verb::Corrupt => Self::Corrupt { percent: value },
            Verb::Clock => Self::Clock { seconds: value },
            Verb::Lie => Self::Lie,
            Verb::Clone => Self::Clone,
        })
    }
}

fn nodes_named(plan: &Plan, name: &str) -> Vec<Node> {
    let number = |prefix| name.strip_prefix(prefix).and_then(|digits| digits.parse::<u32>().ok());
    let (machine, member) = (number("machine-"), number("grantor-"));
    let mut nodes = plan.nodes_named(&Names(vec![name.into()]));
    for (index, grantor) in (0..).zip(&plan.grantors) {
        if member == Some(index) || machine == Some(grantor.machine) {
            nodes.push(Node::Grantor(index));
        }
    }
    for (index, device) in (0..).zip(&plan.devices) {
        if device.name.as_str() == name || machine == Some(device.machine) {
            nodes.push(Node::Device(index));
        }
    }
    nodes
}
