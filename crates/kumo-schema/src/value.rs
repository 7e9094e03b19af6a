//! JSON values as text. `serde_json` checks their grammar; its `Value` is not used, because that
//! rounds numbers and reorders members.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::de::IgnoredAny;

use crate::limits::{MAX_VALUE_BYTES, MAX_VALUE_DEPTH};

#[derive(Debug, thiserror::Error)]
pub(crate) enum ValueError {
    #[error("nests deeper than {MAX_VALUE_DEPTH} levels")]
    TooDeep,
    #[error("has a string with an unpaired surrogate")]
    UnpairedSurrogate,
}

/// Removes whitespace and unnecessary escapes from valid JSON. Numbers keep their digits.
pub(crate) fn compact_value(json: &str) -> Result<Cow<'_, str>, ValueError> {
    // `json[..copied_length]` has been rewritten into `output`.
    let (mut output, mut copied_length) = (String::new(), 0);
    let (mut offset, mut depth) = (0, 0_usize);
    for token in split_tokens(json) {
        let mut replacement = None;
        match token.as_bytes()[0] {
            b'[' | b'{' if depth == MAX_VALUE_DEPTH => return Err(ValueError::TooDeep),
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth = depth.saturating_sub(1),
            b'"' if token.contains("\\u") || token.contains("\\/") => {
                let text = parse_string(token).ok_or(ValueError::UnpairedSurrogate)?;
                replacement = Some(serde_json::Value::from(text).to_string());
            }
            byte if byte.is_ascii_whitespace() => replacement = Some(String::new()),
            _ => {}
        }
        if let Some(replacement) = replacement {
            output.extend([&json[copied_length..offset], &replacement]);
            copied_length = offset + token.len();
        }
        offset += token.len();
    }
    Ok(match copied_length {
        0 => Cow::Borrowed(json),
        _ => Cow::Owned(output + &json[copied_length..]),
    })
}

/// Whether `value` is what `compact_value` returns for some JSON, and within the size limit.
pub fn is_valid_value(value: &[u8]) -> bool {
    value.len() <= MAX_VALUE_BYTES
        && str::from_utf8(value).is_ok_and(|json| {
            serde_json::from_str::<IgnoredAny>(json).is_ok()
                && compact_value(json).is_ok_and(|compact| compact == json)
        })
}

/// Returns the text of `json` if that is a string. `json` must be valid JSON.
#[inline]
pub(crate) fn parse_string(json: &str) -> Option<Cow<'_, str>> {
    let text = json.strip_prefix('"')?.strip_suffix('"')?;
    if text.bytes().all(|byte| byte != b'\\') {
        return Some(Cow::Borrowed(text));
    }
    serde_json::from_str(json).ok().map(Cow::Owned)
}

/// Parses JSON that is an integer without a fraction or an exponent. A larger one saturates.
pub fn parse_integer(json: &[u8]) -> Option<i64> {
    let digits = json.strip_prefix(b"-").unwrap_or(json);
    let magnitude = digits.iter().try_fold(0_i64, |sum, byte| {
        let digit = char::from(*byte).to_digit(10)?;
        Some(sum.saturating_mul(10).saturating_add(digit.into()))
    })?;
    Some(if digits.len() < json.len() {
        -magnitude
    } else {
        magnitude
    })
}

/// Compares two valid values. Member order is ignored, and numbers are compared exactly by value.
pub fn are_values_equal(left: &[u8], right: &[u8]) -> bool {
    let parse = |value| Node::parse(&mut split_tokens(str::from_utf8(value).ok()?), 0);
    left == right || parse(left).is_some_and(|left| Some(left) == parse(right))
}

#[derive(PartialEq)]
enum Node<'a> {
    /// A compact string, a keyword, or a number with an exponent beyond 64 bits.
    Token(&'a str),
    /// `digits` has no leading or trailing zero.
    Number {
        is_negative: bool,
        digits: String,
        exponent: i128,
    },
    Array(Vec<Node<'a>>),
    Object(BTreeMap<&'a str, Node<'a>>),
}

impl<'a> Node<'a> {
    /// Parses the next value of compact JSON, or returns `None` at a closing bracket.
    fn parse(tokens: &mut impl Iterator<Item = &'a str>, depth: usize) -> Option<Self> {
        let token = tokens.find(|token| !matches!(*token, "," | ":"))?;
        let mut parse_child = || Self::parse(tokens, depth + 1);
        Some(match token {
            "]" | "}" => return None,
            "[" | "{" if depth == MAX_VALUE_DEPTH => return None,
            "[" => Self::Array(std::iter::from_fn(parse_child).collect()),
            "{" => {
                let mut members = BTreeMap::new();
                while let Some(Self::Token(name)) = parse_child() {
                    members.insert(name, parse_child()?);
                }
                Self::Object(members)
            }
            _ => Self::parse_number(token).unwrap_or(Self::Token(token)),
        })
    }

    fn parse_number(token: &str) -> Option<Self> {
        let magnitude = token.strip_prefix('-').unwrap_or(token);
        magnitude.bytes().next().filter(u8::is_ascii_digit)?;
        let (mantissa, exponent) = magnitude.split_once(['e', 'E']).unwrap_or((magnitude, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let padded_digits = [whole, fraction].concat();
        let significant_length = padded_digits.trim_end_matches('0').len();
        if significant_length == 0 {
            return Some(Self::Token("0"));
        }
        let shift = whole.len() as i128 - significant_length as i128;
        Some(Self::Number {
            is_negative: magnitude.len() < token.len(),
            digits: padded_digits.trim_matches('0').to_owned(),
            exponent: i128::from(exponent.parse::<i64>().ok()?) + shift,
        })
    }
}

/// Splits valid JSON into strings, numbers, keywords, and single punctuation or whitespace bytes.
pub(crate) fn split_tokens(mut json: &str) -> impl Iterator<Item = &str> {
    let is_delimiter =
        |byte: &u8| matches!(byte, b'[' | b']' | b'{' | b'}' | b',' | b':' | ..=b' ');
    std::iter::from_fn(move || {
        let length = match json.as_bytes().first()? {
            b'"' => json.match_indices('"').skip(1).find_map(|(offset, _)| {
                let escape_count = json[..offset]
                    .bytes()
                    .rev()
                    .take_while(|byte| *byte == b'\\')
                    .count();
                (escape_count % 2 == 0).then_some(offset + 1)
            }),
            byte if is_delimiter(byte) => Some(1),
            _ => json.as_bytes().iter().position(is_delimiter),
        };
        let token;
        (token, json) = json.split_at(length.unwrap_or(json.len()));
        Some(token)
    })
}
