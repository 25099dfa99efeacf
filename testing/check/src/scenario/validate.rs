//! Rules that span keys: names that must exist, and values that could not be honoured.

use std::collections::BTreeSet;

use countdown_model::SharePath;

use super::{EventRule, Length, Mix, Names, Scenario, Trick, Verb};
use crate::Error;

/// Most devices, files, capabilities or agents in a scenario, and most repeats of an event.
const MAX_ITEMS: u64 = 20_000_000;

/// Every peer stores each of them before the load.
const MAX_VERSIONS: f64 = 1_000.0;

/// A table of the file, for errors.
struct Place(String);

impl Place {
    fn of(list: &str, index: usize) -> Self {
        Self(format!("{list}[{index}]."))
    }

    fn needs(&self, holds: bool, key: &str, problem: &str) -> Result<(), Error> {
        if holds { Ok(()) } else { Err(Error::at(format!("{}{key}", self.0), problem)) }
    }

    fn names(&self, key: &str, names: Option<&Names>, known: &[&str]) -> Result<(), Error> {
        names.iter().flat_map(|names| &names.0).try_for_each(|name| {
            let problem = format!("`{name}` is not one of: {}", known.join(", "));
            self.needs(known.contains(&name.as_str()), key, &problem)
        })
    }

    fn length<T: Copy + Into<f64>>(&self, key: &str, length: Length<T>) -> Result<(), Error> {
        match length {
            Length::Single(_) => self.needs(length.mean() >= 1.0, key, "must be at least 1"),
            Length::Range([low, high]) => {
                self.needs((1..=high).contains(&low), key, "is [low, high], both at least 1")
            }
        }
    }

    fn mix(&self, key: &str, mix: &Mix) -> Result<(), Error> {
        self.needs(mix.iter().any(|(_, weight)| *weight > 0.0), key, "needs a weight above 0")
    }
}

/// The names of each kind of group.
struct Known<'a> {
    sites: Vec<&'a str>,
    devices: Vec<&'a str>,
    files: Vec<&'a str>,
    caps: Vec<&'a str>,
    agents: Vec<&'a str>,
}

impl Scenario {
    pub(super) fn validate(&self) -> Result<(), Error> {
        let known = Known {
            sites: unique("sites", self.sites.iter().map(|site| (&site.name, 1)))?,
            devices: unique("devices", self.devices.iter().map(|d| (&d.name, d.count.into())))?,
            files: unique(
                "files",
                self.files.iter().map(|f| (&f.name, u64::from(f.shots) * u64::from(f.per_shot))),
            )?,
            caps: unique("caps", self.caps.iter().map(|c| (&c.name, c.count.into())))?,
            agents: unique("agents", self.agents.iter().map(|a| (&a.name, a.count.into())))?,
        };
        let top = Place(String::new());
        top.needs(self.duration_s > 0.0, "duration_s", "must be above 0")?;
        top.needs(self.warmup_s < self.duration_s, "warmup_s", "must be below duration_s")?;
        top.needs(self.give_up_ms > 0.0, "give_up_ms", "must be above 0")?;
        let members = Names(self.grantors.sites.clone());
        top.needs((1..=9).contains(&members.0.len()), "grantors.sites", "needs 1 to 9 members")?;
        top.names("grantors.sites", Some(&members), &known.sites)?;
        if let Some(every) = self.publish_every_s {
            let is_few = self.duration_s <= every * MAX_VERSIONS;
            top.needs(is_few, "publish_every_s", &format!("may give {MAX_VERSIONS} versions"))?;
            let is_plain = self.agents.iter().all(|group| group.tricks.is_empty())
                && self.events.iter().all(|rule| rule.verb != Verb::Corrupt);
            top.needs(is_plain, "publish_every_s", "does not go with `tricks` or `corrupt`")?;
        }
        self.validate_stores(&known)?;
        self.validate_readers(&known)?;
        self.validate_latecomers()?;
        for (index, phase) in self.phases.iter().enumerate() {
            let place = Place::of("phases", index);
            let until = phase.until_s.unwrap_or(f64::INFINITY).min(self.duration_s);
            place.needs(phase.from_s < until, "from_s", "must be below until_s and duration_s")?;
            place.names("agents", phase.agents.as_ref(), &known.agents)?;
        }
        self.events
            .iter()
            .enumerate()
            .try_for_each(|(i, rule)| self.validate_event(i, rule, &known))
    }

