//! Reads the description of a cluster that `mendlog init` is given.
//!
//! It is TOML. The keys in [`OWN_KEYS`] are read here, and any other is a setting of `mendlog start`
//! that every machine gets.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::Ipv6Addr;
use std::time::Duration;

use clap::{Args as _, ValueEnum};
use mendlog_base::{MemberId, ReplicaId};
use mendlog_ledger::{BankId, Holder};
use mendlog_server::Identity;
use toml::de::{DeTable, DeValue};

use crate::commands::start::peers::member as member_number;
use crate::commands::{certs, start};
use crate::data::cluster_name;
use crate::error::{Context, Error, Result};

/// The keys that `init` reads itself.
const OWN_KEYS: [&str; 12] = [
    "cluster",
    "run-on",
    "hosts",
    "standbys",
    "shared-names",
    "prefer-primary",
    "port",
    "archive",
    "anchor",
    "banks",
    "callers",
    "valid-for",
];

/// The keys that only Kubernetes has.
pub const KUBERNETES_KEYS: [&str; 6] = [
    "image",
    "namespace",
    "storage-class",
    "disk-size",
    "memory",
    "cpu",
];

/// The settings of `start` that `init` works out for each machine, or that would undo its safeguards.
const RESERVED_KEYS: [&str; 14] = [
    "replica",
    "data",
    "peers",
    "peer-address",
    "peer-listen",
    "listen",
    "tls-ca",
    "tls-cert",
    "tls-key",
    "deny-list",
    "founding-file",
    "keep-ca",
    "insecure",
    "allow-no-archive",
];

/// The most banks that one description may name, so that a mistyped range does not fill the disk.
const MAX_BANKS: usize = 100_000;

/// The port for clients, unless the description gives another.
pub const DEFAULT_PORT: u16 = 7400;

/// What runs the replicas.
#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Platform {
    Systemd,
    Containers,
    Kubernetes,
    ThisMachine,
}

/// One member of the cluster.
pub struct Member {
    /// Its number.
    pub id: MemberId,
    /// Its machine's name or address.
    pub host: String,
    /// Whether it should lead when it can.
    pub is_preferred: bool,
}

/// A cluster, as its operator describes it.
pub struct Description {
    /// The cluster's name.
    pub cluster: String,
    /// What runs the replicas.
    pub platform: Platform,
    /// The members that have seats, in order of seats.
    pub seated: Vec<Member>,
    /// The members that have none.
    pub standbys: Vec<Member>,
    /// Further names for every replica's certificate, such as a load balancer's.
    pub shared_names: Vec<String>,
    /// The port for clients.
    pub port: u16,
    /// The URLs of the stores, as they were written.
    pub archive: Vec<String>,
    /// The URL of the third anchor, as it was written.
    pub anchor: Option<String>,
    /// The clients that get certificates.
    pub clients: Vec<Identity>,
    /// How long new certificates are good for.
    pub valid_for: Duration,
    /// The values of the [`KUBERNETES_KEYS`] that are given.
    pub kubernetes: BTreeMap<&'static str, String>,
    /// The settings of `start`, each with its value in TOML.
    pub settings: BTreeMap<String, String>,
}

impl Description {
    /// Parses a description. An error names the key at fault.
    pub fn parse(text: &str) -> Result<Self> {
        let mut keys = Keys::parse(text)?;
        let cluster = keys.one("cluster", cluster_name)?;
        let cluster = cluster.ok_or_else(|| missing("cluster", "\"harrowgate\""))?;
        let platform = keys.one("run-on", platform)?.unwrap_or(Platform::Systemd);
        let is_local = platform == Platform::ThisMachine;

        let mut hosts = keys.list("hosts", numbered_host)?;
        if hosts.is_empty() && is_local {
            hosts = vec![(None, "127.0.0.1".into()); 6];
        }
        if hosts.is_empty() {
            return Err(missing("hosts", "[\"ledger-0\", \"ledger-1\", ...]"));
        }
        let preferred = keys.list("prefer-primary", host)?;
        let member = |(id, host): (MemberId, String)| Member {
            is_preferred: preferred.contains(&host),
            id,
            host,
        };
        let seats = (0..=u8::MAX).map(ReplicaId).zip(hosts);
        let seated = seats.map(|(seat, (id, host))| member((id.unwrap_or(seat), host)));
        let standbys = keys.list("standbys", |text| match numbered_host(text)? {
            (Some(id), host) => Ok((id, host)),
            (None, _) => Err("a standby needs its member's number, as in 6=ledger-6"),
        })?;

        let archive = keys.list("archive", verbatim)?;
        if archive.is_empty() && !is_local {
            return Err(missing("archive", "[\"s3://BUCKET\", \"file:///mnt/share\"]")
                .help("the stores remember that the cluster was founded, so that new machines never found it again"));
        }
        let mut kubernetes = BTreeMap::new();
        for key in KUBERNETES_KEYS {
            kubernetes.extend(keys.one(key, verbatim)?.map(|value| (key, value)));
        }
        let description = Self {
            cluster,
            platform,
            seated: seated.collect(),
            standbys: standbys.into_iter().map(member).collect(),
            shared_names: keys.list("shared-names", certs::host)?,
            port: keys.one("port", port)?.unwrap_or(DEFAULT_PORT),
            archive,
            anchor: keys.one("anchor", verbatim)?,
            clients: clients(&mut keys)?,
            valid_for: (keys.one("valid-for", certs::life)?).unwrap_or(certs::DEFAULT_LIFE),
            kubernetes,
            settings: keys.settings,
        };
        description.check(&preferred)?;
        Ok(description)
    }

