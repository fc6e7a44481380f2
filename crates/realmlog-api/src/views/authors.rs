//! Completes a response: adds the names of its authors, and converts its positions to tokens.

use axum::Json;
use realmlog_client::{
    Author, EventDetail, EventPage, MemberList, RecordChangePage, RecordPage, RecordResponse,
    RecordView,
};
use realmlog_protocol::RealmId;

use super::tokens::EncodeTokens;
use crate::ApiState;
use crate::error::Result;
use crate::reader::Reader;

/// A response that shows persons of one realm.
pub(crate) trait RealmResponse: EncodeTokens {
    fn list_authors(&mut self) -> impl Iterator<Item = &mut Author>;
}

impl RealmResponse for EventPage {
    fn list_authors(&mut self) -> impl Iterator<Item = &mut Author> {
        self.events.iter_mut().map(|event| &mut event.author)
    }
}

impl RealmResponse for EventDetail {
    fn list_authors(&mut self) -> impl Iterator<Item = &mut Author> {
        std::iter::once(&mut self.event.author)
    }
}

fn list_record_authors(record: &mut RecordView) -> impl Iterator<Item = &mut Author> {
    let original_author = record.origin.iter_mut().flat_map(|origin| &mut origin.author);
    record.author.iter_mut().chain(&mut record.holder).chain(original_author)
}

impl RealmResponse for RecordPage {
    fn list_authors(&mut self) -> impl Iterator<Item = &mut Author> {
        self.records.iter_mut().flat_map(list_record_authors)
    }
}

impl RealmResponse for RecordChangePage {
    fn list_authors(&mut self) -> impl Iterator<Item = &mut Author> {
        let records = self.changes.iter_mut().flat_map(|change| &mut change.record);
        records.flat_map(list_record_authors)
    }
}

impl RealmResponse for RecordResponse {
    fn list_authors(&mut self) -> impl Iterator<Item = &mut Author> {
        self.record.iter_mut().flat_map(list_record_authors)
    }
}

impl RealmResponse for MemberList {
    fn list_authors(&mut self) -> impl Iterator<Item = &mut Author> {
        self.members.iter_mut().map(|view| &mut view.member)
    }
}

impl Reader {
    /// Returns `response` with display names, the reader's labels and tokens.
    pub fn build_response<T: RealmResponse>(
        &self,
        api: &ApiState,
        realm: RealmId,
        mut response: T,
    ) -> Result<Json<T>> {
        api.add_display_names(realm, response.list_authors())?;
        self.load_labels(api)?.name_authors(response.list_authors());
        Ok(api.encode_response(&realm, response))
    }
}
