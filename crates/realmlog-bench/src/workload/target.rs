//! The `target` of a burst or a fault.

use std::fmt;

use serde::Deserialize;

/// What a burst or a fault applies to.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Target {
    All,
    /// Organizations drawn from the seed.
    Random,
    /// The realm class with this name.
    Class(String),
    /// The organization with this size rank; 1 is the largest.
    OrganizationRank(usize),
}

impl TryFrom<String> for Target {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let target = match text.split_once(':') {
            None if text == "all" => Some(Target::All),
            None if text == "random" => Some(Target::Random),
            Some(("class", name)) => Some(Target::Class(name.to_owned())),
            Some(("organization_rank", rank)) => rank.parse().ok().map(Target::OrganizationRank),
            _ => None,
        };
        target.ok_or_else(|| {
            format!("target is {text:?}; expected all, random, class:NAME or organization_rank:N")
        })
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Target::All => write!(formatter, "all"),
            Target::Random => write!(formatter, "random"),
            Target::Class(name) => write!(formatter, "class:{}", name.escape_debug()),
            Target::OrganizationRank(rank) => write!(formatter, "organization_rank:{rank}"),
        }
    }
}
