//! Seeded publications, appointments, adoptions, losses, moves, full disks, deletions and restores,
//! judged by the test's own record and by what is on the disks:
//!
//! - Bytes that must stay vanish only when the test itself destroys them.
//! - A mirror that passes `mirror verify` has all that it is said to have, and each granted version that
//!   it had a source and room for. One fails only if it is off, or if it has no room or no source for a
//!   granted version or for a repair of the test's harm.
//! - In the end, each version that an unharmed mirror has confirmed is granted and read whole.
//!
//! Once in each seed, mirrors are killed or dismissed, miss a granted version and many more, and return.
//!
//! `COUNTDOWN_ARCHIVE_SEEDS=10..50` plays those seeds. A seed fixes the steps, but not their timing.

mod record;
mod site;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::Value;

use self::record::Record;
use self::site::{OWNERS, PEERS, SMALL, Site, texts_in};
use crate::common::{Cluster, write};

const STEPS: usize = 40;
/// How many versions follow the granted one while mirrors are away. The ledger remembers 16.
const MISSED: std::ops::Range<usize> = 18..26;
/// Every mirror holds `b`, and a narrow one nothing else.
const PATHS: [&str; 4] = ["a/1", "a/2", "b/1", "b/2"];

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Publish,
    LoseFolder,
    Rot,
    Appoint,
    Narrow,
    Dismiss,
    Adopt,
    LoseAdopted,
    Grant,
    Prune,
    Unshare,
    KillOrStart,
    Move,
    FillOrEmpty,
    Verify,
    BackUp,
    Restore,
}

/// How often each is taken.
const WEIGHTS: [(Step, u32); 17] = [
    (Step::Publish, 8),
    (Step::LoseFolder, 3),
    (Step::Rot, 2),
    (Step::Appoint, 4),
    (Step::Narrow, 1),
    (Step::Dismiss, 1),
    (Step::Adopt, 2),
    (Step::LoseAdopted, 1),
    (Step::Grant, 2),
    (Step::Prune, 4),
    (Step::Unshare, 1),
    (Step::KillOrStart, 2),
    (Step::Move, 2),
    (Step::FillOrEmpty, 2),
    (Step::Verify, 2),
    (Step::BackUp, 1),
    (Step::Restore, 1),
];

struct Archive<'a> {
    site: Site<'a>,
    random: StdRng,
    record: Record,
    backup: Record,
    /// The devices that have been mirrors. One that is now the publisher may still count as one.
    mirrored: BTreeSet<&'static str>,
    /// Those whose files the test has destroyed since they were last verified.
    harmed: BTreeSet<&'static str>,
    /// The texts that it has destroyed on each device.
    destroyed: BTreeSet<(&'static str, String)>,
    /// The texts that have rotted on a device that has them a second time. It may serve the rotten one
    /// until it is verified.
    half_rotten: BTreeSet<(&'static str, String)>,
    takes: u32,
    /// The number of each root that was published.
    numbers: BTreeMap<String, u64>,
}

#[test]
fn only_the_test_itself_destroys_a_last_copy() {
    let seeds = std::env::var("COUNTDOWN_ARCHIVE_SEEDS").unwrap_or("0..4".into());
    let (first, end) = seeds.split_once("..").expect("a range, such as 10..50");
    std::thread::scope(|threads| {
        let seeds = Vec::from_iter(first.parse().unwrap()..end.parse().unwrap());
        for seeds in seeds.chunks(seeds.len().div_ceil(8)).map(<[u64]>::to_vec) {
            threads.spawn(|| seeds.into_iter().for_each(play));
        }
    });
}

fn play(seed: u64) {
    let cluster = &Cluster::with(3, 1);
    let (site, random) = (Site::new(cluster), StdRng::seed_from_u64(seed));
    let (record, backup, mirrored, harmed, destroyed, half_rotten, numbers) = Default::default();
    let mut archive = Archive {
        site,
        random,
        record,
        backup,
        mirrored,
        harmed,
        destroyed,
        half_rotten,
        takes: 0,
        numbers,
    };
    archive.edit("admin");
    archive.publish("admin");
    archive.site.ok("admin", "owners reel --add peer-1");
    archive.site.ok("admin", &format!("mirror add reel --to peer-1 {SMALL}"));
    archive.settle();
    let mut story = Story(seed, vec![archive.act(Step::BackUp, "admin", "admin")]);
    let mut aside = StdRng::seed_from_u64(!seed);
    let absence = aside.random_range(0..STEPS);
    let played = (0..STEPS).try_for_each(|at| {
        if at == absence {
            std::mem::swap(&mut archive.random, &mut aside);
            archive.fall_behind(&mut story.1)?;
            std::mem::swap(&mut archive.random, &mut aside);
        }
        archive.any_step(&mut story.1)
    });
    if let Err(fault) = played.and_then(|()| archive.read_back()) {
        panic!("seed {seed}: {fault}");
    }
}

/// A seed and its steps so far, which any failure prints.
struct Story(u64, Vec<String>);

impl Drop for Story {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("the steps of seed {}: {:#?}", self.0, self.1);
        }
    }
}

