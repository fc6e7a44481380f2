//! Bugs that the `planted-bugs` feature can enable, to show that the checks report them.

/// Returns whether `REALMLOG_PLANTED_BUG` is `name`. It is always false without the feature.
#[inline(always)]
pub fn is_bug_planted(name: &str) -> bool {
    cfg!(feature = "planted-bugs")
        && std::env::var_os("REALMLOG_PLANTED_BUG").is_some_and(|planted| planted == name)
}
