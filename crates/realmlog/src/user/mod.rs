//! The commands of people and agents, which `docs/cli.md` describes. They use only the SDK.

mod circle;
pub mod completions;
mod console;
mod context;
mod continuation;
mod cursor_file;
mod decoding;
mod enrolment;
mod events;
mod explain;
mod forward;
mod grant;
mod identity;
mod input;
mod key;
mod listing;
mod login;
mod mcp;
mod member;
mod message;
mod offboarding;
mod person;
mod policy;
mod realm;
mod record;
mod redaction;
mod restored_state;
mod session;
mod status;
mod task;
mod transaction;
mod webhook_receiver;

use anyhow::Result;
use clap::{Args, Subcommand};

pub use self::events::{ActionAndTimeFilter, describe_action};
pub use self::session::{Session, SessionArguments};

#[derive(Subcommand)]
pub enum Command {
    /// Sign in at an access server, as a person or a workload
    Login(login::Arguments),
    /// Show the credential's identity and delegation chain
    Whoami(SessionArguments),
    /// Show the node's station health and peer lag
    Status(SessionArguments),
    /// Create, list, close or upgrade realms
    Realm(Group<realm::Command>),
    /// Create or list circles, or limit their holds
    Circle(Group<circle::Command>),
    /// Add a person to a realm and to circles in it
    Invite(Single<member::InviteArguments>),
    /// List, add or remove the members of one circle, or leave it
    Member(Group<member::Command>),
    /// Post a message
    Post(Single<message::PostArguments>),
    /// Edit or redact a message
    Message(Group<message::Command>),
    /// Read, write, protect or claim records
    Record(Group<record::Command>),
    /// Claim the oldest task of a queue, and complete, extend or release it
    Task(Group<task::Command>),
    /// Commit several writes, checks and posts together, or none
    Transaction(Single<transaction::Arguments>),
    /// List committed events, or show one with its delegation chain
    Events(Single<events::ListArguments>),
    /// Print events as they commit
    Tail(Single<events::TailArguments>),
    /// Deliver the events of all your realms to a webhook
    Forward(Single<forward::Arguments>),
    /// Say whether an action is allowed, and why not
    Explain(Single<explain::Arguments>),
    /// Issue, list, renew or revoke grants
    Grant(Group<grant::Command>),
    /// List persons, offboard one or replace their key
    Person(Group<person::Command>),
    /// Enrol people with one-time codes
    #[command(alias = "enrollment")]
    Enrolment(Group<enrolment::Command>),
    /// Generate a key, or turn one into a credential
    #[command(subcommand)]
    Key(key::Command),
    /// Name a set of endpoints and a credential
    Context(Group<context::Command>),
    /// Serve the Model Context Protocol on standard input and output, as an agent
    Mcp(Single<mcp::Arguments>),
    /// Print a sign-in link for the web console
    Console(Single<console::Arguments>),
}

#[derive(Args)]
pub struct Single<T: Args> {
    #[command(flatten)]
    arguments: T,
    #[command(flatten)]
    session: SessionArguments,
}

#[derive(Args)]
pub struct Group<T: Subcommand> {
    #[command(subcommand)]
    command: T,
    #[command(flatten)]
    session: SessionArguments,
}

pub async fn run(command: Command, json: bool) -> Result<()> {
    let open = |arguments| Session::new(arguments, json);
    match command {
        Command::Login(arguments) => {
            login::sign_in(arguments, crate::output::Output { json }).await
        }
        Command::Forward(single) => {
            forward::forward_events(single.arguments, &open(single.session)).await
        }
        Command::Whoami(session) => identity::print_identity(&open(session)).await,
        Command::Status(session) => status::print_status(&open(session)).await,
        Command::Realm(group) => realm::run(group.command, &open(group.session)).await,
        Command::Circle(group) => circle::run(group.command, &open(group.session)).await,
        Command::Invite(single) => {
            member::invite_person(single.arguments, &open(single.session)).await
        }
        Command::Member(group) => member::run(group.command, &open(group.session)).await,
        Command::Post(single) => {
            message::post_messages(single.arguments, &open(single.session)).await
        }
        Command::Message(group) => message::run(group.command, &open(group.session)).await,
        Command::Record(group) => record::run(group.command, &open(group.session)).await,
        Command::Task(group) => task::run(group.command, &open(group.session)).await,
        Command::Transaction(single) => {
            transaction::run(single.arguments, &open(single.session)).await
        }
        Command::Events(single) => {
            events::list_events(single.arguments, &open(single.session)).await
        }
        Command::Tail(single) => {
            events::follow_events(single.arguments, &open(single.session)).await
        }
        Command::Explain(single) => explain::run(single.arguments, &open(single.session)).await,
        Command::Grant(group) => grant::run(group.command, &open(group.session)).await,
        Command::Person(group) => person::run(group.command, &open(group.session)).await,
        Command::Enrolment(group) => enrolment::run(group.command, &open(group.session)).await,
        Command::Key(command) => key::run(command, crate::output::Output { json }),
        Command::Context(group) => context::run(group.command, &open(group.session)),
        Command::Mcp(single) => mcp::run(single.arguments, &open(single.session)).await,
        Command::Console(single) => {
            console::print_link(single.arguments, &open(single.session)).await
        }
    }
}
