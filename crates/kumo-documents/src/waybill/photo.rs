//! Finds QR codes in a photograph.

use anyhow::{Result, ensure};
use itertools::Itertools;
use quircs::{Capstone, Point, Quirc};

/// The most pixels in a photograph.
pub const MAX_PIXEL_COUNT: usize = 4 << 20;
/// The side of the smallest QR code, at one pixel per module.
const MIN_SIDE: usize = 21;
/// The limits of the finder patterns, and of the groups of three, that are tried if no code is readable at first.
const MAX_PATTERN_COUNT: usize = 32;
const MAX_GROUP_COUNT: usize = 4;
/// The finder patterns of one code usually differ in size by less than this.
const MAX_RADIUS_RATIO: f64 = 1.25;

/// Returns the text of each readable code. `pixels` has one byte of brightness per pixel, row by row.
pub fn read_qr_codes(pixels: &[u8], width: usize) -> Result<Vec<String>> {
    let height = pixels.len() / width.max(1);
    ensure!(
        width.min(height) >= MIN_SIDE && width * height == pixels.len(),
        "the image has {} bytes and the width {width}; expected one byte per pixel, and at least {MIN_SIDE} rows and columns",
        pixels.len()
    );
    let mut decoder = Quirc::default();
    let codes = decode_image(&mut decoder, pixels, width);
    if !codes.is_empty() {
        return Ok(codes);
    }
    // The decoder tries one grouping of each finder pattern, which may include those of an adjacent code.
    let patterns = Vec::from_iter(decoder.capstones.iter().take(MAX_PATTERN_COUNT).copied());
    let mut groups = Vec::from_iter(
        (0..patterns.len())
            .permutations(3)
            .filter(|group| group[1] < group[2])
            .filter_map(|group| {
                let centers = [0, 1, 2].map(|index| patterns[group[index]].center);
                let distance = measure_square(centers, width, height)?;
                // Data modules can form a false pattern, which usually has another size.
                let radius = measure_radius(&patterns[group[0]]);
                let has_same_size = |index: &usize| {
                    is_similar(radius, measure_radius(&patterns[*index]), MAX_RADIUS_RATIO)
                };
                let enclosed_count = (0..patterns.len())
                    .filter(|index| !group.contains(index) && has_same_size(index))
                    .filter(|index| is_in_square(patterns[*index].center, centers))
                    .count();
                let rank = (!group.iter().all(has_same_size), enclosed_count);
                Some(((rank, distance), group))
            }),
    );
    groups.sort_by(|(a, _), (b, _)| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
    let results = groups.iter().take(MAX_GROUP_COUNT).map(|(_, group)| {
        let mut pixels = pixels.to_vec();
        let centers = [0, 1, 2].map(|index| patterns[group[index]].center);
        for (index, pattern) in patterns.iter().enumerate() {
            // A pattern within the code is a part of its data.
            if !group.contains(&index) && !is_in_square(pattern.center, centers) {
                erase_pattern(&mut pixels, width, pattern);
            }
        }
        decode_image(&mut decoder, &pixels, width)
    });
    Ok(results.flatten().unique().collect())
}

fn decode_image(decoder: &mut Quirc, pixels: &[u8], width: usize) -> Vec<String> {
    (decoder.identify(width, pixels.len() / width, pixels))
        .filter_map(|code| String::from_utf8(code.ok()?.decode().ok()?.payload).ok())
        .collect()
}

/// If `points` are about a corner of a square and its two neighbours, returns the distance from the square's center to
/// the image's, divided by the square's side.
fn measure_square(points: [Point; 3], width: usize, height: usize) -> Option<f64> {
    let [corner, first, second] = points.map(|point| [f64::from(point.x), f64::from(point.y)]);
    let measure_distance = |a: [f64; 2], b: [f64; 2]| (a[0] - b[0]).hypot(a[1] - b[1]);
    let sides = [first, second].map(|point| measure_distance(corner, point));
    let is_square = is_similar(sides[0], sides[1], 1.3)
        && is_similar(
            measure_distance(first, second),
            sides[0].hypot(sides[1]),
            1.15,
        );
    let center = [0, 1].map(|axis| first[axis].midpoint(second[axis]));
    let image_center = [width, height].map(|length| length as f64 / 2.0);
    is_square.then(|| measure_distance(center, image_center) / sides[0])
}

fn is_similar(a: f64, b: f64, ratio: f64) -> bool {
    a.max(b) < ratio * a.min(b)
}

/// The mean distance from the center of `pattern` to its corners.
fn measure_radius(
    Capstone {
        center, corners, ..
    }: &Capstone,
) -> f64 {
    let distances =
        corners.map(|point| f64::from(point.x - center.x).hypot(f64::from(point.y - center.y)));
    distances.iter().sum::<f64>() / 4.0
}

fn is_in_square(point: Point, [corner, first, second]: [Point; 3]) -> bool {
    let subtract_corner = |point: Point| [point.x - corner.x, point.y - corner.y].map(f64::from);
    let [x, y] = subtract_corner(point);
    [first, second]
        .map(subtract_corner)
        .iter()
        .all(|[side_x, side_y]| {
            let fraction = (x * side_x + y * side_y) / (side_x * side_x + side_y * side_y);
            (-0.05..1.05).contains(&fraction)
        })
}

/// Makes the middle of `pattern` white, so that it is no finder pattern.
fn erase_pattern(pixels: &mut [u8], width: usize, pattern: &Capstone) {
    let Point { x, y } = pattern.center;
    let distances = pattern
        .corners
        .map(|point| point.x.abs_diff(x).max(point.y.abs_diff(y)));
    let radius = distances.into_iter().max().unwrap_or(0) as usize / 2;
    let [columns, rows] = [x, y].map(|center| {
        let center = center.max(0) as usize;
        center.saturating_sub(radius)..center + radius
    });
    for row in pixels.chunks_mut(width).take(rows.end).skip(rows.start) {
        row[columns.start.min(width)..columns.end.min(width)].fill(u8::MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a view of `width` by `height` pixels on a grid of codes, centered on the code with the text `1 1`.
    fn render_grid(width: usize, height: usize, gap_module_count: usize, seed: u64) -> Vec<u8> {
        const MODULE_SIZE: usize = 4;
        let codes = [0, 1, 2].map(|row| {
            [0, 1, 2].map(|column| {
                let text = match seed {
                    0 => "KUMO".repeat(100),
                    _ => (1..=20)
                        .map(|index| {
                            format!(
                                "{:020}",
                                seed.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_pow(index)
                            )
                        })
                        .collect(),
                };
                qrcode::QrCode::new(format!("{row} {column} {text}")).unwrap()
            })
        });
        let (side, mut pixels) = (codes[0][0].width(), Vec::new());
        let pitch = side + gap_module_count;
        for (y, x) in (0..height).cartesian_product(0..width) {
            let [y, x] = [(y, height), (x, width)].map(|(pixel, length)| {
                (pixel + (pitch + side / 2) * MODULE_SIZE - length / 2) / MODULE_SIZE
            });
            let is_dark = x % pitch < side
                && y % pitch < side
                && codes[y / pitch][x / pitch][(x % pitch, y % pitch)] == qrcode::Color::Dark;
            pixels.push(if is_dark { 30 } else { 220 });
        }
        pixels
    }

    #[test]
    fn a_code_is_read_beside_parts_of_adjacent_codes() {
        for (width, height) in [(700, 520), (520, 700), (700, 400), (600, 600)] {
            for gap_module_count in [10, 16] {
                let codes = read_qr_codes(&render_grid(width, height, gap_module_count, 0), width);
                let codes = codes.unwrap();
                assert!(
                    matches!(&codes[..], [code] if code.starts_with("1 1")),
                    "{width}x{height}, gap {gap_module_count}: {codes:?}"
                );
            }
        }
    }

    #[test]
    fn a_code_is_read_although_its_data_forms_a_finder_pattern() {
        for seed in [10, 19, 40, 71] {
            let codes = read_qr_codes(&render_grid(520, 700, 10, seed), 520).unwrap();
            assert!(
                codes.iter().any(|code| code.starts_with("1 1")),
                "seed {seed}: {codes:?}"
            );
        }
    }
}
