//! Works out each machine's settings and files, and the operator's settings, from a description.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use mendlog_server::{ArchiveUrl, Identity};

use super::description::{Description, Member, Platform};
use crate::error::{Context, Error, Result};

/// The directory of a machine's files, on that machine.
pub const CONFIG_DIRECTORY: &str = "/etc/mendlog";

/// The name of a machine's settings, among its files.
pub const SETTINGS_FILE: &str = "replica.toml";

/// The name of a machine's founding file, in its state directory.
pub const FOUNDING_FILE: &str = "replica.founding";

/// How far above the port for clients are the ports for peers and for HTTP, as in `mendlog dev`.
const PEER_OFFSET: u16 = 100;
const HTTP_OFFSET: u16 = 200;

/// How many closed cycles a new ledger lets be unsettled. Until then their debts count against the caps.
const UNSETTLED_CYCLES: u8 = 30;

/// The text of each file, by its path below the machine's directory.
pub type Files = BTreeMap<String, String>;

/// A description, and where its files are read and written.
pub struct Plan {
    /// The cluster.
    pub description: Description,
    /// The description's directory, in which its relative paths begin.
    pub source: PathBuf,
    /// The absolute path of the directory that `init` writes.
    pub out: PathBuf,
}

impl Plan {
    /// The directory of the CA and of all certificates.
    pub fn certs(&self) -> PathBuf {
        self.out.join("certs")
    }

    /// The [record](crate::founders) of the machines that may found the cluster.
    pub fn founders(&self) -> PathBuf {
        self.out.join("founders")
    }

    /// The directory to which `init` writes a member's files.
    pub fn directory(&self, member: &Member) -> PathBuf {
        self.out.join(Identity::Replica(member.id).to_string())
    }

    /// The name by which peers and the operator reach a member.
    fn dialled_name(&self, member: &Member) -> String {
        match self.description.platform {
            // With the namespace in its peers' names, a copy of the volumes in another one does not start.
            Platform::Kubernetes => format!("{}.{}.svc", member.host, self.namespace()),
            _ => member.host.clone(),
        }
    }

    /// The Kubernetes namespace.
    pub fn namespace(&self) -> &str {
        let given = self.description.kubernetes.get("namespace");
        given.unwrap_or(&self.description.cluster)
    }

    /// The names in a member's certificate. No other member's name is among them, so a stolen key
    /// cannot pass for another replica.
    pub fn names(&self, member: &Member) -> Vec<String> {
        let mut names = vec![member.host.clone()];
        if self.description.platform == Platform::Kubernetes {
            let dialled = self.dialled_name(member);
            names.extend([format!("{dialled}.cluster.local"), dialled]);
            // For `kubectl port-forward`.
            names.push("localhost".into());
        }
        names.extend(self.description.shared_names.iter().cloned());
        names
    }

    /// `host`, with the member's port that is `offset` above the one for clients.
    fn with_port(&self, host: &str, member: &Member, offset: u16) -> String {
        let shift = match self.description.platform {
            Platform::ThisMachine => member.id.0.into(),
            _ => 0,
        };
        let port = self.description.port + offset + shift;
        match host.contains(':') {
            true => format!("[{host}]:{port}"),
            false => format!("{host}:{port}"),
        }
    }

    fn address(&self, member: &Member, offset: u16) -> String {
        self.with_port(&self.dialled_name(member), member, offset)
    }

    /// Where a member listens. It names no IP address of the machine, since those may change.
    fn listening_address(&self, member: &Member, offset: u16) -> String {
        let host = match self.description.platform {
            Platform::ThisMachine => &member.host,
            Platform::Systemd if offset == HTTP_OFFSET => "127.0.0.1",
            _ if member.host.contains(':') => "::",
            _ => "0.0.0.0",
        };
        self.with_port(host, member, offset)
    }

