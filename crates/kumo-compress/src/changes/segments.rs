//! Splits a value into **segments**: varints, strings with a varint length, and the remaining bytes.
//!
//! It knows no schema, so it guesses: a string is text. A wrong guess costs only bytes.

use kumo_log::codec::read_varint;

/// A shorter string is taken as integers.
const MIN_STRING_BYTES: usize = 3;
/// What follows this many consecutive integers is taken as binary data.
const MAX_INTEGER_RUN: usize = 64;
const MAX_SEGMENT_COUNT: usize = 8_192;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Kind {
    #[default]
    Integer,
    String,
    Remainder,
}

#[derive(Clone, Copy, Default)]
pub struct Segment {
    pub kind: Kind,
    /// Its value if it is an integer, and otherwise 0.
    pub integer: u64,
    /// Its offsets in the value, without a string's length.
    start: u32,
    end: u32,
}

impl Segment {
    #[inline(always)]
    pub fn get_bytes<'a>(&self, value: &'a [u8]) -> &'a [u8] {
        &value[self.start as usize..self.end as usize]
    }
}

/// Replaces `segments` by those of `value`.
#[inline]
pub fn split_value(value: &[u8], segments: &mut Vec<Segment>) {
    segments.clear();
    let is_delimited = matches!(
        value,
        [b'{', .., b'}'] | [b'[', .., b']'] | [b'"', .., b'"']
    );
    let mut text_length = value.iter().rev().take_while(|&&byte| byte >= b' ').count();
    let (mut rest, mut run_length) = (value, 0);
    while !rest.is_empty()
        && !is_delimited
        && run_length < MAX_INTEGER_RUN
        && segments.len() < MAX_SEGMENT_COUNT
    {
        let mut after = rest;
        let Ok(integer) = read_varint(&mut after) else {
            break;
        };
        let start = (value.len() - after.len()) as u32;
        if (MIN_STRING_BYTES as u64..=after.len() as u64).contains(&integer)
            && is_text(&after[..integer as usize])
        {
            let end = start + integer as u32;
            segments.push(Segment {
                kind: Kind::String,
                integer: 0,
                start,
                end,
            });
            (rest, run_length) = (&after[integer as usize..], 0);
            continue;
        }
        if (MIN_STRING_BYTES..=text_length).contains(&rest.len()) {
            match str::from_utf8(rest) {
                Ok(_) => break,
                Err(error) => text_length = rest.len() - error.valid_up_to() - 1,
            }
        }
        segments.push(Segment {
            integer,
            ..Segment::default()
        });
        (rest, run_length) = (after, run_length + 1);
    }
    if !rest.is_empty() {
        segments.push(Segment {
            kind: Kind::Remainder,
            integer: 0,
            start: (value.len() - rest.len()) as u32,
            end: value.len() as u32,
        });
    }
}

#[inline(always)]
fn is_text(bytes: &[u8]) -> bool {
    bytes[0] >= b' '
        && bytes.iter().all(|&byte| byte >= b' ' || byte == b'\n')
        && (bytes.is_ascii() || str::from_utf8(bytes).is_ok())
}