    fn validate_stores(&self, known: &Known) -> Result<(), Error> {
        for (index, group) in self.devices.iter().enumerate() {
            let place = Place::of("devices", index);
            place.names("site", Some(&group.site), &known.sites)?;
            place.needs(group.per_machine > 0, "per_machine", "must be at least 1")?;
            let spells = match (group.online_s, group.offline_s) {
                (Some(online), Some(_)) => online >= 0.001,
                (online, offline) => online == offline,
            };
            place.needs(spells, "online_s", "must be above 0, and goes with offline_s")?;
            let has_files = self.files.iter().any(|set| set.on.has(&group.name));
            place.needs(!(group.relay && has_files), "relay", "is not for devices with files")?;
            let fits = group.on_demand_gib.is_none_or(|size| size > 0.0 && has_files);
            place.needs(fits, "on_demand_gib", "must be above 0, for devices with files")?;
            let is_reached = !group.behind_router || self.devices.iter().any(|it| it.relay);
            place.needs(is_reached, "behind_router", "needs a group of relays")?;
        }
        for (index, set) in self.files.iter().enumerate() {
            let place = Place::of("files", index);
            let folder =
                SharePath::canonical(&set.name).is_ok_and(|path| path.parts().count() == 1);
            place.needs(folder, "name", "must be usable as the name of a folder")?;
            place.names("on", Some(&set.on), &known.devices)?;
            place.mix("size_kib", &set.size_kib)?;
            place.length("copies", set.copies)?;
            place.needs(set.hot_copies != Some(0), "hot_copies", "must be at least 1")?;
            let is_used = set.hot_shots.is_none() || set.hot_copies.is_some();
            place.needs(is_used, "hot_shots", "goes with hot_copies")?;
        }
        Ok(())
    }

    fn validate_readers(&self, known: &Known) -> Result<(), Error> {
        for (index, class) in self.caps.iter().enumerate() {
            let place = Place::of("caps", index);
            place.names("parent", class.parent.as_ref(), &known.caps)?;
            place.names("holder", class.holder.as_ref(), &known.devices)?;
            place.names("files", class.files.as_ref(), &known.files)?;
            place.needs(class.shots != Some(0), "shots", "must be at least 1")?;
            place.needs(!class.pooled || class.parent.is_some(), "pooled", "needs a parent")?;
        }
        for (index, group) in self.agents.iter().enumerate() {
            let place = Place::of("agents", index);
            place.names("on", Some(&group.on), &known.devices)?;
            place.names("caps", Some(&group.caps), &known.caps)?;
            place.mix("read_kib", &group.read_kib)?;
            place.needs(group.rate.0 <= group.rate.1, "rate", "is [low, high]")?;
            place.needs(group.rate.1 <= 1e7, "rate", "must be at most 10,000,000")?;
            place.length("burst", group.burst)?;
            place.length("run", group.run)?;
            let splits = group.tricks.contains(&Trick::Split);
            place.needs(splits == (group.split > 0), "split", "goes with the trick `split`")?;
            place.needs(!group.confirms || group.job_s.is_some(), "confirms", "goes with job_s")?;
            if let Some(job) = group.job_s {
                place.needs(job >= 0.001, "job_s", "must be at least 0.001")?;
                let mut parents = self.caps.iter().flat_map(|c| &c.parent).flat_map(|p| &p.0);
                let childless = !parents.any(|parent| group.caps.has(parent));
                place.needs(
                    childless,
                    "job_s",
                    "cannot replace capabilities that have children",
                )?;
            }
        }
        Ok(())
    }

