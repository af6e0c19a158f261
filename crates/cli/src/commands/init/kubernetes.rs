//! Fills in the manifests of `deploy/kubernetes/`.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};

use super::description::{DEFAULT_PORT, Member};
use super::machine::{Files, Plan, quoted};
use crate::error::{Error, Result};

const CLUSTER: &str = include_str!("../../../../../deploy/kubernetes/cluster.yaml");
const MEMBER: &str = include_str!("../../../../../deploy/kubernetes/member.yaml");

/// The sizes in `docs/performance.md`.
const DEFAULTS: [(&str, &str); 3] = [("disk-size", "2Ti"), ("memory", "32Gi"), ("cpu", "8")];

/// The longest name of a StatefulSet whose pods can be labelled with their revision.
const MAX_NAME: usize = 52;

/// Fails if Kubernetes would refuse the manifests, or its probes would miss the replicas.
pub fn check(plan: &Plan) -> Result {
    let description = &plan.description;
    if !description.kubernetes.contains_key("image") {
        return Err(Error::new("it has no image").help(
            "build deploy/Containerfile, push it, and add a line such as image = \"registry.example.com/mendlog:0.7.0\"",
        ));
    }
    if description.port != DEFAULT_PORT || description.settings.contains_key("http") {
        return Err(Error::new("port and http cannot be set on Kubernetes")
            .help("each pod has an address of its own, with the ports 7400, 7500 and 7600"));
    }
    let hosts = description.members().map(|it| ("hosts", &*it.host));
    let names = [
        ("cluster", &*description.cluster),
        ("namespace", plan.namespace()),
    ];
    if let Some((key, name)) = hosts.chain(names).find(|it| !is_name(it.1)) {
        return Err(Error::new(format!("{key} has {name:?}, which cannot name a Kubernetes object")).help(format!(
            "use up to {MAX_NAME} lower-case letters, digits and hyphens, beginning with a letter, as in ledger-0"
        )));
    }
    for (key, _) in DEFAULTS {
        if let Some(value) = description
            .kubernetes
            .get(key)
            .filter(|it| !is_quantity(it))
        {
            return Err(Error::new(format!(
                "{key} has {value:?}, which is no Kubernetes quantity"
            ))
            .help("write a number with no unit, or with one such as Gi, Ti or m"));
        }
    }
    Ok(())
}

fn is_name(text: &str) -> bool {
    let is_allowed = |it: char| it.is_ascii_lowercase() || it.is_ascii_digit() || it == '-';
    text.len() <= MAX_NAME
        && text.starts_with(|it: char| it.is_ascii_lowercase())
        && !text.ends_with('-')
        && text.chars().all(is_allowed)
}

fn is_quantity(text: &str) -> bool {
    let number = text.trim_end_matches(char::is_alphabetic);
    let units = [
        "", "m", "k", "M", "G", "T", "P", "Ki", "Mi", "Gi", "Ti", "Pi",
    ];
    number.parse::<f64>().is_ok_and(|it| it > 0.0) && units.contains(&&text[number.len()..])
}

/// The objects of the whole cluster, and of each member with its files.
pub fn manifest(plan: &Plan, machines: &[(&Member, Files)]) -> String {
    let mut values = BTreeMap::from(DEFAULTS.map(|(key, value)| (key, quoted(value))));
    let given = plan.description.kubernetes.iter();
    values.extend(given.map(|(key, value)| (*key, quoted(value))));
    values.insert("cluster", quoted(&plan.description.cluster));
    values.insert("namespace", quoted(plan.namespace()));
    let mut text = "# Written by `mendlog init`. It holds the replicas' private keys.\n".to_owned();
    text += &fill(CLUSTER, &values);
    for (member, files) in machines {
        values.insert("host", quoted(&member.host));
        text += &fill(MEMBER, &values);
        // The template ends with the secret, which lacks only its files.
        text += "data:\n";
        for (name, contents) in files {
            text += &format!("  {name}: {}\n", quoted(&BASE64_STANDARD.encode(contents)));
        }
    }
    text
}

/// The template's objects, in which each `"${KEY}"` is replaced by its value. A line whose key has
/// no value is left out.
fn fill(template: &str, values: &BTreeMap<&str, String>) -> String {
    let fill_line = |line: &str| {
        let Some((before, rest)) = line.split_once("\"${") else {
            return Some(format!("{line}\n"));
        };
        let (key, after) = rest.split_once("}\"").expect("a placeholder is closed");
        Some(format!("{before}{}{after}\n", values.get(key)?))
    };
    let objects = template.lines().skip_while(|it| *it != "---");
    let is_comment = |line: &&str| line.trim_start().starts_with('#');
    objects
        .filter(|it| !is_comment(it))
        .filter_map(fill_line)
        .collect()
}
