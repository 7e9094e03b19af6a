//! Finds QR codes in a photograph.

use anyhow::{Result, ensure};

/// The most pixels in a photograph.
pub const MAX_PIXEL_COUNT: usize = 4 << 20;
/// The side of the smallest QR code, at one pixel per module.
const MIN_SIDE: usize = 21;

/// Returns the text of each readable code. `pixels` has one byte of brightness per pixel, row by row.
pub fn read_qr_codes(pixels: &[u8], width: usize) -> Result<Vec<String>> {
    let height = pixels.len() / width.max(1);
    ensure!(
        width.min(height) >= MIN_SIDE && width * height == pixels.len(),
        "the image has {} bytes and the width {width}; expected one byte per pixel, and at least {MIN_SIDE} rows and columns",
        pixels.len()
    );
    let mut decoder = quircs::Quirc::default();
    let codes = decoder.identify(width, height, pixels);
    Ok(codes
        .filter_map(|code| String::from_utf8(code.ok()?.decode().ok()?.payload).ok())
        .collect())
}
