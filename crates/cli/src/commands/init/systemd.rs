//! The script that installs one machine's files, and starts its service.

use std::path::PathBuf;

use super::machine::{CONFIG_DIRECTORY, Files, SETTINGS_FILE, quoted};

/// The functions that the script calls.
const FUNCTIONS: &str = include_str!("install.sh");

/// The addition to the unit that lets the replica write to stores that are directories.
const DROP_IN: &str = "/etc/systemd/system/mendlog.service.d/stores.conf";

/// A script that holds `files`. Its last line runs it, so one that is cut short does nothing.
/// `ca` is the name of the CA's certificate among them.
pub fn script(files: &Files, ca: &str, directory_stores: &[PathBuf]) -> String {
    let is_identity =
        |line: &&str| line.starts_with("cluster = ") || line.starts_with("replica = ");
    let identity = files[SETTINGS_FILE].lines().filter(is_identity);
    let identity: Vec<_> = identity.map(word).collect();
    let mut steps = vec![format!("check {}", identity.join(" "))];
    steps.push(format!(
        "check_ca {CONFIG_DIRECTORY}/{ca} {}",
        word(&files[ca])
    ));
    for (name, text) in files {
        steps.push(format!("put {CONFIG_DIRECTORY}/{name} {}", word(text)));
    }
    if !directory_stores.is_empty() {
        let unit = drop_in(directory_stores);
        steps.push(format!("put {DROP_IN} {}", word(&unit)));
    }
    steps.push("start".into());
    format!("{FUNCTIONS}main() {{\n{}\n}}\nmain\n", steps.join("\n"))
}

/// The mounts are wanted and not required, since a replica must start while a share is down.
fn drop_in(directories: &[PathBuf]) -> String {
    let mut unit = "[Unit]\nWants=remote-fs.target\nAfter=remote-fs.target\n[Service]\n".to_owned();
    for directory in directories {
        let path = format!("-{}", directory.display()).replace('%', "%%");
        unit += &format!("ReadWritePaths={}\n", quoted(&path));
    }
    unit
}

/// `text` as one word of a shell command.
pub fn word(text: &str) -> String {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "/._-".contains(it);
    match !text.is_empty() && text.chars().all(is_plain) {
        true => text.into(),
        false => format!("'{}'", text.replace('\'', r"'\''")),
    }
}
