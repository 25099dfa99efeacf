#!/usr/bin/env python3
"""Builds a next release that exists only for tests, as `countdown-next` beside `countdown`.

It is this source with a new wire, message, format, part, rule and command, each added as
testing/docs/releases.md says. `scripts/fault-audit --roll` takes a group to that release.
"""

import argparse
import os
import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
COPY = TARGET / "next-release"
RELEASE = "99.0.0"


class Source:
    """The edited files. An edit fails if its place is gone."""

    def __init__(self) -> None:
        self.texts: dict[str, str] = {}

    def edit(self, path: str, pattern: str, replacement: str) -> None:
        text = self.texts.get(path) or (ROOT / path).read_text()
        self.texts[path], found = re.subn(pattern, replacement, text, count=1, flags=re.DOTALL)
        if not found:
            raise SystemExit(f"{path} no longer has `{pattern}`; bring {__file__} up to date")

    def before(self, path: str, place: str, text: str) -> None:
        self.edit(path, re.escape(place), rf"{text}\n\g<0>")

    def variant(self, path: str, enum: str, variant: str) -> None:
        self.edit(path, rf"(pub enum {enum} \{{.*?\n)\}}", rf"\1{variant},\n}}")


def add_release(source: Source) -> None:
    source.edit("Cargo.toml", r'\nversion = "[0-9.]+"', f'\nversion = "{RELEASE}"')
    source.edit("Cargo.toml", r'default-run = "countdown"', "autobins = false")
    source.edit("Cargo.toml", r"\Z", '\n[[bin]]\nname = "countdown-next"\npath = "src/main.rs"\n')


def add_message(source: Source) -> None:
    """Sent only on the new wire. An older grantor would hang up on it."""
    source.edit("crates/model/src/release.rs", r"= 9\.\.=9;", "= 9..=10;")
    source.variant("crates/model/src/group.rs", "ToGrantor", "Greeting(String)")
    source.before(
        "crates/wire/src/group/driver.rs",
        "for call in self.link.on_handshake(",
        """if connection.wire >= 10 {
            queue(&mut self.link, &mut connection, &ToGrantor::Greeting("hello".into()));
        }""",
    )
    source.before(
        "crates/grantor/src/devices/mod.rs",
        "Ok(ToGrantor::Ping) =>",
        "Ok(ToGrantor::Greeting(_)) => {}",
    )


def add_format(source: Source) -> None:
    """A part that every command changes, but only under the new rules."""
    ledger = "crates/ledger/src"
    source.edit(
        f"{ledger}/state/parts.rs", r"const FORMAT: Format = 10;", "const FORMAT: Format = 11;"
    )
    source.before(f"{ledger}/state/mod.rs", "13 => totals", "250 => commands_since_switch: u64,")
    source.edit(
        f"{ledger}/ways_in/epochs.rs",
        r"_ => self\.index_added_windows\(\),",
        "10 => self.index_added_windows(),\n_ => {}",
    )
    source.before(
        f"{ledger}/ways_in/command.rs",
        "self.commands_applied += 1;",
        "self.commands_since_switch += u64::from(self.rules >= 11);",
    )


def add_command(source: Source) -> None:
    """`grantor new-terms` stands for terms that only the new peers can enforce."""
    source.variant("crates/model/src/command.rs", "Command", "NewTerms")
    source.before(
        "crates/grantor/src/calls.rs",
        "Call::Command(id, command) =>",
        """Call::Command(_, Command::NewTerms) if { self.catch_up().await; self.format() < 11 } => {
            Err(Refusal::Incompatible("this needs `countdown grantor finish-upgrade`".into()))
        }""",
    )
    source.before(
        "crates/ledger/src/ways_in/command.rs",
        "Command::StartRelay { address } =>",
        """Command::NewTerms if self.required_release < Some(countdown_model::Release::THIS) => {
            Err(Refusal::Incompatible("this needs `countdown grantor require`".into()))
        }
        Command::NewTerms => Ok(Done::Ok),""",
    )
    source.before(
        "crates/grantor/src/office/floors.rs",
        "Command::RequireRelease(_) => sets(",
        "Command::NewTerms => none(),",
    )
    source.variant("src/commands/grantor.rs", "GrantorCommand", "NewTerms")
    source.before(
        "src/commands/grantor.rs",
        "Self::PrepareMove =>",
        """Self::NewTerms => {
            context.group()?.command(countdown_model::command::Command::NewTerms).await?;
            return context.out.result(&json!({"in_force": true}), "in force");
        }""",
    )


def add_switch_to_simulation(source: Source) -> None:
    """Each seed's group begins in the older format, and is switched at a random step."""
    path = "testing/sim/src/holders.rs"
    source.edit(
        path, r"(Ledger::found\(group, key, name\(cast\.admin\)\));", r"\1.rolled_back_to(10);"
    )
    source.before(
        path,
        "let calm = Default::default();",
        """let (group, at) = (admin.group().clone(), dice.below(6_000) as u64);
        tokio::spawn(async move {
            let pause = |ms| tokio::time::sleep(std::time::Duration::from_millis(ms));
            pause(at).await;
            for tries in 1.. {
                if countdown_grantor::finish_upgrade(&group).await.is_ok() {
                    return eprintln!("switched at try {tries}");
                }
                pause(100).await;
            }
        });""",
    )


def copy(source: Source) -> None:
    """Leaves unchanged files alone, so that Cargo builds only what it must."""
    skipped = {TARGET, ROOT / ".git", ROOT / "target"}
    # Cargo would read these settings twice, and so build every dependency again.
    skipped |= {ROOT / ".cargo"} if COPY.is_relative_to(ROOT) else set()
    for folder, folders, names in os.walk(ROOT):
        folders[:] = [name for name in folders if Path(folder, name) not in skipped]
        for path in (Path(folder, name).relative_to(ROOT) for name in names):
            if not (ROOT / path).is_file() or path == Path(".git"):
                continue
            edited = source.texts.get(str(path))
            content = edited.encode() if edited else (ROOT / path).read_bytes()
            if not (COPY / path).is_file() or (COPY / path).read_bytes() != content:
                (COPY / path).parent.mkdir(parents=True, exist_ok=True)
                (COPY / path).write_bytes(content)


def cargo(*words: str) -> None:
    """It shares the built dependencies. Its own crates have another version."""
    environment = os.environ | {"CARGO_TARGET_DIR": str(TARGET)}
    subprocess.run(["cargo", *words], cwd=COPY, env=environment, check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="only see that the edits apply")
    parser.add_argument("--simulate", metavar="SEEDS", help="also play seeds that have the switch")
    options, source = parser.parse_args(), Source()
    for add in [add_release, add_message, add_format, add_command, add_switch_to_simulation]:
        add(source)
    source.edit("testing/sim/Cargo.toml", r"\Z", '\n[[example]]\nname = "simulate-next"\n')
    source.edit("testing/sim/Cargo.toml", r"\Z", 'path = "examples/simulate.rs"\n')
    source.edit("testing/sim/Cargo.toml", r"\[package\]", "[package]\nautoexamples = false")
    if options.check:
        return
    copy(source)
    targets = ["--bin", "countdown-next"] + ["--example", "simulate-next"] * bool(options.simulate)
    cargo("build", "--offline", "--workspace", *targets)
    if options.simulate:
        simulate = TARGET / "debug/examples/simulate-next"
        subprocess.run([simulate, "0", options.simulate], check=True)


main()
