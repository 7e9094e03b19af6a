//! Summaries of samples.

/// A sorted set of samples. Every statistic of an empty set is 0.
#[derive(Clone, Debug, Default)]
pub struct Samples(Vec<f64>);

impl FromIterator<f64> for Samples {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Samples {
        let mut values: Vec<f64> = values.into_iter().collect();
        values.sort_by(f64::total_cmp);
        Samples(values)
    }
}

impl Samples {
    /// Returns the number of samples.
    pub fn get_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the smallest sample that is at least as large as `percent` percent of the samples.
    pub fn get_percentile(&self, percent: usize) -> f64 {
        let rank = (self.0.len() * percent).div_ceil(100);
        self.0.get(rank.saturating_sub(1)).copied().unwrap_or(0.0)
    }

    /// Returns the largest sample.
    pub fn get_max(&self) -> f64 {
        self.get_percentile(100)
    }

    /// Returns the arithmetic mean.
    pub fn compute_mean(&self) -> f64 {
        self.0.iter().sum::<f64>() / self.0.len().max(1) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let samples: Samples = (1..=10).rev().map(f64::from).collect();
        assert_eq!(
            [0, 50, 99].map(|percent| samples.get_percentile(percent)),
            [1.0, 5.0, 10.0]
        );
        assert_eq!(samples.compute_mean(), 5.5);
        assert_eq!(Samples::default().get_max(), 0.0);
    }
}
