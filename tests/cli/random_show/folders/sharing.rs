//! The commands that are run on a project's folders, and the looks at the share that judge them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::process::Stdio;
use std::time::Instant;

use countdown_client::Client;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::oracle::{Asked, Fate, Files, Folder, covers};
use super::{Project, text};
use crate::common::{Process, eventually};
use crate::random_show::faults::Grantors;
use crate::random_show::{Held, contents, list};

/// Which files the owners' folders must be serving.
#[derive(Default)]
pub struct Sources(BTreeMap<String, Source>);

struct Source {
    take: usize,
    /// The folders that had it when they were shared, and still do.
    folders: BTreeSet<&'static str>,
    /// The same, and those that have lost it since.
    ever: BTreeSet<&'static str>,
    /// False once one of those has lost it, until the next is shared.
    is_served: bool,
}

impl Sources {
    pub fn forget(&mut self, name: &str) {
        self.0.values_mut().for_each(|source| source.is_served &= !source.folders.remove(name));
    }

    pub fn forget_changed(&mut self, folders: &BTreeMap<&str, (&str, Folder)>) {
        for (path, source) in &mut self.0 {
            source.folders.retain(|name| {
                let has_it =
                    folders.get(name).is_some_and(|it| it.1.files.get(path) == Some(&source.take));
                source.is_served &= has_it;
                has_it
            });
        }
    }

    /// A run that is not known to have ended may have become a source, or not.
    fn on_shared(
        &mut self,
        name: &'static str,
        folder: &Folder,
        part: Option<&str>,
        newest: &Files,
        is_sure: bool,
    ) {
        self.0.retain(|path, source| newest.get(path) == Some(&source.take));
        let offered = newest.iter().filter(|(path, take)| folder.files.get(*path) == Some(take));
        for (path, &take) in offered.filter(|(path, _)| covers(part, path)) {
            let new =
                Source { take, folders: BTreeSet::new(), ever: BTreeSet::new(), is_served: false };
            let source = self.0.entry(path.clone()).or_insert(new);
            source.folders.insert(name);
            source.ever.insert(name);
            source.is_served |= is_sure;
        }
    }

    fn serves(&self, path: &str) -> bool {
        self.0.get(path).is_some_and(|source| source.is_served)
    }
}

