//! Lists the tasks whose last attempt has ended.

use std::ops::Bound;

use realmlog_client::{BodyStatus, RecordPage};
use realmlog_protocol::{EventId, RecordKey, Timestamp};

use crate::error::Result;
use crate::extract::MAX_PAGE_BYTES;
use crate::reader::RealmSource;
use crate::views::{RecordPageRequest, RecordState, build_head};

/// Claimed records that one page looks at under the realm's lock.
const MAX_LOOKUPS: usize = 4_096;

impl RealmSource<'_> {
    /// Returns `None` if a body is in transit. A page's token is the last hashed key that it covers.
    pub fn read_dead_tasks(
        &self,
        request: &RecordPageRequest,
        station_time: Timestamp,
    ) -> Result<Option<RecordPage>> {
        let circle = request.circle;
        let start = match request.after {
            Some(token) => Bound::Excluded((circle, RecordKey(token.0))),
            None => Bound::Included((circle, RecordKey::ZERO)),
        };
        let (head, dead_tasks, next) = self.read_state(|state| {
            state.check_read(&request.bundle, &circle)?;
            let head = build_head(state)?;
            let time = station_time.max(head.timestamp);
            let tasks =
                state.get_tasks().into_iter().flat_map(|it| it.range((start, Bound::Unbounded)));
            let (mut dead_tasks, mut byte_count) = (Vec::new(), 0);
            for (index, (&(_, key), task)) in
                tasks.take_while(|((id, _), _)| *id == circle).enumerate()
            {
                if let Some(record) =
                    state.get_record(circle, key).filter(|it| task.is_dead(it, time))
                {
                    byte_count += record.body.length as usize;
                    dead_tasks.extend(RecordState::read(state, circle, key));
                }
                if index + 1 == MAX_LOOKUPS
                    || dead_tasks.len() == request.max_records
                    || byte_count >= MAX_PAGE_BYTES
                {
                    return Ok((head, dead_tasks, Some(EventId(key.0))));
                }
            }
            Ok((head, dead_tasks, None))
        })?;
        let mut records = Vec::new();
        for (view, _) in self.build_record_views(dead_tasks)? {
            if view.body_status == BodyStatus::Unavailable {
                return Ok(None);
            }
            if view.key.as_ref().is_some_and(|key| key.starts_with(&request.prefix)) {
                records.push(view);
            }
        }
        self.verify_origins(&request.bundle, request.circle, &mut records);
        Ok(Some(RecordPage { head, records, next, has_transactions: false }))
    }
}
