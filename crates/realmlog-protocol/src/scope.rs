//! What a grant allows.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{CircleId, RealmId, Rejection, limits::MAX_SCOPE_ITEMS, reject};

/// The realms, circles and actions that a grant allows.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Scope {
    pub realms: Selection<RealmId>,
    pub circles: Selection<CircleScope>,
    pub actions: Selection<Permission>,
}

/// Allows [`Permission::CONTENT`] in every realm and circle.
impl Default for Scope {
    fn default() -> Self {
        Self { actions: Selection::Only(Permission::CONTENT.to_vec()), ..Self::ANY }
    }
}

impl Scope {
    /// The scope without restrictions.
    pub const ANY: Self =
        Self { realms: Selection::Any, circles: Selection::Any, actions: Selection::Any };

    /// Returns the scope of an offboarding's temporary key. A station refuses a `member.leave` under
    /// it that would leave a circle's other members without an admin.
    pub fn for_offboarding() -> Self {
        use Permission::*;
        let actions = vec![Read, RecordPut, MemberAdd, MemberSetRole, MemberLeave, MemberRemove];
        Self { actions: Selection::Only(actions), ..Self::ANY }
    }

    /// Returns whether each list has at most [`MAX_SCOPE_ITEMS`] items.
    pub fn is_within_limits(&self) -> bool {
        let counts =
            [self.realms.count_items(), self.circles.count_items(), self.actions.count_items()];
        counts.iter().all(|count| *count <= MAX_SCOPE_ITEMS)
    }
}

/// Every value, or only the listed ones. JSON: `"any"` or an array.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Selection<T> {
    #[default]
    Any,
    #[serde(untagged)]
    Only(Vec<T>),
}

impl<T> Selection<T> {
    /// Returns whether the selection is `Any` or one of its items satisfies `predicate`.
    pub fn has_match(&self, predicate: impl FnMut(&T) -> bool) -> bool {
        match self {
            Self::Any => true,
            Self::Only(items) => items.iter().any(predicate),
        }
    }

    pub(crate) fn count_items(&self) -> usize {
        match self {
            Self::Any => 0,
            Self::Only(items) => items.len(),
        }
    }
}

/// One circle of a scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CircleScope {
    pub circle: CircleId,
    pub include_descendants: bool,
}

macro_rules! define_permissions {
    ($($variant:ident $name:literal,)*) => {
        /// An action's kind, or `read`. The variant index equals that of the action.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        pub enum Permission {
            $(#[serde(rename = $name)] $variant,)*
        }

        impl Permission {
            /// Every permission, in encoding order.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Returns the name that JSON and the CLI use.
            pub const fn as_str(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }
    };
}

define_permissions! {
    RealmCreate "realm.create",
    RealmClose "realm.close",
    RealmUpgrade "realm.upgrade",
    RealmTransfer "realm.transfer",
    MemberAdd "member.add",
    MemberSetRole "member.set_role",
    MemberRemove "member.remove",
    MemberLeave "member.leave",
    OrganizationRemove "organization.remove",
    CircleCreate "circle.create",
    MessagePost "message.post",
    MessageEdit "message.edit",
    MessageRedact "message.redact",
    RecordPut "record.put",
    RecordDelete "record.delete",
    Read "read",
}

impl Permission {
    /// What an agent may do by default. None of these gives anyone access that outlives the agent.
    pub const CONTENT: &[Self] = &[
        Self::Read,
        Self::MessagePost,
        Self::MessageEdit,
        Self::MessageRedact,
        Self::RecordPut,
        Self::RecordDelete,
    ];
}

impl fmt::Display for Permission {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl FromStr for Permission {
    type Err = Rejection;

    fn from_str(name: &str) -> Result<Self, Rejection> {
        Self::ALL.iter().copied().find(|permission| permission.as_str() == name).ok_or_else(|| {
            let names: Vec<_> = Self::ALL.iter().map(|permission| permission.as_str()).collect();
            reject!(InvalidRequest, "unknown action {name:?}, expected one of {}", names.join(", "))
        })
    }
}
