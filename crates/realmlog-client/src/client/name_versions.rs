//! Orders the changes of labels and display names, whose requests can arrive after their retries.

use realmlog_protocol::RealmId;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::transport::Request;
use crate::{Author, Client, Result};

/// Selects the caller's display name in `realm`, or else the caller's labels.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct NameVersionQuery {
    /// Omit it for labels.
    #[param(value_type = Option<String>)]
    pub realm: Option<RealmId>,
}

/// Counts the changes of a display name, or of a person's labels.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams, ToSchema)]
#[into_params(parameter_in = Query)]
pub struct NameVersion {
    /// A request has no effect if its name has changed since this version.
    pub version: Option<u32>,
}

impl Client {
    /// Posts `change` to `path` with the current version of the labels, or of the name in `realm`.
    pub(super) async fn submit_name_change(
        &self,
        path: &'static str,
        realm: Option<RealmId>,
        change: &impl Serialize,
    ) -> Result<Author> {
        let version: NameVersion =
            self.get_json("/v1/name-version", &NameVersionQuery { realm }).await?;
        let mut request = Request::post_change(path, change);
        request.path = Request::get(path, &version)?.path;
        self.fetch_json(request).await
    }
}