    /// What comes during the load only loads the group, so nothing else may depend on it.
    fn validate_latecomers(&self) -> Result<(), Error> {
        let is_struck = |name: &str| self.events.iter().any(|rule| rule.target.has(name));
        let names = |names: &Option<Names>, name: &str| names.iter().any(|it| it.has(name));
        for (index, group) in self.devices.iter().enumerate() {
            let name = &group.name;
            let is_used = group.relay
                || is_struck(name)
                || self.files.iter().any(|set| set.on.has(name))
                || self.agents.iter().any(|agents| agents.on.has(name))
                || self.caps.iter().any(|it| it.made_s.is_none() && names(&it.holder, name));
            let fits = group.join_s.is_none_or(|at| at < self.duration_s && !is_used);
            let problem = "must be within the load, for devices that only hold what has made_s";
            Place::of("devices", index).needs(fits, "join_s", problem)?;
        }
        for (index, class) in self.caps.iter().enumerate() {
            let is_used = is_struck(&class.name)
                || self.agents.iter().any(|agents| agents.caps.has(&class.name))
                || self.caps.iter().any(|other| names(&other.parent, &class.name));
            let fits = class.made_s.is_none_or(|at| at < self.duration_s && !is_used);
            let problem = "must be within the load, for a class with no agents, children or events";
            Place::of("caps", index).needs(fits, "made_s", problem)?;
        }
        Ok(())
    }

    fn validate_event(&self, index: usize, rule: &EventRule, known: &Known) -> Result<(), Error> {
        use Verb::*;
        let place = Place::of("events", index);
        let nodes = [&known.devices[..], &known.agents, &known.caps, &known.sites, &["grantors"]];
        let nodes = nodes.concat();
        let targets = match rule.verb {
            Revoke | Overdraw => [&known.caps[..], &known.agents, &known.devices].concat(),
            Surge => [&known.agents[..], &known.caps, &known.devices, &known.sites].concat(),
            Slow => known.devices.clone(),
            Crash | Pause => [&nodes[..], &["merger", "mergers"]].concat(),
            _ => nodes.clone(),
        };
        place.names("target", Some(&rule.target), &targets)?;
        let merges = rule.target.has("merger") || rule.target.has("mergers");
        let is_alone = rule.target.0.len() == 1 && rule.pick.is_none();
        place.needs(
            !merges || is_alone,
            "target",
            "`merger` or `mergers` stands alone, with no pick",
        )?;
        place.names("from", rule.from.as_ref(), &[&nodes[..], &["all"]].concat())?;
        let sided = rule.from.is_some() || rule.one_way;
        place.needs(rule.verb == Cut || !sided, "from", "and one_way are only for `cut`")?;
        let valued = matches!(rule.verb, OldDisk | Surge | Slow | SlowDisk | Corrupt | Clock);
        let problem =
            "is for old_disk, surge, slow, slow_disk, corrupt and clock, which all need it";
        place.needs(valued == rule.value.is_some(), "value", problem)?;
        let signed = rule.verb == Clock || rule.value.is_none_or(|value| value >= 0.0);
        place.needs(signed, "value", "must not be negative")?;
        let is_share = rule.value.is_some_and(|value| value > 0.0 && value < 1.0);
        place.needs(rule.verb != Slow || is_share, "value", "must be between 0 and 1")?;
        place.needs(rule.verb != Slow || rule.after.is_none(), "after", "is not for `slow`")?;
        let lasting = matches!(rule.verb, Revoke | Overdraw);
        place.needs(!lasting || rule.for_s.is_none(), "for_s", "this event cannot be undone")?;
        place.needs(rule.id.is_none() || rule.verb == Revoke, "id", "names only a `revoke`")?;
        let often = rule.every_s.is_none_or(|every| self.duration_s / every <= MAX_ITEMS as f64);
        place.needs(often, "every_s", "is too short")?;
        place.needs(
            rule.until_s.is_none() || rule.every_s.is_some(),
            "until_s",
            "needs every_s",
        )?;
        let named = |other: &EventRule| other.id == rule.after;
        let waits = rule.after.is_none() || self.events.iter().any(named);
        place.needs(waits, "after", "is not the id of a `revoke`")
    }
}

/// The names in a list of groups, each given with its number of items.
fn unique<'a>(
    list: &str,
    groups: impl Iterator<Item = (&'a String, u64)>,
) -> Result<Vec<&'a str>, Error> {
    let (mut names, mut total) = (BTreeSet::new(), 0u64);
    for (index, (name, items)) in groups.enumerate() {
        let place = Place::of(list, index);
        let free = !matches!(name.as_str(), "grantors" | "merger" | "mergers" | "all")
            && names.insert(name.as_str());
        place.needs(free, "name", "is taken")?;
        total = total.saturating_add(items);
        let counted = items > 0 && total <= MAX_ITEMS;
        place.needs(
            counted,
            "name",
            "the group is empty, or the list has over 20,000,000 items",
        )?;
    }
    Ok(names.into_iter().collect())
}
