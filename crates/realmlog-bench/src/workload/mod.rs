//! The workload file format (`docs/workloads.md`): reading and validation.

mod schema;
mod target;
mod validation;

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use realmlog_client::secrets::describe_toml_error;

pub use schema::*;
pub use target::Target;

/// The only `schema_version` that this reader accepts.
pub const SCHEMA_VERSION: u32 = 1;

/// Selects the `[small]` or the `[full]` table of a workload file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Size {
    Small,
    Full,
}

impl Size {
    /// Returns the name of the size's table.
    pub fn get_name(self) -> &'static str {
        match self {
            Size::Small => "small",
            Size::Full => "full",
        }
    }
}

/// A validated workload at one size.
#[derive(Clone, Debug)]
pub struct Workload {
    /// The tables that apply to both sizes.
    pub common: WorkloadFile,
    /// The table of the selected size.
    pub scale: Scale,
    pub size: Size,
    /// Keys that apply to this size and that the runner cannot express.
    pub skipped_keys: Vec<String>,
}

impl Workload {
    /// Reads and validates the workload file at `path`.
    pub fn load(path: &Path, size: Size) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read workload file {}", path.display()))?;
        Self::parse(&text, size)
            .with_context(|| format!("invalid workload file {}", path.display()))
    }

    /// Parses and validates the TOML document `text`.
    pub fn parse(text: &str, size: Size) -> Result<Self> {
        let mut skipped_keys = Vec::new();
        let deserializer = toml::Deserializer::parse(text)
            .map_err(|error| anyhow!(describe_toml_error(text, &error)))?;
        let mut common: WorkloadFile = serde_ignored::deserialize(deserializer, |path| {
            skipped_keys.push(path.to_string().replace(".?", ""));
        })?;
        ensure!(
            common.schema_version == SCHEMA_VERSION,
            "schema_version is {}; this build reads version {SCHEMA_VERSION}",
            common.schema_version
        );
        let (scale, other_prefix) = match (size, common.small.take(), common.full.take()) {
            (Size::Small, small, _) => (small, "full."),
            (Size::Full, _, full) => (full, "small."),
        };
        let size_name = size.get_name();
        let mut scale = scale.with_context(|| format!("the file has no [{size_name}] table"))?;
        skipped_keys.retain(|key| !key.starts_with(other_prefix));
        for (index, fault) in scale.faults.iter().enumerate() {
            if !fault.kind.is_supported() {
                skipped_keys.push(format!("{size_name}.faults.{index}.kind"));
            }
        }
        scale.faults.retain(|fault| fault.kind.is_supported());
        let workload = Self { common, scale, size, skipped_keys };
        workload.validate()?;
        Ok(workload)
    }

    /// Returns a hash of every value, by which the parts of a run recognize each other.
    pub fn compute_fingerprint(&self) -> String {
        realmlog_crypto::sha256(format!("{self:?}").as_bytes()).to_string()
    }

    /// Checks every value's range. Call it again after changing a field.
    pub fn validate(&self) -> Result<()> {
        validation::validate_common(&self.common)?;
        validation::validate_scale(&self.scale)
            .with_context(|| format!("in table [{}]", self.size.get_name()))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) const CONSORTIUM: &str = include_str!("../../../../workloads/consortium.toml");

    fn parse_with_replacement(from: &str, to: &str) -> Result<Workload> {
        assert!(CONSORTIUM.contains(from), "{from} is not in the workload");
        Workload::parse(&CONSORTIUM.replace(from, to), Size::Small)
    }

    #[test]
    fn shipped_workloads_have_no_skipped_keys() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
        let paths: Vec<_> =
            std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
        assert!(!paths.is_empty());
        for path in paths {
            for size in [Size::Small, Size::Full] {
                assert_eq!(Workload::load(&path, size).unwrap().skipped_keys, [""; 0], "{path:?}");
            }
        }
    }

    #[test]
    fn unknown_keys_of_the_selected_size_are_skipped() {
        let workload =
            parse_with_replacement("failover_seconds = 2", "failover_seconds = 2\nnew_limit = 1")
                .unwrap();
        assert_eq!(workload.skipped_keys, ["small.limits.new_limit"]);
        let workload = parse_with_replacement("leader_crash", "flood").unwrap();
        assert_eq!(workload.skipped_keys, ["small.faults.0.kind"]);
        assert!(workload.scale.faults.is_empty());
    }

    #[test]
    fn byte_order_mark_and_crlf_are_accepted() {
        let text = format!("\u{feff}{}", CONSORTIUM.replace('\n', "\r\n"));
        assert_eq!(Workload::parse(&text, Size::Full).unwrap().scale.organization_count, 300);
    }

    #[test]
    fn errors_name_the_key_and_value() {
        for (from, to, expected) in [
            ("schema_version = 1", "schema_version = 2", "schema_version is 2"),
            (
                "agent_event_fraction = 0.85",
                "agent_event_fraction = 85",
                "traffic.agent_event_fraction is 85",
            ),
            ("jitter_ms = 2", "jitter_ms = nan", "network.jitter_ms is NaN"),
            ("message = 0.5", "message = 0.9", "event_mix"),
            ("[1, 8, 16, 32, 32, 32]", "[1, 8, 16]", "body_bytes.reaction has 3 values"),
            ("realm_count = 2000\n", "realm_count = 2001\n", "realm_count is 2001"),
            (
                "organization_range = [20, 20]",
                "organization_range = [20, 21]",
                "organization_range",
            ),
            ("organization_rank:1", "organization_rank:21", "organization_rank:21"),
            ("target = \"all\"", "target = \"class:absent\"", "class:absent"),
            ("target = \"all\"", "target = \"everyone\"", "everyone"),
            ("drain_seconds = 7\n", "", "drain_seconds"),
        ] {
            let message = format!("{:#}", parse_with_replacement(from, to).unwrap_err());
            assert!(message.contains(expected), "{message:?} lacks {expected:?}");
        }
    }
}
