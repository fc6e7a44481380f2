//! Shell completion, including the names of contexts, realms and circles.

use std::ffi::OsStr;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Arg, Args};
use clap_complete::env::Shells;
use clap_complete::{ArgValueCompleter, CompleteEnv, CompletionCandidate};
use realmlog_client::Contexts;
use realmlog_tools::results::list_paths;

/// The shell sets this variable when it calls the program for candidates.
const REQUEST_VARIABLE: &str = "REALMLOG_COMPLETE";
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Args)]
pub struct Arguments {
    /// Your shell
    #[arg(value_parser = ["bash", "elvish", "fish", "powershell", "zsh"])]
    shell: String,
}

pub fn print_script(Arguments { shell }: Arguments) -> Result<()> {
    let shells = Shells::builtins();
    let completer = shells.completer(&shell).context("the shell is not supported")?;
    let name = "realmlog";
    Ok(completer.write_registration(REQUEST_VARIABLE, name, name, name, &mut std::io::stdout())?)
}

/// If a shell is asking for candidates, prints them and exits.
pub fn answer_shell_request(build_command: fn() -> clap::Command) {
    CompleteEnv::with_factory(|| add_completers(build_command())).var(REQUEST_VARIABLE).complete();
}

fn add_completers(command: clap::Command) -> clap::Command {
    command.mut_args(add_completer).mut_subcommands(add_completers)
}

fn add_completer(argument: Arg) -> Arg {
    let list_names =
        match argument.get_value_names().and_then(<[_]>::first).map(|name| name.as_str()) {
            Some("CONTEXT") => list_contexts,
            Some("REALM" | "CIRCLE") => list_circle_paths,
            _ => return argument,
        };
    argument.add(ArgValueCompleter::new(move |prefix: &OsStr| {
        let prefix = prefix.to_string_lossy();
        let names = list_names(&prefix).unwrap_or_default().into_iter();
        names
            .filter(|name| name.starts_with(&*prefix) && is_shell_safe(name))
            .map(CompletionCandidate::new)
            .collect()
    }))
}

/// Other organizations choose these names, and the shell inserts a candidate without quoting.
fn is_shell_safe(name: &str) -> bool {
    name.chars().all(|character| character.is_alphanumeric() || "-_./@+".contains(character))
}

fn list_contexts(_prefix: &str) -> Result<Vec<String>> {
    Ok(Contexts::load_default()?.iter().map(|(name, _)| name.clone()).collect())
}

fn list_circle_paths(prefix: &str) -> Result<Vec<String>> {
    let contexts = Contexts::load_default()?;
    let client = contexts.get(contexts.get_current_name().unwrap_or_default())?.create_client()?;
    let fetch_names = async {
        let Some((realm, _)) = prefix.split_once('/') else {
            return Ok(client
                .get_realm_list()
                .await?
                .realms
                .into_iter()
                .filter_map(|view| view.name.filter(|_| !view.is_pending))
                .collect());
        };
        let circles = client.list_circles(client.resolve_realm(realm).await?).await?.circles;
        Ok(list_paths(&circles).into_iter().map(|(path, _)| path).collect())
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async { tokio::time::timeout(LOOKUP_TIMEOUT, fetch_names).await? })
}
