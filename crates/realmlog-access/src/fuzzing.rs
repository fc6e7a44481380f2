//! The entry point of the fuzz target `access`.

use crate::accounts::Account;
use crate::scim::user::{Projection, apply_patch, format_user, parse_filter, replace_user};

/// Applies each line of `text` to one user, as a filter, a resource, a patch and a projection.
pub fn apply_scim_requests(text: &str) {
    let mut account = Account::build_example();
    for line in text.lines() {
        let _ = parse_filter(line);
        let Ok(value) = serde_json::from_str(line) else { continue };
        for apply_request in [replace_user, apply_patch] {
            let mut changed = account.clone();
            if apply_request(&mut changed, &value).is_ok() {
                account = changed;
            }
        }
        let projection: Projection = serde_json::from_value(value).unwrap_or_default();
        assert!(format_user(&account, String::new(), &projection).is_object());
        assert!(account.list_addresses().iter().all(|address| address.contains('@')));
    }
}