impl Archive<'_> {
    fn any_step(&mut self, story: &mut Vec<String>) -> Result<(), String> {
        let (peer, owner) = (self.pick(&PEERS), self.pick(&OWNERS));
        let (step, _) = *WEIGHTS.choose_weighted(&mut self.random, |it| it.1).unwrap();
        self.step((step, peer, owner), story)
    }

    /// Most peers leave, each in its own way, and come back far behind.
    fn fall_behind(&mut self, story: &mut Vec<String>) -> Result<(), String> {
        let owner = self.pick(&OWNERS);
        let (mut steps, mut returns) = (vec![(Step::Publish, owner)], Vec::new());
        if !self.site.is_serving(owner) {
            steps.insert(0, (Step::KillOrStart, owner));
        }
        for peer in PEERS.into_iter().filter(|it| *it != owner) {
            let ways = match (self.random.random_range(0..5), self.site.is_serving(peer)) {
                (0, _) => continue,
                (1 | 2, _) => (Some(Step::Dismiss), Step::Appoint),
                (_, is_serving) => (is_serving.then_some(Step::KillOrStart), Step::KillOrStart),
            };
            steps.extend(ways.0.map(|step| (step, peer)));
            returns.push((ways.1, peer));
        }
        steps.extend([(Step::Publish, owner), (Step::Grant, owner)]);
        steps.extend(vec![(Step::Publish, owner); self.random.random_range(MISSED)]);
        steps.extend(self.random.random_bool(0.3).then_some((Step::Prune, owner)));
        steps.extend(returns.iter().copied().chain([(Step::Prune, owner)]));
        steps.extend(returns.iter().map(|(_, peer)| (Step::Verify, *peer)));
        steps.into_iter().try_for_each(|(step, peer)| self.step((step, peer, owner), story))
    }

    fn step(
        &mut self,
        (step, peer, owner): (Step, &'static str, &'static str),
        story: &mut Vec<String>,
    ) -> Result<(), String> {
        self.harm(step, peer, owner);
        let own = |site: &Site| PEERS.map(|it| texts_in([site.adopted(it), site.folder(it)]));
        let (before, own_before) = (self.site.all_texts(), own(&self.site));
        story.push(self.act(step, peer, owner));
        self.settle();
        let copies = |it: &Value| format!("{} on {}", it["number"], it["mirrors"]);
        let versions =
            serde_json::from_slice(&self.site.run("admin", "versions reel --json").stdout);
        let versions: Vec<Value> = versions.unwrap_or_default();
        story.push(format!("    {}", Vec::from_iter(versions.iter().map(copies)).join(", ")));
        let after = self.site.all_texts();
        let is_lost = |it: &&String| before.contains(*it) && !after.contains(*it);
        if let Some(text) = self.record.must_stay().find(is_lost) {
            return Err(format!("`{text}` is gone"));
        }
        if own(&self.site) != own_before {
            return Err("a shared or adopted folder was changed".into());
        }
        if matches!(step, Step::Verify | Step::Move) { self.verify(peer) } else { Ok(()) }
    }

    /// The test's own part of a step, which may destroy anything.
    fn harm(&mut self, step: Step, peer: &'static str, owner: &str) {
        let before = self.site.texts_of(peer);
        match step {
            Step::Publish => self.edit(owner),
            Step::LoseFolder => drop(fs::remove_dir_all(self.site.folder(owner))),
            Step::Rot => {
                let text = self.site.rot(peer, self.random.random_range(0..100));
                let is_left = |it: &String| self.site.texts_of(peer).contains(it);
                self.half_rotten.extend(text.filter(is_left).map(|it| (peer, it)));
            }
            Step::LoseAdopted => drop(fs::remove_dir_all(self.site.adopted(peer))),
            Step::Adopt => {
                self.takes += 1;
                let folder = self.site.adopted(peer).join(self.takes.to_string());
                let (left_out, (_, files)) = (self.random.random_range(0..8), self.record.newest());
                let files = files.iter().enumerate().filter(|(at, _)| *at != left_out);
                files.for_each(|(_, (path, text))| write(folder.join(path), text));
            }
            _ => {}
        }
        if matches!(step, Step::Rot | Step::LoseAdopted | Step::Narrow | Step::Dismiss) {
            self.record.stop_counting_on(peer);
        }
        if matches!(step, Step::Rot | Step::LoseAdopted) {
            self.harmed.insert(peer);
            let lost = &before - &self.site.texts_of(peer);
            self.destroyed.extend(lost.into_iter().map(|text| (peer, text)));
        }
    }

    /// Does what may not lose anything, and says what that was.
    fn act(&mut self, step: Step, peer: &'static str, owner: &'static str) -> String {
        let keep = self.random.random_range(1..4);
        let (by, line) = match step {
            Step::Publish => return self.publish(owner),
            Step::LoseFolder => return format!("{owner} loses its folder"),
            Step::Rot => return format!("a file rots at {peer}"),
            Step::LoseAdopted => return format!("{peer} loses its adopted folders"),
            Step::KillOrStart => return self.site.kill_or_start(peer),
            Step::Move if peer != SMALL => return self.site.move_home(peer),
            Step::Move | Step::Verify => return format!("{peer} is verified"),
            Step::FillOrEmpty => return self.site.fill_or_empty((keep - 1) * (16 << 10)),
            Step::Restore => {
                self.site.restore();
                self.record.restore(&self.backup);
                return "the group is restored".into();
            }
            Step::BackUp => ("admin", "grantor backup backup".into()),
            Step::Adopt => (peer, format!("mirror adopt reel adopted-{peer}/{}", self.takes)),
            Step::Appoint => (owner, format!("mirror add reel --to {peer} --no-wait")),
            Step::Narrow => (owner, format!("mirror add reel --to {peer} --path b --no-wait")),
            Step::Dismiss => (owner, format!("mirror remove reel --to {peer}")),
            Step::Grant => (owner, "grant reel --to agent-1 --reads 9".into()),
            Step::Prune => (owner, format!("prune reel --keep {keep}")),
            Step::Unshare => (owner, "unshare reel --revoke".into()),
        };
        let ran = self.site.run(by, &line);
        // The request stands, and a mirror has yet to carry it out.
        let is_taken = ran.code == 0 || ran.stderr.contains("not every copy is confirmed");
        match step {
            Step::BackUp if is_taken => self.backup = self.record.clone(),
            Step::Grant if is_taken => self.record.grant(),
            Step::Prune if is_taken => self.record.prune(keep),
            Step::Unshare if is_taken => self.record.unshare(),
            _ => {}
        }
        format!("{by}: {line}: exit {}", ran.code)
    }

    fn edit(&mut self, owner: &str) {
        let ((_, newest), changed) = (self.record.newest(), self.pick(&PATHS));
        for path in PATHS {
            self.takes += 1;
            let same = newest.get(path).filter(|_| path != changed).cloned();
            let text = same.unwrap_or(format!("take {:04}", self.takes));
            write(self.site.folder(owner).join(path), text);
        }
    }

    fn publish(&mut self, owner: &str) -> String {
        let resumes = self.site.rows("shares").first().is_none_or(|it| it["unshared"] == true);
        let line = format!("share work-{owner} --name reel --allow-revert --allow-shrink --json");
        let mut ran = self.site.run(owner, &line);
        if ran.stderr.contains("--allow-unmirrored") {
            ran = self.site.run(owner, &format!("{line} --allow-unmirrored"));
        }
        if ran.code != 0 {
            return format!("{owner} cannot publish: {}", ran.stderr);
        }
        let version = serde_json::from_slice::<Value>(&ran.stdout).unwrap();
        let number = version["number"].as_u64().unwrap();
        self.numbers.insert(version["version"].as_str().unwrap().into(), number);
        let text = |path| (path, fs::read_to_string(self.site.folder(owner).join(path)).unwrap());
        self.record.publish(number, PATHS.map(text).into(), resumes);
        format!("{owner} publishes version {number}: {:?}", self.record.newest().1.values())
    }

    /// Waits for the mirrors, and notes those that have all of the newest version.
    fn settle(&mut self) {
        let (number, newest) = self.record.newest();
        for row in self.site.settled() {
            let peer = PEERS.into_iter().find(|it| row["peer"] == *it).unwrap();
            self.mirrored.insert(peer);
            // It may not know yet of harm that the test has done.
            let has = self.site.texts_of(peer);
            let is_sound =
                |it: &String| has.contains(it) && !self.half_rotten.contains(&(peer, it.clone()));
            let has_all = newest.values().all(is_sound);
            if row["state"] == "complete" && row["paths"][0] != "b" && has_all {
                self.record.confirm(peer, number);
            }
        }
    }

    fn verify(&mut self, peer: &'static str) -> Result<(), String> {
        let mirrors = self.site.rows("mirror list reel");
        let is_ready = |it: &&Value| it["peer"] == peer && it["state"] == "complete";
        let Some(row) = mirrors.iter().find(is_ready) else { return Ok(()) };
        let before = self.copies();
        let ran = self.site.run("admin", &format!("mirror verify reel --on {peer}"));
        if ran.code != 0 {
            let may_fail = ran.code == 6
                && (self.may_fail_to_verify(peer, &before)
                    || self.cannot_have_the_named_version(peer, &ran.stderr));
            return may_fail.then_some(()).ok_or(format!("{peer} is not verified: {}", ran.stderr));
        }
        self.harmed.remove(peer);
        self.half_rotten.retain(|(of, _)| *of != peer);
        let (is_narrow, (_, newest)) = (row["paths"][0] == "b", self.record.newest());
        let mut claimed = Vec::from_iter(newest.iter().filter(|it| !is_narrow || *it.0 > "b"));
        let publisher = self.site.rows("shares")[0]["publisher"].take();
        let former = self.mirrored.iter().find(|it| publisher == **it);
        // Those for which the others are too few to be all that are counted.
        for version in self.site.rows("versions reel").iter().filter(|it| it["mirrors"] != 0) {
            let files = &self.record.published[&self.number(version)];
            let held = || files.iter().filter(|it| *it.0 > "b");
            let may_count =
                |it: &&'static str| self.may_still_count(it, held().map(|(_, text)| text));
            let others = mirrors.len() - 1 + usize::from(former.is_some_and(may_count));
            if version["mirrors"].as_u64().unwrap() > others as u64 {
                claimed.extend(held());
            }
        }
        let has = self.site.texts_of(peer);
        if let Some((_, text)) = claimed.into_iter().find(|(_, text)| !has.contains(*text)) {
            return Err(format!("{peer} is said to have `{text}`"));
        }
        self.check_granted(peer, is_narrow)
    }

    /// A mirror that was verified has each granted version that it could get.
    fn check_granted(&mut self, peer: &'static str, is_narrow: bool) -> Result<(), String> {
        let has = self.site.texts_of(peer);
        for number in self.record.granted.clone() {
            if !self.site.has_room(peer) || !self.has_source(peer, number) {
                continue;
            }
            let mut files = self.record.published[&number].iter();
            if files.any(|(path, text)| (!is_narrow || *path > "b") && !has.contains(text)) {
                return Err(format!("{peer} is verified, and lacks the granted version {number}"));
            }
            if !is_narrow {
                self.record.confirm(peer, number);
            }
        }
        Ok(())
    }

    /// Whether `refusal` names a granted version that the peer has never had, and cannot get.
    fn cannot_have_the_named_version(&self, peer: &str, refusal: &str) -> bool {
        let before = refusal.split_once(" of `reel`, which a live capability names");
        let Some((_, name)) = before.and_then(|it| it.0.rsplit_once(' ')) else { return false };
        let by_root = self.numbers.iter().find(|(root, _)| root[..16] == *name).map(|it| *it.1);
        let number = by_root.unwrap_or_else(|| name.parse().unwrap());
        let is_confirmed = self.record.kept.get(&number).is_some_and(|it| it.contains(peer));
        self.record.granted.contains(&number)
            && !is_confirmed
            && (!self.site.has_room(peer) || !self.has_source(peer, number))
    }

    /// That of a row of `versions`, which has none if only a capability remembers the version.
    fn number(&self, row: &Value) -> u64 {
        row["number"].as_u64().unwrap_or_else(|| self.numbers[row["version"].as_str().unwrap()])
    }

    /// Whether a publisher that was a mirror has these texts, or the test has destroyed some of them
    /// there, which it need not know yet.
    fn may_still_count<'a>(
        &self,
        publisher: &'static str,
        mut texts: impl Iterator<Item = &'a String>,
    ) -> bool {
        let has = self.site.texts_of(publisher);
        texts.all(|it| has.contains(it) || self.destroyed.contains(&(publisher, it.clone())))
    }

    /// How many mirrors each version is said to have.
    fn copies(&self) -> BTreeMap<u64, u64> {
        let copies = |it: &Value| (self.number(it), it["mirrors"].as_u64().unwrap());
        self.site.rows("versions reel").iter().map(copies).collect()
    }

    /// Whether the test's own faults explain each copy that has been lost since `before`.
    fn may_fail_to_verify(&self, peer: &str, before: &BTreeMap<u64, u64>) -> bool {
        let after = self.copies().into_iter();
        let is_lost = |(number, copies): &(u64, u64)| before.get(number) > Some(copies);
        let lost = Vec::from_iter(after.filter(is_lost).map(|(number, _)| number));
        let cannot_repair = |number| !self.site.has_room(peer) || !self.has_source(peer, number);
        !self.site.is_serving(peer)
            || (self.harmed.contains(peer)
                && !lost.is_empty()
                && lost.into_iter().all(cannot_repair))
    }

    /// Whether a peer other than `peer` surely serves all of that version.
    fn has_source(&self, peer: &str, number: u64) -> bool {
        let (newest, files) = self.record.newest();
        let publisher = self.site.rows("shares")[0]["publisher"].take();
        let publisher = publisher.as_str().unwrap();
        let is_in_place = |(path, text): (&&str, &String)| {
            fs::read_to_string(self.site.folder(publisher).join(path)).is_ok_and(|it| it == *text)
        };
        let mut mirrors = self.record.kept.get(&number).into_iter().flatten();
        (number == newest && self.site.is_serving(publisher) && files.iter().all(is_in_place))
            || mirrors
                .any(|it| *it != peer && self.site.is_serving(it) && !self.harmed.contains(it))
    }

    fn read_back(&mut self) -> Result<(), String> {
        self.site.mend();
        self.settle();
        for (number, mirrors) in self.record.kept.iter().filter(|it| !it.1.is_empty()) {
            let fault = |why| format!("version {number}, which {mirrors:?} confirmed: {why}");
            let grant = format!("grant reel --to agent-1 --reads 99 --version {number}");
            let granted = self.site.run("admin", &grant);
            if granted.code != 0 {
                return Err(fault(granted.stderr));
            }
            let cap = String::from_utf8(granted.stdout).unwrap();
            for (path, text) in &self.record.published[number] {
                let read = self.site.cluster.agent(1).run(&format!("cat {} {path}", cap.trim()));
                if read.stdout != text.as_bytes() {
                    return Err(fault(read.stderr));
                }
            }
        }
        Ok(())
    }

    fn pick(&mut self, among: &[&'static str]) -> &'static str {
        among.choose(&mut self.random).unwrap()
    }
}
