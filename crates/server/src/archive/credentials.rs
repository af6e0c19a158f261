//! Reads the keys of an S3 store, from a file or from the `AWS_` variables, as people and their
//! tools write them. No error quotes a value.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use object_store::CredentialProvider;
use object_store::aws::{AmazonS3Builder, AwsCredential};
use parking_lot::Mutex;

use super::failure::UnusableCredentials;
use crate::file_reader::{FileReader, read_lazily};

const KEY_ID: &str = "aws_access_key_id";
const SECRET_KEY: &str = "aws_secret_access_key";
const TOKEN: &str = "aws_session_token";

/// A builder with the settings of the `AWS_` variables among `variables`, and with the keys in
/// `file` if there is one.
///
/// A secret that was made with `echo` ends with a newline, and `docker run --env-file` keeps
/// quotes. Neither is part of the value. A key that is still unusable fails each call, as a key
/// that the store refuses does, so the replica still starts.
pub(super) fn builder(
    variables: impl Iterator<Item = (String, String)>,
    file: Option<&Path>,
) -> AmazonS3Builder {
    let mut builder = AmazonS3Builder::new();
    let mut flawed = None;
    for (name, value) in variables.filter(|(name, _)| name.starts_with("AWS_")) {
        let setting = name.to_ascii_lowercase();
        let value = unquote(value.trim());
        if let Some(flaw) = flaw(&setting, value) {
            flawed = Some(FlawedVariable(format!("{name} {flaw}")));
        }
        if let Ok(key) = setting.parse()
            && !value.is_empty()
        {
            builder = builder.with_config(key, value);
        }
    }
    match (file, flawed) {
        (Some(path), _) => builder.with_credentials(Arc::new(CredentialsFile::new(path))),
        (None, Some(variable)) => builder.with_credentials(Arc::new(variable)),
        (None, None) => builder,
    }
}

/// The text between a pair of quotes, or else all of it.
fn unquote(value: &str) -> &str {
    let inside = |quote| value.strip_prefix(quote)?.strip_suffix(quote);
    inside('"').or(inside('\'')).unwrap_or(value)
}

/// Why `value` cannot be the key called `setting`, if that is the name of a key.
fn flaw(setting: &str, value: &str) -> Option<&'static str> {
    if ![KEY_ID, SECRET_KEY, TOKEN].contains(&setting) {
        None
    } else if value.is_empty() && setting != TOKEN {
        Some("is empty")
    } else if !value.chars().all(|it| it.is_ascii_graphic()) {
        Some("has a space, a line break or a character that is not ASCII")
    } else if value.starts_with(['"', '\'']) {
        Some("has a quote that is not closed")
    } else {
        None
    }
}

fn unusable(why: String) -> object_store::Error {
    object_store::Error::Generic {
        store: "S3",
        source: Box::new(UnusableCredentials(why)),
    }
}

/// Stands in for the keys of the environment, and says what is wrong with one.
#[derive(Debug)]
struct FlawedVariable(String);

#[async_trait::async_trait]
impl CredentialProvider for FlawedVariable {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        Err(unusable(self.0.clone()))
    }
}

/// A file of S3 credentials, which is read for each call so that they can be rotated without a
/// restart. Errors do not quote its path, in case somebody has passed the secret itself as the
/// path.
struct CredentialsFile {
    path: PathBuf,
    /// `None` while its thread cannot be started.
    reader: Mutex<Option<FileReader>>,
    /// What the last read gave, if it succeeded.
    last: Mutex<Option<Arc<AwsCredential>>>,
}

impl fmt::Debug for CredentialsFile {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("CredentialsFile")
    }
}

impl CredentialsFile {
    fn new(path: &Path) -> Self {
        Self {
            path: path.into(),
            reader: Mutex::new(FileReader::start(vec![path.into()]).ok()),
            last: Mutex::default(),
        }
    }

    /// Reads the file, without waiting long for one whose read hangs. A call that overlaps
    /// another's read takes the last result, so that calls do not queue up here.
    fn read(&self) -> Result<Arc<AwsCredential>, String> {
        let last = self.last.lock().clone();
        if let Some(last) = last.filter(|_| self.reader.is_locked()) {
            return Ok(last);
        }
        let mut reader = self.reader.lock();
        let result = read_lazily(&mut reader, &self.path)
            .map_err(|why| format!("cannot be read: {why}"))
            .and_then(|bytes| match mendlog_text::decode(&bytes) {
                Ok(text) => parse(&text),
                Err(why) => Err(format!("cannot be read: {why}")),
            })
            .map(Arc::new);
        *self.last.lock() = result.clone().ok();
        result
    }
}

#[async_trait::async_trait]
impl CredentialProvider for CredentialsFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let read = self.read();
        read.map_err(|why| unusable(format!("its credentials file {why}")))
    }
}

