//! Keeps the tools' input schemas to the keywords that strict validators of every draft accept.

use std::sync::Arc;

use rmcp::handler::server::router::tool::ToolRouter;
use schemars::Schema;
use schemars::transform::{RecursiveTransform, Transform};

/// Removes `$schema`, which MCP makes redundant, and formats such as `uint64`, which JSON Schema
/// does not define.
pub fn remove_nonportable_keywords<Server>(mut router: ToolRouter<Server>) -> ToolRouter<Server> {
    let mut transform = RecursiveTransform(|schema: &mut Schema| {
        schema.remove("$schema");
        schema.remove("format");
    });
    for route in router.map.values_mut() {
        let mut schema = Schema::from(route.attr.input_schema.as_ref().clone());
        transform.transform(&mut schema);
        route.attr.input_schema = Arc::new(std::mem::take(schema.ensure_object()));
    }
    router
}
