//! Splits text and JSON into tokens. Only an encoder does this, so the rules are not part of the format.

/// The longest name of a JSON member that is part of a separator.
const MAX_MEMBER_NAME_BYTES: usize = 40;

/// Each kind of token has its own dictionary.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum TokenKind {
    /// The empty token after the last one.
    End,
    /// Punctuation, with any name of a JSON member, or one character of a script without spaces.
    Separator,
    Word,
    /// A word with a digit.
    Number,
}

impl TokenKind {
    pub const ALL: [Self; 4] = [Self::End, Self::Separator, Self::Word, Self::Number];

    /// One space is implied between two such tokens.
    pub fn is_alphanumeric(self) -> bool {
        matches!(self, Self::Word | Self::Number)
    }
}

/// Whether `value` is better coded as tokens than as one literal.
pub fn is_text(value: &[u8]) -> bool {
    value
        .iter()
        .any(|&byte| matches!(byte, b' ' | b'"' | b',' | 0xe3..))
        && str::from_utf8(value).is_ok()
}

/// Removes the next token from `input`, with the space after it if that is implied.
pub fn read_token<'a>(input: &mut &'a [u8]) -> (TokenKind, &'a [u8]) {
    let text = *input;
    let (kind, length) = match text {
        [] => (TokenKind::End, 0),
        _ if starts_with_letter(text) => measure_word(text),
        [first @ 0x80..=0xff, ..] => (
            TokenKind::Separator,
            text.len().min(first.leading_ones() as usize),
        ),
        _ => (TokenKind::Separator, measure_separator(text)),
    };
    *input = match &text[length..] {
        [b' ', rest @ ..] if kind.is_alphanumeric() && starts_with_letter(rest) => rest,
        rest => rest,
    };
    (kind, &text[..length])
}

/// Whether `text` starts with a digit, or with a byte of a letter of a script that has spaces.
fn starts_with_letter(text: &[u8]) -> bool {
    match text {
        // Thai, Lao, Tibetan, Burmese, Khmer, and everything but Hangul from the general punctuation on.
        []
        | [0xe0, 0xb8..=0xff, ..]
        | [0xe1, 0x80..=0x82 | 0x9e | 0x9f, ..]
        | [0xe2..=0xe9 | 0xee..=0xff, ..] => false,
        [first, ..] => first.is_ascii_alphanumeric() || !first.is_ascii(),
    }
}

/// A decimal fraction, a date or a UUID is one word.
fn measure_word(text: &[u8]) -> (TokenKind, usize) {
    let (mut kind, mut length) = (TokenKind::Word, 0);
    loop {
        match &text[length..] {
            [b'0'..=b'9', ..] => kind = TokenKind::Number,
            [b'.' | b'-', next, ..] if kind == TokenKind::Number && next.is_ascii_hexdigit() => {}
            rest if starts_with_letter(rest) => {}
            _ => return (kind, length),
        }
        length += 1;
    }
}

fn measure_separator(text: &[u8]) -> usize {
    let mut length = 0;
    while let Some(&byte) = text
        .get(length)
        .filter(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric())
    {
        length += 1;
        if byte == b'"' {
            let name = text[length..].iter().take(MAX_MEMBER_NAME_BYTES);
            let name_length = name
                .take_while(|byte| byte.is_ascii_alphanumeric() || **byte == b'_')
                .count();
            if text[length + name_length..].starts_with(b"\":") {
                length += name_length + 2;
            }
        }
    }
    length
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_structure_forms_single_tokens_and_single_spaces_are_implied() {
        let mut input = r#"{"a":[4.5,7],"note":"дві  tents 水x"}"#.as_bytes();
        let tokens = std::iter::from_fn(|| str::from_utf8(read_token(&mut input).1).ok());
        let tokens: Vec<_> = tokens.take_while(|token| !token.is_empty()).collect();
        assert_eq!(
            tokens.join("|"),
            r#"{"a":[|4.5|,|7|],"note":"|дві|  |tents| |水|x|"}"#
        );
    }
}