/// Parses credentials from lines of `name = value`, as in one profile of an AWS credentials file,
/// or in a file of environment variables for a shell or for systemd.
fn parse(text: &str) -> Result<AwsCredential, String> {
    let settings: Vec<_> = mendlog_text::lines(text).filter_map(setting).collect();
    let find = |wanted: &str| {
        let mut found = settings.iter().filter(|(name, _)| name == wanted);
        let Some(&(_, value)) = found.next() else {
            return Ok(None);
        };
        if found.next().is_some() {
            return Err(format!("gives {wanted} more than once"));
        }
        match flaw(wanted, value) {
            Some(flaw) => Err(format!("has a malformed {wanted}, which {flaw}")),
            None => Ok((!value.is_empty()).then(|| value.to_owned())),
        }
    };
    let require = |wanted: &str| {
        find(wanted)?.ok_or_else(|| format!("has no {wanted}, in a line like {wanted} = VALUE"))
    };
    Ok(AwsCredential {
        key_id: require(KEY_ID)?,
        secret_key: require(SECRET_KEY)?,
        token: find(TOKEN)?,
    })
}

/// The name, in lower case, and the value that one line sets.
fn setting(line: &str) -> Option<(String, &str)> {
    let (name, value) = line.split_once('=')?;
    let name = name.trim().to_ascii_lowercase();
    let commands = ["export", "declare -x", "set ", "$env:"];
    let bare = commands.iter().find_map(|it| name.strip_prefix(it));
    let name = bare.unwrap_or(&name).trim_start().to_owned();
    // No key has a space, so one that is followed by `#` or `;` begins a comment.
    let value = value.trim();
    let value = match value.split_once([' ', '\t']) {
        Some((value, rest)) if rest.trim_start().starts_with(['#', ';']) => value,
        _ => value,
    };
    let before_semicolon = value.strip_suffix(';');
    let quoted = before_semicolon.filter(|it| unquote(it) != *it);
    Some((name, unquote(quoted.unwrap_or(value))))
}

#[cfg(test)]
mod tests {
    use object_store::aws::AmazonS3ConfigKey;

    use super::*;
    use crate::archive::http::Client;

    #[test]
    fn a_file_gives_the_same_keys_in_each_usual_form() {
        for form in [
            "name = value",
            "NAME=value",
            "NAME='value'",
            "export NAME=\"value\"\r",
            "  export\tNAME='value';",
            "declare -x NAME=\"value\"",
            "set NAME=value",
            "$Env:NAME=\"value\"",
            "NAME=value  # for the archive",
            "# NAME=old\nname = 'value' ; new",
        ] {
            let line = |name: &str, value| {
                let named = form.replace("name", name);
                let named = named.replace("NAME", &name.to_uppercase());
                named.replace("value", value) + "\n"
            };
            let text = line(KEY_ID, "id") + &line(SECRET_KEY, "a/b+c#d=") + &line(TOKEN, "t");
            let keys = parse(&text).unwrap();
            let keys = (&*keys.key_id, &*keys.secret_key, keys.token.as_deref());
            assert_eq!(keys, ("id", "a/b+c#d=", Some("t")), "{form}");
        }
    }

    #[test]
    fn a_key_in_a_file_that_cannot_be_right_is_named_and_not_quoted() {
        for (value, why) in [
            ("", "is empty"),
            ("''", "is empty"),
            ("'hunter2", "quote"),
            ("hunter2 hunter2", "space"),
            ("“hunter2”", "not ASCII"),
        ] {
            let error = parse(&format!("{KEY_ID}=id\n{SECRET_KEY}={value}")).unwrap_err();
            let is_named = error.contains(SECRET_KEY) && error.contains(why);
            assert!(is_named && !error.contains("hunter2"), "{error}");
        }
        let no_token = parse(&format!("{KEY_ID}=a\n{SECRET_KEY}=b\n{TOKEN}=\n"));
        assert_eq!(no_token.unwrap().token, None);
    }

    fn with_variables(variables: &[(&str, &str)]) -> AmazonS3Builder {
        let variables = variables.iter().map(|it| (it.0.into(), it.1.into()));
        builder(variables, None).with_bucket_name("b")
    }

    async fn keys(variables: &[(&str, &str)]) -> object_store::Result<Arc<AwsCredential>> {
        let builder = with_variables(variables).with_http_connector(Client::new(None));
        let store = builder.build().unwrap();
        store.credentials().get_credential().await
    }

    #[tokio::test]
    async fn line_ends_and_quotes_are_no_part_of_a_variable() {
        let variables = [
            ("AWS_ACCESS_KEY_ID", "id\n"),
            ("AWS_SECRET_ACCESS_KEY", "\"secret\"\r\n"),
            ("AWS_SESSION_TOKEN", "\r"),
            ("AWS_REGION", "eu-west-2\n"),
        ];
        let keys = keys(&variables).await.unwrap();
        let keys = (&*keys.key_id, &*keys.secret_key, keys.token.as_deref());
        assert_eq!(keys, ("id", "secret", None));
        let region = with_variables(&variables).get_config_value(&AmazonS3ConfigKey::Region);
        assert_eq!(region.unwrap(), "eu-west-2");
    }

    #[tokio::test]
    async fn a_variable_that_cannot_be_a_key_is_named_and_not_quoted() {
        for value in ["", "hunter2\nhunter2"] {
            let secret = ("AWS_SECRET_ACCESS_KEY", value);
            let error = keys(&[("AWS_ACCESS_KEY_ID", "id"), secret]).await;
            let error = error.unwrap_err().to_string();
            assert!(error.contains(secret.0) && !error.contains("hunter2"));
        }
    }
}
