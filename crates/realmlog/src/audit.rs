//! `realmlog audit`: exports a realm, proves one event, and verifies either file offline.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use realmlog_audit::{
    AuditPage, AuditPageRequest, Encoded, EventProof, ExportReport, ExportWriter, FileKind,
    GrantLink, ProofReport, ProofRequest, verify_export_with_head,
};
use realmlog_client::{BodyStatus, Client, Content};
use realmlog_protocol::{Action, Body, CircleId, EventId, RealmId, RecordBody, decode};
use realmlog_server::config::NodeConfig;
use realmlog_server::operator::OperatorClient;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use tempfile::NamedTempFile;

use crate::audit_events;
use crate::audit_head::TrustedHead;
use crate::output::{Output, create_progress_bar, format_content, format_fields, format_time};
use crate::runtime::run_until_interrupted;
use crate::user::{Session, SessionArguments};

#[derive(Subcommand)]
pub enum Command {
    /// Write a realm's whole log and evidence to a file
    Export {
        /// Include the bodies that you may read
        #[arg(long)]
        bodies: bool,
        #[command(flatten)]
        download: DownloadArguments,
    },
    /// Write a proof of who authorized an event and which commit holds it
    Prove {
        /// The event's full id
        event: EventId,
        /// Include the event's body
        #[arg(long)]
        body: bool,
        #[command(flatten)]
        download: DownloadArguments,
    },
    /// Verify an export offline, and print its events
    Events(audit_events::Arguments),
    /// Verify an export or a proof offline
    Verify {
        /// The export or proof
        file: PathBuf,
        /// The realm's full id, from a source that you trust
        #[arg(long, value_name = "ID")]
        realm: RealmId,
        #[command(flatten)]
        head: TrustedHead,
    },
}

#[derive(Args)]
pub struct DownloadArguments {
    /// The realm's name or id
    #[arg(long)]
    realm: String,
    /// The file to create; it must not exist
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// Ask the node with this configuration as its operator, instead of using a credential
    #[arg(long, value_name = "PATH")]
    config: Option<PathBuf>,
    #[command(flatten)]
    session: SessionArguments,
}

pub fn run(command: Command, json: bool) -> Result<()> {
    let output = Output { json };
    match command {
        Command::Export { bodies, download } => {
            run_until_interrupted(export_realm(download, bodies, output))
        }
        Command::Prove { event, body, download } => {
            run_until_interrupted(prove_event(download, event, body, output))
        }
        Command::Events(arguments) => audit_events::print_events(&arguments, output),
        Command::Verify { file, realm, head } => verify_file(&file, realm, head, output)
            .with_context(|| format!("cannot verify {}", file.display())),
    }
}

enum Source {
    Member(Client),
    Operator(OperatorClient),
}

/// A source, and a private temporary file that gets its final name only when it is complete.
struct Download {
    source: Source,
    realm: RealmId,
    file: NamedTempFile,
    output_path: PathBuf,
}

impl Download {
    async fn start(arguments: DownloadArguments) -> Result<Self> {
        let DownloadArguments { realm, output: output_path, config, session } = arguments;
        ensure!(!output_path.try_exists()?, "{} already exists", output_path.display());
        let (realm, source) = match config {
            Some(path) => (
                realm.parse().context("with --config, --realm must be a full id")?,
                Source::Operator(OperatorClient::from_config(&NodeConfig::load(&path)?)?),
            ),
            None => {
                let client = Session::new(session, false).create_client()?;
                (client.resolve_realm(&realm).await?, Source::Member(client))
            }
        };
        let file = NamedTempFile::new_in(output_path.parent().unwrap_or(Path::new(".")))?;
        Ok(Self { source, realm, file, output_path })
    }

