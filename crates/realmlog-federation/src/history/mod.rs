//! Pulled commits. A gap of one commit and a replay from commit 0 use the same code.

mod apply_pages;
mod budgets;
mod catch_up;
pub(crate) mod chain;
mod page_plan;
mod pull;
mod refusals;
mod retired;
mod serve;
mod transfer_certificates;

pub(crate) use budgets::PageBudgets;
pub(crate) use catch_up::CatchUp;
pub use refusals::Refusal;
pub(crate) use refusals::Refusals;