    /// The members that have seats, and then the standbys.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.seated.iter().chain(&self.standbys)
    }

    /// Whether every seat still has the member that founds it.
    pub fn has_all_founders(&self) -> bool {
        let mut seats = self.seated.iter().enumerate();
        seats.all(|(seat, member)| member.id.index() == seat)
    }

    fn check(&self, preferred: &[String]) -> Result {
        if self.seated.len() > usize::from(ReplicaId::LIMIT) {
            return Err(Error::new(format!(
                "hosts has {} items, but a cluster has at most {} seats",
                self.seated.len(),
                ReplicaId::LIMIT
            )));
        }
        for (index, member) in self.members().enumerate() {
            let mut earlier = self.members().take(index);
            let shares_hosts = self.platform == Platform::ThisMachine;
            let clash =
                |it: &&Member| it.id == member.id || it.host == member.host && !shares_hosts;
            match earlier.find(clash) {
                Some(other) if other.id == member.id => {
                    return Err(Error::new(format!("two hosts are member {}", member.id)));
                }
                Some(_) => {
                    return Err(Error::new(format!("{} is given twice", member.host))
                        .help("each replica needs a machine of its own; for a trial, set run-on = \"this-machine\""));
                }
                None => {}
            }
        }
        let is_seated = |host: &&String| self.seated.iter().any(|it| it.host == **host);
        if let Some(host) = preferred.iter().find(|it| !is_seated(it)) {
            return Err(Error::new(format!(
                "prefer-primary has {host:?}, which is not in hosts"
            )));
        }
        match self.kubernetes.keys().next() {
            Some(key) if self.platform != Platform::Kubernetes => {
                Err(Error::new(format!("{key} needs run-on = \"kubernetes\"")))
            }
            _ => Ok(()),
        }
    }
}

/// The operator, the other callers and the banks.
fn clients(keys: &mut Keys) -> Result<Vec<Identity>> {
    let ranges = keys.list("banks", certs::banks)?;
    let banks = ranges.into_iter().flatten().take(MAX_BANKS + 1);
    let banks: Vec<_> = banks.map(|it| Holder::Bank(BankId(it))).collect();
    if banks.len() > MAX_BANKS {
        return Err(Error::new(format!("banks has more than {MAX_BANKS} banks")));
    }
    let callers = keys.list("callers", str::parse::<Holder>)?;
    let holders = [Holder::OPERATOR].into_iter().chain(callers).chain(banks);
    Ok(holders.map(Identity::Client).collect())
}

fn missing(key: &str, example: &str) -> Error {
    Error::new(format!("it has no {key}")).help(format!("add a line such as {key} = {example}"))
}

fn verbatim(text: &str) -> Result<String, &'static str> {
    Ok(text.into())
}

fn platform(text: &str) -> Result<Platform, &'static str> {
    Platform::from_str(text, true)
        .map_err(|_| "it must be systemd, containers, kubernetes or this-machine")
}

fn port(text: &str) -> Result<u16, &'static str> {
    let port = text.parse().ok().filter(|it| (1..=65_000).contains(it));
    port.ok_or("it must be a number from 1 to 65000")
}

fn host(text: &str) -> Result<String, &'static str> {
    let bare = text.strip_prefix('[').and_then(|it| it.strip_suffix(']'));
    let bare = bare.filter(|it| it.parse::<Ipv6Addr>().is_ok());
    if text.starts_with('*') {
        return Err("it must be one machine's name");
    }
    certs::host(&bare.unwrap_or(text).to_ascii_lowercase())
}

/// Parses `HOST` or `MEMBER=HOST`.
fn numbered_host(text: &str) -> Result<(Option<MemberId>, String), &'static str> {
    let (number, name) = text.split_once('=').unzip();
    let id = number.map(member_number).transpose()?;
    Ok((id, host(name.unwrap_or(text).trim())?))
}

/// The keys of a description, sorted into those that `init` reads and those that it passes on.
#[derive(Default)]
struct Keys {
    /// The items of each key that `init` reads. A single value is one item.
    own: BTreeMap<String, Vec<String>>,
    settings: BTreeMap<String, String>,
}

