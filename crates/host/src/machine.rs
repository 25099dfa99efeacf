//! What identifies this machine and this boot of it. Copying a device's home copies none of it.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use countdown_model::Hash;

/// The kernel gives its first process namespace this name. Every container has another.
const FIRST_PID_NAMESPACE: &str = "pid:[4026531836]";
/// VMware, Hyper-V, Xen, VirtualBox and Parallels make up addresses that clones can share.
const VIRTUAL_CARD_PREFIXES: [&str; 7] =
    ["00:05:69", "00:0c:29", "00:50:56", "00:15:5d", "00:16:3e", "08:00:27", "00:1c:42"];
/// What many boards report when their maker set no id.
const PLACEHOLDER_FIRMWARE_ID: &str = "03000200-0400-0500-0006-000700080009";

/// A private folder in memory that outlives a process but not a reboot.
///
/// It is `$COUNTDOWN_RUNTIME_DIR`, or else `/dev/shm/countdown-UID`.
pub fn runtime_folder() -> io::Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let folder = env::var_os("COUNTDOWN_RUNTIME_DIR")
        .map_or_else(|| format!("/dev/shm/countdown-{user}").into(), PathBuf::from);
    own_folder(&folder)?;
    Ok(folder)
}

/// Creates `folder` if need be, and fails if another user made it first.
pub(crate) fn own_folder(folder: &Path) -> io::Result<()> {
    crate::files::private_folder(folder)?;
    if fs::symlink_metadata(folder)?.uid() != rustix::process::geteuid().as_raw() {
        let folder = folder.display();
        let message = format!("{folder} belongs to another user; set COUNTDOWN_RUNTIME_DIR");
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
    }
    Ok(())
}

/// Changes at every boot.
pub fn boot_id() -> io::Result<Hash> {
    Ok(Hash(blake3::hash(&fs::read("/proc/sys/kernel/random/boot_id")?).into()))
}

/// Stays the same across boots, and differs between machines. `None` in a container, and where no
/// hardware tells this machine from a clone of its disk.
///
/// Taking two machines for one would pass a paused peer for dead, while taking one for two only
/// leaves units in a window. So everything that can tell machines apart is mixed in.
pub fn machine_id() -> Option<Hash> {
    let credentials = env::var_os("CREDENTIALS_DIRECTORY").map(PathBuf::from);
    let host_name = rustix::system::uname().nodename().to_owned();
    identify(Path::new("/"), host_name.to_bytes_with_nul(), credentials.as_deref())
}

/// The ledger holds the ids of earlier runs, so a change to this hash strands their units.
fn identify(root: &Path, host_name: &[u8], credentials: Option<&Path>) -> Option<Hash> {
    let read = |path: PathBuf| fs::read_to_string(path).unwrap_or_default();
    if fs::read_link(root.join("proc/self/ns/pid")).ok()? != Path::new(FIRST_PID_NAMESPACE) {
        return None;
    }
    let cards = fs::read_dir(root.join("sys/class/net")).into_iter().flatten().flatten();
    let mut cards: Vec<PathBuf> = cards.map(|card| card.path()).collect();
    cards.retain(|card| card.join("device").exists());
    cards.sort();
    let addresses: Vec<String> = cards.iter().map(|card| read(card.join("address"))).collect();

    // Only root can read the firmware's id, so the service's unit passes it in as a credential.
    let mut firmware = read(root.join("sys/class/dmi/id/product_uuid"));
    if !addresses.iter().any(|address| is_unique_address(address)) {
        if firmware.is_empty() {
            firmware = read(credentials?.join("firmware-id"));
        }
        if !is_unique_firmware_id(firmware.trim()) {
            return None;
        }
    }
    let mut hasher = blake3::Hasher::new();
    hasher.update(host_name);
    for part in addresses.into_iter().chain([read(root.join("etc/machine-id")), firmware]) {
        hasher.update(part.as_bytes());
    }
    Some(Hash(hasher.finalize().into()))
}

/// Whether a card's maker gave it this address. Bit 1 of the first byte marks a made-up one.
fn is_unique_address(address: &str) -> bool {
    let first_byte = address.get(..2).and_then(|digits| u8::from_str_radix(digits, 16).ok());
    first_byte.is_some_and(|byte| byte & 2 == 0)
        && !address.starts_with("00:00:00")
        && !VIRTUAL_CARD_PREFIXES.iter().any(|prefix| address.starts_with(prefix))
}

fn is_unique_firmware_id(id: &str) -> bool {
    let is_blank = id.chars().all(|digit| "0fF-".contains(digit));
    id.len() == PLACEHOLDER_FIRMWARE_ID.len() && id != PLACEHOLDER_FIRMWARE_ID && !is_blank
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRMWARE: &str = "4c4c4544-0042-3510-8052-b4c04f4d3732\n";
    const REAL_CARD: &str = "3c:ec:ef:12:34:56\n";
    const MADE_UP_CARD: &str = "52:54:00:12:34:56\n";

    /// The id of a machine called `host`, with one card and these further files.
    fn id(namespace: &str, card: &str, files: &[(&str, &str)]) -> Option<Hash> {
        let root = tempfile::tempdir().unwrap();
        let common = [
            ("etc/machine-id", "image\n"),
            ("proc/self/ns/net", ""),
            ("sys/class/net/eth0/device", ""),
            ("sys/class/net/eth0/address", card),
            ("sys/class/net/veth0/address", REAL_CARD),
        ];
        for (path, contents) in common.iter().chain(files) {
            crate::files::replace(&root.path().join(path), contents.as_bytes()).unwrap();
        }
        std::os::unix::fs::symlink(namespace, root.path().join("proc/self/ns/pid")).unwrap();
        identify(root.path(), b"host\0", Some(&root.path().join("credentials")))
    }

    fn hash(text: String) -> Option<Hash> {
        Some(Hash(blake3::hash(text.as_bytes()).into()))
    }

    #[test]
    fn a_machine_that_only_its_name_tells_from_a_clone_has_no_id() {
        for card in [MADE_UP_CARD, "00:50:56:aa:bb:cc\n", "00:00:00:00:00:00\n", ""] {
            assert_eq!(id(FIRST_PID_NAMESPACE, card, &[]), None);
        }
        for blank in [PLACEHOLDER_FIRMWARE_ID, "00000000-0000-0000-0000-000000000000", "none"] {
            let files = [("credentials/firmware-id", blank)];
            assert_eq!(id(FIRST_PID_NAMESPACE, MADE_UP_CARD, &files), None);
        }
    }

    #[test]
    fn a_container_has_no_id_even_if_it_sees_its_hosts_hardware() {
        let files = [("sys/class/dmi/id/product_uuid", FIRMWARE)];
        assert_eq!(id("pid:[4026532201]", REAL_CARD, &files), None);
    }

    #[test]
    fn a_service_on_a_virtual_machine_is_identified_by_the_firmware_id_that_it_is_passed() {
        let expected = hash(format!("host\0{MADE_UP_CARD}image\n{FIRMWARE}"));
        for path in ["credentials/firmware-id", "sys/class/dmi/id/product_uuid"] {
            assert_eq!(id(FIRST_PID_NAMESPACE, MADE_UP_CARD, &[(path, FIRMWARE)]), expected);
        }
    }

    #[test]
    fn a_service_with_a_real_card_keeps_the_id_that_it_had_before_it_was_passed_the_firmwares() {
        let files = [("credentials/firmware-id", FIRMWARE)];
        let expected = hash(format!("host\0{REAL_CARD}image\n"));
        assert_eq!(id(FIRST_PID_NAMESPACE, REAL_CARD, &files), expected);
    }
}