    /// The member's directories of files, of data and of state, on its own machine.
    pub fn paths(&self, member: &Member) -> [PathBuf; 3] {
        let own = self.directory(member);
        let state = match self.description.platform {
            Platform::ThisMachine => return [own.clone(), own.join("data"), own.join("state")],
            Platform::Systemd => "/etc/mendlog/state",
            Platform::Containers | Platform::Kubernetes => "/var/lib/mendlog-state",
        };
        [CONFIG_DIRECTORY, "/var/lib/mendlog", state].map(PathBuf::from)
    }

    /// The stores' URLs. A trial on this machine that names none gets two directories.
    fn stores(&self) -> Vec<String> {
        let directory = |name| ArchiveUrl::spell_directory(&self.out.join(name));
        match self.description.archive.is_empty() {
            true => ["store-0", "store-1"].map(directory).into(),
            false => self.description.archive.clone(),
        }
    }

    /// The paths of the stores and the anchor that are directories.
    pub fn directory_stores(&self) -> Vec<PathBuf> {
        let urls = (self.stores().into_iter()).chain(self.description.anchor.clone());
        let path = |url: String| url.parse::<ArchiveUrl>().ok()?.directory().cloned();
        urls.filter_map(path).collect()
    }

    /// Fails if a store or the anchor would be lost together with another, or with a machine's files.
    pub fn check_stores_are_apart(&self) -> Result {
        let urls = (self.stores().into_iter()).chain(self.description.anchor.clone());
        let urls = Vec::from_iter(urls.filter_map(|it| it.parse::<ArchiveUrl>().ok()));
        let own = self.description.members().flat_map(|it| self.paths(it));
        let own = Vec::from_iter(own);
        for (nth, url) in urls.iter().enumerate() {
            let mut others = urls.iter().enumerate().filter(|it| it.0 != nth);
            let outer = others.find(|it| url.is_inside(it.1));
            let holder = url
                .directory()
                .and_then(|path| own.iter().find(|it| path.starts_with(it)));
            let outer = outer.map(|it| it.1.to_string());
            if let Some(outer) = outer.or(holder.map(|it| it.display().to_string())) {
                return Err(Error::new(format!(
                    "{url} is inside {outer}, and would be lost with it"
                ))
                .help("give each store and the anchor a bucket or a share of its own"));
            }
        }
        Ok(())
    }

    /// The settings `archive` and `anchor`. Each file that they name by a relative path is passed to
    /// `place` with a name for it, and is replaced by the result. An absolute path is left as it is.
    fn archive_settings(
        &self,
        mut place: impl FnMut(String, PathBuf) -> Result<PathBuf>,
    ) -> Result<Vec<(&'static str, String)>> {
        let mut rewrite = |owner: String, url: &str| {
            let replace = |option: &str, path: PathBuf| match path.is_absolute() {
                true => Ok(path),
                false => place(format!("{owner}-{option}"), self.source.join(path))
                    .context(format!("its {option} file")),
            };
            ArchiveUrl::with_files::<Error>(url, replace).map(|it| quoted(&it))
        };
        let mut stores = Vec::new();
        for (index, url) in self.stores().iter().enumerate() {
            let store = rewrite(format!("store-{index}"), url);
            stores.push(store.context(format!("item {} of archive", index + 1))?);
        }
        let mut settings = vec![("archive", array(stores))];
        if let Some(url) = &self.description.anchor {
            settings.push(("anchor", rewrite("anchor".into(), url).context("anchor")?));
        }
        Ok(settings)
    }

    /// The paths of the CA's certificate and of the member's certificate and key, among its files.
    /// Their names are those in [`Self::certs`].
    pub fn tls_files(&self, member: &Member) -> [String; 3] {
        // A Kubernetes secret has no subdirectories.
        let directory = match self.description.platform {
            Platform::Systemd => "tls/",
            _ => "",
        };
        let holder = Identity::Replica(member.id);
        [
            "ca.pem".into(),
            format!("{holder}.pem"),
            format!("{holder}.key"),
        ]
        .map(|name: String| format!("{directory}{name}"))
    }

