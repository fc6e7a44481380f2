//! Parses and resolves the text with which a caller selects events.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use jiff::tz::TimeZone;
use jiff::{Span, SpanRelativeTo};
use realmlog_client::{Client, ClientError, EventQuery, get_current_time, select_by_name};
use realmlog_protocol::{Action, Cursor, Identity, Permission, RealmId, Timestamp};

/// Resolves `path` to a query. A path without `/` selects every circle, and `REALM/` the root.
pub async fn resolve_query(
    client: &Client,
    path: &str,
    after: Option<Cursor>,
) -> Result<(RealmId, EventQuery)> {
    let (realm, circle) = client.resolve_circle(path.strip_suffix('/').unwrap_or(path)).await?;
    Ok((
        realm,
        EventQuery { after, circle: path.contains('/').then_some(circle), ..EventQuery::default() },
    ))
}

/// Also takes the shortened id or the label of a member, which events show. It only selects what the
/// reader may read anyway, so it need not be as hard to imitate as a reference to a new member.
pub async fn resolve_author(
    client: &Client,
    realm: RealmId,
    query: &EventQuery,
    reference: &str,
) -> Result<Identity> {
    let result = client.resolve_person(reference).await;
    let (Err(ClientError::NotFound(_)), Some((prefix, organization))) =
        (&result, reference.rsplit_once('@'))
    else {
        return Ok(result?);
    };
    let organization = client.resolve_organization(organization).await?;
    let mut circles = client.list_circles(realm).await?.circles;
    circles.retain(|view| view.readable && query.circle.is_none_or(|circle| circle == view.id));
    let (mut members, circle_ids) =
        (Vec::new(), BTreeSet::from_iter(circles.iter().map(|view| view.id)));
    // A circle's members are also members of its parent.
    for view in circles.iter().filter(|view| view.parent.is_none_or(|id| !circle_ids.contains(&id)))
    {
        members.extend(client.list_members(realm, view.id).await?.members);
    }
    let members = members.iter().map(|view| &view.member);
    let members = members.filter(|member| member.organization == organization);
    match select_by_name("member", prefix, members, |member| {
        (member.person, member.person_name.as_deref())
    }) {
        Err(ClientError::NotFound(_)) => {}
        member => return Ok(member?.get_identity()),
    }
    let members = list_past_members(client, realm).await?.into_iter();
    let members = members.filter(|member| member.organization == organization);
    match select_by_name("member", prefix, members, |member| (member.person, None)) {
        Err(ClientError::NotFound(_)) => Ok(result?),
        member => Ok(member?),
    }
}

/// Lists the subjects and authors of the readable `member.add` events. The authors include a creator
/// who has left.
async fn list_past_members(client: &Client, realm: RealmId) -> Result<BTreeSet<Identity>> {
    let mut query = EventQuery { action: Some(Permission::MemberAdd), ..EventQuery::default() };
    let mut members = BTreeSet::new();
    loop {
        let page = client.list_events(realm, &query).await?;
        for event in &page.events {
            if let Action::MemberAdd { member, .. } = event.action {
                members.extend([member, event.author.get_identity()]);
            }
        }
        if !page.has_more {
            return Ok(members);
        }
        query.after = Some(page.cursor);
    }
}

/// Parses a time with an offset or a zone, a time or date in UTC, or a duration before now.
pub fn parse_time(text: &str) -> Result<Timestamp, &'static str> {
    // `21:30:00` also parses as a duration, but it is a time of day without its date.
    if let Some(age) = parse_duration(text).ok().filter(|_| !text.contains(':')) {
        return Ok(get_current_time().saturating_sub(age.as_millis() as u64));
    }
    let time = match text.contains('[') {
        true => text.parse::<jiff::ZonedDateTime>().map(|time| time.timestamp()),
        false => text.parse().or_else(|_| TimeZone::UTC.to_timestamp(text.parse()?)),
    };
    time.map(|time| time.as_millisecond().max(0) as u64)
        .map_err(|_| "expected a time such as 2027-01-31T09:00:00Z, a date, or an age such as 2h")
}

pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let parse = || -> Result<Duration, jiff::Error> {
        text.parse::<Span>()?.to_duration(SpanRelativeTo::days_are_24_hours())?.try_into()
    };
    parse().map_err(|_| "expected a duration such as 90s, 15m, 1h30m or 7d".to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_keep_their_zone_or_are_refused() {
        let expected = parse_time("2027-01-08T18:00:00Z");
        assert_eq!(parse_time("2027-01-09T03:00:00[+09:00]"), expected);
        assert_eq!(parse_time("2027-01-09T03:00:00+09:00"), expected);
        assert_eq!(parse_time("2027-01-08T18:00:00"), expected);
        assert!(expected.is_ok() && parse_time("1h30m").is_ok());
        for text in ["21:30:00", "21:30", "2027-01-09T03:00:00[No/Zone]"] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
