//! Adds a person to nested circles without opening the content of the circles above them.

use std::collections::{BTreeMap, BTreeSet};

use realmlog_protocol::{
    Action, CircleId, ErrorCode, Identity, RealmId, Role, encode_invitation_nonce,
};

use crate::{CircleView, Client, ClientError, Draft, EventQuery, Result};

impl Client {
    /// Adds `member` to `circles` as `role`, and as `ancestor_role` to the circles above them,
    /// which a member must also be in. Returns the memberships that were added, parents first.
    /// They share one commit, so that the member's streams pass over none of these circles.
    ///
    /// A member reads a circle's whole history. This therefore fails, and adds nothing, if it would
    /// open a circle that holds messages or records and is not in `circles`.
    pub async fn invite_member(
        &self,
        realm: RealmId,
        circles: &[CircleId],
        member: Identity,
        role: Role,
        ancestor_role: Role,
    ) -> Result<Vec<(CircleId, Role)>> {
        self.get_station_head(realm).await?;
        let views = self.list_circles(realm).await?.circles;
        if let Some(id) = circles.iter().find(|id| !views.iter().any(|view| view.id == **id)) {
            return Err(ClientError::NotFound(format!(
                "circle {id} is not visible to this credential"
            )));
        }
        let mut required = BTreeSet::from_iter(circles.iter().copied());
        let (mut additions, mut batches, mut exposed_paths) = (Vec::new(), Vec::new(), Vec::new());
        let mut checked_commits = BTreeMap::new();
        for view in views.iter().rev() {
            if !required.contains(&view.id) {
                continue;
            }
            let is_listed = circles.contains(&view.id);
            let role = if is_listed { role } else { ancestor_role };
            let action = Action::MemberAdd { member, role };
            let error = self.explain(realm, view.id, Some(action)).await?.error;
            let is_member =
                error.as_ref().is_some_and(|error| error.code == ErrorCode::AlreadyMember);
            match error {
                Some(error) if error.code == ErrorCode::NotParentMember => {
                    required.extend(view.parent)
                }
                Some(error) if error.code != ErrorCode::AlreadyMember => {
                    return Err(ClientError::Refused(error));
                }
                _ => {}
            }
            if !is_listed {
                match self.find_empty_commit(realm, view).await? {
                    Some(number) => _ = checked_commits.insert(view.id, number),
                    None => exposed_paths.insert(0, format_path(&views, view)),
                }
            }
            match is_member {
                // In a repeated batch, its refusal would have another code.
                true => batches.insert(0, vec![(view.id, role)]),
                false => additions.insert(0, (view.id, role)),
            }
        }
        if !exposed_paths.is_empty() {
            return Err(ClientError::InvalidInput(format!(
                "the invitation would also open the messages and records of {exposed_paths:?}; \
                 list those circles too, or first invite the person to them as a reader"
            )));
        }
        let mut added = Vec::new();
        batches.extend((!additions.is_empty()).then_some(additions));
        for batch in batches {
            let create_draft = |&(circle, role)| {
                let draft = Draft::new(circle, Action::MemberAdd { member, role }, "");
                match checked_commits.get(&circle) {
                    Some(number) => draft.with_checked_commit(*number),
                    None => draft.with_nonce(encode_invitation_nonce(rand::random())),
                }
            };
            let mut results =
                self.send_all(realm, batch.iter().map(create_draft).collect()).await?;
            let is_unknown = |result: &_| matches!(result, Err(ClientError::Unknown { .. }));
            if let Some(index) = results.iter().position(is_unknown) {
                results.swap_remove(index)?;
            }
            for (addition, result) in batch.iter().zip(results) {
                match result {
                    Err(error) if error.code() == ErrorCode::AlreadyMember => {}
                    result => added.push(result.map(|_| *addition)?),
                }
            }
        }
        Ok(added)
    }

    /// Returns the number of a recent commit, or `None` if the circle has content or is unreadable.
    async fn find_empty_commit(&self, realm: RealmId, view: &CircleView) -> Result<Option<u64>> {
        if !view.readable {
            return Ok(None);
        }
        let mut query = EventQuery { circle: Some(view.id), ..EventQuery::default() };
        loop {
            let page = self.list_events(realm, &query).await?;
            let has_content = page.events.iter().any(|event| {
                matches!(
                    event.action,
                    Action::MessagePost | Action::MessageEdit(_) | Action::RecordPut { .. }
                )
            });
            if has_content || !page.has_more {
                return Ok((!has_content).then_some(page.head.commit_number));
            }
            query.after = Some(page.cursor);
        }
    }
}

fn format_path(views: &[CircleView], view: &CircleView) -> String {
    let name = view.name.clone().unwrap_or_else(|| view.id.to_string());
    match views.iter().find(|parent| Some(parent.id) == view.parent) {
        Some(parent) => format!("{}/{name}", format_path(views, parent)),
        None => name,
    }
}
