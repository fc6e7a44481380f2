//! The file of `--cursor-file`.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Instant;

use anyhow::Result;
use realmlog_client::files::{read_json_file, write_json_file};
use realmlog_client::{AllRealmsSubscription, Client, HEARTBEAT_INTERVAL, get_marker_ids};
use realmlog_protocol::{Cursor, RealmId};

use crate::output::escape_text;

fn load_cursors(path: &Path) -> Result<BTreeMap<RealmId, Cursor>> {
    let texts: BTreeMap<RealmId, String> = read_json_file(path)?;
    texts.into_iter().map(|(realm, text)| Ok((realm, text.parse()?))).collect()
}

/// The cursors through which all events have been delivered. It also saves them when an error or a
/// signal drops it.
pub struct CursorFile<'a> {
    path: Option<&'a Path>,
    cursors: BTreeMap<RealmId, Cursor>,
    /// Whether `cursors` differs from the last attempt to save it.
    has_changed: bool,
    save_time: Instant,
}

impl<'a> CursorFile<'a> {
    /// Without cursors in the file, starts at each realm's first event or else at its head.
    pub async fn open(path: Option<&'a Path>, from_start: bool, client: &Client) -> Result<Self> {
        let cursors = match path {
            Some(path) if path.try_exists()? && path.metadata()?.len() > 0 => load_cursors(path)?,
            _ if from_start => BTreeMap::new(),
            _ => client.get_current_cursors().await?,
        };
        Ok(Self { path, cursors, has_changed: true, save_time: Instant::now() })
    }

    pub fn get_cursors(&self) -> BTreeMap<RealmId, Cursor> {
        self.cursors.clone()
    }

    /// Records the last item of `subscription`, which has been delivered.
    pub fn set_cursor(
        &mut self,
        realm: RealmId,
        cursor: Option<Cursor>,
        subscription: &mut AllRealmsSubscription,
    ) {
        for (id, marker) in subscription.take_marker_changes() {
            match marker {
                Some(marker) => self.cursors.insert(id, marker),
                None => self.cursors.remove(&id),
            };
        }
        self.cursors.extend(cursor.map(|cursor| (realm, cursor)));
        self.has_changed = true;
    }

    /// Saves the cursors of `subscription`, which omit the oldest of the realms that the reader has
    /// left. All its events must have been delivered, except those of `deferred_realms`.
    pub fn save_subscription(
        &mut self,
        subscription: &AllRealmsSubscription,
        deferred_realms: &[RealmId],
    ) -> Result<()> {
        let is_deferred = |id: &RealmId| {
            deferred_realms.iter().any(|realm| id == realm || get_marker_ids(*realm).contains(id))
        };
        self.cursors.retain(|id, _| is_deferred(id));
        self.cursors
            .extend(subscription.get_cursors().into_iter().filter(|it| !is_deferred(&it.0)));
        self.save_cursors()
    }

    /// The node's heartbeat, at which the caller saves too, can wait behind a backlog.
    pub fn save_cursors_if_due(&mut self) -> Result<()> {
        if self.save_time.elapsed() < HEARTBEAT_INTERVAL { Ok(()) } else { self.save_cursors() }
    }

    pub fn save_cursors(&mut self) -> Result<()> {
        (self.has_changed, self.save_time) = (false, Instant::now());
        let Some(path) = self.path else { return Ok(()) };
        let texts = self.cursors.iter().map(|(realm, cursor)| (realm, cursor.to_string()));
        Ok(write_json_file(path, &BTreeMap::from_iter(texts))?)
    }
}

impl Drop for CursorFile<'_> {
    fn drop(&mut self) {
        if self.has_changed
            && let Err(error) = self.save_cursors()
        {
            eprintln!("warning: cannot save --cursor-file: {}", escape_text(&error.to_string()));
        }
    }
}
