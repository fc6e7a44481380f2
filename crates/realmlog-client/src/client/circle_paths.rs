//! Resolves the paths of circles in a realm's list of circles.

use realmlog_protocol::{CircleId, RealmId, reject};

use crate::{CircleView, Client, ClientError, Result, select_by_name};

impl Client {
    /// Like [`Self::resolve_circle`] for each of `paths`, without a list of circles per path.
    pub async fn resolve_circles(&self, paths: &[String]) -> Result<Vec<(RealmId, CircleId)>> {
        let mut lists = foldhash::HashMap::<&str, (RealmId, Vec<CircleView>)>::default();
        let mut targets = Vec::with_capacity(paths.len());
        for path in paths {
            let (reference, circle_path) = split_circle_path(path)?;
            // A whole id takes precedence over a name.
            if circle_path.parse::<CircleId>().is_err()
                && let Some((realm, views)) = lists.get(reference)
                && let Ok(circle) = select_circle(*realm, circle_path, views)
            {
                targets.push((*realm, circle));
                continue;
            }
            let (realm, circle) = self.resolve_circle(path).await?;
            targets.push((realm, circle));
            if targets.len() < paths.len() && !lists.contains_key(reference) {
                lists.insert(reference, (realm, self.list_circles(realm).await?.circles));
            }
        }
        Ok(targets)
    }
}

/// Splits `path` after the realm. Fails if the last name is empty, as after an unset variable,
/// because that would select the parent circle.
pub(super) fn split_circle_path(path: &str) -> Result<(&str, &str)> {
    if path.ends_with('/') {
        let reason = reject!(InvalidRequest, "circle path {path:?} ends with an empty name");
        return Err(ClientError::Refused(reason));
    }
    Ok(path.split_once('/').unwrap_or((path, "")))
}

pub(super) fn select_circle(
    realm: RealmId,
    circle_path: &str,
    views: &[CircleView],
) -> Result<CircleId> {
    circle_path.split_terminator('/').try_fold(realm.get_root_circle(), |parent, reference| {
        let children = views.iter().filter(|view| view.parent == Some(parent));
        Ok(select_by_name("circle", reference, children, |view| (view.id, view.name.as_deref()))?
            .id)
    })
}