    /// A member's settings, and its copies of the stores' files.
    pub fn files(&self, member: &Member) -> Result<Files> {
        let description = &self.description;
        let [config, data, state] = self.paths(member);
        let [ca, cert, key] = self.tls_files(member).map(|it| config.join(it));
        let peer = |(seat, it): (usize, &Member)| match self.address(it, PEER_OFFSET) {
            address if it.id.index() == seat => quoted(&address),
            address => quoted(&format!("{}={address}", it.id)),
        };
        let listen = |offset| quoted(&self.listening_address(member, offset));
        let mut settings = vec![
            ("cluster", quoted(&description.cluster)),
            ("replica", member.id.to_string()),
            ("data", quoted_path(&data)),
            ("founding-file", quoted_path(&state.join(FOUNDING_FILE))),
            (
                "peers",
                array(description.seated.iter().enumerate().map(peer)),
            ),
            ("peer-listen", listen(PEER_OFFSET)),
            ("listen", listen(0)),
            ("http", listen(HTTP_OFFSET)),
            ("tls-ca", quoted_path(&ca)),
            ("tls-cert", quoted_path(&cert)),
            ("tls-key", quoted_path(&key)),
            ("keep-ca", "true".into()),
        ];
        if description.platform == Platform::Systemd {
            settings.push(("deny-list", quoted_path(&config.join("deny-list"))));
        }
        if description.platform != Platform::ThisMachine {
            settings.push(("log-format", quoted("json")));
        }
        if !description.seated.iter().any(|it| it.id == member.id) {
            settings.push(("peer-address", quoted(&self.address(member, PEER_OFFSET))));
        } else if description.has_all_founders() {
            settings.push(("first-unsettled-cycles", UNSETTLED_CYCLES.to_string()));
        }
        if member.is_preferred {
            settings.push(("prefer-primary", "true".into()));
        }
        let mut files = Files::new();
        settings.extend(self.archive_settings(|name, source| {
            // The error does not quote the path, in case somebody has put a key in its place.
            let text = mendlog_text::read(source).map_err(|error| {
                Error::new(format!("cannot read it: {error}")).help(
                    "a relative path is read from the description's directory, and copied to each machine; \
                     an absolute one must exist on each machine",
                )
            })?;
            let path = config.join(&name);
            files.insert(name, text);
            Ok(path)
        })?);
        settings.retain(|(key, _)| !description.settings.contains_key(*key));
        settings.extend(
            description
                .settings
                .iter()
                .map(|it| (&**it.0, it.1.clone())),
        );
        files.insert(SETTINGS_FILE.into(), toml(&settings));
        Ok(files)
    }

    /// The settings with which the operator's commands find the cluster and its archive.
    pub fn operator_settings(&self) -> Result<String> {
        let members = self.description.members();
        let addresses = array(members.map(|it| quoted(&self.address(it, 0))));
        let file = |name| quoted_path(&self.certs().join(name));
        let mut settings = vec![
            ("cluster", quoted(&self.description.cluster)),
            ("addresses", addresses),
            ("tls-ca", file("ca.pem")),
            ("tls-cert", file("operator.pem")),
            ("tls-key", file("operator.key")),
            ("founders", quoted_path(&self.founders())),
        ];
        settings.extend(self.archive_settings(|_, source| Ok(source))?);
        Ok(toml(&settings))
    }
}

fn toml(settings: &[(&str, String)]) -> String {
    let mut text =
        "# Written by `mendlog init`. To change it, edit the description and run that again.\n"
            .to_owned();
    text.extend(
        settings
            .iter()
            .map(|(key, value)| format!("{key} = {value}\n")),
    );
    text
}

fn array(items: impl IntoIterator<Item = String>) -> String {
    format!("[{}]", Vec::from_iter(items).join(", "))
}

/// A string as JSON writes it, which TOML and YAML read in the same way.
pub fn quoted(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

fn quoted_path(path: &Path) -> String {
    quoted(&path.to_string_lossy())
}
