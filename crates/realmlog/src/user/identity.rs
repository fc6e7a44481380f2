//! `realmlog whoami`.

use anyhow::Result;
use realmlog_protocol::GrantKind;
use serde_json::json;

use super::Session;
use super::grant::format_grants;

pub async fn print_identity(session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let (chain, node) =
        tokio::try_join!(client.get_own_chain(), client.connection().get_node_info())?;
    let credential = client.credential();
    let organization = node.organization_name.unwrap_or_else(|| node.organization.to_string());
    let is_administrator = credential.grant().kind == GrantKind::Administrator;
    let identity =
        (!is_administrator).then(|| format!("{}@{organization}", credential.identity().person));
    let heading = identity.clone().unwrap_or_else(|| format!("an administrator of {organization}"));
    let value = json!({ "identity": identity, "organization": node.organization, "grant_id": credential.grant_id(), "chain": chain });
    session.output.print(&value, format!("{heading}\n\n{}", format_grants(&chain)))
}
