//! `--batch`: how many transfers each of the benchmark's requests has.

use std::str::FromStr;

use mendlog_client::MAX_ITEMS;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngExt};

/// Sizes of requests, each with its share of them.
#[derive(Clone)]
pub struct Sizes {
    sizes: Vec<usize>,
    shares: WeightedIndex<f64>,
}

impl Sizes {
    /// The mean number of transfers in a request.
    pub fn mean(&self) -> f64 {
        let weighted = self.shares.weights().zip(&self.sizes);
        let sum: f64 = weighted.map(|(share, &size)| share * size as f64).sum();
        sum / self.shares.total_weight()
    }

    /// The size of one request.
    pub fn draw(&self, random: &mut impl Rng) -> usize {
        self.sizes[random.sample(&self.shares)]
    }
}

impl FromStr for Sizes {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (sizes, shares): (Vec<_>, Vec<_>) =
            text.split(',').map(parse_item).collect::<Result<_, _>>()?;
        let shares = WeightedIndex::new(shares).map_err(|_| "every share is 0")?;
        Ok(Self { sizes, shares })
    }
}

/// Parses `SIZE` or `SIZE:SHARE`.
fn parse_item(item: &str) -> Result<(usize, f64), String> {
    let (size, share) = item.split_once(':').unwrap_or((item, "1"));
    let size = size.trim().parse().ok();
    let size = size.filter(|size| (1..=MAX_ITEMS).contains(size));
    let share = share.trim().parse().ok();
    let share = share.filter(|share| (0.0..=1e9).contains(share));
    Ok((
        size.ok_or_else(|| format!("a size must be from 1 to {MAX_ITEMS}"))?,
        share.ok_or("a share must be a number from 0 to a billion")?,
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_drawn_by_their_shares() {
        let sizes: Sizes = "1:3, 9:1,400:0".parse().unwrap();
        assert_eq!(sizes.mean(), 3.0);
        let total: usize = (0..10_000).map(|_| sizes.draw(&mut rand::rng())).sum();
        assert!((27_000..33_000).contains(&total), "{total}");
        assert_eq!("8000".parse::<Sizes>().unwrap().mean(), 8000.0);
    }

    #[test]
    fn bad_sizes_and_shares_are_refused() {
        for text in ["", "0", "10001", "1,", "1:-1", "1:NaN", "1:0", "1:2:3"] {
            assert!(text.parse::<Sizes>().is_err(), "{text}");
        }
    }
}