impl Project<'_> {
    pub fn start(&mut self) {
        let admin = self.cluster.admin();
        admin.ok("share show --name reel");
        if self.has_mirrors() {
            admin.ok("owners reel --add peer-1");
            admin.ok("mirror add reel --to peer-1 peer-2");
        }
        self.follow();
        self.judge("show", Asked { part: None, allows_revert: false });
    }

    /// Shares the folder whole, or `path`, or a folder above that.
    pub fn share_somehow(&mut self, name: &'static str, path: &str) {
        let parts =
            [None, None, Some(path), path.rsplit_once('/').map(|it| it.0), Some(&path[..1])];
        self.sources.forget_changed(&self.folders);
        // A path that is not on disk is taken for a slip, unless the folder has lost it.
        let (top, folder) = (self.cluster.path(name), &self.folders[name].1);
        let is_meant = |part: &&str| top.join(part).exists() || self.history.has_lost(folder, part);
        let part = parts.choose(&mut self.random).unwrap().filter(is_meant);
        let was_the_source = self.sources.0.values().all(|it| it.ever.contains(name));
        if part.is_none() && !folder.has_record && was_the_source {
            let has_mirrors = self.has_mirrors();
            self.history.on_rebuilt(&mut self.folders.get_mut(name).unwrap().1, has_mirrors);
        }
        if self.random.random_ratio(1, 4) {
            self.share_and_kill(name, part)
        } else {
            self.share(name, part)
        }
    }

    /// Half of the owners that are refused then insist.
    pub fn share(&mut self, name: &'static str, part: Option<&str>) {
        let insists: bool = self.random.random();
        let folder = &self.folders[name].1;
        let must_go = self.must_go(name, part);
        let (fate, lost) = (self.fate(name, part), self.history.lost(folder, part));
        self.history.on_asked(&mut self.folders.get_mut(name).unwrap().1, part, &must_go, fate);
        for allows_revert in [false, true] {
            let (asked, started) = (Asked { part, allows_revert }, Instant::now());
            let line = self.share_line(name, asked);
            let ran = self.cluster.device(self.folders[name].0).once_available(&line);
            eprintln!("  {} runs `{line}`: exit {}, {fate:?}", self.folders[name].0, ran.code);
            let has_kept_files = ran.code == 2 && ran.stderr.contains("was emptied");
            let is_outdated = ran.code == 2 && ran.stderr.contains("a later version has replaced");
            if ran.code == 0 || has_kept_files || is_outdated {
                self.share_time = started.elapsed();
                let folder = &mut self.folders.get_mut(name).unwrap().1;
                if has_kept_files {
                    assert!(self.history.may_ask(folder, part), "nothing is in doubt: {ran:?}");
                } else {
                    assert_ne!(fate, Some(Fate::StayInDoubt), "it does not ask: {ran:?}");
                    self.history.on_not_asked(folder, part);
                }
                self.judge(name, asked);
                let folder = &self.folders[name].1;
                let is_due = part.is_some_and(|it| self.history.has_only_earlier_takes(folder, it));
                assert!(is_outdated == is_due || (is_outdated && folder.has_met_holder), "{ran:?}");
                return self.assert_have_met(fate, &lost);
            }
            self.history.on_refused(&self.folders[name].1, asked, &ran.stderr);
            assert_eq!((ran.code, self.newest()), (2, self.history.newest()), "{ran:?}");
            if !insists {
                return;
            }
        }
    }

    fn fate(&self, name: &'static str, part: Option<&str>) -> Option<Fate> {
        self.history.fate(&self.folders[name].1, part).filter(|_| self.has_mirrors())
    }

    #[track_caller]
    fn assert_have_met(&self, fate: Option<Fate>, lost: &BTreeSet<String>) {
        let newest = self.history.newest();
        let has_met =
            |path| fate.is_none_or(|it| newest.contains_key(path) != (it == Fate::AreDeleted));
        assert!(lost.iter().all(has_met), "the manual has {fate:?} for {lost:?}");
    }

    /// The lost files that a main folder deletes even if it was emptied, as no mirror or other folder has them.
    fn must_go(&self, name: &'static str, part: Option<&str>) -> BTreeSet<String> {
        let folder = &self.folders[name].1;
        if self.has_mirrors() || part.is_some() || !folder.is_main {
            return BTreeSet::new();
        }
        let may_be_served = |path: &String| {
            let mut sources = self.sources.0.get(path).into_iter().flat_map(|it| &it.ever);
            sources.any(|it| self.cluster.path(it).join(path).exists())
        };
        let paths = self.history.newest().into_keys();
        paths.filter(|path| self.history.has_lost(folder, path) && !may_be_served(path)).collect()
    }

    /// It has published all or nothing. The owner does not find out which, and works on.
    fn share_and_kill(&mut self, name: &'static str, part: Option<&str>) {
        let (asked, owner) = (Asked { part, allows_revert: false }, self.folders[name].0);
        let (must_go, fate) = (self.must_go(name, part), self.fate(name, part));
        let lost = self.history.lost(&self.folders[name].1, part);
        self.history.on_asked(&mut self.folders.get_mut(name).unwrap().1, part, &must_go, fate);
        let line = self.share_line(name, asked);
        let mut command = self.cluster.device(owner).command(&line);
        let mut run = Process::spawn(command.stdout(Stdio::null()).stderr(Stdio::null()));
        std::thread::sleep(self.share_time.mul_f64(self.random.random()));
        run.kill();
        // The group takes this after whatever the run had sent.
        self.cluster.admin().ok(&format!("top-up {} --reads 1", self.follower));
        let now = self.newest();
        let is_published = now != self.history.newest();
        eprintln!("  {owner} runs `{line}`, and is killed; published: {is_published}");
        let folder = &mut self.folders.get_mut(name).unwrap().1;
        if is_published {
            self.history.on_killed(folder, asked, &now);
        } else {
            self.history.on_cut_short(folder, part);
        }
        self.sources.on_shared(name, folder, part, &now, is_published);
        self.assert_have_met(fate.filter(|_| is_published), &lost);
        if self.has_mirrors() {
            eventually("the mirrors are complete", || {
                let mirrors = self.cluster.admin().json("mirror list reel");
                mirrors.as_array()?.iter().all(|it| it["state"] == "complete").then_some(())
            });
        }
    }

    /// The folder `name` is first made the newest version. After the restore it is edited, and must
    /// then be published as it is.
    pub fn back_up_or_restore_group(&mut self, name: &'static str, shot: &str, path: &str) {
        let has_plates = self.folders[name].1.files.contains_key("plates/0");
        if !std::mem::replace(&mut self.has_group_backup, true) || !has_plates {
            eprintln!("sees the group backed up");
            self.history.on_backed_up();
            return Grantors::back_up(self.cluster);
        }
        eprint!("replaces the newest version, sees the group restored, and ");
        self.cluster
            .admin()
            .ok(&format!("share {name} --name reel --allow-revert --delete-unseen"));
        assert_eq!(self.newest(), self.folders[name].1.files);
        self.history.on_replaced(&mut self.folders.get_mut(name).unwrap().1);
        self.grantors.restore(self.cluster, &["admin"]);
        let others = self.folders.iter_mut().filter(|it| *it.0 != name).map(|it| &mut it.1.1);
        others.chain(&mut self.backups).for_each(|folder| folder.has_met_restore = true);

        self.edit(name, shot, path);
        self.sources = Sources::default();
        let ran = self.cluster.admin().once_available(&format!("share {name} --name reel"));
        assert_eq!(ran.code, 0, "ordinary work is refused: {ran:?}");
        self.follow();
        self.judge(name, Asked { part: None, allows_revert: false });
        self.history.on_restored();
    }

    fn follow(&mut self) {
        self.follower = self.cluster.admin().ok("grant reel --to agent-1 --reads 1m --follow");
    }

    /// Fetches the newest version, or its `shot`, as the folder's owner or as a mere holder.
    pub fn get(&mut self, name: &'static str, shot: &str) {
        let newest = self.history.newest();
        let has_shot = newest.keys().any(|path| covers(Some(shot), path));
        let part = Some(shot).filter(|_| self.random.random_ratio(1, 3) && has_shot);
        let is_new = self.folders[name].1.files.is_empty();
        let option = *[" --replace", " --delete", if is_new { "" } else { " --replace" }]
            .choose(&mut self.random)
            .unwrap();
        // A holder's `get` keeps a record current, but starts none.
        let (owner, Folder { has_record, .. }) = self.folders[name];
        let device = if self.random.random() && has_record { "agent-1" } else { owner };
        let cap = self.cluster.admin().ok(&format!("grant reel --to {device} --reads 999"));
        let line = format!("get {cap} {name}{option}{}", path_option(part));
        let ran = self.cluster.device(device).run(&line);
        eprintln!("sees {device} run `{line}`: exit {}", ran.code);
        let is_served = self.has_mirrors() || newest.keys().all(|path| self.sources.serves(path));
        // A holder does not learn its version's number, so a file that the folder has shared may be later.
        let may_be_later = |(path, take): (&String, &usize)| {
            newest.get(path) != Some(take)
                && ran.stderr.contains(&format!("`{path}` was published from"))
        };
        let spares_work = device != owner && self.folders[name].1.files.iter().any(may_be_later);
        // So may a deletion.
        let may_come_back = |path: &String| {
            self.history.may_have_deleted(&self.folders[name].1, path)
                && ran.stderr.contains(&format!("has deleted, such as `{path}`"))
        };
        let spares_deletion = device != owner && part.is_none() && newest.keys().any(may_come_back);
        let is_excused = (ran.code == 2
            && (option == " --delete" || spares_work || spares_deletion))
            || (ran.code > 5 && !is_served);
        assert!(ran.code == 0 || is_excused, "{ran:?}");
        self.cluster.admin().ok(&format!("revoke {cap}"));

        let takes = self.takes_by_hash();
        let on_disk = contents(&self.cluster.path(name), |_, _| {}).into_iter();
        let now = on_disk.filter_map(|(path, held)| match held {
            Held::File(hash) => Some((path, takes[hash.as_bytes()])),
            _ => None,
        });
        let (now, folder) = (Files::from_iter(now), &mut self.folders.get_mut(name).unwrap().1);
        assert!(!spares_deletion || now == folder.files, "a refused `get` has fetched: {ran:?}");
        if device != owner {
            self.history.before_fetch_by_holder(folder, part);
        }
        self.history.on_fetched(folder, part, now, ran.code == 0);
        if device != owner {
            self.history.on_fetched_by_holder(folder, part);
        }
    }

    fn share_line(&self, name: &str, asked: Asked) -> String {
        let wait = if self.has_mirrors() { " --wait" } else { "" };
        let revert = if asked.allows_revert { " --allow-revert" } else { "" };
        // It could as well be a mount point with no disk.
        let folder = &self.folders[name].1;
        let is_small = !self.history.has_base(folder) && !folder.files.contains_key("plates/0");
        let looks_empty = is_small && asked.part.is_none();
        let shrink = if looks_empty { " --allow-shrink" } else { "" };
        format!("share {name} --name reel{}{revert}{shrink}{wait}", path_option(asked.part))
    }

    /// Judges the newest version, which the folder `name` has just been shared into.
    fn judge(&mut self, name: &'static str, asked: Asked) {
        let now = self.newest();
        let folder = &mut self.folders.get_mut(name).unwrap().1;
        self.history.on_published(folder, asked, &now);
        self.sources.on_shared(name, folder, asked.part, &now, true);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let client = Client::open(&self.cluster.agent(1).home).unwrap();
            let cap = client.capability(self.follower.parse().unwrap());
            for (path, take) in
                now.iter().filter(|it| self.has_mirrors() || self.sources.serves(it.0))
            {
                let read = cap.read(&path.parse().unwrap(), 0, 99).await;
                assert_eq!(read, Ok(text(*take).into()), "work is not served: `{path}`");
            }
        });
    }

    fn newest(&self) -> Files {
        let (takes, listed) = (self.takes_by_hash(), list(self.cluster, &self.follower));
        listed.files.iter().map(|(path, entry)| (path.to_string(), takes[&entry.hash.0])).collect()
    }

    fn takes_by_hash(&self) -> HashMap<[u8; 32], usize> {
        (0..self.takes).map(|take| (blake3::hash(text(take).as_bytes()).into(), take)).collect()
    }

    pub fn has_mirrors(&self) -> bool {
        self.owners.len() > 1
    }
}

fn path_option(part: Option<&str>) -> String {
    part.map_or(String::new(), |part| format!(" --path {part}"))
}