impl Keys {
    fn parse(text: &str) -> Result<Self> {
        let start = start::Args::augment_args(clap::Command::new("start"));
        let flags: Vec<_> = start.get_arguments().flat_map(|it| it.get_long()).collect();
        let own = [&OWN_KEYS[..], &KUBERNETES_KEYS].concat();
        let mut keys = Self::default();
        for (written, value) in DeTable::parse(text)?.get_ref() {
            let written = written.get_ref();
            let key = written.replace('_', "-").to_lowercase();
            if matches!(value.get_ref(), DeValue::Table(_)) {
                return Err(Error::new(format!("[{written}] is a table"))
                    .help("a description has only lines of key = value"));
            }
            check_is_unambiguous(&key, value.get_ref(), &text[value.span()])?;
            let is_repeated = if own.contains(&&*key) {
                let items = items(text, value).context(written)?;
                keys.own.insert(key.clone(), items).is_some()
            } else if RESERVED_KEYS.contains(&&*key) {
                return Err(Error::new(format!("{written} is not for a description"))
                    .help("`mendlog init` sets it for each machine, and always with TLS and an archive"));
            } else if flags.contains(&&*key) {
                let value = text[value.span()].into();
                keys.settings.insert(key.clone(), value).is_some()
            } else {
                return Err(unknown(written, &key, own.iter().chain(&flags).copied()));
            };
            if is_repeated {
                return Err(Error::new(format!(
                    "{key} is set twice, under two spellings"
                )));
            }
        }
        Ok(keys)
    }

    /// Parses the items of `key`, which are in an array or are separated by commas.
    fn list<T, E: Display>(
        &mut self,
        key: &str,
        parse: impl Fn(&str) -> Result<T, E>,
    ) -> Result<Vec<T>> {
        let written = self.own.remove(key).unwrap_or_default();
        let items = written.iter().flat_map(|it| it.split(',')).map(str::trim);
        let items = items.filter(|it| !it.is_empty());
        items.map(|it| parse_item(key, it, &parse)).collect()
    }

    /// Parses the value of `key`, if it is given.
    fn one<T, E: Display>(
        &mut self,
        key: &str,
        parse: impl Fn(&str) -> Result<T, E>,
    ) -> Result<Option<T>> {
        match self.own.remove(key).as_deref() {
            None => Ok(None),
            Some([item]) => parse_item(key, item.trim(), parse).map(Some),
            Some(_) => Err(Error::new(format!("{key} takes one value"))),
        }
    }
}

/// Refuses a value that could well mean something other than how it would be read.
fn check_is_unambiguous(key: &str, value: &DeValue, written: &str) -> Result {
    let bare = written.trim_matches(['"', '\'', ' ']);
    let is_list = matches!(value, DeValue::Array(_));
    let readings = match key {
        "banks" if !is_list && bare.parse::<u32>().is_ok_and(|it| it > 1) => {
            format!("\"1-{bare}\" for that many banks, or [{bare}] for that bank alone")
        }
        "valid-for" | "keep" | "id-window" => {
            let time = bare.split(',').next().unwrap_or_default().trim();
            let count = time.strip_suffix(['m', 'M']).map(str::trim);
            match count.and_then(|it| it.parse::<u32>().ok()) {
                Some(count) => format!("{count}min or {count}months"),
                None => return Ok(()),
            }
        }
        _ => return Ok(()),
    };
    Err(Error::new(format!("{key} = {written} is ambiguous")).help(format!("write {readings}")))
}

fn parse_item<T, E: Display>(
    key: &str,
    item: &str,
    parse: impl Fn(&str) -> Result<T, E>,
) -> Result<T> {
    parse(item).map_err(|why| Error::new(format!("{key} has {item:?}: {why}")))
}

fn items(text: &str, value: &toml::Spanned<DeValue>) -> Result<Vec<String>> {
    match value.get_ref() {
        DeValue::String(string) => Ok(vec![string.to_string()]),
        DeValue::Array(values) => {
            let lists: Result<Vec<_>> = values.iter().map(|it| items(text, it)).collect();
            Ok(lists?.concat())
        }
        DeValue::Table(_) | DeValue::Boolean(_) => Err(Error::new(
            "it takes text in quotes, or a list of such texts",
        )),
        _ => Ok(vec![text[value.span()].into()]),
    }
}

/// The error for a key that nothing reads, with the known key that is most like it.
fn unknown<'a>(written: &str, key: &str, known: impl Iterator<Item = &'a str>) -> Error {
    let error = Error::new(format!("there is no key {written:?}"));
    let usable = known.filter(|it| !RESERVED_KEYS.contains(it));
    let distances = usable.map(|it| (strsim::damerau_levenshtein(key, it), it));
    match distances.min() {
        Some((..=2, nearest)) => error.help(format!("did you mean {nearest}?")),
        _ => error.help("`mendlog init --help` lists the keys"),
    }
}
