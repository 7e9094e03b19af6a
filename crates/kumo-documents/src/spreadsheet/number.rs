//! Whole numbers as spreadsheets format them.

use anyhow::{Context, Result, bail, ensure};
use icu_properties::CodePointMapData;
use icu_properties::props::GeneralCategory;
use kumo_ledger::names::clean_name;

/// Digit group separators that are never a decimal separator.
const GROUP_SEPARATORS: [char; 4] = [' ', '\'', '’', '\u{66c}'];
const ARABIC_DECIMAL_SEPARATOR: char = '\u{66b}';

/// Parses a non-negative whole number such as `1200`, `1 200`, `1200.00` or `1.200,0`.
///
/// `1,200` and `1.200` mean different numbers in different locales, so they need `decimal_separator`.
pub fn parse_quantity(text: &str, decimal_separator: Option<char>) -> Result<u64> {
    if let Ok(quantity) = text.parse::<u32>() {
        return Ok(quantity.into());
    }
    let decimal_separator =
        (text.contains(ARABIC_DECIMAL_SEPARATOR).then_some('.')).or(decimal_separator);
    ensure!(
        !text.contains(char::is_control),
        "quantity {text:?} has a control character"
    );
    let normalized: String = clean_name(text).chars().map(convert_to_ascii).collect();
    let digits = normalized.strip_prefix('+').unwrap_or(&normalized);
    if let Some((mantissa, exponent)) = digits.to_lowercase().split_once("e+") {
        return read_scientific(mantissa, exponent).with_context(|| {
            format!("quantity {text:?} does not show all digits of a whole number; format the column as plain numbers")
        });
    }
    let separators = decimal_separator.map_or(vec!['.', ','], |separator| vec![separator]);
    let mut readings: Vec<Reading> = (separators.into_iter())
        .filter_map(|separator| read_number(digits, separator))
        .collect();
    readings.dedup();
    match readings[..] {
        [
            Reading {
                whole_part,
                has_fraction,
            },
        ] => {
            ensure!(
                !has_fraction,
                "quantity {text:?} is not a whole number; use a smaller unit"
            );
            Ok(whole_part)
        }
        [] => bail!("quantity {text:?} is not a whole number of 0 or more"),
        _ => bail!(
            "quantity {text:?} is ambiguous; write it without separators, or pass --decimal-separator"
        ),
    }
}

/// Maps a full-width character, or a decimal digit of any script, to its ASCII form. NFKC would also turn a
/// superscript, such as a footnote mark, into a digit.
fn convert_to_ascii(character: char) -> char {
    let categories = CodePointMapData::<GeneralCategory>::new();
    let is_digit = |character: &char| categories.get(*character) == GeneralCategory::DecimalNumber;
    match character {
        '！'..='～' => char::from((u32::from(character) - u32::from('！')) as u8 + b'!'),
        ARABIC_DECIMAL_SEPARATOR => '.',
        // Unicode encodes each set of decimal digits as ten consecutive code points, from 0.
        _ if is_digit(&character) => {
            char::from(b'0' + (('\0'..character).rev().take_while(is_digit).count() % 10) as u8)
        }
        _ => character,
    }
}

#[derive(Clone, Copy, PartialEq)]
struct Reading {
    whole_part: u64,
    has_fraction: bool,
}

/// Reads `1.200E+03`, but not `1.2E+03`, which a spreadsheet may have rounded.
fn read_scientific(mantissa: &str, exponent: &str) -> Option<u64> {
    let (first_digit, fraction) = mantissa.split_once(['.', ',']).unwrap_or((mantissa, ""));
    let (digits, zeros) = fraction.split_at_checked(exponent.parse().ok()?)?;
    zeros
        .bytes()
        .all(|byte| byte == b'0')
        .then(|| format!("{first_digit}{digits}").parse().ok())?
}

fn read_number(text: &str, decimal_separator: char) -> Option<Reading> {
    let (whole_part, fraction) = text.split_once(decimal_separator).unwrap_or((text, ""));
    let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    let groups: Vec<&str> = whole_part
        .split(|character| GROUP_SEPARATORS.contains(&character) || ".,".contains(character))
        .collect();
    let has_valid_groups = match groups[..] {
        [_] => true,
        [first, ref middle @ .., last] => {
            // Indian grouping has two digits between the first and the last group.
            (1..=3).contains(&first.len())
                && !first.starts_with('0')
                && middle.iter().all(|group| (2..=3).contains(&group.len()))
                && last.len() == 3
        }
        [] => false,
    };
    let digits = groups.concat();
    if !(has_valid_groups && is_digits(&digits) && is_digits(fraction)) {
        return None;
    }
    Some(Reading {
        whole_part: digits.parse().ok()?,
        has_fraction: fraction.bytes().any(|byte| byte != b'0'),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unambiguous_formats_are_accepted() {
        for text in [
            "1200",
            "+1200",
            "１２００",
            "१२००",
            "১২০০",
            "۱۲۰۰",
            "၁၂၀၀",
            "\u{200f}١\u{66c}٢٠٠\u{66b}٠٠٠",
            "１，２００．０",
            "1\u{a0}200",
            "1\u{202f}200",
            "1.200E+03",
            "1200.0",
            "1200,00",
            "1 200",
            "1'200",
            "1,200.00",
            "1.200,0",
        ] {
            assert_eq!(parse_quantity(text, None).unwrap(), 1200, "{text}");
        }
        assert_eq!(parse_quantity("4E+00", None).unwrap(), 4);
        assert_eq!(parse_quantity("1,200,000", None).unwrap(), 1_200_000);
        assert_eq!(parse_quantity("1,000", Some('.')).unwrap(), 1000);
        assert_eq!(parse_quantity("1,000", Some(',')).unwrap(), 1);
    }

    #[test]
    fn ambiguous_and_fractional_values_are_refused() {
        for (text, cause) in [
            ("1,000", "ambiguous"),
            ("1.200", "ambiguous"),
            ("1.5", "whole"),
            ("-3", "whole"),
            ("1.2E+03", "all digits"),
            ("4E+03", "all digits"),
            ("12 kg", "whole"),
            ("120¹", "whole"),
            ("10²", "whole"),
            ("1₂", "whole"),
            ("①", "whole"),
            ("⒈", "whole"),
            ("", "whole"),
        ] {
            let message = parse_quantity(text, None).unwrap_err().to_string();
            assert!(message.contains(cause), "{message}");
        }
    }
}