    /// Posts to `path` of the client API, or to the operator route of the same name.
    async fn fetch<T>(&self, path: &'static str, request: &impl Serialize) -> Result<T>
    where
        Encoded<T>: DeserializeOwned,
    {
        let Encoded(value) = match &self.source {
            Source::Member(client) => client.post_query(path, request).await?,
            Source::Operator(client) => {
                client.post(&path.replace("/v1", "/operator"), request).await?
            }
        };
        Ok(value)
    }

    /// Removes the circles whose bodies the source may read from `counts`.
    async fn retain_hidden_circles(&self, counts: &mut BTreeMap<CircleId, u64>) -> Result<()> {
        match &self.source {
            Source::Member(client) if !counts.is_empty() => {
                let circles = client.list_circles(self.realm).await?.circles;
                circles
                    .iter()
                    .filter(|view| view.readable)
                    .for_each(|view| _ = counts.remove(&view.id));
            }
            _ => counts.clear(),
        }
        Ok(())
    }

    fn finish(self) -> Result<()> {
        self.file.as_file().sync_all()?;
        self.file.persist_noclobber(&self.output_path)?;
        Ok(File::open(std::path::absolute(&self.output_path)?.with_file_name(""))?.sync_all()?)
    }
}

/// Exports at least the commits that the node had when the first page was read.
async fn export_realm(
    arguments: DownloadArguments,
    include_bodies: bool,
    output: Output,
) -> Result<()> {
    let download = Download::start(arguments).await?;
    let realm = download.realm;
    let mut writer = ExportWriter::create(BufWriter::new(download.file.as_file()))?;
    let progress = create_progress_bar(0);
    let (mut first_commit, mut target_number) = (0, None);
    let mut omitted_counts = BTreeMap::new();
    while target_number.is_none_or(|target| first_commit <= target) {
        let mut request =
            AuditPageRequest { realm, first_commit, include_bodies, known_evidence: None };
        let mut page: AuditPage = download.fetch("/v1/audit/pages", &request).await?;
        request.known_evidence = writer.plan_evidence_request(&page);
        if request.known_evidence.is_some() {
            page = download.fetch("/v1/audit/pages", &request).await?;
        }
        ensure!(
            page.get_next_number() > first_commit,
            "the node sent an empty page at commit {first_commit}"
        );
        first_commit = page.get_next_number();
        progress.set_length(*target_number.get_or_insert(page.head_number));
        progress.set_position(first_commit - 1);
        if include_bodies {
            page.list_omitted_bodies().for_each(|id| *omitted_counts.entry(id).or_insert(0) += 1);
        }
        writer.write_page(page)?;
    }
    writer.finish()?;
    drop(progress);
    let commit_number = first_commit - 1;
    let mut text = format!(
        "wrote commits 0 to {commit_number} of realm {realm} to {}",
        download.output_path.display()
    );
    let mut value = json!({ "realm": realm, "commit_number": commit_number });
    if include_bodies {
        let omitted_count = omitted_counts.values().sum();
        download.retain_hidden_circles(&mut omitted_counts).await?;
        text += &describe_omitted_bodies(omitted_count, &omitted_counts);
        value["omitted_body_count"] = json!(omitted_count);
        value["omitted_circles"] = json!(omitted_counts);
    }
    download.finish()?;
    output.print(&value, text)
}

/// Returns a line for each cause of an omission, each after a line break.
fn describe_omitted_bodies(total_count: u64, hidden_counts: &BTreeMap<CircleId, u64>) -> String {
    let mut text = String::new();
    for (circle, count) in hidden_counts {
        text += &format!("\nomitted {count} bodies of circle {circle}, which you are not in");
    }
    match total_count - hidden_counts.values().sum::<u64>() {
        0 => text,
        count => {
            format!("{text}\nomitted {count} bodies that are redacted, gone or not on this node")
        }
    }
}

async fn prove_event(
    arguments: DownloadArguments,
    event_id: EventId,
    include_body: bool,
    output: Output,
) -> Result<()> {
    let mut download = Download::start(arguments).await?;
    if let Source::Member(client) = &download.source {
        // It waits for the station's head if the node lacks the event.
        client.get_event(download.realm, event_id).await?;
    }
    let request = ProofRequest { realm: download.realm, event_id, include_body };
    let proof: EventProof = download.fetch("/v1/audit/proofs", &request).await?;
    let report = proof.verify(download.realm).context("the node sent an invalid proof")?;
    ensure!(report.event_id == event_id, "the node sent a proof of event {}", report.event_id);
    if include_body && proof.body.is_none() && report.event.body.is_some() {
        let text = "omitted the body, which is redacted, gone or not on this node";
        output.print_notice(&json!({ "omitted_body_count": 1 }), text);
    }
    download.file.write_all(&proof.encode_file()?)?;
    download.finish()?;
    print_proof_report(&report, proof.body, TrustedHead::default(), output)
}

fn verify_file(path: &Path, realm: RealmId, head: TrustedHead, output: Output) -> Result<()> {
    let mut input = BufReader::new(File::open(path)?);
    if FileKind::detect(input.fill_buf()?) == FileKind::Proof {
        let (proof, report) = EventProof::verify_file(realm, input)?;
        let ProofReport { commit_hash, head_hash, .. } = report;
        ensure!(
            head.hash.is_none_or(|hash| [commit_hash, head_hash].contains(&hash)),
            "--head is neither the event's commit {commit_hash} nor the proof's head {head_hash}"
        );
        return print_proof_report(&report, proof.body, head, output);
    }
    let progress = create_progress_bar(input.get_ref().metadata()?.len() as usize);
    let report = verify_export_with_head(realm, head.hash, progress.wrap_read(input))?;
    drop(progress);
    head.check_export(&report)?;
    print_export_report(&report, head, output)
}

fn print_export_report(report: &ExportReport, head: TrustedHead, output: Output) -> Result<()> {
    let fields = [
        ("verified realm", report.realm.to_string()),
        ("last commit", format!("{} at {}", report.commit_number, format_time(report.timestamp))),
        ("head", head.format_head(report.commit_hash)),
        ("state digest", report.state_digest.to_string()),
        ("certified by", format!("{} with key epoch {}", report.station, report.key_epoch)),
        ("events", report.event_count.to_string()),
        (
            "bodies",
            format!("{} included, {} omitted", report.body_count, report.omitted_body_count),
        ),
    ];
    let mut value = serde_json::to_value(report)?;
    value["is_head_confirmed"] = json!(head.hash.is_some());
    output.print(&value, format_fields(fields))
}

fn print_proof_report(
    report: &ProofReport,
    body: Option<Body>,
    head: TrustedHead,
    output: Output,
) -> Result<()> {
    let ProofReport { commit_number, entry_index, event, .. } = report;
    let mut fields = vec![
        ("verified event", report.event_id.to_string()),
        ("action", format!("{} in circle {}", event.action.get_name(), event.circle)),
        (
            "committed",
            format!("{commit_number}.{entry_index} at {}", format_time(report.timestamp)),
        ),
        ("certified by", format!("{} with key epoch {}", report.station, report.key_epoch)),
        ("head", head.format_head(report.head_hash)),
        ("organization", report.signer.identity.organization.to_string()),
    ];
    fields.extend(report.chain.iter().map(|link| ("  authorized", format_grant_link(link))));
    let content = body.map(|body| Content(body.content));
    let is_record = matches!(event.action, Action::RecordPut { .. } | Action::RecordDelete { .. });
    let record_body = content.as_ref().filter(|_| is_record).and_then(|body| decode(&body.0).ok());
    let mut value = serde_json::to_value(report)?;
    if let Some(RecordBody { key, value: bytes }) = record_body {
        let record_value = Some(Content(bytes));
        value["record"] = json!({ "stated_key": key, "value": record_value });
        fields.push(("stated key", key));
        fields.push(("value", format_content(&record_value, BodyStatus::Available)));
    } else if content.is_some() {
        fields.push(("body", format_content(&content, BodyStatus::Available)));
    }
    value["content"] = json!(content);
    value["is_head_confirmed"] = json!(head.hash.is_some());
    output.print(&value, format_fields(fields))
}

fn format_grant_link(link: &GrantLink) -> String {
    use realmlog_protocol::GrantKind::{Administrator, Agent, Person};
    let subject = match link.grant.kind {
        Administrator => format!("administrator key {}", link.grant.subject_key),
        Person => format!("person {}", link.grant.person),
        Agent => format!("agent {}", link.grant.agent),
    };
    let time = format_time(link.control_timestamp);
    format!("{subject} in control commit {} at {time}", link.control_commit_number)
}
