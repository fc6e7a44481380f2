//! Named contexts: the endpoints and credential that a command uses.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use serde::{Deserialize, Serialize};

use crate::files::{lock_file, write_private_file};
use crate::secrets::{describe_toml_error, redact_path, redact_setting};
use crate::{Client, ClientError, Connection, ConnectionOptions, Credential, Result};

/// The nodes of one organization, and the credential to use there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Context {
    /// Client URLs of the organization's nodes.
    pub endpoints: Vec<String>,
    /// The credential file.
    pub credential_path: Option<PathBuf>,
    /// A PEM file of the certificates to trust instead of the system's.
    pub ca_certificate_path: Option<PathBuf>,
}

impl Context {
    /// Returns the default options with this context's endpoints and CA certificate.
    pub fn load_connection_options(&self) -> Result<ConnectionOptions> {
        let mut options = ConnectionOptions::new(&self.endpoints);
        if let Some(path) = &self.ca_certificate_path {
            let pem = fs::read_to_string(path).map_err(|error| ClientError::from_file(path, error));
            options.ca_certificate_pem = Some(pem?);
        }
        Ok(options)
    }

    /// Returns the path of the credential file.
    pub fn get_credential_path(&self) -> Result<&Path> {
        let path = self.credential_path.as_deref();
        path.ok_or_else(|| ClientError::InvalidInput("the context has no credential file".into()))
    }

    /// Reads the credential file.
    pub fn load_credential(&self) -> Result<Credential> {
        Credential::load(self.get_credential_path()?)
    }

    /// Creates a client with this context's endpoints. It follows the credential file.
    pub fn create_client(&self) -> Result<Client> {
        Client::from_file(
            Connection::new(self.load_connection_options()?)?,
            self.get_credential_path()?,
        )
    }
}

/// The content of `contexts.toml`.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contexts {
    current: Option<String>,
    #[serde(default)]
    contexts: BTreeMap<String, Context>,
    #[serde(skip)]
    path: PathBuf,
}

/// Returns `$REALMLOG_HOME`, else `$XDG_CONFIG_HOME/realmlog`, else `~/.config/realmlog`.
pub fn get_home_directory() -> Result<PathBuf> {
    if env::var_os("REALMLOG_HOME").is_some_and(|value| value.is_empty()) {
        return Err(ClientError::InvalidInput("REALMLOG_HOME is empty".into()));
    }
    let get_path = |name| env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
    let config_directory =
        get_path("XDG_CONFIG_HOME").or(env::home_dir().map(|home| home.join(".config")));
    get_path("REALMLOG_HOME").or(config_directory.map(|path| path.join("realmlog"))).ok_or_else(
        || ClientError::InvalidInput("found no home directory; set REALMLOG_HOME".into()),
    )
}

fn get_default_path() -> Result<PathBuf> {
    Ok(get_home_directory()?.join("contexts.toml"))
}

impl Contexts {
    /// Reads `contexts.toml` in [`get_home_directory`].
    pub fn load_default() -> Result<Self> {
        Self::load(&get_default_path()?)
    }

    /// Applies `change` to `contexts.toml` in [`get_home_directory`] and returns the saved contexts.
    /// Other processes' updates wait, so none is lost.
    pub fn update_default(change: impl FnOnce(&mut Self) -> Result<()>) -> Result<Self> {
        let path = get_default_path()?;
        let _lock = lock_file(&path)?;
        let mut contexts = Self::load(&path)?;
        change(&mut contexts)?;
        contexts.save()?;
        Ok(contexts)
    }

    /// Reads `path`. A missing file has no contexts.
    pub fn load(path: &Path) -> Result<Self> {
        let text = match fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
            result => result.map_err(|error| ClientError::from_file(path, error))?,
        };
        let contexts = toml::from_str(&text)
            .map_err(|error| ClientError::from_file(path, describe_toml_error(&text, &error)))?;
        Ok(Self { path: path.to_owned(), ..contexts })
    }

    /// Writes the contexts back to the file that they were loaded from, replacing any change made
    /// since. [`Self::update_default`] keeps concurrent changes.
    pub fn save(&self) -> Result<()> {
        let text =
            toml::to_string(self).map_err(|error| ClientError::from_file(&self.path, error))?;
        write_private_file(&self.path, text.as_bytes())
    }

    /// Adds or replaces a context. It becomes current if there is no current context.
    pub fn insert(&mut self, name: impl Into<String>, context: Context) {
        let name = name.into();
        self.current.get_or_insert_with(|| name.clone());
        self.contexts.insert(name, context);
    }

    /// Removes a context and returns it. Its files stay.
    pub fn remove(&mut self, name: &str) -> Option<Context> {
        self.current.take_if(|current| current == name);
        self.contexts.remove(name)
    }

    /// Makes the existing context `name` the default.
    pub fn set_current(&mut self, name: &str) -> Result<()> {
        self.get(name)?;
        self.current = Some(name.to_owned());
        Ok(())
    }

    /// Returns the name of the default context.
    pub fn get_current_name(&self) -> Option<&str> {
        self.current.as_deref()
    }

    /// Returns the context `name`. The error lists the existing names.
    pub fn get(&self, name: &str) -> Result<&Context> {
        self.contexts.get(name).ok_or_else(|| {
            let (path, names) = (redact_path(&self.path), Vec::from_iter(self.contexts.keys()));
            let name = redact_setting(name);
            ClientError::InvalidInput(format!("{path} has no context {name:?}; it has {names:?}"))
        })
    }

    /// Iterates over the contexts in order of name.
    pub fn iter(&self) -> impl Iterator<Item = (&String, &Context)> {
        self.contexts.iter()
    }
}
