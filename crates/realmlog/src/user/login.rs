//! `realmlog login`.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::Result;
use clap::Args;
use realmlog_access::login::{Login, LoginClient};
use realmlog_client::files::{lock_file, write_private_file};
use realmlog_client::{Context, Contexts, Credential, get_home_directory};
use realmlog_protocol::Domain;
use serde_json::json;

use super::input::read_text_file;
use crate::output::{Output, format_expiry, shorten_id};

#[derive(Args)]
pub struct Arguments {
    /// The access server's URL
    url: String,
    /// Sign in as a workload, with the JWT in this file
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Print the sign-in page's URL without opening a browser
    #[arg(long, conflicts_with = "token_file")]
    no_browser: bool,
    /// The loopback port to which the browser returns, for `ssh -L` [default: any]
    #[arg(long, conflicts_with = "token_file")]
    port: Option<u16>,
    /// PEM certificates to trust for the access server, beside the system's
    #[arg(long, value_name = "FILE")]
    ca_certificate: Option<PathBuf>,
    /// The credential file to create or replace [default: one in the realmlog home directory]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

fn build_file_stem(context_name: &str) -> Result<PathBuf> {
    Ok(get_home_directory()?.join("logins").join(shorten_id(Domain::Name.hash(&context_name))))
}

/// Lists the default credential files of the contexts whose name ends with `context_suffix`.
fn list_default_paths(context_suffix: &str) -> Result<Vec<PathBuf>> {
    let contexts = Contexts::load_default()?;
    let names = contexts.iter().map(|(name, _)| name).filter(|name| name.ends_with(context_suffix));
    names.map(|name| Ok(build_file_stem(name)?.with_extension("json"))).collect()
}

/// Saves the credential, and makes a context with it the current one.
pub async fn sign_in(arguments: Arguments, output: Output) -> Result<()> {
    let ca_certificate = arguments.ca_certificate.as_deref().map(read_text_file).transpose()?;
    let mut client = LoginClient::new(&arguments.url, ca_certificate.as_deref())?;
    let origin = realmlog_access::parse_secure_url(&arguments.url)?;
    let context_suffix = format!("@{}", origin.authority());
    let previous_paths = match &arguments.output {
        Some(path) => vec![path.clone()],
        None => list_default_paths(&context_suffix)?,
    };
    // A pipe or a terminal would block the read.
    for path in previous_paths.iter().filter(|path| path.is_file()) {
        Credential::load(path).iter().for_each(|it| client.add_previous_credential(it));
    }
    let open_page = |url: &str| {
        output.print_notice(&json!({ "url": url }), format!("Sign in at {url}"));
        if !arguments.no_browser {
            let program = if cfg!(target_os = "macos") { "open" } else { "xdg-open" };
            // Without that program, the person opens the printed URL.
            let _ =
                Command::new(program).arg(url).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
        }
    };
    let Login { name, credential, endpoints, ca_certificate_pem } = match &arguments.token_file {
        Some(path) => client.sign_in_workload(&read_text_file(path)?).await?,
        None => client.sign_in_person(arguments.port.unwrap_or(0), open_page).await?,
    };
    // The server chooses the name, so it selects neither a file nor a context of another server.
    let context_name = format!("{name}{context_suffix}");
    let stem = build_file_stem(&context_name)?;
    let credential_path =
        std::path::absolute(arguments.output.unwrap_or(stem.with_extension("json")))?;
    let lock = lock_file(&credential_path)?;
    credential.save(&credential_path)?;
    drop(lock);
    let mut context = Context {
        endpoints,
        credential_path: Some(credential_path.clone()),
        ca_certificate_path: None,
    };
    if let Some(pem) = ca_certificate_pem {
        let path =
            context.ca_certificate_path.insert(std::path::absolute(stem.with_extension("pem"))?);
        write_private_file(path, pem.as_bytes())?;
    }
    Contexts::update_default(|contexts| {
        contexts.insert(&context_name, context);
        contexts.set_current(&context_name)
    })?;
    let expires_at = credential.find_expiry();
    let value = json!({ "context": context_name, "credential": credential_path, "person": credential.identity().person, "expires_at": expires_at });
    output.print(
        &value,
        format!(
            "signed in; the current context is {context_name}, and expires {}",
            format_expiry(expires_at)
        ),
    )
}
