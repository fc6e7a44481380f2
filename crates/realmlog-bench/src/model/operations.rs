//! Draws for one arrival: what it does, its body, its record key and the age of its basis.

use bytes::Bytes;
use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;

use super::Micros;
use super::distribution::{QuantileDistribution, SeededRng, Zipf};
use crate::workload::{ChurnKind, ContentKind, InvalidKind, Workload};

/// Signers beyond this rank in one realm and organization are never drawn.
const MAX_SIGNER_RANKS: usize = 1 << 18;
const BODY_TEXT: &[u8] = b"The agent finished the assigned task, attached the result and requested a review from its owner. ";

/// What an arrival does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Content(ContentKind),
    Churn(ChurnKind),
    Invalid(InvalidKind),
}

/// The distributions of a workload's per-event draws.
pub struct OperationMix {
    /// Arrivals per valid content event: churn and invalid submissions are additional.
    pub arrivals_per_event: f64,
    pub signer_ranks: Zipf,
    operations: Vec<Operation>,
    operation_weights: WeightedIndex<f64>,
    /// Sizes of messages, reactions, state writes and tool results.
    body_sizes: [QuantileDistribution; 4],
    compressible_fraction: f64,
    state_keys: Zipf,
    person_age_ms: QuantileDistribution,
    agent_age_ms: QuantileDistribution,
}

impl OperationMix {
    /// Builds the distributions of a validated `workload`.
    pub fn new(workload: &Workload) -> Self {
        let common = &workload.common;
        let content = common
            .event_mix
            .list_fractions()
            .map(|(kind, fraction)| (Operation::Content(kind), fraction));
        let churn = common
            .churn_per_1000_events
            .list_rates()
            .map(|(kind, rate)| (Operation::Churn(kind), rate / 1000.0));
        let invalid = common.invalid.list_fractions();
        let invalid = invalid.map(|(kind, fraction)| {
            (Operation::Invalid(kind), fraction * common.invalid.event_fraction)
        });
        let (operations, weights): (Vec<_>, Vec<f64>) =
            content.into_iter().chain(churn).chain(invalid).unzip();
        let create_distribution =
            |values: &Vec<f64>| QuantileDistribution::new(&common.quantiles, values);
        let sizes = &common.body_bytes;
        Self {
            arrivals_per_event: weights.iter().sum::<f64>()
                / weights[..content.len()].iter().sum::<f64>(),
            signer_ranks: Zipf::new(common.traffic.signer_zipf_exponent, MAX_SIGNER_RANKS),
            operations,
            operation_weights: WeightedIndex::new(weights).expect("event_mix adds up to 1"),
            body_sizes: [&sizes.message, &sizes.reaction, &sizes.state_write, &sizes.tool_result]
                .map(create_distribution),
            compressible_fraction: sizes.compressible_fraction,
            state_keys: Zipf::new(
                common.traffic.state_key_zipf_exponent,
                common.traffic.state_key_count,
            ),
            person_age_ms: create_distribution(&common.basis.person_age_ms),
            agent_age_ms: create_distribution(&common.basis.agent_age_ms),
        }
    }

    /// Draws what an arrival does.
    pub fn draw_operation(&self, rng: &mut SeededRng) -> Operation {
        self.operations[self.operation_weights.sample(rng)]
    }

    /// Draws a body: `compressible_fraction` text, then random bytes.
    pub fn draw_body(&self, kind: ContentKind, rng: &mut SeededRng) -> Bytes {
        let size = self.get_body_sizes(kind).sample(rng).round();
        let mut body = vec![0; size as usize];
        let (text, random_bytes) = body.split_at_mut((size * self.compressible_fraction) as usize);
        text.chunks_mut(BODY_TEXT.len())
            .for_each(|chunk| chunk.copy_from_slice(&BODY_TEXT[..chunk.len()]));
        rng.fill_bytes(random_bytes);
        body.into()
    }

    /// Draws the index of a record key.
    pub fn draw_state_key(&self, rng: &mut SeededRng) -> usize {
        self.state_keys.sample(usize::MAX, rng)
    }

    /// Draws the age of the committed state that an event claims to follow.
    pub fn draw_basis_age(&self, is_agent: bool, rng: &mut SeededRng) -> Micros {
        let ages_ms = if is_agent { &self.agent_age_ms } else { &self.person_age_ms };
        (ages_ms.sample(rng) * 1000.0) as Micros
    }

    /// Returns the distribution of the body sizes of `kind`.
    pub fn get_body_sizes(&self, kind: ContentKind) -> &QuantileDistribution {
        let [message, reaction, state_write, tool_result] = &self.body_sizes;
        match kind {
            ContentKind::Message | ContentKind::Edit => message,
            ContentKind::Reaction | ContentKind::Redaction => reaction,
            ContentKind::StateWrite => state_write,
            ContentKind::ToolResult => tool_result,
        }
    }
}
