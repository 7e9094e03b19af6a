//! The versions and the period length of a random run, and the raise of a released rules version.

use kumo_chain::{Change, DEFAULT_PERIOD_LENGTH, Parameters};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::{Cluster, ClusterConfig, Violation, config::choose};

/// The probability that a step requests the raise, until one is confirmed.
const RAISE_PROBABILITY: f64 = 0.04;
const RETIREMENT_PROBABILITY: f64 = 0.3;

/// Draws from a stream of its own, so that the faults of a seed do not depend on its versions.
pub(crate) struct UpgradePlan {
    random: ChaCha8Rng,
    period_length: u64,
    /// The size of a generation of logs, if the run sets one.
    generation_log_count: Option<u64>,
}

impl UpgradePlan {
    /// Draws the versions of `config`, unless it states its rules or its application.
    pub fn draw(config: &mut ClusterConfig) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(config.seed);
        random.set_stream(2);
        let period_length = choose(&mut random, &[4, 20, 100, DEFAULT_PERIOD_LENGTH]);
        if config.rules_version.is_none() && !config.has_custom_application {
            config.rules_version = choose(&mut random, &[Some(3), Some(4), Some(5), None]);
            config.has_issued_keys = random.random();
            config.parameters = match config.rules_version {
                Some(..kumo_ledger::FIRST_PERIOD_RULES_VERSION) => Parameters::FIRST,
                _ => Parameters {
                    period_length,
                    ..config.parameters
                },
            };
        }
        let generation_log_count = choose(&mut random, &[None, Some(1), Some(1), Some(3)]);
        Self {
            random,
            period_length,
            generation_log_count,
        }
    }

    /// Often asks a hub for the drawn size of a generation, until a generation has ended.
    pub fn request_retirement(&mut self, cluster: &mut Cluster) -> Result<(), Violation> {
        let hubs = (0..cluster.config.hub_count).filter(|hub| cluster.nodes[*hub].is_responsive());
        if let Some(log_count) = self.generation_log_count
            && cluster.chain().generation_start() == 0
            && self.random.random_bool(RETIREMENT_PROBABILITY)
            && let Some(hub) = hubs.choose(&mut self.random)
        {
            cluster.change_membership(hub, vec![Change::SetGenerationLogCount(log_count)])?;
        }
        Ok(())
    }

    /// Sometimes asks a hub for the newest rules and the drawn period length.
    pub fn request_raise(&mut self, cluster: &mut Cluster) -> Result<(), Violation> {
        let version = cluster.config.application().rules_version();
        let hubs = (0..cluster.config.hub_count).filter(|hub| cluster.nodes[*hub].is_responsive());
        if cluster.chain().rules_version() < version
            && self.random.random_bool(RAISE_PROBABILITY)
            && let Some(hub) = hubs.choose(&mut self.random)
        {
            cluster.statistics.count_event("requested rules raise");
            cluster.change_membership(
                hub,
                vec![
                    Change::SetRulesVersion(version),
                    Change::SetPeriodLength(self.period_length),
                ],
            )?;
        }
        Ok(())
    }
}
